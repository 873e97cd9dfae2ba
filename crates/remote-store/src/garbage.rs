//! Deletes the segments of deleted timelines and the tails of removed nodes.
//!
//! Only a tombstone or [`NodeState::Removed`] permits a deletion, never absence from the catalog.
//! Both are final, so a stale or paused collector deletes nothing that is needed.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::broadcast::error::TryRecvError;
use tokio::time::{Instant, sleep};
use walbroker_core::catalog::NodeState;
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TimelineId};

use crate::keys::{SEGMENTS_PREFIX, TAILS_PREFIX, format_segment_prefix, format_tail_prefix};
use crate::{CatalogClient, CatalogScope, RemoteStore, StoreError};

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// When a replica sweeps a deleted timeline. The second sweep follows its uploads in flight.
const SWEEP_DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_secs(30)];
/// The mean interval at which some node of the fleet runs [`CatalogClient::collect_garbage`].
const FULL_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// Sweeps beyond this limit, like failed ones, are left to the next full sweep.
const MAX_QUEUED_SWEEPS: usize = 100_000;
/// Keeps a mass deletion from competing with uploads for the store.
const MAX_SWEEPS_PER_TICK: usize = 100;
const MAX_PARALLEL_SWEEPS: usize = 4;

impl CatalogClient {
    /// Frees objects on behalf of a log node, and never completes.
    pub fn run_garbage_collector(&self) -> impl Future<Output = ()> + Send + use<> {
        let (client, mut deletions) = (self.clone(), self.subscribe_deletions());
        let mut sweeps: BTreeSet<(Instant, TimelineId)> = BTreeSet::new();
        async move {
            loop {
                sleep(TICK_INTERVAL).await;
                let now = Instant::now();
                while let result @ (Ok(_) | Err(TryRecvError::Lagged(_))) = deletions.try_recv() {
                    let room = MAX_QUEUED_SWEEPS.saturating_sub(sweeps.len()) / SWEEP_DELAYS.len();
                    for timeline in result.into_iter().flatten().take(room) {
                        sweeps.extend(SWEEP_DELAYS.map(|delay| (now + delay, timeline)));
                    }
                }
                let prefixes = sweeps
                    .extract_if(..=(now, TimelineId::from(u128::MAX)), |_| true)
                    .take(MAX_SWEEPS_PER_TICK)
                    .map(|(_, timeline)| format_segment_prefix(timeline))
                    .collect();
                let mut result = client.get_store().delete_prefixes(prefixes).await;
                if result.is_ok() && client.is_full_sweep_due() {
                    result = client.collect_garbage().await;
                }
                if let Err(error) = result {
                    tracing::warn!(%error, "leaving deleted objects to the next full sweep");
                }
            }
        }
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
        let catalog = store.load_catalog(CatalogScope::All).await?;
        timelines.retain(|name| {
            name.parse()
                .is_ok_and(|timeline| catalog.is_deleted(timeline))
        });
        drop(catalog);
        let prefixes = timelines
            .iter()
            .map(|name| format!("{SEGMENTS_PREFIX}{name}/"))
            .collect();
        Ok(store.delete_prefixes(prefixes).await? + self.delete_removed_tails().await?)
    }

    /// Deletes the tail objects of removed nodes, and returns their number.
    pub async fn delete_removed_tails(&self) -> Result<usize, StoreError> {
        let (store, catalog) = (self.get_store(), self.get_catalog());
        // Node ids repeat between clusters, so the store must be the one of this catalog.
        store.validate_store().await?;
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
        store.delete_prefixes(prefixes).await
    }
}

impl RemoteStore {
    async fn delete_prefixes(&self, prefixes: Vec<String>) -> Result<usize, StoreError> {
        stream::iter(prefixes)
            .map(|prefix| async move { self.delete_prefix(&prefix).await })
            .buffer_unordered(MAX_PARALLEL_SWEEPS)
            .try_fold(
                0,
                |total, object_count| async move { Ok(total + object_count) },
            )
            .await
    }
}
