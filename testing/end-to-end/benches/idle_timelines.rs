//! Creates many idle timelines, and restarts, reboots and replaces their log nodes.
//!
//! Run it with `cargo bench --bench idle_timelines`. Each store request takes 25 ms, and 200 ms at p99.

#[path = "../tests/end_to_end/support.rs"]
pub mod support;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use clap::{Parser, ValueEnum};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, sleep_until};
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::{Client, ClientSettings};
use walbroker_core::{NodeId, TimelineId};
use walbroker_harness::polling::wait_with_timeout;
use walbroker_harness::store_service::{StoreLatency, StoreService, StoreServiceSettings};
use walbroker_local_cluster::{LocalNode, NodeName};
use walbroker_page_core::Record;
use walbroker_proto::Identity;

use crate::support::{BINARY, TestCluster, create_timelines};

const TIMEOUT: Duration = Duration::from_mins(10);
const APPEND_INTERVAL: Duration = Duration::from_millis(20);
const PROBED_TIMELINE_COUNT: usize = 10;
const REQUEST_SIZE: usize = 20_000;
const BURST_SECONDS: u32 = 15;
const SEGMENT_BYTES: u64 = 16 << 20;
const UNVERIFIED_METRIC: &str = "walbroker_log_node_unverified_replicas";

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Step {
    /// Create single timelines at `burst_rate`, from all clients
    Burst,
    /// Kill a log node, and start it
    Restart,
    /// Reboot all log nodes and page servers
    RebootAll,
    /// Reboot a log node 11 s after the death of another
    RebootBesideDeadNode,
    /// Start the log nodes of one rack with empty disks
    WipeRack,
    /// Move the replicas of one rack to new log nodes. It must be the last step
    ReplaceRack,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    nodes_per_rack: u32,
    #[arg(long, default_value_t = 667_000)]
    timelines: usize,
    /// Clients that create timelines at the same time
    #[arg(long, default_value_t = 30)]
    clients: usize,
    /// Creations per second in the step `burst`
    #[arg(long, default_value_t = 5000)]
    burst_rate: u32,
    /// How many of the timelines get a record
    #[arg(long, default_value_t = 0)]
    written_timelines: usize,
    /// Further timelines on stopped nodes, which cost the others only their catalog entries
    #[arg(long, default_value_t = 0)]
    foreign_timelines: usize,
    /// Creations and deletions per second during the replacement
    #[arg(long, default_value_t = 0)]
    churn_rate: usize,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "restart,reboot-all,reboot-beside-dead-node"
    )]
    steps: Vec<Step>,
    /// Executable of the nodes
    #[arg(long, default_value = BINARY)]
    binary: PathBuf,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

/// When each append of the probed timelines was due, and when it has committed.
type Commits = Arc<Mutex<Vec<(Instant, Instant)>>>;

fn encode_record() -> Vec<u8> {
    let mut record = Vec::new();
    let filler = Record::Filler { data: &[1; 200] };
    filler.encode_into(&mut record).unwrap();
    record
}

async fn probe_timeline(client: Client, timeline: TimelineId, commits: Commits) {
    let mut ticks = interval(APPEND_INTERVAL);
    loop {
        let Ok(writer) = client.open_writer(timeline).await else {
            continue;
        };
        loop {
            let due_time = ticks.tick().await;
            if writer.append(encode_record()).await.is_err() {
                break;
            }
            commits.lock().unwrap().push((due_time, Instant::now()));
        }
    }
}

/// Creates and deletes `rate` timelines a second, in requests of ten.
async fn run_churn(client: Client, rate: usize) {
    let mut ticks = interval(Duration::from_secs(10) / rate as u32);
    loop {
        ticks.tick().await;
        let client = client.clone();
        tokio::spawn(async move {
            let specs = create_timelines(&client, 10, SEGMENT_BYTES).await;
            let ids = Vec::from_iter(specs.iter().map(|spec| spec.id));
            let catalog = client.get_catalog_client();
            catalog.delete_timelines(&ids).await.unwrap();
        });
    }
}

fn get_log_node(id: u32) -> NodeName {
    NodeName::LogNode(NodeId(id))
}

fn power_off_node(node: &mut LocalNode) {
    node.kill_process().unwrap();
    _ = std::fs::remove_dir_all(&node.runtime_directory);
}

struct Bench {
    arguments: Arguments,
    cluster: TestCluster,
    store: StoreService,
    commits: Commits,
}

impl Bench {
    async fn connect_client(&self) -> Client {
        let settings = ClientSettings {
            timeout: TIMEOUT,
            transport: (self.cluster.create_transport_settings(Identity::Admin)).unwrap(),
            ..ClientSettings::from_nodes(self.cluster.get_log_node_addresses())
        };
        Client::connect_without_listing(&settings).await.unwrap()
    }

    async fn connect_clients(&self) -> Vec<Client> {
        join_all((0..self.arguments.clients).map(|_| self.connect_client())).await
    }

    async fn measure_burst(&self) {
        let (clients, rate) = (self.connect_clients().await, self.arguments.burst_rate);
        let (mut tasks, start_time) = (JoinSet::new(), Instant::now());
        for index in 0..rate * BURST_SECONDS {
            let due_time = start_time + Duration::from_secs(1) * index / rate;
            if due_time > Instant::now() {
                sleep_until(due_time).await;
            }
            let client = clients[rand::random_range(0..clients.len())].clone();
            tasks.spawn(async move {
                create_timelines(&client, 1, SEGMENT_BYTES).await;
                due_time.elapsed()
            });
        }
        let mut latencies = tasks.join_all().await;
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        let commit_p99 = self.compute_commit_p99(start_time);
        println!("creation p50 {p50:.1?} and p99 {p99:.1?}, commit p99 {commit_p99:.1?}");
    }

    async fn add_log_node(&mut self, id: u32, rack: u32) -> NodeName {
        let name = get_log_node(id);
        let node = self.cluster.add_node(name, &format!("rack-{rack}"));
        node.unwrap().store = self.store.get_store_settings(&name.to_string());
        self.cluster.start_node(name).await.unwrap();
        name
    }

    async fn create_idle_timelines(&mut self) {
        let (count, start_time) = (self.arguments.timelines, Instant::now());
        let clients = self.connect_clients().await;
        let create_part = |(first, client): (usize, &Client)| {
            let (count, client) = (REQUEST_SIZE.min(count - first), client.clone());
            tokio::spawn(async move { create_timelines(&client, count, SEGMENT_BYTES).await })
        };
        let parts = (0..count).step_by(REQUEST_SIZE).zip(clients.iter().cycle());
        let specs = stream::iter(parts)
            .map(create_part)
            .buffer_unordered(clients.len());
        let ids = specs.flat_map(|specs| stream::iter(specs.unwrap()).map(|spec| spec.id));
        let ids: Vec<_> = ids.collect().await;
        println!(
            "creation: {:.0} a second, commit p99 {:.1?}",
            count as f64 / start_time.elapsed().as_secs_f64(),
            self.compute_commit_p99(start_time)
        );
        for ids in ids[..self.arguments.written_timelines].chunks(REQUEST_SIZE) {
            let client = self.connect_client().await;
            client
                .get_catalog_client()
                .look_up_timelines(ids)
                .await
                .unwrap();
            let write_record = async |&id| {
                let writer = client.open_writer(id).await.unwrap();
                writer.append(encode_record()).await.unwrap();
            };
            stream::iter(ids)
                .for_each_concurrent(1024, write_record)
                .await;
            client.close().await;
        }
        if self.arguments.foreign_timelines > 0 {
            let start_time = Instant::now();
            self.create_foreign_timelines().await;
            println!("foreign timelines: {:.1?}", start_time.elapsed());
        }
        wait_with_timeout(TIMEOUT, "all replicas hibernate", async || {
            let name = "walbroker_log_node_hibernating_replicas";
            self.sum_metric(name).await >= Some(3.0 * ids.len() as f64)
        })
        .await;
    }

    async fn create_foreign_timelines(&mut self) {
        let members = [91, 92, 93].map(NodeId);
        for member in members {
            let name = self.add_log_node(member.0, member.0).await;
            self.cluster.get_node_mut(name).kill_process().unwrap();
        }
        let create_part = async |_| {
            let requests = Vec::from_iter((0..REQUEST_SIZE).map(|_| TimelineRequest {
                members: Some(members),
                consumer: Some(ConsumerSpec::NONE),
                ..TimelineRequest::new(rand::random::<u128>().into())
            }));
            let client = self.connect_client().await;
            let catalog = client.get_catalog_client();
            catalog.create_timelines(&requests).await.unwrap();
        };
        let parts = 0..self.arguments.foreign_timelines / REQUEST_SIZE;
        stream::iter(parts)
            .for_each_concurrent(self.arguments.clients, create_part)
            .await;
    }

    fn iter_running_log_nodes(&self) -> impl Iterator<Item = &LocalNode> {
        (self.cluster.iter_nodes())
            .filter(|node| matches!(node.name, NodeName::LogNode(_)) && node.get_pid().is_some())
    }

    async fn sum_metric(&self, name: &str) -> Option<f64> {
        let mut sum = 0.0;
        for node in self.iter_running_log_nodes() {
            sum += node.fetch_metric(name).await.ok()?;
        }
        Some(sum)
    }

    /// Starts `names` at once, and prints when they are ready and verified, and when commits resume.
    async fn measure_start(&mut self, names: &[NodeName]) {
        let start_time = Instant::now();
        for &name in names {
            self.cluster.get_node_mut(name).start_process().unwrap();
        }
        for node in self.iter_running_log_nodes() {
            node.wait_until_ready().await;
        }
        let ready_duration = start_time.elapsed();
        let is_verified = async || self.sum_metric(UNVERIFIED_METRIC).await == Some(0.0);
        wait_with_timeout(TIMEOUT, "all replicas are verified", is_verified).await;
        let verified_duration = start_time.elapsed();
        let mut commit_time = None;
        wait_with_timeout(TIMEOUT, "a record commits", async || {
            let commits = self.commits.lock().unwrap();
            commit_time = (commits.iter().map(|commit| commit.1)).find(|&time| time > start_time);
            commit_time.is_some()
        })
        .await;
        println!(
            "ready {ready_duration:.2?}, first commit {:.2?}, verified {verified_duration:.2?}, commit p99 {:.1?}",
            commit_time.unwrap() - start_time,
            self.compute_commit_p99(start_time),
        );
    }

    fn kill_rack(&mut self) -> Vec<NodeName> {
        let indexes = 1..=self.arguments.nodes_per_rack;
        let names = Vec::from_iter(indexes.map(|index| get_log_node(3 * index)));
        for &name in &names {
            self.cluster.get_node_mut(name).kill_process().unwrap();
        }
        names
    }

    async fn replace_rack(&mut self) {
        let node_count = self.arguments.nodes_per_rack;
        let client = self.connect_client().await;
        self.kill_rack();
        for index in 1..=node_count {
            self.add_log_node(100 + index, 4).await;
        }
        if self.arguments.churn_rate > 0 {
            tokio::spawn(run_churn(client, self.arguments.churn_rate));
        }
        let coordinator = self.cluster.get_node(get_log_node(1));
        let count_replicas = async || {
            let count = coordinator.fetch_metric("walbroker_log_node_dead_replicas");
            count.await.unwrap()
        };
        let has_begun = async || count_replicas().await > 0.0;
        wait_with_timeout(TIMEOUT, "the replacement begins", has_begun).await;
        let (start_time, replica_count) = (Instant::now(), count_replicas().await);
        let has_ended = async || count_replicas().await == 0.0;
        wait_with_timeout(TIMEOUT, "the replacement ends", has_ended).await;
        let duration = start_time.elapsed();
        println!(
            "{replica_count} replicas in {duration:.1?}: {:.0} a second for each new node, commit p99 {:.1?}",
            replica_count / duration.as_secs_f64() / f64::from(node_count),
            self.compute_commit_p99(start_time),
        );
    }

    fn compute_commit_p99(&self, start_time: Instant) -> Duration {
        let mut commits = self.commits.lock().unwrap();
        commits.retain(|commit| commit.1 > start_time);
        let mut latencies = Vec::from_iter(commits.iter().map(|(due, end)| *end - *due));
        latencies.sort();
        latencies[latencies.len() * 99 / 100]
    }

    async fn run_step(&mut self, step: Step) {
        let [second, third] = [2, 3].map(get_log_node);
        match step {
            Step::Burst => self.measure_burst().await,
            Step::Restart => {
                self.cluster.get_node_mut(third).kill_process().unwrap();
                self.measure_start(&[third]).await
            }
            Step::RebootAll => {
                let mut names = Vec::new();
                for node in self.cluster.iter_nodes_mut() {
                    if node.name.get_node_id().is_some() && node.get_pid().is_some() {
                        power_off_node(node);
                        names.push(node.name);
                    }
                }
                self.measure_start(&names).await
            }
            Step::RebootBesideDeadNode => {
                self.cluster.get_node_mut(third).kill_process().unwrap();
                sleep(Duration::from_secs(11)).await;
                power_off_node(self.cluster.get_node_mut(second));
                self.measure_start(&[second]).await;
                self.measure_start(&[third]).await
            }
            Step::WipeRack => {
                let names = self.kill_rack();
                for &name in &names {
                    self.cluster.get_node_mut(name).wipe_disk().unwrap();
                }
                self.measure_start(&names).await
            }
            Step::ReplaceRack => self.replace_rack().await,
        }
    }

    fn print_usage(&self) {
        for node in self.iter_running_log_nodes() {
            let usage = node.read_usage().unwrap();
            let (mib, peak_mib) = (usage.rss_bytes >> 20, usage.peak_rss_bytes >> 20);
            println!(
                "  {}: {:.1?} of processor time, {mib} MiB, peak {peak_mib} MiB",
                node.name, usage.cpu_time
            );
        }
    }
}

#[tokio::main]
async fn main() {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir().unwrap());
    let store = StoreService::start(StoreServiceSettings {
        latency: StoreLatency {
            p50: Duration::from_millis(25),
            p99: Duration::from_millis(200),
        },
        ..StoreServiceSettings::new(directory.path())
    })
    .unwrap();
    let steps = arguments.steps.clone();
    let mut cluster = TestCluster::create(|settings| {
        settings.binary = arguments.binary.clone();
        settings.store = Some(store.get_store_settings("client"));
        settings.log_node_count = 3 * arguments.nodes_per_rack;
        (settings.page_server_count, settings.use_tls) = (2, true);
        if matches!(steps.last(), Some(Step::ReplaceRack)) {
            (settings.log_node_arguments).push("--replacement-timeout=15s".into());
        }
    })
    .await;
    cluster.start_nodes().await.unwrap();
    let mut bench = Bench {
        arguments,
        cluster,
        store,
        commits: Commits::default(),
    };
    let client = bench.connect_client().await;
    for spec in create_timelines(&client, PROBED_TIMELINE_COUNT, SEGMENT_BYTES).await {
        let commits = bench.commits.clone();
        tokio::spawn(probe_timeline(client.clone(), spec.id, commits));
    }
    bench.create_idle_timelines().await;
    for step in steps {
        sleep(Duration::from_secs(3)).await;
        bench.print_usage();
        println!("{step:?}:");
        bench.run_step(step).await;
    }
    bench.print_usage();
}
