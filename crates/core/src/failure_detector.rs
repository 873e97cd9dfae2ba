//! The clock of failure detection, which does not count this process's own pauses.

use std::time::Duration;

use crate::Instant;

/// The time for which a process has been running. While it is paused or starved it cannot receive
/// anything, so that time must not count toward another node's timeout.
#[derive(Clone, Copy, Debug)]
pub struct RunningClock {
    /// The rest of a longer interval between two ticks is a pause.
    max_tick_gap: Duration,
    last_tick_time: Instant,
    running_time: Instant,
}

impl RunningClock {
    /// Creates a clock that reads zero at `now`.
    pub fn new(now: Instant, max_tick_gap: Duration) -> Self {
        Self {
            max_tick_gap,
            last_tick_time: now,
            running_time: Instant::ZERO,
        }
    }

    /// Converts `now` to the running time.
    pub fn get_time(&self, now: Instant) -> Instant {
        self.running_time + (now - self.last_tick_time).min(self.max_tick_gap)
    }

    /// Notes that the process has handled its input. Returns whether it was paused since the last tick.
    pub fn handle_tick(&mut self, now: Instant) -> bool {
        let was_paused = now - self.last_tick_time > self.max_tick_gap;
        (self.running_time, self.last_tick_time) = (self.get_time(now), now);
        was_paused
    }
}
