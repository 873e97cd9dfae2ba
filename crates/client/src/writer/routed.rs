//! One interface for writing directly and through a gateway.

use std::time::Duration;

use bytes::Bytes;
use walbroker_client_core::writer::{WriterError, WriterEvent};
use walbroker_core::{Lsn, TimelineId};
use walbroker_proto::Identity;

use super::BatchWriter;
use crate::{ClientError, GatewayWriter};

/// Each method is that of [`BatchWriter`].
#[expect(clippy::large_enum_variant, reason = "a process has few writers")]
pub enum RoutedWriter {
    Direct(BatchWriter),
    Gateway(GatewayWriter),
}

macro_rules! dispatch {
    ($self:ident, $writer:ident => $call:expr) => {
        match $self {
            Self::Direct($writer) => $call,
            Self::Gateway($writer) => $call,
        }
    };
}

impl RoutedWriter {
    pub fn open_timeline(&mut self, timeline: TimelineId) -> Result<(), ClientError> {
        match self {
            Self::Direct(writer) => return writer.open_timeline(timeline),
            Self::Gateway(writer) => writer.open_timeline(timeline),
        }
        Ok(())
    }

    /// # Panics
    /// For a gateway's writer, whose client offers no call that needs this.
    pub(super) fn get_direct_writer(&mut self) -> &mut BatchWriter {
        match self {
            Self::Direct(writer) => writer,
            Self::Gateway(_) => unreachable!("a gateway's client only opens and appends"),
        }
    }

    pub fn close_timeline(&mut self, timeline: TimelineId) {
        dispatch!(self, writer => writer.close_timeline(timeline))
    }

    pub fn has_capacity(&self, timeline: TimelineId, byte_count: usize) -> bool {
        dispatch!(self, writer => writer.has_capacity(timeline, byte_count))
    }

    pub fn prefetch_timelines(&self, timelines: impl Iterator<Item = TimelineId>) {
        if let Self::Direct(writer) = self {
            writer.prefetch_timelines(timelines);
        }
    }

    pub fn append_data(&mut self, timeline: TimelineId, data: Bytes) -> Result<Lsn, ClientError> {
        dispatch!(self, writer => writer.append_data(timeline, data))
    }

    pub async fn next_events(&mut self) -> Vec<(TimelineId, WriterEvent)> {
        dispatch!(self, writer => writer.next_events().await)
    }

    pub async fn wait_for_input(&mut self) {
        dispatch!(self, writer => writer.wait_for_input().await)
    }

    pub fn take_events(&mut self) -> Vec<(TimelineId, WriterEvent)> {
        dispatch!(self, writer => writer.take_events())
    }

    pub fn is_batching(&self) -> bool {
        matches!(self, Self::Direct(writer) if writer.is_batching())
    }

    pub fn get_buffered_bytes(&self) -> u64 {
        dispatch!(self, writer => writer.get_buffered_bytes())
    }

    pub(super) fn has_buffered_bytes(&self, timeline: TimelineId) -> bool {
        dispatch!(self, writer => writer.has_buffered_bytes(timeline))
    }

    /// Returns why `timeline` does not open or commit.
    pub fn explain_delay(&self, timeline: TimelineId) -> String {
        match self {
            Self::Direct(writer) => writer.get_replica_errors(timeline).to_string(),
            Self::Gateway(writer) => writer.explain_delay(timeline).message,
        }
    }

    /// Returns the error for a `timeline` that has not opened or committed within `timeout`.
    pub(super) fn build_timeout_error(
        &self,
        timeline: TimelineId,
        timeout: Duration,
    ) -> ClientError {
        match self {
            Self::Direct(writer) => ClientError::NoQuorum {
                timeline,
                timeout,
                causes: writer.get_replica_errors(timeline),
            },
            Self::Gateway(writer) => {
                let mut failure = writer.explain_delay(timeline);
                failure.message = format!("no progress within {timeout:?}: {}", failure.message);
                ClientError::Gateway(failure)
            }
        }
    }

    pub(super) fn convert_error(&self, timeline: TimelineId, error: WriterError) -> ClientError {
        match self {
            Self::Direct(writer) => writer.convert_error(timeline, error),
            // None of a gateway's errors mentions the identity.
            Self::Gateway(_) => {
                ClientError::from_writer_error(timeline, Identity::Unrestricted, error)
            }
        }
    }

    pub async fn close(self) {
        if let Self::Direct(writer) = self {
            writer.close().await;
        }
    }
}
