//! Replaces the parts of the manifest once one of them is corrupt.
//!
//! The index has every extent, but only the store's owner has the metadata. So it writes that again,
//! and the next entry of each such timeline is complete. Once all have one, no earlier part is needed.

use rustc_hash::FxHashSet;
use walbroker_core::TimelineId;

use crate::compactor::Compactor;
use crate::index::Index;
use crate::{Corruption, LogRepairer};

#[derive(Debug)]
pub(crate) struct ManifestRepair {
    corruption: Corruption,
    /// The parts before this index become obsolete. No merge changes them meanwhile.
    part_count: usize,
    /// The timelines whose metadata has not been written since the corruption was found.
    incomplete_timelines: FxHashSet<TimelineId>,
    /// Those that [`LogRepairer::take_missing_metadata`] has yet to return.
    unrequested_timelines: Vec<TimelineId>,
}

impl Index {
    pub(crate) fn begin_manifest_repair(&mut self, corruption: &Corruption) {
        self.manifest_repair.get_or_insert_with(|| {
            let timelines = self.timelines.iter_timelines();
            let ids = Vec::from_iter(timelines.map(|(_, timeline)| timeline.id));
            ManifestRepair {
                corruption: corruption.clone(),
                part_count: self.manifest_parts.len(),
                incomplete_timelines: ids.iter().copied().collect(),
                unrequested_timelines: ids,
            }
        });
    }

    /// Notes that a batch sets or deletes the metadata of `id`. Returns whether the timeline's next
    /// entry must have all its extents.
    pub(crate) fn complete_timeline(&mut self, id: TimelineId) -> bool {
        (self.manifest_repair.as_mut())
            .is_some_and(|repair| repair.incomplete_timelines.remove(&id))
    }

    /// Returns whether a checkpoint that begins now ends a repair.
    pub(crate) fn can_finish_manifest_repair(&self) -> bool {
        (self.manifest_repair.as_ref()).is_some_and(|repair| repair.incomplete_timelines.is_empty())
    }
}

impl Compactor {
    /// Leaves the damaged parts out of the next manifest. A checkpoint that began with
    /// [`Index::can_finish_manifest_repair`] has added its entries.
    pub(crate) fn finish_manifest_repair(&mut self) {
        let mut state = self.shared.state.lock();
        if let Some(repair) = state.index.manifest_repair.take() {
            let parts = state.index.manifest_parts.drain(..repair.part_count);
            self.merged_parts
                .extend(parts.flat_map(|part| part.get_files()));
            drop(state);
            tracing::error!(corruption = %repair.corruption, "rewrote the manifest from memory");
        }
    }
}

impl LogRepairer {
    /// Returns up to `max_count` timelines whose metadata the caller must write again, because a part
    /// of the manifest is corrupt. It returns each once, and does no I/O.
    pub fn take_missing_metadata(&self, max_count: usize) -> Vec<TimelineId> {
        let repair = &mut self.shared.state.lock().index.manifest_repair;
        repair.as_mut().map_or(Vec::new(), |repair| {
            let timelines = &mut repair.unrequested_timelines;
            timelines.split_off(timelines.len().saturating_sub(max_count))
        })
    }
}
