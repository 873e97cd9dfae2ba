//! The event loop, which owns the replay state and the log consumer.

mod health;
mod reads;
mod replay_threads;
mod shards;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::MissedTickBehavior;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use walbroker_client::internal::Clock;
use walbroker_client::{ConsumerBatch, LogConsumer};
use walbroker_client_core::consumer::ConsumerEvent;
use walbroker_core::progress::NodeLoad;
use walbroker_core::timeouts::PAGE_SERVER_DRAIN_TIMEOUT;
use walbroker_core::{Instant, Lsn, NodeId, ShardId, TimelineId};
use walbroker_page_core::{
    Checkpoint, ShardLags, ShardSettings, ShardTable, TaskEvent, TaskId, is_checkpoint_slow,
};
use walbroker_proto::v1::HotPage;
use walbroker_remote_store::checkpoints::ShardView;
use walbroker_service::Inspection;

pub(crate) use self::reads::PageRead;
use self::reads::WaitingReads;
use self::replay_threads::ReplayThreads;
use self::shards::CheckpointWaiter;
use crate::applied_log::AppliedLog;
use crate::peers::{monitor_peers, watch_owners};
use crate::probe_answers::ShardReport;
use crate::read_limits::MAX_CONCURRENT_READS;
use crate::shard_tasks::ShardTask;
use crate::shared::Shared;

const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// A measurement visits every stream, so the probes of all peers share it for this long.
const MAX_LAG_AGE: Duration = Duration::from_millis(400);

/// A command that visits a shard's timelines takes longer. Records are applied between any two of those.
const SLOW_COMMAND_DURATION: Duration = Duration::from_micros(500);

pub(crate) type Reply<T> = oneshot::Sender<Result<T, Status>>;

/// An input from the gRPC service or a background task. Its sender waits while the queue is full.
pub(crate) enum Command {
    ReadPage(PageRead),
    CheckpointShard(ShardId, Reply<()>),
    ReportShards(Reply<ShardReport>),
    MeasureLags(Reply<ShardLags>),
    /// See [`ShardTable::find_checkpoint_lsn`].
    FindCheckpointLsns(Vec<TimelineId>, Reply<Vec<(TimelineId, Lsn)>>),
    FindHighestLsn(TimelineId, Reply<Option<Lsn>>),
    ListUrgentShards(oneshot::Sender<BTreeSet<ShardId>>),
    ReportPrefetch(ShardId),
    /// See [`ShardTable::freeze_changes`].
    FreezeChanges(ShardId, oneshot::Sender<Option<(ShardView, Checkpoint)>>),
    ReportTask(TaskId, TaskEvent<ShardView>),
    /// A peer's claimed shards and their latest manifests.
    ReportManifests(Vec<(ShardId, u64)>),
    ReportHotPages(Vec<HotPage>),
    ReportSilentPeer(NodeId),
    /// A read has not found the object with this key.
    ReportMissingObject(ShardId, String),
}

pub(crate) struct Server {
    shared: Arc<Shared>,
    clock: Clock,
    shards: ShardTable<ShardView>,
    is_standby: bool,
    consumer: LogConsumer,
    replay_threads: ReplayThreads,
    /// Whether `consumer` may have queued chunks.
    has_read_ahead: bool,
    applied_log: AppliedLog,
    tasks: BTreeMap<ShardId, ShardTask>,
    /// The current view of each served shard, for [`crate::prefetch::maintain_cache`].
    views: BTreeMap<ShardId, watch::Sender<ShardView>>,
    hot_page_prefetch: Option<AbortOnDropHandle<()>>,
    command_sender: mpsc::Sender<Command>,
    commands: mpsc::Receiver<Command>,
    followed_owners: watch::Sender<BTreeSet<NodeId>>,
    checkpoint_waiters: Vec<CheckpointWaiter>,
    waiting_reads: WaitingReads,
    read_count: u64,
    /// The last one whose read has found its checkpoint below its expired log.
    lost_timeline: Option<TimelineId>,
    last_lags: Option<(Instant, ShardLags)>,
    drain_start_time: Option<Instant>,
}

impl Server {
    pub(crate) fn new(
        shared: Arc<Shared>,
        settings: ShardSettings,
        consumer: LogConsumer,
        applied_log: AppliedLog,
    ) -> anyhow::Result<Self> {
        let (command_sender, commands) = mpsc::channel(MAX_CONCURRENT_READS);
        Ok(Self {
            replay_threads: ReplayThreads::start()?,
            has_read_ahead: false,
            clock: Clock::start(),
            shared,
            shards: ShardTable::new(settings),
            is_standby: !settings.follows_always,
            consumer,
            applied_log,
            tasks: BTreeMap::new(),
            views: BTreeMap::new(),
            hot_page_prefetch: None,
            command_sender,
            commands,
            followed_owners: watch::Sender::default(),
            checkpoint_waiters: Vec::new(),
            waiting_reads: WaitingReads::new(),
            read_count: 0,
            lost_timeline: None,
            last_lags: None,
            drain_start_time: None,
        })
    }

    pub(crate) fn get_command_sender(&self) -> mpsc::Sender<Command> {
        self.command_sender.clone()
    }

    pub(crate) async fn run_event_loop(
        mut self,
        mut inspections: mpsc::Receiver<Inspection>,
    ) -> anyhow::Result<()> {
        let shared = self.shared.clone();
        let peer_monitor =
            shared.spawn_task(monitor_peers(shared.clone(), self.get_command_sender()));
        let _owner_watch = self.is_standby.then(|| {
            let owners = self.followed_owners.subscribe();
            shared.spawn_task(watch_owners(
                shared.clone(),
                owners,
                self.get_command_sender(),
            ))
        });
        let mut catalog_updates = shared.catalog.subscribe();
        let mut ticker = tokio::time::interval(TICK_INTERVAL);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut problem_times = health::ProblemTimes::default();
        self.apply_catalog()?;
        let mut is_batch_due = false;
        loop {
            if self.has_read_ahead {
                // The next batch is ready, and the runtime's timers and other tasks must run too.
                tokio::task::yield_now().await;
            }
            self.flush_outputs();
            if std::mem::take(&mut is_batch_due)
                && let Some(batch) = self.consumer.next_batch().now_or_never()
            {
                self.handle_batch(batch, true);
                continue;
            }
            tokio::select! {
                batch = self.consumer.next_batch() => {
                    self.handle_batch(batch, true);
                    while !is_batch_due && let Ok(command) = self.commands.try_recv() {
                        is_batch_due = self.handle_command(command) >= SLOW_COMMAND_DURATION;
                    }
                }
                Some(command) = self.commands.recv() => {
                    is_batch_due = self.handle_command(command) >= SLOW_COMMAND_DURATION;
                }
                Ok(()) = catalog_updates.changed() => self.apply_catalog()?,
                Some(inspection) = inspections.recv() => {
                    _ = inspection.reply.send(self.inspect_health(&mut problem_times));
                }
                _ = ticker.tick() => {
                    self.handle_tick();
                    if self.advance_drain(peer_monitor.is_finished()) {
                        return Ok(());
                    }
                }
            }
        }
    }

    /// Executes the commands, after which the consumer may be polled.
    fn flush_outputs(&mut self) {
        self.execute_shard_commands();
        // The consumer publishes durable positions when it is polled, after this flush.
        self.shared.context.event_log.flush_events();
    }

    /// Precedes each input that may change a claim or compare the streams with the applied positions.
    fn apply_read_ahead(&mut self) {
        if std::mem::take(&mut self.has_read_ahead) {
            self.flush_outputs();
            if let Some(batch) = self.consumer.next_batch().now_or_never() {
                self.handle_batch(batch, false);
            }
        }
    }

    /// With `may_read_ahead`, the consumer may queue its next batch while other threads apply this one. It
    /// drops the queued chunks of a stream that a command replaces.
    fn handle_batch(&mut self, mut batch: ConsumerBatch, may_read_ahead: bool) {
        self.has_read_ahead = false;
        // Behind its input, the event loop can run many batches between two ticks.
        self.shared.context.liveness.record_tick();
        let is_fenced = |event| matches!(event, &ConsumerEvent::Fenced { .. });
        let may_read_ahead = may_read_ahead && !batch.events.iter().any(is_fenced);
        let outcome = self.shards.apply_chunks(&mut batch.chunks, |jobs| {
            self.replay_threads.run_jobs(jobs, || {
                if may_read_ahead && !std::mem::replace(&mut self.has_read_ahead, true) {
                    self.consumer.receive_input();
                }
            })
        });
        let mut byte_count = 0;
        for chunk in &batch.chunks {
            byte_count += chunk.data.len();
            if !self.waiting_reads.is_empty() {
                self.resume_reads(chunk.timeline, chunk.lsn + chunk.data.len() as u64);
            }
        }
        let metrics = &self.shared.metrics;
        metrics.applied_bytes.inc_by(byte_count as u64);
        metrics.applied_records.inc_by(outcome.record_count as u64);
        metrics.skipped_bytes.inc_by(outcome.skipped_bytes as u64);
        self.applied_log.record_chunks(&batch.chunks);
        for &activity in &batch.activities {
            self.shards.handle_activity(activity);
        }
        for event in &batch.events {
            self.shared.context.event_log.record_event(event);
            match event {
                ConsumerEvent::SourceChanged {
                    previous, source, ..
                } => {
                    let has_moved = previous.is_some_and(|previous| previous != *source);
                    self.shared.metrics.source_changes.inc_by(has_moved.into());
                }
                ConsumerEvent::SourceUnavailable { timeline, cause } => {
                    self.shared.metrics.source_outages.inc();
                    tracing::debug!(%timeline, cause, "no replica accepts the stream");
                }
                ConsumerEvent::Fenced { timeline, .. } => self
                    .shards
                    .handle_fenced_stream(self.clock.now(), *timeline),
            }
        }
    }

    /// Returns the time that it took.
    fn handle_command(&mut self, command: Command) -> Duration {
        if !matches!(command, Command::ReadPage(_)) {
            self.apply_read_ahead();
        }
        let now = self.clock.now();
        match command {
            Command::ReadPage(read) => self.handle_read(read),
            Command::CheckpointShard(shard, reply) => self.request_checkpoint(shard, reply),
            Command::ReportShards(reply) => {
                let lags = self.measure_lags(now);
                let shards = self.shards.iter_served_shards(true);
                let views = shards.filter_map(|(shard, _)| self.shards.get_view(shard));
                _ = reply.send(Ok(ShardReport::new(views, lags)))
            }
            Command::MeasureLags(reply) => _ = reply.send(Ok(self.measure_lags(now))),
            Command::FindCheckpointLsns(timelines, reply) => {
                let find_lsn =
                    |timeline| Some((timeline, self.shards.find_checkpoint_lsn(timeline)?));
                _ = reply.send(Ok(timelines.into_iter().filter_map(find_lsn).collect()))
            }
            Command::FindHighestLsn(timeline, reply) => {
                let page = self.shards.get_replay().get_recent_page(timeline, u32::MAX);
                let discarded_lsn = page.map(|page| page.discarded_lsn);
                _ = reply.send(Ok(self.shards.find_served_lsn(timeline).max(discarded_lsn)))
            }
            Command::ListUrgentShards(reply) => {
                _ = reply.send(self.shards.get_replay().list_urgent_shards())
            }
            Command::ReportPrefetch(shard) => self.shards.handle_prefetch(shard),
            Command::FreezeChanges(shard, reply) => {
                _ = reply.send(self.shards.freeze_changes(shard))
            }
            Command::ReportTask(task, event) => self.handle_task_event(task, event),
            Command::ReportManifests(manifests) => {
                for (shard, number) in manifests {
                    self.shards.handle_manifest_hint(now, shard, number);
                }
            }
            Command::ReportHotPages(pages) => self.handle_hot_pages(pages),
            Command::ReportSilentPeer(peer) => self.shards.handle_silent_peer(now, peer),
            Command::ReportMissingObject(shard, key) => {
                if let Some(task) = self.tasks.get(&shard) {
                    task.report_missing_object(key);
                }
                self.shards.handle_missing_object(now, shard);
            }
        }
        self.clock.now() - now
    }

    fn measure_lags(&mut self, now: Instant) -> ShardLags {
        self.last_lags
            .take_if(|(time, _)| now - *time >= MAX_LAG_AGE);
        // The backlog must include the streams of a shard that has just been loaded.
        self.execute_shard_commands();
        let scan_streams = || {
            (
                now,
                self.shards.measure_lags(
                    now,
                    self.consumer.iter_backlog(),
                    self.consumer.count_unwatched_nodes(),
                    self.consumer.has_backlog(),
                ),
            )
        };
        self.last_lags.get_or_insert_with(scan_streams).1.clone()
    }

    fn handle_tick(&mut self) {
        self.apply_read_ahead();
        self.shared.context.liveness.record_tick();
        self.applied_log.flush_ranges();
        self.expire_reads();
        for (shard, outcome) in self.shared.write_outcomes.lock().drain(..) {
            self.shards
                .handle_write_outcome(self.clock.now(), shard, outcome);
        }
        (self.shards).handle_tick(self.clock.now(), self.consumer.get_retention_limits());
        self.answer_checkpoint_waiters();
        self.publish_status();
    }

    fn publish_status(&self) {
        let Shared {
            metrics, context, ..
        } = &*self.shared;
        let (now, replay) = (self.clock.now(), self.shards.get_replay());
        let timeline_count = self.shards.count_timelines(true);
        let (awake_count, paused_count) = (
            replay.get_timeline_count(false),
            replay.get_paused_count(false),
        );
        let unclaimed_count = self.shards.count_unclaimed_shards();
        let missing_sources = self.consumer.get_missing_sources();
        for (gauge, value) in [
            (&metrics.timelines, timeline_count),
            (
                &metrics.followed_timelines,
                self.shards.count_timelines(false),
            ),
            (
                &metrics.awake_timelines,
                awake_count + replay.get_timeline_count(true),
            ),
            (
                &metrics.paused_timelines,
                paused_count + replay.get_paused_count(true),
            ),
            (
                &metrics.shards,
                self.shards.iter_served_shards(true).count(),
            ),
            (
                &metrics.followed_shards,
                self.shards.iter_served_shards(false).count(),
            ),
            (&metrics.max_shard_runs, self.find_max_run_count()),
            (&metrics.unclaimed_shards, unclaimed_count),
            (
                &metrics.unsourced_timelines,
                missing_sources.unsourced_count,
            ),
            (
                &metrics.single_source_timelines,
                missing_sources.single_source_count,
            ),
            (&metrics.delta_memory_bytes, replay.get_memory_bytes()),
            (
                &metrics.cache_bytes,
                self.shared.page_cache.get_memory_bytes(),
            ),
            (
                &metrics.pending_checkpoint_seconds,
                replay.get_pending_duration(now).as_secs() as usize,
            ),
        ] {
            gauge.set(value as i64);
        }
        self.shared
            .is_stalled
            .store(replay.is_stalled(now), Ordering::Relaxed);
        self.shared
            .lacks_sources
            .store(self.consumer.is_isolated(), Ordering::Relaxed);
        self.publish_store_status(now);
        // Later moves do not make a running server unready.
        let has_started = context.readiness.is_ready()
            || (unclaimed_count == 0 && self.shards.has_loaded_all_shards());
        context
            .readiness
            .set_ready(has_started && !context.shutdown.is_cancelled());
        self.consumer.publish_load(NodeLoad {
            timeline_count: timeline_count as u32,
            stream_count: (awake_count - paused_count) as u32,
            ..NodeLoad::default()
        });
    }

    fn publish_store_status(&self, now: Instant) {
        let shared = &self.shared;
        *shared.write_status.lock() = self.shards.get_write_status(now);
        let pending_duration = self.shards.get_replay().get_pending_duration(now);
        let latency = shared.merge_link_gate.get_latency();
        let is_slow = is_checkpoint_slow(latency.compute_checkpoint_delay(pending_duration));
        shared.has_slow_checkpoint.store(is_slow, Ordering::Relaxed);
        if is_slow || shared.has_slow_peer.load(Ordering::Relaxed) {
            shared.prefetch_gate.record_slow_checkpoint();
            shared.merge_link_gate.record_slow_checkpoint();
        }
        (shared.merge_gate).set_deferring(is_slow || self.consumer.has_backlog());
    }

    /// Returns whether the server has received the shutdown signal and may exit. With the permission it owns
    /// no shard. Without, it checkpoints its shards, which only saves replay time.
    fn advance_drain(&mut self, has_monitor_ended: bool) -> bool {
        if !self.shared.context.shutdown.is_cancelled() {
            return false;
        }
        let now = self.clock.now();
        if now - *self.drain_start_time.get_or_insert(now) >= PAGE_SERVER_DRAIN_TIMEOUT {
            tracing::warn!("exiting before all shards are handed over or checkpointed");
            return true;
        }
        self.shared
            .catalog
            .get_catalog()
            .has_exit_permit(self.shared.node)
            || (has_monitor_ended && self.shards.advance_final_checkpoints())
    }
}
