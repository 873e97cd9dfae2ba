//! Plans the proposals that only create timelines. They follow all others of their batch, so no
//! catalog needs to hold their timelines before the batch is applied.

use rustc_hash::FxHashSet;
use walbroker_core::TimelineId;

use super::placement::Placement;
use super::{Catalog, CatalogError, Proposal, TimelineRequest, TimelineSpec};

impl Proposal {
    pub(super) fn has_only_creations(&self) -> bool {
        !(self.is_conditional || self.creations.is_empty()) && self.changes.is_empty()
    }
}

pub(super) struct CreationPlanner<'a> {
    catalog: &'a Catalog,
    placement: Result<Placement<'a>, CatalogError>,
    /// The requested ids that the catalog has, and those of `specs`.
    used_ids: FxHashSet<TimelineId>,
    specs: Vec<TimelineSpec>,
}

impl<'a> CreationPlanner<'a> {
    /// `ids` has those of all later requests.
    pub(super) fn new(catalog: &'a Catalog, mut ids: Vec<TimelineId>) -> Self {
        ids.sort_unstable();
        let mut used_ids = FxHashSet::from_iter(catalog.timelines.select_existing_ids(&ids));
        used_ids.reserve(ids.len());
        Self {
            catalog,
            placement: Placement::new(catalog),
            used_ids,
            specs: Vec::with_capacity(ids.len()),
        }
    }

    /// Adds all of `requests` or none. With `is_dry_run`, it only validates them.
    pub(super) fn add_requests(
        &mut self,
        requests: &[TimelineRequest],
        is_dry_run: bool,
    ) -> Result<(), CatalogError> {
        let placement = self.placement.as_mut().map_err(|error| error.clone())?;
        let (spec_count, mut checked_members) = (self.specs.len(), None);
        let result = requests.iter().try_for_each(|request| {
            let spec = placement.place_timeline(request)?;
            let checks_members = request.members.is_some() && request.members != checked_members;
            checked_members = request.members;
            if self.used_ids.contains(&spec.id) {
                return Err(CatalogError::DuplicateTimeline(spec.id));
            }
            self.catalog.check_new_timeline(&spec, checks_members)?;
            self.used_ids.insert(spec.id);
            self.specs.push(spec);
            Ok(())
        });
        if result.is_err() || is_dry_run {
            for spec in self.specs.drain(spec_count..) {
                self.used_ids.remove(&spec.id);
            }
        }
        result
    }

    pub(super) fn into_specs(self) -> Vec<TimelineSpec> {
        self.specs
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::build_catalog;
    use crate::{Change, Decision};

    #[test]
    fn creations_in_one_postgres_lineage_conflict() {
        let catalog = build_catalog(3, 3, 1, 1);
        let first = TimelineId {
            high: 1 << 62,
            low: 1 << 32,
        };
        let proposals = [1, 2].map(|number| Proposal {
            id: number.into(),
            base_version: catalog.get_version(),
            creations: vec![TimelineRequest::new(first.with_postgres_timeline(number))],
            ..Proposal::default()
        });
        let (batch, decisions) = catalog.plan_group(&proposals.each_ref(), &[]);
        assert_eq!(
            decisions,
            [Decision::Applied(batch.version), Decision::Conflict]
        );
        assert_eq!(batch.rejected_request_ids, [2]);
        let (mut batch, _) = catalog.plan_group(&[&proposals[0]], &[]);
        batch.id = Some(1.into());
        let history = [batch];
        let catalog = catalog.into_applied(&history).unwrap();
        assert_eq!(
            catalog.plan_group(&[&proposals[1]], &history).1,
            [Decision::Conflict]
        );
    }

    #[test]
    fn each_proposal_is_applied_whole_or_refused_and_the_batch_equals_that_of_single_changes() {
        let catalog = build_catalog(6, 3, 2, 300);
        let [existing, deleted] = [0, 1].map(|index| catalog.iter_timelines().nth(index).unwrap());
        let build_proposal = |id, timelines: &[u128]| Proposal {
            id,
            base_version: catalog.get_version(),
            creations: Vec::from_iter(timelines.iter().map(|&id| TimelineRequest::new(id.into()))),
            ..Proposal::default()
        };
        let mut shared_rack = build_proposal(7, &[9005, 9006]);
        shared_rack.creations[0].members = Some(existing.membership.members);
        shared_rack.creations[1].members = Some([existing.membership.members[0]; 3]);
        let proposals = [
            build_proposal(1, &[9002, 9001]),
            build_proposal(1, &[9002, 9001]),
            build_proposal(2, &[9003, 9001]),
            build_proposal(3, &[9004, existing.id.into()]),
            build_proposal(4, &[9004, 9004]),
            build_proposal(5, &[deleted.id.into()]),
            Proposal {
                changes: vec![Change::DeleteTimeline(deleted.id)],
                ..build_proposal(6, &[])
            },
            shared_rack,
            build_proposal(8, &[9004, 9003]),
            build_proposal(3, &[existing.id.into()]),
            build_proposal(3, &[9007]),
        ];
        let (batch, decisions) = catalog.plan_group(&proposals.each_ref(), &[]);
        let applied = Decision::Applied(batch.version);
        let refuse = |id: TimelineId| Decision::Refused(CatalogError::DuplicateTimeline(id));
        let expected = [
            applied.clone(),
            applied.clone(),
            refuse(9001.into()),
            refuse(existing.id),
            refuse(9004.into()),
            Decision::Refused(CatalogError::DeletedTimeline(deleted.id)),
            applied.clone(),
        ];
        assert_eq!(decisions[..7], expected);
        assert!(matches!(
            decisions[7],
            Decision::Refused(CatalogError::SharedRack { .. })
        ));
        assert_eq!(
            decisions[8..],
            [applied, refuse(existing.id), Decision::Conflict]
        );
        assert_eq!(batch.rejected_request_ids, [2, 3, 4, 5, 7]);

        let ids = batch.timelines.iter().map(|spec| u128::from(spec.id));
        assert!(ids.eq(9001..=9004));
        let creations = batch.timelines.iter().copied().map(Change::CreateTimeline);
        let changes = creations.chain([Change::DeleteTimeline(deleted.id)]);
        let mut expected = catalog.plan_batch(changes).unwrap();
        expected.request_ids = vec![6, 1, 8];
        expected.rejected_request_ids = batch.rejected_request_ids.clone();
        assert_eq!(batch, expected);
    }
}
