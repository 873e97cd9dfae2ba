//! Idle replicas hibernate, wake on a request, and keep their bytes through faults meanwhile.

use futures::future::join_all;
use tempfile::TempDir;
use tokio::task::JoinSet;
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::Client;
use walbroker_core::{Lsn, NodeId, Term, TimelineId};
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_local_cluster::NodeName;
use walbroker_page_core::Record;

use crate::recovery::cut_power;
use crate::support::{TIMEOUT, TestCluster, wait_until};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const TIMELINE_COUNT: u128 = 200;
const UPDATE_BYTES: usize = 32;

/// A cluster whose timelines all have bytes.
struct IdleCluster {
    cluster: TestCluster,
    client: Client,
    logs: Vec<(TimelineId, Vec<u8>)>,
    store: StoreService,
    _store_directory: TempDir,
}

impl IdleCluster {
    /// Returns once every replica hibernates.
    async fn start() -> Self {
        Self::start_with_arguments(&[]).await
    }

    async fn start_with_arguments(log_node_arguments: &[&str]) -> Self {
        let store_directory = tempfile::tempdir().unwrap();
        let store = StoreService::start(StoreServiceSettings::new(store_directory.path())).unwrap();
        let cluster = TestCluster::start(|settings| {
            settings.store = Some(store.get_store_settings("cluster"));
            settings.log_node_arguments = ["--hibernation-delay=500ms"]
                .iter()
                .chain(log_node_arguments)
                .map(ToString::to_string)
                .collect();
            settings.page_server_arguments = vec!["--checkpoint-interval=500ms".to_owned()];
        })
        .await;
        let client = cluster.connect_client().await;
        let timelines = (1..=TIMELINE_COUNT).map(TimelineId::from);
        let requests = Vec::from_iter(timelines.clone().map(|timeline| TimelineRequest {
            consumer: (!has_shard(timeline)).then_some(ConsumerSpec::NONE),
            ..TimelineRequest::new(timeline)
        }));
        let catalog_client = client.get_catalog_client();
        catalog_client.create_timelines(&requests).await.unwrap();
        let mut fixture = Self {
            cluster,
            client,
            logs: timelines.map(|timeline| (timeline, Vec::new())).collect(),
            store,
            _store_directory: store_directory,
        };
        fixture.append_records().await;
        fixture.wait_for_hibernation(&NODES).await;
        fixture
    }

    /// Appends one record to each timeline, through a new writer.
    async fn append_records(&mut self) {
        let client = &self.client;
        join_all(self.logs.iter_mut().map(async |(timeline, log)| {
            let record = build_record();
            log.extend_from_slice(&record);
            let writer = client.open_writer(*timeline).await.unwrap();
            assert_eq!(writer.append(record).await.unwrap(), Lsn(log.len() as u64));
        }))
        .await;
    }

    async fn fetch_gauge(&self, node: NodeId, name: &str) -> Option<u128> {
        let node = self.cluster.get_node(NodeName::LogNode(node));
        let name = format!("walbroker_log_node_{name}");
        Some(node.fetch_metric(&name).await.ok()? as u128)
    }

    /// Waits until every replica on `nodes` hibernates and is verified.
    async fn wait_for_hibernation(&self, nodes: &[NodeId]) {
        for &node in nodes {
            for (name, expected) in [
                ("unverified_replicas", 0),
                ("hibernating_replicas", TIMELINE_COUNT),
                ("awake_replicas", 0),
            ] {
                wait_until(&format!("node {node} has {expected} {name}"), async || {
                    self.fetch_gauge(node, name).await == Some(expected)
                })
                .await;
            }
        }
    }

    /// Reads every log from the replica of each of `nodes`.
    async fn verify_replicas(&self, nodes: &[NodeId]) {
        let reader = self.client.get_reader();
        for &node in nodes {
            join_all(self.logs.iter().map(async |(timeline, log)| {
                wait_until(&format!("node {node} serves {timeline}"), async || {
                    let reply = reader.read_replica(node, *timeline, Lsn(0), u64::MAX).await;
                    reply.is_ok_and(|reply| {
                        assert!(log.starts_with(&reply.data));
                        reply.data == *log
                    })
                })
                .await
            }))
            .await;
        }
    }

    /// Checks that the page server has applied the last record of each of its timelines.
    async fn verify_pages(&self) {
        let reader = self.client.create_page_reader();
        for (timeline, log) in self.logs.iter().filter(|log| has_shard(log.0)) {
            let page = reader.get_page(*timeline, 0, Lsn(log.len() as u64), TIMEOUT);
            let data = page.await.unwrap().data;
            let record = encode_update(&data[..UPDATE_BYTES]);
            assert!(log.ends_with(&record), "timeline {timeline}");
        }
    }

    async fn start_node(&mut self, node: NodeId) {
        let name = NodeName::LogNode(node);
        self.cluster.start_node(name).await.unwrap();
    }

    fn kill_node(&mut self, name: NodeName) {
        self.cluster.get_node_mut(name).kill_process().unwrap();
    }
}

/// The other timelines have no consumer.
fn has_shard(timeline: TimelineId) -> bool {
    !timeline.low.is_multiple_of(4)
}

fn build_record() -> Vec<u8> {
    encode_update(&rand::random::<[u8; UPDATE_BYTES]>())
}

fn encode_update(data: &[u8]) -> Vec<u8> {
    let mut record = Vec::new();
    let update = Record::Update {
        page_number: 0,
        offset: 0,
        data,
    };
    update.encode_into(&mut record).unwrap();
    record
}

#[tokio::test]
async fn read_write_and_subscription_wake_a_timeline_without_store_and_broker() {
    let mut fixture = IdleCluster::start().await;
    fixture.store.add_fault(FaultRule::new(StoreFault::Refusal));
    fixture.kill_node(NodeName::Broker(1));
    let (timeline, log) = fixture.logs[0].clone();
    let reader = fixture.client.get_reader().clone();
    let end_lsn = Lsn(log.len() as u64);
    assert_eq!(reader.get_commit_lsn(timeline).await.unwrap(), end_lsn);
    let data = reader.read_range(timeline, Lsn(0)..end_lsn).await.unwrap();
    assert!(data == log);
    fixture.wait_for_hibernation(&NODES).await;

    let mut subscription = reader.subscribe(timeline, Lsn(0)).await.unwrap();
    fixture.append_records().await;
    let (mut data, log) = (Vec::new(), &fixture.logs[0].1);
    while data.len() < log.len() {
        data.extend(subscription.next_chunk().await.unwrap().unwrap());
    }
    assert!(data == *log);
    fixture.verify_replicas(&NODES).await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn open_writer_continues_after_its_replicas_have_hibernated() {
    let mut fixture = IdleCluster::start().await;
    let writer = fixture.client.open_writer(fixture.logs[0].0).await.unwrap();
    for _ in 0..3 {
        let (record, log) = (build_record(), &mut fixture.logs[0].1);
        log.extend_from_slice(&record);
        assert_eq!(writer.append(record).await.unwrap(), Lsn(log.len() as u64));
        wait_until("a replica is awake", async || {
            fixture.fetch_gauge(NODES[0], "awake_replicas").await > Some(0)
        })
        .await;
        fixture.wait_for_hibernation(&NODES).await;
    }
    fixture.verify_replicas(&NODES).await;
}

#[tokio::test]
async fn hibernating_replicas_survive_a_restart_a_reboot_of_all_and_a_wipe() {
    let mut fixture = IdleCluster::start().await;
    fixture.kill_node(NodeName::LogNode(NODES[0]));
    fixture.start_node(NODES[0]).await;
    fixture.wait_for_hibernation(&NODES).await;

    for node in NODES {
        cut_power(&mut fixture.cluster, node);
    }
    fixture.cluster.start_nodes().await.unwrap();
    fixture.wait_for_hibernation(&NODES).await;

    // Each copy comes from nodes that were wiped before, so no original disk remains.
    for node in NODES {
        let name = NodeName::LogNode(node);
        fixture.kill_node(name);
        fixture.cluster.get_node_mut(name).wipe_disk().unwrap();
        fixture.start_node(node).await;
        fixture.wait_for_hibernation(&NODES).await;
    }
    fixture.verify_replicas(&NODES).await;
    fixture.append_records().await;
    fixture.verify_pages().await;
}

#[tokio::test]
async fn peers_of_a_dead_node_reboot_and_commit_without_it() {
    let mut fixture = IdleCluster::start().await;
    let [dead, peers @ ..] = NODES;
    cut_power(&mut fixture.cluster, dead);
    tokio::time::sleep(walbroker_core::timeouts::TAKEOVER_PROMISE).await;
    for node in peers {
        cut_power(&mut fixture.cluster, node);
        fixture.start_node(node).await;
        fixture.wait_for_hibernation(&peers).await;
    }
    fixture.append_records().await;
    fixture.wait_for_hibernation(&peers).await;

    // Only a comparison shows the returned node what it has missed.
    fixture.kill_node(NodeName::Broker(1));
    fixture.start_node(dead).await;
    let byte_count = fixture.logs.iter().map(|(_, log)| log.len() as u128).sum();
    wait_until("the returned node has every byte", async || {
        fixture.fetch_gauge(dead, "retained_bytes").await == Some(byte_count)
    })
    .await;
    fixture.verify_replicas(&NODES).await;
}

#[tokio::test]
async fn trusted_disks_serve_after_a_reboot_beside_a_dead_node_and_without_the_store() {
    let mut fixture = IdleCluster::start_with_arguments(&["--trust-disk-after-reboot"]).await;
    let [dead, peers @ ..] = NODES;
    let fault = fixture.store.add_fault(FaultRule::new(StoreFault::Refusal));
    for node in NODES {
        cut_power(&mut fixture.cluster, node);
    }
    for node in peers {
        fixture.start_node(node).await;
    }
    fixture.append_records().await;
    fixture.verify_replicas(&peers).await;

    // A copy may be old, so it waits for both peers whatever the setting.
    fixture.store.remove_fault(fault);
    for node in peers {
        fixture.kill_node(NodeName::LogNode(node));
    }
    let node = fixture.cluster.get_node(NodeName::LogNode(dead));
    let original = node.data_directory.with_extension("original");
    std::fs::rename(&node.data_directory, &original).unwrap();
    let mut copy = std::process::Command::new("cp");
    copy.arg("-a").arg(&original).arg(&node.data_directory);
    assert!(copy.status().unwrap().success());
    fixture.start_node(dead).await;
    let unverified_count = fixture.fetch_gauge(dead, "unverified_replicas").await;
    assert_eq!(unverified_count, Some(TIMELINE_COUNT));
    for node in peers {
        fixture.start_node(node).await;
    }
    fixture.verify_replicas(&NODES).await;
}

#[tokio::test]
async fn subscription_and_external_consumer_let_replicas_hibernate_and_then_get_each_record() {
    let mut fixture = IdleCluster::start().await;
    let (client, consumer_id) = (fixture.client.clone(), NodeId(5000));
    let timeline = TimelineId::from(TIMELINE_COUNT + 1);
    let request = TimelineRequest {
        consumer: Some(walbroker_catalog::ConsumerSpec::External(consumer_id)),
        ..TimelineRequest::new(timeline)
    };
    client
        .get_catalog_client()
        .create_timelines(&[request])
        .await
        .unwrap();
    fixture.logs = vec![(timeline, Vec::new())];
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    let spec = catalog.get_timeline(timeline).unwrap();
    let brokers = [fixture
        .cluster
        .get_node(NodeName::Broker(1))
        .address
        .to_string()];
    let mut consumer = client.create_consumer(&brokers, consumer_id, 1).unwrap();
    consumer.add_timeline(spec, 1, Lsn(0), Term(0));
    let (sender, mut consumed_lsns) = tokio::sync::watch::channel(Lsn(0));
    let _task = JoinSet::from_iter([async move {
        loop {
            for chunk in consumer.next_batch().await.chunks {
                let lsn = chunk.lsn + chunk.data.len() as u64;
                consumer.report_durable(timeline, lsn);
                sender.send_replace(lsn);
            }
        }
    }]);
    let mut subscription = client
        .get_reader()
        .subscribe(timeline, Lsn(0))
        .await
        .unwrap();
    for _ in 0..3 {
        let offset = fixture.logs[0].1.len();
        fixture.append_records().await;
        let log = &fixture.logs[0].1;
        assert_eq!(
            subscription.next_chunk().await.unwrap().unwrap(),
            log[offset..]
        );
        consumed_lsns
            .wait_for(|lsn| lsn.0 == log.len() as u64)
            .await
            .unwrap();
        for node in NODES {
            wait_until("no replica is awake", async || {
                fixture.fetch_gauge(node, "awake_replicas").await == Some(0)
            })
            .await;
        }
    }
}
