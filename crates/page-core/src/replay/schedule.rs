//! When one shard starts its next checkpoint.

use std::time::Duration;

use walbroker_core::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A log node's request lasts as long as its disk pressure, so this bounds the resulting PUTs.
const LOG_NODE_REQUEST_INTERVAL: Duration = Duration::from_secs(2);

/// Identifies a requested checkpoint of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CheckpointTicket(u64);

#[derive(Debug, Default)]
pub(super) struct Schedule {
    interval: Duration,
    jitter_seed: u64,
    /// Whether a position or the set of timelines differs from the last started checkpoint.
    has_changes: bool,
    requested_count: u64,
    started_count: u64,
    committed_count: u64,
    start_time: Instant,
    timer_count: u64,
    timer_deadline: Instant,
    log_node_check_time: Instant,
}

impl Schedule {
    pub(super) fn new(now: Instant, interval: Duration, jitter_seed: u64) -> Self {
        let mut schedule = Self {
            interval,
            jitter_seed,
            ..Self::default()
        };
        // Shards that are claimed together spread their checkpoints over a whole interval.
        schedule.restart_timer(now, 1.0);
        schedule
    }

    pub(super) fn record_change(&mut self) {
        self.has_changes = true;
    }

    pub(super) fn request_checkpoint(&mut self) -> CheckpointTicket {
        self.requested_count = self.started_count + u64::from(self.has_changes);
        CheckpointTicket(self.requested_count)
    }

    /// Returns whether a checkpoint starts now. At most one is pending, and an unchanged shard
    /// writes none.
    pub(super) fn try_start(
        &mut self,
        now: Instant,
        is_full: bool,
        is_needed_by_log_node: impl FnOnce() -> bool,
    ) -> bool {
        if self.started_count > self.committed_count {
            return false;
        }
        let has_timer_expired = now >= self.timer_deadline;
        let mut is_due = has_timer_expired || is_full || self.requested_count > self.started_count;
        if self.has_changes && now >= self.log_node_check_time {
            self.log_node_check_time = now + LOG_NODE_REQUEST_INTERVAL;
            is_due |= is_needed_by_log_node();
        }
        let is_starting = is_due && std::mem::take(&mut self.has_changes);
        if is_starting {
            self.started_count += 1;
            self.start_time = now;
        }
        if is_starting || has_timer_expired {
            self.restart_timer(now, 0.25);
        }
        is_starting
    }

    pub(super) fn record_commit(&mut self) {
        self.committed_count = self.started_count;
    }

    /// The changes of the pending checkpoint belong to the next one.
    pub(super) fn abandon_checkpoint(&mut self) {
        self.committed_count = self.started_count;
        self.has_changes = true;
    }

    pub(super) fn is_committed(&self, ticket: CheckpointTicket) -> bool {
        self.committed_count >= ticket.0
    }

    pub(super) fn get_pending_start_time(&self) -> Option<Instant> {
        (self.started_count > self.committed_count).then_some(self.start_time)
    }

    /// Sets the timer to the interval, shortened by a random fraction of up to `max_jitter`.
    fn restart_timer(&mut self, now: Instant, max_jitter: f64) {
        self.timer_count += 1;
        let random = xxh3_64_with_seed(&self.timer_count.to_le_bytes(), self.jitter_seed);
        let jitter = max_jitter * (random as f64 / u64::MAX as f64);
        self.timer_deadline = now + self.interval.mul_f64(1.0 - jitter);
    }
}
