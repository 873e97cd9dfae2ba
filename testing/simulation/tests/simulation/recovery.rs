use std::time::Duration;

use walbroker_core::{Lsn, NodeId};
use walbroker_simulation::*;

use crate::scenario::*;

fn cut_link(simulation: &mut Simulation, from: NodeId, to: NodeId) {
    simulation.add_fault(Fault::Cut { from, to });
}

#[test]
fn joining_replica_copies_the_best_log_and_not_the_highest_promise() {
    for seed in 0..8 {
        let (mut simulation, [first, second, shortest]) = (start_scenario(seed), MEMBERS);
        for from in [WRITER, first, second] {
            cut_link(&mut simulation, from, shortest);
        }
        let end_lsn = simulation.commit_bytes(500);
        simulation.stop_node(WRITER, Shutdown::PowerLoss);
        cut_link(&mut simulation, RIVAL_WRITER, first);
        cut_link(&mut simulation, RIVAL_WRITER, second);
        simulation.open_timeline(RIVAL_WRITER, TIMELINE);
        simulation.run_seconds(1);
        simulation.stop_node(RIVAL_WRITER, Shutdown::PowerLoss);
        simulation.stop_node(first, Shutdown::PowerLoss);
        simulation.begin_move(first);
        simulation.wait_until(10, |simulation| {
            simulation
                .get_progress(SPARE_NODE, TIMELINE)
                .is_some_and(|progress| progress.is_verified)
        });
        assert_eq!(simulation.get_disk_range(SPARE_NODE, TIMELINE).end, end_lsn);
        simulation.check_recovery();
    }
}

#[test]
fn vote_with_a_pending_sync_covers_the_unsynced_bytes() {
    let mut simulation = start_scenario(0);
    cut_link(&mut simulation, WRITER, MEMBERS[2]);
    cut_link(&mut simulation, RIVAL_WRITER, MEMBERS[0]);
    simulation.add_fault(Fault::DiskStall(MEMBERS[1]));
    simulation.append_bytes(WRITER, TIMELINE, 100);
    simulation.open_timeline(RIVAL_WRITER, TIMELINE);
    simulation.run_for(Duration::from_millis(500));
    simulation.remove_fault(Fault::DiskStall(MEMBERS[1]));
    simulation.wait_until(5, |simulation| simulation.get_count("writer.Opened") == 2);
    assert_eq!(simulation.get_count("writer.Committed"), 1);
    simulation.append_bytes(RIVAL_WRITER, TIMELINE, 50);
    simulation.wait_until(5, |simulation| {
        simulation.get_committed_lsn(TIMELINE) == Lsn(150)
    });
    simulation.check_recovery();
}

#[test]
fn repeated_election_announcement_truncates_nothing() {
    let mut simulation = start_scenario(0);
    for node in MEMBERS {
        simulation.commit_bytes(100);
        simulation.restart_node(node, Shutdown::Crash);
        simulation.run_seconds(2);
    }
    simulation.check_convergence();
    assert_eq!(simulation.get_count("disk.truncate"), 0);
}

#[test]
fn acknowledged_bytes_survive_an_election_that_misses_any_replica() {
    for seed in 0..24 {
        let mut simulation = start_scenario(seed);
        cut_link(&mut simulation, RIVAL_WRITER, MEMBERS[seed as usize % 3]);
        simulation.open_timeline(RIVAL_WRITER, TIMELINE);
        for _ in 0..200 {
            simulation.append_bytes(WRITER, TIMELINE, 10);
            simulation.append_bytes(RIVAL_WRITER, TIMELINE, 10);
            simulation.run_for(Duration::from_millis(1));
        }
        assert_eq!(simulation.get_count("writer.Fenced"), 1);
        simulation.check_recovery();
    }
}

#[test]
fn lost_disk_does_not_readmit_a_fenced_writer() {
    for loss in [DiskLoss::Wipe, DiskLoss::Restore] {
        let (mut simulation, [fenced, lost, unfenced]) = (start_scenario(0), MEMBERS);
        simulation.commit_bytes(100);
        simulation.snapshot_disk(lost);
        simulation.stop_node(BROKER, Shutdown::Crash);
        simulation.stop_node(PAGE_SERVER, Shutdown::Crash);
        // The voters would otherwise pass the promise on while they confirm the election.
        cut_link(&mut simulation, unfenced, fenced);
        cut_link(&mut simulation, unfenced, lost);
        cut_link(&mut simulation, RIVAL_WRITER, unfenced);
        simulation.open_timeline(RIVAL_WRITER, TIMELINE);
        simulation.wait_until(5, |simulation| simulation.get_count("writer.Opened") == 2);
        simulation.add_fault(Fault::Pause(RIVAL_WRITER));
        simulation.add_fault(Fault::Isolation(fenced));
        assert!(simulation.lose_disk(lost, loss));
        simulation.remove_fault(Fault::Cut {
            from: unfenced,
            to: lost,
        });
        simulation.start_node(lost);
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.run_seconds(60);
        assert_eq!(simulation.get_disk_range(unfenced, TIMELINE).end, Lsn(200));
        assert_eq!(simulation.get_committed_lsn(TIMELINE), Lsn(100));
        simulation.check_recovery();
    }
}

#[test]
fn unannounced_commit_is_delivered_and_its_writer_continues() {
    for seed in 0..16 {
        let mut simulation = start_scenario(seed);
        for node in MEMBERS {
            simulation.add_fault(Fault::Delay(node, Duration::from_millis(150)));
        }
        // No two replicas that hold the record can compare their logs, so only an election helps.
        let [first, second, third] = MEMBERS;
        for (from, to) in [(WRITER, third), (first, second), (second, first)] {
            cut_link(&mut simulation, from, to);
        }
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.run_for(Duration::from_millis(50));
        MEMBERS
            .into_iter()
            .for_each(|node| cut_link(&mut simulation, WRITER, node));
        simulation.wait_until(1, |simulation| {
            simulation.get_count("writer.Committed") == 1
        });
        simulation.wait_for_delivery();
        assert!(simulation.get_count("event.TailRecovered") > 0);
        simulation.heal_fleet();
        simulation.commit_bytes(100);
        simulation.check_convergence();
    }
}

#[test]
fn writer_opens_although_its_round_trip_exceeds_the_adoption_timeout() {
    let mut simulation = start_scenario(0);
    simulation.add_fault(Fault::Delay(WRITER, Duration::from_millis(2500)));
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.wait_until(20, |simulation| simulation.get_count("writer.Opened") == 2);
    simulation.check_recovery();
}

#[test]
fn first_append_follows_the_votes_only_if_all_members_hold_the_same_committed_log() {
    let delay = Duration::from_millis(100);
    for is_member_behind in [false, true] {
        let mut simulation = start_scenario(0);
        if is_member_behind {
            for from in [WRITER, MEMBERS[0], MEMBERS[1]] {
                cut_link(&mut simulation, from, MEMBERS[2]);
            }
        }
        simulation.commit_bytes(100);
        simulation.wait_for_delivery();
        simulation.add_fault(Fault::Delay(RIVAL_WRITER, delay));
        // The first opening establishes the sessions.
        let other_timeline = simulation.create_timeline(MEMBERS, Lsn(0));
        simulation.open_timeline(RIVAL_WRITER, other_timeline);
        simulation.run_seconds(5);
        simulation.open_timeline(RIVAL_WRITER, TIMELINE);
        let is_open = simulation.run_until(delay * 3, |it| it.get_count("writer.Opened") == 3);
        assert_eq!(is_open, !is_member_behind);
        simulation.check_recovery();
    }
}

#[test]
fn last_record_of_a_writer_that_dies_with_a_member_is_delivered_in_250_ms_without_an_election() {
    for seed in 0..24 {
        let (mut simulation, lost) = (start_scenario(seed), MEMBERS[seed as usize % 3]);
        simulation.run_for(Duration::from_millis(seed * 7));
        for node in MEMBERS {
            simulation.add_fault(Fault::Delay(node, Duration::from_millis(10)));
        }
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.wait_until(1, |simulation| {
            (MEMBERS.iter()).all(|&node| simulation.get_disk_range(node, TIMELINE).end == Lsn(100))
        });
        for node in MEMBERS {
            cut_link(&mut simulation, WRITER, node);
        }
        simulation.wait_until(1, |it| it.get_count("writer.Committed") == 1);
        simulation.add_fault(Fault::Isolation(lost));
        let is_known = |simulation: &Simulation, node| {
            let progress = simulation.get_progress(node, TIMELINE);
            node == lost || progress.is_some_and(|progress| progress.commit_lsn == Lsn(100))
        };
        assert!(!MEMBERS.iter().all(|&node| is_known(&simulation, node)));
        assert!(
            simulation.run_until(Duration::from_millis(250), |simulation| {
                simulation.get_applied_lsn(TIMELINE) == Some(Lsn(100))
            }),
            "seed {seed}"
        );
        simulation.run_seconds(3);
        assert_eq!(simulation.get_count("event.TailRecovered"), 0);
        simulation.check_recovery();
    }
}

#[test]
fn only_the_first_opening_waits_for_a_silent_member() {
    let mut simulation = start_scenario(0);
    simulation.add_fault(Fault::Pause(MEMBERS[2]));
    for (open_count, timeout_millis) in [(2, 200), (3, 60), (4, 60)] {
        simulation.open_timeline(WRITER, TIMELINE);
        assert!(
            simulation.run_until(Duration::from_millis(timeout_millis), |simulation| {
                simulation.get_count("writer.Opened") == open_count
            }),
            "opening {open_count}"
        );
    }
    simulation.check_recovery();
}

#[test]
fn seeds_with_interrupted_starts_wrong_answers_and_two_machines_pass() {
    // Every fourth seed checks deadlines, and draws none of these faults.
    let seeds = (FIRST_STORE_FAULT_SEED + 200..).filter(|seed| seed % 4 != 3);
    let results = run_seeds(&Vec::from_iter(seeds.take(200)), 2);
    assert!(results.failures.is_empty(), "{:#?}", results.failures);
    let steps = StartupStep::ALL.map(|step| format!("interrupted_start.{step:?}"));
    let paths = [
        "start.Rebooted",
        "superseded_start.exit",
        "wrong_answer.EmptyListing",
        "wrong_answer.NotFound",
    ];
    for path in steps.iter().map(String::as_str).chain(paths) {
        assert!(
            results.coverage.get_count(path) > 0,
            "no seed reached {path}"
        );
    }
}
