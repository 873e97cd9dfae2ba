//! The checkpoints of page shards.
//!
//! A shard is a list of immutable *runs*, each holding page deltas sorted by timeline and page. A
//! chain of numbered *manifests* says which runs count. Only the process that created manifest N
//! may create N + 1 with other runs, so a successor that creates N + 1 first fences it.

mod block;
mod filter;
mod manifest;
mod merge;
mod run;
#[cfg(test)]
mod tests;
mod view;
mod writer;

pub use block::{Block, BlockAddress, PageKey};
pub use manifest::Claimant;
pub use view::ShardView;
pub use writer::{CheckpointError, ShardWriter, WriteObserver};
