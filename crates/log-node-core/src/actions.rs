//! What a log node asks of its driver, and the driver's answers.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use walbroker_catalog::ConsumerSpec;
use walbroker_core::partial_segments::{ArchiveMode, ArchiveOutcome};
use walbroker_core::progress::{NodeLoad, Progress};
use walbroker_core::protocol::Alarm;
use walbroker_core::rules::Confirmations;
use walbroker_core::storage::TailId;
use walbroker_core::store_verification::ObjectDigest;
use walbroker_core::{
    Generation, LeaseEpoch, Lsn, NodeId, SegmentIndex, SegmentSize, TenantId, Term, TimelineId,
};

/// Names an incoming session. The driver never uses one id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// Pairs an [`Action`] with its [`Completion`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId(pub u64);

/// Where a contiguous piece of a log is stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadPart {
    Disk(Range<Lsn>),
    /// A range within one uploaded segment.
    Segment(Range<Lsn>),
    /// A range for [`walbroker_core::partial_segments::read_range`].
    Partial(Range<Lsn>),
    /// A range at `offset` in one of this node's tail objects. If that is gone, read it like `Partial`.
    Tail {
        tail: TailId,
        offset: u64,
        range: Range<Lsn>,
    },
}

impl ReadPart {
    /// Returns the LSNs of the part.
    pub fn get_range(&self) -> Range<Lsn> {
        let (Self::Disk(range)
        | Self::Segment(range)
        | Self::Partial(range)
        | Self::Tail { range, .. }) = self;
        range.clone()
    }

    /// Returns whether the part is in partial segments or in a tail object.
    pub fn is_offloaded(&self) -> bool {
        matches!(self, Self::Partial(_) | Self::Tail { .. })
    }
}

/// A range of a log, as the concatenation of `parts`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadPlan {
    pub timeline: TimelineId,
    pub segment_size: SegmentSize,
    pub range: Range<Lsn>,
    pub parts: Vec<ReadPart>,
    /// The log below this LSN is read from uploaded segments.
    pub segments_end_lsn: Lsn,
}

impl ReadPlan {
    /// Returns whether a part is offloaded.
    pub fn has_offloaded_part(&self) -> bool {
        self.parts.iter().any(ReadPart::is_offloaded)
    }

    /// Returns the length of the range.
    pub fn get_byte_count(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// Work for the driver. Each variant with a [`Completion`] of the same name must be completed
/// exactly once, with a failure after a timeout if necessary.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Read {
        task: TaskId,
        plan: ReadPlan,
    },
    /// Like `Read`, but read offloaded bytes from a peer after a failure, and store them again if the
    /// store lacks them. So do all actions below that have a plan. Report [`Completion::Read`].
    ReadWithPeers {
        task: TaskId,
        plan: ReadPlan,
    },
    /// Read one segment and create it in the object store if it is absent. Report success with
    /// [`Completion::SegmentWritten`].
    Upload {
        plan: ReadPlan,
        segment: SegmentIndex,
    },
    /// Confirm that the segment has reached the cluster's store and no copy of it, and report [`Completion::Upload`].
    VerifySegment(WrittenSegment),
    /// Compare `plan` with the uploaded segment in this node's store. If the digests differ or the
    /// object is missing, upload and verify it. The driver bounds the memory of these tasks.
    CompareSegment {
        plan: ReadPlan,
        segment: SegmentIndex,
        /// If the store fails, it suffices that other log nodes find the digest in theirs.
        may_delegate: bool,
    },
    /// Pass the bytes of `plan` to [`walbroker_core::partial_segments::archive_range`], and confirm that
    /// it has used the cluster's store.
    Archive {
        task: TaskId,
        plan: ReadPlan,
        mode: ArchiveMode,
        /// Other log nodes must find the objects too, because they will be the bytes' only copy.
        needs_confirmation: bool,
    },
    /// Run [`walbroker_core::partial_segments::sweep_partials`].
    SweepPartials {
        timeline: TimelineId,
        segment_size: SegmentSize,
        archive_start_lsn: Lsn,
    },
    /// Read the offloaded bytes of the plan, and discard them.
    Audit(ReadPlan),
    /// No replica refers to a tail object any more. Delete each of this node's, once the store has its
    /// bytes elsewhere.
    DeleteTails,
    /// Test whether the object store accepts this node's writes.
    ProbeStore,
    /// Commit [`walbroker_catalog::AdmissionChange::Exclude`] for those of these nodes that still have
    /// the generation, and then report [`Completion::ChangeAdmission`] whatever the outcome.
    ExcludeNodes(Vec<(NodeId, Generation)>),
    /// Like `ExcludeNodes`, with [`walbroker_catalog::AdmissionChange::Admit`] for this node.
    AdmitNode(Generation),
    /// Keep the value on the disk for [`super::LogNode::restore_confirmations`]. Without it, a restart
    /// needs the catalog or all peers again.
    StoreConfirmations(Confirmations),
    /// Close these incoming sessions and all outgoing ones, which the node has already forgotten.
    /// Open new ones with [`super::LogNode::get_session_options`].
    ReopenSessions(Vec<SessionId>),
    /// Look for a newer catalog now.
    RefreshCatalog,
    /// Subscribe to the timeline at the broker. It precedes every `PublishProgress`, and is repeated
    /// when the consumer changes. The LSN is the timeline's `start_lsn`.
    RegisterTimeline(TimelineId, TenantId, ConsumerSpec, Lsn),
    UnregisterTimeline(TimelineId),
    PublishProgress(TimelineId, Progress),
    PublishLoad(NodeLoad),
    RecordEvent(Event),
    /// Another process has taken this generation for the node's id. This one must exit.
    Exit(Generation),
}

/// A segment that this node's store holds, and that does not count yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WrittenSegment {
    pub timeline: TimelineId,
    pub segment: SegmentIndex,
    pub digest: ObjectDigest,
}

/// The result of an [`Action::Upload`] or [`Action::CompareSegment`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UploadOutcome {
    /// The object has the committed content, and another node has found it.
    Stored,
    Mismatch,
    Failed,
}

/// The result of an [`Action`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Completion {
    Read {
        task: TaskId,
        result: Result<Bytes, String>,
    },
    SegmentWritten(WrittenSegment),
    Upload {
        timeline: TimelineId,
        segment: SegmentIndex,
        outcome: UploadOutcome,
    },
    CompareSegment {
        timeline: TimelineId,
        segment: SegmentIndex,
        outcome: UploadOutcome,
    },
    Archive {
        task: TaskId,
        /// `None` after a failure.
        outcome: Option<ArchiveOutcome>,
    },
    SweepPartials {
        timeline: TimelineId,
        segment_size: SegmentSize,
        has_failed: bool,
    },
    Audit {
        timeline: TimelineId,
        /// False if the store lacks a byte that no peer has supplied, and `None` after a failure.
        is_found: Option<bool>,
    },
    ChangeAdmission,
    ProbeStore {
        is_writable: bool,
    },
}

/// A decision, for the audit log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The replica has durably discarded its log below `lsn`.
    Trimmed {
        timeline: TimelineId,
        lsn: Lsn,
    },
    /// The replica has left its log below `lsn` to partial segments, or to a matched segment.
    Offloaded {
        timeline: TimelineId,
        lsn: Lsn,
    },
    /// A quorum has granted `epoch`, for the first time in this process, while `segment` waited.
    LeaseAcquired {
        timeline: TimelineId,
        epoch: LeaseEpoch,
        segment: SegmentIndex,
    },
    UploadStarted {
        timeline: TimelineId,
        epoch: LeaseEpoch,
        segment: SegmentIndex,
    },
    /// An upload without the lease, of a segment that no holder would reach in time.
    AssistanceStarted {
        timeline: TimelineId,
        segment: SegmentIndex,
    },
    UploadFinished {
        timeline: TimelineId,
        segment: SegmentIndex,
        outcome: UploadOutcome,
    },
    /// The replica has completed its reconciliation.
    Verified {
        timeline: TimelineId,
        lsn: Lsn,
    },
    TailRecovered {
        timeline: TimelineId,
        term: Term,
        lsn: Lsn,
    },
    AlarmRaised {
        timeline: TimelineId,
        alarm: Alarm,
    },
    /// The log's files have reached a new peak above `disk_budget`, however briefly.
    DiskBudgetExceeded {
        peak_bytes: u64,
    },
}

/// The state of the disk, as the driver measures it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DiskUsage {
    /// The size of the node's files.
    pub used_bytes: u64,
    /// The part of `used_bytes` that compaction cannot free.
    pub live_bytes: u64,
    pub budget_bytes: u64,
    /// Slows admission: 0 while compaction keeps up, and at most 1.
    pub compaction_debt: f32,
}

/// Gauges over all replicas, at most a sweep old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeStatistics {
    pub load: NodeLoad,
    /// The part of `load.timeline_count` that hibernates.
    pub hibernating_count: u32,
    /// Verified replicas that are behind a known commit.
    pub lagging_count: u32,
    /// Whether the node knows that it is excluded, or has replicas that await readmission.
    pub is_excluded: bool,
    pub retained_bytes: u64,
    /// The part of `retained_bytes` that is not known to be committed.
    pub uncommitted_bytes: u64,
    /// The age of the oldest complete, committed segment that is not known to be stored.
    pub max_upload_wait: std::time::Duration,
    /// The idle replicas whose archival has waited for a tenth of `archive_after`.
    pub overdue_archival_count: usize,
}
