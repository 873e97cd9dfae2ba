//! The bytes that were appended to deleted timelines, which stay in their tenant's usage.
//!
//! The author of a deletion cannot know where the log ends: a writer may still be appending, or
//! every node may be stopped. So a deletion is **unsettled** until the replicas have reported where
//! they stopped. Each keeps its log on disk until the catalog has its report.

use serde::{Deserialize, Serialize};
use walbroker_core::{FormatLevel, Lsn, Membership, NodeId, TenantId, TimelineId, define_message};

use super::tables::compute_map_changes;
use super::{Catalog, NodeState, TimelineSpec};

/// Where one replica of a deleted timeline stopped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeletedEnd {
    pub timeline: TimelineId,
    pub lsn: Lsn,
    /// Whether the replica had every byte that it had acknowledged.
    pub is_verified: bool,
}

/// A deleted timeline whose end is not yet known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnsettledDeletion {
    pub tenant: TenantId,
    pub membership: Membership,
    start_lsn: Lsn,
    /// According to the longest report so far.
    byte_count: u64,
    /// A bit for each node of `membership` that has reported.
    reported_mask: u32,
    /// Likewise for the verified reports.
    verified_mask: u32,
}

define_message!(UnsettledDeletion {
    tenant = 1,
    membership = 2,
    start_lsn = 3,
    byte_count = 4,
    reported_mask = 5,
    verified_mask = 6,
});

impl UnsettledDeletion {
    fn get_bit(&self, node: NodeId) -> u32 {
        self.membership
            .find_index(node)
            .map_or(0, |index| 1 << index)
    }

    /// Returns whether `node` had a replica, and has not reported it.
    pub fn awaits_report(&self, node: NodeId) -> bool {
        self.get_bit(node) & !self.reported_mask != 0
    }

    /// A verified quorum includes a replica with the last committed byte. Once all have reported,
    /// nobody knows more.
    fn is_settled(&self) -> bool {
        let is_verified = |node| self.get_bit(node) & self.verified_mask != 0;
        self.membership.has_quorum(is_verified)
            || !(self.membership.iter_nodes()).any(|node| self.awaits_report(node))
    }
}

impl Catalog {
    /// Returns the entry of `timeline`, if it is deleted and its bytes are not yet counted.
    pub fn get_unsettled_deletion(&self, timeline: TimelineId) -> Option<&UnsettledDeletion> {
        self.tables.unsettled_deletions.get(&timeline)
    }

    /// Iterates in id order over the deletions whose bytes are not yet counted.
    pub fn iter_unsettled_deletions(
        &self,
    ) -> impl Iterator<Item = (TimelineId, &UnsettledDeletion)> {
        (self.tables.unsettled_deletions.iter()).map(|(&timeline, entry)| (timeline, entry))
    }

    /// Iterates over the deleted timelines whose end `node` has yet to report.
    pub fn iter_awaited_ends(&self, node: NodeId) -> impl Iterator<Item = TimelineId> {
        (self.iter_unsettled_deletions())
            .filter_map(move |(timeline, entry)| entry.awaits_report(node).then_some(timeline))
    }

    /// Returns the timelines whose [`UnsettledDeletion`] differs from `previous`.
    pub fn list_settlement_changes(&self, previous: &Self) -> Vec<TimelineId> {
        let [old, new] = [previous, self].map(|catalog| &catalog.tables.unsettled_deletions);
        let changes = compute_map_changes(old, new).into_iter();
        changes.map(|(timeline, _)| timeline).collect()
    }

    /// Iterates over the bytes of the settled deletions of `tenant`, or of each tenant that has any.
    pub fn iter_deleted_bytes(
        &self,
        tenant: Option<TenantId>,
    ) -> impl Iterator<Item = (TenantId, u64)> {
        let tenants = tenant.unwrap_or(TenantId(0))..=tenant.unwrap_or(TenantId(u32::MAX));
        let entries = self.tables.deleted_bytes.range(tenants);
        entries.map(|(&tenant, &byte_count)| (tenant, byte_count))
    }

    pub(super) fn begin_settlement(&mut self, spec: &TimelineSpec) {
        if self.format_level >= FormatLevel::TAGGED {
            let entry = UnsettledDeletion {
                tenant: spec.tenant,
                membership: spec.membership,
                start_lsn: spec.start_lsn,
                byte_count: 0,
                reported_mask: 0,
                verified_mask: 0,
            };
            self.tables.unsettled_deletions.insert(spec.id, entry);
        }
    }

    /// It never fails, and a repeated or late report has no effect.
    pub(super) fn record_deleted_ends(&mut self, node: NodeId, ends: Vec<DeletedEnd>) {
        for end in ends {
            let entry = self.get_unsettled_deletion(end.timeline).copied();
            let Some(mut entry) = entry.filter(|entry| entry.awaits_report(node)) else {
                continue;
            };
            entry.byte_count = entry.byte_count.max(end.lsn - entry.start_lsn);
            entry.reported_mask |= entry.get_bit(node);
            entry.verified_mask |= entry.get_bit(node) * u32::from(end.is_verified);
            if !entry.is_settled() {
                self.tables.unsettled_deletions.insert(end.timeline, entry);
                continue;
            }
            self.tables.unsettled_deletions.remove(&end.timeline);
            if entry.byte_count > 0 {
                let total = self.tables.deleted_bytes.entry(entry.tenant).or_default();
                *total = total.saturating_add(entry.byte_count);
            }
        }
    }

    /// Stops waiting for the reports of `node`, if it is removed.
    pub(super) fn settle_without_node(&mut self, node: NodeId, state: NodeState) {
        if state == NodeState::Removed {
            let build_end = |timeline| DeletedEnd {
                timeline,
                ..DeletedEnd::default()
            };
            let ends = self.iter_awaited_ends(node).map(build_end).collect();
            self.record_deleted_ends(node, ends);
        }
    }

    /// Takes each tenant's higher total of two histories.
    pub(super) fn merge_deleted_bytes(&mut self, histories: [&Self; 2]) {
        let [first, second] = histories.map(|history| history.tables.deleted_bytes.clone());
        self.tables.deleted_bytes = first.union_with(second, Ord::max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;
    use crate::testing::build_catalog;

    /// Deletes a timeline, applies each report of a member's index, end and status, and returns the
    /// tenant's total once it is settled.
    fn settle_deletion(reports: &[(usize, u64, bool)]) -> Option<u64> {
        let mut catalog = build_catalog(3, 3, 1, 1);
        let upgrade = catalog.plan_format_upgrade(FormatLevel::TAGGED);
        let spec = catalog.iter_timelines().next().unwrap();
        let deletion = Change::DeleteTimeline(spec.id);
        catalog.apply_changes([upgrade, deletion.clone()]).unwrap();
        for &(index, lsn, is_verified) in reports {
            let ends = vec![DeletedEnd {
                timeline: spec.id,
                lsn: Lsn(lsn),
                is_verified,
            }];
            let node = spec.membership.members[index];
            let changes = [Change::ReportDeletedEnds { node, ends }, deletion.clone()];
            let batch = catalog.plan_batch(changes).unwrap();
            let mut content = Vec::new();
            batch.encode_content(FormatLevel::TAGGED, &mut content);
            let batch = crate::Batch::decode_content(FormatLevel::TAGGED, &content).unwrap();
            catalog.apply_batches(&[batch]).unwrap();
        }
        let totals = catalog.iter_deleted_bytes(Some(spec.tenant));
        let total = totals.map(|(_, byte_count)| byte_count).sum();
        catalog
            .get_unsettled_deletion(spec.id)
            .is_none()
            .then_some(total)
    }

    #[test]
    fn deletion_is_counted_once_by_a_verified_quorum_or_by_all() {
        assert_eq!(settle_deletion(&[(0, 70, true), (0, 70, true)]), None);
        assert_eq!(settle_deletion(&[(0, 70, true), (1, 50, true)]), Some(70));
        assert_eq!(
            settle_deletion(&[(0, 50, true), (1, 70, true), (2, 70, true), (1, 70, true)]),
            Some(70)
        );
        // The empty disk may have been one of the two that had the last commit.
        assert_eq!(settle_deletion(&[(0, 0, false), (1, 50, true)]), None);
        assert_eq!(
            settle_deletion(&[(0, 0, false), (1, 50, true), (2, 70, false)]),
            Some(70)
        );
    }
}
