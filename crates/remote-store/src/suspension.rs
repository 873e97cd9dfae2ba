//! Keeps a process from changing a store that seems to be a copy or a restored backup.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::StoreError;

/// The state that a store handle shares with the task that checks the store.
#[derive(Debug, Default)]
pub struct Suspension {
    cause: Mutex<Option<String>>,
    is_check_requested: AtomicBool,
    check_passed: Notify,
}

impl Suspension {
    /// While there is a `cause`, creates, probes, deletions and reads of the log fail with it.
    /// `None` states that a check has just passed.
    pub fn set_cause(&self, cause: Option<String>) {
        if cause.is_none() {
            self.check_passed.notify_waiters();
        }
        *self.cause.lock() = cause;
    }

    /// Returns whether a cause is set.
    pub fn is_active(&self) -> bool {
        self.cause.lock().is_some()
    }

    /// Returns whether a request has missed an expected object since the last call.
    pub fn take_check_request(&self) -> bool {
        self.is_check_requested.swap(false, Relaxed)
    }

    /// Asks for an early check of the store.
    pub fn request_check(&self) {
        self.is_check_requested.store(true, Relaxed);
    }

    /// Requests a check of the store, and waits until one passes.
    pub(crate) async fn wait_for_passed_check(&self) {
        let check_passed = self.check_passed.notified();
        self.request_check();
        check_passed.await;
    }

    pub(crate) fn require_inactive(&self) -> Result<(), StoreError> {
        let cause = self.cause.lock().clone();
        cause.map_or(Ok(()), |cause| Err(StoreError::WritesSuspended(cause)))
    }
}
