//! Keeps the catalog of a long-running client in proportion to the timelines that it uses.
//!
//! Invariant: a timeline that is pinned before its lookup leaves the catalog only by its deletion.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use walbroker_catalog::{Batch, Catalog};
use walbroker_core::TimelineId;
use walbroker_proto::catalog::MAX_WATCHED_TIMELINES;

/// The timelines that are removed while new pins wait.
const EVICTION_CHUNK_COUNT: usize = 1000;

/// The timelines that a client needs. Clones share them.
#[derive(Clone, Debug)]
pub struct TimelinePins {
    counts: Arc<Mutex<FxHashMap<TimelineId, usize>>>,
    max_unpinned_count: usize,
}

/// Keeps a timeline in the catalog until it is dropped.
#[derive(Debug)]
pub struct TimelinePin {
    pins: TimelinePins,
    timeline: TimelineId,
}

impl TimelinePins {
    /// The client forgets all unpinned timelines once it has more than `max_unpinned_count`.
    pub fn new(max_unpinned_count: usize) -> Self {
        Self {
            counts: Arc::default(),
            max_unpinned_count,
        }
    }

    /// Call it before looking up `timeline`.
    pub fn pin_timeline(&self, timeline: TimelineId) -> TimelinePin {
        *self.counts.lock().entry(timeline).or_default() += 1;
        let pins = self.clone();
        TimelinePin { pins, timeline }
    }

    pub(super) fn needs_eviction(&self, catalog: &Catalog) -> bool {
        let count = catalog.get_timeline_count();
        // Near the limit of a watch, fewer suffice. Each eviction sends all pinned ids again.
        let free_count = MAX_WATCHED_TIMELINES.saturating_sub(count);
        let max_count = self
            .max_unpinned_count
            .min(free_count.max(EVICTION_CHUNK_COUNT));
        count > max_count && count > max_count + self.counts.lock().len()
    }

    /// Runs between two watches, because a watch cannot stop following a timeline.
    pub(super) async fn evict_timelines(&self, sender: &watch::Sender<Arc<Catalog>>) {
        let mut catalog = Catalog::clone(&sender.borrow());
        if !self.needs_eviction(&catalog) {
            return;
        }
        let timelines = Vec::from_iter(catalog.iter_timelines().map(|spec| spec.id));
        for chunk in timelines.chunks(EVICTION_CHUNK_COUNT) {
            tokio::task::yield_now().await;
            // A pin is either seen here, or followed by a lookup in the reduced catalog.
            let counts = self.counts.lock();
            let unpinned = chunk
                .iter()
                .filter(|timeline| !counts.contains_key(timeline));
            let batch = Batch {
                removed_timelines: unpinned.copied().collect(),
                is_scoped: true,
                ..catalog.compute_batch(&catalog)
            };
            let result = catalog.apply_batches(&[batch]);
            result.expect("the batch starts at the catalog's version");
            sender.send_replace(Arc::new(catalog.clone()));
        }
    }
}

impl Drop for TimelinePin {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.pins.counts.lock().entry(self.timeline) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}
