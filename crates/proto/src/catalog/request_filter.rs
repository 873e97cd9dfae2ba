//! Checks the requests of the `Catalog` service, which every tenant may call, before they are decoded.

use std::convert::Infallible;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{BoxFuture, Either};
use futures::{FutureExt, StreamExt};
use http_body::Frame;
use http_body_util::{BodyDataStream, StreamBody};
use prost::encoding::{DecodeContext, decode_key, skip_field};
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::Service;
use tonic::codegen::http::{Request, Response};
use tonic::metadata::MetadataMap;
use tonic::server::NamedService;
use walbroker_core::flow::Reservation;

use super::MAX_REQUEST_BYTES;
use crate::transport::message_stream::{PREFIX_BYTES, split_messages};

/// The limits on open calls bound what smaller reservations add up to.
const MAX_UNCONDITIONAL_BYTES: u64 = 1 << 10;
/// No valid id, change or creation is shorter. An empty one would grow 50 times in decoding.
const MIN_ENTRY_BYTES: usize = 24;
const MAX_SCALAR_COUNT: usize = 64;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

/// Raises `reservation` to `byte_count`, unless its account would exceed its share of the budget.
pub fn grow_reservation(reservation: &mut Reservation, byte_count: usize) -> Result<(), Status> {
    let (previous_count, byte_count) = (reservation.get_size(), byte_count as u64);
    if byte_count > previous_count {
        reservation.set_size(byte_count);
        if byte_count > MAX_UNCONDITIONAL_BYTES && !reservation.has_capacity() {
            reservation.set_size(previous_count);
            return Err(Status::resource_exhausted(format!(
                "a catalog request of {byte_count} bytes exceeds the caller's share of the node's memory"
            )));
        }
    }
    Ok(())
}

/// Passes `service` only authorized calls, and only messages whose memory is reserved.
#[derive(Clone)]
pub struct RequestFilter<S, F> {
    pub service: S,
    /// Receives the name of the method, and returns an empty reservation of the caller.
    pub authorize: F,
}

impl<S: NamedService, F> NamedService for RequestFilter<S, F> {
    const NAME: &'static str = S::NAME;
}

impl<S, F> Service<Request<Body>> for RequestFilter<S, F>
where
    S: Service<Request<Body>, Response = Response<Body>, Error = Infallible>,
    F: Fn(&str, &tonic::Request<()>) -> Result<Reservation, Status>,
{
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = Either<S::Future, BoxFuture<'static, Result<Response<Body>, Infallible>>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        self.service.poll_ready(context)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let method = request.uri().path().rsplit('/').next().unwrap_or_default();
        let head = tonic::Request::from_parts(MetadataMap::new(), request.extensions().clone(), ());
        match (self.authorize)(method, &head) {
            Ok(reservation) => Either::Left(
                self.service
                    .call(request.map(|body| filter_body(body, reservation))),
            ),
            Err(status) => Either::Right(refuse_call(request.into_body(), status).boxed()),
        }
    }
}

/// Discards the body first: some clients lose the status of a call that ends while they send.
async fn refuse_call(body: Body, status: Status) -> Result<Response<Body>, Infallible> {
    let mut chunks = BodyDataStream::new(body);
    let discard = async { while let Some(Ok(_)) = chunks.next().await {} };
    _ = tokio::time::timeout(DISCARD_TIMEOUT, discard).await;
    Ok(status.into_http())
}

/// The decoder keeps a buffer for the largest message of its call, so `reservation` only grows.
fn filter_body(body: Body, mut reservation: Reservation) -> Body {
    let admit_size = move |byte_count| grow_reservation(&mut reservation, byte_count);
    let frames = split_messages(body, MAX_REQUEST_BYTES, admit_size).map(|message| {
        let message = message?;
        check_field_count(&message[PREFIX_BYTES..]).map(|()| Frame::data(message))
    });
    Body::new(StreamBody::new(frames))
}

/// Leaves any other error to the decoder, which stops at the same field.
fn check_field_count(mut message: &[u8]) -> Result<(), Status> {
    for _ in 0..=MAX_SCALAR_COUNT + message.len() / MIN_ENTRY_BYTES {
        let key = decode_key(&mut message);
        let skip_value =
            |(tag, wire_type)| skip_field(wire_type, tag, &mut message, DecodeContext::default());
        if key.and_then(skip_value).is_err() {
            return Ok(());
        }
    }
    Err(Status::invalid_argument(format!(
        "the request has entries of less than {MIN_ENTRY_BYTES} bytes, which cannot be valid"
    )))
}
