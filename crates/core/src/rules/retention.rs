//! How much of a log a replica keeps.

use crate::{Lsn, SegmentSize};

/// Returns the LSN below which a replica may discard its log.
///
/// `uploaded_lsn` and `page_durable_lsn` are monotonic facts about the object store, so stale or
/// missing reports can only lower the result. `commit_lsn` is the replica's own.
pub fn compute_trim_lsn(
    segment_size: SegmentSize,
    page_durable_lsn: Lsn,
    uploaded_lsn: Lsn,
    commit_lsn: Lsn,
) -> Lsn {
    segment_size.round_down(page_durable_lsn.min(uploaded_lsn).min(commit_lsn))
}

/// Returns how many bytes one timeline may retain on a disk that uses `used_bytes`.
///
/// The allowance is proportional to the free space. Growing timelines therefore stop themselves,
/// largest first, while space remains for quiet ones: one stops at 65% of the budget. The last
/// 3/16 of the budget is reserved for reconciliation, compaction and metadata.
pub fn compute_retention_allowance(used_bytes: u64, budget_bytes: u64) -> u64 {
    (budget_bytes / 16 * 13)
        .saturating_sub(used_bytes)
        .saturating_mul(4)
}

/// Returns how many more bytes an unverified replica may fetch, whatever it retains already.
///
/// Its target is fixed, so it may use space that no writer can, except for the last 1/16.
pub fn compute_reconciliation_room(used_bytes: u64, budget_bytes: u64) -> u64 {
    (budget_bytes / 16 * 15).saturating_sub(used_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_position_limits_trimming() {
        let size = SegmentSize::try_from(1024).unwrap();
        let (low, high) = (Lsn(2047), Lsn(9000));
        assert_eq!(compute_trim_lsn(size, low, high, high), Lsn(1024));
        assert_eq!(compute_trim_lsn(size, high, low, high), Lsn(1024));
        assert_eq!(compute_trim_lsn(size, high, high, low), Lsn(1024));
        assert_eq!(compute_trim_lsn(size, high, high, high), Lsn(8192));
    }

    #[test]
    fn a_growing_timeline_stops_while_a_quiet_one_has_room() {
        let budget = 1600;
        let retained = (0..budget)
            .find(|&bytes| bytes >= compute_retention_allowance(bytes, budget))
            .unwrap();
        assert_eq!(retained, 1040);
        assert_eq!(compute_retention_allowance(retained + 100, budget), 640);
        assert_eq!(compute_retention_allowance(1300, budget), 0);
    }
}
