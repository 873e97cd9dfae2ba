//! Client library of walbroker.

mod catalog;
mod client;
mod clock;
mod consumer;
mod cpu_usage;
mod error;
pub mod fleet;
mod pacer;
mod page_reader;
pub mod progress;
mod reader;
mod sessions;
mod store_guard;
mod writer;

pub use catalog::add_catalog_services;
pub use client::{Client, ClientSettings};
pub use clock::{Clock, reset_timer};
pub use consumer::{ConsumerArguments, ConsumerBatch, ConsumerError, LogConsumer};
pub use error::{ClientError, ReplicaError, ReplicaErrors};
pub use pacer::Pacer;
pub use page_reader::{Page, PageReadError, PageReader};
pub use reader::{LogReader, ReplicaStates};
pub use sessions::{LinkError, SessionOptions, SessionPool};
pub use store_guard::{StoreGuard, WitnessService};
pub use writer::{BatchWriter, LogWriter, MAX_APPEND_BYTES, TimelineWriter, WriterOptions};
