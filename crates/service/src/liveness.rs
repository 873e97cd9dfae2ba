//! Whether the process's event loop runs.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// When the event loop last ticked. Other threads read it, so a blocked loop cannot hide.
#[derive(Clone, Debug, Default)]
pub struct Liveness(Arc<Mutex<Option<Instant>>>);

impl Liveness {
    /// The event loop calls it at least once a second.
    pub fn record_tick(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// Declares that no tick is due, as while a node starts.
    pub fn record_exit(&self) {
        *self.0.lock() = None;
    }

    /// Returns the time since the last tick, or zero if no event loop runs.
    pub fn get_stall_duration(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |time| time.elapsed())
    }
}
