//! The catalog of a client that follows and changes it through the nodes.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Status, Streaming};
use walbroker_catalog::{BatchError, Catalog, CatalogPosition, Listing, Proposal};
use walbroker_core::progress::NodeRole;
use walbroker_core::{Backoff, CatalogVersion, ConsumerSpec, FormatLevel, NodeId, TimelineId};
use walbroker_proto::Transport;
use walbroker_proto::catalog::{MAX_BULK_BYTES, MAX_WATCHED_TIMELINES};
use walbroker_proto::v1::catalog_client::CatalogClient as GrpcClient;
use walbroker_proto::v1::{CatalogUpdate, WatchCatalogRequest};
use walbroker_remote_store::{
    CatalogClient, CatalogNodes, CatalogQuery, CommitOutcome, ENCODED_TIMELINE_BYTES, StoreError,
    run_work,
};

use super::calls::{NodeCaller, Target, decode_node_batch, is_refusal};
use super::pins::TimelinePins;
use super::route::Route;
use super::versions::{find_later_version, find_node_with_store};
use crate::ClientError;

/// Three missed heartbeats.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A node answers a request at once. After this long, the client asks the others for a later version.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
/// What each timeline of the client adds to that, because the next node must send them all again.
const ANSWER_TIMEOUT_PER_TIMELINE: Duration = Duration::from_micros(4);
/// Replaces [`SILENCE_TIMEOUT`] while a node prepares every timeline.
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
/// The node that has accepted a proposal may itself have to replace a committer.
const RESULT_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(1));
/// While its node has no store, a client asks one other node for its version at this mean interval.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);
/// How many other nodes it asks before it accepts such a node's listing.
const LISTING_COMPARISON_COUNT: usize = 3;
/// A node admits only 64 short fields in a request.
const MAX_NAMES_PER_REQUEST: usize = 40;

type Reply = oneshot::Sender<Result<(), StoreError>>;

/// Connects to any of `addresses`. Later, the client also asks the log nodes of the catalog.
pub(crate) async fn connect_to_nodes(
    transport: &Transport,
    addresses: &[String],
    first_query: CatalogQuery,
    timeout: Duration,
) -> Result<CatalogClient, ClientError> {
    connect_with_pins(transport, addresses, first_query, None, timeout).await
}

/// With `pins`, the catalog forgets the timelines that were looked up and are no longer pinned.
pub async fn connect_with_pins(
    transport: &Transport,
    addresses: &[String],
    first_query: CatalogQuery,
    pins: Option<TimelinePins>,
    timeout: Duration,
) -> Result<CatalogClient, ClientError> {
    if addresses.is_empty() {
        let reason = "nodes is empty: expected the address of a log node";
        return Err(StoreError::InvalidSettings(reason.to_owned()).into());
    }
    let create_target = |address: &String| {
        let (address, identity) = (address.trim().to_owned(), None);
        let target = Target { address, identity };
        target.create_channel(transport).map(|_| target)
    };
    let seeds = addresses
        .iter()
        .map(create_target)
        .collect::<Result<_, _>>()?;
    let (client, answer) = start_watcher(
        transport,
        seeds,
        None,
        Catalog::default(),
        first_query,
        pins,
        timeout,
    );
    answer.await?;
    Ok(client)
}

/// Also returns the answer to `first_query`.
pub(super) fn start_watcher(
    transport: &Transport,
    seeds: Vec<Target>,
    route: Option<Box<dyn Route>>,
    catalog: Catalog,
    first_query: CatalogQuery,
    pins: Option<TimelinePins>,
    timeout: Duration,
) -> (CatalogClient, BoxFuture<'static, Result<(), StoreError>>) {
    let (catalog, receiver) = watch::channel(Arc::new(catalog));
    let (queries, query_receiver) = mpsc::unbounded_channel();
    let shared = Arc::new(Shared {
        caller: NodeCaller::new(transport.clone()),
        seeds,
        route,
        catalog,
        queries,
        timeout,
        current_node: Mutex::default(),
        failed_addresses: Mutex::default(),
        is_listing_confirmed: AtomicBool::new(true),
        has_all_timelines: AtomicBool::new(false),
        next_page_id: Mutex::default(),
        last_failure: Mutex::new("no node has answered".to_owned()),
    });
    let nodes = Nodes(shared.clone());
    let answer = nodes.send_query(first_query);
    let mut watcher = Watcher {
        shared: shared.clone(),
        queries: query_receiver,
        pending: VecDeque::new(),
        last_sequence: 0,
        recovery_version: None,
        next_node: None,
        has_all_timelines: false,
        consumers: Vec::new(),
        database_pool: None,
        pins,
    };
    tokio::spawn(async move {
        let is_connected = || shared.current_node.lock().is_some();
        let reloads = (shared.route.as_ref()).map(|route| route.reload_addresses(&is_connected));
        tokio::select! {
            () = shared.catalog.closed() => {}
            Some(()) = OptionFuture::from(reloads) => {}
            () = watcher.run_watches() => {}
        }
    });
    (CatalogClient::from_nodes(Arc::new(nodes), receiver), answer)
}

struct Shared {
    caller: NodeCaller,
    seeds: Vec<Target>,
    route: Option<Box<dyn Route>>,
    catalog: watch::Sender<Arc<Catalog>>,
    /// Each query has a caller or is merged with an earlier one, which bounds the queue.
    queries: mpsc::UnboundedSender<(CatalogQuery, Reply)>,
    timeout: Duration,
    /// The node of the last watch.
    current_node: Mutex<Option<Target>>,
    /// The nodes whose watch has failed, each once, with the latest failure last.
    failed_addresses: Mutex<Vec<String>>,
    last_failure: Mutex<String>,
    is_listing_confirmed: AtomicBool,
    /// Set once a node has answered a listing with all of them.
    has_all_timelines: AtomicBool,
    next_page_id: Mutex<Option<TimelineId>>,
}

impl Shared {
    /// Returns each address once: `current_node`, the others in random order, and `failed_addresses`.
    fn list_targets(&self) -> Vec<Target> {
        let catalog = self.catalog.borrow().clone();
        let log_nodes = catalog.iter_active_nodes(NodeRole::LogNode);
        let mut targets = self.seeds.clone();
        targets.extend(self.route.iter().flat_map(|route| route.get_log_nodes()));
        targets.extend(log_nodes.map(Target::from));
        order_targets(&mut targets, &self.failed_addresses.lock());
        if let Some(current) = self.current_node.lock().clone() {
            targets.retain(|target| target.address != current.address);
            targets.insert(0, current);
        }
        targets
    }

    async fn find_later_version(&self, target_count: usize) -> Option<(Target, CatalogVersion)> {
        let catalog = self.catalog.borrow().clone();
        let address = self.current_node.lock().clone()?.address;
        find_later_version(&self.caller.transport, &catalog, &address, target_count).await
    }

    /// Returns a node with a version that the watch has not delivered in time. During a store outage of
    /// the whole fleet there is none, so no client moves.
    async fn wait_for_missed_version(self: Arc<Self>) -> (Target, CatalogVersion) {
        loop {
            sleep(COMPARISON_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
            if let Some((node, version)) = self.find_later_version(1).await {
                sleep(SILENCE_TIMEOUT).await;
                if self.catalog.borrow().get_version() < version {
                    return (node, version);
                }
            }
        }
    }

    /// Returns a node with a later version, once the current one is late in answering a request.
    async fn wait_for_substitute(self: Arc<Self>) -> (Target, CatalogVersion) {
        let timeline_count = self.catalog.borrow().count_held_timelines();
        loop {
            sleep(ANSWER_TIMEOUT + ANSWER_TIMEOUT_PER_TIMELINE * timeline_count as u32).await;
            if let Some(substitute) = self.find_later_version(LISTING_COMPARISON_COUNT).await {
                return substitute;
            }
        }
    }

    /// Returns a node, possibly the current one, that can answer a lookup of an absent timeline.
    async fn wait_for_store_access(self: Arc<Self>) -> Target {
        let mut backoff = RETRY_BACKOFF;
        loop {
            let (catalog, mut targets) = (self.catalog.borrow().clone(), self.list_targets());
            targets.truncate(1 + LISTING_COMPARISON_COUNT);
            targets.reverse();
            match find_node_with_store(&self.caller.transport, &catalog, targets).await {
                Some(target) => return target,
                None => sleep(backoff.next_delay()).await,
            }
        }
    }

    fn build_timeout_error(&self, cause: &str) -> StoreError {
        StoreError::CatalogUnavailable(format!("no answer within {:?}: {cause}", self.timeout))
    }
}

fn order_targets(targets: &mut Vec<Target>, failed_addresses: &[String]) {
    targets.sort_by(|first, second| first.address.cmp(&second.address));
    targets.dedup_by(|first, second| first.address == second.address);
    targets.shuffle(&mut rand::rng());
    targets.sort_by_cached_key(|target| {
        failed_addresses
            .iter()
            .position(|address| *address == target.address)
    });
}

struct Nodes(Arc<Shared>);

impl CatalogNodes for Nodes {
    fn send_query(&self, query: CatalogQuery) -> BoxFuture<'static, Result<(), StoreError>> {
        let (shared, (reply, receiver)) = (self.0.clone(), oneshot::channel());
        _ = shared.queries.send((query, reply));
        Box::pin(async move {
            match timeout(shared.timeout, receiver).await {
                Ok(Ok(result)) => result,
                Ok(Err(_)) | Err(_) => Err(shared.build_timeout_error(&shared.last_failure.lock())),
            }
        })
    }

    fn is_listing_confirmed(&self) -> bool {
        self.0.is_listing_confirmed.load(Ordering::Relaxed)
    }

    fn has_all_timelines(&self) -> bool {
        self.0.has_all_timelines.load(Ordering::Relaxed)
    }

    fn get_next_page_id(&self) -> Option<TimelineId> {
        *self.0.next_page_id.lock()
    }

    #[cfg(feature = "store")]
    fn find_store(&self) -> Option<&walbroker_remote_store::RemoteStore> {
        self.0.route.as_deref().map(Route::get_store)
    }

    fn submit_proposal<'a>(
        &'a self,
        proposal: &'a Proposal,
    ) -> BoxFuture<'a, Result<CommitOutcome, StoreError>> {
        Box::pin(self.send_until_answered(proposal, self.0.route.as_deref()))
    }
}

impl Nodes {
    /// With `route`, only nodes that use its store accept `proposal`.
    async fn send_until_answered(
        &self,
        proposal: &Proposal,
        route: Option<&dyn Route>,
    ) -> Result<CommitOutcome, StoreError> {
        let (shared, start_time, mut backoff) = (&self.0, Instant::now(), RETRY_BACKOFF);
        let mut failure_count = 0;
        loop {
            let catalog = shared.catalog.borrow().clone();
            // A node that gets a store name commits by itself, so all clients must prefer the same one.
            let committers = catalog
                .list_committers()
                .into_iter()
                .filter(|_| route.is_some());
            let mut targets = Vec::from_iter(committers.map(Target::from));
            // A few at a time, so that the timeout is checked.
            let max_count = targets.len().max(3);
            let mut other_targets = shared.list_targets();
            other_targets.retain(|target| !targets.contains(target));
            targets.extend(other_targets);
            let (count, offset) = (
                targets.len().min(max_count),
                failure_count % targets.len().max(1),
            );
            targets.rotate_left(offset);
            let store = route.map_or("", Route::get_required_name);
            let destination = (catalog.get_cluster_id(), store);
            let result = (shared.caller)
                .send_proposal(&targets[..count], destination, proposal, RESULT_TIMEOUT)
                .await;
            match (result, route) {
                (Ok(outcome), _) => return Ok(outcome),
                (Err(status), _) if is_refusal(&status) => return Err(convert_refusal(&status)),
                (Err(status), Some(route)) if route.needs_probe(&status) => {
                    route
                        .confirm_probe(Box::pin(self.commit_probe()).await?)
                        .await?
                }
                (Err(status), _) if start_time.elapsed() >= shared.timeout => {
                    let cause = format!("{}; the change may still apply", status.message());
                    return Err(shared.build_timeout_error(&cause));
                }
                (Err(_), _) => failure_count += count,
            }
            sleep(backoff.next_delay()).await;
        }
    }

    /// Has the nodes commit a proposal without changes, for which they store a batch as for any other.
    async fn commit_probe(&self) -> Result<CatalogPosition, StoreError> {
        let probe = Proposal {
            id: rand::random(),
            base_version: self.0.catalog.borrow().get_version(),
            ..Proposal::default()
        };
        let query = CatalogQuery {
            min_version: self.send_until_answered(&probe, None).await?.get_version(),
            ..CatalogQuery::default()
        };
        self.send_query(query).await?;
        Ok(self.0.catalog.borrow().get_position())
    }
}

fn convert_refusal(status: &Status) -> StoreError {
    StoreError::CatalogRefusal(status.message().to_owned())
}

struct PendingQuery {
    sequence: u64,
    query: CatalogQuery,
    reply: Reply,
}

impl PendingQuery {
    /// Returns whether `catalog` answers the query without the node's confirmation.
    fn is_answered_by(&self, catalog: &Catalog) -> bool {
        let query = &self.query;
        !(query.needs_latest || query.listing.is_some() || query.consumer.is_some())
            && (query.database_names.iter()).all(|name| {
                catalog
                    .get_database(name)
                    .is_some_and(|it| catalog.get_timeline(it.timeline).is_some())
            })
            && query.database_pool.is_none()
            && catalog.get_version().0 >= query.min_version.0.max(1)
            && (query.timelines.iter()).all(|&timeline| catalog.get_timeline(timeline).is_some())
    }
}

struct Watcher {
    shared: Arc<Shared>,
    queries: mpsc::UnboundedReceiver<(CatalogQuery, Reply)>,
    pending: VecDeque<PendingQuery>,
    last_sequence: u64,
    /// Of the last update. It lets a node tell that the catalog's version belongs to a lost history.
    recovery_version: Option<u64>,
    /// A node that has a later version than that of the current watch.
    next_node: Option<Target>,
    /// Whether each watch asks for them.
    has_all_timelines: bool,
    consumers: Vec<NodeId>,
    database_pool: Option<String>,
    pins: Option<TimelinePins>,
}

impl Watcher {
    async fn run_watches(&mut self) {
        let mut backoff = RETRY_BACKOFF;
        loop {
            let start_time = Instant::now();
            let Err(mut status) = self.run_watch().await;
            if let Some(node) = self.shared.current_node.lock().take() {
                status = node.describe_failure(&status, &self.shared.caller.transport);
                let mut failed_addresses = self.shared.failed_addresses.lock();
                failed_addresses.retain(|address| *address != node.address);
                failed_addresses.push(node.address);
            }
            *self.shared.current_node.lock() = self.next_node.take();
            tracing::debug!(cause = status.message(), "the catalog watch has ended");
            status
                .message()
                .clone_into(&mut self.shared.last_failure.lock());
            if is_refusal(&status) {
                for pending in self.pending.drain(..) {
                    _ = pending.reply.send(Err(convert_refusal(&status)));
                }
            }
            if start_time.elapsed() > SILENCE_TIMEOUT {
                backoff.reset_delay();
            }
            sleep(backoff.next_delay().mul_f64(rand::random_range(0.5..1.0))).await;
        }
    }

    async fn run_watch(&mut self) -> Result<Infallible, Status> {
        if let Some(pins) = &self.pins {
            pins.evict_timelines(&self.shared.catalog).await;
        }
        let (requests, mut updates) = self.open_watch().await?;
        // The first update replaces the catalog.
        let (mut catalog, mut snapshot) = (None, None);
        let mut update_time = Instant::now();
        // A node answers each request with an update. The queries that arrive until then share one.
        let (mut may_send, mut is_first) = (false, true);
        let (mut comparison, mut substitution, mut store_search) = (None, None, None);
        let (mut queries, mut batch) = (Vec::new(), Vec::new());
        loop {
            let is_listing = (self.has_all_timelines || !self.consumers.is_empty())
                && catalog.is_none()
                || (self.pending.iter()).any(|pending| pending.query.listing.is_some());
            let timeout = if is_listing {
                LISTING_TIMEOUT
            } else {
                SILENCE_TIMEOUT
            };
            tokio::select! {
                biased;
                update = updates.message() => {
                    let mut update = update?.ok_or_else(|| Status::unavailable("the watch has ended"))?;
                    batch.extend_from_slice(&update.batch);
                    if batch.len() > MAX_BULK_BYTES {
                        return Err(Status::out_of_range(format!("an update exceeds {MAX_BULK_BYTES} bytes")));
                    }
                    if !update.is_batch_prefix {
                        update.batch = std::mem::take(&mut batch).into();
                        if self.apply_update(&mut catalog, &mut snapshot, &mut update).await? {
                            self.recovery_version = update.recovery_version;
                            if !update.is_store_failing {
                                comparison = None;
                            } else if comparison.is_none() {
                                comparison = Some(Box::pin(self.shared.clone().wait_for_missed_version()));
                            }
                            if !self.answer_queries(&update, is_first).await? {
                                store_search = None;
                            } else if store_search.is_none() {
                                store_search = Some(Box::pin(self.shared.clone().wait_for_store_access()));
                            }
                            (may_send, is_first) = (true, false);
                        }
                    }
                    (update_time, substitution) = (Instant::now(), None);
                }
                _ = self.queries.recv_many(&mut queries, usize::MAX), if may_send => {
                    let sent_count = self.pending.len();
                    self.add_queries(queries.drain(..));
                    if self.pending.len() > sent_count {
                        let request = self.create_request(CatalogQuery::default(), sent_count);
                        for request in self.split_request(request, sent_count) {
                            _ = requests.send(request);
                        }
                        may_send = false;
                        substitution = Some(Box::pin(self.shared.clone().wait_for_substitute()));
                    }
                }
                Some((node, version)) = OptionFuture::from(substitution.as_mut()), if !is_listing => {
                    return Err(self.select_next_node(node, version));
                }
                Some((node, version)) = OptionFuture::from(comparison.as_mut()) => {
                    return Err(self.select_next_node(node, version));
                }
                Some(node) = OptionFuture::from(store_search.as_mut()) => {
                    self.next_node = Some(node);
                    return Err(Status::unavailable("it has failed to read the object store"));
                }
                () = sleep_until(update_time + timeout) => {
                    return Err(Status::unavailable(format!("no update within {timeout:?}")));
                }
            }
        }
    }

    /// Returns the error that ends the current watch.
    fn select_next_node(&mut self, node: Target, version: CatalogVersion) -> Status {
        let address = &self.next_node.insert(node).address;
        Status::unavailable(format!(
            "it lacks catalog version {version}, which node {address} has"
        ))
    }

    /// Fails if another node has a later version than the listings up to `answered_sequence`. They then
    /// need that version and no further comparison, which continuous changes could fail indefinitely.
    async fn compare_listings(&mut self, answered_sequence: u64) -> Result<(), Status> {
        let needs_comparison = |pending: &PendingQuery| {
            let query = &pending.query;
            pending.sequence <= answered_sequence
                && query.listing.is_some()
                && query.min_version == CatalogVersion(0)
                && !(query.needs_latest || query.accepts_outdated_listing)
        };
        if !self.pending.iter().any(needs_comparison) {
            return Ok(());
        }
        // A silent node must not make the listing exceed its timeout.
        let search = self.shared.find_later_version(LISTING_COMPARISON_COUNT);
        let Ok(Some((node, version))) = timeout(self.shared.timeout / 4, search).await else {
            return Ok(());
        };
        for pending in self.pending.iter_mut().filter(|it| needs_comparison(it)) {
            pending.query.min_version = version;
        }
        Err(self.select_next_node(node, version))
    }

    /// Asks a node for everything that this client follows or waits for.
    async fn open_watch(
        &mut self,
    ) -> Result<
        (
            mpsc::UnboundedSender<WatchCatalogRequest>,
            Streaming<CatalogUpdate>,
        ),
        Status,
    > {
        let queries: Vec<_> = std::iter::from_fn(|| self.queries.try_recv().ok()).collect();
        self.add_queries(queries);
        self.pending.retain(|pending| !pending.reply.is_closed());
        let catalog = self.shared.catalog.borrow().clone();
        let mut query = CatalogQuery {
            min_version: catalog.get_version(),
            ..CatalogQuery::default()
        };
        if !self.has_all_timelines {
            // The consumers select their timelines, of which there can be more than a watch may name.
            let consumers =
                Vec::from_iter(self.consumers.iter().copied().map(ConsumerSpec::External));
            let is_large = catalog.count_held_timelines() > MAX_WATCHED_TIMELINES / 2;
            let specs = catalog.iter_timelines();
            let specs = specs.filter(|spec| !(is_large && consumers.contains(&spec.consumer)));
            query.timelines = specs.map(|spec| spec.id).collect();
        }
        let mut first_request = self.create_request(query, 0);
        first_request.recovery_version = self.recovery_version;
        first_request.consumers = self.consumers.iter().map(|node| node.0).collect();
        if self.has_all_timelines {
            first_request.set_listing(Listing::All);
        }
        let first_requests = self.split_request(first_request, 0);
        let start_call = |channel| {
            let (requests, receiver) = mpsc::unbounded_channel();
            let messages = stream::iter(first_requests.clone());
            let messages = messages.chain(UnboundedReceiverStream::new(receiver));
            let mut client = GrpcClient::new(channel).max_decoding_message_size(MAX_BULK_BYTES);
            async move { Ok((requests, client.watch_catalog(messages).await?.into_inner())) }
        };
        let (caller, targets) = (&self.shared.caller, self.shared.list_targets());
        let (index, watch) = (caller.call_first_node(&targets, Duration::ZERO, start_call)).await?;
        *self.shared.current_node.lock() = Some(targets[index].clone());
        Ok(watch)
    }

    /// Merges `query` with the pending ones from `first_index` on.
    fn create_request(
        &mut self,
        mut query: CatalogQuery,
        first_index: usize,
    ) -> WatchCatalogRequest {
        let mut consumers = Vec::new();
        for PendingQuery { query: other, .. } in self.pending.range(first_index..) {
            consumers.extend(other.consumer.map(|node| node.0));
            // One request has one listing, and all timelines include those of any other.
            query.listing = match (query.listing, other.listing) {
                (Some(first), Some(second)) if first != second => Some(Listing::All),
                (first, second) => first.or(second),
            };
            query.timelines.extend(&other.timelines);
            query
                .database_names
                .extend_from_slice(&other.database_names);
            query.min_version = query.min_version.max(other.min_version);
            query.needs_latest |= other.needs_latest;
            query.accepts_outdated_listing |= other.accepts_outdated_listing;
            query.accepts_unverified_listing |= other.accepts_unverified_listing;
        }
        query.timelines.sort_unstable();
        query.timelines.dedup();
        self.last_sequence += 1;
        let mut request = WatchCatalogRequest {
            sequence: self.last_sequence,
            timelines: query.timelines.iter().map(ToString::to_string).collect(),
            consumers,
            database_names: query.database_names,
            database_pool: self.database_pool.clone(),
            min_version: query.min_version.0,
            needs_latest: query.needs_latest,
            use_stored_format: true,
            max_format_level: FormatLevel::LATEST.0,
            accepts_batch_prefixes: true,
            accepts_outdated_listing: query.accepts_outdated_listing,
            accepts_unverified_listing: query.accepts_unverified_listing,
            accepts_snapshot_parts: true,
            ..WatchCatalogRequest::default()
        };
        if let Some(listing) = query.listing {
            request.set_listing(listing);
        }
        request
    }

    /// Moves the excess names of `request` to further requests. The queries by name from `first_index`
    /// on then wait for the last one.
    fn split_request(
        &mut self,
        mut request: WatchCatalogRequest,
        first_index: usize,
    ) -> Vec<WatchCatalogRequest> {
        let mut names = std::mem::take(&mut request.database_names);
        names.sort_unstable();
        names.dedup();
        let mut chunks = names.chunks(MAX_NAMES_PER_REQUEST).map(<[_]>::to_vec);
        request.database_names = chunks.next().unwrap_or_default();
        let mut requests = vec![request];
        for database_names in chunks {
            self.last_sequence += 1;
            requests.push(WatchCatalogRequest {
                sequence: self.last_sequence,
                database_names,
                ..WatchCatalogRequest::default()
            });
        }
        for pending in self.pending.range_mut(first_index..) {
            if !pending.query.database_names.is_empty() {
                pending.sequence = self.last_sequence;
            }
        }
        requests
    }

    /// Answers each query, or adds it to the next request.
    fn add_queries(&mut self, queries: impl IntoIterator<Item = (CatalogQuery, Reply)>) {
        let catalog = self.shared.catalog.borrow().clone();
        let sequence = self.last_sequence + 1;
        let mut named_count = if self.has_all_timelines {
            0
        } else {
            catalog.count_held_timelines()
        };
        for (mut query, reply) in queries {
            let is_followed =
                |node: &mut NodeId| self.has_all_timelines || self.consumers.contains(node);
            query.consumer.take_if(is_followed);
            self.consumers.extend(query.consumer);
            let pending = PendingQuery {
                sequence,
                query,
                reply,
            };
            let query = &pending.query;
            let is_hint =
                pending.reply.is_closed() && query.timelines.is_empty() && query.consumer.is_none();
            // A name can move to another timeline, so its answer waits for an update.
            if pending.is_answered_by(&catalog) && query.database_names.is_empty()
                || is_hint && self.pending.iter().any(|other| other.query.needs_latest)
            {
                _ = pending.reply.send(Ok(()));
            } else if !query.timelines.is_empty()
                && named_count + query.timelines.len() > MAX_WATCHED_TIMELINES
            {
                _ = pending.reply.send(Err(StoreError::CatalogRefusal(format!(
                    "a client looks up at most {MAX_WATCHED_TIMELINES} timelines by id"
                ))));
            } else {
                named_count += query.timelines.len();
                self.has_all_timelines |= query.listing == Some(Listing::All);
                self.database_pool = query.database_pool.clone().or(self.database_pool.take());
                self.pending.push_back(pending);
            }
        }
    }

    /// Applies and publishes the batch of `update`. Returns false if that is a part of `snapshot`.
    async fn apply_update(
        &self,
        catalog: &mut Option<Catalog>,
        snapshot: &mut Option<Catalog>,
        update: &mut CatalogUpdate,
    ) -> Result<bool, Status> {
        let timeline_count = update.batch.len() / ENCODED_TIMELINE_BYTES;
        let batch = decode_node_batch(std::mem::take(&mut update.batch)).await?;
        let previous = self.shared.catalog.borrow().clone();
        // Only the store or the first node may choose the cluster.
        let cluster = (previous.get_version().0 > 0).then(|| previous.get_cluster_id());
        let cluster = cluster.or(self.shared.route.as_deref().map(Route::get_cluster_id));
        let empty = Catalog::new(cluster.unwrap_or(batch.cluster));
        let is_part = batch.version == CatalogVersion(0);
        let has_changed =
            catalog.is_none() || !batch.is_empty() || batch.version != batch.base_version;
        let base = snapshot.take().or(catalog.take().filter(|_| !is_part));
        let mut next = base.unwrap_or(empty);
        let result = run_work(timeline_count, move || {
            if is_part {
                next.add_part(next.prepare_part(batch)?)?;
            } else {
                next.apply_batches(&[batch])?;
            }
            Ok::<_, BatchError>(next)
        });
        let mut next = (result.await).map_err(|error| Status::unavailable(error.to_string()))?;
        if is_part {
            *snapshot = Some(next);
            return Ok(false);
        }
        *catalog = Some(next.clone());
        if let Some(counts) = update.counts.take() {
            next.import_counts(counts.into());
        } else if !has_changed {
            return Ok(true);
        }
        self.shared.catalog.send_replace(Arc::new(next));
        Ok(true)
    }

    /// Returns whether a failed lookup waits for a node that can read the store.
    async fn answer_queries(
        &mut self,
        update: &CatalogUpdate,
        is_first: bool,
    ) -> Result<bool, Status> {
        let catalog = &self.shared.catalog.borrow().clone();
        let may_be_outdated = update.is_store_failing || update.is_isolated;
        if may_be_outdated {
            self.compare_listings(update.answered_sequence).await?;
        }
        for pending in std::mem::take(&mut self.pending) {
            let has_failed = pending.sequence <= update.failed_sequence;
            let is_confirmed = pending.sequence <= update.answered_sequence
                && !has_failed
                && pending.query.min_version <= catalog.get_version();
            if is_confirmed && pending.query.listing.is_some() {
                self.has_all_timelines |= !update.is_listing_partial;
                *self.shared.next_page_id.lock() = update.next_page_timeline.parse().ok();
                (self.shared.has_all_timelines)
                    .fetch_or(!update.is_listing_partial, Ordering::Relaxed);
                let is_current = pending.query.needs_latest
                    || !(may_be_outdated || pending.query.accepts_outdated_listing);
                (self.shared.is_listing_confirmed).store(is_current, Ordering::Relaxed);
            }
            if is_confirmed || pending.is_answered_by(catalog) {
                _ = pending.reply.send(Ok(()));
            } else if !(has_failed && pending.reply.is_closed()) {
                self.pending.push_back(pending);
            }
        }
        let has_failed_query = |pending: &PendingQuery| pending.sequence <= update.failed_sequence;
        let failed_queries = || self.pending.iter().filter(|it| has_failed_query(it));
        // A gateway's tenants share its watch, and a restart interrupts the lookups of all of them.
        let is_lookup =
            |query: &CatalogQuery| !(query.timelines.is_empty() && query.database_names.is_empty());
        if failed_queries().any(|it| self.pins.is_none() || !is_lookup(&it.query)) {
            return Err(Status::unavailable(update.failure.clone()));
        }
        let has_failed_lookup = failed_queries().next().is_some();
        if !update.failure.is_empty() {
            (update.failure).clone_into(&mut self.shared.last_failure.lock());
        }
        if self
            .pins
            .as_ref()
            .is_some_and(|pins| pins.needs_eviction(catalog))
        {
            self.next_node = self.shared.current_node.lock().take();
            return Err(Status::unavailable(
                "the watch restarts with fewer timelines",
            ));
        }
        if update.is_isolated && !is_first {
            return Err(Status::unavailable(
                "it reaches neither its peers nor the object store",
            ));
        }
        Ok(has_failed_lookup)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_address_is_listed_once_and_the_latest_failure_last() {
        let create_target = |address: &str| Target {
            address: address.to_owned(),
            identity: None,
        };
        for _ in 0..20 {
            let mut targets = ["a", "a", "b", "c"].map(create_target).to_vec();
            order_targets(&mut targets, &["c".to_owned(), "a".to_owned()]);
            assert_eq!(targets, ["b", "c", "a"].map(create_target));
        }
    }
}
