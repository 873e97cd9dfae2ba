//! Which bytes of the log the replica's streams may send.

use bytes::Bytes;
use rustc_hash::FxHashSet;
use walbroker_catalog::ConsumerSpec;
use walbroker_core::flow::MemoryOwner;
use walbroker_core::protocol::{Refusal, ReplicaState, SessionRole, Subscribe};
use walbroker_core::{Lsn, StreamEpoch};

use super::read_queue::ReadPurpose;
use super::streams::{StreamHeader, StreamKind, StreamRange};
use crate::SessionId;
use crate::context::Context;
use crate::replica::Replica;

impl Replica {
    /// Returns whether a subscription with `epoch` is a follower's.
    pub(crate) fn is_follower_epoch(&self, epoch: StreamEpoch) -> bool {
        epoch.claim == StreamEpoch::FOLLOWER_CLAIM
            && matches!(self.spec.consumer, ConsumerSpec::Shard(_))
    }

    pub(crate) fn handle_subscribe(
        &mut self,
        context: &mut Context,
        session: SessionId,
        subscribe: Subscribe,
    ) -> Result<(), Refusal> {
        self.require_verified()?;
        // A read-only stream skips the bytes that are not in memory.
        if !subscribe.is_read_only || subscribe.lsn < self.spec.start_lsn {
            self.check_unexpired(context, subscribe.lsn)?;
        }
        if subscribe.consumer_version > context.catalog_version.0 {
            context.needs_catalog = true;
            return Err(Refusal::Unavailable(format!(
                "its catalog lacks version {}, which has changed the timeline's consumer",
                subscribe.consumer_version
            )));
        }
        let state = context.sessions.get_session(session);
        let role = state.map(|state| state.role);
        let kind = match role.map(MemoryOwner::from) {
            Some(MemoryOwner::Tenant(_)) if subscribe.is_read_only => {
                StreamKind::TenantSubscription
            }
            _ if subscribe.is_read_only => StreamKind::Subscription,
            _ if self.is_follower_epoch(subscribe.epoch) => StreamKind::Follower,
            _ => StreamKind::Lease,
        };
        if kind == StreamKind::Lease {
            let is_shard_owner = matches!(self.spec.consumer, ConsumerSpec::Shard(_))
                && matches!(role, Some(SessionRole::Consumer { node, .. }) if self.consumer_node == Some(node));
            self.streams
                .check_epoch(context.now, subscribe.epoch, is_shard_owner)?;
        }
        if context.is_draining {
            return Err(Refusal::Unavailable("it is shutting down".to_owned()));
        }
        let header = self.get_stream_header();
        if header.term < subscribe.term || self.acceptor.end_lsn < subscribe.lsn {
            self.request_catch_up(context);
            return Err(Refusal::Behind {
                term: header.term,
                commit_lsn: header.commit_lsn,
            });
        }
        let claim = self.streams.get_epoch().claim;
        self.streams
            .open_stream(context, header, session, subscribe, kind);
        if self.streams.get_epoch().claim != claim {
            match self.spec.consumer {
                // Only the replicas fence an external consumer, even before the first writer.
                ConsumerSpec::External(_) => self.log.save_metadata(context),
                ConsumerSpec::Shard(_) => self.save_positions(context),
            }
        }
        self.advance_streams(context);
        Ok(())
    }

    /// Keeps an external consumer fenced across a lost disk or a replica move.
    pub(crate) fn inherit_stream_claim(&mut self, peer_state: &ReplicaState) {
        if !self.is_verified() {
            self.copy_stream_claim(peer_state);
        }
    }

    pub(crate) fn copy_stream_claim(&mut self, peer_state: &ReplicaState) {
        // A peer with an older catalog may hold the claim of the previous consumer.
        let peer_consumer = peer_state.external_consumer.map(ConsumerSpec::External);
        if peer_consumer == Some(self.spec.consumer) {
            self.streams.inherit_claim(peer_state.stream_epoch.claim);
        }
    }

    pub(crate) fn handle_unsubscribe(
        &mut self,
        context: &mut Context,
        session: SessionId,
        epoch: StreamEpoch,
    ) {
        self.streams
            .close_stream(context, self.spec.id, session, epoch);
    }

    /// Ends the stream of the closed `session`.
    pub(crate) fn end_session_stream(&mut self, context: &mut Context, session: SessionId) {
        self.streams.close_session(context, self.spec.id, session);
    }

    /// Tells the subscribers of a new sealed term, after which no byte may follow, and of a
    /// repaired log, whose bytes may never reach their position.
    pub(crate) fn announce_seal(&self, context: &mut Context) {
        let term = self.acceptor.history.get_term();
        if term.is_sealed() || term.find_repair_epoch() > Some(0) {
            self.streams
                .announce_term(context, self.get_stream_header());
        }
    }

    pub(crate) fn has_any_consumer(&self, sessions: &FxHashSet<SessionId>) -> bool {
        self.streams.find_session(sessions).is_some()
    }

    pub(crate) fn handle_consumer_exits(
        &mut self,
        context: &mut Context,
        sessions: &FxHashSet<SessionId>,
    ) {
        self.streams.close_sessions(context, self.spec.id, sessions);
    }

    pub(crate) fn get_stream_count(&self) -> usize {
        self.streams.count_consumer_streams()
    }

    /// Continues a stream that was removed from the `waiting_streams` of `session`.
    pub(crate) fn resume_stream(&mut self, context: &mut Context, session: SessionId) {
        self.streams.resume_stream(session);
        self.advance_streams(context);
    }

    /// Sends committed bytes until they or the credit run out, or a read must wait for storage.
    pub(crate) fn advance_streams(&mut self, context: &mut Context) {
        for index in 0..self.streams.get_count() {
            while let Some(lsn) = self.streams.get_next_lsn(index)
                && lsn < self.acceptor.commit_lsn
                && let Some(next) = self.find_stream_range(context, index, lsn)
                && let header = self.get_stream_header()
                && let Some((session, epoch)) =
                    self.streams.reserve_range(context, header, index, &next)
            {
                self.start_read(context, session, next.range, ReadPurpose::Stream(epoch));
            }
        }
    }

    /// Sends `data` if the stream that requested it still waits for it. Returns the bytes sent.
    pub(super) fn send_stream_data(
        &mut self,
        context: &mut Context,
        session: SessionId,
        epoch: StreamEpoch,
        lsn: Lsn,
        data: Bytes,
    ) -> u64 {
        let header = self.get_stream_header();
        self.streams
            .send_data(context, header, (session, epoch), lsn, data)
    }

    /// Cached bytes need not wait for this replica's disk: they are committed, so a quorum has them.
    /// Returns `None` if the stream at `index` waits for credit.
    fn find_stream_range(
        &mut self,
        context: &mut Context,
        index: usize,
        lsn: Lsn,
    ) -> Option<StreamRange> {
        let mut next = StreamRange {
            range: self.limit_range(lsn..self.get_readable_lsn(), u64::MAX),
            is_cached: false,
            needs_store: self.needs_store(context, lsn),
        };
        // The search of the cache costs a miss for each append by which the stream lags, up to hundreds.
        if (self.streams).wait_for_credit(context, self.spec.id, index, &next) {
            return None;
        }
        if self.log.is_cached(context, lsn) {
            next.range = self.limit_range(lsn..self.acceptor.commit_lsn, u64::MAX);
            next.is_cached = true;
        }
        Some(next)
    }

    fn get_stream_header(&self) -> StreamHeader {
        StreamHeader {
            timeline: self.spec.id,
            term: self.acceptor.history.get_term(),
            commit_lsn: self.acceptor.commit_lsn,
        }
    }
}
