//! Gives a store that was restored from a backup everything that one stopped node's disk holds.

mod generation;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::sync::{OnceCell, Semaphore};
use tokio::task::spawn_blocking;
use walbroker_catalog::Catalog;
use walbroker_core::partial_segments::list_gaps;
use walbroker_core::progress::NodeRole;
use walbroker_core::storage::StoredState;
use walbroker_core::{CatalogVersion, Lsn, NodeId, SegmentIndex, TimelineId};
use walbroker_log_node_core::{
    ReplicaSummary, StoredReplica, list_stored_replicas, read_catalog_position,
};
use walbroker_log_store::LogReader;
use walbroker_remote_store::keys::format_segment_prefix;
use walbroker_remote_store::{
    CreateOutcome, DetachedFile, DetachedFiles, HistoryFile, RemoteStore, StoreError, StoredLog,
    StoredObject, TailExtents, read_cached_ancestors, read_cached_catalog, request_full_sweep,
    retry_transient, write_cached_catalog, write_incomplete_timelines,
};

use crate::LogNodeSettings;
use crate::startup::{get_cache_directory, get_catalog_scope, open_existing_disk};

const MAX_PARALLEL_TIMELINES: usize = 16;
/// For one timeline's segments, or the peers' summaries.
const MAX_PARALLEL_REQUESTS: usize = 8;
/// Each holds one segment in memory.
const MAX_PARALLEL_UPLOADS: usize = 16;
/// The nodes that list the whole store for garbage afterwards.
const FULL_SWEEP_NODE_COUNT: usize = 3;

type TimelineSummaries = BTreeMap<TimelineId, Vec<ReplicaSummary>>;

/// The result of [`recover_store`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreRecovery {
    pub catalog_version: CatalogVersion,
    pub uploaded_segment_count: usize,
    /// The committed bytes of this node's timelines that are neither in the store nor on its disk.
    pub missing_ranges: Vec<(TimelineId, Range<Lsn>)>,
    /// The segments on its disk that the store lacks and needs, but whose commit no replica proves.
    pub unproven_ranges: Vec<(TimelineId, Range<Lsn>)>,
    /// The segments that the store has without their checksums, and that this disk cannot supply.
    pub unprotected_ranges: Vec<(TimelineId, Range<Lsn>)>,
    /// The retained LSNs whose past pages rested on log that expired before the backup had copied it.
    pub lost_page_ranges: Vec<(TimelineId, Range<Lsn>)>,
}

enum SegmentOutcome {
    Uploaded,
    Unproven,
    Unprotected,
    /// Has the parts of the segment that are neither in the store nor on the disk.
    Skipped(Vec<Range<Lsn>>),
}

impl StoreRecovery {
    fn record_segment(&mut self, timeline: TimelineId, range: Range<Lsn>, outcome: SegmentOutcome) {
        let (rows, ranges) = match outcome {
            SegmentOutcome::Uploaded => return self.uploaded_segment_count += 1,
            SegmentOutcome::Unproven => (&mut self.unproven_ranges, vec![range]),
            SegmentOutcome::Unprotected => (&mut self.unprotected_ranges, vec![range]),
            SegmentOutcome::Skipped(gaps) => (&mut self.missing_ranges, gaps),
        };
        for range in ranges {
            match rows.last_mut() {
                Some((id, last)) if *id == timeline && last.end == range.start => {
                    last.end = range.end
                }
                _ => rows.push((timeline, range)),
            }
        }
    }
}

/// Adds the node's catalog and segments to the store, and then lets the node accept that
/// store. It deletes nothing, and may be repeated.
pub async fn recover_store(settings: &LogNodeSettings) -> anyhow::Result<StoreRecovery> {
    let (node, directory) = (settings.fleet.id, settings.data_directory.display());
    let (cache_directory, scope) = (get_cache_directory(settings), get_catalog_scope(settings));
    refuse_foreign_directory(&cache_directory)?;
    let mut disk = (open_existing_disk(settings).await?)
        .with_context(|| format!("data_directory {directory} holds no log"))?;
    let position = read_catalog_position(disk.cluster, &disk.recovery.state)?;
    let known = (read_cached_catalog(cache_directory.clone(), scope).await)
        .filter(|catalog| position.is_none_or(|position| position.version <= catalog.get_version()))
        .with_context(|| format!(
            "data_directory {directory} has no current catalog cache. Recover the store from the other log nodes, \
             and then give this node an empty disk"
        ))?;
    let store = RemoteStore::open_existing(&settings.store)?;
    retry_transient(|| store.adopt_in_place()).await?;
    let ancestors = read_cached_ancestors(cache_directory.clone(), known.get_position()).await;
    let catalog =
        retry_transient(|| store.recover_catalog_with_ancestors(&known, &ancestors)).await?;
    // This disk may have added nothing, while the next one will.
    let catalog = retry_transient(|| store.mark_recovering(&catalog)).await?;
    let store_id = retry_transient(|| store.establish_identity()).await?;
    let mut history = HistoryFile::open(&settings.data_directory, &settings.store)?;
    let generation = disk.store.get_incarnation().generation;
    if generation::is_disk_refused(&store, node, &known, &history).await? {
        generation::save_original_generation(&cache_directory, generation)?;
    }
    // A disk that the restored store accepts may have registered on it, with a generation that the
    // lost history has given to another disk.
    if let Some(position) = position.filter(|it| it.version < catalog.get_recovery_version())
        && generation::load_original_generation(&cache_directory) != Some(generation)
        && retry_transient(|| store.find_catalog_position(position)).await? != Some(false)
    {
        disk.store.mark_damaged()?;
    }
    let detached = DetachedFiles::open(&settings.data_directory)?;
    let (replicas, detached_summaries) =
        exchange_summaries(&store, node, &catalog, &disk.recovery.state, &detached).await?;
    let mut own_extents = TailExtents::read_initial(&cache_directory, node);
    for replica in &replicas {
        own_extents.add_extents(replica.spec.id, node, replica.extents.clone());
    }
    let uploader = Uploader {
        node,
        accepts_unproven_segments: settings.accept_uncompared_segments,
        own_extents,
        tail_extents: OnceCell::new(),
        store,
        reader: disk.store.create_reader(),
        upload_permits: Semaphore::new(MAX_PARALLEL_UPLOADS),
    };
    uploader.convert_retained_tails(&catalog).await?;
    let mut recovery = uploader
        .recover_detached_segments(&detached, &detached_summaries)
        .await;
    let mut results = uploader.recover_replicas(&catalog, &replicas).await?;
    // After the uploads, which may complete the log from which a snapshot is built.
    let snapshots = (uploader.store).recover_snapshots(catalog.clone(), &known, node);
    let (version, (catalog, lost_page_ranges)) = (catalog.get_version(), snapshots.await?);
    if catalog.get_version() > version {
        // Other segments may be needed now.
        let counts = results.iter().map(|result| result.uploaded_segment_count);
        recovery.uploaded_segment_count += counts.sum::<usize>();
        results = uploader.recover_replicas(&catalog, &replicas).await?;
    }
    recovery.lost_page_ranges = lost_page_ranges;
    recovery.catalog_version = catalog.get_version();
    for result in results {
        recovery.uploaded_segment_count += result.uploaded_segment_count;
        recovery.missing_ranges.extend(result.missing_ranges);
        recovery.unproven_ranges.extend(result.unproven_ranges);
        recovery
            .unprotected_ranges
            .extend(result.unprotected_ranges);
    }
    let timelines = recovery
        .missing_ranges
        .iter()
        .map(|(timeline, _)| *timeline)
        .collect();
    write_incomplete_timelines(&settings.data_directory, &timelines).await?;
    // The backup has brought back what was deleted or has expired since.
    if catalog
        .iter_active_nodes(NodeRole::LogNode)
        .take(FULL_SWEEP_NODE_COUNT)
        .any(|spec| spec.id == node)
    {
        request_full_sweep(&cache_directory)?;
    }
    // Last, because the node trims again as soon as it accepts the store.
    let position = catalog.get_position();
    write_cached_catalog(cache_directory, scope, catalog).await?;
    history.save_recovery(store_id, position).await?;
    Ok(recovery)
}

/// Fails for root if another user has created `cache_directory`, because that user could not open
/// the files that the recovery writes. The owner of `data_directory` need not be the node's user.
fn refuse_foreign_directory(cache_directory: &Path) -> anyhow::Result<()> {
    let owner = cache_directory.metadata().map_or(0, |it| it.uid());
    anyhow::ensure!(
        owner == 0 || !rustix::process::geteuid().is_root(),
        "{} belongs to user {owner}, who could not open files that root writes. Run --recover-store as that user",
        cache_directory.display()
    );
    Ok(())
}

/// Publishes the summaries of the `stored` replicas, and returns all replicas of `node` with those
/// that its peers have published so far. Also returns the summaries of each `detached` timeline whose log is needed.
async fn exchange_summaries(
    store: &RemoteStore,
    node: NodeId,
    catalog: &Catalog,
    stored: &StoredState,
    detached: &DetachedFiles,
) -> anyhow::Result<(Vec<StoredReplica>, TimelineSummaries)> {
    let mut stored_replicas = list_stored_replicas(stored)?;
    // A node that has missed a deletion may have the last copy of what branches read.
    stored_replicas.retain(|replica| catalog.find_needed_log(replica.spec.id).is_some());
    let summaries = Vec::from_iter(stored_replicas.iter().map(StoredReplica::to_summary));
    retry_transient(|| store.write_replica_summaries(node, &summaries)).await?;
    let specs = catalog
        .iter_timelines()
        .filter(|spec| spec.membership.contains(node));
    let (mut replicas, mut peers) = (BTreeMap::new(), BTreeSet::new());
    for mut replica in specs.map(StoredReplica::new).chain(stored_replicas) {
        replica.add_fork(
            catalog
                .find_highest_fork(replica.spec.id)
                .unwrap_or_default(),
        );
        peers.extend(replica.spec.membership.iter_peers(node));
        replicas.insert(replica.spec.id, replica);
    }
    let mut detached_summaries = TimelineSummaries::new();
    for file in detached.list_files() {
        let timeline = file.segments.timeline;
        if let Some(spec) = catalog.get_timeline(timeline) {
            peers.extend(spec.membership.iter_peers(node));
        }
        if catalog.find_needed_log(timeline).is_some() {
            detached_summaries.insert(timeline, Vec::new());
        }
    }
    let mut results = stream::iter(peers)
        .map(|peer| retry_transient(move || store.read_replica_summaries::<ReplicaSummary>(peer)))
        .buffered(MAX_PARALLEL_REQUESTS);
    while let Some(summaries) = results.try_next().await? {
        for summary in summaries {
            if let Some(replica) = replicas.get_mut(&summary.timeline) {
                replica.merge_summary(&summary);
            }
            if let Some(summaries) = detached_summaries.get_mut(&summary.timeline) {
                summaries.push(summary);
            }
        }
    }
    Ok((replicas.into_values().collect(), detached_summaries))
}

/// Returns whether an object passes `check`. `false` rests on at least two answers of the store, of
/// which `listing` can be one.
async fn has_intact_object(
    store: &RemoteStore,
    listing: &[StoredObject],
    check: impl AsyncFn() -> Result<(), StoreError>,
) -> Result<bool, StoreError> {
    retry_transient(|| async {
        let result = match check().await {
            Err(StoreError::Corrupt { .. }) => check().await,
            result => result,
        };
        match result {
            Ok(()) => Ok(true),
            Err(StoreError::Corrupt { .. }) => Ok(false),
            Err(StoreError::NotFound { key }) => {
                let is_listed = listing.binary_search_by_key(&&key, |it| &it.key).is_ok();
                match is_listed && !store.confirm_absence(&key).await? {
                    true => Err(StoreError::UnconfirmedAbsence { key }),
                    false => Ok(false),
                }
            }
            Err(error) => Err(error),
        }
    })
    .await
}

struct Uploader {
    node: NodeId,
    store: RemoteStore,
    reader: LogReader,
    /// What this disk knows of its tail objects, which may have no index.
    own_extents: TailExtents,
    tail_extents: OnceCell<TailExtents>,
    upload_permits: Semaphore,
    accepts_unproven_segments: bool,
}

impl Uploader {
    async fn get_tail_extents(&self) -> Result<&TailExtents, StoreError> {
        let load = || retry_transient(|| self.store.load_tail_extents(self.own_extents.clone()));
        self.tail_extents.get_or_try_init(load).await
    }

    /// Converts the tail objects that branches read of deleted timelines, which have no replica to do so.
    async fn convert_retained_tails(&self, catalog: &Catalog) -> Result<(), StoreError> {
        for (timeline, size, _) in catalog.iter_retained_segments() {
            let log = catalog.find_needed_log(timeline).unwrap_or_default();
            let extents = self.get_tail_extents().await?;
            let range = size.round_down(log.range.start)..log.range.end;
            retry_transient(|| {
                (self.store).convert_tail_extents(extents, timeline, size, range.clone())
            })
            .await?;
        }
        Ok(())
    }

    /// The files stay, so the running node repeats a failed upload.
    async fn recover_detached_segments(
        &self,
        files: &DetachedFiles,
        summaries: &TimelineSummaries,
    ) -> StoreRecovery {
        let mut recovery = StoreRecovery::default();
        for file in files.list_files() {
            let (timeline, segments) = (file.segments.timeline, &file.segments);
            let Some(summaries) = summaries.get(&timeline) else {
                continue;
            };
            let commit_lsn = summaries.iter().fold(segments.commit_lsn, |lsn, peer| {
                peer.extend_commit_lsn(&segments.history, lsn..segments.range.end)
            });
            for index in segments.iter_segments() {
                let range = segments.segment_size.get_range(index);
                let is_proven = range.end <= commit_lsn.min(segments.compared_lsn);
                if !is_proven
                    && !ReplicaSummary::may_have_committed(summaries, &segments.history, range.end)
                {
                    continue;
                }
                match self
                    .recover_detached_segment(files, &file, index, is_proven)
                    .await
                {
                    Ok(outcome) => recovery.record_segment(timeline, range, outcome),
                    Err(error) => {
                        tracing::error!(%timeline, %index, %error, "cannot upload a detached segment")
                    }
                }
            }
        }
        recovery
    }

    async fn recover_detached_segment(
        &self,
        files: &DetachedFiles,
        file: &DetachedFile,
        index: SegmentIndex,
        is_proven: bool,
    ) -> Result<SegmentOutcome, StoreError> {
        let (timeline, segment_size) = (file.segments.timeline, file.segments.segment_size);
        if !is_proven {
            let check = async || {
                self.store
                    .check_segment(timeline, segment_size, index)
                    .await
            };
            if has_intact_object(&self.store, &[], check).await? {
                return Ok(SegmentOutcome::Skipped(Vec::new()));
            } else if !self.accepts_unproven_segments {
                return Ok(SegmentOutcome::Unproven);
            }
        }
        let data =
            retry_transient(|| files.read_segment(&self.store, self.node, file, index)).await?;
        let upload = retry_transient(|| self.store.upload_segment(timeline, index, data.clone()));
        Ok(match upload.await? {
            CreateOutcome::Created => SegmentOutcome::Uploaded,
            CreateOutcome::AlreadyStored => SegmentOutcome::Skipped(Vec::new()),
        })
    }

    async fn recover_replicas(
        &self,
        catalog: &Catalog,
        replicas: &[StoredReplica],
    ) -> anyhow::Result<Vec<StoreRecovery>> {
        stream::iter(replicas)
            .map(|replica| self.recover_replica(catalog, replica))
            .buffered(MAX_PARALLEL_TIMELINES)
            .try_collect()
            .await
    }

    async fn recover_replica(
        &self,
        catalog: &Catalog,
        replica: &StoredReplica,
    ) -> anyhow::Result<StoreRecovery> {
        let (timeline, segment_size) = (replica.spec.id, replica.spec.segment_size);
        let prefix = format_segment_prefix(timeline);
        let listing = retry_transient(|| self.store.list_objects(&prefix)).await?;
        let mut recovery = StoreRecovery::default();
        let Some(needed_log) = catalog.find_needed_log(timeline) else {
            return Ok(recovery);
        };
        let list_needed_segments = |start_lsn: Lsn, last_lsn: Lsn| {
            let [first, last] = [
                start_lsn.max(needed_log.range.start),
                last_lsn.min(Lsn(needed_log.range.end.0 - 1)),
            ]
            .map(|lsn| segment_size.get_index(lsn).0);
            (first..=last).map(SegmentIndex)
        };
        // First, so that the pass below finds these bytes in the store, and reports only the others.
        if let Some(prefix) = replica.to_kept_prefix() {
            let Range { start, end } = prefix.committed_range;
            for index in list_needed_segments(start, Lsn(end.0 - 1)) {
                let outcome = self
                    .recover_segment(catalog, &prefix, index, &listing)
                    .await?;
                if !matches!(
                    outcome,
                    SegmentOutcome::Skipped(_) | SegmentOutcome::Unprotected
                ) {
                    recovery.record_segment(timeline, segment_size.get_range(index), outcome);
                }
            }
        }
        let indexes = list_needed_segments(replica.spec.start_lsn, replica.get_recovery_end_lsn());
        let mut results = stream::iter(indexes)
            .map(|index| {
                self.recover_segment(catalog, replica, index, &listing)
                    .map_ok(move |outcome| (index, outcome))
            })
            .buffered(MAX_PARALLEL_REQUESTS);
        while let Some((index, outcome)) = results.try_next().await? {
            recovery.record_segment(timeline, segment_size.get_range(index), outcome);
        }
        Ok(recovery)
    }

    async fn recover_segment(
        &self,
        catalog: &Catalog,
        replica: &StoredReplica,
        index: SegmentIndex,
        listing: &[StoredObject],
    ) -> anyhow::Result<SegmentOutcome> {
        let (timeline, segment_size) = (replica.spec.id, replica.spec.segment_size);
        let range = segment_size.get_range(index);
        let gaps = replica.find_gaps(&range);
        let is_committed = range.end <= replica.committed_range.end;
        let is_proven = is_committed && range.end <= replica.compared_lsn;
        // A peer proves no commit in a term that it has pruned, so such bytes may be the committed ones.
        let has_segment_end = replica.has_segment_end(&range)
            && (is_committed || (!gaps.is_empty() && replica.may_be_committed(range.end)));
        let check = async || {
            self.store
                .check_segment(timeline, segment_size, index)
                .await
        };
        let mut is_unprotected = false;
        if gaps.is_empty() && !is_committed && replica.find_needed_range(&range).is_empty() {
            return Ok(SegmentOutcome::Skipped(Vec::new()));
        } else if gaps.is_empty() && is_proven {
            if check().await.is_ok() {
                return Ok(SegmentOutcome::Skipped(Vec::new()));
            }
        } else {
            match has_intact_object(&self.store, listing, check).await {
                Ok(true) => return Ok(SegmentOutcome::Skipped(Vec::new())),
                Ok(false) => {}
                Err(StoreError::MissingChecksums { .. }) if is_proven => is_unprotected = true,
                Err(StoreError::MissingChecksums { .. }) => return Ok(SegmentOutcome::Unprotected),
                Err(error) => return Err(error.into()),
            }
        }
        let _permit = self.upload_permits.acquire().await?;
        let log = self.store.get_stored_log(catalog, timeline, segment_size);
        // The recovery of the parent's replicas may still store these, and the node then uploads.
        let inherited = range.start..replica.spec.start_lsn.max(range.start);
        let inherited_gaps = retry_transient(|| log.list_gaps(inherited.clone())).await?;
        let gaps = [
            inherited_gaps,
            self.find_lost_ranges(replica, &range, gaps).await?,
        ]
        .concat();
        let has_prefix = gaps
            .iter()
            .all(|gap| gap.start >= replica.committed_range.start);
        if !(has_segment_end && has_prefix) {
            if is_unprotected {
                return Ok(SegmentOutcome::Unprotected);
            }
            self.store_needed_range(replica, &range).await?;
            // The replicas read such a segment only from its own object.
            let is_lost = replica.is_trimmed(&range);
            return Ok(SegmentOutcome::Skipped(if is_lost {
                vec![range]
            } else {
                gaps
            }));
        }
        if !is_proven && !self.accepts_unproven_segments {
            self.store_needed_range(replica, &range).await?;
            return Ok(SegmentOutcome::Unproven);
        }
        let data = self.read_segment(log, replica, range).await?;
        match retry_transient(|| self.store.upload_segment(timeline, index, data.clone())).await {
            Err(error @ StoreError::Mismatch { .. }) => anyhow::bail!(
                "{error}. This disk has the committed bytes: delete that object, and repeat the recovery"
            ),
            result => Ok(result.map(|_| SegmentOutcome::Uploaded)?),
        }
    }

    /// Returns the parts of `gaps` in the segment `range` that the store lacks too. It first converts
    /// the tail objects of that segment, which a backup from before their conversion has.
    async fn find_lost_ranges(
        &self,
        replica: &StoredReplica,
        range: &Range<Lsn>,
        gaps: Vec<Range<Lsn>>,
    ) -> Result<Vec<Range<Lsn>>, StoreError> {
        let (store, spec, mut lost_ranges) = (&self.store, &replica.spec, Vec::new());
        if !gaps.is_empty() {
            let (extents, size) = (self.get_tail_extents().await?, spec.segment_size);
            retry_transient(|| store.convert_tail_extents(extents, spec.id, size, range.clone()))
                .await?;
        }
        let partials = store.get_partials(spec.id, spec.segment_size);
        for gap in gaps {
            // One wrong answer of the store does not make a range lost.
            for gap in retry_transient(|| list_gaps(&partials, gap.clone())).await? {
                lost_ranges.extend(retry_transient(|| list_gaps(&partials, gap.clone())).await?);
            }
        }
        Ok(lost_ranges)
    }

    /// Stores the bytes of the segment `range` for which a peer relies on partial segments.
    async fn store_needed_range(
        &self,
        replica: &StoredReplica,
        range: &Range<Lsn>,
    ) -> anyhow::Result<()> {
        let (spec, range) = (&replica.spec, replica.find_needed_range(range));
        if !range.is_empty() {
            let data = self.read_disk_range(spec.id, range.clone()).await?;
            let partials = self.store.get_partials(spec.id, spec.segment_size);
            retry_transient(|| partials.store_range(range.start, data.clone())).await?;
        }
        Ok(())
    }

    async fn read_segment(
        &self,
        log: StoredLog<'_>,
        replica: &StoredReplica,
        range: Range<Lsn>,
    ) -> anyhow::Result<Bytes> {
        let (spec, disk_lsn) = (
            &replica.spec,
            range.start.max(replica.committed_range.start),
        );
        let suffix = self.read_disk_range(spec.id, disk_lsn..range.end).await?;
        if disk_lsn == range.start {
            return Ok(suffix);
        }
        let prefix = retry_transient(|| log.read_partial_range(range.start..disk_lsn)).await?;
        Ok([prefix, suffix].concat().into())
    }

    async fn read_disk_range(
        &self,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> anyhow::Result<Bytes> {
        let reader = self.reader.clone();
        Ok(spawn_blocking(move || reader.read_range(timeline, range)).await??)
    }
}

#[cfg(test)]
mod tests {
    use walbroker_remote_store::keys::format_segment_key;
    use walbroker_remote_store::{StoreSettings, initialize_cluster};

    use super::*;

    #[tokio::test]
    async fn listing_that_omits_or_invents_a_key_does_not_change_the_result() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let (timeline, byte_count) = (1.into(), 1024);
        let data = vec![0; byte_count as usize].into();
        store
            .upload_segment(timeline, SegmentIndex(0), data)
            .await
            .unwrap();
        let key = format_segment_key(timeline, SegmentIndex(1));
        let (listing, segment_size) = (
            [StoredObject { key, byte_count }],
            byte_count.try_into().unwrap(),
        );
        for (index, is_stored) in [(0, true), (1, false)] {
            let check = async || {
                store
                    .check_segment(timeline, segment_size, SegmentIndex(index))
                    .await
            };
            assert_eq!(
                has_intact_object(&store, &listing, check).await.unwrap(),
                is_stored
            );
        }
    }
}
