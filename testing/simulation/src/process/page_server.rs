//! The driver of [`ShardTable`] and [`Consumer`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use walbroker_catalog::TimelineSpec;
use walbroker_client_core::consumer::{Activity, Consumer, ConsumerEvent};
use walbroker_core::progress::{Incarnation, NodeRole};
use walbroker_core::protocol::RequestBody;
use walbroker_core::{Generation, Instant, Lsn, ShardId, TimelineId};
use walbroker_page_core::{
    ReplaySettings, ShardCommand, ShardSettings, ShardTable, StoreTask, TaskEvent, TaskId,
};

use super::catalog::{CatalogFollower, read_catalog};
use super::progress::ProgressClient;
use super::sessions::SessionPool;
use super::{Environment, Input, Process};
use crate::LOG_NODES;
use crate::checker::AppliedLog;
use crate::store::{Manifest, StoreReply, StoreRequest, to_timeline};

const SHARD_TICK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct PageServerProcess {
    pub(crate) consumer: Consumer,
    shards: ShardTable<Manifest>,
    streams: BTreeMap<TimelineId, AppliedLog>,
    /// A task starts once its shard has a timeline, because most simulated shards never get one.
    queued_tasks: BTreeMap<ShardId, (TaskId, StoreTask<Manifest>)>,
    /// The task that holds each claim, and the last manifest that it has tried to create.
    writers: BTreeMap<ShardId, (TaskId, Manifest)>,
    shard_tick_time: Instant,
    sessions: SessionPool,
    progress: ProgressClient,
    catalog: CatalogFollower,
}

impl PageServerProcess {
    pub(crate) fn new(environment: &Environment<'_>) -> Self {
        let (node, settings) = (environment.id.node, environment.world.settings.consumer);
        let incarnation = Incarnation {
            generation: Generation(environment.id.boot_count),
            boot_count: 0,
        };
        let catalog = read_catalog(environment);
        let mut consumer = Consumer::new(settings).expect("consumer settings");
        if environment.world.settings.has_zones {
            consumer.set_local_nodes([LOG_NODES[node.0 as usize % LOG_NODES.len()]]);
        }
        let mut process = Self {
            consumer,
            shards: ShardTable::new(ShardSettings {
                node,
                generation: catalog
                    .get_node(node)
                    .map(|spec| spec.generation)
                    .unwrap_or_default(),
                follows_always: true,
                replay: ReplaySettings {
                    checkpoint_interval: environment.world.settings.checkpoint_interval,
                    checkpoint_bytes: 1 << 20,
                    memory_limit_bytes: (environment.world.settings.page_memory_bytes)
                        .unwrap_or(1 << 30),
                    jitter_seed: environment.id.boot_count,
                },
            }),
            streams: BTreeMap::new(),
            queued_tasks: BTreeMap::new(),
            writers: BTreeMap::new(),
            shard_tick_time: environment.now,
            sessions: SessionPool::new(settings.to_session_options(node)),
            progress: ProgressClient::new(environment, NodeRole::PageServer, incarnation),
            catalog: CatalogFollower::new(catalog),
        };
        process.apply_catalog(environment.now);
        process
    }

    pub(crate) fn get_applied_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        self.shards.find_served_lsn(timeline)
    }

    fn handle_tick(&mut self, environment: &mut Environment<'_>) {
        self.sessions.handle_tick(environment, |node, event| {
            self.consumer.handle_link_event(node, event)
        });
        self.progress.handle_tick(environment);
        self.catalog.handle_tick(environment);
        self.consumer.handle_tick(environment.now);
    }

    fn apply_catalog(&mut self, now: Instant) {
        let catalog = &*self.catalog.current;
        self.consumer.set_log_nodes(catalog);
        self.shards.handle_catalog(now, Arc::new(catalog.clone()));
        for spec in self
            .streams
            .keys()
            .filter_map(|&timeline| catalog.get_timeline(timeline))
        {
            self.consumer.update_membership(spec.id, &spec.membership);
            self.progress.state.replay_reports(spec.id);
        }
    }

    fn start_task(
        &mut self,
        environment: &mut Environment<'_>,
        id: TaskId,
        task: StoreTask<Manifest>,
    ) {
        let request = match task {
            // The page servers have no link, which is like a request that fails at once.
            StoreTask::RequestCheckpoint(_) => {
                return self
                    .shards
                    .handle_task_event(environment.now, id, TaskEvent::Ended);
            }
            StoreTask::Load { .. } => StoreRequest::ReadManifest(id),
            StoreTask::Claim {
                view,
                catalog_version,
            } => {
                let manifest = Manifest {
                    number: view.number + 1,
                    writer: Some((environment.id, id)),
                    catalog_version,
                    ..view
                };
                self.writers.insert(id.shard, (id, manifest.clone()));
                StoreRequest::Claim(id, manifest)
            }
        };
        (environment.world).send_store_request(environment.id, request);
    }

    fn handle_store_reply(
        &mut self,
        environment: &mut Environment<'_>,
        request: StoreRequest,
        reply: StoreReply,
    ) {
        let (StoreRequest::ReadManifest(id)
        | StoreRequest::Claim(id, _)
        | StoreRequest::VerifyManifest(id, _)
        | StoreRequest::Checkpoint(id, _)) = request
        else {
            unreachable!("a page server sent {request:?}");
        };
        let last_manifest = (self.writers.get(&id.shard))
            .and_then(|(writer, manifest)| (*writer == id).then_some(manifest));
        let event = match (request, reply, last_manifest) {
            (_, StoreReply::Manifest(latest), _) => {
                TaskEvent::from_loaded_view(latest, self.shards.get_view(id.shard))
            }
            (StoreRequest::Claim(_, manifest), StoreReply::Success, _) => {
                TaskEvent::Claimed(manifest)
            }
            (StoreRequest::Checkpoint(_, manifest), StoreReply::Success, _) => {
                TaskEvent::Checkpointed(manifest)
            }
            (request @ StoreRequest::Checkpoint(..), StoreReply::Failure, Some(_)) => {
                return (environment.world).send_store_request(environment.id, request);
            }
            (StoreRequest::VerifyManifest(_, manifest), StoreReply::Success, _) => {
                TaskEvent::Verified(manifest)
            }
            (request @ StoreRequest::VerifyManifest(..), _, Some(_)) => {
                return environment
                    .world
                    .request_verification(environment.id, request);
            }
            (StoreRequest::Checkpoint(..), StoreReply::Conflict, _) => {
                (environment.world.coverage).count_path("store.fenced_checkpoint");
                TaskEvent::Ended
            }
            _ => TaskEvent::Ended,
        };
        if let TaskEvent::Claimed(manifest) | TaskEvent::Checkpointed(manifest) = &event {
            let request = StoreRequest::VerifyManifest(id, manifest.clone());
            environment
                .world
                .request_verification(environment.id, request);
        }
        self.shards.handle_task_event(environment.now, id, event);
    }

    fn execute_command(
        &mut self,
        environment: &mut Environment<'_>,
        command: ShardCommand<Manifest>,
    ) {
        match command {
            ShardCommand::StartTask(id, task) => _ = self.queued_tasks.insert(id.shard, (id, task)),
            ShardCommand::CancelTask(shard) => {
                self.queued_tasks.remove(&shard);
                self.writers.remove(&shard);
            }
            ShardCommand::WriteCheckpoint {
                shard,
                checkpoint,
                catalog_version,
            } => {
                let (id, manifest) = self.writers.get_mut(&shard).expect("the shard is claimed");
                if let Some(entry) = checkpoint.timelines.first() {
                    manifest.position = Some(entry.position.clone());
                } else if !checkpoint.deleted_timelines.is_empty() {
                    manifest.position = None;
                }
                for entry in &checkpoint.timelines {
                    for (page_number, delta) in entry.pages.list_deltas() {
                        manifest.pages.apply_delta(page_number, delta);
                    }
                }
                manifest.lsn = manifest
                    .position
                    .as_ref()
                    .map_or(manifest.lsn, |position| position.lsn);
                (manifest.number, manifest.catalog_version) =
                    (manifest.number + 1, catalog_version);
                let request = StoreRequest::Checkpoint(*id, manifest.clone());
                (environment.world).send_store_request(environment.id, request);
            }
            ShardCommand::StartStream {
                spec,
                claim,
                lsn,
                term,
            } => {
                if let Some(previous) = self
                    .streams
                    .insert(spec.id, AppliedLog::new(claim, lsn, term))
                {
                    environment
                        .world
                        .coverage
                        .count_path(match lsn < previous.lsn {
                            true => "page.discarded",
                            false => "follower.restarted",
                        });
                }
                self.consumer.add_timeline(&spec, claim, lsn, term);
                self.register_timeline(&spec);
            }
            ShardCommand::ChangeClaim(spec, claim) => {
                let stream = self
                    .streams
                    .get_mut(&spec.id)
                    .expect("the stream is started");
                *stream = AppliedLog::new(claim, stream.lsn, stream.term);
                if stream.lsn > environment.world.store.manifests[&spec.id].lsn && claim > 0 {
                    environment
                        .world
                        .coverage
                        .count_path("follower.promoted_ahead");
                }
                self.consumer.change_claim(&spec, claim);
                self.register_timeline(&spec);
            }
            ShardCommand::StopStream(timeline) => {
                self.streams.remove(&timeline);
                self.consumer.remove_timeline(timeline);
                self.progress.unregister_timeline(timeline);
            }
            ShardCommand::SetPaused(timeline, is_paused) => {
                (environment.world.coverage).add_count("page.paused", is_paused.into());
                self.consumer.set_paused(timeline, is_paused)
            }
            ShardCommand::ReportDurable(timeline, lsn) => {
                let is_follower = self.consumer.is_follower(timeline);
                environment
                    .world
                    .check_durable_lsn(timeline, lsn, is_follower);
                self.consumer.report_durable(timeline, lsn);
            }
            ShardCommand::WatchShard(shard) => self.consumer.watch_shard(shard),
            ShardCommand::UnwatchShard(shard) => self.consumer.unwatch_shard(shard),
            ShardCommand::PublishIdleProgress(spec, _, durable_lsn) => {
                (environment.world).check_durable_lsn(spec.id, durable_lsn, false)
            }
            ShardCommand::RefreshCatalog => self.catalog.needs_refresh = true,
            ShardCommand::SignalBacklog => {
                environment.world.coverage.count_path("page.backlog");
                let links = self.consumer.links_mut();
                for node in LOG_NODES {
                    if links.is_open(node) {
                        links.send_request(
                            node,
                            walbroker_core::protocol::LASTING_BACKLOG_TIMELINE,
                            RequestBody::Credit(0),
                        );
                    }
                }
            }
            ShardCommand::FreeCheckpoint(_) => {}
            ShardCommand::RecordEvent(event) => {
                (environment.world)
                    .trace_line(format_args!("{} records {event:?}", environment.id.node));
            }
        }
    }

    fn register_timeline(&mut self, spec: &TimelineSpec) {
        match self.consumer.is_follower(spec.id) || !self.consumer.has_stream(spec.id) {
            true => self.progress.unregister_timeline(spec.id),
            false => self
                .progress
                .state
                .register_timeline(spec.id, Some(spec.tenant)),
        }
    }

    fn advance_shards(&mut self, environment: &mut Environment<'_>) {
        if environment.now - self.shard_tick_time >= SHARD_TICK_INTERVAL {
            self.shard_tick_time = environment.now;
            (self.shards).handle_tick(environment.now, self.consumer.get_checkpoint_requesters());
            environment.world.check_reads(&self.shards);
        }
        loop {
            for command in self.shards.take_commands() {
                self.execute_command(environment, command);
            }
            let manifests = &environment.world.store.manifests;
            // Timelines are created in the order of their shards.
            let Some(entry) = (self.queued_tasks.first_entry())
                .filter(|entry| manifests.contains_key(&to_timeline(*entry.key())))
            else {
                return;
            };
            let (id, task) = entry.remove();
            self.start_task(environment, id, task);
        }
    }

    fn flush_outputs(&mut self, environment: &mut Environment<'_>) {
        let mut chunks = self.consumer.take_chunks();
        for chunk in &chunks {
            let stream = self
                .streams
                .get_mut(&chunk.timeline)
                .expect("P3: a chunk of a removed timeline");
            stream.check_chunk(environment.world, chunk);
        }
        (self.shards).apply_chunks(&mut chunks, walbroker_page_core::run_jobs_in_order);
        for activity in self.consumer.take_activities() {
            if let Activity::Hibernated(timeline) = activity {
                self.progress.unregister_timeline(timeline);
            }
            self.shards.handle_activity(activity);
        }
        for report in self.progress.take_reports(environment) {
            self.consumer.handle_report(&report);
            if let Some((stream, spec)) = self
                .streams
                .get_mut(&report.timeline)
                .zip(self.catalog.current.get_timeline(report.timeline))
                && spec.membership.members.contains(&report.node)
                && report.progress.is_verified
            {
                stream.term = stream.term.max(report.progress.term);
            }
        }
        for event in self.consumer.take_events() {
            environment
                .world
                .trace_line(format_args!("{} records {event:?}", environment.id.node));
            if let ConsumerEvent::SourceChanged { timeline, .. } = event
                && environment.world.get_owner(timeline) != Some(environment.id.node)
            {
                environment
                    .world
                    .coverage
                    .count_path("follower.source_changed");
                continue;
            }
            environment.world.coverage.count_variant("consumer", &event);
            match event {
                ConsumerEvent::SourceChanged { reason, .. } => {
                    environment.world.coverage.count_variant("source", &reason)
                }
                ConsumerEvent::Fenced { timeline, .. } => {
                    self.shards.handle_fenced_stream(environment.now, timeline)
                }
                ConsumerEvent::SourceUnavailable { .. } => {}
            }
        }
        self.advance_shards(environment);
        for (timeline, progress) in Vec::from_iter(self.consumer.take_progress()) {
            let is_follower = self.consumer.is_follower(timeline);
            environment
                .world
                .check_durable_lsn(timeline, progress.page_durable_lsn, is_follower);
            self.progress
                .publish_progress(environment, timeline, progress);
        }
        self.sessions
            .execute_commands(environment, self.consumer.links_mut());
        self.progress.send_messages(environment);
    }
}

impl Process for PageServerProcess {
    fn get_tick_interval(&self) -> Duration {
        // Shorter than the consumer's interval, because its hedges have deadlines between two ticks.
        Duration::from_millis(20)
    }

    fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        self.consumer.advance_clock(environment.now);
        match input {
            Input::Tick => self.handle_tick(environment),
            Input::Packet(socket, packet) => match self.progress.find_broker(socket) {
                Some(index) => self.progress.handle_packet(environment, index, packet),
                None => self
                    .sessions
                    .handle_packet(environment, socket, packet, |node, event| {
                        self.consumer.handle_link_event(node, event)
                    }),
            },
            Input::Catalog(snapshot) => {
                self.catalog.accept_snapshot(snapshot);
                self.apply_catalog(environment.now);
            }
            Input::StoreReply(request, reply) => {
                self.handle_store_reply(environment, request, reply)
            }
            input => unreachable!("a page server received {input:?}"),
        }
        self.flush_outputs(environment);
    }
}
