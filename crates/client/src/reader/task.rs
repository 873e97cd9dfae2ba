//! The task that matches a reader's requests with their replies.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::time::MissedTickBehavior;
use walbroker_core::links::{LinkEvent, Links};
use walbroker_core::progress::NodeLoad;
use walbroker_core::protocol::{ReplyBody, Request, RequestTag, Response};
use walbroker_core::{Generation, NodeId, TimelineId};

use crate::{LinkError, ReplicaError, SessionPool};

/// How often calls that wait for a session check whether connecting has failed.
const CONNECT_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct Answer {
    pub(super) body: ReplyBody,
    pub(super) generations: Arc<BTreeMap<NodeId, Generation>>,
}

pub(super) type NodeLoads = Arc<Mutex<FxHashMap<NodeId, NodeLoad>>>;

type AnswerSender = oneshot::Sender<Result<Answer, ReplicaError>>;

/// A `GetState` or `Read` request.
pub(super) struct Call {
    pub(super) node: NodeId,
    pub(super) request: Request,
    pub(super) answer: AnswerSender,
}

#[derive(Default)]
struct Session {
    /// Equal requests are matched in order, so no call gets a reply that predates it.
    calls: FxHashMap<(TimelineId, RequestTag), VecDeque<AnswerSender>>,
    generations: Arc<BTreeMap<NodeId, Generation>>,
}

impl Session {
    fn handle_response(&mut self, node: NodeId, response: Response) {
        match response {
            Response::Generations(entries) => {
                let generations = Arc::make_mut(&mut self.generations);
                // The session belongs to the disk generation that the node stated first.
                let own_entry = generations.get(&node).map(|&generation| (node, generation));
                generations.extend(entries.into_iter().chain(own_entry));
            }
            Response::Heartbeat(_) | Response::PeerStatus(_) => {}
            Response::Reply { timeline, body } => self.handle_reply(timeline, body),
        }
    }

    fn handle_reply(&mut self, timeline: TimelineId, body: ReplyBody) {
        let (tag, result) = match body {
            ReplyBody::State(_) => (RequestTag::GetState, Ok(body)),
            ReplyBody::Read(ref read) => (RequestTag::Read(read.request_id), Ok(body)),
            ReplyBody::Refused(refused) => (refused.tag, Err(refused.refusal.into())),
            _ => return,
        };
        let Entry::Occupied(mut entry) = self.calls.entry((timeline, tag)) else {
            return;
        };
        if let Some(answer) = entry.get_mut().pop_front() {
            let generations = self.generations.clone();
            _ = answer.send(result.map(|body| Answer { body, generations }));
        }
        if entry.get().is_empty() {
            entry.remove();
        }
    }
}

pub(super) struct ReaderTask {
    pool: SessionPool,
    links: Links,
    loads: NodeLoads,
    sessions: FxHashMap<NodeId, Session>,
    /// Calls to nodes whose first connection attempt is in progress.
    waiting_calls: Vec<Call>,
}

impl ReaderTask {
    pub(super) fn new(pool: SessionPool, loads: NodeLoads) -> Self {
        Self {
            pool,
            links: Links::default(),
            loads,
            sessions: FxHashMap::default(),
            waiting_calls: Vec::new(),
        }
    }

    pub(super) async fn run_calls(mut self, mut receiver: mpsc::UnboundedReceiver<Call>) {
        let mut poll_timer = tokio::time::interval(CONNECT_POLL_INTERVAL);
        poll_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut calls = Vec::new();
        loop {
            tokio::select! {
                call_count = receiver.recv_many(&mut calls, usize::MAX) => {
                    if call_count == 0 {
                        return;
                    }
                }
                (node, event) = self.pool.next_event() => {
                    if event == LinkEvent::Opened {
                        calls.extend(self.waiting_calls.extract_if(.., |call| call.node == node));
                    }
                    self.handle_link_event(node, event);
                }
                _ = poll_timer.tick(), if !self.waiting_calls.is_empty() => {
                    calls.append(&mut self.waiting_calls);
                }
            }
            for call in calls.drain(..).filter(|call| !call.answer.is_closed()) {
                self.send_call(call);
            }
            self.pool.execute_commands(&mut self.links);
        }
    }

    fn send_call(&mut self, call: Call) {
        if let Some(session) = self.sessions.get_mut(&call.node) {
            let Request { timeline, body } = call.request;
            session
                .calls
                .entry((timeline, body.get_tag()))
                .or_default()
                .push_back(call.answer);
            self.links.send_request(call.node, timeline, body);
            return;
        }
        self.links.connect_node(call.node);
        match self.pool.get_last_error(call.node) {
            None | Some(LinkError::Connecting) => self.waiting_calls.push(call),
            Some(error) => _ = call.answer.send(Err(error.into())),
        }
    }

    fn handle_link_event(&mut self, node: NodeId, event: LinkEvent) {
        match event {
            LinkEvent::Opened => {
                self.links.set_open(node, true);
                self.sessions.insert(node, Session::default());
            }
            LinkEvent::Responses(responses) => {
                let session = self.sessions.entry(node).or_default();
                for response in responses {
                    if let Response::Heartbeat(heartbeat) = response {
                        self.loads.lock().insert(node, heartbeat.load);
                    }
                    session.handle_response(node, response);
                }
            }
            LinkEvent::Closed => {
                self.links.set_open(node, false);
                let error = self
                    .pool
                    .get_last_error(node)
                    .unwrap_or(LinkError::Connecting);
                let session = self.sessions.remove(&node).unwrap_or_default();
                for answer in session.calls.into_values().flatten() {
                    _ = answer.send(Err(error.clone().into()));
                }
            }
        }
    }
}
