//! Lasting disk pressure, and offloaded bytes that the store has lost.

use std::time::Duration;

use walbroker_core::{Lsn, SegmentIndex, TimelineId};
use walbroker_simulation::*;

use crate::disk_pressure::*;
use crate::scenario::*;

/// Opens timelines whose page server cannot checkpoint, so that their bytes stay on the disks.
fn open_retained_timelines(simulation: &mut Simulation, count: usize) -> Vec<TimelineId> {
    let timelines = open_timelines(simulation, count);
    for &timeline in &timelines {
        simulation.assign_timeline(timeline, PAGE_SERVERS[1]);
    }
    simulation.run_seconds(5);
    simulation.add_fault(Fault::Store(PAGE_SERVERS[1], StoreFault::Refusal));
    timelines
}

#[test]
fn lasting_disk_pressure_leaves_a_small_writer_few_objects() {
    let mut simulation = start_small_disks(4 * SEGMENT_BYTES);
    let retained = open_retained_timelines(&mut simulation, 1);
    (0..22).for_each(|_| append_to_each(&mut simulation, &retained, 100));
    for _ in 0..1000 {
        simulation.commit_bytes(1);
        simulation.run_for(Duration::from_millis(500));
        let object_count = simulation.list_partials(TIMELINE).len();
        assert!(object_count <= 3 * 17, "{object_count}");
    }
    let put_count = simulation.get_count("partial.Create");
    assert!((17..3 * 80).contains(&put_count), "{put_count}");
    simulation.commit_bytes(100);
    simulation.check_recovery();
}

#[test]
fn offloads_of_a_small_writer_do_not_hide_the_refusal_of_others() {
    let mut simulation = start_small_disks(8 * SEGMENT_BYTES);
    let retained = open_retained_timelines(&mut simulation, 8);
    for _ in 0..60 {
        append_to_each(&mut simulation, &retained, 40);
        simulation.commit_bytes(10);
        simulation.run_seconds(1);
    }
    assert!(simulation.get_count("event.Offloaded") > 3);
    assert!(simulation.get_count("blocker.Checkpoint") >= 8);
    simulation.check_recovery();
}

#[test]
fn bytes_that_no_peer_supplies_do_not_block_the_repair_of_others() {
    let mut simulation = start_small_disks(16 * SEGMENT_BYTES);
    simulation.set_node_disk_budget(MEMBERS[2], 1 << 30);
    let other_timeline = simulation.create_timeline([MEMBERS[0], MEMBERS[1], SPARE_NODE], Lsn(0));
    simulation.open_timeline(WRITER, other_timeline);
    let retained = open_retained_timelines(&mut simulation, 1);
    append_to_each(&mut simulation, &[TIMELINE, other_timeline], 100);
    simulation.run_seconds(10);
    (0..22).for_each(|_| append_to_each(&mut simulation, &retained, 400));
    let timelines = [TIMELINE, other_timeline];
    simulation.wait_until(10, |simulation| {
        timelines
            .iter()
            .all(|&timeline| simulation.get_disk_range(MEMBERS[0], timeline).is_empty())
    });
    // The bytes leave the record caches.
    simulation.run_seconds(10);
    for &node in &MEMBERS[1..] {
        simulation.add_fault(Fault::Isolation(node));
    }
    timelines
        .into_iter()
        .for_each(|timeline| simulation.lose_partials(timeline));
    simulation.wait_until(60, |simulation| {
        simulation.get_archived_lsn(other_timeline) == Lsn(100)
    });
    assert_eq!(simulation.get_archived_lsn(TIMELINE), Lsn(0));
    simulation.check_recovery();
    simulation.wait_until(10, |simulation| {
        simulation.get_archived_lsn(TIMELINE) == Lsn(100)
    });
}

fn start_with_lost_range(settings: SimulationSettings) -> Simulation {
    let mut simulation = start_offloading_scenario(settings);
    simulation.set_disk_budget(64 * SEGMENT_BYTES);
    // The bytes leave the record caches.
    simulation.run_seconds(10);
    simulation.lose_partials(TIMELINE);
    simulation
}

#[test]
fn segments_after_a_range_that_every_replica_has_lost_are_stored() {
    let mut settings = SimulationSettings::default();
    settings.log_node.transfer_bytes = 16 * SEGMENT_BYTES;
    let mut simulation = start_with_lost_range(settings);
    simulation.commit_bytes(SEGMENT_BYTES - simulation.get_committed_lsn(TIMELINE).0);
    // The failures of the first segment shrink the upload windows to one segment.
    simulation.run_seconds(120);
    simulation.commit_bytes(8 * SEGMENT_BYTES);
    simulation.wait_until(30, |simulation| {
        (1..9).all(|index| simulation.has_stored_segment(TIMELINE, SegmentIndex(index)))
    });
    assert_eq!(simulation.get_stored_lsn(TIMELINE), Lsn(0));
}

#[test]
fn move_and_rebuild_finish_although_every_replica_has_lost_a_range() {
    let mut simulation = start_with_lost_range(SimulationSettings::default());
    simulation.begin_move(MEMBERS[0]);
    simulation.wait_until(60, |simulation| {
        simulation
            .get_spec(TIMELINE)
            .membership
            .members
            .contains(&SPARE_NODE)
    });
    assert!(simulation.lose_disk(MEMBERS[1], DiskLoss::Wipe));
    simulation.start_node(MEMBERS[1]);
    simulation.run_seconds(20);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    simulation.commit_bytes(10);
    simulation.wait_for_delivery();
}

#[test]
fn known_issue_range_that_every_replica_has_lost_stops_trimming() {
    let mut simulation = start_with_lost_range(SimulationSettings::default());
    simulation.commit_bytes(3 * SEGMENT_BYTES);
    simulation.run_seconds(120);
    assert!(
        simulation.get_trimmed_lsn() < Lsn(SEGMENT_BYTES),
        "known issue no longer shows: a timeline is trimmed despite a lost range; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn joining_replica_awaits_its_offloads_unless_commits_need_it() {
    for is_needed in [false, true] {
        let mut simulation = start_scenario(0);
        let end_lsn = simulation.commit_bytes(950);
        simulation.set_node_disk_budget(SPARE_NODE, 1000);
        if is_needed {
            simulation.add_fault(Fault::Isolation(MEMBERS[1]));
        }
        simulation.run_seconds(5);
        let latency = StoreFault::Latency(Duration::from_millis(500));
        simulation.add_fault(Fault::Store(SPARE_NODE, latency));
        simulation.begin_move(MEMBERS[0]);
        let max_bytes = std::cell::Cell::new(0);
        simulation.wait_until(30, |simulation| {
            let range = simulation.get_disk_range(SPARE_NODE, TIMELINE);
            max_bytes.set(max_bytes.get().max(range.end - range.start));
            range.end == end_lsn
        });
        assert_eq!(max_bytes.get() > 750, is_needed, "{max_bytes:?}");
        simulation.check_recovery();
    }
}

#[test]
fn move_keeps_an_isolated_member_with_the_only_copy_of_offloaded_bytes() {
    let mut simulation = start_small_disks(1500);
    simulation.set_node_disk_budget(MEMBERS[0], 64 * SEGMENT_BYTES);
    simulation.commit_bytes(900);
    simulation.wait_until(10, |simulation| {
        simulation.get_count("event.Offloaded") == 2
    });
    simulation.set_disk_budget(64 * SEGMENT_BYTES);
    simulation.add_fault(Fault::Isolation(MEMBERS[0]));
    // The bytes leave the record caches.
    simulation.run_seconds(10);
    simulation.lose_partials(TIMELINE);
    simulation.begin_move(MEMBERS[0]);
    simulation.run_seconds(120);
    if simulation
        .get_spec(TIMELINE)
        .membership
        .iter_nodes()
        .eq(MEMBERS)
    {
        simulation.begin_move(MEMBERS[0]);
    }
    simulation.run_seconds(20);
    assert!(
        simulation
            .get_spec(TIMELINE)
            .membership
            .contains(MEMBERS[0])
    );
    simulation.check_recovery();
}
