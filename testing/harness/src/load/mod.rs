//! The open-loop load generator: what one writer process does.

mod appender;
mod arrivals;
mod plan;
mod probes;
mod process;
mod reads;
mod records;

pub(crate) use plan::{CHURN_STEP, mix_seed};
pub use plan::{Plan, TimelineIndex, TimelinePlan};
pub(crate) use probes::UNWRITTEN_PAGES;
pub(crate) use process::{ControlDirectory, sleep_until};
pub use process::{WriterProcessSettings, run_writer};
pub(crate) use reads::{Readers, describe_bytes, describe_range};
pub(crate) use records::{Frame, RecordGenerator, generate_branch_bytes};
pub use records::{MAX_RECORD_BYTES, MIN_RECORD_BYTES};
