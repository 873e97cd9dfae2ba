//! Returns of an excluded node that does not reach every node that it knows.

use super::known_issues::is_timeline_blocked;
use super::*;

fn get_epoch(simulation: &Simulation, node: NodeId) -> u32 {
    simulation.get_quorum_generation(node).get_exclusion_epoch()
}

#[test]
fn member_that_misses_a_live_peer_returns_once_and_commits_with_the_other() {
    check_seeds(10, |seed| {
        let mut run = AbsenceRun::start(seed);
        let (node, [unreachable, _]) = (run.absent, run.peers);
        let shutdown = run.draw_item(&[Shutdown::Crash, Shutdown::PowerLoss]);
        run.simulation.stop_node(node, shutdown);
        run.simulation.run_seconds(ABSENCE_SECONDS);
        for to in [node, WRITER] {
            let from = unreachable;
            run.simulation.add_fault(Fault::Cut { from, to });
        }
        run.simulation.start_node(node);
        run.simulation.run_seconds(3);
        assert_eq!(get_epoch(&run.simulation, node), 1);
        run.commit_everywhere(Duration::from_secs(7));
        run.simulation.run_seconds(30);
        assert_eq!(get_epoch(&run.simulation, node), 2);
        run.simulation.stop_node(unreachable, Shutdown::PowerLoss);
        run.commit_everywhere(Duration::from_secs(10));
        run.simulation.check_recovery();
    });
}

#[test]
fn return_does_not_wait_for_a_former_peer() {
    let (mut simulation, [former, paused, restarted]) = (start_scenario(0), MEMBERS);
    simulation.begin_move(former);
    simulation.wait_until(10, |simulation| {
        !simulation.get_spec(TIMELINE).membership.contains(former)
    });
    simulation.run_seconds(3);
    for node in [restarted, SPARE_NODE] {
        simulation.restart_node(node, Shutdown::Crash);
    }
    simulation.stop_node(former, Shutdown::Crash);
    simulation.run_seconds(5);
    simulation.add_fault(Fault::Pause(paused));
    simulation.run_seconds(ABSENCE_SECONDS);
    assert_eq!(
        [former, paused].map(|node| get_epoch(&simulation, node)),
        [0, 1]
    );
    simulation.remove_fault(Fault::Pause(paused));
    simulation.wait_until(3, |simulation| get_epoch(simulation, paused) == 2);
    simulation.check_recovery();
}

/// The faults of `scenarios/small/return-without-store.toml`. The second node restarts around the time
/// at which its peers exclude it, with or without the store.
#[test]
fn member_that_restarts_during_its_exclusion_replaces_a_dying_peer() {
    check_seeds(60, |seed| {
        let mut run = AbsenceRun::start(seed);
        run.timelines.retain(|&timeline| timeline == TIMELINE);
        let [restarted, dying] = run.peers;
        run.simulation.add_fault(Fault::Pause(run.absent));
        run.simulation.run_seconds(7);
        run.simulation.impair_member_uploads(StoreFault::Refusal);
        run.simulation.run_seconds(1);
        run.simulation.remove_fault(Fault::Pause(run.absent));
        run.simulation.run_seconds(4);
        run.simulation.stop_node(restarted, Shutdown::Crash);
        let absence_millis = run.rng.random_range(14_000..16_500);
        let tail_millis = run.draw_item(&[100, 1000, 8000]);
        let store_millis = run.rng.random_range(0..tail_millis);
        (run.simulation).run_for(Duration::from_millis(absence_millis - store_millis));
        for node in MEMBERS {
            (run.simulation).remove_fault(Fault::Store(node, StoreFault::Refusal));
        }
        run.simulation.run_for(Duration::from_millis(store_millis));
        run.simulation.start_node(restarted);
        let max_millis = run.draw_item(&[0, 50, 500]);
        run.run_for_up_to(max_millis);
        run.simulation.stop_node(dying, Shutdown::Crash);
        run.commit_everywhere(Duration::from_secs(4));
        run.simulation.check_recovery();
    });
}

#[test]
fn warm_restart_keeps_a_readmission_without_the_store() {
    let (mut simulation, [restarted, dying, _]) = (start_scenario(0), MEMBERS);
    for node in LOG_NODES {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.stop_node(restarted, Shutdown::Crash);
    simulation.run_seconds(22);
    simulation.start_node(restarted);
    simulation.run_seconds(5);
    assert!(simulation.get_count("exclusion.return") > 0);
    simulation.stop_node(dying, Shutdown::Crash);
    simulation.commit_bytes(100);
    for _ in 0..2 {
        simulation.restart_node(restarted, Shutdown::Crash);
        simulation.commit_bytes(100);
    }
    simulation.stop_node(WRITER, Shutdown::Crash);
    simulation.restart_node(restarted, Shutdown::Crash);
    assert!(!is_timeline_blocked(&mut simulation));
    simulation.check_recovery();
}
