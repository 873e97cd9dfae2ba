//! Reads every appended byte from the measured node, before and after it trims them.

use std::time::Instant;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use walbroker_client::Client;
use walbroker_client::progress::{Participant, ProgressClient, Reporter};
use walbroker_core::progress::{Incarnation, NodeRole, Progress};
use walbroker_core::protocol::{MAX_CHUNK_BYTES, ReplicaState};
use walbroker_core::{Lsn, SegmentSize, TimelineId};

use super::content::Content;
use super::{CONSUMER, MEASURED_NODE, POLL_INTERVAL, PROGRESS_TIMEOUT};

const READ_CONCURRENCY: usize = 64;
const STATE_CONCURRENCY: usize = 1024;

/// Timelines, and the LSN at which each ends.
pub(super) type EndLsns = [(TimelineId, Lsn)];

/// Waits until the LSN that `get_lsn` selects on the measured node reaches each timeline's end.
pub(super) async fn wait_for_lsns(
    client: &Client,
    end_lsns: &EndLsns,
    get_lsn: fn(&ReplicaState) -> Lsn,
) -> anyhow::Result<()> {
    let reader = client.get_reader();
    let wait_for_timeline = |&(timeline, end_lsn)| async move {
        // A restarted node refuses until it has verified the replica.
        while !(reader.get_replica_state(MEASURED_NODE, timeline).await)
            .is_ok_and(|state| get_lsn(&state) >= end_lsn)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    let waits = (stream::iter(end_lsns).map(Ok))
        .try_for_each_concurrent(STATE_CONCURRENCY, wait_for_timeline);
    tokio::time::timeout(PROGRESS_TIMEOUT, waits).await?
}

/// Reports all bytes as checkpointed, and returns the ranges that the node has then trimmed.
pub(super) async fn trim_timelines(
    client: &Client,
    brokers: &[String],
    end_lsns: &EndLsns,
) -> anyhow::Result<Vec<(TimelineId, Lsn)>> {
    let participant = Participant {
        cluster: client.get_catalog_client().get_catalog().get_cluster_id(),
        reporter: Some(Reporter {
            node: CONSUMER,
            role: NodeRole::PageServer,
            rack: "bench".into(),
            incarnation: Incarnation::default(),
        }),
    };
    let publisher = ProgressClient::start(client.get_transport(), brokers, participant)?;
    let mut trim_lsns = Vec::new();
    for &(timeline, end_lsn) in end_lsns {
        let trim_lsn = SegmentSize::default().round_down(end_lsn);
        if trim_lsn > Lsn(0) {
            let progress = Progress {
                flush_lsn: end_lsn,
                commit_lsn: end_lsn,
                page_durable_lsn: end_lsn,
                ..Progress::default()
            };
            publisher.register_timeline(timeline, None);
            publisher.publish_progress(timeline, progress);
            trim_lsns.push((timeline, trim_lsn));
        }
    }
    wait_for_lsns(client, &trim_lsns, |state| state.progress.start_lsn)
        .await
        .context("the measured node did not trim")?;
    Ok(trim_lsns)
}

/// Compares every byte with `content`, and returns the bytes per second, or `None` without bytes.
pub(super) async fn verify_timelines(
    client: &Client,
    content: &Content,
    end_lsns: &EndLsns,
) -> anyhow::Result<Option<f64>> {
    let (reader, start_time) = (client.get_reader(), Instant::now());
    let chunks = end_lsns.iter().flat_map(|&(timeline, end_lsn)| {
        let starts = (0..end_lsn.0).step_by(MAX_CHUNK_BYTES).map(Lsn);
        starts.map(move |lsn| Ok((timeline, lsn, end_lsn.min(lsn + MAX_CHUNK_BYTES as u64))))
    });
    let verify_chunk = |(timeline, mut lsn, end_lsn): (_, Lsn, Lsn)| async move {
        while lsn < end_lsn {
            let read = reader.read_replica(MEASURED_NODE, timeline, lsn, end_lsn - lsn);
            let data = read.await?.data;
            ensure!(
                !data.is_empty() && data == content.get_data(timeline, lsn, data.len() as u64),
                "timeline {timeline} has wrong or missing bytes in the chunk at LSN {lsn}"
            );
            lsn = lsn + data.len() as u64;
        }
        Ok(())
    };
    stream::iter(chunks)
        .try_for_each_concurrent(READ_CONCURRENCY, verify_chunk)
        .await?;
    let byte_count: u64 = end_lsns.iter().map(|(_, lsn)| lsn.0).sum();
    Ok((byte_count > 0).then(|| byte_count as f64 / start_time.elapsed().as_secs_f64()))
}
