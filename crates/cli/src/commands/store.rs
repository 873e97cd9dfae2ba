//! `walbroker store verify`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, stream};
use walbroker_client::{Client, ClientSettings};
use walbroker_core::catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::page::CheckpointView;
use walbroker_core::progress::Progress;
use walbroker_core::{Lsn, SegmentIndex, ShardId};
use walbroker_remote_store::checkpoints::ShardView;
use walbroker_remote_store::keys::format_segment_key;
use walbroker_remote_store::{RemoteStore, StoreError};

use crate::output::{format_count, write_output};

const MAX_PARALLEL_REQUESTS: usize = 64;
/// Each holds a whole segment or the indexes of a shard in memory.
const MAX_PARALLEL_LOADS: usize = 4;
/// Covers a wrong answer, and a compaction that deletes a run during the check of its shard.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(250), Duration::from_millis(750)];

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Check that a store holds every segment and checkpoint on which the log nodes rely
    Verify(Arguments),
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Accept the current content of each segment that a copy has left without checksums
    #[arg(long)]
    add_checksums: bool,
    #[command(flatten)]
    client: ClientSettings,
}

/// The highest positions that a timeline's replicas report.
struct Positions {
    spec: TimelineSpec,
    uploaded_lsn: Lsn,
    page_durable_lsn: Lsn,
}

pub(crate) async fn run_command(Command::Verify(arguments): Command) -> anyhow::Result<()> {
    let store = &RemoteStore::open_existing(&arguments.client.store)?;
    let client = Client::connect(&arguments.client).await?;
    client.get_transport().require_administrator()?;
    let catalog = client.get_catalog_client().get_catalog();
    store.check_catalog_position(catalog.get_position()).await?;
    let mut problem_count = 0;
    let mut report_problem = |problem: String| {
        problem_count += 1;
        write_output(format!("{problem}\n").as_bytes())
    };

    let mut timelines = Vec::new();
    let mut replies = client
        .get_reader()
        .get_replica_states(catalog.iter_timelines().copied());
    while let Some((spec, states)) = replies.next().await {
        let reports = states
            .iter()
            .filter_map(|(_, state)| Some(state.as_ref().ok()?.progress));
        match merge_positions(spec, reports.filter(|report| report.is_verified)) {
            Some(positions) => timelines.push(positions),
            None => report_problem(format!("no verified replica reports timeline {}", spec.id))?,
        }
    }

    let (mut segment_count, mut unprotected_segments) = (0, Vec::new());
    let mut results = stream::iter(timelines.iter().flat_map(iter_segments))
        .map(async |(spec, index)| {
            let result = repeat_check(async || check_segment(store, spec, index).await).await;
            (spec.id, index, result)
        })
        .buffer_unordered(MAX_PARALLEL_REQUESTS);
    while let Some((timeline, index, result)) = results.next().await {
        segment_count += 1;
        match result {
            Ok(()) => {}
            Err(StoreError::MissingChecksums { key }) if arguments.add_checksums => {
                unprotected_segments.push(Ok((timeline, index, key)));
            }
            Err(error) => report_problem(error.to_string())?,
        }
    }
    stream::iter(unprotected_segments)
        .try_for_each_concurrent(MAX_PARALLEL_LOADS, async |(timeline, index, key)| {
            let data = store.read_object(&key).await?;
            let data = data.ok_or(StoreError::NotFound { key })?;
            store.upload_segment(timeline, index, data).await.map(drop)
        })
        .await?;

    let mut shards = BTreeMap::<_, Vec<_>>::new();
    for positions in &timelines {
        if let ConsumerSpec::Shard(shard) = positions.spec.consumer {
            shards.entry(shard).or_default().push(positions);
        }
    }
    let mut results = stream::iter(&shards)
        .map(|(&shard, timelines)| {
            repeat_check(async move || check_shard(store, shard, timelines).await)
        })
        .buffer_unordered(MAX_PARALLEL_LOADS);
    while let Some(result) = results.next().await {
        result.or_else(|error| report_problem(error.to_string()))?;
    }

    let summary = format!(
        "{} of {}, and the checkpoints of {}",
        format_count(segment_count, "segment"),
        format_count(timelines.len() as u64, "timeline"),
        format_count(shards.len() as u64, "shard")
    );
    ensure!(
        problem_count == 0,
        "found {} in {summary}",
        format_count(problem_count, "problem")
    );
    write_output(format!("the store holds all {summary}\n").as_bytes())
}

fn merge_positions(
    spec: TimelineSpec,
    reports: impl Iterator<Item = Progress> + Clone,
) -> Option<Positions> {
    Some(Positions {
        spec,
        uploaded_lsn: reports.clone().map(|report| report.uploaded_lsn).max()?,
        page_durable_lsn: reports.map(|report| report.page_durable_lsn).max()?,
    })
}

fn iter_segments(positions: &Positions) -> impl Iterator<Item = (&TimelineSpec, SegmentIndex)> {
    let spec = &positions.spec;
    let [first, end] =
        [spec.start_lsn, positions.uploaded_lsn].map(|lsn| spec.segment_size.get_index(lsn).0);
    (first..end).map(move |index| (spec, SegmentIndex(index)))
}

async fn repeat_check<E>(run_check: impl AsyncFn() -> Result<(), E>) -> Result<(), E> {
    for delay in RETRY_DELAYS {
        if run_check().await.is_ok() {
            return Ok(());
        }
        tokio::time::sleep(delay).await;
    }
    run_check().await
}

async fn check_segment(
    store: &RemoteStore,
    spec: &TimelineSpec,
    index: SegmentIndex,
) -> Result<(), StoreError> {
    let (key, expected_bytes) = (
        format_segment_key(spec.id, index),
        spec.segment_size.to_bytes(),
    );
    let byte_count = store.read_digest(&key, 1).await?.byte_count;
    if byte_count != expected_bytes {
        let reason = format!("it has {byte_count} bytes, but segment_size is {expected_bytes}");
        return Err(StoreError::Corrupt { key, reason });
    }
    Ok(())
}

async fn check_shard(
    store: &RemoteStore,
    shard: ShardId,
    timelines: &[&Positions],
) -> anyhow::Result<()> {
    let view = store.load_view(&ShardView::new(shard), 0).await?;
    for Positions {
        spec,
        page_durable_lsn,
        ..
    } in timelines
    {
        let lsn = view
            .find_position(spec.id)
            .map_or(spec.start_lsn, |position| position.lsn);
        ensure!(
            lsn >= *page_durable_lsn,
            "the checkpoint of shard {shard} ends at LSN {lsn} of timeline {}, but page_durable_lsn is {page_durable_lsn}",
            spec.id
        );
    }
    Ok(store.verify_runs(&view).await?)
}
