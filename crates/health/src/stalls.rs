//! Finds the timelines that a page server cannot stream.

use std::collections::BTreeMap;

use walbroker_core::timeouts::STREAMING_PROMISE;
use walbroker_core::{Instant, Lsn, TimelineId};

use super::Cause;

/// Since when every sample has found each stream waiting at one position.
#[derive(Clone, Debug, Default)]
pub struct StallTracker(BTreeMap<(TimelineId, Lsn), Instant>);

impl StallTracker {
    /// Takes a sample of `Consumer::iter_waiting_streams`, and returns a problem
    /// for each stream that has waited for longer than [`STREAMING_PROMISE`].
    pub fn find_stalls(
        &mut self,
        now: Instant,
        waiting_streams: impl Iterator<Item = (TimelineId, Lsn)>,
    ) -> Vec<(TimelineId, Cause, String)> {
        self.0 = waiting_streams
            .map(|position| (position, self.0.get(&position).copied().unwrap_or(now)))
            .collect();
        (self.0.iter())
            .filter(|(_, time)| now - **time > STREAMING_PROMISE)
            .map(|(&(timeline, lsn), &time)| {
                let detail = format!("at LSN {lsn} for {} s", (now - time).as_secs());
                (timeline, Cause::StreamStalled, detail)
            })
            .collect()
    }
}
