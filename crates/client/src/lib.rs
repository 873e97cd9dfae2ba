//! Client library of walbroker.

mod clock;
mod pacer;
mod sessions;

pub use clock::Clock;
pub use pacer::Pacer;
pub use sessions::{LinkError, SessionOptions, SessionPool};
