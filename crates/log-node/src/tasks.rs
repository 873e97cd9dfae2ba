//! Reads, uploads and admissions: the actions that wait for the disk or the object store.

mod detached;
mod partials;
mod segments;

use std::ops::Range;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, Semaphore};
use walbroker_catalog::{AdmissionChange, Catalog, Change};
use walbroker_core::{Generation, Lsn, NodeId, TimelineId};
use walbroker_log_node_core::{Completion, ReadPart, ReadPlan, TaskId};
use walbroker_log_store::LogReader;
use walbroker_remote_store::{CatalogClient, DetachedFiles, RemoteStore, StoreError};
use walbroker_service::ObjectVerifier;

use crate::peer_reader::PeerReader;
use crate::read_ahead::PrefetchedBlocks;

const MAX_DISK_READ_COUNT: usize = 4;
const MAX_PARALLEL_PART_COUNT: usize = 16;
/// A batch's reads run one after another, so these limits bound the delay of its first result.
const MAX_BATCH_READ_COUNT: usize = 32;
const MAX_BATCH_BYTES: u64 = 128 << 10;

/// Reads of the local disk that share one blocking task, whose wake-ups cost more than a small read.
#[derive(Default)]
pub(crate) struct ReadBatch {
    reads: Vec<(TaskId, TimelineId, Range<Lsn>)>,
    byte_count: u64,
}

impl ReadBatch {
    /// Returns false if `plan` needs the object store.
    pub(crate) fn try_add_read(&mut self, task: TaskId, plan: &ReadPlan) -> bool {
        let [ReadPart::Disk(range)] = plan.parts.as_slice() else {
            return false;
        };
        self.reads.push((task, plan.timeline, range.clone()));
        self.byte_count += range.end - range.start;
        true
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.reads.len() >= MAX_BATCH_READ_COUNT || self.byte_count >= MAX_BATCH_BYTES
    }
}

#[derive(Clone)]
pub(crate) struct Storage {
    node: NodeId,
    reader: LogReader,
    detached: Arc<DetachedFiles>,
    remote: RemoteStore,
    verifier: Arc<ObjectVerifier>,
    catalog: CatalogClient,
    peers: Arc<Mutex<PeerReader>>,
    disk_reads: Arc<Semaphore>,
    comparison_bytes: Arc<Semaphore>,
    compresses_segments: bool,
}

impl Storage {
    pub(crate) fn new(
        peers: PeerReader,
        reader: LogReader,
        detached: Arc<DetachedFiles>,
        verifier: Arc<ObjectVerifier>,
        compresses_segments: bool,
    ) -> Self {
        let catalog = peers.catalog.clone();
        Self {
            compresses_segments,
            verifier,
            node: peers.identity.node,
            peers: Arc::new(peers.into()),
            reader,
            detached,
            remote: catalog.get_store().clone(),
            catalog,
            disk_reads: Arc::new(Semaphore::new(MAX_DISK_READ_COUNT)),
            comparison_bytes: Arc::new(Semaphore::new(segments::MAX_COMPARISON_BYTES as usize)),
        }
    }

    pub(crate) fn is_store_suspended(&self) -> bool {
        self.remote.get_suspension().is_active()
    }

    pub(crate) fn set_isolated(&self, is_isolated: bool) {
        self.verifier.set_isolated(is_isolated);
    }

    pub(crate) async fn read_log(
        self,
        task: TaskId,
        plan: ReadPlan,
        blocks: PrefetchedBlocks,
    ) -> Completion {
        let reads = plan.parts.iter().map(|part| async {
            // A block may have been loaded before the store was found to be wrong.
            match (blocks.read_part(part).await).filter(|_| !self.is_store_suspended()) {
                Some(data) => Ok(data),
                None => self.read_part(&plan, part.clone()).await,
            }
        });
        let result = concatenate_reads(reads.collect()).await;
        Completion::Read {
            task,
            result: result.map_err(|error| error.to_string()),
        }
    }

    pub(crate) async fn read_with_peers(self, task: TaskId, plan: ReadPlan) -> Completion {
        let result = self.read_or_fetch_range(plan).await;
        Completion::Read {
            task,
            result: result.map_err(|error| error.to_string()),
        }
    }

    pub(crate) async fn read_batch(self, batch: ReadBatch) -> Vec<Completion> {
        let _permit = self.disk_reads.acquire().await;
        let completions = batch.reads.into_iter().map(move |(task, timeline, range)| {
            let result = self.reader.read_range(timeline, range);
            Completion::Read {
                task,
                result: result.map_err(|error| error.to_string()),
            }
        });
        // The task fails only while the runtime shuts down.
        (tokio::task::spawn_blocking(|| completions.collect()).await).unwrap_or_default()
    }

    pub(crate) async fn probe_store(self) -> Completion {
        Completion::ProbeStore {
            is_writable: self.remote.probe_segments(self.node).await.is_ok(),
        }
    }

    pub(crate) async fn exclude_nodes(self, nodes: Vec<(NodeId, Generation)>) -> Completion {
        let ids: Vec<_> = nodes.iter().map(|(node, _)| node.0).collect();
        tracing::warn!(nodes = ?ids, "excluding silent log nodes");
        let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let changes = Change::build_exclusions(nodes, unix_seconds);
        self.commit_admissions(changes).await
    }

    pub(crate) async fn admit_node(self, generation: Generation) -> Completion {
        let (node, change) = (self.node, AdmissionChange::Admit { generation });
        self.commit_admissions(vec![Change::ChangeAdmission { node, change }])
            .await
    }

    /// Another node may have made the same change first.
    async fn commit_admissions(&self, changes: Vec<Change>) -> Completion {
        let plan_changes = |catalog: &Catalog| Ok(catalog.select_valid_changes(&changes));
        let health = self
            .catalog
            .find_follower()
            .map(|follower| follower.get_health());
        let commit = async {
            // The committer validates the changes, so a relayed catalog needs no refresh, which takes
            // several store round trips.
            let catalog = match health {
                Some(health) if health.has_source && health.accepts_proposals => {
                    self.catalog.get_catalog()
                }
                _ => self.catalog.refresh_catalog().await?,
            };
            self.catalog
                .commit_changes_from(catalog, plan_changes)
                .await
        };
        if let Err(error) = commit.await {
            tracing::warn!(%error, "cannot commit an exclusion or admission");
        }
        Completion::ChangeAdmission
    }

    /// Fetches from a peer the offloaded bytes that cannot be read.
    async fn read_or_fetch_range(&self, plan: ReadPlan) -> anyhow::Result<Bytes> {
        let reads = plan.parts.iter().map(|part| async {
            match self.read_part(&plan, part.clone()).await {
                Err(error) if part.is_offloaded() => {
                    self.fetch_offloaded_range(&plan, part.get_range(), error)
                        .await
                }
                result => result,
            }
        });
        concatenate_reads(reads.collect()).await
    }

    async fn execute_plan(&self, plan: ReadPlan) -> anyhow::Result<Bytes> {
        concatenate_reads(
            plan.parts
                .iter()
                .map(|part| self.read_part(&plan, part.clone()))
                .collect(),
        )
        .await
    }

    async fn read_part(&self, plan: &ReadPlan, part: ReadPart) -> anyhow::Result<Bytes> {
        let timeline = plan.timeline;
        Ok(match part {
            ReadPart::Segment(range) => {
                // A segment's checksums also pass in a copy that another fleet has changed.
                let catalog = self.catalog.get_catalog();
                let log = (self.remote).get_stored_log(&catalog, timeline, plan.segment_size);
                let read = log.read_segment_range(range);
                self.remote.run_confirmed(read).await?
            }
            ReadPart::Partial(range) => self.read_partial_range(plan, range).await?,
            ReadPart::Tail {
                tail,
                offset,
                range,
            } => {
                let offsets = offset..offset + (range.end - range.start);
                match self.remote.read_tail_range(self.node, tail, offsets).await {
                    Err(StoreError::NotFound { .. } | StoreError::Corrupt { .. }) => {
                        self.read_partial_range(plan, range).await?
                    }
                    result => result?,
                }
            }
            ReadPart::Disk(range) => {
                let (_permit, reader) = (self.disk_reads.acquire().await?, self.reader.clone());
                tokio::task::spawn_blocking(move || reader.read_range(timeline, range)).await??
            }
        })
    }
}

async fn concatenate_reads(
    reads: Vec<impl Future<Output = anyhow::Result<Bytes>>>,
) -> anyhow::Result<Bytes> {
    let parts: Vec<Bytes> = stream::iter(reads)
        .buffered(MAX_PARALLEL_PART_COUNT)
        .try_collect()
        .await?;
    Ok(match parts.as_slice() {
        [part] => part.clone(),
        parts => parts.concat().into(),
    })
}
