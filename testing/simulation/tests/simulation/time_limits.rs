//! The 30 s of P2, the 10 s of P3 and single uploads, under the faults that strain them most.

use std::time::Duration;

use walbroker_core::Lsn;
use walbroker_simulation::*;

use crate::scenario::*;

const UPLOAD_LIMIT: Duration = Duration::from_secs(30);

#[test]
fn delivery_resumes_after_all_disks_stall_together() {
    for stall_seconds in [2, 4, 8, 20] {
        let mut simulation = start_scenario(stall_seconds);
        simulation.commit_bytes(100);
        for node in MEMBERS {
            simulation.add_fault(Fault::DiskStall(node));
        }
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.run_seconds(stall_seconds);
        assert_eq!(simulation.get_committed_lsn(TIMELINE), Lsn(100));
        simulation.heal_fleet();
        simulation.wait_until(10, |simulation| {
            simulation.get_applied_lsn(TIMELINE) == Some(Lsn(200))
        });
        simulation.check_recovery();
    }
}

#[test]
fn known_issue_backlog_of_a_store_outage_misses_the_upload_limit() {
    let mut simulation = start_scenario(0);
    simulation.impair_member_uploads(StoreFault::Refusal);
    let end_lsn = simulation.commit_bytes(600 * SEGMENT_BYTES);
    simulation.heal_fleet();
    // All three nodes together need 40 s.
    simulation.add_fault(Fault::SlowStore {
        latency: Duration::from_millis(200),
        bytes_per_second: 5 * SEGMENT_BYTES,
    });
    let is_stored = |simulation: &Simulation| simulation.get_stored_lsn(TIMELINE) == end_lsn;
    let shows = !simulation.run_until(UPLOAD_LIMIT, is_stored);
    simulation.wait_until(300, is_stored);
    assert!(
        shows,
        "known issue no longer shows: the backlog is stored in 30 s; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn known_issue_superseded_holder_uploads_a_duplicate() {
    let mut simulation = start_scenario(0);
    let latency = StoreFault::Latency(Duration::from_secs(20));
    simulation.add_fault(Fault::Store(MEMBERS[0], latency));
    simulation.commit_bytes(SEGMENT_BYTES);
    simulation.wait_until(5, |simulation| {
        simulation.get_count("event.UploadStarted") == 1
    });
    simulation.add_fault(Fault::Pause(MEMBERS[0]));
    simulation.wait_until(15, |simulation| simulation.get_count("lease.takeover") == 1);
    let shows = simulation.run_until(UPLOAD_LIMIT, |simulation| {
        simulation.get_count("store.duplicate_upload") > 0
    });
    simulation.check_recovery();
    assert!(
        shows,
        "known issue no longer shows: the store gets one upload; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn known_issue_delivery_stops_at_the_memory_limit_while_checkpoints_fail() {
    const MEMORY_BYTES: usize = 16 << 10;
    let mut simulation = start_scenario_with(SimulationSettings {
        page_memory_bytes: Some(MEMORY_BYTES),
        ..SimulationSettings::default()
    });
    for node in PAGE_SERVERS {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    for _ in 0..600 {
        simulation.append_bytes(WRITER, TIMELINE, 400);
        simulation.run_for(Duration::from_millis(20));
    }
    let end_lsn = simulation.get_committed_lsn(TIMELINE);
    let is_delivered =
        |simulation: &Simulation| simulation.get_applied_lsn(TIMELINE) >= Some(end_lsn);
    let shows = !simulation.run_until(Duration::from_secs(60), is_delivered)
        && simulation.get_applied_lsn(TIMELINE) > Some(Lsn(0));
    simulation.heal_fleet();
    simulation.wait_until(300, is_delivered);
    assert!(
        shows,
        "known issue no longer shows: delivery continues without checkpoints; remove it from docs/known-issues.md and invert this test"
    );
}

/// Returns whether a commit is delivered within 10 s of its sources' restart, while each packet of the
/// page server takes `delay`, as on a slow link or a saturated machine.
fn run_source_restart(delay: Duration) -> bool {
    let mut simulation = start_scenario(0);
    simulation.commit_bytes(100);
    simulation.wait_for_delivery();
    simulation.add_fault(Fault::Delay(PAGE_SERVER, delay));
    for node in MEMBERS {
        simulation.restart_node(node, Shutdown::Crash);
    }
    let end_lsn = simulation.commit_bytes(100);
    let is_delivered = simulation.run_until(Duration::from_secs(10), |simulation| {
        simulation.get_applied_lsn(TIMELINE) == Some(end_lsn)
    });
    simulation.check_recovery();
    is_delivered
}

#[test]
fn known_issue_delivery_is_late_while_packets_take_seconds() {
    assert!(run_source_restart(Duration::from_secs(1)));
    assert!(
        !run_source_restart(Duration::from_secs(6)),
        "known issue no longer shows: delivery resumes in 10 s; remove it from docs/known-issues.md and invert this test"
    );
}
