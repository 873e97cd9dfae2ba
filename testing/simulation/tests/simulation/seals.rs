use walbroker_core::Lsn;
use walbroker_simulation::*;

use crate::scenario::*;

fn seal_timeline(simulation: &mut Simulation) {
    let seal_count = simulation.get_count("writer.Sealed");
    simulation.seal_timeline(RIVAL_WRITER, TIMELINE);
    simulation.wait_until(10, |simulation| {
        simulation.get_count("writer.Sealed") > seal_count
    });
}

fn expect_refused_opening(simulation: &mut Simulation) {
    let refusal_count = simulation.get_count("writer.RefusedBySeal");
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.wait_until(10, |simulation| {
        simulation.get_count("writer.RefusedBySeal") > refusal_count
    });
}

#[test]
fn seal_survives_lost_disks_and_a_move() {
    for loss in [DiskLoss::Wipe, DiskLoss::Restore] {
        let mut simulation = start_scenario(0);
        let end_lsn = simulation.commit_bytes(1500);
        for node in MEMBERS {
            simulation.snapshot_disk(node);
        }
        // This member misses the seal.
        simulation.stop_node(MEMBERS[2], Shutdown::Crash);
        seal_timeline(&mut simulation);
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.start_node(MEMBERS[2]);
        for node in MEMBERS {
            assert!(simulation.lose_disk(node, loss));
            simulation.start_node(node);
            simulation.run_seconds(5);
            expect_refused_opening(&mut simulation);
        }
        simulation.begin_move(MEMBERS[0]);
        simulation.check_recovery();
        simulation.stop_node(MEMBERS[1], Shutdown::Crash);
        expect_refused_opening(&mut simulation);
        seal_timeline(&mut simulation);
        assert_eq!(simulation.get_committed_lsn(TIMELINE), end_lsn);
    }
}

#[test]
fn seal_covers_a_commit_that_was_never_announced() {
    let mut simulation = start_scenario(0);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    for node in MEMBERS {
        simulation.add_fault(Fault::Cut {
            from: node,
            to: WRITER,
        });
    }
    simulation.append_bytes(WRITER, TIMELINE, 100);
    simulation.run_for(std::time::Duration::from_millis(100));
    seal_timeline(&mut simulation);
    assert_eq!(simulation.get_committed_lsn(TIMELINE), Lsn(100));
    simulation.check_recovery();
}
