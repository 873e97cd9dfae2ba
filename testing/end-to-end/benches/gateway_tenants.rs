//! A quiet tenant's latencies at a gateway, beside each kind of load of one other tenant.
//!
//! `cargo bench -p walbroker-end-to-end --bench gateway_tenants`

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, interval, sleep};
use walbroker_client::{ConsumerSpec, GatewayClient, TimelineRequest, WriterEvent};
use walbroker_core::{Lsn, TenantId, TimelineId};
use walbroker_local_cluster::{ClusterSettings, LocalCluster};
use walbroker_proto::Identity;

const TIMEOUT: Duration = Duration::from_secs(60);
const QUIET_TENANT: TenantId = TenantId(0);
const BUSY_TENANT: TenantId = TenantId(1);
const MIB: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Load {
    None,
    /// 200 appends of 200 bytes in flight on each of 1,000 timelines
    SmallAppends,
    /// 4 appends of 1 MiB in flight on each of 64 timelines
    LargeAppends,
    /// 4 KiB in flight on each of 24,000 timelines
    ManyTimelines,
    /// 16 KiB in flight on each of 7,000 timelines, above a write rate of 100 KiB/s
    LimitedRate,
    /// 256 concurrent reads of 8 MiB
    Reads,
    /// 4,000 subscriptions of one busy timeline
    Subscriptions,
    /// Repeated openings of 10,000 timelines
    Openings,
    /// 2,000 concurrent lookups of unknown timelines
    UnknownIds,
}

#[derive(Parser)]
struct Arguments {
    /// The loads to run, each on a new cluster [default: all]
    loads: Vec<Load>,
    /// The program that the nodes run
    #[arg(long, default_value = env!("CARGO_BIN_EXE_walbroker-under-test"))]
    binary: PathBuf,
    /// The length of each run
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        return Ok(());
    }
    println!("load\tp50 and max ms: append of 200 B\tof 1 MiB\tread\topening\tload's operations/s");
    for &load in Load::value_variants() {
        if arguments.loads.is_empty() || arguments.loads.contains(&load) {
            measure_load(&arguments, load).await?;
        }
    }
    Ok(())
}

async fn measure_load(arguments: &Arguments, load: Load) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let rate_flag = (load == Load::LimitedRate).then_some("--tenant-rate-limit=1=100KiB".into());
    let mut cluster = LocalCluster::create(ClusterSettings {
        page_server_count: 0,
        gateway_count: 1,
        use_tls: true,
        // All timelines then share one writer.
        gateway_arguments: vec!["--threads=2".into()],
        log_node_arguments: Vec::from_iter(rate_flag),
        ..ClusterSettings::new(&arguments.binary, directory.path())
    })
    .await?;
    cluster.start_nodes().await?;
    let timeline_count = match load {
        Load::SmallAppends => 1000,
        Load::LargeAppends | Load::Reads => 64,
        Load::ManyTimelines => 24_000,
        Load::LimitedRate => 7000,
        Load::Openings => 10_000,
        Load::None | Load::Subscriptions | Load::UnknownIds => 1,
    };
    let busy_timelines = create_timelines(&cluster, BUSY_TENANT, timeline_count).await?;
    let quiet_timelines = create_timelines(&cluster, QUIET_TENANT, 4).await?;
    let runtime = (tokio::runtime::Builder::new_multi_thread().worker_threads(2))
        .enable_all()
        .build()?;
    let operation_count = Arc::new(AtomicU64::new(0));
    let busy_client = {
        let _guard = runtime.enter();
        create_client(&cluster, BUSY_TENANT)?
    };
    let task = runtime.spawn(run_load(
        load,
        busy_client,
        busy_timelines,
        operation_count.clone(),
    ));
    while operation_count.load(Relaxed) == 0 && !task.is_finished() {
        sleep(Duration::from_millis(10)).await;
    }
    sleep(Duration::from_secs(2)).await;

    let (start_count, start_time) = (operation_count.load(Relaxed), Instant::now());
    let (client, duration) = (
        create_client(&cluster, QUIET_TENANT)?,
        Duration::from_secs(arguments.seconds),
    );
    let latencies = measure_quiet_tenant(&client, &quiet_timelines, duration).await;
    let rate =
        (operation_count.load(Relaxed) - start_count) as f64 / start_time.elapsed().as_secs_f64();
    let load_result = if task.is_finished() {
        task.await?
    } else {
        Ok(())
    };
    runtime.shutdown_background();
    println!("{load:?}\t{}\t{rate:.0}", latencies?);
    load_result
}

async fn create_timelines(
    cluster: &LocalCluster,
    tenant: TenantId,
    count: usize,
) -> Result<Vec<TimelineId>> {
    let requests = Vec::from_iter((0..count).map(|_| TimelineRequest {
        tenant,
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(rand::random::<u128>().into())
    }));
    let client = cluster.connect_administrator(TIMEOUT).await?;
    client
        .get_catalog_client()
        .create_timelines(&requests)
        .await?;
    Ok(requests.iter().map(|request| request.id).collect())
}

fn create_client(cluster: &LocalCluster, tenant: TenantId) -> Result<GatewayClient> {
    let transport = cluster.create_transport_settings(Identity::Writer(tenant))?;
    Ok(GatewayClient::new(
        cluster.get_gateway_addresses(),
        &transport,
        TIMEOUT,
    )?)
}

/// The tenant arrives after the load has begun, so the gateway has reserved nothing for it.
async fn measure_quiet_tenant(
    client: &GatewayClient,
    timelines: &[TimelineId],
    duration: Duration,
) -> Result<String> {
    let writers = try_join_all(timelines[..3].iter().map(|&id| client.open_writer(id))).await?;
    let append_record = async |index: usize, byte_count| {
        writers[index].append(vec![7; byte_count]).await?;
        Ok(())
    };
    append_record(2, 4096).await?;
    let read_log = async || {
        let chunks = client.stream_range(timelines[2], None, None);
        let log = chunks.map_ok(|chunk| chunk.1.to_vec()).try_concat().await?;
        ensure!(log == [7; 4096], "the log has other bytes");
        Ok(())
    };
    // Concurrent openings would fence each other.
    let opened_timeline = tokio::sync::Mutex::new(timelines[3]);
    let open_writer = async || {
        let timeline = opened_timeline.lock().await;
        Ok(client.open_writer(*timeline).await.map(drop)?)
    };
    let latencies = tokio::try_join!(
        measure_operation(duration, 10, async || append_record(0, 200).await),
        measure_operation(duration, 250, async || append_record(1, MIB).await),
        measure_operation(duration, 100, read_log),
        measure_operation(duration, 100, open_writer),
    )?;
    Ok(<[_; 4]>::from(latencies).join("\t"))
}

/// Starts `operation` at each interval, and returns the median and the maximum time from then to its end.
async fn measure_operation(
    duration: Duration,
    interval_millis: u64,
    operation: impl AsyncFn() -> Result<()>,
) -> Result<String> {
    let ticks = stream::unfold(
        interval(Duration::from_millis(interval_millis)),
        async |mut ticks| Some((ticks.tick().await, ticks)),
    );
    let ticks = ticks.take((duration.as_millis() / u128::from(interval_millis)) as usize);
    let mut latencies: Vec<_> = ticks
        .map(async |due_time| operation().await.map(|()| due_time.elapsed()))
        .buffer_unordered(usize::MAX)
        .try_collect()
        .await?;
    latencies.sort_unstable();
    let [median, max] =
        [latencies.len() / 2, latencies.len() - 1].map(|index| latencies[index].as_millis());
    Ok(format!("{median} {max}"))
}

/// Raises `operation_count` only once the load is in full effect.
async fn run_load(
    load: Load,
    client: GatewayClient,
    timelines: Vec<TimelineId>,
    operation_count: Arc<AtomicU64>,
) -> Result<()> {
    let (client, timelines) = (&client, &timelines);
    let count_operation = || _ = operation_count.fetch_add(1, Relaxed);
    let append_records = |byte_count, append_count| {
        run_appends(
            client,
            timelines,
            byte_count,
            append_count,
            &count_operation,
        )
    };
    match load {
        Load::None => Ok(()),
        Load::SmallAppends => append_records(200, 200).await,
        Load::LargeAppends => append_records(MIB, 4).await,
        Load::ManyTimelines => append_records(4096, 1).await,
        Load::LimitedRate => {
            // One writer buffers less than a gateway does.
            let parts = timelines.chunks(timelines.len() / 2);
            let writers =
                parts.map(|part| run_appends(client, part, 16 << 10, 1, &count_operation));
            try_join_all(writers).await.map(drop)
        }
        Load::Reads => {
            for &timeline in timelines {
                client
                    .open_writer(timeline)
                    .await?
                    .append(vec![7; 8 * MIB])
                    .await?;
            }
            let build_reads = |index: usize| {
                let timeline = timelines[index % timelines.len()];
                stream::repeat(()).flat_map(move |()| client.stream_range(timeline, None, None))
            };
            drain_streams((0..256).map(build_reads).collect(), &count_operation).await
        }
        Load::Subscriptions => {
            let streams = (0..4000)
                .map(|_| client.follow_timeline(timelines[0], Some(Lsn(0))))
                .collect();
            let appends = run_appends(client, timelines, 200, 1, &|| {});
            tokio::try_join!(drain_streams(streams, &count_operation), appends).map(drop)
        }
        Load::Openings => {
            let mut writer = client.create_batch_writer();
            timelines
                .iter()
                .for_each(|&timeline| writer.open_timeline(timeline));
            loop {
                for (timeline, _) in writer.next_events().await {
                    count_operation();
                    writer.open_timeline(timeline);
                }
            }
        }
        Load::UnknownIds => {
            let lookups =
                stream::repeat_with(|| client.describe_timeline(rand::random::<u128>().into()));
            let mut results = lookups.buffer_unordered(2000);
            while let Some(result) = results.next().await {
                ensure!(result.is_err(), "an unknown timeline exists");
                count_operation();
            }
            Ok(())
        }
    }
}

async fn drain_streams<
    S: futures::Stream<Item = Result<(Lsn, Bytes), walbroker_client::ClientError>> + Unpin,
>(
    streams: Vec<S>,
    count_operation: &(dyn Fn() + Sync),
) -> Result<()> {
    let mut chunks = stream::select_all(streams);
    while chunks.try_next().await?.is_some() {
        count_operation();
    }
    Ok(())
}

/// Keeps `append_count` appends in flight on each timeline, as far as the client's buffer allows.
async fn run_appends(
    client: &GatewayClient,
    timelines: &[TimelineId],
    byte_count: usize,
    append_count: usize,
    count_operation: &(dyn Fn() + Sync),
) -> Result<()> {
    let (mut writer, mut opened_count) = (client.create_batch_writer(), 0);
    timelines
        .iter()
        .for_each(|&timeline| writer.open_timeline(timeline));
    while opened_count < timelines.len() {
        opened_count += writer.next_events().await.len();
    }
    let record = Bytes::from(vec![7; byte_count]);
    let mut queue = std::collections::VecDeque::from(timelines.repeat(append_count));
    loop {
        while let Some(timeline) = queue.pop_front_if(|id| writer.has_capacity(*id, byte_count)) {
            writer.append_data(timeline, record.clone())?;
        }
        for (timeline, event) in writer.next_events().await {
            ensure!(
                matches!(event, WriterEvent::Committed { .. }),
                "timeline {timeline}: {event:?}"
            );
            count_operation();
            queue.push_back(timeline);
        }
    }
}
