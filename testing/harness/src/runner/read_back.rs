//! Waits until the fleet has converged, and then reads back everything that it holds.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use walbroker_client::ReplicaError;
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{MAX_CHUNK_BYTES, Refusal};
use walbroker_core::{Lsn, NodeId, SegmentIndex};
use walbroker_remote_store::keys::{
    CHECKPOINTS_PREFIX, SEGMENTS_PREFIX, TAILS_PREFIX, parse_partial_key, parse_segment_key,
};
use walbroker_remote_store::{CatalogClient, RemoteStore};

use super::coordinator::Coordinator;
use super::retry::retry_store_request;
use crate::checker::is_converged;
use crate::history::{
    HistoryWriter, Micros, Observation, Read, ReadResult, RetentionStep, StoreUsage,
    compute_checksum, get_time,
};
use crate::load::{
    Plan, Readers, TimelineIndex, TimelinePlan, describe_bytes, describe_range, mix_seed,
};

const MAX_TASK_COUNT: usize = 8;
const STATE_CONCURRENCY: usize = 2048;
const READ_CONCURRENCY: usize = 256;

/// The limit on the bytes that one task reads at a time: two segments of the largest size.
const MAX_READ_BYTES: usize = 128 << 20;

/// About this many timelines are read whole from every replica, with up to [`MAX_PAGE_COUNT`]
/// pages. The others are read from the store and one replica, with one page.
const THOROUGH_TIMELINE_COUNT: usize = 5000;
const MAX_PAGE_COUNT: u32 = 64;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// How long a replica may refuse a read, because the read itself may make it find a corrupt block.
const REPAIR_TIMEOUT: Micros = 30_000_000;

/// The answer of each replica that gave one: `None` if the node has no such timeline.
type Replicas = Vec<(NodeId, Option<Progress>)>;

/// One task's share of the timelines, with connections of its own.
struct ReadBack {
    plan: Arc<Plan>,
    catalog: CatalogClient,
    readers: Readers,
    history: Mutex<HistoryWriter>,
    read_budget: Semaphore,
    /// Set by the first failed read for all timelines, so that a broken node cannot prolong the run.
    repair_deadline: OnceLock<Micros>,
    /// See [`retry_store_request`].
    store_outage: OnceLock<()>,
    /// The last replicas of the timelines that may be deleted.
    churned_replicas: BTreeMap<TimelineIndex, Vec<NodeId>>,
}

impl Coordinator {
    /// Records the final state, log and pages of every timeline, and every stored segment.
    pub(super) async fn read_back_timelines(&self) -> Result<()> {
        self.report_progress("waiting for the fleet to converge");
        let store = self.client.get_catalog_client().get_store();

        let task_count = std::thread::available_parallelism()?
            .get()
            .min(MAX_TASK_COUNT);
        let deadline = self.get_deadline();
        let mut waits = Vec::new();
        for task_index in 0..task_count {
            let task = ReadBack {
                plan: self.plan.clone(),
                catalog: self.client.get_catalog_client().clone(),
                readers: Readers::new(&self.client),
                history: Mutex::new(HistoryWriter::create(
                    &self
                        .evidence_directory
                        .join(format!("read-back-{task_index}.history")),
                )?),
                read_budget: Semaphore::new(MAX_READ_BYTES),
                repair_deadline: OnceLock::new(),
                store_outage: OnceLock::new(),
                churned_replicas: self.churned_replicas.borrow().clone(),
            };
            let indexes = (task_index as u32..self.plan.timelines.len() as u32)
                .step_by(task_count)
                .collect();
            waits.push(tokio::spawn(async move {
                (task.wait_for_convergence(indexes, deadline).await, task)
            }));
        }
        let tasks = try_join_all(waits).await?;
        self.report_progress("reading everything back");
        let segments = self.list_final_segments(store).await?;
        if self.plan.scenario.retention.is_some() {
            self.client.get_catalog_client().refresh_catalog().await?;
        }
        let reads = tasks
            .into_iter()
            .enumerate()
            .map(|(task_index, (states, task))| {
                let segments = segments
                    .iter()
                    .filter(|(index, _)| *index as usize % task_count == task_index);
                tokio::spawn(task.read_everything(states, segments.copied().collect()))
            });
        try_join_all(reads).await?.into_iter().collect()
    }

    async fn list_segments(
        &self,
        store: &RemoteStore,
    ) -> Result<Vec<(TimelineIndex, SegmentIndex)>> {
        let objects =
            retry_store_request(&OnceLock::new(), || store.list_objects(SEGMENTS_PREFIX)).await?;
        let segments = objects
            .iter()
            .filter_map(|object| parse_segment_key(&object.key));
        Ok(segments
            .filter_map(|(id, index)| Some((self.plan.find_timeline(id)?.index, index)))
            .collect())
    }

    /// Lists the segments once those of deleted timelines and those that expire are gone, or at the deadline.
    async fn list_final_segments(
        &self,
        store: &RemoteStore,
    ) -> Result<Vec<(TimelineIndex, SegmentIndex)>> {
        let catalog = self.client.get_catalog_client().get_catalog();
        let is_deleted = |&(index, _): &(TimelineIndex, _)| {
            catalog.is_deleted(self.plan.timelines[index as usize].id)
        };
        loop {
            let segments = self.list_segments(store).await?;
            let has_expirable_segment = self.plan.scenario.retention.is_some()
                && segments
                    .array_windows()
                    .any(|[left, right]| left.0 == right.0);
            if !(has_expirable_segment || segments.iter().any(is_deleted))
                || self.get_deadline() < get_time()
            {
                return Ok(segments);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub(super) async fn measure_store(&self) -> Result<StoreUsage> {
        let store = self.client.get_catalog_client().get_store();
        let sum_bytes = async |prefix, is_counted: fn(&str) -> bool| {
            let objects =
                retry_store_request(&OnceLock::new(), || store.list_objects(prefix)).await?;
            let objects = objects.iter().filter(|object| is_counted(&object.key));
            anyhow::Ok(objects.map(|object| object.byte_count).sum())
        };
        Ok(StoreUsage {
            checkpoint_bytes: sum_bytes(CHECKPOINTS_PREFIX, |_| true).await?,
            partial_bytes: sum_bytes(SEGMENTS_PREFIX, |key| parse_partial_key(key).is_some())
                .await?
                + sum_bytes(TAILS_PREFIX, |_| true).await?,
        })
    }
}

impl ReadBack {
    /// Returns the replicas of each timeline once they have converged, or as they are at `deadline`.
    async fn wait_for_convergence(
        &self,
        mut indexes: Vec<TimelineIndex>,
        deadline: Micros,
    ) -> Vec<(TimelineIndex, Replicas)> {
        let mut states = Vec::new();
        loop {
            let round_time = get_time();
            let queries =
                stream::iter(std::mem::take(&mut indexes)).map(|index| self.query_replicas(index));
            let mut answers = queries.buffer_unordered(STATE_CONCURRENCY);
            while let Some((index, replicas, has_converged)) = answers.next().await {
                if has_converged || deadline < round_time {
                    states.push((index, replicas));
                } else {
                    indexes.push(index);
                }
            }
            if indexes.is_empty() {
                return states;
            }
            sleep(RETRY_INTERVAL + Duration::from_micros(get_time() - round_time)).await;
        }
    }

    async fn query_replicas(&self, index: TimelineIndex) -> (TimelineIndex, Replicas, bool) {
        let timeline = &self.plan.timelines[index as usize];
        let spec = self.catalog.get_catalog().get_timeline(timeline.id);
        let nodes: Vec<_> = match spec {
            Some(spec) => spec.membership.iter_nodes().collect(),
            None => self
                .churned_replicas
                .get(&index)
                .cloned()
                .unwrap_or_default(),
        };
        let answers = join_all(
            nodes
                .iter()
                .map(|&node| self.readers.log.get_replica_state(node, timeline.id)),
        )
        .await;
        let replicas: Replicas = (nodes.iter().zip(answers))
            .filter_map(|(&node, answer)| match answer {
                Ok(state) => Some((node, Some(state.progress))),
                Err(ReplicaError::Refused(Refusal::UnknownTimeline)) => Some((node, None)),
                Err(_) => None,
            })
            .collect();
        let end_lsn = find_end_lsn(&replicas);
        let is_final = |progress: &Option<Progress>| match progress {
            Some(progress) => {
                spec.is_some() && is_converged(progress, end_lsn, timeline.segment_size)
            }
            None => spec.is_none(),
        };
        let has_converged = replicas.len() == nodes.len()
            && replicas.iter().all(|(_, progress)| is_final(progress));
        (index, replicas, has_converged)
    }

    async fn read_everything(
        self,
        states: Vec<(TimelineIndex, Replicas)>,
        segments: Vec<(TimelineIndex, SegmentIndex)>,
    ) -> Result<()> {
        let timelines = stream::iter(states)
            .map(Ok)
            .try_for_each_concurrent(READ_CONCURRENCY, |(index, replicas)| {
                self.read_timeline(index, replicas)
            });
        let segments = stream::iter(segments)
            .for_each_concurrent(16, |(index, segment)| self.read_segment(index, segment));
        tokio::join!(timelines.boxed(), segments.boxed()).0?;
        self.history.lock().flush_entries()
    }

    async fn read_segment(&self, timeline_index: TimelineIndex, index: SegmentIndex) {
        let TimelinePlan {
            id, segment_size, ..
        } = self.plan.timelines[timeline_index as usize];
        let _permit = self
            .read_budget
            .acquire_many(segment_size.to_bytes() as u32)
            .await;
        let store = self.catalog.get_store();
        let read_range =
            || store.read_segment_range(id, segment_size, segment_size.get_range(index));
        let data = retry_store_request(&self.store_outage, read_range).await;
        let checksum = data
            .inspect_err(|error| tracing::error!(%error, "cannot read a segment"))
            .ok()
            .map(|data| compute_checksum(&data));
        self.history.lock().record_observation(
            get_time(),
            timeline_index,
            Observation::FinalSegment { index, checksum },
        );
    }

    async fn read_timeline(&self, index: TimelineIndex, replicas: Replicas) -> Result<()> {
        let timeline = &self.plan.timelines[index as usize];
        let end_lsn = find_end_lsn(&replicas);
        let hash = mix_seed(self.plan.scenario.seed, timeline.id.high) as usize;
        let page_count = self.plan.get_class(timeline).pages.max(1);
        let catalog = self.catalog.get_catalog();
        let spec = catalog.get_timeline(timeline.id);
        let start_lsn = spec.map_or(Lsn(0), |spec| catalog.get_archive_start_lsn(&spec));
        let mut page_numbers = 0..page_count.min(MAX_PAGE_COUNT);
        if hash % self.plan.timelines.len() < THOROUGH_TIMELINE_COUNT {
            for (node, _) in &replicas {
                self.read_replica(timeline, *node, start_lsn, end_lsn).await;
            }
        } else if let Some((node, _)) = replicas.get(hash % replicas.len().max(1)) {
            self.read_replica(
                timeline,
                *node,
                timeline.segment_size.round_down(end_lsn),
                end_lsn,
            )
            .await;
            page_numbers = 0..1;
        }
        for page_number in page_numbers.filter(|_| end_lsn > Lsn(0)) {
            let result = self
                .readers
                .read_page(timeline.id, page_number, end_lsn)
                .await;
            let has_failed = matches!(result, ReadResult::PageFailed(_));
            self.record_read(index, result);
            if has_failed {
                break;
            }
        }
        let (mut history, now) = (self.history.lock(), get_time());
        if start_lsn > Lsn(0) {
            let observation = Observation::Retention(RetentionStep::FinalStart(start_lsn));
            history.record_observation(now, index, observation);
        }
        for (node, progress) in replicas {
            history.record_observation(
                now,
                index,
                Observation::FinalReplica {
                    node,
                    progress: progress.map(Box::new),
                },
            );
        }
        history.flush_entries()
    }

    /// Reads `lsn..end_lsn` from `node`. Failures are retried until `repair_deadline`.
    async fn read_replica(
        &self,
        timeline: &TimelinePlan,
        node: NodeId,
        mut lsn: Lsn,
        end_lsn: Lsn,
    ) {
        while lsn < end_lsn {
            let max_bytes = (end_lsn - lsn).min(MAX_CHUNK_BYTES as u64);
            let _permit = self.read_budget.acquire_many(max_bytes as u32).await;
            let error = match self
                .readers
                .log
                .read_replica(node, timeline.id, lsn, max_bytes)
                .await
            {
                Ok(reply) if !reply.data.is_empty() => {
                    self.record_read(timeline.index, describe_bytes(lsn, &reply.data));
                    lsn = lsn + reply.data.len() as u64;
                    continue;
                }
                Ok(reply) if lsn < reply.commit_lsn => {
                    return self.record_read(
                        timeline.index,
                        describe_range(lsn..lsn + max_bytes, &reply.data),
                    );
                }
                Ok(reply) => ReplicaError::Uncommitted {
                    commit_lsn: reply.commit_lsn,
                },
                Err(error) => error,
            };
            let now = get_time();
            if *self.repair_deadline.get_or_init(|| now + REPAIR_TIMEOUT) < now {
                return self.record_read(
                    timeline.index,
                    ReadResult::Failed(format!("node {node} at LSN {lsn}: {error}")),
                );
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn record_read(&self, index: TimelineIndex, result: ReadResult) {
        let read = Read {
            latency: 0,
            is_final: true,
            result,
        };
        self.history
            .lock()
            .record_observation(get_time(), index, Observation::Read(read));
    }
}

fn find_end_lsn(replicas: &Replicas) -> Lsn {
    replicas
        .iter()
        .filter_map(|(_, progress)| Some(progress.as_ref()?.commit_lsn))
        .max()
        .unwrap_or_default()
}
