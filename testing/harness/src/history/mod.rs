//! The files in a run's evidence directory.
//!
//! | File | Written by | Content |
//! |---|---|---|
//! | `manifest.json` | coordinator | [`Manifest`] |
//! | `run.jsonl` | coordinator | [`RunEvent`] |
//! | `*.history` | writers and the read-back | [`Entry`] |
//! | `*.requests` | recording S3 service | each request |
//! | `*.applied` | page servers | each applied range |
//! | other `*.jsonl` | nodes | trims, leases, uploads and checkpoints |
//!
//! Files of another machine lie in a subdirectory, beside that machine's [`ClockSample`]s.

mod clock;
mod entry;
mod file;
mod run;

use std::time::Duration;

pub use clock::{CLOCK_FILE, ClockMap, ClockSample};
pub use entry::{
    AppendFailure, BranchStep, Entry, FailureCause, Observation, Read, ReadResult, RetentionStep,
};
pub use file::{HistoryWriter, read_history};
pub use run::{
    LinkTraffic, Manifest, Placement, RUN_EVENT_FILE, ResourceSample, RunEvent, StoreUsage,
};

/// A duration or a reading of `CLOCK_MONOTONIC`, in microseconds.
pub type Micros = u64;

/// Returns the current time on the clock that all processes of this machine share.
pub fn get_time() -> Micros {
    walbroker_service::get_monotonic_nanos() / 1000
}

/// Converts `duration`, saturating at a value to which times can still be added.
pub fn to_micros(duration: Duration) -> Micros {
    duration.as_micros().min(1 << 60) as Micros
}

/// Returns the checksum with which all evidence identifies bytes.
pub fn compute_checksum(data: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(data) as u32
}
