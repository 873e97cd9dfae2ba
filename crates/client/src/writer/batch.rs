//! A writer that the caller's event loop drives.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use rustc_hash::FxHashSet;
use tokio::sync::watch;
use tokio::time::{Instant, Sleep};
use walbroker_catalog::{Catalog, CatalogError, TimelineSpec};
use walbroker_client_core::writer::{
    BatchIntervalController, Delegation, MAX_BUFFER_BYTES, Writer, WriterError, WriterEvent,
    WriterSettings,
};
use walbroker_core::links::LinkEvent;
use walbroker_core::protocol::{Candidacy, Refusal, Request, RequestBody, Response, SessionRole};
use walbroker_core::{Lsn, Term, TimelineId, WriterId, WriterKind};
use walbroker_proto::log::BatchItem;
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::{CatalogClient, StoreError};

use crate::catalog::TimelineLookups;
use crate::{
    ClientError, Clock, ReplicaError, ReplicaErrors, SessionOptions, SessionPool, reset_timer,
};

/// The limit on the bytes of one append.
pub const MAX_APPEND_BYTES: usize = 64 << 20;

// A slow quorum must apply backpressure before a full send queue closes its sessions.
const _: () = assert!(MAX_BUFFER_BYTES <= Request::MAX_QUEUED_BYTES as u64 * 3 / 4);

const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Once most log nodes have confirmed a close, the others get this long plus the time so far.
const LAST_CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(20);

const ROLE: SessionRole = SessionRole::Client { tenant: None };

#[derive(Clone, Copy)]
enum ElectionKind {
    Open(WriterKind),
    Seal,
}

/// The tuning of a [`BatchWriter`].
#[derive(Clone, Copy, Debug)]
pub struct WriterOptions {
    /// The longest that sends and acknowledgements wait to be batched. The writer waits only if it
    /// has many active timelines and is short of processor time or network capacity.
    pub flush_interval: Duration,
    pub settings: WriterSettings,
}

impl Default for WriterOptions {
    fn default() -> Self {
        Self {
            flush_interval: Duration::from_millis(8),
            settings: WriterSettings::default(),
        }
    }
}

/// Writes any number of timelines with no task, channel or future per timeline or append. It makes
/// progress only inside [`Self::next_events`].
///
/// ```no_run
/// use walbroker_client::{Client, ClientError, WriterOptions};
/// use walbroker_client_core::writer::WriterEvent;
///
/// # async fn run_example(client: Client, timelines: Vec<walbroker_core::TimelineId>) -> Result<(), ClientError> {
/// let mut writer = client.create_batch_writer(WriterOptions::default());
/// for timeline in timelines {
///     writer.open_timeline(timeline)?;
/// }
/// loop {
///     for (timeline, event) in writer.next_events().await {
///         match event {
///             WriterEvent::Opened { .. } | WriterEvent::Committed { .. } => {
///                 writer.append_data(timeline, "a record".into())?;
///             }
///             WriterEvent::Blocked(refusal) => eprintln!("{timeline}: {refusal}"),
///             WriterEvent::Failed(error) => eprintln!("{timeline}: {error}"),
///         }
///     }
/// }
/// # }
/// ```
pub struct BatchWriter {
    writer: Writer,
    pool: SessionPool,
    batching: BatchIntervalController,
    clock: Clock,
    identity: Identity,
    catalog_updates: watch::Receiver<Arc<Catalog>>,
    /// The version whose memberships and deletions `writer` has received.
    catalog: Arc<Catalog>,
    /// The timelines that `catalog` lacks, although they may exist.
    lookups: Option<TimelineLookups<ElectionKind>>,
    events: Vec<(TimelineId, WriterEvent)>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl BatchWriter {
    /// Creates a writer with no timelines, in a tokio runtime.
    pub fn new(
        transport: Transport,
        mut catalog_updates: watch::Receiver<Arc<Catalog>>,
        options: WriterOptions,
    ) -> Self {
        let catalog = catalog_updates.borrow_and_update().clone();
        let identity = transport.get_own_identity();
        let session_options = SessionOptions::for_client(ROLE);
        let mut pool = SessionPool::new(transport, catalog_updates.clone(), session_options);
        pool.set_batch_interval(options.flush_interval);
        Self {
            writer: Writer::new(options.settings),
            identity,
            pool,
            batching: BatchIntervalController::new(options.flush_interval),
            clock: Clock::start(),
            catalog_updates,
            catalog,
            lookups: None,
            events: Vec::new(),
            timer: None,
        }
    }

    /// Makes [`Self::open_timeline`] look up a timeline that the catalog lacks.
    pub(crate) fn with_lookups(mut self, catalog: &CatalogClient) -> Self {
        self.lookups = Some(TimelineLookups::new(catalog.clone()));
        self
    }

    /// Starts an election that fences every earlier writer, and ends in `Opened` or `Failed`. It
    /// has no timeout: see [`Self::get_replica_errors`].
    pub fn open_timeline(&mut self, timeline: TimelineId) -> Result<(), ClientError> {
        self.open_timeline_as(timeline, WriterKind::Generic)
    }

    /// Like [`Self::open_timeline`], for a writer of `kind`.
    pub fn open_timeline_as(
        &mut self,
        timeline: TimelineId,
        kind: WriterKind,
    ) -> Result<(), ClientError> {
        self.request_election(timeline, ElectionKind::Open(kind))
    }

    /// Like [`Self::open_timeline`], but ends the timeline permanently at the LSN of `Opened`.
    pub fn seal_timeline(&mut self, timeline: TimelineId) -> Result<(), ClientError> {
        self.request_election(timeline, ElectionKind::Seal)
    }

    /// Like [`Self::open_timeline`], for a gateway that has looked up `timeline`.
    #[doc(hidden)]
    pub fn open_delegated(
        &mut self,
        timeline: TimelineId,
        delegation: Delegation,
        known_term: Term,
    ) -> Result<(), ClientError> {
        let spec = self.find_writable_timeline(timeline)?;
        self.close_timeline(timeline);
        let (now, id) = (self.clock.now(), WriterId(rand::random()));
        self.writer
            .open_delegated(now, &spec, id, delegation, known_term);
        Ok(())
    }

    fn request_election(
        &mut self,
        timeline: TimelineId,
        kind: ElectionKind,
    ) -> Result<(), ClientError> {
        let spec = match self.find_writable_timeline(timeline) {
            Err(ClientError::Catalog(CatalogError::UnknownTimeline(_)))
                if self.lookups.is_some() =>
            {
                None
            }
            result => Some(result?),
        };
        // A pending lookup would start a second election, which discards this opening's appends.
        self.close_timeline(timeline);
        if let Some(spec) = spec {
            self.start_election(&spec, kind);
        } else if let Some(lookups) = &mut self.lookups {
            lookups.add_timeline(timeline, kind);
        }
        Ok(())
    }

    fn start_election(&mut self, spec: &TimelineSpec, kind: ElectionKind) {
        let (now, random) = (self.clock.now(), rand::random());
        match kind {
            ElectionKind::Open(kind) => {
                let id = WriterId::with_kind(kind, random);
                self.writer.open_timeline(now, spec, id, Candidacy::Open)
            }
            ElectionKind::Seal => self.writer.seal_timeline(now, spec, WriterId(random)),
        }
    }

    fn find_writable_timeline(
        &mut self,
        timeline: TimelineId,
    ) -> Result<TimelineSpec, ClientError> {
        let identity = self.identity;
        identity
            .authorize_role(ROLE)
            .map_err(|_| ClientError::PermissionDenied { timeline, identity })?;
        self.apply_catalog();
        ClientError::check_tenant(identity, self.catalog.require_timeline(timeline)?)
    }

    /// Forgets `timeline`, and its events that were not yet returned. Its uncommitted appends may or
    /// may not end up in the log.
    pub fn close_timeline(&mut self, timeline: TimelineId) {
        self.writer.close_timeline(timeline);
        // The caller would attribute the events of this opening to the timeline's next one.
        self.collect_events();
        self.events.retain(|event| event.0 != timeline);
        if let Some(lookups) = &mut self.lookups {
            lookups.remove_timeline(timeline);
        }
    }

    /// Returns whether the buffer accepts `byte_count` more bytes for `timeline`. It holds 8 MiB of
    /// uncommitted bytes per timeline and 96 MiB in all, which one append may exceed. The heaviest
    /// timelines get less under overload, or when little is free.
    pub fn has_capacity(&self, timeline: TimelineId, byte_count: usize) -> bool {
        self.writer.has_capacity(timeline, byte_count)
    }

    /// Speeds up the appends that follow for `timelines`, if the writer has thousands of timelines.
    pub fn prefetch_timelines(&self, timelines: impl Iterator<Item = TimelineId>) {
        self.writer.prefetch_timelines(timelines);
    }

    /// Queues `data` and returns the LSN at which it ends. It is durable once a `Committed` event
    /// reaches that LSN. After an error, no byte of `data` is in the log.
    ///
    /// Small appends to one timeline share a request if no other timeline's append comes between them.
    pub fn append_data(&mut self, timeline: TimelineId, data: Bytes) -> Result<Lsn, ClientError> {
        if data.len() > MAX_APPEND_BYTES {
            return Err(ClientError::AppendTooLarge(data.len()));
        }
        if !self.has_capacity(timeline, data.len()) {
            return Err(ClientError::BufferFull(timeline));
        }
        self.writer
            .append_data(self.writer.get_time(), timeline, data)
            .inspect(|&end_lsn| self.batching.record_append(timeline, end_lsn))
            .map_err(|error| self.convert_error(timeline, error))
    }

    /// Sends, receives and retries until there is at least one event. Cancel-safe.
    ///
    /// A commit reaches its page server without a further call.
    /// A timeline that is deleted fails with [`walbroker_core::protocol::Refusal::UnknownTimeline`].
    pub async fn next_events(&mut self) -> Vec<(TimelineId, WriterEvent)> {
        loop {
            self.wait_for_input().await;
            let events = self.take_events();
            if !events.is_empty() {
                return events;
            }
        }
    }

    /// The first half of a step of [`Self::next_events`]: sends what is due, and waits for input.
    /// Appends that the caller makes before [`Self::take_events`] join this step's batch. Cancel-safe.
    pub async fn wait_for_input(&mut self) {
        self.writer.handle_tick(self.clock.now());
        if self.pool.is_flush_due() {
            self.flush_requests();
        }
        self.collect_events();
        if !self.events.is_empty() {
            return;
        }
        let deadline = (self.writer.get_next_deadline()).map(|time| self.clock.to_deadline(time));
        tokio::select! {
            biased;
            Ok(()) = self.catalog_updates.changed() => self.apply_catalog(),
            Some((timelines, result)) = OptionFuture::from(self.lookups.as_mut().map(TimelineLookups::next_timelines)) => {
                self.open_looked_up_timelines(timelines, result.err())
            }
            () = self.pool.wait_for_events() => {
                let now = self.clock.now();
                while let Some((node, event)) = self.pool.try_next_event() {
                    self.writer.handle_link_event(now, node, event);
                }
            }
            Some(()) = OptionFuture::from(deadline.map(|time| reset_timer(&mut self.timer, time))) => {}
        }
    }

    /// The second half of a step: announces the commits that page servers wait for, and returns the
    /// events, of which there may be none.
    pub fn take_events(&mut self) -> Vec<(TimelineId, WriterEvent)> {
        if self.writer.has_due_announcements() {
            self.flush_requests();
        }
        self.collect_events();
        let now = self.clock.now();
        for (timeline, event) in &self.events {
            if let WriterEvent::Committed { commit_lsn, .. } = *event {
                self.batching.record_commit(now, *timeline, commit_lsn);
            }
        }
        self.pool.set_min_interval(self.batching.get_interval());
        std::mem::take(&mut self.events)
    }

    fn flush_requests(&mut self) {
        self.batching.record_flush(self.clock.now());
        self.pool.execute_commands(self.writer.links_mut());
    }

    /// Returns whether appends currently wait for a batch: see [`WriterOptions::flush_interval`].
    pub fn is_batching(&self) -> bool {
        self.pool.is_batching()
    }

    /// Returns the uncommitted bytes of all timelines.
    pub fn get_buffered_bytes(&self) -> u64 {
        self.writer.get_buffered_bytes()
    }

    /// Returns the condition of each replica, to explain why `timeline` does not open or commit.
    pub fn get_replica_errors(&self, timeline: TimelineId) -> ReplicaErrors {
        let errors = self
            .writer
            .get_refusals(timeline)
            .into_iter()
            .map(|(node, refusal)| {
                let error = self.pool.get_last_error(node).map(ReplicaError::Link);
                (
                    node,
                    error
                        .or(refusal.map(ReplicaError::Refused))
                        .unwrap_or(ReplicaError::Pending),
                )
            });
        ReplicaErrors(errors.collect())
    }

    /// Waits for the log nodes to receive the last commit LSNs: up to a second for most of them,
    /// and briefly for the rest, which learn them from their peers.
    pub async fn close(mut self) {
        self.writer.release_announcements();
        // A log node handles a session's requests in order, so any reply to this one suffices.
        let barrier = TimelineId::from(rand::random::<u128>());
        let mut nodes: FxHashSet<_> = self.pool.iter_open_nodes().collect();
        let links = self.writer.links_mut();
        for &node in &nodes {
            links.send_request(node, barrier, RequestBody::GetState);
        }
        self.pool.execute_commands(links);
        let is_barrier = |response: &Response| matches!(response, Response::Reply { timeline, .. } if *timeline == barrier);
        let (start_time, node_count) = (Instant::now(), nodes.len());
        let mut deadline = start_time + CLOSE_TIMEOUT;
        while !nodes.is_empty()
            && let Ok(event) = tokio::time::timeout_at(deadline, self.pool.next_event()).await
        {
            match event {
                (_, LinkEvent::Responses(responses)) if !responses.iter().any(is_barrier) => {}
                (node, _) => _ = nodes.remove(&node),
            }
            if nodes.len() * 2 < node_count {
                let timeout = start_time.elapsed() + LAST_CONFIRMATION_TIMEOUT;
                deadline = deadline.min(Instant::now() + timeout);
            }
        }
    }

    pub(super) fn has_buffered_bytes(&self, timeline: TimelineId) -> bool {
        self.writer.has_buffered_bytes(timeline)
    }

    /// Returns the error of a [`WriterEvent::Failed`] as [`crate::TimelineWriter`] would report it.
    pub fn convert_error(&self, timeline: TimelineId, error: WriterError) -> ClientError {
        ClientError::from_writer_error(timeline, self.identity, error)
    }

    fn open_looked_up_timelines(
        &mut self,
        timelines: Vec<(TimelineId, ElectionKind)>,
        lookup_error: Option<StoreError>,
    ) {
        for (timeline, kind) in timelines {
            let refusal = match (self.find_writable_timeline(timeline), &lookup_error) {
                (Ok(spec), _) => {
                    self.start_election(&spec, kind);
                    continue;
                }
                (Err(ClientError::PermissionDenied { .. }), _) => Refusal::PermissionDenied,
                (Err(_), Some(error)) => {
                    Refusal::Unavailable(format!("cannot look up the timeline: {error}"))
                }
                (Err(_), None) => Refusal::UnknownTimeline,
            };
            self.events
                .push((timeline, WriterEvent::Failed(WriterError::Refused(refusal))));
        }
    }

    fn collect_events(&mut self) {
        self.events
            .extend(std::iter::from_fn(|| self.writer.poll_event()));
    }

    fn apply_catalog(&mut self) {
        let latest = self.catalog_updates.borrow_and_update().clone();
        if Arc::ptr_eq(&latest, &self.catalog) {
            return;
        }
        let now = self.clock.now();
        let mut found_timelines = Vec::new();
        for (timeline, spec) in latest.iter_timeline_changes(&self.catalog) {
            // Its lookup may share a request with an absent timeline, which needs the store.
            let kind =
                (self.lookups.as_mut()).and_then(|lookups| lookups.remove_timeline(timeline));
            found_timelines.extend(kind.map(|kind| (timeline, kind)));
            match spec {
                Some(spec) => {
                    self.writer
                        .update_membership(now, timeline, spec.membership);
                    self.writer.update_consumer(timeline, spec.consumer);
                }
                None => self.writer.handle_deletion(timeline),
            }
        }
        self.catalog = latest;
        self.open_looked_up_timelines(found_timelines, None);
        self.collect_events();
    }
}
