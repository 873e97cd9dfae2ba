//! The catalog as a chain of immutable batches in the object store.

mod archive;
mod archive_copy;
mod archiver;
mod cache;
mod chain;
mod client;
mod committer;
mod deletion_log;
mod driver;
mod follower;
mod format;
mod node_comparison;
mod operations;
mod recovery;
mod remote;
mod sweep_queue;

pub(crate) use cache::replace_file;
pub use chain::initialize_cluster;
pub use client::CatalogClient;
pub use follower::CatalogFollower;
pub use format::{decode_batch, encode_batch, encode_batch_for_reader};
pub use recovery::{read_cached_catalog, write_cached_catalog};
pub use remote::{CatalogCommitters, CatalogNodes, CatalogQuery, CatalogVersionSource};
pub use walbroker_catalog::MAX_CHANGES_PER_COMMIT;
pub use walbroker_catalog::chain::CommitOutcome;
