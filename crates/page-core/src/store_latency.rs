//! Tells a store whose every request takes long from one that background transfers make slow.
//!
//! Merges and prefetches that yield cannot shorten the former's checkpoints. See `journal/merge-scheduling.md`.

use std::time::Duration;

/// Each mean follows about this many requests.
const SAMPLE_COUNT: u32 = 16;

/// A longer request counts as this, so that checkpoints count as slow before they count as stalled.
const MAX_SAMPLE: Duration = Duration::from_millis(1500);

/// A checkpoint stores its parts and its index, reads a manifest and writes one. A merge's commit may precede it.
const CHECKPOINT_REQUEST_COUNT: u32 = 5;

/// A part of a merge is read and written, and either request may be slower than the mean.
const TRANSFER_REQUEST_COUNT: u32 = 3;

/// The time of a small write without merges and prefetches.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreLatency {
    baseline: Duration,
    recent: Duration,
}

impl StoreLatency {
    /// Records a small write that has taken `duration`. The baseline rises only while `is_deferring`, because
    /// background transfers may otherwise be the cause.
    pub fn record_request(&mut self, duration: Duration, is_deferring: bool) {
        let add_sample =
            |mean| (mean * (SAMPLE_COUNT - 1) + duration.min(MAX_SAMPLE)) / SAMPLE_COUNT;
        self.recent = add_sample(self.recent);
        self.baseline = match is_deferring {
            true => add_sample(self.baseline),
            false => self.baseline.min(self.recent),
        };
    }

    /// Returns the part of a checkpoint's `duration` that the baseline does not explain.
    pub fn compute_checkpoint_delay(self, duration: Duration) -> Duration {
        duration.saturating_sub(CHECKPOINT_REQUEST_COUNT * self.baseline)
    }

    /// Returns the same for one part of a merge or a prefetch.
    pub fn compute_transfer_delay(self, duration: Duration) -> Duration {
        duration.saturating_sub(TRANSFER_REQUEST_COUNT * self.baseline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::is_checkpoint_slow;

    #[test]
    fn only_latency_without_background_transfers_excuses_a_long_checkpoint() {
        let mut latency = StoreLatency::default();
        for (request_millis, is_deferring, checkpoint_seconds, is_slow) in [
            (600, false, 3, true),
            (600, true, 4, false),
            (600, false, 4, false),
            (1400, false, 6, true),
            (25, false, 3, true),
            (60_000, true, 10, true),
        ] {
            for _ in 0..100 {
                latency.record_request(Duration::from_millis(request_millis), is_deferring);
            }
            let delay = latency.compute_checkpoint_delay(Duration::from_secs(checkpoint_seconds));
            assert_eq!(
                is_checkpoint_slow(delay),
                is_slow,
                "{request_millis} ms, {is_deferring}"
            );
        }
    }
}
