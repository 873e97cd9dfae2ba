//! Sessions with a log node: the conversions of `log.proto`, and both ends of a session, framed or
//! over gRPC.

mod batch;
mod client;
mod compression;
mod convert;
mod frame;
mod opening;
mod queue;
#[cfg(feature = "server")]
mod server;
mod session_memory;
#[cfg(feature = "server")]
mod session_server;
mod socket_set;

pub use batch::{BatchItem, MAX_MESSAGE_BYTES, take_batch};
pub use client::{ResponseReceiver, open_session};
pub use convert::{Convert, MalformedMessage};
pub use frame::{FrameEncoding, FrameItem, decode_frames, encode_frames, encode_frames_as};
pub use opening::{OpenError, open_framed_session};
pub use queue::{BatchSender, SessionClosed};
#[cfg(feature = "server")]
pub use server::{LogService, ResponseSender, SessionEvent, SessionEvents, create_log_service};
#[cfg(feature = "server")]
pub(crate) use session_memory::{STALL_TIMEOUT, UNCHARGED_BYTES};
#[cfg(feature = "server")]
pub use session_server::{PendingInput, ServerEvent, SessionRoutes, SessionServer};
pub use socket_set::{Received, SocketSet};
