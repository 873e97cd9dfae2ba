//! The calls of one kind to one log node: which are outstanding, and which is sent next.
//!
//! Calls are sent in order. Reads that wait for the object store can fill a window, so a timeline
//! with no outstanding call may send one beyond it, and reads that are known to be local have a
//! part of their own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use walbroker_core::{Lsn, TimelineId};

use super::OperationId;
use super::calls::{Call, Query};

/// The limit on the outstanding replies.
const WINDOW_BYTES: u32 = 16 << 20;

/// The limit for a timeline that has no outstanding call. It is half of a node's send queue.
const MAX_OUTSTANDING_BYTES: u32 = 2 * WINDOW_BYTES;

/// What local reads may have outstanding, however full the window is.
const MIN_LOCAL_BYTES: u32 = 4 << 20;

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
    /// The last call of each operation, while it waits.
    operation_numbers: FxHashMap<OperationId, u64>,
    /// The waiting calls with [`Call::is_local`].
    local_numbers: BTreeSet<u64>,
    outstanding_bytes: u32,
    outstanding_local_bytes: u32,
}

impl Window {
    pub(super) fn push_call(&mut self, call: Call) {
        self.last_number += 1;
        self.waiting.insert(self.last_number, call);
        self.operation_numbers
            .insert(call.operation, self.last_number);
        let calls = self.timelines.entry(call.timeline).or_default();
        if calls.outstanding_count == 0 && calls.waiting_numbers.is_empty() {
            self.first_numbers.insert(self.last_number);
        }
        calls.waiting_numbers.push_back(self.last_number);
    }

    /// Marks the waiting read of `operation` as local, unless it is below the replica's `start_lsn`.
    pub(super) fn mark_local_read(&mut self, operation: OperationId, start_lsn: Lsn) {
        if let Some(number) = self.operation_numbers.get(&operation)
            && let Some(call) = self.waiting.get_mut(number)
            && matches!(call.query, Query::Read { lsn, .. } if lsn >= start_lsn)
        {
            call.is_local = true;
            self.local_numbers.insert(*number);
        }
    }

    pub(super) fn is_full(&self) -> bool {
        self.outstanding_bytes >= WINDOW_BYTES
    }

    /// Returns the next call that fits. It is outstanding until [`Self::finish_call`].
    pub(super) fn start_call(&mut self) -> Option<Call> {
        let next_number = match self.outstanding_bytes {
            ..WINDOW_BYTES => self.waiting.keys().next(),
            WINDOW_BYTES..MAX_OUTSTANDING_BYTES => self.first_numbers.first(),
            _ => None,
        };
        let has_local_capacity = self.outstanding_local_bytes < MIN_LOCAL_BYTES;
        let number = *next_number.or(self.local_numbers.first().filter(|_| has_local_capacity))?;
        self.local_numbers.remove(&number);
        self.first_numbers.remove(&number);
        let call = self.waiting.remove(&number)?;
        let calls = self.timelines.get_mut(&call.timeline)?;
        let index = calls.waiting_numbers.binary_search(&number).ok()?;
        calls.waiting_numbers.remove(index);
        if self.operation_numbers.get(&call.operation) == Some(&number) {
            self.operation_numbers.remove(&call.operation);
        }
        calls.outstanding_count += 1;
        self.outstanding_bytes += call.query.get_cost();
        self.outstanding_local_bytes += u32::from(call.is_local) * call.query.get_cost();
        Some(call)
    }

    pub(super) fn finish_call(&mut self, call: Call) {
        self.outstanding_bytes -= call.query.get_cost();
        self.outstanding_local_bytes -= u32::from(call.is_local) * call.query.get_cost();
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
