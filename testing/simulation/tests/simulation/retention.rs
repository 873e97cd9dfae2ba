use std::time::Duration;

use walbroker_catalog::{Change, RetentionPolicy, RetentionScope};
use walbroker_core::{Lsn, SegmentIndex};
use walbroker_log_node_core::LogNodeSettings;
use walbroker_simulation::*;

use crate::scenario::*;

fn start_retention(seed: u64, hibernation_delay: Option<Duration>) -> Simulation {
    start_scenario_with(SimulationSettings {
        seed,
        has_retention: true,
        log_node: LogNodeSettings {
            hibernation_delay,
            ..LogNodeSettings::default()
        },
        ..SimulationSettings::default()
    })
}

fn commit_segments(simulation: &mut Simulation, segment_count: u64) {
    for _ in 0..segment_count {
        simulation.commit_bytes(SEGMENT_BYTES);
    }
}

fn set_max_age(simulation: &mut Simulation, seconds: u64) {
    let max_age_seconds = Some(seconds);
    assert!(simulation.commit_change(Change::SetRetentionPolicy {
        scope: RetentionScope::Cluster,
        policy: Some(RetentionPolicy { max_age_seconds }),
    }));
}

#[track_caller]
fn wait_for_sweep(simulation: &mut Simulation, timeout_seconds: u64, first_index: u64) {
    simulation.wait_until(timeout_seconds, |simulation| {
        !(0..first_index).any(|index| simulation.has_stored_segment(TIMELINE, SegmentIndex(index)))
    });
    let expected = Lsn(first_index * SEGMENT_BYTES);
    assert_eq!(simulation.get_archive_start_lsn(TIMELINE), expected);
}

#[test]
fn replica_that_returns_with_expired_segments_uploads_none_and_catches_up() {
    let mut simulation = start_retention(1, None);
    simulation.impair_member_uploads(StoreFault::Refusal);
    commit_segments(&mut simulation, 4);
    simulation.stop_node(MEMBERS[0], Shutdown::PowerLoss);
    for node in MEMBERS {
        simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
    }
    commit_segments(&mut simulation, 4);
    set_max_age(&mut simulation, 1);
    simulation.wait_until(60, |simulation| {
        simulation.get_archive_start_lsn(TIMELINE) == Lsn(7 * SEGMENT_BYTES)
    });
    wait_for_sweep(&mut simulation, 20, 7);
    assert_eq!(
        simulation.get_disk_range(MEMBERS[0], TIMELINE).start,
        Lsn(0)
    );
    let deletion_count = simulation.get_count("retention.deleted_segment");
    simulation.check_recovery();
    simulation.check_retention();
    assert_eq!(
        simulation.get_count("retention.deleted_segment"),
        deletion_count
    );
}

#[test]
fn last_member_expires_and_sweeps_alone() {
    let mut simulation = start_retention(2, None);
    commit_segments(&mut simulation, 5);
    simulation.check_convergence();
    for node in &MEMBERS[..2] {
        simulation.stop_node(*node, Shutdown::PowerLoss);
    }
    set_max_age(&mut simulation, 10);
    wait_for_sweep(&mut simulation, 30, 4);
}

#[test]
fn hibernating_timeline_expires_without_a_wake_up_and_then_costs_no_request() {
    let mut simulation = start_retention(3, Some(Duration::from_secs(1)));
    set_max_age(&mut simulation, 60);
    commit_segments(&mut simulation, 5);
    simulation.check_convergence();
    simulation.check_hibernation();
    assert_eq!(simulation.get_archive_start_lsn(TIMELINE), Lsn(0));
    let has_woken = |simulation: &Simulation| {
        !MEMBERS
            .into_iter()
            .all(|node| simulation.is_hibernating(node, TIMELINE))
    };
    assert!(!simulation.run_until(Duration::from_secs(100), has_woken));
    wait_for_sweep(&mut simulation, 0, 4);
    let request_count = simulation.get_count("retention.segment_time");
    simulation.run_seconds(200);
    assert_eq!(
        simulation.get_count("retention.segment_time"),
        request_count
    );
}

#[test]
fn log_waits_for_a_stalled_checkpoint_and_expires_after_it() {
    let mut simulation = start_retention(4, None);
    set_max_age(&mut simulation, 1);
    for node in PAGE_SERVERS {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    commit_segments(&mut simulation, 5);
    simulation.run_seconds(30);
    assert_eq!(simulation.get_archive_start_lsn(TIMELINE), Lsn(0));
    simulation.heal_fleet();
    wait_for_sweep(&mut simulation, 30, 4);
}

#[test]
fn every_kind_of_seed_passes_with_retention() {
    let seeds = (0..300)
        .chain(FIRST_STORE_FAULT_SEED..FIRST_STORE_FAULT_SEED + 100)
        .chain(FIRST_PAGE_MEMORY_SEED..FIRST_PAGE_MEMORY_SEED + 50)
        .chain(HIBERNATION_SEED_BIT..HIBERNATION_SEED_BIT + 100)
        .chain(SUBSCRIBER_SEEDS.take(50))
        .chain(GATEWAY_SEEDS.take(50))
        .map(|seed| seed | RETENTION_SEED_BIT);
    let results = run_seeds(&Vec::from_iter(seeds), 2);
    assert!(results.failures.is_empty(), "{:#?}", results.failures);
    for path in [
        "retention.deleted_segment",
        "retention.expired",
        "retention.expired_by_age",
        "retention.failed_sweep",
        "retention.refused_read",
    ] {
        assert_ne!(results.coverage.get_count(path), 0, "{path}");
    }
}
