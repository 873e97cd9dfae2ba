//! What the certificates of readers, provisioners and consumers of all tenants permit.

use tonic::Code;
use walbroker_catalog::{Change, ConsumerSpec, TimelineRequest};
use walbroker_client::{Client, ClientSettings};
use walbroker_core::{Lsn, Term};

use super::*;
use crate::support::{expect_failure, wait_until};

const READER: Identity = Identity::Reader(TenantId(TENANT));

async fn connect_client(cluster: &TestCluster, identity: Identity) -> Client {
    let settings = ClientSettings {
        nodes: cluster.get_log_node_addresses(),
        transport: cluster.create_transport_settings(identity).unwrap(),
        timeout: TIMEOUT,
        ..ClientSettings::new(Default::default())
    };
    Client::connect(&settings).await.unwrap()
}

async fn expect_no_catalog_change(client: &Client, timeline: TimelineId) {
    let changes = vec![Change::DeleteTimeline(timeline)];
    let result = client
        .get_catalog_client()
        .commit_unconditionally(changes)
        .await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("only admin changes the catalog"), "{error}");
}

#[tokio::test]
async fn provisioner_only_creates_and_reader_only_reads_its_tenant() {
    let cluster = TestCluster::start(|settings| {
        (
            settings.use_tls,
            settings.page_server_count,
            settings.gateway_count,
        ) = (true, 0, 1);
        settings.log_node_arguments = vec!["--trusted-tenants=all".to_owned()];
    })
    .await;
    let mut provisioner = connect_stub(&cluster, 1, Identity::Provisioner);
    let creation = provisioner.create_timeline(build_creation()).await;
    let timeline = creation.unwrap().into_inner().timeline;
    let mut writer = connect_stub(&cluster, 1, WRITER);
    let term = open_timeline(&mut writer, &timeline).await;
    writer
        .append(build_append(&timeline, term, 0, "abc"))
        .await
        .unwrap();

    let mut reader = connect_stub(&cluster, 1, READER);
    assert_eq!(read_log(&mut reader, &timeline).await, b"abc");
    let read = ReadRequest {
        timeline: timeline.clone(),
        ..ReadRequest::default()
    };
    let mut other_reader = connect_stub(&cluster, 1, Identity::Reader(TenantId(8)));
    assert_eq!(
        other_reader.read(read.clone()).await.unwrap_err().code(),
        Code::NotFound
    );
    let mut refusals = vec![
        provisioner.read(read).await.unwrap_err(),
        reader.create_timeline(build_creation()).await.unwrap_err(),
    ];
    for stub in [&mut reader, &mut provisioner] {
        refusals.push(
            stub.open_timeline(build_opening(&timeline, None))
                .await
                .unwrap_err(),
        );
        refusals.push(
            stub.append(build_append(&timeline, term, 3, "x"))
                .await
                .unwrap_err(),
        );
    }
    assert!(
        refusals
            .iter()
            .all(|status| status.code() == Code::PermissionDenied),
        "{refusals:?}"
    );

    let id = timeline.parse().unwrap();
    for identity in [READER, Identity::Provisioner] {
        let client = connect_client(&cluster, identity).await;
        expect_no_catalog_change(&client, id).await;
        let error = client.open_writer(id).await.err().unwrap().to_string();
        assert!(error.contains("permission denied"), "{error}");
    }
    let other_client = connect_client(&cluster, Identity::Reader(TenantId(8))).await;
    assert!(other_client.find_timeline(id).await.is_err());
    writer
        .append(build_append(&timeline, term, 3, "d"))
        .await
        .unwrap();
}

#[tokio::test]
async fn consumer_of_all_tenants_streams_its_own_timelines_and_changes_nothing() {
    let (cluster, node) = (start_cluster().await, NodeId(5000));
    let admin = cluster.connect_client().await;
    let requests =
        [(1, node), (2, node), (3, NodeId(5001))].map(|(tenant, consumer)| TimelineRequest {
            tenant: TenantId(tenant),
            consumer: Some(ConsumerSpec::External(consumer)),
            ..TimelineRequest::new(u128::from(tenant).into())
        });
    let specs = admin
        .get_catalog_client()
        .create_timelines(&requests)
        .await
        .unwrap();
    let mut writer = connect_stub(&cluster, 1, Identity::Admin);
    for timeline in specs.iter().map(|spec| spec.id.to_string()) {
        let term = open_timeline(&mut writer, &timeline).await;
        writer
            .append(build_append(&timeline, term, 0, "abc"))
            .await
            .unwrap();
    }

    let client = connect_client(&cluster, Identity::GlobalConsumer(node)).await;
    let brokers = cluster.get_broker_addresses();
    let error = client
        .create_consumer(&brokers, NodeId(5001), 1)
        .err()
        .unwrap();
    assert!(
        error.to_string().contains("has that of consumer-5000"),
        "{error}"
    );
    let mut consumer = client.create_consumer(&brokers, node, 1).unwrap();
    for spec in &specs[..2] {
        consumer.add_timeline(spec, 1, Lsn(0), Term::default());
    }
    let mut timelines = std::collections::BTreeSet::new();
    while timelines.len() < 2 {
        let batch = tokio::time::timeout(TIMEOUT, consumer.next_batch())
            .await
            .unwrap();
        let chunks = batch.chunks.iter().filter(|chunk| chunk.data == "abc");
        timelines.extend(chunks.map(|chunk| chunk.timeline));
    }
    let read = ReadRequest {
        timeline: specs[2].id.to_string(),
        ..ReadRequest::default()
    };
    let mut stub = connect_stub(&cluster, 1, Identity::GlobalConsumer(node));
    assert_eq!(
        stub.read(read).await.unwrap_err().code(),
        Code::PermissionDenied
    );
    expect_no_catalog_change(&client, specs[0].id).await;
}

#[tokio::test]
async fn open_read_of_a_replaced_consumer_ends() {
    // Far more than the buffers of a call hold.
    const MIB_COUNT: u64 = 32;
    let (cluster, identity) = (
        start_cluster().await,
        Identity::GlobalConsumer(NodeId(5000)),
    );
    let timeline = create_timeline(&cluster).await;
    let set_consumer = async |flag| {
        let arguments = ["timeline", "set-consumer", &timeline, flag];
        cluster.run_command(&arguments).await
    };
    let mut writer = connect_stub(&cluster, 1, Identity::Admin);
    let term = open_timeline(&mut writer, &timeline).await;
    for index in 0..MIB_COUNT {
        let request = build_append(&timeline, term, index << 20, vec![0; 1 << 20]);
        writer.append(request).await.unwrap();
    }
    let start_read = async || {
        let request = ReadRequest {
            timeline: timeline.clone(),
            ..ReadRequest::default()
        };
        connect_stub(&cluster, 1, identity).read(request).await
    };
    set_consumer("--external-consumer=5000").await;
    let mut chunks = None;
    wait_until("the consumer may read", async || {
        chunks = start_read().await.ok();
        chunks.is_some()
    })
    .await;
    set_consumer("--external-consumer=5001").await;
    wait_until("the gateway has the change", async || {
        (start_read().await).is_err_and(|status| status.code() == Code::PermissionDenied)
    })
    .await;
    let chunks = chunks.unwrap().into_inner().map_ok(drop);
    expect_reason(chunks.try_collect::<()>().await, Reason::PermissionDenied);
}

#[tokio::test]
async fn commands_name_the_certificate_instead_of_diagnosing_healthy_nodes() {
    let cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await;
    let build_command = |identity, arguments: &[&str]| {
        let settings = cluster.create_transport_settings(identity).unwrap();
        let mut command = cluster.build_command(arguments);
        command.env("WALBROKER_TLS_DIRECTORY", settings.tls_directory.unwrap());
        command
    };
    for identity in [
        Identity::GlobalConsumer(NodeId(5000)),
        READER,
        Identity::Provisioner,
    ] {
        let command = build_command(identity, &["timeline", "status", &timeline]);
        expect_failure(command, "may not ask the replicas").await;
    }
    let command = build_command(READER, &["page", "get", &timeline, "1"]);
    expect_failure(command, "pass --min-lsn").await;
    let command = build_command(Identity::Provisioner, &["retention", "show", &timeline]);
    expect_failure(command, "without --gateway").await;
}

#[tokio::test]
async fn refusal_of_a_provisioner_or_a_reader_points_to_the_gateway() {
    let cluster = start_cluster().await;
    let (timeline, nodes) = (
        create_timeline(&cluster).await,
        cluster.get_log_node_addresses().join(","),
    );
    for (identity, arguments, expected) in [
        (
            Identity::Provisioner,
            &["timeline", "create"][..],
            "CreateTimeline",
        ),
        (
            Identity::Reader(TenantId(TENANT)),
            &["timeline", "read", &timeline],
            "pass --gateway",
        ),
    ] {
        let mut command = crate::support::build_command(cluster.get_directory(), arguments);
        command.args(["--nodes", &nodes, "--tls-directory"]);
        command.arg(super::language_clients::get_tls_directory(
            &cluster, identity,
        ));
        crate::support::expect_failure(command, expected).await;
    }
}
