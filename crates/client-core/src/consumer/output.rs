//! What a consumer yields to its caller.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use walbroker_core::progress::Progress;
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term, TimelineId};

/// Committed bytes at `lsn`, contiguous with the timeline's previous chunk. `data` is not empty,
/// and `term` never decreases. `source` and `epoch` alternate between the timeline's two leases.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub timeline: TimelineId,
    pub lsn: Lsn,
    /// The elected term whose log `source` follows.
    pub term: Term,
    pub source: NodeId,
    /// The consumer's current claim, and the counter of the lease that `source` holds.
    pub epoch: StreamEpoch,
    pub data: Bytes,
}

/// A change in which timelines of a watched shard need a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// The timeline has no stream, and has or is about to get bytes beyond its checkpoint. The caller
    /// adds it. It may repeat, and may name a timeline that is not yet in the caller's catalog.
    Woken(TimelineId),
    /// The timeline's stream has ended, because all its bytes are delivered and checkpointed.
    Hibernated(TimelineId),
    /// A broker's client waits for the progress of a timeline without a stream. Only drivers yield it.
    Queried(TimelineId),
}

/// The timelines that lack a source, as of the last review of all of them. Paused ones do not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissingSources {
    /// No source responds, so nothing is delivered.
    pub unsourced_count: usize,
    /// One more failure would delay delivery. It includes followed timelines without a source.
    pub single_source_count: usize,
}

/// Why a stream needed a new lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeReason {
    /// The timeline had not had two sources yet.
    Initial,
    /// The caller had paused the stream.
    Resumed,
    /// The source's session was open but silent.
    Silent,
    /// The source's session closed.
    Disconnected,
    /// The source announced its exit.
    Draining,
    /// Neither source delivered bytes that were known to be committed.
    Lagging,
    /// The source kept delivering later than the other one.
    Slow,
    /// The source left the replica set.
    Membership,
    /// The source ended the stream.
    Refused,
    /// The source sent data of a superseded term.
    StaleTerm,
    /// The source sent data that was not contiguous or not committed.
    InvalidData,
    /// The source's node had more streams than the third replica's, or that one is in the consumer's rack.
    Balance,
    /// The same replica became the primary or the standby.
    Role,
    /// The same replica continues under the consumer's new claim.
    Claim,
}

/// An event for the audit log and for metrics.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum ConsumerEvent {
    /// From `lsn` on, `source` replaces `previous` as one of the timeline's two sources.
    SourceChanged {
        timeline: TimelineId,
        /// `None` for the first two leases. Equal to `source` if only the epoch changed.
        previous: Option<NodeId>,
        source: NodeId,
        epoch: StreamEpoch,
        term: Term,
        lsn: Lsn,
        source_commit_lsn: Lsn,
        reason: ChangeReason,
    },
    /// No replica accepted the stream. It is emitted once per outage, and retries continue.
    SourceUnavailable { timeline: TimelineId, cause: String },
    /// A consumer with a higher claim holds `epoch`. The stream has stopped.
    Fenced {
        timeline: TimelineId,
        epoch: StreamEpoch,
    },
}

/// Returns the report of a consumer that has applied the log below `lsn`.
pub fn build_consumer_progress(lsn: Lsn, term: Term, durable_lsn: Lsn) -> Progress {
    Progress {
        flush_lsn: lsn,
        commit_lsn: lsn,
        page_durable_lsn: durable_lsn,
        term,
        ..Progress::default()
    }
}
