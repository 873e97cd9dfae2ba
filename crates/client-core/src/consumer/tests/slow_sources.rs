use super::balance::{RACK_SIZE, compute_load_ratio, create_fleet};
use super::*;

#[test]
fn persistently_slow_source_delays_nothing_and_is_replaced() {
    for slot in [0, 1] {
        let (mut fixture, nodes) = start_stream();
        fixture.get_node(nodes[slot]).delay_millis = 80;
        assert_eq!(fixture.measure_stall_millis(10, 2500), 0);
        assert_eq!(fixture.get_move_reasons(), [ChangeReason::Slow]);
    }
}

#[test]
fn source_that_misses_one_commit_is_replaced() {
    let (mut fixture, [primary, standby, third]) = start_stream();
    fixture.commit_bytes(1);
    fixture.get_node(primary).commit_lsn = Lsn(100);
    fixture.run_millis(2100);
    assert_eq!(list_sources(&fixture), [third, standby]);
}

#[test]
fn repeated_pauses_move_no_stream() {
    let (mut fixture, nodes) = start_stream();
    for index in 0..60 {
        for (is_silent, millis) in [(true, 700), (false, 50)] {
            fixture.get_node(nodes[index / 20]).is_silent = is_silent;
            assert_eq!(fixture.measure_stall_millis(10, millis), 0);
        }
    }
    assert_eq!(fixture.get_move_reasons(), []);
}

#[test]
fn quiet_streams_leave_a_slow_rack_and_spread_evenly() {
    let mut fixture = create_fleet();
    fixture.run_millis(15_000);
    fixture.events.clear();
    let mut stream_count = 0;
    for node in 0..RACK_SIZE {
        let node = fixture.get_node(NodeId(node));
        node.delay_millis = 80;
        stream_count += node.streams.len();
    }
    for _ in 0..5 {
        fixture.commit_bytes(1);
        fixture.run_millis(1000);
    }
    let mut reasons = fixture.get_move_reasons();
    reasons.retain(|&reason| reason != ChangeReason::Balance);
    assert_eq!(reasons.len(), stream_count);
    fixture.nodes.retain(|node, _| node.0 >= RACK_SIZE);
    assert!(compute_load_ratio(&fixture) <= 1.25);
}

#[test]
fn delays_on_every_node_move_no_stream() {
    let (mut fixture, _) = start_stream();
    for node in fixture.nodes.values_mut() {
        node.delay_millis = 200;
    }
    fixture.measure_stall_millis(10, 20_000);
    assert_eq!(fixture.get_move_reasons(), []);
}

#[test]
fn data_that_every_node_withholds_for_700_ms_moves_no_stream() {
    let mut fixture = create_fleet();
    fixture.run_millis(15_000);
    fixture.events.clear();
    let nodes = Vec::from_iter(fixture.nodes.keys().copied());
    for _ in 0..12 {
        fixture.commit_bytes(1);
        for index in 0..fixture.consumers.len() {
            for timeline in Vec::from_iter(fixture.consumers[index].iter_timelines()) {
                // The consumer ignores the reports of nodes that are not members.
                for &node in &nodes {
                    let report = fixture.build_report(timeline, node);
                    fixture.consumers[index].handle_report(&report);
                }
            }
        }
        for (max_step_bytes, millis) in [(Some(0), 700), (None, 100)] {
            for node in fixture.nodes.values_mut() {
                node.max_step_bytes = max_step_bytes;
            }
            fixture.run_millis(millis);
        }
    }
    assert_eq!(fixture.get_move_reasons(), []);
}

/// Gives each node another delay every second. The largest grows to 1.4 s within 3 s.
fn run_overloaded_fleet(fixture: &mut Fixture, seconds: std::ops::Range<u64>) {
    for second in seconds {
        for (&id, node) in &mut fixture.nodes {
            let hash = TimelineId::from(u128::from(second)).hash_with_node(id);
            node.delay_millis = hash % (250 << second).min(1400);
        }
        for _ in 0..4 {
            fixture.commit_bytes(1);
            fixture.run_millis(250);
        }
    }
}

#[test]
fn overloaded_fleet_moves_only_the_streams_of_a_dead_node() {
    let mut fixture = create_fleet();
    fixture.run_millis(15_000);
    fixture.events.clear();
    run_overloaded_fleet(&mut fixture, 0..10);
    assert_eq!(fixture.get_move_reasons().len(), 0);
    let dead_node = NodeId(0);
    fixture.get_node(dead_node).is_silent = true;
    run_overloaded_fleet(&mut fixture, 10..18);
    for consumer in &fixture.consumers {
        let timelines = consumer.iter_timelines();
        let mut sources = timelines.flat_map(|timeline| consumer.iter_sources(timeline));
        assert!(sources.all(|node| node != dead_node));
    }
}
