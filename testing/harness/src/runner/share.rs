//! One machine's share of a load that needs several: its own timelines, on its part of the shards.
//!
//! No process of a share holds the whole catalog, and the nodes record no evidence.

use std::fs;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::{Client, ClientSettings};
use walbroker_core::TenantId;

use super::RunSettings;
use super::writers::Writers;
use crate::history::{Manifest, get_time, to_micros};
use crate::load::{ControlDirectory, mix_seed};
use crate::polling::POLL_INTERVAL;

/// The requests of many shares must fit one commit.
const CREATION_BATCH_SIZE: usize = 20_000;

/// Which share to create, and how.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ShareSettings {
    /// This share's index, from 0
    #[arg(long)]
    pub share_index: usize,
    #[arg(long)]
    pub share_count: usize,
    /// Create this many timelines a second, each by its own request [default: in batches]
    #[arg(long, value_name = "RATE")]
    pub creation_rate: Option<std::num::NonZeroU32>,
}

/// Creates the scenario's timelines, and writes the manifest into `settings.directory`. Returns the
/// latencies of the requests in ascending order.
pub async fn create_share(
    settings: &RunSettings,
    share: ShareSettings,
    client: &ClientSettings,
) -> Result<Vec<Duration>> {
    let mut manifest = Manifest {
        version: Manifest::VERSION,
        run_id: rand::random(),
        scenario_text: settings.scenario_text.clone(),
        is_external: true,
        nodes: Vec::new(),
        writer_indexes: Vec::new(),
    };
    let plan = manifest.build_plan()?;
    for (name, class) in &plan.scenario.classes {
        ensure!(
            class.lifetime.is_none()
                && class.creation.is_none()
                && class.replicas.is_none()
                && class.writers.is_empty()
                && !class.gateway,
            "class {name} has lifetime, creation, replicas, writers or gateway, which a share does not support"
        );
    }
    let client = Client::connect_without_listing(client).await?;
    let catalog = client.get_catalog_client().get_catalog();
    let mut shards: Vec<_> = (catalog.iter_shards())
        .map(|shard| (shard.owner, shard.id))
        .collect();
    shards.sort_unstable();
    let writer_count = plan.scenario.load.writers;
    let total_count = share.share_count * writer_count as usize;
    ensure!(
        share.share_index < share.share_count && total_count <= shards.len(),
        "expected share_index {} < share_count {}, and at most {} writers in all shares",
        share.share_index,
        share.share_count,
        shards.len()
    );
    let mut requests = Vec::new();
    for timeline in &plan.timelines {
        let writer_index = timeline.index % writer_count;
        let rank = share.share_index * writer_count as usize + writer_index as usize;
        let shards = &shards[rank * shards.len() / total_count..]
            [..(rank + 1) * shards.len() / total_count - rank * shards.len() / total_count];
        let shard = shards[mix_seed(0, timeline.id.high) as usize % shards.len()].1;
        manifest.writer_indexes.push(writer_index);
        requests.push(TimelineRequest {
            tenant: TenantId(plan.get_class(timeline).tenant),
            segment_size: timeline.segment_size,
            consumer: Some(ConsumerSpec::Shard(shard)),
            ..TimelineRequest::new(timeline.id)
        });
    }
    fs::create_dir(&settings.directory)
        .with_context(|| format!("cannot create {}", settings.directory.display()))?;
    manifest.write_file(&settings.directory)?;

    let start_time = Instant::now();
    let (batch_size, concurrency) = match share.creation_rate {
        Some(_) => (1, usize::MAX),
        None => (CREATION_BATCH_SIZE, 1),
    };
    let mut latencies: Vec<_> = stream::iter((0..).zip(requests.chunks(batch_size)))
        .map(async |(index, requests)| {
            let due_time = share.creation_rate.map_or_else(Instant::now, |rate| {
                start_time + Duration::from_secs(index) / rate.get()
            });
            tokio::time::sleep_until(due_time.into()).await;
            let result = client.get_catalog_client().create_timelines(requests).await;
            result.map(|_| due_time.elapsed())
        })
        .buffer_unordered(concurrency)
        .try_collect()
        .await?;
    latencies.sort_unstable();
    Ok(latencies)
}

/// Opens the timelines of the share in `settings.directory`, and offers the scenario's load from
/// `start_time` after the Unix epoch, or else at once. A later run adds its histories to the earlier ones.
pub async fn run_share(
    settings: &RunSettings,
    start_time: Option<Duration>,
    client: ClientSettings,
) -> Result<()> {
    let directory = &settings.directory;
    let mut manifest = Manifest::read_file(directory)?;
    let created = manifest.build_plan()?.scenario;
    manifest.scenario_text.clone_from(&settings.scenario_text);
    let scenario = manifest.build_plan()?.scenario;
    let [created_counts, counts] = [&created, &scenario].map(|scenario| {
        let counts = scenario.classes.values().map(|class| class.count);
        (scenario.load.writers, counts.collect::<Vec<_>>())
    });
    ensure!(
        counts == created_counts,
        "the counts of writers and timelines are {counts:?}, but the share was created with {created_counts:?}"
    );
    manifest.write_file(directory)?;

    let (control, indexes) = (ControlDirectory(directory), 0..scenario.load.writers);
    control.remove_files(indexes.clone());
    let mut writers = Writers::new(&settings.binary, directory, client.clone());
    writers.is_share = true;
    writers.process_count = fs::read_dir(directory)?.count() as u64;
    for index in indexes.clone() {
        if !client.nodes.is_empty() {
            writers.node_addresses.insert(index, client.nodes.clone());
        }
        writers.start_writer(index)?;
    }
    let opening_time = Instant::now();
    while !writers.processes.is_empty() {
        if let Some((index, status)) = writers.reap_processes().pop() {
            bail!("writer {index} failed: {status}");
        }
        if control.read_start_time().is_none() {
            let duration = opening_time.elapsed();
            if indexes.clone().all(|index| control.is_writer_ready(index)) {
                let now = UNIX_EPOCH.elapsed()?;
                let start_time = start_time.unwrap_or(now);
                control.write_start_time(
                    (get_time() + to_micros(start_time)).saturating_sub(to_micros(now)),
                )?;
                (settings.report_progress)(&format!(
                    "opened the timelines in {duration:.1?}, and missed {:.1?} of the load",
                    now.saturating_sub(start_time)
                ));
            }
            ensure!(
                duration < scenario.convergence_timeout,
                "the writers did not open their timelines within convergence_timeout"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
