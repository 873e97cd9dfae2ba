//! Page servers: reads, checkpoints and shard moves.

mod checkpoints;
mod fixture;
mod followers;
mod reads;
mod restarts;
mod shard_moves;
mod store_faults;
