//! The calls of one kind to one log node: which are outstanding, and which is sent next.
//!
//! Calls are sent in order. Reads that wait for the object store can fill a window, so a timeline
//! with no outstanding call may send one beyond it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use super::calls::Call;
use crate::TimelineId;

/// The limit on the outstanding replies.
const WINDOW_BYTES: u32 = 16 << 20;

/// The limit for a timeline that has no outstanding call. It is half of a node's send queue.
const MAX_OUTSTANDING_BYTES: u32 = 2 * WINDOW_BYTES;

/// What a small reply counts toward [`WINDOW_BYTES`], which allows 1,024 of them.
pub(super) const MIN_REPLY_BYTES: u32 = 16 << 10;

#[derive(Debug, Default)]
struct TimelineCalls {
    /// Keys of [`Window::waiting`].
    waiting_numbers: VecDeque<u64>,
    outstanding_count: u32,
}

#[derive(Debug, Default)]
pub(super) struct Window {
    /// By sequence number.
    waiting: BTreeMap<u64, Call>,
    last_number: u64,
    timelines: FxHashMap<TimelineId, TimelineCalls>,
    /// The first waiting call of each timeline that has no outstanding one.
    first_numbers: BTreeSet<u64>,
    outstanding_bytes: u32,
}

impl Window {
    pub(super) fn push_call(&mut self, call: Call) {
        self.last_number += 1;
        self.waiting.insert(self.last_number, call);
        let calls = self.timelines.entry(call.timeline).or_default();
        if calls.outstanding_count == 0 && calls.waiting_numbers.is_empty() {
            self.first_numbers.insert(self.last_number);
        }
        calls.waiting_numbers.push_back(self.last_number);
    }

    /// Returns the next call that fits. It is outstanding until [`Self::finish_call`].
    pub(super) fn start_call(&mut self) -> Option<Call> {
        let number = *match self.outstanding_bytes {
            ..WINDOW_BYTES => self.waiting.keys().next(),
            WINDOW_BYTES..MAX_OUTSTANDING_BYTES => self.first_numbers.first(),
            _ => None,
        }?;
        self.first_numbers.remove(&number);
        let call = self.waiting.remove(&number)?;
        let calls = self.timelines.get_mut(&call.timeline)?;
        calls.waiting_numbers.pop_front();
        calls.outstanding_count += 1;
        self.outstanding_bytes += call.query.get_cost();
        Some(call)
    }

    pub(super) fn finish_call(&mut self, call: Call) {
        self.outstanding_bytes -= call.query.get_cost();
        let calls = (self.timelines.get_mut(&call.timeline)).expect("the call is outstanding");
        calls.outstanding_count -= 1;
        if calls.outstanding_count == 0 {
            match calls.waiting_numbers.front() {
                Some(&number) => _ = self.first_numbers.insert(number),
                None => _ = self.timelines.remove(&call.timeline),
            }
        }
    }

    pub(super) fn into_waiting_calls(self) -> VecDeque<Call> {
        self.waiting.into_values().collect()
    }
}
