use std::time::Duration;

use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_simulation::*;

use crate::scenario::*;
use crate::tenants::read_bytes;

pub(crate) fn start_small_disks(disk_budget_bytes: u64) -> Simulation {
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
fn refusal_names_what_holds_trimming_back() {
    for (disk_budget_bytes, impaired_nodes, expected_path) in [
        (16 * SEGMENT_BYTES, &MEMBERS[..], "blocker.Upload"),
        (16 * SEGMENT_BYTES, &[PAGE_SERVER], "blocker.Checkpoint"),
        (SEGMENT_BYTES, &MEMBERS, "blocker.IncompleteSegment"),
    ] {
        let mut simulation = start_small_disks(disk_budget_bytes);
        for &node in impaired_nodes {
            simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
        }
        for _ in 0..200 {
            simulation.append_bytes(WRITER, TIMELINE, 100);
            simulation.run_seconds(3);
        }
        assert_eq!(simulation.get_count(expected_path), 1, "{expected_path}");
        simulation.check_recovery();
    }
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
    // Only a later read of the object frees its bytes.
    for _ in 0..5000 {
        simulation.run_for(Duration::from_millis(1));
        assert!(simulation.get_count("partial.Read") > 0 || simulation.get_trimmed_lsn() == Lsn(0));
    }
    assert!(simulation.get_count("store.write_after_failure") > 0);
    simulation.heal_fleet();
    simulation.run_seconds(100);
    assert_eq!(simulation.get_count("event.Offloaded"), 3);
    simulation.commit_bytes(200);
    simulation.check_convergence();
}

#[test]
fn offload_that_lands_after_a_restart_is_deleted() {
    for is_segment_complete in [false, true] {
        let (mut simulation, node) = (start_small_disks(1500), MEMBERS[0]);
        let latency = StoreFault::Latency(Duration::from_secs(10));
        simulation.add_fault(Fault::Store(node, latency));
        // Otherwise the node's listing finds an object of a peer, and it sends no PUT.
        let refusals = [MEMBERS[1], MEMBERS[2]].map(|peer| Fault::Store(peer, StoreFault::Refusal));
        refusals.iter().for_each(|&it| simulation.add_fault(it));
        simulation.commit_bytes(900);
        // The listing before the PUT takes 10 s too.
        simulation.wait_until(13, |it| it.get_count("partial_put.Archive") == 1);
        simulation.stop_node(node, Shutdown::Crash);
        refusals.iter().for_each(|&it| simulation.remove_fault(it));
        simulation.begin_move(node);
        simulation.wait_until(5, |simulation| {
            let membership = simulation.get_spec(TIMELINE).membership;
            membership.replacement.is_none()
        });
        assert!(simulation.lose_disk(node, DiskLoss::Wipe));
        simulation.heal_fleet();
        if is_segment_complete {
            simulation.commit_bytes(SEGMENT_BYTES - 900);
            simulation.wait_until(5, |it| it.get_stored_lsn(TIMELINE).0 == SEGMENT_BYTES);
        }
        assert!(simulation.has_pending_put(TIMELINE));
        simulation.run_seconds(10);
        assert!(!simulation.has_pending_put(TIMELINE));
        simulation.check_convergence();
        let expected = Vec::from_iter((!is_segment_complete).then_some(Lsn(0)..Lsn(900)));
        assert_eq!(simulation.list_partials(TIMELINE), expected);
    }
}

pub(crate) fn open_timelines(simulation: &mut Simulation, count: usize) -> Vec<TimelineId> {
    let timelines: Vec<_> = (0..count)
        .map(|_| simulation.create_timeline(MEMBERS, Lsn(0)))
        .collect();
    for &timeline in &timelines {
        simulation.open_timeline(WRITER, timeline);
    }
    simulation.run_seconds(5);
    timelines
}

pub(crate) fn append_to_each(
    simulation: &mut Simulation,
    timelines: &[TimelineId],
    byte_count: u64,
) {
    for &timeline in timelines {
        simulation.append_bytes(WRITER, timeline, byte_count);
        simulation.run_for(Duration::from_millis(10));
    }
}

#[test]
fn quiet_timeline_commits_beside_many_refused_ones() {
    let mut simulation = start_small_disks(64 * SEGMENT_BYTES);
    let timelines = open_timelines(&mut simulation, 30);
    simulation.impair_member_uploads(StoreFault::Refusal);
    for _ in 0..40 {
        append_to_each(&mut simulation, &timelines, 100);
    }
    assert!(simulation.get_count("writer.Blocked") >= 30);
    // Disk use is now above 13/16, as after the overhead of a real store.
    simulation.set_disk_budget(62 * SEGMENT_BYTES);
    let sum_commits = |simulation: &Simulation| -> u64 {
        timelines
            .iter()
            .map(|&timeline| simulation.get_committed_lsn(timeline).0)
            .sum()
    };
    let committed_bytes = sum_commits(&simulation);
    for _ in 0..5 {
        simulation.commit_bytes(20);
        simulation.run_seconds(1);
    }
    assert_eq!(sum_commits(&simulation), committed_bytes);
    simulation.check_recovery();
}

#[test]
fn concurrent_offloads_keep_up_with_a_slow_store() {
    let mut simulation = start_small_disks(8 * SEGMENT_BYTES);
    let timelines = open_timelines(&mut simulation, 30);
    // One object at a time would free about 500 bytes/s, and the timelines write 1,000 bytes/s.
    simulation.impair_member_uploads(StoreFault::Latency(Duration::from_secs(2)));
    for _ in 0..100 {
        append_to_each(&mut simulation, &timelines, 10);
    }
    simulation.wait_until(3, |simulation| {
        timelines
            .iter()
            .all(|&timeline| simulation.get_committed_lsn(timeline) == Lsn(1000))
    });
    assert_eq!(simulation.get_count("writer.Blocked"), 0);
    simulation.check_recovery();
}

/// Returns a fleet whose disks are full of incomplete segments, and whose store takes 2 s per request.
fn fill_disks_beside_slow_store() -> (Simulation, Vec<TimelineId>) {
    let mut simulation = start_small_disks(4 * SEGMENT_BYTES);
    let timelines = open_timelines(&mut simulation, 12);
    simulation.add_fault(Fault::SlowStore {
        latency: Duration::from_secs(2),
        bytes_per_second: 1000 * SEGMENT_BYTES,
    });
    for _ in 0..100 {
        append_to_each(&mut simulation, &timelines, 10);
    }
    (simulation, timelines)
}

#[test]
fn offloads_to_a_slow_store_overlap_their_checkpoints() {
    let (mut simulation, timelines) = fill_disks_beside_slow_store();
    simulation.wait_until(13, |simulation| {
        (timelines.iter()).all(|&timeline| simulation.get_committed_lsn(timeline) == Lsn(1000))
    });
    simulation.check_recovery();
}

#[test]
fn early_offload_frees_nothing_before_its_checkpoint_and_is_not_repeated() {
    let (mut simulation, timelines) = fill_disks_beside_slow_store();
    for node in PAGE_SERVERS {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.run_seconds(40);
    // The merges of those objects can take longer than their offloads. Archival would follow later.
    for (path, seconds) in [("partial_put.Archive", 100), ("partial.Create", 30)] {
        let put_count = simulation.get_count(path);
        simulation.run_seconds(seconds);
        assert!(
            put_count > 0 && simulation.get_count(path) == put_count,
            "{path}"
        );
    }
    for timeline in timelines {
        let range = simulation.get_disk_range(MEMBERS[0], timeline);
        assert!(range.start <= simulation.get_checkpoint_lsn(timeline));
    }
    assert!(simulation.get_count("blocker.Checkpoint") > 0);
    simulation.check_recovery();
}

/// Offers 30 timelines more than a store with a latency of 8 s can offload.
fn overload_offloading() -> Simulation {
    let mut simulation = start_small_disks(8 * SEGMENT_BYTES);
    let timelines = open_timelines(&mut simulation, 30);
    simulation.impair_member_uploads(StoreFault::Latency(Duration::from_secs(8)));
    for _ in 0..50 {
        append_to_each(&mut simulation, &timelines, 20);
    }
    simulation
}

#[test]
fn writers_are_only_slowed_while_offloading_advances() {
    let mut simulation = overload_offloading();
    simulation.run_seconds(60);
    assert!(simulation.get_count("refusal.Backpressure") > 0);
    assert_eq!(simulation.get_count("writer.Blocked"), 0);
    simulation.check_recovery();
}

#[test]
fn slowed_writers_are_refused_once_offloading_fails() {
    let mut simulation = overload_offloading();
    simulation.heal_fleet();
    simulation.impair_member_uploads(StoreFault::Refusal);
    simulation.wait_until(30, |simulation| simulation.get_count("writer.Blocked") > 0);
    simulation.check_recovery();
}

#[test]
fn fleet_converges_after_each_node_was_sent_a_tail_of_half_its_disk() {
    // A quorum without its holder may drop an unacknowledged tail, and then nothing is copied.
    let delays = (0..20).map(|step| Duration::from_millis(37 * step));
    let count = delays
        .filter(|&delay| send_tail_to_each_node(delay))
        .count();
    assert!(count >= 15, "only {count} of 20 runs committed every tail");
}

/// Checks the convergence, and returns whether all three tails were committed.
fn send_tail_to_each_node(start_delay: Duration) -> bool {
    let mut simulation = start_small_disks(4 * SEGMENT_BYTES);
    simulation.run_for(start_delay);
    let [second, third] = [(); 2].map(|()| simulation.create_timeline(MEMBERS, Lsn(0)));
    // By its turn, no two replicas can confirm an election with each other.
    simulation.open_timeline(RIVAL_WRITER, third);
    for (timeline, holder) in [TIMELINE, second, third].into_iter().zip(MEMBERS) {
        let writer = if timeline == third {
            RIVAL_WRITER
        } else {
            WRITER
        };
        if writer == WRITER {
            simulation.open_timeline(writer, timeline);
        }
        simulation.run_seconds(5);
        let peers = MEMBERS.into_iter().filter(|&node| node != holder);
        for to in peers.clone() {
            simulation.add_fault(Fault::Cut { from: writer, to });
            simulation.add_fault(Fault::Cut { from: holder, to });
        }
        for _ in 0..5 {
            simulation.append_bytes(writer, timeline, 450);
            simulation.run_for(Duration::from_millis(20));
        }
        // The restarts discard the appends in flight.
        for node in peers.clone().chain([writer]) {
            simulation.restart_node(node, Shutdown::Crash);
        }
        peers.for_each(|to| simulation.remove_fault(Fault::Cut { from: writer, to }));
    }
    // An unverified replica must adopt the longest log.
    for node in MEMBERS {
        simulation.restart_node(node, Shutdown::PowerLoss);
    }
    simulation.check_recovery();
    [TIMELINE, second, third]
        .into_iter()
        .all(|timeline| simulation.get_committed_lsn(timeline) > Lsn(0))
}

pub(crate) fn start_with_offloaded_tails() -> Simulation {
    start_offloading_scenario(SimulationSettings::default())
}

pub(crate) fn start_offloading_scenario(mut settings: SimulationSettings) -> Simulation {
    settings.disk_budget_bytes = 1500;
    let mut simulation = start_scenario_with(settings);
    simulation.commit_bytes(900);
    simulation.wait_until(10, |simulation| {
        simulation.get_count("event.Offloaded") == 3
    });
    simulation
}

fn is_verified(simulation: &Simulation, node: NodeId) -> bool {
    simulation
        .get_progress(node, TIMELINE)
        .is_some_and(|progress| progress.is_verified)
}

#[test]
fn power_loss_beside_a_store_that_denies_its_objects_loses_nothing_and_commits() {
    for answers in [
        &[WrongAnswer::EmptyListing][..],
        &[WrongAnswer::EmptyListing, WrongAnswer::NotFound],
    ] {
        let mut simulation = start_with_offloaded_tails();
        simulation.commit_bytes(20);
        for &answer in answers {
            simulation.add_fault(Fault::WrongAnswer(answer));
        }
        for node in MEMBERS {
            simulation.restart_node(node, Shutdown::PowerLoss);
        }
        simulation.wait_until(40, |simulation| {
            MEMBERS.iter().all(|&node| is_verified(simulation, node))
        });
        simulation.commit_bytes(20);
        let paths = ["wrong_answer.EmptyListing", "wrong_answer.NotFound"];
        assert!(
            paths
                .map(|path| simulation.get_count(path))
                .iter()
                .sum::<u64>()
                >= 3
        );
        simulation.heal_fleet();
        simulation.commit_bytes(200);
        simulation.check_convergence();
        assert_eq!(simulation.get_stored_lsn(TIMELINE), Lsn(SEGMENT_BYTES));
    }
}

#[test]
fn restored_replica_serves_its_offloaded_bytes_after_an_empty_disk_has_replaced_it() {
    let (mut simulation, node) = (start_with_offloaded_tails(), MEMBERS[0]);
    simulation.snapshot_disk(node);
    for loss in [DiskLoss::Wipe, DiskLoss::Restore] {
        simulation.run_seconds(40);
        assert!(simulation.lose_disk(node, loss));
        simulation.start_node(node);
    }
    simulation.add_fault(Fault::Store(
        node,
        StoreFault::Latency(Duration::from_secs(3)),
    ));
    simulation.wait_until(20, |simulation| is_verified(simulation, node));
    assert_eq!(read_bytes(&mut simulation, node, 0..900).len(), 900);
    assert_eq!(simulation.get_count("partial.fetched"), 0);
}

/// The volume of each node may only be unmounted.
#[test]
fn empty_disk_deletes_no_object_until_the_segment_is_stored() {
    let (mut simulation, node) = (start_with_offloaded_tails(), MEMBERS[0]);
    for peer in &MEMBERS[1..] {
        simulation.stop_node(*peer, Shutdown::Crash);
    }
    assert!(simulation.lose_disk(node, DiskLoss::Wipe));
    simulation.start_node(node);
    simulation.run_seconds(70);
    assert_eq!(simulation.get_archived_lsn(TIMELINE), Lsn(900));
    simulation.heal_fleet();
    simulation.commit_bytes(200);
    simulation.check_convergence();
    assert!(
        simulation
            .list_partials(TIMELINE)
            .iter()
            .all(|object| object.start.0 >= SEGMENT_BYTES)
    );
}

#[test]
fn reboot_stores_no_object_again() {
    let mut simulation = start_with_offloaded_tails();
    let put_count = simulation.get_count("partial.Create");
    for node in MEMBERS {
        simulation.restart_node(node, Shutdown::PowerLoss);
    }
    simulation.check_convergence();
    assert_eq!(simulation.get_count("partial.Create"), put_count);
    assert_eq!(simulation.get_count("disk.reset"), 0);
    simulation.commit_bytes(200);
    simulation.check_convergence();
}

#[test]
fn refused_writer_retries_without_sending_chunks() {
    let mut simulation = start_small_disks(16 * SEGMENT_BYTES);
    simulation.impair_member_uploads(StoreFault::Refusal);
    fill_disks(&mut simulation);
    let paths = ["writer.chunk_sent", "refusal.RetentionExceeded"];
    let previous_counts = paths.map(|path| simulation.get_count(path));
    simulation.run_seconds(10);
    // The buffer has about 50 chunks, and each of 3 replicas gets a retry every 640 ms.
    let [chunk_count, retry_count] =
        [0, 1].map(|index| simulation.get_count(paths[index]) - previous_counts[index]);
    assert_eq!(chunk_count, 0);
    assert!((1..=3 * 16).contains(&retry_count), "{retry_count}");
    simulation.check_recovery();
}
