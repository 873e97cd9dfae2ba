//! The event loop, which owns the replay state and the log consumer.

mod health;
mod reads;
mod shards;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::time::MissedTickBehavior;
use tonic::Status;
use walbroker_client::{Clock, ConsumerBatch, LogConsumer, TurnPacer};
use walbroker_core::catalog::Catalog;
use walbroker_core::consumer::ConsumerEvent;
use walbroker_core::page::{DrainState, Replay};
use walbroker_core::progress::NodeLoad;
use walbroker_core::{Instant, ShardId};
use walbroker_service::Inspection;

pub(crate) use self::reads::PageRead;
use self::reads::WaitingReads;
use self::shards::ShardSlot;
use crate::applied_log::AppliedLog;
use crate::peers::monitor_peers;
use crate::shard_worker::{ShardEvent, WorkerId};
use crate::shared::Shared;

const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// A worker waits while the queue is full.
const MAX_QUEUED_SHARD_EVENTS: usize = 256;

pub(crate) type Reply<T> = oneshot::Sender<Result<T, Status>>;

/// A request from the gRPC service.
pub(crate) enum Command {
    ReadPage(PageRead),
    CheckpointShard(ShardId, Reply<()>),
    ListShards(Reply<Vec<ShardId>>),
}

pub(crate) struct Server {
    shared: Arc<Shared>,
    clock: Clock,
    /// The version whose timelines `replay` has.
    catalog: Arc<Catalog>,
    replay: Replay,
    consumer: LogConsumer,
    applied_log: AppliedLog,
    shards: BTreeMap<ShardId, ShardSlot>,
    worker_count: WorkerId,
    shard_event_sender: mpsc::Sender<(ShardId, WorkerId, ShardEvent)>,
    shard_events: mpsc::Receiver<(ShardId, WorkerId, ShardEvent)>,
    waiting_reads: WaitingReads,
    read_count: u64,
    drain_start_time: Option<Instant>,
}

impl Server {
    pub(crate) fn new(
        shared: Arc<Shared>,
        replay: Replay,
        consumer: LogConsumer,
        applied_log: AppliedLog,
    ) -> Self {
        let (shard_event_sender, shard_events) = mpsc::channel(MAX_QUEUED_SHARD_EVENTS);
        Self {
            clock: Clock::start(),
            catalog: shared.catalog.get_catalog(),
            shared,
            replay,
            consumer,
            applied_log,
            shards: BTreeMap::new(),
            worker_count: 0,
            shard_event_sender,
            shard_events,
            waiting_reads: WaitingReads::new(),
            read_count: 0,
            drain_start_time: None,
        }
    }

    pub(crate) async fn run_event_loop(
        mut self,
        mut commands: mpsc::Receiver<Command>,
        mut inspections: mpsc::Receiver<Inspection>,
        mut pacer: TurnPacer,
    ) -> anyhow::Result<()> {
        let peer_monitor = self.shared.spawn_task(monitor_peers(self.shared.clone()));
        let mut catalog_updates = self.shared.catalog.subscribe();
        let mut ticker = tokio::time::interval(TICK_INTERVAL);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut problem_times = health::ProblemTimes::default();
        self.apply_catalog()?;
        loop {
            tokio::select! {
                batch = self.consumer.next_batch() => {
                    self.handle_batch(batch);
                    while let Ok(command) = commands.try_recv() {
                        self.handle_command(command);
                    }
                    pacer.record_activity(self.consumer.take_publication_count());
                    pacer.finish_turn().await;
                }
                Some(command) = commands.recv() => self.handle_command(command),
                Some((shard, worker, event)) = self.shard_events.recv() => {
                    self.handle_shard_event(shard, worker, event)?;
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
            // The consumer publishes durable positions in the next iteration, after this flush.
            self.shared.context.event_log.flush_events();
        }
    }

    fn handle_batch(&mut self, batch: ConsumerBatch) {
        for chunk in &batch.chunks {
            let outcome = self.replay.apply_chunk(chunk);
            let metrics = &self.shared.metrics;
            metrics.applied_bytes.inc_by(chunk.data.len() as u64);
            metrics.applied_records.inc_by(outcome.record_count as u64);
            metrics.skipped_bytes.inc_by(outcome.skipped_bytes as u64);
            if outcome.must_pause {
                self.consumer.set_paused(chunk.timeline, true);
            }
            self.resume_reads(chunk.timeline, chunk.lsn + chunk.data.len() as u64);
        }
        self.applied_log.record_chunks(&batch.chunks);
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
                ConsumerEvent::Fenced { timeline, .. } => self.handle_fenced_stream(*timeline),
            }
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::ReadPage(read) => self.handle_read(read),
            Command::CheckpointShard(shard, reply) => self.request_checkpoint(shard, reply),
            Command::ListShards(reply) => _ = reply.send(Ok(self.list_claimed_shards())),
        }
    }

    fn handle_tick(&mut self) {
        self.applied_log.flush_ranges();
        self.expire_reads();
        self.resume_streams();
        let claimed_shards = self.list_claimed_shards();
        for &shard in &claimed_shards {
            self.start_due_checkpoint(shard);
        }
        self.publish_status(claimed_shards.len());
    }

    fn resume_streams(&mut self) {
        for timeline in self.replay.take_resumable_timelines() {
            self.consumer.set_paused(timeline, false);
        }
    }

    fn publish_status(&self, claimed_count: usize) {
        let Shared {
            metrics, context, ..
        } = &*self.shared;
        let now = self.clock.now();
        let pending_duration = self.replay.get_pending_duration(now);
        let timeline_count = self.replay.get_timeline_count();
        metrics.timelines.set(timeline_count as i64);
        metrics
            .paused_timelines
            .set(self.replay.get_paused_count() as i64);
        metrics.shards.set(claimed_count as i64);
        metrics
            .unclaimed_shards
            .set((self.shards.len() - claimed_count) as i64);
        metrics
            .delta_memory_bytes
            .set(self.replay.get_memory_bytes() as i64);
        metrics
            .pending_checkpoint_seconds
            .set(pending_duration.as_secs() as i64);
        self.shared
            .is_stalled
            .store(self.replay.is_stalled(now), Ordering::Relaxed);
        self.shared
            .lacks_sources
            .store(self.consumer.is_isolated(), Ordering::Relaxed);
        // Later moves do not make a running server unready.
        let has_started = context.readiness.is_ready() || claimed_count == self.shards.len();
        context
            .readiness
            .set_ready(has_started && !context.shutdown.is_cancelled());
        let timeline_count = timeline_count as u32;
        self.consumer.publish_load(NodeLoad {
            timeline_count,
            stream_count: timeline_count - self.replay.get_paused_count() as u32,
            ..NodeLoad::default()
        });
    }

    /// Returns whether the server has received the shutdown signal and may exit.
    fn advance_drain(&mut self, is_handover_committed: bool) -> bool {
        if !self.shared.context.shutdown.is_cancelled() {
            return false;
        }
        let (now, catalog) = (self.clock.now(), self.shared.catalog.get_catalog());
        let owned_shards: Vec<_> = catalog.iter_owned_shards(self.shared.node).collect();
        let state = DrainState {
            duration: now - *self.drain_start_time.get_or_insert(now),
            is_handover_committed,
            has_moving_shard: self
                .shards
                .keys()
                .any(|shard| !owned_shards.contains(shard)),
            // A successor requests its own checkpoint, which an earlier one would only delay.
            are_checkpoints_committed: is_handover_committed
                && self.advance_final_checkpoints(&owned_shards),
        };
        if state.may_exit() && !state.is_complete() {
            tracing::warn!("exiting before all shards are handed over or checkpointed");
        }
        state.may_exit()
    }
}
