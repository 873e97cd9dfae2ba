//! The catalog through the nodes.

mod calls;
mod link;
mod lookups;
mod relay;
mod watch;

use std::sync::Arc;

use walbroker_core::catalog::Catalog;

pub use self::link::{ChainLink, receive_update};
pub(crate) use self::lookups::TimelineLookups;
pub use self::relay::{connect_catalog_relay, identify_store};
pub(crate) use self::watch::connect_to_nodes;

/// Work on more timelines than this would delay the other tasks of the caller's thread.
pub const MAX_INLINE_TIMELINES: usize = 1000;
/// The approximate size of a timeline in a stored batch.
const ENCODED_TIMELINE_BYTES: usize = 32;

/// Runs `work` on about `timeline_count` timelines, on a blocking thread if they are many.
pub async fn run_work<T: Send + 'static>(
    timeline_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if timeline_count <= MAX_INLINE_TIMELINES {
        return work();
    }
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}

/// Waits for a catalog that satisfies `condition`. Never completes once `catalog` is final, so a
/// client with a fixed catalog keeps its sessions and requests.
pub(crate) async fn wait_for_catalog(
    catalog: &mut tokio::sync::watch::Receiver<Arc<Catalog>>,
    condition: impl Fn(&Catalog) -> bool,
) {
    if catalog
        .wait_for(|catalog| condition(catalog))
        .await
        .is_err()
    {
        std::future::pending().await
    }
}
