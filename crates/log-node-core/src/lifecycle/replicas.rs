//! Creation, recovery, membership change and deletion of a replica.

use std::ops::Range;

use bytes::Bytes;
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::progress::CommitBounds;
use walbroker_core::protocol::{Alarm, Refusal};
use walbroker_core::rules::{PeerStateTransfer, Reconciliation, UnverifiedCause};
use walbroker_core::{FormatLevel, Lsn, Membership, NodeId, StreamEpoch};

use super::hibernating_replica::Activity;
use super::metadata::{ReplicaMetadata, encode_metadata};
use crate::Action;
use crate::archive::comparison::SegmentComparisons;
use crate::archive::partial::ArchiveState;
use crate::archive::uploader::Uploader;
use crate::context::Context;
use crate::disk_queue::Output;
use crate::log::Log;
use crate::replica::{ObservedCommit, Replica};
use crate::replica_table::ReplicaIndex;
use crate::streaming::streams::Streams;

impl Replica {
    /// Creates the replica of a timeline that the disk does not hold.
    pub(crate) fn create(
        context: &mut Context,
        index: ReplicaIndex,
        spec: &TimelineSpec,
        unverified_cause: Option<UnverifiedCause>,
    ) -> Self {
        let metadata = ReplicaMetadata::new(context.format_level, spec);
        let mut replica = Self::restore(context, index, metadata, None);
        replica.activity = Activity::Woken(context.now);
        if spec.membership.replacement.is_some() {
            replica.change_membership(context, spec.membership);
        }
        if let Some(cause) = unverified_cause {
            replica.mark_unverified(context, cause);
        }
        replica.inherit_exclusion(context);
        replica
    }

    /// Builds a replica whose disk holds the log bytes of `stored_range`, and counts and registers it.
    pub(super) fn restore(
        context: &mut Context,
        index: ReplicaIndex,
        metadata: ReplicaMetadata,
        stored_range: Option<Range<Lsn>>,
    ) -> Self {
        let replica = Self::from_metadata(context, index, metadata, stored_range);
        context.replica_count += 1;
        context
            .exclusion
            .count_shared_timeline(&replica.spec.membership, 1);
        context.connect_members(&replica.spec.membership);
        replica.register_timeline(context);
        replica
    }

    /// The result holds nothing of the node, so it may be dropped.
    pub(super) fn from_metadata(
        context: &mut Context,
        index: ReplicaIndex,
        metadata: ReplicaMetadata,
        stored_range: Option<Range<Lsn>>,
    ) -> Self {
        let retained_lsn = stored_range
            .as_ref()
            .map(|range| metadata.get_retained_lsn(range.start));
        let ReplicaMetadata {
            spec,
            mut acceptor,
            extents,
            kept_prefix,
            ..
        } = metadata;
        let log = Log::new(
            context,
            index,
            &spec,
            stored_range,
            retained_lsn,
            extents,
            kept_prefix,
        );
        let archived_lsn = metadata.archived_lsn.max(match log.get_extents() {
            [] => log.get_start_lsn(),
            _ => log.get_retained_lsn(),
        });
        let comparisons = SegmentComparisons::new(spec.segment_size, &log);
        acceptor.end_lsn = log.get_flush_lsn();
        // A damaged disk can hold fewer bytes than were committed.
        acceptor.commit_lsn = acceptor
            .commit_lsn
            .clamp(log.get_start_lsn(), acceptor.end_lsn);
        // Version 0.5.0 observed a writer's claim before it believed it. Peers repeat a true one.
        let is_claim = metadata.may_have_writer_claim && metadata.witnessed_lsn <= acceptor.end_lsn;
        let witnessed_lsn = if is_claim {
            acceptor.commit_lsn
        } else {
            metadata.witnessed_lsn
        };
        Self {
            spec,
            consumer_node: None,
            reconciliation: metadata
                .unverified_cause
                .map(|cause| Box::new(Reconciliation::new(cause, context.node, spec.membership))),
            state_transfer: metadata
                .state_transfer
                .map(|completed| Box::new(PeerStateTransfer::new(Some(completed)))),
            alarm: None,
            archive: ArchiveState::new(context.now, archived_lsn, comparisons.store_compared_lsn),
            comparisons,
            withheld_range: metadata.withheld_range.map(Box::new),
            log,
            page_durable_lsn: metadata.page_durable_lsn,
            consumer_applied_lsn: metadata.page_durable_lsn,
            observed_commit: ObservedCommit {
                term: acceptor.history.get_term(),
                lsn: witnessed_lsn,
            },
            saved_commit_lsn: acceptor.commit_lsn,
            sampled_bounds: CommitBounds {
                commit_lsn: acceptor.commit_lsn,
                end_lsn: metadata
                    .unverified_cause
                    .map_or(acceptor.end_lsn, |_| CommitBounds::UNKNOWN_END),
            },
            is_save_scheduled: false,
            catch_up_target: ObservedCommit::default(),
            needs_maintenance: true,
            is_trim_held: false,
            activity: Activity::Client(context.now),
            acceptor,
            elected_session: None,
            writer_session: None,
            reserved_bytes: 0,
            charged_gap_bytes: 0,
            last_writer_time: context.now,
            peer_promised_term: Default::default(),
            gap: None,
            held_appends: None,
            catch_up: None,
            relayed_trim_lsn: Lsn::default(),
            streams: Streams::new(context.now, metadata.stream_claim),
            uploader: Uploader::new(context, metadata.uploaded_lsn, metadata.lease),
        }
    }

    fn register_timeline(&self, context: &mut Context) {
        let spec = &self.spec;
        let action = Action::RegisterTimeline(spec.id, spec.tenant, spec.consumer, spec.start_lsn);
        self.log.emit_when_durable(context, Output::Action(action));
    }

    pub(crate) fn encode_metadata(&self, format_level: FormatLevel) -> Bytes {
        encode_metadata(&self.build_metadata(format_level))
    }

    pub(super) fn build_metadata(&self, format_level: FormatLevel) -> ReplicaMetadata {
        ReplicaMetadata {
            format_level,
            spec: self.spec,
            acceptor: self.acceptor.clone(),
            lease: self.uploader.get_promise(),
            unverified_cause: self
                .reconciliation
                .as_ref()
                .map(|reconciliation| reconciliation.cause),
            uploaded_lsn: self.uploader.get_uploaded_lsn(),
            page_durable_lsn: self.page_durable_lsn,
            witnessed_lsn: self.observed_commit.lsn,
            stream_claim: self.streams.get_epoch().claim,
            extents: self.log.get_extents().to_vec(),
            state_transfer: self.get_completed_state_transfer(),
            may_have_writer_claim: false,
            withheld_range: self.get_withheld_range(),
            hibernation_generation: None,
            archived_lsn: self.archive.archived_lsn,
            offloaded_range: Some(self.log.get_offloaded_range()).filter(|range| !range.is_empty()),
            kept_prefix: self.log.get_kept_prefix().cloned(),
        }
    }

    /// Stores the positions that a restart would otherwise have to learn again.
    pub(crate) fn save_positions(&mut self, context: &mut Context) {
        if self.log.is_stored() {
            self.log.save_metadata(context);
        }
    }

    /// Marks the replica unverified, because the disk may be old.
    pub(super) fn mark_unverified(&mut self, context: &mut Context, cause: UnverifiedCause) {
        let cause = Reconciliation::select_boot_cause(self.reconciliation.as_deref(), cause);
        self.start_reconciliation(context, cause);
    }

    pub(super) fn change_membership(&mut self, context: &mut Context, membership: Membership) {
        context
            .exclusion
            .count_shared_timeline(&self.spec.membership, -1);
        context.exclusion.count_shared_timeline(&membership, 1);
        self.spec.membership = membership;
        self.schedule_sweep_after_move(context);
        self.request_maintenance();
        self.log.save_metadata(context);
        context.connect_members(&membership);
        self.detach_writer(context);
        self.uploader.cancel_lease_round();
        let is_joining = membership
            .replacement
            .is_some_and(|replacement| replacement.joining == context.node);
        let cause = self
            .reconciliation
            .as_ref()
            .map(|reconciliation| reconciliation.cause);
        if let Some(cause) = cause.or(is_joining.then_some(UnverifiedCause::Joining)) {
            self.start_reconciliation(context, cause);
            if let Some(catch_up) = &mut self.catch_up
                && is_joining
                && cause == UnverifiedCause::Joining
            {
                catch_up.reset_peer_grants(Some(context.now));
            }
        }
    }

    /// Ends the previous consumer's stream as a higher claim would. Its later requests are unauthorized.
    pub(super) fn change_consumer(
        &mut self,
        context: &mut Context,
        consumer: ConsumerSpec,
        node: Option<NodeId>,
    ) {
        (self.spec.consumer, self.consumer_node) = (consumer, node);
        let claim = self.streams.get_epoch().claim.saturating_add(1);
        let refusal = Refusal::StaleEpoch(StreamEpoch { claim, counter: 0 });
        self.streams.end_streams(context, self.spec.id, &refusal);
        // Until now, the previous consumer could raise the claim above that of the new one.
        self.streams = Streams::new(context.now, 0);
        self.reset_durable_lsn(context);
        context.save_metadata();
        self.register_timeline(context);
        self.request_maintenance();
        self.trim_log(context);
    }

    /// Forgets a durable LSN that may be an earlier consumer's, up to which log would expire.
    pub(super) fn reset_durable_lsn(&mut self, context: &mut Context) {
        self.page_durable_lsn = self.spec.start_lsn;
        self.save_positions(context);
    }

    /// Releases everything that the replica holds.
    pub(super) fn delete_replica(mut self, context: &mut Context) {
        self.log.delete_log(context);
        self.release_resources(context, &Refusal::UnknownTimeline);
    }

    /// Releases what the replica holds outside the disk, and ends its streams with `refusal`.
    pub(super) fn release_resources(&mut self, context: &mut Context, refusal: &Refusal) {
        let timeline = self.spec.id;
        self.streams.end_streams(context, timeline, refusal);
        self.detach_writer(context);
        context.replica_count -= 1;
        context
            .exclusion
            .count_shared_timeline(&self.spec.membership, -1);
        self.stop_catch_up(context);

        self.log.emit_when_durable(
            context,
            Output::Action(Action::UnregisterTimeline(timeline)),
        );
    }

    /// Makes the next election start a repair epoch above that of this log, if the log is lost.
    pub(crate) fn promise_repair_epoch(&mut self, context: &mut Context, end_lsn: Lsn) {
        // A restart clears the alarm until the peers have answered.
        let has_lost_commit = self.observed_commit.lsn > end_lsn.max(self.acceptor.commit_lsn);
        let elected_term = (self.acceptor.history.get_term()).max(self.acceptor.opened_term);
        if (has_lost_commit || self.alarm == Some(Alarm::LogLost))
            && let Some(repair_epoch) = elected_term.find_repair_epoch()
        {
            let term = walbroker_core::Term::from_repair_epoch(repair_epoch + 1);
            self.update_acceptor(context, |acceptor| {
                acceptor.raise_promises(term, acceptor.writer_promise)
            });
        }
    }

    /// Forgets that anything above `end_lsn` and this replica's own commits was observed.
    pub(crate) fn reset_observed_commit(&mut self, context: &mut Context, end_lsn: Lsn) {
        let has_alarm = self.alarm == Some(Alarm::LogLost);
        if has_alarm {
            // As after a crash, the commit is learned again, now from a log that may have replaced these bytes.
            self.acceptor.commit_lsn = self.log.get_start_lsn();
            self.saved_commit_lsn = self.acceptor.commit_lsn;
            self.restart_comparisons(context);
        }
        self.observed_commit.lsn = self
            .observed_commit
            .lsn
            .min(end_lsn.max(self.acceptor.commit_lsn));
        self.catch_up_target.lsn = self.catch_up_target.lsn.min(self.observed_commit.lsn);
        self.detach_writer(context);
        self.clear_alarm(Alarm::LogLost);
        self.log.save_metadata(context);
        if end_lsn <= self.spec.start_lsn {
            self.accept_empty_log(context);
        }
        // A repeated repair must not discard the answers faster than they arrive.
        let answers = self.reconciliation.as_ref();
        if has_alarm
            || answers
                .is_some_and(|answers| answers.get_observed_commit_lsn() > self.observed_commit.lsn)
        {
            self.restart_reconciliation(context);
        }
    }

    /// Treats a damaged disk as intact, if it waits for a member whose disk is declared lost.
    pub(crate) fn treat_damaged_disk_as_rebooted(&mut self, context: &mut Context) {
        let mut peers = self.spec.membership.iter_peers(context.node);
        if self.reconciliation.as_ref().is_some_and(|reconciliation| {
            matches!(
                reconciliation.cause,
                UnverifiedCause::DiskUnverified | UnverifiedCause::Torn
            )
        }) && peers.any(|peer| context.is_peer_lost(peer))
        {
            self.start_reconciliation(context, UnverifiedCause::Rebooted);
        }
    }

    /// Discards the peers' answers, which is as safe as a restart of the process.
    pub(crate) fn restart_reconciliation(&mut self, context: &mut Context) {
        if let Some(reconciliation) = &self.reconciliation {
            self.start_reconciliation(context, reconciliation.cause);
        }
    }

    pub(crate) fn start_reconciliation(&mut self, context: &mut Context, cause: UnverifiedCause) {
        self.reconciliation = Some(Box::new(Reconciliation::new(
            cause,
            context.node,
            self.spec.membership,
        )));
        self.sampled_bounds.end_lsn = CommitBounds::UNKNOWN_END;
        self.log.save_metadata(context);
        self.streams
            .end_streams(context, self.spec.id, &Refusal::Unverified);
        self.request_catch_up(context);
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.reset_peer_grants(None);
        }
    }
}
