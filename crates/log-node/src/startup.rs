//! Opening the disk and the catalog, and taking a generation if the disk may be old.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::task::{JoinHandle, spawn_blocking};
use walbroker_catalog::CatalogScope;
use walbroker_catalog::registration::DiskState;
use walbroker_client::internal::Clock;
use walbroker_core::storage::{StoredState, StoredTimeline};
use walbroker_core::{ClusterId, Generation, Instant};
use walbroker_log_node_core::{
    DecodedState, DiskVerification, LogNode, MetadataError, NodeIdentity, Startup,
    read_catalog_position,
};
use walbroker_log_store::{
    LogStore, LogStoreSettings, OsFileSystem, Recovery, Verification, read_identity,
};
use walbroker_remote_store::{
    CatalogClient, DetachedFiles, HistoryFile, RemoteStore, TailExtents, retry_transient,
};
use walbroker_service::{CatalogOpener, LocalHistory, NodeServer, ServiceContext, StoreGuard};

use crate::LogNodeSettings;
use crate::disk::{Disk, measure_usage};
use crate::metrics::Metrics;
use crate::registration_file::RegistrationFile;
use crate::removed_disk::report_lost_commits;

const STORE_ACCESS_TIMEOUT: Duration = Duration::from_secs(1);
/// Exists in the cache directory while the cached catalog rests only on an unchecked store.
const UNCONFIRMED_FLAG_NAME: &str = "unconfirmed";
const DELETION_WAIT_REASON: &str = "waiting for another log node to confirm the object store, whose catalog deletes replicas of this node. Start a log node that reaches this node and the store";

pub(crate) struct RecoveredNode {
    pub(crate) node: LogNode,
    pub(crate) identity: NodeIdentity,
    pub(crate) clock: Clock,
    pub(crate) disk: Disk,
    pub(crate) catalog: CatalogClient,
}

pub(crate) struct OpenedDisk {
    pub(crate) cluster: ClusterId,
    pub(crate) store: LogStore,
    pub(crate) recovery: Recovery,
}

/// A disk whose replicas another thread decodes, while the start waits for the catalog and the store.
struct DecodingDisk {
    cluster: ClusterId,
    store: LogStore,
    verification: Verification,
    state: Arc<StoredState>,
    decoding: JoinHandle<Result<DecodedState, MetadataError>>,
}

impl DecodingDisk {
    fn start(disk: OpenedDisk, is_store_recovered: bool) -> Self {
        let state = Arc::new(disk.recovery.state);
        let input = state.clone();
        let decode = move || DecodedState::new(Instant::ZERO, &input, is_store_recovered);
        Self {
            cluster: disk.cluster,
            store: disk.store,
            verification: disk.recovery.verification,
            state,
            decoding: spawn_blocking(decode),
        }
    }
}

pub(crate) struct StartupInputs {
    /// Its history includes the version that `disk` reflects.
    pub(crate) catalog: CatalogClient,
    /// `None` if the data directory holds no log.
    disk: Option<DecodingDisk>,
    /// True on the first start after `--recover-store`.
    is_store_recovered: bool,
}

impl StartupInputs {
    /// Returns whether the disk has never served. With `replace_generation`, the operator vouches for the store.
    pub(crate) fn needs_store_confirmation(&self, settings: &LogNodeSettings) -> bool {
        let catalog = self.catalog.get_catalog();
        let is_replacing = (catalog.get_node(settings.fleet.id))
            .is_some_and(|spec| Some(spec.generation.0) == settings.fleet.replace_generation);
        !is_replacing && self.has_empty_disk()
    }

    pub(crate) fn has_empty_disk(&self) -> bool {
        let is_empty =
            |disk: &DecodingDisk| disk.store.get_incarnation().generation == Generation(0);
        self.disk.as_ref().is_none_or(is_empty)
    }
}

/// Restores the node. A verified restart sends no request to the object store.
pub(crate) async fn recover_node(
    settings: &LogNodeSettings,
    context: &ServiceContext,
    metrics: &Metrics,
    server: &NodeServer,
    address: &str,
    inputs: StartupInputs,
    guard: &mut StoreGuard,
) -> anyhow::Result<RecoveredNode> {
    let catalog = inputs.catalog;
    let (id, data_directory) = (settings.fleet.id, &settings.data_directory);
    let (cluster, budget_bytes) = (
        catalog.get_catalog().get_cluster_id(),
        settings.get_disk_budget_bytes(),
    );
    let DecodingDisk {
        mut store,
        verification: disk_verification,
        state,
        decoding,
        ..
    } = match inputs.disk {
        Some(disk) => disk,
        None => DecodingDisk::start(
            open_disk(settings, cluster).await?,
            inputs.is_store_recovered,
        ),
    };
    if disk_verification.has_new_corruption() {
        metrics.record_corruption();
    }
    let mut verification = DiskVerification::from(&disk_verification);
    let file = RegistrationFile::new(data_directory, id);
    let registration_history = file.load_history()?;
    // An interrupted start may have taken the next generation from the catalog.
    let generation = store.get_incarnation().generation;
    let mut requests = registration_history.requests.iter();
    if settings.trust_disk_after_reboot
        && verification == DiskVerification::Rebooted
        && requests.all(|&(_, requested)| requested <= generation)
    {
        if let Some(cause) = store.resume_generation()? {
            tracing::warn!(
                cause,
                "trust_disk_after_reboot does not apply to data_directory"
            );
        } else {
            tracing::info!("trusting data_directory after a reboot");
            verification = DiskVerification::Verified;
        }
    }
    if verification != DiskVerification::Verified && guard.is_disk_outdated().await {
        tracing::warn!("data_directory is an old copy, because it had saved a later write counter");
        store.mark_damaged()?;
        verification = DiskVerification::Damaged;
    }
    let registered_address = (catalog.get_catalog().get_node(id)).map(|spec| spec.address.clone());
    let flag_path = get_cache_directory(settings).join(UNCONFIRMED_FLAG_NAME);
    let mut is_catalog_unconfirmed = flag_path.try_exists()?;
    let history = match generation {
        Generation(0) => LocalHistory::Empty,
        _ if is_catalog_unconfirmed => LocalHistory::WithoutCatalog,
        _ => LocalHistory::Complete,
    };
    let needs_check = is_catalog_unconfirmed
        || verification != DiskVerification::Verified
        || registered_address.as_deref() != Some(address);
    if needs_check {
        guard.check_before_commit(address, history).await?;
    }
    let disk = DiskState {
        generation,
        verification,
        history: registration_history,
    };
    let registration = server
        .register_node(&catalog, &settings.fleet, disk, |disk| {
            if std::mem::replace(&mut verification, disk.verification) != disk.verification {
                tracing::warn!("another disk has had a later generation of this node");
                store.mark_damaged()?;
            }
            file.save_history(&disk.history)
        })
        .await;
    // A later version could remove the node, and delete its replicas without a comparison.
    let first_catalog = catalog.get_catalog();
    report_lost_commits(&context.transport, &catalog, id, &state).await?;
    let new_generation = registration?;
    let mut identity = NodeIdentity {
        cluster,
        node: id,
        incarnation: store.get_incarnation(),
    };
    identity.incarnation.generation = new_generation.unwrap_or(identity.incarnation.generation);
    // A registration and a load without a cache apply batches that no other node has verified.
    let is_deleted = |stored: &StoredTimeline| {
        let spec = first_catalog.get_timeline(stored.timeline);
        spec.is_none_or(|spec| !spec.membership.contains(id))
    };
    if needs_check && !guard.has_matching_node() && state.timelines.iter().any(is_deleted) {
        create_flag(&flag_path)?;
        is_catalog_unconfirmed = true;
        tracing::warn!("{DELETION_WAIT_REASON}");
        let readiness = &context.readiness;
        readiness.set_wait_reason(Some(DELETION_WAIT_REASON));
        let result = guard.wait_for_matching_node().await;
        readiness.set_wait_reason(None);
        result?;
    }
    if new_generation.is_some() {
        guard.confirm_new_location().await?;
    }
    if is_catalog_unconfirmed {
        std::fs::remove_file(&flag_path)?;
        // A flag that reappeared after a power loss would discard a cache that a recovery needs.
        File::open(get_cache_directory(settings))?.sync_all()?;
    }
    if let Verification::Unverified(reason) = &disk_verification
        && new_generation.is_some()
    {
        tracing::info!(%reason, "taking a new disk generation");
    }

    let stored = (decoding.await?)
        .with_context(|| format!("cannot read data_directory {}", data_directory.display()))?;
    spawn_blocking(move || drop(state));
    let clock = Clock::start();
    let detached = DetachedFiles::open(data_directory)?;
    // Only version 0.5.0 uses this cache.
    _ = std::fs::remove_file(data_directory.join("segment-digests"));
    let disk_usage = measure_usage(&store.create_reader(), &detached, budget_bytes);
    if settings.disk_budget.is_some() && disk_usage.budget_bytes < budget_bytes {
        tracing::warn!(
            disk_budget = budget_bytes,
            available_bytes = disk_usage.budget_bytes,
            "the file system has less space than disk_budget, and limits the log instead"
        );
    }
    // A node with a full disk must start.
    let extents = stored.list_tail_extents();
    if let Err(error) = TailExtents::write_initial(&get_cache_directory(settings), extents) {
        tracing::warn!(%error, "cannot record the extents of data_directory");
    }
    let startup = Startup {
        identity,
        stored,
        verification,
        disk_usage,
    };
    let core_settings = settings.to_core_settings();
    let mut node = LogNode::recover_decoded(clock.now(), core_settings, startup, &first_catalog);
    if let Some(generation) = new_generation {
        let operations = node
            .poll_write_batch()
            .expect("a new generation changes the node's metadata");
        store = spawn_blocking(move || {
            store
                .begin_generation(generation, operations)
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
        disk: Disk::start(store, detached, budget_bytes),
        catalog,
    })
}

/// Opens the disk first, so that no catalog of another history is ever applied or cached.
pub(crate) async fn open_inputs(
    settings: &LogNodeSettings,
    context: &ServiceContext,
    history: &HistoryFile,
) -> anyhow::Result<StartupInputs> {
    let disk = open_existing_disk(settings).await?;
    let remote = open_store(settings, disk.is_some() && !history.has_other_settings()).await?;
    remote.require_identity(history.get_store_id());
    let applied = (disk.as_ref()).map_or(Ok(None), |disk| {
        read_catalog_position(disk.cluster, &disk.recovery.state)
    })?;
    let recovered = (history.get_recovered_position())
        .filter(|recovered| applied.is_none_or(|applied| applied.version < recovered.version));
    let disk = disk.map(|disk| DecodingDisk::start(disk, recovered.is_some()));
    if let Some(position) = recovered.or(applied) {
        remote.expect_position(position);
    }
    let flag_path = get_cache_directory(settings).join(UNCONFIRMED_FLAG_NAME);
    if flag_path.try_exists()? {
        // The recovery of a restored store needs the cache.
        if let Some(position) = recovered.or(applied) {
            retry_transient(|| remote.check_catalog_position(position)).await?;
        }
        CatalogClient::remove_cache(get_cache_directory(settings))?;
    }
    let opener = CatalogOpener::new(&context.transport, &settings.fleet, &settings.store);
    let catalog = opener
        .wait_for_catalog(&remote, || {
            CatalogClient::open_for_log_node(
                remote.clone(),
                settings.fleet.id,
                get_cache_directory(settings),
            )
        })
        .await?;
    if disk.is_some()
        && catalog
            .find_follower()
            .is_some_and(|follower| !follower.is_cached)
    {
        create_flag(&flag_path)?;
    }
    let cluster = catalog.get_catalog().get_cluster_id();
    if let Some(disk) = disk.as_ref().filter(|disk| disk.cluster != cluster) {
        anyhow::bail!(
            "data_directory {} belongs to cluster {}, not to cluster {cluster}",
            settings.data_directory.display(),
            disk.cluster
        );
    }
    Ok(StartupInputs {
        catalog,
        disk,
        is_store_recovered: recovered.is_some(),
    })
}

fn create_flag(path: &Path) -> anyhow::Result<File> {
    File::create(path).with_context(|| format!("cannot create {}", path.display()))
}

/// A store that the disk has used (`is_confirmed`) neither fails nor blocks a start while it is down.
async fn open_store(settings: &LogNodeSettings, is_confirmed: bool) -> anyhow::Result<RemoteStore> {
    if !is_confirmed {
        let store = RemoteStore::open(&settings.store)?;
        store.restrict_access()?;
        return Ok(store);
    }
    let store = RemoteStore::open_confirmed(&settings.store)?;
    let handle = store.clone();
    let restriction = spawn_blocking(move || {
        if let Err(error) = handle.restrict_access() {
            tracing::warn!(%error, "cannot check the permissions of the store's directory");
        }
    });
    _ = tokio::time::timeout(STORE_ACCESS_TIMEOUT, restriction).await;
    Ok(store)
}

pub(crate) fn get_catalog_scope(settings: &LogNodeSettings) -> CatalogScope {
    CatalogScope::Node(settings.fleet.id)
}

pub(crate) fn get_cache_directory(settings: &LogNodeSettings) -> PathBuf {
    settings.data_directory.join("catalog")
}

/// Returns `None` if the data directory holds no log.
pub(crate) async fn open_existing_disk(
    settings: &LogNodeSettings,
) -> anyhow::Result<Option<OpenedDisk>> {
    let (id, data_directory) = (settings.fleet.id, &settings.data_directory);
    let Some(owner) = read_identity(data_directory)? else {
        return Ok(None);
    };
    anyhow::ensure!(
        owner.node == id,
        "data_directory {} belongs to {owner}, not to node {id}",
        data_directory.display()
    );
    open_disk(settings, owner.cluster).await.map(Some)
}

async fn open_disk(settings: &LogNodeSettings, cluster: ClusterId) -> anyhow::Result<OpenedDisk> {
    let store_settings = build_store_settings(settings, cluster);
    let (store, recovery) = spawn_blocking(|| LogStore::open(store_settings)).await??;
    if let Verification::Unverified(reason) = &recovery.verification
        && recovery.verification.has_new_corruption()
    {
        tracing::warn!(%reason, "data_directory has lost synced data");
    }
    Ok(OpenedDisk {
        cluster,
        store,
        recovery,
    })
}

fn build_store_settings(settings: &LogNodeSettings, cluster: ClusterId) -> LogStoreSettings {
    LogStoreSettings {
        data_directory: settings.data_directory.clone(),
        runtime_directory: settings.runtime_directory.clone(),
        cluster,
        node: settings.fleet.id,
        disk_budget_bytes: settings.measure_max_log_bytes(),
        records_log_end: settings.trust_disk_after_reboot,
        file_system: Arc::new(OsFileSystem),
    }
}
