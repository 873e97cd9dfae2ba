//! Keeps the end of a replica move from delaying a segment, or discarding its last copy.

use walbroker_core::progress::Progress;
use walbroker_core::timeouts::UPLOAD_PROMISE;
use walbroker_core::{Instant, Lsn, NodeId, SegmentSize};

/// Delays the end of one move until its leaving node has stored the segments that were waiting when
/// the move could first have ended, or has lost the upload lease.
///
/// Removing a holder discards its uploads in flight, and its successor must wait for its grants to
/// expire. Only later segments bear that cost now, and the next move waits for those.
///
/// It also waits until the leaving replica has compared and trimmed the segments that the joining one
/// has not copied, because the store may have lost them. After that wait, the leaving replica stays until it has compared them.
#[derive(Clone, Copy, Debug)]
pub struct UploadBarrier {
    leaving: NodeId,
    segment_size: SegmentSize,
    /// The expected `uploaded_lsn`, and the time at which the move ends without it.
    target: Option<(Lsn, Instant)>,
    /// The `start_lsn` of the joining replica when it was first verified.
    copy_start_lsn: Option<Lsn>,
}

impl UploadBarrier {
    /// Creates the barrier of a move that replaces `leaving`.
    pub fn new(leaving: NodeId, segment_size: SegmentSize) -> Self {
        Self {
            leaving,
            segment_size,
            target: None,
            copy_start_lsn: None,
        }
    }

    /// Returns whether the move may end, given the `progress` of its verified joining replica.
    /// `leaving_progress` is `None` if the leaving replica does not answer.
    pub fn may_finish_move(
        &mut self,
        now: Instant,
        progress: &Progress,
        leaving_progress: Option<&Progress>,
    ) -> bool {
        let complete_lsn = self.segment_size.round_down(progress.commit_lsn);
        let (lsn, deadline) = *self
            .target
            .get_or_insert((complete_lsn, now + UPLOAD_PROMISE));
        let is_uploaded =
            progress.lease.holder != Some(self.leaving) || progress.uploaded_lsn >= lsn;
        let copy_start_lsn = *self.copy_start_lsn.get_or_insert(progress.start_lsn);
        let is_compared = leaving_progress.is_none_or(|leaving| {
            leaving.start_lsn >= copy_start_lsn.min(self.segment_size.round_down(leaving.flush_lsn))
        });
        (is_uploaded && is_compared) || now >= deadline
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The joining replica starts at LSN 4096, and the leaving one ends at LSN 2100.
    fn may_finish_after(delay: Duration, leaving_start_lsn: Option<u64>) -> bool {
        let build_progress = |start_lsn, flush_lsn| Progress {
            start_lsn: Lsn(start_lsn),
            flush_lsn: Lsn(flush_lsn),
            ..Progress::default()
        };
        let joining = build_progress(4096, 4096);
        let leaving = leaving_start_lsn.map(|lsn| build_progress(lsn, 2100));
        let mut barrier = UploadBarrier::new(NodeId(1), 1024.try_into().unwrap());
        barrier.may_finish_move(Instant::ZERO, &joining, leaving.as_ref());
        barrier.may_finish_move(Instant::ZERO + delay, &joining, leaving.as_ref())
    }

    #[test]
    fn move_waits_until_the_leaving_replica_has_compared_its_complete_segments() {
        assert!(!may_finish_after(UPLOAD_PROMISE / 2, Some(1024)));
        assert!(may_finish_after(Duration::ZERO, Some(2048)));
    }

    #[test]
    fn move_leaves_uncompared_segments_to_the_leaving_node_after_a_timeout() {
        assert!(may_finish_after(Duration::ZERO, None));
        assert!(may_finish_after(UPLOAD_PROMISE, Some(1024)));
    }
}
