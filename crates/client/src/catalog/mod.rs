//! The catalog through the nodes.

mod calls;
mod lookups;
mod pins;
mod route;
#[cfg(feature = "store")]
mod store_route;
mod versions;
mod watch;

use std::sync::Arc;

use walbroker_catalog::Catalog;

pub use self::calls::{NodeCaller, Target, decode_node_batch};
pub(crate) use self::lookups::TimelineLookups;
pub use self::pins::{TimelinePin, TimelinePins};
#[cfg(feature = "store")]
pub(crate) use self::store_route::{connect_through_store, open_offline_catalog};
pub(crate) use self::watch::connect_to_nodes;
pub use self::watch::connect_with_pins;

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
