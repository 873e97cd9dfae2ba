use std::time::Duration;

use walbroker_catalog::Change;
use walbroker_core::protocol::{Candidacy, RequestBody, Vote};
use walbroker_core::{Lsn, Term, WriterId};
use walbroker_simulation::*;

use crate::scenario::*;

/// An append, its acknowledgement, the announcement and the push each take at most 2 ms, as does a
/// disk write. Every failure detector needs at least 300 ms.
const PUSH_TIMEOUT: Duration = Duration::from_millis(20);

fn start_subscribed_scenario(seed: u64) -> Simulation {
    let mut simulation = start_scenario(seed);
    simulation.start_node(SUBSCRIBER);
    simulation.wait_until(20, |simulation| {
        simulation.get_subscribed_lsn(TIMELINE).is_some()
    });
    simulation.run_seconds(2);
    simulation
}

#[track_caller]
fn assert_append_is_pushed(simulation: &mut Simulation) {
    let end_lsn = simulation.get_committed_lsn(TIMELINE) + 10;
    simulation.append_bytes(WRITER, TIMELINE, 10);
    simulation.run_for(PUSH_TIMEOUT);
    assert_eq!(simulation.get_subscribed_lsn(TIMELINE), Some(end_lsn));
}

#[track_caller]
fn wait_for_subscriber(simulation: &mut Simulation, end_lsn: Lsn) {
    simulation.wait_until(10, |simulation| {
        simulation.get_subscribed_lsn(TIMELINE) == Some(end_lsn)
    });
}

#[test]
fn subscriber_seeds_pass_and_reach_each_step() {
    let results = run_seeds(&Vec::from_iter(SUBSCRIBER_SEEDS.take(200)), 2);
    assert!(results.failures.is_empty(), "{:#?}", results.failures);
    for step in ["pushed", "read", "sealed", "deleted", "failed"] {
        let path = format!("subscription.{step}");
        assert_ne!(results.coverage.get_count(&path), 0, "{path}");
    }
}

#[test]
fn silent_loss_of_any_member_delays_no_sparse_append() {
    for node in MEMBERS {
        let mut simulation = start_subscribed_scenario(node.0.into());
        simulation.stop_node(BROKER, Shutdown::Crash);
        simulation.run_seconds(10);
        simulation.add_fault(Fault::Pause(node));
        for _ in 0..20 {
            assert_append_is_pushed(&mut simulation);
            simulation.run_for(Duration::from_millis(200));
        }
    }
}

#[test]
fn paused_subscriber_holds_back_no_trimming_and_then_reads_the_store() {
    let mut simulation = start_subscribed_scenario(1);
    simulation.add_fault(Fault::Pause(SUBSCRIBER));
    let end_lsn = simulation.commit_bytes(3 * SEGMENT_BYTES);
    simulation.wait_until(30, |simulation| {
        let is_trimmed = |node| simulation.get_disk_range(node, TIMELINE).start == end_lsn;
        MEMBERS.into_iter().all(is_trimmed)
    });
    simulation.remove_fault(Fault::Pause(SUBSCRIBER));
    wait_for_subscriber(&mut simulation, end_lsn);
    simulation.check_convergence();
}

#[test]
fn pushes_continue_after_every_member_has_moved_or_restarted() {
    let mut simulation = start_subscribed_scenario(2);
    simulation.begin_move(MEMBERS[0]);
    simulation.wait_until(30, |simulation| {
        !simulation
            .get_spec(TIMELINE)
            .membership
            .contains(MEMBERS[0])
    });
    for node in [MEMBERS[1], MEMBERS[2]] {
        simulation.restart_node(node, Shutdown::Crash);
        let end_lsn = simulation.commit_bytes(10);
        wait_for_subscriber(&mut simulation, end_lsn);
    }
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.run_seconds(5);
    assert_append_is_pushed(&mut simulation);
}

#[test]
fn seal_of_an_idle_timeline_ends_every_cursor() {
    let mut simulation = start_subscribed_scenario(3);
    assert_append_is_pushed(&mut simulation);
    simulation.run_seconds(10);
    simulation.seal_timeline(RIVAL_WRITER, TIMELINE);
    simulation.wait_until(5, |simulation| {
        simulation.get_count("subscription.sealed") == 3
    });
}

#[test]
fn subscription_ends_after_a_repeated_seal_was_interrupted() {
    let mut simulation = start_scenario(6);
    simulation.commit_bytes(10);
    simulation.seal_timeline(RIVAL_WRITER, TIMELINE);
    simulation.wait_until(5, |simulation| simulation.get_count("writer.Sealed") == 1);
    // The members vote for a higher sealed term, which is never announced.
    let vote = RequestBody::Vote(Vote {
        membership_version: simulation.get_spec(TIMELINE).membership.version,
        term: Term(Term::FIRST_SEALED.0 + 100),
        writer: WriterId(1),
        candidacy: Candidacy::TailRecovery,
    });
    simulation.send_administrator_request(TIMELINE, vote);
    simulation.run_seconds(1);
    simulation.start_node(SUBSCRIBER);
    simulation.wait_until(20, |simulation| {
        simulation.get_count("subscription.sealed") == 3
    });
}

#[test]
fn deletion_ends_the_feed() {
    let mut simulation = start_subscribed_scenario(4);
    assert!(simulation.commit_change(Change::DeleteTimeline(TIMELINE)));
    simulation.wait_until(5, |simulation| {
        simulation.get_count("subscription.deleted") == 1
    });
}

#[test]
fn feed_fails_while_only_one_member_is_reachable() {
    let mut simulation = start_subscribed_scenario(5);
    let faults = [MEMBERS[0], MEMBERS[1]].map(|server| Fault::Firewall {
        client: SUBSCRIBER,
        server,
    });
    simulation.add_fault(faults[0]);
    simulation.run_seconds(10);
    assert_eq!(simulation.get_count("subscription.failed"), 0);
    simulation.add_fault(faults[1]);
    simulation.wait_until(6, |simulation| {
        simulation.get_count("subscription.failed") > 0
    });
    simulation.remove_fault(faults[0]);
    simulation.run_seconds(6);
    let failure_count = simulation.get_count("subscription.failed");
    assert_append_is_pushed(&mut simulation);
    assert_eq!(simulation.get_count("subscription.failed"), failure_count);
}
