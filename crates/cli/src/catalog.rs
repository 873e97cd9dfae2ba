//! The catalog, for commands that need no session with a log node.

use walbroker_client::{Client, ClientSettings};
use walbroker_remote_store::CatalogClient;

/// Opens the catalog with every timeline that the caller may see.
pub(crate) async fn open_catalog(settings: &ClientSettings) -> anyhow::Result<CatalogClient> {
    let client = Client::connect(settings).await?;
    let catalog = client.get_catalog_client().clone();
    // A load from the store is not compared with the version of the nodes.
    if catalog.find_store().is_some() {
        catalog.refresh_catalog().await?;
    }
    Ok(catalog)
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
