//! Routing of sessions, requests, peer replies and broker reports to replicas.

use std::time::Duration;

use walbroker_catalog::{Catalog, ConsumerSpec};
use walbroker_core::links::LinkEvent;
use walbroker_core::progress::{NodeRole, Report};
use walbroker_core::protocol::{
    Candidacy, Hello, Refusal, Refused, ReplyBody, Request, RequestBody, RequestTag, Response,
    STREAM_WINDOW_BYTES, SessionError, SessionRole,
};
use walbroker_core::{Instant, NodeId, TimelineId};

use super::authorization::{authorize_request, is_follower_request, is_trusted_writer, is_visible};
use super::context::Context;
use super::disk_queue::{BatchNumber, Output};
use super::replica::Replica;
use super::replica_table::{ReplicaIndex, Slice};
use super::{LogNode, SessionId};
use crate::load::admission::RequestCounts;

/// Beyond either limit, a request for an unknown timeline is refused, and its sender retries.
const MAX_EARLY_REQUEST_COUNT: usize = 4096;
const EARLY_REQUEST_TIMEOUT: Duration = Duration::from_millis(100);

impl LogNode {
    /// Accepts or refuses an incoming session.
    pub fn open_session(
        &mut self,
        now: Instant,
        session: SessionId,
        hello: &Hello,
    ) -> Result<(), SessionError> {
        let context = &mut self.context;
        context.now = now;
        if hello.cluster != self.identity.cluster {
            return Err(SessionError::WrongCluster {
                expected: hello.cluster,
                actual: self.identity.cluster,
            });
        }
        if hello.target != context.node {
            return Err(SessionError::WrongNode {
                expected: hello.target,
                actual: context.node,
            });
        }
        let limit = context.settings.max_session_count;
        match hello.role {
            // Clients must not be able to exclude the fleet's own nodes.
            SessionRole::Client { .. }
            | SessionRole::Consumer {
                tenant: Some(_), ..
            } if !context.sessions.has_capacity(hello.role, limit) => {
                return Err(SessionError::TooManySessions { limit });
            }
            SessionRole::Peer { node, generation } => {
                let current = context.writer.get_generations().get_generation(node);
                // An excluded peer learns of its exclusion from the first response.
                if generation.get_disk_generation() < current.get_disk_generation() {
                    return Err(SessionError::StaleGeneration {
                        node,
                        generation,
                        current,
                    });
                }
                context.raise_generations([(node, generation)]);
                context.exclusion.expire_status();
                // A restarted peer keeps its leases while this node's own session is reconnecting.
                context.peers.record_response(now, node);
                context.peers.get_details_mut(node).is_draining = false;
                // Its return waits for this session, even if their last shared timeline has moved.
                if generation.is_excluded() {
                    context.writer.links_mut().connect_node(node);
                }
            }
            _ => {}
        }
        if context.is_return_expected() && !matches!(hello.role, SessionRole::Peer { .. }) {
            context.sessions.deferred_hellos.insert(session, *hello);
        } else {
            self.start_session(session, hello);
        }
        Ok(())
    }

    /// Sends the first responses, which bind `session` to this node's current generation.
    pub(super) fn start_session(&mut self, session: SessionId, hello: &Hello) {
        let context = &mut self.context;
        context.sessions.insert_session(context.now, session, hello);
        context.sessions.send_response(
            session,
            Response::Generations(context.writer.get_generations().to_entries()),
        );
        // A consumer selects sources as soon as it has these first responses.
        if !matches!(hello.role, SessionRole::Client { .. }) {
            self.send_heartbeats();
        }
    }

    /// Forgets a session and ends its streams.
    pub fn close_session(&mut self, session: SessionId) {
        self.context.sessions.deferred_hellos.remove(&session);
        self.context.admission.remove_session(session);
        self.context.watches.remove_session(session);
        self.context.reads.remove_session(session);
        let Some(closed) = self.context.sessions.remove_session(session) else {
            return;
        };
        for timeline in closed.subscribed_timelines {
            self.update_replica(timeline, |replica, context| {
                replica.end_session_stream(context, session)
            });
            self.context
                .update_parked_streams(timeline, |streams, context| {
                    streams.close_session(context, timeline, session)
                });
        }
        if matches!(closed.role, SessionRole::Consumer { .. }) {
            self.context.sessions.closed_consumers.insert(session);
        }
    }

    /// Ends the streams of all closed sessions in one pass over the replicas.
    pub(super) fn end_closed_streams(&mut self) {
        let sessions = std::mem::take(&mut self.context.sessions.closed_consumers);
        if !sessions.is_empty() {
            self.context.end_parked_streams(&sessions);
            self.replicas.update_matching(
                |replica| replica.has_any_consumer(&sessions),
                |replica| replica.handle_consumer_exits(&mut self.context, &sessions),
            );
        }
    }

    /// Notes that `session` has sent more of a frame that is slow to arrive, and so is not silent.
    pub fn record_slow_frame(&mut self, now: Instant, session: SessionId) {
        if let Some(state) = self.context.sessions.get_session_mut(session) {
            state.slow_frame_time = Some(now);
        }
    }

    /// Handles a batch of requests from an open session.
    pub fn handle_requests(&mut self, now: Instant, session: SessionId, requests: Vec<Request>) {
        self.context.now = now;
        // A client need not wait for the first response.
        if let Some(hello) = self.context.sessions.deferred_hellos.remove(&session) {
            self.start_session(session, &hello);
        }
        if self.context.exclusion.has_expired_sessions {
            return;
        }
        self.apply_requested_timelines(&requests);
        let Some(state) = self.context.sessions.get_session_mut(session) else {
            return;
        };
        state.last_request_time = now;
        let role = state.role;
        if matches!(role, SessionRole::Peer { node, generation } if generation < self.context.writer.get_generations().get_generation(node))
        {
            return;
        }
        let counts =
            matches!(role, SessionRole::Client { .. }).then(|| RequestCounts::new(&requests));
        let indexes = self
            .replicas
            .find_indexes(requests.iter().map(|request| request.timeline));
        for (position, Request { timeline, body }) in requests.into_iter().enumerate() {
            (self.replicas).prefetch_with_appends(&indexes, position, &self.context.cache);
            if self.handle_session_request(session, role, timeline, &body) {
                continue;
            }
            let mut index = indexes[position];
            if index == ReplicaIndex::NONE {
                if !self.wake_for_request(session, role, timeline, &body) {
                    continue;
                }
                index = self.replicas.find_index(timeline);
            }
            if self.is_early_request(role, timeline, &body) {
                self.context.needs_catalog = true;
                let request = (now, session, Request { timeline, body });
                self.context.sessions.early_requests.push(request);
                continue;
            }
            let (context, tag) = (&mut self.context, body.get_tag());
            let result = self.replicas.update_at(index, |replica| {
                let is_page_server = |node| {
                    let spec = self
                        .applied_catalog
                        .as_ref()
                        .and_then(|catalog| catalog.get_node(node));
                    spec.is_some_and(|spec| spec.role == NodeRole::PageServer)
                };
                let is_permitted_consumer =
                    |node| is_follower_request(replica, &body) && is_page_server(node);
                authorize_request(replica, context, role, &body, is_permitted_consumer)?;
                // Commands and probes ask for the state of timelines that nobody uses.
                if matches!(role, SessionRole::Client { .. }) && tag != RequestTag::GetState {
                    replica.record_client_request(now);
                }
                dispatch_request(replica, context, session, role, body)
            });
            if let Err(refusal) = result.unwrap_or(Err(Refusal::UnknownTimeline)) {
                context.needs_catalog |= refusal == Refusal::UnknownTimeline;
                if let (Refusal::Unverified, RequestTag::Write(term), SessionRole::Client { .. }) =
                    (&refusal, tag, role)
                {
                    self.replicas.update_at(index, |replica| {
                        replica.record_refused_writer(session, term)
                    });
                }
                if refusal == Refusal::Unverified && !matches!(role, SessionRole::Peer { .. }) {
                    self.replicas
                        .update_at(index, |replica| replica.prioritize_catch_up(context));
                }
                // Clients match these by their order, so a refusal must not overtake a state.
                let replica = self.replicas.get_replica(timeline);
                let batch = replica
                    .filter(|replica| {
                        tag == RequestTag::GetState && is_visible(&replica.spec, role)
                    })
                    .map_or_else(BatchNumber::default, Replica::get_last_batch);
                refuse_request(context, batch, session, timeline, Refused { tag, refusal });
            }
        }
        if let Some(counts) = counts {
            self.context.admission.charge_requests(now, session, counts);
        }
    }

    /// Handles `body` and returns true if it needs no awake replica, and `role` may send it.
    fn handle_session_request(
        &mut self,
        session: SessionId,
        role: SessionRole,
        timeline: TimelineId,
        body: &RequestBody,
    ) -> bool {
        match (body, role) {
            (RequestBody::ReportIngestion(report), _) => {
                self.handle_ingestion_report(session, role, timeline, (**report).clone())
            }
            (RequestBody::GetIngestion, SessionRole::Client { .. }) => {
                self.send_ingestion_status(session, role, timeline)
            }
            (&RequestBody::Credit(byte_count), _) => self.add_credit(session, timeline, byte_count),
            (RequestBody::CompareRange(request), SessionRole::Peer { .. }) => {
                self.handle_compare_range(session, request)
            }
            (&RequestBody::WatchShard(shard), SessionRole::Consumer { tenant: None, .. }) => {
                self.context.watches.add_watch(session, shard)
            }
            _ => return false,
        }
        true
    }

    /// A consumer can learn of a new timeline moments before its replicas do. A refusal
    /// would cost it a retry delay, so its subscription waits for the catalog instead.
    fn is_early_request(
        &self,
        role: SessionRole,
        timeline: TimelineId,
        body: &RequestBody,
    ) -> bool {
        use RequestBody::{Subscribe, Unsubscribe};
        let limit = match body {
            // One tenant must not fill the queue.
            _ if matches!(role, SessionRole::Client { tenant: Some(_) }) => return false,
            Subscribe(_) => MAX_EARLY_REQUEST_COUNT,
            // It must not overtake a subscription that waits.
            Unsubscribe(_) => 2 * MAX_EARLY_REQUEST_COUNT,
            _ => return false,
        };
        self.context.sessions.early_requests.len() < limit
            && !self.has_visible_replica(role, timeline)
    }

    fn has_visible_replica(&self, role: SessionRole, timeline: TimelineId) -> bool {
        let spec = (self
            .replicas
            .get_replica(timeline)
            .map(|replica| replica.spec))
        .or_else(|| Some(self.hibernating.get_record(timeline)?.unpack_spec()));
        spec.is_some_and(|spec| is_visible(&spec, role))
    }

    /// Handles the early requests whose timeline has appeared, and refuses the expired ones.
    pub(super) fn release_early_requests(&mut self) {
        let now = self.context.now;
        for entry in std::mem::take(&mut self.context.sessions.early_requests) {
            let (arrival_time, session, request) = entry;
            let Some(role) = self
                .context
                .sessions
                .get_session_mut(session)
                .map(|state| state.role)
            else {
                continue;
            };
            self.apply_requested_timelines(std::slice::from_ref(&request));
            if self.has_visible_replica(role, request.timeline) {
                self.handle_requests(now, session, vec![request]);
            } else if now - arrival_time < EARLY_REQUEST_TIMEOUT {
                self.context
                    .sessions
                    .early_requests
                    .push((arrival_time, session, request));
            } else {
                let (tag, refusal) = (request.body.get_tag(), Refusal::UnknownTimeline);
                refuse_request(
                    &mut self.context,
                    BatchNumber::default(),
                    session,
                    request.timeline,
                    Refused { tag, refusal },
                );
            }
        }
    }

    /// Handles an event of the session that this node has opened with `peer`.
    pub fn handle_link_event(&mut self, now: Instant, peer: NodeId, event: LinkEvent) {
        self.context.now = now;
        let is_opened = event == LinkEvent::Opened;
        if !matches!(event, LinkEvent::Responses(_)) {
            self.context.peers.set_connected(peer, is_opened);
            self.restart_group_comparisons(peer);
            // A pass over very many replicas must not outlast the timeouts of the other sessions.
            if peer != self.context.node {
                let indexes = self.replicas.list_nonquiescent(Slice::new(0, 1));
                self.replicas.update_each(&indexes, |replica| {
                    if replica.is_catching_up_with(peer) {
                        replica.handle_link_change(&mut self.context, peer, is_opened)
                    }
                });
            }
        }
        let mut responses = Vec::new();
        self.context
            .writer
            .route_link_event(now, peer, event, |response| responses.push(response));
        if is_opened {
            // A returning peer waits for the report that it is alive.
            self.context.exclusion.expire_status();
        }
        if !responses.is_empty() {
            self.context.peers.record_response(now, peer);
        }
        for response in responses {
            match response {
                Response::Generations(raised) => self.context.announce_generations(raised),
                Response::PeerStatus(status) => self.context.handle_peer_status(peer, *status),
                Response::Credit(_) => {}
                Response::Heartbeat(heartbeat) => {
                    let state = self.context.peers.get_details_mut(peer);
                    state.record_process(now, heartbeat.incarnation, heartbeat.is_draining);
                    state.upload_limit = heartbeat.upload_limit;
                    state.disk_budget_bytes = heartbeat.load.disk_budget_bytes;
                }
                Response::Reply {
                    body: ReplyBody::RangeCompared(answer),
                    ..
                } => self.handle_range_compared(peer, *answer),
                Response::Reply { timeline, mut body } => {
                    match &mut body {
                        ReplyBody::Fetched(fetched) => {
                            self.clear_outdated_consumer(timeline, &mut fetched.state)
                        }
                        ReplyBody::State(state) => self.clear_outdated_consumer(timeline, state),
                        _ => {}
                    }
                    self.update_replica(timeline, |replica, context| match body {
                        ReplyBody::Fetched(fetched) => {
                            let previous_bytes = context.disk.open_batch.byte_count;
                            replica.handle_fetched(context, peer, *fetched);
                            let batch = &mut context.disk.open_batch;
                            batch.fetched_bytes += batch.byte_count - previous_bytes;
                        }
                        ReplyBody::State(state) => replica.handle_peer_state(context, peer, &state),
                        ReplyBody::Lease(reply) => replica.handle_lease_reply(context, peer, reply),
                        ReplyBody::Refused(refused) => {
                            replica.handle_peer_refusal(context, peer, &refused)
                        }
                        _ => {}
                    })
                }
            }
        }
        while let Some((timeline, event)) = self.context.writer.poll_event() {
            self.update_replica(timeline, |replica, context| {
                replica.finish_tail_recovery(context, &event)
            });
        }
    }

    /// Handles reports from the broker. They may be arbitrarily old.
    pub fn handle_reports(&mut self, now: Instant, reports: &[Report]) {
        self.context.now = now;
        self.context.needs_catalog |= !self.route_reports(reports);
    }

    /// Returns false if a report must wait for a newer catalog.
    pub(super) fn route_reports(&mut self, reports: &[Report]) -> bool {
        let indexes = self
            .replicas
            .find_indexes(reports.iter().map(|report| report.timeline));
        // Most reports of peers repeat what the writer has announced, which a few fields show.
        let is_redundant = |report: &Report, index| {
            report.role == NodeRole::LogNode
                && (self.replicas.get_quiescent(index))
                    .is_some_and(|replica| replica.covers_progress(&report.progress))
        };
        let (reports, indexes): (Vec<&Report>, Vec<_>) = (reports.iter().zip(indexes))
            .filter(|&(report, index)| !is_redundant(report, index))
            .unzip();
        let (context, mut is_complete) = (&mut self.context, true);
        for (position, report) in reports.into_iter().enumerate() {
            self.replicas.prefetch_ahead(&indexes, position);
            self.replicas
                .update_at(indexes[position], |replica| match report.role {
                    NodeRole::LogNode if replica.spec.membership.contains(report.node) => {
                        replica.learn_peer_report(context, report.progress)
                    }
                    NodeRole::LogNode => {}
                    NodeRole::PageServer if replica.consumer_node == Some(report.node) => {
                        replica.learn_consumer_progress(context, &report.progress)
                    }
                    // The broker does not repeat the last report of an idle timeline.
                    NodeRole::PageServer => {
                        self.deferred_reports
                            .insert((report.timeline, report.node), *report);
                        is_complete = false;
                    }
                });
        }
        is_complete
    }

    fn add_credit(&mut self, id: SessionId, flag: TimelineId, byte_count: u64) {
        let Some(session) = self.context.sessions.get_session_mut(id) else {
            return;
        };
        match (byte_count, session.role) {
            (0, SessionRole::Client { tenant }) => {
                return self.context.admission.enable_credit(id, tenant);
            }
            (0, SessionRole::Consumer { node, tenant }) => {
                let shards = self.applied_catalog.iter().flat_map(Catalog::iter_shards);
                let specs = shards
                    .filter(|shard| shard.owner == node)
                    .map(|shard| ConsumerSpec::Shard(shard.id))
                    .chain([ConsumerSpec::External(node)]);
                let context = &mut self.context;
                return context.admission.record_consumer_backlog(
                    context.now,
                    node,
                    tenant,
                    specs.collect(),
                    flag == walbroker_core::protocol::LASTING_BACKLOG_TIMELINE,
                );
            }
            _ => {}
        }
        session.credit_bytes = session
            .credit_bytes
            .saturating_add(byte_count)
            .min(STREAM_WINDOW_BYTES);
        for timeline in std::mem::take(&mut session.waiting_streams) {
            self.update_replica(timeline, |replica, context| {
                replica.resume_stream(context, id)
            });
        }
    }
}

/// Sends the refusal once `batch` is durable.
fn refuse_request(
    context: &mut Context,
    batch: BatchNumber,
    session: SessionId,
    timeline: TimelineId,
    refused: Refused,
) {
    context.refusal_counts.add_refusal(&refused.refusal);
    // Waiting for the node's metadata orders this after a deleted replica's last replies.
    let reply = ReplyBody::Refused(Box::new(refused));
    context.emit_after(batch, Output::Reply(session, timeline, reply));
}

fn dispatch_request(
    replica: &mut Replica,
    context: &mut Context,
    session: SessionId,
    role: SessionRole,
    body: RequestBody,
) -> Result<(), Refusal> {
    // A peer writes only as tail recovery, which appends nothing.
    let may_write = |is_recovery: bool| match role {
        SessionRole::Client { .. } => true,
        SessionRole::Peer { .. } => is_recovery,
        SessionRole::Consumer { .. } => false,
    };
    match (body, role) {
        (RequestBody::Append(append), _) if may_write(append.data.is_empty()) => {
            replica.handle_append(context, session, append)?
        }
        (RequestBody::Reserve(reserve), _) if may_write(false) => {
            replica.handle_reserve(context, session, reserve)?
        }
        (RequestBody::Vote(vote), _) if may_write(vote.candidacy == Candidacy::TailRecovery) => {
            context
                .ingestions
                .expect_ingestion(context.now, &replica.spec);
            replica.handle_vote(context, session, &vote)?
        }
        (RequestBody::Elected(elected), _)
            if may_write(elected.candidacy == Candidacy::TailRecovery) =>
        {
            replica.handle_elected(context, session, &elected)?
        }
        (RequestBody::GetState, SessionRole::Peer { .. }) => {
            replica.send_state(context, session, ReplyBody::State)
        }
        // A reader counts a state toward a quorum, as a writer counts a vote.
        (RequestBody::GetState, _) => {
            context.require_admission(&replica.spec.membership)?;
            replica.send_state(context, session, ReplyBody::State)
        }
        (RequestBody::Read(read), _) => replica.handle_read(context, session, read)?,
        (RequestBody::Subscribe(subscribe), SessionRole::Consumer { .. }) => {
            replica.handle_subscribe(context, session, subscribe)?
        }
        (RequestBody::Subscribe(subscribe), SessionRole::Client { .. })
            if subscribe.is_read_only =>
        {
            replica.handle_subscribe(context, session, subscribe)?
        }
        (RequestBody::Unsubscribe(epoch), _) => replica.handle_unsubscribe(context, session, epoch),
        (RequestBody::Recover(term), _) => replica.handle_recover(context, term),
        (RequestBody::Fetch(fetch), SessionRole::Peer { .. }) => {
            replica.handle_fetch(context, session, &fetch)
        }
        (RequestBody::Fetch(fetch), _) if is_trusted_writer(context, role) => {
            replica.handle_fetch(context, session, &fetch)
        }
        (RequestBody::Backfill(append), _) if may_write(false) => {
            replica.handle_backfill(context, session, append)?
        }
        (RequestBody::Lease(request), SessionRole::Peer { node, .. }) => {
            replica.handle_lease_request(context, session, node, request)
        }
        (RequestBody::Forwarded(_), _) => {}
        (RequestBody::Trimmed(lsn), _) if is_trusted_writer(context, role) => {
            replica.learn_relayed_trim(context, lsn)
        }
        (RequestBody::Durable(lsn), SessionRole::Consumer { .. }) => {
            replica.learn_durable_lsn(context, lsn)
        }
        (RequestBody::Uploaded(lsn), SessionRole::Peer { .. }) => {
            replica.learn_uploaded(context, lsn)
        }
        (RequestBody::ResetObservedCommit(end_lsn), SessionRole::Client { tenant: None }) => {
            replica.promise_repair_epoch(context, end_lsn);
            replica.reset_observed_commit(context, end_lsn);
            replica.sample_repair(context);
            replica.send_state(context, session, ReplyBody::State)
        }
        (RequestBody::ResumeFromStore(start), SessionRole::Client { tenant: None }) => {
            if start.term.find_repair_epoch() == Some(0) {
                return Err(Refusal::Malformed(format!(
                    "term {} may be below that of an earlier repair: upgrade the command `walbroker`",
                    start.term
                )));
            }
            replica.resume_from_store(context, start);
            replica.sample_repair(context);
            replica.send_state(context, session, ReplyBody::State)
        }
        (RequestBody::AcceptDamage, SessionRole::Client { tenant: None }) => {
            replica.treat_damaged_disk_as_rebooted(context);
            replica.send_state(context, session, ReplyBody::State)
        }
        (RequestBody::Archive(lsn), SessionRole::Client { tenant: None }) => {
            replica.handle_archive(context, session, lsn)?
        }
        (RequestBody::ReportLoss(lsn), SessionRole::Peer { .. }) => {
            replica.record_loss(context, lsn);
            replica.send_state(context, session, ReplyBody::State)
        }
        _ => return Err(Refusal::PermissionDenied),
    }
    Ok(())
}
