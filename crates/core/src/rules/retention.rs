//! Which bytes a replica may discard.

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
}
