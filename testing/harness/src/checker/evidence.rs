//! Everything that was recorded about a run, on one clock and grouped by timeline.

use std::collections::BTreeMap;
use std::ops::Range;

use walbroker_client_core::consumer::ChangeReason;
use walbroker_core::progress::Progress;
use walbroker_core::{LeaseEpoch, Lsn, NodeId, SegmentIndex, ShardId, StreamEpoch, Term};

use crate::history::{AppendFailure, Micros, Read, ResourceSample, RetentionStep, RunEvent};
use crate::load::Plan;
use crate::scenario::{ProcessId, Role};
use crate::store_service::RequestMethod;

/// The input of the checker.
#[derive(Clone, Debug)]
pub(super) struct Evidence {
    pub(super) plan: Plan,
    pub(super) nodes: BTreeMap<ProcessId, NodeId>,
    pub(super) is_external: bool,
    /// Two recorded times that differ by at most this may be in either order.
    pub(super) clock_error: Micros,
    pub(super) run_events: Vec<(Micros, RunEvent)>,
    /// The sizes above their disk budget that log nodes have recorded.
    pub(super) disk_peaks: Vec<(Micros, NodeId, u64)>,
    pub(super) offered_count: u64,
    pub(super) offer_lags: Vec<Lag>,
    /// In the order of the plan.
    pub(super) timelines: Vec<TimelineEvidence>,
    pub(super) manifest_commits: Vec<ManifestCommit>,
    /// Present if the run used the recording S3 service.
    pub(super) store: Option<StoreEvidence>,
}

impl Evidence {
    pub(super) fn iter_nodes(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.nodes
            .iter()
            .filter(move |(process, _)| process.role == role)
            .map(|(_, node)| *node)
    }

    pub(super) fn iter_resource_samples(&self) -> impl Iterator<Item = (Micros, &ResourceSample)> {
        self.run_events.iter().flat_map(|(time, event)| {
            let samples = match event {
                RunEvent::Resources(samples) => samples.as_slice(),
                _ => &[],
            };
            samples.iter().map(|sample| (*time, sample))
        })
    }
}

/// How late a process of the harness did `sample_count` units of work.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lag {
    pub(super) time: Micros,
    pub(super) duration: Micros,
    pub(super) sample_count: u64,
}

/// What the recording S3 service saw, apart from segments.
#[derive(Clone, Debug, Default)]
pub(super) struct StoreEvidence {
    pub(super) manifest_creation_times: BTreeMap<(ShardId, u64), Micros>,
    /// The page server whose request created each manifest.
    pub(super) manifest_writers: BTreeMap<(ShardId, u64), NodeId>,
    pub(super) partial_bytes: u64,
    /// The bytes that were written to or read from checkpoints.
    pub(super) checkpoint_traffic_bytes: u64,
    pub(super) lags: Vec<Lag>,
    pub(super) requests: Vec<(Micros, RequestMethod)>,
}

/// A page server's statement that it created a manifest. A claim has `manifest == claim`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ManifestCommit {
    pub(super) shard: ShardId,
    pub(super) manifest: u64,
    pub(super) claim: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct TimelineEvidence {
    /// Every node that held a replica at some time.
    pub(super) replicas: Vec<NodeId>,
    /// In order of time.
    pub(super) placements: Vec<TimelinePlacement>,
    pub(super) writer_index: u32,
    pub(super) creation_time: Option<Micros>,
    pub(super) deletion_time: Option<Micros>,
    pub(super) openings: Vec<Opening>,
    pub(super) append_failures: Vec<(Micros, AppendFailure)>,
    /// Periods throughout which a record was due and not acknowledged.
    pub(super) commit_waits: Vec<Range<Micros>>,
    pub(super) reads: Vec<(Micros, Read)>,
    /// Page reads that started with the acknowledgement of their `min_lsn`.
    pub(super) probes: Vec<(Micros, Read)>,
    /// Those of one page server and claim are in the order in which they were applied. Followers
    /// have claim 0.
    pub(super) streams: Vec<Stream>,
    pub(super) stream_leases: Vec<StreamLease>,
    /// Those of one page server are in order of time. Renewals of a source's lease are left out.
    pub(super) source_changes: Vec<SourceChange>,
    pub(super) checkpoints: Vec<Checkpoint>,
    pub(super) adoptions: Vec<Adoption>,
    pub(super) trims: Vec<Trim>,
    pub(super) leases: Vec<LeaseUse>,
    pub(super) upload_starts: Vec<(SegmentIndex, LeaseUse)>,
    /// When a log node learned that a segment is stored.
    pub(super) upload_completions: Vec<(SegmentIndex, Micros)>,
    pub(super) puts: Vec<SegmentPut>,
    /// When the store deleted each segment.
    pub(super) segment_deletions: Vec<(SegmentIndex, Micros)>,
    /// The steps of each descendant, in order.
    pub(super) branches: BTreeMap<u32, Vec<(Micros, crate::history::BranchStep)>>,
    pub(super) retention_steps: Vec<(Micros, RetentionStep)>,
    pub(super) alarms: Vec<(NodeId, String)>,
    pub(super) final_replicas: Vec<(NodeId, Option<Progress>)>,
    pub(super) final_segments: Vec<(SegmentIndex, Option<u32>)>,
}

impl TimelineEvidence {
    /// Returns the placement in effect at `time`. The first one also covers the time before it.
    pub(super) fn get_placement(&self, time: Micros) -> Option<&TimelinePlacement> {
        let count = self
            .placements
            .partition_point(|placement| placement.time <= time);
        self.placements.get(count.saturating_sub(1))
    }
}

/// The nodes of a timeline from `time` on.
#[derive(Clone, Debug)]
pub(super) struct TimelinePlacement {
    pub(super) time: Micros,
    pub(super) replicas: Vec<NodeId>,
    /// Every page server that readers may ask: the owner, and then its follower.
    pub(super) page_servers: Vec<NodeId>,
}

/// One writer's opening of a timeline.
#[derive(Clone, Debug)]
pub(super) struct Opening {
    pub(super) time: Micros,
    pub(super) term: Term,
    pub(super) lsn: Lsn,
    pub(super) content_seed: u64,
    pub(super) acknowledgements: Vec<Acknowledgement>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Acknowledgement {
    pub(super) end_lsn: Lsn,
    pub(super) due_time: Micros,
    pub(super) time: Micros,
}

/// Contiguous ranges that a page server applied from at most two leases.
#[derive(Clone, Debug)]
pub(super) struct Stream {
    pub(super) time: Micros,
    pub(super) page_server: NodeId,
    pub(super) source: NodeId,
    pub(super) term: Term,
    pub(super) epoch: StreamEpoch,
    /// The source of the ranges that `source` did not deliver first, and its epoch.
    pub(super) other_lease: Option<(NodeId, StreamEpoch)>,
    pub(super) lsn: Lsn,
    pub(super) end_lsn: Lsn,
    pub(super) chunks: Vec<Chunk>,
}

impl Stream {
    pub(super) fn iter_leases(&self) -> impl Iterator<Item = (NodeId, StreamEpoch)> + use<> {
        std::iter::once((self.source, self.epoch)).chain(self.other_lease)
    }
}

/// A streaming lease that has delivered bytes.
#[derive(Clone, Debug)]
pub(super) struct StreamLease {
    /// The page server and the number of its process.
    pub(super) process: (NodeId, u64),
    pub(super) counter: u64,
    /// From its first to its last delivery, as indexes of the ranges in the applied log.
    pub(super) range_indexes: Range<u64>,
}

/// A page server's statement that `source` replaces `previous` as one of its two sources.
#[derive(Clone, Copy, Debug)]
pub(super) struct SourceChange {
    pub(super) time: Micros,
    pub(super) page_server: NodeId,
    pub(super) previous: Option<NodeId>,
    pub(super) source: NodeId,
    pub(super) reason: ChangeReason,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Chunk {
    pub(super) time: Micros,
    pub(super) byte_count: u32,
    pub(super) checksum: u32,
}

/// A page server's statement that a manifest covers the log below `lsn`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Checkpoint {
    pub(super) time: Micros,
    pub(super) lsn: Lsn,
    pub(super) commit: ManifestCommit,
    pub(super) page_server: NodeId,
}

/// A follower's statement that it starts at `lsn`, because it has read that position in `manifest`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Adoption {
    pub(super) time: Micros,
    pub(super) page_server: NodeId,
    pub(super) shard: ShardId,
    pub(super) manifest: u64,
    pub(super) lsn: Lsn,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Trim {
    pub(super) time: Micros,
    pub(super) node: NodeId,
    pub(super) lsn: Lsn,
}

/// A log node acted as the holder of `epoch`.
#[derive(Clone, Copy, Debug)]
pub(super) struct LeaseUse {
    pub(super) time: Micros,
    pub(super) node: NodeId,
    pub(super) epoch: LeaseEpoch,
}

/// A PUT of a segment, as the store received it.
#[derive(Clone, Copy, Debug)]
pub(super) struct SegmentPut {
    pub(super) index: SegmentIndex,
    pub(super) byte_count: u64,
    /// `None` if the body did not arrive completely.
    pub(super) body_hash: Option<u64>,
    /// `None` if the request did not create the object.
    pub(super) creation_time: Option<Micros>,
}
