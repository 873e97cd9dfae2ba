//! Idle replicas, which cost no stream, report or broker entry, and no message in a failure.
//!
//! A hibernating replica is only its stored metadata, and wakes as it would restart. That is the
//! node's own choice of representation, and needs no agreement with its peers. The batch that stores
//! a group's status has, or follows, the write of every replica that has joined or left that group.

mod archival;
mod comparison;
mod creation;
mod digest_tree;
mod notices;
mod record;
mod record_map;
mod table;

use walbroker_core::TimelineId;
use walbroker_core::coverage::mark_branch;
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{ReplyBody, RequestBody, SessionRole};
use walbroker_core::storage::WriteOperation;

pub(crate) use self::notices::ShardWatches;
pub(crate) use self::record::IdleReplica;
pub(crate) use self::table::{HibernationTable, StoredTable, TableBuilder};
use super::catalog::MAX_CHANGES_PER_TICK;
use super::metadata::encode_metadata;
use crate::authorization::is_visible;
use crate::replica::Replica;
use crate::replica_table::{ReplicaIndex, Slice};
use crate::{LogNode, SessionId};

impl LogNode {
    /// Returns the progress of the replica of `timeline` if it hibernates, and so publishes none.
    pub fn find_hibernating_progress(&self, timeline: TimelineId) -> Option<Progress> {
        let replica = self.hibernating.find_replica(&self.context, timeline)?;
        Some(replica.build_progress())
    }

    /// Writes the metadata of `timelines` again, which the disk has lost. It wakes no replica.
    pub fn rewrite_metadata(&mut self, timelines: &[TimelineId]) {
        for &timeline in timelines {
            if let Some(record) = self.hibernating.get_record(timeline) {
                let metadata = encode_metadata(&record.unpack().metadata);
                let operations = &mut self.context.disk.open_batch.operations;
                operations.push(WriteOperation::SetMetadata { timeline, metadata });
            } else {
                self.update_replica(timeline, Replica::save_positions);
            }
        }
    }

    /// Lets the idle replicas of `slice` hibernate.
    pub(crate) fn maintain_hibernation(&mut self, slice: Slice) {
        self.start_group_comparisons();
        let Some(delay) = self.context.get_hibernation_delay() else {
            return;
        };
        let idle_replicas = self.replicas.iter_quiescent(slice).filter(|replica| {
            replica.is_idle(self.context.now, delay)
                && (replica.has_held_segment(&self.context) || self.may_join_group(replica))
        });
        let entries =
            idle_replicas.map(|replica| (replica.spec.id, replica.has_held_segment(&self.context)));
        for (timeline, has_held_segment) in Vec::from_iter(entries.take(MAX_CHANGES_PER_TICK)) {
            // Every database with a backup has a hold, which must not keep it awake.
            if has_held_segment {
                self.update_replica(timeline, Replica::trim_past_holds);
            } else {
                self.hibernate_replica(timeline);
            }
        }
    }

    /// A group forgets a state transfer that a joining replica lacks.
    fn may_join_group(&self, replica: &Replica) -> bool {
        let (context, membership) = (&self.context, &replica.spec.membership);
        let is_completed = |required| {
            (replica.get_completed_state_transfer()).is_some_and(|own| own.has_same_epoch(required))
        };
        replica.may_hibernate(context)
            && (self
                .hibernating
                .find_irreplaceable_state_transfer(context, membership))
            .is_none_or(is_completed)
    }

    /// Wakes the replica that `body` is for, and returns whether the request still needs handling.
    pub(crate) fn wake_for_request(
        &mut self,
        session: SessionId,
        role: SessionRole,
        timeline: TimelineId,
        body: &RequestBody,
    ) -> bool {
        let Some(record) = self.hibernating.get_record(timeline) else {
            return true;
        };
        if !is_visible(&record.unpack_spec(), role) {
            return true;
        }
        if let RequestBody::Unsubscribe(epoch) = *body {
            self.context
                .update_parked_streams(timeline, |streams, context| {
                    streams.close_stream(context, timeline, session, epoch)
                });
            return false;
        }
        // A hibernating replica has trimmed all its segments.
        if matches!(body, RequestBody::Trimmed(_) | RequestBody::Durable(_)) {
            return false;
        }
        if matches!(body, RequestBody::GetState) && self.send_idle_state(session, role, timeline) {
            return false;
        }
        self.wake_replica(timeline);
        true
    }

    /// Answers for a verified record, and returns whether it did. A scan of all timelines would
    /// otherwise wake each, and make every comparison differ.
    fn send_idle_state(
        &mut self,
        session: SessionId,
        role: SessionRole,
        timeline: TimelineId,
    ) -> bool {
        let context = &mut self.context;
        let Some(idle) = self.hibernating.find_replica(context, timeline) else {
            return false;
        };
        let is_permitted = match role {
            SessionRole::Peer { .. } => true,
            SessionRole::Client { .. } => context
                .require_admission(&idle.metadata.spec.membership)
                .is_ok(),
            SessionRole::Consumer { .. } => false,
        };
        if !is_permitted
            || idle.metadata.unverified_cause.is_some()
            || context.parked_streams.contains_key(&timeline)
        {
            return false;
        }
        mark_branch("idle_state_sent", true);
        let mut replica = Replica::from_metadata(
            context,
            ReplicaIndex::NONE,
            idle.metadata,
            Some(idle.stored_range),
        );
        replica.last_writer_time = idle.last_writer_time;
        replica.send_state(context, session, ReplyBody::State);
        true
    }

    /// Does nothing unless the replica of `timeline` hibernates.
    pub(crate) fn wake_replica(&mut self, timeline: TimelineId) {
        let context = &mut self.context;
        let Some(idle) = self.hibernating.remove_replica(context, timeline) else {
            return;
        };
        mark_branch("replica_woke", true);
        mark_branch(
            "unverified_replica_woke",
            idle.metadata.unverified_cause.is_some(),
        );
        let catalog = self.applied_catalog.as_ref();
        self.replicas.insert_replica(|index| {
            let mut replica = Replica::wake(context, index, idle);
            replica.consumer_node =
                catalog.and_then(|catalog| catalog.get_consumer_node(replica.spec.consumer));
            replica
        });
    }

    /// Wakes up to `max_count` replicas. It visits every record until it has found them.
    pub(super) fn wake_matching(
        &mut self,
        max_count: usize,
        predicate: impl Fn(&IdleReplica) -> bool,
    ) {
        let records = self.hibernating.iter_records();
        let matches = records.filter(|record| predicate(&record.unpack()));
        for timeline in Vec::from_iter(matches.map(|record| record.timeline).take(max_count)) {
            self.wake_replica(timeline);
        }
    }

    fn hibernate_replica(&mut self, timeline: TimelineId) {
        let context = &mut self.context;
        // A replica that was never written exists only in the catalog, and hibernates once it is stored.
        let is_stored = self
            .replicas
            .update_replica(timeline, |replica| replica.ensure_stored(context));
        if is_stored != Some(true) {
            return;
        }
        let Some(replica) = self.replicas.remove_replica(timeline) else {
            return;
        };
        mark_branch("replica_hibernated", true);
        let idle = replica.hibernate(context);
        self.store_idle_replica(&idle);
    }

    fn store_idle_replica(&mut self, replica: &IdleReplica) {
        let operation = WriteOperation::SetMetadata {
            timeline: replica.metadata.spec.id,
            metadata: encode_metadata(&replica.metadata),
        };
        self.context.disk.open_batch.operations.push(operation);
        self.hibernating.add_replica(&mut self.context, replica);
    }
}
