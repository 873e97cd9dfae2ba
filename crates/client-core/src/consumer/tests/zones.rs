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
