//! The events that a page server records and the history checker reads.

use serde::{Deserialize, Serialize};

use crate::{Lsn, ShardId, TimelineId};

/// An entry of the event log, which also has each [`crate::consumer::ConsumerEvent`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum PageServerEvent {
    /// Replay of the shard starts at `positions`.
    ShardClaimed {
        shard: ShardId,
        claim: u64,
        positions: Vec<(TimelineId, Lsn)>,
    },
    /// Written before `positions` are reported as durable.
    CheckpointCommitted {
        shard: ShardId,
        claim: u64,
        manifest: u64,
        positions: Vec<(TimelineId, Lsn)>,
    },
    /// The server no longer applies or serves the shard under `claim`.
    ShardReleased { shard: ShardId, claim: u64 },
    /// Any other entry, when the log is read. A page server never writes it.
    #[serde(other)]
    Other,
}
