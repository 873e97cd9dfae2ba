//! Page servers: reads, checkpoints and shard moves.

mod backlog;
mod checkpoints;
mod cloned_store;
mod failed_listings;
mod fixture;
mod followers;
mod hibernation;
mod history;
mod live_backups;
mod random_history;
mod reads;
mod restarts;
mod shard_moves;
mod shard_writer;
mod store_faults;
