//! Runs of the small scenarios on clusters of real processes.

mod scenarios;
mod shares;
pub mod support;
