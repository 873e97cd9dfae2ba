//! The audit trail of a page server: events as JSON lines, and the compact applied log.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use walbroker_core::consumer::Chunk;
use walbroker_core::page::AppliedLogEncoder;
use walbroker_core::{Lsn, NodeId, ShardId, TimelineId};
use walbroker_service::get_monotonic_nanos;

/// An entry of the event log, which also has each [`walbroker_core::consumer::ConsumerEvent`].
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
}

/// The optional file of applied ranges.
pub(crate) struct AppliedLog(Option<(AppliedLogEncoder, File)>);

impl AppliedLog {
    pub(crate) fn open(path: Option<&Path>, node: NodeId) -> anyhow::Result<Self> {
        let Some(path) = path else {
            return Ok(Self(None));
        };
        let file = File::options()
            .create(true)
            .append(true)
            .open(path)
            .with_context(|| format!("cannot open applied_log {}", path.display()))?;
        Ok(Self(Some((AppliedLogEncoder::new(node), file))))
    }

    pub(crate) fn record_chunks(&mut self, chunks: &[Chunk]) {
        if let Some((encoder, _)) = &mut self.0 {
            encoder.record_chunks(get_monotonic_nanos(), chunks);
        }
    }

    pub(crate) fn remove_timeline(&mut self, timeline: TimelineId) {
        if let Some((encoder, _)) = &mut self.0 {
            encoder.remove_timeline(timeline);
        }
    }

    /// A write error ends the log, because later entries refer to the lost ones.
    pub(crate) fn flush_ranges(&mut self) {
        if let Some((encoder, file)) = &mut self.0
            && let Err(error) = file.write_all(&encoder.take_output())
        {
            tracing::error!(%error, "cannot write applied_log, which ends here");
            self.0 = None;
        }
    }
}

impl Drop for AppliedLog {
    fn drop(&mut self) {
        self.flush_ranges();
    }
}
