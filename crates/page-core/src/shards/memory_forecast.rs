//! Predicts whether the memory lasts until checkpoints free some.
//!
//! A paused timeline delays its reads until its shard's next checkpoint, so the writers must slow earlier.
//! If they do whenever the forecast fails, their rate settles at that of the checkpoints.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use walbroker_core::{Instant, ShardId};

/// The time constant of the growth rate. A longer one would let the writers' rate oscillate.
const GROWTH_DURATION: Duration = Duration::from_millis(200);

/// Pauses of this length delay reads only a little, and let fast checkpoints use all of the memory.
const TOLERATED_PAUSE: Duration = Duration::from_secs(2);

/// The signals during such a pause. They last 150 ms, so the writers' rate falls only slowly.
const HOLDING_SIGNAL_INTERVAL: Duration = Duration::from_millis(200);

/// A shard that pauses again within this time has not caught up with its log.
const MAX_PAUSE_GAP: Duration = Duration::from_millis(200);

/// While no checkpoint commits in the usual time, the next is expected after this multiple of the excess.
const OVERDUE_FACTOR: f64 = 3.0;

/// The weight of a checkpoint in the mean duration.
const CHECKPOINT_WEIGHT: f64 = 0.125;

/// A longer checkpoint has probably met an outage or a slow key.
const MAX_CHECKPOINT_DURATION: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub(super) struct MemoryForecast {
    sample_time: Instant,
    added_bytes: u64,
    bytes_per_second: f64,
    mean_checkpoint_seconds: f64,
    commit_time: Instant,
    signal_time: Instant,
    /// From when until when each owned shard has had a paused timeline.
    pauses: BTreeMap<ShardId, Range<Instant>>,
}

impl MemoryForecast {
    /// `added_bytes` is the sum of all growth so far.
    pub(super) fn record_growth(&mut self, now: Instant, added_bytes: u64) {
        let elapsed = now - std::mem::replace(&mut self.sample_time, now);
        let byte_count = added_bytes - std::mem::replace(&mut self.added_bytes, added_bytes);
        let window_seconds = GROWTH_DURATION.as_secs_f64();
        self.bytes_per_second = (self.bytes_per_second * window_seconds + byte_count as f64)
            / (window_seconds + elapsed.as_secs_f64());
    }

    pub(super) fn record_commit(&mut self, now: Instant, start_time: Instant) {
        let seconds = (now - start_time)
            .min(MAX_CHECKPOINT_DURATION)
            .as_secs_f64();
        let wait_seconds = seconds.min((now - self.commit_time).as_secs_f64());
        let mean_seconds = &mut self.mean_checkpoint_seconds;
        // A time without any commit shows a slower store at once, whereas one slow checkpoint may have a slow key.
        *mean_seconds =
            wait_seconds.max(*mean_seconds + CHECKPOINT_WEIGHT * (seconds - *mean_seconds));
        self.commit_time = now;
    }

    /// Records the owned shards that have a paused timeline at the last [`Self::record_growth`].
    pub(super) fn record_pauses(&mut self, shards: impl Iterator<Item = ShardId>) {
        let now = self.sample_time;
        for shard in shards {
            self.pauses.entry(shard).or_insert(now..now).end = now;
        }
        self.pauses
            .retain(|_, pause| now - pause.end < MAX_PAUSE_GAP);
    }

    /// Returns whether to slow the writers now. `free_bytes` is the memory that remains, if it is scarce. Followed
    /// shards may take half of it. `pending_duration` is the age of the oldest checkpoint.
    pub(super) fn poll_signal(
        &mut self,
        free_bytes: Option<usize>,
        pending_duration: Duration,
    ) -> bool {
        let (now, mean_seconds) = (self.sample_time, self.mean_checkpoint_seconds);
        let wait_seconds = pending_duration.min(now - self.commit_time).as_secs_f64();
        let seconds = (mean_seconds - TOLERATED_PAUSE.as_secs_f64())
            .max(OVERDUE_FACTOR * (wait_seconds - mean_seconds));
        let is_pause_due = |pause: &Range<Instant>| {
            seconds >= 0.0
                || pause.end - pause.start > TOLERATED_PAUSE
                || now - self.signal_time >= HOLDING_SIGNAL_INTERVAL
        };
        let is_due = self.pauses.values().any(is_pause_due)
            || free_bytes.is_some_and(|it| self.bytes_per_second * seconds > (it / 2) as f64);
        if is_due {
            self.signal_time = now;
        }
        is_due
    }
}
