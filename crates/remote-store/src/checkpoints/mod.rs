//! The checkpoints of page shards.
//!
//! A shard is a list of immutable *runs*, each holding page deltas sorted by timeline and page. A
//! chain of numbered *manifests* says which runs count. Only the process that created manifest N
//! may create N + 1 with other runs, so a successor that creates N + 1 first fences it.

mod batch;
mod block;
mod completeness;
mod copy;
mod layers;
mod list_budget;
mod manifest;
mod manifest_retention;
mod merge;
mod page_content;
mod page_cursor;
mod page_list;
mod part;
mod part_buffers;
mod positions;
mod run;
mod run_probe;
mod run_writer;
mod snapshot_recovery;
#[cfg(test)]
mod tests;
mod time_slice;
mod timeline_table;
mod transfer_window;
mod view;
mod writer;

pub use batch::PageBatch;
pub use block::PageKey;
pub use layers::{LayerWriter, StoredLayer};
pub use list_budget::PageListBudget;
pub use manifest::Claimant;
pub use page_content::PageContent;
pub use run_writer::{MergePermit, TransferBudget, WriteContext};
pub use time_slice::TimeSlice;
pub use view::{PageIterator, ShardView};
pub use writer::{CheckpointError, Compaction, ShardWriter};
