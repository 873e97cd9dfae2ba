//! The stream of committed bytes to the timeline's consumer.

use std::time::Duration;

use bytes::Bytes;

use super::Replica;
use crate::log_node::SessionId;
use crate::log_node::context::Context;
use crate::log_node::transfers::ReadPurpose;
use crate::protocol::{Refusal, ReplyBody, RequestTag, STREAM_WINDOW_BYTES, StreamData, Subscribe};
use crate::{Instant, Lsn, StreamEpoch};

/// Larger messages leave half of a session's window to smaller ones, so that timelines that are
/// catching up cannot delay the live ones on the same session.
const MAX_LIVE_MESSAGE_BYTES: u64 = 64 << 10;

/// An epoch excludes lower ones for this long after its session has ended. Without a limit, one
/// subscription with a false claim would exclude the timeline's consumer permanently.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(30);

/// Who subscribed with the replica's `stream_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EpochHolder {
    Session(SessionId),
    Absent { since: Instant },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flow {
    Idle,
    Reading,
    /// Listed in the session's `waiting_streams`.
    AwaitingCredit,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Stream {
    session: SessionId,
    next_lsn: Lsn,
    flow: Flow,
}

impl Replica {
    pub(in crate::log_node) fn handle_subscribe(
        &mut self,
        context: &mut Context,
        session: SessionId,
        subscribe: Subscribe,
    ) -> Result<(), Refusal> {
        let Subscribe { epoch, lsn, term } = subscribe;
        self.check_readable(lsn)?;
        let is_expired = matches!(self.epoch_holder, EpochHolder::Absent { since } if context.now - since >= EPOCH_TIMEOUT);
        if epoch < self.stream_epoch && !is_expired {
            return Err(Refusal::StaleEpoch(self.stream_epoch));
        }
        if context.is_draining {
            return Err(Refusal::Unavailable("it is shutting down".to_owned()));
        }
        let own_term = self.acceptor.history.get_term();
        if own_term < term || self.flush_lsn < lsn {
            self.request_catch_up(context);
            return Err(Refusal::Behind {
                term: own_term,
                commit_lsn: self.get_readable_lsn(),
            });
        }
        if self.stream.is_some_and(|stream| stream.session != session) {
            self.end_stream(context, Refusal::StaleEpoch(epoch));
        }
        if std::mem::replace(&mut self.stream_epoch, epoch).claim != epoch.claim {
            self.save_positions(context);
        }
        self.epoch_holder = EpochHolder::Session(session);
        context.stream_count += u32::from(self.stream.is_none());
        self.stream = Some(Stream {
            session,
            next_lsn: lsn,
            flow: Flow::Reading,
        });
        self.send_stream_data(context, session, epoch, lsn, Bytes::new());
        self.advance_stream(context);
        Ok(())
    }

    pub(in crate::log_node) fn handle_unsubscribe(
        &mut self,
        context: &mut Context,
        session: SessionId,
        epoch: StreamEpoch,
    ) {
        if epoch == self.stream_epoch {
            self.close_stream(context, session);
        }
    }

    pub(in crate::log_node) fn handle_consumer_exit(
        &mut self,
        context: &mut Context,
        session: SessionId,
    ) {
        self.close_stream(context, session);
        if self.epoch_holder == EpochHolder::Session(session) {
            self.epoch_holder = EpochHolder::Absent { since: context.now };
        }
    }

    fn close_stream(&mut self, context: &mut Context, session: SessionId) {
        let closed = self.stream.take_if(|stream| stream.session == session);
        context.stream_count -= u32::from(closed.is_some());
    }

    pub(in crate::log_node) fn is_streaming(&self) -> bool {
        self.stream.is_some()
    }

    /// Continues a stream that was removed from its session's `waiting_streams`.
    pub(in crate::log_node) fn resume_stream(&mut self, context: &mut Context) {
        if let Some(stream) = self
            .stream
            .as_mut()
            .filter(|stream| stream.flow == Flow::AwaitingCredit)
        {
            stream.flow = Flow::Idle;
            self.advance_stream(context);
        }
    }

    pub(super) fn end_stream(&mut self, context: &mut Context, refusal: Refusal) {
        if let Some(stream) = self.stream.take() {
            context.stream_count -= 1;
            context.send_refusal(
                stream.session,
                self.spec.id,
                RequestTag::Stream(self.stream_epoch),
                refusal,
            );
        }
    }

    /// Sends committed bytes until they or the credit run out, or a read must wait for storage.
    pub(super) fn advance_stream(&mut self, context: &mut Context) {
        while let Some(mut stream) = self.stream
            && stream.flow != Flow::Reading
            && stream.next_lsn < self.get_readable_lsn()
            && let Some(session) = context.sessions.get_session_mut(stream.session)
        {
            let range = self.limit_range(stream.next_lsn..self.get_readable_lsn(), u64::MAX);
            let byte_count = range.end - range.start;
            let reserved_bytes = if byte_count > MAX_LIVE_MESSAGE_BYTES {
                STREAM_WINDOW_BYTES / 2
            } else {
                0
            };
            if session.credit_bytes < byte_count + reserved_bytes {
                if std::mem::replace(&mut stream.flow, Flow::AwaitingCredit) == Flow::Idle {
                    session.waiting_streams.push(self.spec.id);
                }
                self.stream = Some(stream);
                return;
            }
            session.credit_bytes -= byte_count;
            self.stream = Some(Stream {
                flow: Flow::Reading,
                ..stream
            });
            self.start_read(
                context,
                stream.session,
                range,
                ReadPurpose::Stream(self.stream_epoch),
            );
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
        let (term, commit_lsn) = (self.acceptor.history.get_term(), self.get_readable_lsn());
        let is_expected = |stream: &&mut Stream| {
            (stream.session, stream.next_lsn) == (session, lsn) && epoch == self.stream_epoch
        };
        let Some(stream) = self.stream.as_mut().filter(is_expected) else {
            return 0;
        };
        let byte_count = data.len() as u64;
        *stream = Stream {
            session,
            next_lsn: lsn + byte_count,
            flow: Flow::Idle,
        };
        context.send_reply(
            session,
            self.spec.id,
            ReplyBody::Data(StreamData {
                epoch,
                term,
                lsn,
                commit_lsn,
                data,
            }),
        );
        byte_count
    }
}
