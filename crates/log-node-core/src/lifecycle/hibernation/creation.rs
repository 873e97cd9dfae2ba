//! A new replica hibernates from the start, so a mass creation or an empty disk builds no [`Replica`].
//!
//! [`Replica`]: crate::replica::Replica

use walbroker_catalog::TimelineSpec;
use walbroker_core::Generation;
use walbroker_core::coverage::mark_branch;
use walbroker_core::storage::WriteOperation;

use super::IdleReplica;
use crate::LogNode;
use crate::lifecycle::metadata::ReplicaMetadata;

impl LogNode {
    /// Stores the replica of `spec` as a record, unless it has work to do. Returns whether it did.
    ///
    /// With `is_unverified`, the caller then marks every group, and the replica shares that status.
    pub(crate) fn create_idle_replica(&mut self, spec: &TimelineSpec, is_unverified: bool) -> bool {
        let (context, membership) = (&mut self.context, &spec.membership);
        let exclusion = (context.find_exclusion(membership)).or_else(|| {
            self.hibernating
                .find_irreplaceable_state_transfer(context, membership)
        });
        let state_transfer = exclusion.filter(|&exclusion| context.may_inherit(spec, exclusion));
        // The group would forget its own state transfer, or never complete one beside new replicas.
        let may_join = state_transfer == exclusion
            || (is_unverified && self.hibernating.find_state_transfer(membership).is_none());
        if !may_join
            || membership.replacement.is_some()
            || context.get_hibernation_delay().is_none()
        {
            return false;
        }
        mark_branch("replica_created_idle", true);
        let generation = if is_unverified {
            Generation(0)
        } else {
            context.incarnation.generation
        };
        let (timeline, lsn) = (spec.id, spec.start_lsn);
        let replica = IdleReplica {
            metadata: ReplicaMetadata {
                state_transfer,
                hibernation_generation: Some(generation),
                ..ReplicaMetadata::new(context.format_level, spec)
            },
            stored_range: lsn..lsn,
            last_writer_time: context.now,
        };
        let operation = WriteOperation::Reset { timeline, lsn };
        context.disk.open_batch.operations.push(operation);
        context.save_metadata();
        self.store_idle_replica(&replica);
        true
    }
}
