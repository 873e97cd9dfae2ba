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
