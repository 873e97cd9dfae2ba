//! Keeps a process from changing a store that seems to be a copy or a restored backup.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::StoreError;

/// The state that a store handle shares with the task that checks the store.
#[derive(Debug, Default)]
pub struct Suspension {
    cause: Mutex<Option<String>>,
    is_check_requested: AtomicBool,
}

impl Suspension {
    /// While there is a `cause`, conditional creates, probes and deletions fail with it.
    pub fn set_cause(&self, cause: Option<String>) {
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

    pub(crate) fn request_check(&self) {
        self.is_check_requested.store(true, Relaxed);
    }

    pub(crate) fn require_inactive(&self) -> Result<(), StoreError> {
        let cause = self.cause.lock().clone();
        cause.map_or(Ok(()), |cause| Err(StoreError::WritesSuspended(cause)))
    }
}
