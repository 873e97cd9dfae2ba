//! The description of a run: its fleet, load and faults.

mod change;
mod fault;
mod format;
mod parse;
mod schedule;
mod target;
#[cfg(test)]
mod tests;
mod writer_text;

pub use change::{ChangeKind, FleetChange};
pub use fault::{Direction, Fault, FaultKind, RandomFaults};
pub use format::{
    Arrival, Bounds, Branches, Fleet, LoadSettings, Period, RecordSize, Retention, Scenario,
    Session, Surge, TimelineClass,
};
pub use parse::{apply_overrides, read_scenario_file};
pub use schedule::ScheduledFault;
pub use target::{ProcessId, Role, Target};
pub(crate) use writer_text::build_writer_text;
