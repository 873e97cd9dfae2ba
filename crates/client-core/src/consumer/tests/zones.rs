use super::*;

const RECORD_BYTES: u64 = 500;
const MEMBERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn start_zoned_stream(local_node: NodeId) -> Fixture {
    let mut fixture = Fixture::new(ConsumerSettings::default(), 1);
    fixture.consumers[0].set_local_nodes([local_node]);
    fixture.add_timeline(TIMELINE, [1, 2, 3]);
    fixture.run_millis(200);
    fixture
}

/// Commits for a second, and returns the nodes that have sent bytes.
fn list_senders(fixture: &mut Fixture) -> Vec<NodeId> {
    for node in fixture.nodes.values_mut() {
        node.sent_bytes = 0;
    }
    assert_eq!(fixture.measure_stall_millis(RECORD_BYTES, 1000), 0);
    let senders = fixture.nodes.iter().filter(|(_, node)| node.sent_bytes > 0);
    senders.map(|(&id, _)| id).collect()
}

#[test]
fn only_the_local_member_sends_bytes_and_a_remote_failure_delays_none() {
    for local_node in MEMBERS {
        let mut fixture = start_zoned_stream(local_node);
        assert_eq!(list_senders(&mut fixture), [local_node]);
        let standby = fixture.consumers[0]
            .iter_sources(TIMELINE)
            .find(|&node| node != local_node);
        fixture.get_node(standby.unwrap()).is_silent = true;
        for _ in 0..3 {
            assert_eq!(list_senders(&mut fixture), [local_node]);
        }
        assert_eq!(fixture.get_move_reasons(), [ChangeReason::Silent]);
    }
}

#[test]
fn failure_of_the_local_member_delays_little_and_its_return_restores_it() {
    let mut fixture = start_zoned_stream(MEMBERS[0]);
    fixture.get_node(MEMBERS[0]).is_silent = true;
    assert!(fixture.measure_stall_millis(RECORD_BYTES, 3000) <= 20);
    // Without a local source, the standby copies as it does in a fleet without zones.
    assert_eq!(list_senders(&mut fixture), MEMBERS[1..]);
    fixture.get_node(MEMBERS[0]).is_silent = false;
    assert_eq!(fixture.measure_stall_millis(RECORD_BYTES, 6000), 0);
    assert_eq!(list_senders(&mut fixture), MEMBERS[..1]);
}

#[test]
fn short_delay_of_the_local_member_changes_no_source() {
    let mut fixture = start_zoned_stream(MEMBERS[0]);
    fixture.events.clear();
    for _ in 0..10 {
        fixture.get_node(MEMBERS[0]).is_silent = true;
        assert!(fixture.measure_stall_millis(RECORD_BYTES, 80) <= 20);
        fixture.get_node(MEMBERS[0]).is_silent = false;
        fixture.measure_stall_millis(RECORD_BYTES, 100);
        assert_eq!(list_senders(&mut fixture), MEMBERS[..1]);
    }
    assert_eq!(fixture.events, []);
}

/// Commits for `millis` while the consumer reads the local member's bytes ever later, up to 1.5 s.
fn run_with_backlog(fixture: &mut Fixture, millis: u64) {
    for _ in 0..millis / 20 {
        let local_node = fixture.get_node(MEMBERS[0]);
        local_node.delay_millis = (local_node.delay_millis + STEP_MILLIS).min(1500);
        fixture.consumers[0].record_backlog();
        fixture.measure_stall_millis(RECORD_BYTES, 20);
    }
}

#[test]
fn backlog_of_the_consumer_causes_no_request() {
    let mut fixture = start_zoned_stream(MEMBERS[0]);
    for node in fixture.nodes.values_mut() {
        node.handled_requests.clear();
    }
    run_with_backlog(&mut fixture, 12_000);
    let requests = (fixture.nodes.values()).flat_map(|node| &node.handled_requests);
    let subscriptions = requests.filter(|body| !matches!(body, RequestBody::Credit(_)));
    assert_eq!(Vec::from_iter(subscriptions), [] as [&RequestBody; 0]);
    fixture.commit_bytes(RECORD_BYTES);
    fixture.run_millis(STEP_MILLIS);
    let now = fixture.get_time();
    assert!(
        fixture.consumers[0].get_next_deadline() > now + Duration::from_millis(10),
        "no hedge timer may run"
    );
}

#[test]
fn local_member_that_fails_during_a_backlog_is_hedged_after_its_silence() {
    let mut fixture = start_zoned_stream(MEMBERS[0]);
    fixture.consumers[0].record_backlog();
    fixture.measure_stall_millis(RECORD_BYTES, 100);
    fixture.get_node(MEMBERS[0]).is_silent = true;
    assert!(fixture.measure_stall_millis(RECORD_BYTES, 300) <= 35);
}

#[test]
fn local_member_that_loses_its_writer_during_a_lasting_backlog_is_replaced() {
    let mut fixture = start_zoned_stream(MEMBERS[0]);
    fixture.get_node(MEMBERS[0]).max_step_bytes = Some(0);
    for _ in 0..1600 {
        // The node keeps serving other timelines.
        let consumer = &mut fixture.consumers[0];
        consumer.handle_link_event(
            MEMBERS[0],
            LinkEvent::Responses(vec![Response::Generations(Vec::new())]),
        );
        consumer.record_backlog();
        fixture.measure_stall_millis(RECORD_BYTES, STEP_MILLIS);
    }
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Slow]);
    assert_eq!(
        fixture.applied_lsns[&TIMELINE],
        fixture.nodes[&MEMBERS[1]].commit_lsn
    );
}
