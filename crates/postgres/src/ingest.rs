//! The synchronous standby that writes a primary's WAL into a timeline.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use walbroker_client::{Client, TimelineWriter};
use walbroker_core::{Lsn, TimelineId, WriterKind};

use crate::connection::{Connection, MessageReader, MessageWriter, STREAM_TIMEOUT};
use crate::digests::WalDigests;
use crate::lineage::Lineage;
use crate::names::SlotName;
use crate::replication::{SlotState, SlotUse};
use crate::requirements::{check_requirements, monitor_requirements, require_module};
use crate::server::Server;
use crate::slots::SlotManager;
use crate::{PostgresError, PrimarySettings, format_lsn};

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The longest interval between status updates. It must be well below [`STREAM_TIMEOUT`].
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// After this long without a commit, ingestion disconnects until its WAL is committed. A primary
/// that shuts down waits for every connected standby to confirm all WAL.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// How long the first connection looks for a later timeline. Commits wait meanwhile.
const SUCCESSOR_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// Streams the primary's WAL into `timeline`, and confirms only what a quorum has committed.
///
/// It waits through outages of the primary and of the log nodes. Once its settings have worked, it
/// returns only if it cannot continue without loss, as after being fenced.
pub async fn ingest_wal(
    client: Client,
    primary: PrimarySettings,
    timeline: TimelineId,
) -> Result<Infallible, PostgresError> {
    let start_lsn = client.find_timeline(timeline).await?.start_lsn;
    let mut ingester = Ingester {
        client,
        primary,
        timeline,
        start_lsn,
        writer: None,
        digests: WalDigests::default(),
    };
    loop {
        let Err(error) = ingester.run_connection().await;
        let has_wrong_settings = ingester.writer.is_none() && !error.is_transient();
        if has_wrong_settings || error.is_final() {
            return Err(error);
        }
        tracing::warn!(%error, "WAL ingestion is paused");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

struct Ingester {
    client: Client,
    primary: PrimarySettings,
    timeline: TimelineId,
    start_lsn: Lsn,
    /// Opened once: opening it again would fence the process that has replaced this one.
    writer: Option<TimelineWriter>,
    digests: WalDigests,
}

impl Ingester {
    async fn run_connection(&mut self) -> Result<Infallible, PostgresError> {
        let timeline = self.timeline;
        if self.writer.is_none() {
            // A trial comes first, so that the wrong primary fences no healthy writer.
            let end_lsn = self.client.get_reader().get_commit_lsn(timeline).await?;
            // A link creates a skipped timeline together with its successor, and seals it only
            // afterwards. The catalog therefore needs the store only to confirm an absence.
            let catalog = self.client.get_catalog_client().get_catalog();
            if end_lsn == self.start_lsn && catalog.get_link(timeline).is_some() {
                let mut lineage = Lineage::default();
                let lookup = lineage.load_later(&self.client, timeline);
                // The timelines found before an error or the timeout still count.
                _ = tokio::time::timeout(SUCCESSOR_LOOKUP_TIMEOUT, lookup).await;
                lineage.check_newest(timeline)?;
            }
            self.start_stream(end_lsn, SlotUse::Skip).await?;
            let has_module = !self.primary.pg_allow_missing_module;
            let kind = WriterKind::Postgres { has_module };
            self.writer = Some(self.client.open_writer_as(timeline, kind).await?);
        }
        let writer = self.writer.as_ref().expect("the writer was just opened");
        // An empty append finds the end, whatever became of the previous connection's last append.
        let end_lsn = writer.append(Bytes::new()).await?;
        let slot_use = SlotUse::Acquire(SlotName::Ingest(timeline));
        let stream = self.start_stream(end_lsn, slot_use).await;
        // Only an append tells a writer that it is fenced, and its successor holds the slot.
        if stream.as_ref().is_err_and(PostgresError::is_slot_conflict)
            && self.client.get_reader().get_commit_lsn(timeline).await? > end_lsn
        {
            return Err(PostgresError::Replaced(timeline));
        }
        let (mut connection, first_data) = stream?;
        let writer = self.writer.as_ref().expect("the writer stays open");
        connection.reader.silence_timeout = STREAM_TIMEOUT;
        tracing::info!(%timeline, lsn = format_lsn(end_lsn), "streaming WAL");
        tokio::select! {
            biased;
            result = confirm_commits(&mut connection.writer, writer) => result,
            result = append_wal(&mut connection.reader, writer, &mut self.digests, first_data) => result,
            result = detect_stall(writer) => result,
            never = monitor_requirements(&self.primary) => Ok(never),
        }
    }

    /// Verifies that the primary's WAL continues the timeline at `end_lsn`, and returns the stream
    /// with the bytes already received from that LSN on.
    async fn start_stream(
        &mut self,
        end_lsn: Lsn,
        slot_use: SlotUse,
    ) -> Result<(Connection, Bytes), PostgresError> {
        let timeline = self.timeline;
        let mut server =
            Server::from_connection(Connection::open_ingestion(&self.primary).await?).await?;
        server.source.check_timeline(timeline)?;
        if self.writer.is_none() {
            check_requirements(&mut server.connection, &self.primary).await?;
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
        // A primary that was restored from a disk snapshot keeps its identity. Its slot is from that
        // snapshot too, and only confirmations move it, so any divergence lies above `restart_lsn`.
        let (start_lsn, removable_lsn) = match state {
            SlotState::Missing => return Err(PostgresError::MissingSlot(timeline)),
            SlotState::Reserved(restart_lsn) if restart_lsn <= end_lsn => (restart_lsn, end_lsn),
            // No confirmation from this timeline has moved the slot, so only the WAL is evidence.
            _ => (Lsn(end_lsn.0.saturating_sub(1)), Lsn(0)),
        };
        // The server may lack every byte to compare, as after `pg_resetwal`.
        let spec = self.client.find_timeline(timeline).await?;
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

async fn append_wal(
    reader: &mut MessageReader,
    writer: &TimelineWriter,
    digests: &mut WalDigests,
    mut data: Bytes,
) -> Result<Infallible, PostgresError> {
    loop {
        let end_lsn = writer.submit_data(data.clone()).await?;
        digests.record_data(Lsn(end_lsn.0 - data.len() as u64), &data);
        data = reader.read_wal(end_lsn).await?;
    }
}

/// Fails once commits stall. The primary's clients then wait, so no append would fail by itself.
async fn detect_stall(writer: &TimelineWriter) -> Result<Infallible, PostgresError> {
    loop {
        tokio::time::sleep(STATUS_INTERVAL).await;
        let commit_lsn = writer.get_commit_lsn();
        match tokio::time::timeout(STALL_TIMEOUT, writer.append(Bytes::new())).await {
            Ok(result) => _ = result?,
            Err(_) if writer.get_commit_lsn() > commit_lsn => {}
            Err(_) => return Err(PostgresError::Stalled(STALL_TIMEOUT)),
        }
    }
}

async fn confirm_commits(
    primary: &mut MessageWriter,
    writer: &TimelineWriter,
) -> Result<Infallible, PostgresError> {
    let mut confirmed_lsn = None;
    loop {
        let commit_lsn = writer.get_commit_lsn();
        // An idle primary sends nothing unless asked, which would look like a failure.
        let is_idle = confirmed_lsn.replace(commit_lsn) == Some(commit_lsn);
        primary.send_status(commit_lsn, is_idle).await?;
        match tokio::time::timeout(STATUS_INTERVAL, writer.wait_for_commit(commit_lsn + 1)).await {
            Ok(Err(error)) if error.is_transient() => tokio::time::sleep(RETRY_DELAY).await,
            Ok(Err(error)) => return Err(error.into()),
            Ok(Ok(_)) | Err(_) => {}
        }
    }
}
