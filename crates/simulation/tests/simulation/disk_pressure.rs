use std::time::Duration;

use walbroker_core::Lsn;
use walbroker_simulation::*;

use crate::scenario::*;

fn start_small_disks(disk_budget_bytes: u64) -> Simulation {
    start_scenario_with(SimulationSettings {
        disk_budget_bytes,
        ..SimulationSettings::default()
    })
}

fn fill_disks(simulation: &mut Simulation) {
    for _ in 0..500 {
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.run_for(Duration::from_millis(100));
    }
    assert_eq!(simulation.get_count("writer.Blocked"), 1);
}

#[test]
fn store_outage_refuses_only_the_busy_timeline() {
    let mut simulation = start_small_disks(16 * SEGMENT_BYTES);
    let quiet_timeline = simulation.create_timeline(MEMBERS, Lsn(0));
    simulation.run_seconds(2);
    simulation.impair_member_uploads(StoreFault::Refusal);
    fill_disks(&mut simulation);
    simulation.open_timeline(WRITER, quiet_timeline);
    simulation.run_seconds(1);
    simulation.append_bytes(WRITER, quiet_timeline, 100);
    simulation.wait_until(1, |simulation| {
        simulation.get_committed_lsn(quiet_timeline) == Lsn(100)
    });
    simulation.check_recovery();
}

#[test]
fn fleet_with_full_disks_recovers_from_a_power_loss() {
    let mut simulation = start_small_disks(16 * SEGMENT_BYTES);
    let other_timeline = simulation.create_timeline([SPARE_NODE, MEMBERS[0], MEMBERS[1]], Lsn(0));
    simulation.open_timeline(RIVAL_WRITER, other_timeline);
    simulation.run_seconds(2);
    simulation.impair_member_uploads(StoreFault::Refusal);
    simulation.commit_bytes(10 * SEGMENT_BYTES);
    simulation.append_bytes(RIVAL_WRITER, other_timeline, 1000);
    simulation.run_seconds(1);
    fill_disks(&mut simulation);
    let [first, _, third] = MEMBERS.map(|node| simulation.get_disk_range(node, TIMELINE).end);
    assert!(first < third);
    for node in MEMBERS {
        simulation.restart_node(node, Shutdown::PowerLoss);
    }
    simulation.wait_until(30, |simulation| {
        MEMBERS.iter().all(|&node| {
            simulation
                .get_progress(node, TIMELINE)
                .is_some_and(|progress| progress.is_verified)
        })
    });
    simulation.check_recovery();
}

#[test]
fn cleanup_of_failed_offloads_spares_the_successful_one() {
    let mut simulation = start_small_disks(1500);
    simulation.impair_member_uploads(StoreFault::LostReply);
    simulation.commit_bytes(900);
    simulation.run_seconds(5);
    assert!(simulation.get_count("store.write_after_failure") > 0);
    assert_eq!(simulation.get_trimmed_lsn(), Lsn(0));
    simulation.heal_fleet();
    simulation.run_seconds(100);
    assert_eq!(simulation.get_count("event.Offloaded"), 3);
    simulation.commit_bytes(200);
    simulation.check_convergence();
}

#[test]
fn offload_that_lands_after_a_restart_is_deleted() {
    let mut simulation = start_small_disks(1500);
    simulation.add_fault(Fault::Store(
        MEMBERS[0],
        StoreFault::Latency(Duration::from_secs(10)),
    ));
    simulation.commit_bytes(900);
    simulation.run_seconds(3);
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    simulation.begin_move(MEMBERS[0]);
    simulation.wait_until(5, |simulation| {
        simulation
            .get_spec(TIMELINE)
            .membership
            .replacement
            .is_none()
    });
    assert!(simulation.lose_disk(MEMBERS[0], DiskLoss::Wipe));
    simulation.heal_fleet();
    simulation.run_seconds(10);
    simulation.check_convergence();
}
