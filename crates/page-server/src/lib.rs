//! The page server: replays timelines into pages, serves them, and checkpoints them by shard.
//!
//! The caller's thread runs the event loop, which receives and applies the log. Further threads
//! apply its large batches, one serves gRPC and builds pages, and a background runtime makes all store requests and probes.

mod applied_log;
mod fetch_queue;
mod history;
mod merge_gate;
mod metrics;
mod page_cache;
mod page_loader;
mod peers;
mod prefetch;
mod probe_answers;
mod read_limits;
mod server;
mod service;
mod settings;
mod shard_tasks;
mod shared;
mod startup;
mod transfer_gate;

pub use settings::PageServerSettings;
pub use startup::run_page_server;
