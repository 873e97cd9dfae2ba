//! A replica neither serves, uploads nor compares the log below the catalog's `archive_start_lsn`.
//!
//! That LSN is looked up only when a request or a transfer needs it, so an expiry costs a replica
//! nothing, and wakes none. A node with an older catalog can still serve the right bytes or upload
//! them again, and sweeps those once it has the expiry.

use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_core::progress::Progress;
use walbroker_core::protocol::Refusal;
use walbroker_core::{Lsn, SegmentIndex, TimelineId};

use crate::context::Context;
use crate::replica::Replica;
use crate::{Event, LogNode, UploadOutcome};

impl Replica {
    fn get_archive_start_lsn(&self, context: &Context) -> Lsn {
        context.holds.catalog.get_archive_start_lsn(&self.spec)
    }

    /// Returns the end of the expired segments. A catalog that lacks a branch yields its fork instead.
    fn get_expired_lsn(&self, context: &Context) -> Lsn {
        let lsn = self.get_archive_start_lsn(context);
        self.spec.segment_size.round_down(lsn)
    }

    /// Fails if the byte at `lsn` precedes the log or has expired.
    pub(crate) fn check_unexpired(&self, context: &Context, lsn: Lsn) -> Result<(), Refusal> {
        let start_lsn = self.get_archive_start_lsn(context);
        if lsn >= start_lsn {
            Ok(())
        } else if context.holds.catalog.get_timeline(self.spec.id).is_some() {
            Err(Refusal::BeforeStart { start_lsn })
        } else {
            // The timeline may be a branch, which has log below its `start_lsn`.
            let cause = "its catalog lacks the timeline's first readable LSN";
            Err(Refusal::Unavailable(cause.to_owned()))
        }
    }

    /// Counts the expired segments as uploaded, which they were.
    pub(super) fn skip_expired_uploads(&mut self, context: &mut Context) {
        let lsn = self.get_expired_lsn(context);
        if lsn > self.uploader.get_uploaded_lsn() {
            self.learn_uploaded(context, lsn);
        }
    }

    /// Ends the due comparison of `segment` if that has expired, and returns whether it has.
    pub(super) fn skip_expired_comparison(
        &mut self,
        context: &mut Context,
        segment: SegmentIndex,
    ) -> bool {
        let lsn = self.spec.segment_size.get_range(segment).start;
        let is_expired = lsn < self.get_expired_lsn(context);
        if is_expired {
            self.finish_comparison(context, segment, UploadOutcome::Stored);
        }
        is_expired
    }
}

impl Event {
    /// Returns the timeline of which the event may have made another segment expirable.
    pub fn find_archived_timeline(&self) -> Option<TimelineId> {
        match *self {
            Self::Trimmed { timeline, .. } | Self::UploadFinished { timeline, .. } => {
                Some(timeline)
            }
            _ => None,
        }
    }
}

impl LogNode {
    /// Returns the progress of the replica of `timeline`, and does not wake it.
    pub fn find_progress(&self, timeline: TimelineId) -> Option<Progress> {
        let replica = self.replicas.get_replica(timeline);
        let progress = replica.map(Replica::build_progress);
        progress.or_else(|| self.find_hibernating_progress(timeline))
    }

    /// Returns the progress from which `catalog` may plan an expiry of `spec`.
    pub fn find_expiry_progress(&self, catalog: &Catalog, spec: &TimelineSpec) -> Option<Progress> {
        let mut progress = self.find_progress(spec.id)?;
        let consumer = match self.replicas.get_replica(spec.id) {
            Some(replica) => replica.spec.consumer,
            None => self.hibernating.get_record(spec.id)?.unpack_spec().consumer,
        };
        if !catalog.is_consumer_current(spec, consumer, self.context.catalog_version) {
            progress.page_durable_lsn = spec.start_lsn;
        }
        Some(progress)
    }
}
