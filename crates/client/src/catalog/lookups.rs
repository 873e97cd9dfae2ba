//! Looks up timelines for a caller that cannot wait.

use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use rustc_hash::FxHashSet;
use walbroker_core::TimelineId;
use walbroker_remote_store::CatalogClient;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The timelines that are added between two polls share one request.
pub(crate) struct TimelineLookups {
    catalog: CatalogClient,
    waiting: FxHashSet<TimelineId>,
    unsent: Vec<TimelineId>,
    requests: FuturesUnordered<BoxFuture<'static, Vec<TimelineId>>>,
}

impl TimelineLookups {
    pub(crate) fn new(catalog: CatalogClient) -> Self {
        Self {
            catalog,
            waiting: FxHashSet::default(),
            unsent: Vec::new(),
            requests: FuturesUnordered::new(),
        }
    }

    pub(crate) fn add_timeline(&mut self, timeline: TimelineId) {
        self.waiting.insert(timeline);
        self.unsent.push(timeline);
    }

    pub(crate) fn remove_timeline(&mut self, timeline: TimelineId) {
        self.waiting.remove(&timeline);
    }

    /// Returns timelines that the catalog now holds if they exist. Cancel-safe.
    pub(crate) async fn next_timelines(&mut self) -> Vec<TimelineId> {
        if !self.unsent.is_empty() {
            let (catalog, timelines) = (self.catalog.clone(), std::mem::take(&mut self.unsent));
            self.requests.push(Box::pin(async move {
                while let Err(error) = catalog.look_up_timelines(&timelines).await {
                    tracing::warn!(%error, "cannot look up timelines");
                    if !error.is_transient() {
                        break;
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                timelines
            }));
        }
        let Some(mut timelines) = self.requests.next().await else {
            return std::future::pending().await;
        };
        timelines.retain(|timeline| self.waiting.remove(timeline));
        timelines
    }
}
