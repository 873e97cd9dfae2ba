//! The broker side: sessions, quotas and the routing of reports to subscribers.

mod outbox;
mod queries;
mod quotas;
mod rankings;
mod refusals;
mod session;
mod table;
mod unary;
mod views;
mod write_rates;

use std::collections::BTreeMap;
use std::time::Duration;

use slab::Slab;
use walbroker_core::timeouts::CLIENT_SILENCE_TIMEOUT;
use walbroker_core::{ClusterId, Instant, TenantId};

use self::quotas::{Quota, SessionClass};
pub use self::rankings::{Metric, Metrics, RankedTenant, RankedTimeline, Rankings};
use self::refusals::RecentRefusals;
use self::session::{Cluster, Session};
pub use self::session::{SessionError, SessionId};
use self::table::RoutingTable;
pub use self::unary::Publication;
pub use self::views::{LagScan, is_released};
pub use self::write_rates::{CommitHistory, CommitSnapshot};
use super::flow::Backlog;
use super::rows::MAX_HANDLE_COUNT;
use super::{BrokerMessage, ClientMessage, Participant, ProtocolError, Registration};

const MAX_RACK_BYTES: usize = 255;
/// At the default flush interval, the messages to this many sessions alone take most of a core.
const LARGE_FLEET_SESSION_COUNT: usize = 1000;

/// The pacing and the quotas of a [`Router`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouterSettings {
    /// A subscriber gets at most one partial batch in each interval of this length. The interval
    /// grows by half above 1,000 sessions.
    pub flush_interval: Duration,
    pub max_sessions: u16,
    /// Values above [`MAX_HANDLE_COUNT`] have the effect of that limit.
    pub max_session_timelines: usize,
    /// The limit on the sum of all sessions' timelines. It bounds the router's memory.
    pub max_registrations: usize,
}

impl Default for RouterSettings {
    fn default() -> Self {
        Self {
            flush_interval: Duration::from_millis(32),
            max_sessions: 4096,
            max_session_timelines: 1_000_000,
            max_registrations: 12_000_000,
        }
    }
}

/// The size of a router's state, and its counters since it was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RouterStatistics {
    pub cluster_count: usize,
    pub session_count: usize,
    pub timeline_count: usize,
    pub registration_count: usize,
    pub opened_session_count: u64,
    pub expired_session_count: u64,
    /// Sessions and registrations that a quota refused.
    pub refusal_count: u64,
    /// Reports received from publishers.
    pub update_count: u64,
    /// Reports sent to subscribers.
    pub delivery_count: u64,
    /// Deliveries that a newer report replaced before they were sent.
    pub conflated_count: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

/// Keeps the latest report per timeline and node, and routes it to the timeline's subscribers.
///
/// All state belongs to a session and ends with it. After a batch of inputs, and at the earliest
/// [`Self::get_deadline`], the driver calls [`Self::poll_message`] for every session. It also calls
/// [`Self::expire_session`] about once a second. After any error the session is closed.
#[derive(Clone, Debug)]
pub struct Router {
    settings: RouterSettings,
    sessions: Slab<Session>,
    clusters: BTreeMap<ClusterId, Cluster>,
    table: RoutingTable,
    session_quota: Quota,
    handle_quota: Quota,
    refusals: RecentRefusals,
    counters: RouterStatistics,
}

impl Default for Router {
    fn default() -> Self {
        Self::new(RouterSettings::default())
    }
}

impl Router {
    /// Creates a router without sessions.
    pub fn new(settings: RouterSettings) -> Self {
        Self {
            settings,
            sessions: Slab::new(),
            clusters: BTreeMap::new(),
            table: RoutingTable::default(),
            session_quota: Quota::new("max_sessions", settings.max_sessions.into()),
            handle_quota: Quota::new("max_registrations", settings.max_registrations),
            refusals: RecentRefusals::default(),
            counters: RouterStatistics::default(),
        }
    }

    /// Opens a session, which replaces any session of the same node with at most its incarnation.
    /// A tenant replaces only its own sessions, and a session without a tenant replaces any tenant's.
    /// With `tenant`, it receives only the reports that were registered for that tenant, and its
    /// own reports are registered for that tenant.
    pub fn open_session(
        &mut self,
        now: Instant,
        participant: Participant,
        tenant: Option<TenantId>,
    ) -> Result<SessionId, SessionError> {
        self.close_predecessor(&participant, tenant)?;
        (self.session_quota)
            .acquire_units(SessionClass::new(&participant, tenant), 1)
            .inspect_err(|&error| {
                self.counters.refusal_count += 1;
                self.refusals.record_refusal(now, &participant, error);
            })?;
        self.counters.opened_session_count += 1;
        let id = SessionId {
            index: self.sessions.vacant_key() as u16,
            serial: self.counters.opened_session_count,
        };
        let cluster = self.clusters.entry(participant.cluster).or_default();
        cluster.add_session(id, participant.reporter.as_ref());
        self.table.add_session(id.index, &participant, tenant);
        (self.sessions).insert(Session::new(now, id, participant, tenant));
        Ok(id)
    }

    /// Makes each timeline of a session count `weight` times towards `max_registrations`, because
    /// the driver holds more memory for it. The session must not have had a message.
    pub fn set_handle_weight(&mut self, id: SessionId, weight: usize) {
        if self.get_session(id).is_ok() {
            assert_eq!(self.table.get_handle_count(id.index), 0);
            self.sessions[id.index.into()].handle_weight = weight;
        }
    }

    /// Removes a session with its reports and subscriptions, unless it is closed already.
    pub fn close_session(&mut self, id: SessionId) {
        if self.get_session(id).is_err() {
            return;
        }
        let session = self.sessions.remove(id.index.into());
        let handle_count = self.table.get_handle_count(id.index);
        self.session_quota.release_units(session.get_class(), 1);
        self.handle_quota
            .release_units(session.get_class(), handle_count * session.handle_weight);
        self.table.remove_session(id.index);
        let Participant { cluster, reporter } = session.participant;
        if let Some(state) = self.clusters.get_mut(&cluster)
            && state.remove_session(id, reporter.as_ref()) == 0
        {
            self.clusters.remove(&cluster);
        }
    }

    /// Closes one session that has been silent for [`CLIENT_SILENCE_TIMEOUT`], and returns it.
    /// Closing takes milliseconds, so the driver can route between calls.
    pub fn expire_session(&mut self, now: Instant) -> Option<SessionId> {
        self.refusals.expire_refusals(now);
        let (_, session) = (self.sessions.iter())
            .find(|(_, session)| now - session.last_message_time >= CLIENT_SILENCE_TIMEOUT)?;
        let id = session.id;
        self.close_session(id);
        self.counters.expired_session_count += 1;
        Some(id)
    }

    /// Applies a client's message.
    pub fn handle_message(
        &mut self,
        now: Instant,
        id: SessionId,
        message: &ClientMessage,
    ) -> Result<(), SessionError> {
        self.get_session(id)?;
        self.apply_message(now, id.index, message)
            .inspect_err(|_| self.close_session(id))
            .map_err(SessionError::Protocol)
    }

    /// Returns the next message for a session if one is due.
    pub fn poll_message(
        &mut self,
        now: Instant,
        id: SessionId,
    ) -> Result<Option<BrokerMessage>, SessionError> {
        if now < self.get_deadline(id)? {
            return Ok(None);
        }
        let session = &mut self.sessions[id.index.into()];
        let mut message = BrokerMessage::default();
        if session.flow.has_credit() {
            message.rows = self.table.take_rows(id.index);
            let cluster = &self.clusters[&session.participant.cluster];
            message.loads = session.collect_loads(now, cluster);
            if let Some(cursor) = &mut session.query_cursor {
                message.queries = cluster.queries.read_queries(cursor);
            }
            message.refusal = session.refusal.take().map(|error| error.to_string());
        }
        message.acknowledged_cost = session.flow.record_sent(now, message.get_cost());
        self.counters.delivery_count += message.rows.get_row_count() as u64;
        self.counters.sent_bytes += message.rows.get_byte_count() as u64;
        Ok(Some(message))
    }

    /// Returns when the next message for a session is due.
    pub fn get_deadline(&self, id: SessionId) -> Result<Instant, SessionError> {
        let session = self.get_session(id)?;
        let mut backlog = self.table.outboxes.get(id.index).get_backlog();
        let queries = &self.clusters[&session.participant.cluster].queries;
        if matches!(backlog, Backlog::Empty)
            && session
                .query_cursor
                .is_some_and(|cursor| queries.has_query(cursor))
        {
            backlog = Backlog::PartialBatch;
        }
        let mut flush_interval = self.settings.flush_interval;
        if self.sessions.len() > LARGE_FLEET_SESSION_COUNT {
            flush_interval += flush_interval / 2;
        }
        Ok(session.get_deadline(backlog, flush_interval))
    }

    /// Returns the size of the state and the counters.
    pub fn get_statistics(&self) -> RouterStatistics {
        RouterStatistics {
            cluster_count: self.clusters.len(),
            session_count: self.sessions.len(),
            timeline_count: self.table.get_timeline_count(),
            registration_count: (self.sessions.iter())
                .map(|(index, _)| self.table.get_entry_counts(index as u16))
                .map(|counts| counts.registration_count as usize)
                .sum(),
            conflated_count: self.table.outboxes.conflated_count,
            ..self.counters
        }
    }

    fn get_session(&self, id: SessionId) -> Result<&Session, SessionError> {
        (self.sessions.get(id.index.into()))
            .filter(|session| session.id == id)
            .ok_or(SessionError::Closed)
    }

    fn close_predecessor(
        &mut self,
        participant: &Participant,
        tenant: Option<TenantId>,
    ) -> Result<(), SessionError> {
        let Some(reporter) = &participant.reporter else {
            return Ok(());
        };
        if reporter.rack.len() > MAX_RACK_BYTES {
            return Err(SessionError::RackTooLong(reporter.rack.len()));
        }
        let cluster = self.clusters.get(&participant.cluster);
        if let Some(predecessor) = cluster.and_then(|cluster| cluster.nodes.get(&reporter.node)) {
            let predecessor_tenant = self.get_session(predecessor.session)?.tenant;
            if tenant.is_some() && tenant != predecessor_tenant {
                return Err(SessionError::IdInUse(reporter.node));
            }
            if tenant == predecessor_tenant
                && reporter.incarnation < predecessor.reporter.incarnation
            {
                return Err(SessionError::StaleIncarnation {
                    node: reporter.node,
                    current: predecessor.reporter.incarnation,
                });
            }
            self.close_session(predecessor.session);
        }
        Ok(())
    }

    fn apply_message(
        &mut self,
        now: Instant,
        index: u16,
        message: &ClientMessage,
    ) -> Result<(), ProtocolError> {
        let session = &mut self.sessions[index.into()];
        session.last_message_time = now;
        session.is_republished |= !message.has_backlog;
        (session.flow).record_received(now, message.get_cost(), message.acknowledged_cost)?;
        let cluster = session.participant.cluster;
        let node = (session.participant.reporter.as_ref()).map(|reporter| reporter.node);
        for &handle in &message.removed_handles {
            self.table.remove_registration(index, handle);
        }
        self.table
            .prefetch_registrations(cluster, &message.registrations);
        for registration in &message.registrations {
            if registration.is_publisher && node.is_none() {
                return Err(ProtocolError::MissingReporter);
            }
            if let Err(error) = self.add_registration(index, registration) {
                self.record_refused_registration(now, index, error);
                self.sessions[index.into()].refusal = Some(error);
            }
        }
        self.update_queries(index, message);
        self.table.route_rows(now, index, &message.rows)?;
        self.counters.update_count += message.rows.get_row_count() as u64;
        self.counters.received_bytes += message.rows.get_byte_count() as u64;
        if let (Some(load), Some(cluster)) = (message.load, self.clusters.get_mut(&cluster)) {
            cluster.set_load(node.ok_or(ProtocolError::MissingReporter)?, load);
        }
        Ok(())
    }

    /// Replaces the queries of the handles that `message` has just removed or registered.
    fn update_queries(&mut self, index: u16, message: &ClientMessage) {
        let Session {
            id, participant, ..
        } = &self.sessions[index.into()];
        let cluster = self.clusters.get_mut(&participant.cluster);
        let queries = &mut cluster.expect("a session has a cluster").queries;
        for &handle in &message.removed_handles {
            queries.remove_query(*id, handle);
        }
        for registration in &message.registrations {
            queries.remove_query(*id, registration.handle);
            if !registration.is_publisher && self.table.is_registered(index, registration.handle) {
                queries.add_query(*id, registration.handle, registration.timeline);
            }
        }
    }

    fn add_registration(
        &mut self,
        index: u16,
        registration: &Registration,
    ) -> Result<(), SessionError> {
        let handle_count = registration.handle as usize + 1;
        let added_count = handle_count.saturating_sub(self.table.get_handle_count(index));
        if added_count > 0 {
            let limit = self.settings.max_session_timelines.min(MAX_HANDLE_COUNT);
            if handle_count > limit {
                let quota = "max_session_timelines";
                return Err(SessionError::QuotaExceeded { quota, limit });
            }
            let session = &self.sessions[index.into()];
            self.handle_quota
                .acquire_units(session.get_class(), added_count * session.handle_weight)?;
            self.table.grow_handles(index, handle_count);
        }
        self.table.add_registration(index, registration)
    }
}
