//! Gives a store that was restored from a backup everything that one stopped node's disk holds.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use walbroker_core::log_node::{StoredReplica, list_stored_replicas, read_catalog_position};
use walbroker_core::storage::TailId;
use walbroker_core::{CatalogVersion, Lsn, NodeId, SegmentIndex, TimelineId};
use walbroker_log_store::LogReader;
use walbroker_remote_store::keys::{
    format_segment_prefix, format_tail_prefix, parse_segment_key, parse_tail_key,
};
use walbroker_remote_store::{
    HistoryFile, RemoteStore, read_cached_catalog, retry_transient, write_cached_catalog,
};

use crate::LogNodeSettings;
use crate::startup::{get_cache_directory, get_catalog_scope, open_existing_disk};

/// Each holds at most one segment in memory.
const MAX_PARALLEL_TIMELINES: usize = 16;

/// The result of [`recover_store`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreRecovery {
    pub catalog_version: CatalogVersion,
    pub uploaded_segment_count: usize,
    /// The committed bytes of this node's timelines that are neither in the store nor on its disk.
    pub missing_ranges: Vec<(TimelineId, Range<Lsn>)>,
}

/// Adds the node's catalog and complete segments to the store, and then lets the node accept that
/// store. It deletes nothing, and may be repeated.
pub async fn recover_store(settings: &LogNodeSettings) -> anyhow::Result<StoreRecovery> {
    let (node, directory) = (settings.fleet.id, settings.data_directory.display());
    let disk = (open_existing_disk(settings).await?)
        .with_context(|| format!("data_directory {directory} holds no log"))?;
    let (cache_directory, scope) = (get_cache_directory(settings), get_catalog_scope(settings));
    let position = read_catalog_position(disk.cluster, &disk.recovery.state)?;
    let known = (read_cached_catalog(cache_directory.clone(), scope).await)
        .filter(|catalog| position.is_none_or(|position| position.version <= catalog.get_version()))
        .with_context(|| format!(
            "data_directory {directory} has no current catalog cache. Recover the store from the other log nodes, \
             and then give this node an empty disk"
        ))?;
    let store = RemoteStore::open_existing(&settings.store)?;
    let catalog = retry_transient(|| store.recover_catalog(&known)).await?;
    let prefix = format_tail_prefix(node);
    let objects = retry_transient(|| store.list_objects(&prefix)).await?;
    let tails = (objects.iter())
        .filter(|object| object.byte_count > 0)
        .filter_map(|object| Some(parse_tail_key(&object.key)?.1));
    let uploader = Uploader {
        node,
        store,
        reader: disk.store.create_reader(),
        tails: tails.collect(),
    };
    let mut replicas = list_stored_replicas(&disk.recovery.state)?;
    replicas.retain(|replica| catalog.get_timeline(replica.spec.id).is_some());
    // After a reboot, a replica that misses a tail object discards its log and relies on its peers,
    // which may miss theirs too. An empty object prevents that, and still fails every read.
    let lost_tails: BTreeSet<_> = (replicas.iter().flat_map(|replica| &replica.extents))
        .map(|&(_, tail, _)| tail)
        .filter(|tail| !uploader.tails.contains(tail))
        .collect();
    for tail in lost_tails {
        retry_transient(|| uploader.store.put_tail(node, tail, Bytes::new())).await?;
    }
    let results: Vec<_> = stream::iter(&replicas)
        .map(|replica| uploader.recover_replica(replica))
        .buffered(MAX_PARALLEL_TIMELINES)
        .try_collect()
        .await?;
    let mut recovery = StoreRecovery {
        catalog_version: catalog.get_version(),
        ..StoreRecovery::default()
    };
    for (replica, (segment_count, ranges)) in replicas.iter().zip(results) {
        recovery.uploaded_segment_count += segment_count;
        (recovery.missing_ranges).extend(ranges.into_iter().map(|range| (replica.spec.id, range)));
    }
    // Last, because the node trims again as soon as it accepts the store.
    let position = catalog.get_position();
    write_cached_catalog(cache_directory, scope, catalog).await?;
    HistoryFile::open(&settings.data_directory, &settings.store)?
        .save_recovery(position)
        .await?;
    Ok(recovery)
}

struct Uploader {
    node: NodeId,
    store: RemoteStore,
    reader: LogReader,
    /// The node's tail objects that the store still has.
    tails: BTreeSet<TailId>,
}

impl Uploader {
    /// Returns the number of uploaded segments, and the missing ranges.
    async fn recover_replica(
        &self,
        replica: &StoredReplica,
    ) -> anyhow::Result<(usize, Vec<Range<Lsn>>)> {
        let (timeline, segment_size) = (replica.spec.id, replica.spec.segment_size);
        let prefix = format_segment_prefix(timeline);
        let objects = retry_transient(|| self.store.list_objects(&prefix)).await?;
        let stored: BTreeSet<_> = (objects.iter())
            .filter_map(|object| Some(parse_segment_key(&object.key)?.1))
            .collect();
        let (mut segment_count, mut missing_ranges) = (0, Vec::<Range<Lsn>>::new());
        let indexes = segment_size.get_index(replica.spec.start_lsn).0
            ..=segment_size.get_index(replica.committed_range.end).0;
        for index in indexes
            .map(SegmentIndex)
            .filter(|index| !stored.contains(index))
        {
            let range = segment_size.get_range(index);
            let gaps = replica.find_gaps(range.clone(), &self.tails);
            if gaps.is_empty() && range.end <= replica.committed_range.end {
                let data = self.read_segment(replica, range).await?;
                retry_transient(|| self.store.upload_segment(timeline, index, data.clone()))
                    .await?;
                segment_count += 1;
            }
            for gap in gaps {
                match missing_ranges.last_mut() {
                    Some(last) if last.end == gap.start => last.end = gap.end,
                    _ => missing_ranges.push(gap),
                }
            }
        }
        Ok((segment_count, missing_ranges))
    }

    async fn read_segment(
        &self,
        replica: &StoredReplica,
        range: Range<Lsn>,
    ) -> anyhow::Result<Bytes> {
        let mut parts = Vec::new();
        for (extent, tail, offset) in replica
            .extents
            .iter()
            .filter(|(extent, ..)| range.contains(&extent.start))
        {
            let offsets = *offset..offset + (extent.end - extent.start);
            parts.push(
                retry_transient(|| {
                    self.store
                        .read_tail_range(self.node, *tail, offsets.clone())
                })
                .await?,
            );
        }
        let (reader, timeline) = (self.reader.clone(), replica.spec.id);
        let disk_range = range.start.max(replica.committed_range.start)..range.end;
        parts.push(spawn_blocking(move || reader.read_range(timeline, disk_range)).await??);
        Ok(parts.concat().into())
    }
}
