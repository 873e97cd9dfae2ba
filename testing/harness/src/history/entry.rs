//! What clients sent and received.

use serde::{Deserialize, Serialize};
use walbroker_core::progress::Progress;
use walbroker_core::{Lsn, NodeId, SegmentIndex, Term};

use super::Micros;
use crate::load::TimelineIndex;

/// One item of a history file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// The time of the entries that follow.
    Time(Micros),
    /// This many records became due.
    Offered(u64),
    Timeline(TimelineIndex, Observation),
    /// At `time`, the writer got `record_count` records, of which the oldest was due `lag` earlier.
    OfferLag {
        time: Micros,
        lag: Micros,
        record_count: u64,
    },
}

/// What a client observed on one timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Observation {
    /// A writer committed the log up to `end_lsn`, and appends the records of `content_seed`.
    Opened {
        term: Term,
        end_lsn: Lsn,
        content_seed: u64,
    },
    /// A record of this file's latest opening was acknowledged `latency` after it was due.
    Acknowledged {
        end_lsn: Lsn,
        latency: Micros,
    },
    AppendFailed(AppendFailure),
    Read(Read),
    /// A replica's state after the run. `progress` is `None` if the node has no such replica.
    FinalReplica {
        node: NodeId,
        progress: Option<Box<Progress>>,
    },
    /// An object after the run. `checksum` is `None` if it cannot be read.
    FinalSegment {
        index: SegmentIndex,
        checksum: Option<u32>,
    },
    /// A record is still unacknowledged `latency` after it was due. This reveals a long wait that
    /// never ends in an acknowledgement, such as that of a writer that is later killed.
    Unacknowledged {
        latency: Micros,
    },
    /// A page read that started with the acknowledgement of its `min_lsn`.
    Probe(Read),
    Retention(RetentionStep),
    /// A step of the descendant with this number.
    Branch(u32, BranchStep),
}

/// What a client observed on a branch. Its own bytes are a function of its number and their LSN.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BranchStep {
    /// The creation has succeeded `latency` after it was due.
    Created {
        /// `None` for the planned timeline itself.
        parent: Option<u32>,
        fork_lsn: Lsn,
        /// `None` if the request was for the end of the log.
        requested_lsn: Option<Lsn>,
        latency: Micros,
    },
    Acknowledged(Lsn),
    /// A hold keeps the log from this LSN on, until the branch's deletion.
    Held(Lsn),
    /// The final read ends at the end of the committed log.
    Read(Read),
}

/// What permits or forbids an expiry, and its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetentionStep {
    /// Recorded before the request to expire the log below this LSN.
    ExpiryRequested(Lsn),
    /// Recorded before the release of a hold whose creation at this LSN has succeeded.
    HoldEnded(Lsn),
    /// The first readable LSN after the run, unless it is zero.
    FinalStart(Lsn),
}

/// Records that were offered and not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendFailure {
    pub record_count: u64,
    pub cause: FailureCause,
}

/// Why records were not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureCause {
    /// The log nodes refused the timeline at a retention limit.
    Refused,
    /// The writer had reached its limit of uncommitted records.
    Overflow,
    /// The scenario replaced the writer.
    Abandoned,
    /// Another writer opened the timeline.
    Fenced,
    Error(String),
}

/// A read and its result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub latency: Micros,
    /// Whether the read belongs to the read-back after the run.
    pub is_final: bool,
    pub result: ReadResult,
}

/// What a read returned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadResult {
    Log {
        lsn: Lsn,
        byte_count: u64,
        checksum: u32,
    },
    /// The page as of `lsn`, requested with `min_lsn`.
    Page {
        page_number: u32,
        min_lsn: Lsn,
        lsn: Lsn,
        checksum: u32,
    },
    /// A log read failed.
    Failed(String),
    PageFailed(String),
    /// A log read succeeded with fewer or more bytes than it must return.
    WrongLength {
        lsn: Lsn,
        byte_count: u64,
        requested_byte_count: u64,
    },
    /// A log read at `lsn` was refused, because the log starts at `start_lsn`.
    Expired {
        lsn: Lsn,
        start_lsn: Lsn,
    },
}
