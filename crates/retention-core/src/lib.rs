//! When log was committed, when it expires and when its objects are deleted, without I/O or clocks.
//!
//! Every member of a timeline runs both schedules, later the higher its index in the
//! membership. Neither needs a failure detector: a later member finds the work done, or does it.

mod ages;
mod commit_times;
mod due_queue;
mod failures;
mod sweeps;
mod time_record;

pub use ages::{AgeCheck, AgeSchedule, SegmentSearch};
pub use commit_times::{CommitSeries, LsnAtTime, TimeWindow, find_later_window, find_lsn};
pub use failures::ExpiryFailures;
pub use sweeps::{Garbage, Sweep, SweepSchedule, list_new_garbage};
pub use time_record::{RecentSeries, StoreTask, TimeRecord};
