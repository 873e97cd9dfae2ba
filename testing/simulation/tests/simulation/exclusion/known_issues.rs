//! Waits for an absent node that break a promise of progress. The journal explains each.

use super::reboots::start_slow_catch_up;
use super::*;

/// Returns whether a new writer cannot open [`TIMELINE`] for a minute.
pub(super) fn is_timeline_blocked(simulation: &mut Simulation) -> bool {
    let count = simulation.get_count("writer.Opened");
    simulation.start_node(WRITER);
    for _ in 0..60 {
        if !simulation.has_writer(WRITER, TIMELINE) {
            simulation.open_timeline(WRITER, TIMELINE);
        }
        simulation.run_seconds(1);
    }
    simulation.get_count("writer.Opened") == count
}

#[test]
fn known_issue_reboot_waits_for_a_recently_silent_node() {
    let mut run = AbsenceRun::start(0);
    run.simulation.stop_node(run.absent, Shutdown::Crash);
    run.simulation.run_seconds(2);
    run.simulation
        .restart_node(run.peers[0], Shutdown::PowerLoss);
    let shows = is_timeline_blocked(&mut run.simulation) && !run.is_verified(run.peers[0]);
    run.simulation.start_node(run.absent);
    run.commit_everywhere(Duration::from_secs(10));
    run.simulation.check_recovery();
    assert!(
        shows,
        "known issue no longer shows: a reboot 2 s after a peer's death stops the timeline; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn known_issue_return_waits_for_the_store_or_both_peers() {
    let mut run = AbsenceRun::start(0);
    run.simulation.stop_node(run.absent, Shutdown::Crash);
    run.simulation.run_seconds(ABSENCE_SECONDS);
    run.simulation.impair_member_uploads(StoreFault::Refusal);
    run.simulation.stop_node(run.peers[0], Shutdown::Crash);
    run.simulation.start_node(run.absent);
    let shows = is_timeline_blocked(&mut run.simulation)
        && run.is_verified(run.absent)
        && run.is_verified(run.peers[1]);
    run.simulation.start_node(run.peers[0]);
    run.commit_everywhere(Duration::from_secs(10));
    run.simulation.check_recovery();
    assert!(
        shows,
        "known issue no longer shows: an excluded node without the store and one peer forms no quorum; remove it from docs/known-issues.md and invert this test"
    );
}

/// Only the absent member has the last commit, so the checkers fail if the wait simply ends.
#[test]
fn known_issue_lost_disk_waits_beside_a_lagging_partner() {
    let shows = (0..).zip(LOSSES).all(|(seed, loss)| {
        let mut run = start_slow_catch_up(seed);
        assert!(run.simulation.lose_disk(run.peers[0], loss));
        run.simulation.set_disk_budget(1 << 30);
        run.simulation.start_node(run.peers[0]);
        let is_blocked = is_timeline_blocked(&mut run.simulation) && !run.is_verified(run.peers[0]);
        run.simulation.check_recovery();
        is_blocked
    });
    assert!(
        shows,
        "known issue no longer shows: a lost disk beside a lagging partner waits for the excluded node; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn known_issue_move_blocks_two_members_during_a_store_outage() {
    let mut run = AbsenceRun::start(0);
    run.simulation.stop_node(SPARE_NODE, Shutdown::Crash);
    run.simulation.begin_move(run.peers[0]);
    run.simulation.run_seconds(2);
    let faults = LOG_NODES.map(|node| Fault::Store(node, StoreFault::Refusal));
    for fault in faults {
        run.simulation.add_fault(fault);
    }
    run.simulation.stop_node(run.absent, Shutdown::Crash);
    let shows = is_timeline_blocked(&mut run.simulation)
        && run.peers.iter().all(|&node| run.is_verified(node));
    for fault in faults {
        run.simulation.remove_fault(fault);
    }
    run.commit_everywhere(Duration::from_secs(15));
    run.simulation.check_recovery();
    assert!(
        shows,
        "known issue no longer shows: without the store, an unfinished copy stops two verified members; remove it from docs/known-issues.md and invert this test"
    );
}
