//! Keeps successive replica moves from delaying the same segment.

use crate::progress::Progress;
use crate::timeouts::UPLOAD_PROMISE;
use crate::{Instant, Lsn, NodeId, SegmentSize};

/// Delays the end of one move until its leaving node has stored the segments that were waiting when
/// the move could first have ended, or has lost the upload lease.
///
/// Removing a holder discards its uploads in flight, and its successor must wait for its grants to
/// expire. Only later segments bear that cost now, and the next move waits for those.
#[derive(Clone, Copy, Debug)]
pub struct UploadBarrier {
    leaving: NodeId,
    segment_size: SegmentSize,
    /// The expected `uploaded_lsn`, and the time at which the move ends without it.
    target: Option<(Lsn, Instant)>,
}

impl UploadBarrier {
    /// Creates the barrier of a move that replaces `leaving`.
    pub fn new(leaving: NodeId, segment_size: SegmentSize) -> Self {
        Self {
            leaving,
            segment_size,
            target: None,
        }
    }

    /// Returns whether the move may end, given the `progress` of its verified joining replica.
    pub fn may_finish_move(&mut self, now: Instant, progress: &Progress) -> bool {
        let complete_lsn = self.segment_size.round_down(progress.commit_lsn);
        let (lsn, deadline) = *self
            .target
            .get_or_insert((complete_lsn, now + UPLOAD_PROMISE));
        progress.lease.holder != Some(self.leaving)
            || progress.uploaded_lsn >= lsn
            || now >= deadline
    }
}
