//! Named holds: each keeps a timeline's log from its LSN on, until its owner advances or releases it.
//!
//! An advance or a release names the hold's id, so it cannot affect a later hold with the same name,
//! and needs no conflict. A creation conflicts if a hold with its name may have been released since its
//! base version, so a late one revives none. No other change conflicts with an advance, which may never pause.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use walbroker_core::{CatalogVersion, Lsn, TimelineId, define_message};

use super::{Batch, Catalog, CatalogError};

/// The limit on the holds of one timeline.
pub const MAX_HOLD_COUNT: usize = 16;
pub(super) const MAX_HOLD_NAME_BYTES: usize = 64;

/// A claim on the log of one timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hold {
    /// Unique among the timeline's holds.
    pub name: String,
    /// The catalog version that has created it.
    pub id: u64,
    /// The first byte that it keeps.
    pub lsn: Lsn,
}

/// What an owner asks of a hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HoldChange {
    /// Succeeds without effect if the hold exists at or below `lsn`.
    Create { name: String, lsn: Lsn },
    /// Succeeds without effect if the hold is at or above `lsn`.
    Advance { name: String, id: u64, lsn: Lsn },
    /// Succeeds without effect if the hold is absent.
    Release { name: String, id: u64 },
}

impl HoldChange {
    /// Returns the name of the hold.
    pub fn get_name(&self) -> &str {
        let (Self::Create { name, .. } | Self::Advance { name, .. } | Self::Release { name, .. }) =
            self;
        name
    }

    /// Fails unless the name is safe to print, and to pass to a shell.
    pub fn check_name(&self) -> Result<(), CatalogError> {
        let name = self.get_name();
        is_safe_name(name).then_some(()).ok_or_else(|| {
            CatalogError::InvalidHoldName(name.chars().take(MAX_HOLD_NAME_BYTES + 1).collect())
        })
    }
}

pub(super) fn is_safe_name(name: &str) -> bool {
    let is_permitted = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.len() <= MAX_HOLD_NAME_BYTES
        && name.bytes().all(is_permitted)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct HoldState {
    id: u64,
    lsn: Lsn,
}

/// The holds of one timeline. The catalog has no empty set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HoldSet {
    holds: BTreeMap<String, HoldState>,
}

define_message!(HoldState { id = 1, lsn = 2 });
define_message!(HoldSet { holds = 1 });

impl HoldSet {
    fn get_min_lsn(&self) -> Option<Lsn> {
        self.holds.values().map(|hold| hold.lsn).min()
    }
}

/// The holds of each timeline after each of some consecutive batches that lists them, in version order.
#[derive(Default)]
pub(super) struct HoldHistory(FxHashMap<TimelineId, Vec<(CatalogVersion, HoldSet)>>);

impl HoldHistory {
    pub(super) fn add_batch(&mut self, batch: &Batch) {
        for (timeline, set) in &batch.tables.holds {
            let sets = self.0.entry(*timeline).or_default();
            sets.push((batch.version, set.clone().unwrap_or_default()));
        }
    }

    /// Returns whether a batch after `base_version` may have released the hold `name`, which is now
    /// absent. A batch lists only what remains, so without an earlier set it may have released any hold.
    pub(super) fn may_have_released(
        &self,
        timeline: TimelineId,
        name: &str,
        base_version: CatalogVersion,
    ) -> bool {
        let Some(sets) = self.0.get(&timeline) else {
            return false;
        };
        let base_index = sets
            .iter()
            .rposition(|&(version, _)| version <= base_version);
        let has_name = |(_, set): &(_, HoldSet)| set.holds.contains_key(name);
        base_index.is_none_or(|index| sets[index..].iter().any(has_name))
    }
}

impl Batch {
    /// Returns whether it changes the holds of `timeline`.
    pub(crate) fn has_holds(&self, timeline: TimelineId) -> bool {
        self.tables.holds.iter().any(|&(id, _)| id == timeline)
    }
}

impl Catalog {
    /// Returns the holds of `timeline`, by name.
    pub fn list_holds(&self, timeline: TimelineId) -> Vec<Hold> {
        let sets = self.tables.holds.get(&timeline).into_iter();
        let build_hold = |(name, &HoldState { id, lsn }): (&String, _)| Hold {
            name: name.clone(),
            id,
            lsn,
        };
        sets.flat_map(|set| &set.holds).map(build_hold).collect()
    }

    /// Returns the hold `name` of a live timeline.
    pub fn require_hold(&self, timeline: TimelineId, name: &str) -> Result<Hold, CatalogError> {
        self.require_timeline(timeline)?;
        let mut holds = self.list_holds(timeline).into_iter();
        holds
            .find(|hold| hold.name == name)
            .ok_or_else(|| build_unknown_hold(timeline, name))
    }

    /// Returns the first byte of `timeline` that some hold keeps. No change may expire it.
    pub fn get_held_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        self.tables.holds.get(&timeline)?.get_min_lsn()
    }

    /// Returns the timelines whose holds differ from `previous`, with their [`Self::get_held_lsn`].
    pub fn list_hold_changes(&self, previous: &Self) -> Vec<(TimelineId, Option<Lsn>)> {
        let changes =
            super::tables::compute_map_changes(&previous.tables.holds, &self.tables.holds);
        let to_held_lsn = |(timeline, set): (_, Option<HoldSet>)| {
            (timeline, set.as_ref().and_then(HoldSet::get_min_lsn))
        };
        changes.into_iter().map(to_held_lsn).collect()
    }

    pub(super) fn change_hold(
        &mut self,
        timeline: TimelineId,
        change: HoldChange,
    ) -> Result<(), CatalogError> {
        change.check_name()?;
        let start_lsn = self.get_archive_start_lsn(&self.require_timeline(timeline)?);
        let mut set = self
            .tables
            .holds
            .get(&timeline)
            .cloned()
            .unwrap_or_default();
        let current = set.holds.get(change.get_name()).copied();
        match (change, current) {
            (HoldChange::Create { lsn, .. }, _) if lsn < start_lsn => {
                return Err(CatalogError::HoldBeforeStart { lsn, start_lsn });
            }
            (HoldChange::Create { name, lsn }, Some(hold)) if lsn < hold.lsn => {
                let lsn = hold.lsn;
                return Err(CatalogError::HoldExists { name, lsn });
            }
            (HoldChange::Create { .. }, Some(_)) => {}
            (HoldChange::Create { .. }, None) if set.holds.len() >= MAX_HOLD_COUNT => {
                return Err(CatalogError::TooManyHolds(timeline));
            }
            (HoldChange::Create { name, lsn }, None) => {
                let id = self.version.0;
                set.holds.insert(name, HoldState { id, lsn });
            }
            (HoldChange::Advance { name, id, lsn }, Some(hold)) if hold.id == id => {
                let lsn = lsn.max(hold.lsn);
                set.holds.insert(name, HoldState { id, lsn });
            }
            (HoldChange::Advance { name, .. }, _) => {
                return Err(build_unknown_hold(timeline, &name));
            }
            (HoldChange::Release { name, id }, Some(hold)) if hold.id == id => {
                set.holds.remove(&name);
            }
            (HoldChange::Release { .. }, _) => {}
        }
        if set.holds.is_empty() {
            self.tables.holds.remove(&timeline);
        } else {
            self.tables.holds.insert(timeline, set);
        }
        Ok(())
    }

    /// Keeps each hold of a live timeline that any of `histories` has, at its lowest LSN that has
    /// not expired. No history shows whether another has released a hold or has never seen it.
    pub(super) fn merge_holds(&mut self, histories: [&Self; 2]) {
        self.tables.holds.clear();
        for (&timeline, set) in histories.iter().flat_map(|history| &history.tables.holds) {
            if let Some(spec) = self.get_timeline(timeline) {
                let start_lsn = self.get_archive_start_lsn(&spec);
                let merged = self.tables.holds.entry(timeline).or_default();
                for (name, &hold) in &set.holds {
                    let state = merged.holds.entry(name.clone()).or_insert(hold);
                    state.id = state.id.max(hold.id);
                    state.lsn = state.lsn.min(hold.lsn).max(start_lsn);
                }
            }
        }
    }
}

fn build_unknown_hold(timeline: TimelineId, name: &str) -> CatalogError {
    let name = name.to_owned();
    CatalogError::UnknownHold { timeline, name }
}

#[cfg(test)]
mod tests {
    use walbroker_core::{FormatLevel, NodeId, TenantId};

    use super::*;
    use crate::testing::{build_catalog, create_timelines};
    use crate::{CatalogView, Change, Decision, Proposal, TimelineRequest};

    const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };

    fn build_creation(name: &str, lsn: u64) -> HoldChange {
        let (name, lsn) = (name.to_owned(), Lsn(lsn));
        HoldChange::Create { name, lsn }
    }

    fn build_advance(hold: &Hold, lsn: u64) -> HoldChange {
        let (name, id, lsn) = (hold.name.clone(), hold.id, Lsn(lsn));
        HoldChange::Advance { name, id, lsn }
    }

    fn build_release(hold: &Hold) -> HoldChange {
        let (name, id) = (hold.name.clone(), hold.id);
        HoldChange::Release { name, id }
    }

    fn apply_change(catalog: &mut Catalog, change: HoldChange) -> Result<(), CatalogError> {
        let timeline = TIMELINE;
        catalog.apply_changes([Change::ChangeHold { timeline, change }])
    }

    fn create_hold(catalog: &mut Catalog, name: &str, lsn: u64) -> Hold {
        apply_change(catalog, build_creation(name, lsn)).unwrap();
        catalog.require_hold(TIMELINE, name).unwrap()
    }

    #[test]
    fn lowest_hold_counts_and_none_moves_back() {
        let mut catalog = build_catalog(3, 3, 1, 1);
        let backup = create_hold(&mut catalog, "backup", 10);
        let audit = create_hold(&mut catalog, "audit", 30);
        assert_eq!(create_hold(&mut catalog, "backup", 15), backup);
        for (change, expected) in [
            (build_advance(&backup, 20), Some(20)),
            (build_advance(&backup, 5), Some(20)),
            (build_advance(&backup, 40), Some(30)),
            (build_release(&audit), Some(40)),
            (build_release(&audit), Some(40)),
        ] {
            apply_change(&mut catalog, change).unwrap();
            assert_eq!(catalog.get_held_lsn(TIMELINE), expected.map(Lsn));
        }
        let (name, lsn) = (backup.name.clone(), Lsn(40));
        let result = apply_change(&mut catalog, build_creation("backup", 10));
        assert_eq!(result, Err(CatalogError::HoldExists { name, lsn }));
        apply_change(&mut catalog, build_release(&backup)).unwrap();
        assert!(catalog.tables.holds.is_empty());
    }

    #[test]
    fn late_changes_of_a_released_hold_leave_its_namesake_alone() {
        let mut catalog = build_catalog(3, 3, 1, 1);
        let old_hold = create_hold(&mut catalog, "backup", 10);
        apply_change(&mut catalog, build_release(&old_hold)).unwrap();
        let new_hold = create_hold(&mut catalog, "backup", 10);
        apply_change(&mut catalog, build_release(&old_hold)).unwrap();
        let result = apply_change(&mut catalog, build_advance(&old_hold, 99));
        assert_eq!(result, Err(build_unknown_hold(TIMELINE, "backup")));
        assert_eq!(catalog.list_holds(TIMELINE), [new_hold]);
    }

    #[test]
    fn invalid_creations_are_refused() {
        let mut catalog = build_catalog(3, 3, 1, 0);
        let start_lsn = Lsn(16 << 20);
        let request = TimelineRequest {
            start_lsn,
            ..TimelineRequest::new(TIMELINE)
        };
        create_timelines(&mut catalog, &[request]).unwrap();
        for name in ["", "-a", "a b", "a\n", "ä", &"a".repeat(65)] {
            let result = apply_change(&mut catalog, build_creation(name, start_lsn.0));
            assert_eq!(result, Err(CatalogError::InvalidHoldName(name.to_owned())));
        }
        let (lsn, result) = (Lsn(1), apply_change(&mut catalog, build_creation("a", 1)));
        assert_eq!(
            result,
            Err(CatalogError::HoldBeforeStart { lsn, start_lsn })
        );
        for index in 0..MAX_HOLD_COUNT {
            create_hold(&mut catalog, &index.to_string(), start_lsn.0);
        }
        let result = apply_change(&mut catalog, build_creation("a", start_lsn.0));
        assert_eq!(result, Err(CatalogError::TooManyHolds(TIMELINE)));

        let result = apply_change(&mut Catalog::new(1.into()), build_creation("a", 0));
        let (required, actual) = (FormatLevel::TAGGED, FormatLevel::POSITIONAL);
        let expected = CatalogError::FormatLevelTooLow { required, actual };
        assert_eq!(result, Err(expected));
    }

    #[test]
    fn view_shows_only_the_holds_of_its_tenant_until_the_deletion() {
        for (tenant, expected) in [(0, Some(Lsn(10))), (1, None)] {
            let mut catalog = build_catalog(3, 3, 1, 1);
            let mut view = CatalogView::new(&catalog, Some(TenantId(tenant)));
            view.select_all_timelines();
            let mut visible = Catalog::new(catalog.get_cluster_id());
            let mut follow_view = |catalog: &Catalog| {
                view.advance_source(catalog);
                let batch = view.take_batch(true).unwrap();
                visible.apply_batches(&[batch]).unwrap();
                visible.get_held_lsn(TIMELINE)
            };
            assert_eq!(follow_view(&catalog), None);
            create_hold(&mut catalog, "backup", 10);
            assert_eq!(follow_view(&catalog), expected);
            assert_eq!(follow_view(&catalog), expected);
            let deletion = Change::DeleteTimeline(TIMELINE);
            catalog.apply_changes([deletion]).unwrap();
            assert_eq!(follow_view(&catalog), None);
        }
    }

    #[test]
    fn change_of_a_hold_makes_no_conditional_change_conflict() {
        let catalog = build_catalog(3, 3, 1, 1);
        let build_proposal = |id, change| Proposal {
            id,
            base_version: catalog.get_version(),
            is_conditional: true,
            changes: vec![change],
            ..Proposal::default()
        };
        let (timeline, change) = (TIMELINE, build_creation("backup", 0));
        let proposals = [
            &build_proposal(1, Change::ChangeHold { timeline, change }),
            &build_proposal(2, Change::AdvanceGeneration(NodeId(0))),
        ];
        let (batch, decisions) = catalog.plan_group(&proposals, &[]);
        assert_eq!(decisions, vec![Decision::Applied(batch.version); 2]);
    }

    #[test]
    fn recovery_keeps_the_holds_of_both_histories_in_either_order() {
        let mut restored = build_catalog(3, 3, 1, 1);
        let backup = create_hold(&mut restored, "backup", 10);
        let mut lost = restored.clone();
        apply_change(&mut lost, build_advance(&backup, 20)).unwrap();
        let audit = create_hold(&mut lost, "audit", 30);
        let replica = create_hold(&mut restored, "replica", 40);
        let expected = [audit, backup, replica];
        for (mut recovered, known) in [(restored.clone(), &lost), (lost.clone(), &restored)] {
            let batch = recovered.plan_recovery(known);
            recovered.apply_batches(&[batch]).unwrap();
            assert_eq!(recovered.list_holds(TIMELINE), expected);
        }
    }
}
