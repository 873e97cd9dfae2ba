//! Background work on many timelines. It holds the state lock for a few timelines at a time, so
//! that the wait of a commit does not grow with the size of the index.

use std::ops::ControlFlow;

use parking_lot::MutexGuard;
use rustc_hash::FxHashSet;
use walbroker_core::TimelineId;

use crate::block::{FileId, FileKey};
use crate::changes::CapturedTimeline;
use crate::index::{Index, Relocation};
use crate::shared::Shared;
use crate::timeline::Extent;

/// The timelines or extents that are processed between two offers of the lock.
pub(crate) const STEP_SIZE: usize = 32;

impl Shared {
    /// Returns, in id order, at least the timelines that have an extent in one of `files`.
    pub(crate) fn list_file_timelines(&self, files: &FxHashSet<FileId>) -> Vec<TimelineId> {
        let mut slots = Vec::new();
        for &file in files {
            slots.extend_from_slice(self.state.lock().index.timelines.get_file_slots(file));
        }
        slots.sort_unstable();
        slots.dedup();
        let mut ids = Vec::with_capacity(slots.len());
        self.visit_steps(&slots, |index, step| {
            let timelines = step
                .iter()
                .filter_map(|&slot| index.timelines.get_timeline(slot));
            ids.extend(timelines.map(|timeline| timeline.id));
            ControlFlow::Continue(())
        });
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Returns the extents in `files`, ordered by timeline and LSN.
    pub(crate) fn list_file_extents(
        &self,
        files: &FxHashSet<FileId>,
    ) -> Vec<(TimelineId, Extent, FileKey)> {
        let mut extents = Vec::new();
        self.visit_timelines(
            &self.list_file_timelines(files),
            |&id| id,
            |index, &id| {
                let timeline = index.timelines.find_timeline(id);
                for extent in timeline.iter().flat_map(|timeline| &timeline.extents) {
                    let file = extent
                        .location
                        .to_file()
                        .filter(|file| files.contains(file));
                    extents.extend(file.map(|file| (id, *extent, index.get_file_key(file))));
                }
                ControlFlow::Continue(())
            },
        );
        extents
    }

    /// Returns the index as of one batch, without timelines, and those that have changed since the
    /// last snapshot in id order, in the allocation of the empty `spare`. It begins the checkpoint's
    /// relocation at that batch.
    pub(crate) fn take_snapshot(
        &self,
        spare: Vec<CapturedTimeline>,
    ) -> (Index, Vec<CapturedTimeline>) {
        let guard = self.snapshot_lock.lock();
        let mut state = self.state.lock();
        let snapshot = state.index.begin_snapshot(spare);
        while state.index.capture_timelines(STEP_SIZE) {
            MutexGuard::bump(&mut state);
        }
        let mut timelines = state.index.finish_snapshot();
        drop((state, guard));
        timelines.sort_by_cached_key(|timeline| timeline.id);
        (snapshot, timelines)
    }

    /// Like [`Index::clone_files`], without the unreferenced files that a pin keeps. It waits for a
    /// relocation, whose new files would look like garbage, and could not be pinned yet.
    pub(crate) fn clone_files(&self) -> Index {
        let _guard = self.snapshot_lock.lock();
        let state = self.state.lock();
        let mut index = state.index.clone_files();
        index
            .files
            .retain(|&id, file| file.live_bytes > 0 || !state.is_pinned(id));
        index
    }

    /// A copy has the same bytes as its source, so readers may see any prefix of the changes.
    pub(crate) fn apply_relocation(&self, relocation: &Relocation) {
        let _guard = self.snapshot_lock.lock();
        let files = relocation.files.iter().copied();
        self.state.lock().index.files.extend(files);
        self.visit_timelines(
            &relocation.extents,
            |&(id, _)| id,
            |index, &(id, extent)| {
                index.relocate_extent(relocation.copier, id, extent);
                ControlFlow::Continue(())
            },
        );
        for &(id, _) in &relocation.files {
            self.state.lock().index.timelines.finish_file(id);
        }
    }

    /// Calls `visit` for each of `items` until it breaks, with that item's timeline in the cache.
    pub(crate) fn visit_timelines<T>(
        &self,
        items: &[T],
        get_id: impl Fn(&T) -> TimelineId,
        mut visit: impl FnMut(&mut Index, &T) -> ControlFlow<()>,
    ) {
        self.visit_steps(items, |index, step| {
            index
                .timelines
                .prefetch_last_extents(step.iter().map(&get_id));
            step.iter().try_for_each(|item| visit(index, item))
        });
    }

    /// Batches are applied between the calls of `visit`.
    fn visit_steps<T>(
        &self,
        items: &[T],
        mut visit: impl FnMut(&mut Index, &[T]) -> ControlFlow<()>,
    ) {
        let mut state = self.state.lock();
        _ = items.chunks(STEP_SIZE).try_for_each(|step| {
            MutexGuard::bump(&mut state);
            visit(&mut state.index, step)
        });
    }
}
