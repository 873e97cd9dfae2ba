//! Deletes all but the last few batches, while a group of processes is paused and cut off.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::RngExt;
use walbroker_catalog::chain::StoredBatch;
use walbroker_catalog::{Batch, Catalog};
use walbroker_core::{CatalogVersion, NodeId};

use crate::faults::finish_seed;
use crate::world::{ORIGINAL_STORE, World};

const PROCESS_COUNT: usize = 7;
const ROUND_COUNT: usize = 4;

/// The original store keeps the deleted batches, for the checker. Each epoch has one version.
#[derive(Clone, Default)]
pub(crate) struct Pruning {
    first_open_version: u64,
    snapshot_version: u64,
    pub(crate) recreated_batches: BTreeMap<u64, StoredBatch>,
}

impl Pruning {
    pub(crate) fn is_closed(&self, version: CatalogVersion) -> bool {
        version.0 < self.first_open_version
    }

    pub(crate) fn is_deleted(&self, version: u64) -> bool {
        (2..self.first_open_version).contains(&version)
    }
}

/// The group is large enough to verify its own batches. The last process is a client.
pub(crate) fn run_seed(seed: u64) -> BTreeSet<&'static str> {
    let mut world = World::new(seed);
    let head = world.create_cluster();
    for index in 0..PROCESS_COUNT {
        let node = (index + 1 < PROCESS_COUNT).then_some(NodeId(index as u32));
        world.start_process(index, node, head.clone());
    }
    world.fault_probability = world.rng.random_range(0.0..0.2);
    for _ in 0..ROUND_COUNT {
        world.open_ring(PROCESS_COUNT);
        world.run_steps(10);
        let is_paused = |index| index >= 3;
        world.close_links(|ends| is_paused(ends[0]) != is_paused(ends[1]));
        let resume_time = world.now + world.draw_duration(8000);
        for process in &mut world.processes[3..] {
            process.resume_time = resume_time;
        }
        world.run_steps(120);
    }
    finish_seed(world, PROCESS_COUNT)
}

impl World {
    fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.send_request();
            if self.draw_fault() {
                self.inject_fault();
            }
            let heads = self
                .processes
                .iter()
                .map(|process| process.chain.get_head().get_version().0);
            let pruning = &mut self.pruning;
            pruning.snapshot_version = heads.max().unwrap();
            let first_version = pruning
                .snapshot_version
                .saturating_sub(self.rng.random_range(0..20));
            pruning.first_open_version = pruning.first_open_version.max(first_version);
            let pause = self.draw_duration(150);
            self.advance_time(pause);
        }
    }

    pub(crate) fn load_snapshot(&mut self) -> Arc<Catalog> {
        self.paths.insert("snapshot");
        self.build_catalog(self.pruning.snapshot_version).into()
    }

    /// Returns the original store's catalog at `version`.
    pub(crate) fn build_catalog(&self, version: u64) -> Catalog {
        let stored = self.stores[ORIGINAL_STORE].range(..=version);
        let batches = Vec::from_iter(stored.map(|(_, stored)| Batch::clone(&stored.batch)));
        let mut catalog = Catalog::new(batches[0].cluster);
        catalog.apply_batches(&batches).unwrap();
        catalog
    }
}
