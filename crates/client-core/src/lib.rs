//! The writer, the reader, the consumer and the subscriber, as state machines without I/O or clocks.

pub mod commit_bound;
pub mod congestion;
pub mod consumer;
pub mod pages;
pub mod reader;
pub mod subscriber;
pub mod writer;
