//! Limits the memory of page lists. They only save requests, so a run whose lists do not fit has none.

use std::sync::Arc;

use parking_lot::Mutex;

/// Lists of up to this fraction of their run's stored size need no budget. That is half of what a
/// server allows for indexes.
const ALLOWANCE_DIVISOR: u64 = 400;

/// The memory for the page lists of one process, including those of unfinished runs. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct PageListBudget(Arc<Mutex<Usage>>);

#[derive(Debug, Default)]
struct Usage {
    limit_bytes: Option<u64>,
    used_bytes: u64,
}

impl PageListBudget {
    /// Sets the limit for later runs. By default there is none.
    pub fn set_limit(&self, byte_count: u64) {
        self.0.lock().limit_bytes = Some(byte_count);
    }

    pub(super) fn create_reservation(&self) -> ListReservation {
        ListReservation {
            budget: self.clone(),
            list_bytes: 0,
            stored_bytes: 0,
            reserved_bytes: 0,
        }
    }
}

/// The part of a [`PageListBudget`] that one run takes, until it is dropped.
#[derive(Debug)]
pub(super) struct ListReservation {
    budget: PageListBudget,
    list_bytes: u64,
    stored_bytes: u64,
    reserved_bytes: u64,
}

impl ListReservation {
    /// Adds lists of `list_bytes` for pages of `stored_bytes`, or returns `None` if they do not fit.
    ///
    /// A run may take half of what the others leave. The largest runs therefore lose their lists
    /// first, and the encoded copy of the lists fits too.
    pub(super) fn add_lists(mut self, list_bytes: usize, stored_bytes: u64) -> Option<Self> {
        self.list_bytes += list_bytes as u64;
        self.stored_bytes += stored_bytes;
        let required_bytes =
            (self.list_bytes).saturating_sub(self.stored_bytes / ALLOWANCE_DIVISOR);
        let mut usage = self.budget.0.lock();
        let other_bytes = usage.used_bytes - self.reserved_bytes;
        let free_bytes = (usage.limit_bytes.unwrap_or(u64::MAX)).saturating_sub(other_bytes);
        if required_bytes > free_bytes / 2 {
            return None;
        }
        (usage.used_bytes, self.reserved_bytes) = (other_bytes + required_bytes, required_bytes);
        drop(usage);
        Some(self)
    }
}

impl Drop for ListReservation {
    fn drop(&mut self) {
        self.budget.0.lock().used_bytes -= self.reserved_bytes;
    }
}
