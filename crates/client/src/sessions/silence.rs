//! Detects a session that is open but delivers nothing.

use std::pin::Pin;
use std::time::Duration;

use tokio::time::{Instant, Sleep};

pub(super) struct SilenceTimer {
    timeout: Duration,
    /// Shared by a pool, so that the timers of its healthy sessions cause one wake-up together.
    grid_origin: Instant,
    /// Reused, because postponing a registered timer is one atomic operation.
    timer: Pin<Box<Sleep>>,
}

impl SilenceTimer {
    pub(super) fn new(timeout: Duration, grid_origin: Instant) -> Self {
        Self {
            timeout,
            grid_origin,
            timer: Box::pin(tokio::time::sleep(timeout)),
        }
    }

    /// Waits for the timeout in two stages. If this process was itself paused during the first, the
    /// second leaves a quarter of the timeout to read what has arrived meanwhile.
    pub(super) async fn wait_for_timeout(&mut self) {
        let (deadline, quarter) = (Instant::now() + self.timeout, self.timeout / 4);
        let first_deadline = deadline - quarter;
        let grid_nanos = (quarter / 2).as_nanos().max(1);
        let excess_nanos = (first_deadline - self.grid_origin).as_nanos() % grid_nanos;
        self.sleep_until(first_deadline - Duration::from_nanos_u128(excess_nanos))
            .await;
        self.sleep_until(deadline.max(Instant::now() + quarter))
            .await;
    }

    async fn sleep_until(&mut self, deadline: Instant) {
        self.timer.as_mut().reset(deadline);
        self.timer.as_mut().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn local_pause_extends_the_timeout() {
        let (timeout, start_time) = (Duration::from_millis(400), Instant::now());
        let mut timer = SilenceTimer::new(timeout, start_time);
        timer.wait_for_timeout().await;
        assert_eq!(start_time.elapsed(), timeout);

        let pause = Duration::from_secs(5);
        tokio::join!(timer.wait_for_timeout(), tokio::time::advance(pause));
        assert_eq!(start_time.elapsed(), timeout + pause + timeout / 4);
    }
}
