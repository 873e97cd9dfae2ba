//! The streams of one replica: their fencing, positions and flow control.
//!
//! A replica serves one stream per session. At most one of them holds the streaming lease. The
//! others belong to followers and read-only subscribers, which neither fence nor are fenced.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use walbroker_catalog::TimelineSpec;
use walbroker_core::flow::TokenBucket;
use walbroker_core::protocol::{
    Refusal, ReplyBody, RequestTag, STREAM_WINDOW_BYTES, StreamData, Subscribe,
};
use walbroker_core::{Instant, Lsn, StreamEpoch, Term, TimelineId};

use crate::SessionId;
use crate::context::Context;
use crate::sessions::Session;

/// Larger messages leave half of a session's window to smaller ones, so that timelines that are
/// catching up cannot delay the live ones on the same session.
const MAX_LIVE_MESSAGE_BYTES: u64 = 64 << 10;

/// Large local messages may use this much of that half, while reads of the object store, which can
/// hang, hold as much of the other. It exceeds one message plus what a consumer leaves uncredited.
const MAX_BORROWED_BYTES: u64 = STREAM_WINDOW_BYTES / 4;

/// How long after the end of its session an epoch excludes every lower one. See
/// [`Streams::check_epoch`] for what it excludes afterwards.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(30);

/// A standby copies a burst of its `max_copy_rate` times this duration.
const COPY_BURST_DURATION: Duration = Duration::from_millis(250);

/// Who subscribed with [`Streams::epoch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum EpochHolder {
    Session(SessionId),
    Absent { since: Instant },
}

/// Each kind has its own slots, so no stream displaces one of another kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StreamKind {
    Lease,
    Follower,
    /// Read-only, for a gateway or an administrator.
    Subscription,
    /// Read-only, for a session with a tenant's certificate.
    TenantSubscription,
}

impl StreamKind {
    /// Beyond the limit the oldest stream ends, because its session is the most likely to be dead.
    fn get_max_count(self) -> usize {
        match self {
            Self::Lease => 1,
            // A shard move needs three.
            Self::Follower => 8,
            Self::Subscription => 64,
            // Each stream costs the event loop one message per commit.
            Self::TenantSubscription => 8,
        }
    }

    fn is_read_only(self) -> bool {
        matches!(self, Self::Subscription | Self::TenantSubscription)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flow {
    Idle,
    Reading,
    /// Listed in the session's `waiting_streams`.
    AwaitingCredit,
}

#[derive(Clone, Copy, Debug)]
struct Stream {
    session: SessionId,
    epoch: StreamEpoch,
    next_lsn: Lsn,
    /// A standby sends the bytes below it as a primary does, because its consumer has asked for them.
    resend_lsn: Lsn,
    copy_tokens: TokenBucket,
    max_copy_rate: Option<u32>,
    flow: Flow,
    kind: StreamKind,
}

/// What every stream message says about its replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StreamHeader {
    pub(crate) timeline: TimelineId,
    pub(crate) term: Term,
    pub(crate) commit_lsn: Lsn,
}

/// The next committed bytes of a stream.
#[derive(Clone, Debug)]
pub(crate) struct StreamRange {
    pub(crate) range: Range<Lsn>,
    pub(crate) is_cached: bool,
    pub(crate) needs_store: bool,
}

#[derive(Debug)]
pub(crate) struct Streams {
    /// The highest streaming lease.
    epoch: StreamEpoch,
    epoch_holder: EpochHolder,
    /// Oldest first.
    streams: SmallVec<[Stream; 2]>,
}

impl Streams {
    pub(crate) fn new(now: Instant, claim: u64) -> Self {
        Self {
            epoch: StreamEpoch { claim, counter: 0 },
            epoch_holder: EpochHolder::Absent { since: now },
            streams: SmallVec::new(),
        }
    }

    pub(crate) fn get_epoch(&self) -> StreamEpoch {
        self.epoch
    }

    pub(crate) fn get_count(&self) -> usize {
        self.streams.len()
    }

    /// Returns how many streams count toward the node's load, by which page servers select sources.
    pub(super) fn count_consumer_streams(&self) -> usize {
        let kinds = self.streams.iter().map(|stream| stream.kind);
        kinds.filter(|kind| !kind.is_read_only()).count()
    }

    /// Returns whether a stream holds the lease.
    pub(crate) fn is_leased(&self) -> bool {
        let mut streams = self.streams.iter();
        streams.any(|stream| stream.kind == StreamKind::Lease)
    }

    /// Returns whether a stream has yet to send bytes below `commit_lsn`.
    pub(crate) fn is_behind(&self, commit_lsn: Lsn) -> bool {
        self.streams
            .iter()
            .any(|stream| stream.next_lsn < commit_lsn)
    }

    /// Refuses an `epoch` that a higher lease has fenced.
    ///
    /// A counter only orders the subscriptions of one claim, and expires so that a false one cannot
    /// exclude that claim. A claim never expires, unless `is_shard_owner`: the manifests fence page
    /// servers, and their numbers decrease when a store is restored.
    pub(super) fn check_epoch(
        &self,
        now: Instant,
        epoch: StreamEpoch,
        is_shard_owner: bool,
    ) -> Result<(), Refusal> {
        let is_expired = matches!(self.epoch_holder, EpochHolder::Absent { since } if now - since >= EPOCH_TIMEOUT)
            && (is_shard_owner || epoch.claim == self.epoch.claim);
        if epoch < self.epoch && !is_expired {
            return Err(Refusal::StaleEpoch(self.epoch));
        }
        Ok(())
    }

    /// Adopts a peer's higher `claim`, which a lost disk may have stored. There is no stream yet.
    pub(super) fn inherit_claim(&mut self, claim: u64) {
        self.epoch = self.epoch.max(StreamEpoch { claim, counter: 0 });
    }

    /// Replaces the stream of `session`, and confirms the subscription. A standby whose subscription is
    /// repeated resends the committed bytes from its LSN instead.
    pub(super) fn open_stream(
        &mut self,
        context: &mut Context,
        header: StreamHeader,
        session: SessionId,
        subscribe: Subscribe,
        kind: StreamKind,
    ) {
        let Subscribe { epoch, lsn, .. } = subscribe;
        if let Some(stream) = self.streams.iter_mut().find(|stream| {
            (stream.session, stream.epoch, stream.max_copy_rate) == (session, epoch, Some(0))
                && !stream.kind.is_read_only()
        }) {
            // An unfinished resend started at or below `lsn`, and may wait for a read.
            if stream.next_lsn >= stream.resend_lsn {
                stream.next_lsn = stream.next_lsn.min(lsn);
            }
            stream.resend_lsn = header.commit_lsn;
            return;
        }
        let (timeline, max_count) = (header.timeline, kind.get_max_count());
        self.remove_stream(context, timeline, |stream| stream.session == session);
        let has_kind = |stream: &Stream| stream.kind == kind;
        if self
            .streams
            .iter()
            .filter(|stream| has_kind(stream))
            .count()
            >= max_count
            && let Some(oldest) = self.remove_stream(context, timeline, has_kind)
        {
            let refusal = match kind {
                StreamKind::Lease => Refusal::StaleEpoch(epoch),
                _ => Refusal::Unavailable(format!(
                    "the replica has more than {max_count} streams of this kind"
                )),
            };
            oldest.send_refusal(context, timeline, refusal);
        }
        if kind == StreamKind::Lease {
            (self.epoch, self.epoch_holder) = (epoch, EpochHolder::Session(session));
        }
        let mut stream = Stream {
            session,
            epoch,
            next_lsn: lsn,
            resend_lsn: Lsn(0),
            copy_tokens: TokenBucket::default(),
            max_copy_rate: subscribe.max_copy_rate,
            flow: Flow::Idle,
            kind,
        };
        stream.send_data(context, header, Bytes::new());
        self.streams.push(stream);
        if !kind.is_read_only() {
            context.stream_count += 1;
        } else if let Some(state) = context.sessions.get_session_mut(session) {
            state.subscribed_timelines.insert(timeline);
        }
    }

    /// Sends the term of `header` to the read-only streams, which otherwise learn it with the next byte.
    pub(super) fn announce_term(&self, context: &mut Context, header: StreamHeader) {
        for stream in &self.streams {
            if stream.kind.is_read_only() {
                stream.send_message(context, header, Bytes::new());
            }
        }
    }

    pub(crate) fn close_stream(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        session: SessionId,
        epoch: StreamEpoch,
    ) {
        self.remove_stream(context, timeline, |stream| {
            (stream.session, stream.epoch) == (session, epoch)
        });
    }

    pub(crate) fn iter_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.streams.iter().map(|stream| stream.session)
    }

    /// Ends [`EPOCH_TIMEOUT`], which would otherwise start again at each wake-up and might never pass.
    pub(crate) fn expire_epoch(&mut self) {
        self.epoch_holder = EpochHolder::Absent {
            since: Instant::ZERO,
        };
    }

    /// Returns one of `sessions` that has a stream or holds the epoch.
    pub(super) fn find_session(&self, sessions: &FxHashSet<SessionId>) -> Option<SessionId> {
        let holder = match self.epoch_holder {
            EpochHolder::Session(session) => Some(session),
            EpochHolder::Absent { .. } => None,
        };
        let subscribers = self.streams.iter().map(|stream| stream.session);
        subscribers
            .chain(holder)
            .find(|session| sessions.contains(session))
    }

    pub(crate) fn close_session(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        session: SessionId,
    ) {
        self.remove_stream(context, timeline, |stream| stream.session == session);
        if self.epoch_holder == EpochHolder::Session(session) {
            self.epoch_holder = EpochHolder::Absent { since: context.now };
        }
    }

    pub(super) fn close_sessions(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        sessions: &FxHashSet<SessionId>,
    ) {
        while let Some(session) = self.find_session(sessions) {
            self.close_session(context, timeline, session);
        }
    }

    /// Ends the streams whose sessions watch the shard of `spec`, and parks the others.
    pub(crate) fn hibernate_streams(&mut self, context: &mut Context, spec: &TimelineSpec) {
        for session in SmallVec::<[_; 2]>::from_iter(self.iter_sessions()) {
            if context.watches.is_watching(session, spec.consumer)
                && let Some(stream) =
                    self.remove_stream(context, spec.id, |stream| stream.session == session)
            {
                stream.send_refusal(context, spec.id, Refusal::Hibernating);
            }
        }
        if !self.is_leased() {
            self.expire_epoch();
        }
        let empty = Self::new(context.now, self.epoch.claim);
        context.park_streams(spec.id, std::mem::replace(self, empty));
    }

    /// Ends every stream with `refusal`.
    pub(crate) fn end_streams(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        refusal: &Refusal,
    ) {
        while let Some(stream) = self.remove_stream(context, timeline, |_| true) {
            stream.send_refusal(context, timeline, refusal.clone());
        }
    }

    /// Notes that the stream of `session` was removed from that session's `waiting_streams`.
    pub(crate) fn resume_stream(&mut self, session: SessionId) {
        for stream in &mut self.streams {
            if (stream.session, stream.flow) == (session, Flow::AwaitingCredit) {
                stream.flow = Flow::Idle;
            }
        }
    }

    /// Returns the position of the stream at `index`, unless it waits for a read.
    pub(super) fn get_next_lsn(&self, index: usize) -> Option<Lsn> {
        let stream = self.streams.get(index)?;
        (stream.flow != Flow::Reading).then_some(stream.next_lsn)
    }

    /// Does what [`Self::reserve_range`] would, and returns true, if the stream at `index` need not know
    /// whether `uncached` is cached: the cache could only lengthen that range, which already lacks credit.
    pub(super) fn wait_for_credit(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        index: usize,
        uncached: &StreamRange,
    ) -> bool {
        let stream = &mut self.streams[index];
        if !stream.may_skip()
            && !uncached.range.is_empty()
            && let Some(session) = context.sessions.get_session_mut(stream.session)
            && !has_credit(session, uncached)
        {
            stream.await_credit(session, timeline);
            return true;
        }
        false
    }

    /// Reserves credit for `next`, which the caller then reads and passes to [`Self::send_data`].
    /// Returns `None` if the stream at `index` must wait, or has sent a notice instead.
    pub(crate) fn reserve_range(
        &mut self,
        context: &mut Context,
        header: StreamHeader,
        index: usize,
        next: &StreamRange,
    ) -> Option<(SessionId, StreamEpoch)> {
        let stream = &mut self.streams[index];
        let session = context.sessions.get_session_mut(stream.session)?;
        let byte_count = next.range.end - next.range.start;
        let has_credit = has_credit(session, next);
        if stream.may_skip() {
            let is_within_rate = stream.max_copy_rate.is_none_or(|rate| {
                stream.charge_bytes(context.now, header.commit_lsn - stream.next_lsn, rate)
            });
            if !(is_within_rate && has_credit && next.is_cached) {
                stream.next_lsn = header.commit_lsn;
                stream.send_data(context, header, Bytes::new());
                return None;
            }
        }
        if byte_count == 0 {
            return None;
        }
        if !has_credit {
            stream.await_credit(session, header.timeline);
            return None;
        }
        session.credit_bytes -= byte_count;
        stream.flow = Flow::Reading;
        Some((stream.session, stream.epoch))
    }

    /// Sends `data` if the stream that requested it still waits for it. Returns the bytes sent.
    pub(super) fn send_data(
        &mut self,
        context: &mut Context,
        header: StreamHeader,
        (session, epoch): (SessionId, StreamEpoch),
        lsn: Lsn,
        data: Bytes,
    ) -> u64 {
        let mut streams = self.streams.iter_mut();
        streams
            .find(|stream| (stream.session, stream.epoch, stream.next_lsn) == (session, epoch, lsn))
            .map_or(0, |stream| stream.send_data(context, header, data))
    }

    fn remove_stream(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        predicate: impl Fn(&Stream) -> bool,
    ) -> Option<Stream> {
        let index = self.streams.iter().position(predicate)?;
        let stream = self.streams.remove(index);
        if !stream.kind.is_read_only() {
            context.stream_count -= 1;
        } else if let Some(state) = context.sessions.get_session_mut(stream.session) {
            state.subscribed_timelines.remove(&timeline);
        }
        Some(stream)
    }
}

fn has_credit(session: &Session, next: &StreamRange) -> bool {
    let byte_count = next.range.end - next.range.start;
    let reserved_bytes = if next.needs_store {
        STREAM_WINDOW_BYTES / 2
    } else if byte_count > MAX_LIVE_MESSAGE_BYTES {
        STREAM_WINDOW_BYTES / 2 - session.store_credit_bytes.min(MAX_BORROWED_BYTES)
    } else {
        0
    };
    session.credit_bytes >= byte_count + reserved_bytes
}

impl Stream {
    /// Returns whether a notice may replace the next bytes.
    fn may_skip(&self) -> bool {
        (self.max_copy_rate.is_some() || self.kind.is_read_only())
            && self.next_lsn >= self.resend_lsn
    }

    fn await_credit(&mut self, session: &mut Session, timeline: TimelineId) {
        if std::mem::replace(&mut self.flow, Flow::AwaitingCredit) == Flow::Idle {
            session.waiting_streams.push(timeline);
        }
    }

    /// Returns whether the timeline's recent bytes are within `rate`. Skipped bytes count too, so a
    /// timeline above the rate gets no copies at all.
    fn charge_bytes(&mut self, now: Instant, byte_count: u64, rate: u32) -> bool {
        let (tokens, rate) = (&mut self.copy_tokens, f64::from(rate));
        let balance = tokens.refill_tokens(now, rate, COPY_BURST_DURATION);
        tokens.take_tokens(byte_count as f64);
        tokens.limit_deficit(2.0 * rate * COPY_BURST_DURATION.as_secs_f64());
        rate > 0.0 && balance >= byte_count as f64
    }

    fn send_data(&mut self, context: &mut Context, header: StreamHeader, data: Bytes) -> u64 {
        let byte_count = data.len() as u64;
        self.send_message(context, header, data);
        (self.next_lsn, self.flow) = (self.next_lsn + byte_count, Flow::Idle);
        byte_count
    }

    fn send_message(&self, context: &mut Context, header: StreamHeader, data: Bytes) {
        let message = StreamData {
            epoch: self.epoch,
            term: header.term,
            lsn: self.next_lsn,
            commit_lsn: header.commit_lsn,
            data,
        };
        context.send_reply(self.session, header.timeline, ReplyBody::Data(message));
    }

    fn send_refusal(&self, context: &mut Context, timeline: TimelineId, refusal: Refusal) {
        let tag = RequestTag::Stream(self.epoch);
        context.send_refusal(self.session, timeline, tag, refusal);
    }
}
