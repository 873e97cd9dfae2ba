//! Reading the log back, from memory, the disk or the object store.

use std::ops::Range;

use bytes::Bytes;
use walbroker_core::Lsn;
use walbroker_core::flow::Account;
use walbroker_core::protocol::{
    Fetch, Fetched, MAX_CHUNK_BYTES, Read, ReadReply, Refusal, ReplyBody, RequestTag, SessionRole,
};

use super::read_queue::{PendingRead, ReadPurpose};
use crate::context::Context;
use crate::load::admission::slack::FetchRole;
use crate::replica::Replica;
use crate::{Action, ReadPlan, SessionId, TaskId};

/// A stream sends this much from the cache without admission. Its credit bounds the total.
const MAX_LIVE_BYTES: u64 = 16 << 10;
/// Bounds the object store requests of one read on a timeline with small segments.
const MAX_SEGMENTS_PER_READ: u64 = 16;
const MAX_EXTENTS_PER_READ: usize = 16;

impl Replica {
    pub(crate) fn handle_read(
        &mut self,
        context: &mut Context,
        session: SessionId,
        read: Read,
    ) -> Result<(), Refusal> {
        if !self.may_supply_peer(context, session, read.lsn) {
            self.require_verified()?;
            self.check_unexpired(context, read.lsn)?;
        }
        if read.max_bytes == 0 {
            return Err(Refusal::Malformed("max_bytes is 0".to_owned()));
        }
        let needs_store = self.needs_store(context, read.lsn);
        if !context.reads.has_capacity(session, needs_store) {
            let cause = "the client's waiting reads exceed its share of the node's memory";
            return Err(Refusal::Unavailable(cause.to_owned()));
        }
        let range = self.limit_range(read.lsn..self.get_readable_lsn(), read.max_bytes.into());
        self.start_read(
            context,
            session,
            range,
            ReadPurpose::Client {
                request_id: read.request_id,
            },
        );
        Ok(())
    }

    /// Returns whether `session` is a peer's, and may read the byte at `lsn` even from an unverified
    /// replica. This may be the last copy, and the peers' answers have shown that no repair replaced it.
    fn may_supply_peer(&self, context: &Context, session: SessionId, lsn: Lsn) -> bool {
        is_peer_session(context, session)
            && self.alarm.is_none()
            && self
                .reconciliation
                .as_ref()
                .is_some_and(|reconciliation| reconciliation.has_enough_answers())
            && (self.spec.start_lsn..self.get_readable_lsn()).contains(&lsn)
    }

    /// Answers a peer with the bytes after the prefix that its log shares with this one.
    pub(crate) fn handle_fetch(
        &mut self,
        context: &mut Context,
        session: SessionId,
        fetch: &Fetch,
    ) {
        let history = &self.acceptor.history;
        let is_useful = history.get_term() >= fetch.history.get_term()
            || self.acceptor.get_position() > fetch.history.get_position(fetch.end_lsn);
        let lsn = fetch
            .history
            .find_match_lsn(fetch.commit_lsn, fetch.end_lsn, history)
            .max(self.get_trimmed_lsn());
        let range = self.limit_range(
            self.log
                .exclude_cached_suffix(context, lsn..self.log.get_flush_lsn()),
            if is_useful { fetch.max_bytes.into() } else { 0 },
        );
        self.start_read(
            context,
            session,
            range,
            ReadPurpose::Fetch {
                log_version: self.log.get_version(),
            },
        );
    }

    pub(crate) fn admit_read(&mut self, context: &mut Context, read: PendingRead) {
        if context.sessions.get_session(read.session).is_none() {
            return;
        }
        if let Some(data) = self.log.read_cached(context, read.get_admitted_range()) {
            self.deliver_read(context, read, data);
            return self.advance_streams(context);
        }
        if read.range.end > self.log.get_flush_lsn() {
            return self.fail_read(
                context,
                &read,
                "the log was truncated during the read".to_owned(),
            );
        }
        // The bytes were trimmed or offloaded while the read waited.
        if read.store_owner.is_none() && self.needs_store(context, read.range.start) {
            return self.queue_read(context, read);
        }
        let (task, plan) = (
            TaskId(context.allocate_id()),
            self.plan_read(read.get_admitted_range()),
        );
        // A peer's read is not passed on, because it could return to that peer.
        let action = if plan.has_offloaded_part() && !is_peer_session(context, read.session) {
            Action::ReadWithPeers {
                task,
                plan: plan.clone(),
            }
        } else {
            Action::Read {
                task,
                plan: plan.clone(),
            }
        };
        context.actions.push_back(action);
        context.reads.start_read(task, read, plan);
    }

    pub(crate) fn handle_read_result(
        &mut self,
        context: &mut Context,
        read: PendingRead,
        plan: &ReadPlan,
        result: Result<Bytes, String>,
    ) {
        match result {
            Ok(data) => {
                assert_eq!(
                    data.len() as u64,
                    plan.get_byte_count(),
                    "the driver returned a partial read"
                );
                context
                    .observations
                    .record_read_success(read.timeline, &plan.range);
                self.deliver_read(context, read, data);
                self.advance_streams(context);
            }
            Err(error) if let ReadPurpose::Resend(task) = read.purpose => {
                self.finish_resend_read(context, task, Err(error))
            }
            // The bytes were trimmed or offloaded during the read, and are now elsewhere.
            Err(_) if self.plan_read(read.get_admitted_range()) != *plan => {
                self.queue_read(context, read)
            }
            Err(error) => self.fail_read(context, &read, error),
        }
    }

    /// Locates each byte of `range`, which is durable.
    pub(crate) fn plan_read(&self, range: Range<Lsn>) -> ReadPlan {
        self.log.plan_read(self.spec.segment_size, range)
    }

    /// Returns whether the byte at `lsn` is only in the object store.
    pub(crate) fn needs_store(&self, context: &Context, lsn: Lsn) -> bool {
        lsn < self.log.get_start_lsn() && !self.log.is_cached(context, lsn)
    }

    /// Shortens `range` to one message. The result is empty if `range` is empty or inverted.
    pub(super) fn limit_range(&self, range: Range<Lsn>, max_bytes: u64) -> Range<Lsn> {
        let mut byte_count = (range.end - range.start)
            .min(max_bytes)
            .min(MAX_CHUNK_BYTES as u64);
        if range.start < self.log.get_start_lsn() {
            byte_count = byte_count.min(MAX_SEGMENTS_PER_READ * self.spec.segment_size.to_bytes());
            let extents = self.log.get_extents();
            let first_index = extents.partition_point(|extent| extent.range.end <= range.start);
            if let Some(excess) = extents.get(first_index + MAX_EXTENTS_PER_READ) {
                byte_count = byte_count.min(excess.range.start - range.start);
            }
        }
        if let Some(withheld) = self
            .get_withheld_range()
            .filter(|withheld| range.start < withheld.start)
        {
            byte_count = byte_count.min(withheld.start - range.start);
        }
        range.start..range.start + byte_count
    }

    /// Delivers a prefix of `range` from memory, or queues a read of all of it.
    pub(crate) fn start_read(
        &mut self,
        context: &mut Context,
        session: SessionId,
        range: Range<Lsn>,
        purpose: ReadPurpose,
    ) {
        let is_live =
            matches!(purpose, ReadPurpose::Stream(_)) && range.end - range.start <= MAX_LIVE_BYTES;
        let is_from_node = || {
            let state = context.sessions.get_session(session);
            state.is_some_and(|state| Account::Responses(state.role.into()).is_reserved())
        };
        let cached = if range.is_empty() {
            Some(Bytes::new())
        } else if matches!(purpose, ReadPurpose::Fetch { .. }) {
            (!context.reads.is_budget_spent())
                .then(|| self.log.read_cached(context, range.clone()))
                .flatten()
                .inspect(|_| context.reads.charge_budget(&range))
        } else if is_live || is_from_node() {
            self.log.read_cached(context, range.clone())
        } else {
            None
        };
        let read = PendingRead {
            timeline: self.spec.id,
            session,
            range,
            purpose,
            store_owner: None,
            reservation: None,
        };
        if let Some(Range { start, end }) = self.get_withheld_range()
            && self.has_withheld_bytes(&read.range)
        {
            let cause = format!("its bytes from LSN {start} to {end} have not matched the store");
            return self.abort_read(context, &read, cause);
        }
        match cached {
            Some(data) => self.deliver_read(context, read, data),
            None => self.queue_read(context, read),
        }
    }

    fn queue_read(&mut self, context: &mut Context, mut read: PendingRead) {
        let needs_store = self.needs_store(context, read.range.start);
        if let Some(state) = context.sessions.get_session_mut(read.session) {
            let owner = state.role.into();
            if needs_store
                && read.store_owner.replace(owner).is_none()
                && matches!(read.purpose, ReadPurpose::Stream(_))
            {
                state.store_credit_bytes += read.range.end - read.range.start;
            }
            context.reads.push_read(owner, self.spec.tenant, read);
        }
    }

    fn deliver_read(&mut self, context: &mut Context, mut read: PendingRead, data: Bytes) {
        if let Some(reservation) = read.reservation.take() {
            context.reads.hold_response(reservation, data.len() as u64);
        }
        match read.purpose {
            ReadPurpose::Stream(epoch) => {
                let sent_bytes =
                    self.send_stream_data(context, read.session, epoch, read.range.start, data);
                refund_credit(context, &read, sent_bytes);
            }
            ReadPurpose::Client { request_id } => {
                let reply = ReadReply {
                    request_id,
                    commit_lsn: self.get_readable_lsn(),
                    data,
                };
                context.send_reply(read.session, read.timeline, ReplyBody::Read(reply));
            }
            ReadPurpose::Resend(task) => self.finish_resend_read(context, task, Ok(data)),
            ReadPurpose::Fetch { log_version } => {
                // The bytes that remain belong to the log of the history in the reply. The peer
                // adopts that history first, and ignores them unless its log then reaches them.
                let data = self
                    .log
                    .select_unchanged_prefix(log_version, read.range.start, &data);
                // A peer with a lost disk must not become verified below the writer's claim, which
                // may be the only trace of a commit. A later term discards a false claim.
                let witnessed_lsn = self.get_announced_commit_lsn();
                let pause = (context.admission.slack).charge_fetch(
                    context.now,
                    FetchRole::Donor,
                    data.len(),
                );
                self.send_state(context, read.session, |mut state| {
                    state.witnessed_lsn = witnessed_lsn;
                    ReplyBody::Fetched(Box::new(Fetched {
                        state: *state,
                        lsn: read.range.start,
                        data,
                        pause_micros: pause.as_micros() as u32,
                    }))
                });
            }
        }
    }

    fn fail_read(&mut self, context: &mut Context, read: &PendingRead, error: String) {
        let lsn = read.range.start;
        if lsn < self.get_readable_lsn() && self.check_unexpired(context, lsn).is_ok() {
            context
                .observations
                .record_read_failure(context.now, read.timeline, lsn, &error);
        }
        self.abort_read(context, read, error);
    }

    fn abort_read(&mut self, context: &mut Context, read: &PendingRead, error: String) {
        if let ReadPurpose::Stream(epoch) = read.purpose {
            self.handle_unsubscribe(context, read.session, epoch);
        }
        let expiry = self.check_unexpired(context, read.range.start).err();
        let is_fetch = matches!(read.purpose, ReadPurpose::Fetch { .. });
        let refusal = expiry.filter(|_| !is_fetch);
        refuse_read(
            context,
            read,
            refusal.unwrap_or(Refusal::Unavailable(error)),
        );
    }
}

fn is_peer_session(context: &Context, session: SessionId) -> bool {
    let state = context.sessions.get_session(session);
    state.is_some_and(|state| matches!(state.role, SessionRole::Peer { .. }))
}

pub(crate) fn refuse_read(context: &mut Context, read: &PendingRead, refusal: Refusal) {
    let tag = match read.purpose {
        ReadPurpose::Stream(epoch) => {
            refund_credit(context, read, 0);
            RequestTag::Stream(epoch)
        }
        ReadPurpose::Client { request_id } => RequestTag::Read(request_id),
        ReadPurpose::Fetch { .. } => RequestTag::Fetch,
        // The replica's removal has refused the append.
        ReadPurpose::Resend(_) => return,
    };
    context.send_refusal(read.session, read.timeline, tag, refusal);
}

/// Returns the credit that a stream reserved for `read` and did not use.
fn refund_credit(context: &mut Context, read: &PendingRead, sent_bytes: u64) {
    let reserved_bytes = read.range.end - read.range.start;
    let store_bytes = read.store_owner.map_or(0, |_| reserved_bytes);
    if (sent_bytes < reserved_bytes || store_bytes > 0)
        && let Some(session) = context.sessions.get_session_mut(read.session)
    {
        session.credit_bytes += reserved_bytes - sent_bytes;
        session.store_credit_bytes -= store_bytes;
    }
}
