//! Sessions over real loopback connections, with and without TLS.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tonic::{Code, Status};
use walbroker_core::protocol::*;
use walbroker_core::*;
use walbroker_proto::log::*;
use walbroker_proto::{
    CertificateAuthority, Identity, Transport, TransportError, TransportSettings,
    format_error_chain, v1,
};

const SERVER: Identity = Identity::LogNode(NodeId(1));
const CLIENT_ROLE: SessionRole = SessionRole::Client { tenant: None };
const VALIDITY: Duration = Duration::from_hours(1);

struct TestServer {
    address: String,
    client_events: SessionEvents,
    node_events: SessionEvents,
    task: JoinHandle<Result<(), TransportError>>,
}

fn build_hello(role: SessionRole) -> Hello {
    Hello {
        cluster: ClusterId::from(7),
        target: NodeId(1),
        role,
        heartbeat_interval: Duration::from_secs(1),
        permits_idling: false,
    }
}

impl TestServer {
    async fn start(transport: Transport) -> Self {
        let LogService {
            routes,
            client_events,
            node_events,
            ..
        } = create_log_service(transport.clone());
        let listener = transport
            .bind_listener(([127, 0, 0, 1], 0).into())
            .await
            .unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let task = tokio::spawn(async move {
            transport
                .serve_routes(listener, routes, std::future::pending())
                .await
        });
        Self {
            address,
            client_events,
            node_events,
            task,
        }
    }

    async fn connect(
        &self,
        transport: &Transport,
        role: SessionRole,
    ) -> Result<(BatchSender<Request>, ResponseReceiver), Status> {
        open_session(
            transport
                .create_lazy_channel(&self.address, SERVER)
                .unwrap(),
            build_hello(role),
        )
        .await
    }

    async fn accept_session(&mut self, role: SessionRole) -> (Hello, ResponseSender) {
        let events = match role {
            SessionRole::Client { .. } => &mut self.client_events,
            _ => &mut self.node_events,
        };
        loop {
            if let SessionEvent::Opened {
                hello, responses, ..
            } = events.next_event().await.unwrap()
            {
                return (hello, responses);
            }
        }
    }

    async fn open_session(
        &mut self,
        role: SessionRole,
    ) -> (BatchSender<Request>, ResponseReceiver, ResponseSender) {
        let (requests, receiver) = self.connect(&Transport::default(), role).await.unwrap();
        (requests, receiver, self.accept_session(role).await.1)
    }
}

fn create_transport(directory: &Path, identity: Identity) -> Transport {
    let authority = CertificateAuthority::open(directory).unwrap();
    let tls_directory = Some(authority.issue_certificate(identity, VALIDITY).unwrap());
    Transport::new(&TransportSettings {
        tls_directory,
        ..TransportSettings::default()
    })
    .unwrap()
}

fn build_append(lsn: u64, data: &Bytes) -> Request {
    let append = Append {
        membership_version: MembershipVersion(1),
        term: Term(1),
        lsn: Lsn(lsn),
        commit_lsn: Lsn(0),
        data: data.clone(),
    };
    Request {
        timeline: TimelineId::from(1),
        body: RequestBody::Append(append),
    }
}

#[tokio::test]
async fn unread_writer_is_stopped_without_loss_or_blocking_consumers() {
    let mut server = TestServer::start(Transport::default()).await;
    let (writer, _receiver, _responses) = server.open_session(CLIENT_ROLE).await;
    let data = Bytes::from(vec![1; MAX_CHUNK_BYTES]);
    let expected: Vec<_> = (0..48).map(|lsn| build_append(lsn, &data)).collect();
    writer.send_batch(expected.clone()).unwrap();

    let (_consumer, mut receiver, responses) = server
        .open_session(SessionRole::Consumer {
            node: NodeId(9),
            tenant: None,
        })
        .await;
    for _ in 0..500 {
        responses
            .send_batch(vec![Response::Generations(Vec::new())])
            .unwrap();
        assert_eq!(receiver.next_batch().await.unwrap().len(), 1);
    }
    assert!(writer.get_queued_bytes() > 24 << 20);

    let mut received = Vec::new();
    while received.len() < expected.len() {
        let Some(SessionEvent::Requests { requests, .. }) = server.client_events.next_event().await
        else {
            panic!("the session closed")
        };
        received.extend(requests);
    }
    assert!(received == expected);
}

#[tokio::test]
async fn overflow_of_either_queue_closes_the_session() {
    let mut server = TestServer::start(Transport::default()).await;
    let data = Bytes::from(vec![1; MAX_CHUNK_BYTES]);
    let (_requests, _receiver, responses) = server.open_session(CLIENT_ROLE).await;
    let body = ReplyBody::Read(ReadReply {
        request_id: 0,
        commit_lsn: Lsn(0),
        data: data.clone(),
    });
    let reply = Response::Reply {
        timeline: TimelineId::from(1),
        body,
    };
    assert!((0..100).any(|_| responses.send_batch(vec![reply.clone()]).is_err()));
    assert!(matches!(
        server.client_events.next_event().await,
        Some(SessionEvent::Closed { .. })
    ));

    let (requests, mut receiver, _responses) = server.open_session(CLIENT_ROLE).await;
    assert_eq!(
        requests.send_batch(vec![build_append(0, &data); 200]),
        Ok(())
    );
    assert_eq!(
        requests.send_batch(vec![build_append(0, &data); 200]),
        Err(SessionClosed)
    );
    assert_eq!(
        receiver.next_batch().await.unwrap_err().code(),
        Code::ResourceExhausted
    );
}

#[tokio::test]
async fn refusal_reaches_the_client_with_its_code_and_cause() {
    let mut server = TestServer::start(Transport::default()).await;
    let (_requests, mut receiver, responses) = server.open_session(CLIENT_ROLE).await;
    let error = SessionError::WrongNode {
        expected: NodeId(1),
        actual: NodeId(2),
    };
    responses.refuse_session(error);
    let status = receiver.next_batch().await.unwrap_err();
    assert_eq!(
        (status.code(), status.message()),
        (Code::NotFound, error.to_string().as_str())
    );
}

#[tokio::test]
async fn malformed_or_oversized_batch_ends_its_session() {
    let server = TestServer::start(Transport::default()).await;
    let hello = build_hello(CLIENT_ROLE).into_wire();
    let oversized = build_append(0, &vec![0; MAX_MESSAGE_BYTES].into()).into_wire();
    for (hello, request, expected) in [
        (None, v1::LogRequest::default(), Code::InvalidArgument),
        (hello, v1::LogRequest::default(), Code::InvalidArgument),
        (hello, oversized, Code::OutOfRange),
    ] {
        let channel = Transport::default()
            .create_lazy_channel(&server.address, SERVER)
            .unwrap();
        let batches = futures::stream::iter([v1::LogRequestBatch {
            hello,
            requests: vec![request],
        }]);
        let call = async {
            v1::log_client::LogClient::new(channel)
                .session(batches)
                .await?
                .into_inner()
                .message()
                .await
        };
        assert_eq!(call.await.unwrap_err().code(), expected);
    }
}

#[tokio::test]
async fn stopping_the_server_closes_its_sessions() {
    let mut server = TestServer::start(Transport::default()).await;
    let (_requests, mut receiver, _responses) = server.open_session(CLIENT_ROLE).await;
    server.task.abort();
    assert!(receiver.next_batch().await.is_err());
}

#[tokio::test]
async fn certificate_permits_only_its_own_role() {
    let directory = tempfile::tempdir().unwrap();
    let mut server = TestServer::start(create_transport(directory.path(), SERVER)).await;
    let tenant = |id| SessionRole::Client {
        tenant: Some(TenantId(id)),
    };
    let consumer = |id| SessionRole::Consumer {
        node: NodeId(id),
        tenant: None,
    };
    let peer = |id| SessionRole::Peer {
        node: NodeId(id),
        generation: Generation(1),
    };
    for (identity, grants) in [
        (
            Identity::Admin,
            vec![
                (CLIENT_ROLE, CLIENT_ROLE),
                (tenant(2), tenant(2)),
                (tenant(3), tenant(3)),
            ],
        ),
        (
            Identity::Writer(TenantId(2)),
            vec![(CLIENT_ROLE, tenant(2)), (tenant(2), tenant(2))],
        ),
        (
            Identity::PageServer(NodeId(2)),
            vec![(consumer(2), consumer(2))],
        ),
        (Identity::LogNode(NodeId(2)), vec![(peer(2), peer(2))]),
        (Identity::Broker, vec![]),
    ] {
        let transport = create_transport(directory.path(), identity);
        for role in [
            CLIENT_ROLE,
            tenant(2),
            tenant(3),
            consumer(2),
            consumer(3),
            peer(2),
            peer(3),
        ] {
            let actual = match server.connect(&transport, role).await {
                Ok(_session) => Ok(server.accept_session(role).await.0.role),
                Err(status) => Err(status.code()),
            };
            let expected = grants
                .iter()
                .find(|grant| grant.0 == role)
                .map(|grant| grant.1);
            assert_eq!(
                actual,
                expected.ok_or(Code::PermissionDenied),
                "{identity} as {role:?}"
            );
        }
    }
}

#[tokio::test]
async fn client_refuses_a_server_with_another_identity_or_authority() {
    let (directory, other_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let client = create_transport(directory.path(), Identity::Admin);
    for (directory, identity, expected) in [
        (
            &directory,
            Identity::LogNode(NodeId(2)),
            "not valid for name",
        ),
        (
            &directory,
            Identity::PageServer(NodeId(1)),
            "not valid for name",
        ),
        (&other_directory, SERVER, "invalid peer certificate"),
    ] {
        let server = TestServer::start(create_transport(directory.path(), identity)).await;
        let error = format_error_chain(
            &client
                .connect_channel(&server.address, SERVER)
                .await
                .unwrap_err(),
        );
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn server_refuses_plaintext_and_another_authority() {
    let (directory, other_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mut server = TestServer::start(create_transport(directory.path(), SERVER)).await;
    // The client trusts the server's authority, so only the server can refuse.
    create_transport(other_directory.path(), Identity::Admin);
    let tls_directory = other_directory.path().join("admin");
    std::fs::copy(
        directory.path().join("authority/cert.pem"),
        tls_directory.join("ca.pem"),
    )
    .unwrap();
    let foreign = Transport::new(&TransportSettings {
        tls_directory: Some(tls_directory),
        ..TransportSettings::default()
    })
    .unwrap();
    for transport in [foreign, Transport::default()] {
        assert!(server.connect(&transport, CLIENT_ROLE).await.is_err());
    }
    assert!(server.client_events.try_next_event().is_none());
}

#[tokio::test]
async fn plaintext_listener_is_limited_to_loopback() {
    let result = Transport::default()
        .bind_listener(([0, 0, 0, 0], 0).into())
        .await;
    assert!(matches!(result, Err(TransportError::InsecureListener(_))));
}

#[test]
fn keys_are_private_and_survive_renewal() {
    let directory = tempfile::tempdir().unwrap();
    let read_keys = || {
        assert_eq!(
            create_transport(directory.path(), SERVER).get_own_identity(),
            SERVER
        );
        ["authority/key.pem", "log-node-1/key.pem"].map(|name| {
            let path = directory.path().join(name);
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
            std::fs::read(path).unwrap()
        })
    };
    assert!(read_keys() == read_keys());
}

#[tokio::test]
async fn requests_cancelled_before_their_dispatch_leave_the_connection_open() {
    // The proxy delivers the requests together with their cancellations, as after a pause.
    let mut server = TestServer::start(Transport::default()).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let channel = Transport::default()
        .create_lazy_channel(&listener.local_addr().unwrap().to_string(), SERVER)
        .unwrap();
    let (paused, mut is_paused) = watch::channel(false);
    let mut upstream = TcpStream::connect(&server.address).await.unwrap();
    tokio::spawn(async move {
        let (mut socket, _) = listener.accept().await.unwrap();
        loop {
            tokio::select! {
                _ = copy_bidirectional(&mut socket, &mut upstream) => return,
                _ = is_paused.wait_for(|is_paused| *is_paused) => {}
            }
            is_paused.wait_for(|is_paused| !is_paused).await.unwrap();
        }
    });
    let open_client_session = || open_session(channel.clone(), build_hello(CLIENT_ROLE));
    let (requests, _receiver) = open_client_session().await.unwrap();
    let _responses = server.accept_session(CLIENT_ROLE).await;

    paused.send_replace(true);
    let delay = Duration::from_millis(200);
    let calls = (0..1000).map(|_| tokio::time::timeout(delay, open_client_session()));
    assert!(join_all(calls).await.iter().all(Result::is_err));
    tokio::time::sleep(delay).await;
    paused.send_replace(false);

    // The proxy accepts no second connection.
    open_client_session().await.unwrap();
    requests.send_batch(Vec::new()).unwrap();
}
