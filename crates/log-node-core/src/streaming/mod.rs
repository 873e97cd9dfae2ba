//! Streams to consumers, and reads.

pub(crate) mod parked;
pub(crate) mod read_ahead;
pub(crate) mod read_queue;
pub(crate) mod reads;
pub(crate) mod record_cache;
mod response_size;
pub(crate) mod streams;
mod subscriptions;
pub(crate) mod unstreamed;
