//! The threads that apply large batches beside the event loop.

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

pub(super) struct ReplayThreads(ThreadPool);

impl ReplayThreads {
    pub(super) fn start() -> anyhow::Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let builder = ThreadPoolBuilder::new()
            .num_threads((core_count / 2).clamp(1, MAX_THREAD_COUNT))
            .thread_name(|_| "page-replay".to_owned());
        Ok(Self(builder.build()?))
    }

    /// Runs `jobs`. If the threads take part, the caller's thread first runs `receive_input`, and then the
    /// jobs that are left.
    pub(super) fn run_jobs(&self, jobs: &mut [ReplayJob<'_>], receive_input: impl FnOnce()) {
        let chunks = jobs.iter().flat_map(ReplayJob::get_chunks);
        let sizes = chunks.map(|chunk| CHUNK_OVERHEAD_BYTES + chunk.data.len());
        if sizes.sum::<usize>() < MIN_PARALLEL_BYTES {
            return run_jobs_in_order(jobs);
        }
        let job_count = jobs
            .iter()
            .filter(|job| !job.get_chunks().is_empty())
            .count();
        let thread_count = self.0.current_num_threads().min(job_count);
        let queue = Mutex::new(jobs.iter_mut());
        let drain_queue =
            || std::iter::from_fn(|| queue.lock().next()).for_each(ReplayJob::apply_records);
        self.0.in_place_scope(|scope| {
            (0..thread_count).for_each(|_| scope.spawn(|_| drain_queue()));
            receive_input();
            drain_queue();
        });
    }
}
