//! The events that a page server records and the history checker reads.

use serde::{Deserialize, Serialize};
use walbroker_core::{Lsn, ShardId, TimelineId};

/// An entry of the event log, which also has each [`walbroker_client_core::consumer::ConsumerEvent`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum PageServerEvent {
    /// The claim's checkpoint ends at `positions`, and at the start of every other timeline, which sleeps. A former
    /// follower has already replayed beyond them.
    ShardClaimed {
        shard: ShardId,
        claim: u64,
        positions: Vec<(TimelineId, Lsn)>,
    },
    /// Written before `positions`, those that have changed, are reported as durable.
    CheckpointCommitted {
        shard: ShardId,
        claim: u64,
        manifest: u64,
        positions: Vec<(TimelineId, Lsn)>,
    },
    /// A follower's stream starts at `lsn`, which is the position of `timeline` in `manifest`. The writer
    /// of that manifest may have died or lost its claim before it recorded the checkpoint.
    PositionAdopted {
        shard: ShardId,
        manifest: u64,
        timeline: TimelineId,
        lsn: Lsn,
    },
    /// The server has lost `claim`. It serves the shard for a little longer, or goes on as its follower.
    ShardReleased { shard: ShardId, claim: u64 },
    /// Any other entry, when the log is read. A page server never writes it.
    #[serde(other)]
    Other,
}
