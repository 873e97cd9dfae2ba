//! Segments, checkpoints and catalog in an object store.
//!
//! A [`RemoteStore`] is a synced directory or a prefix of an S3 bucket. Every object that more than
//! one process may write is immutable and is written by conditional create.
//!
//! ```
//! use walbroker_catalog::CatalogScope;
//! use walbroker_remote_store::{CatalogClient, RemoteStore, StoreSettings, initialize_cluster};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let directory = tempfile::tempdir()?;
//! let store = RemoteStore::open(&StoreSettings::from_directory(directory.path()))?;
//! let cluster = initialize_cluster(&store).await?;
//! let client = CatalogClient::open(store, CatalogScope::All, None).await?;
//! assert_eq!(client.get_catalog().get_cluster_id(), cluster);
//! # Ok(())
//! # }
//! ```

// The helpers of the first four modules also serve those of the feature.
#![cfg_attr(not(feature = "store"), allow(dead_code))]

mod blocking;
mod catalog;
mod envelope;
mod error;

pub use blocking::{ENCODED_TIMELINE_BYTES, MAX_INLINE_TIMELINES, run_work};
pub use catalog::{
    CatalogClient, CatalogCommitters, CatalogNodes, CatalogQuery, CatalogVersionSource,
    CommitOutcome, MAX_CHANGES_PER_COMMIT, decode_batch, encode_batch, encode_batch_for_reader,
};
pub use error::StoreError;
pub use walbroker_catalog::CatalogScope;

cfg_if::cfg_if! {
    if #[cfg(feature = "store")] {
        mod absence;
        mod adoption;
        mod background;
        mod blocks;
        pub mod checkpoints;
        mod connections;
        #[cfg(test)]
        mod credential_tests;
        mod deletion;
        mod detached_files;
        mod digests;
        mod directory;
        mod directory_threads;
        mod garbage;
        mod history_file;
        mod identity;
        mod key_pages;
        pub mod keys;
        #[cfg(test)]
        mod mock_store;
        mod name_lookups;
        mod object_checks;
        mod partials;
        mod pending_uploads;
        mod permissions;
        mod probes;
        mod receipts;
        mod replica_summaries;
        mod request_errors;
        mod retry;
        mod revocations;
        mod segment_blocks;
        mod segment_confirmation;
        mod segment_frames;
        mod segment_gaps;
        mod segment_hasher;
        mod segments;
        mod settings;
        mod shared_check;
        mod store;
        mod store_times;
        mod suspension;
        mod tails;
        mod task_runtime;
        mod temporary_credentials;
        mod time_windows;
        mod timeline_reads;
        mod upload_checksums;
        mod write_counter;

        pub use adoption::AdoptionSource;
        pub use catalog::{CatalogFollower, initialize_cluster, read_cached_ancestors, read_cached_catalog, request_full_sweep, write_cached_catalog};
        pub use connections::get_max_request_count;
        pub use detached_files::{DetachedFile, DetachedFiles, DetachedSegments};
        pub use digests::ObjectReference;
        pub use history_file::HistoryFile;
        pub use identity::StoreId;
        pub use partials::PartialSegments;
        pub use permissions::{make_directory_private, make_path_private};
        pub use receipts::ReceiptList;
        pub use retry::retry_transient;
        pub use segment_gaps::{read_incomplete_timelines, write_incomplete_timelines};
        pub use segment_hasher::SegmentHasher;
        pub use segments::{EncodedSegment, compute_segment_digest, compute_suffix_digest};
        pub use settings::{StoreCredentials, StoreSettings};
        pub use store::{CreateOutcome, RemoteStore, StoredObject};
        pub use store_times::ClockReading;
        pub use suspension::Suspension;
        pub use tails::TailExtents;
        pub use task_runtime::get_store_task_runtime;
        pub use timeline_reads::StoredLog;
        pub use write_counter::SavedCounter;
    }
}
