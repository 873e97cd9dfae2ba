use super::*;

const STEP_BYTES: u64 = 20_000;

fn start_bulk_stream() -> (Fixture, [NodeId; 3]) {
    let (mut fixture, nodes) = start_stream();
    for node in fixture.nodes.values_mut() {
        (node.is_bulk, node.sent_bytes) = (true, 0);
    }
    (fixture, nodes)
}

fn compute_byte_ratio(fixture: &Fixture) -> f64 {
    let sent_bytes: u64 = fixture.nodes.values().map(|node| node.sent_bytes).sum();
    sent_bytes as f64 / (fixture.applied_lsns[&TIMELINE].0 - 100) as f64
}

#[test]
fn bulk_bytes_are_sent_once_and_survive_a_silent_or_slow_primary() {
    let faults: [fn(&mut ScriptedNode); 2] =
        [|node| node.is_silent = true, |node| node.delay_millis = 80];
    for add_fault in faults {
        let (mut fixture, [primary, standby, third]) = start_bulk_stream();
        assert_eq!(fixture.measure_stall_millis(STEP_BYTES, 2000), 0);
        assert_eq!(compute_byte_ratio(&fixture), 1.0);
        add_fault(fixture.get_node(primary));
        assert!(fixture.measure_stall_millis(STEP_BYTES, 3000) <= 20);
        assert_eq!(list_sources(&fixture), [third, standby]);
        assert!(compute_byte_ratio(&fixture) <= 1.1);
    }
}

#[test]
fn needless_hedges_cost_at_most_a_tenth_of_the_bytes() {
    let (mut fixture, nodes) = start_bulk_stream();
    for index in 0..400 {
        for (offset, delay_millis) in [(0, 25), (1, 0)] {
            fixture.get_node(nodes[(index + offset) % 2]).delay_millis = delay_millis;
        }
        fixture.measure_stall_millis(STEP_BYTES, 50);
    }
    let byte_ratio = compute_byte_ratio(&fixture);
    assert!(1.0 < byte_ratio && byte_ratio <= 1.1, "{byte_ratio}");
    assert_eq!(fixture.get_move_reasons(), []);
}

#[test]
fn demotion_of_a_late_primary_is_reported_at_its_own_position() {
    let (mut fixture, [primary, ..]) = start_bulk_stream();
    fixture.commit_bytes(STEP_BYTES);
    fixture.get_node(primary).commit_lsn = Lsn(100);
    fixture.events.clear();
    fixture.run_millis(200);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(100 + STEP_BYTES));
    let reported_lsn = fixture.events.iter().find_map(|event| match *event {
        ConsumerEvent::SourceChanged { source, lsn, .. } if source == primary => Some(lsn),
        _ => None,
    });
    assert_eq!(reported_lsn, Some(Lsn(100)));
}

#[test]
fn catch_up_leaves_a_primary_with_a_slow_link_only_for_a_faster_standby() {
    const BACKLOG_BYTES: u64 = 1 << 20;
    for (slow_link_count, is_hedge_expected) in [(0, false), (1, true), (2, false)] {
        let (mut fixture, nodes) = start_bulk_stream();
        fixture.get_node(nodes[0]).max_step_bytes = Some(10);
        fixture.commit_bytes(BACKLOG_BYTES);
        for _ in 0..20 {
            fixture.run_millis(STEP_MILLIS);
            for &node in &nodes[..slow_link_count] {
                fixture.get_node(node).is_silent = true;
                fixture.consumers[0].handle_link_event(node, LinkEvent::Responses(Vec::new()));
            }
            fixture.run_millis(45);
        }
        let is_current = fixture.applied_lsns[&TIMELINE] == Lsn(100 + BACKLOG_BYTES);
        assert_eq!(
            is_current, is_hedge_expected,
            "{slow_link_count} slow links"
        );
    }
}
