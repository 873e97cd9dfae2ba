//! Client library of walbroker.

mod clock;
mod pacer;
mod page_reader;
mod sessions;

pub use clock::Clock;
pub use pacer::Pacer;
pub use page_reader::{Page, PageReadError, PageReader};
pub use sessions::{LinkError, SessionOptions, SessionPool};
