//! Converts the disk's budget, which is in bytes, to the cost in which sessions are scheduled.
//!
//! A small append and its commit cost seven times their bytes in a batch. Taking those bytes for cost
//! would defer sessions, and so shrink their credit, while the disk and the processor have capacity.

use super::ITERATION_COST;

/// Requests without log bytes would otherwise make it unbounded.
const MAX_COST_PER_BYTE: f64 = 8.0;

/// The totals of recent requests, over about [`ITERATION_COST`].
#[derive(Debug, Default)]
pub(super) struct RequestMix {
    cost: f64,
    batch_bytes: f64,
}

impl RequestMix {
    pub(super) fn add_requests(&mut self, cost: u64, batch_bytes: u64) {
        let weight = ITERATION_COST as f64 / (ITERATION_COST + cost) as f64;
        self.cost = (self.cost + cost as f64) * weight;
        self.batch_bytes = (self.batch_bytes + batch_bytes as f64) * weight;
    }

    /// Returns the cost of the requests that add `batch_bytes`, up to [`ITERATION_COST`].
    pub(super) fn to_cost(&self, batch_bytes: u64) -> u64 {
        let cost_per_byte = (self.cost / self.batch_bytes.max(1.0)).clamp(1.0, MAX_COST_PER_BYTE);
        ITERATION_COST.min((batch_bytes as f64 * cost_per_byte) as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use walbroker_core::{Instant, TenantId};

    use super::super::batch_limit::MIN_BATCH_BYTES;
    use super::super::{AdmissionController, RequestCounts};
    use crate::SessionId;
    use crate::disk_queue::DiskQueue;

    /// Returns the batch bytes that one iteration reads of a session with unlimited input.
    fn read_session(controller: &mut AdmissionController, record_bytes: usize) -> u64 {
        let (now, session, disk) = (Instant::ZERO, SessionId(1), DiskQueue::default());
        let counts = RequestCounts {
            request_count: 2,
            append_count: 1,
            byte_count: record_bytes,
            ..RequestCounts::default()
        };
        controller.record_append(now, TenantId::default(), None, 1);
        // The session's lead ends with an iteration in which nobody waits.
        controller.start_iteration(now, &disk);
        controller.start_iteration(now, &disk);
        let mut batch_bytes = 0;
        while controller.request_read(now, session, &disk) {
            controller.charge_requests(now, session, counts);
            batch_bytes += counts.get_batch_bytes();
        }
        batch_bytes
    }

    #[test]
    fn one_iteration_fills_the_batch_with_small_appends_and_does_not_exceed_it_with_large_ones() {
        let mut controller = AdmissionController::new(Duration::from_secs(1));
        read_session(&mut controller, 150);
        for record_bytes in [150, 8000] {
            let batch_bytes = read_session(&mut controller, record_bytes);
            let expected = MIN_BATCH_BYTES * 9 / 10..MIN_BATCH_BYTES * 11 / 10;
            assert!(
                expected.contains(&batch_bytes),
                "{record_bytes}: {batch_bytes}"
            );
        }
    }
}
