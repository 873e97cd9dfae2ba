//! Runs of the small scenarios on clusters of real processes.

mod scenarios;
pub mod support;
