//! Starts and catalog changes while the store fails or answers wrongly.

use std::time::Duration;

use walbroker_catalog::TimelineRequest;
use walbroker_client::{Client, ClientSettings};
use walbroker_core::{Lsn, NodeId};
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_local_cluster::{FIRST_PAGE_SERVER_ID, NodeName};
use walbroker_proto::v1::GetFleetHealthRequest;
use walbroker_proto::v1::fleet_health_client::FleetHealthClient;
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::RemoteStore;

use super::fixture::{Fixture, write_page};
use crate::support::{TIMEOUT, TestCluster, create_timelines, wait_until};

const FIRST_NODE: NodeName = NodeName::LogNode(NodeId(1));

#[tokio::test]
async fn fleet_reboots_and_serves_pages_although_each_first_get_is_corrupt() {
    let mut fixture = Fixture::start(|settings| {
        (settings.page_server_arguments).push("--checkpoint-interval=200ms".into());
    })
    .await;
    let client = fixture.cluster.connect_client().await;
    let (spec, pages) = (
        create_timelines(&client, 1, 1 << 20).await[0],
        client.create_page_reader(),
    );
    let lsn = write_page(&client, &pages, spec.id).await;
    let expected = pages.get_page(spec.id, 0, lsn, TIMEOUT).await.unwrap();
    wait_until("the page is checkpointed", async || {
        let state = client
            .get_reader()
            .get_replica_state(spec.first_uploader, spec.id)
            .await;
        state.is_ok_and(|state| state.progress.page_durable_lsn >= lsn)
    })
    .await;
    fixture.power_off_fleet();
    fixture
        .store
        .add_fault(FaultRule::new(StoreFault::CorruptFirstGet));
    fixture.power_on_fleet().await;
    let page = pages.get_page(spec.id, 0, lsn, TIMEOUT).await.unwrap();
    assert_eq!(page.data, expected.data);
}

#[tokio::test]
async fn status_without_a_catalog_reports_the_diagnosis_of_the_broker() {
    let mut fixture = Fixture::start(|_| ()).await;
    let node = fixture.cluster.get_node_mut(FIRST_NODE);
    node.kill_process().unwrap();
    fixture.store.add_fault(FaultRule::new(StoreFault::Refusal));
    let store = fixture.cluster.get_store_settings().store.unwrap();
    let arguments = ["status", "--store", &store];
    wait_until("status names the dead node", async || {
        let mut command = tokio::process::Command::from(fixture.cluster.build_command(&arguments));
        let text = String::from_utf8(command.output().await.unwrap().stdout).unwrap();
        [
            "the catalog is unavailable",
            "node 1: the node is down",
            "requests to the object store fail",
        ]
        .iter()
        .all(|expected| text.contains(expected))
    })
    .await;
    let status = fixture.cluster.run_json_command(&arguments).await;
    assert_eq!(status["health"], "critical");
    assert!(status["catalog_version"].is_null());
}

/// A refresh would wait for the stalled reads. Their timeout requires one, so a late round is repeated.
#[tokio::test]
async fn admission_needs_no_refresh_of_a_relayed_catalog() {
    let mut fixture = Fixture::start(|settings| settings.log_node_count = 4).await;
    let client = fixture.cluster.connect_client().await;
    create_timelines(&client, 20, 1 << 20).await;
    let (node, name) = (NodeId(3), NodeName::LogNode(NodeId(3)));
    let is_excluded = || {
        let catalog = client.get_catalog_client().get_catalog();
        catalog.get_quorum_generation(node).is_excluded()
    };
    for _ in 0..5 {
        fixture.cluster.get_node_mut(name).pause_process().unwrap();
        wait_until("the exclusion", async || is_excluded()).await;
        fixture.store.add_fault(FaultRule {
            callers: vec![name.to_string()],
            key_prefix: "catalog/".to_owned(),
            ..FaultRule::new(StoreFault::Stall)
        });
        fixture.cluster.get_node_mut(name).resume_process().unwrap();
        let wait_for_admission = || wait_until("the admission", async || !is_excluded());
        if (tokio::time::timeout(Duration::from_secs(10), wait_for_admission()).await).is_ok() {
            return;
        }
        fixture.store.clear_faults();
        wait_for_admission().await;
    }
    panic!("no admission was committed while the node's catalog reads stalled");
}

fn refuse_all_but_first_node(fixture: &Fixture) {
    let others = fixture
        .cluster
        .iter_nodes()
        .filter(|node| node.name != FIRST_NODE);
    fixture.store.add_fault(FaultRule {
        callers: others.map(|node| node.name.to_string()).collect(),
        ..FaultRule::new(StoreFault::Refusal)
    });
}

#[tokio::test]
async fn upload_of_the_only_node_with_the_store_counts_once_a_second_one_reaches_it() {
    let fixture = Fixture::start(|_| ()).await;
    let client = fixture.cluster.connect_client().await;
    let spec = create_timelines(&client, 1, 1 << 20).await[0];
    let writer = client.open_writer(spec.id).await.unwrap();
    let get_state = async |node| client.get_reader().get_replica_state(node, spec.id).await;
    for node in spec.membership.members {
        wait_until("the replica exists", async || get_state(node).await.is_ok()).await;
    }
    refuse_all_but_first_node(&fixture);
    let end_lsn = writer.append(vec![0; 1 << 20]).await.unwrap();
    let is_uploaded = async || {
        let state = get_state(NodeId(1)).await;
        state.is_ok_and(|state| state.progress.uploaded_lsn == end_lsn)
    };
    let store = RemoteStore::open(&fixture.store.get_store_settings("log-node-1")).unwrap();
    wait_until("the segment is stored", async || {
        let read = store.read_segment_range(spec.id, spec.segment_size, Lsn(0)..end_lsn);
        read.await.is_ok()
    })
    .await;
    // That node could be on an exact copy.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!is_uploaded().await);
    fixture.store.clear_faults();
    wait_until("the upload is confirmed", is_uploaded).await;
}

/// That node cannot tell its store from an exact copy.
#[tokio::test]
async fn known_issue_catalog_changes_fail_while_only_one_node_reaches_the_store() {
    let fixture = Fixture::start(|_| ()).await;
    let settings = ClientSettings {
        timeout: Duration::from_secs(15),
        ..ClientSettings::from_nodes(fixture.cluster.get_log_node_addresses())
    };
    let client = Client::connect(&settings).await.unwrap();
    refuse_all_but_first_node(&fixture);
    let requests = [TimelineRequest::new(1.into())];
    let result = client
        .get_catalog_client()
        .create_timelines(&requests)
        .await;
    let shows = result.is_err_and(|error| error.is_transient());
    assert!(
        shows,
        "known issue no longer shows: one node with the store commits a change; remove it from docs/known-issues.md and invert this test"
    );
}

/// Starts the node, and returns whether it exits with `message`.
async fn start_and_check_exit(cluster: &mut TestCluster, name: NodeName, message: &str) -> bool {
    let node = cluster.get_node_mut(name);
    node.start_process().unwrap();
    let wait_for_exit = async {
        loop {
            match node.check_process() {
                Err(exit) => return exit.log_tail.contains(message),
                Ok(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_exit)
        .await
        .unwrap_or(false)
}

#[tokio::test]
async fn node_without_a_disk_waits_only_for_a_hidden_catalog_that_running_nodes_use() {
    let cluster = TestCluster::start(|settings| settings.store = None).await;
    expect_wait_only_for_hidden_catalog(cluster).await;
}

#[tokio::test]
async fn node_waits_for_a_hidden_catalog_beside_a_broker_with_several_clusters() {
    let cluster = TestCluster::start(|settings| settings.store = None).await;
    let brokers = cluster.get_broker_addresses();
    let _other = TestCluster::start(|settings| {
        (settings.store, settings.page_server_count) = (None, 0);
        let flags = brokers.iter().map(|address| format!("--broker={address}"));
        settings.log_node_arguments.extend(flags);
    })
    .await;
    for address in &brokers {
        let channel = Transport::default().create_lazy_channel(address, Identity::Broker);
        let mut client = FleetHealthClient::new(channel.unwrap());
        wait_until("the broker serves both clusters", async || {
            let result = client.get_fleet_health(GetFleetHealthRequest::default());
            (result.await).is_err_and(|status| status.message().contains("serves 2 clusters"))
        })
        .await;
    }
    expect_wait_only_for_hidden_catalog(cluster).await;
}

async fn expect_wait_only_for_hidden_catalog(mut cluster: TestCluster) {
    wait_until("the nodes report", async || {
        cluster.run_json_command(&["status"]).await["health"] == "ok"
    })
    .await;
    let (name, settings) = (
        NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID)),
        cluster.get_store_settings(),
    );
    let store = settings.store.clone().unwrap();
    let node = cluster.get_node_mut(name);
    node.kill_process().unwrap();
    node.store.store = Some(format!("{store}-mistyped"));
    assert!(start_and_check_exit(&mut cluster, name, "holds no cluster catalog").await);

    let [catalog, hidden] = ["catalog", "hidden"].map(|name| format!("{store}/{name}"));
    std::fs::rename(&catalog, &hidden).unwrap();
    let node = cluster.get_node_mut(name);
    node.store = settings;
    node.start_process().unwrap();
    wait_until("the page server waits", async || {
        assert!(node.check_process().is_ok(), "the page server has exited");
        let log = std::fs::read_to_string(&node.log_path).unwrap();
        log.contains("waiting for the catalog")
    })
    .await;
    std::fs::rename(&hidden, &catalog).unwrap();
    cluster.wait_until_ready(name).await.unwrap();
}

/// While no node runs, the answers equal those for a mistyped `--store`.
#[tokio::test]
async fn known_issue_node_without_a_disk_exits_while_the_store_hides_the_whole_catalog() {
    let mut cluster = TestCluster::start(|settings| settings.store = None).await;
    cluster.stop_nodes().await.unwrap();
    let store = cluster.get_store_settings().store.unwrap();
    std::fs::rename(
        format!("{store}/catalog"),
        cluster.get_directory().join("hidden"),
    )
    .unwrap();
    let name = NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID));
    let shows = start_and_check_exit(&mut cluster, name, "holds no cluster catalog").await;
    assert!(
        shows,
        "known issue no longer shows: the page server waits for the catalog; remove it from docs/known-issues.md and invert this test"
    );
}

#[tokio::test]
async fn warm_restart_is_suspended_only_while_the_store_denies_its_write_counter() {
    let mut fixture = Fixture::start(|_| ()).await;
    fixture.cluster.stop_node(FIRST_NODE).await.unwrap();
    // A reboot beside running peers records a counter before the node is ready.
    std::fs::remove_dir_all(&fixture.cluster.get_node(FIRST_NODE).runtime_directory).unwrap();
    fixture.cluster.start_node(FIRST_NODE).await.unwrap();
    fixture.cluster.stop_node(FIRST_NODE).await.unwrap();
    fixture.store.add_fault(FaultRule {
        callers: vec![FIRST_NODE.to_string()],
        key_prefix: "probes/counters/".to_owned(),
        ..FaultRule::new(StoreFault::FalseAbsence)
    });
    let log_path = fixture.cluster.get_node(FIRST_NODE).log_path.clone();
    fixture.cluster.start_node(FIRST_NODE).await.unwrap();
    for expected in ["cause=\"wrong_store\"", "has ended cause=\"wrong_store\""] {
        wait_until(expected, async || {
            let node = fixture.cluster.get_node_mut(FIRST_NODE);
            assert!(node.check_process().is_ok(), "the node has exited");
            std::fs::read_to_string(&log_path)
                .unwrap()
                .contains(expected)
        })
        .await;
        fixture.store.clear_faults();
    }
}
