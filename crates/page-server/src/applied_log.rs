//! Writes the applied log, which the history checker reads.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use walbroker_client_core::consumer::Chunk;
use walbroker_core::{NodeId, TimelineId};
use walbroker_page_core::AppliedLogEncoder;
use walbroker_service::get_monotonic_nanos;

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
