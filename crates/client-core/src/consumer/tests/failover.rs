use super::*;

fn silence_nodes(fixture: &mut Fixture, nodes: &[NodeId], millis: u64) {
    for (is_silent, millis) in [(true, millis), (false, 0)] {
        for &node in nodes {
            fixture.get_node(node).is_silent = is_silent;
        }
        fixture.run_millis(millis);
    }
}

#[test]
fn silent_source_delays_nothing_and_a_second_one_can_follow() {
    for slot in [0, 1] {
        let (mut fixture, nodes) = start_stream();
        for node in [nodes[slot], nodes[1 - slot]] {
            fixture.get_node(node).is_silent = true;
            assert_eq!(fixture.measure_stall_millis(10, 2500), 0);
        }
        fixture.get_node(nodes[slot]).is_silent = false;
        fixture.run_millis(2000);
        assert_eq!(fixture.nodes[&nodes[slot]].streams.len(), 1);
        assert_eq!(fixture.get_move_reasons().len(), 2);
    }
}

#[test]
fn two_silent_sources_delay_delivery_by_the_suspicion_timeout() {
    let (mut fixture, [primary, standby, _]) = start_stream();
    fixture.commit_bytes(100);
    silence_nodes(&mut fixture, &[primary, standby], 360);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(200));
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Silent]);
}

#[test]
fn idle_stream_outlasts_a_suspicion_but_not_a_failure() {
    let (mut fixture, [primary, standby, third]) = start_stream();
    silence_nodes(&mut fixture, &[primary, standby], 800);
    fixture.run_millis(2000);
    assert_eq!(fixture.get_move_reasons(), []);
    assert!(fixture.nodes[&third].streams.is_empty());
    silence_nodes(&mut fixture, &[standby], 2200);
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Silent]);
}

#[test]
fn consumer_pause_is_not_silence() {
    let (mut fixture, [primary, standby, _]) = start_stream();
    fixture.commit_bytes(100);
    fixture.skip_millis(60_000);
    silence_nodes(&mut fixture, &[primary, standby], 100);
    fixture.run_millis(3000);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(200));
    assert_eq!(fixture.get_move_reasons(), []);
}

#[test]
fn replica_that_is_behind_becomes_a_source_once_it_has_caught_up() {
    let (mut fixture, [primary, standby, third]) = start_stream();
    fixture.get_node(third).commit_lsn = Lsn(99);
    fixture.get_node(primary).is_silent = true;
    fixture.consumers[0].handle_link_event(primary, LinkEvent::Closed);
    fixture.run_millis(20_000);
    assert_eq!(list_sources(&fixture), [standby]);
    let get_counts = |fixture: &Fixture| fixture.consumers[0].get_missing_sources();
    assert_eq!(get_counts(&fixture).single_source_count, 1);
    fixture.get_node(third).commit_lsn = Lsn(100);
    fixture.run_millis(4000);
    assert_eq!(list_sources(&fixture), [third, standby]);
    assert_eq!(get_counts(&fixture), MissingSources::default());
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Disconnected]);
}

#[test]
fn draining_source_is_left_without_a_gap() {
    let (mut fixture, [primary, ..]) = start_stream();
    fixture.get_node(primary).is_draining = true;
    assert_eq!(fixture.measure_stall_millis(10, 1200), 0);
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Draining]);
}

#[test]
fn source_outside_the_membership_is_left() {
    let (mut fixture, [_, standby, third]) = start_stream();
    let membership = Membership {
        version: MembershipVersion(3),
        ..Membership::new([standby, third, NodeId(9)])
    };
    fixture.consumers[0].update_membership(TIMELINE, &membership);
    fixture.run_millis(100);
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Membership]);
}

#[test]
fn report_reveals_that_both_sources_lag() {
    let (mut fixture, [.., third]) = start_stream();
    fixture.get_node(third).commit_lsn = Lsn(101);
    let report = fixture.build_report(TIMELINE, third);
    fixture.consumers[0].handle_report(&report);
    fixture.run_millis(1020);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(101));
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Lagging]);
}

#[test]
fn throttled_catch_up_is_not_lag_but_a_stalled_one_is() {
    let (mut fixture, [primary, standby, _]) = start_stream();
    fixture.get_node(standby).is_bulk = true;
    fixture.get_node(primary).max_step_bytes = Some(1);
    fixture.commit_bytes(10_000);
    fixture.run_millis(30_000);
    assert_eq!(fixture.events.len(), 2);
    for node in [primary, standby] {
        fixture.get_node(node).max_step_bytes = Some(0);
    }
    fixture.run_millis(6100);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(10_100));
}

#[test]
fn reports_ahead_of_the_stream_cause_no_request() {
    let (mut fixture, [.., third]) = start_stream();
    for _ in 0..500 {
        fixture.commit_bytes(10_000);
        let report = fixture.build_report(TIMELINE, third);
        fixture.consumers[0].handle_report(&report);
        fixture.run_millis(20);
    }
    assert!(fixture.nodes[&third].handled_requests.is_empty());
}

#[test]
fn any_replica_serves_again_after_minutes_of_refusals() {
    for restored in [0, 1, 2].map(NodeId) {
        let mut fixture = Fixture::new(ConsumerSettings::default(), 1);
        for node in [0, 1, 2].map(NodeId) {
            fixture.get_node(node).refusal = Some(Refusal::Unverified);
        }
        fixture.add_timeline(TIMELINE, [0, 1, 2]);
        fixture.run_millis(300_000);
        assert!(
            matches!(&fixture.events[..], [ConsumerEvent::SourceUnavailable { cause, .. }] if cause.contains("unverified"))
        );
        assert_eq!(
            fixture.consumers[0].get_missing_sources().unsourced_count,
            1
        );
        fixture.get_node(restored).refusal = None;
        fixture.run_millis(1000);
        assert_eq!(fixture.consumers[0].get_source(TIMELINE), Some(restored));
    }
}

#[test]
fn recovery_is_requested_when_no_replica_has_the_term() {
    let (mut fixture, [primary, standby, third]) = start_stream();
    fixture.get_node(primary).term = Term(7);
    fixture.get_node(primary).commit_lsn = Lsn(200);
    fixture.run_millis(20);
    fixture.get_node(standby).commit_lsn = Lsn(210);
    silence_nodes(&mut fixture, &[primary], 500);
    for node in [standby, third] {
        let requests = &fixture.nodes[&node].handled_requests;
        assert!(requests.contains(&RequestBody::Recover(Term(7))));
    }
    assert_eq!(fixture.get_move_reasons(), []);
}
