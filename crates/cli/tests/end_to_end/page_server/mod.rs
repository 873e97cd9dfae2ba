//! Page servers: reads, checkpoints and shard moves.

mod checkpoints;
mod fixture;
mod reads;
mod shard_moves;
