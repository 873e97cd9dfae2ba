//! Looks for lost snapshots, and remembers those that it, a read or an expiry has found until they are restored or unused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};
use walbroker_catalog::{Catalog, ConsumerSpec};
use walbroker_core::{NodeId, ShardId};
use walbroker_page_core::{Layer, PageHistory};

use super::HistoryError;
use crate::shared::Shared;

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A check may read a whole snapshot, so the next one waits for this multiple of its duration.
const CHECK_INTERVAL_FACTOR: u32 = 10;

/// Each interval reads the index of one snapshot, and a few bytes of each of its parts.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);
/// A scrub's lookups in the catalog delay reads of past pages, so the next one waits for this multiple of them.
const SCRUB_INTERVAL_FACTOR: u32 = 100;

#[derive(Default)]
pub(crate) struct LostSnapshots(Mutex<BTreeMap<Layer, ShardId>>);

impl LostSnapshots {
    pub(super) fn insert_snapshot(&self, snapshot: Layer, shard: ShardId) {
        self.0.lock().insert(snapshot, shard);
    }

    /// Returns one error for each shard.
    pub(crate) fn list_errors(&self) -> BTreeMap<ShardId, String> {
        let snapshots = self.0.lock();
        (snapshots.iter())
            .map(|(&snapshot, &shard)| (shard, HistoryError::LostSnapshot(snapshot).to_string()))
            .collect()
    }
}

/// Forgets each lost snapshot once no timeline needs it, or the store has all of it again.
pub(super) async fn check_lost_snapshots(shared: Arc<Shared>) {
    let (snapshots, store) = (&shared.lost_snapshots.0, shared.catalog.get_store());
    loop {
        let (start_time, catalog) = (Instant::now(), shared.catalog.get_catalog());
        let entries = snapshots.lock().clone();
        for (snapshot, shard) in entries {
            if !is_needed(&catalog, snapshot)
                || store.check_layer_content(shard, snapshot).await.is_ok()
            {
                snapshots.lock().remove(&snapshot);
            }
        }
        sleep(MIN_CHECK_INTERVAL.max(start_time.elapsed() * CHECK_INTERVAL_FACTOR)).await;
    }
}

/// Checks the snapshots of this server's shards in random order, because nothing else may ever read them.
pub(super) async fn scrub_snapshots(shared: Arc<Shared>) {
    let (store, mut unchecked) = (shared.catalog.get_store(), Vec::new());
    let mut interval = SCRUB_INTERVAL;
    loop {
        sleep(interval).await;
        let (start_time, catalog) = (Instant::now(), shared.catalog.get_catalog());
        unchecked.retain(|&(snapshot, _)| is_needed(&catalog, snapshot));
        if unchecked.is_empty() {
            unchecked = list_snapshots(&catalog, shared.node);
            unchecked.shuffle(&mut rand::rng());
        }
        drop(catalog);
        interval = SCRUB_INTERVAL.max(start_time.elapsed() * SCRUB_INTERVAL_FACTOR);
        // The catalog gives a snapshot up before it is deleted, so only a later version proves a loss.
        if let Some((snapshot, shard)) = unchecked.pop()
            && let Ok(None) = store.load_complete_snapshot(shard, snapshot).await
            && (shared.catalog.refresh_catalog().await).is_ok_and(|it| is_needed(&it, snapshot))
        {
            shared.lost_snapshots.insert_snapshot(snapshot, shard);
        }
    }
}

/// Only expired timelines and their branches have snapshots, and a shard's listing would scan the whole catalog.
fn list_snapshots(catalog: &Catalog, owner: NodeId) -> Vec<(Layer, ShardId)> {
    let specs = catalog
        .iter_expired_timelines()
        .chain(catalog.iter_branches());
    let snapshots = specs.filter_map(|spec| match spec.consumer {
        ConsumerSpec::Shard(shard) if catalog.get_shard(shard)?.owner == owner => {
            Some((PageHistory::new(catalog, &spec).find_snapshot()?, shard))
        }
        _ => None,
    });
    Vec::from_iter(BTreeSet::from_iter(snapshots))
}

fn is_needed(catalog: &Catalog, snapshot: Layer) -> bool {
    let is_deleted = catalog.get_timeline(snapshot.timeline).is_none()
        && catalog.get_retained_log(snapshot.timeline).is_none();
    !is_deleted && !snapshot.is_unused(catalog)
}
