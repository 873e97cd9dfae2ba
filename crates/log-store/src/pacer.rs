//! Limits background work to the slack of the disk, which the duration of frames shows.
//! See `journal/compaction-slack.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use walbroker_core::flow::SlackLimiter;

/// The share of its time that a thread works without slack or urgency.
const MIN_WORK_SHARE: f64 = 0.02;
/// The same with slack. The frames do not show what the work costs the disk's other users.
const MAX_WORK_SHARE: f64 = 0.25;
/// Longer work was probably kept waiting, and its whole duration would pause the thread for too long.
const MAX_WORK_SECONDS: f64 = 0.02;
/// A thread that sleeps notices a higher urgency within this time.
const MAX_SLEEP_DURATION: Duration = Duration::from_millis(5);

/// A background thread. Each has its own urgency, and so its own limiter.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Worker {
    Checkpoint,
    Merge,
    FileCreation,
}

pub(crate) struct Pacer {
    origin: Instant,
    limiters: Mutex<[SlackLimiter; 3]>,
}

impl Pacer {
    pub(crate) fn new() -> Self {
        Self {
            origin: Instant::now(),
            limiters: Mutex::default(),
        }
    }

    fn get_time(&self) -> walbroker_core::Instant {
        walbroker_core::Instant::ZERO + self.origin.elapsed()
    }

    /// Records a frame whose write began at `start_time`. While a checkpoint is behind, commits are
    /// about to wait for it, so merges have no slack.
    pub(crate) fn record_frame(&self, start_time: Instant, is_checkpoint_behind: bool) {
        let (now, delay) = (self.get_time(), start_time.elapsed());
        let mut limiters = self.limiters.lock();
        for limiter in &mut *limiters {
            limiter.record_delay(now, delay);
        }
        if is_checkpoint_behind {
            limiters[Worker::Merge as usize].record_overload(now);
        }
    }

    /// Sleeps after work that began at `start_time`. `get_urgency` returns the share of the time, from 0 to 1,
    /// that `worker` needs to finish in time.
    pub(crate) fn yield_disk(
        &self,
        worker: Worker,
        start_time: Instant,
        get_urgency: impl Fn() -> f32,
    ) {
        let (end_time, work_seconds) = (Instant::now(), start_time.elapsed().as_secs_f64());
        let mut cost = work_seconds;
        loop {
            let (urgency, now) = (f64::from(get_urgency()), self.get_time());
            // Work that ignores the pause shows no slack, and so leaves the rate as it is.
            let is_due = urgency >= 1.0;
            let min_share = MIN_WORK_SHARE.max(if is_due { 0.0 } else { urgency });
            let pause = self.limiters.lock()[worker as usize].charge_work(now, cost, min_share);
            if is_due {
                return;
            }
            let sleep_factor = MAX_WORK_SHARE.max(urgency).recip() - 1.0;
            let min_pause =
                Duration::from_secs_f64(work_seconds.min(MAX_WORK_SECONDS) * sleep_factor);
            let pause = pause.max(min_pause.saturating_sub(end_time.elapsed()));
            std::thread::sleep(pause.min(MAX_SLEEP_DURATION));
            if pause <= MAX_SLEEP_DURATION {
                return;
            }
            cost = 0.0;
        }
    }
}
