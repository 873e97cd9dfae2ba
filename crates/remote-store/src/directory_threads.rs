//! The threads on which a directory store accesses its file system.
//!
//! A timeout cannot cancel a system call. The caller's blocking pool also reads the node's own disk,
//! so a hung file system may take only a few of its threads. Further requests use a separate pool.

use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

const MAX_SHARED_THREAD_COUNT: usize = 32;
const MAX_THREAD_COUNT: usize = 256;

pub(crate) struct DirectoryThreads {
    /// For the threads of the caller's pool.
    shared_permits: Semaphore,
    /// Only its blocking pool is used. `None` during the drop.
    runtime: Option<Runtime>,
    /// Whether a request has timed out since a thread was last seen to be free.
    may_be_exhausted: AtomicBool,
}

impl DirectoryThreads {
    pub(crate) fn new() -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(MAX_THREAD_COUNT)
            .thread_name("store")
            .build()?;
        Ok(Self {
            shared_permits: Semaphore::new(MAX_SHARED_THREAD_COUNT),
            runtime: Some(runtime),
            may_be_exhausted: AtomicBool::default(),
        })
    }

    /// Polls `request` and selects the pool of its `spawn_blocking` calls. It may use no timer.
    pub(crate) async fn run_request<T>(&self, request: impl Future<Output = T>) -> T {
        if let Ok(permit) = self.shared_permits.try_acquire() {
            // An abandoned request may keep its thread, so it keeps its permit.
            permit.forget();
            let result = request.await;
            self.shared_permits.add_permits(1);
            return result;
        }
        let runtime = self.runtime.as_ref().expect("only drop takes the runtime");
        // The pool's queue would keep the body of each abandoned request until the hang ends.
        if self.may_be_exhausted.load(Relaxed) {
            _ = runtime.spawn_blocking(|| ()).await;
            self.may_be_exhausted.store(false, Relaxed);
        }
        let mut request = pin!(request);
        std::future::poll_fn(|context| {
            let _guard = runtime.enter();
            request.as_mut().poll(context)
        })
        .await
    }

    pub(crate) fn record_timeout(&self) {
        self.may_be_exhausted.store(true, Relaxed);
    }
}

impl Drop for DirectoryThreads {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use rustix::fs::{CWD, Mode, mkfifoat};

    use super::*;
    use crate::{RemoteStore, StoreSettings};

    #[test]
    fn hung_requests_leave_the_blocking_pool_of_the_caller_free() {
        let directory = tempfile::tempdir().unwrap();
        // Opening a FIFO blocks until it has a writer.
        let path = directory.path().join("object");
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let mut builder = Builder::new_current_thread();
        let runtime = (builder
            .enable_all()
            .max_blocking_threads(MAX_SHARED_THREAD_COUNT + 1)
            .build())
        .unwrap();
        let result = runtime.block_on(async {
            let store =
                RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
            for _ in 0..2 * MAX_SHARED_THREAD_COUNT {
                assert!(store.read_object("object").now_or_never().is_none());
            }
            tokio::time::timeout(Duration::from_secs(30), tokio::task::spawn_blocking(|| ())).await
        });
        drop(std::fs::File::options().read(true).write(true).open(path));
        runtime.shutdown_background();
        result.unwrap().unwrap();
    }
}
