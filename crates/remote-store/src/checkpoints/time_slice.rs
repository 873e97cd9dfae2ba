//! Lets long loops share a runtime with reads and probes.

/// About a millisecond. Each yield wakes another thread of the runtime, which costs as much as dozens of steps.
const STEPS_PER_SLICE: u32 = 512;

/// The steps that a loop has taken since it last yielded.
#[derive(Debug, Default)]
pub struct TimeSlice {
    step_count: u32,
}

impl TimeSlice {
    /// Counts the work on one page, and yields if the slice is used up.
    pub async fn yield_if_due(&mut self) {
        self.step_count = (self.step_count + 1) % STEPS_PER_SLICE;
        if self.step_count == 0 {
            tokio::task::yield_now().await;
        }
    }
}
