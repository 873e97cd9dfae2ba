//! The heap that a listener spends on its clients' gRPC calls.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use prost::Message;
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::body::Body;
use tonic::codegen::http;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};
use tonic_health::pb::HealthCheckRequest;
use tower::ServiceExt;
use walbroker_core::protocol::*;
use walbroker_core::*;
use walbroker_proto::log::*;
use walbroker_proto::{Transport, v1};

const HEALTH_CHECK: &str = "/grpc.health.v1.Health/Check";
const LOG_SESSION: &str = "/walbroker.v1.Log/Session";
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: `System` makes every allocation.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(HEAP_BYTES.fetch_add(layout.size(), Relaxed), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_BYTES.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// A plaintext listener. The tests' clients share its heap.
struct Fixture {
    endpoint: Endpoint,
    events: SessionEvents,
    sessions: Vec<ResponseSender>,
    calls: JoinSet<CallResult>,
    initial_bytes: usize,
}

/// An open response, or the status of a call that has ended without a message.
type CallResult = Result<Body, Status>;

/// Runs one test at a time, including the release of its runtime.
fn run_test(test: impl AsyncFnOnce(&mut Fixture)) {
    static HEAP_LOCK: Mutex<()> = Mutex::const_new(());
    let _guard: MutexGuard<_> = HEAP_LOCK.blocking_lock();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().build().unwrap().block_on(async {
        let transport = Transport::default();
        let service = create_log_service(transport.clone());
        let binding = transport.bind_listener(([127, 0, 0, 1], 0).into());
        let listener = binding.await.unwrap();
        let uri = format!("http://{}", listener.local_addr().unwrap());
        PEAK_BYTES.store(0, Relaxed);
        let mut fixture = Fixture {
            endpoint: Endpoint::from_shared(uri).unwrap(),
            events: service.client_events,
            sessions: Vec::new(),
            calls: JoinSet::new(),
            initial_bytes: HEAP_BYTES.load(Relaxed),
        };
        tokio::select! {
            result = transport.serve_routes(listener, service.routes, std::future::pending()) => {
                panic!("the server has stopped: {result:?}")
            }
            result = timeout(TEST_TIMEOUT, test(&mut fixture)) => result.unwrap(),
        }
    });
}

impl Fixture {
    async fn connect_channels(&self, count: usize) -> Vec<Channel> {
        let mut channels = Vec::new();
        for _ in 0..count {
            let channel = self.endpoint.connect().await.unwrap();
            check_health(channel.clone()).await.unwrap();
            channels.push(channel);
        }
        channels
    }

    /// Starts calls that send `chunks` and never end their requests.
    fn start_calls(
        &mut self,
        channels: &[Channel],
        count: usize,
        path: &'static str,
        chunks: &[Bytes],
    ) {
        for channel in channels.iter().cycle().take(count) {
            let chunks = stream::iter(chunks.to_vec()).chain(stream::pending());
            self.calls.spawn(send_call(channel.clone(), path, chunks));
        }
    }

    async fn wait_for_refusal(&mut self, expected_cause: &str) {
        let mut responses = Vec::new();
        loop {
            let result = self.calls.join_next().await;
            match result.expect("no call was refused").unwrap() {
                Err(status) if status.message().contains(expected_cause) => {
                    return assert_eq!(status.code(), Code::ResourceExhausted);
                }
                result => responses.push(result),
            }
        }
    }

    async fn receive_batches(&mut self, mut batch_count: usize) {
        while batch_count > 0 {
            match self.events.next_event().await.unwrap() {
                SessionEvent::Opened { responses, .. } => self.sessions.push(responses),
                SessionEvent::Requests { .. } => batch_count -= 1,
                SessionEvent::Closed { session } => panic!("session {session} has ended"),
            }
        }
    }

    fn assert_growth_below(&self, counter: &AtomicUsize, limit_mib: usize) {
        let growth_mib = counter.load(Relaxed).saturating_sub(self.initial_bytes) >> 20;
        println!("the heap has grown by {growth_mib} MiB");
        assert!(growth_mib < limit_mib);
    }
}

async fn send_call(
    channel: Channel,
    path: &str,
    chunks: impl Stream<Item = Bytes> + Send + 'static,
) -> CallResult {
    let frames = chunks.map(|chunk| Ok::<_, Status>(Frame::data(chunk)));
    let request = http::Request::post(path).header("content-type", "application/grpc");
    let request = request.body(Body::new(StreamBody::new(frames))).unwrap();
    let response = channel.oneshot(request).await;
    let response = response.map_err(|error| Status::from_error(error.into()))?;
    Status::from_header_map(response.headers()).map_or(Ok(response.into_body()), Err)
}

async fn check_health(channel: Channel) -> CallResult {
    let chunks = stream::iter([encode_message(HealthCheckRequest::default())]);
    send_call(channel, HEALTH_CHECK, chunks).await
}

fn encode_message(message: impl Message) -> Bytes {
    let length = (message.encoded_len() as u32).to_be_bytes();
    Bytes::from([&[0][..], &length, &message.encode_to_vec()].concat())
}

/// Returns the messages of a session with one append of `byte_count` bytes.
fn encode_session(byte_count: usize) -> [Bytes; 2] {
    let hello = Hello {
        role: SessionRole::Client { tenant: None },
        permits_idling: true,
        heartbeat_interval: Duration::from_secs(1),
        target: NodeId(1),
        cluster: ClusterId::from(1),
    };
    let append = Request {
        timeline: TimelineId::from(1),
        body: RequestBody::Append(Append {
            membership_version: MembershipVersion(1),
            term: Term(1),
            lsn: Lsn(0),
            commit_lsn: Lsn(0),
            data: vec![0; byte_count].into(),
        }),
    };
    let first_batch = v1::LogRequestBatch {
        hello: hello.into_wire(),
        requests: Vec::new(),
    };
    [first_batch, Request::encode_batch([append].into_iter())].map(encode_message)
}

#[test]
fn incomplete_requests_are_bounded_and_end_while_small_calls_succeed() {
    let [hello, append] = encode_session(1 << 20);
    let chunks = [hello, append.slice(..append.len() - 1)];
    for (path, chunks) in [(HEALTH_CHECK, &chunks[1..]), (LOG_SESSION, &chunks[..])] {
        for connection_count in [1, 40] {
            run_test(async |fixture| {
                let channels = fixture.connect_channels(connection_count).await;
                fixture.start_calls(&channels, 300, path, chunks);
                if path == HEALTH_CHECK {
                    fixture.wait_for_refusal("has not continued").await;
                } else {
                    while let Some(SessionEvent::Opened { responses, .. }) =
                        fixture.events.next_event().await
                    {
                        fixture.sessions.push(responses);
                    }
                }
                fixture.assert_growth_below(&PEAK_BYTES, 128);
                fixture.connect_channels(1).await;
            });
        }
    }
}

#[test]
fn slow_request_outlasts_stalled_ones() {
    run_test(async |fixture| {
        let channels = fixture.connect_channels(2).await;
        let service = "0".repeat(1 << 20);
        let message = encode_message(HealthCheckRequest { service });
        let chunks = Vec::from_iter(message.chunks(16 << 10).map(Bytes::copy_from_slice));
        let chunks = stream::iter(chunks).then(async |chunk| {
            sleep(Duration::from_millis(100)).await;
            chunk
        });
        let stalling = async {
            sleep(Duration::from_millis(500)).await;
            fixture.start_calls(&channels[1..], 200, HEALTH_CHECK, &[message.slice(..100)]);
            fixture.wait_for_refusal("has not continued").await;
        };
        let (result, ()) = tokio::join!(
            send_call(channels[0].clone(), HEALTH_CHECK, chunks),
            stalling
        );
        assert_eq!(result.unwrap_err().code(), Code::NotFound);
    });
}

#[test]
fn concurrent_large_appends_all_arrive_and_idle_sessions_keep_no_buffer() {
    for (connection_count, session_count) in [(150, 150), (1, 40)] {
        run_test(async |fixture| {
            let channels = fixture.connect_channels(connection_count).await;
            let [hello, append] = encode_session(1 << 20);
            // A connection keeps a buffer for its largest frame.
            let parts = append.chunks(16 << 10).map(|part| append.slice_ref(part));
            let chunks = Vec::from_iter([hello].into_iter().chain(parts));
            fixture.start_calls(&channels, session_count, LOG_SESSION, &chunks);
            fixture.receive_batches(session_count).await;
            fixture.assert_growth_below(&HEAP_BYTES, session_count / 2);
        });
    }
}

#[test]
fn input_that_no_handler_reads_stays_in_the_sockets() {
    run_test(async |fixture| {
        let channels = fixture.connect_channels(60).await;
        let [hello, append] = encode_session(128 << 10);
        let chunks = [vec![hello], vec![append; 32]].concat();
        fixture.start_calls(&channels, 60, LOG_SESSION, &chunks);
        // Longer than the stall timeout, which must not end a client that the server has stopped.
        sleep(Duration::from_secs(4)).await;
        fixture.assert_growth_below(&PEAK_BYTES, 128);
        fixture.receive_batches(60 * 32).await;
    });
}

#[test]
fn unread_responses_stop_new_calls_and_then_end_their_connections() {
    run_test(async |fixture| {
        let reading_channel = fixture.endpoint.connect_lazy();
        fixture.endpoint = fixture.endpoint.clone().initial_stream_window_size(1);
        let channels = fixture.connect_channels(1).await;
        fixture.start_calls(&channels, 60, LOG_SESSION, &encode_session(1));
        fixture.receive_batches(60).await;
        let response = Response::Reply {
            timeline: TimelineId::from(1),
            body: ReplyBody::Data(StreamData {
                data: vec![0; 1 << 20].into(),
                epoch: Default::default(),
                term: Term(1),
                lsn: Lsn(0),
                commit_lsn: Lsn(1 << 20),
            }),
        };
        for session in &fixture.sessions {
            session.send_batch(vec![response.clone()]).unwrap();
        }
        let status = check_health(reading_channel.clone()).await.unwrap_err();
        assert!(status.message().contains("unread responses"), "{status}");
        let event = fixture.events.next_event().await;
        assert!(matches!(event, Some(SessionEvent::Closed { .. })));
        while check_health(reading_channel.clone()).await.is_err() {}
    });
}

#[test]
fn calls_that_no_service_counts_are_limited() {
    let request = [encode_message(HealthCheckRequest::default())];
    for (path, chunks) in [
        (HEALTH_CHECK, &[][..]),
        ("/grpc.health.v1.Health/Watch", &request),
        (
            "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
            &[],
        ),
    ] {
        run_test(async |fixture| {
            let channels = fixture.connect_channels(2).await;
            fixture.start_calls(&channels, 8000, path, chunks);
            fixture.wait_for_refusal("share of the node's memory").await;
        });
    }
}

#[test]
fn request_behind_a_full_connection_window_is_not_stalled() {
    run_test(async |fixture| {
        let channels = fixture.connect_channels(100).await;
        let [hello, append] = encode_session(1 << 20);
        let (sender, chunks) = futures::channel::mpsc::unbounded();
        for chunk in [hello.clone(), append.clone(), append.slice(..100)] {
            sender.unbounded_send(chunk).unwrap();
        }
        let _response = send_call(channels[0].clone(), LOG_SESSION, chunks).await;
        fixture.receive_batches(1).await;
        // The node's event queue stops these sessions, whose input then fills the window.
        let chunks = [vec![hello], vec![append.clone(); 10]].concat();
        fixture.start_calls(&channels[..1], 3, LOG_SESSION, &chunks);
        sleep(Duration::from_secs(3)).await;
        sender.unbounded_send(append.slice(100..)).unwrap();
        fixture.start_calls(&channels[1..], 99, HEALTH_CHECK, &[append.slice(..100)]);
        sleep(Duration::from_secs(4)).await;
        fixture.receive_batches(1 + 3 * 10).await;
    });
}
