//! The store acknowledges a batch that it does not store, while a node registers.

use std::time::Duration;

use walbroker_catalog::Proposal;
use walbroker_core::{CatalogVersion, NodeId};

use crate::faults::{build_registration, finish_seed};
use crate::races::propose_creation;
use crate::world::World;

/// The checker fails if a process applies a batch that the store lacks.
fn register_node(follows_dropped_commit: bool) {
    let mut world = World::new(0);
    let head = world.create_cluster();
    for index in 0..3 {
        world.start_process(index, Some(NodeId(index as u32)), head.clone());
    }
    world.open_ring(3);
    world.drops_next_put = true;
    if follows_dropped_commit {
        propose_creation(&mut world, 0);
        world.advance_time(Duration::from_millis(150));
        assert!(!world.drops_next_put);
    }
    let registration = Proposal {
        id: world.generate_number().into(),
        base_version: CatalogVersion(1),
        changes: vec![build_registration(NodeId(0), 1)],
        ..Proposal::default()
    };
    world.send_proposal(0, registration.into());
    world.advance_time(Duration::from_secs(1));
    assert!(!world.drops_next_put);
    finish_seed(world, 3);
}

#[test]
fn node_does_not_apply_its_dropped_registration() {
    register_node(false);
}

#[test]
fn registration_does_not_apply_the_dropped_batch_before_it() {
    register_node(true);
}
