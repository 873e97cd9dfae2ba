//! Following the catalog: creating, moving and deleting replicas.

use super::LogNode;
use super::replica::Replica;
use crate::Instant;
use crate::catalog::Catalog;
use crate::page::HANDOVER_TIMEOUT;
use crate::progress::NodeRole;

impl LogNode {
    /// Creates, updates and deletes replicas to match `catalog`.
    ///
    /// The driver passes only catalogs of a chain that has [`super::read_catalog_position`]. Such a
    /// chain has created every replica, so it lacks one only through a deletion or a move.
    pub fn handle_catalog(&mut self, now: Instant, catalog: &Catalog) {
        let context = &mut self.context;
        context.now = now;
        let log_nodes = catalog
            .iter_nodes()
            .filter(|spec| spec.role == NodeRole::LogNode);
        context.raise_generations(log_nodes.map(|spec| (spec.id, spec.generation)));
        // A cached catalog can be older than the disk.
        if catalog.get_version() >= self.catalog_version {
            self.apply_timelines(catalog);
        }
        self.former_owners
            .retain(|_, move_time| now - *move_time < HANDOVER_TIMEOUT);
        for replica in self.replicas.values_mut() {
            let (consumer, previous) = (replica.spec.consumer, replica.consumer_node);
            replica.consumer_node = catalog.get_consumer_node(consumer);
            if let Some(node) = previous.filter(|_| previous != replica.consumer_node) {
                self.former_owners.insert((consumer, node), now);
            }
        }
        for report in std::mem::take(&mut self.deferred_reports).values() {
            self.route_report(report);
        }
    }

    fn apply_timelines(&mut self, catalog: &Catalog) {
        let (context, node) = (&mut self.context, self.identity.node);
        self.catalog_version = catalog.get_version();
        self.catalog_batch_id = catalog.get_batch_id();
        let mut assigned_count = 0;
        for spec in catalog
            .iter_timelines()
            .filter(|spec| spec.membership.contains(node))
        {
            assigned_count += 1;
            match self.replicas.get_mut(&spec.id) {
                Some(replica) if replica.spec.membership.version >= spec.membership.version => {
                    continue;
                }
                Some(replica) => replica.change_membership(context, spec.membership),
                None => drop(
                    self.replicas
                        .insert(spec.id, Replica::create(context, spec)),
                ),
            }
            context.save_metadata();
        }
        if self.replicas.len() > assigned_count {
            context.save_metadata();
            self.replicas.retain(|&timeline, replica| {
                let is_assigned = catalog
                    .get_timeline(timeline)
                    .is_some_and(|spec| spec.membership.contains(node));
                if !is_assigned {
                    replica.delete_replica(context);
                }
                is_assigned
            });
        }
    }
}
