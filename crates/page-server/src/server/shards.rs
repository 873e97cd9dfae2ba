//! Connects the shard table to the catalog, the consumer and the background tasks.

use tokio::sync::watch;
use tonic::Status;
use walbroker_core::{Lsn, ShardId};
use walbroker_page_core::{
    CheckpointRequest, CheckpointStatus, PageServerEvent, ShardCommand, TaskEvent, TaskId,
};
use walbroker_proto::v1::HotPage;
use walbroker_remote_store::checkpoints::ShardView;

use super::{Reply, Server};
use crate::prefetch::{maintain_cache, prefetch_hot_pages};
use crate::shard_tasks::ShardTask;

/// The limit on the callers that wait for one shard's checkpoint.
const MAX_CHECKPOINT_WAITERS: usize = 64;

pub(super) struct CheckpointWaiter {
    shard: ShardId,
    request: CheckpointRequest,
    reply: Reply<()>,
}

impl Server {
    pub(super) fn apply_catalog(&mut self) -> anyhow::Result<()> {
        self.apply_read_ahead();
        let (node, catalog) = (self.shared.node, self.shared.catalog.get_catalog());
        let generation = catalog
            .get_node(node)
            .map(|spec| spec.generation)
            .unwrap_or_default();
        anyhow::ensure!(
            generation == self.shared.generation,
            "another process has started as page server {node}, with generation {generation}"
        );
        self.shards.handle_catalog(self.clock.now(), catalog);
        (self.followed_owners).send_replace(self.shards.list_followed_owners());
        self.revalidate_reads();
        Ok(())
    }

    pub(super) fn handle_task_event(&mut self, task: TaskId, event: TaskEvent<ShardView>) {
        self.shards.handle_task_event(self.clock.now(), task, event);
        self.publish_view(task.shard);
        self.answer_checkpoint_waiters();
        self.revalidate_shard_reads(task.shard);
    }

    fn publish_view(&mut self, shard: ShardId) {
        let Some(view) = self.shards.get_view(shard) else {
            self.views.remove(&shard);
            return;
        };
        let sender = self.views.entry(shard).or_insert_with(|| {
            let (sender, views) = watch::channel(view.clone());
            self.shared
                .spawn_task(maintain_cache(
                    self.shared.clone(),
                    views,
                    self.command_sender.clone(),
                ))
                .detach();
            sender
        });
        sender.send_replace(view.clone());
    }

    /// Drops `pages` while earlier ones are being fetched. A page that stays hot is reported again.
    pub(super) fn handle_hot_pages(&mut self, pages: Vec<HotPage>) {
        if self
            .hot_page_prefetch
            .as_ref()
            .is_none_or(|task| task.is_finished())
        {
            let views = self
                .views
                .values()
                .map(|view| view.borrow().clone())
                .collect();
            let prefetch = prefetch_hot_pages(self.shared.clone(), views, pages);
            self.hot_page_prefetch = Some(self.shared.spawn_task(prefetch));
        }
    }

    pub(super) fn find_max_run_count(&self) -> usize {
        let views = self
            .shards
            .iter_served_shards(true)
            .filter_map(|(shard, _)| self.shards.get_view(shard));
        views.map(ShardView::get_run_count).max().unwrap_or(0)
    }

    pub(super) fn execute_shard_commands(&mut self) {
        // A repeated read can wake its timeline, which queues further commands.
        while let commands = self.shards.take_commands()
            && !commands.is_empty()
        {
            for command in commands {
                self.execute_shard_command(command);
            }
        }
    }

    fn execute_shard_command(&mut self, command: ShardCommand<ShardView>) {
        match command {
            ShardCommand::StartTask(id, task) => {
                let task =
                    ShardTask::start(self.shared.clone(), id, task, self.get_command_sender());
                self.tasks.insert(id.shard, task);
            }
            ShardCommand::CancelTask(shard) => {
                self.tasks.remove(&shard);
                self.publish_view(shard);
                self.revalidate_shard_reads(shard);
            }
            ShardCommand::WriteCheckpoint {
                shard,
                checkpoint,
                catalog_version,
            } => {
                // Checkpointed ranges are never applied again, so their evidence must survive a crash.
                self.applied_log.flush_ranges();
                self.tasks[&shard].write_checkpoint(checkpoint, catalog_version);
            }
            ShardCommand::FreeCheckpoint(checkpoint) => {
                (self.shared.spawn_task(async move { drop(checkpoint) })).detach();
            }
            ShardCommand::StartStream {
                spec,
                claim,
                lsn,
                term,
            } => self.consumer.add_timeline(spec, claim, lsn, term),
            ShardCommand::ChangeClaim(spec, claim) => self.consumer.change_claim(&spec, claim),
            ShardCommand::StopStream(timeline) => {
                self.consumer.remove_timeline(timeline);
                self.applied_log.remove_timeline(timeline);
                self.resume_reads(timeline, Lsn(u64::MAX));
            }
            ShardCommand::WatchShard(shard) => self.consumer.watch_shard(shard),
            ShardCommand::UnwatchShard(shard) => self.consumer.unwatch_shard(shard),
            ShardCommand::PublishIdleProgress(spec, position, durable_lsn) => (self.consumer)
                .publish_idle_progress(&spec, position.lsn, position.term, durable_lsn),
            ShardCommand::SetPaused(timeline, is_paused) => {
                self.consumer.set_paused(timeline, is_paused)
            }
            ShardCommand::ReportDurable(timeline, lsn) => {
                self.consumer.report_durable(timeline, lsn)
            }
            ShardCommand::SignalBacklog => self.consumer.signal_backlog(),
            ShardCommand::RefreshCatalog => self.shared.catalog.request_refresh(),
            ShardCommand::RecordEvent(event) => {
                match &event {
                    PageServerEvent::ShardClaimed {
                        shard,
                        claim,
                        positions,
                    } => {
                        tracing::info!(%shard, claim, timeline_count = positions.len(), "shard claimed");
                    }
                    PageServerEvent::ShardReleased { shard, claim } => {
                        tracing::info!(%shard, claim, "shard released");
                    }
                    _ => {}
                }
                self.shared.context.event_log.record_event(&event);
            }
        }
    }

    pub(super) fn request_checkpoint(&mut self, shard: ShardId, reply: Reply<()>) {
        let waiters = self.checkpoint_waiters.iter();
        if waiters
            .filter(|waiter| waiter.shard == shard && !waiter.reply.is_closed())
            .count()
            >= MAX_CHECKPOINT_WAITERS
        {
            let message = format!(
                "{MAX_CHECKPOINT_WAITERS} requests already wait for a checkpoint of shard {shard}"
            );
            let _ = reply.send(Err(Status::resource_exhausted(message)));
            return;
        }
        let request = CheckpointRequest::default();
        self.checkpoint_waiters.push(CheckpointWaiter {
            shard,
            request,
            reply,
        });
        self.answer_checkpoint_waiters();
    }

    pub(super) fn answer_checkpoint_waiters(&mut self) {
        for mut waiter in std::mem::take(&mut self.checkpoint_waiters) {
            let shard = waiter.shard;
            match self
                .shards
                .poll_checkpoint_request(shard, &mut waiter.request)
            {
                CheckpointStatus::Pending if waiter.reply.is_closed() => {}
                CheckpointStatus::Pending => self.checkpoint_waiters.push(waiter),
                CheckpointStatus::Committed => _ = waiter.reply.send(Ok(())),
                CheckpointStatus::NotOwner => {
                    let message = format!(
                        "page server {} does not own shard {shard}",
                        self.shared.node
                    );
                    let _ = waiter.reply.send(Err(Status::failed_precondition(message)));
                }
            }
        }
    }
}
