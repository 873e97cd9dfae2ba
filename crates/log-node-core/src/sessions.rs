//! Incoming sessions and their unsent responses.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_core::flow::{MemoryOwner, TenantUsage};
use walbroker_core::protocol::{
    Heartbeat, Hello, Request, Response, STREAM_WINDOW_BYTES, SessionRole,
};
use walbroker_core::timeouts::{IDLE_SESSION_DELAY, MAX_HEARTBEAT_INTERVAL};
use walbroker_core::{Instant, TimelineId};

use super::{LogNode, SessionId};

/// The limit on the total capacity of the spare vectors.
const MAX_SPARE_CAPACITY: usize = (2 << 20) / size_of::<Response>();

#[derive(Debug)]
pub(super) struct Session {
    pub(super) role: SessionRole,
    pub(super) last_request_time: Instant,
    /// When bytes of a slow, incomplete frame last arrived.
    pub(super) slow_frame_time: Option<Instant>,
    pub(super) credit_bytes: u64,
    /// The credit that streams have reserved for reads of the object store.
    pub(super) store_credit_bytes: u64,
    /// Streams that have data and no credit.
    pub(super) waiting_streams: Vec<TimelineId>,
    /// The timelines with a read-only stream, so that closing the session visits no other.
    pub(super) subscribed_timelines: FxHashSet<TimelineId>,
    heartbeat_interval: Duration,
    permits_idling: bool,
    last_response_time: Instant,
    last_reply_time: Instant,
    /// The last heartbeat has announced the longer interval, and no reply has followed.
    is_idle: bool,
    heartbeat_deadline: Instant,
    responses: Vec<Response>,
}

#[derive(Debug, Default)]
struct Outbox {
    ready_sessions: VecDeque<SessionId>,
    /// A batch costs less to encode than to allocate and grow.
    spare_vectors: Vec<Vec<Response>>,
    spare_capacity: usize,
}

#[derive(Debug, Default)]
pub(super) struct Sessions {
    sessions: FxHashMap<SessionId, Session>,
    tenant_sessions: TenantUsage,
    outbox: Outbox,
    /// Accepted sessions whose first response waits for the node's return.
    pub(super) deferred_hellos: BTreeMap<SessionId, Hello>,
    /// Closed sessions whose streams the replicas still list.
    pub(super) closed_consumers: FxHashSet<SessionId>,
    /// Requests for timelines that the node does not yet know, with their arrival times.
    pub(super) early_requests: Vec<(Instant, SessionId, Request)>,
}

impl Sessions {
    pub(super) fn insert_session(&mut self, now: Instant, id: SessionId, hello: &Hello) {
        let session = Session {
            role: hello.role,
            last_request_time: now,
            slow_frame_time: None,
            credit_bytes: STREAM_WINDOW_BYTES,
            store_credit_bytes: 0,
            waiting_streams: Vec::new(),
            subscribed_timelines: FxHashSet::default(),
            heartbeat_interval: hello.heartbeat_interval,
            permits_idling: hello.permits_idling,
            last_response_time: now,
            last_reply_time: now,
            is_idle: false,
            heartbeat_deadline: now,
            responses: Vec::new(),
        };
        self.remove_session(id);
        self.sessions.insert(id, session);
        if let MemoryOwner::Tenant(tenant) = hello.role.into() {
            self.tenant_sessions.add_units(tenant, 1);
        }
    }

    pub(super) fn remove_session(&mut self, id: SessionId) -> Option<Session> {
        let session = self.sessions.remove(&id)?;
        if let MemoryOwner::Tenant(tenant) = session.role.into() {
            self.tenant_sessions.release_units(tenant, 1);
        }
        Some(session)
    }

    /// Returns whether a client may open a session. Beyond `limit`, a reserve keeps one tenant from
    /// excluding other clients. Its size makes the share of a lone tenant equal to `limit`.
    pub(super) fn has_capacity(&self, role: SessionRole, limit: usize) -> bool {
        let (session_count, limit) = (self.get_session_count() as u64, limit as u64);
        let (tenants, total_limit) = (&self.tenant_sessions, TenantUsage::compute_total(limit));
        let is_within_share = match role.into() {
            MemoryOwner::Tenant(tenant) => tenants.get_available_units(tenant, total_limit) > 0,
            _ => session_count - tenants.get_used_units() < limit,
        };
        session_count < total_limit && is_within_share
    }

    pub(super) fn get_session_count(&self) -> usize {
        self.sessions.len() + self.deferred_hellos.len()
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

    pub(super) fn send_response(&mut self, id: SessionId, mut response: Response) {
        if let Some(session) = self.sessions.get_mut(&id) {
            if let Response::Reply { body, .. } = &mut response
                && !matches!(session.role, SessionRole::Peer { .. })
            {
                body.hide_writer_ids();
            }
            self.outbox.push_response(id, session, response);
        }
    }

    pub(super) fn broadcast_response(&mut self, response: &Response) {
        for (&id, session) in &mut self.sessions {
            self.outbox.push_response(id, session, response.clone());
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
        build_heartbeat: impl Fn(SessionRole, bool) -> Heartbeat,
    ) {
        for (&id, session) in &mut self.sessions {
            let is_due = !session.is_idle
                && session.responses.is_empty()
                && now - session.last_response_time >= session.heartbeat_interval;
            if is_due || now >= session.heartbeat_deadline {
                session.heartbeat_deadline = now + MAX_HEARTBEAT_INTERVAL;
                session.is_idle = session.permits_idling
                    && session.responses.is_empty()
                    && now - session.last_reply_time >= IDLE_SESSION_DELAY;
                let heartbeat = Response::Heartbeat(build_heartbeat(session.role, session.is_idle));
                self.outbox.push_response(id, session, heartbeat);
            }
        }
    }

    pub(super) fn poll_responses(&mut self, now: Instant) -> Option<(SessionId, Vec<Response>)> {
        while let Some(id) = self.outbox.ready_sessions.pop_front() {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.last_response_time = now;
                if session
                    .responses
                    .iter()
                    .any(|response| response.get_timeline().is_some())
                {
                    (session.last_reply_time, session.is_idle) = (now, false);
                }
                return Some((id, std::mem::take(&mut session.responses)));
            }
        }
        None
    }
}

impl LogNode {
    /// Lets a later batch use the allocation of one from [`Self::poll_responses`].
    pub fn recycle_responses(&mut self, mut responses: Vec<Response>) {
        let outbox = &mut self.context.sessions.outbox;
        if (1..=MAX_SPARE_CAPACITY - outbox.spare_capacity).contains(&responses.capacity()) {
            responses.clear();
            outbox.spare_capacity += responses.capacity();
            outbox.spare_vectors.push(responses);
        }
    }
}

impl Outbox {
    fn push_response(&mut self, id: SessionId, session: &mut Session, response: Response) {
        if session.responses.is_empty() {
            self.ready_sessions.push_back(id);
            session.responses = self.spare_vectors.pop().unwrap_or_default();
            self.spare_capacity -= session.responses.capacity();
        }
        session.responses.push(response);
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::protocol::ReplyBody;

    use super::*;

    /// Returns the heartbeats in each of 9 s, with one reply after 7 s.
    fn count_heartbeats(permits_idling: bool) -> [usize; 9] {
        let (mut sessions, id, mut counts) = (Sessions::default(), SessionId(1), [0; 9]);
        let hello = Hello {
            cluster: Default::default(),
            target: walbroker_core::NodeId(1),
            role: SessionRole::Client { tenant: None },
            heartbeat_interval: Duration::from_millis(100),
            permits_idling,
        };
        sessions.insert_session(Instant::ZERO, id, &hello);
        for tick in 0..180 {
            let now = Instant::ZERO + Duration::from_millis(50) * tick;
            if tick == 141 {
                let (timeline, body) = (TimelineId::default(), ReplyBody::State(Box::default()));
                sessions.send_response(id, Response::Reply { timeline, body });
            }
            sessions.send_heartbeats(now, |_, is_idle| Heartbeat {
                load: Default::default(),
                is_draining: false,
                incarnation: Default::default(),
                is_recovering: false,
                is_idle,
                upload_limit: None,
            });
            counts[tick as usize / 20] += usize::from(sessions.poll_responses(now).is_some());
        }
        counts
    }

    #[test]
    fn heartbeats_slow_down_only_while_a_permitting_session_is_idle() {
        assert_eq!(count_heartbeats(true), [10, 10, 10, 10, 10, 1, 1, 11, 10]);
        assert_eq!(
            count_heartbeats(false),
            [10, 10, 10, 10, 10, 10, 10, 11, 10]
        );
    }
}
