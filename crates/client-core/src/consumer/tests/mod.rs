mod balance;
mod failover;
mod fencing;
mod fixture;
mod hedges;
mod hibernation;
mod slow_sources;
mod unreadable_range;
mod zones;

use walbroker_core::protocol::*;
use walbroker_core::*;

use self::fixture::*;
use super::*;

const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };

/// Returns a fixture that has streamed 100 bytes of one timeline, and its primary, its standby and
/// its third member.
fn start_stream() -> (Fixture, [NodeId; 3]) {
    let mut fixture = Fixture::new(ConsumerSettings::default(), 1);
    fixture.add_timeline(TIMELINE, [0, 1, 2]);
    fixture.run_millis(1200);
    fixture.commit_bytes(100);
    fixture.run_millis(100);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(100));
    let [primary, standby] = list_sources(&fixture)[..] else {
        panic!("the stream must have two sources");
    };
    (
        fixture,
        [primary, standby, NodeId(3 - primary.0 - standby.0)],
    )
}

fn list_sources(fixture: &Fixture) -> Vec<NodeId> {
    fixture.consumers[0].iter_sources(TIMELINE).collect()
}

#[test]
fn timeouts_that_cannot_resume_in_10_seconds_are_refused() {
    let settings = ConsumerSettings {
        report_interval: Duration::from_secs(5),
        ..ConsumerSettings::default()
    };
    assert!(
        Consumer::new(settings)
            .unwrap_err()
            .to_string()
            .contains("report_interval")
    );
}

#[test]
fn durable_lsn_is_monotonic_and_limited_to_delivered_bytes() {
    let (mut fixture, ..) = start_stream();
    let consumer = &mut fixture.consumers[0];
    for (reported, expected) in [(60, 60), (40, 60), (500, 100)] {
        consumer.report_durable(TIMELINE, Lsn(reported));
        let (_, progress) = consumer.take_progress().next().unwrap();
        assert_eq!(progress.page_durable_lsn, Lsn(expected));
    }
}

#[test]
fn restarted_stream_keeps_its_durable_lsn_only_under_the_same_claim() {
    let (mut fixture, ..) = start_stream();
    let spec = fixture.add_timeline(TIMELINE, [1, 2, 3]);
    let consumer = &mut fixture.consumers[0];
    let claim = 7;
    consumer.add_timeline(&spec, claim, Lsn(100), Term(0));
    consumer.report_durable(TIMELINE, Lsn(60));
    for (claim, expected) in [(claim, 60), (claim + 1, 0)] {
        consumer.add_timeline(&spec, claim, Lsn(80), Term(0));
        consumer.report_durable(TIMELINE, Lsn(0));
        let (_, progress) = consumer.take_progress().next().unwrap();
        assert_eq!(progress.page_durable_lsn, Lsn(expected));
    }
}

#[test]
fn paused_stream_resumes_at_its_position_on_its_sources() {
    let (mut fixture, ..) = start_stream();
    fixture.consumers[0].set_paused(TIMELINE, true);
    fixture.commit_bytes(100);
    fixture.run_millis(10_000);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(100));
    fixture.consumers[0].set_paused(TIMELINE, false);
    fixture.run_millis(20);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(200));
    assert_eq!(list_sources(&fixture).len(), 2);
    assert_eq!(fixture.get_move_reasons(), []);
}

#[test]
fn session_closes_with_its_last_timeline_and_opens_again_for_a_new_one() {
    let (mut fixture, [source, ..]) = start_stream();
    fixture.consumers[0].remove_timeline(TIMELINE);
    fixture.run_millis(3000);
    assert!(!fixture.consumers[0].links_mut().is_open(source));

    let timeline = TimelineId::from(2);
    fixture.add_timeline(timeline, [0, 1, 2]);
    fixture.run_millis(3000);
    assert!(fixture.consumers[0].links_mut().is_open(source));
    assert_eq!(fixture.applied_lsns[&timeline], Lsn(100));
}

#[test]
fn recovering_node_becomes_a_source_only_if_no_other_replica_works() {
    for recovering in [0, 1, 2].map(NodeId) {
        let mut fixture = Fixture::new(ConsumerSettings::default(), 1);
        fixture.get_node(recovering).is_recovering = true;
        fixture.add_timeline(TIMELINE, [0, 1, 2]);
        fixture.run_millis(3000);
        let sources = list_sources(&fixture);
        assert!(!sources.contains(&recovering));
        fixture.get_node(sources[0]).is_silent = true;
        fixture.run_millis(2500);
        assert_eq!(list_sources(&fixture), [recovering, sources[1]]);
    }
}

#[test]
fn idle_streams_send_and_publish_nothing() {
    let (mut fixture, _) = start_stream();
    fixture.run_millis(2000);
    assert_eq!(fixture.consumers[0].take_progress().count(), 1);
    for node in fixture.nodes.values_mut() {
        node.handled_requests.clear();
    }
    fixture.run_millis(30_000);
    assert!(!fixture.consumers[0].context.needs_sweep);
    assert_eq!(fixture.consumers[0].take_progress().count(), 0);
    assert!(
        fixture
            .nodes
            .values()
            .all(|it| it.handled_requests.is_empty())
    );
}

#[test]
fn backlog_slows_the_writers_only_if_the_consumer_is_not_catching_up() {
    const CAPACITY_BYTES: u64 = 1000;
    for (commit_bytes, is_signal_expected) in [(200, false), (900, true), (1500, true)] {
        let mut fixture = Fixture::new(ConsumerSettings::default(), 1);
        for node in (0..3).map(NodeId) {
            let node = fixture.get_node(node);
            (node.commit_lsn, node.max_step_bytes) = (Lsn(1 << 20), Some(CAPACITY_BYTES));
        }
        fixture.add_timeline(TIMELINE, [0, 1, 2]);
        for _ in 0..40 {
            fixture.measure_stall_millis(commit_bytes, 50);
            fixture.consumers[0].record_backlog();
        }
        let requests = &fixture.nodes[&NodeId(0)].handled_requests;
        let has_signal = requests.contains(&RequestBody::Credit(0));
        assert_eq!(
            has_signal, is_signal_expected,
            "{commit_bytes} bytes a step"
        );
    }
}
