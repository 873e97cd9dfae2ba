//! What has changed since the last checkpoint, which therefore visits no other timeline.

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use walbroker_core::{Lsn, TimelineId};

use crate::index::Index;
use crate::policy::is_timeline_fast;
use crate::timeline::{Copier, Timeline};

/// What the manifest lacks of a timeline, besides its start LSN.
#[derive(Debug)]
pub(crate) struct Change {
    /// The extents below it are unchanged.
    lsn: Lsn,
    /// The store keeps metadata in memory only here.
    pub(crate) metadata: Option<Box<[u8]>>,
}

/// A snapshot takes the values, which is cheaper than removing their keys.
type ChangeMap = IndexMap<TimelineId, Option<Change>, FxBuildHasher>;

/// A changed timeline as of one batch.
#[derive(Debug)]
pub(crate) struct CapturedTimeline {
    pub(crate) id: TimelineId,
    pub(crate) change: Change,
    /// The start LSN, and a copy that starts at the first changed byte. `None` after a deletion.
    pub(crate) content: Option<(Lsn, Timeline)>,
    pub(crate) is_fast: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Changes {
    recent: ChangeMap,
    /// The changes of the snapshot in progress. Each timeline is captured before its next change.
    /// Between snapshots it is empty, and keeps its allocation for `recent`.
    uncaptured: ChangeMap,
    /// The entries of `uncaptured` that [`Index::capture_timelines`] has passed.
    visited_count: usize,
    captured: Vec<CapturedTimeline>,
    /// The end of the append buffer when the last snapshot began.
    buffer_position: u64,
}

impl Changes {
    /// Frees the allocation that the next snapshot would reuse. No snapshot is in progress.
    pub(crate) fn release_spare_memory(&mut self) {
        self.uncaptured = ChangeMap::default();
        self.recent.shrink_to_fit();
    }

    pub(crate) fn find_metadata(&self, id: TimelineId) -> Option<&[u8]> {
        self.recent.get(&id)?.as_ref()?.metadata.as_deref()
    }

    /// Returns whether an append to `timeline` needs no [`Index::record_change`], because an
    /// earlier one has followed the last snapshot.
    pub(crate) fn has_append(&self, timeline: &Timeline) -> bool {
        timeline.get_tail_position() >= Some(self.buffer_position)
    }

    /// Takes back the changes of a snapshot whose checkpoint has failed.
    pub(crate) fn restore_changes(&mut self, timelines: Vec<CapturedTimeline>) {
        for CapturedTimeline { id, change, .. } in timelines {
            let recent = self.lower_lsn(id, change.lsn);
            recent.metadata = recent.metadata.take().or(change.metadata);
        }
    }

    fn lower_lsn(&mut self, id: TimelineId, lsn: Lsn) -> &mut Change {
        let metadata = None;
        let entry = self.recent.entry(id).or_default();
        let change = entry.get_or_insert(Change { lsn, metadata });
        change.lsn = change.lsn.min(lsn);
        change
    }
}

impl Index {
    /// Precedes each change of a timeline, which leaves its extents below `lsn` where they are.
    pub(crate) fn record_change(&mut self, id: TimelineId, lsn: Lsn) -> &mut Change {
        if let Some(change) = self.changes.uncaptured.get_mut(&id).and_then(Option::take) {
            self.capture_timeline(id, change);
        }
        self.changes.lower_lsn(id, lsn)
    }

    /// Returns a copy without timelines. Once [`Self::capture_timelines`] has returned false,
    /// [`Self::finish_snapshot`] returns the changed ones in their present state, in `captured`.
    pub(crate) fn begin_snapshot(&mut self, captured: Vec<CapturedTimeline>) -> Self {
        self.buffer.seal_chunk();
        self.begin_relocation(Copier::Checkpoint);
        let changes = &mut self.changes;
        changes.buffer_position = self.buffer.get_end_position();
        std::mem::swap(&mut changes.uncaptured, &mut changes.recent);
        (changes.captured, changes.visited_count) = (captured, 0);
        changes.captured.reserve(changes.uncaptured.len());
        Self {
            node_metadata: self.node_metadata.clone(),
            buffer: self.buffer.clone_records(),
            ..self.clone_files()
        }
    }

    /// Captures up to `max_count` timelines, and returns whether more remain.
    pub(crate) fn capture_timelines(&mut self, max_count: usize) -> bool {
        let (start, total_count) = (self.changes.visited_count, self.changes.uncaptured.len());
        let positions = start..total_count.min(start + max_count);
        let ids = self.changes.uncaptured[positions.clone()].keys();
        self.timelines.prefetch_last_extents(ids.copied());
        self.changes.visited_count = positions.end;
        for position in positions {
            if let Some((&id, change)) = self.changes.uncaptured.get_index_mut(position)
                && let Some(change) = change.take()
            {
                self.capture_timeline(id, change);
            }
        }
        self.changes.visited_count < total_count
    }

    pub(crate) fn finish_snapshot(&mut self) -> Vec<CapturedTimeline> {
        let uncaptured = &mut self.changes.uncaptured;
        let capacity = 2 * uncaptured.len();
        uncaptured.clear();
        uncaptured.shrink_to(capacity);
        std::mem::take(&mut self.changes.captured)
    }

    fn capture_timeline(&mut self, id: TimelineId, change: Change) {
        let mut is_fast = false;
        let content = self.timelines.find_slot(id).map(|slot| {
            let timeline = self.timelines.get_timeline_mut(slot);
            // Later appends must not extend an extent in the snapshot's part of the buffer.
            timeline.seal_tail();
            is_fast = is_timeline_fast(timeline, &self.files);
            (timeline.start_lsn, timeline.clone_suffix(change.lsn))
        });
        self.changes.captured.push(CapturedTimeline {
            id,
            change,
            content,
            is_fast,
        });
    }
}
