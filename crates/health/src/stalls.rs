//! Finds the timelines that a page server cannot stream, or follows too slowly.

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

/// For each followed timeline that is behind, a commit LSN that it has yet to reach, and when that was seen.
#[derive(Clone, Debug, Default)]
pub struct FollowerLagTracker(BTreeMap<TimelineId, (Lsn, Instant)>);

impl FollowerLagTracker {
    /// Takes each such timeline's applied LSN and the commit LSN of its sources, if it has any. Returns
    /// a condition if one is more than [`STREAMING_PROMISE`] behind.
    pub fn find_lag(
        &mut self,
        now: Instant,
        backlog: impl Iterator<Item = (TimelineId, Lsn, Option<Lsn>)>,
    ) -> Option<(Cause, String)> {
        self.0 = backlog
            .map(|(timeline, applied_lsn, commit_lsn)| {
                let target = self.0.get(&timeline).filter(|(lsn, _)| applied_lsn < *lsn);
                let next_lsn = commit_lsn.unwrap_or(Lsn(applied_lsn.0.saturating_add(1)));
                (timeline, target.copied().unwrap_or((next_lsn, now)))
            })
            .collect();
        let (timeline, &(_, time)) = self.0.iter().min_by_key(|(_, (_, time))| *time)?;
        let detail = format!("timeline {timeline}, for {} s", (now - time).as_secs());
        (now - time > STREAMING_PROMISE).then_some((Cause::FollowerLagging, detail))
    }
}
