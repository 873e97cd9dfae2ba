//! Finds the record with which a primary ends a base backup.

use std::ops::Range;

use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_core::Lsn;

use super::RecordReader;
use crate::PostgresError;

/// `XLOG_BACKUP_END` and `RM_XLOG_ID`.
const BACKUP_END_KIND: [u8; 2] = [0x50, 0];

/// The record's last field is the LSN at which its backup has started.
const START_FIELD_BYTES: u64 = 8;

/// Returns the end of the first record that ends a backup which has started in `start_range`. It
/// searches the segments of `search_range`, up to its end.
pub(crate) async fn find_backup_end(
    client: &Client,
    spec: &TimelineSpec,
    start_range: Range<Lsn>,
    search_range: Range<Lsn>,
) -> Result<Option<Lsn>, PostgresError> {
    let mut reader = RecordReader::new(client, spec, search_range.end);
    let mut header_lsn = spec.segment_size.round_down(search_range.start);
    while header_lsn < search_range.end {
        let next_lsn = header_lsn + spec.segment_size.to_bytes();
        let range = header_lsn..next_lsn.min(search_range.end);
        let segment = client.get_reader().read_range(spec.id, range).await?;
        (reader.buffer_lsn, reader.buffer) = (header_lsn, segment);
        let mut record_lsns = Vec::new();
        let visit_record = |lsn, kind| {
            if kind == BACKUP_END_KIND {
                record_lsns.push(lsn);
            }
            false
        };
        reader.has_record_kind(header_lsn, visit_record).await?;
        for lsn in record_lsns {
            if let Some((start_lsn, end_lsn)) = read_backup_range(&mut reader, lsn).await?
                && start_range.contains(&start_lsn)
            {
                return Ok(Some(end_lsn));
            }
        }
        header_lsn = next_lsn;
    }
    Ok(None)
}

/// Returns the start of the backup that the record at `lsn` ends, and the record's end.
async fn read_backup_range(
    reader: &mut RecordReader<'_>,
    lsn: Lsn,
) -> Result<Option<(Lsn, Lsn)>, PostgresError> {
    let byte_count = reader.read_length(lsn).await?;
    let Some((layout, byte_count)) = reader.read_layout(lsn).await?.zip(byte_count) else {
        return Ok(None);
    };
    // A page header can interrupt the field.
    let mut field = Vec::new();
    for offset in byte_count.saturating_sub(START_FIELD_BYTES)..byte_count {
        let byte_lsn = layout.skip_header(layout.find_record_end(lsn, offset));
        field.extend(reader.read_field(byte_lsn).await?.map(|[byte]| byte));
    }
    let start_lsn = field.try_into().ok().map(u64::from_ne_bytes).map(Lsn);
    Ok(start_lsn.zip(Some(layout.find_record_end(lsn, byte_count))))
}
