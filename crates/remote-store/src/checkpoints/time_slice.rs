//! Lets long loops share a runtime with reads and probes.

use std::time::{Duration, Instant};

/// Each yield wakes another thread of the runtime, which costs as much as dozens of pages.
const SLICE_DURATION: Duration = Duration::from_millis(2);

const STEPS_PER_CLOCK_READ: u32 = 32;

/// The time for which a loop has run since it last yielded.
#[derive(Debug, Default)]
pub struct TimeSlice {
    step_count: u32,
    start_time: Option<Instant>,
}

impl TimeSlice {
    /// Counts a step of a few microseconds, and yields if the slice is used up.
    pub async fn yield_if_due(&mut self) {
        self.step_count = (self.step_count + 1) % STEPS_PER_CLOCK_READ;
        if self.step_count == 0
            && self.start_time.get_or_insert_with(Instant::now).elapsed() >= SLICE_DURATION
        {
            self.start_time = None;
            tokio::task::yield_now().await;
        }
    }
}
