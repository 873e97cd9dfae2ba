//! Incoming sessions and their unsent responses.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::SessionId;
use crate::protocol::{Heartbeat, Hello, Request, Response, STREAM_WINDOW_BYTES, SessionRole};
use crate::timeouts::MAX_HEARTBEAT_INTERVAL;
use crate::{Instant, TimelineId};

#[derive(Debug)]
pub(super) struct Session {
    pub(super) role: SessionRole,
    pub(super) last_request_time: Instant,
    pub(super) credit_bytes: u64,
    /// Streams that have data and no credit.
    pub(super) waiting_streams: Vec<TimelineId>,
    heartbeat_interval: Duration,
    last_response_time: Instant,
    heartbeat_deadline: Instant,
    responses: Vec<Response>,
    /// The length of the last batch, which predicts that of the next.
    last_response_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct Sessions {
    sessions: FxHashMap<SessionId, Session>,
    ready_sessions: VecDeque<SessionId>,
    /// Requests for timelines that the node does not yet know, with their arrival times.
    pub(super) early_requests: Vec<(Instant, SessionId, Request)>,
}

impl Sessions {
    pub(super) fn insert_session(&mut self, now: Instant, id: SessionId, hello: &Hello) {
        let session = Session {
            role: hello.role,
            last_request_time: now,
            credit_bytes: STREAM_WINDOW_BYTES,
            waiting_streams: Vec::new(),
            heartbeat_interval: hello.heartbeat_interval,
            last_response_time: now,
            heartbeat_deadline: now,
            responses: Vec::new(),
            last_response_count: 0,
        };
        self.sessions.insert(id, session);
    }

    pub(super) fn remove_session(&mut self, id: SessionId) -> Option<Session> {
        self.sessions.remove(&id)
    }

    pub(super) fn get_session_count(&self) -> usize {
        self.sessions.len()
    }

    pub(super) fn iter_roles(&self) -> impl Iterator<Item = (SessionId, SessionRole)> {
        self.sessions
            .iter()
            .map(|(&id, session)| (id, session.role))
    }

    pub(super) fn get_session(&self, id: SessionId) -> Option<&Session> {
        self.sessions.get(&id)
    }

    pub(super) fn get_session_mut(&mut self, id: SessionId) -> Option<&mut Session> {
        self.sessions.get_mut(&id)
    }

    pub(super) fn send_response(&mut self, id: SessionId, response: Response) {
        if let Some(session) = self.sessions.get_mut(&id) {
            push_response(&mut self.ready_sessions, id, session, response);
        }
    }

    pub(super) fn broadcast_response(&mut self, response: &Response) {
        for (&id, session) in &mut self.sessions {
            push_response(&mut self.ready_sessions, id, session, response.clone());
        }
    }

    /// Makes the next [`Self::send_heartbeats`] reach every session.
    pub(super) fn expire_heartbeats(&mut self) {
        for session in self.sessions.values_mut() {
            session.heartbeat_deadline = Instant::ZERO;
        }
    }

    /// Makes the next [`Self::send_heartbeats`] reach every log node.
    pub(super) fn expire_peer_heartbeats(&mut self) {
        for session in self.sessions.values_mut() {
            if matches!(session.role, SessionRole::Peer { .. }) {
                session.heartbeat_deadline = Instant::ZERO;
            }
        }
    }

    pub(super) fn send_heartbeats(
        &mut self,
        now: Instant,
        build_heartbeat: impl Fn(SessionRole) -> Heartbeat,
    ) {
        for (&id, session) in &mut self.sessions {
            let is_idle = session.responses.is_empty()
                && now - session.last_response_time >= session.heartbeat_interval;
            if is_idle || now >= session.heartbeat_deadline {
                session.heartbeat_deadline = now + MAX_HEARTBEAT_INTERVAL;
                let heartbeat = Response::Heartbeat(build_heartbeat(session.role));
                push_response(&mut self.ready_sessions, id, session, heartbeat);
            }
        }
    }

    pub(super) fn poll_responses(&mut self, now: Instant) -> Option<(SessionId, Vec<Response>)> {
        while let Some(id) = self.ready_sessions.pop_front() {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.last_response_time = now;
                session.last_response_count = session.responses.len();
                return Some((id, std::mem::take(&mut session.responses)));
            }
        }
        None
    }
}

fn push_response(
    ready_sessions: &mut VecDeque<SessionId>,
    id: SessionId,
    session: &mut Session,
    response: Response,
) {
    if session.responses.is_empty() {
        ready_sessions.push_back(id);
        session
            .responses
            .reserve(session.last_response_count * 3 / 2);
    }
    session.responses.push(response);
}
