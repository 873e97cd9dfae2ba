//! PostgreSQL timelines, and the links between them that promotions create.
//!
//! The id of such a timeline is the database's system identifier, PostgreSQL's own timeline number
//! and 32 random bits. A successor keeps the random bits, so the name of a WAL file determines its
//! timeline, and no two servers of one *lineage* can take the same number.

use serde::{Deserialize, Serialize};
use walbroker_core::{Lsn, TimelineId};

use super::{Catalog, CatalogError, ConsumerSpec, RetentionScope, TimelineSpec};

/// The log of a timeline equals that of `predecessor` below `switch_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimelineLink {
    pub predecessor: TimelineId,
    pub switch_lsn: Lsn,
}

impl TimelineSpec {
    /// Returns whether the timeline holds PostgreSQL's WAL. The spec alone decides, because version
    /// 0.2.0 recorded nothing else.
    pub fn is_postgres(&self) -> bool {
        // PostgreSQL's segments have at least 1 MiB, and it never uses the first.
        self.id.has_postgres_format()
            && matches!(self.consumer, ConsumerSpec::External(_))
            && self.segment_size.to_bytes() >= 1 << 20
            && self.start_lsn > Lsn(0)
            // A branch's random id can have that format.
            && self.segment_size.round_down(self.start_lsn) == self.start_lsn
    }
}

impl Catalog {
    /// Returns the link of `timeline` to its predecessor, which may be deleted.
    pub fn get_link(&self, timeline: TimelineId) -> Option<TimelineLink> {
        self.tables.links.get(&timeline).copied()
    }

    pub(super) fn link_timeline(
        &mut self,
        timeline: TimelineId,
        link: TimelineLink,
    ) -> Result<(), CatalogError> {
        let predecessor = link.predecessor;
        let (spec, previous) = (
            self.require_timeline(timeline)?,
            self.require_timeline(predecessor)?,
        );
        let is_valid = predecessor < timeline
            && predecessor.has_lineage_of(timeline)
            && (spec.tenant, spec.segment_size) == (previous.tenant, previous.segment_size)
            && self.get_link(timeline).is_none();
        if !is_valid {
            return Err(CatalogError::InvalidLink {
                timeline,
                predecessor,
            });
        }
        self.tables.links.insert(timeline, link);
        // A database keeps its policy. After a point-in-time recovery, the timeline that had been its
        // current one is not the predecessor.
        let earlier_ids = self.iter_lineage(timeline).map(|spec| spec.id);
        let replaced = earlier_ids.filter(|&id| id < timeline).max();
        let get_policy = |id| self.get_retention_policy(RetentionScope::Timeline(id));
        let policy = get_policy(timeline).or(replaced.and_then(get_policy));
        self.set_retention_policy(RetentionScope::Timeline(timeline), policy)
    }

    /// Returns whether `timeline` is deleted from a lineage that has a live timeline. Unlike a
    /// tombstone this is never archived, because recovery would end at an unknown number.
    pub(super) fn is_lineage_gap(&self, timeline: TimelineId) -> bool {
        self.tables.lineage_gaps.contains_key(&timeline)
    }

    pub(super) fn update_lineage_gaps(&mut self, deleted: TimelineId) {
        let range = deleted.get_lineage_range();
        let has_live_timeline = self.iter_lineage(deleted).next().is_some();
        let gaps = &mut self.tables.lineage_gaps;
        if has_live_timeline {
            gaps.insert(deleted, ());
        } else {
            for (id, ()) in gaps
                .clone()
                .range(range)
                .filter(|(id, ())| id.has_lineage_of(deleted))
            {
                gaps.remove(id);
            }
        }
    }

    pub(super) fn require_no_successor(&self, timeline: TimelineId) -> Result<(), CatalogError> {
        let mut links = (self.tables.links).range(timeline.get_lineage_range());
        match links.find(|(_, link)| link.predecessor == timeline) {
            Some((&successor, _)) if !self.is_deleted(timeline) => {
                Err(CatalogError::HasSuccessor {
                    timeline,
                    successor,
                })
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::NodeId;

    use super::*;
    use crate::testing::{build_catalog, create_timelines};
    use crate::{CatalogView, Change, RetentionPolicy, TimelineRequest};

    #[test]
    fn successor_inherits_the_policy_of_the_timeline_that_it_replaces() {
        let ids = [1, 2, 3].map(|number| TimelineId::from(9).with_postgres_timeline(number));
        let mut catalog = build_catalog(3, 3, 1, 0);
        for (index, max_age_seconds) in [(0, Some(60)), (1, None), (2, None)] {
            let timeline = ids[index];
            create_timelines(&mut catalog, &[TimelineRequest::new(timeline)]).unwrap();
            if index > 0 {
                let (predecessor, switch_lsn) = (ids[0], Lsn(1));
                let link = TimelineLink {
                    predecessor,
                    switch_lsn,
                };
                (catalog.apply_changes([Change::LinkTimeline { timeline, link }])).unwrap();
                let [expected, actual] = [ids[index - 1], timeline]
                    .map(|id| catalog.get_retention_policy(RetentionScope::Timeline(id)));
                assert_eq!(actual, expected);
            }
            let change = Change::SetRetentionPolicy {
                scope: RetentionScope::Timeline(timeline),
                policy: Some(RetentionPolicy { max_age_seconds }),
            };
            catalog.apply_changes([change]).unwrap();
        }
    }

    #[test]
    fn predecessor_is_deleted_only_explicitly_or_after_its_successor() {
        let lineage = TimelineId {
            high: 7_000_000_000_000_000_000,
            low: 9,
        };
        let [first, second] = [1, 2].map(|number| lineage.with_postgres_timeline(number));
        let requests = [first, second].map(|id| TimelineRequest {
            start_lsn: Lsn(16 << 20),
            consumer: Some(ConsumerSpec::External(NodeId(5000))),
            ..TimelineRequest::new(id)
        });
        let mut catalog = build_catalog(3, 3, 0, 0);
        let specs = catalog.place_timelines(&requests).unwrap();
        assert!(specs.iter().all(TimelineSpec::is_postgres));
        catalog
            .apply_changes(specs.into_iter().map(Change::CreateTimeline))
            .unwrap();
        let build_link = |timeline, predecessor| Change::LinkTimeline {
            timeline,
            link: TimelineLink {
                predecessor,
                switch_lsn: Lsn(17 << 20),
            },
        };
        let mut restored = catalog.clone();
        catalog.apply_changes([build_link(second, first)]).unwrap();

        // A recovery keeps the link, even if the restored chain has become the longer one.
        for id in [1, 2] {
            let request = TimelineRequest {
                id: id.into(),
                ..requests[0]
            };
            create_timelines(&mut restored, &[request]).unwrap();
        }
        restored
            .apply_batches(&[restored.plan_recovery(&catalog)])
            .unwrap();
        assert_eq!(restored.get_link(second).unwrap().predecessor, first);

        for (changes, expected) in [
            (vec![build_link(first, second)], false),
            (vec![build_link(second, first)], false),
            (vec![Change::DeleteTimeline(first)], false),
            (
                vec![
                    Change::DeletePredecessor(first),
                    Change::DeleteTimeline(first),
                ],
                true,
            ),
            (
                vec![
                    Change::DeleteTimeline(second),
                    Change::DeleteTimeline(first),
                ],
                true,
            ),
        ] {
            assert_eq!(
                catalog.plan_batch(changes.clone()).is_ok(),
                expected,
                "{changes:?}"
            );
        }

        // As after the archival of its tombstone.
        catalog
            .apply_changes([Change::DeletePredecessor(first)])
            .unwrap();
        catalog.tombstones.clear();
        assert_eq!(
            catalog.require_timeline(first),
            Err(CatalogError::DeletedTimeline(first))
        );
        assert!(CatalogView::new(&catalog, None).select_timeline(first));
        catalog
            .apply_changes([Change::DeleteTimeline(second)])
            .unwrap();
        assert!(catalog.tables.lineage_gaps.is_empty());
    }
}
