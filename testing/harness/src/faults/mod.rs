//! Fault injection from outside a node, which contains no code for it.
//!
//! [`ProcessFaults`] and [`Network`] act through a library that is preloaded into the processes
//! that get their environment variables. Other processes run unchanged. Nothing needs root.

pub mod disk;
mod library;
mod link;
mod network;
mod process;
#[path = "../../preload/protocol.rs"]
mod protocol;

pub use link::LinkConditions;
pub use network::{EndpointId, Network};
pub use process::ProcessFaults;
