//! Gives each timeline with pages a snapshot and the log after it, in a store that was restored from a backup.
//!
//! A backup of a running cluster copies the catalog, the snapshots and the segments at different times, so an
//! expiry during the copy leaves them inconsistent. Nodes delete the log below `archive_start_lsn` once they
//! start, so the recovery puts it only where it has found or built the snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use walbroker_catalog::{Branch, Catalog, ConsumerSpec, TimelineSpec};
use walbroker_core::{Lsn, NodeId, SegmentIndex, ShardId, TimelineId};
use walbroker_page_core::{CheckpointView, Layer, PageHistory, RangeReplay};

use super::layers::{LayerWriter, StoredLayer, format_layer_key};
use super::run_writer::ShardStore;
use super::view::ShardView;
use crate::keys::{format_segment_key, format_segment_prefix, parse_segment_key};
use crate::partials::ignore_unreadable;
use crate::{RemoteStore, StoreError, retry_transient};

/// Each may hold the changes of one layer, and the parts in transfer.
const MAX_PARALLEL_TIMELINES: usize = 8;

impl RemoteStore {
    /// Recovers the snapshots of the timelines of `node`, and commits the first LSNs that they permit after
    /// `catalog`, the end of a recovering chain. `known` has the expiries of the lost history.
    ///
    /// Returns the new catalog, and the retained LSNs whose past pages the store cannot give. It deletes no
    /// intact object, may be repeated, and may run on many nodes at once.
    pub async fn recover_snapshots(
        &self,
        mut catalog: Catalog,
        known: &Catalog,
        node: NodeId,
    ) -> Result<(Catalog, Vec<(TimelineId, Range<Lsn>)>), StoreError> {
        loop {
            let mut shards = BTreeMap::<_, Vec<_>>::new();
            for spec in catalog.iter_timelines() {
                if let ConsumerSpec::Shard(shard) = spec.consumer
                    && spec.membership.contains(node)
                    && (catalog.has_expired_log(&spec) || known.has_expired_log(&spec))
                {
                    shards.entry(shard).or_default().push(spec);
                }
            }
            let (mut starts, mut lost_ranges) = (Vec::new(), Vec::new());
            for (shard, specs) in shards {
                let recovery = &ShardRecovery {
                    store: self,
                    catalog: &catalog,
                    shard,
                    writer: LayerWriter(ShardStore::without_claim(self, shard, &catalog)),
                    checkpoint: OnceCell::new(),
                };
                let mut results = stream::iter(specs)
                    .map(|spec| async move {
                        let base = retry_transient(|| recovery.recover_timeline(&spec, known));
                        base.await.map(|base| (spec, base))
                    })
                    .buffered(MAX_PARALLEL_TIMELINES);
                while let Some((spec, base)) = results.try_next().await? {
                    let Some(Base { lsn, snapshot }) = base else {
                        continue;
                    };
                    if lsn != catalog.get_archive_start_lsn(&spec) {
                        starts.push((spec.id, lsn));
                    }
                    let exact_lsn = snapshot.and_then(|snapshot| snapshot.get_exact_lsn());
                    lost_ranges.extend(exact_lsn.map(|exact_lsn| (spec.id, lsn..exact_lsn)));
                }
            }
            if starts.is_empty() {
                return Ok((catalog, lost_ranges));
            }
            // The next pass checks the result, or the batch of another node that has come first.
            catalog =
                retry_transient(|| self.commit_recovered_starts(catalog.clone(), &starts)).await?;
        }
    }
}

/// An LSN from which the log gives the pages.
#[derive(Clone)]
struct Base {
    lsn: Lsn,
    /// `None` if no log below `lsn` has expired, or if an ancestor's snapshot has those pages.
    snapshot: Option<StoredLayer>,
}

impl Base {
    fn from_log_start(lsn: Lsn) -> Self {
        let snapshot = None;
        Self { lsn, snapshot }
    }

    fn from_snapshot(layer: Layer, snapshot: Option<StoredLayer>) -> Option<Self> {
        let lsn = layer.end_lsn;
        snapshot.is_some().then_some(Self { lsn, snapshot })
    }
}

struct ShardRecovery<'a> {
    store: &'a RemoteStore,
    catalog: &'a Catalog,
    shard: ShardId,
    writer: LayerWriter,
    checkpoint: OnceCell<ShardView>,
}

impl ShardRecovery<'_> {
    /// Returns the first readable LSN that `spec` must have, or `None` if no other is better than the catalog's.
    async fn recover_timeline(
        &self,
        spec: &TimelineSpec,
        known: &Catalog,
    ) -> Result<Option<Base>, StoreError> {
        let (history, size) = (PageHistory::new(self.catalog, spec), spec.segment_size);
        let start_lsn = history.get_first_lsn();
        let expired_lsn = self.catalog.find_recovered_expiry(spec, known);
        // The backup's checkpoint may need the log that the lost history has expired.
        if self
            .find_log_start(spec, spec.id, start_lsn..expired_lsn)
            .await?
            == start_lsn
            && let Some(base) = self.restore_first_base(spec).await?
        {
            return Ok(Some(base));
        }
        if expired_lsn <= spec.start_lsn {
            return Ok(None);
        }
        let layer = history.locate_layer(None, expired_lsn);
        if expired_lsn > start_lsn
            && let Some(base) = self.restore_snapshot(spec, layer).await?
        {
            return Ok(Some(base));
        }
        // No snapshot leads to the retained log.
        let base = self.find_base(layer).await?;
        let log_lsn = self
            .find_log_start(spec, spec.id, spec.start_lsn..expired_lsn)
            .await?;
        if base.as_ref().is_none_or(|base| base.lsn < log_lsn)
            && let Some(inherited) = self.find_inherited_base(spec, base.clone()).await?
        {
            let load = || self.store.load_last_complete_view(self.shard);
            let view = self.checkpoint.get_or_try_init(load).await?;
            if let Some(position) = view.find_position(spec.id)
                && let lsn = size.round_down(position.lsn).min(expired_lsn)
                && lsn >= log_lsn
            {
                let layer = history.locate_layer(None, lsn);
                self.discard_incomplete_snapshot(layer).await?;
                let copy = (self.writer).copy_checkpoint(layer, inherited.snapshot, view, position);
                let snapshot = Some(copy.await?);
                return Ok(Some(Base { lsn, snapshot }));
            }
        }
        // The pages end at a gap, and the log below it is their only copy. That can be inherited or partial.
        let branch = self.catalog.get_branch(spec.id);
        let branch_base = branch.map(|branch| Base::from_log_start(branch.get_first_lsn()));
        Ok(base.or(branch_base))
    }

    /// Returns the pages that the checkpoint of `spec` lacks, or `None` if the store cannot give them.
    /// `own_base` is the result of [`Self::find_base`] for `spec` itself.
    async fn find_inherited_base(
        &self,
        spec: &TimelineSpec,
        own_base: Option<Base>,
    ) -> Result<Option<Base>, StoreError> {
        let Some(Branch { fork_lsn, .. }) = self.catalog.get_branch(spec.id) else {
            return Ok(Some(Base::from_log_start(spec.start_lsn)));
        };
        let base = match own_base {
            Some(base) => Some(base),
            None => self.restore_fork_snapshot(spec, fork_lsn).await?,
        };
        // The branch's replay skips a record that the fork splits, so the snapshot must have it.
        Ok(base.filter(|base| {
            (base.snapshot.as_ref()).is_none_or(|snapshot| {
                snapshot.get_decoder().get_partial_record().len() as u64 <= base.lsn - fork_lsn
            })
        }))
    }

    /// Returns the exact pages of the branch `spec` at `fork_lsn`, from its inherited snapshot and log.
    async fn restore_fork_snapshot(
        &self,
        spec: &TimelineSpec,
        fork_lsn: Lsn,
    ) -> Result<Option<Base>, StoreError> {
        let history = PageHistory::new(self.catalog, spec);
        let Some(base) = self.restore_first_base(spec).await? else {
            return Ok(None);
        };
        let exact_lsn = base.snapshot.as_ref().and_then(StoredLayer::get_exact_lsn);
        let first_layer = history.locate_layer(None, base.lsn);
        if base.lsn > fork_lsn || exact_lsn.is_some_and(|lsn| !history.shares_log(first_layer, lsn))
        {
            return Ok(None);
        } else if base.lsn == fork_lsn {
            return Ok(Some(base));
        }
        let layer = history.locate_layer(None, fork_lsn);
        let mut snapshot = self.store.load_complete_snapshot(self.shard, layer).await?;
        if snapshot.is_none() {
            snapshot = ignore_unreadable(self.build_snapshot(spec, base, layer).await)?;
        }
        Ok(Base::from_snapshot(layer, snapshot))
    }

    /// Returns the pages at the first readable LSN that `spec` has in the catalog.
    async fn restore_first_base(&self, spec: &TimelineSpec) -> Result<Option<Base>, StoreError> {
        let history = PageHistory::new(self.catalog, spec);
        match history.find_snapshot() {
            Some(layer) => self.restore_snapshot(spec, layer).await,
            None => Ok(Some(Base::from_log_start(history.get_first_lsn()))),
        }
    }

    /// Returns the snapshot `layer`, from the store or from an earlier one and the log, unless both lack a part.
    async fn restore_snapshot(
        &self,
        spec: &TimelineSpec,
        layer: Layer,
    ) -> Result<Option<Base>, StoreError> {
        let mut snapshot = self.store.load_complete_snapshot(self.shard, layer).await?;
        if snapshot.is_none()
            && let Some(base) = self.find_base(layer).await?
            && self
                .find_log_start(spec, layer.timeline, base.lsn..layer.end_lsn)
                .await?
                == base.lsn
        {
            snapshot = ignore_unreadable(self.build_snapshot(spec, base, layer).await)?;
        }
        Ok(Base::from_snapshot(layer, snapshot))
    }

    /// Returns the highest complete snapshot of the timeline of `layer` up to its end, or else the start of that
    /// timeline's log unless it is a branch.
    async fn find_base(&self, layer: Layer) -> Result<Option<Base>, StoreError> {
        let listed = self
            .store
            .list_snapshots(self.shard, layer.timeline)
            .await?;
        for candidate in listed.into_iter().filter(|it| it.end_lsn <= layer.end_lsn) {
            let snapshot = self
                .store
                .load_complete_snapshot(self.shard, candidate)
                .await?;
            if let Some(base) = Base::from_snapshot(candidate, snapshot) {
                return Ok(Some(base));
            }
        }
        // A deleted timeline that has started later has no segment at LSN 0, and so no complete log from there.
        let author = self.catalog.get_timeline(layer.timeline);
        let lsn = author.map_or(Lsn(0), |author| author.start_lsn);
        let is_root = self.catalog.get_branch(layer.timeline).is_none();
        Ok(is_root.then_some(Base::from_log_start(lsn)))
    }

    /// Returns the lowest LSN of `range` from which the store has every own segment of `timeline` up to its end.
    /// `spec` is that timeline or a branch of it.
    async fn find_log_start(
        &self,
        spec: &TimelineSpec,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> Result<Lsn, StoreError> {
        let size = spec.segment_size;
        let fork_lsn = self.catalog.get_branch(timeline).map(|it| it.fork_lsn);
        let own_lsn = range.start.max(fork_lsn.unwrap_or_default());
        let indexes = size.get_index(own_lsn).0..size.get_index(range.end).0;
        if indexes.is_empty() {
            return Ok(range.start);
        }
        let objects = self
            .store
            .list_objects(&format_segment_prefix(timeline))
            .await?;
        let listed =
            BTreeSet::from_iter(objects.iter().filter_map(|it| parse_segment_key(&it.key)));
        for index in indexes.rev().map(SegmentIndex) {
            if !listed.contains(&(timeline, index))
                && (self
                    .store
                    .confirm_absence(&format_segment_key(timeline, index)))
                .await?
            {
                return Ok(size.get_range(index).end);
            }
        }
        Ok(range.start)
    }

    /// Deletes the object that names a run which the backup lacks, because it would hide a new run.
    async fn discard_incomplete_snapshot(&self, layer: Layer) -> Result<(), StoreError> {
        let key = format_layer_key(self.shard, layer);
        if self.store.has_object(&key).await?
            && (self.store.load_complete_snapshot(self.shard, layer).await?).is_none()
        {
            self.store.delete_objects(vec![key]).await?;
        }
        Ok(())
    }

    /// Stores the snapshot `layer` from `base` and the log in between, through the layers that a read would build.
    async fn build_snapshot(
        &self,
        spec: &TimelineSpec,
        Base { mut lsn, snapshot }: Base,
        layer: Layer,
    ) -> Result<StoredLayer, StoreError> {
        self.discard_incomplete_snapshot(layer).await?;
        let (size, mut inputs) = (spec.segment_size, Vec::from_iter(snapshot));
        let get_log = |timeline| self.store.get_stored_log(self.catalog, timeline, size);
        while lsn < layer.end_lsn {
            let aligned_lsn = Lsn((lsn.0 + 1).next_multiple_of(PageHistory::LAYER_BYTES));
            let input = PageHistory::new(self.catalog, spec)
                .locate_layer(Some(lsn), aligned_lsn.min(layer.end_lsn));
            let decoder = inputs.last().map(StoredLayer::get_decoder);
            let mut replay = RangeReplay::new(decoder.unwrap_or_default(), lsn, lsn, None);
            while lsn < input.end_lsn {
                let segment = size.get_range(size.get_index(lsn));
                let range = lsn..segment.end.min(input.end_lsn);
                lsn = range.end;
                // Only a fork lies inside a segment.
                let chunk = match layer.end_lsn < segment.end {
                    true => get_log(spec.id).read_partial_range(range).await?,
                    false => get_log(layer.timeline).read_segment_range(range).await?,
                };
                replay.apply_chunk(&chunk);
            }
            inputs.push(self.writer.write_layer(input, replay).await?);
        }
        self.writer.merge_layers(layer, &inputs).await
    }
}
