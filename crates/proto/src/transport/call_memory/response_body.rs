//! Charges each part of a response until the HTTP/2 layer has written it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::FutureExt;
use http_body::Frame;
use tokio::sync::oneshot;
use tonic::Status;
use tonic::body::Body;
use walbroker_core::flow::{Account, Reservation};

use super::connection::{Activity, ActivityGuard};
use super::{CALL_BYTES, Call};
use crate::log::MAX_MESSAGE_BYTES;

/// What a queued chunk costs besides its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 512;
/// After a larger chunk, the service is asked for more only once that is sent. So a reservation
/// that the service holds until then covers the chunk.
const MAX_PIPELINED_BYTES: usize = 64 << 10;

/// The body holds `call_memory` until it is dropped.
pub(super) fn charge_body(body: Body, call: Arc<Call>, call_memory: Option<Reservation>) -> Body {
    Body::new(ResponseBody {
        body,
        call,
        _call_memory: call_memory,
        overhead_bytes: CALL_BYTES,
        chunk_release: None,
    })
}

struct ResponseBody {
    body: Body,
    call: Arc<Call>,
    _call_memory: Option<Reservation>,
    /// Of the next chunk. The first one keeps a call alive that its service no longer counts.
    overhead_bytes: usize,
    /// Present while the next chunk waits for the last one to be dropped.
    chunk_release: Option<oneshot::Receiver<()>>,
}

struct ChargedChunk {
    data: Bytes,
    _memory: Reservation,
    _activity: ActivityGuard,
    _release: Option<oneshot::Sender<()>>,
}

impl AsRef<[u8]> for ChargedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl ResponseBody {
    fn charge_chunk(&mut self, data: Bytes) -> Bytes {
        let account = Account::Responses(self.call.owner);
        let mut memory = self.call.get_budget().create_reservation(account);
        let overhead_bytes = std::mem::replace(&mut self.overhead_bytes, CHUNK_OVERHEAD_BYTES);
        // A tenant's only larger message is a catalog update, which has its own reservation.
        memory.set_size((overhead_bytes + data.len().min(MAX_MESSAGE_BYTES)) as u64);
        let must_wait = data.len() > MAX_PIPELINED_BYTES || !memory.has_capacity();
        let release;
        (release, self.chunk_release) = must_wait.then(oneshot::channel).unzip();
        Bytes::from_owner(ChargedChunk {
            data,
            _memory: memory,
            _activity: (self.call.connection).start_activity(Activity::UnsentResponse),
            _release: release,
        })
    }
}

impl http_body::Body for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        if let Some(release) = &mut self.chunk_release {
            _ = ready!(release.poll_unpin(context));
            self.chunk_release = None;
        }
        let frame = Pin::new(&mut self.body).poll_frame(context);
        frame.map_ok(|frame| frame.map_data(|data| self.charge_chunk(data)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
