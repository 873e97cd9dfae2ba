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

/// The two committers have no link, so the loser's request for a pause passes through another node.
#[test]
fn busy_committer_leaves_a_version_to_another_committer() {
    for seed in 0..20 {
        let mut world = World::new(seed);
        world.store_latency = Some(Duration::from_millis(60));
        let head = world.create_cluster();
        for index in 0..6 {
            world.start_process(index, Some(NodeId(index as u32)), head.clone());
        }
        world.open_ring(6);
        let run_load = |world: &mut World, proposal_count| {
            let propose = |_| {
                let id = propose_creation(world, 0);
                world.advance_time(Duration::from_millis(100));
                id
            };
            Vec::from_iter((0..proposal_count).map(propose))
        };
        run_load(&mut world, 10 + seed);
        let id = propose_creation(&mut world, 3);
        let competing_ids = run_load(&mut world, 30);
        assert!(world.checker.answered_ids.contains(&id), "seed {seed}");
        assert!(world.paths.contains("lost_race"), "seed {seed}");
        let head = world.processes[3].chain.get_head();
        assert!(head.get_timeline(id.into()).is_some());
        run_load(&mut world, 15);
        let is_answered = |id| world.checker.answered_ids.contains(id);
        assert!(competing_ids.iter().all(is_answered), "seed {seed}");
    }
}
