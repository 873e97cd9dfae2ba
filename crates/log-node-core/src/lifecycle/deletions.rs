//! The ends of deleted replicas, until the catalog has counted their bytes.
//!
//! A deleted replica stops at once. Its log stays on the disk while the catalog awaits its end, so a
//! restart loads it, deletes it again, and has the same end.

use std::collections::BTreeMap;

use walbroker_catalog::{Catalog, DeletedEnd};
use walbroker_core::protocol::Refusal;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{Membership, TimelineId};

use crate::LogNode;
use crate::replica::Replica;

/// Each end, and whether its log is still on the disk.
pub(crate) type DeletedReplicas = BTreeMap<TimelineId, (DeletedEnd, bool)>;

impl LogNode {
    /// Returns what to report on `timeline`, once the node has applied its deletion.
    pub fn find_deleted_end(&self, timeline: TimelineId) -> Option<DeletedEnd> {
        let is_ready = self.is_end_awaited(timeline) && self.find_progress(timeline).is_none();
        let unknown_end = DeletedEnd {
            timeline,
            ..DeletedEnd::default()
        };
        let entry = self.deleted_replicas.get(&timeline);
        is_ready.then(|| entry.map_or(unknown_end, |(end, _)| *end))
    }

    fn is_end_awaited(&self, timeline: TimelineId) -> bool {
        (self.applied_catalog.as_ref())
            .and_then(|catalog| catalog.get_unsettled_deletion(timeline))
            .is_some_and(|entry| entry.awaits_report(self.identity.node))
    }

    /// Gives `timeline` a verified, empty end if it was created and deleted after `previous`. A replica
    /// from that creation would have been verified, unless it joined by a move or a recovery added it.
    pub(super) fn record_missed_timeline(&mut self, previous: &Catalog, timeline: TimelineId) {
        let entry =
            (self.applied_catalog.as_ref()).and_then(|it| it.get_unsettled_deletion(timeline));
        let has_never_moved =
            entry.is_some_and(|it| it.membership == Membership::new(it.membership.members));
        if has_never_moved
            && self.is_end_awaited(timeline)
            && previous.get_timeline(timeline).is_none()
            && previous.get_unsettled_deletion(timeline).is_none()
        {
            let end = DeletedEnd {
                timeline,
                is_verified: true,
                ..DeletedEnd::default()
            };
            self.deleted_replicas
                .entry(timeline)
                .or_insert((end, false));
        }
    }

    /// Ends a replica that has left the table, because its timeline is deleted or has moved.
    pub(super) fn discard_replica(&mut self, mut replica: Replica) {
        let (timeline, progress) = (replica.spec.id, replica.build_progress());
        let is_awaited = self.is_end_awaited(timeline);
        let keeps_log = is_awaited && progress.flush_lsn > replica.spec.start_lsn;
        if is_awaited {
            let end = DeletedEnd {
                timeline,
                lsn: progress.flush_lsn,
                is_verified: progress.is_verified && !self.outdated.is_unverified_start,
            };
            self.deleted_replicas.insert(timeline, (end, keeps_log));
        }
        let context = &mut self.context;
        if keeps_log {
            // The open batch may change the log, and cannot ask the table for the metadata.
            let operation = replica.seal_batch(context.format_level);
            context.disk.open_batch.operations.extend(operation);
            replica.release_resources(context, &Refusal::UnknownTimeline);
        } else {
            replica.delete_replica(context);
        }
    }

    /// Deletes what remains of `timeline`, unless the catalog still awaits its end.
    pub(super) fn release_deleted_replica(&mut self, timeline: TimelineId) {
        if self.deleted_replicas.contains_key(&timeline)
            && !self.is_end_awaited(timeline)
            && let Some((_, true)) = self.deleted_replicas.remove(&timeline)
        {
            let operations = &mut self.context.disk.open_batch.operations;
            operations.push(WriteOperation::Delete { timeline });
        }
    }
}
