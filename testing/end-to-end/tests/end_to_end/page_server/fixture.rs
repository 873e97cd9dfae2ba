//! A cluster on the fault-injecting store, with timelines whose pages are checked against a model.

use std::sync::Arc;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_client::{Client, Page, PageReader, TimelineWriter};
use walbroker_core::progress::Progress;
use walbroker_core::{Lsn, NodeId};
use walbroker_harness::store_service::{
    FaultRule, RequestMethod, StoreFault, StoreService, StoreServiceSettings,
};
use walbroker_local_cluster::{ClusterSettings, FIRST_PAGE_SERVER_ID, LocalNode, NodeName};
use walbroker_page_core::{PAGE_SIZE, Record};
use walbroker_remote_store::keys::CHECKPOINTS_PREFIX;

use crate::support::{TIMEOUT, TestCluster, create_timelines, wait_until};

pub(super) const FIRST_SERVER_ID: NodeId = NodeId(FIRST_PAGE_SERVER_ID);
pub(super) const FIRST_SERVER: NodeName = NodeName::PageServer(FIRST_SERVER_ID);
pub(super) const PAGE_COUNT: usize = 4;
pub(super) const TIMELINE_COUNT: usize = 6;
const SEGMENT_BYTES: u64 = 16 << 10;

pub(super) struct ModelTimeline {
    pub(super) spec: TimelineSpec,
    pub(super) writer: TimelineWriter,
    pub(super) pages: Vec<Vec<u8>>,
    random: SmallRng,
}

impl ModelTimeline {
    /// Applies an update to the model, and returns its record.
    pub(super) fn update_page(&mut self, page_number: u32, offset: u16, data: &[u8]) -> Vec<u8> {
        self.pages[page_number as usize][offset.into()..][..data.len()].copy_from_slice(data);
        encode_record(Record::Update {
            page_number,
            offset,
            data,
        })
    }

    /// Appends more than a segment of updates.
    pub(super) async fn append_updates(&mut self) {
        let mut log = Vec::new();
        for _ in 0..12 {
            let data = vec![self.random.random(); self.random.random_range(1..200)];
            let (page_number, offset) = (
                self.random.random_range(0..PAGE_COUNT as u32),
                self.random.random_range(0..7992),
            );
            log.extend(self.update_page(page_number, offset, &data));
            log.extend(encode_record(Record::Filler {
                data: &[0; SEGMENT_BYTES as usize / 10],
            }));
        }
        self.writer.append(log).await.unwrap();
    }

    pub(super) fn get_commit_lsn(&self) -> Lsn {
        self.writer.get_commit_lsn()
    }
}

pub(super) fn encode_record(record: Record<'_>) -> Vec<u8> {
    let mut encoded = Vec::new();
    record.encode_into(&mut encoded).unwrap();
    encoded
}

/// Selects the writes of checkpoint objects and manifests.
pub(super) fn create_checkpoint_fault(fault: StoreFault) -> FaultRule {
    FaultRule {
        key_prefix: CHECKPOINTS_PREFIX.to_owned(),
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(fault)
    }
}

/// Returns a cluster of stopped nodes whose page servers checkpoint often, and its store.
pub(super) async fn create_cluster(
    adjust: impl FnOnce(&mut ClusterSettings),
) -> (TestCluster, StoreService) {
    let store = StoreService::start(StoreServiceSettings::new(std::env::temp_dir())).unwrap();
    let cluster = TestCluster::create(|settings| {
        settings.store = Some(store.get_store_settings("cluster"));
        settings.page_server_arguments = vec!["--checkpoint-interval=200ms".to_owned()];
        adjust(settings);
    });
    (cluster.await, store)
}

pub(super) struct Fixture {
    pub(super) cluster: TestCluster,
    pub(super) store: StoreService,
    pub(super) client: Client,
    pub(super) reader: PageReader,
    pub(super) timelines: Vec<ModelTimeline>,
}

impl Fixture {
    pub(super) async fn start(adjust: impl FnOnce(&mut ClusterSettings)) -> Self {
        let (cluster, store) = create_cluster(adjust).await;
        Self::start_cluster(cluster, store).await
    }

    pub(super) async fn start_cluster(mut cluster: TestCluster, store: StoreService) -> Self {
        cluster.start_nodes().await.unwrap();
        let client = cluster.connect_client().await;
        let mut timelines = Vec::new();
        for (spec, seed) in create_timelines(&client, TIMELINE_COUNT, SEGMENT_BYTES)
            .await
            .into_iter()
            .zip(0..)
        {
            timelines.push(ModelTimeline {
                spec,
                writer: client.open_writer(spec.id).await.unwrap(),
                pages: vec![vec![0; PAGE_SIZE]; PAGE_COUNT],
                random: SmallRng::seed_from_u64(seed),
            });
        }
        let reader = client.create_page_reader();
        Self {
            cluster,
            store,
            client,
            reader,
            timelines,
        }
    }

    pub(super) fn get_first_server(&mut self) -> &mut LocalNode {
        self.cluster.get_node_mut(FIRST_SERVER)
    }

    pub(super) async fn crash_first_server(&mut self) {
        self.get_first_server().kill_process().unwrap();
        self.cluster.start_node(FIRST_SERVER).await.unwrap();
    }

    /// Returns a metric of the first page server.
    pub(super) async fn fetch_metric(&self, name: &str) -> f64 {
        let name = format!("walbroker_page_server_{name}");
        self.cluster
            .get_node(FIRST_SERVER)
            .fetch_metric(&name)
            .await
            .unwrap()
    }

    pub(super) async fn fetch_catalog(&self) -> Arc<Catalog> {
        self.client
            .get_catalog_client()
            .refresh_catalog()
            .await
            .unwrap()
    }

    pub(super) async fn append_updates(&mut self) {
        join_all(self.timelines.iter_mut().map(ModelTimeline::append_updates)).await;
    }

    pub(super) async fn read_page(&self, timeline: &ModelTimeline, page_number: u32) -> Page {
        self.reader
            .get_page(
                timeline.spec.id,
                page_number,
                timeline.get_commit_lsn(),
                TIMEOUT,
            )
            .await
            .unwrap()
    }

    pub(super) async fn verify_timeline(&self, timeline: &ModelTimeline) {
        for (expected, page_number) in timeline.pages.iter().zip(0..) {
            let page = self.read_page(timeline, page_number).await;
            assert_eq!(page.lsn, timeline.get_commit_lsn());
            assert!(
                page.data == *expected,
                "page {page_number} of {} differs",
                timeline.spec.id
            );
        }
    }

    pub(super) async fn verify_pages(&self) {
        join_all(
            self.timelines
                .iter()
                .map(|timeline| self.verify_timeline(timeline)),
        )
        .await;
    }

    pub(super) async fn fetch_progress(&self, timeline: &ModelTimeline) -> Vec<Progress> {
        let fetch_state = |node| {
            self.client
                .get_reader()
                .get_replica_state(node, timeline.spec.id)
        };
        let mut progress = Vec::new();
        wait_until("all replicas answer", async || {
            let states = join_all(timeline.spec.membership.members.map(fetch_state)).await;
            progress = states
                .into_iter()
                .flatten()
                .map(|state| state.progress)
                .collect();
            progress.len() == 3
        })
        .await;
        progress
    }

    /// Waits until every replica knows its whole log as checkpointed, and has trimmed it.
    pub(super) async fn wait_until_trimmed(&self) {
        for timeline in &self.timelines {
            let lsn = timeline.get_commit_lsn();
            let expected = (lsn, timeline.spec.segment_size.round_down(lsn));
            wait_until("the log is checkpointed and trimmed", async || {
                let replicas = self.fetch_progress(timeline).await;
                replicas
                    .iter()
                    .all(|progress| (progress.page_durable_lsn, progress.start_lsn) == expected)
            })
            .await;
        }
    }
}
