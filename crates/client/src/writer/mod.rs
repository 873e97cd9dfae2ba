//! Drivers of [`walbroker_client_core::writer`].

mod batch;
mod handle;
mod routed;
mod task;

pub use batch::{BatchWriter, MAX_APPEND_BYTES, WriterOptions};
pub use handle::{LogWriter, TimelineWriter};
pub use routed::RoutedWriter;
