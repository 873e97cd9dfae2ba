//! Finds the last checkpoint of a data directory in a timeline.

use std::ops::Range;

use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_core::Lsn;

use super::{RECORD_HEADER_BYTES, RecordReader};
use crate::PostgresError;

/// The offset of `checkPoint` in `pg_control`. `checkPointCopy` follows it.
const CONTROL_CHECKPOINT_OFFSET: usize = 32;

/// The offset of `minRecoveryPoint` in `pg_control`, in versions 15 to 18. Its timeline follows it.
const RECOVERY_POINT_OFFSET: usize = 136;

/// A record's short data, such as a `CheckPoint`, follows its header, and the id and length of that data.
const RECORD_DATA_OFFSET: u64 = RECORD_HEADER_BYTES + 2;

/// The offset of `ThisTimeLineID` in a `CheckPoint`.
const TIMELINE_OFFSET: usize = 8;

/// `nextXid`, which a standby overwrites with that of each later checkpoint that it replays.
const NEXT_TRANSACTION_RANGE: Range<usize> = 24..32;

/// The fields from `redo` to `PrevTimeLineID`, from `nextXid` to `oldestMultiDB`, and `time`, which have
/// these offsets in versions 15 to 18. Padding is not compared.
const COMPARED_RANGES: [Range<usize>; 3] = [0..16, 24..60, 64..CHECKPOINT_PREFIX_BYTES];
const CHECKPOINT_PREFIX_BYTES: usize = 72;

/// The copy of a checkpoint record in `pg_control`.
pub(crate) struct ControlCheckpoint {
    pub(crate) lsn: Lsn,
    pub(crate) postgres_timeline: u32,
    prefix: [u8; CHECKPOINT_PREFIX_BYTES],
}

impl ControlCheckpoint {
    /// Returns `None` if `control_file` is truncated.
    pub(crate) fn parse(control_file: &[u8]) -> Option<Self> {
        let (lsn, copy) = (control_file.get(CONTROL_CHECKPOINT_OFFSET..)?).split_first_chunk()?;
        Some(Self {
            prefix: *copy.first_chunk()?,
            lsn: Lsn(u64::from_ne_bytes(*lsn)),
            postgres_timeline: u32::from_ne_bytes(*copy[TIMELINE_OFFSET..].first_chunk()?),
        })
    }

    /// Returns whether the WAL of `spec` has this checkpoint, or `None` if `end_lsn` is too low to tell.
    pub(crate) async fn compare_with_log(
        &self,
        client: &Client,
        spec: &TimelineSpec,
        end_lsn: Lsn,
        is_from_primary: bool,
    ) -> Result<Option<bool>, PostgresError> {
        let is_original = |offset: &_| is_from_primary || !NEXT_TRANSACTION_RANGE.contains(offset);
        let offsets = COMPARED_RANGES.into_iter().flatten().filter(is_original);
        let bytes = offsets
            .map(|offset| (offset, self.prefix[offset]))
            .collect();
        compare_record_data(client, spec, self.lsn..end_lsn, bytes).await
    }
}

/// Returns the PostgreSQL timeline and the LSN of `minRecoveryPoint`, at which the backup of a standby ends.
pub(crate) fn parse_recovery_point(control_file: &[u8]) -> Option<(u32, Lsn)> {
    let (lsn, remainder) = (control_file.get(RECOVERY_POINT_OFFSET..)?).split_first_chunk()?;
    let number = u32::from_ne_bytes(*remainder.first_chunk()?);
    (number != 0).then_some((number, Lsn(u64::from_ne_bytes(*lsn))))
}

/// Returns whether the data of the record at the start of `range` has `bytes` at their offsets, or `None` if
/// `range` ends too early to tell.
pub(crate) async fn compare_record_data(
    client: &Client,
    spec: &TimelineSpec,
    range: Range<Lsn>,
    bytes: Vec<(usize, u8)>,
) -> Result<Option<bool>, PostgresError> {
    let mut reader = RecordReader::new(client, spec, range.end);
    let Some(layout) = reader.read_layout(range.start).await? else {
        return Ok(None);
    };
    // A page header can interrupt a field.
    for (offset, expected) in bytes {
        let lsn = layout.find_record_end(range.start, RECORD_DATA_OFFSET + offset as u64);
        match reader.read_field(layout.skip_header(lsn)).await? {
            Some([byte]) if byte == expected => {}
            field => return Ok(field.map(|_| false)),
        }
    }
    Ok(Some(true))
}
