//! The driver of [`LogNode`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use walbroker_core::progress::{Incarnation, NodeRole, Progress};
use walbroker_core::protocol::{Request, SessionRole};
use walbroker_core::{Instant, TimelineId};
use walbroker_log_node_core::{
    Action, DiskVerification, LogNode, NodeIdentity, SessionId, Startup, TICK_INTERVAL,
    TrustedTenants, read_catalog_position,
};

use super::catalog::{CatalogFollower, read_catalog};
use super::progress::ProgressClient;
use super::replacement::ReplacementDriver;
use super::retention::RetentionDriver;
use super::sessions::SessionPool;
use super::tasks::{build_completion, continue_partial_task, start_task};
use super::{Environment, Input, Process};
use crate::StartupStep;
use crate::checker::{StreamEpochs, UnconfirmedReads};
use crate::network::{Packet, Socket};
use crate::store::StoreRequest;

pub(crate) struct LogNodeProcess {
    pub(crate) node: LogNode,
    /// The last progress that this process has published for each of its replicas.
    pub(crate) published: BTreeMap<TimelineId, Progress>,
    peers: SessionPool,
    /// What waits in the socket of each client.
    unread_batches: BTreeMap<SessionId, VecDeque<Vec<Request>>>,
    replacement: ReplacementDriver,
    retention: Option<RetentionDriver>,
    progress: ProgressClient,
    catalog: CatalogFollower,
    stream_epochs: StreamEpochs,
    unconfirmed_reads: UnconfirmedReads,
    /// When the node next reports the ends of its deleted replicas.
    report_time: Instant,
    has_exited: bool,
}

impl LogNodeProcess {
    pub(crate) fn recover(environment: &mut Environment<'_>) -> Self {
        let id = environment.id.node;
        environment.world.disks.entry(id).or_default();
        let verification = environment
            .world
            .register_log_node(id, StartupStep::WriteManifest);
        if verification != DiskVerification::Verified {
            environment.world.get_disk_mut(id).cached_catalog = read_catalog(environment);
        }
        let world = &mut *environment.world;
        let incarnation = Incarnation {
            generation: world.disks[&id].generation,
            boot_count: environment.id.boot_count,
        };
        let startup = Startup {
            identity: NodeIdentity {
                cluster: world.catalog.get_cluster_id(),
                node: id,
                incarnation,
            },
            stored: world.disks[&id].to_stored_state(),
            verification,
            disk_usage: world.get_disk_usage(id),
        };
        let (settings, catalog) = (
            world.settings.log_node,
            world.disks[&id].cached_catalog.clone(),
        );
        world.node_catalogs.insert(id, catalog.clone());
        let position = read_catalog_position(startup.identity.cluster, &startup.stored);
        let is_store_recovered = (position.expect("stored metadata"))
            .is_some_and(|position| position.version < world.disks[&id].recovered_version);
        let recover = if is_store_recovered {
            LogNode::recover_after_restore
        } else {
            LogNode::recover
        };
        let mut node =
            recover(environment.now, settings, startup, &catalog).expect("stored metadata");
        node.restore_confirmations(world.disks[&id].confirmations.clone());
        if world.settings.trusts_tenants {
            node.set_trusted_tenants(TrustedTenants::All);
        }
        if verification != DiskVerification::Verified {
            let disk = world.get_disk_mut(id);
            disk.unsynced_batch = node.poll_write_batch().expect("a new generation is stored");
            world.sync_disk(id);
            world.complete_recovery(id, verification);
            node.handle_write_synced(environment.now, world.get_disk_usage(id));
        }
        Self {
            peers: SessionPool::new(node.get_session_options()),
            node,
            published: BTreeMap::new(),
            unread_batches: BTreeMap::new(),
            replacement: ReplacementDriver::new(environment),
            progress: ProgressClient::new(environment, NodeRole::LogNode, incarnation),
            retention: RetentionDriver::recover(environment, &catalog),
            catalog: CatalogFollower::new(catalog),
            stream_epochs: StreamEpochs::default(),
            unconfirmed_reads: UnconfirmedReads::default(),
            report_time: environment.now,
            has_exited: false,
        }
    }

    fn handle_tick(&mut self, environment: &mut Environment<'_>) {
        let (now, id) = (environment.now, environment.id.node);
        let disk = environment.world.get_disk_mut(id);
        disk.garbage_bytes = disk.garbage_bytes * 3 / 4;
        self.peers.handle_tick(environment, |peer, event| {
            self.node.handle_link_event(now, peer, event)
        });
        self.replacement.handle_input(environment, Input::Tick);
        if let Some(retention) = &mut self.retention {
            retention.handle_tick(environment, &self.node);
        }
        self.report_deleted_ends(environment);
        self.progress.handle_tick(environment);
        self.catalog.handle_tick(environment);
        self.node
            .handle_tick(now, environment.world.get_disk_usage(id));
    }

    fn report_deleted_ends(&mut self, environment: &mut Environment<'_>) {
        if environment.now < self.report_time {
            return;
        }
        self.report_time = environment.now + Duration::from_secs(1);
        let node = environment.id.node;
        let timelines = self.catalog.current.iter_awaited_ends(node);
        let ends = Vec::from_iter(timelines.filter_map(|id| self.node.find_deleted_end(id)));
        if !ends.is_empty() {
            let changes = vec![walbroker_catalog::Change::ReportDeletedEnds { node, ends }];
            (environment.world)
                .send_store_request(environment.id, StoreRequest::CommitChanges(changes));
        }
    }

    fn handle_packet(&mut self, environment: &mut Environment<'_>, socket: Socket, packet: Packet) {
        let (now, session) = (environment.now, SessionId(socket.0 as u64));
        match (packet, self.progress.find_broker(socket)) {
            (packet, Some(index)) => self.progress.handle_packet(environment, index, packet),
            (packet, _) if self.replacement.sessions.has_socket(socket) => self
                .replacement
                .handle_input(environment, Input::Packet(socket, packet)),
            (Packet::Hello(hello), _) => {
                if let Err(error) = self.node.open_session(now, session, &hello) {
                    environment.world.coverage.count_variant("session", &error);
                    environment.world.close_socket(socket);
                } else if matches!(hello.role, SessionRole::Client { .. }) {
                    self.unread_batches.insert(session, VecDeque::new());
                }
            }
            (Packet::Requests(requests), _) => match self.unread_batches.get_mut(&session) {
                Some(batches) => batches.push_back(requests),
                None => self.node.handle_requests(now, session, requests),
            },
            _ if socket.is_server() => {
                self.unread_batches.remove(&session);
                self.node.close_session(session)
            }
            (packet, _) => self
                .peers
                .handle_packet(environment, socket, packet, |peer, event| {
                    self.node.handle_link_event(now, peer, event)
                }),
        }
    }

    fn read_clients(&mut self, now: Instant) {
        let mut is_due = self.unread_batches.values().any(|it| !it.is_empty())
            || self.node.get_resume_delay() == Some(Duration::ZERO);
        while is_due {
            self.node.start_iteration(now);
            for (&session, batches) in &mut self.unread_batches {
                while let Some(requests) = batches.pop_front_if(|_| self.node.request_read(session))
                {
                    self.node.handle_requests(now, session, requests);
                }
            }
            is_due = self.node.get_resume_delay() == Some(Duration::ZERO);
        }
    }

    fn execute_action(&mut self, environment: &mut Environment<'_>, action: Action) {
        let id = environment.id.node;
        environment
            .world
            .trace_line(format_args!("{id} executes {action:?}"));
        match action {
            Action::ReopenSessions(sessions) => {
                environment.world.coverage.count_path("exclusion.return");
                for session in sessions {
                    environment.world.close_socket(Socket(session.0 as usize));
                }
                let peers = SessionPool::new(self.node.get_session_options());
                std::mem::replace(&mut self.peers, peers).close_sockets(environment);
            }
            Action::StoreConfirmations(value) => {
                environment.world.get_disk_mut(id).confirmations = value
            }
            Action::DeleteTails => {}
            Action::RefreshCatalog => self.catalog.needs_refresh = true,
            Action::RegisterTimeline(timeline, tenant, consumer, fork_lsn) => self
                .progress
                .state
                .register_replica(timeline, tenant, consumer, fork_lsn),
            Action::UnregisterTimeline(timeline) => {
                match self.node.find_hibernating_progress(timeline) {
                    Some(progress) => self.published.insert(timeline, progress),
                    None => self.published.remove(&timeline),
                };
                environment
                    .world
                    .history
                    .last_grants
                    .remove(&(timeline, id));
                self.stream_epochs.remove_timeline(timeline);
                self.progress.unregister_timeline(timeline);
            }
            Action::PublishProgress(timeline, progress) => {
                environment.world.check_progress(timeline, id, &progress);
                self.published.insert(timeline, progress);
                self.progress
                    .publish_progress(environment, timeline, progress);
            }
            Action::PublishLoad(load) => self.progress.state.publish_load(load),
            Action::RecordEvent(event) => {
                if let Some(retention) = &mut self.retention {
                    retention.handle_event(environment.now, &event);
                }
                environment.world.check_event(id, &event);
            }
            task => {
                environment
                    .world
                    .check_unexpired_transfer(id, &self.catalog.current, &task);
                environment.defer_input(Input::Task(task));
            }
        }
    }

    fn flush_outputs(&mut self, environment: &mut Environment<'_>) {
        let reports = self.progress.take_reports(environment);
        self.node.handle_reports(environment.now, &reports);
        while let Some(action) = self.node.poll_action() {
            if let Action::Exit(_) = action {
                let (world, id) = (&mut *environment.world, environment.id.node);
                assert!(
                    world.is_superseded(id),
                    "identity: the current process of node {id} exits"
                );
                world.coverage.count_path("superseded_start.exit");
                self.has_exited = true;
                return world.close_node_sockets(id, false);
            }
            self.execute_action(environment, action);
        }
        // Only the reports that waited for the last batch may describe what it truncated.
        environment
            .world
            .get_disk_mut(environment.id.node)
            .truncated_end_lsns
            .clear();
        if let Some(operations) = self.node.poll_write_batch() {
            environment
                .world
                .get_disk_mut(environment.id.node)
                .unsynced_batch = operations;
            let latency = environment.world.draw_sync_latency();
            (environment.world).schedule_input(latency, environment.id, Input::Synced);
        }
        let batches: Vec<_> = std::iter::from_fn(|| self.node.poll_responses()).collect();
        let (id, responses) = (
            environment.id.node,
            batches.iter().flat_map(|batch| &batch.1),
        );
        environment.world.check_promises(id, responses.clone());
        self.unconfirmed_reads
            .check_responses(environment.world, id, responses.clone());
        self.stream_epochs
            .check_responses(environment.world, id, responses);
        for (session, responses) in batches {
            environment
                .world
                .send_packet(Socket(session.0 as usize), Packet::Responses(responses));
        }
        self.peers
            .execute_commands(environment, self.node.links_mut());
        self.progress.send_messages(environment);
    }
}

impl Process for LogNodeProcess {
    fn get_tick_interval(&self) -> Duration {
        TICK_INTERVAL
    }

    fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        let (now, id) = (environment.now, environment.id.node);
        match input {
            _ if self.has_exited => return,
            Input::Tick => self.handle_tick(environment),
            Input::Packet(socket, packet) => self.handle_packet(environment, socket, packet),
            Input::Catalog(snapshot) => {
                self.catalog.accept_snapshot(snapshot);
                self.node.handle_catalog(now, &self.catalog.current);
                let catalogs = &mut environment.world.node_catalogs;
                catalogs.insert(id, self.catalog.current.clone());
                if let Some(retention) = &mut self.retention {
                    retention.handle_catalog(environment, &self.catalog.current);
                }
                // The cache is written independently of the log, so either can be the older one.
                if environment.world.rng.random() {
                    environment.world.get_disk_mut(id).cached_catalog =
                        self.catalog.current.clone();
                }
            }
            Input::Synced => {
                environment.world.sync_disk(id);
                self.unconfirmed_reads.record_sync();
                self.node
                    .handle_write_synced(now, environment.world.get_disk_usage(id));
                environment.world.check_hibernating_replicas(id, &self.node);
            }
            Input::Task(action) => start_task(environment, action),
            Input::StoreReply(
                StoreRequest::PutPartial(task, _)
                | StoreRequest::ReadPartials(task, _)
                | StoreRequest::DeletePartials(task, _),
                reply,
            ) => continue_partial_task(environment, task, reply),
            Input::StoreReply(request, reply) => {
                // A commit also reads the catalog.
                self.catalog.needs_refresh |= matches!(request, StoreRequest::CommitChanges(_));
                if let Some(completion) = build_completion(&request, reply) {
                    self.node.handle_completion(now, completion);
                }
            }
            Input::Completion(completion) => self.node.handle_completion(now, completion),
            Input::StoreSuspension(is_suspended) => self.node.set_store_suspended(is_suspended),
            Input::Drain => self.node.start_draining(now),
            input => unreachable!("a log node received {input:?}"),
        }
        self.read_clients(now);
        self.flush_outputs(environment);
    }
}
