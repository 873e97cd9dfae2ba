//! Elections, appends, commits, catch-up, reconciliation and exclusion.

mod absence;
mod backfill;
pub(crate) mod catch_up;
mod chunks;
mod commit;
mod empty_log;
pub(crate) mod exclusion;
mod failed_openings;
pub(crate) mod fetches;
mod fetching;
mod offloaded_prefix;
mod progress;
pub(crate) mod resends;
mod silent_writer;
pub(crate) mod state_transfer;
mod tail_recovery;
pub(crate) mod writer_requests;
