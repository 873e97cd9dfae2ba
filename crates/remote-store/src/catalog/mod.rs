//! The catalog as a chain of immutable batches in the object store.

mod client;
mod format;
mod merging;
mod operations;
mod remote;

pub use client::CatalogClient;
pub use format::{decode_batch, encode_batch, encode_batch_for_reader};
pub use remote::{CatalogCommitters, CatalogNodes, CatalogQuery, CatalogVersionSource};
pub use walbroker_catalog::MAX_CHANGES_PER_COMMIT;
pub use walbroker_catalog::chain::CommitOutcome;

cfg_if::cfg_if! {
    if #[cfg(feature = "store")] {
        mod archive;
        mod archive_copy;
        mod archiver;
        mod batch_ids;
        mod cache;
        mod cache_file;
        mod chain;
        mod committer;
        mod continuity;
        mod deletion_log;
        mod driver;
        mod follower;
        mod hedging;
        mod node_comparison;
        mod pruning;
        mod recovery;
        mod snapshots;
        mod start_recovery;
        mod store_client;
        mod sweep_queue;

        pub(crate) use cache::replace_file;
        pub(crate) use sweep_queue::{SweepOutcome, SweepQueue};
        pub use sweep_queue::request_full_sweep;
        pub use batch_ids::read_cached_ancestors;
        pub use chain::initialize_cluster;
        pub use follower::CatalogFollower;
        pub use recovery::{read_cached_catalog, write_cached_catalog};
    }
}
