//! A cluster on the recording object store.

use std::time::Duration;

use tempfile::TempDir;
use walbroker_client::{Client, ClientSettings};
use walbroker_core::{Lsn, TimelineId};
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_local_cluster::{ClusterSettings, NodeName};
use walbroker_page_core::Record;
use walbroker_proto::Identity;

use crate::support::{TIMEOUT, TestCluster};

pub struct Fixture {
    pub cluster: TestCluster,
    pub store: StoreService,
    _directory: TempDir,
}

impl Fixture {
    /// Each node calls the store under its own name, and clients as "client".
    pub async fn start(adjust: impl FnOnce(&mut ClusterSettings)) -> Self {
        Self::start_with_latency(Duration::ZERO, adjust).await
    }

    pub async fn start_with_latency(
        latency: Duration,
        adjust: impl FnOnce(&mut ClusterSettings),
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
        let mut cluster = TestCluster::create(|settings| {
            settings.store = Some(store.get_store_settings("client"));
            adjust(settings);
        })
        .await;
        for node in cluster.iter_nodes_mut() {
            node.store = store.get_store_settings(&node.name.to_string());
        }
        if !latency.is_zero() {
            store.add_fault(FaultRule::new(StoreFault::Latency(latency)));
        }
        cluster.start_nodes().await.unwrap();
        Self {
            cluster,
            store,
            _directory: directory,
        }
    }

    pub fn set_store_latency(&self, latency: Duration) {
        self.store.clear_faults();
        self.store
            .add_fault(FaultRule::new(StoreFault::Latency(latency)));
    }

    /// Connects a client that knows only `addresses`.
    pub async fn connect_to_nodes(&self, identity: Identity, addresses: &[String]) -> Client {
        let settings = ClientSettings {
            transport: self.cluster.create_transport_settings(identity).unwrap(),
            timeout: TIMEOUT,
            ..ClientSettings::from_nodes(addresses)
        };
        Client::connect_without_listing(&settings).await.unwrap()
    }

    /// Kills every log node and page server, and drops what a reboot would.
    pub fn power_off_fleet(&mut self) {
        for node in self.cluster.iter_nodes_mut() {
            if !matches!(node.name, NodeName::Broker(_)) {
                node.kill_process().unwrap();
                _ = std::fs::remove_dir_all(&node.runtime_directory);
            }
        }
    }

    /// Starts the stopped nodes at once, and waits until they are ready.
    pub async fn power_on_fleet(&mut self) {
        for node in self
            .cluster
            .iter_nodes_mut()
            .filter(|node| node.get_pid().is_none())
        {
            node.start_process().unwrap();
        }
        let names: Vec<_> = self.cluster.iter_nodes().map(|node| node.name).collect();
        for name in names {
            self.cluster.wait_until_ready(name).await.unwrap();
        }
    }
}

/// Opens `timeline`, appends a record, and waits until its page shows it.
pub async fn write_page(
    client: &Client,
    pages: &walbroker_client::PageReader,
    timeline: TimelineId,
) -> Lsn {
    let (mut record, data) = (Vec::new(), u128::from(timeline).to_le_bytes());
    let update = Record::Update {
        page_number: 0,
        offset: 0,
        data: &data,
    };
    update.encode_into(&mut record).unwrap();
    let writer = client.open_writer(timeline).await.unwrap();
    let lsn = writer.append(record).await.unwrap();
    let page = pages.get_page(timeline, 0, lsn, TIMEOUT).await.unwrap();
    assert_eq!(page.data[..data.len()], data);
    lsn
}
