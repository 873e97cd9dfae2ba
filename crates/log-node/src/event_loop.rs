//! Feeds inputs to the state machine and carries out its outputs.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::FutureExt;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Interval, MissedTickBehavior};
use walbroker_client::progress::{Participant, ProgressClient, Reporter};
use walbroker_client::{Clock, SessionPool, TurnPacer};
use walbroker_core::admission::AdmissionError;
use walbroker_core::catalog::Catalog;
use walbroker_core::log_node::{
    Action, Completion, Event, LogNode, NodeIdentity, SessionId, TICK_INTERVAL,
};
use walbroker_core::progress::{NodeRole, Progress};
use walbroker_core::{Instant, TimelineId};
use walbroker_log_store::StoreError;
use walbroker_proto::log::{ResponseSender, SessionEvent, SessionEvents};
use walbroker_remote_store::CatalogClient;
use walbroker_service::{Inspection, ServiceContext};

use crate::LogNodeSettings;
use crate::disk::Disk;
use crate::health::HealthHooks;
use crate::metrics::Metrics;
use crate::startup::RecoveredNode;
use crate::tasks::{ReadBatch, Storage};

pub(crate) struct EventLoop<'a> {
    node: LogNode,
    clock: Clock,
    context: &'a ServiceContext,
    metrics: &'a Metrics,
    client_events: SessionEvents,
    node_events: SessionEvents,
    sessions: FxHashMap<SessionId, ResponseSender>,
    peers: SessionPool,
    progress: ProgressClient,
    catalog: CatalogClient,
    catalog_versions: watch::Receiver<Arc<Catalog>>,
    disk: Disk,
    storage: Storage,
    tasks: JoinSet<Vec<Completion>>,
    read_batch: ReadBatch,
    publications: Vec<(TimelineId, Progress)>,
    health: HealthHooks<'a>,
    ticks: Interval,
    pacer: TurnPacer,
    drain_start_time: Option<Instant>,
}

impl<'a> EventLoop<'a> {
    pub(crate) fn new(
        settings: &LogNodeSettings,
        context: &'a ServiceContext,
        metrics: &'a Metrics,
        recovered: RecoveredNode,
        client_events: SessionEvents,
        node_events: SessionEvents,
        inspections: mpsc::Receiver<Inspection>,
    ) -> anyhow::Result<Self> {
        let RecoveredNode {
            node,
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
        let options = node.get_session_options();
        let reporter = Some(Reporter {
            node: id,
            role: NodeRole::LogNode,
            rack: settings.fleet.rack.clone(),
            incarnation,
        });
        let mut catalog_versions = catalog.subscribe();
        // The catalog may have advanced since the node was recovered.
        catalog_versions.mark_changed();
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            node,
            clock,
            context,
            metrics,
            client_events,
            node_events,
            sessions: FxHashMap::default(),
            peers: SessionPool::new(context.transport.clone(), catalog.subscribe(), options),
            progress: ProgressClient::start(
                &context.transport,
                &settings.fleet.brokers,
                Participant { cluster, reporter },
            )?,
            storage: Storage::new(identity, disk.reader.clone(), catalog.clone()),
            catalog,
            catalog_versions,
            health: HealthHooks::new(settings, &metrics.health, inspections),
            disk,
            tasks: JoinSet::new(),
            read_batch: ReadBatch::default(),
            publications: Vec::new(),
            ticks,
            pacer: TurnPacer::new(settings.fleet.batch_interval),
            drain_start_time: None,
        })
    }

    pub(crate) fn set_stall_flag(&mut self, flag: Arc<AtomicBool>) {
        self.disk.stall_flag = flag;
    }

    pub(crate) async fn run_until_drained(&mut self) -> anyhow::Result<()> {
        while !(self.context.shutdown.is_cancelled() && self.advance_drain()) {
            self.flush_outputs()?;
            self.acknowledge_within_turn().await?;
            self.pacer.finish_turn().await;
            self.handle_next_input().await?;
            // No other task runs meanwhile, so this ends, and one group commit covers all of it.
            self.handle_ready_events();
            while let Some(result) = self.handle_next_input().now_or_never() {
                result?;
            }
        }
        Ok(())
    }

    /// Spends the pacer's sleep waiting for the write in progress, so that its acknowledgements do
    /// not wait for the next turn. They still take one message per turn and session.
    async fn acknowledge_within_turn(&mut self) -> anyhow::Result<()> {
        if !self.node.is_writing() || self.pacer.get_sleep_duration().is_none() {
            return Ok(());
        }
        // The connection tasks write this turn's output.
        tokio::task::yield_now().await;
        if let Some(timeout) = self.pacer.get_sleep_duration()
            && let Some(result) = self.disk.block_until_synced(timeout)
        {
            self.handle_sync(result)?;
            self.flush_outputs()?;
        }
        Ok(())
    }

    fn handle_sync(&mut self, result: Result<(), StoreError>) -> anyhow::Result<()> {
        result?;
        self.metrics.syncs.inc();
        self.health.finish_write(self.clock.now());
        self.node
            .handle_write_synced(self.clock.now(), self.disk.get_usage());
        Ok(())
    }

    /// Cancel-safe.
    async fn handle_next_input(&mut self) -> anyhow::Result<()> {
        tokio::select! {
            Some(event) = self.client_events.next_event(), if self.node.accepts_writes() => self.handle_session_event(event),
            Some(event) = self.node_events.next_event() => self.handle_session_event(event),
            (peer, event) = self.peers.next_event() => self.node.handle_link_event(self.clock.now(), peer, event),
            result = self.disk.wait_for_sync() => self.handle_sync(result)?,
            Some(completions) = self.tasks.join_next() => {
                for completion in completions? {
                    self.node.handle_completion(self.clock.now(), completion);
                }
            }
            updates = self.progress.next_updates() => self.node.handle_reports(self.clock.now(), &updates.reports),
            Ok(()) = self.catalog_versions.changed() => {
                let catalog = self.catalog_versions.borrow_and_update().clone();
                self.node.handle_catalog(self.clock.now(), &catalog);
            }
            Some(inspection) = self.health.inspections.recv() => self.health.answer_inspection(self.clock.now(), &mut self.node, inspection),
            _ = self.ticks.tick() => {
                self.disk.publish_stall(self.node.is_writing());
                self.node.handle_tick(self.clock.now(), self.disk.get_usage());
                self.metrics.record_statistics(&self.node.get_statistics(), &self.disk.reader.get_usage());
            }
        }
        Ok(())
    }

    /// Takes everything that has arrived, so that one group commit covers it.
    fn handle_ready_events(&mut self) {
        while self.node.accepts_writes()
            && let Some(event) = self.client_events.try_next_event()
        {
            self.handle_session_event(event);
        }
        while let Some(event) = self.node_events.try_next_event() {
            self.handle_session_event(event);
        }
        while let Some((peer, event)) = self.peers.try_next_event() {
            self.node.handle_link_event(self.clock.now(), peer, event);
        }
    }

    fn handle_session_event(&mut self, event: SessionEvent) {
        match event {
            SessionEvent::Requests { session, requests } => {
                self.node
                    .handle_requests(self.clock.now(), SessionId(session), requests)
            }
            SessionEvent::Opened {
                session,
                hello,
                responses,
            } => match self
                .node
                .open_session(self.clock.now(), SessionId(session), &hello)
            {
                Ok(()) => drop(self.sessions.insert(SessionId(session), responses)),
                Err(error) => responses.refuse_session(error),
            },
            SessionEvent::Closed { session } => self.close_session(SessionId(session)),
        }
    }

    fn close_session(&mut self, session: SessionId) {
        self.sessions.remove(&session);
        self.node.close_session(session);
    }

    fn flush_outputs(&mut self) -> anyhow::Result<()> {
        while let Some(action) = self.node.poll_action() {
            self.execute_action(action)?;
        }
        self.start_read_batch();
        self.context.event_log.flush_events();
        self.health.track_changes(&self.clock, &self.node);
        if let Some(operations) = self.node.poll_write_batch() {
            self.health.start_write();
            self.disk.start_write(operations);
        }
        while let Some((session, responses)) = self.node.poll_responses() {
            if self.sessions[&session].send_batch(responses).is_err() {
                self.close_session(session);
            }
        }
        self.peers.execute_commands(self.node.links_mut());
        if !self.publications.is_empty() {
            self.pacer.record_activity(self.publications.len());
            self.progress.publish_batch(&self.publications);
            self.publications.clear();
        }
        Ok(())
    }

    fn execute_action(&mut self, action: Action) -> anyhow::Result<()> {
        match action {
            Action::Read { task, plan } => {
                if !self.read_batch.try_add_read(task, &plan) {
                    self.start_task(|storage| storage.read_log(task, plan));
                } else if self.read_batch.is_full() {
                    self.start_read_batch();
                }
            }
            Action::Upload { plan, segment } => {
                self.start_task(|storage| storage.upload_segment(plan, segment))
            }
            Action::Offload { tail, plans } => {
                self.start_task(|storage| storage.offload_tails(tail, plans))
            }
            Action::ListTails => self.start_task(Storage::list_tails),
            Action::ProbeStore => self.start_task(Storage::probe_store),
            Action::DeleteTail(tail) => drop(tokio::spawn(self.storage.clone().delete_tail(tail))),
            Action::ExcludeNodes(nodes) => self.start_task(|storage| storage.exclude_nodes(nodes)),
            Action::AdmitNode(generation) => {
                self.start_task(|storage| storage.admit_node(generation))
            }
            Action::ReopenSessions(sessions) => {
                tracing::info!("returning from an exclusion");
                sessions
                    .iter()
                    .for_each(|session| drop(self.sessions.remove(session)));
                let (transport, options) = (
                    self.context.transport.clone(),
                    self.node.get_session_options(),
                );
                self.peers = SessionPool::new(transport, self.catalog.subscribe(), options);
            }
            Action::RefreshCatalog => self.catalog.request_refresh(),
            Action::RegisterTimeline(timeline, tenant) => {
                self.progress.register_timeline(timeline, Some(tenant))
            }
            Action::UnregisterTimeline(timeline) => self.progress.unregister_timeline(timeline),
            Action::PublishProgress(timeline, progress) => {
                self.publications.push((timeline, progress))
            }
            Action::PublishLoad(load) => self.progress.publish_load(load),
            Action::RecordEvent(event) => {
                if let Event::AlarmRaised { timeline, alarm } = event {
                    tracing::error!(%timeline, %alarm, "alarm");
                }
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
        let task = create_task(self.storage.clone());
        self.tasks.spawn(task.map(|completion| vec![completion]));
    }

    fn start_read_batch(&mut self) {
        if !self.read_batch.is_empty() {
            let batch = std::mem::take(&mut self.read_batch);
            self.tasks.spawn(self.storage.clone().read_batch(batch));
        }
    }

    /// Starts draining if necessary, and returns whether the node may exit.
    fn advance_drain(&mut self) -> bool {
        let now = self.clock.now();
        let start_time = *self.drain_start_time.get_or_insert_with(|| {
            self.context.readiness.set_ready(false);
            self.node.start_draining(now);
            now
        });
        self.node.may_exit(now - start_time)
    }
}
