//! Streams whose messages each have their own buffer.
//!
//! `tonic` keeps a buffer of the size of a stream's largest message until the stream ends, so an
//! idle session or watch would hold megabytes. These streams bypass its codec, through extensions.

use std::marker::PhantomData;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyDataStream, BodyStream, StreamBody};
use parking_lot::Mutex;
use prost::Message;
use tonic::body::Body;
use tonic::codegen::http::{self, HeaderMap};
use tonic::{Request, Response, Status, Streaming};

use super::body_progress::BodyProgress;

/// The compression flag and the length of a gRPC message.
pub(crate) const PREFIX_BYTES: usize = 5;

/// A body in the extensions of a request or response, which must be `Clone` and `Sync`.
#[derive(Clone)]
struct SharedBody(Arc<Mutex<BodyStream<Body>>>);

impl SharedBody {
    fn new(body: Body) -> Self {
        Self(Arc::new(Mutex::new(BodyStream::new(body))))
    }

    fn into_body(self) -> Body {
        let frames = stream::poll_fn(move |context| self.0.lock().poll_next_unpin(context));
        Body::new(StreamBody::new(frames))
    }
}

/// Makes the body of a `Session` call available to [`SessionRequests::new`].
pub(super) fn share_session_body(request: http::Request<Body>) -> http::Request<Body> {
    if !request.uri().path().ends_with("Session") {
        return request;
    }
    let (mut head, body) = request.into_parts();
    let body = SharedBody::new(body);
    head.extensions.insert(body.clone());
    http::Request::from_parts(head, body.into_body())
}

/// Gives a response of [`create_stream_response`] its messages.
pub(super) fn replace_response_body(mut response: http::Response<Body>) -> http::Response<Body> {
    if let Some(body) = response.extensions_mut().remove::<SharedBody>() {
        *response.body_mut() = body.into_body();
    }
    response
}

/// Returns a response that sends `messages`, for a handler under [`super::Transport::serve_routes`].
pub fn create_stream_response<T: Message + 'static>(
    messages: BoxStream<'static, Result<T, Status>>,
) -> Response<BoxStream<'static, Result<T, Status>>> {
    let frames = stream::unfold(Some(messages), |messages| async {
        let mut messages = messages?;
        let status = match messages.next().await {
            Some(Ok(message)) => return Some((encode_message(&message), Some(messages))),
            Some(Err(status)) => status,
            None => Status::ok(""),
        };
        let mut trailers = HeaderMap::new();
        let result = status.add_header(&mut trailers);
        Some((result.map(|()| Frame::trailers(trailers)), None))
    });
    let body = SharedBody::new(Body::new(StreamBody::new(frames.fuse())));
    let mut response = Response::new(stream::empty().boxed());
    response.extensions_mut().insert(body);
    response
}

fn encode_message(message: &impl Message) -> Result<Frame<Bytes>, Status> {
    let byte_count = message.encoded_len();
    let mut buffer = Vec::with_capacity(PREFIX_BYTES + byte_count);
    buffer.put_u8(0);
    buffer.put_u32(u32::try_from(byte_count).map_err(|error| Status::from_error(error.into()))?);
    (message.encode(&mut buffer)).map_err(|error| Status::from_error(error.into()))?;
    Ok(Frame::data(buffer.into()))
}

/// The request messages of a `Session` call.
pub struct SessionRequests<T> {
    messages: BoxStream<'static, Result<Bytes, Status>>,
    pub(crate) progress: BodyProgress,
    message_type: PhantomData<T>,
}

impl<T: Message + Default> SessionRequests<T> {
    /// # Panics
    /// Unless [`super::Transport::serve_routes`] has received `request` for a method whose name ends in `Session`.
    pub fn new(mut request: Request<Streaming<T>>, max_message_bytes: usize) -> Self {
        let body = request.extensions_mut().remove::<SharedBody>();
        let body = body.expect("the listener shares a session's body");
        let progress = BodyProgress::default();
        let body = progress.clone().watch_body(body.into_body());
        Self {
            progress,
            messages: split_messages(body, max_message_bytes, |_| Ok(())).boxed(),
            message_type: PhantomData,
        }
    }

    /// Like [`Streaming::message`]. Cancel-safe.
    pub async fn message(&mut self) -> Result<Option<T>, Status> {
        let result = self.read_encoded_message().await?.map(T::decode);
        result
            .transpose()
            .map_err(|error| Status::internal(error.to_string()))
    }

    /// Like [`Self::message`], for a caller that decodes it in parts.
    pub async fn read_encoded_message(&mut self) -> Result<Option<Bytes>, Status> {
        let message = self.messages.try_next().await?;
        Ok(message.map(|mut message| message.split_off(PREFIX_BYTES)))
    }
}

/// Yields each message of `body` with its prefix. `admit_size` sees its length before it is read.
pub(crate) fn split_messages(
    body: Body,
    max_message_bytes: usize,
    admit_size: impl FnMut(usize) -> Result<(), Status>,
) -> impl Stream<Item = Result<Bytes, Status>> {
    let reader = MessageReader {
        chunks: BodyDataStream::new(body),
        chunk: Bytes::new(),
        max_message_bytes,
        admit_size,
    };
    stream::try_unfold(reader, |mut reader| async {
        let message = reader.read_message().await?;
        Ok(message.map(|message| (message, reader)))
    })
}

struct MessageReader<F> {
    chunks: BodyDataStream<Body>,
    /// The unread part of the last chunk.
    chunk: Bytes,
    max_message_bytes: usize,
    admit_size: F,
}

impl<F: FnMut(usize) -> Result<(), Status>> MessageReader<F> {
    async fn read_message(&mut self) -> Result<Option<Bytes>, Status> {
        let mut message = Vec::new();
        self.fill_buffer(&mut message, PREFIX_BYTES).await?;
        let byte_count = match message.split_first() {
            None => return Ok(None),
            Some((0, mut length)) => length.get_u32() as usize,
            Some((flag, _)) => {
                return Err(Status::internal(format!(
                    "the request has the compression flag {flag}, expected 0"
                )));
            }
        };
        if byte_count > self.max_message_bytes {
            return Err(Status::out_of_range(format!(
                "the request has {byte_count} bytes, above the limit of {}",
                self.max_message_bytes
            )));
        }
        (self.admit_size)(byte_count)?;
        self.fill_buffer(&mut message, PREFIX_BYTES + byte_count)
            .await?;
        Ok(Some(message.into()))
    }

    /// Extends `buffer` to `byte_count` bytes. The body may end only while `buffer` is empty.
    async fn fill_buffer(&mut self, buffer: &mut Vec<u8>, byte_count: usize) -> Result<(), Status> {
        buffer.reserve_exact(byte_count - buffer.len());
        loop {
            let part_bytes = self.chunk.len().min(byte_count - buffer.len());
            buffer.extend_from_slice(&self.chunk.split_to(part_bytes));
            if buffer.len() == byte_count {
                return Ok(());
            }
            match self.chunks.next().await {
                Some(chunk) => self.chunk = chunk?,
                None if buffer.is_empty() => return Ok(()),
                None => return Err(Status::internal("the request ends within a message")),
            }
        }
    }
}
