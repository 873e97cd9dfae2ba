//! A segment that peers report as uploaded is missing from a replica's store, or differs there.

use std::time::Duration;

use walbroker_core::{Lsn, NodeId, SegmentIndex};
use walbroker_simulation::*;

use crate::disk_pressure::{start_small_disks, start_with_offloaded_tails};
use crate::scenario::*;

const ABSENT_NODE: NodeId = MEMBERS[2];

/// Completes the first segment on all members. While `ABSENT_NODE` is down, the others add
/// `later_segment_count` segments, and upload and trim all. Returns the end of the log.
fn trim_beside_absent_node(simulation: &mut Simulation, later_segment_count: u64) -> Lsn {
    simulation.impair_member_uploads(StoreFault::Refusal);
    simulation.commit_bytes(SEGMENT_BYTES - simulation.get_committed_lsn(TIMELINE).0);
    simulation.run_seconds(1);
    simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
    for node in MEMBERS {
        simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
    }
    for _ in 0..later_segment_count {
        simulation.commit_bytes(SEGMENT_BYTES);
    }
    let end_lsn = simulation.get_committed_lsn(TIMELINE);
    simulation.wait_until(30, |simulation| {
        (MEMBERS[..2].iter())
            .all(|&node| simulation.get_disk_range(node, TIMELINE).start == end_lsn)
    });
    simulation.run_seconds(10);
    end_lsn
}

fn start_scenarios() -> [(Simulation, Lsn); 3] {
    [
        (start_scenario(0), 0),
        (start_scenario(0), 2),
        (start_with_offloaded_tails(), 0),
    ]
    .map(|(mut simulation, later_segment_count)| {
        let backup = simulation.back_up_partials();
        let end_lsn = trim_beside_absent_node(&mut simulation, later_segment_count);
        // A backup that lacks the segment has the objects that the segment has replaced.
        simulation.restore_partials(&backup);
        (simulation, end_lsn)
    })
}

#[test]
fn replica_stores_a_lost_segment_again_before_it_discards_the_last_copy() {
    for (mut simulation, end_lsn) in start_scenarios() {
        simulation.lose_segment(TIMELINE, SegmentIndex(0));
        simulation.start_node(ABSENT_NODE);
        simulation.wait_for_upload(end_lsn);
        simulation.check_recovery();
    }
}

#[test]
fn replica_keeps_its_bytes_and_raises_the_alarm_if_the_uploaded_segment_differs() {
    for (mut simulation, _) in start_scenarios() {
        let range = simulation.get_disk_range(ABSENT_NODE, TIMELINE);
        // The other members would serve the object to its reader.
        simulation.stop_node(OPERATOR, Shutdown::Crash);
        simulation.corrupt_segment(TIMELINE, SegmentIndex(0));
        simulation.start_node(ABSENT_NODE);
        simulation.run_seconds(20);
        assert_eq!(simulation.get_disk_range(ABSENT_NODE, TIMELINE), range);
        assert_eq!(simulation.get_count("event.AlarmRaised"), 1);
        simulation.lose_segment(TIMELINE, SegmentIndex(0));
        simulation.check_recovery();
    }
}

/// Starts `ABSENT_NODE` with an uncompared first segment, and with a store that fails.
fn return_with_failing_store(is_segment_lost: bool) -> (Simulation, Lsn) {
    let mut simulation = start_scenario(0);
    let end_lsn = trim_beside_absent_node(&mut simulation, 2);
    if is_segment_lost {
        simulation.stop_node(OPERATOR, Shutdown::Crash);
        simulation.lose_segment(TIMELINE, SegmentIndex(0));
    }
    simulation.add_fault(Fault::Store(ABSENT_NODE, StoreFault::Refusal));
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(20);
    (simulation, end_lsn)
}

#[test]
fn replica_without_the_store_keeps_a_segment_that_no_peer_finds() {
    let (mut simulation, end_lsn) = return_with_failing_store(true);
    for _ in 0..5 {
        simulation.commit_bytes(10);
        simulation.run_seconds(1);
    }
    assert_eq!(
        simulation.get_disk_range(ABSENT_NODE, TIMELINE).start,
        Lsn(0)
    );
    simulation.remove_fault(Fault::Store(ABSENT_NODE, StoreFault::Refusal));
    simulation.wait_for_upload(end_lsn);
    simulation.check_recovery();
}

#[test]
fn replica_without_the_store_catches_up_once_a_peer_finds_its_segment() {
    for is_peer_stopped in [true, false] {
        let (mut simulation, end_lsn) = return_with_failing_store(false);
        let (from, to) = (WRITER, MEMBERS[0]);
        if is_peer_stopped {
            simulation.stop_node(to, Shutdown::Crash);
        } else {
            simulation.add_fault(Fault::Cut { from, to });
        }
        simulation.commit_bytes(10);
        assert_eq!(
            simulation.get_disk_range(ABSENT_NODE, TIMELINE).start,
            end_lsn
        );
        simulation.check_recovery();
    }
}

#[test]
fn replica_whose_store_times_out_catches_up_once_a_peer_finds_its_segment() {
    let mut simulation = start_scenario(0);
    trim_beside_absent_node(&mut simulation, 2);
    let latency = StoreFault::Latency(Duration::from_secs(60));
    simulation.add_fault(Fault::Store(ABSENT_NODE, latency));
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(20);
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    simulation.commit_bytes(10);
}

/// Appends `byte_count` bytes, and returns whether they are uncommitted after 30 s.
fn is_append_blocked(simulation: &mut Simulation, byte_count: u64) -> bool {
    let end_lsn = simulation.get_committed_lsn(TIMELINE) + byte_count;
    simulation.append_bytes(WRITER, TIMELINE, byte_count);
    !simulation.run_until(Duration::from_secs(30), |simulation| {
        simulation.get_committed_lsn(TIMELINE) == end_lsn
    })
}

#[test]
fn replica_without_the_store_trims_what_a_peer_finds_and_stays_in_the_quorum() {
    let mut simulation = start_small_disks(16 * SEGMENT_BYTES);
    simulation.add_fault(Fault::Store(MEMBERS[2], StoreFault::Refusal));
    simulation.stop_node(MEMBERS[1], Shutdown::Crash);
    assert!(!(0..32).any(|_| is_append_blocked(&mut simulation, SEGMENT_BYTES)));
    simulation.check_recovery();
}

#[test]
fn catch_up_past_an_uncompared_segment_needs_no_store() {
    let mut simulation = start_scenario(0);
    let end_lsn = trim_beside_absent_node(&mut simulation, 2);
    let faults = LOG_NODES.map(|node| Fault::Store(node, StoreFault::Refusal));
    faults.iter().for_each(|&fault| simulation.add_fault(fault));
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(20);
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    assert!(!is_append_blocked(&mut simulation, 10));
    let kept_range = simulation.get_disk_range(ABSENT_NODE, TIMELINE);
    assert_eq!(kept_range, Lsn(0)..Lsn(SEGMENT_BYTES));
    faults
        .iter()
        .for_each(|&fault| simulation.remove_fault(fault));
    simulation.wait_until(60, |simulation| {
        simulation.get_committed_lsn(TIMELINE) > end_lsn
    });
    simulation.check_recovery();
}

/// Lets the peers of `ABSENT_NODE` trim three more segments while it is down.
fn trim_further_segments(simulation: &mut Simulation) {
    simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
    // The checker permits no trim above a missing object.
    simulation.corrupt_segment(TIMELINE, SegmentIndex(0));
    simulation.commit_bytes(3 * SEGMENT_BYTES);
    simulation.run_seconds(30);
    assert_eq!(
        simulation.get_disk_range(MEMBERS[0], TIMELINE).start.0,
        6 * SEGMENT_BYTES
    );
    simulation.lose_segment(TIMELINE, SegmentIndex(0));
}

#[test]
fn kept_prefix_replaces_a_lost_segment_after_a_restart_or_a_further_absence() {
    let incidents: [fn(&mut Simulation); 3] = [
        |_| {},
        |simulation| simulation.stop_node(ABSENT_NODE, Shutdown::Crash),
        trim_further_segments,
    ];
    for incident in incidents {
        let (mut simulation, _) = return_with_failing_store(true);
        simulation.commit_bytes(10);
        incident(&mut simulation);
        simulation.start_node(ABSENT_NODE);
        simulation.run_seconds(20);
        simulation.stop_node(MEMBERS[0], Shutdown::Crash);
        let end_lsn = simulation.commit_bytes(10);
        let kept_range = simulation.get_disk_range(ABSENT_NODE, TIMELINE);
        assert_eq!(kept_range, Lsn(0)..Lsn(SEGMENT_BYTES));
        simulation.remove_fault(Fault::Store(ABSENT_NODE, StoreFault::Refusal));
        simulation.wait_for_upload(Lsn(end_lsn.0 - 20));
        simulation.check_recovery();
    }
}

#[test]
fn corrupt_kept_prefix_leaves_a_log_that_catches_up() {
    for seed in 0..10 {
        let mut simulation = start_scenario(seed);
        trim_beside_absent_node(&mut simulation, 2);
        let refusals = LOG_NODES.map(|node| Fault::Store(node, StoreFault::Refusal));
        refusals.iter().for_each(|&it| simulation.add_fault(it));
        simulation.start_node(ABSENT_NODE);
        let end_lsn = simulation.commit_bytes(10);
        simulation.wait_until(20, |it| get_absent_commit_lsn(it) == end_lsn);
        assert!(simulation.lose_disk(ABSENT_NODE, DiskLoss::Corruption));
        simulation.check_recovery();
    }
}

#[test]
fn kept_prefix_of_an_incomplete_segment_is_stored_again_before_it_is_freed() {
    let mut simulation = start_small_disks(1500);
    simulation.commit_bytes(100);
    simulation.run_seconds(1);
    simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
    simulation.commit_bytes(800);
    simulation.run_seconds(15);
    let refusals = LOG_NODES.map(|node| Fault::Store(node, StoreFault::Refusal));
    refusals.iter().for_each(|&it| simulation.add_fault(it));
    simulation.lose_partials(TIMELINE);
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(20);
    assert_eq!(get_absent_commit_lsn(&simulation), Lsn(900));
    assert_eq!(
        simulation.get_disk_range(ABSENT_NODE, TIMELINE),
        Lsn(0)..Lsn(100)
    );
    refusals.iter().for_each(|&it| simulation.remove_fault(it));
    simulation.wait_until(30, |simulation| {
        simulation.get_disk_range(ABSENT_NODE, TIMELINE).start == Lsn(900)
    });
    assert_eq!(simulation.get_archived_lsn(TIMELINE), Lsn(100));
}

/// Stops `ABSENT_NODE` `crash_delay` after its flush of the first segment, and makes its store fail.
/// Its peers trim that segment, and another of a later term. They sync only after that flush, so
/// without a delay the node has not learned of the commit.
fn trim_after_a_crash(crash_delay: Duration, shutdown: Shutdown) -> Simulation {
    let mut simulation = start_scenario(0);
    simulation.impair_member_uploads(StoreFault::Refusal);
    let stalls = [MEMBERS[0], MEMBERS[1]].map(Fault::DiskStall);
    stalls.iter().for_each(|&stall| simulation.add_fault(stall));
    simulation.append_bytes(WRITER, TIMELINE, SEGMENT_BYTES);
    simulation.wait_until(10, |simulation| {
        simulation.get_disk_range(ABSENT_NODE, TIMELINE).end.0 == SEGMENT_BYTES
    });
    assert_eq!(simulation.get_committed_lsn(TIMELINE), Lsn(0));
    stalls
        .iter()
        .for_each(|&stall| simulation.remove_fault(stall));
    simulation.run_for(crash_delay);
    simulation.stop_node(ABSENT_NODE, shutdown);
    for node in MEMBERS {
        simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.run_seconds(5);
    simulation.open_timeline(RIVAL_WRITER, TIMELINE);
    simulation.run_seconds(5);
    simulation.append_bytes(RIVAL_WRITER, TIMELINE, SEGMENT_BYTES);
    simulation.run_seconds(60);
    assert_eq!(simulation.get_trimmed_lsn().0, 2 * SEGMENT_BYTES);
    simulation.add_fault(Fault::Store(ABSENT_NODE, StoreFault::Refusal));
    simulation
}

/// Lets a writer commit in each of `term_count` more terms, while the store loses the first segment.
fn lose_segment_during_later_terms(simulation: &mut Simulation, term_count: usize) {
    simulation.append_bytes(RIVAL_WRITER, TIMELINE, 10);
    for writer in [WRITER, RIVAL_WRITER].into_iter().cycle().take(term_count) {
        simulation.run_seconds(5);
        simulation.open_timeline(writer, TIMELINE);
        simulation.run_seconds(5);
        simulation.append_bytes(writer, TIMELINE, 10);
    }
    simulation.run_seconds(5);
    assert_eq!(
        simulation.get_committed_lsn(TIMELINE).0,
        2 * SEGMENT_BYTES + 10 * (term_count as u64 + 1)
    );
    simulation.stop_node(OPERATOR, Shutdown::Crash);
    simulation.lose_segment(TIMELINE, SegmentIndex(0));
}

#[test]
fn segment_whose_commit_precedes_a_crash_replaces_a_lost_object() {
    // A replica that has stored the commit needs no term of its peers' histories.
    for (crash_seconds, term_count) in [(0, 0), (0, 14), (2, 0), (2, 20)] {
        for shutdown in [Shutdown::Crash, Shutdown::PowerLoss] {
            let mut simulation = trim_after_a_crash(Duration::from_secs(crash_seconds), shutdown);
            lose_segment_during_later_terms(&mut simulation, term_count);
            simulation.start_node(ABSENT_NODE);
            simulation.run_seconds(30);
            assert_eq!(
                simulation.get_disk_range(ABSENT_NODE, TIMELINE),
                Lsn(0)..Lsn(SEGMENT_BYTES),
                "crash after {crash_seconds} s, {term_count} later terms"
            );
            simulation.remove_fault(Fault::Store(ABSENT_NODE, StoreFault::Refusal));
            simulation.wait_for_upload(Lsn(2 * SEGMENT_BYTES));
            simulation.check_recovery();
        }
    }
}

/// Starts `ABSENT_NODE` with an unconfirmed segment, beside an append that needs it.
fn require_unconfirmed_replica(simulation: &mut Simulation, budget_bytes: u64) {
    simulation.set_node_disk_budget(ABSENT_NODE, budget_bytes);
    let (from, to) = (RIVAL_WRITER, MEMBERS[0]);
    simulation.add_fault(Fault::Cut { from, to });
    simulation.append_bytes(RIVAL_WRITER, TIMELINE, 10);
    simulation.start_node(ABSENT_NODE);
}

fn get_absent_commit_lsn(simulation: &Simulation) -> Lsn {
    (simulation.get_progress(ABSENT_NODE, TIMELINE)).map_or(Lsn(0), |it| it.commit_lsn)
}

fn is_last_append_committed(simulation: &Simulation) -> bool {
    get_absent_commit_lsn(simulation).0 > 2 * SEGMENT_BYTES
}

#[test]
fn unconfirmed_segment_needs_no_store() {
    let mut simulation = trim_after_a_crash(Duration::ZERO, Shutdown::Crash);
    for node in LOG_NODES.into_iter().filter(|&node| node != ABSENT_NODE) {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.set_node_disk_budget(ABSENT_NODE, 2 * SEGMENT_BYTES - 64);
    // The fenced writer would stand again.
    simulation.stop_node(WRITER, Shutdown::Crash);
    let get_term = |it: &Simulation| it.get_progress(MEMBERS[1], TIMELINE).map(|it| it.term);
    let term = get_term(&simulation);
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(30);
    assert_eq!(
        get_term(&simulation),
        term,
        "the waiting replica has held an election"
    );
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    simulation.append_bytes(RIVAL_WRITER, TIMELINE, 10);
    simulation.wait_until(30, is_last_append_committed);
    let kept_range = simulation.get_disk_range(ABSENT_NODE, TIMELINE);
    assert_eq!(kept_range, Lsn(0)..Lsn(SEGMENT_BYTES));
    simulation.remove_fault(Fault::Store(ABSENT_NODE, StoreFault::Refusal));
    simulation.wait_until(60, |simulation| {
        simulation.get_disk_range(ABSENT_NODE, TIMELINE).start.0 == 2 * SEGMENT_BYTES
    });
}

#[test]
fn full_disk_needs_no_store_for_an_unconfirmed_segment_that_its_donor_holds() {
    let mut simulation = start_scenario(0);
    for node in LOG_NODES {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.append_bytes(WRITER, TIMELINE, SEGMENT_BYTES);
    simulation.wait_until(10, |simulation| {
        simulation.get_disk_range(ABSENT_NODE, TIMELINE).end.0 == SEGMENT_BYTES
    });
    simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
    simulation.run_seconds(5);
    simulation.open_timeline(RIVAL_WRITER, TIMELINE);
    simulation.run_seconds(5);
    simulation.append_bytes(RIVAL_WRITER, TIMELINE, 10);
    simulation.run_seconds(10);
    require_unconfirmed_replica(&mut simulation, 2 * SEGMENT_BYTES - 64);
    simulation.wait_until(10, |it| get_absent_commit_lsn(it).0 == SEGMENT_BYTES + 20);
}

/// Returns whether commits stop beside a replica that returns with `held_bytes` during a store outage.
fn is_catch_up_blocked(budget_bytes: u64, held_bytes: u64) -> bool {
    let mut simulation = start_small_disks(budget_bytes);
    simulation.commit_bytes(held_bytes);
    simulation.run_seconds(1);
    simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
    let end_lsn = simulation.commit_bytes(900 - held_bytes);
    simulation.run_seconds(15);
    let offload_count = if budget_bytes < 2 * SEGMENT_BYTES {
        2
    } else {
        0
    };
    let is_offloaded =
        |node: &&NodeId| simulation.get_disk_range(**node, TIMELINE).start > Lsn(held_bytes);
    assert_eq!(MEMBERS.iter().filter(is_offloaded).count(), offload_count);
    for node in LOG_NODES {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(20);
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    let is_blocked = is_append_blocked(&mut simulation, 10);
    for node in LOG_NODES {
        simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.wait_until(60, |simulation| {
        simulation.get_committed_lsn(TIMELINE) > end_lsn
    });
    simulation.commit_bytes(SEGMENT_BYTES / 2);
    simulation.check_recovery();
    is_blocked
}

#[test]
fn replica_without_earlier_bytes_catches_up_over_offloaded_ones_without_the_store() {
    assert!(!is_catch_up_blocked(1500, 0));
}

#[test]
fn catch_up_over_offloaded_bytes_needs_no_store() {
    assert!(!is_catch_up_blocked(64 * SEGMENT_BYTES, 100));
    assert!(!is_catch_up_blocked(1500, 100));
}

#[test]
fn replica_hibernates_after_a_catch_up_over_offloaded_bytes() {
    for seed in 0..10 {
        println!("seed {seed}");
        let mut settings = SimulationSettings {
            seed,
            disk_budget_bytes: 1500,
            ..SimulationSettings::default()
        };
        settings.log_node.hibernation_delay = Some(Duration::from_secs(30));
        let mut simulation = start_scenario_with(settings);
        simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
        let end_lsn = simulation.commit_bytes(900);
        simulation.run_seconds(15);
        return_during_store_outage(&mut simulation);
        assert_eq!(
            simulation.get_disk_range(ABSENT_NODE, TIMELINE),
            end_lsn..end_lsn
        );
        simulation.heal_fleet();
        simulation.check_hibernation();
    }
}

/// Refuses all log nodes' store requests and starts `ABSENT_NODE`. Returns the faults.
fn return_during_store_outage(simulation: &mut Simulation) -> [Fault; LOG_NODES.len()] {
    let refusals = LOG_NODES.map(|node| Fault::Store(node, StoreFault::Refusal));
    refusals.iter().for_each(|&it| simulation.add_fault(it));
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(20);
    refusals
}

/// `ABSENT_NODE` holds `byte_counts[0]` bytes, misses `[1]`, holds `[2]` and misses `[3]`. The store works
/// only while it is down. Returns whether commits stop at a peer's failure after its second return.
fn is_second_catch_up_blocked(peer_budget_bytes: u64, byte_counts: [u64; 4]) -> bool {
    let mut simulation = start_small_disks(peer_budget_bytes);
    simulation.set_node_disk_budget(ABSENT_NODE, 1 << 30);
    let mut refusals = return_during_store_outage(&mut simulation);
    for &[held_bytes, missed_bytes] in byte_counts.as_chunks().0 {
        let held_lsn = simulation.commit_bytes(held_bytes);
        simulation.wait_until(10, |it| get_absent_commit_lsn(it) == held_lsn);
        simulation.run_seconds(1);
        simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
        refusals.iter().for_each(|&it| simulation.remove_fault(it));
        simulation.commit_bytes(missed_bytes);
        simulation.wait_until(30, |simulation| {
            (MEMBERS[..2].iter())
                .all(|&node| simulation.get_disk_range(node, TIMELINE).start > held_lsn)
        });
        simulation.run_seconds(15);
        refusals = return_during_store_outage(&mut simulation);
    }
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    let end_lsn = simulation.get_committed_lsn(TIMELINE) + 10;
    let is_blocked = is_append_blocked(&mut simulation, 10);
    refusals.iter().for_each(|&it| simulation.remove_fault(it));
    simulation.wait_until(60, |it| it.get_committed_lsn(TIMELINE) == end_lsn);
    simulation.check_recovery();
    is_blocked
}

#[test]
fn known_issue_catch_up_needs_the_store_for_a_second_gap() {
    let count_trimmed_bytes = |held_bytes| {
        [
            SEGMENT_BYTES,
            2 * SEGMENT_BYTES,
            held_bytes,
            2 * SEGMENT_BYTES,
        ]
    };
    // Without a complete segment after the first gap, that gap grows.
    assert!(!is_second_catch_up_blocked(
        1 << 30,
        count_trimmed_bytes(10)
    ));
    for (cause, budget_bytes, byte_counts) in [
        ("trimmed", 1 << 30, count_trimmed_bytes(SEGMENT_BYTES)),
        ("offloaded", 1500, [SEGMENT_BYTES, SEGMENT_BYTES, 10, 900]),
    ] {
        assert!(
            is_second_catch_up_blocked(budget_bytes, byte_counts),
            "known issue no longer shows: a second gap over {cause} bytes needs no store; remove it from docs/known-issues.md and invert this test"
        );
    }
}

#[test]
fn known_issue_uncompared_segments_fill_the_disk_budget_during_a_store_outage() {
    let is_other_timeline_blocked = |is_partitioned: bool| {
        let mut simulation = start_small_disks(32 * SEGMENT_BYTES);
        let timelines = [(); 10].map(|()| simulation.create_timeline(MEMBERS, Lsn(0)));
        let open_timelines = |simulation: &mut Simulation, writer| {
            for timeline in timelines {
                simulation.open_timeline(writer, timeline);
            }
            simulation.run_seconds(5);
        };
        let append_segments = |simulation: &mut Simulation, writer, segment_count| {
            for timeline in timelines {
                simulation.append_bytes(writer, timeline, segment_count * SEGMENT_BYTES);
            }
            simulation.run_seconds(60);
        };
        open_timelines(&mut simulation, WRITER);
        let cuts = Vec::from_iter(
            (LOG_NODES.into_iter().chain(BROKERS).chain(PAGE_SERVERS))
                .filter(|&node| is_partitioned && node != ABSENT_NODE)
                .flat_map(|node| [(node, ABSENT_NODE), (ABSENT_NODE, node)])
                .map(|(from, to)| Fault::Cut { from, to })
                // With a store, it would trim by the reports that its writer forwards.
                .chain(is_partitioned.then_some(Fault::Store(ABSENT_NODE, StoreFault::Refusal))),
        );
        cuts.iter().for_each(|&cut| simulation.add_fault(cut));
        append_segments(&mut simulation, WRITER, 2);
        simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
        cuts.iter().for_each(|&cut| simulation.remove_fault(cut));
        // Its commits remove the first term from the peers' histories.
        open_timelines(&mut simulation, RIVAL_WRITER);
        append_segments(&mut simulation, RIVAL_WRITER, 1);

        let refusals = LOG_NODES.map(|node| Fault::Store(node, StoreFault::Refusal));
        refusals.iter().for_each(|&it| simulation.add_fault(it));
        simulation.start_node(ABSENT_NODE);
        simulation.run_seconds(20);
        simulation.stop_node(MEMBERS[1], Shutdown::Crash);
        // A blocked writer rejects further appends, so each waits for the previous one.
        let count_commits = |simulation: &mut Simulation, segment_count| {
            (0..segment_count)
                .take_while(|_| !is_append_blocked(simulation, SEGMENT_BYTES))
                .count() as u64
        };
        let commit_count = count_commits(&mut simulation, 10);
        let is_blocked = commit_count < 10;
        refusals.iter().for_each(|&it| simulation.remove_fault(it));
        let append_count = commit_count + u64::from(is_blocked);
        simulation.wait_until(60, |it| {
            it.get_committed_lsn(TIMELINE).0 == append_count * SEGMENT_BYTES
        });
        assert_eq!(
            count_commits(&mut simulation, 10 - append_count),
            10 - append_count
        );
        is_blocked
    };
    assert!(!is_other_timeline_blocked(false));
    assert!(
        is_other_timeline_blocked(true),
        "known issue no longer shows: uncompared segments block no commit of another timeline; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn replica_with_a_suspended_store_keeps_its_segment_and_catches_up() {
    let mut simulation = start_scenario(0);
    simulation.set_store_suspended(ABSENT_NODE, true);
    let kept_lsn = simulation.commit_bytes(SEGMENT_BYTES);
    simulation.wait_until(10, |it| get_absent_commit_lsn(it) == kept_lsn);
    simulation.add_fault(Fault::Pause(ABSENT_NODE));
    simulation.run_seconds(20);
    let end_lsn = simulation.commit_bytes(2 * SEGMENT_BYTES);
    simulation.wait_until(40, |simulation| {
        (MEMBERS[..2].iter())
            .all(|&node| simulation.get_disk_range(node, TIMELINE).start == end_lsn)
    });
    simulation.remove_fault(Fault::Pause(ABSENT_NODE));
    simulation.run_seconds(20);
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    simulation.commit_bytes(10);
    let kept_range = simulation.get_disk_range(ABSENT_NODE, TIMELINE);
    assert_eq!(kept_range, Lsn(0)..kept_lsn);
    simulation.set_store_suspended(ABSENT_NODE, false);
    simulation.check_recovery();
}

#[test]
fn catch_up_needs_no_store_for_offloaded_bytes_of_an_uploaded_segment() {
    let is_blocked_at = |end_lsn: Lsn| {
        let mut simulation = start_small_disks(1500);
        simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
        let offloaded_lsn = simulation.commit_bytes(900);
        simulation.run_seconds(15);
        // Without a checkpoint, the peers cannot trim the rest of the segment.
        for server in PAGE_SERVERS {
            simulation.stop_node(server, Shutdown::Crash);
        }
        simulation.commit_bytes(end_lsn - offloaded_lsn);
        simulation.run_seconds(15);
        for &node in &MEMBERS[..2] {
            let disk_range = simulation.get_disk_range(node, TIMELINE);
            assert_eq!(disk_range, offloaded_lsn..end_lsn);
        }
        return_during_store_outage(&mut simulation);
        simulation.stop_node(MEMBERS[0], Shutdown::Crash);
        let is_blocked = is_append_blocked(&mut simulation, 10);
        simulation.check_recovery();
        is_blocked
    };
    assert!(!is_blocked_at(Lsn(SEGMENT_BYTES - 20)));
    assert!(!is_blocked_at(Lsn(SEGMENT_BYTES + 20)));
}

#[test]
fn known_issue_backfill_needs_the_store_for_offloaded_bytes() {
    let is_blocked = |has_outage: bool| {
        let mut simulation = start_small_disks(1500);
        simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
        let end_lsn = simulation.commit_bytes(900);
        simulation.wait_until(10, |it| {
            it.get_disk_range(MEMBERS[0], TIMELINE).start == end_lsn
        });
        // The remaining peer alone excludes no node, and its restart empties its record cache.
        simulation.stop_node(MEMBERS[1], Shutdown::Crash);
        simulation.restart_node(MEMBERS[0], Shutdown::Crash);
        simulation.set_disk_budget(1 << 30);
        if has_outage {
            simulation.impair_member_uploads(StoreFault::Refusal);
        }
        crate::partial_links::cut_from_peers(&mut simulation, ABSENT_NODE);
        simulation.start_node(ABSENT_NODE);
        let is_blocked = is_append_blocked(&mut simulation, 10);
        simulation.check_recovery();
        is_blocked
    };
    assert!(!is_blocked(false));
    assert!(
        is_blocked(true),
        "known issue no longer shows: a backfill passes offloaded bytes without the store; remove it from docs/known-issues.md and invert this test"
    );
}
