//! Neither a late upload nor a restored disk brings a deleted timeline back.

use std::path::Path;
use std::time::Duration;

use futures::future::try_join_all;
use walbroker_catalog::TimelineRequest;
use walbroker_client::Client;
use walbroker_core::{NodeId, TimelineId};
use walbroker_harness::faults::disk::{restore_directory, snapshot_directory};
use walbroker_harness::store_service::{
    FaultRule, RequestMethod, RequestOutcome, RequestRecord, StoreFault, StoreService,
    StoreServiceSettings,
};
use walbroker_local_cluster::NodeName;
use walbroker_page_core::Record;
use walbroker_remote_store::StoreSettings;
use walbroker_remote_store::keys::{SEGMENTS_PREFIX, format_segment_prefix};

use crate::support::{TestCluster, create_timelines, wait_until};

const SEGMENT_BYTES: usize = 16 << 10;
const LOG_NODES: [NodeName; 3] = [
    NodeName::LogNode(NodeId(1)),
    NodeName::LogNode(NodeId(2)),
    NodeName::LogNode(NodeId(3)),
];

/// Two timelines, of which `timeline` has a complete segment whose upload has failed.
struct Fixture {
    cluster: TestCluster,
    store: StoreService,
    client: Client,
    timeline: TimelineId,
}

impl Fixture {
    async fn start(upload_fault: StoreFault) -> Self {
        let store = StoreService::start(StoreServiceSettings::new(std::env::temp_dir())).unwrap();
        store.add_fault(FaultRule {
            key_prefix: SEGMENTS_PREFIX.to_owned(),
            methods: vec![RequestMethod::Put],
            ..FaultRule::new(upload_fault)
        });
        let cluster = TestCluster::start(|settings| {
            // Only its deletion may remove `timeline` from the broker.
            let flag = "--hibernation-delay=1h".to_owned();
            settings.log_node_arguments.push(flag);
            settings.store = Some(StoreSettings {
                store_timeout: Some(Duration::from_secs(2)),
                ..store.get_store_settings("cluster")
            });
        })
        .await;
        let client = cluster.connect_client().await;
        let timeline = create_timelines(&client, 2, SEGMENT_BYTES as u64).await[0].id;
        let (mut log, data) = (Vec::new(), &[1; 1000]);
        while log.len() < SEGMENT_BYTES {
            Record::Filler { data }.encode_into(&mut log).unwrap();
        }
        let writer = client.open_writer(timeline).await.unwrap();
        writer.append(log).await.unwrap();
        let fixture = Self {
            cluster,
            store,
            client,
            timeline,
        };
        wait_until("an upload fails", async || {
            fixture.sum_metric("upload_failures_total").await > 0.0
        })
        .await;
        fixture
    }

    async fn sum_metric(&self, name: &str) -> f64 {
        let name = format!("walbroker_log_node_{name}");
        let values = LOG_NODES.map(|node| self.cluster.get_node(node).fetch_metric(&name));
        try_join_all(values).await.unwrap().into_iter().sum()
    }

    /// Deletes `timeline`, and waits until each log node has swept its segments.
    async fn delete_timeline(&self) {
        let catalog = self.client.get_catalog_client();
        self.store.take_records();
        catalog.delete_timelines(&[self.timeline]).await.unwrap();
        self.wait_for_requests(RequestMethod::List, RequestOutcome::Succeeded, 3)
            .await;
        self.wait_for_removal().await;
    }

    /// Waits for `expected_count` requests on the segments of `timeline`.
    async fn wait_for_requests(
        &self,
        method: RequestMethod,
        outcome: RequestOutcome,
        expected_count: usize,
    ) {
        let (prefix, mut request_count) = (format_segment_prefix(self.timeline), 0);
        wait_until(&format!("a {method:?} has {outcome:?}"), async || {
            request_count += (self.store.take_records().iter())
                .filter(|record| record.key.starts_with(&prefix))
                .filter(|record| (record.method, record.outcome) == (method, outcome))
                .count();
            request_count >= expected_count
        })
        .await;
    }

    async fn wait_for_removal(&self) {
        let broker = self.cluster.get_node(NodeName::Broker(1));
        wait_until("only the other timeline remains", async || {
            // It hibernates until its first request, and the broker counts only what is awake.
            let is_awake = self.sum_metric("hibernating_replicas").await < 3.0;
            self.sum_metric("replicas").await == 3.0
                && self.sum_metric("unverified_replicas").await == 0.0
                && self.sum_metric("retained_bytes").await == 0.0
                && broker
                    .fetch_metric("walbroker_broker_timelines")
                    .await
                    .unwrap()
                    == f64::from(is_awake)
                && self.store.list_objects(SEGMENTS_PREFIX).is_empty()
        })
        .await;
    }

    /// Calls `change` with the data and snapshot directories of each log node while all are down.
    async fn change_disks(&mut self, change: impl Fn(&Path, &Path) -> anyhow::Result<()>) {
        for name in LOG_NODES {
            let snapshot = self.cluster.get_directory().join(name.to_string());
            let node = self.cluster.get_node_mut(name);
            node.kill_process().unwrap();
            change(&node.data_directory, &snapshot).unwrap();
        }
        for name in LOG_NODES {
            self.cluster.get_node_mut(name).start_process().unwrap();
        }
        for name in LOG_NODES {
            self.cluster.wait_until_ready(name).await.unwrap();
        }
    }
}

#[tokio::test]
async fn segment_that_lands_after_the_deletion_is_removed() {
    let fixture = Fixture::start(StoreFault::Stall).await;
    fixture.delete_timeline().await;
    fixture.store.clear_faults();
    fixture
        .wait_for_requests(RequestMethod::Put, RequestOutcome::Created, 1)
        .await;
    fixture.wait_for_removal().await;
}

#[tokio::test]
async fn restoring_every_disk_does_not_restore_a_deleted_timeline() {
    let mut fixture = Fixture::start(StoreFault::Refusal).await;
    fixture.change_disks(snapshot_directory).await;
    fixture.delete_timeline().await;
    fixture.store.clear_faults();
    fixture
        .change_disks(|data_directory, snapshot| restore_directory(snapshot, data_directory))
        .await;
    // The other timeline is empty on three old disks, so it may have lost commits.
    let repair = ["timeline", "repair", "--all-empty", "--accept-loss"];
    let report = fixture.cluster.run_command(&repair).await;
    assert!(!report.contains(&fixture.timeline.to_string()), "{report}");
    fixture.wait_for_removal().await;

    let is_upload = |record: &RequestRecord| {
        record.key.starts_with(SEGMENTS_PREFIX) && record.outcome == RequestOutcome::Created
    };
    assert!(!fixture.store.take_records().iter().any(is_upload));
    assert!(fixture.client.open_writer(fixture.timeline).await.is_err());
    let requests = [TimelineRequest::new(fixture.timeline)];
    let catalog = fixture.client.get_catalog_client();
    catalog.create_timelines(&requests).await.unwrap_err();
}
