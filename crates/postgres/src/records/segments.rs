//! Inspects and builds a server's own segment files.

use bytes::Bytes;
use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_core::Lsn;

use super::{
    CONTINUATION_FLAG, FIELD_BYTES, NextRecord, PAGE_ADDRESS_OFFSET, PAGE_FLAGS_OFFSET,
    PAGE_REMAINDER_OFFSET, RecordReader, SEGMENT_HEADER_BYTES, SEGMENT_HEADER_FLAG,
};
use crate::PostgresError;

/// The offsets of `xl_prev` and `xl_crc` in a record. The data follows the checksum.
const RECORD_LINK_OFFSET: usize = 8;
const RECORD_CHECKSUM_OFFSET: usize = 20;

/// Returns the LSN at which the server's segment `local` has another primary's WAL instead of
/// `committed`. Both start at `header_lsn`.
///
/// Padding, the old content of a recycled file and a torn write differ too, so only a valid record
/// counts.
pub(crate) async fn find_divergence(
    client: &Client,
    spec: &TimelineSpec,
    header_lsn: Lsn,
    local: &[u8],
    committed: &[u8],
) -> Result<Option<Lsn>, PostgresError> {
    // The first page's PostgreSQL timeline and address tell a recycled file from this segment.
    let identity = FIELD_BYTES as usize..PAGE_REMAINDER_OFFSET as usize;
    if !has_page_address(local, header_lsn)
        || local.get(identity.clone()) != committed.get(identity)
    {
        return Ok(None);
    }
    let mut pairs = local.iter().zip(committed);
    let Some(offset) = pairs.position(|(left, right)| left != right) else {
        return Ok(None);
    };
    let difference_lsn = header_lsn + offset as u64;
    let is_valid = has_valid_record(client, spec, header_lsn, local, difference_lsn).await?;
    Ok(is_valid.then_some(difference_lsn))
}

/// Returns whether the first record of the segment `local` that ends after `lsn` is valid, and is
/// not the old content of a recycled file.
pub(crate) async fn has_valid_record(
    client: &Client,
    spec: &TimelineSpec,
    header_lsn: Lsn,
    local: &[u8],
    lsn: Lsn,
) -> Result<bool, PostgresError> {
    let link = find_record_link(client, spec, header_lsn, local, lsn).await?;
    let min_lsn = Lsn(header_lsn.0.saturating_sub(spec.segment_size.to_bytes()));
    Ok(link.is_some_and(|link| link.stated_lsn >= Some(min_lsn)))
}

/// Returns whether the first record of `wal` that ends after `lsn` does not continue what precedes
/// it. `wal` starts with the segment at `header_lsn`.
pub(crate) async fn has_broken_link(
    client: &Client,
    spec: &TimelineSpec,
    header_lsn: Lsn,
    wal: &[u8],
    lsn: Lsn,
) -> Result<bool, PostgresError> {
    let link = find_record_link(client, spec, header_lsn, wal, lsn).await?;
    Ok(link.is_some_and(|link| match link.previous_lsn {
        Some(previous_lsn) => link.stated_lsn != Some(previous_lsn),
        // The first record after `pg_resetwal` has no predecessor.
        None => link.stated_lsn.is_none_or(|lsn| lsn == Lsn(0)),
    }))
}

/// Where the predecessor of a record starts.
struct RecordLink {
    /// The record's `xl_prev`. `None` if its checksum is wrong.
    stated_lsn: Option<Lsn>,
    /// `None` if the predecessor starts in an earlier segment.
    previous_lsn: Option<Lsn>,
}

/// Returns the link of the first complete record of `wal` that ends after `target_lsn`.
async fn find_record_link(
    client: &Client,
    spec: &TimelineSpec,
    header_lsn: Lsn,
    wal: &[u8],
    target_lsn: Lsn,
) -> Result<Option<RecordLink>, PostgresError> {
    // The buffer covers every field, so this reads nothing from the timeline.
    let mut reader = RecordReader::new(client, spec, header_lsn + wal.len() as u64);
    (reader.buffer_lsn, reader.buffer) = (header_lsn, Bytes::copy_from_slice(wal));
    let Some((layout, mut lsn)) = reader.skip_continuation(header_lsn).await? else {
        return Ok(None);
    };
    let mut previous_lsn = None;
    loop {
        let (start_lsn, end_lsn) = match reader.find_next_record(layout, lsn).await? {
            NextRecord::Complete { start_lsn, end_lsn } => (start_lsn, end_lsn),
            NextRecord::Incomplete => return Ok(None),
            NextRecord::Padding => {
                lsn = spec.segment_size.round_down(lsn) + spec.segment_size.to_bytes();
                continue;
            }
        };
        if end_lsn > target_lsn {
            let is_content =
                |lsn: &u64| layout.skip_header(Lsn(lsn - lsn % layout.page_bytes)).0 <= *lsn;
            let lsns = (start_lsn.0..end_lsn.0).filter(is_content);
            let record = Vec::from_iter(lsns.map(|lsn| wal[(lsn - header_lsn.0) as usize]));
            return Ok(Some(RecordLink {
                stated_lsn: read_valid_link(&record).map(Lsn),
                previous_lsn,
            }));
        }
        (previous_lsn, lsn) = (Some(start_lsn), end_lsn);
    }
}

/// Returns the `xl_prev` of `record`, if its checksum is correct.
fn read_valid_link(record: &[u8]) -> Option<u64> {
    let (header, remainder) = record.split_at_checked(RECORD_CHECKSUM_OFFSET)?;
    let (checksum, data) = remainder.split_first_chunk()?;
    let link = u64::from_ne_bytes(*header[RECORD_LINK_OFFSET..].first_chunk()?);
    (crc_fast::crc32_iscsi(&[data, header].concat()) == u32::from_ne_bytes(*checksum))
        .then_some(link)
}

/// Returns whether `file` starts with the page at `lsn`, unlike a recycled or zero-filled file.
pub(crate) fn has_page_address(file: &[u8], lsn: Lsn) -> bool {
    file.len() >= SEGMENT_HEADER_BYTES as usize
        && file[PAGE_ADDRESS_OFFSET as usize..].starts_with(&lsn.0.to_ne_bytes())
}

/// Returns whether the page with `header` starts inside a record.
pub(crate) fn has_continuation_flag(header: &[u8]) -> bool {
    let flags = header[PAGE_FLAGS_OFFSET as usize..].first_chunk();
    flags.is_some_and(|&flags| u16::from_ne_bytes(flags) & CONTINUATION_FLAG != 0)
}

/// Returns the header of a segment at `lsn` that continues no record. `template` is another segment
/// of the same server, for which [`has_page_address`] holds.
pub(crate) fn build_segment_header(template: &[u8], lsn: Lsn) -> Vec<u8> {
    let mut header = template[..SEGMENT_HEADER_BYTES as usize].to_vec();
    for (offset, value) in [
        (PAGE_FLAGS_OFFSET, &SEGMENT_HEADER_FLAG.to_ne_bytes()[..]),
        (PAGE_ADDRESS_OFFSET, &lsn.0.to_ne_bytes()),
        (PAGE_REMAINDER_OFFSET, &0u32.to_ne_bytes()),
    ] {
        header[offset as usize..][..value.len()].copy_from_slice(value);
    }
    header
}
