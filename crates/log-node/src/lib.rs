//! The log node process.
