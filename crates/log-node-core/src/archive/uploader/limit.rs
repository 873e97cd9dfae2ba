//! What a replica does about a lease holder whose store is slower than its writers.
//!
//! Two replicas commit without the holder, so all of them apply the holder's [`UploadLimit`].

use std::ops::Range;
use std::time::Duration;

use walbroker_core::protocol::UploadLimit;
use walbroker_core::{Lsn, SegmentSize};

use super::Uploader;
use crate::context::Context;

/// Above the limit, a timeline may append one byte for this many that are stored. Its backlog then
/// shrinks, but its commits do not stop until the backlog of an outage is gone.
const STORED_BYTES_PER_APPENDED_BYTE: u64 = 2;
/// A candidate replaces a working holder only if the store answers it this many times faster.
const MIN_STATE_TRANSFER_SPEEDUP: u32 = 4;

/// The backlog from before a limit took effect can exceed the ordinary timeout.
fn get_limited_timeout(context: &Context) -> Duration {
    context.settings.upload_stall_timeout * 3 / 2
}

impl Uploader {
    /// Returns whether [`Self::admit_backlog`] can refuse.
    pub(crate) fn is_limited(&self, context: &Context) -> bool {
        self.backlog.is_some() && self.get_holder_limit(context).is_some()
    }

    /// Returns whether a writer may append `range`. Only completing a further segment is delayed.
    pub(crate) fn admit_backlog(
        &mut self,
        context: &Context,
        segment_size: SegmentSize,
        range: Range<Lsn>,
    ) -> bool {
        let complete_lsn = segment_size.round_down(range.start);
        if segment_size.round_down(range.end) == complete_lsn {
            return true;
        }
        let is_above_limit = self
            .get_holder_limit(context)
            .is_some_and(|limit| complete_lsn - self.uploaded_lsn > limit.backlog_bytes);
        let Some(backlog) = &mut self.backlog else {
            return true;
        };
        if !is_above_limit {
            backlog.throttle_start = None;
            return true;
        }
        let (start_lsn, start_uploaded_lsn) = *backlog
            .throttle_start
            .get_or_insert((range.start, self.uploaded_lsn));
        range.start - start_lsn
            < (self.uploaded_lsn - start_uploaded_lsn) / STORED_BYTES_PER_APPENDED_BYTE
    }

    /// Returns whether the holder is late only because of a store that serves this node no better.
    pub(super) fn is_holder_store_bound(&self, context: &Context) -> bool {
        // Something else may block this timeline, while the holder uploads others.
        let may_be_blocked = self.get_idle_duration(context.now) >= get_limited_timeout(context);
        self.get_holder_limit(context).is_some_and(|limit| {
            let is_faster = context.uploads.get_limit().is_none()
                && context.store.get_probe_duration() * MIN_STATE_TRANSFER_SPEEDUP
                    < Duration::from_millis(limit.upload_millis.into());
            !(may_be_blocked || (self.is_holder_late(context) && is_faster))
        })
    }

    pub(super) fn is_holder_late(&self, context: &Context) -> bool {
        self.get_stall_duration(context.now) >= get_limited_timeout(context)
    }

    pub(super) fn get_holder_limit(&self, context: &Context) -> Option<UploadLimit> {
        let holder = self.grantor.promise.holder?;
        if holder == context.node {
            return context.uploads.get_limit();
        }
        // The limit of a silent holder applies until its lease has moved.
        context.peers.get_details(holder).upload_limit
    }
}
