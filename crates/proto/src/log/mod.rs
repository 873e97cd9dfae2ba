//! Sessions with a log node: the conversions of `log.proto`, and both ends of its one RPC.

mod batch;
mod client;
mod convert;
mod queue;
mod server;

pub use batch::{BatchItem, MAX_MESSAGE_BYTES, take_batch};
pub use client::{ResponseReceiver, open_session};
pub use convert::{Convert, MalformedMessage};
pub use queue::{BatchSender, SessionClosed};
pub use server::{LogService, ResponseSender, SessionEvent, SessionEvents, create_log_service};
