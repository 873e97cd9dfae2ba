//! An idle timeline's last bytes are in the store once, and its objects are merged and deleted.

use std::time::Duration;

use walbroker_core::coverage::take_branch_counts;
use walbroker_core::partial_segments::MAX_UNMERGED_COUNT;
use walbroker_core::protocol::Alarm;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_simulation::*;

use crate::disk_pressure::{append_to_each, open_timelines};
use crate::scenario::*;
use crate::tenants::read_bytes;

const ARCHIVE_SECONDS: u64 = 10;

fn build_settings() -> SimulationSettings {
    let mut settings = SimulationSettings::default();
    settings.log_node.archive_after = Duration::from_secs(ARCHIVE_SECONDS);
    settings
}

/// Commits `byte_count` bytes, and waits for at most `archive_after` until the store has them.
#[track_caller]
fn archive_bytes(simulation: &mut Simulation, byte_count: u64) -> Lsn {
    let end_lsn = simulation.commit_bytes(byte_count);
    simulation.wait_until(ARCHIVE_SECONDS, |simulation| {
        simulation.get_archived_lsn(TIMELINE) == end_lsn
    });
    end_lsn
}

fn count_stored_bytes(simulation: &Simulation, timeline: TimelineId) -> u64 {
    let objects = simulation.list_partials(timeline);
    objects.iter().map(|object| object.end - object.start).sum()
}

#[test]
fn each_suspension_costs_one_put_and_two_gets_and_frees_nothing() {
    let mut simulation = start_scenario_with(build_settings());
    for suspension_count in 1..=10 {
        let end_lsn = archive_bytes(&mut simulation, 10);
        simulation.run_seconds(ARCHIVE_SECONDS);
        assert_eq!(simulation.get_count("partial.Create"), suspension_count);
        assert_eq!(simulation.get_count("partial.Read"), 2 * suspension_count);
        assert_eq!(count_stored_bytes(&simulation, TIMELINE), end_lsn.0);
    }
    // Each log node sweeps once after its start, and the holder after one PUT in 16.
    assert!(simulation.get_count("partial.List") <= 3 + 2);
    assert_eq!(simulation.get_trimmed_lsn(), Lsn(0));
}

#[test]
fn busy_timeline_stores_no_partial_segment() {
    let mut simulation = start_scenario_with(build_settings());
    for _ in 0..30 {
        simulation.commit_bytes(100);
        simulation.run_seconds(ARCHIVE_SECONDS / 2);
    }
    assert_eq!(simulation.get_count("partial.Create"), 0);
    simulation.check_convergence();
}

#[test]
fn last_bytes_are_stored_in_time_beside_two_failed_members() {
    for survivor in MEMBERS {
        let mut simulation = start_scenario_with(build_settings());
        let end_lsn = simulation.commit_bytes(100);
        simulation.run_seconds(1);
        let [stopped, cut] =
            [1, 2].map(|offset| MEMBERS[(survivor.0 - MEMBERS[0].0 + offset) as usize % 3]);
        simulation.stop_node(stopped, Shutdown::PowerLoss);
        simulation.add_fault(Fault::Store(cut, StoreFault::Refusal));
        simulation.wait_until(ARCHIVE_SECONDS - 1, |simulation| {
            simulation.get_archived_lsn(TIMELINE) == end_lsn
        });
        simulation.check_recovery();
        assert_eq!(count_stored_bytes(&simulation, TIMELINE), end_lsn.0);
    }
}

#[test]
fn last_bytes_are_stored_in_time_across_a_restart_of_all_members() {
    for hibernation_delay in [None, Some(Duration::from_secs(1))] {
        let mut settings = build_settings();
        settings.log_node.hibernation_delay = hibernation_delay;
        let mut simulation = start_scenario_with(settings);
        let end_lsn = simulation.commit_bytes(100);
        simulation.run_seconds(ARCHIVE_SECONDS / 2);
        assert_eq!(simulation.list_partials(TIMELINE), []);
        for node in MEMBERS {
            simulation.restart_node(node, Shutdown::Crash);
        }
        simulation.wait_until(ARCHIVE_SECONDS / 2, |simulation| {
            simulation.get_archived_lsn(TIMELINE) == end_lsn
        });
    }
}

#[test]
fn nothing_is_archived_before_the_format_gate_and_everything_after_it() {
    let mut simulation = start_scenario_with(SimulationSettings {
        format_upgrade_time: Some(Duration::from_secs(60)),
        ..build_settings()
    });
    let end_lsn = simulation.commit_bytes(100);
    simulation.run_seconds(50);
    assert_eq!(simulation.list_partials(TIMELINE), []);
    simulation.wait_until(20, |simulation| {
        simulation.get_archived_lsn(TIMELINE) == end_lsn
    });
}

/// Returns timelines of 100 bytes whose replicas hibernate before they are archived, and no reader.
fn start_hibernating_timelines(timeline_count: usize) -> (Simulation, Vec<TimelineId>) {
    let mut settings = build_settings();
    settings.log_node.hibernation_delay = Some(Duration::from_secs(1));
    let mut simulation = start_scenario_with(settings);
    simulation.stop_node(OPERATOR, Shutdown::Crash);
    let timelines = open_timelines(&mut simulation, timeline_count);
    append_to_each(&mut simulation, &timelines, 100);
    // The checkpoints precede the outage, and the archival does not.
    simulation.run_seconds(4);
    simulation.impair_member_uploads(StoreFault::Refusal);
    simulation.run_seconds(2 * ARCHIVE_SECONDS);
    simulation.check_hibernation();
    (simulation, timelines)
}

fn end_store_outage(simulation: &mut Simulation) {
    for node in MEMBERS {
        simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
    }
}

#[test]
fn hibernating_replicas_are_archived_and_freed_without_a_wake_up() {
    for has_restarted in [false, true] {
        let (mut simulation, timelines) = start_hibernating_timelines(20);
        if has_restarted {
            MEMBERS
                .into_iter()
                .for_each(|node| simulation.restart_node(node, Shutdown::Crash));
            simulation.run_seconds(ARCHIVE_SECONDS);
            simulation.check_hibernation();
        }
        take_branch_counts();
        end_store_outage(&mut simulation);
        simulation.run_seconds(2 * ARCHIVE_SECONDS);
        for &timeline in &timelines {
            assert_eq!(simulation.list_partials(timeline), [Lsn(0)..Lsn(100)]);
            assert_eq!(
                simulation.get_disk_range(MEMBERS[0], timeline).start,
                Lsn(0)
            );
        }
        simulation.set_disk_budget(2 * SEGMENT_BYTES);
        simulation.run_seconds(5);
        let is_freed =
            |timeline: &&TimelineId| simulation.get_disk_range(MEMBERS[0], **timeline).is_empty();
        assert!(timelines.iter().filter(is_freed).count() >= 10);
        let branches = take_branch_counts();
        assert!(
            branches.contains_key("hibernating_replica_offloaded")
                && !branches.contains_key("replica_woke"),
            "{branches:?}"
        );

        // Each completes its segment from the store's bytes and new ones.
        simulation.restart_node(MEMBERS[0], Shutdown::PowerLoss);
        simulation.set_disk_budget(1 << 30);
        append_to_each(&mut simulation, &timelines, SEGMENT_BYTES - 100);
        simulation.check_recovery();
        assert!(
            timelines
                .iter()
                .all(|&timeline| simulation.list_partials(timeline).is_empty())
        );
    }
}

#[test]
fn archived_and_offloaded_timelines_wake_and_commit_without_the_store() {
    for budget_bytes in [1 << 30, 3 * SEGMENT_BYTES] {
        let (mut simulation, timelines) = start_hibernating_timelines(20);
        end_store_outage(&mut simulation);
        simulation.set_disk_budget(budget_bytes);
        simulation.run_seconds(2 * ARCHIVE_SECONDS);
        assert_eq!(
            simulation.get_count("event.Offloaded") > 0,
            budget_bytes < 1 << 30
        );
        simulation.impair_member_uploads(StoreFault::Refusal);
        append_to_each(&mut simulation, &timelines, 10);
        simulation.wait_until(5, |simulation| {
            timelines
                .iter()
                .all(|&timeline| simulation.get_applied_lsn(timeline) == Some(Lsn(110)))
        });
    }
}

#[test]
fn idle_timeline_survives_the_loss_of_its_three_disks() {
    for byte_count in [100, SEGMENT_BYTES, 2 * SEGMENT_BYTES + 100] {
        let mut simulation = start_scenario_with(build_settings());
        archive_bytes(&mut simulation, byte_count - 50);
        // The page server sees a term that a new log would not reach.
        for _ in 0..3 {
            simulation.open_timeline(WRITER, TIMELINE);
            simulation.run_seconds(2);
        }
        let end_lsn = archive_bytes(&mut simulation, 50);
        simulation.stop_node(WRITER, Shutdown::Crash);
        simulation.expect_alarm(Alarm::LogLost);
        simulation.lose_all_disks();
        simulation.heal_fleet();
        simulation.run_seconds(10);
        assert!(simulation.get_count("event.AlarmRaised") >= 3);
        simulation.resume_from_store(TIMELINE);
        simulation.open_timeline(WRITER, TIMELINE);
        simulation.run_seconds(10);
        // The simulation compares each byte that is read with the committed one.
        for node in MEMBERS {
            assert_eq!(
                read_bytes(&mut simulation, node, 0..end_lsn.0).len() as u64,
                end_lsn.0
            );
        }
        assert_eq!(
            simulation.commit_bytes(SEGMENT_BYTES),
            end_lsn + SEGMENT_BYTES
        );
        simulation.check_convergence();
    }
}

#[test]
fn different_partial_segment_is_neither_relied_on_nor_deleted() {
    let mut simulation = start_scenario_with(build_settings());
    simulation.stop_node(OPERATOR, Shutdown::Crash);
    simulation.store_wrong_partial(TIMELINE, Lsn(0)..Lsn(500));
    simulation.commit_bytes(900);
    simulation.set_disk_budget(1500);
    simulation.run_seconds(60);
    assert_eq!(simulation.get_trimmed_lsn(), Lsn(0));
    simulation.set_disk_budget(1 << 30);
    simulation.commit_bytes(SEGMENT_BYTES);
    simulation.run_seconds(60);
    assert!(
        simulation
            .list_partials(TIMELINE)
            .contains(&(Lsn(0)..Lsn(500)))
    );
}

#[test]
fn many_suspensions_leave_few_objects_and_copy_each_byte_rarely() {
    let mut settings = build_settings();
    settings.log_node.archive_after = Duration::from_secs(1);
    let mut simulation = start_scenario_with(settings);
    let mut max_count = 0;
    for _ in 0..300 {
        archive_bytes(&mut simulation, 3);
        simulation.run_seconds(2);
        max_count = max_count.max(simulation.list_partials(TIMELINE).len());
    }
    assert!(max_count <= 5 * MAX_UNMERGED_COUNT, "{max_count}");
    let [put_count, list_count] =
        ["partial.Create", "partial.List"].map(|path| simulation.get_count(path));
    assert!(
        (300..330).contains(&put_count) && list_count < 40,
        "{put_count} {list_count}"
    );
    simulation.check_convergence();
    assert_eq!(count_stored_bytes(&simulation, TIMELINE), 900);
}

/// Returns a fleet that has freed one object too many for a segment, and is about to merge them.
fn create_fragments() -> Simulation {
    let mut simulation = start_scenario_with(build_settings());
    for _ in 0..MAX_UNMERGED_COUNT {
        archive_bytes(&mut simulation, 40);
    }
    simulation.set_disk_budget(1000);
    simulation.wait_until(10, |simulation| {
        simulation.get_count("event.Offloaded") == 3
    });
    simulation.set_disk_budget(1 << 30);
    archive_bytes(&mut simulation, 40);
    assert_eq!(
        simulation.list_partials(TIMELINE).len(),
        MAX_UNMERGED_COUNT + 1
    );
    simulation
}

/// The simulation compares the completed segment with the committed bytes.
fn expect_merge(mut simulation: Simulation) {
    archive_bytes(&mut simulation, 40);
    simulation.wait_until(70, |simulation| {
        simulation.list_partials(TIMELINE).len() <= 2
    });
    simulation.commit_bytes(SEGMENT_BYTES - simulation.get_committed_lsn(TIMELINE).0);
    simulation.check_convergence();
    assert_eq!(simulation.list_partials(TIMELINE), []);
    assert_eq!(simulation.get_count("disk.reset"), 0);
}

#[test]
fn objects_are_merged_after_a_restart() {
    let mut simulation = create_fragments();
    for node in MEMBERS {
        simulation.restart_node(node, Shutdown::Crash);
    }
    expect_merge(simulation);
}

#[test]
fn failed_merges_are_retried_and_leave_no_object() {
    let mut simulation = create_fragments();
    simulation.impair_member_uploads(StoreFault::LostReply);
    simulation.run_seconds(20);
    assert!(simulation.get_count("store.write_after_failure") > 0);
    simulation.heal_fleet();
    expect_merge(simulation);
}

#[test]
fn merge_survives_a_power_loss_after_its_put_or_its_delete() {
    for change in [std::cmp::Ordering::Greater, std::cmp::Ordering::Less] {
        let mut simulation = create_fragments();
        let has_changed = (0..100_000).any(|_| {
            let previous_bytes = count_stored_bytes(&simulation, TIMELINE);
            simulation.run_for(Duration::from_micros(100));
            count_stored_bytes(&simulation, TIMELINE).cmp(&previous_bytes) == change
        });
        assert!(has_changed);
        for node in MEMBERS {
            simulation.restart_node(node, Shutdown::PowerLoss);
        }
        simulation.run_seconds(5);
        expect_merge(simulation);
    }
}

#[test]
fn restored_replica_survives_a_late_delete_of_its_objects() {
    // Each request of the node's sweep takes 5 s, and its DELETE lands after the node has stopped.
    let mut late_delete_count = 0;
    for restore_seconds in [7, 12, 17, 22, 27, 32, 37, 42] {
        for has_store_outage in [false, true] {
            let (mut simulation, node) = (create_fragments(), MEMBERS[0]);
            simulation.snapshot_disk(node);
            simulation.add_fault(Fault::Store(
                node,
                StoreFault::Latency(Duration::from_secs(5)),
            ));
            simulation.run_seconds(restore_seconds);
            assert!(simulation.lose_disk(node, DiskLoss::Restore));
            // No other DELETE lands while the peers' store fails.
            simulation.impair_member_uploads(StoreFault::Refusal);
            simulation.run_for(Duration::from_millis(100));
            let delete_count = simulation.get_count("partial.Delete");
            simulation.start_node(node);
            simulation.run_seconds(5);
            late_delete_count += simulation.get_count("partial.Delete") - delete_count;
            simulation.heal_fleet();
            expect_recovery_without_copies(simulation, node, has_store_outage);
        }
    }
    assert!(late_delete_count > 0);
}

#[test]
fn restored_replica_survives_the_sweeps_of_an_empty_disk_before_it() {
    // The empty disk's node first sweeps after 15 s, and each of its requests takes 5 s.
    for restore_seconds in [7, 12, 17, 22, 27, 32, 37, 42] {
        for has_store_outage in [false, true] {
            let (mut simulation, node) = (create_fragments(), MEMBERS[0]);
            simulation.snapshot_disk(node);
            let latency = StoreFault::Latency(Duration::from_secs(5));
            simulation.add_fault(Fault::Store(node, latency));
            assert!(simulation.lose_disk(node, DiskLoss::Wipe));
            simulation.start_node(node);
            simulation.run_seconds(restore_seconds);
            assert!(simulation.lose_disk(node, DiskLoss::Restore));
            simulation.heal_fleet();
            expect_recovery_without_copies(simulation, node, has_store_outage);
        }
    }
}

/// `node` has started on a disk of [`create_fragments`], whose objects may be deleted by now.
fn expect_recovery_without_copies(
    mut simulation: Simulation,
    node: NodeId,
    has_store_outage: bool,
) {
    if has_store_outage {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.run_seconds(10);
    simulation.check_recovery();
    simulation.restart_node(node, Shutdown::PowerLoss);
    simulation.check_convergence();
    assert_eq!(read_bytes(&mut simulation, node, 0..640).len(), 640);
    // Neither start stores a byte again, because a merged object has each one.
    let archival_count = MAX_UNMERGED_COUNT as u64 + 1;
    assert_eq!(simulation.get_count("partial_put.Archive"), archival_count);
    expect_merge(simulation);
}
