//! The catalog as a chain of immutable batches in the object store.

mod cache;
mod chain;
mod client;
mod operations;
mod recovery;
mod sweep_queue;

pub(crate) use cache::replace_file;
pub use chain::{decode_batch, encode_batch, initialize_cluster};
pub use client::{CatalogClient, MAX_CHANGES_PER_COMMIT};
pub use recovery::{read_cached_catalog, write_cached_catalog};
