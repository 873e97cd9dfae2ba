//! The catalog through the nodes.

mod calls;
mod link;
mod lookups;
mod pins;
mod relay;
mod store_route;
mod versions;
mod watch;

use std::sync::Arc;

use walbroker_catalog::Catalog;

pub use self::link::{ChainLink, receive_update};
pub(crate) use self::lookups::TimelineLookups;
pub use self::pins::{TimelinePin, TimelinePins};
pub use self::relay::connect_catalog_relay;
pub(crate) use self::versions::connect_version_source;
pub use self::watch::connect_with_pins;
pub(crate) use self::watch::{connect_through_store, connect_to_nodes};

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
