//! The synchronous standby that writes a primary's WAL into a timeline.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Notify;
use tokio::time::Instant;
use walbroker_client::{Client, TimelineWriter};
use walbroker_core::protocol::{IngestionCondition, IngestionState};
use walbroker_core::timeouts::INGESTION_STREAM_TIMEOUT;
use walbroker_core::{Lsn, TimelineId, WriterKind};

use crate::connection::{Connection, MessageReader, MessageWriter};
use crate::digests::WalDigests;
use crate::lineage::Lineage;
use crate::names::SlotName;
use crate::ownership::RecordedTimelines;
use crate::replication::{SlotState, SlotUse};
use crate::reports::{IngestionHandle, IngestionReporter};
use crate::requirements::{check_requirements, monitor_requirements, require_module};
use crate::server::Server;
use crate::slots::SlotManager;
use crate::{PostgresError, PrimarySettings, format_lsn};

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// After an error that needs an operator, a gateway tries again this late.
const FINAL_ERROR_DELAY: Duration = Duration::from_secs(2);

/// The interval of status updates while WAL awaits its commit.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// An idle primary asks for a status update after half of [`INGESTION_STREAM_TIMEOUT`], so an idle
/// database costs one wake-up in that time. This timeout is for a request that is not being read.
const IDLE_STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// After this long without a commit, ingestion disconnects until its WAL is committed. A primary
/// that shuts down waits for every connected standby to confirm all WAL.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// A gateway takes over all databases of another at once, so it cannot compare a segment of each.
const SHARED_COMPARISON_UNIT_BYTES: u64 = 16 << 10;

/// How long an opening looks for a later timeline. Commits wait meanwhile.
const SUCCESSOR_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// Streams the primary's WAL into `timeline`, and confirms only what a quorum has committed. It
/// fences any other process that does.
///
/// It waits through outages of the primary and of the log nodes. Once its settings have worked, it
/// returns only if it cannot continue without loss, as after being fenced.
pub async fn ingest_wal(
    client: Client,
    primary: PrimarySettings,
    timeline: TimelineId,
) -> Result<Infallible, PostgresError> {
    let reporter = IngestionReporter::start(&client, None);
    let mut ingester = Ingester::new(client, primary, timeline, &reporter);
    loop {
        let Err(error) = ingester.run_exclusive_connection().await;
        let has_wrong_settings = ingester.writer.is_none() && !error.is_transient();
        if has_wrong_settings || error.is_final() {
            return Err(error);
        }
        ingester.report_error(&error);
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Like [`ingest_wal`], for one of several processes. The slot admits one stream, so it is their lock:
/// this one opens the timeline only while it holds the slot. No error ends it.
pub async fn ingest_shared_wal(
    client: Client,
    primary: PrimarySettings,
    timeline: TimelineId,
    reporter: IngestionReporter,
) -> Infallible {
    while let Err(error) = client.find_timeline(timeline).await {
        tracing::warn!(%timeline, %error, "cannot look up the timeline");
        tokio::time::sleep(FINAL_ERROR_DELAY).await;
    }
    let mut ingester = Ingester::new(client, primary, timeline, &reporter);
    ingester.comparison_unit_bytes = Some(SHARED_COMPARISON_UNIT_BYTES);
    loop {
        // The primary would log an error for each attempt to take a slot that is in use.
        let state = ingester.handle.query_status().await.state;
        if state >= IngestionState::Streaming {
            ingester.handle.set_condition(None);
            continue;
        }
        ingester.is_stopped = state != IngestionState::Absent;
        let Err(error) = Box::pin(ingester.run_connection()).await;
        ingester.writer = None;
        ingester.report_error(&error);
        if !error.is_transient() {
            tokio::time::sleep(FINAL_ERROR_DELAY).await;
        }
    }
}

struct Ingester {
    client: Client,
    primary: PrimarySettings,
    timeline: TimelineId,
    handle: IngestionHandle,
    /// An exclusive process keeps it between connections: opening it again would fence a successor.
    writer: Option<TimelineWriter>,
    /// Whether the last opening has recorded a clean shutdown, or was of version 0.5.0.
    is_stopped: bool,
    digests: WalDigests,
    comparison_unit_bytes: Option<u64>,
    /// A repeated error is logged once.
    last_error: String,
}

impl Ingester {
    fn new(
        client: Client,
        primary: PrimarySettings,
        timeline: TimelineId,
        reporter: &IngestionReporter,
    ) -> Self {
        Self {
            client,
            primary,
            timeline,
            handle: reporter.add_timeline(timeline),
            writer: None,
            is_stopped: false,
            digests: WalDigests::default(),
            comparison_unit_bytes: None,
            last_error: String::new(),
        }
    }

    fn report_error(&mut self, error: &PostgresError) {
        let (timeline, text) = (self.timeline, error.to_string());
        let is_expected = error.is_slot_conflict() || self.is_stopped && error.is_server_down();
        if !is_expected && text != self.last_error {
            tracing::warn!(%timeline, error = text, "WAL ingestion is paused");
        }
        self.last_error.clone_from(&text);
        let condition = match error {
            _ if error.is_slot_conflict() => None,
            _ if error.is_server_down() => Some(IngestionCondition::Down(text)),
            PostgresError::Connection(_) => Some(IngestionCondition::Unreachable(text)),
            _ => Some(IngestionCondition::Failed(text)),
        };
        self.handle.set_condition(condition);
    }

    /// Opens the timeline before it has the slot, so that the process which holds the slot exits.
    async fn run_exclusive_connection(&mut self) -> Result<Infallible, PostgresError> {
        if self.writer.is_none() {
            // A trial comes first, so that the wrong primary fences no healthy writer.
            let end_lsn = self.find_committed_end().await?;
            let connection = Connection::open_ingestion(&self.primary).await?;
            self.start_stream(connection, end_lsn, SlotUse::Skip)
                .await?;
            self.open_writer(false).await?;
        }
        let Err(error) = self.run_connection().await;
        // Only an append tells a writer that it is fenced, and its successor holds the slot.
        if let Some(writer) = self.writer.as_ref().filter(|_| error.is_slot_conflict())
            && self
                .client
                .get_reader()
                .get_commit_lsn(self.timeline)
                .await?
                > writer.get_commit_lsn()
        {
            return Err(PostgresError::Replaced(self.timeline));
        }
        Err(error)
    }

    async fn run_connection(&mut self) -> Result<Infallible, PostgresError> {
        let (mut connection, first_data) = Box::pin(self.acquire_stream()).await?;
        let writer = self.writer.as_ref().expect("a stream has a writer");
        let (timeline, commit_lsn) = (self.timeline, writer.get_commit_lsn());
        connection.reader.silence_timeout = INGESTION_STREAM_TIMEOUT;
        tracing::info!(%timeline, lsn = format_lsn(commit_lsn), "streaming WAL");
        self.last_error.clear();
        let primary_lsn = AtomicU64::new(commit_lsn.0 + first_data.len() as u64);
        let status_request = connection.reader.status_request.clone();
        let Err(error) = tokio::select! {
            biased;
            result = confirm_commits(&mut connection.writer, writer, &self.handle, &primary_lsn, &status_request) => result,
            result = append_wal(&mut connection.reader, writer, &mut self.digests, first_data, &primary_lsn) => result,
            never = monitor_requirements(&self.primary) => Ok(never),
        };
        drop(connection);
        if let PostgresError::PrimaryStopped = error {
            self.open_writer(true).await?;
            tracing::info!(%timeline, "the primary has shut down cleanly");
        }
        Err(error)
    }

    /// Takes the slot, and leaves a writer whose log ends where the returned bytes start.
    async fn acquire_stream(&mut self) -> Result<(Connection, Bytes), PostgresError> {
        let slot_use = SlotUse::Acquire(SlotName::Ingest(self.timeline));
        if let Some(writer) = &self.writer {
            // An empty append finds the end, whatever became of the previous connection's last append.
            writer.append(Bytes::new()).await?;
        }
        // A stopped server refuses this, before any read has woken the replicas.
        let connection = Connection::open_ingestion(&self.primary).await?;
        let end_lsn = match &self.writer {
            Some(writer) => writer.get_commit_lsn(),
            None => self.find_committed_end().await?,
        };
        let (mut connection, data) = self.start_stream(connection, end_lsn, slot_use).await?;
        if self.writer.is_none() || self.is_stopped {
            let opened_lsn = self.open_writer(false).await?;
            // The election has committed the previous writer's last appends.
            if opened_lsn != end_lsn {
                connection.end_copy().await?;
                return self.start_stream(connection, opened_lsn, slot_use).await;
            }
        }
        Ok((connection, data))
    }

    /// Fences every other writer, and returns the end of the log.
    async fn open_writer(&mut self, is_stopped: bool) -> Result<Lsn, PostgresError> {
        let has_module = !self.primary.pg_allow_missing_module;
        let kind = if is_stopped {
            WriterKind::StoppedPostgres
        } else {
            WriterKind::Postgres { has_module }
        };
        // A failed opening has ended the previous one too.
        self.writer = None;
        let writer = self.client.open_writer_as(self.timeline, kind).await?;
        self.is_stopped = is_stopped;
        Ok(self.writer.insert(writer).get_commit_lsn())
    }

    /// Returns the commit LSN, unless the timeline is empty and has a successor.
    async fn find_committed_end(&self) -> Result<Lsn, PostgresError> {
        let timeline = self.timeline;
        let start_lsn = self.client.find_timeline(timeline).await?.start_lsn;
        let end_lsn = self.client.get_reader().get_commit_lsn(timeline).await?;
        // A link creates a skipped timeline together with its successor, and seals it only
        // afterwards. The catalog therefore needs the store only to confirm an absence.
        let catalog = self.client.get_catalog_client().get_catalog();
        if end_lsn == start_lsn && catalog.get_link(timeline).is_some() {
            let mut lineage = Lineage::default();
            let lookup = lineage.load_later(&self.client, timeline);
            // The timelines found before an error or the timeout still count.
            _ = tokio::time::timeout(SUCCESSOR_LOOKUP_TIMEOUT, lookup).await;
            lineage.check_newest(timeline)?;
        }
        Ok(end_lsn)
    }

    /// Verifies that the primary's WAL continues the timeline at `end_lsn`, and returns the stream
    /// with the bytes already received from that LSN on.
    async fn start_stream(
        &mut self,
        mut connection: Connection,
        end_lsn: Lsn,
        slot_use: SlotUse,
    ) -> Result<(Connection, Bytes), PostgresError> {
        let timeline = self.timeline;
        // A standby's WAL sender would hide the lack of a primary, and its shutdown writes no checkpoint.
        connection.require_primary().await?;
        let mut server = Server::from_connection(connection).await?;
        server.source.check_timeline(timeline)?;
        // Two overlapping `init` commands can each give the server a slot.
        if let Some(recorded) = RecordedTimelines::query_server(&mut server.connection).await? {
            recorded
                .require_no_other_slot(&self.client, &mut server.connection, Some(timeline))
                .await?;
        }
        server.comparison_unit_bytes = self.comparison_unit_bytes;
        if self.writer.is_none() {
            match check_requirements(&mut server.connection, &self.primary).await {
                // The module refuses each such commit, and other sessions can override the default.
                Err(PostgresError::AsynchronousCommit(_))
                    if !self.primary.pg_allow_missing_module => {}
                result => result?,
            }
        } else {
            // Commits wait while a restart has removed the module. Its settings need no other check.
            require_module(&mut server.connection, &self.primary).await?;
        }
        if let SlotUse::Acquire(slot) = slot_use {
            if server.can_acquire_slot(slot).await? {
                let replacement = SlotName::Replacement(timeline);
                server.connection.drop_slot(replacement).await?;
            } else {
                // The old slot says where the comparison must start, so it goes only afterwards.
                self.verify_wal(&mut server, end_lsn, SlotUse::Skip).await?;
                server.connection.end_copy().await?;
                tracing::warn!(%slot, "replacing the invalidated replication slot");
                let lsn = server.segment_size.round_down(end_lsn);
                SlotManager::new(&self.primary)
                    .replace_slot(&mut server, timeline, lsn)
                    .await?;
            }
        }
        let first_data = self.verify_wal(&mut server, end_lsn, slot_use).await?;
        Ok((server.connection, first_data))
    }

    async fn verify_wal(
        &mut self,
        server: &mut Server,
        end_lsn: Lsn,
        slot_use: SlotUse,
    ) -> Result<Bytes, PostgresError> {
        let (timeline, connection) = (self.timeline, &mut server.connection);
        let state = match connection.read_slot(SlotName::Ingest(timeline)).await? {
            SlotState::Missing => {
                connection
                    .read_slot(SlotName::Replacement(timeline))
                    .await?
            }
            state => state,
        };
        let spec = self.client.find_timeline(timeline).await?;
        // A primary that was restored from a disk snapshot keeps its identity. Its slot is from that
        // snapshot too, and only confirmations move it, so any divergence lies above `restart_lsn`.
        let (start_lsn, removable_lsn) = match state {
            SlotState::Missing => return Err(PostgresError::MissingSlot(timeline)),
            SlotState::Reserved(restart_lsn) if restart_lsn <= end_lsn => (restart_lsn, end_lsn),
            // No confirmation from this timeline has moved the slot, so only the WAL is evidence.
            _ => (
                server.find_evidence(&self.client, &spec, end_lsn).await?,
                Lsn(0),
            ),
        };
        // The server may lack every byte to compare, as after `pg_resetwal`.
        if end_lsn > spec.start_lsn && spec.segment_size.round_down(end_lsn) == end_lsn {
            server
                .verify_continuation(&self.client, &spec, end_lsn, end_lsn)
                .await?;
        }
        server
            .verify_wal(
                &self.client,
                timeline,
                &mut self.digests,
                start_lsn..end_lsn,
                removable_lsn,
                slot_use,
            )
            .await
    }
}

/// Keeps `primary_lsn` at the end of the primary's WAL, as of its last message.
async fn append_wal(
    reader: &mut MessageReader,
    writer: &TimelineWriter,
    digests: &mut WalDigests,
    mut data: Bytes,
    primary_lsn: &AtomicU64,
) -> Result<Infallible, PostgresError> {
    loop {
        let end_lsn = writer.submit_data(data.clone()).await?;
        digests.record_data(Lsn(end_lsn.0 - data.len() as u64), &data);
        // It would keep its buffer allocated while the primary is idle.
        drop(data);
        data = reader.read_wal(end_lsn).await?;
        primary_lsn.store(reader.server_lsn.0, Relaxed);
    }
}

/// Also fails once commits stall. The primary's clients then wait, so no append would fail by itself.
async fn confirm_commits(
    primary: &mut MessageWriter,
    writer: &TimelineWriter,
    handle: &IngestionHandle,
    primary_lsn: &AtomicU64,
    status_request: &Notify,
) -> Result<Infallible, PostgresError> {
    let (mut confirmed_lsn, mut stall_time, mut request_time) = (None, None, Instant::now());
    loop {
        let commit_lsn = writer.get_commit_lsn();
        let lag_bytes = primary_lsn.load(Relaxed).saturating_sub(commit_lsn.0);
        let has_advanced = confirmed_lsn.replace(commit_lsn) != Some(commit_lsn);
        let is_stalled = !has_advanced && lag_bytes > 0;
        // These updates postpone the primary's own requests, and its silence would look like a failure.
        let needs_reply = is_stalled || has_advanced && request_time.elapsed() >= STATUS_INTERVAL;
        if needs_reply {
            request_time = Instant::now();
        }
        primary.send_status(commit_lsn, needs_reply).await?;
        handle.set_condition(Some(IngestionCondition::Streaming(lag_bytes)));
        if !is_stalled {
            stall_time = None;
        } else if stall_time.get_or_insert_with(Instant::now).elapsed() >= STALL_TIMEOUT {
            return Err(PostgresError::Stalled(STALL_TIMEOUT));
        }
        let timeout = if lag_bytes > 0 {
            STATUS_INTERVAL
        } else {
            IDLE_STATUS_TIMEOUT
        };
        tokio::select! {
            biased;
            result = writer.wait_for_commit(commit_lsn + 1) => match result {
                Err(error) if error.is_transient() => tokio::time::sleep(RETRY_DELAY).await,
                result => drop(result?),
            },
            _ = tokio::time::timeout(timeout, status_request.notified()) => {}
        }
    }
}
