//! A seeded history of appends, branches, expiries, deletions, crashes and a bucket's recovery, with TLS
//! and hibernation. Every answer is compared with a model.
//!
//! `WALBROKER_TEST_HISTORY_SEEDS=FIRST..END` selects other seeds.

use std::path::Path;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use walbroker_client::Client;
use walbroker_core::{Lsn, NodeId};
use walbroker_harness::faults::disk::{restore_directory, snapshot_directory};
use walbroker_local_cluster::NodeName;
use walbroker_proto::v1::GetPageRequest;
use walbroker_proto::v1::pages_client::PagesClient;

use super::fixture::FIRST_SERVER;
use super::hibernation::{SECOND_SERVER, wait_until_asleep};
use super::history::{Log, SEGMENT_BYTES, delete_timeline};
use super::live_backups::recover_twice;
use crate::support::{TestCluster, wait_for_status_text, wait_until};

#[derive(Clone, Copy, Debug)]
enum Step {
    Append,
    Branch,
    Expire,
    Delete,
    Hibernate,
    CrashLogNode,
    CrashPageServer,
}

/// Each round takes these in a random order, so that every seed has every kind.
const ROUND_STEPS: [Step; 11] = {
    use Step::*;
    [
        Append,
        Append,
        Append,
        Branch,
        Branch,
        Expire,
        Expire,
        Delete,
        Hibernate,
        CrashLogNode,
        CrashPageServer,
    ]
};

struct ModelLog {
    log: Log,
    /// The first LSN that no request has given up.
    first_lsn: Lsn,
}

struct History {
    cluster: TestCluster,
    client: Client,
    logs: Vec<ModelLog>,
    random: SmallRng,
}

impl History {
    async fn start(seed: u64) -> Self {
        let cluster = TestCluster::start(|settings| {
            (settings.store, settings.use_tls) = (None, true);
            settings.page_server_count = 2;
            settings.log_node_arguments = vec!["--hibernation-delay=1s".to_owned()];
            settings.page_server_arguments = vec!["--checkpoint-interval=200ms".to_owned()];
        })
        .await;
        let client = cluster.connect_client().await;
        let mut logs = Vec::new();
        for _ in 0..2 {
            let mut log = Log::create(&client, SEGMENT_BYTES).await;
            log.append_updates(&client, 30).await;
            let first_lsn = Lsn(0);
            logs.push(ModelLog { log, first_lsn });
        }
        Self {
            cluster,
            client,
            logs,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    async fn run_round(&mut self) {
        let mut steps = ROUND_STEPS;
        steps.shuffle(&mut self.random);
        for step in steps {
            let index = self.random.random_range(0..self.logs.len());
            eprintln!("{step:?} on timeline {}", self.logs[index].log.id);
            self.run_step(step, index).await;
            let index = self.random.random_range(0..self.logs.len());
            self.verify_log(index).await;
        }
    }

    async fn run_step(&mut self, step: Step, index: usize) {
        match step {
            Step::Append => self.append_updates(index).await,
            Step::Branch => {
                let lsn = self.choose_lsn(index);
                let ModelLog { log, first_lsn } = &self.logs[index];
                let (mut branch, first_lsn) =
                    (log.create_branch(&self.client, lsn).await, *first_lsn);
                branch.complete_record(&self.client, log).await;
                self.logs.push(ModelLog {
                    log: branch,
                    first_lsn,
                });
            }
            Step::Expire => self.expire_log(index).await,
            Step::Delete if self.logs.len() == 1 => {}
            Step::Delete => delete_timeline(&self.client, &self.logs.remove(index).log).await,
            Step::Hibernate => wait_until_asleep(&self.cluster).await,
            Step::CrashLogNode => {
                let name = NodeName::LogNode(NodeId(self.random.random_range(1..=3)));
                self.crash_node(name, index).await;
            }
            Step::CrashPageServer => {
                let name = *[FIRST_SERVER, SECOND_SERVER]
                    .choose(&mut self.random)
                    .unwrap();
                self.crash_node(name, index).await;
            }
        }
    }

    /// Returns an LSN above the first readable one, often inside a record.
    fn choose_lsn(&mut self, index: usize) -> Lsn {
        let ModelLog { log, first_lsn } = &self.logs[index];
        Lsn(self
            .random
            .random_range(first_lsn.0 + 1..=log.get_end_lsn().0))
    }

    async fn append_updates(&mut self, index: usize) {
        let count = self.random.random_range(1..30);
        let log = &mut self.logs[index].log;
        log.append_updates(&self.client, count).await;
    }

    /// A branch or a late checkpoint can keep more than the request, but nothing may keep less.
    async fn expire_log(&mut self, index: usize) {
        // The model needs one byte above the first LSN.
        let lsn = Lsn(self.choose_lsn(index).0 - 1);
        let ModelLog { log, first_lsn } = &mut self.logs[index];
        let mut start_lsn = None;
        wait_until("the expiry is answered", async || {
            let result = self.client.expire_log(log.id, lsn).await;
            start_lsn = (result.inspect_err(|error| eprintln!("{error}")).ok())
                .map(|result| result.archive_start_lsn);
            start_lsn.is_some()
        })
        .await;
        let start_lsn = start_lsn.unwrap();
        assert!((*first_lsn..=lsn).contains(&start_lsn), "{start_lsn}");
        *first_lsn = start_lsn;
    }

    /// Writes and reads while the node is down.
    async fn crash_node(&mut self, name: NodeName, index: usize) {
        self.cluster.get_node_mut(name).kill_process().unwrap();
        self.append_updates(index).await;
        self.logs[index].log.verify_pages(&self.client).await;
        self.cluster.start_node(name).await.unwrap();
        // One failure at a time is the promise.
        wait_for_status_text(&self.cluster, "health: ok", true).await;
    }

    /// Checks the retained bytes, the current pages, and a past page on the owner and on the follower.
    async fn verify_log(&mut self, index: usize) {
        let lsn = self.choose_lsn(index);
        let ModelLog { log, first_lsn } = &self.logs[index];
        log.verify_bytes(&self.client, *first_lsn).await;
        log.verify_pages(&self.client).await;
        log.verify_past_pages(&self.client, lsn).await;
        let request = GetPageRequest {
            timeline: log.id.to_string(),
            min_lsn: lsn.0,
            ..GetPageRequest::default()
        };
        for server in [FIRST_SERVER, SECOND_SERVER] {
            let address = self.cluster.get_node(server).address.to_string();
            let channel =
                (self.client.get_transport()).create_lazy_channel(&address, server.to_identity());
            let (mut pages, mut page) = (PagesClient::new(channel.unwrap()), None);
            wait_until(&format!("{server} returns the past page"), async || {
                let response = pages.get_past_page(request.clone()).await;
                page = response.inspect_err(|error| eprintln!("{error}")).ok();
                page.is_some()
            })
            .await;
            let data = page.unwrap().into_inner().data;
            assert!(data == log.build_pages(lsn)[0], "{server} at {lsn}");
        }
    }

    async fn verify_logs(&mut self) {
        for index in 0..self.logs.len() {
            self.verify_log(index).await;
        }
    }
}

async fn run_history(seed: u64) {
    eprintln!("seed {seed}");
    let mut history = History::start(seed).await;
    let store = history.cluster.get_store_settings().store.unwrap();
    let catalog = Path::new(&store).join("catalog");
    let backup = history.cluster.get_directory().join("catalog-backup");
    history.run_round().await;
    // A backup in key order has an older catalog than log and pages, and the disks have the rest.
    wait_until("a copy succeeds", async || {
        snapshot_directory(&catalog, &backup).is_ok()
    })
    .await;
    history.run_round().await;
    history.cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &catalog).unwrap();
    let report = recover_twice(&history.cluster).await;
    assert!(report.contains("no committed byte"), "{report}");
    history.cluster.start_nodes().await.unwrap();
    history.client = history.cluster.connect_client().await;
    wait_for_status_text(&history.cluster, "health: ok", true).await;
    history.verify_logs().await;
    history.run_round().await;
    history.verify_logs().await;
    history.cluster.run_command(&["store", "verify"]).await;
}

#[tokio::test]
async fn random_history_matches_its_model() {
    let seeds = std::env::var("WALBROKER_TEST_HISTORY_SEEDS").unwrap_or("0..2".to_owned());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        run_history(seed).await;
    }
}
