//! Asks the nodes for the reports of idle timelines, which they publish only on request.
//!
//! The broker has no catalog, so every node gets every query. A query lasts as long as its
//! subscription, so a node that connects later gets it too. The subscriber may have missed its last
//! report.

use std::collections::BTreeMap;

use walbroker_core::TimelineId;

use super::SessionId;

/// Limits a node to 64,000 queries a second at the default flush interval. Flow control cannot count
/// them, because a client that ignores the field would never acknowledge their cost.
const MAX_MESSAGE_QUERY_COUNT: usize = 2048;

/// The open queries of one cluster, numbered in the order of their arrival.
#[derive(Clone, Debug, Default)]
pub(super) struct Queries {
    timelines: BTreeMap<u64, TimelineId>,
    /// By the session and the handle of the subscription.
    numbers: BTreeMap<(SessionId, u32), u64>,
    next_number: u64,
}

impl Queries {
    /// Adds the query of a subscription that has none.
    pub(super) fn add_query(&mut self, session: SessionId, handle: u32, timeline: TimelineId) {
        self.numbers.insert((session, handle), self.next_number);
        self.timelines.insert(self.next_number, timeline);
        self.next_number += 1;
    }

    pub(super) fn remove_query(&mut self, session: SessionId, handle: u32) {
        if let Some(number) = self.numbers.remove(&(session, handle)) {
            self.timelines.remove(&number);
        }
    }

    pub(super) fn remove_session(&mut self, session: SessionId) {
        let handles = (session, 0)..=(session, u32::MAX);
        for (_, number) in self.numbers.extract_if(handles, |_, _| true) {
            self.timelines.remove(&number);
        }
    }

    /// Returns whether an open query has at least the number `cursor`.
    pub(super) fn has_query(&self, cursor: u64) -> bool {
        self.timelines.range(cursor..).next().is_some()
    }

    /// Returns one message's queries from `cursor` on, and advances it.
    pub(super) fn read_queries(&self, cursor: &mut u64) -> Vec<TimelineId> {
        let queries = self.timelines.range(*cursor..);
        queries
            .take(MAX_MESSAGE_QUERY_COUNT)
            .map(|(&number, &timeline)| {
                *cursor = number + 1;
                timeline
            })
            .collect()
    }
}
