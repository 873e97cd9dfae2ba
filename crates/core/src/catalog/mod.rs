//! The catalog: the only authority for nodes, timelines, replica sets and page shards.

mod specs;
mod state;

pub use specs::*;
pub use state::Catalog;
