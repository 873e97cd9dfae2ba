//! The synchronous standby that writes a primary's WAL into a timeline.

use std::convert::Infallible;
use std::time::Duration;

use bytes::{Buf, Bytes};
use walbroker_client::{Client, TimelineWriter};
use walbroker_core::catalog::TimelineSpec;
use walbroker_core::{Lsn, TimelineId};

use crate::connection::{Connection, MessageReader, MessageWriter};
use crate::replication::SlotUse;
use crate::{PostgresError, PrimarySettings, format_lsn};

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The longest interval between status updates. It must be below `wal_sender_timeout`.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// How much of the timeline's end each connection receives again, to compare it with the primary's.
const OVERLAP_BYTES: u64 = 64 << 10;

/// Streams the primary's WAL into `timeline`, and confirms only what a quorum has committed.
///
/// It waits through outages of the primary and of the log nodes, and returns only on an error that
/// needs an operator, such as being fenced.
pub async fn ingest_wal(
    client: Client,
    primary: PrimarySettings,
    timeline: TimelineId,
) -> Result<Infallible, PostgresError> {
    let spec = client.find_timeline(timeline).await?;
    let mut ingester = Ingester {
        client,
        primary,
        spec,
        writer: None,
    };
    loop {
        let Err(error) = ingester.run_connection().await;
        wait_before_retry(error).await?;
    }
}

async fn wait_before_retry(error: PostgresError) -> Result<(), PostgresError> {
    if !error.is_transient() {
        return Err(error);
    }
    tracing::warn!(%error, "WAL ingestion is paused");
    tokio::time::sleep(RETRY_DELAY).await;
    Ok(())
}

struct Ingester {
    client: Client,
    primary: PrimarySettings,
    spec: TimelineSpec,
    /// Opened once: opening it again would undo a fence.
    writer: Option<TimelineWriter>,
}

impl Ingester {
    async fn run_connection(&mut self) -> Result<Infallible, PostgresError> {
        let timeline = self.spec.id;
        if self.writer.is_none() {
            // A trial comes first, so that the wrong primary fences no healthy writer.
            let end_lsn = self.client.get_reader().get_commit_lsn(timeline).await?;
            self.start_stream(end_lsn, SlotUse::Skip).await?;
            self.writer = Some(self.client.open_writer(timeline).await?);
        }
        let writer = self.writer.as_ref().expect("the writer was just opened");
        // An empty append finds the end, whatever became of the previous connection's last append.
        let end_lsn = writer.append(Bytes::new()).await?;
        let (mut connection, first_data) = self.start_stream(end_lsn, SlotUse::Acquire).await?;
        tracing::info!(%timeline, lsn = format_lsn(end_lsn), "streaming WAL");
        tokio::select! {
            result = append_wal(&mut connection.reader, writer, first_data) => result,
            result = confirm_commits(&mut connection.writer, writer) => result,
            result = report_stalls(writer) => result,
        }
    }

    /// Verifies that the primary's WAL continues the timeline at `end_lsn`, and returns the stream
    /// with the bytes already received from that LSN on.
    async fn start_stream(
        &self,
        end_lsn: Lsn,
        slot_use: SlotUse,
    ) -> Result<(Connection, Bytes), PostgresError> {
        let timeline = self.spec.id;
        let mut connection = Connection::open(&self.primary).await?;
        let (source, flush_lsn) = connection.identify_system().await?;
        source.check_timeline(timeline)?;
        if flush_lsn < end_lsn {
            return Err(PostgresError::Diverged(flush_lsn));
        }
        // The slot retains no earlier segment.
        let segment_lsn = self.spec.segment_size.round_down(end_lsn);
        let overlap_lsn = segment_lsn.max(Lsn(end_lsn.0.saturating_sub(OVERLAP_BYTES)));
        let overlap = self
            .client
            .get_reader()
            .read_range(timeline, overlap_lsn..end_lsn)
            .await?;
        connection
            .start_replication(timeline, overlap_lsn, slot_use)
            .await?;
        let first_data = verify_overlap(&mut connection.reader, overlap_lsn, overlap).await?;
        Ok((connection, first_data))
    }
}

/// Returns the received bytes that follow `expected`. A primary that was restored from a disk
/// snapshot keeps its identity, and only its bytes show that it has written other WAL since.
async fn verify_overlap(
    reader: &mut MessageReader,
    mut lsn: Lsn,
    mut expected: Bytes,
) -> Result<Bytes, PostgresError> {
    let mut data = Bytes::new();
    while !expected.is_empty() {
        data = reader.read_wal(lsn).await?;
        let byte_count = data.len().min(expected.len());
        lsn = lsn + byte_count as u64;
        if data[..byte_count] != expected[..byte_count] {
            return Err(PostgresError::Diverged(lsn));
        }
        data.advance(byte_count);
        expected.advance(byte_count);
    }
    Ok(data)
}

async fn append_wal(
    reader: &mut MessageReader,
    writer: &TimelineWriter,
    mut data: Bytes,
) -> Result<Infallible, PostgresError> {
    loop {
        match writer.submit_data(data.clone()).await {
            Ok(end_lsn) => data = reader.read_wal(end_lsn).await?,
            Err(error) => wait_before_retry(error.into()).await?,
        }
    }
}

/// Logs why commits stall. The primary's clients then wait, so no append would fail by itself.
async fn report_stalls(writer: &TimelineWriter) -> Result<Infallible, PostgresError> {
    loop {
        tokio::time::sleep(STATUS_INTERVAL).await;
        if let Err(error) = writer.append(Bytes::new()).await {
            wait_before_retry(error.into()).await?;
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
