//! The threads that compress and hash uploads, which yield the processor to event loops.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

use crate::blocking::join_task;

/// Only its blocking pool is used. A thread cannot raise its priority again, so the caller's pool,
/// which also serves reads and the catalog, cannot be shared.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("upload");
    // Elsewhere, the nice value applies to the whole process.
    #[cfg(target_os = "linux")]
    builder.on_thread_start(|| {
        _ = rustix::process::nice(walbroker_core::flow::BACKGROUND_NICE_INCREMENT)
    });
    (builder.build()).expect("a runtime without drivers needs no resource")
});

/// Runs `work` at a lower priority. It must take no lock that other threads need.
pub(crate) async fn run_background<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    join_task(RUNTIME.spawn_blocking(work)).await
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use walbroker_core::flow::BACKGROUND_NICE_INCREMENT;

    use super::*;

    const MAX_NICE_VALUE: i32 = 19;

    #[tokio::test]
    async fn only_the_background_thread_has_a_lower_priority() {
        let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
        let initial_value = get_nice_value();
        let expected = (initial_value + BACKGROUND_NICE_INCREMENT).min(MAX_NICE_VALUE);
        for _ in 0..3 {
            assert_eq!(run_background(get_nice_value).await, expected);
        }
        assert_eq!(get_nice_value(), initial_value);
    }
}
