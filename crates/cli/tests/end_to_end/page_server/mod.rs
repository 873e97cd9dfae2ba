//! Page servers: reads, checkpoints and shard moves.

mod checkpoints;
mod fixture;
mod followers;
mod reads;
mod shard_moves;
