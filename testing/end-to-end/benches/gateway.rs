//! What a gateway adds to a commit, what an append costs it, and how soon clients leave a dead one.
//!
//! `cargo bench -p walbroker-end-to-end --bench gateway -- --tls --gateway-cpus 0-3`

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::TryStreamExt;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rustix::time::{ClockId, clock_gettime};
use walbroker_client::internal::RoutedWriter;
use walbroker_client::{
    Client, ConsumerSpec, GatewayClient, TimelineRequest, Transport, TransportSettings,
    WriterEvent, WriterOptions,
};
use walbroker_core::{Lsn, NodeId, TenantId, TimelineId};
use walbroker_local_cluster::{ClusterSettings, LocalCluster, LocalNode, NodeName};
use walbroker_proto::Identity;
use walbroker_proto::v1::gateway_client::GatewayClient as GrpcClient;
use walbroker_proto::v1::{AppendRequest, OpenTimelineRequest};

const TIMEOUT: Duration = Duration::from_secs(60);
const TENANT: TenantId = TenantId(0);
const FLOODING_TENANT: TenantId = TenantId(1);
const WRITER: Identity = Identity::Writer(TENANT);
const FIRST_GATEWAY: NodeName = NodeName::Gateway(NodeId(1));
const RECORD_BYTES: usize = 200;
const TICK_INTERVAL: Duration = Duration::from_millis(1);
const WARMUP: Duration = Duration::from_secs(1);

type Fault = fn(&mut LocalNode) -> Result<()>;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    Latency,
    Throughput,
    Isolation,
    Failover,
}

#[derive(Parser)]
struct Arguments {
    /// The parts to run [default: all]
    parts: Vec<Part>,
    /// Use mutual TLS
    #[arg(long)]
    tls: bool,
    /// The CPUs to which `taskset` confines the gateways
    #[arg(long, value_name = "LIST")]
    gateway_cpus: Option<String>,
    /// Further flag for the gateways; repeatable
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    gateway_flag: Vec<String>,
    #[arg(long, default_value_t = 10_000)]
    timelines: usize,
    /// Appends per second of the throughput part
    #[arg(long, default_value_t = 200_000.0)]
    rate: f64,
    /// The Zipf exponent that divides that rate among the timelines
    #[arg(long, default_value_t = 0.5)]
    zipf: f64,
    /// The length of each run
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

struct Benchmark {
    cluster: LocalCluster,
    client: Client,
    arguments: Arguments,
}

/// One timeline under load.
#[derive(Default)]
struct TimelineLoad {
    end_lsn: Lsn,
    /// The end and the due time of each uncommitted record.
    records: VecDeque<(Lsn, Instant)>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        return Ok(());
    }
    let directory = tempfile::tempdir()?;
    let mut cluster = LocalCluster::create(ClusterSettings {
        page_server_count: 0,
        gateway_count: 2,
        use_tls: arguments.tls,
        gateway_arguments: arguments.gateway_flag.clone(),
        ..ClusterSettings::new(env!("CARGO_BIN_EXE_walbroker-under-test"), directory.path())
    })
    .await?;
    for node in cluster.iter_nodes_mut() {
        if let (NodeName::Gateway(_), Some(cpus)) = (node.name, &arguments.gateway_cpus) {
            node.launcher
                .splice(0..0, ["taskset", "--cpu-list", cpus].map(Into::into));
        }
    }
    cluster.start_nodes().await?;
    let client = cluster.connect_administrator(TIMEOUT).await?;
    let parts = arguments.parts.clone();
    let is_selected = |part| parts.is_empty() || parts.contains(&part);
    let mut benchmark = Benchmark {
        cluster,
        client,
        arguments,
    };
    if is_selected(Part::Latency) {
        benchmark.measure_latency().await?;
    }
    if is_selected(Part::Throughput) {
        benchmark.measure_throughput().await?;
    }
    if is_selected(Part::Isolation) {
        benchmark.measure_isolation().await?;
    }
    if is_selected(Part::Failover) {
        benchmark.measure_failover().await?;
    }
    Ok(())
}

/// Returns the median, the 99th percentile and the maximum, in milliseconds.
fn format_latencies(latencies: &mut [Duration]) -> String {
    latencies.sort_unstable();
    let get_millis =
        |percent: usize| latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    format!(
        "{:.3}\t{:.3}\t{:.3}",
        get_millis(50),
        get_millis(99),
        get_millis(100)
    )
}

/// Each 8 bytes hold their own LSN and the timeline, so that a read can check them.
fn build_record(timeline: TimelineId, lsn: Lsn) -> Bytes {
    let mut record = vec![0; RECORD_BYTES];
    for (word, lsn) in record.chunks_exact_mut(8).zip((lsn.0..).step_by(8)) {
        word.copy_from_slice(&(lsn ^ timeline.high ^ timeline.low).to_le_bytes());
    }
    record.into()
}

/// Keeps 200 appends of each timeline in flight, and returns how many have committed.
async fn flood_gateway(
    address: String,
    transport: TransportSettings,
    timelines: Vec<TimelineId>,
    is_stopped: Arc<AtomicBool>,
) -> Result<u64> {
    let mut writer = GatewayClient::new([address], &transport, TIMEOUT)?.create_batch_writer();
    timelines
        .into_iter()
        .for_each(|timeline| writer.open_timeline(timeline));
    let (record, mut commit_count) = (Bytes::from(vec![0; RECORD_BYTES]), 0);
    while !is_stopped.load(Ordering::Relaxed) {
        for (timeline, event) in writer.next_events().await {
            let append_count = match event {
                WriterEvent::Opened { .. } => 200,
                WriterEvent::Committed { .. } => 1,
                event => bail!("timeline {timeline}: {event:?}"),
            };
            commit_count += u64::from(append_count == 1);
            for _ in 0..append_count {
                writer.append_data(timeline, record.clone())?;
            }
        }
    }
    Ok(commit_count)
}

impl Benchmark {
    /// The low half of each id is its index.
    async fn create_timelines(&self, tenant: TenantId, count: usize) -> Result<Vec<TimelineId>> {
        let high = rand::random::<u64>() >> 2;
        let timelines = Vec::from_iter((0..count as u64).map(|low| TimelineId { high, low }));
        let build_request = |&id| TimelineRequest {
            tenant,
            consumer: Some(ConsumerSpec::NONE),
            ..TimelineRequest::new(id)
        };
        let requests = Vec::from_iter(timelines.iter().map(build_request));
        self.client
            .get_catalog_client()
            .create_timelines(&requests)
            .await?;
        Ok(timelines)
    }

    fn create_gateway_client(&self) -> Result<GatewayClient> {
        let transport = self.cluster.create_transport_settings(WRITER)?;
        Ok(GatewayClient::new(
            self.cluster.get_gateway_addresses(),
            &transport,
            TIMEOUT,
        )?)
    }

    fn create_writer(&self, uses_gateway: bool) -> Result<RoutedWriter> {
        Ok(if uses_gateway {
            RoutedWriter::Gateway(self.create_gateway_client()?.create_batch_writer())
        } else {
            RoutedWriter::Direct(self.client.create_batch_writer(WriterOptions::default()))
        })
    }

    /// The three paths take turns with one append each, on an otherwise idle cluster.
    async fn measure_latency(&self) -> Result<()> {
        let timelines = self.create_timelines(TENANT, 3).await?;
        let direct_writer = self.client.open_writer(timelines[0]).await?;
        let session_writer = self
            .create_gateway_client()?
            .open_writer(timelines[1])
            .await?;
        let transport = Transport::new(&self.cluster.create_transport_settings(WRITER)?)?;
        let mut stub = GrpcClient::new(
            transport.create_gateway_channel(&self.cluster.get_gateway_addresses()[0])?,
        );
        let timeline = timelines[2].to_string();
        let request = OpenTimelineRequest {
            timeline: timeline.clone(),
            previous_term: None,
        };
        let term = stub.open_timeline(request).await?.into_inner().term;
        let mut latencies: [Vec<_>; 3] = Default::default();
        let (end_time, mut lsn) = (
            Instant::now() + Duration::from_secs(self.arguments.seconds),
            Lsn(0),
        );
        while Instant::now() < end_time {
            for (index, latencies) in latencies.iter_mut().enumerate() {
                // The previous commit's announcement has then been handled.
                tokio::time::sleep(3 * TICK_INTERVAL).await;
                let (data, start_time) = (build_record(timelines[index], lsn), Instant::now());
                match index {
                    0 => _ = direct_writer.append(data).await?,
                    1 => _ = session_writer.append(data).await?,
                    _ => {
                        let (timeline, lsn) = (timeline.clone(), lsn.0);
                        stub.append(AppendRequest {
                            timeline,
                            term,
                            lsn,
                            data,
                            id: 0,
                        })
                        .await?;
                    }
                }
                latencies.push(start_time.elapsed());
            }
            lsn = lsn + RECORD_BYTES as u64;
        }
        println!("one append\tp50 ms\tp99 ms\tmax ms");
        for (name, latencies) in ["direct", "AppendSession", "Append"]
            .into_iter()
            .zip(&mut latencies)
        {
            println!("{name}\t{}", format_latencies(latencies));
        }
        self.check_logs(timelines.into_iter().map(|timeline| (timeline, lsn)))
            .await
    }

    async fn measure_throughput(&mut self) -> Result<()> {
        println!(
            "\npath\tappends/s\tp50 ms\tp99 ms\tmax ms\tCPU µs per append: gateway\tclient\tlog nodes\tgateway MiB"
        );
        let (count, rate) = (self.arguments.timelines, self.arguments.rate);
        for (name, uses_gateway) in [("direct", false), ("gateway", true)].repeat(3) {
            let mut start = None;
            let record_start = |benchmark: &mut Self| {
                start = Some((Instant::now(), benchmark.read_cpu_times()?));
                Ok(())
            };
            let (mut latencies, logs) = self
                .offer_load(uses_gateway, count, rate, record_start)
                .await?;
            let ((start_time, start_times), end_times) = (
                start.context("the run is shorter than its warm-up")?,
                self.read_cpu_times()?,
            );
            let append_count = latencies.len() as f64;
            let [gateway, client, log_nodes] = [0, 1, 2].map(|index| {
                (end_times[index] - start_times[index]).as_secs_f64() * 1e6 / append_count
            });
            let usage = self
                .cluster
                .get_node(FIRST_GATEWAY)
                .read_usage()
                .unwrap_or_default();
            println!(
                "{name}\t{:.0}\t{}\t{gateway:.2}\t{client:.2}\t{log_nodes:.2}\t{}",
                append_count / start_time.elapsed().as_secs_f64(),
                format_latencies(&mut latencies),
                usage.peak_rss_bytes >> 20
            );
            self.check_logs(logs).await?;
        }
        Ok(())
    }

    /// A quiet tenant's latency while another appends as fast as it can, at the same gateway or at the
    /// other. The difference is what sharing a gateway costs, beyond sharing the log nodes.
    async fn measure_isolation(&mut self) -> Result<()> {
        println!("\nflood\tp50 ms\tp99 ms\tmax ms\tflood's appends/s");
        for (name, index) in [("other gateway", 1), ("same gateway", 0)].repeat(3) {
            let timelines = self.create_timelines(FLOODING_TENANT, 1000).await?;
            let transport = self
                .cluster
                .create_transport_settings(Identity::Writer(FLOODING_TENANT))?;
            let address = self.cluster.get_gateway_addresses().remove(index);
            let (is_stopped, start_time) = (Arc::new(AtomicBool::new(false)), Instant::now());
            let flood = flood_gateway(address, transport, timelines.clone(), is_stopped.clone());
            let flood = tokio::task::spawn_blocking(|| {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build()?;
                runtime.block_on(flood)
            });
            let result = self.offer_load(true, 10, 1000.0, |_| Ok(())).await;
            is_stopped.store(true, Ordering::Relaxed);
            let (mut latencies, logs) = result?;
            let rate = flood.await?? as f64 / start_time.elapsed().as_secs_f64();
            println!("{name}\t{}\t{rate:.0}", format_latencies(&mut latencies));
            self.client
                .get_catalog_client()
                .delete_timelines(&timelines)
                .await?;
            self.check_logs(logs).await?;
        }
        Ok(())
    }

    /// The maximum is how long the slowest timeline has waited.
    async fn measure_failover(&mut self) -> Result<()> {
        println!("\nfault\ttimelines\tp50 ms\tp99 ms\tmax ms");
        let faults: [(_, Fault); 3] = [
            ("none", |_| Ok(())),
            ("kill", LocalNode::kill_process),
            ("pause", LocalNode::pause_process),
        ];
        for count in [1, self.arguments.timelines / 10, self.arguments.timelines] {
            for (name, inject_fault) in faults {
                let rate = (2.0 * count as f64).max(1000.0);
                let inject_fault = |benchmark: &mut Self| {
                    inject_fault(benchmark.cluster.get_node_mut(FIRST_GATEWAY))
                };
                let (mut latencies, logs) =
                    self.offer_load(true, count, rate, inject_fault).await?;
                println!("{name}\t{count}\t{}", format_latencies(&mut latencies));
                self.check_logs(logs).await?;
                self.cluster.get_node_mut(FIRST_GATEWAY).resume_process()?;
                self.cluster.start_nodes().await?;
            }
        }
        Ok(())
    }

    /// Returns the processor time of the gateways, of this process and of the log nodes.
    fn read_cpu_times(&self) -> Result<[Duration; 3]> {
        let sum_times = |subcommand| {
            let nodes = self
                .cluster
                .iter_nodes()
                .filter(|node| node.name.get_subcommand() == subcommand);
            nodes
                .filter_map(|node| Some(node.read_usage()?.cpu_time))
                .sum()
        };
        let own_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
        Ok([sum_times("gateway"), own_time, sum_times("log-node")])
    }

    /// Offers `rate` appends a second to new timelines, whatever their progress, and calls
    /// `end_warmup` once. Returns each later append's time from being due to its commit, and the logs' ends.
    async fn offer_load(
        &mut self,
        uses_gateway: bool,
        count: usize,
        rate: f64,
        end_warmup: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<(Vec<Duration>, Vec<(TimelineId, Lsn)>)> {
        let (timelines, mut writer) = (
            self.create_timelines(TENANT, count).await?,
            self.create_writer(uses_gateway)?,
        );
        timelines
            .iter()
            .try_for_each(|&timeline| writer.open_timeline(timeline))?;
        let mut opened_count = 0;
        while opened_count < count {
            for (timeline, event) in writer.next_events().await {
                ensure!(
                    matches!(event, WriterEvent::Opened { .. }),
                    "timeline {timeline}: {event:?}"
                );
                opened_count += 1;
            }
        }
        let weights =
            WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-self.arguments.zipf)))?;
        let record_count = (rate * (WARMUP.as_secs() + self.arguments.seconds) as f64) as usize;
        let indexes = Vec::from_iter(weights.sample_iter(rand::rng()).take(record_count));
        let mut loads = Vec::from_iter((0..count).map(|_| TimelineLoad::default()));
        let (mut offered_count, mut committed_count, mut latencies) =
            (0, 0, Vec::with_capacity(record_count));
        let (start_time, mut end_warmup) = (Instant::now(), Some(end_warmup));
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        while committed_count < record_count {
            tokio::select! {
                _ = ticks.tick() => {}
                () = writer.wait_for_input() => {}
            }
            let now = Instant::now();
            let due_count = record_count.min(((now - start_time).as_secs_f64() * rate) as usize);
            while offered_count < due_count
                && writer.has_capacity(timelines[indexes[offered_count]], RECORD_BYTES)
            {
                let (timeline, load) = (
                    timelines[indexes[offered_count]],
                    &mut loads[indexes[offered_count]],
                );
                load.end_lsn =
                    writer.append_data(timeline, build_record(timeline, load.end_lsn))?;
                let due_time = start_time + Duration::from_secs_f64(offered_count as f64 / rate);
                load.records.push_back((load.end_lsn, due_time));
                offered_count += 1;
            }
            for (timeline, event) in writer.take_events() {
                let WriterEvent::Committed { commit_lsn, .. } = event else {
                    bail!("timeline {timeline}: {event:?}");
                };
                let records = &mut loads[timeline.low as usize].records;
                while let Some((_, due_time)) =
                    records.pop_front_if(|record| record.0 <= commit_lsn)
                {
                    committed_count += 1;
                    latencies.extend(end_warmup.is_none().then(|| now - due_time));
                }
            }
            if let Some(end_warmup) = end_warmup.take_if(|_| now - start_time >= WARMUP) {
                end_warmup(self)?;
            }
        }
        writer.close().await;
        let end_lsns = loads.iter().map(|load| load.end_lsn);
        Ok((latencies, timelines.into_iter().zip(end_lsns).collect()))
    }

    /// Compares each log with its records, and deletes it.
    async fn check_logs(&self, logs: impl IntoIterator<Item = (TimelineId, Lsn)>) -> Result<()> {
        let (reader, logs) = (self.client.get_reader(), Vec::from_iter(logs));
        let checks = futures::stream::iter(logs.iter().copied().map(Ok));
        let check_log = async |(timeline, end_lsn)| {
            ensure!(
                reader.get_commit_lsn(timeline).await? == end_lsn,
                "timeline {timeline} has another end"
            );
            let log = reader.read_range(timeline, Lsn(0)..end_lsn).await?;
            let mut records = log.chunks(RECORD_BYTES).zip((0..).step_by(RECORD_BYTES));
            ensure!(
                records.all(|(record, lsn)| build_record(timeline, Lsn(lsn)) == record),
                "timeline {timeline} has other bytes"
            );
            Ok(())
        };
        checks.try_for_each_concurrent(256, check_log).await?;
        let timelines = Vec::from_iter(logs.into_iter().map(|(timeline, _)| timeline));
        Ok(self
            .client
            .get_catalog_client()
            .delete_timelines(&timelines)
            .await?)
    }
}
