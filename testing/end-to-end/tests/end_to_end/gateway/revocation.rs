//! Revoked, replaced and expired certificates, on open connections.

use std::path::PathBuf;
use std::time::Duration;

use tonic::Streaming;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;
use walbroker_client::{Client, ClientSettings};
use walbroker_harness::faults::ProcessFaults;
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_proto::v1::gateway_registry_client::GatewayRegistryClient;
use walbroker_proto::v1::{GatewayReport, SubscribeRequest, SubscribeResponse};
use walbroker_proto::{CertificateAuthority, KeyHash, REVOCATION_FILE, TransportSettings};

use super::*;
use crate::support::{expect_failure, wait_until};

fn get_tls_directory(cluster: &TestCluster, name: impl ToString) -> PathBuf {
    let directory = cluster.get_settings().directory.join("certs");
    directory.join(name.to_string())
}

/// Unlike [`TestCluster::create_transport_settings`], it issues no certificate.
fn get_transport_settings(cluster: &TestCluster, identity: Identity) -> TransportSettings {
    TransportSettings {
        tls_directory: Some(get_tls_directory(cluster, identity)),
        ..TransportSettings::default()
    }
}

fn build_revocation(cluster: &TestCluster, path: PathBuf) -> std::process::Command {
    let addresses = cluster.get_log_node_addresses().join(",");
    cluster.build_command(&[
        "certs",
        "revoke",
        path.to_str().unwrap(),
        "--nodes",
        &addresses,
    ])
}

async fn revoke_certificate(cluster: &TestCluster, path: PathBuf) {
    crate::support::expect_success(build_revocation(cluster, path), b"").await;
}

async fn replace_key(cluster: &TestCluster, flag: &str) {
    let directory = get_tls_directory(cluster, "");
    (cluster.run_command(&[
        "certs",
        "create",
        directory.to_str().unwrap(),
        "--rekey",
        flag,
    ]))
    .await;
}

async fn is_refused(cluster: &TestCluster, transport: &Transport, node: NodeName) -> bool {
    let address = cluster.get_node(node).address.to_string();
    let channel = transport.create_lazy_channel(&address, node.to_identity());
    let mut client = HealthClient::new(channel.unwrap());
    let result = client.check(HealthCheckRequest::default()).await;
    result.is_err_and(|status| status.message().contains("is revoked"))
}

async fn wait_for_refusals(cluster: &TestCluster, identity: Identity) {
    let transport = Transport::new(&get_transport_settings(cluster, identity)).unwrap();
    for node in cluster
        .iter_nodes()
        .filter(|node| node.name.to_identity() != identity)
    {
        let description = format!("{} refuses {identity}", node.name);
        wait_until(&description, async || {
            is_refused(cluster, &transport, node.name).await
        })
        .await;
    }
}

/// Returns the TLS directory of `WRITER`, and a transport that keeps the present key, with its files.
fn copy_writer_key(cluster: &TestCluster) -> (PathBuf, Transport, tempfile::TempDir) {
    let settings = cluster.create_transport_settings(WRITER).unwrap();
    let (directory, copy) = (
        settings.tls_directory.unwrap(),
        tempfile::tempdir().unwrap(),
    );
    for name in ["ca.pem", "cert.pem", "key.pem"] {
        std::fs::copy(directory.join(name), copy.path().join(name)).unwrap();
    }
    let settings = TransportSettings {
        tls_directory: Some(copy.path().to_owned()),
        ..TransportSettings::default()
    };
    (directory, Transport::new(&settings).unwrap(), copy)
}

/// A timeline, with an administrator's writer at gateway 2 and a tenant's subscription at gateway 1.
struct Fixture {
    stub: Stub,
    timeline: String,
    term: u64,
    end_lsn: u64,
    subscription: Streaming<SubscribeResponse>,
}

impl Fixture {
    async fn start(cluster: &TestCluster, mut subscriber: Stub) -> Self {
        let (timeline, mut stub) = (
            create_timeline(cluster).await,
            connect_stub(cluster, 2, Identity::Admin),
        );
        let request = SubscribeRequest {
            timeline: timeline.clone(),
            start_lsn: Some(0),
            repair_epoch: None,
        };
        let mut subscription = subscriber.subscribe(request).await.unwrap().into_inner();
        subscription.message().await.unwrap().unwrap();
        let term = open_timeline(&mut stub, &timeline).await;
        let mut fixture = Self {
            stub,
            timeline,
            term,
            end_lsn: 0,
            subscription,
        };
        assert!(fixture.is_append_delivered().await);
        fixture
    }

    async fn is_append_delivered(&mut self) -> bool {
        let request = build_append(&self.timeline, self.term, self.end_lsn, "a");
        self.stub.append(request).await.unwrap();
        self.end_lsn += 1;
        let response = tokio::time::timeout(TIMEOUT, self.subscription.message()).await;
        response
            .unwrap()
            .is_ok_and(|response| response.unwrap().data == "a")
    }
}

#[tokio::test]
async fn revoked_tenant_loses_its_sessions_without_the_store_and_stays_refused_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let mut cluster = TestCluster::start(|settings| {
        (settings.use_tls, settings.gateway_count) = (true, 2);
        settings.store = Some(store.get_store_settings("cluster"));
    })
    .await;
    let mut fixture = Fixture::start(&cluster, connect_stub(&cluster, 1, WRITER)).await;
    let settings = ClientSettings {
        nodes: cluster.get_log_node_addresses(),
        transport: get_transport_settings(&cluster, WRITER),
        timeout: Duration::from_secs(5),
        ..ClientSettings::new(Default::default())
    };
    let (client, timeline) = (
        Client::connect(&settings).await.unwrap(),
        fixture.timeline.parse().unwrap(),
    );
    let can_read = async || {
        client
            .get_reader()
            .get_replica_state(NodeId(1), timeline)
            .await
            .is_ok()
    };
    wait_until("the tenant has a session with a log node", can_read).await;

    let outage = store.add_fault(FaultRule::new(StoreFault::Refusal));
    revoke_certificate(&cluster, get_tls_directory(&cluster, WRITER)).await;
    assert!(!can_read().await);
    wait_for_refusals(&cluster, WRITER).await;
    assert!(!fixture.is_append_delivered().await);
    store.remove_fault(outage);

    cluster
        .iter_nodes_mut()
        .for_each(|node| node.kill_process().unwrap());
    cluster.start_nodes().await.unwrap();
    wait_for_refusals(&cluster, WRITER).await;
    replace_key(&cluster, &format!("--writers={TENANT}")).await;
    let log = read_log(&mut connect_stub(&cluster, 1, WRITER), &fixture.timeline).await;
    assert_eq!(log, b"aa");
}

#[tokio::test]
async fn gateways_refuse_the_key_of_an_earlier_rekey_once_the_command_returns() {
    let cluster = start_cluster().await;
    let (directory, leaked, _copy) = copy_writer_key(&cluster);
    for _ in 0..2 {
        replace_key(&cluster, &format!("--writers={TENANT}")).await;
    }
    revoke_certificate(&cluster, directory.join("replaced-cert.pem")).await;
    for node in [
        NodeName::LogNode(NodeId(1)),
        NodeName::Gateway(NodeId(1)),
        NodeName::Gateway(NodeId(2)),
    ] {
        assert!(is_refused(&cluster, &leaked, node).await, "{node}");
    }
}

#[tokio::test]
async fn revoked_log_node_gets_no_bytes_until_it_has_a_new_key() {
    let cluster = start_cluster().await;
    let mut fixture = Fixture::start(&cluster, connect_stub(&cluster, 1, WRITER)).await;
    let (admin, timeline) = (
        cluster.connect_client().await,
        fixture.timeline.parse().unwrap(),
    );
    let identity = Identity::LogNode(NodeId(3));
    revoke_certificate(&cluster, get_tls_directory(&cluster, identity)).await;
    wait_for_refusals(&cluster, identity).await;
    assert!(fixture.is_append_delivered().await);
    let get_flush_lsn = async || {
        let state = admin
            .get_reader()
            .get_replica_state(NodeId(3), timeline)
            .await;
        state.map(|state| state.progress.flush_lsn.0)
    };
    // A replica with a link would catch up meanwhile.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(get_flush_lsn().await.unwrap() < 2);
    replace_key(&cluster, "--log-nodes=3").await;
    // A node that returns from an exclusion closes its sessions, which can fail one request.
    wait_until("the node catches up", async || {
        get_flush_lsn().await.is_ok_and(|lsn| lsn == 2)
    })
    .await;
}

#[tokio::test]
async fn renewal_closes_no_session_but_expiry_does() {
    let mut cluster = TestCluster::create(|settings| {
        (settings.use_tls, settings.store, settings.gateway_count) = (true, None, 2)
    })
    .await;
    let faults = ProcessFaults::create(&cluster.get_directory().join("faults"), None).unwrap();
    let gateway = NodeName::Gateway(NodeId(1));
    (cluster.get_node_mut(gateway).environment).extend(faults.get_environment());
    cluster.start_nodes().await.unwrap();
    let authority = CertificateAuthority::open(&get_tls_directory(&cluster, "")).unwrap();
    let validity = Duration::from_hours(24);
    authority.issue_certificate(WRITER, validity).unwrap();
    let transport = Transport::new(&get_transport_settings(&cluster, WRITER)).unwrap();
    let channel = transport.create_gateway_channel(&cluster.get_node(gateway).address.to_string());
    let mut fixture = Fixture::start(&cluster, Stub::new(channel.unwrap())).await;

    for node in cluster.iter_nodes() {
        (authority.issue_certificate(node.name.to_identity(), 10 * validity)).unwrap();
    }
    wait_until(
        "status names the new certificate of the gateway",
        async || {
            let output =
                crate::support::collect_output(cluster.build_command(&["status"]), b"").await;
            let text = String::from_utf8(output.stdout).unwrap();
            text.lines()
                .any(|line| line.contains("gateway") && line.contains("9 d 23 h left"))
        },
    )
    .await;
    assert!(fixture.is_append_delivered().await);
    faults.set_clock_offset_ms(2 * validity.as_millis() as i64);
    assert!(!fixture.is_append_delivered().await);
}

#[tokio::test]
async fn list_in_one_tls_directory_reaches_every_node_but_a_tenant_revokes_nothing() {
    let cluster = start_cluster().await;
    let own_directory = get_tls_directory(&cluster, Identity::Admin);
    expect_failure(build_revocation(&cluster, own_directory.clone()), "--rekey").await;
    let absent_path = get_tls_directory(&cluster, "absent.pem");
    expect_failure(build_revocation(&cluster, absent_path), "absent.pem").await;

    let tenant = Transport::new(&cluster.create_transport_settings(WRITER).unwrap()).unwrap();
    (tenant.revoke_keys(&[KeyHash::read_certificate(&own_directory).unwrap().0])).unwrap();
    for node in cluster.iter_nodes() {
        let channel =
            tenant.create_lazy_channel(&node.address.to_string(), node.name.to_identity());
        let status = tenant
            .exchange_revocations(channel.unwrap())
            .await
            .unwrap_err();
        assert_eq!(status.code(), tonic::Code::PermissionDenied);
    }

    let (key, _) = KeyHash::read_certificate(&get_tls_directory(&cluster, WRITER)).unwrap();
    let path = get_tls_directory(&cluster, Identity::Broker).join(REVOCATION_FILE);
    std::fs::write(path, format!("{key} # leaked\r\n")).unwrap();
    wait_for_refusals(&cluster, WRITER).await;
    create_timeline(&cluster).await;
}

#[tokio::test]
async fn revocation_of_a_directory_covers_its_replaced_keys() {
    let cluster = start_cluster().await;
    let (directory, leaked, _copy) = copy_writer_key(&cluster);
    replace_key(&cluster, &format!("--writers={TENANT}")).await;
    revoke_certificate(&cluster, directory).await;
    let current = Transport::new(&get_transport_settings(&cluster, WRITER)).unwrap();
    for transport in [leaked, current] {
        assert!(is_refused(&cluster, &transport, NodeName::Gateway(NodeId(1))).await);
    }
}

#[tokio::test]
async fn invalid_list_is_a_finding_of_each_role_and_its_valid_lines_apply() {
    let cluster = start_cluster().await;
    let (directory, ..) = copy_writer_key(&cluster);
    let (key, _) = KeyHash::read_certificate(&directory).unwrap();
    let paths = ["broker", "log-node-1", "gateway-1"]
        .map(|name| get_tls_directory(&cluster, name).join(REVOCATION_FILE));
    let count_findings = async || {
        let command = cluster.build_command(&["status", "--json"]);
        let output = crate::support::collect_output(command, b"").await;
        let text = String::from_utf8(output.stdout).unwrap();
        let is_found = text.contains("revocation_file_invalid");
        let details = [
            "the broker's: line 2",
            "log-node-1/revoked.txt",
            "gateway 1 at",
        ];
        (details.iter().filter(|it| is_found && text.contains(*it))).count()
    };
    for path in &paths {
        std::fs::write(path, format!("{key}\n3 nodes have confirmed\n")).unwrap();
    }
    wait_for_refusals(&cluster, WRITER).await;
    wait_until("status names each file", async || {
        count_findings().await == 3
    })
    .await;
    for path in &paths {
        std::fs::remove_file(path).unwrap();
    }
    wait_until("the findings end", async || count_findings().await == 0).await;
}

#[tokio::test]
async fn gateway_with_as_many_other_keys_has_not_confirmed_a_revocation() {
    let cluster = start_cluster().await;
    let (directory, ..) = copy_writer_key(&cluster);
    let catalog = (cluster.connect_client().await.get_catalog_client()).get_catalog();
    let report = GatewayReport {
        cluster: catalog.get_cluster_id().to_string(),
        id: 3,
        revoked_key_count: 1,
        revocation_digest: vec![1; 32].into(),
        ..GatewayReport::default()
    };
    let settings = cluster.create_transport_settings(Identity::Gateway(NodeId(3)));
    let gateway = Transport::new(&settings.unwrap()).unwrap();
    for address in cluster.get_broker_addresses() {
        let channel = gateway.create_lazy_channel(&address, Identity::Broker);
        let mut registry = GatewayRegistryClient::new(channel.unwrap());
        registry.report_gateway(report.clone()).await.unwrap();
    }
    expect_failure(build_revocation(&cluster, directory), "gateway 3 at").await;
}

#[tokio::test]
async fn revocation_outlasts_the_loss_of_every_disk() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let mut cluster = TestCluster::start(|settings| {
        (settings.use_tls, settings.page_server_count) = (true, 0);
        settings.store = Some(store.get_store_settings("cluster"));
    })
    .await;
    let (tls_directory, leaked, _copy) = copy_writer_key(&cluster);
    revoke_certificate(&cluster, tls_directory).await;
    wait_until("the store has the key", async || {
        !store.list_objects("revocations/").is_empty()
    })
    .await;
    crate::storage_faults::replace_all_disks(&mut cluster).await;
    for node in (1..=3).map(|id| NodeName::LogNode(NodeId(id))) {
        assert!(is_refused(&cluster, &leaked, node).await, "{node}");
    }
}

#[tokio::test]
async fn revocation_of_a_gateways_key_waits_for_those_that_still_report() {
    let cluster = start_cluster().await;
    let (directory, leaked, _copy) = copy_writer_key(&cluster);
    replace_key(&cluster, "--gateways=1").await;
    let mut command = build_revocation(&cluster, directory);
    command.arg(get_tls_directory(&cluster, "gateway-1/replaced-cert.pem"));
    command.arg(get_tls_directory(&cluster, "gateway-2"));
    command.arg("--timeout=60s");
    crate::support::expect_warning(command, "gateway 2 at").await;
    assert!(is_refused(&cluster, &leaked, NodeName::Gateway(NodeId(1))).await);
}
