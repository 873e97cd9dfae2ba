//! Two committers compete for the next version.

use std::time::Duration;

use walbroker_catalog::{Proposal, TimelineRequest};
use walbroker_core::NodeId;

use crate::world::World;

/// Proposes a new timeline to the process `index`, and returns the proposal's id.
pub(crate) fn propose_creation(world: &mut World, index: usize) -> u128 {
    let id = u128::from(world.generate_number());
    let proposal = Proposal {
        id,
        base_version: world.processes[index].chain.get_head().get_version(),
        creations: vec![TimelineRequest::new(id.into())],
        ..Proposal::default()
    };
    world.send_proposal(index, proposal.into());
    id
}

#[test]
fn known_issue_busy_committer_starves_another_committer() {
    let mut world = World::new(0);
    world.store_latency = Some(Duration::from_millis(60));
    let head = world.create_cluster();
    for index in 0..3 {
        world.start_process(index, Some(NodeId(index as u32)), head.clone());
    }
    world.open_ring(3);
    let run_load = |world: &mut World, proposal_count| {
        for _ in 0..proposal_count {
            propose_creation(world, 0);
            world.advance_time(Duration::from_millis(100));
        }
    };
    run_load(&mut world, 10);
    let id = propose_creation(&mut world, 1);
    run_load(&mut world, 150);
    let shows = world.paths.contains("lost_race") && !world.checker.answered_ids.contains(&id);
    // The proposal commits once the load has ended.
    world.advance_time(Duration::from_secs(2));
    assert!(world.checker.answered_ids.contains(&id));
    let head = world.processes[1].chain.get_head();
    assert!(head.get_timeline(id.into()).is_some());
    assert!(
        shows,
        "known issue no longer shows: a committer wins a race within 15 s beside a busy one; remove it from docs/known-issues.md and invert this test"
    );
}
