//! What seeds from [`FIRST_PAGE_MEMORY_SEED`] on add to the others.

use std::time::Duration;

use rand::RngExt;

use super::RandomRun;
use super::operations::Repair;
use crate::{Fault, PAGE_SERVERS, StoreFault};

/// The logs of lower seeds change no page, so that each keeps its schedule of faults.
pub const FIRST_PAGE_MEMORY_SEED: u64 = 1 << 33;

pub(super) const PAGE_MEMORY_SIZES: [usize; 4] = [4 << 10, 12 << 10, 32 << 10, 1 << 30];

impl RandomRun {
    /// Stalls checkpoints, often for long enough that changes are discarded.
    pub(super) fn stall_checkpoints(&mut self) {
        let latency = StoreFault::Latency(self.draw_millis(14_000));
        let fault = self.draw_item(&[StoreFault::Refusal, StoreFault::LostReply, latency]);
        let end_time =
            self.simulation.world.now + Duration::from_secs(8) + self.draw_millis(12_000);
        for &node in &PAGE_SERVERS[..self.rng.random_range(1..=PAGE_SERVERS.len())] {
            let fault = Fault::Store(node, fault);
            self.simulation.add_fault(fault);
            self.repairs.push((end_time, Repair::Remove(fault)));
        }
    }
}
