//! The life cycle of shards in the event loop: assigned, claimed, checkpointed, released.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use walbroker_core::catalog::{Catalog, ConsumerSpec, TimelineSpec};
use walbroker_core::page::{CheckpointTicket, PageServerEvent, ReplayPosition};
use walbroker_core::{Lsn, ShardId, TimelineId};
use walbroker_remote_store::checkpoints::ShardView;

use super::{Reply, Server};
use crate::shard_worker::{CheckpointJob, ShardEvent, ShardWorker, WorkerId};

/// The limit on the callers that wait for one shard's checkpoint.
const MAX_CHECKPOINT_WAITERS: usize = 64;

/// A shard that has a worker.
pub(super) struct ShardSlot {
    worker_id: WorkerId,
    _worker: AbortOnDropHandle<()>,
    jobs: mpsc::Sender<CheckpointJob>,
    fenced: CancellationToken,
    /// The replay state has the shard exactly when this is set.
    pub(super) claim: Option<Claim>,
}

pub(super) struct Claim {
    number: u64,
    /// It may include the pending checkpoint, whose deltas a read then applies twice, harmlessly.
    pub(super) view: ShardView,
    checkpoint_waiters: Vec<(CheckpointTicket, Reply<()>)>,
    final_checkpoint: Option<CheckpointTicket>,
    /// The timelines whose stream a successor has taken.
    pub(super) fenced_timelines: BTreeSet<TimelineId>,
}

impl Server {
    pub(super) fn find_slot(&self, spec: &TimelineSpec) -> Option<(ShardId, &ShardSlot)> {
        match spec.consumer {
            ConsumerSpec::Shard(shard) => Some((shard, self.shards.get(&shard)?)),
            ConsumerSpec::External(_) => None,
        }
    }

    pub(super) fn list_claimed_shards(&self) -> Vec<ShardId> {
        self.shards
            .iter()
            .filter_map(|(&shard, slot)| slot.claim.is_some().then_some(shard))
            .collect()
    }

    /// Follows the latest catalog: created and deleted timelines, and shards without a worker.
    pub(super) fn apply_catalog(&mut self) -> anyhow::Result<()> {
        let (node, catalog) = (self.shared.node, self.shared.catalog.get_catalog());
        let generation = catalog
            .get_node(node)
            .map(|spec| spec.generation)
            .unwrap_or_default();
        anyhow::ensure!(
            generation == self.shared.generation,
            "another process has started as page server {node}, with generation {generation}"
        );
        let previous = std::mem::replace(&mut self.catalog, catalog.clone());
        for (timeline, spec) in catalog.iter_timeline_changes(&previous) {
            match spec {
                Some(spec) => _ = self.start_timeline(spec),
                None if self.replay.delete_timeline(timeline) => self.stop_stream(timeline),
                None => {}
            }
        }
        for shard in catalog.iter_owned_shards(node) {
            if !self.shards.contains_key(&shard) && !self.shared.context.shutdown.is_cancelled() {
                self.start_worker(shard);
            }
        }
        self.revalidate_reads();
        Ok(())
    }

    fn start_worker(&mut self, shard: ShardId) {
        self.worker_count += 1;
        let worker = ShardWorker {
            shared: self.shared.clone(),
            shard,
            id: self.worker_count,
            events: self.shard_event_sender.clone(),
            fenced: CancellationToken::new(),
        };
        // A shard has at most one pending checkpoint.
        let (jobs, job_receiver) = mpsc::channel(1);
        let slot = ShardSlot {
            worker_id: worker.id,
            fenced: worker.fenced.clone(),
            _worker: self.shared.spawn_task(worker.run_shard(job_receiver)),
            jobs,
            claim: None,
        };
        self.shards.insert(shard, slot);
    }

    /// Starts replaying a timeline of a claimed shard unless it is started, and returns from where.
    fn start_timeline(&mut self, spec: &TimelineSpec) -> Option<Lsn> {
        let (shard, slot) = self.find_slot(spec)?;
        let claim = slot
            .claim
            .as_ref()
            .filter(|_| self.replay.get_applied_lsn(spec.id).is_none())?;
        let position = claim
            .view
            .find_position(spec.id)
            .cloned()
            .unwrap_or(ReplayPosition {
                timeline: spec.id,
                lsn: spec.start_lsn,
                ..ReplayPosition::default()
            });
        let lsn = position.lsn;
        self.consumer
            .add_timeline(spec, claim.number, lsn, position.term);
        self.consumer.report_durable(spec.id, lsn);
        self.replay.add_timeline(shard, position);
        Some(lsn)
    }

    fn stop_stream(&mut self, timeline: TimelineId) {
        self.consumer.remove_timeline(timeline);
        self.applied_log.remove_timeline(timeline);
    }

    pub(super) fn handle_shard_event(
        &mut self,
        shard: ShardId,
        worker_id: WorkerId,
        event: ShardEvent,
    ) -> anyhow::Result<()> {
        if self
            .shards
            .get(&shard)
            .is_none_or(|slot| slot.worker_id != worker_id)
        {
            return Ok(());
        }
        match event {
            ShardEvent::Claimed(view) => {
                // A catalog older than the worker's could lack a timeline of the checkpoint.
                self.apply_catalog()?;
                self.handle_claim(shard, view);
            }
            ShardEvent::Checkpointed(view) => self.handle_commit(shard, view),
            ShardEvent::Compacted(view) => get_claim(&mut self.shards, shard).update_view(view),
            ShardEvent::Released => self.release_shard(shard)?,
        }
        Ok(())
    }

    fn handle_claim(&mut self, shard: ShardId, view: ShardView) {
        let (claim, catalog) = (view.get_manifest_number(), self.catalog.clone());
        self.replay.add_shard(self.clock.now(), shard);
        if view
            .iter_positions()
            .any(|position| catalog.get_timeline(position.timeline).is_none())
        {
            self.replay.record_deletion(shard);
        }
        let specs = list_shard_timelines(&catalog, shard, &view);
        self.shards
            .get_mut(&shard)
            .expect("the event's shard has a slot")
            .claim = Some(Claim {
            number: claim,
            view,
            checkpoint_waiters: Vec::new(),
            final_checkpoint: None,
            fenced_timelines: BTreeSet::new(),
        });

        let positions: Vec<_> = specs
            .into_iter()
            .filter_map(|spec| Some((spec.id, self.start_timeline(spec)?)))
            .collect();
        tracing::info!(%shard, claim, timeline_count = positions.len(), "shard claimed");
        self.shared
            .context
            .event_log
            .record_event(&PageServerEvent::ShardClaimed {
                shard,
                claim,
                positions,
            });
        self.revalidate_reads();
    }

    fn handle_commit(&mut self, shard: ShardId, view: ShardView) {
        let checkpoint = self.replay.handle_commit(shard);
        let positions: Vec<_> = checkpoint
            .timelines
            .iter()
            .map(|entry| (entry.position.timeline, entry.position.lsn))
            .collect();
        for &(timeline, lsn) in &positions {
            self.consumer.report_durable(timeline, lsn);
        }
        // Freeing the deltas takes as long as allocating them did.
        self.shared
            .spawn_task(async move { drop(checkpoint) })
            .detach();

        let claim = get_claim(&mut self.shards, shard);
        let event = PageServerEvent::CheckpointCommitted {
            shard,
            claim: claim.number,
            manifest: view.get_manifest_number(),
            positions,
        };
        self.shared.context.event_log.record_event(&event);
        claim.update_view(view);
        for (_, reply) in claim
            .checkpoint_waiters
            .extract_if(.., |(ticket, _)| self.replay.is_committed(shard, *ticket))
        {
            let _ = reply.send(Ok(()));
        }
        self.start_due_checkpoint(shard);
        self.resume_streams();
    }

    /// A log node knows a higher claim, so the shard's next manifest exists. The other timelines
    /// stream on, because the successor may still be connecting to their log nodes.
    pub(super) fn handle_fenced_stream(&mut self, timeline: TimelineId) {
        let spec = self.catalog.get_timeline(timeline);
        if let Some((shard, slot)) = spec.and_then(|spec| self.find_slot(spec))
            && slot.claim.is_some()
        {
            slot.fenced.cancel();
            get_claim(&mut self.shards, shard)
                .fenced_timelines
                .insert(timeline);
            self.resume_reads(timeline, Lsn(u64::MAX));
        }
    }

    /// Discards a shard's state. If the catalog still assigns it here, a new worker claims it again.
    fn release_shard(&mut self, shard: ShardId) -> anyhow::Result<()> {
        if let Some(Claim { number: claim, .. }) =
            self.shards.remove(&shard).and_then(|slot| slot.claim)
        {
            for timeline in self.replay.remove_shard(shard) {
                self.stop_stream(timeline);
            }
            tracing::info!(%shard, claim, "shard released");
            self.shared
                .context
                .event_log
                .record_event(&PageServerEvent::ShardReleased { shard, claim });
        }
        self.apply_catalog()
    }

    pub(super) fn request_checkpoint(&mut self, shard: ShardId, reply: Reply<()>) {
        let Some(claim) = self
            .shards
            .get_mut(&shard)
            .and_then(|slot| slot.claim.as_mut())
        else {
            let message = format!(
                "page server {} does not serve shard {shard}",
                self.shared.node
            );
            let _ = reply.send(Err(Status::failed_precondition(message)));
            return;
        };
        claim
            .checkpoint_waiters
            .retain(|(_, reply)| !reply.is_closed());
        if claim.checkpoint_waiters.len() >= MAX_CHECKPOINT_WAITERS {
            let message = format!(
                "{MAX_CHECKPOINT_WAITERS} requests already wait for a checkpoint of shard {shard}"
            );
            let _ = reply.send(Err(Status::resource_exhausted(message)));
            return;
        }
        let ticket = self.replay.request_checkpoint(shard);
        if self.replay.is_committed(shard, ticket) {
            let _ = reply.send(Ok(()));
        } else {
            claim.checkpoint_waiters.push((ticket, reply));
            self.start_due_checkpoint(shard);
        }
    }

    /// Requests one last checkpoint of each of `shards`, and returns whether all are committed.
    pub(super) fn advance_final_checkpoints(&mut self, shards: &[ShardId]) -> bool {
        let mut are_committed = true;
        let claimed_shards = self.list_claimed_shards().into_iter();
        for shard in claimed_shards.filter(|shard| shards.contains(shard)) {
            let claim = get_claim(&mut self.shards, shard);
            let ticket = *claim
                .final_checkpoint
                .get_or_insert_with(|| self.replay.request_checkpoint(shard));
            are_committed &= self.replay.is_committed(shard, ticket);
            self.start_due_checkpoint(shard);
        }
        are_committed
    }

    pub(super) fn start_due_checkpoint(&mut self, shard: ShardId) {
        let requesters = self.consumer.get_checkpoint_requesters();
        let has_requester = |spec: &TimelineSpec| {
            spec.membership
                .iter_nodes()
                .any(|node| requesters.contains(&node))
        };
        let needs_checkpoint = |timeline| {
            !requesters.is_empty()
                && self
                    .catalog
                    .get_timeline(timeline)
                    .is_some_and(has_requester)
        };
        if let Some(checkpoint) =
            self.replay
                .poll_checkpoint(self.clock.now(), shard, needs_checkpoint)
        {
            // Checkpointed ranges are never applied again, so their evidence must survive a crash.
            self.applied_log.flush_ranges();
            let job = CheckpointJob {
                checkpoint,
                catalog_version: self.catalog.get_version(),
            };
            // It fails only if the shard is fenced, and then its `Released` event follows.
            let _ = self.shards[&shard].jobs.try_send(job);
        }
    }
}

impl Claim {
    /// The events of a checkpoint and of a compaction can overtake each other.
    fn update_view(&mut self, view: ShardView) {
        if view.get_manifest_number() > self.view.get_manifest_number() {
            self.view = view;
        }
    }
}

fn get_claim(shards: &mut BTreeMap<ShardId, ShardSlot>, shard: ShardId) -> &mut Claim {
    shards
        .get_mut(&shard)
        .and_then(|slot| slot.claim.as_mut())
        .expect("the shard is claimed")
}

/// A scan of 200,000 timelines blocks the event loop for milliseconds, so it happens only if the
/// checkpoint lacks a timeline.
fn list_shard_timelines<'a>(
    catalog: &'a Catalog,
    shard: ShardId,
    view: &ShardView,
) -> Vec<&'a TimelineSpec> {
    let specs: Vec<_> = view
        .iter_positions()
        .filter_map(|position| catalog.get_timeline(position.timeline))
        .collect();
    if specs.len() == catalog.get_shard_timeline_count(shard) {
        return specs;
    }
    catalog
        .iter_timelines()
        .filter(|spec| spec.consumer == ConsumerSpec::Shard(shard))
        .collect()
}
