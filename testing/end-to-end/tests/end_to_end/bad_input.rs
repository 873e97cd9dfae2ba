//! Bad input gets an error that names the cause, and loses nothing.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tonic::Code;
use tonic::transport::Channel;
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::{Client, ClientError};
use walbroker_core::protocol::{
    Append, Candidacy, Elected, Hello, MAX_CHUNK_BYTES, Refusal, ReplyBody, Request, RequestBody,
    Response, SessionRole, Subscribe,
};
use walbroker_core::{Lsn, MembershipVersion, NodeId, StreamEpoch, Term, TimelineId};
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_local_cluster::NodeName;
use walbroker_proto::log::open_session;
use walbroker_proto::v1::log_client::LogClient;
use walbroker_proto::{Identity, v1};
use walbroker_remote_store::{RemoteStore, StoreSettings, initialize_cluster};

use crate::support::{TIMEOUT, TestCluster, build_command, expect_failure, wait_until};

const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };
const NODE: NodeId = NodeId(1);
const CONSUMER: NodeId = NodeId(5000);
const RECORD: &str = "committed";
const CLIENT_ROLE: SessionRole = SessionRole::Client { tenant: None };

/// A cluster in which [`NODE`] has committed [`RECORD`] to [`TIMELINE`].
struct Fixture {
    cluster: TestCluster,
    client: Client,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start(|_| {}).await;
        let client = cluster.connect_client().await;
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::External(CONSUMER)),
            ..TimelineRequest::new(TIMELINE)
        };
        client
            .get_catalog_client()
            .create_timelines(&[request])
            .await
            .unwrap();
        let writer = client.open_writer(TIMELINE).await.unwrap();
        writer.append(RECORD).await.unwrap();
        let fixture = Self { cluster, client };
        fixture.verify_log().await;
        fixture
    }

    async fn verify_log(&self) {
        let reader = self.client.get_reader();
        wait_until("the replica serves exactly the record", async || {
            let reply = reader.read_replica(NODE, TIMELINE, Lsn(0), 1024).await;
            reply.is_ok_and(|reply| reply.data == RECORD)
        })
        .await;
        let state = reader.get_replica_state(NODE, TIMELINE).await.unwrap();
        assert_eq!(state.progress.flush_lsn, Lsn(RECORD.len() as u64));
    }

    async fn connect_channel(&self) -> Channel {
        let address = self
            .cluster
            .get_node(NodeName::LogNode(NODE))
            .address
            .to_string();
        self.client
            .get_transport()
            .connect_channel(&address, Identity::LogNode(NODE))
            .await
            .unwrap()
    }

    /// Sends `bodies` on a new session, and returns the first refusal.
    async fn receive_refusal(&self, role: SessionRole, bodies: Vec<RequestBody>) -> Refusal {
        let cluster = self
            .client
            .get_catalog_client()
            .get_catalog()
            .get_cluster_id();
        let hello = Hello {
            cluster,
            target: NODE,
            role,
            heartbeat_interval: Duration::from_secs(1),
            permits_idling: false,
        };
        let (sender, mut receiver) = open_session(self.connect_channel().await, hello)
            .await
            .unwrap();
        let requests = bodies.into_iter().map(|body| Request {
            timeline: TIMELINE,
            body,
        });
        sender.send_batch(requests.collect()).unwrap();
        let search = async {
            loop {
                for response in receiver.next_batch().await.unwrap() {
                    if let Response::Reply {
                        body: ReplyBody::Refused(refused),
                        ..
                    } = response
                    {
                        return refused.refusal;
                    }
                }
            }
        };
        tokio::time::timeout(TIMEOUT, search)
            .await
            .expect("no request was refused")
    }

    /// Sends `request` after a valid hello, and returns the status that ends the session.
    async fn receive_status(&self, request: v1::LogRequest) -> tonic::Status {
        let hello = v1::LogHello {
            accepts_packed_frames: false,
            cluster: Some(
                self.client
                    .get_catalog_client()
                    .get_catalog()
                    .get_cluster_id()
                    .into(),
            ),
            target: NODE.0,
            heartbeat_interval_micros: 1_000_000,
            permits_idling: false,
            role: Some(v1::log_hello::Role::Client(Default::default())),
        };
        let batches = [
            v1::LogRequestBatch {
                hello: Some(hello),
                requests: Vec::new(),
            },
            v1::LogRequestBatch {
                hello: None,
                requests: vec![request],
            },
        ];
        let mut client = LogClient::new(self.connect_channel().await);
        let exchange = async {
            let mut responses = client
                .session(stream::iter(batches).chain(stream::pending()))
                .await?
                .into_inner();
            while responses.message().await?.is_some() {}
            Ok(())
        };
        tokio::time::timeout(TIMEOUT, exchange)
            .await
            .unwrap()
            .unwrap_err()
    }
}

#[tokio::test]
async fn invalid_requests_are_refused_and_change_nothing() {
    let fixture = Fixture::start().await;
    let state = fixture
        .client
        .get_reader()
        .get_replica_state(NODE, TIMELINE)
        .await
        .unwrap();
    let (term, end_lsn) = (state.promise.term.next(), state.progress.flush_lsn);
    let membership_version = MembershipVersion(1);
    // The replica collects the promises for this term from its peers.
    let elected = RequestBody::Elected(Box::new(Elected {
        membership_version,
        writer: walbroker_core::WriterId(1),
        candidacy: Candidacy::Open,
        history: state.history.start_term(term, end_lsn),
    }));
    let send_append = async |term, lsn, byte_count| {
        let append = Append {
            membership_version,
            term,
            lsn,
            commit_lsn: Lsn(0),
            data: vec![1; byte_count].into(),
        };
        fixture
            .receive_refusal(
                CLIENT_ROLE,
                vec![elected.clone(), RequestBody::Append(append)],
            )
            .await
    };

    let refusal = send_append(Term(0), end_lsn, 1).await;
    assert!(
        matches!(refusal, Refusal::StaleTerm { promised_term, .. } if promised_term == term),
        "{refusal}"
    );
    let lsn = end_lsn + 1;
    assert_eq!(
        send_append(term, lsn, 1).await,
        Refusal::LsnGap { lsn, end_lsn }
    );
    let byte_count = MAX_CHUNK_BYTES as u64 + 1;
    assert_eq!(
        send_append(term, end_lsn, byte_count as usize).await,
        Refusal::TooLarge { byte_count }
    );

    let [old_epoch, new_epoch] = [1, 2].map(|claim| StreamEpoch { claim, counter: 1 });
    let subscriptions = [new_epoch, old_epoch].map(|epoch| {
        RequestBody::Subscribe(Subscribe {
            epoch,
            lsn: Lsn(0),
            term,
            ..Subscribe::default()
        })
    });
    let refusal = fixture
        .receive_refusal(
            SessionRole::Consumer {
                node: CONSUMER,
                tenant: None,
            },
            subscriptions.into(),
        )
        .await;
    assert_eq!(refusal, Refusal::StaleEpoch(new_epoch));

    let error = fixture
        .client
        .get_reader()
        .get_replica_state(NODE, 2.into())
        .await
        .unwrap_err();
    assert_eq!(error, Refusal::UnknownTimeline.into());
    fixture.verify_log().await;
}

#[tokio::test]
async fn malformed_and_oversized_messages_end_only_their_session() {
    let fixture = Fixture::start().await;
    let status = fixture.receive_status(v1::LogRequest::default()).await;
    assert_eq!(status.code(), Code::InvalidArgument, "{status}");

    let append = v1::log_request::Append {
        data: Bytes::from(vec![0; 3 << 20]),
        ..Default::default()
    };
    let request = v1::LogRequest {
        timeline: Some(TIMELINE.into()),
        body: Some(v1::log_request::Body::Append(append)),
    };
    let status = fixture.receive_status(request).await;
    assert_eq!(status.code(), Code::OutOfRange, "{status}");
    fixture.verify_log().await;
}

#[tokio::test]
async fn superseded_writer_is_fenced() {
    let fixture = Fixture::start().await;
    let old_writer = fixture.client.open_writer(TIMELINE).await.unwrap();
    let rival = fixture.cluster.connect_client().await;
    let new_writer = rival.open_writer(TIMELINE).await.unwrap();
    let error = old_writer.append("stale").await.unwrap_err();
    assert!(matches!(error, ClientError::Fenced { .. }), "{error}");
    let end_lsn = new_writer.append(" again").await.unwrap();
    assert_eq!(
        rival
            .get_reader()
            .read_range(TIMELINE, Lsn(0)..end_lsn)
            .await
            .unwrap(),
        "committed again"
    );
}

#[tokio::test]
async fn foreign_data_directory_is_refused_and_left_intact() {
    let mut fixture = Fixture::start().await;
    let (name, other_name) = (NodeName::LogNode(NODE), NodeName::LogNode(NodeId(9)));
    let cluster = &mut fixture.cluster;
    let data_directory = cluster.get_node(name).data_directory.clone();
    cluster
        .add_node(other_name, "rack-1")
        .unwrap()
        .data_directory = data_directory;
    cluster.stop_node(name).await.unwrap();
    expect_failure(
        cluster.get_node(other_name).build_command(),
        "belongs to node 1",
    )
    .await;

    let other_store = StoreSettings::from_directory(cluster.get_directory().join("other-store"));
    initialize_cluster(&RemoteStore::open(&other_store).unwrap())
        .await
        .unwrap();
    let own_store = std::mem::replace(&mut cluster.get_node_mut(name).store, other_store);
    let catalog = fixture.client.get_catalog_client().get_catalog();
    expect_failure(
        cluster.get_node(name).build_command(),
        &format!("cluster {}", catalog.get_cluster_id()),
    )
    .await;

    cluster.get_node_mut(name).store = own_store;
    cluster.start_node(name).await.unwrap();
    fixture.verify_log().await;
    // No node has registered, and the disk needed no new generation.
    let final_catalog = fixture
        .client
        .get_catalog_client()
        .refresh_catalog()
        .await
        .unwrap();
    assert!(final_catalog.iter_nodes().eq(catalog.iter_nodes()));
}

#[tokio::test]
async fn store_without_conditional_writes_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let service = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    service.add_fault(FaultRule::new(StoreFault::IgnoredCondition));
    let store = service.get_store_settings("admin");
    let arguments = [
        "cluster",
        "init",
        "--store",
        &store.store.unwrap(),
        "--store-endpoint",
        &store.store_endpoint.unwrap(),
    ];
    let mut command = build_command(directory.path(), &arguments);
    command.envs(service.get_environment("admin"));
    expect_failure(command, "ignores conditional writes").await;
    assert!(service.list_objects("catalog/").is_empty());
}

#[tokio::test]
async fn ambiguous_setting_is_refused_from_every_source() {
    let directory = tempfile::tempdir().unwrap();
    for (key, value) in [
        ("replacement_timeout", "15M"),
        ("store_timeout", "1M"),
        ("timeline_retention", "64"),
        ("replacement_rate", "100Mb"),
        ("tenant_rate_limit", "7=1MiB,default=50"),
        ("store", "~/store"),
        ("tls_directory", "$HOME/tls"),
    ] {
        let content = format!("{key} = {value:?}");
        std::fs::write(directory.path().join("node.toml"), content).unwrap();
        let arguments = "log-node --id=1 --rack=a --listen=127.0.0.1:0 --broker=127.0.0.1:1 --data-directory=data --runtime-directory=run";
        let arguments = Vec::from_iter(arguments.split(' '));
        let mut commands = [(); 3].map(|()| build_command(directory.path(), &arguments));
        commands[0].arg(format!("--{}={value}", key.replace('_', "-")));
        commands[1].env(format!("WALBROKER_{}", key.to_uppercase()), value);
        commands[2].arg("--config=node.toml");
        for command in commands {
            expect_failure(command, &format!("{key} is {value:?}, but")).await;
        }
    }
}

#[tokio::test]
async fn persistent_recover_store_and_invalid_values_are_refused() {
    const FLAG_MESSAGE: &str = "pass --recover-store on the command line";
    let directory = tempfile::tempdir().unwrap();
    for (key, value, expected_message) in [
        ("recover_store", "true", FLAG_MESSAGE),
        ("replacement_timeout", "0", "expected above 0"),
        ("replacement_timeout", "'0s'", "expected above 0"),
        ("trusted_tenants", "'7,all'", "expected tenant ids"),
    ] {
        let content = format!("{key} = {value}");
        std::fs::write(directory.path().join("node.toml"), content).unwrap();
        let arguments = "log-node --id=1 --rack=a --listen=127.0.0.1:0 --broker=127.0.0.1:1 --store=store --data-directory=data --runtime-directory=run";
        let arguments = Vec::from_iter(arguments.split(' '));
        let mut commands = [(); 2].map(|()| build_command(directory.path(), &arguments));
        commands[0].arg("--config=node.toml");
        let variable = format!("WALBROKER_{}", key.to_uppercase());
        commands[1].env(variable, value.trim_matches('\''));
        for command in commands {
            expect_failure(command, expected_message).await;
        }
        assert!(!directory.path().join("data").exists());
    }
}
