//! Background work on all timelines. It holds the state lock for a few timelines at a time, so
//! that the wait of a commit does not grow with the size of the index.

use std::ops::ControlFlow;

use parking_lot::MutexGuard;
use walbroker_core::TimelineId;

use crate::index::{Index, Relocation};
use crate::shared::Shared;
use crate::timeline::Timeline;

/// The timelines or extents that are processed between two offers of the lock.
const STEP_SIZE: usize = 32;

impl Shared {
    /// Calls `visit` for the current timelines in id order. Batches are applied between the calls.
    pub(crate) fn visit_timelines(
        &self,
        mut visit: impl FnMut(TimelineId, &mut Timeline) -> ControlFlow<()>,
    ) {
        let mut ids = self.state.lock().index.list_timelines();
        ids.sort_unstable();
        self.visit_in_steps(&ids, |index, id| match index.timelines.get_mut(id) {
            Some(timeline) => visit(*id, timeline),
            None => ControlFlow::Continue(()),
        });
    }

    /// Returns the index as of one batch, and begins a relocation of every timeline at that batch.
    pub(crate) fn take_snapshot(&self) -> Index {
        let _guard = self.snapshot_lock.lock();
        let (mut snapshot, ids) = {
            let index = &mut self.state.lock().index;
            (index.begin_snapshot(), index.list_timelines())
        };
        self.visit_in_steps(&ids, |index, id| {
            index.capture_timeline(*id);
            ControlFlow::Continue(())
        });
        let timelines = self.state.lock().index.finish_snapshot();
        snapshot.timelines.extend(timelines);
        snapshot
    }

    /// Like [`Index::clone_files`], without the unreferenced files that a pin keeps. It waits for a
    /// relocation, whose new files would look like garbage, and could not be pinned yet.
    pub(crate) fn clone_files(&self) -> Index {
        let _guard = self.snapshot_lock.lock();
        let state = self.state.lock();
        let mut index = state.index.clone_files();
        (index.files).retain(|&id, file| file.live_bytes > 0 || !state.is_pinned(id));
        index
    }

    /// A copy has the same bytes as its source, so readers may see any prefix of the changes.
    pub(crate) fn apply_relocation(&self, relocation: &Relocation) {
        let _guard = self.snapshot_lock.lock();
        self.state
            .lock()
            .index
            .files
            .extend(relocation.files.iter().copied());
        self.visit_in_steps(&relocation.extents, |index, &(id, extent)| {
            index.relocate_extent(relocation.copier, id, extent);
            ControlFlow::Continue(())
        });
    }

    fn visit_in_steps<T>(
        &self,
        items: &[T],
        mut visit: impl FnMut(&mut Index, &T) -> ControlFlow<()>,
    ) {
        let mut state = self.state.lock();
        _ = items.chunks(STEP_SIZE).try_for_each(|step| {
            MutexGuard::bump(&mut state);
            (step.iter()).try_for_each(|item| visit(&mut state.index, item))
        });
    }
}
