//! What a replica reports, and what it learns from the reports of others.

use walbroker_catalog::ConsumerSpec;
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{ReplicaState, ReplyBody, SessionRole};
use walbroker_core::{Instant, Lsn, NodeId};

use crate::context::Context;
use crate::disk_queue::Output;
use crate::replica::Replica;
use crate::{Action, NodeStatistics, SessionId};

impl Replica {
    pub(crate) fn publish_progress(&self, context: &mut Context) {
        let action = Action::PublishProgress(self.spec.id, self.build_progress());
        self.log.emit_when_durable(context, Output::Action(action));
    }

    /// Replies with the current state once it is durable.
    pub(crate) fn send_state(
        &self,
        context: &mut Context,
        session: SessionId,
        build_reply: impl FnOnce(Box<ReplicaState>) -> ReplyBody,
    ) {
        let state = self.build_state(context);
        self.log.emit_when_durable(
            context,
            Output::Reply(session, self.spec.id, build_reply(Box::new(state))),
        );
    }

    pub(crate) fn has_writer(&self, context: &Context) -> bool {
        let session = self
            .writer_session
            .and_then(|id| context.sessions.get_session(id));
        session.is_some_and(|session| matches!(session.role, SessionRole::Client { .. }))
    }

    pub(crate) fn build_state(&self, context: &Context) -> ReplicaState {
        let partial_range = self.log.get_partial_range();
        ReplicaState {
            progress: self.build_progress(),
            membership_version: self.spec.membership.version,
            history: self.acceptor.history.clone(),
            promise: self.acceptor.promise,
            writer_promise: self.acceptor.writer_promise,
            opened_term: self.acceptor.opened_term,
            witnessed_lsn: self.observed_commit.lsn,
            stream_epoch: self.streams.get_epoch(),
            external_consumer: match self.spec.consumer {
                ConsumerSpec::External(node) => Some(node),
                ConsumerSpec::Shard(_) => None,
            },
            catalog_version: matches!(self.spec.consumer, ConsumerSpec::External(_))
                .then_some(context.catalog_version.0),
            has_writer: context
                .is_ingested(&self.spec)
                .or(Some(self.has_writer(context))),
            is_streaming: self.streams.is_leased(),
            is_writer_active: self.get_writer_absence(context).is_none(),
            alarm: self.alarm,
            is_empty_after_loss: self.is_empty_after_loss(),
            partial_start_lsn: partial_range.start,
            partial_end_lsn: partial_range.end,
            stored_lsn: Default::default(),
            archived_lsn: self.archive.archived_lsn,
            exclusion: context.find_exclusion(&self.spec.membership),
            takeover: self.get_extended_state_transfer(context),
            grant_remaining_millis: self
                .uploader
                .get_grant_millis(context.now)
                .filter(|_| self.is_verified()),
        }
    }

    /// Handles a peer's answer to `GetState`.
    pub(crate) fn handle_peer_state(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        state: &ReplicaState,
    ) {
        if self.spec.membership.contains(peer) {
            self.peer_promised_term = self.peer_promised_term.max(state.promise.term);
            self.evaluate_writer_promise(context, state);
            self.copy_unmatched_promises(context, state);
            self.learn_peer_progress(context, &state.progress);
            self.learn_proven_commit(context, peer, state);
        }
    }

    /// Returns whether a peer's `progress` raises no position of a verified replica. It has no branch,
    /// so that the cache misses of a batch overlap.
    #[inline]
    pub(crate) fn covers_progress(&self, progress: &Progress) -> bool {
        (progress.term <= self.observed_commit.term)
            & (progress.commit_lsn <= self.acceptor.commit_lsn.min(self.observed_commit.lsn))
            & (progress.lease.epoch <= self.uploader.get_promise().epoch)
            & (progress.page_durable_lsn <= self.page_durable_lsn)
            & (progress.uploaded_lsn <= self.uploader.get_uploaded_lsn())
    }

    /// Merges a peer's report, which does not name the consumer of its `page_durable_lsn`. If that
    /// may be an earlier one, the peers' states supply the value instead.
    pub(crate) fn learn_peer_report(&mut self, context: &mut Context, mut progress: Progress) {
        // A cached catalog can be older than the disk.
        let catalog = &context.holds.catalog;
        let may_have_changed = || {
            catalog.get_version() < context.catalog_version
                || catalog.get_consumer_version(self.spec.id).is_some()
        };
        if matches!(self.spec.consumer, ConsumerSpec::External(_))
            && progress.page_durable_lsn > self.page_durable_lsn
            && may_have_changed()
        {
            progress.page_durable_lsn = self.page_durable_lsn;
            context.request_peer_states(&self.spec);
        }
        self.learn_peer_progress(context, &progress);
    }

    /// Merges a peer's progress. Every merge is by maximum, so its age does not matter.
    pub(crate) fn learn_peer_progress(&mut self, context: &mut Context, progress: &Progress) {
        self.learn_commit(progress.term, progress.commit_lsn);
        self.update_uploader(|uploader, view| uploader.learn_lease(context, view, progress.lease));
        self.raise_durable_lsn(context, progress.page_durable_lsn);
        self.learn_uploaded(context, progress.uploaded_lsn);
        self.serve_committed(context);
    }

    pub(crate) fn learn_consumer_progress(&mut self, context: &mut Context, progress: &Progress) {
        self.raise_durable_lsn(context, progress.page_durable_lsn);
        context
            .observations
            .record_consumer_report(context.now, self.spec.id);
        // An external consumer may have obtained its data elsewhere, such as from a base backup.
        if matches!(self.spec.consumer, ConsumerSpec::Shard(_)) {
            let applied_lsn = progress.commit_lsn.max(progress.page_durable_lsn);
            self.observed_commit.lsn = self.observed_commit.lsn.max(applied_lsn);
            self.consumer_applied_lsn = applied_lsn;
        }
        self.trim_log(context);
    }

    pub(crate) fn raise_durable_lsn(&mut self, context: &mut Context, lsn: Lsn) {
        if lsn > self.page_durable_lsn {
            let byte_count = lsn - std::mem::replace(&mut self.page_durable_lsn, lsn);
            if let Some(node) = self.consumer_node {
                context.admission.record_checkpoint(node, byte_count);
            }
        }
    }

    pub(crate) fn add_statistics(&self, now: Instant, statistics: &mut NodeStatistics) {
        statistics.load.unverified_count += u32::from(!self.is_verified());
        statistics.load.alarm_count += u32::from(self.alarm.is_some());
        statistics.lagging_count += u32::from(
            self.is_verified()
                && self.catch_up.is_some()
                && self.acceptor.end_lsn < self.get_announced_commit_lsn(),
        );

        statistics.uncommitted_bytes += self.acceptor.end_lsn - self.acceptor.commit_lsn;
        statistics.max_upload_wait = statistics
            .max_upload_wait
            .max(self.uploader.get_upload_wait(now));
    }

    pub(crate) fn build_progress(&self) -> Progress {
        Progress {
            flush_lsn: self.acceptor.end_lsn,
            commit_lsn: self.acceptor.commit_lsn,
            uploaded_lsn: self.uploader.get_uploaded_lsn(),
            page_durable_lsn: self.page_durable_lsn,
            start_lsn: self.get_trimmed_lsn(),
            term: self.acceptor.history.get_term(),
            lease: self.uploader.get_promise(),
            is_verified: self.is_verified(),
        }
    }
}
