//! The size of a group commit.
//!
//! A commit waits for the write in progress and then for its own, so a batch holds what the disk
//! writes in a target time. The limit is a rate: while a write is slow, the next batch grows.

use std::time::Duration;

use super::SMALL_APPEND_BYTES;
use crate::Instant;

pub(super) const MIN_BATCH_BYTES: u64 = 256 << 10;
pub(super) const MAX_BATCH_BYTES: u64 = 16 << 20;
const INITIAL_BYTES_PER_SECOND: f64 = (256 << 20) as f64;
/// The delay that a batch may add to two small writes, with and without recent small appends.
const LATENCY_MARGIN: Duration = Duration::from_millis(3);
const THROUGHPUT_MARGIN: Duration = Duration::from_millis(60);
const SMALL_APPEND_VALIDITY: Duration = Duration::from_secs(10);
/// Full batches do not tell a longer sync from a lower bandwidth, so a small one follows this many.
const PROBE_PERIOD_COUNT: u32 = 8;

#[derive(Debug)]
pub(super) struct BatchLimit {
    pub(super) bytes_per_second: f64,
    /// The durations of the last two small writes. The shorter one counts, which ignores an outlier.
    base_delays: [Duration; 2],
    pub(super) last_delay: Duration,
    /// The limit under which the batch in progress was filled.
    limit_bytes: u64,
    was_full: bool,
    full_batch_count: u32,
    latency_expiry: Instant,
}

impl Default for BatchLimit {
    fn default() -> Self {
        Self {
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            base_delays: Default::default(),
            last_delay: Duration::ZERO,
            limit_bytes: MAX_BATCH_BYTES,
            was_full: false,
            full_batch_count: 0,
            latency_expiry: Instant::ZERO,
        }
    }
}

impl BatchLimit {
    #[inline]
    pub(super) fn record_append(&mut self, now: Instant, byte_count: u64) {
        if byte_count < SMALL_APPEND_BYTES {
            self.latency_expiry = now + SMALL_APPEND_VALIDITY;
        }
    }

    /// Returns the limit on the next batch, when the write in progress has taken `write_duration`.
    /// Only half of that counts, so that batches shrink again after one slow write.
    pub(super) fn get_limit(&self, now: Instant, write_duration: Duration) -> u64 {
        if self.full_batch_count >= PROBE_PERIOD_COUNT {
            return MIN_BATCH_BYTES;
        }
        let margin = match now < self.latency_expiry {
            true => LATENCY_MARGIN,
            false => THROUGHPUT_MARGIN,
        };
        let base_delay = self.base_delays[0].min(self.base_delays[1]);
        let duration = (2 * base_delay + margin).max(write_duration / 2);
        let byte_count = self.bytes_per_second * duration.as_secs_f64();
        (byte_count as u64).clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES)
    }

    pub(super) fn record_write(&mut self, now: Instant, byte_count: u64, delay: Duration) {
        let rate = self.bytes_per_second;
        let next_limit_bytes = self.get_limit(now, delay);
        let limit_bytes = std::mem::replace(&mut self.limit_bytes, next_limit_bytes);
        // The limit may have grown since the last read.
        let is_full = 2 * byte_count > limit_bytes;
        let is_probe = self.full_batch_count > PROBE_PERIOD_COUNT;
        if byte_count.min(limit_bytes) <= MIN_BATCH_BYTES {
            // Large appends exceed the smallest batch.
            let excess_seconds = byte_count.saturating_sub(MIN_BATCH_BYTES) as f64 / rate;
            let base_delay = delay.saturating_sub(Duration::from_secs_f64(excess_seconds));
            self.base_delays = [self.base_delays[1], base_delay];
        }
        self.base_delays[1] = self.base_delays[1].min(delay);
        // Only a saturated disk shows more than a lower bound on what it can write.
        let is_saturated = std::mem::replace(&mut self.was_full, is_full) && is_full;
        let sample = byte_count as f64 / delay.as_secs_f64().max(1e-6);
        if (is_saturated && !is_probe) || sample > rate {
            self.bytes_per_second += (sample.min(2.0 * rate) - rate) / 4.0;
        }
        self.last_delay = delay;
        self.full_batch_count = match self.full_batch_count {
            _ if is_probe => 0,
            count => count + u32::from(is_full || count == PROBE_PERIOD_COUNT),
        };
    }
}
