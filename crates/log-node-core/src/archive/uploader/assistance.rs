//! How the peers of a lease holder share a backlog that exceeds what it can store in time.
//!
//! The holder uploads from the oldest segment, and its peers from the newest. It never waits for
//! them, so a failed peer delays nothing. See `journal/slow-store.md`.

use walbroker_core::SegmentIndex;

use super::{ReplicaView, Uploader};
use crate::context::Context;

impl Uploader {
    /// Returns the newest waiting segment of this replica's share, unless the holder could reach it
    /// during its upload.
    pub(super) fn find_assisted_segment(
        &self,
        context: &Context,
        replica: &ReplicaView<'_>,
    ) -> Option<SegmentIndex> {
        let (backlog, holder) = (self.backlog.as_ref()?, self.grantor.promise.holder?);
        let (limit, segment_size) = (self.get_holder_limit(context)?, replica.spec.segment_size);
        let has_restarted = context
            .peers
            .get_details(holder)
            .restart_time
            .max(Some(context.resume_time + context.settings.lease_duration))
            .is_some_and(|time| context.now - time <= self.get_upload_wait(context.now));
        // Any other backlog is the holder's own, and assistance would hide that it must be replaced.
        let is_needed = backlog.is_inherited || has_restarted || self.is_holder_late(context);
        // A node whose own segments wait has a limit too. That excludes the holder.
        if !is_needed || context.uploads.get_limit().is_some() || self.has_mismatch(segment_size) {
            return None;
        }
        let iter_peers = || replica.spec.membership.iter_peers(holder);
        let rank = iter_peers().position(|node| node == context.node)? as u64;
        let (peer_count, segments) = (iter_peers().count() as u64, self.get_waiting_range(replica));
        let mut share = (segments.start.0..segments.end.0)
            .filter(|index| index % peer_count == rank)
            .map(SegmentIndex)
            .filter(|&segment| !backlog.has_started(context, replica, segment));
        // The limit lasts for the holder's queue. An upload and its verification can take longer.
        let holder_count = (limit.backlog_bytes / segment_size.to_bytes()).saturating_mul(3) / 2;
        share.nth(holder_count.div_ceil(peer_count).saturating_sub(1) as usize)?;
        share.next_back()
    }
}
