//! Opening the disk and the catalog, and taking a generation if the disk may be old.

use std::sync::Arc;

use anyhow::Context;
use tokio::task::spawn_blocking;
use walbroker_client::Clock;
use walbroker_core::admission::DiskState;
use walbroker_core::catalog::CatalogScope;
use walbroker_core::log_node::{DiskVerification, LogNode, NodeIdentity, Startup};
use walbroker_log_store::{
    LogStore, LogStoreSettings, OsFileSystem, Verification, invalidate_marker, read_identity,
};
use walbroker_remote_store::{CatalogClient, RemoteStore, retry_transient};
use walbroker_service::NodeServer;

use crate::LogNodeSettings;
use crate::disk::{Disk, measure_usage};
use crate::registration_file::RegistrationFile;

pub(crate) struct RecoveredNode {
    pub(crate) node: LogNode,
    pub(crate) identity: NodeIdentity,
    pub(crate) clock: Clock,
    pub(crate) disk: Disk,
    pub(crate) catalog: CatalogClient,
}

/// Restores the node. A verified restart sends no request to the object store.
pub(crate) async fn recover_node(
    settings: &LogNodeSettings,
    server: &NodeServer,
    catalog: CatalogClient,
) -> anyhow::Result<RecoveredNode> {
    let (id, data_directory) = (settings.fleet.id, &settings.data_directory);
    let (cluster, budget_bytes) = (
        catalog.get_catalog().get_cluster_id(),
        settings.get_disk_budget_bytes(),
    );
    let store_settings = LogStoreSettings {
        data_directory: data_directory.clone(),
        runtime_directory: settings.runtime_directory.clone(),
        cluster,
        node: id,
        disk_budget_bytes: budget_bytes,
        file_system: Arc::new(OsFileSystem),
    };
    let open_store = async || {
        let store_settings = store_settings.clone();
        anyhow::Ok(spawn_blocking(|| LogStore::open(store_settings)).await??)
    };
    let (mut store, mut recovery) = open_store().await?;
    let file = RegistrationFile::new(data_directory, id);
    let disk = DiskState {
        generation: store.get_incarnation().generation,
        is_verified: recovery.verification == Verification::Verified,
        history: file.load_history()?,
    };
    let new_generation = server
        .register_node(&catalog, &settings.fleet, disk, |history| {
            file.save_history(history)
        })
        .await?;
    if new_generation.is_some() && recovery.verification == Verification::Verified {
        // The marker knows nothing of what another disk has promised under this id.
        drop(store);
        invalidate_marker(&store_settings)?;
        (store, recovery) = open_store().await?;
    }

    let mut identity = NodeIdentity {
        cluster,
        node: id,
        incarnation: store.get_incarnation(),
    };
    let mut verification = DiskVerification::Verified;
    if let Verification::Unverified(reason) = &recovery.verification {
        tracing::info!(%reason, "taking a new disk generation");
        identity.incarnation.generation = new_generation.expect("the disk is unverified");
        let stored_tails = retry_transient(|| catalog.get_store().list_tails(id)).await?;
        verification = DiskVerification::Unverified { stored_tails };
    }

    let clock = Clock::start();
    let disk_usage = measure_usage(&store.create_reader(), budget_bytes);
    if settings.disk_budget.is_some() && disk_usage.budget_bytes < budget_bytes {
        tracing::warn!(
            disk_budget = budget_bytes,
            available_bytes = disk_usage.budget_bytes,
            "the file system has less space than disk_budget, and limits the log instead"
        );
    }
    let startup = Startup {
        identity,
        stored: recovery.state,
        verification,
        disk_usage,
    };
    let mut node = LogNode::recover(
        clock.now(),
        settings.to_core_settings(),
        startup,
        &catalog.get_catalog(),
    )
    .with_context(|| format!("cannot read data_directory {}", data_directory.display()))?;
    if recovery.verification != Verification::Verified {
        let operations = node
            .poll_write_batch()
            .expect("a new generation changes the node's metadata");
        store = spawn_blocking(move || {
            store
                .begin_generation(identity.incarnation.generation, operations)
                .map(|()| store)
        })
        .await??;
        node.handle_write_synced(clock.now(), disk_usage);
    }
    tracing::info!(node = %id, generation = %identity.incarnation.generation, timeline_count = node.get_statistics().load.timeline_count, "serving");
    Ok(RecoveredNode {
        node,
        identity,
        clock,
        disk: Disk::start(store, budget_bytes),
        catalog,
    })
}

pub(crate) async fn open_catalog(settings: &LogNodeSettings) -> anyhow::Result<CatalogClient> {
    let (id, data_directory) = (settings.fleet.id, &settings.data_directory);
    // Checked first, so that the catalog cache of another node is never overwritten.
    if let Some(owner) = read_identity(data_directory)?.filter(|owner| owner.node != id) {
        anyhow::bail!(
            "data_directory {} belongs to {owner}, not to node {id}",
            data_directory.display()
        );
    }
    let remote = RemoteStore::open(&settings.store)?;
    remote.restrict_access()?;
    let cache_directory = data_directory.join("catalog");
    Ok(retry_transient(|| {
        CatalogClient::open(
            remote.clone(),
            CatalogScope::Node(id),
            Some(cache_directory.clone()),
        )
    })
    .await?)
}
