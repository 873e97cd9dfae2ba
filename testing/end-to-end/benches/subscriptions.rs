//! The delay from a commit until each of many subscribers has it, while each log node fails in turn.
//!
//! `cargo bench -p walbroker-end-to-end --bench subscriptions -- --tls`

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::task::JoinHandle;
use walbroker_client::{
    Client, ClientError, ConsumerSpec, GatewayClient, TimelineRequest, TimelineWriter,
};
use walbroker_core::{Lsn, NodeId, TenantId, TimelineId};
use walbroker_local_cluster::{ClusterSettings, LocalCluster, NodeName};
use walbroker_proto::Identity;

const TIMEOUT: Duration = Duration::from_secs(60);
/// Lets a restarted node catch up, and the streams find two sources.
const RECOVERY_DURATION: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Arguments {
    /// Use mutual TLS
    #[arg(long)]
    tls: bool,
    /// Subscribe with one client library, instead of one gateway connection per subscriber
    #[arg(long)]
    direct: bool,
    #[arg(long, default_value_t = 100)]
    subscribers: usize,
    /// Appends per second of each series. The intervals are exponential
    #[arg(long, value_delimiter = ',', default_value = "10,500")]
    rates: Vec<f64>,
    #[arg(long, default_value_t = 200)]
    record_bytes: usize,
    /// The length of each run. A fault starts after a fifth of it
    #[arg(long, default_value_t = 5)]
    seconds: u32,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    /// Resets the node's connections.
    Kill,
    /// Leaves them open and silent.
    Freeze,
}

struct Benchmark {
    cluster: LocalCluster,
    client: Client,
    arguments: Arguments,
}

/// Microseconds, for each pair of a record and a subscriber.
#[derive(Default)]
struct Delays {
    from_commit: Vec<u128>,
    from_due_time: Vec<u128>,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        return Ok(());
    }
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::start(ClusterSettings {
        page_server_count: 0,
        gateway_count: 1,
        use_tls: arguments.tls,
        ..ClusterSettings::new(env!("CARGO_BIN_EXE_walbroker-under-test"), directory.path())
    })
    .await?;
    let mut benchmark = Benchmark {
        client: cluster.connect_administrator(TIMEOUT).await?,
        cluster,
        arguments,
    };
    println!(
        "appends/s\tfault\trecords\tms from commit: p50, p99, max\tms from due time: p50, p99, max"
    );
    for rate in benchmark.arguments.rates.clone() {
        for fault in [Fault::None, Fault::Kill, Fault::Freeze] {
            let mut delays = Delays::default();
            // Two of the three nodes are sources.
            for id in 1..=3 {
                let node = NodeName::LogNode(NodeId(id));
                benchmark
                    .measure_run(rate, fault, node, &mut delays)
                    .await?;
            }
            let record_count = delays.from_commit.len() / benchmark.arguments.subscribers;
            let columns = [delays.from_commit, delays.from_due_time].map(format_percentiles);
            println!("{rate}\t{fault:?}\t{record_count}\t{}", columns.join("\t"));
        }
    }
    Ok(())
}

impl Benchmark {
    async fn measure_run(
        &mut self,
        rate: f64,
        fault: Fault,
        node: NodeName,
        delays: &mut Delays,
    ) -> Result<()> {
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::NONE),
            ..TimelineRequest::new(rand::random::<u128>().into())
        };
        let catalog = self.client.get_catalog_client();
        let timeline = catalog.create_timelines(&[request]).await?[0].id;
        let duration = Duration::from_secs(self.arguments.seconds.into());
        let (offsets, record_bytes) = (draw_offsets(rate, duration), self.arguments.record_bytes);
        let log = Bytes::from_iter(rand::random_iter().take(offsets.len() * record_bytes));
        let mut subscribers = Vec::new();
        for _ in 0..self.arguments.subscribers {
            let chunks = self.follow_timeline(timeline)?;
            subscribers.push(tokio::spawn(receive_log(chunks, log.clone(), record_bytes)));
        }
        let writer = self.client.open_writer(timeline).await?;
        tokio::time::sleep(RECOVERY_DURATION).await;

        let start_time = Instant::now();
        let due_times = Vec::from_iter(offsets.iter().map(|&offset| start_time + offset));
        let commits = spawn_writer(writer, log, record_bytes, due_times.clone());
        tokio::time::sleep(duration / 5).await;
        match fault {
            Fault::None => {}
            Fault::Kill => self.cluster.get_node_mut(node).kill_process()?,
            Fault::Freeze => self.cluster.get_node_mut(node).pause_process()?,
        }
        let commit_times = commits.await??;
        for subscriber in subscribers {
            let arrival_times = tokio::time::timeout(TIMEOUT, subscriber).await???;
            for (index, time) in arrival_times.into_iter().enumerate() {
                delays
                    .from_commit
                    .push((time - commit_times[index]).as_micros());
                delays
                    .from_due_time
                    .push((time - due_times[index]).as_micros());
            }
        }
        match fault {
            Fault::None => Ok(()),
            Fault::Kill => self.cluster.start_node(node).await,
            Fault::Freeze => self.cluster.get_node_mut(node).resume_process(),
        }
    }

    fn follow_timeline(
        &self,
        timeline: TimelineId,
    ) -> Result<BoxStream<'static, Result<Bytes, ClientError>>> {
        if self.arguments.direct {
            return Ok(self.client.get_reader().follow_timeline(timeline, Lsn(0)));
        }
        let identity = Identity::Writer(TenantId(0));
        let transport = self.cluster.create_transport_settings(identity)?;
        let client = GatewayClient::new(self.cluster.get_gateway_addresses(), &transport, TIMEOUT)?;
        let chunks = client.follow_timeline(timeline, Some(Lsn(0)));
        Ok(chunks.map_ok(|(_, data)| data).boxed())
    }
}

/// Returns the due times of a Poisson process, from its start.
fn draw_offsets(rate: f64, duration: Duration) -> Vec<Duration> {
    let add_interval = |offset: &Duration| {
        let interval = -(1.0 - rand::random::<f64>()).ln() / rate;
        Some(*offset + Duration::from_secs_f64(interval))
    };
    let offsets = std::iter::successors(Some(Duration::ZERO), add_interval);
    offsets.take_while(|&offset| offset < duration).collect()
}

/// Submits each record when it is due, and returns when each was acknowledged.
fn spawn_writer(
    writer: TimelineWriter,
    log: Bytes,
    record_bytes: usize,
    due_times: Vec<Instant>,
) -> JoinHandle<Result<Vec<Instant>>> {
    tokio::spawn(async move {
        let (sender, mut end_lsns) = tokio::sync::mpsc::unbounded_channel();
        let submit_records = async {
            for (record, due_time) in log.chunks(record_bytes).zip(due_times) {
                tokio::time::sleep_until(due_time.into()).await;
                sender.send(writer.submit_data(log.slice_ref(record)).await?)?;
            }
            drop(sender);
            anyhow::Ok(())
        };
        let record_commits = async {
            let mut commit_times = Vec::new();
            while let Some(end_lsn) = end_lsns.recv().await {
                writer.wait_for_commit(end_lsn).await?;
                commit_times.push(Instant::now());
            }
            Ok(commit_times)
        };
        Ok(tokio::try_join!(submit_records, record_commits)?.1)
    })
}

/// Checks every byte, and returns when each record was complete.
async fn receive_log(
    mut chunks: BoxStream<'static, Result<Bytes, ClientError>>,
    log: Bytes,
    record_bytes: usize,
) -> Result<Vec<Instant>> {
    let (mut offset, mut arrival_times) = (0, Vec::new());
    while offset < log.len() {
        let chunk = chunks.try_next().await?.context("the stream has ended")?;
        ensure!(
            log[offset..].starts_with(&chunk),
            "wrong bytes at LSN {offset}"
        );
        offset += chunk.len();
        arrival_times.resize(offset / record_bytes, Instant::now());
    }
    Ok(arrival_times)
}

fn format_percentiles(mut micros: Vec<u128>) -> String {
    micros.sort_unstable();
    let format_percentile = |percent| {
        let value = micros[(micros.len() - 1) * percent / 100];
        format!("{:.2}", value as f64 / 1000.0)
    };
    [50, 99, 100].map(format_percentile).join("\t")
}
