//! Exclusions during a move whose command was interrupted.

use super::*;

/// Returns a run in which the first peer is leaving, and the joining node has copied the log.
fn start_interrupted_move(seed: u64) -> AbsenceRun {
    let mut run = AbsenceRun::start(seed);
    run.simulation.stop_node(OPERATOR, Shutdown::Crash);
    run.simulation.begin_move(run.peers[0]);
    run.simulation.run_seconds(2);
    run
}

#[test]
fn reboot_does_not_wait_for_a_dead_joining_node() {
    check_seeds(20, |seed| {
        let mut run = start_interrupted_move(seed);
        run.simulation.stop_node(SPARE_NODE, Shutdown::PowerLoss);
        run.simulation.run_seconds(ABSENCE_SECONDS);
        let node = run.draw_item(&MEMBERS);
        run.simulation.restart_node(node, Shutdown::PowerLoss);
        run.commit_everywhere(COMMIT_TIMEOUT);
        run.simulation.check_recovery();
    });
}

#[test]
fn resumed_move_discards_no_state_transfer() {
    check_seeds(20, |seed| {
        let mut run = start_interrupted_move(seed);
        run.simulation.stop_node(run.absent, Shutdown::PowerLoss);
        run.simulation.run_seconds(ABSENCE_SECONDS);
        run.simulation.stop_node(run.peers[1], Shutdown::PowerLoss);
        run.simulation.start_node(OPERATOR);
        run.simulation.run_seconds(2);
        run.simulation.start_node(run.peers[1]);
        run.commit_everywhere(COMMIT_TIMEOUT);
        run.simulation.check_recovery();
    });
}

/// The two old members cannot detect this run, so they must not form a quorum by themselves.
#[test]
fn new_members_commit_while_two_old_ones_miss_the_end_of_the_move() {
    let mut run = start_interrupted_move(0);
    for node in run.peers {
        run.simulation.add_fault(Fault::Isolation(node));
        run.simulation
            .add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    run.simulation.start_node(OPERATOR);
    run.simulation.wait_until(60, |simulation| {
        simulation.get_count("catalog.FinishMove") == 1
    });
    run.timelines = vec![TIMELINE];
    run.commit_everywhere(Duration::from_secs(15));
    let commit_lsn = run.simulation.get_committed_lsn(TIMELINE);
    for node in run.peers {
        assert!(run.simulation.get_disk_range(node, TIMELINE).end < commit_lsn);
    }
    run.simulation.check_recovery();
}
