//! Deletes expired segments, the segments of deleted timelines and the objects of removed nodes.
//!
//! Only a tombstone, an `archive_start_lsn` or [`NodeState::Removed`] permits a deletion, never absence
//! from the catalog. None is revoked while a node runs, so a stale or paused collector deletes nothing
//! that is needed. They hold only for a store that has their batch, which each round checks first.
//! A deleted timeline's objects stay while the catalog retains their log for a branch.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use itertools::Itertools;
use tokio::time::{sleep, timeout};
use walbroker_catalog::{Catalog, NodeState, RetainedLog};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TimelineId};
use walbroker_retention_core::{Garbage, Sweep};

use crate::catalog::{SweepOutcome, SweepQueue};
use crate::keys::{
    SEGMENTS_PREFIX, TAILS_PREFIX, TIMES_PREFIX, format_segment_key, format_segment_prefix,
    parse_partial_key, parse_segment_key,
};
use crate::{CatalogClient, CatalogScope, RemoteStore, StoreError};

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// A sweep takes up to four round trips, so a node frees 200 timelines a second at 40 ms each.
const MAX_PARALLEL_SWEEPS: usize = 32;
/// The mean interval at which some node of a small fleet runs [`CatalogClient::collect_garbage`].
const MIN_FULL_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// Keeps the rate of a full sweep's requests from growing with the fleet.
const FULL_SWEEP_INTERVAL_PER_TIMELINE: Duration = Duration::from_millis(100);
const FULL_SWEEP_RETRY_DELAY: Duration = Duration::from_secs(60);

impl CatalogClient {
    /// Frees objects on behalf of a log node, and never completes. Without a cache directory it
    /// runs only the full sweeps.
    pub fn run_garbage_collector(&self) -> impl Future<Output = ()> + Send + use<> {
        let client = self.clone();
        async move {
            let prune_uploads = async {
                loop {
                    sleep(TICK_INTERVAL).await;
                    let pending_uploads = client.get_store().get_pending_uploads();
                    pending_uploads.remove_expired_entries();
                }
            };
            tokio::join!(
                client.run_sweeps(),
                client.run_full_sweeps(),
                client.get_store().delete_failed_probes(),
                prune_uploads
            );
        }
    }

    /// Starts the next sweep as soon as one ends, so that a hanging request delays no other.
    async fn run_sweeps(&self) {
        let (mut tasks, mut outcomes) = (FuturesUnordered::new(), Vec::new());
        loop {
            let (ended, free_count) = (outcomes.split_off(0), MAX_PARALLEL_SWEEPS - tasks.len());
            let exchange =
                self.access_sweeps(move |queue| queue.exchange_sweeps(ended, free_count));
            let sweeps = exchange.await.unwrap_or_default();
            if !sweeps.is_empty() {
                // A sweep is queued before its version is published, but not before the head has it.
                let follower = self.find_follower().expect("a collector has the store");
                let catalog = follower.get_head();
                let position = catalog.get_position();
                let check = self.get_store().check_catalog_position(position);
                let check = check.map_err(Arc::new).shared();
                let run_sweep = |sweep| self.run_sweep(sweep, catalog.clone(), check.clone());
                tasks.extend(sweeps.into_iter().map(run_sweep));
            }
            match timeout(TICK_INTERVAL, tasks.next()).await {
                Ok(None) => sleep(TICK_INTERVAL).await,
                result => outcomes.extend(result.ok().flatten()),
            }
            outcomes.extend(std::iter::from_fn(|| tasks.next().now_or_never()?));
        }
    }

    async fn run_sweep(
        &self,
        sweep: Sweep,
        catalog: Arc<Catalog>,
        position_check: impl Future<Output = Result<(), Arc<StoreError>>>,
    ) -> (Sweep, SweepOutcome) {
        let (store, timeline) = (self.get_store(), sweep.garbage.get_timeline());
        let had_pending_upload = store.get_pending_uploads().contains(timeline);
        let deletion = async {
            position_check.await?;
            let garbage = sweep.garbage;
            if !garbage.is_confirmed_by(&catalog)
                && !garbage.is_confirmed_by(&store.load_tombstones(&catalog, vec![timeline]).await?)
            {
                return Ok(None);
            }
            Ok::<_, Arc<StoreError>>(Some(store.delete_garbage(&catalog, garbage).await?))
        };
        let outcome = match deletion.await {
            Ok(None) => SweepOutcome::Failed,
            Ok(Some(_)) => SweepOutcome::Finished {
                has_pending_upload: had_pending_upload
                    || store.get_pending_uploads().contains(timeline),
            },
            Err(error) => {
                tracing::warn!(%timeline, %error, "cannot delete expired or deleted segments");
                SweepOutcome::Failed
            }
        };
        (sweep, outcome)
    }

    async fn run_full_sweeps(&self) {
        if let Some(Some(path)) = self
            .access_sweeps(SweepQueue::find_full_sweep_request)
            .await
        {
            while let Err(error) = self.collect_garbage().await {
                tracing::warn!(%error, "cannot delete unused objects");
                sleep(FULL_SWEEP_RETRY_DELAY).await;
            }
            // A file that stays only repeats the sweep.
            _ = tokio::fs::remove_file(path).await;
        }
        loop {
            sleep(TICK_INTERVAL).await;
            let interval = FULL_SWEEP_INTERVAL_PER_TIMELINE
                .mul_f64(self.get_catalog().get_timeline_count() as f64)
                .max(MIN_FULL_SWEEP_INTERVAL);
            let result = if self.draw_turn(interval) {
                self.collect_garbage().await
            } else if self.draw_turn(MIN_FULL_SWEEP_INTERVAL) {
                self.delete_removed_tails().await
            } else {
                continue;
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot delete unused objects");
            }
        }
    }

    /// Returns true for some node once per `interval`, on average. A random draw needs no
    /// coordination, and no timer that a restart would reset.
    fn draw_turn(&self, interval: Duration) -> bool {
        let node_count = self
            .get_catalog()
            .iter_active_nodes(NodeRole::LogNode)
            .count()
            .max(1);
        rand::random_bool(TICK_INTERVAL.div_duration_f64(interval) / node_count as f64)
    }

    /// Lists the store, deletes all expired segments and all objects of deleted timelines and removed
    /// nodes, and returns their number. It finds what every member of a timeline has missed.
    pub async fn collect_garbage(&self) -> Result<usize, StoreError> {
        let store = self.get_store();
        store.remove_staging_files().await;
        let mut catalog = self.get_catalog();
        // Unlike a node's own catalog, a loaded one is not verified.
        if catalog.get_scope() != CatalogScope::All {
            catalog = Arc::new(store.load_catalog(CatalogScope::All).await?);
        }
        let (mut start_key, mut results) = (format!("{SEGMENTS_PREFIX}0"), Vec::new());
        loop {
            let page = store.list_page(SEGMENTS_PREFIX, &start_key).await?;
            store.check_catalog_position(catalog.get_position()).await?;
            let garbage = store.find_garbage(&catalog, &page.keys).await?;
            let deletions = stream::iter(garbage)
                .map(|garbage| store.delete_garbage(&catalog, garbage))
                .buffer_unordered(MAX_PARALLEL_SWEEPS);
            results.push(deletions.collect::<Vec<_>>().await.into_iter().sum());
            let Some(last_key) = page.keys.last().filter(|_| !page.is_last) else {
                break;
            };
            // A timeline's first key shows whether it has garbage.
            start_key = parse_timeline(last_key).map_or(last_key.clone(), |timeline| {
                format_segment_prefix(timeline) + "z"
            });
        }
        results.push(self.delete_removed_tails().await);
        results.into_iter().sum()
    }

    /// Deletes the tail objects and commit times of removed nodes, and returns their number.
    pub async fn delete_removed_tails(&self) -> Result<usize, StoreError> {
        let (store, catalog) = (self.get_store(), self.get_catalog());
        let is_removed = |node: &NodeId| {
            catalog
                .get_node(*node)
                .is_some_and(|spec| spec.state == NodeState::Removed)
        };
        let mut prefixes = Vec::new();
        for prefix in [TAILS_PREFIX, TIMES_PREFIX] {
            let names = store.list_directories(prefix).await?;
            let nodes = names.iter().filter_map(|name| name.parse().ok());
            prefixes.extend(
                nodes
                    .filter(is_removed)
                    .map(|node| format!("{prefix}{node}/")),
            );
        }
        store.check_catalog_position(catalog.get_position()).await?;
        let mut results = Vec::new();
        for prefix in prefixes {
            results.push(store.delete_prefix(&prefix).await);
        }
        results.into_iter().sum()
    }
}

fn parse_timeline(key: &str) -> Option<TimelineId> {
    let (name, _) = key.strip_prefix(SEGMENTS_PREFIX)?.split_once('/')?;
    name.parse().ok()
}

/// Returns whether `key` belongs to an expired segment. Every such key begins with the segment's, or is
/// that of a partial segment.
fn is_expired(catalog: &Catalog, key: &str) -> bool {
    let spec = parse_timeline(key).and_then(|timeline| catalog.get_timeline(timeline));
    spec.is_some_and(|spec| {
        let [first_key, end_key] = [spec.start_lsn, catalog.get_archive_start_lsn(&spec)]
            .map(|lsn| format_segment_key(spec.id, spec.segment_size.get_index(lsn)));
        (first_key.as_str()..end_key.as_str()).contains(&key)
            || parse_partial_key(key)
                .is_some_and(|(_, range)| range.end <= catalog.get_archive_start_lsn(&spec))
    })
}

/// Returns whether a branch may read `key`, an object of the deleted timeline whose log is `retained`.
fn is_retained(retained: &RetainedLog, key: &str) -> bool {
    let segment_key = key.split_once('.').map_or(key, |(stem, _)| stem);
    let segment = parse_segment_key(segment_key).map(|(_, index)| index);
    let range = segment.map(|index| retained.segment_size.get_range(index));
    let range = range.or_else(|| Some(parse_partial_key(key)?.1));
    range.is_none_or(|range| retained.needs_object(&range))
}

impl RemoteStore {
    /// Returns the garbage to which some of the sorted `keys` belong.
    async fn find_garbage(
        &self,
        catalog: &Catalog,
        keys: &[String],
    ) -> Result<Vec<Garbage>, StoreError> {
        let timelines = Vec::from_iter(keys.iter().filter_map(|key| parse_timeline(key)).dedup());
        let tombstones = self.load_tombstones(catalog, timelines.clone()).await?;
        let is_deleted = |timeline: &TimelineId| tombstones.is_deleted(*timeline);
        let deleted = timelines.into_iter().filter(is_deleted);
        let expired_keys = keys.iter().filter(|key| is_expired(catalog, key));
        let expired = expired_keys.filter_map(|key| parse_timeline(key)).dedup();
        let deleted = deleted.map(Garbage::DeletedTimeline);
        Ok(deleted.chain(expired.map(Garbage::ExpiredLog)).collect())
    }

    /// Returns the number of deleted objects. The store has the batch of `catalog`.
    async fn delete_garbage(
        &self,
        catalog: &Catalog,
        garbage: Garbage,
    ) -> Result<usize, StoreError> {
        let prefix = format_segment_prefix(garbage.get_timeline());
        let retained = catalog.get_retained_log(garbage.get_timeline());
        let (mut start_key, mut object_count) = (format!("{prefix}0"), 0);
        loop {
            let mut page = self.list_page(&prefix, &start_key).await?;
            let listed_count = page.keys.len();
            if let Garbage::ExpiredLog(_) = garbage {
                page.keys.retain(|key| is_expired(catalog, key));
            }
            let has_more = !page.is_last && page.keys.len() == listed_count;
            start_key = page.keys.last().cloned().unwrap_or_default();
            page.keys
                .retain(|key| !retained.is_some_and(|retained| is_retained(retained, key)));
            object_count += page.keys.len();
            self.delete_objects(page.keys).await?;
            if !has_more {
                break;
            }
        }
        if let (Garbage::DeletedTimeline(_), None) = (garbage, retained) {
            self.remove_directory(&prefix).await?;
        }
        Ok(object_count)
    }
}
