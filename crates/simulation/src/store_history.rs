//! A node that uses a copy of the object store, and a store that is restored from a backup.

use std::rc::Rc;

use rand::RngExt;
use walbroker_core::NodeId;
use walbroker_core::catalog::Catalog;
use walbroker_core::store_identity::{Attachment, StoreVerdict, WitnessReply, judge_store};

use crate::process::Input;
use crate::store::{StoreReply, StoreRequest};
use crate::world::{Event, ProcessId, World};
use crate::{BROKERS, LOG_NODES, PAGE_SERVERS, Shutdown, Simulation};

impl World {
    /// Answers a request of a process that uses a copy. The fleet's store does not change,
    /// so the checkers fail if a success makes a replica trim.
    pub(crate) fn answer_from_copy(&mut self, process: ProcessId, request: StoreRequest) {
        let witnesses = LOG_NODES.into_iter().filter(|&node| node != process.node);
        let witness_count = witnesses.clone().count();
        let mut replies = Vec::new();
        for witness in witnesses {
            let has_mark = self
                .relocated_processes
                .iter()
                .any(|process| process.node == witness);
            // Any witness may be down, cut off, or restarted and not yet attached.
            if self.rng.random() {
                replies.push(WitnessReply {
                    has_mark,
                    is_attached: !has_mark && self.rng.random(),
                });
            }
        }
        let attachment = if LOG_NODES.contains(&process.node) {
            Attachment::Relocated
        } else {
            Attachment::Diskless
        };
        let verdict = judge_store(attachment, witness_count, &replies);
        self.coverage.count_variant("copy", &verdict);
        // The process outlives `Separate` here, which can only do more harm than its exit.
        let reply = match verdict {
            StoreVerdict::Shared => StoreReply::Success,
            StoreVerdict::Undecided | StoreVerdict::Separate => StoreReply::Failure,
        };
        let latency = self.draw_latency();
        self.schedule_input(latency, process, Input::StoreReply(request, reply));
    }
}

impl Simulation {
    /// Restores the catalog to `backup` and the claims of all shards to 0, and runs the recovery:
    /// it stops the fleet, and adds each of the `cached` catalogs and the current one in a random
    /// order. The caller starts the nodes again. Segments and checkpoints are not rolled back,
    /// because no promise covers their loss.
    pub(crate) fn restore_store(&mut self, backup: &Catalog, cached: &[Rc<Catalog>]) {
        self.world.coverage.count_path("fault.restored_store");
        for node in [
            &LOG_NODES[..],
            &PAGE_SERVERS,
            &BROKERS[..self.world.settings.broker_count],
        ]
        .concat()
        {
            self.stop_node(node, Shutdown::Crash);
        }
        let world = &mut self.world;
        let is_manifest = |request: &_| {
            matches!(
                request,
                StoreRequest::Claim(..) | StoreRequest::Checkpoint(..)
            )
        };
        (world.events).retain(
            |_, event| !matches!(&**event, Event::Store(request, _) if is_manifest(request)),
        );
        for manifest in world.store.manifests.values_mut() {
            manifest.number = 0;
        }
        let (lost, mut known) = (world.catalog.clone(), cached.to_vec());
        known.insert(world.rng.random_range(0..=known.len()), lost.clone());
        let mut catalog = backup.clone();
        for known in known {
            let mut is_merged = false;
            while !std::mem::replace(&mut is_merged, true)
                || catalog.get_version() <= known.get_version()
            {
                let batch = catalog.plan_recovery(&known);
                catalog
                    .apply_batches(&[batch])
                    .expect("the batch has the next version");
            }
        }
        let difference = catalog.compute_batch(&lost);
        assert!(
            difference.is_empty() && catalog.get_version() > lost.get_version(),
            "the recovered catalog differs from the lost one by {difference:?}"
        );
        for node in LOG_NODES {
            let disk = world.get_disk_mut(node);
            disk.cached_catalog = Rc::new(catalog.clone());
            disk.recovered_version = catalog.get_version();
        }
        world.catalog = Rc::new(catalog);
    }

    /// Restarts `node` with a copy of the object store. Its next start uses the original again.
    pub(crate) fn relocate_store(&mut self, node: NodeId) {
        self.stop_node(node, Shutdown::Crash);
        self.start_node(node);
        self.world.relocated_processes.push(self.hosts[&node].id);
    }
}
