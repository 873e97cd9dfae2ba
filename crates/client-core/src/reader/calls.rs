//! Limits a reader's outstanding requests, and matches them with their replies.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use walbroker_core::links::{LinkEvent, Links};
use walbroker_core::protocol::{
    Fetch, Fetched, MAX_CHUNK_BYTES, Read, ReadReply, ReplyBody, RequestBody, RequestTag, Response,
};
use walbroker_core::{Generation, Instant, Lsn, NodeId, TimelineId};

use super::window::{MIN_REPLY_BYTES, Window};
use super::{OperationId, ReplicaFailure};
use crate::commit_bound::StateSample;

/// A request to one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    GetState,
    /// See [`RequestBody::ResetObservedCommit`].
    ResetObservedCommit(Lsn),
    /// See [`RequestBody::ResumeFromStore`].
    ResumeFromStore(walbroker_core::TermStart),
    /// See [`RequestBody::ReportLoss`].
    ReportLoss(Lsn),
    /// See [`RequestBody::AcceptDamage`].
    AcceptDamage,
    /// See [`RequestBody::Archive`].
    Archive(Lsn),
    /// Reads at most [`MAX_CHUNK_BYTES`], whatever `max_bytes` is.
    Read {
        lsn: Lsn,
        max_bytes: u64,
    },
    /// Like `Read`, but for bytes of any term, committed or not. It needs a log node's role.
    Fetch {
        lsn: Lsn,
        max_bytes: u64,
    },
}

impl Query {
    fn get_data_limit(self) -> u32 {
        match self {
            Self::Read { max_bytes, .. } | Self::Fetch { max_bytes, .. } => {
                max_bytes.min(MAX_CHUNK_BYTES as u64) as u32
            }
            _ => 0,
        }
    }

    pub(super) fn get_cost(self) -> u32 {
        self.get_data_limit().max(MIN_REPLY_BYTES)
    }
}

/// A replica's answer to a [`Query`].
#[derive(Clone, Debug)]
pub enum Answer {
    State(Box<StateSample>),
    Read(ReadReply),
    Fetched(Box<Fetched>),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Call {
    pub(super) operation: OperationId,
    pub(super) timeline: TimelineId,
    pub(super) query: Query,
    /// A probe has shown that the replica serves this read without the object store.
    pub(super) is_local: bool,
}

impl Call {
    pub(super) fn new(operation: OperationId, timeline: TimelineId, query: Query) -> Self {
        Self {
            operation,
            timeline,
            query,
            is_local: false,
        }
    }
}

#[derive(Debug)]
pub(super) struct Reply {
    pub(super) node: NodeId,
    pub(super) call: Call,
    pub(super) result: Result<Answer, ReplicaFailure>,
}

/// The open session with a node, or the next one.
#[derive(Debug, Default)]
struct Session {
    /// For states, small reads and large reads, so that a probe does not wait for the reads that it
    /// tests, nor a small read for bulk reads.
    windows: [Window; 3],
    /// Equal requests are matched in order, so no call gets a reply that predates it.
    sent: FxHashMap<(TimelineId, RequestTag), VecDeque<Call>>,
    generations: Arc<BTreeMap<NodeId, Generation>>,
    last_request_id: u64,
    /// The operation that last received data, and when.
    last_read: Option<(OperationId, Instant)>,
    /// When bytes of a slow, incomplete frame last arrived.
    slow_frame_time: Option<Instant>,
}

impl Session {
    fn get_window_mut(&mut self, query: Query) -> &mut Window {
        &mut self.windows[match query {
            Query::Read { .. } | Query::Fetch { .. } => {
                1 + usize::from(query.get_cost() > MIN_REPLY_BYTES)
            }
            _ => 0,
        }]
    }

    fn handle_response(&mut self, node: NodeId, response: Response) -> Option<Reply> {
        let (timeline, body) = match response {
            Response::Reply { timeline, body } => (timeline, body),
            Response::Generations(entries) => {
                let generations = Arc::make_mut(&mut self.generations);
                // The session belongs to the generation that the node stated first.
                let own_entry = generations.get(&node).map(|&generation| (node, generation));
                generations.extend(entries.into_iter().chain(own_entry));
                return None;
            }
            _ => return None,
        };
        let (tag, mut result) = match body {
            ReplyBody::State(state) => {
                let sample = StateSample {
                    node,
                    state: *state,
                    generations: self.generations.clone(),
                };
                (RequestTag::GetState, Ok(Answer::State(Box::new(sample))))
            }
            ReplyBody::Read(read) => (RequestTag::Read(read.request_id), Ok(Answer::Read(read))),
            ReplyBody::Fetched(fetched) => (RequestTag::Fetch, Ok(Answer::Fetched(fetched))),
            ReplyBody::Refused(refused) => {
                (refused.tag, Err(ReplicaFailure::Refused(refused.refusal)))
            }
            _ => return None,
        };
        let Entry::Occupied(mut entry) = self.sent.entry((timeline, tag)) else {
            return None;
        };
        let call = entry.get_mut().pop_front()?;
        if entry.get().is_empty() {
            entry.remove();
        }
        self.get_window_mut(call.query).finish_call(call);
        if let Ok(Answer::State(sample)) = &result {
            for window in &mut self.windows {
                window.mark_local_read(call.operation, sample.state.progress.start_lsn);
            }
        }
        if let Ok(Answer::Read(read)) = &mut result {
            read.data.truncate(call.query.get_data_limit() as usize);
        }
        Some(Reply { node, call, result })
    }
}

#[derive(Debug, Default)]
pub(super) struct Calls {
    pub(super) links: Links,
    sessions: BTreeMap<NodeId, Session>,
    replies: VecDeque<Reply>,
    /// The nodes whose slow frames have advanced since [`Self::record_slow_frames`].
    slow_nodes: Vec<NodeId>,
}

impl Calls {
    pub(super) fn queue_call(&mut self, node: NodeId, call: Call) {
        self.links.connect_node(node);
        let session = self.sessions.entry(node).or_default();
        session.get_window_mut(call.query).push_call(call);
    }

    pub(super) fn is_window_full(&mut self, node: NodeId, query: Query) -> bool {
        (self.sessions.get_mut(&node))
            .is_some_and(|session| session.get_window_mut(query).is_full())
    }

    /// Sends the waiting calls that fit their windows, unless their operation has ended.
    pub(super) fn send_calls(&mut self, is_running: impl Fn(OperationId) -> bool) {
        for (&node, session) in &mut self.sessions {
            for window in &mut session.windows {
                while self.links.is_open(node)
                    && let Some(call) = window.start_call()
                {
                    if !is_running(call.operation) {
                        window.finish_call(call);
                        continue;
                    }
                    session.last_request_id += 1;
                    let body = match call.query {
                        Query::GetState => RequestBody::GetState,
                        Query::ResetObservedCommit(end_lsn) => {
                            RequestBody::ResetObservedCommit(end_lsn)
                        }
                        Query::ResumeFromStore(start) => RequestBody::ResumeFromStore(start),
                        Query::ReportLoss(lsn) => RequestBody::ReportLoss(lsn),
                        Query::Archive(lsn) => RequestBody::Archive(lsn),
                        Query::AcceptDamage => RequestBody::AcceptDamage,
                        Query::Read { lsn, .. } => RequestBody::Read(Read {
                            request_id: session.last_request_id,
                            lsn,
                            max_bytes: call.query.get_data_limit(),
                        }),
                        Query::Fetch { lsn, .. } => RequestBody::Fetch(Box::new(Fetch {
                            history: Default::default(),
                            commit_lsn: lsn,
                            end_lsn: lsn,
                            max_bytes: call.query.get_data_limit(),
                        })),
                    };
                    let key = (call.timeline, body.get_tag());
                    session.sent.entry(key).or_default().push_back(call);
                    self.links.send_request(node, call.timeline, body);
                }
            }
        }
    }

    pub(super) fn handle_link_event(&mut self, node: NodeId, event: LinkEvent) {
        match event {
            LinkEvent::Opened => self.links.set_open(node, true),
            LinkEvent::Responses(responses) if responses.is_empty() => self.slow_nodes.push(node),
            LinkEvent::Responses(responses) => {
                let session = self.sessions.entry(node).or_default();
                for response in responses {
                    self.replies.extend(session.handle_response(node, response));
                }
            }
            LinkEvent::Closed => {
                self.links.set_open(node, false);
                self.fail_calls(node, &ReplicaFailure::Disconnected);
            }
        }
    }

    /// Fails every call to `node`, with which no session is open.
    pub(super) fn fail_calls(&mut self, node: NodeId, failure: &ReplicaFailure) {
        debug_assert!(!self.links.is_open(node));
        let session = self.sessions.remove(&node).unwrap_or_default();
        let waiting = session.windows.map(Window::into_waiting_calls);
        for call in session.sent.into_values().chain(waiting).flatten() {
            let result = Err(failure.clone());
            self.replies.push_back(Reply { node, call, result });
        }
    }

    pub(super) fn iter_awaited_nodes(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.sessions.keys().copied();
        nodes.filter(|&node| !self.links.is_open(node))
    }

    pub(super) fn poll_reply(&mut self, now: Instant) -> Option<Reply> {
        let reply = self.replies.pop_front()?;
        if matches!(&reply.result, Ok(Answer::Read(read)) if !read.data.is_empty())
            && let Some(session) = self.sessions.get_mut(&reply.node)
        {
            session.last_read = Some((reply.call.operation, now));
        }
        Some(reply)
    }

    pub(super) fn record_slow_frames(&mut self, now: Instant) {
        for node in self.slow_nodes.drain(..) {
            if let Some(session) = self.sessions.get_mut(&node) {
                session.slow_frame_time = Some(now);
            }
        }
    }

    pub(super) fn get_slow_frame_time(&self, node: NodeId) -> Option<Instant> {
        self.sessions.get(&node)?.slow_frame_time
    }

    /// Returns when `node` last sent data, if that was for an operation before `operation`.
    pub(super) fn find_earlier_read(
        &self,
        node: NodeId,
        operation: OperationId,
    ) -> Option<Instant> {
        let (earlier, time) = self.sessions.get(&node)?.last_read?;
        (earlier < operation).then_some(time)
    }
}
