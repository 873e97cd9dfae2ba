//! The catalog, for commands that need no session with a log node.

use std::sync::Arc;

use anyhow::anyhow;
use walbroker_catalog::{Catalog, Listing};
use walbroker_client::{Client, ClientSettings};
use walbroker_remote_store::{CatalogClient, StoreError};

/// Opens the catalog for a change of the fleet, which looks up the timelines that it needs.
pub(crate) async fn open_catalog(settings: &ClientSettings) -> anyhow::Result<CatalogClient> {
    let client = Client::connect_with_listing(settings, Listing::Summary).await?;
    let catalog = client.get_catalog_client().clone();
    // A load from the store is not compared with the version of the nodes.
    catalog.compare_with_nodes().await?;
    Ok(catalog)
}

#[derive(clap::Args)]
pub(crate) struct ListingArguments {
    /// Accept a listing that may be outdated, as during an outage of the object store
    #[arg(long)]
    allow_stale: bool,
    #[command(flatten)]
    client: ClientSettings,
}

impl ListingArguments {
    /// Does [`read_listing`], unless the arguments permit an outdated listing.
    pub(crate) async fn read_listing(&self, listing: Listing) -> anyhow::Result<CatalogClient> {
        if self.allow_stale {
            return read_stale_listing(&self.client, listing).await;
        }
        read_listing(&self.client, listing)
            .await
            .map_err(|error| match error.downcast_ref() {
                Some(StoreError::CatalogUnavailable(_)) => {
                    anyhow!("{error}. To accept a listing that may be outdated, pass --allow-stale")
                }
                _ => error,
            })
    }
}

/// Does [`read_listing`] for every timeline.
pub(crate) async fn read_catalog(settings: &ClientSettings) -> anyhow::Result<Arc<Catalog>> {
    Ok(read_listing(settings, Listing::All).await?.get_catalog())
}

/// Returns a client whose catalog has `listing`, with every change that was committed before the call.
/// With `settings.offline`, the store alone may decide that.
pub(crate) async fn read_listing(
    settings: &ClientSettings,
    listing: Listing,
) -> anyhow::Result<CatalogClient> {
    if settings.offline {
        return read_stale_listing(settings, listing).await;
    }
    let client = Client::connect_without_listing(settings).await?;
    let catalog = client.get_catalog_client();
    // The store of a new cluster has answered, and there is no node to ask.
    if catalog.get_catalog().iter_nodes().next().is_some() {
        catalog.look_up_listing(listing).await?;
    }
    Ok(catalog.clone())
}

/// Warns of a catalog that may be outdated.
async fn read_stale_listing(
    settings: &ClientSettings,
    listing: Listing,
) -> anyhow::Result<CatalogClient> {
    let (client, cause) = Client::connect_for_listing(settings, listing).await?;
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
    Ok(catalog.clone())
}

/// Opens the catalog for changes. Through the nodes, it holds no timeline.
pub(crate) async fn open_catalog_as_administrator(
    settings: &ClientSettings,
) -> anyhow::Result<CatalogClient> {
    let client = connect_as_administrator(settings).await?;
    Ok(client.get_catalog_client().clone())
}

pub(crate) async fn connect_as_administrator(settings: &ClientSettings) -> anyhow::Result<Client> {
    walbroker_proto::Transport::new(&settings.transport)?.require_administrator()?;
    Ok(Client::connect_without_listing(settings).await?)
}
