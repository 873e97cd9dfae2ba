//! The catalog as a chain of immutable batches in the object store.

mod cache;
mod chain;
mod client;
mod operations;
mod sweep_queue;

pub use chain::{decode_batch, encode_batch, initialize_cluster};
pub use client::{CatalogClient, MAX_CHANGES_PER_COMMIT};
