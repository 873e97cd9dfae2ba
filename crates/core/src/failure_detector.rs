//! How long other nodes have been silent, not counting this process's own pauses.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{Instant, NodeId};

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

/// The last response of each node, on a [`RunningClock`].
#[derive(Clone, Debug)]
pub struct FailureDetector {
    clock: RunningClock,
    response_times: FxHashMap<NodeId, Instant>,
}

impl FailureDetector {
    /// Creates a detector whose owner ticks more often than `max_tick_gap`.
    pub fn new(now: Instant, max_tick_gap: Duration) -> Self {
        Self {
            clock: RunningClock::new(now, max_tick_gap),
            response_times: FxHashMap::default(),
        }
    }

    /// See [`RunningClock::handle_tick`].
    pub fn handle_tick(&mut self, now: Instant) -> bool {
        self.clock.handle_tick(now)
    }

    /// Counts the silence of `node` from `now`, unless it is tracked already.
    pub fn track_node(&mut self, now: Instant, node: NodeId) {
        (self.response_times.entry(node)).or_insert(self.clock.get_time(now));
    }

    /// Ends the silence of `node`.
    pub fn record_response(&mut self, now: Instant, node: NodeId) {
        self.response_times.insert(node, self.clock.get_time(now));
    }

    /// Returns the time of the last response of `node`, moved later by the pauses since.
    pub fn get_response_time(&self, now: Instant, node: NodeId) -> Instant {
        Instant::ZERO + (now - (Instant::ZERO + self.get_silence(now, node)))
    }

    /// A node that is not tracked has been silent since the detector was created.
    pub fn get_silence(&self, now: Instant, node: NodeId) -> Duration {
        self.clock.get_time(now) - self.response_times.get(&node).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_pause_counts_only_up_to_the_tick_gap() {
        let get_time = |millis| Instant::ZERO + Duration::from_millis(millis);
        let mut detector = FailureDetector::new(get_time(1000), Duration::from_millis(100));
        detector.record_response(get_time(1020), NodeId(1));
        assert!(!detector.handle_tick(get_time(1050)));
        // The first input after the pause precedes the tick that notices it.
        assert_eq!(
            detector.get_silence(get_time(9000), NodeId(1)).as_millis(),
            130
        );
        detector.record_response(get_time(9000), NodeId(2));
        assert!(detector.handle_tick(get_time(9000)));
        detector.track_node(get_time(9010), NodeId(1));
        assert_eq!(
            detector.get_silence(get_time(9040), NodeId(1)).as_millis(),
            170
        );
        assert_eq!(
            detector.get_silence(get_time(9040), NodeId(2)).as_millis(),
            40
        );
    }
}
