//! What a committer reads from the store before it plans a batch.

use std::collections::BTreeSet;

use walbroker_core::{CatalogVersion, TimelineId};

use crate::Batch;

/// One proposal with an old `base_version` can precede the creation of every timeline.
const MAX_TIMELINE_COUNT: usize = 1 << 19;

/// The result of [`super::ChainAction::ReadCommitInputs`].
#[derive(Clone, Debug, Default)]
pub struct CommitInputs {
    pub archived_timelines: Vec<TimelineId>,
    pub(super) batches: Vec<Batch>,
    /// The last of `batches` whose timelines were dropped.
    pub(super) incomplete_version: CatalogVersion,
    timeline_count: usize,
}

impl CommitInputs {
    /// Adds the next batch. Beyond a limit it keeps its timelines only if they are the result of one
    /// of `request_ids`.
    pub fn add_batch(&mut self, mut batch: Batch, request_ids: &BTreeSet<u128>) {
        let count = self.timeline_count + batch.timelines.len() + batch.removed_timelines.len();
        if count <= MAX_TIMELINE_COUNT {
            self.timeline_count = count;
        } else if !(batch.request_ids.iter()).any(|id| request_ids.contains(id)) {
            self.incomplete_version = batch.version;
            (batch.timelines, batch.removed_timelines) = Default::default();
            batch.tombstone_tenants = Vec::new();
        }
        self.batches.push(batch);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::build_catalog;
    use crate::{Change, Decision, Proposal, TimelineRequest};

    #[test]
    fn history_beyond_the_limit_decides_creations_and_repetitions_and_makes_other_changes_conflict()
    {
        let mut catalog = build_catalog(3, 3, 1, 1);
        let (base_version, spec) = (
            catalog.get_version(),
            catalog.iter_timelines().next().unwrap(),
        );
        let mut inputs = CommitInputs::default();
        for request_id in [1, 2] {
            let mut batch = catalog.plan_batch([]).unwrap();
            catalog.apply_batches(&[batch.clone()]).unwrap();
            batch.request_ids = vec![request_id];
            batch.removed_timelines = vec![u128::MAX.into(); MAX_TIMELINE_COUNT + 1];
            inputs.add_batch(batch, &BTreeSet::from([2]));
        }
        let is_kept = |batch: &Batch| !batch.removed_timelines.is_empty();
        assert!(inputs.batches.iter().map(is_kept).eq([false, true]));

        let decide = |proposal| {
            let history = inputs.batches.iter();
            (catalog.plan_group_after(&[&proposal], history, inputs.incomplete_version))
                .1
                .remove(0)
        };
        let build_proposal = |id, base_version| Proposal {
            id,
            base_version,
            changes: vec![Change::DeleteTimeline(spec.id)],
            ..Proposal::default()
        };
        let version = catalog.get_version();
        assert_eq!(
            decide(build_proposal(2, base_version)),
            Decision::Applied(version)
        );
        assert_eq!(decide(build_proposal(3, base_version)), Decision::Conflict);
        let applied = Decision::Applied(version.next());
        assert_eq!(decide(build_proposal(3, base_version.next())), applied);
        let creation = Proposal {
            creations: vec![TimelineRequest::new(77.into())],
            changes: Vec::new(),
            ..build_proposal(3, base_version)
        };
        assert_eq!(decide(creation), applied);
    }
}
