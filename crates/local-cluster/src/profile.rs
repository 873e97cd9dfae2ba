//! The files that tie a local cluster's directory to its nodes and its store.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use walbroker_core::ClusterId;
use walbroker_proto::Identity;
use walbroker_remote_store::{CatalogScope, RemoteStore, StoreSettings};
use walbroker_service::{ORIGIN_FILE_NAME, Profile, ProfileOrigin};

use super::LocalCluster;

impl LocalCluster {
    /// The origin comes last, so that after a crash it never vouches for the profile of another directory.
    pub(super) fn write_profile(&self, cluster: ClusterId) -> anyhow::Result<()> {
        let store = self.get_store_settings();
        let mut profile = Profile {
            // With the store, --offline works while the nodes are stopped.
            nodes: Vec::new(),
            store: store.store,
            store_endpoint: store.store_endpoint,
            broker: self.get_broker_addresses(),
            gateway: self.get_gateway_addresses(),
            tls_directory: self
                .create_transport_settings(Identity::Admin)?
                .tls_directory,
        };
        if self.permits_rollback() {
            profile.gateway.clear();
        }
        fs::write(self.get_profile_path(), toml::to_string(&profile)?)?;
        let directory = self.settings.directory.clone();
        let path = directory.join(ORIGIN_FILE_NAME);
        let origin = ProfileOrigin { directory, cluster };
        Ok(fs::write(path, toml::to_string(&origin)?)?)
    }
}

/// Fails unless `store adopt` has made `store` the store of the cluster in `directory`, instead of `previous`.
pub async fn require_replaced_store(
    directory: &Path,
    previous: &StoreSettings,
    store: &StoreSettings,
) -> anyhow::Result<()> {
    let store = RemoteStore::open_existing(store)?;
    let cluster = store
        .load_catalog(CatalogScope::Fleet)
        .await?
        .get_cluster_id();
    store.check_identity().await?;
    let previous = RemoteStore::open_existing(previous);
    if let Ok(previous) = &previous {
        let location = previous.get_location();
        let is_in_use = previous.check_identity().await.is_ok()
            && previous.load_catalog(CatalogScope::Fleet).await.is_ok();
        ensure!(
            !is_in_use,
            "`walbroker store adopt --from` has not retired {location}"
        );
    }
    let expected = match fs::read_to_string(directory.join(ORIGIN_FILE_NAME)) {
        Ok(text) => toml::from_str::<ProfileOrigin>(&text)?.cluster,
        // The directory was last used by release 0.5.0.
        Err(_) => (previous?.load_catalog(CatalogScope::Fleet).await)
            .context("the previous store does not name its cluster")?
            .get_cluster_id(),
    };
    ensure!(
        cluster == expected,
        "it belongs to cluster {cluster}, expected {expected}"
    );
    Ok(())
}
