//! Following the catalog: creating, moving and deleting replicas.

use super::LogNode;
use super::replica::Replica;
use crate::Instant;
use crate::catalog::{Catalog, TimelineSpec};
use crate::page::HANDOVER_TIMEOUT;

impl LogNode {
    /// Creates, updates and deletes replicas to match `catalog`.
    ///
    /// The driver passes only catalogs of a chain that has [`super::read_catalog_position`]. Such a
    /// chain has created every replica, so it lacks one only through a deletion or a move.
    pub fn handle_catalog(&mut self, now: Instant, catalog: &Catalog) {
        let context = &mut self.context;
        context.now = now;
        context.apply_catalog_generations(catalog);
        let previous = self.applied_catalog.take();
        // A cached catalog can be older than the disk.
        if catalog.get_version() >= self.catalog_version {
            self.apply_timelines(catalog, previous.as_ref());
            self.applied_catalog = Some(catalog.clone());
            self.context.apply_catalog_nodes(catalog);
        }
        self.former_owners
            .retain(|_, move_time| now - *move_time < HANDOVER_TIMEOUT);
        if previous.is_none_or(|previous| !previous.iter_shards().eq(catalog.iter_shards())) {
            self.apply_consumers(catalog);
        }
        for report in std::mem::take(&mut self.deferred_reports).values() {
            self.route_report(report);
        }
        self.release_early_requests();
    }

    fn apply_consumers(&mut self, catalog: &Catalog) {
        for replica in self.replicas.values_mut() {
            let (consumer, previous) = (replica.spec.consumer, replica.consumer_node);
            replica.consumer_node = catalog.get_consumer_node(consumer);
            if let Some(node) = previous.filter(|_| previous != replica.consumer_node) {
                self.former_owners
                    .insert((consumer, node), self.context.now);
            }
        }
    }

    /// With `previous`, the cost follows the changes and not the number of replicas.
    fn apply_timelines(&mut self, catalog: &Catalog, previous: Option<&Catalog>) {
        let (context, node) = (&mut self.context, self.identity.node);
        self.catalog_version = catalog.get_version();
        self.catalog_batch_id = catalog.get_batch_id();
        let is_assigned = |spec: &&TimelineSpec| spec.membership.contains(node);
        let empty = Catalog::default();
        let mut may_have_lost_replica = previous.is_none();
        for (timeline, spec) in catalog.iter_timeline_changes(previous.unwrap_or(&empty)) {
            let Some(spec) = spec.filter(is_assigned) else {
                may_have_lost_replica |= self.replicas.contains_key(&timeline);
                continue;
            };
            match self.replicas.get_mut(&timeline) {
                Some(replica) if replica.spec.membership.version >= spec.membership.version => {
                    continue;
                }
                Some(replica) => replica.change_membership(context, spec.membership),
                None => {
                    let mut replica = Replica::create(context, spec);
                    replica.consumer_node = catalog.get_consumer_node(spec.consumer);
                    self.replicas.insert(timeline, replica);
                }
            }
            context.save_metadata();
        }
        if may_have_lost_replica {
            self.replicas.retain(|&timeline, replica| {
                let is_kept = catalog.get_timeline(timeline).filter(is_assigned).is_some();
                if !is_kept {
                    context.save_metadata();
                    replica.delete_replica(context);
                }
                is_kept
            });
        }
    }
}
