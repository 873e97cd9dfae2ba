//! The random workload and faults of one seed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use walbroker_catalog::{Catalog, Change, NodeRegistration, NodeState, Proposal, TimelineRequest};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, ShardId, TimelineId};

use crate::store::store_batch;
use crate::world::{COPIED_STORE, ORIGINAL_STORE, World};

const LOG_NODE_COUNT: u32 = 4;
const NODE_COUNT: u32 = LOG_NODE_COUNT + 2;
const STEP_COUNT: usize = 150;

pub(crate) fn run_seed(seed: u64) -> BTreeSet<&'static str> {
    let mut world = World::new(seed);
    // The last process is a client.
    let process_count = world.rng.random_range(3..=NODE_COUNT as usize + 1);
    let head = world.create_cluster();
    for index in 0..process_count {
        let node = (index + 1 < process_count).then_some(NodeId(index as u32));
        world.start_process(index, node, head.clone());
    }
    world.open_ring(process_count);
    world.checker.is_calm = seed.is_multiple_of(8);
    if !world.checker.is_calm {
        world.fault_probability = world.rng.random_range(0.0..0.3);
    }
    let copy_step = world.rng.random_range(0..2 * STEP_COUNT);
    for step in 0..STEP_COUNT {
        world.send_request();
        if step == copy_step && !world.checker.is_calm {
            world.copy_store();
        }
        if world.draw_fault() {
            world.inject_fault();
        }
        let max_millis = if world.rng.random_bool(0.02) {
            30_000
        } else {
            100
        };
        let pause = world.draw_duration(max_millis);
        world.advance_time(pause);
    }
    finish_seed(world, process_count)
}

/// Ends all faults, and checks that each of the first `process_count` processes commits again.
pub(crate) fn finish_seed(mut world: World, process_count: usize) -> BTreeSet<&'static str> {
    world.fault_probability = 0.0;
    let checked = Vec::from_iter((0..process_count).filter(|&index| world.is_checked(index)));
    for &index in &checked {
        world.processes[index].store = ORIGINAL_STORE;
    }
    world.open_ring(process_count);
    world.advance_time(Duration::from_secs(25));
    // A node that has left a batch in the copy needs another process to commit first: the client.
    for &index in checked.iter().rev() {
        let proposal = world.draw_proposal(index);
        world.send_proposal(index, proposal.clone());
        world.advance_time(Duration::from_secs(1));
        assert!(
            world.checker.answered_ids.contains(&proposal.id),
            "commits do not resume in process {index}"
        );
    }
    world.check_final_state();
    world.paths
}

pub(crate) fn build_registration(node: NodeId, port: u64) -> Change {
    Change::RegisterNode(NodeRegistration {
        id: node,
        role: if node.0 < LOG_NODE_COUNT {
            NodeRole::LogNode
        } else {
            NodeRole::PageServer
        },
        rack: format!("rack-{node}"),
        address: format!("node-{node}:{port}"),
    })
}

impl World {
    pub(crate) fn create_cluster(&mut self) -> Arc<Catalog> {
        let mut catalog = Catalog::new(1.into());
        let registrations = (0..NODE_COUNT).map(|node| build_registration(NodeId(node), 0));
        let mut batch = catalog.plan_batch(registrations).unwrap();
        batch.id = Some(1.into());
        catalog.apply_batches(std::slice::from_ref(&batch)).unwrap();
        self.stores[ORIGINAL_STORE].insert(1, store_batch(batch.into(), false));
        catalog.into()
    }

    /// Links each process to the next two.
    pub(crate) fn open_ring(&mut self, process_count: usize) {
        for index in 0..process_count {
            for distance in [1, 2] {
                self.open_link([index, (index + distance) % process_count]);
            }
        }
    }

    fn draw_process(&mut self) -> usize {
        self.rng.random_range(0..self.processes.len())
    }

    /// Uses few shards, nodes and timelines, so that proposals cancel, enable and obstruct each other.
    fn draw_proposal(&mut self, index: usize) -> Arc<Proposal> {
        let base_version = self.processes[index].chain.get_head().get_version();
        let mut proposal = Proposal {
            id: self.generate_number().into(),
            base_version,
            is_conditional: self.rng.random_bool(0.2),
            ..Proposal::default()
        };
        let rng = &mut self.rng;
        let timeline = TimelineId::from(u128::from(base_version.0 / 8 + rng.random_range(0..2)));
        let node = NodeId(rng.random_range(0..LOG_NODE_COUNT));
        let (shard, owner) = (
            ShardId(0),
            NodeId(rng.random_range(LOG_NODE_COUNT..NODE_COUNT)),
        );
        let state = if rng.random_bool(0.6) {
            NodeState::Active
        } else {
            NodeState::Draining
        };
        match rng.random_range(0..7) {
            0 => proposal.creations.push(TimelineRequest::new(timeline)),
            1 => proposal.changes.push(Change::DeleteTimeline(timeline)),
            2 => proposal.changes.push(Change::AdvanceGeneration(node)),
            3 | 4 => proposal.changes.push(Change::SetNodeState { node, state }),
            _ => proposal.changes.push(Change::AssignShard { shard, owner }),
        }
        proposal.into()
    }

    pub(crate) fn send_request(&mut self) {
        // Most requests go to one committer, and so share its commits.
        let index = if self.rng.random() {
            0
        } else {
            self.draw_process()
        };
        if self.rng.random_bool(0.25) {
            return self.send_confirmation(index);
        }
        let proposal = self.draw_proposal(index);
        for _ in 0..self.rng.random_range(0..3) {
            let max_millis = if self.rng.random() { 200 } else { 10_000 };
            let (delay, index, copy) = (
                self.draw_duration(max_millis),
                self.draw_process(),
                proposal.clone(),
            );
            self.schedule_event(delay, move |world| world.send_proposal(index, copy));
        }
        self.send_proposal(index, proposal);
    }

    pub(crate) fn inject_fault(&mut self) {
        let (index, other) = (self.draw_process(), self.draw_process());
        match self.rng.random_range(0..6) {
            0 => self.processes[index].resume_time = self.now + self.draw_duration(12_000),
            1 => self.restart_process(index),
            2 => self.close_links(|ends| ends.contains(&index)),
            _ => self.open_link([index, other]),
        }
    }

    fn restart_process(&mut self, index: usize) {
        let process = &self.processes[index];
        let (node, head) = (process.node, process.chain.get_head().clone());
        let base_version = head.get_version();
        self.start_process(index, node, head);
        // A starting node checks its store before it registers.
        if let Some(node) = node
            && self.stores[COPIED_STORE].is_empty()
            && self.rng.random()
        {
            let number = self.generate_number();
            let changes = vec![build_registration(node, number)];
            self.send_proposal(
                index,
                Arc::new(Proposal {
                    id: number.into(),
                    base_version,
                    changes,
                    ..Proposal::default()
                }),
            );
        }
    }

    /// Starts a second fleet on a copy of the store, or redirects the committer to it.
    fn copy_store(&mut self) {
        self.stores[COPIED_STORE] = self.stores[ORIGINAL_STORE].clone();
        let count = self.processes.len();
        // A node's own registration is exempt from verification.
        if self.rng.random_bool(0.7) && !self.checker.is_registering(self.processes[0].id) {
            let mut indexes = vec![0];
            // The others still have two nodes.
            if count > 3 && self.rng.random_bool(0.3) {
                indexes.push(count - 1);
                self.checker.excused_indexes = indexes.clone();
            }
            for index in indexes {
                self.processes[index].store = COPIED_STORE;
                self.checker.excuse_confirmations(index);
            }
            return;
        }
        for index in count..count + 2 {
            let head = self.processes[0].chain.get_head().clone();
            self.start_process(index, Some(NodeId((index - count) as u32)), head);
            (
                self.processes[index].store,
                self.processes[index].is_foreign,
            ) = (COPIED_STORE, true);
            for other in 0..index {
                self.open_link([index, other]);
            }
        }
    }
}
