//! Coverage marks, with which a test proves that it has reached a rare branch.
//!
//! Only builds with debug assertions count them, each thread by itself.

use std::cell::RefCell;
use std::collections::BTreeMap;

thread_local! {
    static BRANCH_COUNTS: RefCell<BTreeMap<&'static str, u64>> = RefCell::default();
}

/// Counts the branch `name` if `is_reached`.
#[inline]
pub fn mark_branch(name: &'static str, is_reached: bool) {
    if cfg!(debug_assertions) && is_reached {
        BRANCH_COUNTS.with_borrow_mut(|counts| *counts.entry(name).or_default() += 1);
    }
}

/// Returns how often this thread has reached each branch since the last call.
pub fn take_branch_counts() -> BTreeMap<&'static str, u64> {
    BRANCH_COUNTS.take()
}
