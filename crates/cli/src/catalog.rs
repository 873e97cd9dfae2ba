//! The catalog, for commands that need no session with a log node.

use std::sync::Arc;

use walbroker_catalog::Catalog;
use walbroker_client::{Client, ClientSettings};
use walbroker_remote_store::CatalogClient;

/// Opens the catalog with every timeline that the caller may see.
pub(crate) async fn open_catalog(settings: &ClientSettings) -> anyhow::Result<CatalogClient> {
    let client = Client::connect(settings).await?;
    let catalog = client.get_catalog_client().clone();
    // A load from the store is not compared with the version of the nodes.
    catalog.compare_with_nodes().await?;
    Ok(catalog)
}

/// Like [`open_catalog`], for a command that only prints it. It warns of one that may be wrong.
pub(crate) async fn read_catalog(settings: &ClientSettings) -> anyhow::Result<Arc<Catalog>> {
    let (client, cause) = Client::connect_for_listing(settings).await?;
    let catalog = client.get_catalog_client();
    if let Some(cause) = cause {
        eprintln!("warning: the listing rests only on the object store of one node: {cause}");
    } else if !catalog.compare_with_nodes().await? {
        eprintln!("warning: the listing rests only on the object store, because no node answers");
    } else if !catalog.is_listing_confirmed() {
        eprintln!(
            "warning: the listing may be outdated, because its node cannot read the object store"
        );
    }
    Ok(catalog.get_catalog())
}

/// Opens the catalog for changes. Through the nodes, it holds no timeline.
pub(crate) async fn open_catalog_as_administrator(
    settings: &ClientSettings,
) -> anyhow::Result<CatalogClient> {
    walbroker_proto::Transport::new(&settings.transport)?.require_administrator()?;
    Ok(Client::connect_without_listing(settings)
        .await?
        .get_catalog_client()
        .clone())
}
