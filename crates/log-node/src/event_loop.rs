//! Feeds inputs to the state machine and carries out its outputs.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Sleep;
use walbroker_catalog::Catalog;
use walbroker_catalog::registration::AdmissionError;
use walbroker_client::internal::{Clock, Pacer, SessionPool, reset_timer};
use walbroker_client::progress::{Participant, ProgressClient, Reporter};
use walbroker_core::NodeId;
use walbroker_core::progress::{NodeRole, Progress};
use walbroker_core::protocol::{Request, SessionRole};
use walbroker_core::rules::Confirmations;
use walbroker_core::{Instant, TimelineId};
use walbroker_log_node_core::{
    Action, Completion, Event, LogNode, NodeIdentity, SessionId, TICK_INTERVAL,
};
use walbroker_log_store::StoreError;
use walbroker_proto::log::{BatchItem, ServerEvent, SessionServer};
use walbroker_remote_store::{CatalogClient, get_store_task_runtime};
use walbroker_service::{Inspection, ObjectVerifier, ServiceContext};

use crate::LogNodeSettings;
use crate::disk::{Disk, InlineWrite, RunningDigests};
use crate::health::HealthHooks;
use crate::metrics::Metrics;
use crate::peer_reader::PeerReader;
use crate::queries::{NodeQueries, Query};
use crate::read_ahead::Prefetcher;
use crate::readmission_file::ReadmissionFile;
use crate::removed_disk::{NodeRemoved, is_node_removed};
use crate::retention::RetentionHooks;
use crate::segment_scrubber::SegmentScrubber;
use crate::startup::{RecoveredNode, get_cache_directory};
use crate::tasks::{ReadBatch, Storage};

/// The limit on what one iteration reads of one session.
const MAX_SESSION_BYTES: usize = 4 << 20;
/// The limit on the completions, reports and other inputs without a socket in one iteration.
const MAX_INPUT_COUNT: usize = 1024;
/// How long reports wait while the loop is batching. Each publication wakes the broker's task.
const PUBLICATION_INTERVAL: Duration = Duration::from_millis(100);

/// This long after its last request to a peer, a node reads its peers only at its ticks. Their
/// heartbeats would otherwise wake an idle node once a second each.
const PEER_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// [`crate::loop_thread`] alternates [`Self::flush_outputs`] and [`Self::run_iteration`].
pub(crate) struct EventLoop {
    node: LogNode,
    clock: Clock,
    context: ServiceContext,
    metrics: Arc<Metrics>,
    sessions: SessionServer,
    peers: SessionPool,
    pub(crate) peer_reader: PeerReader,
    progress: ProgressClient,
    node_id: NodeId,
    catalog: CatalogClient,
    catalog_versions: watch::Receiver<Arc<Catalog>>,
    disk: Disk,
    digests: Arc<RunningDigests>,
    storage: Storage,
    cache_directory: std::path::PathBuf,
    confirmations: watch::Sender<Confirmations>,
    tasks: JoinSet<Vec<Completion>>,
    read_batch: ReadBatch,
    prefetcher: Prefetcher,
    publications: Vec<(TimelineId, Progress)>,
    publication_time: Instant,
    health: HealthHooks,
    retention: Option<RetentionHooks>,
    /// Unlike those of `retention`, they do not wait for a tick.
    pub(crate) queries: (NodeQueries, tokio::sync::mpsc::Receiver<Query>),
    tick_time: tokio::time::Instant,
    timer: Option<Pin<Box<Sleep>>>,
    pacer: Pacer,
    /// Whether the last iteration left a session at [`MAX_SESSION_BYTES`].
    has_full_session: bool,
    /// Until then, a peer may be answering a request.
    peer_reply_deadline: tokio::time::Instant,
    drain_start_time: Option<Instant>,
}

impl EventLoop {
    pub(crate) fn new(
        settings: &LogNodeSettings,
        context: &ServiceContext,
        metrics: &Arc<Metrics>,
        recovered: RecoveredNode,
        verifier: Arc<ObjectVerifier>,
        sessions: SessionServer,
        inspections: mpsc::Receiver<Inspection>,
    ) -> anyhow::Result<Self> {
        let RecoveredNode {
            mut node,
            identity,
            clock,
            disk,
            catalog,
        } = recovered;
        let NodeIdentity {
            cluster,
            node: id,
            incarnation,
        } = identity;
        node.set_trusted_tenants(settings.trusted_tenants.clone().unwrap_or_default());
        node.set_tenant_limits(settings.tenant_rate_limit.clone().unwrap_or_default());
        node.set_memory_budget(context.transport.get_memory_budget().clone());
        let readmission_file = ReadmissionFile::new(&settings.data_directory, identity);
        node.restore_confirmations(readmission_file.load_confirmations()?);
        let options = node.get_session_options();
        let peer_reader = PeerReader::new(identity, catalog.clone(), context.transport.clone());
        peer_reader.set_session_role(options.role);
        let reporter = Some(Reporter {
            node: id,
            role: NodeRole::LogNode,
            rack: settings.fleet.rack.clone(),
            incarnation,
        });
        let mut catalog_versions = catalog.subscribe();
        // The catalog may have advanced since the node was recovered.
        catalog_versions.mark_changed();
        let digests = RunningDigests::start(Box::new({
            let catalog = catalog.clone();
            move |timeline| Some(catalog.get_catalog().get_timeline(timeline)?.segment_size)
        }));
        Ok(Self {
            node,
            digests,
            clock,
            context: context.clone(),
            metrics: metrics.clone(),
            sessions,
            peers: SessionPool::new(context.transport.clone(), catalog.subscribe(), options)
                .limit_slow_frames(),
            progress: ProgressClient::start(
                &context.transport,
                &settings.fleet.brokers,
                Participant { cluster, reporter },
            )?
            .with_any_consumer_incarnation(),
            cache_directory: get_cache_directory(settings),
            confirmations: readmission_file.start_writer(),
            storage: Storage::new(
                peer_reader.clone(),
                disk.reader.clone(),
                disk.detached.clone(),
                verifier,
                !settings.skip_segment_compression,
            ),
            peer_reader,
            node_id: identity.node,
            catalog,
            catalog_versions,
            health: HealthHooks::new(settings, metrics.health.clone(), inspections),
            retention: None,
            queries: NodeQueries::create_channel(1),
            disk,
            tasks: JoinSet::new(),
            read_batch: ReadBatch::default(),
            prefetcher: Prefetcher::new(context.transport.get_memory_budget().clone()),
            publications: Vec::new(),
            publication_time: Instant::ZERO,
            tick_time: tokio::time::Instant::now(),
            timer: None,
            pacer: Pacer::new(settings.fleet.batch_interval),
            has_full_session: false,
            peer_reply_deadline: tokio::time::Instant::now() + PEER_REPLY_TIMEOUT,
            drain_start_time: None,
        })
    }

    /// Returns the task that drains detached segments, and looks for missing ones.
    pub(crate) fn create_segment_checks(
        &mut self,
        settings: &LogNodeSettings,
        mut retention: RetentionHooks,
    ) -> impl Future<Output = ()> + use<> {
        retention.handle_tick(&mut self.node);
        let queries = self.retention.insert(retention).queries.clone();
        let (storage, problems) = (self.storage.clone(), &self.health.problems);
        let scrubber = SegmentScrubber::new(
            settings.fleet.id,
            self.catalog.clone(),
            settings.data_directory.clone(),
            queries,
        );
        futures::future::join(
            storage.drain_detached_segments(problems.clone()),
            scrubber.scrub_segments(problems.clone()),
        )
        .map(drop)
    }

    pub(crate) fn set_stall_flag(&mut self, flag: Arc<AtomicBool>) {
        self.disk.stall_flag = flag;
    }

    /// Waits until input is due and handles all of it, so that one group commit covers it.
    pub(crate) async fn run_iteration(&mut self) -> anyhow::Result<()> {
        let resume_delay = match self.has_full_session {
            true => Some(Duration::ZERO),
            false => self.node.get_resume_delay(),
        };
        if resume_delay == Some(Duration::ZERO) {
            // Lets the runtime poll its timers and sockets.
            tokio::task::yield_now().await;
        } else if let Some(deadline) = self.pacer.get_deadline() {
            self.sessions.suspend_wakeups();
            self.peers.suspend_wakeups();
            let deadline = deadline.min(self.tick_time + TICK_INTERVAL / 2);
            if deadline > tokio::time::Instant::now() {
                tokio::select! {
                    biased;
                    // Acknowledgements do not wait for the next iteration.
                    result = self.disk.wait_for_sync() => return self.handle_sync(result),
                    () = reset_timer(&mut self.timer, deadline) => {}
                }
            }
        } else {
            let resume_time = resume_delay.map(|delay| tokio::time::Instant::now() + delay);
            let deadline = self.tick_time.min(resume_time.unwrap_or(self.tick_time));
            self.handle_next_input(Some(deadline)).await?;
        }
        let now = tokio::time::Instant::now();
        self.pacer.start_iteration(now);
        self.read_sessions();
        for _ in 0..MAX_INPUT_COUNT {
            let input = tokio::task::unconstrained(self.handle_next_input(None));
            match input.now_or_never() {
                Some(result) => result?,
                None => break,
            }
        }
        if now >= self.tick_time {
            self.tick_time = now + TICK_INTERVAL;
            self.handle_tick();
        }
        Ok(())
    }

    pub(crate) fn handle_sync(&mut self, result: Result<(), StoreError>) -> anyhow::Result<()> {
        result?;
        self.disk.finish_write();
        self.metrics.syncs.inc();
        self.health.finish_write(self.clock.now());
        self.node
            .handle_write_synced(self.clock.now(), self.disk.get_usage());
        Ok(())
    }

    /// With a `deadline`, it also returns then, or when a session has input. Cancel-safe.
    async fn handle_next_input(
        &mut self,
        deadline: Option<tokio::time::Instant>,
    ) -> anyhow::Result<()> {
        let (is_idle, deadline) = (deadline.is_some(), deadline.unwrap_or(self.tick_time));
        let awaits_peers = is_idle && deadline < self.peer_reply_deadline;
        if is_idle && !awaits_peers {
            self.peers.suspend_wakeups();
        }
        tokio::select! {
            () = self.sessions.wait_for_input(), if is_idle => {}
            () = self.peers.wait_for_events(), if awaits_peers => {}
            () = async { reset_timer(&mut self.timer, deadline).await }, if is_idle => {}
            result = self.disk.wait_for_sync() => self.handle_sync(result)?,
            Some(completions) = self.tasks.join_next() => {
                for completion in completions? {
                    self.node.handle_completion(self.clock.now(), completion);
                }
            }
            updates = self.progress.next_updates() => self.node.handle_reports(self.clock.now(), &updates.reports),
            Ok(()) = self.catalog_versions.changed() => {
                let catalog = self.catalog_versions.borrow_and_update().clone();
                if is_node_removed(&catalog, self.node_id) && self.node.get_statistics().load.timeline_count > 0 {
                    return Err(NodeRemoved(self.node_id).into());
                }
                self.node.handle_catalog(self.clock.now(), &catalog);
                self.disk.raise_format_level(catalog.get_format_level());
            }
            Some(query) = self.queries.1.recv() => query(&self.node),
            Some(inspection) = self.health.inspections.recv() => self.health.answer_inspection(self.clock.now(), &mut self.node, &self.disk.detached, inspection),
        }
        Ok(())
    }

    fn handle_tick(&mut self) {
        self.context.liveness.record_tick();
        self.node
            .set_store_suspended(self.storage.is_store_suspended());
        self.storage.set_isolated(self.node.is_isolated());
        for session in self.sessions.close_stalled_sessions() {
            self.node.close_session(SessionId(session));
        }
        if let Some(retention) = &mut self.retention {
            retention.handle_tick(&mut self.node);
        }
        let queries = self.progress.take_queries().into_iter();
        for (spec, progress) in queries.filter_map(|id| self.node.find_idle_report(id)) {
            self.progress.answer_query(&spec, progress);
        }
        self.prefetcher.handle_tick(self.clock.now());
        (self.node).rewrite_metadata(&self.disk.take_missing_metadata());
        self.disk.publish_stall(self.node.is_writing());
        self.node
            .handle_tick(self.clock.now(), self.disk.get_usage());
        (self.metrics)
            .record_statistics(&self.node.get_statistics(), &self.disk.reader.get_usage());
        if let Some(peak_bytes) = self.disk.take_excessive_peak() {
            (self.context.event_log).record_event(&Event::DiskBudgetExceeded { peak_bytes });
        }
    }

    fn read_sessions(&mut self) {
        self.peers.receive_events();
        while let Some((peer, event)) = self.peers.try_next_event() {
            self.node.handle_link_event(self.clock.now(), peer, event);
        }
        self.disk.start_iteration();
        self.sessions.start_iteration();
        self.node.start_iteration(self.clock.now());
        self.has_full_session = false;
        while let Some(event) = self.sessions.next_event(|input| match input.role {
            SessionRole::Client { .. } if input.byte_count < MAX_SESSION_BYTES => {
                self.node.request_read(SessionId(input.session))
            }
            _ => {
                self.has_full_session |= input.byte_count >= MAX_SESSION_BYTES;
                input.byte_count < MAX_SESSION_BYTES
            }
        }) {
            let now = self.clock.now();
            match event {
                ServerEvent::Requests { session, requests } => {
                    let byte_count = requests.iter().map(Request::get_size_bound).sum();
                    let timelines = requests.iter().map(|request| request.timeline);
                    self.pacer.record_messages(timelines, byte_count);
                    self.node.handle_requests(now, SessionId(session), requests)
                }
                ServerEvent::Opened { session, hello } => {
                    if let Err(error) = self.node.open_session(now, SessionId(session), &hello) {
                        self.sessions.refuse_session(session, error);
                    }
                }
                ServerEvent::Closed { session } => self.node.close_session(SessionId(session)),
            }
        }
        for session in self.sessions.take_slow_sessions() {
            (self.node).record_slow_frame(self.clock.now(), SessionId(session));
        }
    }

    /// Carries out the node's outputs. The caller executes the returned write, passes its result to
    /// [`Self::handle_sync`] and flushes again.
    pub(crate) fn flush_outputs(&mut self) -> anyhow::Result<Option<InlineWrite>> {
        while let Some(action) = self.node.poll_action() {
            self.execute_action(action)?;
        }
        self.start_read_batch();
        self.context.event_log.flush_events();
        self.health.track_changes(&self.clock, &self.node);
        let write = self.node.poll_write_batch().and_then(|operations| {
            self.health.start_write();
            // A loop that has deferred work must not block in a write.
            let pause = (self.node.get_resume_delay().is_none()).then(|| self.pacer.get_interval());
            self.disk.start_write(operations, &self.digests, pause)
        });
        while let Some((session, mut responses)) = self.node.poll_responses() {
            if !self.sessions.send_responses(session.0, &mut responses) {
                self.node.close_session(session);
            }
            self.node.recycle_responses(responses);
        }
        (self.node).release_read_backlogs(|session| self.sessions.has_unsent_responses(session.0));
        if self.peers.execute_commands(self.node.links_mut()) > 0 {
            self.peer_reply_deadline = tokio::time::Instant::now() + PEER_REPLY_TIMEOUT;
        }
        let now = self.clock.now();
        if self.pacer.get_deadline().is_none() || now >= self.publication_time {
            self.publication_time = now + PUBLICATION_INTERVAL;
            self.publish_progress();
        }
        Ok(write)
    }

    fn publish_progress(&mut self) {
        if !self.publications.is_empty() {
            self.progress.publish_batch(&self.publications);
            self.publications.clear();
        }
    }

    fn execute_action(&mut self, action: Action) -> anyhow::Result<()> {
        match action {
            Action::Read { task, plan } => {
                if !self.read_batch.try_add_read(task, &plan) {
                    let now = self.clock.now();
                    let blocks = self.prefetcher.take_blocks(&self.catalog, now, &plan);
                    self.start_task(|storage| storage.read_log(task, plan, blocks));
                } else if self.read_batch.is_full() {
                    self.start_read_batch();
                }
            }
            Action::ReadWithPeers { task, plan } => {
                self.start_task(|storage| storage.read_with_peers(task, plan))
            }
            Action::Upload { plan, segment } => {
                self.start_task(|storage| storage.upload_segment(plan, segment))
            }
            Action::VerifySegment(written) => {
                self.start_task(|storage| storage.verify_segment(written))
            }
            Action::CompareSegment {
                plan,
                segment,
                may_delegate,
            } => {
                let digests = self.digests.clone();
                self.start_task(|storage| {
                    storage.compare_segment(plan, segment, digests, may_delegate)
                })
            }
            Action::Archive {
                task,
                plan,
                mode,
                needs_confirmation,
            } => self
                .start_task(|storage| storage.archive_range(task, plan, mode, needs_confirmation)),
            Action::SweepPartials {
                timeline,
                segment_size,
                archive_start_lsn,
            } => self.start_task(|storage| {
                storage.sweep_partials(timeline, segment_size, archive_start_lsn)
            }),
            Action::Audit(plan) => self.start_task(|storage| storage.audit_range(plan)),
            Action::ProbeStore => self.start_task(Storage::probe_store),
            Action::DeleteTails => {
                tokio::spawn(
                    self.storage
                        .clone()
                        .delete_tails(self.cache_directory.clone()),
                );
            }
            Action::ExcludeNodes(nodes) => {
                self.start_task_on(&Handle::current(), |storage| storage.exclude_nodes(nodes))
            }
            Action::AdmitNode(generation) => {
                self.start_task_on(&Handle::current(), |storage| storage.admit_node(generation))
            }
            Action::StoreConfirmations(value) => _ = self.confirmations.send_replace(value),
            Action::ReopenSessions(sessions) => {
                tracing::info!("returning from an exclusion");
                sessions
                    .iter()
                    .for_each(|session| self.sessions.close_session(session.0));
                let (transport, options) = (
                    self.context.transport.clone(),
                    self.node.get_session_options(),
                );
                self.peer_reader.set_session_role(options.role);
                self.peers = SessionPool::new(transport, self.catalog.subscribe(), options)
                    .limit_slow_frames();
            }
            Action::RefreshCatalog => self.catalog.request_refresh(),
            Action::RegisterTimeline(timeline, tenant, consumer, fork_lsn) => self
                .progress
                .register_replica(timeline, tenant, consumer, fork_lsn),
            Action::UnregisterTimeline(timeline) => {
                // A waiting report must not be published for a later replica of the timeline.
                self.publish_progress();
                self.progress.unregister_timeline(timeline)
            }
            Action::PublishProgress(timeline, progress) => {
                self.publications.push((timeline, progress))
            }
            Action::PublishLoad(load) => self.progress.publish_load(load),
            Action::RecordEvent(event) => {
                if let Event::AlarmRaised { timeline, alarm } = event {
                    tracing::error!(%timeline, %alarm, "alarm");
                }
                self.retention
                    .iter()
                    .for_each(|hooks| hooks.handle_event(&event));
                self.metrics.count_event(&event);
                self.context.event_log.record_event(&event);
            }
            Action::Exit(generation) => return Err(AdmissionError::Displaced(generation).into()),
        }
        Ok(())
    }

    fn start_task<F: Future<Output = Completion> + Send + 'static>(
        &mut self,
        create_task: impl FnOnce(Storage) -> F,
    ) {
        self.start_task_on(get_store_task_runtime(), create_task)
    }

    fn start_task_on<F: Future<Output = Completion> + Send + 'static>(
        &mut self,
        runtime: &Handle,
        create_task: impl FnOnce(Storage) -> F,
    ) {
        let task = create_task(self.storage.clone());
        (self.tasks).spawn_on(task.map(|completion| vec![completion]), runtime);
    }

    fn start_read_batch(&mut self) {
        if !self.read_batch.is_empty() {
            let batch = std::mem::take(&mut self.read_batch);
            self.tasks.spawn(self.storage.clone().read_batch(batch));
        }
    }

    /// Starts draining after the shutdown signal, and returns whether the node may exit.
    pub(crate) fn advance_drain(&mut self) -> bool {
        if !self.context.shutdown.is_cancelled() {
            return false;
        }
        let now = self.clock.now();
        let start_time = *self.drain_start_time.get_or_insert_with(|| {
            self.context.readiness.set_ready(false);
            self.node.start_draining(now);
            now
        });
        self.node.may_exit(now - start_time)
    }
}
