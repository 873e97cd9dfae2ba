use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use walbroker_catalog::Change;
use walbroker_core::Lsn;
use walbroker_simulation::*;

use crate::scenario::*;

const APPEND_BYTES: u64 = 100;

fn restart_members(simulation: &mut Simulation, shutdown: Shutdown) {
    for node in MEMBERS {
        simulation.restart_node(node, shutdown);
    }
}

#[test]
fn appended_bytes_cover_every_commit_and_never_fall() {
    let mut answer_count = 0;
    for seed in 0..128 {
        let (mut simulation, mut rng) = (
            start_scenario(seed),
            Xoshiro256PlusPlus::seed_from_u64(seed),
        );
        let mut sent_bytes = simulation.commit_bytes(500).0;
        simulation.snapshot_disk(MEMBERS[1]);
        let mut steps: [fn(&mut Simulation); 7] = [
            |simulation| assert!(simulation.commit_change(Change::DeleteTimeline(TIMELINE))),
            |simulation| _ = simulation.lose_disk(MEMBERS[1], DiskLoss::Restore),
            |simulation| restart_members(simulation, Shutdown::Crash),
            |simulation| restart_members(simulation, Shutdown::PowerLoss),
            |simulation| simulation.add_fault(Fault::DiskStall(MEMBERS[2])),
            |simulation| simulation.add_fault(Fault::Pause(MEMBERS[0])),
            |simulation| simulation.heal_fleet(),
        ];
        steps.shuffle(&mut rng);
        let (mut min_bytes, mut last_bytes) = (sent_bytes, 0);
        let finish = |simulation: &mut Simulation| {
            simulation.heal_fleet();
            simulation.check_convergence();
        };
        let mut last_answer = None;
        for run_step in steps.into_iter().chain([finish as fn(&mut Simulation)]) {
            if simulation.has_writer(WRITER, TIMELINE) {
                simulation.append_bytes(WRITER, TIMELINE, APPEND_BYTES);
                sent_bytes += APPEND_BYTES;
            }
            simulation.run_for(Duration::from_millis(rng.random_range(0..50)));
            if !simulation.get_catalog().is_deleted(TIMELINE) {
                min_bytes = simulation.get_committed_lsn(TIMELINE).0;
            }
            run_step(&mut simulation);
            let delay = Duration::from_millis([0, 1, 100][rng.random_range(0..3)]);
            last_answer = simulation.count_appended_bytes(delay);
            if let Some(bytes) = last_answer {
                let range = min_bytes.max(last_bytes)..=sent_bytes;
                assert!(
                    range.contains(&bytes),
                    "seed {seed}: {bytes} is not in {range:?}"
                );
                (last_bytes, answer_count) = (bytes, answer_count + 1);
            }
        }
        assert!(last_answer.is_some(), "seed {seed}");
    }
    assert!(answer_count > 3 * 128, "{answer_count}");
}

#[test]
fn deleted_bytes_survive_a_crash_of_all_replicas_before_their_reports() {
    for seed in 0..32 {
        let mut simulation = start_scenario(seed);
        simulation.commit_bytes(500);
        simulation.run_for(Duration::from_millis(31 * seed));
        assert!(simulation.commit_change(Change::DeleteTimeline(TIMELINE)));
        simulation.wait_until(10, |simulation| {
            (MEMBERS.iter()).all(|&node| simulation.get_progress(node, TIMELINE).is_none())
        });
        restart_members(&mut simulation, Shutdown::Crash);
        simulation.check_convergence();
        assert_eq!(
            simulation.count_appended_bytes(Duration::ZERO),
            Some(500),
            "seed {seed}"
        );
    }
}

#[test]
fn known_issue_usage_waits_for_a_dead_node_if_its_peer_missed_a_deleted_timeline() {
    let count_bytes = |misses_timeline: bool| {
        let (mut simulation, [_, restarted, dead]) = (start_scenario(0), MEMBERS);
        simulation.commit_bytes(APPEND_BYTES);
        simulation.stop_node(dead, Shutdown::Crash);
        simulation.run_seconds(10);
        simulation.stop_node(restarted, Shutdown::Crash);
        let timeline = simulation.create_timeline(MEMBERS, Lsn(0));
        if !misses_timeline {
            simulation.start_node(restarted);
        }
        simulation.run_seconds(2);
        assert!(simulation.commit_change(Change::DeleteTimeline(timeline)));
        simulation.start_node(restarted);
        simulation.run_seconds(45);
        let byte_count = simulation.count_appended_bytes(Duration::ZERO);
        simulation.check_recovery();
        let final_count = simulation.count_appended_bytes(Duration::ZERO);
        assert_eq!(final_count, Some(APPEND_BYTES));
        byte_count
    };
    assert_eq!(count_bytes(false), Some(APPEND_BYTES));
    assert_eq!(
        count_bytes(true),
        None,
        "known issue no longer shows: usage is known beside one dead node; remove it from docs/known-issues.md and invert this test"
    );
}
