//! Work that must not run on an event loop.

/// Work on more timelines than this would delay the other tasks of the caller's thread.
pub const MAX_INLINE_TIMELINES: usize = 1000;
/// The approximate size of a timeline in a stored batch.
pub const ENCODED_TIMELINE_BYTES: usize = 32;

/// Runs `work` on about `timeline_count` timelines, on a blocking thread if they are many. That
/// costs two thread wake-ups, each of which waits for the scheduler when CPU is short.
pub async fn run_work<T: Send + 'static>(
    timeline_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if timeline_count <= MAX_INLINE_TIMELINES {
        return work();
    }
    run_blocking(work).await
}

/// Runs CPU or disk work off the caller's thread, which may be a node's only event loop.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

pub(crate) async fn join_task<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops the calling task next.
        Err(_) => std::future::pending().await,
    }
}
