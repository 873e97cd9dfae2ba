//! The refusals of a cluster with mutual TLS.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::progress::{Participant, ProgressClient, Reporter};
use walbroker_client::{Client, ClientError};
use walbroker_core::progress::{NodeRole, Progress};
use walbroker_core::protocol::{
    Candidacy, Hello, Refusal, ReplyBody, Request, RequestBody, Response, SessionRole, Subscribe,
    Vote,
};
use walbroker_core::{
    Generation, Lsn, MembershipVersion, NodeId, TenantId, Term, TimelineId, WriterId,
};
use walbroker_local_cluster::NodeName;
use walbroker_proto::log::open_session;
use walbroker_proto::v1::GetTimelineRequest;
use walbroker_proto::v1::broker_client::BrokerClient;
use walbroker_proto::{Identity, Transport};

use crate::support::{
    BINARY, TIMEOUT, TestCluster, build_command, expect_failure, expect_success, expect_warning,
    wait_until,
};

const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };
const OWNER: Identity = Identity::Writer(TenantId(7));
const CONSUMER: NodeId = NodeId(5000);
const SEGMENT_BYTES: u64 = 1 << 10;

/// Starts a cluster with [`TIMELINE`], which [`OWNER`] writes and [`CONSUMER`] consumes.
async fn start_cluster(uses_directory_store: bool) -> (TestCluster, Client) {
    let cluster = TestCluster::start(|settings| {
        settings.use_tls = true;
        settings.store.take_if(|_| uses_directory_store);
        settings.log_node_arguments = vec!["--trusted-tenants=7,8".to_owned()];
    })
    .await;
    let admin = cluster.connect_client().await;
    let request = TimelineRequest {
        tenant: TenantId(7),
        segment_size: SEGMENT_BYTES.try_into().unwrap(),
        consumer: Some(ConsumerSpec::External(CONSUMER)),
        ..TimelineRequest::new(TIMELINE)
    };
    admin
        .get_catalog_client()
        .create_timelines(&[request])
        .await
        .unwrap();
    (cluster, admin)
}

fn create_transport(cluster: &TestCluster, identity: Identity) -> Transport {
    Transport::new(&cluster.create_transport_settings(identity).unwrap()).unwrap()
}

/// Reports `lsn` as durable in the name of `node`, with the certificate of `identity`.
fn start_reporter(
    cluster: &TestCluster,
    admin: &Client,
    identity: Identity,
    (role, node): (NodeRole, NodeId),
    lsn: Lsn,
) -> ProgressClient {
    let participant = Participant {
        cluster: admin.get_catalog_client().get_catalog().get_cluster_id(),
        reporter: Some(Reporter {
            node,
            role,
            rack: "rack".into(),
            incarnation: Default::default(),
        }),
    };
    let client = ProgressClient::start(
        &create_transport(cluster, identity),
        &cluster.get_broker_addresses(),
        participant,
    )
    .unwrap();
    client.register_timeline(TIMELINE, Some(TenantId(7)));
    client.publish_progress(
        TIMELINE,
        Progress {
            flush_lsn: lsn,
            commit_lsn: lsn,
            page_durable_lsn: lsn,
            ..Progress::default()
        },
    );
    client
}

#[tokio::test]
async fn writer_reaches_only_the_timelines_of_its_tenant() {
    let (cluster, admin) = start_cluster(false).await;
    let connect = |identity| {
        Client::new(
            create_transport(&cluster, identity),
            admin.get_catalog_client().clone(),
            TIMEOUT,
        )
    };
    let writer = connect(OWNER).open_writer(TIMELINE).await.unwrap();
    let range = Lsn(0)..writer.append("record").await.unwrap();
    for identity in [
        Identity::Writer(TenantId(8)),
        Identity::Broker,
        Identity::LogNode(NodeId(1)),
    ] {
        let client = connect(identity);
        for result in [
            client.open_writer(TIMELINE).await.map(drop),
            client.get_reader().get_commit_lsn(TIMELINE).await.map(drop),
            client
                .get_reader()
                .read_range(TIMELINE, range.clone())
                .await
                .map(drop),
        ] {
            assert!(
                matches!(result, Err(ClientError::PermissionDenied { .. })),
                "{identity}: {result:?}"
            );
        }
    }
    // A refused election must not have fenced the owner.
    writer.append("more").await.unwrap();
    assert_eq!(
        connect(OWNER)
            .get_reader()
            .read_range(TIMELINE, range)
            .await
            .unwrap(),
        "record"
    );
}

#[tokio::test]
async fn log_node_refuses_the_requests_of_other_roles() {
    let (cluster, admin) = start_cluster(false).await;
    wait_until("the node has the timeline", async || {
        admin
            .get_reader()
            .get_replica_state(NodeId(1), TIMELINE)
            .await
            .is_ok()
    })
    .await;
    let address = cluster
        .get_node(NodeName::LogNode(NodeId(1)))
        .address
        .to_string();
    let cluster_id = admin.get_catalog_client().get_catalog().get_cluster_id();
    let get_refusal = async |(identity, role), body: &RequestBody| {
        let channel = create_transport(&cluster, identity)
            .create_lazy_channel(&address, Identity::LogNode(NodeId(1)));
        let hello = Hello {
            cluster: cluster_id,
            target: NodeId(1),
            role,
            heartbeat_interval: TIMEOUT,
            permits_idling: false,
        };
        let (requests, mut responses) = open_session(channel.unwrap(), hello).await.unwrap();
        requests
            .send_batch(vec![Request {
                timeline: TIMELINE,
                body: body.clone(),
            }])
            .unwrap();
        for _ in 0..TIMEOUT.as_secs() {
            for response in responses.next_batch().await.unwrap() {
                if let Response::Reply {
                    body: ReplyBody::Refused(refused),
                    ..
                } = response
                {
                    return refused.refusal;
                }
            }
        }
        panic!("the log node accepted {body:?} from {identity}");
    };

    let owner = (OWNER, SessionRole::Client { tenant: None });
    let consumer = |node| {
        (
            Identity::PageServer(node),
            SessionRole::Consumer { node, tenant: None },
        )
    };
    let peer = (
        Identity::LogNode(NodeId(2)),
        SessionRole::Peer {
            node: NodeId(2),
            generation: Generation(1),
        },
    );
    let vote = RequestBody::Vote(Vote {
        membership_version: MembershipVersion(1),
        term: Term(9),
        writer: WriterId(1),
        candidacy: Candidacy::Open,
    });
    let subscribe = RequestBody::Subscribe(Subscribe {
        epoch: Default::default(),
        lsn: Lsn(0),
        term: Term(0),
        ..Subscribe::default()
    });
    let uploaded = RequestBody::Uploaded(Lsn(SEGMENT_BYTES));
    let trimmed = RequestBody::Trimmed(Lsn(SEGMENT_BYTES));
    for (sender, body) in [
        (consumer(CONSUMER), &vote),
        (peer, &vote),
        (owner, &subscribe),
        (owner, &uploaded),
        (consumer(CONSUMER), &uploaded),
        (consumer(CONSUMER), &trimmed),
    ] {
        assert_eq!(get_refusal(sender, body).await, Refusal::PermissionDenied);
    }
    let other_writer = (Identity::Writer(TenantId(8)), owner.1);
    let other_consumer = (
        Identity::Consumer(CONSUMER, TenantId(8)),
        consumer(CONSUMER).1,
    );
    for (sender, body) in [(other_writer, &vote), (other_consumer, &subscribe)] {
        assert_eq!(get_refusal(sender, body).await, Refusal::UnknownTimeline);
    }
    let refusal = get_refusal(consumer(NodeId(5001)), &subscribe).await;
    assert!(
        refusal
            .to_string()
            .contains("does not assign the timeline to node 5001"),
        "{refusal}"
    );
}

#[tokio::test]
async fn consumer_reads_only_its_own_timelines() {
    let (cluster, admin) = start_cluster(false).await;
    let writer = admin.open_writer(TIMELINE).await.unwrap();
    let end_lsn = writer.append("record").await.unwrap();
    let connect_consumer = |node| {
        let identity = match node {
            NodeId(1001) => Identity::PageServer(node),
            _ => Identity::Consumer(node, TenantId(7)),
        };
        let transport = create_transport(&cluster, identity);
        Client::new(transport, admin.get_catalog_client().clone(), TIMEOUT)
    };
    let (consumer, replica) = (connect_consumer(CONSUMER), NodeId(1));
    let read_log = async |client: &Client| {
        let reader = client.get_reader();
        reader
            .read_replica(replica, TIMELINE, Lsn(0), end_lsn.0)
            .await
    };
    wait_until("the timeline's consumer reads the record", async || {
        read_log(&consumer)
            .await
            .is_ok_and(|reply| reply.data == "record")
    })
    .await;

    // Another external consumer, and a page server of the fleet.
    for node in [5001, 1001].map(NodeId) {
        let client = connect_consumer(node);
        let state = client.get_reader().get_replica_state(replica, TIMELINE);
        for error in [
            state.await.unwrap_err(),
            read_log(&client).await.unwrap_err(),
        ] {
            let expected = format!("does not assign the timeline to node {node}");
            assert!(error.to_string().contains(&expected), "{error}");
        }
    }
}

#[tokio::test]
async fn consumer_with_the_id_of_a_page_server_opens_no_session() {
    const EXPECTED: &str = "has the id of page server 1001";
    let (cluster, admin) = start_cluster(false).await;
    let (node, log_node) = (NodeId(1001), Identity::LogNode(NodeId(1)));
    let address = cluster.get_node(NodeName::LogNode(NodeId(1))).address;
    for identity in [
        Identity::GlobalConsumer(node),
        Identity::Consumer(node, TenantId(7)),
    ] {
        let reporter = (NodeRole::PageServer, node);
        let client = start_reporter(&cluster, &admin, identity, reporter, Lsn(0));
        wait_until("the broker refuses the consumer", async || {
            let error = client.get_broker_statuses().remove(0).last_error;
            error.is_some_and(|error| error.contains(EXPECTED))
        })
        .await;
        let transport = create_transport(&cluster, identity);
        let channel = transport.create_lazy_channel(&address.to_string(), log_node);
        let hello = Hello {
            cluster: admin.get_catalog_client().get_catalog().get_cluster_id(),
            target: NodeId(1),
            role: SessionRole::Consumer { node, tenant: None },
            heartbeat_interval: TIMEOUT,
            permits_idling: false,
        };
        let channel = channel.unwrap();
        wait_until("the log node refuses the consumer", async || {
            let result = open_session(channel.clone(), hello).await;
            result.is_err_and(|error| error.to_string().contains(EXPECTED))
        })
        .await;
    }
}

#[tokio::test]
async fn consumer_of_another_tenant_with_the_same_id_reads_nothing() {
    let (cluster, admin) = start_cluster(false).await;
    let writer = admin.open_writer(TIMELINE).await.unwrap();
    let end_lsn = writer.append("record").await.unwrap();
    let transport = create_transport(&cluster, Identity::Consumer(CONSUMER, TenantId(8)));
    let client = Client::new(transport, admin.get_catalog_client().clone(), TIMEOUT);
    let result = (client.get_reader().read_range(TIMELINE, Lsn(0)..end_lsn)).await;
    assert!(
        matches!(result, Err(ClientError::PermissionDenied { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn consumer_of_another_tenant_with_the_same_id_causes_no_trim() {
    let (cluster, admin) = start_cluster(false).await;
    let writer = admin.open_writer(TIMELINE).await.unwrap();
    let segment = vec![1; SEGMENT_BYTES as usize];
    let end_lsn = writer.append(segment.clone()).await.unwrap();
    let report_as = |identity, node, lsn| {
        start_reporter(
            &cluster,
            &admin,
            identity,
            (NodeRole::PageServer, node),
            lsn,
        )
    };
    let _consumer = report_as(Identity::Consumer(CONSUMER, TenantId(8)), CONSUMER, end_lsn);
    let broker = cluster.get_node(NodeName::Broker(1));
    let mut stub = BrokerClient::new(
        create_transport(&cluster, Identity::Consumer(CONSUMER, TenantId(8)))
            .create_lazy_channel(&broker.address.to_string(), Identity::Broker)
            .unwrap(),
    );
    wait_until("the broker has the consumer's report", async || {
        let request = GetTimelineRequest {
            timeline: TIMELINE.to_string(),
            ..Default::default()
        };
        (stub.get_timeline(request).await).is_ok_and(|response| {
            (response.get_ref().reports.iter()).any(|report| report.node == CONSUMER.0)
        })
    })
    .await;

    // The log nodes would get that report as a routed row, and this subscriber in its snapshot.
    let observer = report_as(Identity::PageServer(NodeId(5001)), NodeId(5001), Lsn(0));
    let end_lsn = writer.append(segment).await.unwrap();
    let mut uploaded_nodes = BTreeSet::new();
    while uploaded_nodes.len() < 3 {
        let updates = tokio::time::timeout(TIMEOUT, observer.next_updates()).await;
        for report in updates.unwrap().reports {
            assert_eq!(report.progress.page_durable_lsn, Lsn(0), "{report:?}");
            uploaded_nodes.extend((report.progress.uploaded_lsn == end_lsn).then_some(report.node));
        }
    }
}

#[tokio::test]
async fn node_reports_only_as_itself() {
    let (cluster, admin) = start_cluster(false).await;
    for identity in [
        Identity::PageServer(NodeId(5001)),
        Identity::Consumer(NodeId(5001), TenantId(7)),
        Identity::LogNode(CONSUMER),
        Identity::Admin,
        OWNER,
    ] {
        let reporter = start_reporter(
            &cluster,
            &admin,
            identity,
            (NodeRole::PageServer, CONSUMER),
            Lsn(1),
        );
        wait_until("the broker refuses the reporter", async || {
            let status = reporter.get_broker_statuses().remove(0);
            assert_eq!(status.session_count, 0);
            status.last_error.is_some_and(|error| {
                error.contains("does not permit reporting as page-server-5000")
            })
        })
        .await;
    }
}

#[tokio::test]
async fn only_the_consumer_of_a_timeline_advances_its_durability() {
    let (cluster, admin) = start_cluster(false).await;
    let writer = admin.open_writer(TIMELINE).await.unwrap();
    let end_lsn = writer
        .append(vec![1; 4 * SEGMENT_BYTES as usize])
        .await
        .unwrap();
    let consumer = start_reporter(
        &cluster,
        &admin,
        Identity::Consumer(CONSUMER, TenantId(7)),
        (NodeRole::PageServer, CONSUMER),
        Lsn(0),
    );

    let mut other_reporters = Vec::new();
    for (identity, role, node) in [
        (
            Identity::PageServer(NodeId(5001)),
            NodeRole::PageServer,
            NodeId(5001),
        ),
        (Identity::LogNode(NodeId(9)), NodeRole::LogNode, NodeId(9)),
    ] {
        other_reporters.push(start_reporter(
            &cluster,
            &admin,
            identity,
            (role, node),
            end_lsn,
        ));
        wait_until(
            "the broker has routed the other node's report",
            async || {
                consumer
                    .next_updates()
                    .await
                    .reports
                    .iter()
                    .any(|report| report.node == node)
            },
        )
        .await;
    }

    let durable_lsn = Lsn(SEGMENT_BYTES);
    consumer.publish_progress(
        TIMELINE,
        Progress {
            page_durable_lsn: durable_lsn,
            ..Progress::default()
        },
    );
    for node in [1, 2, 3].map(NodeId) {
        wait_until(
            "the replica has trimmed to the consumer's position",
            async || {
                let progress = admin
                    .get_reader()
                    .get_replica_state(node, TIMELINE)
                    .await
                    .unwrap_or_default()
                    .progress;
                assert!(progress.page_durable_lsn <= durable_lsn, "{progress:?}");
                progress.uploaded_lsn == end_lsn && progress.start_lsn == durable_lsn
            },
        )
        .await;
    }
}

#[tokio::test]
async fn status_names_a_rate_limit_to_the_tenant_and_the_administrator() {
    let cluster = TestCluster::start(|settings| {
        settings.use_tls = true;
        settings
            .log_node_arguments
            .push("--tenant-rate-limit=7=4KiB".into());
    })
    .await;
    let output = cluster
        .run_command(&["timeline", "create", "--tenant=7"])
        .await;
    let (timeline, admin) = (output.trim(), cluster.connect_client().await);
    let writer = admin.open_writer(timeline.parse().unwrap()).await.unwrap();
    let check_statuses = async {
        for identity in [OWNER, Identity::Admin] {
            let settings = cluster.create_transport_settings(identity).unwrap();
            wait_until("timeline status names the limit", async || {
                let mut command = cluster.build_command(&["timeline", "status", timeline]);
                command.arg("--tls-directory").args(&settings.tls_directory);
                let output = String::from_utf8(expect_success(command, b"").await).unwrap();
                output.contains("tenant 7 exceeds its tenant_rate_limit of 4096 bytes")
            })
            .await;
        }
    };
    tokio::select! {
        () = check_statuses => {}
        result = writer.append(vec![0; 1 << 20]) => panic!("the append has ended: {result:?}"),
    }
}

#[tokio::test]
async fn administrative_commands_refuse_other_certificates() {
    let (cluster, admin) = start_cluster(false).await;
    let (timeline, tls_directory) = (
        TIMELINE.to_string(),
        cluster
            .create_transport_settings(OWNER)
            .unwrap()
            .tls_directory
            .unwrap(),
    );
    for arguments in [
        &["timeline", "create"][..],
        &["timeline", "delete", &timeline],
        &["node", "drain", "1001"],
        &["node", "remove", "1001"],
        &["rebalance"],
        &["postgres", "init", "--consumer=1", "--pg-host=/nonexistent"],
    ] {
        let mut command = cluster.build_command(arguments);
        command.arg("--tls-directory").arg(&tls_directory);
        expect_failure(command, "only admin changes the catalog").await;
    }
    let catalog = admin.get_catalog_client().refresh_catalog().await.unwrap();
    assert!(catalog.iter_timelines().map(|spec| spec.id).eq([TIMELINE]));
}

#[tokio::test]
async fn read_access_to_the_store_allows_writing_but_no_catalog_change() {
    let (cluster, _) = start_cluster(true).await;
    let (directory, timeline) = (cluster.get_directory(), TIMELINE.to_string());
    let store = cluster.get_settings().directory.join("store");
    let tls_directory = cluster
        .create_transport_settings(OWNER)
        .unwrap()
        .tls_directory
        .unwrap();
    let set_mode = |path, mode| fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    for source in ["ca.pem", "cert.pem", "key.pem", BINARY].map(|name| tls_directory.join(name)) {
        let path = directory.join(source.file_name().unwrap());
        // A copy made by this process could still be open in a concurrent fork when it is executed.
        assert!(
            Command::new("cp")
                .args([&source, &path])
                .status()
                .unwrap()
                .success()
        );
        set_mode(path, 0o755);
    }
    set_mode(directory.to_owned(), 0o755);
    cluster.share_store();
    set_mode(store.join("catalog/batches"), 0o550);
    let build_unprivileged_command = |arguments: &[&str]| {
        let mut command = Command::new(directory.join("walbroker-under-test"));
        command
            .current_dir(directory)
            .env_clear()
            .args(arguments)
            .arg("--store")
            .arg(&store);
        if rustix::process::geteuid().is_root() {
            command.uid(65534).gid(65534);
        }
        command
    };

    expect_success(
        build_unprivileged_command(&["timeline", "append", &timeline, "--tls-directory=."]),
        b"record",
    )
    .await;
    for (flag, message) in [
        ("--tls-directory=.", "admin"),
        // Without a certificate, the client takes the nodes for stopped.
        ("--offline", "ermission denied"),
    ] {
        let deletion = build_unprivileged_command(&["timeline", "delete", &timeline, flag]);
        expect_failure(deletion, message).await;
    }
    set_mode(store.join("catalog/batches"), 0o750);
    assert_eq!(
        cluster.run_command(&["timeline", "read", &timeline]).await,
        "record"
    );
}

#[tokio::test]
async fn client_without_tls_is_told_to_set_its_directory() {
    let (cluster, _admin) = start_cluster(false).await;
    let address = cluster.get_node(NodeName::LogNode(NodeId(1))).address;
    let arguments = ["node", "list", &format!("--nodes={address}")];
    let command = build_command(cluster.get_directory(), &arguments);
    expect_failure(command, "If it requires TLS, set --tls-directory").await;
}

#[tokio::test]
async fn starting_node_names_the_tls_errors_of_its_peers() {
    let (mut cluster, _admin) = start_cluster(false).await;
    let directory = tempfile::tempdir().unwrap();
    let authority = walbroker_proto::CertificateAuthority::open(directory.path()).unwrap();
    let validity = std::time::Duration::from_hours(24);
    let foreign_directory = authority.issue_certificate(Identity::LogNode(NodeId(4)), validity);
    for (id, tls_directory, expected_error) in [
        (
            4,
            Some(foreign_directory.unwrap()),
            "invalid peer certificate",
        ),
        (5, None, "If it requires TLS, set --tls-directory"),
    ] {
        let node = (cluster.add_node(NodeName::LogNode(NodeId(id)), "new-rack")).unwrap();
        node.tls_directory = tls_directory;
        node.start_process().unwrap();
        wait_until("the node's warning names the error", async || {
            let log = fs::read_to_string(&node.log_path).unwrap();
            (log.lines()).any(|line| {
                line.contains("waiting for a log node to confirm") && line.contains(expected_error)
            })
        })
        .await;
        node.kill_process().unwrap();
    }
}

#[tokio::test]
async fn nodes_refuse_to_listen_beyond_loopback_without_tls() {
    let mut cluster = TestCluster::create(|_| {}).await;
    for node in cluster.iter_nodes_mut() {
        node.advertised_address = Some(node.address.to_string());
        node.address.set_ip([0, 0, 0, 0].into());
        expect_failure(
            node.build_command(),
            "without TLS: set --tls-directory or --allow-insecure",
        )
        .await;
    }
}

#[tokio::test]
async fn nodes_refuse_to_start_with_another_certificate() {
    let mut cluster = TestCluster::create(|settings| settings.use_tls = true).await;
    let settings = cluster
        .create_transport_settings(Identity::LogNode(NodeId(9)))
        .unwrap();
    for node in cluster.iter_nodes_mut() {
        node.tls_directory = settings.tls_directory.clone();
        expect_failure(node.build_command(), "tls_directory names log-node-9").await;
    }
}

#[tokio::test]
async fn certs_create_adds_identities_under_the_same_authority() {
    let directory = tempfile::tempdir().unwrap();
    let create_certificates = async |arguments: &[&str]| {
        let command = build_command(
            directory.path(),
            &[&["certs", "create", "tls"], arguments].concat(),
        );
        String::from_utf8(expect_success(command, b"").await).unwrap()
    };
    let read_file = |name| fs::read_to_string(directory.path().join("tls").join(name)).unwrap();

    assert_eq!(
        create_certificates(&["--log-nodes=1-3,9", "--page-servers=101", "--writers=0"])
            .await
            .lines()
            .count(),
        8
    );
    let certificate = read_file("log-node-3/cert.pem");
    let output = create_certificates(&["--log-nodes=3-4"]).await;
    assert!(
        output.ends_with("kept    tls/log-node-3\ncreated tls/log-node-4\n"),
        "{output}"
    );
    assert_eq!(read_file("log-node-4/ca.pem"), read_file("writer-0/ca.pem"));
    assert_eq!(read_file("log-node-3/cert.pem"), certificate);
    let implicit_names = ["admin/cert.pem", "broker/cert.pem"];
    let implicit_certificates = implicit_names.map(read_file);
    create_certificates(&["--log-nodes=3", "--renew"]).await;
    assert_ne!(read_file("log-node-3/cert.pem"), certificate);
    assert_eq!(implicit_names.map(read_file), implicit_certificates);
    // Any certificate can stand for the second authority of a rotation.
    let authorities = read_file("admin/ca.pem") + &certificate;
    fs::write(directory.path().join("tls/admin/ca.pem"), &authorities).unwrap();
    create_certificates(&["--renew"]).await;
    assert_eq!(read_file("admin/ca.pem"), authorities);
    for (name, certificate) in implicit_names.into_iter().zip(implicit_certificates) {
        assert_ne!(read_file(name), certificate);
    }
    create_certificates(&["--consumers=5000:0"]).await;
    for (argument, expected) in [
        ("--writers=9-1", "FIRST-LAST"),
        ("--validity=12m", "write min or months"),
        ("--validity=1y 6m", "write min or months"),
        ("--validity=0s", "expire at once"),
        ("--consumers=101:0", "page-server-101 have the same id"),
        (
            "--consumers=5000:1",
            "consumer-5000-tenant-0 have the same id",
        ),
        ("--log-nodes=5000", "log-node-5000 have the same id"),
    ] {
        let command = build_command(directory.path(), &["certs", "create", "tls", argument]);
        expect_failure(command, expected).await;
    }
}

#[tokio::test]
async fn client_refuses_a_seal_with_a_writer_certificate_without_asking_a_replica() {
    let (mut cluster, admin) = start_cluster(true).await;
    cluster.stop_nodes().await.unwrap();
    let catalog = admin.get_catalog_client().clone();
    let client = Client::new(create_transport(&cluster, OWNER), catalog, TIMEOUT);
    let error = client.seal_timeline(TIMELINE).await.unwrap_err();
    assert!(error.to_string().contains("permission denied"), "{error}");
}

#[test]
fn sample_policy_grants_only_the_catalog_prefix() {
    let manual = include_str!("../../../../docs/security.md");
    let text = manual.split("```").find_map(|it| it.strip_prefix("json"));
    let policy: serde_json::Value = serde_json::from_str(text.unwrap()).unwrap();
    let statements = policy["Statement"].as_array().unwrap();
    assert!(!statements.is_empty());
    for statement in statements {
        assert!(
            statement["Resource"] == "arn:aws:s3:::BUCKET/PREFIX/catalog/*"
                || statement["Condition"]["StringLike"]["s3:prefix"] == "PREFIX/catalog/*",
            "{statement}"
        );
    }
}

#[tokio::test]
async fn certificate_is_not_issued_without_the_authority_of_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    let build_creation = |arguments: &[&str]| {
        build_command(
            directory.path(),
            &[&["certs", "create", "tls"], arguments].concat(),
        )
    };
    let path = directory.path().join("tls");
    let read_files =
        || ["admin/cert.pem", "admin/ca.pem"].map(|it| fs::read(path.join(it)).unwrap());
    expect_failure(build_creation(&["--renew"]), "has no authority/cert.pem").await;
    expect_success(build_creation(&["--log-nodes=1"]), b"").await;
    let files = read_files();
    fs::remove_dir_all(path.join("authority")).unwrap();
    for argument in ["--renew", "--log-nodes=1", "--log-nodes=2"] {
        expect_failure(build_creation(&[argument]), "has no authority/cert.pem").await;
    }
    assert!(!path.join("authority").exists());
    expect_warning(build_creation(&[]), "creating a new authority").await;
    assert_eq!(read_files(), files);
}

#[tokio::test]
async fn renewal_under_a_new_authority_replaces_the_key() {
    let directory = tempfile::tempdir().unwrap();
    let create_certificates = async |flags: &[&str]| {
        let arguments = [&["certs", "create", "tls"], flags].concat();
        let output = expect_success(build_command(directory.path(), &arguments), b"").await;
        String::from_utf8(output).unwrap()
    };
    let tls_directory = directory.path().join("tls");
    let read_key = || std::fs::read(tls_directory.join("log-node-1/key.pem")).unwrap();
    create_certificates(&["--log-nodes=1"]).await;
    let leaked_key = read_key();
    std::fs::remove_dir_all(tls_directory.join("authority")).unwrap();
    create_certificates(&[]).await;
    let output = create_certificates(&["--log-nodes=1", "--renew"]).await;
    let new_key = read_key();
    assert!(
        new_key != leaked_key && output.contains("rekeyed"),
        "{output}"
    );
    let output = create_certificates(&["--log-nodes=1", "--renew"]).await;
    assert!(
        read_key() == new_key && output.contains("renewed"),
        "{output}"
    );
}
