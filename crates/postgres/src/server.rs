//! An identified server, and the comparison of its WAL with a timeline.

use std::ops::Range;

use bytes::{Buf, Bytes};
use walbroker_client::Client;
use walbroker_core::{Lsn, SegmentSize, TimelineId};

use crate::connection::Connection;
use crate::history::History;
use crate::replication::SlotUse;
use crate::{PostgresError, PrimarySettings, WalSource};

/// How much WAL is compared between two status updates.
const COMPARISON_CHUNK_BYTES: u64 = 1 << 20;

/// A replication connection, and the state of its server when it opened.
pub(crate) struct Server {
    pub(crate) connection: Connection,
    pub(crate) source: WalSource,
    pub(crate) flush_lsn: Lsn,
    pub(crate) history: History,
    pub(crate) segment_size: SegmentSize,
}

impl Server {
    pub(crate) async fn connect(settings: &PrimarySettings) -> Result<Self, PostgresError> {
        let mut connection = Connection::open_replication(settings).await?;
        let (source, flush_lsn) = connection.identify_system().await?;
        Ok(Self {
            history: connection.read_history(source.postgres_timeline).await?,
            segment_size: connection.get_segment_size().await?,
            connection,
            source,
            flush_lsn,
        })
    }

    /// Starts a stream at `lsn`. One that starts on an ancestor timeline ends at its switch LSN.
    async fn start_stream(&mut self, lsn: Lsn, slot_use: SlotUse) -> Result<(), PostgresError> {
        let owner = self.history.find_segment_owner(lsn, self.segment_size);
        let number = owner.unwrap_or(self.source.postgres_timeline);
        self.connection
            .start_replication(number, lsn, slot_use)
            .await
    }

    /// Moves the slot of `timeline` back to `lsn`, and fails if the WAL there is already removed.
    pub(crate) async fn rewind_slot(
        &mut self,
        timeline: TimelineId,
        lsn: Lsn,
    ) -> Result<(), PostgresError> {
        self.start_stream(lsn, SlotUse::Acquire(timeline)).await?;
        // A physical slot follows the reported flush position in both directions.
        self.connection.writer.send_status(lsn, false).await?;
        if lsn < self.flush_lsn {
            self.connection
                .reader
                .read_wal(lsn)
                .await
                .map_err(|error| {
                    if error.is_missing_file() {
                        PostgresError::WalRemoved(lsn)
                    } else {
                        error
                    }
                })?;
        }
        self.connection.end_copy().await
    }

    /// Verifies that the server's WAL equals `timeline` in the segment that holds the byte before
    /// `end_lsn`, if the server still has it. The connection is then ready for another command.
    pub(crate) async fn verify_last_segment(
        &mut self,
        client: &Client,
        timeline: TimelineId,
        end_lsn: Lsn,
    ) -> Result<(), PostgresError> {
        let last_lsn = Lsn(end_lsn.0.saturating_sub(1));
        self.verify_wal(client, timeline, last_lsn..end_lsn, end_lsn, SlotUse::Skip)
            .await?;
        self.connection.end_copy().await
    }

    /// Verifies that the server's WAL equals `timeline` from the segment of `range.start` up to
    /// `range.end`. Segments that end at or below `removable_lsn` may be absent from the server.
    ///
    /// The stream stays open. The result is the bytes already received from `range.end` on.
    pub(crate) async fn verify_wal(
        &mut self,
        client: &Client,
        timeline: TimelineId,
        range: Range<Lsn>,
        removable_lsn: Lsn,
        slot_use: SlotUse,
    ) -> Result<Bytes, PostgresError> {
        if self.flush_lsn < range.end {
            return Err(PostgresError::Diverged(self.flush_lsn));
        }
        let start_lsn = client.find_timeline(timeline).await?.start_lsn;
        let mut lsn = self.segment_size.round_down(range.start).max(start_lsn);
        loop {
            let stream_lsn = lsn;
            self.start_stream(lsn, slot_use).await?;
            let result = self
                .compare_stream(client, timeline, &mut lsn, range.end)
                .await;
            let next_segment_lsn = self.segment_size.round_down(lsn) + self.segment_size.to_bytes();
            match result {
                Err(PostgresError::StreamEnded) if lsn > stream_lsn => {}
                Err(error) if error.is_missing_file() => {
                    if next_segment_lsn > removable_lsn {
                        return Err(PostgresError::WalRemoved(lsn));
                    }
                    lsn = next_segment_lsn;
                }
                result => return result,
            }
            self.connection.end_copy().await?;
        }
    }

    /// Advances `lsn` over the equal bytes, and returns those received beyond `end_lsn`.
    async fn compare_stream(
        &mut self,
        client: &Client,
        timeline: TimelineId,
        lsn: &mut Lsn,
        end_lsn: Lsn,
    ) -> Result<Bytes, PostgresError> {
        let (mut actual, mut expected) = (Bytes::new(), Bytes::new());
        while *lsn < end_lsn {
            if actual.is_empty() {
                actual = self.connection.reader.read_wal(*lsn).await?;
            }
            if expected.is_empty() {
                // LSN 0 confirms nothing, and only postpones `wal_sender_timeout`.
                self.connection.writer.send_status(Lsn(0), false).await?;
                let range = *lsn..end_lsn.min(*lsn + COMPARISON_CHUNK_BYTES);
                expected = client.get_reader().read_range(timeline, range).await?;
            }
            let byte_count = actual.len().min(expected.len());
            if let Some(offset) = actual
                .iter()
                .zip(&expected)
                .position(|(left, right)| left != right)
            {
                return Err(PostgresError::Diverged(*lsn + offset as u64));
            }
            *lsn = *lsn + byte_count as u64;
            actual.advance(byte_count);
            expected.advance(byte_count);
        }
        Ok(actual)
    }
}
