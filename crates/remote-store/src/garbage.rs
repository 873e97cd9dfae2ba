//! Deletes the segments of deleted timelines and the tails of removed nodes.
//!
//! Only a tombstone or [`NodeState::Removed`] permits a deletion, never absence from the catalog.
//! Both are final, so a stale or paused collector deletes nothing that is needed. They hold only
//! for a store that has their batch, which each round of deletions checks first.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use walbroker_catalog::{CatalogPosition, NodeState};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TimelineId};

use crate::keys::{SEGMENTS_PREFIX, TAILS_PREFIX, format_segment_prefix, format_tail_prefix};
use crate::{CatalogClient, CatalogScope, RemoteStore, StoreError};

const TICK_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(5);
const PENDING_UPLOAD_SWEEP_INTERVAL: Duration = Duration::from_secs(30);
/// The mean interval at which some node of the fleet runs [`CatalogClient::collect_garbage`].
const FULL_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// Keeps a mass deletion from competing with uploads for the store.
const MAX_SWEEPS_PER_TICK: usize = 100;
const MAX_PARALLEL_SWEEPS: usize = 4;

impl CatalogClient {
    /// Frees objects on behalf of a log node, and never completes. Without a cache directory it
    /// runs only the full sweeps.
    pub fn run_garbage_collector(&self) -> impl Future<Output = ()> + Send + use<> {
        let client = self.clone();
        async move {
            loop {
                sleep(TICK_INTERVAL).await;
                if let Err(error) = client.run_due_sweeps().await {
                    tracing::warn!(%error, "cannot delete unused objects");
                }
            }
        }
    }

    async fn run_due_sweeps(&self) -> Result<(), StoreError> {
        self.get_store()
            .get_pending_uploads()
            .remove_expired_entries();
        let sweeps = self
            .access_sweeps(|queue| queue.list_due_sweeps(MAX_SWEEPS_PER_TICK))
            .await;
        if let Some(sweeps) = sweeps.filter(|sweeps| !sweeps.is_empty()) {
            self.sweep_timelines(sweeps).await;
        }
        if self.is_full_sweep_due() {
            self.collect_garbage().await?;
        }
        Ok(())
    }

    /// Runs `sweeps`, and schedules those again that failed or may have preceded an upload.
    async fn sweep_timelines(&self, sweeps: Vec<(Instant, TimelineId)>) {
        let store = self.get_store();
        let prefixes = sweeps
            .iter()
            .map(|&(_, timeline)| format_segment_prefix(timeline))
            .collect();
        // A sweep is queued before its version is published, but not before the head has it.
        let follower = self.find_follower().expect("a collector has the store");
        let results = store
            .delete_prefixes(follower.get_head().get_position(), prefixes)
            .await;
        let results = results.unwrap_or_else(|error| vec![Err(error)]);
        if let Some(error) = results.iter().find_map(|result| result.as_ref().err()) {
            tracing::warn!(%error, "cannot delete the segments of a deleted timeline");
        }
        let outcomes: Vec<_> = (sweeps.into_iter().enumerate())
            .map(|(index, sweep @ (_, timeline))| {
                let is_pending = store.get_pending_uploads().contains(timeline);
                let delay = is_pending.then_some(PENDING_UPLOAD_SWEEP_INTERVAL);
                match results.get(index) {
                    Some(Ok(_)) => (sweep, delay),
                    _ => (sweep, Some(RETRY_DELAY)),
                }
            })
            .collect();
        self.access_sweeps(move |queue| queue.finish_sweeps(&outcomes))
            .await;
    }

    /// A random draw needs no coordination, and no timer that a restart would reset.
    fn is_full_sweep_due(&self) -> bool {
        let node_count = self
            .get_catalog()
            .iter_active_nodes(NodeRole::LogNode)
            .count()
            .max(1);
        rand::random_bool(TICK_INTERVAL.div_duration_f64(FULL_SWEEP_INTERVAL) / node_count as f64)
    }

    /// Lists the store, deletes all objects of deleted timelines and removed nodes, and returns
    /// their number. It finds uploads that landed any time after the deletion.
    pub async fn collect_garbage(&self) -> Result<usize, StoreError> {
        let store = self.get_store();
        let mut timelines = store.list_directories(SEGMENTS_PREFIX).await?;
        store.remove_staging_files().await;
        let mut catalog = self.get_catalog();
        // Unlike a node's own catalog, a loaded one is not verified.
        if catalog.get_scope() != CatalogScope::All {
            catalog = Arc::new(store.load_catalog(CatalogScope::All).await?);
        }
        let position = catalog.get_position();
        let ids = timelines.iter().filter_map(|name| name.parse().ok());
        let catalog = store.load_tombstones(&catalog, ids.collect()).await?;
        timelines.retain(|name| {
            name.parse()
                .is_ok_and(|timeline| catalog.is_deleted(timeline))
        });
        drop(catalog);
        let prefixes = timelines
            .iter()
            .map(|name| format!("{SEGMENTS_PREFIX}{name}/"))
            .collect();
        let mut results = store.delete_prefixes(position, prefixes).await?;
        results.push(self.delete_removed_tails().await);
        results.into_iter().sum()
    }

    /// Deletes the tail objects of removed nodes, and returns their number.
    pub async fn delete_removed_tails(&self) -> Result<usize, StoreError> {
        let (store, catalog) = (self.get_store(), self.get_catalog());
        let is_removed = |node: &NodeId| {
            catalog
                .get_node(*node)
                .is_some_and(|spec| spec.state == NodeState::Removed)
        };
        let names = store.list_directories(TAILS_PREFIX).await?;
        let prefixes = names
            .iter()
            .filter_map(|name| name.parse().ok())
            .filter(is_removed)
            .map(format_tail_prefix)
            .collect();
        let results = store.delete_prefixes(catalog.get_position(), prefixes);
        results.await?.into_iter().sum()
    }
}

impl RemoteStore {
    /// Returns the number of deleted objects for each of `prefixes`, which are unused at `position`.
    async fn delete_prefixes(
        &self,
        position: CatalogPosition,
        prefixes: Vec<String>,
    ) -> Result<Vec<Result<usize, StoreError>>, StoreError> {
        self.check_catalog_position(position).await?;
        let results = stream::iter(prefixes)
            .map(|prefix| async move { self.delete_prefix(&prefix).await })
            .buffered(MAX_PARALLEL_SWEEPS);
        Ok(results.collect().await)
    }
}
