//! The timelines of one run in columns, because a server keeps one row for each sleeping timeline.

use std::collections::BTreeMap;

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
}

impl TimelineTable {
    pub(super) fn with_capacity(count: usize) -> Self {
        Self {
            ids: Vec::with_capacity(count),
            rows: Vec::with_capacity(count),
            decoders: BTreeMap::new(),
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
        self.ids.binary_search(&timeline).ok()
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
