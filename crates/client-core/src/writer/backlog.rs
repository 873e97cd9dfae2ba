//! Limits the appends that wait for credit to what the log nodes take in a few seconds.
//!
//! A fixed size would commit late at a low rate, and a caller cannot withdraw what the writer has accepted.

use std::time::Duration;

use walbroker_core::Instant;

use super::capacity::MAX_BACKLOG_BYTES;

const PERIOD: Duration = Duration::from_millis(250);
/// The time constant of the rate at which appends are released.
const RATE_PERIOD_COUNT: u64 = 4;
const MIN_BACKLOG_BYTES: u64 = 128 << 10;

struct Policy {
    /// The limit starts after this many periods in a row through each of which some append has waited.
    slow_period_count: u32,
    /// The limit is what is released in this many seconds.
    backlog_seconds: u64,
}

/// A lack of credit may be a stall, which the buffer absorbs.
const NODE_POLICY: Policy = Policy {
    slow_period_count: 12,
    backlog_seconds: 2,
};

/// A slow consumer's rate is deliberate, and can fall several times while the backlog waits.
const CONSUMER_POLICY: Policy = Policy {
    slow_period_count: 2,
    backlog_seconds: 1,
};

#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    held_bytes: u64,
    period_start: Instant,
    /// `held_bytes` at `period_start`.
    start_bytes: u64,
    /// Since `period_start`.
    released_bytes: u64,
    bytes_per_second: u64,
    slow_period_count: u32,
}

impl Backlog {
    pub(super) fn add_bytes(&mut self, byte_count: u64) {
        self.held_bytes += byte_count;
    }

    pub(super) fn release_bytes(&mut self, byte_count: u64) {
        self.held_bytes -= byte_count;
        self.released_bytes += byte_count;
    }

    /// Returns whether any limit can be below [`MAX_BACKLOG_BYTES`].
    pub(super) fn is_slow(&self) -> bool {
        self.slow_period_count >= CONSUMER_POLICY.slow_period_count
    }

    /// Returns the bytes of a round, in which each waiting timeline sends its share. A slow one lasts a second.
    pub(super) fn get_round_bytes(&self) -> u64 {
        match self.is_slow() {
            true => self.bytes_per_second.min(MAX_BACKLOG_BYTES),
            false => MAX_BACKLOG_BYTES,
        }
    }

    pub(super) fn get_held_bytes(&self) -> u64 {
        self.held_bytes
    }

    /// Returns what the waiting timelines share, for one whose consumer is slow or is not.
    pub(super) fn compute_limit(&self, is_consumer_slow: bool) -> u64 {
        let policy = match is_consumer_slow {
            true => CONSUMER_POLICY,
            false => NODE_POLICY,
        };
        if self.slow_period_count < policy.slow_period_count {
            return MAX_BACKLOG_BYTES;
        }
        (self.bytes_per_second * policy.backlog_seconds).clamp(MIN_BACKLOG_BYTES, MAX_BACKLOG_BYTES)
    }

    pub(super) fn handle_tick(&mut self, now: Instant) {
        if now < self.period_start + PERIOD {
            return;
        }
        let released_bytes = std::mem::take(&mut self.released_bytes);
        let elapsed = now - std::mem::replace(&mut self.period_start, now);
        self.slow_period_count = match released_bytes < self.start_bytes {
            true => self.slow_period_count.saturating_add(1),
            false => 0,
        };
        self.start_bytes = self.held_bytes;
        // Until appends wait, they bypass the queue, and their rate is unknown.
        let weight = RATE_PERIOD_COUNT.min(self.slow_period_count.max(1).into());
        let rate = (released_bytes as f64 / elapsed.as_secs_f64()) as u64;
        self.bytes_per_second = (self.bytes_per_second * (weight - 1) + rate) / weight;
    }
}
