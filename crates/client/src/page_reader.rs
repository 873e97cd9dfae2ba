//! Reads pages from the page server that owns a timeline's shard.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::transport::Channel;
use tonic::{Code, Status};
use walbroker_core::catalog::{Catalog, ConsumerSpec};
use walbroker_core::page::HANDOVER_OVERLAP_DURATION;
use walbroker_core::{Lsn, NodeId, ShardId, TimelineId};
use walbroker_proto::v1::GetPageRequest;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_proto::{Identity, Transport, TransportError, format_error_chain};
use walbroker_remote_store::{CatalogClient, StoreError};

use crate::catalog::wait_for_catalog;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// How long the reader waits beyond its timeout for the server's error, which names the cause.
const RESPONSE_MARGIN: Duration = Duration::from_millis(100);

/// The content of a page at one LSN.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// 8,192 bytes: zeros, overwritten by every record that ends at or below `lsn`.
    pub data: Bytes,
    /// The page server's applied position, at least the requested `min_lsn`.
    pub lsn: Lsn,
    /// The log below it is in a committed checkpoint.
    pub page_durable_lsn: Lsn,
}

/// Why a page was not read.
#[derive(Debug, thiserror::Error)]
pub enum PageReadError {
    #[error("timeline {0} is not in the catalog")]
    UnknownTimeline(TimelineId),
    #[error("timeline {0} has an external consumer, so no page server holds its pages")]
    ExternalConsumer(TimelineId),
    #[error("page server {node} refused the read: {}", status.message())]
    Refused { node: NodeId, status: Status },
    #[error("page server {node} did not return the page within {timeout:?}: {cause}")]
    Timeout {
        node: NodeId,
        timeout: Duration,
        cause: String,
    },
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Catalog(#[from] StoreError),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Route {
    node: NodeId,
    address: String,
}

struct RouteHistory {
    current: Route,
    /// The previous owner, and the time until which it is asked. It serves until its successor
    /// streams, and any page that it returns is exact and satisfies `min_lsn`.
    previous: Option<(Route, Instant)>,
    last_read_time: Instant,
}

/// Reads pages, following shard moves and page server restarts. Clones share their connections.
///
/// ```no_run
/// # use std::time::Duration;
/// # use walbroker_client::{PageReadError, PageReader};
/// # use walbroker_core::{Lsn, TimelineId};
/// # async fn read_page(reader: PageReader, timeline: TimelineId, commit_lsn: Lsn) -> Result<(), PageReadError> {
/// // `commit_lsn` is the end of a committed record, so the page includes that record.
/// let page = reader.get_page(timeline, 7, commit_lsn, Duration::from_secs(10)).await?;
/// assert!(page.lsn >= commit_lsn);
/// assert_eq!(page.data.len(), 8192);
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct PageReader {
    transport: Transport,
    catalog: watch::Receiver<Arc<Catalog>>,
    request_refresh: Arc<dyn Fn() + Send + Sync>,
    lookups: Option<CatalogClient>,
    channels: Arc<Mutex<HashMap<Route, Channel>>>,
    route_histories: Arc<Mutex<HashMap<ShardId, RouteHistory>>>,
}

impl PageReader {
    /// Creates a reader that routes by `catalog`. It connects at the first read.
    pub fn new(transport: Transport, catalog: watch::Receiver<Arc<Catalog>>) -> Self {
        Self {
            transport,
            catalog,
            request_refresh: Arc::new(|| ()),
            lookups: None,
            channels: Arc::default(),
            route_histories: Arc::default(),
        }
    }

    /// Calls `request_refresh`, which must not block, when a failed request suggests that the
    /// catalog is stale. Without it, reads follow a shard move at the catalog's next poll.
    #[must_use]
    pub fn with_catalog_refresh(
        mut self,
        request_refresh: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        self.request_refresh = Arc::new(request_refresh);
        self
    }

    /// Makes the reader ask `catalog` for the timelines that it does not know.
    pub(crate) fn with_lookups(mut self, catalog: &CatalogClient) -> Self {
        self.lookups = Some(catalog.clone());
        self
    }

    /// Returns the page at an LSN of at least `min_lsn`, retrying for up to `timeout`.
    ///
    /// Only `min_lsn` guarantees freshness: a page server that replays its log after a restart
    /// answers a lower `min_lsn` with an older page than it did before.
    pub async fn get_page(
        &self,
        timeline: TimelineId,
        page_number: u32,
        min_lsn: Lsn,
        timeout: Duration,
    ) -> Result<Page, PageReadError> {
        let deadline = crate::clock::compute_deadline(timeout);
        if let Some(lookups) = &self.lookups
            && self.catalog.borrow().get_timeline(timeline).is_none()
        {
            Box::pin(lookups.look_up_timelines(&[timeline])).await?;
        }
        let mut catalog = self.catalog.clone();
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let (shard, route) = find_route(&catalog.borrow(), timeline)?;
            let node = route.node;
            let request = GetPageRequest {
                timeline: timeline.to_string(),
                page_number,
                min_lsn: min_lsn.0,
                timeout_ms: (deadline - Instant::now()).as_millis().max(1) as u32,
            };
            let channel = self.get_channel(&route)?;
            let result = tokio::select! {
                result = send_request(channel, &request) => result,
                Some(page) = self.read_previous_owner(shard, &route, &request) => Ok(page),
                // A paused server never answers, so the catalog has to end the request.
                () = wait_for_other_route(&mut catalog, timeline, &route) => continue,
                () = sleep_until(deadline + RESPONSE_MARGIN) => Err(Status::unavailable("no response")),
            };
            let status = match result {
                Ok(page) => return Ok(page),
                Err(status) if is_permanent(&status) => {
                    return Err(PageReadError::Refused { node, status });
                }
                Err(status) => status,
            };
            if status.code() == Code::Unavailable {
                // A new connection does not inherit the retransmission backoff of a cut one.
                self.channels.lock().remove(&route);
            }
            (self.request_refresh)();
            if Instant::now() + retry_delay >= deadline {
                let cause = std::error::Error::source(&status)
                    .map_or_else(|| status.message().to_owned(), format_error_chain);
                return Err(PageReadError::Timeout {
                    node,
                    timeout,
                    cause,
                });
            }
            tokio::select! {
                () = sleep(retry_delay) => retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY),
                () = wait_for_other_route(&mut catalog, timeline, &route) => {}
            }
        }
    }

    /// Returns `None` unless the shard has just moved to `route` and its previous owner answers.
    async fn read_previous_owner(
        &self,
        shard: ShardId,
        route: &Route,
        request: &GetPageRequest,
    ) -> Option<Page> {
        let previous = self.record_route(shard, route)?;
        send_request(self.get_channel(&previous).ok()?, request)
            .await
            .ok()
    }

    /// Returns the previous route of `shard` during a handover.
    fn record_route(&self, shard: ShardId, route: &Route) -> Option<Route> {
        let now = Instant::now();
        let mut histories = self.route_histories.lock();
        let history = histories.entry(shard).or_insert_with(|| RouteHistory {
            current: route.clone(),
            previous: None,
            last_read_time: now,
        });
        if history.current != *route {
            let previous = std::mem::replace(&mut history.current, route.clone());
            let end_time = history.last_read_time + HANDOVER_OVERLAP_DURATION;
            history.previous = (previous.node != route.node).then_some((previous, end_time));
        }
        history.last_read_time = now;
        history.previous.take_if(|(_, end_time)| *end_time <= now);
        history
            .previous
            .as_ref()
            .map(|(previous, _)| previous.clone())
    }

    fn get_channel(&self, route: &Route) -> Result<Channel, TransportError> {
        let mut channels = self.channels.lock();
        if let Some(channel) = channels.get(route) {
            return Ok(channel.clone());
        }
        let channel = self
            .transport
            .create_lazy_channel(&route.address, Identity::PageServer(route.node))?;
        channels.retain(|other, _| other.node != route.node);
        channels.insert(route.clone(), channel.clone());
        Ok(channel)
    }
}

async fn send_request(channel: Channel, request: &GetPageRequest) -> Result<Page, Status> {
    let response = PagesClient::new(channel)
        .get_page(request.clone())
        .await?
        .into_inner();
    Ok(Page {
        data: response.data,
        lsn: Lsn(response.lsn),
        page_durable_lsn: Lsn(response.page_durable_lsn),
    })
}

fn find_route(catalog: &Catalog, timeline: TimelineId) -> Result<(ShardId, Route), PageReadError> {
    let spec = catalog
        .get_timeline(timeline)
        .ok_or(PageReadError::UnknownTimeline(timeline))?;
    let ConsumerSpec::Shard(shard) = spec.consumer else {
        return Err(PageReadError::ExternalConsumer(timeline));
    };
    let owner = catalog
        .get_shard(shard)
        .and_then(|shard| catalog.get_node(shard.owner))
        .expect("every shard has a registered owner");
    let route = Route {
        node: owner.id,
        address: owner.address.clone(),
    };
    Ok((shard, route))
}

async fn wait_for_other_route(
    catalog: &mut watch::Receiver<Arc<Catalog>>,
    timeline: TimelineId,
    route: &Route,
) {
    let has_moved = |catalog: &Catalog| {
        !find_route(catalog, timeline).is_ok_and(|(_, current)| current == *route)
    };
    wait_for_catalog(catalog, has_moved).await
}

/// `NotFound` is transient, because the server's catalog may be older than the reader's.
fn is_permanent(status: &Status) -> bool {
    matches!(
        status.code(),
        Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated | Code::DataLoss
    )
}
