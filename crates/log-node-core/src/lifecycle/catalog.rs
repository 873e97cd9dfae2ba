//! Following the catalog: creating, moving and deleting replicas.
//!
//! A large change is applied in parts, one per group commit, so that it delays no commit for long. A
//! request first applies the change of its own timeline, so no client or peer sees the difference.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use walbroker_catalog::{Catalog, ConsumerSpec, TimelineSpec};
use walbroker_core::protocol::{ReplicaState, Request, RequestBody};
use walbroker_core::rules::UnverifiedCause;
use walbroker_core::{FormatLevel, Instant, Lsn, NodeId, TimelineId};

use crate::LogNode;
use crate::disk_queue::BatchNumber;
use crate::replica::Replica;

/// Limits a kind of bulk work. With the registrations and reports that they cause, these take about 10 ms.
pub(crate) const MAX_CHANGES_PER_TICK: usize = 1024;
/// The size of one part. It delays the commits of its write by about a millisecond.
pub(crate) const MAX_CHANGES_PER_WRITE: usize = 128;

/// The timelines whose replica, or its absence, may differ from the catalog.
#[derive(Debug, Default)]
pub(crate) struct OutdatedTimelines {
    /// The last is next, so a small change does not wait for a large one.
    timelines: Vec<TimelineId>,
    /// The replicas that have moved away and are comparing segments. Until then, each acts like one
    /// whose node has not yet read the catalog.
    moved_timelines: BTreeSet<TimelineId>,
    /// The write that holds the last applied part.
    batch: BatchNumber,
    /// Whether the change includes the recovery of a restored store.
    has_recovery: bool,
    /// Whether this disk has taken part in the recovery, which records damage if it has reason to.
    pub(crate) is_store_recovered: bool,
    /// Whether the node is starting, and will mark every replica unverified.
    pub(crate) is_unverified_start: bool,
}

impl OutdatedTimelines {
    /// Returns why a replica that the change adds is unverified: the disk may have been judged by a
    /// restored catalog, and an earlier disk may then have held that replica.
    fn find_unverified_cause(&self) -> Option<UnverifiedCause> {
        self.has_recovery.then_some(if self.is_store_recovered {
            UnverifiedCause::Rebooted
        } else {
            UnverifiedCause::DiskUnverified
        })
    }
}

impl LogNode {
    /// Creates, updates and deletes replicas to match `catalog`.
    ///
    /// The driver passes only catalogs of a chain that has [`crate::read_catalog_position`]. Such a
    /// chain has created every replica, so it lacks one only through a deletion or a move.
    pub fn handle_catalog(&mut self, now: Instant, catalog: &Catalog) {
        let context = &mut self.context;
        context.now = now;
        let may_be_previous_release = context.format_level < FormatLevel::TAGGED;
        if catalog.get_format_level() > context.format_level {
            context.format_level = catalog.get_format_level();
            context.save_metadata();
        }
        context.apply_catalog_generations(catalog);
        context
            .admission
            .tenants
            .apply_catalog(catalog, &context.holds.catalog);
        context.holds.catalog = catalog.clone();
        let previous = self.applied_catalog.take();
        // A cached catalog can be older than the disk.
        if catalog.get_version() >= self.context.catalog_version {
            self.outdated.has_recovery =
                catalog.get_recovery_version() > self.context.catalog_version;
            self.apply_holds(catalog, previous.as_ref());
            self.reset_returned_consumers(catalog, previous.as_ref());
            if previous.is_none() && may_be_previous_release {
                self.reset_inherited_durable_lsns(catalog);
            }
            self.context.catalog_version = catalog.get_version();
            self.catalog_batch_id = catalog.get_batch_id();
            self.applied_catalog = Some(catalog.clone());
            self.mark_outdated_timelines(catalog, previous.as_ref());
            // A starting node must have every replica before it marks them unverified. After a
            // recovery, the write that stores `catalog_version` must mark those that it adds.
            let is_atomic = previous.is_none() || self.outdated.has_recovery;
            self.apply_outdated_timelines(if is_atomic {
                usize::MAX
            } else {
                MAX_CHANGES_PER_WRITE
            });
        }
        if previous.is_none_or(|previous| !previous.iter_shards().eq(catalog.iter_shards())) {
            self.apply_consumers(catalog);
        }
        let reports: Vec<_> = std::mem::take(&mut self.deferred_reports)
            .into_values()
            .collect();
        self.route_reports(&reports);
        self.release_early_requests();
    }

    /// Applies the changes to another consumer and back, which leave the spec equal. They must share
    /// a write with the new `catalog_version`, or a restart would miss or repeat them.
    fn reset_returned_consumers(&mut self, catalog: &Catalog, previous: Option<&Catalog>) {
        let empty = Catalog::default();
        for timeline in
            catalog.list_consumer_changes(previous.unwrap_or(&empty), self.context.catalog_version)
        {
            self.wake_replica(timeline);
            if let (Some(spec), Some(replica)) = (
                catalog.get_timeline(timeline),
                self.replicas.get_replica(timeline),
            ) && replica.spec.consumer == spec.consumer
            {
                let node = catalog.get_consumer_node(spec.consumer);
                self.replicas.update_replica(timeline, |replica| {
                    replica.change_consumer(&mut self.context, spec.consumer, node)
                });
            }
        }
    }

    /// Release 0.5.0 kept the durable LSN across a consumer change.
    fn reset_inherited_durable_lsns(&mut self, catalog: &Catalog) {
        for timeline in catalog.list_consumer_changes(&Catalog::default(), Default::default()) {
            self.wake_replica(timeline);
            self.update_replica(timeline, Replica::reset_durable_lsn);
        }
    }

    /// Clears what a peer may have from an earlier consumer of `timeline`.
    pub(crate) fn clear_outdated_consumer(&self, timeline: TimelineId, state: &mut ReplicaState) {
        if state.external_consumer.is_none() {
            return;
        }
        let Some(catalog) = &self.applied_catalog else {
            state.progress.page_durable_lsn = Lsn(0);
            return;
        };
        let spec = catalog.get_timeline(timeline);
        let is_current = spec.is_none_or(|spec| catalog.has_current_consumer(&spec, state));
        if !is_current {
            state.stream_epoch = Default::default();
        }
        // A peer of release 0.5.0 keeps the durable LSN across the change.
        let may_inherit = catalog.get_format_level() < FormatLevel::TAGGED
            && catalog.get_consumer_version(timeline).is_some();
        if !is_current || may_inherit {
            state.progress.page_durable_lsn = Lsn(0);
        }
    }

    fn apply_consumers(&mut self, catalog: &Catalog) {
        // The catalog's own lookup is too slow to repeat for every replica.
        let owners: FxHashMap<_, _> = catalog
            .iter_shards()
            .map(|shard| (ConsumerSpec::Shard(shard.id), shard.owner))
            .collect();
        let may_be_outdated = |replica: &Replica| {
            replica
                .consumer_node
                .is_none_or(|node| owners.get(&replica.spec.consumer) != Some(&node))
        };
        self.replicas.update_matching(may_be_outdated, |replica| {
            replica.consumer_node = catalog.get_consumer_node(replica.spec.consumer);
        });
    }

    /// With `previous`, the cost follows the changes and not the number of replicas.
    fn mark_outdated_timelines(&mut self, catalog: &Catalog, previous: Option<&Catalog>) {
        let node = self.identity.node;
        // The need for ingestion can change with an equal spec, and a start has forgotten it.
        let mut postgres_timelines = Vec::new();
        let timelines = if let Some(previous) = previous {
            let databases = catalog.list_database_changes(previous).into_iter();
            let specs = databases.filter_map(|(timeline, _)| catalog.get_timeline(timeline));
            let own_specs = specs.filter(|spec| spec.membership.contains(node));
            postgres_timelines.extend(own_specs.map(|spec| spec.id));
            let specs = catalog.iter_changed_specs(previous);
            let own_specs = specs.filter(|spec| spec.membership.contains(node));
            let mut reported = catalog.list_settlement_changes(previous);
            reported.retain(|&timeline| {
                let has_end = self.deleted_replicas.contains_key(&timeline);
                if !self.outdated.has_recovery {
                    self.record_missed_timeline(previous, timeline);
                }
                has_end
            });
            own_specs.map(|spec| spec.id).chain(reported).collect()
        } else {
            let specs = catalog
                .iter_node_timelines(node)
                .inspect(|spec| postgres_timelines.extend(spec.is_postgres().then_some(spec.id)));
            let mut timelines = self.hibernating.list_differences(specs);
            timelines.extend(self.replicas.iter_replicas().map(|replica| replica.spec.id));
            timelines
        };
        self.outdated.timelines.extend(timelines.into_iter().rev());
        for timeline in postgres_timelines {
            self.track_ingestion(timeline);
        }
    }

    /// Applies the next part of a large change, once the previous one is durable. The deletions of
    /// many parts would otherwise share one write with the commits.
    pub(crate) fn continue_catalog_change(&mut self) {
        if !self.outdated.timelines.is_empty() && self.context.disk.is_durable(self.outdated.batch)
        {
            // Even a part without effect needs a write, whose end starts the next.
            self.context.save_metadata();
            self.apply_outdated_timelines(MAX_CHANGES_PER_WRITE);
        }
    }

    /// Deletes the replicas that have moved away, and whose segments have matched since.
    pub(crate) fn discard_moved_replicas(&mut self) {
        if self.context.disk.is_durable(self.outdated.batch) {
            for timeline in std::mem::take(&mut self.outdated.moved_timelines) {
                self.apply_timeline(timeline);
            }
        }
    }

    /// Applies the outstanding changes of the timelines that `requests` name.
    pub(crate) fn apply_requested_timelines(&mut self, requests: &[Request]) {
        if !self.outdated.timelines.is_empty() {
            for request in requests {
                // Consumers send it for all timelines of a mass deletion.
                if !matches!(request.body, RequestBody::Unsubscribe(_)) {
                    self.apply_timeline(request.timeline);
                }
            }
        }
    }

    fn apply_outdated_timelines(&mut self, max_count: usize) {
        for _ in 0..max_count {
            let Some(timeline) = self.outdated.timelines.pop() else {
                break;
            };
            self.apply_timeline(timeline);
        }
        self.outdated.batch = self.context.metadata_batch;
        if self.outdated.timelines.is_empty()
            && let Some(catalog) = &self.applied_catalog
        {
            let exclusions = self.context.exclusion.list_applied_exclusions();
            self.context.apply_catalog_nodes(catalog);
            self.outdated.timelines.shrink_to_fit();
            if exclusions != self.context.exclusion.list_applied_exclusions() {
                self.store_applied_exclusions();
            }
        }
    }

    /// Stores the exclusions in one batch with the replicas that may predate them.
    fn store_applied_exclusions(&mut self) {
        let context = &mut self.context;
        let unstored = self
            .replicas
            .iter_replicas()
            .filter(|replica| replica.is_unstored_during_exclusion(context));
        for timeline in Vec::from_iter(unstored.map(|replica| replica.spec.id)) {
            self.replicas
                .update_replica(timeline, |replica| replica.store_replica(context));
        }
        context.save_metadata();
    }

    /// Makes the replica of `timeline` match `applied_catalog`. It is idempotent.
    fn apply_timeline(&mut self, timeline: TimelineId) {
        self.track_ingestion(timeline);
        self.release_deleted_replica(timeline);
        if let (Some(record), Some(catalog)) =
            (self.hibernating.get_record(timeline), &self.applied_catalog)
        {
            if catalog.get_timeline(timeline) == Some(record.unpack_spec()) {
                return;
            }
            self.wake_replica(timeline);
        }
        let (context, Some(catalog)) = (&mut self.context, &self.applied_catalog) else {
            return;
        };
        let spec = catalog
            .get_timeline(timeline)
            .filter(|spec| spec.membership.contains(context.node));
        context
            .observations
            .track_timeline(context.now, timeline, spec.as_ref());
        if let (Some(spec), Some(replica)) = (spec, self.replicas.get_replica(timeline))
            && replica.spec.consumer != spec.consumer
        {
            let node = catalog.get_consumer_node(spec.consumer);
            self.replicas.update_replica(timeline, |replica| {
                replica.change_consumer(context, spec.consumer, node)
            });
        }
        match (spec, self.replicas.get_replica(timeline)) {
            (None, None) => return,
            (None, Some(_)) => {
                let mut may_discard = true;
                if catalog.get_timeline(timeline).is_some() {
                    self.replicas.update_replica(timeline, |replica| {
                        replica.sample_removal(context);
                        may_discard = replica.prepare_removal(context)
                    });
                }
                if !may_discard {
                    self.outdated.moved_timelines.insert(timeline);
                    return;
                }
                let replica = self.replicas.remove_replica(timeline);
                self.discard_replica(replica.expect("the table has the replica"));
                return self.context.save_metadata();
            }
            (Some(spec), Some(replica))
                if replica.spec.membership.version >= spec.membership.version =>
            {
                return;
            }
            (Some(spec), Some(_)) => {
                self.replicas.update_replica(timeline, |replica| {
                    replica.change_membership(context, spec.membership)
                });
            }
            (Some(spec), None) => {
                let consumer_node = catalog.get_consumer_node(spec.consumer);
                return self.create_replica(&spec, consumer_node);
            }
        }
        context.save_metadata();
    }

    fn create_replica(&mut self, spec: &TimelineSpec, consumer_node: Option<NodeId>) {
        let cause = self.outdated.find_unverified_cause();
        if cause.is_none() {
            self.context.commit_samples.sample_creation(spec);
        }
        if cause.is_none() && self.create_idle_replica(spec, self.outdated.is_unverified_start) {
            return;
        }
        self.replicas.insert_replica(|index| {
            let mut replica = Replica::create(&mut self.context, index, spec, cause);
            replica.consumer_node = consumer_node;
            replica
        });
        self.context.save_metadata();
    }
}
