//! Redirects nodes to a copy of the store that somebody else has changed, and back again.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use walbroker_catalog::{Batch, Catalog, Change};
use walbroker_core::NodeId;

use crate::faults::finish_seed;
use crate::store::store_batch;
use crate::world::{COPIED_STORE, ORIGINAL_STORE, World};

const ROUND_COUNT: usize = 4;

/// An even seed redirects one node beside all other faults. An odd one redirects two of at least
/// five, which is safe only while they reach the others.
pub(crate) fn run_seed(seed: u64) -> BTreeSet<&'static str> {
    let mut world = World::new(seed);
    let redirected_count = 1 + seed as usize % 2;
    let node_count = world.rng.random_range(2 * redirected_count + 1..=6);
    let head = world.create_cluster();
    for index in 0..node_count {
        world.start_process(index, Some(NodeId(index as u32)), head.clone());
    }
    if redirected_count == 1 {
        world.fault_probability = world.rng.random_range(0.0..0.2);
    }
    for _ in 0..ROUND_COUNT {
        world.open_ring(node_count);
        let batch_count = world.rng.random_range(0..4);
        world.extend_store(COPIED_STORE, batch_count);
        for store in [COPIED_STORE, ORIGINAL_STORE] {
            for process in &mut world.processes[..redirected_count] {
                process.store = store;
            }
            // The redirected nodes read the copy's batches if the original has no new one.
            let idle_duration = world.draw_duration(4000);
            world.advance_time(idle_duration);
            for _ in 0..world.rng.random_range(0..15) {
                world.send_request();
                if world.draw_fault() {
                    world.inject_fault();
                }
                world.advance_time(Duration::from_millis(100));
            }
        }
    }
    finish_seed(world, node_count)
}

/// Both stores have more new batches than a node keeps pending, or relays.
#[test]
fn node_that_is_far_behind_applies_its_folded_batches_only_if_they_are_verified() {
    for seed in 0..10 {
        let mut world = World::new(seed);
        let head = world.create_cluster();
        for index in 0..4 {
            world.start_process(index, Some(NodeId(index as u32)), head.clone());
        }
        for indexes in [[1, 2], [2, 3], [3, 1]] {
            world.open_link(indexes);
        }
        for store in [COPIED_STORE, ORIGINAL_STORE] {
            world.extend_store(store, 1500);
        }
        world.processes[0].store = COPIED_STORE;
        world.advance_time(Duration::from_secs(10));
        world.open_ring(4);
        world.advance_time(Duration::from_secs(10));
        assert!(finish_seed(world, 4).contains("skipped"));
    }
}

#[test]
fn node_applies_a_snapshot_only_if_it_is_verified() {
    for store in [COPIED_STORE, ORIGINAL_STORE] {
        let mut world = World::new(0);
        let head = world.create_cluster();
        for index in 0..4 {
            world.start_process(index, Some(NodeId(index as u32)), head.clone());
        }
        let snapshots = [COPIED_STORE, ORIGINAL_STORE].map(|store| world.extend_store(store, 50));
        let snapshot = snapshots[usize::from(store == ORIGINAL_STORE)].clone();
        let process = &mut world.processes[0];
        process.store = store;
        process.chain.handle_snapshot(world.now, snapshot.into());
        world.advance_time(Duration::from_secs(10));
        let position = world.processes[0].chain.get_head().get_position();
        assert_eq!(position, head.get_position());
        world.open_ring(4);
        world.advance_time(Duration::from_secs(10));
        let position = world.processes[0].chain.get_head().get_position();
        assert_eq!(position, snapshots[1].get_position());
    }
}

impl World {
    /// Gives `store` the original's batches, and `batch_count` more. Returns the result.
    fn extend_store(&mut self, store: usize, batch_count: i32) -> Catalog {
        let mut copy = self.stores[ORIGINAL_STORE].clone();
        let batches = Vec::from_iter(copy.values().map(|stored| Batch::clone(&stored.batch)));
        let mut catalog = Catalog::new(batches[0].cluster);
        catalog.apply_batches(&batches).unwrap();
        for _ in 0..batch_count {
            let mut batch = catalog
                .plan_batch([Change::AdvanceGeneration(NodeId(2))])
                .unwrap();
            batch.id = Some(self.rng.random::<u128>().into());
            catalog.apply_batches(std::slice::from_ref(&batch)).unwrap();
            copy.insert(batch.version.0, store_batch(batch.into(), false));
        }
        self.stores[store] = copy;
        catalog
    }
}
