//! The contract between a log node and its disk.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Generation, Lsn, TimelineId};

/// One change to the disk. A batch of operations is applied in order and atomically.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum WriteOperation {
    /// Creates the timeline if necessary, discards its bytes and sets its start and end to `lsn`.
    /// Keeps its metadata. It precedes every other operation on a timeline.
    Reset { timeline: TimelineId, lsn: Lsn },
    /// Adds `data` at `lsn`, which equals the timeline's end.
    Append {
        timeline: TimelineId,
        lsn: Lsn,
        data: Bytes,
    },
    /// Discards the bytes at and above `lsn`, which lies from the start to the end.
    Truncate { timeline: TimelineId, lsn: Lsn },
    /// Discards the bytes below `lsn`, which lies from the start to the end.
    Trim { timeline: TimelineId, lsn: Lsn },
    /// Replaces the timeline's metadata, which is opaque to the disk.
    SetMetadata {
        timeline: TimelineId,
        metadata: Bytes,
    },
    /// Removes the timeline's bytes and metadata. A later `Reset` may create it again.
    Delete { timeline: TimelineId },
    /// Replaces the node's metadata, which is opaque to the disk.
    SetNodeMetadata { metadata: Bytes },
}

/// A timeline as recovered from the disk, which holds its bytes in `start_lsn..end_lsn`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StoredTimeline {
    pub timeline: TimelineId,
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    pub metadata: Bytes,
}

/// Everything but the log bytes that a node recovers from its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StoredState {
    pub node_metadata: Option<Bytes>,
    pub timelines: Vec<StoredTimeline>,
}

/// Names an object in which one log node has offloaded incomplete segments of many timelines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TailId {
    pub generation: Generation,
    pub boot_count: u64,
    pub sequence: u64,
}
