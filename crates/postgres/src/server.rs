//! An identified server, and the comparison of its WAL with a timeline.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_client::internal::is_transaction_end;
use walbroker_core::{Lsn, SegmentSize, TimelineId};
use xxhash_rust::xxh3::xxh3_128;

use crate::connection::Connection;
use crate::digests::{CHUNK_BYTES, WalDigests};
use crate::history::History;
use crate::names::SlotName;
use crate::records::{
    find_timestamped_segment, has_broken_link, has_matching_record, is_checkpoint,
};
use crate::replication::{SlotState, SlotUse};
use crate::{PostgresError, PrimarySettings, WalSource};

/// How long a comparison waits for a chunk, which may need the store, before it also looks for later
/// evidence. It must be below `wal_sender_timeout`.
const CHUNK_READ_TIMEOUT: Duration = Duration::from_millis(500);

/// A replication connection, and the state of its server when it opened.
pub(crate) struct Server {
    pub(crate) connection: Connection,
    pub(crate) source: WalSource,
    pub(crate) flush_lsn: Lsn,
    pub(crate) history: History,
    pub(crate) segment_size: SegmentSize,
    /// A comparison starts one to two such units early, instead of with its whole segment.
    pub(crate) comparison_unit_bytes: Option<u64>,
}

impl Server {
    pub(crate) async fn connect(settings: &PrimarySettings) -> Result<Self, PostgresError> {
        Self::from_connection(Connection::open_replication(settings).await?).await
    }

    pub(crate) async fn from_connection(mut connection: Connection) -> Result<Self, PostgresError> {
        let (source, flush_lsn) = connection.identify_system().await?;
        Ok(Self {
            history: connection.read_history(source.postgres_timeline).await?,
            segment_size: connection.get_segment_size().await?,
            connection,
            source,
            flush_lsn,
            comparison_unit_bytes: None,
        })
    }

    /// Starts a stream at `lsn`. One that starts on an ancestor timeline ends with that ancestor's
    /// last own segment. The server would continue up to its history entry, which can be abandoned WAL.
    async fn start_stream(&mut self, lsn: Lsn, slot_use: SlotUse) -> Result<(), PostgresError> {
        let owner = self.history.find_segment_owner(lsn, self.segment_size);
        let fork_lsn = owner.and_then(|owner| self.history.find_fork_lsn(owner));
        self.connection.reader.stream_end_lsn =
            fork_lsn.map(|lsn| self.segment_size.round_down(lsn));
        let number = owner.unwrap_or(self.source.postgres_timeline);
        self.connection
            .start_replication(number, lsn, slot_use)
            .await
    }

    /// Returns whether `slot` retains the segment that starts at `lsn`.
    pub(crate) async fn is_wal_retained(
        &mut self,
        slot: SlotName,
        lsn: Lsn,
    ) -> Result<bool, PostgresError> {
        Ok(match self.connection.read_slot(slot).await? {
            SlotState::Reserved(restart_lsn) => self.segment_size.round_down(restart_lsn) <= lsn,
            SlotState::Missing | SlotState::Unreserved => false,
        })
    }

    /// Returns false if `slot` is missing, or is invalidated on PostgreSQL 18 or later.
    pub(crate) async fn can_acquire_slot(&mut self, slot: SlotName) -> Result<bool, PostgresError> {
        if self.connection.read_slot(slot).await? == SlotState::Missing {
            return Ok(false);
        }
        match self
            .start_stream(self.flush_lsn, SlotUse::Acquire(slot))
            .await
        {
            Ok(()) => self.connection.end_copy().await.map(|()| true),
            // A WAL sender that is stopping has the same SQLSTATE, but refuses every command.
            Err(error) if error.is_invalid_state() => {
                self.connection.read_slot(slot).await.map(|_| false)
            }
            Err(error) => Err(error),
        }
    }

    /// Sets the `restart_lsn` of `slot` to `lsn`, whether or not the server has the WAL there.
    pub(crate) async fn move_slot(
        &mut self,
        slot: SlotName,
        lsn: Lsn,
    ) -> Result<(), PostgresError> {
        self.start_stream(self.flush_lsn, SlotUse::Acquire(slot))
            .await?;
        // A physical slot follows the reported flush position in both directions.
        self.connection.writer.send_status(lsn, false).await?;
        self.connection.end_copy().await
    }

    /// Fails if the server has removed its WAL at `lsn`.
    pub(crate) async fn require_wal(&mut self, lsn: Lsn) -> Result<(), PostgresError> {
        self.read_range(lsn..lsn + 1).await.map(drop)
    }

    /// Returns the flushed prefix of `range`, which lies in one segment.
    pub(crate) async fn read_range(&mut self, range: Range<Lsn>) -> Result<Vec<u8>, PostgresError> {
        let (end_lsn, mut data) = (range.end.min(self.flush_lsn), Vec::new());
        if range.start >= end_lsn {
            return Ok(data);
        }
        let byte_count = (end_lsn - range.start) as usize;
        self.start_stream(range.start, SlotUse::Skip).await?;
        while data.len() < byte_count {
            match self
                .connection
                .reader
                .read_wal(range.start + data.len() as u64)
                .await
            {
                Err(error) if error.is_missing_file() => break,
                result => data.extend_from_slice(&result?),
            }
        }
        self.connection.end_copy().await?;
        data.truncate(byte_count);
        (data.len() == byte_count)
            .then_some(data)
            .ok_or(PostgresError::WalRemoved(range.start))
    }

    /// Verifies that the server's WAL equals `timeline` in the segment that holds the byte before
    /// `end_lsn`, if the server still has it. The connection is then ready for another command.
    pub(crate) async fn verify_last_segment(
        &mut self,
        client: &Client,
        timeline: TimelineId,
        end_lsn: Lsn,
    ) -> Result<(), PostgresError> {
        let range = Lsn(end_lsn.0.saturating_sub(1))..end_lsn;
        self.verify_range(client, timeline, range, end_lsn).await
    }

    /// Like [`Self::verify_wal`], but the connection is then ready for another command.
    pub(crate) async fn verify_range(
        &mut self,
        client: &Client,
        timeline: TimelineId,
        range: Range<Lsn>,
        removable_lsn: Lsn,
    ) -> Result<(), PostgresError> {
        let (digests, slot_use) = (&mut WalDigests::default(), SlotUse::Skip);
        self.verify_wal(client, timeline, digests, range, removable_lsn, slot_use)
            .await?;
        self.connection.end_copy().await
    }

    /// Returns the segment boundary from which a comparison up to `end_lsn` proves that the server has the
    /// history of `spec`, if no slot does.
    ///
    /// Diverged servers can write equal segments, but no equal timestamps. So the range includes the end of
    /// the last transaction. If the server has removed that, it is all remaining WAL, with a checkpoint.
    pub(crate) async fn find_evidence(
        &mut self,
        client: &Client,
        spec: &TimelineSpec,
        end_lsn: Lsn,
    ) -> Result<Lsn, PostgresError> {
        let (mut start_lsn, mut has_checkpoint) = (end_lsn, false);
        while start_lsn > spec.start_lsn {
            let header_lsn = spec.segment_size.round_down(Lsn(start_lsn.0 - 1));
            match self.require_wal(header_lsn).await {
                Err(PostgresError::WalRemoved(_)) if has_checkpoint => break,
                result => result?,
            }
            start_lsn = header_lsn;
            let visit_record = |kind| {
                has_checkpoint |= is_checkpoint(kind);
                is_transaction_end(kind)
            };
            if has_matching_record(client, spec, header_lsn..end_lsn, visit_record).await? {
                break;
            }
        }
        Ok(start_lsn)
    }

    /// Verifies that the server's WAL equals `timeline` from the segment of `range.start` up to
    /// `range.end`. Segments that end at or below `removable_lsn` may be absent from the server.
    ///
    /// The stream stays open. The result is the bytes already received from `range.end` on.
    pub(crate) async fn verify_wal(
        &mut self,
        client: &Client,
        timeline: TimelineId,
        digests: &mut WalDigests,
        range: Range<Lsn>,
        removable_lsn: Lsn,
        slot_use: SlotUse,
    ) -> Result<Bytes, PostgresError> {
        if self.flush_lsn < range.end {
            return Err(PostgresError::Diverged(self.flush_lsn));
        }
        let start_lsn = client.find_timeline(timeline).await?.start_lsn;
        let mut lsn = self.segment_size.round_down(range.start).max(start_lsn);
        if let Some(unit_bytes) = self.comparison_unit_bytes {
            let unit_lsn = Lsn((range.start.0 / unit_bytes).saturating_sub(1) * unit_bytes);
            // A digest covers only a whole chunk, which the log may have trimmed.
            let chunk_lsn = Lsn(unit_lsn.0 - unit_lsn.0 % CHUNK_BYTES);
            let chunk = chunk_lsn..chunk_lsn + CHUNK_BYTES;
            let has_digest = chunk.end <= range.end && digests.find_digest(chunk).is_some();
            lsn = lsn.max(if has_digest { chunk_lsn } else { unit_lsn });
        }
        loop {
            let stream_lsn = lsn;
            self.start_stream(lsn, slot_use).await?;
            let result = self
                .compare_stream(client, timeline, digests, &mut lsn, range.end)
                .await;
            let next_segment_lsn = self.segment_size.round_down(lsn) + self.segment_size.to_bytes();
            match result {
                Ok(_) if self.connection.reader.stream_end_lsn == Some(lsn) => {}
                Err(PostgresError::StreamEnded) if lsn > stream_lsn => {}
                Err(error) if error.is_missing_file() => {
                    if next_segment_lsn > removable_lsn {
                        self.connection.end_copy().await?;
                        return Err(PostgresError::WalRemoved(lsn));
                    }
                    lsn = next_segment_lsn;
                }
                result => return result,
            }
            self.connection.end_copy().await?;
        }
    }

    /// Checks that the server's WAL from `boundary_lsn` on continues the log of `spec` up to
    /// `end_lsn`, if the server has removed the segment before this boundary.
    pub(crate) async fn verify_continuation(
        &mut self,
        client: &Client,
        spec: &TimelineSpec,
        end_lsn: Lsn,
        boundary_lsn: Lsn,
    ) -> Result<(), PostgresError> {
        let segment_bytes = spec.segment_size.to_bytes();
        let header_lsn = Lsn(boundary_lsn.0 - segment_bytes);
        match self.require_wal(header_lsn).await {
            Err(PostgresError::WalRemoved(_)) => {}
            result => return result,
        }
        let continuation = match self
            .read_range(boundary_lsn..boundary_lsn + segment_bytes)
            .await
        {
            // A standby may have only a later timeline's file. A link or a stream fails by itself.
            Err(PostgresError::WalRemoved(_)) => return Ok(()),
            result => result?,
        };
        let mut wal = read_last_segment(client, spec, end_lsn).await?;
        wal.extend(continuation);
        if has_broken_link(client, spec, header_lsn, &wal, boundary_lsn).await? {
            return Err(PostgresError::Diverged(boundary_lsn));
        }
        Ok(())
    }

    /// Advances `lsn` over the equal bytes, and returns those received beyond `end_lsn`.
    async fn compare_stream(
        &mut self,
        client: &Client,
        timeline: TimelineId,
        digests: &mut WalDigests,
        lsn: &mut Lsn,
        end_lsn: Lsn,
    ) -> Result<Bytes, PostgresError> {
        let (mut received, mut actual) = (Bytes::new(), Vec::new());
        let mut comparison_lsn = *lsn;
        while *lsn < end_lsn {
            // LSN 0 confirms nothing, and only postpones `wal_sender_timeout`.
            self.connection.writer.send_status(Lsn(0), false).await?;
            let range = *lsn..end_lsn.min(Lsn((lsn.0 + 1).next_multiple_of(CHUNK_BYTES)));
            let byte_count = (range.end - range.start) as usize;
            actual.clear();
            while actual.len() < byte_count {
                if received.is_empty() {
                    let next_lsn = range.start + actual.len() as u64;
                    received = self.connection.reader.read_wal(next_lsn).await?;
                }
                let part = received.split_to(received.len().min(byte_count - actual.len()));
                actual.extend_from_slice(&part);
            }
            if range.start >= comparison_lsn
                && digests.find_digest(range.clone()) != Some(xxh3_128(&actual))
            {
                match compare_chunk(client, timeline, range.clone(), &actual, end_lsn).await? {
                    ChunkComparison::Equal => digests.record_data(range.start, &actual),
                    ChunkComparison::ResumeAt(lsn) => comparison_lsn = lsn,
                }
            }
            *lsn = range.end;
        }
        Ok(received)
    }
}

/// Returns the segment that holds the byte before `end_lsn`, with zeros from that LSN on.
pub(crate) async fn read_last_segment(
    client: &Client,
    spec: &TimelineSpec,
    end_lsn: Lsn,
) -> Result<Vec<u8>, PostgresError> {
    let range = spec.segment_size.round_down(Lsn(end_lsn.0 - 1))..end_lsn;
    let mut segment = Vec::from(client.get_reader().read_range(spec.id, range).await?);
    segment.resize(spec.segment_size.to_bytes() as usize, 0);
    Ok(segment)
}

enum ChunkComparison {
    Equal,
    /// The chunk is unavailable, but the WAL from this LSN on has a transaction's timestamp. A server
    /// that diverged earlier cannot have written that record, so comparing from here is enough.
    ResumeAt(Lsn),
}

/// Compares `actual` with `range` of `timeline`, in a comparison that continues up to `end_lsn`.
async fn compare_chunk(
    client: &Client,
    timeline: TimelineId,
    range: Range<Lsn>,
    actual: &[u8],
    end_lsn: Lsn,
) -> Result<ChunkComparison, PostgresError> {
    let mut read_error = None;
    let read = async {
        let result = client
            .get_reader()
            .read_range(timeline, range.clone())
            .await;
        result.map_err(|error| read_error = Some(error))
    };
    let search = async {
        tokio::time::sleep(CHUNK_READ_TIMEOUT).await;
        let spec = client.find_timeline(timeline).await?;
        find_timestamped_segment(client, &spec, range.end..end_lsn).await
    };
    let expected = tokio::select! {
        Ok(expected) = read => expected,
        Ok(Some(lsn)) = search => return Ok(ChunkComparison::ResumeAt(lsn)),
        else => return Err(read_error.expect("the read has failed").into()),
    };
    match actual
        .iter()
        .zip(&expected)
        .position(|(left, right)| left != right)
    {
        Some(offset) => Err(PostgresError::Diverged(range.start + offset as u64)),
        None => Ok(ChunkComparison::Equal),
    }
}
