//! Looks up timelines for a caller that cannot wait.

use std::collections::hash_map::Entry;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use rustc_hash::FxHashMap;
use walbroker_core::TimelineId;
use walbroker_remote_store::{CatalogClient, StoreError};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The number of a request, its timelines, and its result.
type Lookup = (u64, Vec<TimelineId>, Result<(), StoreError>);

/// Holds a `T` for each timeline until it is looked up. The timelines that are added between two
/// polls share one request.
pub(crate) struct TimelineLookups<T> {
    catalog: CatalogClient,
    /// With the number of its request. An earlier request may predate the timeline's creation.
    waiting: FxHashMap<TimelineId, (u64, T)>,
    unsent: Vec<TimelineId>,
    next_request_number: u64,
    requests: FuturesUnordered<BoxFuture<'static, Lookup>>,
}

impl<T> TimelineLookups<T> {
    pub(crate) fn new(catalog: CatalogClient) -> Self {
        Self {
            catalog,
            waiting: FxHashMap::default(),
            unsent: Vec::new(),
            next_request_number: 0,
            requests: FuturesUnordered::new(),
        }
    }

    pub(crate) fn add_timeline(&mut self, timeline: TimelineId, value: T) {
        let entry = (self.next_request_number, value);
        self.waiting.insert(timeline, entry);
        self.unsent.push(timeline);
    }

    pub(crate) fn remove_timeline(&mut self, timeline: TimelineId) -> Option<T> {
        self.waiting.remove(&timeline).map(|(_, value)| value)
    }

    /// Returns timelines that the catalog now holds if they exist, unless their lookup has failed
    /// permanently. Cancel-safe.
    pub(crate) async fn next_timelines(
        &mut self,
    ) -> (Vec<(TimelineId, T)>, Result<(), StoreError>) {
        if !self.unsent.is_empty() {
            let (catalog, timelines) = (self.catalog.clone(), std::mem::take(&mut self.unsent));
            let number = self.next_request_number;
            self.next_request_number += 1;
            self.requests.push(Box::pin(async move {
                while let Err(error) = catalog.look_up_timelines(&timelines).await {
                    tracing::warn!(%error, "cannot look up timelines");
                    if !error.is_transient() {
                        return (number, timelines, Err(error));
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                (number, timelines, Ok(()))
            }));
        }
        let Some((number, timelines, result)) = self.requests.next().await else {
            return std::future::pending().await;
        };
        let take_value = |timeline| match self.waiting.entry(timeline) {
            Entry::Occupied(entry) if entry.get().0 == number => Some((timeline, entry.remove().1)),
            _ => None,
        };
        (
            timelines.into_iter().filter_map(take_value).collect(),
            result,
        )
    }
}
