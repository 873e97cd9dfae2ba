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
    pub(super) ids: Box<[TimelineId]>,
    pub(super) rows: Box<[Row]>,
    /// By row index. Few positions lie inside a record.
    decoders: BTreeMap<usize, RecordDecoder>,
}

impl TimelineTable {
    pub(super) fn new(entries: Vec<TimelineEntry>) -> Self {
        let rows = entries.iter().map(|entry| Row {
            lsn: entry.position.lsn,
            term: entry.position.term,
            byte_count: entry.byte_count,
        });
        Self {
            ids: entries
                .iter()
                .map(|entry| entry.position.timeline)
                .collect(),
            rows: rows.collect(),
            decoders: (entries.into_iter().map(|entry| entry.position.decoder))
                .enumerate()
                .filter(|(_, decoder)| !decoder.get_partial_record().is_empty())
                .collect(),
        }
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
