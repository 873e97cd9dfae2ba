//! Measures whether a server has caught up with a shard's log.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{CheckpointView, ShardTable};
use crate::{Instant, Lsn, ShardId, TimelineId};

/// A timeline lags if it has not reached the commit LSN that was sampled this long ago.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

const MIN_CALLS_PER_SAMPLE: usize = 16;

/// The number of lagging timelines in each loaded shard. A server has caught up if it has no more of
/// them than the server that it replaces, so a timeline that no server can stream blocks nothing.
pub type ShardLags = BTreeMap<ShardId, u32>;

/// The commit LSNs that timelines have yet to reach. `None` stands for the first one that a source sends.
type Targets = BTreeMap<TimelineId, Option<Lsn>>;

#[derive(Debug, Default)]
pub(super) struct LagTracker {
    sample_time: Option<Instant>,
    recent: Targets,
    /// The first sample is overdue at once.
    overdue: Targets,
}

impl<V: CheckpointView> ShardTable<V> {
    /// Updates [`Self::list_lags`]. `get_commit_lsn` returns the highest commit LSN that a timeline's
    /// sources have announced, or `None` without a source.
    pub fn measure_lags(&mut self, get_commit_lsn: impl Fn(TimelineId) -> Option<Lsn>) {
        let is_pending = |timeline, target: Option<Lsn>| {
            target.is_none() || self.replay.get_applied_lsn(timeline) < target
        };
        // Sampling all shards in one call would delay live records by milliseconds.
        let mut sample_budget = 0..self.slots.len().div_ceil(MIN_CALLS_PER_SAMPLE);
        for (&shard, slot) in self
            .slots
            .iter_mut()
            .filter(|(_, slot)| slot.view.is_some())
        {
            let lag = &mut slot.lag;
            if lag.sample_time.is_none_or(|time| {
                self.now - time >= SAMPLE_INTERVAL && sample_budget.next().is_some()
            }) {
                let timelines = self.replay.list_timelines(shard).into_iter();
                let sample = timelines
                    .map(|timeline| (timeline, get_commit_lsn(timeline)))
                    .filter(|&(timeline, target)| is_pending(timeline, target))
                    .collect();
                lag.overdue = match lag.sample_time.replace(self.now) {
                    Some(_) => std::mem::replace(&mut lag.recent, sample),
                    None => {
                        lag.recent.clone_from(&sample);
                        sample
                    }
                };
            }
            lag.overdue.retain(|&timeline, target| {
                *target = target.or_else(|| get_commit_lsn(timeline));
                is_pending(timeline, *target)
            });
        }
    }

    /// Returns the result of the last [`Self::measure_lags`].
    pub fn list_lags(&self) -> ShardLags {
        let measured = self
            .slots
            .iter()
            .filter(|(_, slot)| slot.lag.sample_time.is_some());
        measured
            .map(|(&shard, slot)| (shard, slot.lag.overdue.len() as u32))
            .collect()
    }
}
