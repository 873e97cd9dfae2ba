//! Messages between a log node and its clients: writers, readers, consumers and peers.
//!
//! A client opens one session per log node with a [`Hello`], then sends batches of [`Request`] and
//! receives batches of [`Response`]. Each direction of a session is ordered and loses messages
//! only by closing. The first response is [`Response::Generations`].

mod credit;
mod groups;
mod ingestion;
mod refusal;
mod request;
mod response;

pub use credit::*;
pub use groups::*;
pub use ingestion::*;
pub use refusal::{Alarm, Refusal, SessionError, TrimBlocker};
pub use request::*;
pub use response::*;

/// The limit on the log bytes in one request or response. Larger appends are split by the writer.
pub const MAX_CHUNK_BYTES: usize = 1 << 20;
