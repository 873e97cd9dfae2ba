//! Rival candidates, and the promises that failed ones leave behind.

use std::time::Duration;

use walbroker_core::Lsn;
use walbroker_simulation::*;

use crate::scenario::*;

const SYNC_MILLIS: [u64; 3] = [5, 50, 400];

/// Starts a timeline that needs both remaining members, so no opening is unanimous.
fn start_with_slow_quorum(seed: u64, sync_millis: u64) -> Simulation {
    println!("seed {seed}, syncs of {sync_millis} ms");
    let mut simulation = start_scenario(seed);
    simulation.commit_bytes(100);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    simulation.run_seconds(10);
    simulation.add_fault(Fault::SlowSyncs(Duration::from_millis(sync_millis)));
    simulation
}

#[test]
fn one_of_two_concurrent_openings_wins() {
    for (seed, sync_millis) in (0..30).zip(SYNC_MILLIS.into_iter().cycle()) {
        let mut simulation = start_with_slow_quorum(seed, sync_millis);
        for writer in [WRITER, RIVAL_WRITER] {
            simulation.open_timeline(writer, TIMELINE);
        }
        simulation.wait_until(10, |simulation| simulation.get_count("writer.Opened") > 1);
        simulation.wait_until(10, |simulation| simulation.get_count("writer.Opened") == 3);
    }
}

#[test]
fn concurrent_seals_complete() {
    for (seed, sync_millis) in (0..30).zip(SYNC_MILLIS.into_iter().cycle()) {
        let mut simulation = start_with_slow_quorum(seed, sync_millis);
        for writer in [WRITER, RIVAL_WRITER] {
            simulation.seal_timeline(writer, TIMELINE);
        }
        simulation.wait_until(10, |simulation| simulation.get_count("writer.Sealed") > 0);
        simulation.wait_until(10, |simulation| simulation.get_count("writer.Sealed") == 2);
    }
}

#[test]
fn tail_is_recovered_although_an_election_outlasts_the_writer_timeout() {
    for seed in 0..30 {
        let sync_millis = 400 + seed * 20 % 560;
        println!("seed {seed}, syncs of {sync_millis} ms");
        let mut simulation = start_scenario(seed);
        let end_lsn = simulation.commit_bytes(100) + 100;
        let busy_timeline = simulation.create_timeline(MEMBERS, Lsn(0));
        simulation.open_timeline(RIVAL_WRITER, busy_timeline);
        if seed % 2 == 0 {
            simulation.stop_node(MEMBERS[seed as usize % 3], Shutdown::Crash);
        }
        simulation.run_seconds(10);
        if seed % 2 == 0 {
            let (from, to) = (WRITER, MEMBERS[(seed as usize + 1) % 3]);
            simulation.add_fault(Fault::Cut { from, to });
        }
        simulation.add_fault(Fault::SlowSyncs(Duration::from_millis(sync_millis)));
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.run_for(Duration::from_millis(20));
        // After this candidate's votes, only an election can commit the tail.
        simulation.open_timeline(WRITER, TIMELINE);
        simulation.run_for(Duration::from_millis(20));
        simulation.stop_node(WRITER, Shutdown::Crash);
        // Each write also waits for the sync of the other timeline's appends.
        let step_count = (0..600).position(|_| {
            simulation.append_bytes(RIVAL_WRITER, busy_timeline, 1);
            simulation.run_for(Duration::from_millis(100));
            simulation.get_applied_lsn(TIMELINE) == Some(end_lsn)
        });
        // On the slowest of these disks, the append and a single election take 10 s.
        assert!(
            step_count.is_some_and(|count| count < 120),
            "the tail was delivered after {step_count:?} steps of 100 ms"
        );
    }
}

/// Opens a writer while the first member is stopped with promises to earlier, failed openings.
fn open_after_failed_openings(seed: u64) -> Simulation {
    let [survivor, second, third] = MEMBERS;
    let mut simulation = start_scenario(seed);
    simulation.commit_bytes(100);
    for node in [second, third] {
        simulation.stop_node(node, Shutdown::Crash);
    }
    for _ in 0..2 + seed {
        simulation.open_timeline(WRITER, TIMELINE);
        simulation.run_seconds(1);
    }
    simulation.stop_node(survivor, Shutdown::Crash);
    simulation.open_timeline(WRITER, TIMELINE);
    for node in [second, third] {
        simulation.start_node(node);
    }
    simulation.wait_until(10, |simulation| simulation.get_count("writer.Opened") == 2);
    simulation.commit_bytes(100);
    simulation
}

fn copy_promises_of_failed_openings(seed: u64) -> Simulation {
    let mut simulation = open_after_failed_openings(seed);
    copy_promises(&mut simulation);
    simulation
}

/// Lets a reboot copy those promises to the second member while the writer is paused.
fn copy_promises(simulation: &mut Simulation) {
    simulation.add_fault(Fault::Pause(WRITER));
    simulation.start_node(MEMBERS[0]);
    simulation.restart_node(MEMBERS[1], Shutdown::PowerLoss);
    simulation.run_seconds(10);
    simulation.remove_fault(Fault::Pause(WRITER));
}

#[test]
fn copied_promise_to_a_failed_opening_fences_no_writer() {
    for seed in 0..10 {
        println!("seed {seed}");
        let mut simulation = copy_promises_of_failed_openings(seed);
        simulation.run_seconds(10);
        assert_eq!(simulation.get_count("writer.Fenced"), 0);
        assert_eq!(simulation.commit_bytes(100), Lsn(300));
    }
}

#[test]
fn successor_that_misses_a_member_fences_the_writer() {
    for seed in 0..30 {
        println!("seed {seed}");
        let (mut simulation, to) = (start_scenario(seed), MEMBERS[2]);
        simulation.commit_bytes(100);
        for from in [RIVAL_WRITER, MEMBERS[0], MEMBERS[1]] {
            simulation.add_fault(Fault::Cut { from, to });
        }
        simulation.open_timeline(RIVAL_WRITER, TIMELINE);
        simulation.wait_until(10, |it| it.get_count("writer.Opened") == 2);
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.wait_until(3, |it| it.get_count("writer.Fenced") == 1);
        simulation.append_bytes(RIVAL_WRITER, TIMELINE, 50);
        simulation.wait_until(10, |it| it.get_committed_lsn(TIMELINE) == Lsn(150));
        simulation.check_recovery();
    }
}

#[test]
fn copied_promise_fences_no_writer_beside_a_dead_replica() {
    for seed in 0..10 {
        println!("seed {seed}");
        let mut simulation = copy_promises_of_failed_openings(seed);
        simulation.stop_node(MEMBERS[2], Shutdown::Crash);
        simulation.run_seconds(10);
        assert_eq!(simulation.get_count("writer.Fenced"), 0);
        assert_eq!(simulation.commit_bytes(100), Lsn(300));
    }
}

#[test]
fn recovery_from_one_peer_copies_no_promise_to_a_failed_opening() {
    let [survivor, second, third] = MEMBERS;
    for seed in 0..30 {
        println!("seed {seed}");
        let mut simulation = open_after_failed_openings(seed);
        simulation.add_fault(Fault::Pause(WRITER));
        simulation.start_node(survivor);
        simulation.run_seconds(10);
        simulation.stop_node(third, Shutdown::Crash);
        simulation.run_seconds(12);
        simulation.stop_node(second, Shutdown::PowerLoss);
        if seed % 2 == 1 {
            assert!(simulation.lose_disk(second, DiskLoss::Wipe));
        }
        simulation.start_node(second);
        simulation.run_seconds(10);
        simulation.remove_fault(Fault::Pause(WRITER));
        simulation.run_seconds(10);
        assert_eq!(simulation.get_count("writer.Fenced"), 0);
        assert_eq!(simulation.commit_bytes(100), Lsn(300));
    }
}

#[test]
fn copied_promise_fences_no_writer_after_a_tail_recovery() {
    for seed in 0..10 {
        println!("seed {seed}");
        let mut simulation = open_after_failed_openings(seed);
        // The append reaches one replica, so only an election can commit it.
        let (from, to) = (WRITER, MEMBERS[1]);
        simulation.add_fault(Fault::Cut { from, to });
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.wait_until(1, |it| {
            it.get_disk_range(MEMBERS[2], TIMELINE).end == Lsn(300)
        });
        simulation.add_fault(Fault::Pause(WRITER));
        simulation.wait_until(10, |it| it.get_count("event.TailRecovered") > 0);
        copy_promises(&mut simulation);
        simulation.remove_fault(Fault::Cut { from, to });
        simulation.run_seconds(10);
        assert_eq!(simulation.get_applied_lsn(TIMELINE), Some(Lsn(300)));
        assert_eq!(simulation.get_count("writer.Fenced"), 0);
        assert_eq!(simulation.commit_bytes(100), Lsn(400));
    }
}

#[test]
fn promises_to_earlier_failed_openings_fence_no_writer() {
    let [survivor, second, _] = MEMBERS;
    for seed in 0..10 {
        let mut simulation = open_after_failed_openings(seed);
        simulation.start_node(survivor);
        simulation.run_seconds(10);
        assert_eq!(simulation.get_count("writer.Fenced"), 0);
        // The replica that made the promises counts again.
        simulation.stop_node(second, Shutdown::Crash);
        assert_eq!(simulation.commit_bytes(100), Lsn(300));

        simulation.open_timeline(RIVAL_WRITER, TIMELINE);
        simulation.wait_until(10, |simulation| simulation.get_count("writer.Opened") == 3);
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.wait_until(1, |simulation| simulation.get_count("writer.Fenced") == 1);
        simulation.check_recovery();
    }
}

/// Leaves a sealed promise on the first member alone, and the others stopped.
fn interrupt_seal(seed: u64) -> Simulation {
    let mut simulation = start_scenario(seed);
    simulation.commit_bytes(100);
    simulation.run_seconds(5);
    for &node in &MEMBERS[1..] {
        simulation.stop_node(node, Shutdown::Crash);
    }
    simulation.seal_timeline(RIVAL_WRITER, TIMELINE);
    simulation.run_seconds(1);
    simulation.restart_node(RIVAL_WRITER, Shutdown::Crash);
    simulation
}

#[test]
fn sealed_promise_of_one_replica_is_not_reported_as_a_seal() {
    let mut simulation = interrupt_seal(0);
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.run_seconds(2);
    assert_eq!(simulation.get_count("writer.RefusedBySeal"), 0);
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    for &node in &MEMBERS[1..] {
        simulation.start_node(node);
    }
    simulation.wait_until(10, |simulation| simulation.get_count("writer.Opened") == 2);
    simulation.commit_bytes(100);
}

#[test]
fn replica_completes_an_interrupted_seal_beside_an_active_writer() {
    for seed in 0..10 {
        let mut simulation = interrupt_seal(seed);
        simulation.heal_fleet();
        for _ in 0..100 {
            simulation.append_bytes(WRITER, TIMELINE, 1);
            simulation.run_for(Duration::from_millis(100));
        }
        assert_eq!(simulation.get_count("writer.RefusedBySeal"), 1);
        for node in MEMBERS {
            assert!(
                (simulation.get_progress(node, TIMELINE)).is_some_and(|it| it.term.is_sealed())
            );
        }
        simulation.check_convergence();
    }
}

/// Opens a writer on two members without a link, of which the first has `tail_bytes` more.
fn open_without_peer_link(seed: u64, tail_bytes: u64) -> Simulation {
    let [first, second, third] = MEMBERS;
    let mut simulation = start_scenario(seed);
    simulation.commit_bytes(100);
    simulation.run_seconds(1);
    simulation.stop_node(third, Shutdown::Crash);
    for (from, to) in [(first, second), (second, first), (WRITER, second)] {
        simulation.add_fault(Fault::Cut { from, to });
    }
    if tail_bytes > 0 {
        simulation.append_bytes(WRITER, TIMELINE, tail_bytes);
    }
    simulation.run_seconds(1 + seed % 2 * 20);
    simulation.open_timeline(RIVAL_WRITER, TIMELINE);
    simulation
}

#[test]
fn writer_opens_on_two_replicas_without_a_link() {
    for seed in 0..20 {
        println!("seed {seed}");
        let mut simulation = open_without_peer_link(seed, 0);
        simulation.wait_until(5, |it| it.get_count("writer.Opened") == 2);
        simulation.append_bytes(RIVAL_WRITER, TIMELINE, 50);
        simulation.wait_until(1, |it| it.get_committed_lsn(TIMELINE) == Lsn(150));
        simulation.check_recovery();
    }
}

#[test]
fn writer_opens_on_two_unequal_replicas_without_a_link() {
    for seed in 0..20 {
        println!("seed {seed}");
        let mut simulation = open_without_peer_link(seed, 10);
        simulation.wait_until(10, |it| it.get_count("writer.Opened") == 2);
        simulation.append_bytes(RIVAL_WRITER, TIMELINE, 50);
        simulation.wait_until(1, |it| it.get_committed_lsn(TIMELINE) == Lsn(160));
        simulation.check_recovery();
    }
}

/// The second member misses `byte_count` committed bytes, and is then needed without a link to the first.
fn start_with_unlinked_lagging_replica(byte_count: u64) -> Simulation {
    let [first, second, third] = MEMBERS;
    let mut simulation = start_scenario(0);
    simulation.commit_bytes(100);
    simulation.stop_node(second, Shutdown::Crash);
    let end_lsn = simulation.commit_bytes(byte_count);
    let segment_lsn = Lsn(end_lsn.0 / SEGMENT_BYTES * SEGMENT_BYTES);
    simulation.wait_until(40, |it| {
        it.get_disk_range(first, TIMELINE) == (segment_lsn..end_lsn)
    });
    simulation.stop_node(third, Shutdown::Crash);
    for (from, to) in [(first, second), (second, first)] {
        simulation.add_fault(Fault::Cut { from, to });
    }
    simulation.start_node(second);
    simulation
}

#[test]
fn open_writer_commits_with_a_lagging_replica_without_a_link() {
    for byte_count in [200, 3 * SEGMENT_BYTES] {
        let mut simulation = start_with_unlinked_lagging_replica(byte_count);
        simulation.commit_bytes(50);
        simulation.check_recovery();
    }
}

#[test]
fn lagging_replica_is_backfilled_beside_a_live_peer_that_lacks_the_bytes() {
    let [first, lagging, wiped] = MEMBERS;
    let mut simulation = start_with_unlinked_lagging_replica(200);
    simulation.stop_node(WRITER, Shutdown::Crash);
    assert!(simulation.lose_disk(wiped, DiskLoss::Wipe));
    for (from, to) in [(first, wiped), (wiped, first)] {
        simulation.add_fault(Fault::Cut { from, to });
    }
    simulation.start_node(wiped);
    simulation.run_seconds(1);
    assert_eq!(simulation.get_disk_range(lagging, TIMELINE).end, Lsn(100));
    simulation.open_timeline(RIVAL_WRITER, TIMELINE);
    simulation.wait_until(5, |it| it.get_count("writer.Opened") == 2);
    simulation.append_bytes(RIVAL_WRITER, TIMELINE, 50);
    simulation.wait_until(1, |it| it.get_committed_lsn(TIMELINE) == Lsn(350));
    simulation.check_recovery();
}

#[test]
fn seal_completes_on_two_unequal_replicas_without_a_link() {
    let mut simulation = start_with_unlinked_lagging_replica(200);
    simulation.stop_node(WRITER, Shutdown::Crash);
    simulation.seal_timeline(RIVAL_WRITER, TIMELINE);
    simulation.wait_until(10, |simulation| {
        let progress = simulation.get_progress(MEMBERS[1], TIMELINE);
        progress.is_some_and(|it| it.term.is_sealed() && it.commit_lsn == Lsn(300))
    });
    simulation.check_recovery();
}

type Incident = fn(&mut Simulation);

/// Returns whether no writer opens for a minute on the first two members, which have no link, after
/// `incident`. The third member is dead by then.
fn is_unlinked_election_blocked(incident: Incident) -> bool {
    let mut simulation = start_scenario(0);
    simulation.commit_bytes(100);
    simulation.run_seconds(1);
    incident(&mut simulation);
    let cuts = [(MEMBERS[0], MEMBERS[1]), (MEMBERS[1], MEMBERS[0])];
    let cuts = cuts.map(|(from, to)| Fault::Cut { from, to });
    cuts.iter().for_each(|&cut| simulation.add_fault(cut));
    simulation.stop_node(WRITER, Shutdown::Crash);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    simulation.start_node(MEMBERS[1]);
    let open_writer = |simulation: &mut Simulation| {
        (0..60).any(|_| {
            if !simulation.has_writer(RIVAL_WRITER, TIMELINE) {
                simulation.open_timeline(RIVAL_WRITER, TIMELINE);
            }
            simulation.run_seconds(1);
            simulation.get_count("writer.Opened") == 2
        })
    };
    let is_blocked = !open_writer(&mut simulation);
    cuts.iter().for_each(|&cut| simulation.remove_fault(cut));
    assert!(open_writer(&mut simulation), "the link does not suffice");
    simulation.check_recovery();
    is_blocked
}

#[test]
fn election_needs_no_link_or_broker_for_a_replica_behind_the_trim_point() {
    assert!(!is_unlinked_election_blocked(|simulation| {
        simulation.stop_node(MEMBERS[1], Shutdown::Crash);
        simulation.commit_bytes(3 * SEGMENT_BYTES);
        simulation.wait_until(40, |it| {
            it.get_disk_range(MEMBERS[0], TIMELINE).start.0 == 3 * SEGMENT_BYTES
        });
        simulation.stop_node(BROKER, Shutdown::Crash);
    }));
}

#[test]
fn known_issue_election_needs_a_link_for_a_rebooted_or_excluded_replica() {
    fn stop_beside_dead_member(simulation: &mut Simulation, shutdown: Shutdown) {
        simulation.stop_node(MEMBERS[2], Shutdown::Crash);
        simulation.run_seconds(20);
        simulation.stop_node(MEMBERS[1], shutdown);
    }
    assert!(!is_unlinked_election_blocked(|simulation| {
        stop_beside_dead_member(simulation, Shutdown::Crash)
    }));
    let incidents: [(&str, Incident); 2] = [
        ("has rebooted", |simulation| {
            stop_beside_dead_member(simulation, Shutdown::PowerLoss)
        }),
        ("was excluded", |simulation| {
            simulation.stop_node(MEMBERS[1], Shutdown::Crash);
            simulation.run_seconds(20);
        }),
    ];
    for (cause, incident) in incidents {
        assert!(
            is_unlinked_election_blocked(incident),
            "known issue no longer shows: a replica that {cause} needs no link for an election; remove it from docs/known-issues.md and invert this test"
        );
    }
}
