//! The threads that apply large batches beside the event loop.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use walbroker_page_core::{ReplayJob, run_jobs_in_order};

/// A chunk takes about as long to apply as this many of its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 1 << 10;

/// A batch of this size takes about 0.4 ms, and the threads' wake-ups a tenth of that. Batches grow only
/// while the event loop is nearly saturated, so a server with less load pays nothing for the threads.
const MIN_PARALLEL_BYTES: usize = 768 << 10;

/// With these, receiving takes longer than applying.
const MAX_THREAD_COUNT: usize = 3;

/// What a batch of [`MIN_PARALLEL_BYTES`] takes on one thread.
const MIN_PARALLEL_DURATION: Duration = Duration::from_micros(400);

/// Earlier gains offset at most this much waiting.
const MAX_GAIN: Duration = Duration::from_millis(10);

/// The threads rest for this multiple of the time that they have cost, up to [`MAX_SUSPENSION`].
const SUSPENSION_FACTOR: u32 = 50;
const MAX_SUSPENSION: Duration = Duration::from_secs(1);

/// Whether the threads save the event loop more time than it waits for them. It waits even for one that has
/// taken no job, and so for a free processor.
struct ThreadGain {
    gain: Duration,
    resume_time: Instant,
}

impl ThreadGain {
    /// Records that the threads have applied `byte_count`, and ended `wait_duration` after the event loop.
    fn record_batch(&mut self, now: Instant, byte_count: usize, wait_duration: Duration) {
        let gain = self.gain
            + MIN_PARALLEL_DURATION.mul_f64(byte_count as f64 / MIN_PARALLEL_BYTES as f64);
        self.gain = gain.saturating_sub(wait_duration).min(MAX_GAIN);
        self.resume_time =
            now + (wait_duration.saturating_sub(gain) * SUSPENSION_FACTOR).min(MAX_SUSPENSION);
    }
}

fn estimate_bytes(job: &ReplayJob<'_>) -> usize {
    let chunks = job.get_chunks().iter();
    chunks
        .map(|chunk| CHUNK_OVERHEAD_BYTES + chunk.data.len())
        .sum()
}

pub(super) struct ReplayThreads {
    pool: ThreadPool,
    gain: ThreadGain,
}

impl ReplayThreads {
    pub(super) fn start() -> anyhow::Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let builder = ThreadPoolBuilder::new()
            .num_threads((core_count / 2).clamp(1, MAX_THREAD_COUNT))
            .thread_name(|_| "page-replay".to_owned());
        Ok(Self {
            pool: builder.build()?,
            gain: ThreadGain {
                gain: Duration::ZERO,
                resume_time: Instant::now(),
            },
        })
    }

    /// Runs `jobs`. If the threads take part, the caller's thread first runs `receive_input`, and then the
    /// jobs that are left.
    pub(super) fn run_jobs(&mut self, jobs: &mut [ReplayJob<'_>], receive_input: impl FnOnce()) {
        let total_bytes: usize = jobs.iter().map(estimate_bytes).sum();
        if total_bytes < MIN_PARALLEL_BYTES || Instant::now() < self.gain.resume_time {
            return run_jobs_in_order(jobs);
        }
        let job_count = jobs
            .iter()
            .filter(|job| !job.get_chunks().is_empty())
            .count();
        let thread_count = self.pool.current_num_threads().min(job_count);
        let queue = Mutex::new(jobs.iter_mut());
        let iter_jobs = || std::iter::from_fn(|| queue.lock().next());
        let mut own_bytes = 0;
        let end_time = self.pool.in_place_scope(|scope| {
            for _ in 0..thread_count {
                scope.spawn(|_| iter_jobs().for_each(ReplayJob::apply_records));
            }
            receive_input();
            for job in iter_jobs() {
                own_bytes += estimate_bytes(job);
                job.apply_records();
            }
            Instant::now()
        });
        let now = Instant::now();
        self.gain
            .record_batch(now, total_bytes - own_bytes, now - end_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_rest_only_after_they_have_cost_more_than_they_saved() {
        let now = Instant::now();
        let mut gain = ThreadGain {
            gain: Duration::ZERO,
            resume_time: now,
        };
        for (batch_count, wait_millis, expected_millis) in [
            (10, 1, 0),
            (0, 3, 0),
            (0, 2, 100),
            (1000, 0, 0),
            (0, 11, 50),
            (0, 500, 1000),
        ] {
            gain.record_batch(
                now,
                batch_count * MIN_PARALLEL_BYTES,
                Duration::from_millis(wait_millis),
            );
            assert_eq!((gain.resume_time - now).as_millis(), expected_millis);
        }
    }
}
