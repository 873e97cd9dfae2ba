//! Reads pages from the page servers that own and follow a timeline's shard.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tonic::transport::Channel;
use tonic::{Code, Response, Status};
use walbroker_catalog::{Catalog, ConsumerSpec};
use walbroker_client_core::pages::{ReadHedging, ReadPositions};
use walbroker_core::{Backoff, Lsn, NodeId, ShardId, TimelineId};
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_proto::v1::{GetPageRequest, GetPageResponse};
use walbroker_proto::{Identity, MAX_STREAM_COUNT, Transport, TransportError, format_error_chain};
use walbroker_remote_store::{CatalogClient, StoreError};

use crate::Clock;
use crate::catalog::wait_for_catalog;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(200));

/// How long the reader waits beyond its timeout for the server's error, which names the cause.
const RESPONSE_MARGIN: Duration = Duration::from_millis(100);

/// Together they carry fewer reads than a server allows a tenant, which leaves some to other readers.
const MAX_CHANNELS_PER_SERVER: usize = 3;

/// One call of [`PageReader::get_page`].
struct Read {
    request: GetPageRequest,
    /// Whether the page must be at exactly `min_lsn`.
    is_past: bool,
    timeout: Duration,
    deadline: Instant,
    /// Set when a server answers without the page, so that the others are asked without the hedge delay.
    has_failure: watch::Sender<bool>,
    /// Exists once a server lacks the page, and is held while one fetches it from the object store.
    fetch_lock: OnceLock<tokio::sync::Mutex<()>>,
}

/// The content of a page at one LSN.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// 8,192 bytes: zeros, overwritten by every record that ends at or below `lsn`.
    pub data: Bytes,
    /// The page server's applied position, at least the requested `min_lsn`, or the requested past LSN.
    pub lsn: Lsn,
    /// The log below it is in a committed checkpoint.
    pub page_durable_lsn: Lsn,
}

/// Why a page was not read.
#[derive(Debug, thiserror::Error)]
pub enum PageReadError {
    #[error("timeline {0} is not in the catalog")]
    UnknownTimeline(TimelineId),
    #[error(
        "timeline {0} has no page server, but an external consumer or none, so it has no pages"
    )]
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

/// Reads pages, following shard moves and page server restarts. A read that the shard's owner does
/// not answer within a few milliseconds goes to its follower too. Clones share their connections.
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
    /// Each request holds a reference to its channel.
    channels: Arc<Mutex<HashMap<Route, Vec<Arc<Channel>>>>>,
    hedging: Arc<Mutex<ReadHedging>>,
    clock: Clock,
    read_positions: Arc<Mutex<ReadPositions>>,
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
            hedging: Arc::default(),
            clock: Clock::start(),
            read_positions: Arc::default(),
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
    /// The LSN is also at least that of every page of `timeline` that this reader or a clone of it
    /// had returned when the call began.
    pub async fn get_page(
        &self,
        timeline: TimelineId,
        page_number: u32,
        min_lsn: Lsn,
        timeout: Duration,
    ) -> Result<Page, PageReadError> {
        (self.read_page(timeline, page_number, min_lsn, false, timeout)).await
    }

    /// Returns the page as it was at exactly `lsn`, retrying for up to `timeout`.
    ///
    /// Below [`crate::Client::get_archive_start_lsn`], it fails with [`PageReadError::Refused`] and
    /// [`Code::OutOfRange`].
    pub async fn get_past_page(
        &self,
        timeline: TimelineId,
        page_number: u32,
        lsn: Lsn,
        timeout: Duration,
    ) -> Result<Page, PageReadError> {
        (self.read_page(timeline, page_number, lsn, true, timeout)).await
    }

    async fn read_page(
        &self,
        timeline: TimelineId,
        page_number: u32,
        mut min_lsn: Lsn,
        is_past: bool,
        timeout: Duration,
    ) -> Result<Page, PageReadError> {
        let deadline = crate::clock::compute_deadline(timeout);
        if let Some(lookups) = &self.lookups
            && self.catalog.borrow().get_timeline(timeline).is_none()
        {
            tokio::time::timeout_at(deadline, Box::pin(lookups.look_up_timelines(&[timeline])))
                .await
                .map_err(|_| {
                    StoreError::CatalogUnavailable(format!(
                        "the lookup of timeline {timeline} exceeded the timeout of {timeout:?}"
                    ))
                })??;
        }
        if !is_past {
            min_lsn = min_lsn.max(self.read_positions.lock().get_lsn(timeline));
        }
        let read = Read {
            request: GetPageRequest {
                timeline: timeline.to_string(),
                page_number,
                min_lsn: min_lsn.0,
                ..GetPageRequest::default()
            },
            is_past,
            timeout,
            deadline,
            has_failure: watch::Sender::new(false),
            fetch_lock: OnceLock::new(),
        };
        let mut updates = self.catalog.clone();
        loop {
            let catalog = updates.borrow_and_update().clone();
            let shard = find_shard(&catalog, timeline, self.transport.get_own_identity())?;
            let routes = self.list_routes(&catalog, shard);
            // A paused server never answers, so the catalog has to end its request.
            let has_changed = |current: &Catalog| {
                current.get_version() != catalog.get_version()
                    && (current.get_timeline(timeline).is_none()
                        || self
                            .list_routes(current, shard)
                            .iter()
                            .any(|route| !routes.contains(route)))
            };
            let owner = catalog.get_consumer_node(ConsumerSpec::Shard(shard));
            tokio::select! {
                result = self.read_shard(&routes, owner, &read) => {
                    return result.inspect(|page| {
                        self.read_positions.lock().record_lsn(&catalog, timeline, page.lsn);
                    });
                }
                () = wait_for_catalog(&mut updates, has_changed) => {}
            }
        }
    }

    /// Returns the servers of `shard`, in the order in which they are asked.
    fn list_routes(&self, catalog: &Catalog, shard: ShardId) -> Vec<Route> {
        let servers = self
            .hedging
            .lock()
            .list_servers(self.clock.now(), catalog, shard);
        let build_route = |node| {
            let spec = catalog
                .get_node(node)
                .expect("a shard's servers are registered");
            Route {
                node,
                address: spec.address.clone(),
            }
        };
        servers.into_iter().map(build_route).collect()
    }

    /// Returns the first page that one of `routes` sends, or the owner's error.
    async fn read_shard(
        &self,
        routes: &[Route],
        owner: Option<NodeId>,
        read: &Read,
    ) -> Result<Page, PageReadError> {
        let (start_time, hedge_delay) = (
            self.clock.now(),
            self.hedging.lock().lookups.get_hedge_delay(),
        );
        let first = routes[0].node;
        let mut attempts = FuturesUnordered::new();
        for route in routes {
            attempts.push(async move {
                let node = route.node;
                if node != first {
                    let mut has_failure = read.has_failure.subscribe();
                    let _ = timeout(hedge_delay, has_failure.wait_for(|is_set| *is_set)).await;
                }
                (
                    node,
                    self.read_server(route, read, Some(node) == owner).await,
                )
            });
        }
        loop {
            match attempts
                .next()
                .await
                .expect("the owner's attempt ends the loop")
            {
                (node, Ok(page)) => {
                    if read.fetch_lock.get().is_none() {
                        let lookups = &mut self.hedging.lock().lookups;
                        lookups.record_answer(self.clock.now(), start_time, first, node);
                    }
                    return Ok(page);
                }
                (node, Err(error)) if Some(node) == owner => return Err(error),
                (_, Err(_)) => _ = read.has_failure.send_replace(true),
            }
        }
    }

    /// Asks one server until it answers, refuses permanently, or the deadline passes.
    async fn read_server(
        &self,
        route: &Route,
        read: &Read,
        is_owner: bool,
    ) -> Result<Page, PageReadError> {
        let (node, mut backoff) = (route.node, RETRY_BACKOFF);
        loop {
            let channel = self.get_channel(route)?;
            let client = PagesClient::new(Channel::clone(&channel));
            let response = self.request_page(read, |request| {
                let mut client = client.clone();
                async move {
                    let response = match read.is_past {
                        true => client.get_past_page(request).await,
                        false => client.get_page(request).await,
                    };
                    response.map(Response::into_inner)
                }
            });
            let result = timeout_at(read.deadline + RESPONSE_MARGIN, response).await;
            let is_answered = result.is_ok();
            let status = match result {
                Ok(Ok(page)) => return Ok(page),
                Ok(Err(status)) if is_permanent(&status) => {
                    return Err(PageReadError::Refused { node, status });
                }
                Ok(Err(status)) => status,
                Err(_) => Status::unavailable("no response"),
            };
            read.has_failure.send_replace(true);
            // Only a transport error has a source. The server's own status shows a working connection.
            let is_disconnected = !is_answered || std::error::Error::source(&status).is_some();
            if status.code() == Code::Unavailable && is_disconnected {
                self.remove_channels(route, &channel);
            }
            if is_owner {
                (self.request_refresh)();
            }
            let retry_delay = backoff.next_delay();
            if Instant::now() + retry_delay >= read.deadline {
                let cause = std::error::Error::source(&status)
                    .map_or_else(|| status.message().to_owned(), format_error_chain);
                // Another server may still answer in time.
                sleep_until(read.deadline).await;
                return Err(PageReadError::Timeout {
                    node,
                    timeout: read.timeout,
                    cause,
                });
            }
            sleep(retry_delay).await;
        }
    }

    /// Adds a channel if the others are full, so that no read queues behind those that wait for their `min_lsn`.
    fn get_channel(&self, route: &Route) -> Result<Arc<Channel>, TransportError> {
        let mut channels = self.channels.lock();
        if let Some(pool) = channels.get(route)
            && let Some(channel) = pool.iter().min_by_key(|channel| Arc::strong_count(channel))
            && (Arc::strong_count(channel) <= MAX_STREAM_COUNT as usize
                || pool.len() == MAX_CHANNELS_PER_SERVER)
        {
            return Ok(channel.clone());
        }
        let channel = self
            .transport
            .create_lazy_channel(&route.address, Identity::PageServer(route.node))?;
        let channel = Arc::new(channel);
        channels.retain(|other, _| other.node != route.node || other == route);
        channels
            .entry(route.clone())
            .or_default()
            .push(channel.clone());
        Ok(channel)
    }

    /// Removes the pool of `failed_channel`, unless it is replaced already. A new connection does not
    /// inherit the retransmission backoff of a cut one.
    fn remove_channels(&self, route: &Route, failed_channel: &Arc<Channel>) {
        let mut channels = self.channels.lock();
        if (channels.get(route).into_iter().flatten()).any(|it| Arc::ptr_eq(it, failed_channel)) {
            channels.remove(route);
        }
    }

    /// Asks one server's cache, and lets it fetch the page unless another server is doing so.
    async fn request_page<F: Future<Output = Result<GetPageResponse, Status>>>(
        &self,
        read: &Read,
        send_request: impl Fn(GetPageRequest) -> F,
    ) -> Result<Page, Status> {
        let mut response = send_request(read.build_request(true)).await?;
        if response.is_uncached {
            read.has_failure.send_replace(true);
            let (start_time, hedge_delay) = (
                Instant::now(),
                self.hedging.lock().fetches.get_hedge_delay(),
            );
            let fetch_lock = read.fetch_lock.get_or_init(Default::default);
            let _guard = timeout(hedge_delay, fetch_lock.lock()).await;
            response = send_request(read.build_request(false)).await?;
            self.hedging
                .lock()
                .fetches
                .record_latency(start_time.elapsed());
        }
        Ok(Page {
            data: response.data,
            lsn: Lsn(response.lsn),
            page_durable_lsn: Lsn(response.page_durable_lsn),
        })
    }
}

impl Read {
    fn build_request(&self, is_cache_only: bool) -> GetPageRequest {
        GetPageRequest {
            timeout_ms: (self.deadline - Instant::now()).as_millis().max(1) as u32,
            is_cache_only,
            ..self.request.clone()
        }
    }
}

fn find_shard(
    catalog: &Catalog,
    timeline: TimelineId,
    identity: Identity,
) -> Result<ShardId, PageReadError> {
    let spec = catalog
        .get_timeline(timeline)
        .ok_or(PageReadError::UnknownTimeline(timeline))?;
    let (ConsumerSpec::Shard(shard), Some(node)) =
        (spec.consumer, catalog.get_consumer_node(spec.consumer))
    else {
        return Err(PageReadError::ExternalConsumer(timeline));
    };
    if !identity.can_see_tenant(spec.tenant) {
        let message = format!("timeline {timeline} does not belong to the tenant of {identity}");
        return Err(PageReadError::Refused {
            node,
            status: Status::permission_denied(message),
        });
    }
    Ok(shard)
}

/// `NotFound` is transient, because the server's catalog may be older than the reader's.
fn is_permanent(status: &Status) -> bool {
    matches!(
        status.code(),
        Code::InvalidArgument
            | Code::PermissionDenied
            | Code::Unauthenticated
            | Code::DataLoss
            | Code::OutOfRange
    )
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    fn create_reader() -> PageReader {
        PageReader::new(Transport::default(), watch::channel(Arc::default()).1)
    }

    #[tokio::test]
    async fn full_channels_leave_reads_to_other_clients_of_the_tenant() {
        let (reader, address) = (create_reader(), "127.0.0.1:1".to_owned());
        let route = Route {
            node: NodeId(1),
            address,
        };
        let _channels = Vec::from_iter((0..20_000).map(|_| reader.get_channel(&route).unwrap()));
        assert_eq!(reader.channels.lock()[&route].len(), 3);
    }

    #[tokio::test]
    async fn late_failure_keeps_the_replacement_of_its_channel() {
        let (reader, address) = (create_reader(), "127.0.0.1:1".to_owned());
        let route = Route {
            node: NodeId(1),
            address,
        };
        let failed_channel = reader.get_channel(&route).unwrap();
        reader.remove_channels(&route, &failed_channel);
        let replacement = reader.get_channel(&route).unwrap();
        assert!(!Arc::ptr_eq(&replacement, &failed_channel));
        reader.remove_channels(&route, &failed_channel);
        assert!(Arc::ptr_eq(
            &replacement,
            &reader.get_channel(&route).unwrap()
        ));
    }

    /// Reads a page that neither of two servers has cached, and returns how many of them fetch it.
    async fn count_fetches(reader: &PageReader, fetch_millis: u64) -> u32 {
        let timeout = Duration::from_secs(1);
        let read = Read {
            request: GetPageRequest::default(),
            is_past: false,
            timeout,
            deadline: Instant::now() + timeout,
            has_failure: watch::Sender::new(false),
            fetch_lock: OnceLock::new(),
        };
        let fetch_count = &Cell::new(0);
        let send_request = |request: GetPageRequest| async move {
            if !request.is_cache_only {
                fetch_count.set(fetch_count.get() + 1);
                sleep(Duration::from_millis(fetch_millis)).await;
            }
            Ok(GetPageResponse {
                is_uncached: request.is_cache_only,
                ..GetPageResponse::default()
            })
        };
        let attempts = [(); 2].map(|()| reader.request_page(&read, send_request));
        let first = FuturesUnordered::from_iter(attempts).next().await;
        first.unwrap().unwrap();
        fetch_count.get()
    }

    /// The clock is simulated, and the first hedge delay is 250 ms.
    #[tokio::test(start_paused = true)]
    async fn second_server_fetches_an_uncached_page_only_after_the_hedge_delay() {
        for (fetch_millis, expected_count) in [(1, 1), (249, 1), (251, 2)] {
            let fetch_count = count_fetches(&create_reader(), fetch_millis).await;
            assert_eq!(fetch_count, expected_count, "fetch_millis {fetch_millis}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn adapted_hedge_delay_repeats_only_the_slowest_fetches() {
        let (reader, mut fetch_count) = (create_reader(), 0);
        for index in 0..2000 {
            fetch_count += count_fetches(&reader, 10 + index * 37 % 100).await;
        }
        assert!((2100..2300).contains(&fetch_count), "{fetch_count} fetches");
    }
}
