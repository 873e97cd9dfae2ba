use super::*;

fn silence_node(fixture: &mut Fixture, node: NodeId, millis: u64) {
    fixture.get_node(node).is_silent = true;
    fixture.run_millis(millis);
    fixture.get_node(node).is_silent = false;
}

#[test]
fn silent_source_is_replaced_within_the_suspicion_timeout() {
    let (mut fixture, source, _) = start_stream();
    fixture.commit_bytes(100);
    silence_node(&mut fixture, source, 300);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(200));
    fixture.run_millis(10_000);
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Silent]);
    assert!(fixture.nodes[&source].streams.is_empty());
}

#[test]
fn idle_stream_outlasts_a_suspicion_but_not_a_failure() {
    let (mut fixture, source, others) = start_stream();
    silence_node(&mut fixture, source, 800);
    fixture.run_millis(200);
    assert_eq!(fixture.get_move_reasons(), []);
    assert!(
        others
            .iter()
            .all(|node| fixture.nodes[node].streams.is_empty())
    );
    silence_node(&mut fixture, source, 1000);
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Silent]);
}

#[test]
fn adaptive_detection_tolerates_a_repeated_delay() {
    for (detection, expected_count) in [(Detection::Fixed, 1), (Detection::Adaptive, 0)] {
        let (mut fixture, source, others) = start_stream_with(ConsumerSettings {
            detection,
            ..ConsumerSettings::default()
        });
        silence_node(&mut fixture, others[0], 400);
        fixture.commit_bytes(100);
        silence_node(&mut fixture, source, 400);
        assert_eq!(fixture.get_move_reasons().len(), expected_count);
    }
}

#[test]
fn consumer_pause_is_not_silence() {
    let (mut fixture, source, _) = start_stream();
    fixture.commit_bytes(100);
    fixture.skip_millis(60_000);
    silence_node(&mut fixture, source, 100);
    fixture.run_millis(100);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(200));
    assert_eq!(fixture.get_move_reasons(), []);
}

#[test]
fn failover_skips_a_replica_that_is_behind() {
    for index in [0, 1] {
        let (mut fixture, source, others) = start_stream();
        fixture.get_node(others[index]).commit_lsn = Lsn(99);
        fixture.consumers[0].handle_link_event(source, LinkEvent::Closed);
        silence_node(&mut fixture, source, 40);
        assert_eq!(
            fixture.consumers[0].get_source(TIMELINE),
            Some(others[1 - index])
        );
        assert_eq!(fixture.get_move_reasons(), [ChangeReason::Disconnected]);
    }
}

#[test]
fn draining_source_is_left_without_a_gap() {
    let (mut fixture, source, _) = start_stream();
    fixture.get_node(source).is_draining = true;
    for _ in 0..10 {
        fixture.commit_bytes(10);
        fixture.run_millis(20);
        assert_eq!(
            fixture.applied_lsns[&TIMELINE],
            fixture.nodes[&source].commit_lsn
        );
    }
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Draining]);
}

#[test]
fn source_outside_the_membership_is_left() {
    let (mut fixture, _, [first, second]) = start_stream();
    let membership = Membership {
        version: MembershipVersion(3),
        ..Membership::new([first, second, NodeId(9)])
    };
    fixture.consumers[0].update_membership(TIMELINE, &membership);
    fixture.run_millis(100);
    assert_eq!(fixture.get_move_reasons(), [ChangeReason::Membership]);
}

#[test]
fn lagging_source_is_left_with_or_without_a_broker() {
    for (has_broker, millis) in [(true, 1020), (false, 4000)] {
        let (mut fixture, _, [_, ahead]) = start_stream();
        fixture.get_node(ahead).commit_lsn = Lsn(101);
        if has_broker {
            let report = fixture.build_report(TIMELINE, ahead);
            fixture.consumers[0].handle_report(&report);
        }
        fixture.run_millis(millis);
        assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(101));
        assert_eq!(fixture.get_move_reasons(), [ChangeReason::Lagging]);
    }
}

#[test]
fn throttled_catch_up_is_not_lag_but_a_stalled_one_is() {
    let (mut fixture, source, _) = start_stream();
    fixture.get_node(source).max_tick_bytes = Some(1);
    fixture.commit_bytes(10_000);
    fixture.run_millis(30_000);
    assert_eq!(fixture.get_move_reasons(), []);
    fixture.get_node(source).max_tick_bytes = Some(0);
    fixture.run_millis(9000);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(10_100));
}

#[test]
fn reports_ahead_of_the_stream_cause_no_move_and_no_poll() {
    let (mut fixture, _, others) = start_stream();
    for _ in 0..500 {
        fixture.commit_bytes(10_000);
        for node in others {
            let report = fixture.build_report(TIMELINE, node);
            fixture.consumers[0].handle_report(&report);
        }
        fixture.run_millis(20);
    }
    assert!(
        others
            .iter()
            .all(|node| fixture.nodes[node].handled_requests.is_empty())
    );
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
        fixture.get_node(restored).refusal = None;
        fixture.run_millis(1000);
        assert_eq!(fixture.consumers[0].get_source(TIMELINE), Some(restored));
    }
}

#[test]
fn recovery_is_requested_when_no_replica_has_the_term() {
    let (mut fixture, source, others) = start_stream();
    fixture.get_node(source).term = Term(7);
    fixture.commit_bytes(100);
    fixture.run_millis(20);
    silence_node(&mut fixture, source, 500);
    for node in others {
        assert!(
            fixture.nodes[&node]
                .handled_requests
                .contains(&RequestBody::Recover(Term(7)))
        );
    }
    assert_eq!(fixture.get_move_reasons(), []);
}
