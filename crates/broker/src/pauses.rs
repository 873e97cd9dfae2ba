//! Notices that the broker was paused, which makes every node look silent.

use std::time::Duration;

use walbroker_core::Instant;

/// The routing task runs at least once a second. With a heartbeat interval, a shorter gap stays
/// below the silence after which a node is stale.
const MAX_TICK_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct PauseDetector {
    tick_time: Instant,
    /// The start of the process, or the end of its last pause.
    resume_time: Instant,
}

impl PauseDetector {
    pub(crate) fn record_tick(&mut self, now: Instant) {
        (self.resume_time, self.tick_time) = (self.get_resume_time(now), now);
    }

    /// Returns since when the broker has been routing. A query can precede the first tick after a pause.
    pub(crate) fn get_resume_time(&self, now: Instant) -> Instant {
        match now - self.tick_time > MAX_TICK_GAP {
            true => now,
            false => self.resume_time,
        }
    }
}
