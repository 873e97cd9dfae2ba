//! The node's hibernating replicas, by group.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use walbroker_catalog::ConsumerSpec;
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{KeyRange, ReplicaState};
use walbroker_core::rules::{Digest, Exclusion, ReplicaGroup, UnverifiedCause};
use walbroker_core::{Instant, Lsn, NodeId, StreamEpoch, TimelineId};
use walbroker_health::GroupSummary;

use super::comparison::PeerComparison;
use super::digest_map::DigestMap;
use crate::context::Context;
use crate::lifecycle::metadata::{GroupMetadata, ReplicaMetadata, decode_metadata};

/// The members of a group, in ascending order.
pub(super) type GroupKey = [NodeId; 3];

/// A hibernating replica.
#[derive(Debug)]
pub(crate) struct Record {
    pub(crate) metadata: Bytes,
    pub(crate) stored_range: Range<Lsn>,
    /// A wake-up must not count as a writer's activity, which postpones a peer's tail recovery.
    pub(crate) last_writer_time: Instant,
}

impl Record {
    pub(crate) fn decode_metadata(&self) -> ReplicaMetadata {
        decode_metadata(&self.metadata).expect("a record has valid metadata")
    }

    pub(super) fn get_retained_bytes(&self) -> u64 {
        self.stored_range.end - self.stored_range.start
    }

    /// Returns the part of the replica's state that outlasts a restart.
    fn build_state(&self, metadata: &ReplicaMetadata) -> ReplicaState {
        let (spec, acceptor) = (&metadata.spec, &metadata.acceptor);
        ReplicaState {
            progress: Progress {
                flush_lsn: self.stored_range.end,
                commit_lsn: acceptor.commit_lsn,
                uploaded_lsn: metadata.uploaded_lsn,
                page_durable_lsn: metadata.page_durable_lsn,
                start_lsn: spec.segment_size.round_down(self.stored_range.start),
                term: acceptor.history.get_term(),
                lease: metadata.lease,
                is_verified: true,
            },
            membership_version: spec.membership.version,
            history: acceptor.history.clone(),
            promise: acceptor.promise,
            writer_promise: acceptor.writer_promise,
            opened_term: acceptor.opened_term,
            witnessed_lsn: metadata.witnessed_lsn,
            stream_epoch: StreamEpoch {
                claim: metadata.stream_claim,
                counter: 0,
            },
            external_consumer: match spec.consumer {
                ConsumerSpec::External(node) => Some(node),
                ConsumerSpec::Shard(_) => None,
            },
            ..ReplicaState::default()
        }
    }
}

#[derive(Debug)]
pub(super) struct Group {
    pub(super) status: ReplicaGroup,
    pub(super) records: DigestMap<Record>,
    pub(super) comparisons: [PeerComparison; 2],
}

impl Group {
    /// Returns `None` for the status that a group without stored metadata has.
    pub(super) fn to_metadata(&self) -> Option<GroupMetadata> {
        let (unverified_cause, state_transfer) = (
            self.status.get_unverified_cause(),
            self.status.get_state_transfer(),
        );
        (unverified_cause.is_some() || state_transfer.is_some()).then_some(GroupMetadata {
            members: self.status.get_membership().members,
            unverified_cause,
            state_transfer,
        })
    }

    /// Applies `update`, and stores the status in the open batch if that has changed it.
    pub(super) fn update_status(
        &mut self,
        context: &mut Context,
        update: impl FnOnce(&mut ReplicaGroup, &Context),
    ) {
        let previous = self.to_metadata();
        update(&mut self.status, context);
        if self.to_metadata() != previous {
            context.save_metadata();
        }
    }

    fn find_replica_cause(
        &self,
        context: &Context,
        metadata: &ReplicaMetadata,
    ) -> Option<UnverifiedCause> {
        let joined_generation = metadata.hibernation_generation.unwrap_or_default();
        self.status
            .find_replica_cause(joined_generation, context.incarnation.generation)
    }
}

/// A group exists while it has a record.
#[derive(Debug, Default)]
pub(crate) struct HibernationTable {
    keys: FxHashMap<TimelineId, GroupKey>,
    pub(super) groups: BTreeMap<GroupKey, Group>,
    retained_bytes: u64,
}

impl HibernationTable {
    pub(crate) fn get_count(&self) -> usize {
        self.keys.len()
    }

    /// Returns the log bytes of all records on the disk.
    pub(crate) fn get_retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    /// Counts the replicas of unverified groups, although some may have been verified by themselves.
    pub(crate) fn count_unverified(&self) -> usize {
        self.groups
            .values()
            .filter(|group| group.status.get_unverified_cause().is_some())
            .map(|group| group.records.get_count())
            .sum()
    }

    pub(crate) fn get_record(&self, timeline: TimelineId) -> Option<&Record> {
        self.groups[self.keys.get(&timeline)?]
            .records
            .get_record(timeline)
    }

    pub(crate) fn iter_records(&self) -> impl Iterator<Item = (TimelineId, &Record)> {
        self.groups
            .values()
            .flat_map(|group| group.records.iter_range(KeyRange::default()))
            .map(|(timeline, _, record)| (timeline, record))
    }

    /// Returns the progress that the replica would report if it woke.
    pub(crate) fn find_progress(
        &self,
        context: &Context,
        timeline: TimelineId,
    ) -> Option<Progress> {
        let group = &self.groups[self.keys.get(&timeline)?];
        let record = group.records.get_record(timeline)?;
        let metadata = record.decode_metadata();
        Some(Progress {
            is_verified: group.find_replica_cause(context, &metadata).is_none(),
            ..record.build_state(&metadata).progress
        })
    }

    pub(crate) fn list_group_summaries(&self) -> Vec<GroupSummary> {
        let summarize_group = |(&members, group): (&GroupKey, &Group)| {
            Some(GroupSummary {
                members,
                count: group.records.get_count() as u64,
                is_verified: group.status.get_unverified_cause().is_none(),
                sample: group.records.iter_range(KeyRange::default()).next()?.0,
            })
        };
        self.groups.iter().filter_map(summarize_group).collect()
    }

    pub(crate) fn list_group_metadata(&self) -> Vec<GroupMetadata> {
        self.groups
            .values()
            .filter_map(Group::to_metadata)
            .collect()
    }

    /// Adds a verified replica, whose `record` the open batch stores.
    pub(super) fn add_replica(
        &mut self,
        context: &mut Context,
        metadata: &ReplicaMetadata,
        record: Record,
    ) {
        let state_transfer = metadata.state_transfer;
        let group = self.insert_record(context, metadata, record, state_transfer);
        if group.records.get_count() == 1 && state_transfer.is_some() {
            context.save_metadata();
        }
        group.update_status(context, |status, _| status.add_replica(state_transfer));
    }

    /// Adds a replica that the disk holds as hibernating. [`Self::restore_groups`] follows.
    pub(crate) fn restore_replica(
        &mut self,
        context: &mut Context,
        metadata: &ReplicaMetadata,
        record: Record,
    ) {
        self.insert_record(context, metadata, record, None);
    }

    pub(crate) fn restore_groups(&mut self, context: &Context, stored_groups: &[GroupMetadata]) {
        for stored in stored_groups {
            if let Some(group) = self.groups.get_mut(&stored.members) {
                group.status =
                    ReplicaGroup::new(context.node, stored.members, stored.state_transfer);
                if let Some(cause) = stored.unverified_cause {
                    group.status.mark_unverified(cause);
                }
            }
        }
    }

    pub(crate) fn mark_unverified(&mut self, context: &mut Context, cause: UnverifiedCause) {
        for group in self.groups.values_mut() {
            group.update_status(context, |status, _| status.mark_unverified(cause));
        }
    }

    /// Returns the replica's metadata with the status of its group, and its record.
    pub(super) fn remove_replica(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
    ) -> Option<(ReplicaMetadata, Record)> {
        let key = self.keys.remove(&timeline)?;
        let group = self.groups.get_mut(&key)?;
        let record = group.records.remove_record(timeline)?;
        self.retained_bytes -= record.get_retained_bytes();
        let mut metadata = record.decode_metadata();
        metadata.unverified_cause = group.find_replica_cause(context, &metadata);
        metadata.state_transfer = group
            .status
            .get_state_transfer()
            .or(metadata.state_transfer);
        if group.records.get_count() == 0 {
            if group.to_metadata().is_some() {
                context.save_metadata();
            }
            let membership = group.status.get_membership();
            context.exclusion.count_shared_timeline(membership, -1);
            self.groups.remove(&key);
        }
        Some((metadata, record))
    }

    /// Creates a missing group with `state_transfer`.
    fn insert_record(
        &mut self,
        context: &mut Context,
        metadata: &ReplicaMetadata,
        record: Record,
        state_transfer: Option<Exclusion>,
    ) -> &mut Group {
        let (timeline, mut key) = (metadata.spec.id, metadata.spec.membership.members);
        key.sort_unstable();
        self.keys.insert(timeline, key);
        self.retained_bytes += record.get_retained_bytes();
        let group = self.groups.entry(key).or_insert_with(|| {
            let status = ReplicaGroup::new(context.node, key, state_transfer);
            let membership = status.get_membership();
            context.exclusion.count_shared_timeline(membership, 1);
            context.connect_members(membership);
            Group {
                comparisons: PeerComparison::for_peers(context, key),
                status,
                records: DigestMap::default(),
            }
        });
        let digest = Digest::compute(timeline, &record.build_state(metadata));
        group.records.insert_record(timeline, digest, record);
        group
    }
}
