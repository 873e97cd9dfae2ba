//! Tells one client of the changes to its part of the catalog.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use rustc_hash::FxHashSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tonic::{Status, Streaming};
use walbroker_catalog::{
    Catalog, CatalogView, Listing, MAX_PART_TIMELINE_COUNT, check_database_name,
};
use walbroker_core::flow::Reservation;
use walbroker_core::{CatalogVersion, FormatLevel, NodeId, TimelineId};
use walbroker_proto::Identity;
use walbroker_proto::catalog::{
    MAX_WATCHED_CONSUMERS, MAX_WATCHED_TIMELINES, grow_reservation, parse_id,
};
use walbroker_proto::v1::{CatalogUpdate, WatchCatalogRequest};
use walbroker_remote_store::{CatalogFollower, MAX_INLINE_TIMELINES, StoreError, run_work};

use super::encoder::{SnapshotEncoder, UpdateEncoder, UpdateRequest};
use super::parts::{Parts, split_update};
use super::{CatalogService, ResponseStream};

/// The limits on the watches of one node, in all and for one tenant.
pub(super) const MAX_WATCH_COUNT: usize = 16_384;
const MAX_TENANT_WATCH_COUNT: usize = 4096;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a listing waits for the store, unless the node knows that it lacks a version.
const LISTING_STORE_TIMEOUT: Duration = Duration::from_secs(1);
/// What a timeline costs while it is selected by id, and while it is part of an unsent update.
const SELECTED_TIMELINE_BYTES: usize = 32;
const UNSENT_TIMELINE_BYTES: usize = 128;
/// A larger update counts as this size, so that it does not take the budget of other accounts.
const MAX_UPDATE_RESERVATION_BYTES: usize = 8 << 20;
const MEMORY_RETRY_DELAY: Duration = Duration::from_millis(10);

/// What the watches of one tenant share.
#[derive(Clone)]
pub(super) struct TenantPermits {
    watches: Arc<Semaphore>,
    /// Admits one update beyond the tenant's memory share, which its idle watches may fill indefinitely.
    excess_update: Arc<Semaphore>,
}

impl CatalogService {
    pub(super) fn start_watch(
        &self,
        identity: Identity,
        requests: Streaming<WatchCatalogRequest>,
    ) -> Result<ResponseStream<CatalogUpdate>, Status> {
        let tenant = match identity {
            Identity::Broker => {
                return Err(Status::permission_denied(
                    "a broker does not read the catalog",
                ));
            }
            _ => identity.get_tenant_restriction(),
        };
        let limit = tenant.map_or(MAX_WATCH_COUNT, |_| MAX_TENANT_WATCH_COUNT);
        let create_permits = || TenantPermits {
            watches: Arc::new(Semaphore::new(limit)),
            excess_update: Arc::new(Semaphore::new(1)),
        };
        let own_permits = (self.watch_permits.lock().entry(tenant))
            .or_insert_with(create_permits)
            .clone();
        let acquire_permit = |permits: Arc<Semaphore>, limit: usize| {
            (permits.try_acquire_owned())
                .map_err(|_| Status::resource_exhausted(format!("{limit} watches are open")))
        };
        let mut heads = self.follower.subscribe_to_head();
        let head = heads.borrow_and_update().clone();
        let watch = Watch {
            _permits: [
                acquire_permit(own_permits.watches, limit)?,
                acquire_permit(self.total_watch_permits.clone(), MAX_WATCH_COUNT)?,
            ],
            follower: self.follower.clone(),
            encoder: self.encoder.clone(),
            // The end of the requests frees their buffer, whose reservation ends then.
            requests: stream::try_unfold(requests, |mut requests| async {
                Ok(requests.message().await?.map(|request| (request, requests)))
            })
            .boxed(),
            selection_memory: self.create_reservation(identity),
            update_memory: self.create_reservation(identity),
            excess_update: own_permits.excess_update,
            excess_permit: None,
            view: Some(CatalogView::new(&head, tenant)),
            heads,
            head,
            unverified_catalog: None,
            use_stored_format: None,
            max_format_level: FormatLevel::default(),
            accepts_batch_prefixes: false,
            accepts_snapshot_parts: false,
            snapshot: None,
            needs_counts: false,
            unsent_parts: Box::new(std::iter::empty()),
            received: Progress::default(),
            confirmation: None,
            template: CatalogUpdate::default(),
            is_update_due: false,
            heartbeat_time: Instant::now(),
        };
        let updates = stream::try_unfold(watch, |mut watch| async {
            Ok(Some((watch.wait_for_message().await?, watch)))
        });
        Ok(updates.boxed())
    }
}

/// What the requests up to `sequence` still wait for.
#[derive(Default)]
struct Progress {
    sequence: u64,
    min_version: CatalogVersion,
    needs_latest: bool,
    absent_timelines: FxHashSet<TimelineId>,
    absent_databases: Vec<String>,
}

/// A read of the store that has started after the requests of its `Progress`.
type Confirmation = (Progress, BoxFuture<'static, Result<(), StoreError>>);

struct Watch {
    _permits: [OwnedSemaphorePermit; 2],
    follower: Arc<CatalogFollower>,
    encoder: Arc<UpdateEncoder>,
    requests: BoxStream<'static, Result<WatchCatalogRequest, Status>>,
    selection_memory: Reservation,
    /// Held until the transport asks for the next update.
    update_memory: Reservation,
    excess_update: Arc<Semaphore>,
    /// Held as long as `update_memory`.
    excess_permit: Option<OwnedSemaphorePermit>,
    heads: watch::Receiver<Arc<Catalog>>,
    /// The source of `view`.
    head: Arc<Catalog>,
    /// Replaces all later heads, which may belong to another history.
    unverified_catalog: Option<Arc<Catalog>>,
    /// `None` only while another thread works on it.
    view: Option<CatalogView>,
    /// `None` until the first request.
    use_stored_format: Option<bool>,
    max_format_level: FormatLevel,
    accepts_batch_prefixes: bool,
    accepts_snapshot_parts: bool,
    /// The rest of a snapshot that is being sent. It precedes every other update.
    snapshot: Option<SnapshotEncoder>,
    needs_counts: bool,
    /// Of the last update.
    unsent_parts: Parts<CatalogUpdate>,
    received: Progress,
    confirmation: Option<Confirmation>,
    /// The fields that every update repeats.
    template: CatalogUpdate,
    is_update_due: bool,
    heartbeat_time: Instant,
}

impl Watch {
    async fn wait_for_message(&mut self) -> Result<CatalogUpdate, Status> {
        if let Some(part) = self.unsent_parts.next() {
            // The thread also serves the writers' connections.
            tokio::task::yield_now().await;
            return Ok(part);
        }
        // The exhausted parts still hold their buffers.
        self.unsent_parts = Box::new(std::iter::empty());
        self.unsent_parts =
            split_update(self.wait_for_update().await?, self.accepts_batch_prefixes);
        Ok(self.unsent_parts.next().expect("an update has a part"))
    }

    async fn wait_for_update(&mut self) -> Result<CatalogUpdate, Status> {
        if let Some(update) = self.continue_snapshot().await {
            return Ok(update);
        }
        self.release_update();
        if self.use_stored_format.is_none() {
            let request = timeout(FIRST_REQUEST_TIMEOUT, self.requests.next()).await;
            let request = request
                .ok()
                .flatten()
                .transpose()?
                .ok_or_else(|| Status::deadline_exceeded("the watch has no request"))?;
            self.handle_request(request).await?;
        }
        loop {
            let work_size = self.follow_head().await;
            self.check_format_level()?;
            self.answer_requests();
            if let Some(update) = self.take_update(work_size).await {
                self.heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
                return Ok(update);
            }
            self.release_update();
            let confirmation = self.confirmation.as_mut().map(|(_, result)| result);
            tokio::select! {
                _ = self.heads.changed() => {}
                // A client may close its side of the stream and go on listening.
                Some(request) = self.requests.next() => self.handle_request(request?).await?,
                Some(result) = OptionFuture::from(confirmation) => {
                    self.follow_head().await;
                    self.finish_confirmation(result);
                }
                () = sleep_until(self.heartbeat_time) => self.is_update_due = true,
            }
        }
    }

    /// Fails if the client has asked for a branch that it would take for a log that begins at the fork.
    fn check_format_level(&self) -> Result<(), Status> {
        let lacks_branches =
            self.use_stored_format == Some(true) && self.max_format_level < FormatLevel::TAGGED;
        match self
            .view
            .as_ref()
            .and_then(CatalogView::find_selected_branch)
        {
            Some(branch) if lacks_branches => Err(Status::failed_precondition(format!(
                "timeline {branch} is a branch, whose inherited log this client would omit: upgrade the client"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the next part of `snapshot`, or its header.
    async fn continue_snapshot(&mut self) -> Option<CatalogUpdate> {
        let batch;
        (batch, self.snapshot) = self.encoder.encode_part(self.snapshot.take()?).await;
        let update = CatalogUpdate {
            batch,
            ..CatalogUpdate::default()
        };
        Some(if self.snapshot.is_some() {
            update
        } else {
            self.complete_update(update)
        })
    }

    async fn access_view<T: Send + 'static>(
        &mut self,
        work_size: usize,
        operation: impl FnOnce(&mut CatalogView) -> T + Send + 'static,
    ) -> T {
        let mut view = self.take_view(work_size).await;
        let (result, view) = run_work(work_size, move || (operation(&mut view), view)).await;
        self.view = Some(view);
        result
    }

    /// Waits until the memory budget admits work on `work_size` timelines.
    async fn take_view(&mut self, work_size: usize) -> CatalogView {
        if work_size > MAX_INLINE_TIMELINES && self.update_memory.get_size() == 0 {
            while !self.update_memory.has_capacity() && self.excess_permit.is_none() {
                let permit = timeout(
                    MEMORY_RETRY_DELAY,
                    self.excess_update.clone().acquire_owned(),
                );
                self.excess_permit = permit.await.ok().and_then(Result::ok);
            }
            self.reserve_update(work_size);
        }
        self.view.take().expect("one operation runs at a time")
    }

    fn release_update(&mut self) {
        self.update_memory.set_size(0);
        self.excess_permit = None;
    }

    fn reserve_update(&mut self, timeline_count: usize) {
        let byte_count = timeline_count.saturating_mul(UNSENT_TIMELINE_BYTES);
        self.update_memory
            .set_size(byte_count.min(MAX_UPDATE_RESERVATION_BYTES) as u64);
    }

    /// Returns an estimate of the number of changed timelines.
    async fn follow_head(&mut self) -> usize {
        let head = self.heads.borrow_and_update().clone();
        let head = self.unverified_catalog.clone().unwrap_or(head);
        let previous = std::mem::replace(&mut self.head, head.clone());
        if Arc::ptr_eq(&head, &previous) {
            return 0;
        }
        let work_size = self
            .view
            .as_ref()
            .map_or(0, |view| view.estimate_work(&head));
        self.access_view(work_size, move |view| view.advance_source(&head))
            .await;
        work_size
    }

    async fn handle_request(&mut self, mut request: WatchCatalogRequest) -> Result<(), Status> {
        let recovery_version = self.head.get_recovery_version().0;
        if request
            .recovery_version
            .is_some_and(|version| version < recovery_version)
        {
            request.min_version = 0;
        }
        let listing = request.parse_listing()?;
        let mut timelines: Vec<TimelineId> = request
            .timelines
            .into_iter()
            .map(|text| parse_id("timeline", &text))
            .collect::<Result<_, _>>()?;
        grow_reservation(
            &mut self.selection_memory,
            timelines.len() * SELECTED_TIMELINE_BYTES,
        )?;
        let (mut names, pool) = (request.database_names, request.database_pool);
        names.retain(|name| check_database_name("database", name).is_ok());
        if self.use_stored_format.is_none() {
            self.use_stored_format = Some(request.use_stored_format);
            self.max_format_level = FormatLevel::from_message(request.max_format_level);
            self.accepts_batch_prefixes = request.accepts_batch_prefixes;
            self.accepts_snapshot_parts =
                request.accepts_snapshot_parts && request.use_stored_format;
            // The first update replaces the client's catalog, which goes back only in a recovery.
            let min_version = CatalogVersion(request.min_version);
            self.follower
                .wait_for_version(min_version)
                .await
                .map_err(to_status)?;
        }
        let has_all = request.all_timelines;
        if has_all
            && !self
                .view
                .as_ref()
                .is_some_and(CatalogView::has_all_timelines)
            && !request.needs_latest
            && !request.accepts_outdated_listing
        {
            let read = timeout(LISTING_STORE_TIMEOUT, self.follower.confirm_head()).await;
            self.template.is_store_failing = !matches!(read, Ok(Ok(())));
            let catalog = confirm_listing(&self.follower, request.accepts_unverified_listing);
            self.unverified_catalog = catalog.await.map_err(to_status)?;
        }
        // A partial listing does not grow, so the head must be current before it is selected.
        let is_confirmed =
            request.needs_latest && listing.is_some_and(|listing| listing != Listing::All);
        if is_confirmed {
            self.follower.confirm_head().await.map_err(to_status)?;
        }
        self.follow_head().await;
        let (consumers, view) = (request.consumers, self.view.as_ref());
        if view.map_or(0, CatalogView::get_consumer_count) + consumers.len() > MAX_WATCHED_CONSUMERS
        {
            return Err(Status::out_of_range(format!(
                "a watch names at most {MAX_WATCHED_CONSUMERS} consumers"
            )));
        }
        let work_size = if has_all || pool.is_some() || !consumers.is_empty() {
            usize::MAX
        } else {
            timelines.len() + names.len()
        };
        let select_timelines = move |view: &mut CatalogView| {
            let next_page_id = listing.and_then(|listing| view.select_listing(listing));
            for consumer in consumers {
                view.select_consumer(NodeId(consumer));
            }
            timelines.retain(|&timeline| !view.select_timeline(timeline));
            names.retain(|name| !view.select_database(name));
            if let Some(pool) = pool {
                view.select_pool(&pool);
            }
            (timelines, names, view.get_selection_size(), next_page_id)
        };
        let (absent_timelines, absent_databases, selection_size, next_page_id) =
            self.access_view(work_size, select_timelines).await;
        if has_all {
            let is_partial = !self
                .view
                .as_ref()
                .is_some_and(CatalogView::has_all_timelines);
            self.template.is_listing_partial = is_partial;
            self.template.next_page_timeline =
                next_page_id.map(|id| id.to_string()).unwrap_or_default();
            self.needs_counts = is_partial && listing == Some(Listing::Summary);
        }
        let received = &mut self.received;
        received.absent_timelines.extend(absent_timelines);
        received.needs_latest |= !absent_databases.is_empty();
        received.absent_databases.extend(absent_databases);
        let absent_count = received.absent_timelines.len() + received.absent_databases.len();
        if selection_size.max(absent_count) > MAX_WATCHED_TIMELINES {
            return Err(Status::out_of_range(format!(
                "a watch names at most {MAX_WATCHED_TIMELINES} timelines"
            )));
        }
        let selected_count = selection_size + absent_count;
        grow_reservation(
            &mut self.selection_memory,
            selected_count * SELECTED_TIMELINE_BYTES,
        )?;
        received.sequence = received.sequence.max(request.sequence);
        received.min_version = received
            .min_version
            .max(CatalogVersion(request.min_version));
        received.needs_latest |= request.needs_latest && !is_confirmed;
        self.is_update_due = true;
        Ok(())
    }

    /// Answers the received requests, or starts the read of the store that they need.
    fn answer_requests(&mut self) {
        let version = self.head.get_version();
        let is_satisfied = |progress: &Progress| {
            !progress.needs_latest
                && progress.absent_timelines.is_empty()
                && progress.min_version <= version
        };
        if (self.confirmation.as_ref()).is_some_and(|(progress, _)| is_satisfied(progress)) {
            self.finish_confirmation(Ok(()));
        }
        if self.confirmation.is_some() || self.received.sequence == 0 {
            return;
        }
        let progress = std::mem::take(&mut self.received);
        if is_satisfied(&progress) {
            (self.template.answered_sequence, self.is_update_due) = (progress.sequence, true);
            return;
        }
        let (follower, min_version) = (self.follower.clone(), progress.min_version);
        let result = if progress.needs_latest || !progress.absent_timelines.is_empty() {
            follower.confirm_head().boxed()
        } else {
            async move { follower.wait_for_version(min_version).await }.boxed()
        };
        self.confirmation = Some((progress, result));
    }

    fn finish_confirmation(&mut self, result: Result<(), StoreError>) {
        let (Some((progress, _)), Some(view)) = (self.confirmation.take(), &mut self.view) else {
            return;
        };
        for name in &progress.absent_databases {
            view.select_database(name);
        }
        for &timeline in &progress.absent_timelines {
            if !self.received.absent_timelines.contains(&timeline) {
                view.deselect_absent_timeline(timeline);
            }
        }
        let (version, template) = (self.head.get_version(), &mut self.template);
        match result {
            Ok(()) if version >= progress.min_version => {
                template.answered_sequence = progress.sequence
            }
            result => {
                template.failed_sequence = progress.sequence;
                template.failure = result.err().map_or_else(
                    || describe_gap(progress.min_version, version),
                    |error| error.to_string(),
                );
            }
        }
        self.is_update_due = true;
    }

    async fn take_update(&mut self, work_size: usize) -> Option<CatalogUpdate> {
        let unsent_count = self.view.as_ref()?.count_unsent_timelines();
        let request = UpdateRequest {
            version: self.head.get_version(),
            work_size: work_size.max(unsent_count),
            is_required: std::mem::take(&mut self.is_update_due),
            use_stored_format: self.use_stored_format == Some(true),
            max_format_level: self.max_format_level,
        };
        let mut view = self.take_view(request.work_size).await;
        if self.accepts_snapshot_parts
            && view.is_source_unsent()
            && unsent_count > MAX_PART_TIMELINE_COUNT
        {
            self.snapshot = Some(SnapshotEncoder::new(
                view.take_source(),
                self.max_format_level,
            ));
            self.view = Some(view);
            return self.continue_snapshot().await;
        }
        let (changes, view) = self.encoder.encode_update(view, request).await;
        self.view = Some(view);
        let changes = changes?;
        self.reserve_update(unsent_count);
        Some(self.complete_update(changes))
    }

    fn complete_update(&mut self, changes: CatalogUpdate) -> CatalogUpdate {
        let (template, health) = (&mut self.template, self.follower.get_health());
        CatalogUpdate {
            cluster: self.head.get_cluster_id().to_string(),
            version: self.head.get_version().0,
            recovery_version: Some(self.head.get_recovery_version().0),
            answered_sequence: template.answered_sequence,
            failed_sequence: template.failed_sequence,
            failure: std::mem::take(&mut template.failure),
            is_isolated: health.is_isolated,
            is_store_failing: std::mem::take(&mut template.is_store_failing)
                || health.is_store_failing,
            is_listing_partial: template.is_listing_partial,
            next_page_timeline: template.next_page_timeline.clone(),
            counts: self.needs_counts.then(|| self.head.export_counts().into()),
            ..changes
        }
    }
}

/// Waits for every version that the node knows to exist. It does not fail for a store outage alone,
/// during which clients must be able to connect.
/// Returns the store's catalog instead if `accepts_unverified` and no other node can verify it.
async fn confirm_listing(
    follower: &CatalogFollower,
    accepts_unverified: bool,
) -> Result<Option<Arc<Catalog>>, StoreError> {
    let (version, is_alone) = follower
        .query_chain(|chain| (chain.get_known_version(), chain.has_read_store_alone()))
        .await?;
    if accepts_unverified && is_alone {
        let catalog = follower.build_unverified_catalog().await?;
        if catalog.get_version() >= version {
            return Ok(Some(catalog));
        }
    }
    follower.wait_for_version(version).await.map(|()| None)
}

fn describe_gap(min_version: CatalogVersion, version: CatalogVersion) -> String {
    format!("min_version is {min_version}, but the latest catalog version is {version}")
}

fn to_status(error: StoreError) -> Status {
    Status::unavailable(error.to_string())
}
