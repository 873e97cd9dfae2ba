//! Delays the return of shards that a server has lost while its claims or checkpoints failed.
//!
//! Only an owner writes manifests and runs. If its store probes pass, the server can therefore test its
//! recovery only by owning shards again, which stops their trimming for as long as the test fails.

use std::time::Duration;

use walbroker_core::Backoff;

use super::PROBE_INTERVAL;

const MAX_DELAY: Duration = Duration::from_secs(3600);
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(60), MAX_DELAY);

/// A round reads the catalog before the failure flag, so it can see the failure end before the loss.
const FAILURE_WINDOW: Duration = PROBE_INTERVAL.saturating_mul(3);

#[derive(Clone, Debug, Default)]
pub(super) struct ReturnBackoff {
    time_since_failure: Option<Duration>,
    loss_count: u32,
    remaining_delay: Duration,
}

impl ReturnBackoff {
    pub(super) fn handle_round(&mut self, is_checkpoint_failing: bool, has_lost_shard: bool) {
        self.remaining_delay = self.remaining_delay.saturating_sub(PROBE_INTERVAL);
        self.time_since_failure = match is_checkpoint_failing {
            true => Some(Duration::ZERO),
            false => self.time_since_failure.map(|time| time + PROBE_INTERVAL),
        };
        match self.time_since_failure {
            Some(time) if time <= FAILURE_WINDOW && has_lost_shard && !self.is_active() => {
                self.remaining_delay = BACKOFF.get_delay(self.loss_count);
                self.loss_count = self.loss_count.saturating_add(1);
            }
            Some(time) if time > 2 * MAX_DELAY => *self = Self::default(),
            _ => {}
        }
    }

    /// Returns whether the server takes shards only from servers that fail, drain or exit.
    pub(super) fn is_active(&self) -> bool {
        !self.remaining_delay.is_zero()
    }
}
