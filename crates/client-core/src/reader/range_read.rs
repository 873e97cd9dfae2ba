//! Reads a range of the committed log from whichever replica serves it.
//!
//! A replica that is late gets a probe. That tells a silent node from a read that waits for the object
//! store, which a second replica would only repeat.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use walbroker_core::protocol::MAX_CHUNK_BYTES;
use walbroker_core::{Instant, Lsn, Membership, NodeId};

use super::calls::Reply;
use super::{Answer, Context, Query, ReadError, ReplicaFailure};

/// A read that a responsive replica leaves unanswered for this long is also sent to the next one.
const SLOW_READ_TIMEOUT: Duration = Duration::from_millis(500);

/// The answer to a probe follows the data that was requested before it, at this rate or faster.
const MIN_BYTES_PER_SECOND: f64 = 5e6;

type NodeList = SmallVec<[NodeId; Membership::MAX_NODE_COUNT]>;

/// The requests for the bytes at one LSN.
#[derive(Debug, Default)]
struct Attempt {
    /// The replicas that this round has yet to ask, the preferred one last.
    candidates: NodeList,
    /// The replicas whose answer is outstanding.
    pending: NodeList,
    /// The first replica of this round, and when it was asked.
    first: Option<(NodeId, Instant)>,
    /// The replica that was asked last, unless it has failed.
    awaited: Option<NodeId>,
    has_probed: bool,
    /// When `awaited` is probed, or else the next replica is asked.
    deadline: Instant,
}

#[derive(Debug)]
pub(super) struct RangeRead {
    remaining: Range<Lsn>,
    parts: Vec<Bytes>,
    attempt: Attempt,
}

impl RangeRead {
    pub(super) fn new(range: Range<Lsn>) -> Self {
        Self {
            remaining: range,
            parts: Vec::new(),
            attempt: Attempt::default(),
        }
    }

    pub(super) fn run_step(
        &mut self,
        context: &mut Context<'_>,
        membership: &Membership,
        reply: Option<Reply>,
    ) -> Result<Option<Bytes>, ReadError> {
        if let Some(reply) = reply {
            self.handle_reply(context, reply)?;
        }
        if self.remaining.is_empty() {
            return Ok(Some(match self.parts.as_slice() {
                [data] => data.clone(),
                parts => parts.concat().into(),
            }));
        }
        // A busy node serves its clients in turn. A read advances in its session's queue meanwhile.
        for &node in &self.attempt.pending {
            if let Some(time) = context.calls.find_earlier_read(node, context.state.id) {
                context.state.progress_time = context.state.progress_time.max(time);
            }
        }
        if self.attempt.deadline <= context.now {
            match self.attempt.awaited {
                Some(node) if !self.attempt.has_probed => self.send_probe(context, node),
                _ => self.ask_next_replica(context, membership),
            }
        }
        context.set_deadline(self.attempt.deadline);
        Ok(None)
    }

    fn handle_reply(&mut self, context: &mut Context<'_>, reply: Reply) -> Result<(), ReadError> {
        let (Reply { node, call, result }, attempt) = (reply, &mut self.attempt);
        let Query::Read { lsn, .. } = call.query else {
            // A refusal also shows that the node is responsive.
            if attempt.awaited == Some(node) && !matches!(result, Err(ReplicaFailure::Disconnected))
            {
                attempt.deadline = context.now + SLOW_READ_TIMEOUT;
            }
            return Ok(());
        };
        // Another replica has already supplied these bytes.
        if lsn != self.remaining.start {
            return Ok(());
        }
        let failure = match result {
            Ok(Answer::Read(read)) if !read.data.is_empty() => {
                if let Some((first, start_time)) = std::mem::take(attempt).first {
                    context
                        .hedging
                        .record_answer(context.now, start_time, first, node);
                }
                self.remaining.start = lsn + read.data.len() as u64;
                self.parts.push(read.data);
                context.state.progress_time = context.now;
                context.state.failures.clear();
                return Ok(());
            }
            Ok(Answer::Read(read)) => ReplicaFailure::Uncommitted {
                commit_lsn: read.commit_lsn,
            },
            Ok(Answer::State(_) | Answer::Fetched(_)) => {
                unreachable!("replies are matched by request tag")
            }
            Err(failure) => failure,
        };
        attempt.pending.retain(|pending| *pending != node);
        if attempt
            .awaited
            .take_if(|awaited| *awaited == node)
            .is_some()
        {
            attempt.deadline = match attempt.candidates.is_empty() {
                true => context.get_retry_time(),
                false => context.now,
            };
        }
        context.record_failure(node, failure)
    }

    fn send_probe(&mut self, context: &mut Context<'_>, node: NodeId) {
        let byte_count = (self.remaining.end - self.remaining.start).min(MAX_CHUNK_BYTES as u64);
        let transfer_duration = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        context.send_query(node, Query::GetState);
        self.attempt.has_probed = true;
        self.attempt.deadline =
            context.now + 2 * context.hedging.get_hedge_delay() + transfer_duration;
    }

    fn ask_next_replica(&mut self, context: &mut Context<'_>, membership: &Membership) {
        let (now, attempt) = (context.now, &mut self.attempt);
        if attempt.candidates.is_empty() {
            let nodes = membership.iter_nodes();
            attempt.candidates = nodes
                .filter(|node| !attempt.pending.contains(node))
                .collect();
            attempt.candidates.sort_by_key(|&node| {
                let is_silent = context.hedging.is_silent(now, &node);
                (!is_silent, context.state.timeline.hash_with_node(node))
            });
            attempt.first = attempt.candidates.last().map(|&node| (node, now));
        }
        (attempt.awaited, attempt.has_probed) = (attempt.candidates.pop(), false);
        let Some(node) = attempt.awaited else {
            attempt.deadline = context.get_retry_time();
            return;
        };
        let (lsn, max_bytes) = (
            self.remaining.start,
            self.remaining.end - self.remaining.start,
        );
        context.send_query(node, Query::Read { lsn, max_bytes });
        attempt.pending.push(node);
        attempt.deadline = now + context.hedging.get_hedge_delay();
    }
}
