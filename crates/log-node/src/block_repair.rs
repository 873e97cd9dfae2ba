//! Repairs corrupt blocks from peers while the node keeps serving.
//!
//! A committed byte has one value, so any verified replica's copy is right. A copy of other bytes
//! counts only if it restores their block's checksum. Otherwise the replica may have acknowledged
//! bytes that no peer has, and must take a new generation to withdraw that acknowledgement.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use prometheus_client::metrics::counter::Counter;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use walbroker_catalog::Catalog;
use walbroker_client::LogReader;
use walbroker_core::NodeId;
use walbroker_log_store::{DamagedRange, LogRepairer};

use crate::peer_reader::{PeerReader, fetch_unverified_bytes, read_from_peers};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Covers a tail recovery that commits the bytes. Compaction is paused meanwhile.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
/// The replacements are held in memory. A disk with more damage is rebuilt as a whole.
const MAX_DAMAGED_BYTES: u64 = 64 << 20;
const MAX_PARALLEL_RANGE_COUNT: usize = 32;

/// Returns once a repair has failed, and with it the store.
pub(crate) async fn repair_blocks(repairer: LogRepairer, mut peers: PeerReader, repairs: Counter) {
    // Only the attempts of one repair share it.
    let mut shared_deadline = None;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(corruption) = repairer.get_corruption() else {
            shared_deadline = None;
            peers.close_sessions();
            continue;
        };
        let deadline = *shared_deadline.get_or_insert_with(|| Instant::now() + REPAIR_TIMEOUT);
        let result = tokio::time::timeout_at(deadline, repair_damage(&repairer, &mut peers)).await;
        match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(byte_count) => {
                shared_deadline = None;
                repairs.inc();
                tracing::error!(%corruption, byte_count, "repaired from peers");
            }
            Err(error) if Instant::now() + POLL_INTERVAL < deadline => {
                tracing::warn!(%corruption, "the repair will be retried: {error:#}")
            }
            Err(_) => return repairer.abandon_repair(corruption),
        }
    }
}

/// Returns the number of replaced bytes.
async fn repair_damage(repairer: &LogRepairer, peers: &mut PeerReader) -> anyhow::Result<u64> {
    let (finder, writer) = (repairer.clone(), repairer.clone());
    let mut damage = spawn_blocking(move || finder.find_damage()).await??;
    let lengths = (damage.ranges.iter()).map(|damaged| damaged.range.end - damaged.range.start);
    let byte_count = lengths.sum();
    ensure!(
        byte_count <= MAX_DAMAGED_BYTES,
        "{byte_count} bytes are damaged, above the limit of {MAX_DAMAGED_BYTES}"
    );
    let reader = peers.get_reader().context("the node is excluded")?;
    let (node, catalog) = (peers.identity.node, peers.catalog.get_catalog());
    let committed_contents: Vec<_> = stream::iter(damage.ranges.clone())
        .map(|damaged| fetch_range(&reader, &catalog, node, damaged))
        .buffered(MAX_PARALLEL_RANGE_COUNT)
        .try_collect()
        .await?;
    let mut contents = Vec::new();
    for (index, content) in committed_contents.into_iter().enumerate() {
        let DamagedRange { timeline, range } = damage.ranges[index].clone();
        contents.push(match content {
            Some(content) => content,
            None => {
                damage.require_checksum(index);
                fetch_unverified_bytes(&reader, &catalog, node, timeline, range).await?
            }
        });
    }
    ensure!(
        spawn_blocking(move || writer.replace_ranges(damage, contents)).await??,
        "a peer's copy of uncommitted bytes does not restore the checksum of their block"
    );
    Ok(byte_count)
}

/// Returns `None` unless `range` is known to be committed.
async fn fetch_range(
    reader: &LogReader,
    catalog: &Catalog,
    node: NodeId,
    DamagedRange { timeline, range }: DamagedRange,
) -> anyhow::Result<Option<Bytes>> {
    let own = reader.get_replica_state(node, timeline).await?.progress;
    // The replica's own commit may wait for a comparison that reads this block. Its bytes belong to
    // the log of its term, so a peer's commit in that term covers them too.
    let end_lsn = range.end;
    let has_commit = |peer| async move {
        (reader.get_replica_state(peer, timeline).await).is_ok_and(|state| {
            let progress = state.progress;
            progress.is_verified && progress.term == own.term && end_lsn <= progress.commit_lsn
        })
    };
    let peers = catalog
        .require_timeline(timeline)?
        .membership
        .iter_peers(node);
    let answers = FuturesUnordered::from_iter(peers.map(has_commit));
    if range.end <= own.commit_lsn || (own.is_verified && answers.any(std::future::ready).await) {
        return Ok(Some(
            read_from_peers(reader, catalog, node, timeline, range).await?,
        ));
    }
    Ok(None)
}
