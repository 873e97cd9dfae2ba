//! Finds where a WAL record ends, from its length and the page headers that interrupt it.

mod backup_end;
mod boundaries;
mod checkpoints;
mod segments;

use std::ops::Range;

use bytes::Bytes;
use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_client::internal::is_transaction_end;
use walbroker_core::{Lsn, SegmentSize};

pub(crate) use self::backup_end::find_backup_end;
pub(crate) use self::boundaries::RecordScanner;
pub(crate) use self::checkpoints::{ControlCheckpoint, compare_record_data, parse_recovery_point};
pub(crate) use self::segments::{
    build_segment_header, find_divergence, has_broken_link, has_continuation_flag,
    has_page_address, has_valid_record,
};
use crate::PostgresError;

/// The header of a segment's first page. Its last field is the page size.
pub(crate) const SEGMENT_HEADER_BYTES: u64 = 40;
const PAGE_HEADER_BYTES: u64 = 24;

/// The size of `xl_tot_len`, a record's first field, and of the page size.
const FIELD_BYTES: u64 = 4;

/// The offsets of `xlp_info`, `xlp_pageaddr` and `xlp_rem_len` in a page header.
const PAGE_FLAGS_OFFSET: u64 = 2;
const PAGE_ADDRESS_OFFSET: u64 = 8;
const PAGE_REMAINDER_OFFSET: u64 = 16;

/// `XLP_FIRST_IS_CONTRECORD` and `XLP_LONG_HEADER`.
const CONTINUATION_FLAG: u16 = 1;
const SEGMENT_HEADER_FLAG: u16 = 2;

const RECORD_ALIGNMENT: u64 = 8;
const RECORD_HEADER_BYTES: u64 = 24;

/// The offset of `xl_info` in a record. `xl_rmid` follows it.
const RECORD_KIND_OFFSET: u64 = 16;

/// `XLOG_SWITCH` and `RM_XLOG_ID`.
const SWITCH_KIND: [u8; 2] = [0x40, 0];

/// `XLOG_CHECKPOINT_SHUTDOWN` and `XLOG_CHECKPOINT_ONLINE`, of `RM_XLOG_ID`.
const CHECKPOINT_KINDS: [[u8; 2]; 2] = [[0x00, 0], [0x10, 0]];

/// A transaction's timestamp follows the record header and 2 to 13 bytes of further headers.
const MAX_TIMESTAMP_END_OFFSET: u64 = RECORD_HEADER_BYTES + 13 + 8;

const READ_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy)]
struct PageLayout {
    page_bytes: u64,
    segment_size: SegmentSize,
}

impl PageLayout {
    fn skip_header(self, lsn: Lsn) -> Lsn {
        if self.segment_size.round_down(lsn) == lsn {
            lsn + SEGMENT_HEADER_BYTES
        } else if lsn.0.is_multiple_of(self.page_bytes) {
            lsn + PAGE_HEADER_BYTES
        } else {
            lsn
        }
    }

    fn find_record_end(self, mut lsn: Lsn, mut byte_count: u64) -> Lsn {
        while byte_count > 0 {
            lsn = self.skip_header(lsn);
            let part_bytes = byte_count.min(self.page_bytes - lsn.0 % self.page_bytes);
            (lsn, byte_count) = (lsn + part_bytes, byte_count - part_bytes);
        }
        lsn
    }
}

/// Returns the end of the header of the record that follows `lsn`.
pub(crate) fn find_header_end(lsn: Lsn, page_bytes: u64, segment_size: SegmentSize) -> Lsn {
    let layout = PageLayout {
        page_bytes,
        segment_size,
    };
    layout.find_record_end(lsn, RECORD_HEADER_BYTES)
}

/// Reads the fields of a timeline's WAL below `end_lsn`.
struct RecordReader<'a> {
    client: &'a Client,
    spec: &'a TimelineSpec,
    end_lsn: Lsn,
    buffer_lsn: Lsn,
    buffer: Bytes,
}

/// What follows the end of a record.
enum NextRecord {
    Complete {
        start_lsn: Lsn,
        end_lsn: Lsn,
    },
    /// The zeros with which a WAL switch fills its segment.
    Padding,
    Incomplete,
}

impl<'a> RecordReader<'a> {
    fn new(client: &'a Client, spec: &'a TimelineSpec, end_lsn: Lsn) -> Self {
        Self {
            client,
            spec,
            end_lsn,
            buffer_lsn: Lsn(0),
            buffer: Bytes::new(),
        }
    }

    /// Returns `None` if the field ends beyond `end_lsn`.
    async fn read_field<const N: usize>(
        &mut self,
        lsn: Lsn,
    ) -> Result<Option<[u8; N]>, PostgresError> {
        let field_end_lsn = lsn + N as u64;
        if field_end_lsn > self.end_lsn {
            return Ok(None);
        }
        if lsn < self.buffer_lsn || field_end_lsn > self.buffer_lsn + self.buffer.len() as u64 {
            let range = lsn..self.end_lsn.min(lsn + READ_BYTES);
            let reader = self.client.get_reader();
            (self.buffer, self.buffer_lsn) = (reader.read_range(self.spec.id, range).await?, lsn);
        }
        let offset = (lsn - self.buffer_lsn) as usize;
        Ok(self.buffer[offset..].first_chunk().copied())
    }

    async fn read_length(&mut self, lsn: Lsn) -> Result<Option<u64>, PostgresError> {
        let field = self.read_field(lsn).await?;
        Ok(field.map(|field| u32::from_ne_bytes(field).into()))
    }

    /// Returns `None` if the log ends before the header of the segment at `lsn` does.
    async fn read_layout(&mut self, lsn: Lsn) -> Result<Option<PageLayout>, PostgresError> {
        let segment_size = self.spec.segment_size;
        let field_lsn = segment_size.round_down(lsn) + (SEGMENT_HEADER_BYTES - FIELD_BYTES);
        let Some(page_bytes) = self.read_length(field_lsn).await? else {
            return Ok(None);
        };
        if !page_bytes.is_power_of_two() || page_bytes < 1024 {
            return Err(PostgresError::Protocol(format!(
                "a WAL page size of {page_bytes}"
            )));
        }
        Ok(Some(PageLayout {
            page_bytes,
            segment_size,
        }))
    }

    /// Returns the layout of the segment at `header_lsn`, and the end of the record that it continues.
    async fn skip_continuation(
        &mut self,
        header_lsn: Lsn,
    ) -> Result<Option<(PageLayout, Lsn)>, PostgresError> {
        let byte_count = self.read_length(header_lsn + PAGE_REMAINDER_OFFSET).await?;
        let Some((layout, byte_count)) = self.read_layout(header_lsn).await?.zip(byte_count) else {
            return Ok(None);
        };
        let end_lsn = layout.find_record_end(header_lsn, byte_count);
        let abort_lsn = self
            .find_abort_lsn(layout, layout.skip_header(header_lsn), end_lsn)
            .await?;
        Ok(Some((layout, abort_lsn.unwrap_or(end_lsn))))
    }

    /// Returns the first page that does not continue the record between the two LSNs.
    ///
    /// A primary that crashes inside a record aborts it, and writes new records from the first
    /// missing page on. Only that page's header shows this: `xl_tot_len` still covers them.
    async fn find_abort_lsn(
        &mut self,
        layout: PageLayout,
        start_lsn: Lsn,
        end_lsn: Lsn,
    ) -> Result<Option<Lsn>, PostgresError> {
        let mut lsn = Lsn(start_lsn.0.next_multiple_of(layout.page_bytes));
        while lsn < end_lsn
            && let Some(flags) = self.read_field(lsn + PAGE_FLAGS_OFFSET).await?
        {
            if u16::from_ne_bytes(flags) & CONTINUATION_FLAG == 0 {
                return Ok(Some(lsn));
            }
            lsn = lsn + layout.page_bytes;
        }
        Ok(None)
    }

    /// Returns whether `is_match` holds for the start, `xl_info` and `xl_rmid` of a complete record that
    /// starts in the segment at `header_lsn`.
    async fn has_record_kind(
        &mut self,
        header_lsn: Lsn,
        mut is_match: impl FnMut(Lsn, [u8; 2]) -> bool,
    ) -> Result<bool, PostgresError> {
        let Some((layout, mut lsn)) = self.skip_continuation(header_lsn).await? else {
            return Ok(false);
        };
        while layout.segment_size.round_down(lsn) == header_lsn {
            match self.find_next_record(layout, lsn).await? {
                NextRecord::Padding => return Ok(is_match(lsn, SWITCH_KIND)),
                NextRecord::Incomplete => break,
                NextRecord::Complete { start_lsn, end_lsn } => {
                    let kind_lsn = layout.find_record_end(start_lsn, RECORD_KIND_OFFSET);
                    let kind = self.read_field(layout.skip_header(kind_lsn)).await?;
                    if kind.is_some_and(|kind| is_match(start_lsn, kind)) {
                        return Ok(true);
                    }
                    lsn = end_lsn;
                }
            }
        }
        Ok(false)
    }

    /// Finds the first record that a server replays after `lsn`, where another record ends.
    async fn find_next_record(
        &mut self,
        layout: PageLayout,
        mut lsn: Lsn,
    ) -> Result<NextRecord, PostgresError> {
        loop {
            let start_lsn = layout.skip_header(Lsn(lsn.0.next_multiple_of(RECORD_ALIGNMENT)));
            let end_lsn = match self.read_length(start_lsn).await? {
                None => return Ok(NextRecord::Incomplete),
                Some(0) => return Ok(NextRecord::Padding),
                Some(byte_count) => layout.find_record_end(start_lsn, byte_count),
            };
            match self.find_abort_lsn(layout, start_lsn, end_lsn).await? {
                Some(abort_lsn) => lsn = abort_lsn,
                None if end_lsn > self.end_lsn => return Ok(NextRecord::Incomplete),
                None => return Ok(NextRecord::Complete { start_lsn, end_lsn }),
            }
        }
    }
}

/// Returns whether the timeline has a whole record from `lsn`, where another ends, to `end_lsn`.
/// A log usually ends inside a record, which no server replays and which confirmed no commit.
pub async fn has_complete_record(
    client: &Client,
    spec: &TimelineSpec,
    lsn: Lsn,
    end_lsn: Lsn,
) -> Result<bool, PostgresError> {
    let mut reader = RecordReader::new(client, spec, end_lsn);
    if lsn < end_lsn
        && let Some(layout) = reader.read_layout(lsn).await?
    {
        // Replay never ends in padding, so zeros are WAL that the server has not replayed.
        let record = reader.find_next_record(layout, lsn).await?;
        return Ok(!matches!(record, NextRecord::Incomplete));
    }
    Ok(false)
}

/// Returns whether the timeline shows that a WAL switch fills the segment of `end_lsn` with zeros
/// from that LSN on.
pub async fn ends_in_switch_padding(
    client: &Client,
    spec: &TimelineSpec,
    end_lsn: Lsn,
) -> Result<bool, PostgresError> {
    let header_lsn = spec.segment_size.round_down(end_lsn);
    let mut reader = RecordReader::new(client, spec, end_lsn);
    reader
        .has_record_kind(header_lsn, |_, kind| kind == SWITCH_KIND)
        .await
}

/// Like [`ends_in_switch_padding`], for the `prefix` of the segment at `header_lsn`.
pub(crate) async fn has_switch_record(
    client: &Client,
    spec: &TimelineSpec,
    header_lsn: Lsn,
    prefix: Bytes,
) -> Result<bool, PostgresError> {
    let mut reader = RecordReader::new(client, spec, header_lsn + prefix.len() as u64);
    let is_segment = has_page_address(&prefix, header_lsn);
    (reader.buffer_lsn, reader.buffer) = (header_lsn, prefix);
    Ok(is_segment
        && reader
            .has_record_kind(header_lsn, |_, kind| kind == SWITCH_KIND)
            .await?)
}

/// Returns whether a record with the `xl_info` and `xl_rmid` of `kind` is a checkpoint, which holds the time
/// in seconds.
pub(crate) fn is_checkpoint(kind: [u8; 2]) -> bool {
    CHECKPOINT_KINDS.contains(&kind)
}

/// Returns whether `is_match` holds for the kind of a record that starts in the segment at `range.start`,
/// and ends within `range`.
pub(crate) async fn has_matching_record(
    client: &Client,
    spec: &TimelineSpec,
    range: Range<Lsn>,
    mut is_match: impl FnMut([u8; 2]) -> bool,
) -> Result<bool, PostgresError> {
    RecordReader::new(client, spec, range.end)
        .has_record_kind(range.start, |_, kind| is_match(kind))
        .await
}

/// Returns the last segment boundary in `range` whose segment has the end of a transaction below
/// `range.end`. That record holds the time in microseconds.
pub(crate) async fn find_timestamped_segment(
    client: &Client,
    spec: &TimelineSpec,
    range: Range<Lsn>,
) -> Result<Option<Lsn>, PostgresError> {
    let mut reader = RecordReader::new(client, spec, range.end);
    let segment_bytes = spec.segment_size.to_bytes();
    for index in (range.start.0.div_ceil(segment_bytes)..range.end.0.div_ceil(segment_bytes)).rev()
    {
        let header_lsn = Lsn(index * segment_bytes);
        if reader
            .has_record_kind(header_lsn, |_, kind| is_transaction_end(kind))
            .await?
        {
            return Ok(Some(header_lsn));
        }
    }
    Ok(None)
}

/// Returns whether the last record in `range` that ends a transaction has `timestamp`, which is in
/// microseconds since 2000-01-01.
pub(crate) async fn is_last_transaction_time(
    client: &Client,
    spec: &TimelineSpec,
    range: Range<Lsn>,
    timestamp: i64,
) -> Result<bool, PostgresError> {
    let segment_range = spec.segment_size.round_down(range.start)..range.end;
    let mut reader = RecordReader::new(client, spec, range.end);
    let mut prefix = Vec::new();
    if let Some(header_lsn) = find_timestamped_segment(client, spec, segment_range).await?
        && let Some(layout) = reader.read_layout(header_lsn).await?
    {
        let mut record_lsn = header_lsn;
        let visit_record = |lsn, kind| {
            if is_transaction_end(kind) {
                record_lsn = lsn;
            }
            false
        };
        reader.has_record_kind(header_lsn, visit_record).await?;
        if record_lsn < range.start {
            return Ok(false);
        }
        for offset in RECORD_HEADER_BYTES..MAX_TIMESTAMP_END_OFFSET {
            let lsn = layout.skip_header(layout.find_record_end(record_lsn, offset));
            prefix.extend(reader.read_field(lsn).await?.map(|[byte]| byte));
        }
    }
    let expected = timestamp.to_ne_bytes();
    Ok(prefix
        .windows(expected.len())
        .any(|field| field == expected))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_end_includes_the_headers_that_it_crosses() {
        let layout = PageLayout {
            page_bytes: 8192,
            segment_size: SegmentSize::default(),
        };
        let segment_end = 16 << 20;
        for (lsn, byte_count, expected) in [
            (8000, 192, 8192),
            (8000, 193, 8192 + 25),
            (8192, 8192, 2 * 8192 + 48),
            (segment_end - 8, 34, segment_end + 40 + 26),
        ] {
            assert_eq!(layout.find_record_end(Lsn(lsn), byte_count), Lsn(expected));
        }
    }
}
