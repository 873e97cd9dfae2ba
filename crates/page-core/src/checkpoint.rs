//! The content of a shard's checkpoint.

use serde::{Deserialize, Serialize};
use walbroker_core::{Lsn, Term, TimelineId};

use super::{PageChanges, RecordDecoder};

/// Everything but the pages that is needed to continue replaying a timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayPosition {
    pub timeline: TimelineId,
    /// The end of the consumed bytes, which may lie inside a record.
    pub lsn: Lsn,
    /// The term of the last chunk.
    pub term: Term,
    /// Holds the partial record below `lsn`, so that a torn record does not hold trimming back.
    pub decoder: RecordDecoder,
}

/// One timeline's position, and its page changes since the previous checkpoint.
#[derive(Clone, Debug, Default)]
pub struct TimelineCheckpoint {
    pub position: ReplayPosition,
    pub pages: PageChanges,
}

/// The changes of a shard since its previous checkpoint.
#[derive(Clone, Debug, Default)]
pub struct Checkpoint {
    /// The timelines that have changed, in id order.
    pub timelines: Vec<TimelineCheckpoint>,
    /// In id order. The previous checkpoint need not have them.
    pub deleted_timelines: Vec<TimelineId>,
}

impl Checkpoint {
    /// Iterates over [`Self::timelines`], and loads the next ones' changes into the processor's cache.
    pub fn iter_timelines(&self) -> impl Iterator<Item = &TimelineCheckpoint> {
        self.timelines.iter().enumerate().map(|(index, timeline)| {
            let get_pages = |offset: usize| Some(&self.timelines.get(index + offset)?.pages);
            get_pages(2).inspect(|pages| pages.prefetch_layers());
            get_pages(1).inspect(|pages| pages.prefetch_frozen_buffers());
            timeline
        })
    }
}
