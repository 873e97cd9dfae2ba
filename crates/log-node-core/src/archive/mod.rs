//! Uploads, comparisons with the store, partial segments and trimming.

pub(crate) mod commit_samples;
pub(crate) mod comparison;
mod expiry;
pub(crate) mod holds;
mod kept_prefix;
pub(crate) mod partial;
mod retention;
pub(crate) mod transfers;
pub(crate) mod trim_relay;
mod upload;
pub(crate) mod upload_queue;
pub(crate) mod uploader;
mod withheld_range;
