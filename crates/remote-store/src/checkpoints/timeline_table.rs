//! The timelines of one run in columns, because a server keeps one row for each sleeping timeline.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use walbroker_core::{Lsn, Term, TimelineId};
use walbroker_page_core::{RecordDecoder, ReplayPosition};

/// A row as it is stored.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct TimelineEntry {
    pub(super) position: ReplayPosition,
    /// The size of the timeline's pages in this run.
    pub(super) byte_count: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Row {
    pub(super) lsn: Lsn,
    term: Term,
    pub(super) byte_count: u64,
}

#[derive(Debug)]
pub(super) struct TimelineTable {
    /// In ascending order.
    pub(super) ids: Vec<TimelineId>,
    pub(super) rows: Vec<Row>,
    /// By row index. Few positions lie inside a record.
    decoders: BTreeMap<usize, RecordDecoder>,
    /// Where the last search ended. Merges and cache updates look up each page, in ascending order.
    last_index: AtomicUsize,
}

impl TimelineTable {
    pub(super) fn with_capacity(count: usize) -> Self {
        Self {
            ids: Vec::with_capacity(count),
            rows: Vec::with_capacity(count),
            decoders: BTreeMap::new(),
            last_index: AtomicUsize::new(0),
        }
    }

    /// Adds a timeline above all others.
    pub(super) fn push_entry(
        &mut self,
        TimelineEntry {
            position,
            byte_count,
        }: TimelineEntry,
    ) {
        if !position.decoder.get_partial_record().is_empty() {
            self.decoders.insert(self.ids.len(), position.decoder);
        }
        self.ids.push(position.timeline);
        self.rows.push(Row {
            lsn: position.lsn,
            term: position.term,
            byte_count,
        });
    }

    pub(super) fn find_index(&self, timeline: TimelineId) -> Option<usize> {
        let is_first_at_or_above = |&index: &usize| {
            self.ids.get(index).is_none_or(|id| *id >= timeline)
                && (index == 0 || self.ids.get(index - 1).is_some_and(|id| *id < timeline))
        };
        let last_index = self.last_index.load(Relaxed);
        let index = ((last_index..last_index + 2).find(is_first_at_or_above))
            .unwrap_or_else(|| self.ids.partition_point(|id| *id < timeline));
        if index != last_index {
            self.last_index.store(index, Relaxed);
        }
        (self.ids.get(index) == Some(&timeline)).then_some(index)
    }

    pub(super) fn get_position(&self, index: usize) -> ReplayPosition {
        ReplayPosition {
            timeline: self.ids[index],
            lsn: self.rows[index].lsn,
            term: self.rows[index].term,
            decoder: self.decoders.get(&index).cloned().unwrap_or_default(),
        }
    }
}
