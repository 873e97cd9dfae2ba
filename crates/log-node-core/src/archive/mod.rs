//! Uploads, comparisons with the store, offloading and trimming.

mod commit_samples;
pub(crate) mod comparison;
mod expiry;
pub(crate) mod holds;
pub(crate) mod offload;
mod retention;
pub(crate) mod tail_substitution;
pub(crate) mod tail_table;
pub(crate) mod transfers;
mod upload;
pub(crate) mod upload_queue;
pub(crate) mod uploader;
mod withheld_range;
