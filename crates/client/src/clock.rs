//! The monotonic clock that drivers pass to the state machines of `walbroker_core`.

use std::pin::Pin;
use std::time::Duration;

use tokio::time::Sleep;
use walbroker_core::Instant;

/// Returns the time `timeout` from now, but at most 49 days: the limit of a page request's timeout
/// field. An unlimited `timeout` would overflow the clock.
pub(crate) fn compute_deadline(timeout: Duration) -> tokio::time::Instant {
    tokio::time::Instant::now() + timeout.min(Duration::from_millis(u32::MAX.into()))
}

/// Returns `timer`, set to `deadline`. The first call creates it on the current runtime. Reusing
/// it avoids the system call that registering a timer can cost.
pub fn reset_timer(
    timer: &mut Option<Pin<Box<Sleep>>>,
    deadline: tokio::time::Instant,
) -> Pin<&mut Sleep> {
    let timer = timer.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(deadline)));
    if timer.deadline() != deadline {
        timer.as_mut().reset(deadline);
    }
    timer.as_mut()
}

/// Converts between the runtime's clock and [`Instant`].
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: tokio::time::Instant,
}

impl Clock {
    /// Creates a clock that reads [`Instant::ZERO`] now.
    pub fn start() -> Self {
        Self {
            origin: tokio::time::Instant::now(),
        }
    }

    /// Returns the current time.
    pub fn now(&self) -> Instant {
        Instant::ZERO + self.origin.elapsed()
    }

    /// Converts `instant` for [`tokio::time::sleep_until`].
    pub fn to_deadline(&self, instant: Instant) -> tokio::time::Instant {
        self.origin + (instant - Instant::ZERO)
    }
}
