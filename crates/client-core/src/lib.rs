//! The writer, the reader and the consumer, as state machines without I/O or clocks.

pub mod commit_bound;
pub mod congestion;
pub mod consumer;
pub mod reader;
pub mod writer;
