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

/// Beside a dead node, creates and deletes a timeline between the two steps, and counts the bytes 45 s later.
fn count_bytes_after_deletion(
    seed: u64,
    before_creation: fn(&mut Simulation),
    after_deletion: fn(&mut Simulation),
) -> Option<u64> {
    let mut simulation = start_scenario(seed);
    simulation.commit_bytes(APPEND_BYTES);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    simulation.run_seconds(10);
    before_creation(&mut simulation);
    let timeline = simulation.create_timeline(MEMBERS, Lsn(0));
    simulation.run_seconds(2);
    assert!(simulation.commit_change(Change::DeleteTimeline(timeline)));
    after_deletion(&mut simulation);
    simulation.run_seconds(45);
    let byte_count = simulation.count_appended_bytes(Duration::ZERO);
    simulation.check_recovery();
    let final_count = simulation.count_appended_bytes(Duration::ZERO);
    assert_eq!(final_count, Some(APPEND_BYTES));
    byte_count
}

#[test]
fn usage_is_known_beside_a_dead_node_if_its_peer_missed_a_deleted_timeline() {
    for seed in 0..8 {
        let byte_count = count_bytes_after_deletion(
            seed,
            |simulation| simulation.add_fault(Fault::Pause(MEMBERS[1])),
            |simulation| simulation.remove_fault(Fault::Pause(MEMBERS[1])),
        );
        assert_eq!(byte_count, Some(APPEND_BYTES), "seed {seed}");
    }
}

#[test]
fn node_that_has_lost_its_disk_does_not_confirm_the_end_of_a_deleted_timeline() {
    let lose_disk =
        |simulation: &mut Simulation| _ = simulation.lose_disk(MEMBERS[1], DiskLoss::Wipe);
    assert_eq!(count_bytes_after_deletion(0, |_| {}, lose_disk), None);
}

/// The seed decides whether the node's cached catalog is older than its disk.
#[test]
fn known_issue_usage_waits_for_a_dead_node_if_its_peer_restarts_with_an_outdated_cache() {
    let byte_counts = Vec::from_iter((0..32).map(|seed| {
        count_bytes_after_deletion(
            seed,
            |simulation| simulation.stop_node(MEMBERS[1], Shutdown::Crash),
            |simulation| simulation.start_node(MEMBERS[1]),
        )
    }));
    assert!(byte_counts.contains(&Some(APPEND_BYTES)));
    assert!(
        byte_counts.contains(&None),
        "known issue no longer shows: usage is known beside one dead node; remove it from docs/known-issues.md and invert this test"
    );
}
