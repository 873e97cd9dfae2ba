//! Storing and freeing the bytes of hibernating replicas. Neither wakes one, or changes its digest.

use walbroker_core::storage::WriteOperation;
use walbroker_core::{Lsn, TimelineId};

use super::HibernationTable;
use crate::archive::partial::ArchiveView;
use crate::context::Context;
use crate::lifecycle::metadata::encode_metadata;

/// One step of a scan takes about a millisecond.
const SCAN_STEP_COUNT: usize = 2048;

impl HibernationTable {
    pub(crate) fn find_archive_view(
        &self,
        context: &Context,
        timeline: TimelineId,
    ) -> Option<ArchiveView> {
        let replica = self.find_replica(context, timeline)?;
        let metadata = &replica.metadata;
        Some(ArchiveView {
            spec: metadata.spec,
            archived_lsn: metadata.archived_lsn.max(replica.stored_range.start),
            lease_holder: metadata.lease.holder,
            is_trusted: metadata.unverified_cause.is_none(),
            stored_range: replica.stored_range,
        })
    }

    /// Raises the record's `archived_lsn`, and frees its bytes below `start_lsn`.
    pub(crate) fn update_archive(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        archived_lsn: Lsn,
        start_lsn: Lsn,
    ) {
        let Some(slot) = self.records.find_slot(timeline) else {
            return;
        };
        self.records.update_record(slot, |replica| {
            let operations = &mut context.disk.open_batch.operations;
            if start_lsn > replica.stored_range.start {
                replica.stored_range.start = start_lsn;
                let lsn = start_lsn;
                operations.push(WriteOperation::Trim { timeline, lsn });
            }
            if archived_lsn > replica.metadata.archived_lsn {
                replica.metadata.archived_lsn = archived_lsn;
                let metadata = encode_metadata(&replica.metadata);
                operations.push(WriteOperation::SetMetadata { timeline, metadata });
            }
        });
    }

    /// Returns the next records that have bytes on the disk. `cursor` is 0 before and after a whole pass.
    pub(crate) fn list_retaining(&self, cursor: &mut usize) -> Vec<TimelineId> {
        if self.get_retained_bytes() == 0 {
            *cursor = 0;
            return Vec::new();
        }
        self.records
            .scan_records(cursor, SCAN_STEP_COUNT)
            .filter(|record| record.unpack().get_retained_bytes() > 0)
            .map(|record| record.timeline)
            .collect()
    }
}
