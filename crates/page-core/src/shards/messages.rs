//! What a [`ShardTable`](super::ShardTable) and its driver exchange.

use std::sync::Arc;

use walbroker_catalog::TimelineSpec;
use walbroker_core::{CatalogVersion, Lsn, NodeId, ShardId, Term, TimelineId};

use crate::{Checkpoint, PageServerEvent, RecentPage, ReplayPosition};

/// One committed manifest of a shard, or the empty chain. Clones are cheap.
pub trait CheckpointView: Clone {
    /// Returns 0 for the empty chain.
    fn get_manifest_number(&self) -> u64;

    /// Returns the catalog version that the manifest's writer had.
    fn get_catalog_version(&self) -> CatalogVersion;

    /// Returns the position of `timeline`, or `None` if it is not checkpointed.
    fn find_position(&self, timeline: TimelineId) -> Option<ReplayPosition>;

    /// Iterates in id order over the positions of the checkpointed timelines.
    fn iter_positions(&self) -> impl Iterator<Item = ReplayPosition>;

    /// Returns the timelines whose position is lower than in the earlier view `previous`, because a run
    /// is lost. It may include deleted ones.
    fn list_reverted_timelines(&self, previous: &Self) -> Vec<TimelineId> {
        let is_reverted = |old: &ReplayPosition| {
            (self.find_position(old.timeline)).is_none_or(|new| new.lsn < old.lsn)
        };
        let positions = previous.iter_positions().filter(is_reverted);
        positions.map(|position| position.timeline).collect()
    }

    /// Returns whether the view may lack positions that were reported as durable, because a run is lost. The
    /// manifests of a claim of such a view are fallbacks too.
    fn is_fallback(&self) -> bool {
        false
    }

    /// Sets [`Self::is_fallback`], unless the view's store loses nothing.
    fn set_fallback(&mut self, _is_fallback: bool) {}
}

/// Identifies a [`StoreTask`]. A shard has at most one, and events of earlier ones are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskId {
    pub shard: ShardId,
    pub(super) sequence: u64,
}

/// Background work for one shard.
#[derive(Clone, Debug)]
pub enum StoreTask<V> {
    /// Asks a peer to checkpoint the shard, for up to [`HANDOVER_CHECKPOINT_TIMEOUT`].
    ///
    /// [`HANDOVER_CHECKPOINT_TIMEOUT`]: walbroker_core::timeouts::HANDOVER_CHECKPOINT_TIMEOUT
    RequestCheckpoint(NodeId),
    /// Finds the latest manifest, which is not older than `known` and probably `manifest_hint`.
    Load {
        known: Option<V>,
        manifest_hint: u64,
    },
    /// Creates the manifest after `view` with the same content, and then extends the chain until
    /// another process does.
    Claim {
        view: V,
        catalog_version: CatalogVersion,
    },
}

/// The progress of a [`StoreTask`].
#[derive(Clone, Debug)]
pub enum TaskEvent<V> {
    /// The last event of a successful [`StoreTask::Load`]: see [`Self::from_loaded_view`].
    Loaded(V, Vec<TimelineId>),
    Claimed(V),
    Checkpointed(V),
    Compacted(V),
    /// Log nodes have found a manifest that the task has created, and its runs, so its positions are durable.
    Verified(V),
    /// An object of the shard is corrupt, or lost with no log to rebuild it. It holds the error.
    Damaged(String),
    /// The last event of a claim whose view is not in the store's chain.
    Diverged,
    /// The last event in every other case: the task is done, has failed or is fenced.
    Ended,
}

impl<V: CheckpointView> TaskEvent<V> {
    /// Ends a [`StoreTask::Load`] of `known`. After a merge it visits every timeline of the shard, which
    /// would delay the event loop.
    pub fn from_loaded_view(view: V, known: Option<&V>) -> Self {
        let reverted_timelines = known.map(|known| view.list_reverted_timelines(known));
        Self::Loaded(view, reverted_timelines.unwrap_or_default())
    }
}

/// An action that the driver takes, in order, before it delivers further chunks.
#[derive(Clone, Debug)]
pub enum ShardCommand<V> {
    /// Replaces the shard's task.
    StartTask(TaskId, StoreTask<V>),
    CancelTask(ShardId),
    /// For the task that holds the claim. The checkpoint has the timelines of `catalog_version`.
    WriteCheckpoint {
        shard: ShardId,
        checkpoint: Arc<Checkpoint>,
        catalog_version: CatalogVersion,
    },
    /// Hands over committed or discarded changes, because freeing them takes as long as allocating them did.
    FreeCheckpoint(Arc<Checkpoint>),
    /// Replaces the timeline's stream. `claim` may be [`walbroker_core::StreamEpoch::FOLLOWER_CLAIM`].
    StartStream {
        spec: TimelineSpec,
        claim: u64,
        lsn: Lsn,
        term: Term,
    },
    /// Continues a started stream under another claim.
    ChangeClaim(TimelineSpec, u64),
    StopStream(TimelineId),
    /// Asks the log nodes which timelines of the shard wake, and lets the idle ones end their streams.
    WatchShard(ShardId),
    UnwatchShard(ShardId),
    /// Publishes the checkpointed position of a timeline without a stream, and its durable LSN.
    PublishIdleProgress(TimelineSpec, ReplayPosition, Lsn),
    SetPaused(TimelineId, bool),
    /// Tells the log nodes that this server is behind its input.
    SignalBacklog,
    ReportDurable(TimelineId, Lsn),
    RefreshCatalog,
    RecordEvent(PageServerEvent),
}

/// The answer to a page read.
#[derive(Clone, Debug)]
pub enum PageLookup<'a, V> {
    /// The page is the view's content, overwritten by the recent changes.
    Ready(&'a V, RecentPage),
    /// The shard is not loaded yet, or `min_lsn` is not applied.
    Waiting,
    /// The owner's position is below the start of the log, because a run was lost after an expiry.
    Lost { lsn: Lsn, archive_start_lsn: Lsn },
    /// The shard cannot be loaded: see [`TaskEvent::Damaged`].
    Damaged(&'a str),
    /// This server neither owns nor follows the shard.
    NotServed,
}
