//! The `AppendSession` call.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use prost::encoding::{self, DecodeContext};
use prost::{DecodeError, Message};
use tokio::time::{Interval, MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use walbroker_proto::SessionRequests;
use walbroker_proto::gateway::{Failure, HEARTBEAT_INTERVAL, Reason};
use walbroker_proto::v1::{AppendBatch, AppendRequest, AppendResults};

use crate::access::Caller;
use crate::calls::{Call, CallGuard, REQUEST_BYTES, Waiter, compute_cost};
use crate::service::ResponseStream;
use crate::writer_task::Submission;
use crate::writes::{MAX_QUEUED_COUNT, Writers, parse_append};

/// A batch is decoded and admitted in slices of this size. Decoded at once, 4 MiB of empty appends
/// would take 160 MiB and delay every other task of the thread.
const MAX_SLICE_COUNT: usize = MAX_QUEUED_COUNT / 4;
const MAX_SLICE_BYTES: u64 = 512 << 10;

/// Small appends share allocations of this size. One that cannot commit keeps its allocation alive,
/// so it holds at most twice what it is charged.
const ARENA_BYTES: usize = 2 * REQUEST_BYTES as usize;

/// The field number of `AppendBatch.appends`.
const APPENDS_TAG: u32 = 1;

pub(crate) fn start_session(
    writers: Arc<Writers>,
    caller: Caller,
    requests: SessionRequests<AppendBatch>,
    shutdown: CancellationToken,
) -> ResponseStream<AppendResults> {
    let memory = writers.create_reservation(caller.get_owner());
    let (call, activity) = (Call::start(caller, memory), Arc::new(Activity::default()));
    let reader = RequestReader {
        writers,
        call: call.0.clone(),
        activity: activity.clone(),
        requests,
    };
    let mut heartbeats = interval(HEARTBEAT_INTERVAL);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let sender = ResponseSender {
        call,
        activity,
        // A task of its own holds none of its tenant's locks while the client takes no response.
        reader: AbortOnDropHandle::new(tokio::spawn(reader.read_requests(shutdown))),
        end: None,
        heartbeats,
        is_timer_started: false,
    };
    let responses = stream::try_unfold(sender, async |mut sender| {
        Ok(sender
            .wait_for_response()
            .await?
            .map(|results| (results, sender)))
    });
    responses.boxed()
}

#[derive(Default)]
struct Activity {
    /// The reader has a batch whose last append it has not submitted, or an empty batch has announced one.
    has_batch: AtomicBool,
    /// The sender has a timer, so a new batch need not wake it.
    has_timer: AtomicBool,
}

struct RequestReader {
    writers: Arc<Writers>,
    call: Arc<Call>,
    activity: Arc<Activity>,
    requests: SessionRequests<AppendBatch>,
}

impl RequestReader {
    async fn read_requests(mut self, shutdown: CancellationToken) -> Result<(), Status> {
        while let Some(result) = shutdown
            .run_until_cancelled(self.requests.read_encoded_message())
            .await
        {
            let Some(mut batch) = result? else {
                return Ok(());
            };
            self.activity.has_batch.store(true, Ordering::SeqCst);
            if !self.activity.has_timer.swap(true, Ordering::SeqCst) {
                self.call.response_signal.notify_one();
            }
            let is_announcement = batch.is_empty();
            while !batch.is_empty() {
                self.submit_slice(&mut batch).await?;
            }
            self.activity
                .has_batch
                .store(is_announcement, Ordering::SeqCst);
        }
        Err(Failure::new(Reason::Unavailable, "the gateway is shutting down").into())
    }

    async fn submit_slice(&mut self, batch: &mut Bytes) -> Result<(), Failure> {
        let owner = self.call.caller.get_owner();
        self.call.wait_for_drain().await;
        self.writers.wait_for_memory(owner).await;
        let (mut submissions, mut failures, mut total_cost) = (Vec::new(), Vec::new(), 0);
        let (mut append, mut arena) = (AppendRequest::default(), BytesMut::new());
        for _ in 0..MAX_SLICE_COUNT {
            if batch.is_empty() || total_cost >= MAX_SLICE_BYTES {
                break;
            }
            let is_append = decode_field(batch, &mut append).map_err(|error| {
                Failure::new(
                    Reason::InvalidArgument,
                    format_args!("invalid AppendBatch: {error}"),
                )
            })?;
            if is_append {
                let (call, id, cost) = (
                    self.call.clone(),
                    append.id,
                    compute_cost(append.data.len()),
                );
                let waiter = Waiter { call, id, cost };
                total_cost += cost;
                match parse_append(&append, |data| copy_data(&mut arena, data, batch.len())) {
                    Ok((timeline, request)) => submissions.push(Submission {
                        timeline,
                        request,
                        waiter,
                    }),
                    Err(failure) => failures.push((waiter, failure)),
                }
            }
        }
        self.call.charge_requests(total_cost);
        for (waiter, failure) in failures {
            if let Some(call) = waiter.record_result(Err(failure)) {
                call.publish_results();
            }
        }
        self.writers.submit_requests(owner, submissions).await;
        if !batch.is_empty() {
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}

/// `remaining_bytes` is an upper bound on the data that may follow into `arena`.
fn copy_data(arena: &mut BytesMut, data: &[u8], remaining_bytes: usize) -> Bytes {
    if arena.capacity() < data.len() {
        let capacity = ARENA_BYTES.min(data.len() + remaining_bytes);
        *arena = BytesMut::with_capacity(capacity.max(data.len()));
    }
    arena.extend_from_slice(data);
    arena.split().freeze()
}

/// Consumes one field of an `AppendBatch`. Returns whether it was an append, which replaces `append`.
fn decode_field(batch: &mut Bytes, append: &mut AppendRequest) -> Result<bool, DecodeError> {
    let (tag, wire_type) = encoding::decode_key(batch)?;
    if tag == APPENDS_TAG {
        append.clear();
        encoding::message::merge(wire_type, append, batch, DecodeContext::default())?;
    } else {
        encoding::skip_field(wire_type, tag, batch, DecodeContext::default())?;
    }
    Ok(tag == APPENDS_TAG)
}

struct ResponseSender {
    call: CallGuard,
    activity: Arc<Activity>,
    reader: AbortOnDropHandle<Result<(), Status>>,
    /// The result of `reader`, which becomes the call's status after the last result.
    end: Option<Result<(), Status>>,
    heartbeats: Interval,
    is_timer_started: bool,
}

impl ResponseSender {
    async fn wait_for_response(&mut self) -> Result<Option<AppendResults>, Status> {
        let (call, activity) = (&self.call.0, &self.activity);
        loop {
            if let Some(results) = call.take_results() {
                return Ok(Some(results));
            }
            if let Some(end) = self.end.take_if(|_| !call.is_busy()) {
                return end.map(|()| None);
            }
            if !self.is_timer_started && activity.has_timer.load(Ordering::SeqCst) {
                self.heartbeats.reset();
                self.is_timer_started = true;
            }
            tokio::select! {
                () = call.response_signal.notified() => {}
                end = &mut self.reader, if self.end.is_none() => {
                    self.end = Some(end.expect("the reader does not panic"));
                }
                _ = self.heartbeats.tick(), if self.is_timer_started => {
                    // The reader sets the two flags in the opposite order, so no batch misses its timer.
                    activity.has_timer.store(false, Ordering::SeqCst);
                    if activity.has_batch.load(Ordering::SeqCst) || call.is_busy() {
                        activity.has_timer.store(true, Ordering::SeqCst);
                        return Ok(Some(call.take_results().unwrap_or_default()));
                    }
                    self.is_timer_started = false;
                }
            }
        }
    }
}
