//! The thread for a node's many concurrent requests to the store, such as uploads and comparisons.
//!
//! A runtime polls its tasks in turn. Beside hundreds of these, each step of a catalog commit would
//! wait for all of them, whereas the kernel runs a lightly loaded thread promptly.

use std::cell::Cell;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

thread_local! {
    static IS_TASK_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// It lasts as long as the process, because any caller may poll a shared request that it has started.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("store-tasks")
        .on_thread_start(|| IS_TASK_THREAD.set(true))
        .enable_all()
        .build()
        .expect("the process can start the thread store-tasks")
});

/// Returns the runtime for those requests. It has its own connections to the store.
pub fn get_store_task_runtime() -> &'static Handle {
    RUNTIME.handle()
}

pub(crate) fn is_task_thread() -> bool {
    IS_TASK_THREAD.get()
}
