//! The timelines of one catalog version, in about 30 bytes each.
//!
//! It is a persistent B-tree with packed leaves. A change copies one leaf and the path to it, so
//! versions share all other memory, and their difference costs in proportion to the changes.
//! `journal/compact-catalog.md` has the alternatives.

mod bulk;
mod counts;
mod leaf;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use itertools::{EitherOrBoth, Itertools};
use walbroker_core::TimelineId;

pub(crate) use self::counts::TimelineCounts;
use self::leaf::Leaf;
pub(crate) use self::leaf::Row;
use crate::TimelineSpec;

/// A change then copies about 1.3 KiB, and the tree above the leaves adds 2 bytes to each timeline.
const MAX_LEAF_ROWS: usize = 64;
/// Leaves room, so that the first creations after a start split no leaf.
const INITIAL_LEAF_ROWS: usize = 48;
/// A walk over many leaves loads this many ahead.
const PREFETCH_DISTANCE: usize = 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct TimelineTable {
    /// By first id.
    leaves: OrdMap<TimelineId, Leaf>,
    /// The timelines with a replica move in progress.
    moves: OrdSet<TimelineId>,
    counts: Arc<TimelineCounts>,
}

impl TimelineTable {
    /// `specs` has ascending ids.
    pub(crate) fn from_specs(specs: &[TimelineSpec]) -> Self {
        let mut table = Self::default();
        let counts = Arc::make_mut(&mut table.counts);
        for spec in specs {
            counts.add_timeline(spec, 1);
            (table.moves).extend(spec.membership.replacement.map(|_| spec.id));
        }
        for specs in specs.chunks(INITIAL_LEAF_ROWS) {
            table.leaves.insert(specs[0].id, Leaf::from_specs(specs));
        }
        table
    }

    /// Adds `later`, or returns false unless all its ids are above those of this table.
    pub(crate) fn append_table(&mut self, later: Self) -> bool {
        let last_id = (self.leaves.get_max())
            .map(|(_, leaf)| leaf.get_row(leaf.get_row_count() - 1).get_id());
        if (later.leaves.get_min()).is_some_and(|(first_id, _)| Some(*first_id) <= last_id) {
            return false;
        }
        Arc::make_mut(&mut self.counts).add_counts(&later.counts);
        // The allocator reuses a replaced leaf's memory only for the thread that has allocated it.
        (self.leaves).extend(
            later
                .leaves
                .iter()
                .map(|(&id, leaf)| (id, leaf.splice_rows(0..0, None))),
        );
        self.moves.extend(later.moves);
        true
    }

    pub(crate) fn get_counts(&self) -> &TimelineCounts {
        &self.counts
    }

    pub(crate) fn get_timeline(&self, id: TimelineId) -> Option<TimelineSpec> {
        let (_, leaf) = self.leaves.get_prev(&id)?;
        Some(leaf.get_row(leaf.find_index(id).ok()?).to_spec())
    }

    /// Iterates in id order over the timelines from `first` on that satisfy `is_selected`.
    pub(crate) fn iter_selected(
        &self,
        first: TimelineId,
        is_selected: impl Fn(Row<'_>) -> bool,
    ) -> impl Iterator<Item = TimelineSpec> {
        let first_key = self.leaves.get_prev(&first).map_or(first, |(key, _)| *key);
        let leaves = self.leaves.range(first_key..);
        let rows = leaves.flat_map(|(_, leaf)| leaf.iter_rows());
        rows.filter(move |&row| is_selected(row) && row.get_id() >= first)
            .map(Row::to_spec)
    }

    pub(crate) fn iter_moves(&self) -> impl ExactSizeIterator<Item = TimelineSpec> {
        (self.moves.iter()).map(|&id| self.get_timeline(id).expect("a move has its timeline"))
    }

    /// Iterates in id order over the timelines that differ, with the value in `previous` on the left.
    pub(crate) fn iter_changes<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = EitherOrBoth<TimelineSpec>> {
        let (mut old_leaves, mut new_leaves) = (Vec::new(), Vec::new());
        let mut pair_indexes = Vec::new();
        for item in previous.leaves.diff(&self.leaves) {
            match item {
                DiffItem::Remove(_, leaf) => old_leaves.push((leaf, 0..leaf.get_row_count())),
                DiffItem::Add(_, leaf) => new_leaves.push((leaf, 0..leaf.get_row_count())),
                DiffItem::Update { old, new } => {
                    pair_indexes.push((old_leaves.len(), new_leaves.len()));
                    old_leaves.push((old.1, 0..0));
                    new_leaves.push((new.1, 0..0));
                }
            }
        }
        for (index, &(old, new)) in pair_indexes.iter().enumerate() {
            if let Some(&(old, new)) = pair_indexes.get(index + PREFETCH_DISTANCE) {
                old_leaves[old].0.prefetch_rows();
                new_leaves[new].0.prefetch_rows();
            }
            let (old, new) = (&mut old_leaves[old], &mut new_leaves[new]);
            [old.1, new.1] = old.0.find_changed_rows(new.0);
        }
        let [old_rows, new_rows] = [old_leaves, new_leaves].map(|leaves| {
            (leaves.into_iter()).flat_map(|(leaf, range)| range.map(|index| leaf.get_row(index)))
        });
        old_rows
            .merge_join_by(new_rows, |old, new| old.get_id().cmp(&new.get_id()))
            .filter(|rows| !matches!(rows, EitherOrBoth::Both(old, new) if old == new))
            .map(|rows| rows.map_any(Row::to_spec, Row::to_spec))
    }

    /// Gives `id` the value `spec`, or removes it.
    pub(crate) fn set_timeline(&mut self, id: TimelineId, spec: Option<&TimelineSpec>) {
        let entry = (self.leaves.get_prev(&id)).or_else(|| self.leaves.iter().next());
        let Some((&key, leaf)) = entry else {
            *self = Self::from_specs(spec.map_or(&[], std::slice::from_ref));
            return;
        };
        let (range, previous) = match leaf.find_index(id) {
            Ok(index) => (index..index + 1, Some(leaf.get_row(index).to_spec())),
            Err(index) => (index..index, None),
        };
        if previous.as_ref() == spec {
            return;
        }
        let leaf =
            (spec.is_some() || leaf.get_row_count() > 1).then(|| leaf.splice_rows(range, spec));
        self.replace_leaf(key, leaf);
        self.update_indexes(previous.as_ref(), spec);
    }

    fn update_indexes(&mut self, previous: Option<&TimelineSpec>, spec: Option<&TimelineSpec>) {
        let counts = Arc::make_mut(&mut self.counts);
        if let Some(previous) = previous {
            counts.add_timeline(previous, -1);
            if previous.membership.replacement.is_some() {
                self.moves.remove(&previous.id);
            }
        }
        if let Some(spec) = spec {
            counts.add_timeline(spec, 1);
            (self.moves).extend(spec.membership.replacement.map(|_| spec.id));
        }
    }

    fn replace_leaf(&mut self, key: TimelineId, leaf: Option<Leaf>) {
        let get_key = |leaf: &Leaf| leaf.get_row(0).get_id();
        if leaf.as_ref().map(get_key) != Some(key) {
            self.leaves.remove(&key);
        }
        match leaf {
            Some(leaf) if leaf.get_row_count() > MAX_LEAF_ROWS => {
                self.insert_leaves(&leaf.to_specs())
            }
            Some(leaf) => _ = self.leaves.insert(get_key(&leaf), leaf),
            None => {}
        }
    }

    /// `specs` has ascending ids, among which no other leaf has one.
    fn insert_leaves(&mut self, specs: &[TimelineSpec]) {
        let leaf_count = specs.len().div_ceil(MAX_LEAF_ROWS);
        for specs in specs.chunks(specs.len().div_ceil(leaf_count)) {
            self.leaves.insert(specs[0].id, Leaf::from_specs(specs));
        }
    }
}
