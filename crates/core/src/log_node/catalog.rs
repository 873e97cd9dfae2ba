//! Following the catalog: creating, moving and deleting replicas.

use super::LogNode;
use super::replica::Replica;
use crate::Instant;
use crate::catalog::{Catalog, TimelineSpec};
use crate::timeouts::HANDOVER_TIMEOUT;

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
        let reports: Vec<_> = std::mem::take(&mut self.deferred_reports)
            .into_values()
            .collect();
        self.route_reports(&reports);
        self.release_early_requests();
    }

    fn apply_consumers(&mut self, catalog: &Catalog) {
        self.replicas.update_all(|replica| {
            let (consumer, previous) = (replica.spec.consumer, replica.consumer_node);
            replica.consumer_node = catalog.get_consumer_node(consumer);
            if let Some(node) = previous.filter(|_| previous != replica.consumer_node) {
                self.former_owners
                    .insert((consumer, node), self.context.now);
            }
        });
    }

    /// With `previous`, the cost follows the changes and not the number of replicas.
    fn apply_timelines(&mut self, catalog: &Catalog, previous: Option<&Catalog>) {
        let (context, node) = (&mut self.context, self.identity.node);
        self.catalog_version = catalog.get_version();
        self.catalog_batch_id = catalog.get_batch_id();
        let is_assigned = |spec: &&TimelineSpec| spec.membership.contains(node);
        let empty = Catalog::default();

        let mut lost_timelines = Vec::new();
        if previous.is_none() {
            let timelines = self.replicas.iter_replicas().map(|replica| replica.spec.id);
            lost_timelines
                .extend(timelines.filter(|&timeline| catalog.get_timeline(timeline).is_none()));
        }
        for (timeline, spec) in catalog.iter_timeline_changes(previous.unwrap_or(&empty)) {
            match (
                spec.filter(is_assigned),
                self.replicas.get_replica(timeline),
            ) {
                (None, None) => continue,
                (None, Some(_)) => lost_timelines.push(timeline),
                (Some(spec), Some(replica))
                    if replica.spec.membership.version >= spec.membership.version =>
                {
                    continue;
                }
                (Some(spec), Some(_)) => {
                    self.replicas.update_replica(timeline, |replica| {
                        replica.change_membership(context, spec.membership)
                    });
                }
                (Some(spec), None) => self.replicas.insert_replica(|index| {
                    let mut replica = Replica::create(context, index, spec);
                    replica.consumer_node = catalog.get_consumer_node(spec.consumer);
                    replica
                }),
            }
            context.save_metadata();
        }
        for timeline in lost_timelines {
            if let Some(replica) = self.replicas.remove_replica(timeline) {
                context.save_metadata();
                replica.delete_replica(context);
            }
        }
    }
}
