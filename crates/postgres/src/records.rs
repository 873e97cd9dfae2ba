//! Finds where a WAL record ends, from its length and the page headers that interrupt it.

use walbroker_client::Client;
use walbroker_core::catalog::TimelineSpec;
use walbroker_core::{Lsn, SegmentSize};

use crate::PostgresError;

/// The header of a segment's first page. Its last field is the page size.
const SEGMENT_HEADER_BYTES: u64 = 40;
const PAGE_HEADER_BYTES: u64 = 24;

/// The size of `xl_tot_len`, a record's first field, and of the page size.
const FIELD_BYTES: u64 = 4;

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

/// Returns whether the timeline has a whole record from `lsn`, where another ends, to `end_lsn`.
/// A log usually ends inside a record, which no server replays and which confirmed no commit.
pub(crate) async fn has_complete_record(
    client: &Client,
    spec: &TimelineSpec,
    lsn: Lsn,
    end_lsn: Lsn,
) -> Result<bool, PostgresError> {
    let read_field = async |lsn: Lsn| {
        let data = client
            .get_reader()
            .read_range(spec.id, lsn..lsn + FIELD_BYTES)
            .await?;
        let field = data
            .first_chunk()
            .expect("read_range returns the whole range");
        Ok::<_, PostgresError>(u64::from(u32::from_ne_bytes(*field)))
    };
    let header_lsn = spec.segment_size.round_down(lsn);
    if lsn.max(header_lsn + SEGMENT_HEADER_BYTES) >= end_lsn {
        return Ok(false);
    }
    let page_bytes = read_field(header_lsn + (SEGMENT_HEADER_BYTES - FIELD_BYTES)).await?;
    if !page_bytes.is_power_of_two() || page_bytes < 1024 {
        return Err(PostgresError::Protocol(format!(
            "a WAL page size of {page_bytes}"
        )));
    }
    let layout = PageLayout {
        page_bytes,
        segment_size: spec.segment_size,
    };
    let lsn = layout.skip_header(lsn);
    Ok(lsn + FIELD_BYTES <= end_lsn
        && layout.find_record_end(lsn, read_field(lsn).await?) <= end_lsn)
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
