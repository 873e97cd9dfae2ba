//! The evidence that a page server gives of what it applied.

use serde::{Deserialize, Serialize};

use crate::{Lsn, NodeId, StreamEpoch, Term, TimelineId};

/// Log bytes that a page server applied. The ranges of one timeline and one `epoch.claim` are
/// contiguous, and the first starts at the timeline's checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedRange {
    pub timeline: TimelineId,
    pub start_lsn: Lsn,
    pub byte_count: u32,
    pub term: Term,
    /// The log node that sent the bytes.
    pub source: NodeId,
    pub epoch: StreamEpoch,
    /// XXH3-64 of the bytes.
    pub checksum: u64,
    /// `CLOCK_REALTIME` after the bytes were applied.
    pub wall_micros: u64,
    /// `CLOCK_MONOTONIC` after the bytes were applied.
    pub monotonic_micros: u64,
}
