//! How a consumer notices that it is behind its input. See `docs/overload.md`.

use std::time::Duration;

use walbroker_core::Instant;
use walbroker_core::protocol::BACKLOG_SIGNAL_INTERVAL;

/// A consumer that has not emptied its sockets for this long is behind.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(80);

/// A consumer that is this many times faster than its writers catches up without slowing them.
const CATCH_UP_FACTOR: u64 = 2;
/// The counts of a [`CatchUpMeter`] lose this fraction at each of the consumer's steps.
const DECAY_DIVISOR: u64 = 4;

/// Decides when a consumer is behind its input.
#[derive(Debug, Default)]
pub struct BacklogDetector {
    /// The start of the oldest read whose input is not handled, or which left input in a socket.
    read_time: Option<Instant>,
    has_unread_input: bool,
    next_signal_time: Instant,
}

impl BacklogDetector {
    /// Records that the consumer has read its sessions, starting at `time`.
    pub fn record_read(&mut self, time: Instant, has_unread_input: bool) {
        self.read_time.get_or_insert(time);
        self.has_unread_input = has_unread_input;
    }

    /// Records that the consumer has handled all that it read. Returns whether a signal is due.
    pub fn finish_batch(&mut self, now: Instant) -> bool {
        let is_behind = self
            .read_time
            .is_some_and(|time| now - time >= MAX_BACKLOG_DURATION);
        self.read_time.take_if(|_| !self.has_unread_input);
        let is_due = is_behind && now >= self.next_signal_time;
        if is_due {
            self.next_signal_time = now + BACKLOG_SIGNAL_INTERVAL;
        }
        is_due
    }
}

/// Tells a consumer that works through old log from one that its writers outpace. Slowing the writers
/// helps only the latter.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CatchUpMeter {
    /// The recent bytes that were delivered, or that a new subscription found waiting.
    pub(crate) consumed_bytes: u64,
    /// The recent bytes that were committed while their timeline had a source.
    pub(crate) committed_bytes: u64,
}

impl CatchUpMeter {
    pub(crate) fn decay_counts(&mut self) {
        self.consumed_bytes -= self.consumed_bytes.div_ceil(DECAY_DIVISOR);
        self.committed_bytes -= self.committed_bytes.div_ceil(DECAY_DIVISOR);
    }

    pub(crate) fn is_catching_up(&self) -> bool {
        self.consumed_bytes / CATCH_UP_FACTOR > self.committed_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consumer_signals_only_while_its_sockets_stay_unread() {
        let mut detector = BacklogDetector::default();
        let mut count_signals = |steps: std::ops::Range<u32>, has_unread_input| {
            let times = steps.map(|step| Instant::ZERO + Duration::from_millis(10) * step);
            let run_batch = |&time: &Instant| {
                detector.record_read(time, has_unread_input);
                detector.finish_batch(time + Duration::from_millis(10))
            };
            times.filter(run_batch).count()
        };
        assert_eq!(count_signals(0..100, false), 0);
        assert_eq!(count_signals(100..200, true), 19);
        assert_eq!(count_signals(200..300, false), 0);
    }
}
