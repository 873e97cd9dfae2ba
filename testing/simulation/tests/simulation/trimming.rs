use walbroker_core::Lsn;
use walbroker_simulation::*;

use crate::scenario::*;

#[test]
fn failed_checkpoints_keep_the_log_for_the_next_page_server() {
    let mut simulation = start_scenario(0);
    simulation.add_fault(Fault::Store(PAGE_SERVER, StoreFault::Refusal));
    let end_lsn = simulation.commit_bytes(3 * SEGMENT_BYTES);
    simulation.wait_for_delivery();
    simulation.wait_for_upload(end_lsn);
    simulation.run_seconds(30);
    assert_eq!(simulation.get_trimmed_lsn(), Lsn(0));
    simulation.stop_node(PAGE_SERVER, Shutdown::PowerLoss);
    simulation.check_recovery();
    assert_eq!(simulation.get_trimmed_lsn(), end_lsn);
}

#[test]
fn superseded_page_server_causes_no_trim() {
    let (mut simulation, successor) = (start_scenario(0), PAGE_SERVERS[1]);
    let faults = [
        Fault::Store(PAGE_SERVER, StoreFault::Refusal),
        Fault::Pause(PAGE_SERVER),
    ];
    // The successor is the shard's follower, and would otherwise have the bytes.
    simulation.add_fault(Fault::Isolation(successor));
    simulation.add_fault(faults[0]);
    simulation.commit_bytes(3 * SEGMENT_BYTES);
    simulation.wait_for_delivery();
    simulation.add_fault(faults[1]);
    simulation.assign_timeline(TIMELINE, successor);
    simulation.run_seconds(2);
    assert_eq!(simulation.get_applied_lsn(TIMELINE), Some(Lsn(0)));
    faults
        .into_iter()
        .for_each(|fault| simulation.remove_fault(fault));
    simulation.run_seconds(30);
    assert_eq!(simulation.get_count("store.fenced_checkpoint"), 1);
    assert_eq!(simulation.get_trimmed_lsn(), Lsn(0));
    simulation.check_recovery();
}

#[test]
fn partly_rebuilt_view_causes_no_trim() {
    for seed in 0..32 {
        let mut simulation = start_scenario(seed);
        let checkpoint_lsn = simulation.commit_bytes(SEGMENT_BYTES);
        simulation.check_convergence();
        simulation.add_fault(Fault::Store(PAGE_SERVER, StoreFault::Refusal));
        simulation.commit_bytes(2 * SEGMENT_BYTES);
        simulation.restart_node(BROKER, Shutdown::Crash);
        simulation.restart_node(MEMBERS[seed as usize % 3], Shutdown::Crash);
        simulation.run_seconds(10);
        assert_eq!(simulation.get_trimmed_lsn(), checkpoint_lsn);
        simulation.check_recovery();
    }
}

#[test]
fn lost_final_report_is_republished_without_a_write() {
    let mut simulation = start_scenario(0);
    simulation.add_fault(Fault::Isolation(BROKER));
    let end_lsn = simulation.commit_bytes(2 * SEGMENT_BYTES);
    simulation.run_seconds(5);
    assert_eq!(simulation.get_checkpoint_lsn(TIMELINE), end_lsn);
    assert_eq!(simulation.get_trimmed_lsn(), Lsn(0));
    simulation.stop_node(BROKER, Shutdown::PowerLoss);
    simulation.stop_node(MEMBERS[1], Shutdown::Crash);
    simulation.check_recovery();
}

#[test]
fn dead_replica_does_not_delay_trimming() {
    let mut simulation = start_scenario(0);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    let end_lsn = simulation.commit_bytes(2 * SEGMENT_BYTES);
    simulation.wait_until(5, |simulation| simulation.get_trimmed_lsn() == end_lsn);
    simulation.check_recovery();
}
