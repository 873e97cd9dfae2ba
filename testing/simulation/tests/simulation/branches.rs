use std::time::Duration;

use walbroker_catalog::Change;
use walbroker_core::{Lsn, SegmentIndex, TimelineId};
use walbroker_simulation::*;

use crate::scenario::*;

fn build_plan(parent: TimelineId, fork_lsn: Lsn) -> BranchPlan {
    BranchPlan {
        parent,
        fork_lsn,
        members: [MEMBERS[1], MEMBERS[2], SPARE_NODE],
        commit_delay: Duration::ZERO,
    }
}

/// Branches `parent` at the end of its log.
#[track_caller]
fn create_branch(simulation: &mut Simulation, parent: TimelineId) -> TimelineId {
    let index = simulation.list_branches().len();
    simulation.request_branch(build_plan(parent, simulation.get_committed_lsn(parent)));
    simulation.wait_until(3, |simulation| simulation.list_branches().len() > index);
    simulation.list_branches()[index]
}

#[track_caller]
fn commit_to_branch(simulation: &mut Simulation, branch: TimelineId, byte_count: u64) {
    let end_lsn = simulation.get_committed_lsn(branch) + byte_count;
    simulation.open_timeline(WRITER, branch);
    simulation.run_seconds(1);
    simulation.wait_until(10, |simulation| {
        !simulation.is_writer_waiting(WRITER, branch)
    });
    simulation.append_bytes(WRITER, branch, byte_count);
    simulation.wait_until(10, |simulation| {
        simulation.get_committed_lsn(branch) == end_lsn
    });
}

#[test]
fn concurrent_branches_share_one_object_even_while_the_first_member_is_frozen() {
    for (seed, is_frozen) in [(1, false), (2, true)] {
        let mut simulation = start_scenario(seed);
        let fork_lsn = simulation.commit_bytes(100);
        simulation.run_seconds(1);
        if is_frozen {
            simulation.add_fault(Fault::Pause(MEMBERS[0]));
        }
        for _ in 0..10 {
            simulation.request_branch(build_plan(TIMELINE, fork_lsn));
        }
        simulation.wait_until(1, |simulation| simulation.list_branches().len() == 10);
        assert_eq!(simulation.list_partials(TIMELINE), [Lsn(0)..fork_lsn]);
        assert!(simulation.get_count("partial.Create") <= MEMBERS.len() as u64);
        simulation.check_recovery();
    }
}

#[test]
fn no_branch_is_created_above_the_commit_or_without_the_store() {
    let mut simulation = start_scenario(3);
    let commit_lsn = simulation.commit_bytes(100);
    for node in &MEMBERS[1..] {
        simulation.add_fault(Fault::Isolation(*node));
    }
    simulation.append_bytes(WRITER, TIMELINE, 100);
    simulation.request_branch(build_plan(TIMELINE, commit_lsn + 100));
    simulation.run_seconds(5);
    assert_eq!(
        simulation.get_disk_range(MEMBERS[0], TIMELINE).end,
        commit_lsn + 100
    );
    simulation.heal_fleet();
    simulation.impair_member_uploads(StoreFault::Refusal);
    simulation.request_branch(build_plan(TIMELINE, commit_lsn));
    simulation.run_seconds(5);
    assert_eq!(simulation.list_branches(), []);
}

#[test]
fn chain_outlasts_its_ancestors_and_frees_them_in_the_end() {
    let mut simulation = start_scenario_with(SimulationSettings {
        seed: 4,
        has_retention: true,
        ..SimulationSettings::default()
    });
    simulation.commit_bytes(2 * SEGMENT_BYTES + 100);
    let mut timeline = TIMELINE;
    for _ in 0..20 {
        let parent = timeline;
        timeline = create_branch(&mut simulation, parent);
        assert!(simulation.commit_change(Change::DeleteTimeline(parent)));
        commit_to_branch(&mut simulation, timeline, 10);
    }
    commit_to_branch(&mut simulation, timeline, SEGMENT_BYTES);
    simulation.check_recovery();
    simulation.check_retention();
    assert!(simulation.has_stored_segment(TIMELINE, SegmentIndex(0)));
    assert!(simulation.commit_change(Change::DeleteTimeline(timeline)));
    simulation.check_retention();
    assert!(!simulation.has_stored_segment(TIMELINE, SegmentIndex(0)));
}

#[test]
fn every_kind_of_seed_passes_with_branches() {
    let kinds = [
        0,
        RETENTION_SEED_BIT,
        RETENTION_SEED_BIT | HIBERNATION_SEED_BIT,
    ];
    let seeds = (0..80).flat_map(|seed| kinds.map(|bits| seed | bits));
    let seeds = seeds
        .chain((FIRST_STORE_FAULT_SEED..).take(30))
        .chain(SUBSCRIBER_SEEDS.take(20))
        .chain(GATEWAY_SEEDS.take(20));
    let results = run_seeds(&Vec::from_iter(seeds.map(|seed| seed | BRANCH_SEED_BIT)), 2);
    assert!(results.failures.is_empty(), "{:#?}", results.failures);
    for path in [
        "fork.of_root",
        "fork.of_branch",
        "fork.inherited_partial_read",
        "fork.refused.DeletedTimeline",
        "fork.refused.ForkBeforeStart",
    ] {
        assert_ne!(results.coverage.get_count(path), 0, "{path}");
    }
}
