//! Operations on many timelines in id order. They walk the leaves once, instead of searching the
//! tree and copying a leaf for each timeline.

use imbl::OrdMap;
use itertools::Itertools;
use walbroker_core::TimelineId;

use super::leaf::Leaf;
use super::{MAX_LEAF_ROWS, PREFETCH_DISTANCE, TimelineTable};
use crate::TimelineSpec;

/// One search takes about as long as walking past this many leaves.
const LEAVES_PER_SEARCH: usize = 64;

/// Calls `visit_leaf` for each leaf to which some of the ascending `items` belong.
fn visit_leaves<T>(
    leaves: &OrdMap<TimelineId, Leaf>,
    mut items: &[T],
    get_id: impl Fn(&T) -> TimelineId,
    mut visit_leaf: impl FnMut(TimelineId, &Leaf, &[T]),
) {
    let (mut entries, mut parts) = (leaves.iter().peekable(), Vec::new());
    while let Some((&key, leaf)) = entries.next() {
        let end = entries.peek().map(|(key, _)| **key);
        let is_below_end = |item: &&T| end.is_none_or(|end| get_id(item) < end);
        let part;
        (part, items) = items.split_at(items.iter().take_while(is_below_end).count());
        parts.extend((!part.is_empty()).then_some((key, leaf, part)));
    }
    for (index, &(key, leaf, part)) in parts.iter().enumerate() {
        if let Some((_, later, _)) = parts.get(index + PREFETCH_DISTANCE) {
            later.prefetch_rows();
        }
        visit_leaf(key, leaf, part);
    }
}

impl TimelineTable {
    fn is_walk_faster(&self, timeline_count: usize) -> bool {
        (1..timeline_count.saturating_mul(LEAVES_PER_SEARCH)).contains(&self.leaves.len())
    }

    /// Returns those of the ascending `ids` that the table has.
    pub(crate) fn select_existing_ids(&self, ids: &[TimelineId]) -> Vec<TimelineId> {
        let mut existing_ids = Vec::new();
        if self.is_walk_faster(ids.len()) {
            let visit_leaf = |_, leaf: &Leaf, ids: &[TimelineId]| {
                existing_ids.extend(ids.iter().filter(|&&id| leaf.find_index(id).is_ok()))
            };
            visit_leaves(&self.leaves, ids, |&id| id, visit_leaf);
        } else {
            existing_ids.extend(ids.iter().filter(|&&id| self.get_timeline(id).is_some()));
        }
        existing_ids
    }

    /// Inserts or replaces each of `specs`.
    pub(crate) fn set_timelines(&mut self, mut specs: &[TimelineSpec]) {
        if self.leaves.is_empty()
            && let Some(first) = specs.split_off_first()
        {
            self.set_timeline(first.id, Some(first));
        }
        if !(self.is_walk_faster(specs.len()) && specs.is_sorted_by(|a, b| a.id < b.id)) {
            return (specs.iter()).for_each(|spec| self.set_timeline(spec.id, Some(spec)));
        }
        let (leaves, mut indexes) = (self.leaves.clone(), Vec::new());
        let merge_specs = |key, leaf: &Leaf, specs: &[TimelineSpec]| {
            indexes.clear();
            indexes.extend(specs.iter().map(|spec| leaf.find_index(spec.id)));
            for (spec, index) in specs.iter().zip(&indexes) {
                let previous = index.ok().map(|index| leaf.get_row(index).to_spec());
                self.update_indexes(previous.as_ref(), Some(spec));
            }
            if let Some(merged) = leaf.merge_rows(specs, &indexes, MAX_LEAF_ROWS) {
                return self.replace_leaf(key, Some(merged));
            }
            let pairs = (leaf.to_specs().into_iter())
                .merge_join_by(specs.iter().copied(), |old, new| old.id.cmp(&new.id));
            self.leaves.remove(&key);
            self.insert_leaves(&Vec::from_iter(pairs.map(|pair| pair.into_right())));
        };
        visit_leaves(&leaves, specs, |spec| spec.id, merge_specs);
    }
}
