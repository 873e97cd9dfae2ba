//! Limits on what one tenant may have in a queue that all tenants share.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use walbroker_core::flow::MemoryOwner;

/// The same number of permits for each tenant. It has an entry for each one that has used it.
pub(crate) struct TenantPermits {
    semaphores: Mutex<FxHashMap<MemoryOwner, Arc<Semaphore>>>,
    permit_count: usize,
}

impl TenantPermits {
    pub(crate) fn new(permit_count: usize) -> Self {
        Self {
            semaphores: Mutex::default(),
            permit_count,
        }
    }

    /// Waits, in order of arrival, for `count` of the permits of `owner`.
    pub(crate) async fn acquire_permits(
        &self,
        owner: MemoryOwner,
        count: usize,
    ) -> OwnedSemaphorePermit {
        let create_semaphore = || Arc::new(Semaphore::new(self.permit_count));
        let semaphore = self
            .semaphores
            .lock()
            .entry(owner)
            .or_insert_with(create_semaphore)
            .clone();
        let permits = semaphore.acquire_many_owned(count as u32).await;
        permits.expect("the semaphore is never closed")
    }
}
