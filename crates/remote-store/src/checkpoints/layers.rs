//! The stored [`Layer`]s of a shard. Each is a run with one timeline, and an object that names that run.
//!
//! Any server may build a layer, and the first to create that object wins.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use walbroker_catalog::Catalog;
use walbroker_core::{Lsn, ShardId, TimelineId};
use walbroker_page_core::{
    Checkpoint, Layer, RangeReplay, RecordDecoder, ReplayPosition, TimelineCheckpoint, WriteOutcome,
};

use super::PageContent;
use super::batch::PageBatch;
use super::block::PageKey;
use super::completeness::MAX_CONCURRENT_CHECKS;
use super::copy::TimelineCopy;
use super::page_list::PackedLists;
use super::run::{Run, RunId, RunReference};
use super::run_writer::{RunWriter, ShardStore, TransferBudget, WriteContext};
use super::view::ShardView;
use super::writer::CheckpointError;
use crate::envelope::Envelope;
use crate::keys::CHECKPOINTS_PREFIX;
use crate::partials::ignore_unreadable;
use crate::retry::retry_corrupt_read;
use crate::{ObjectReference, RemoteStore, StoreError};

/// Holds a [`RunReference`].
const LAYER_ENVELOPE: Envelope = Envelope {
    magic: *b"WBPL",
    version: 1,
};

/// Holds a [`RunReference`] and [`StoredLayer::get_exact_lsn`]. Release 0.6.0 refuses it.
const INEXACT_LAYER_ENVELOPE: Envelope = Envelope {
    version: 2,
    ..LAYER_ENVELOPE
};

const SNAPSHOT_START: &str = "all";

/// A layer with its index.
#[derive(Clone, Debug)]
pub struct StoredLayer(Arc<Run>, Option<Lsn>);

impl StoredLayer {
    /// Returns the decoder's state at the layer's end.
    pub fn get_decoder(&self) -> RecordDecoder {
        self.0.timelines.get_position(0).decoder
    }

    /// Returns `Some` for a snapshot that a recovery has taken from a later checkpoint, and for its successors
    /// below that. It has the records up to that LSN too, so it gives no page at a lower one.
    pub fn get_exact_lsn(&self) -> Option<Lsn> {
        self.1
    }

    /// Returns the object that names the run, which is that of `layer`.
    pub fn build_reference(&self, shard: ShardId, layer: Layer) -> ObjectReference {
        ObjectReference::from_trailer(format_layer_key(shard, layer), &self.encode_reference())
    }

    fn encode_reference(&self) -> Bytes {
        match self.1 {
            Some(exact_lsn) => INEXACT_LAYER_ENVELOPE.encode_value(&(&self.0.reference, exact_lsn)),
            None => LAYER_ENVELOPE.encode_value(&self.0.reference),
        }
    }

    /// Estimates the memory of the index.
    pub fn compute_memory_bytes(&self) -> usize {
        let lists = self.0.page_lists.as_ref();
        size_of::<Run>()
            + size_of_val(&self.0.blocks[..])
            + lists.map_or(0, PackedLists::compute_memory_bytes)
    }
}

fn format_history_prefix(shard: ShardId, timeline: Option<TimelineId>) -> String {
    let name = timeline.map_or(String::new(), |timeline| format!("{timeline}/"));
    format!("{CHECKPOINTS_PREFIX}{shard}/history/{name}")
}

pub(super) fn format_layer_key(shard: ShardId, layer: Layer) -> String {
    let start = (layer.start_lsn).map_or(SNAPSHOT_START.to_owned(), |lsn| lsn.0.to_string());
    let prefix = format_history_prefix(shard, Some(layer.timeline));
    format!("{prefix}{start}-{}", layer.end_lsn.0)
}

/// Returns the layer of `key`, and the sequence number of its run if `key` is that of a part.
fn parse_layer_key(key: &str) -> Option<(Layer, Option<u64>)> {
    let (name, timeline) = key.rsplit('/').next_tuple()?;
    let mut fields = name.split('-');
    let layer = Layer {
        timeline: timeline.parse().ok()?,
        start_lsn: match fields.next()? {
            SNAPSHOT_START => None,
            start => Some(Lsn(start.parse().ok()?)),
        },
        end_lsn: Lsn(fields.next()?.parse().ok()?),
    };
    Some((layer, fields.next().map(str::parse).transpose().ok()?))
}

/// The layers of one read belong to several timelines, so their runs name none.
fn build_page_key(page_number: u32) -> PageKey {
    PageKey {
        timeline: TimelineId::default(),
        page_number,
    }
}

pub(super) fn build_view(shard: ShardId, layers: &[StoredLayer]) -> ShardView {
    ShardView {
        runs: layers.iter().map(|layer| layer.0.clone()).collect(),
        ..ShardView::new(shard)
    }
}

impl RemoteStore {
    /// Returns `None` if `layer` is not stored.
    pub async fn load_layer(
        &self,
        shard: ShardId,
        layer: Layer,
    ) -> Result<Option<StoredLayer>, StoreError> {
        let Some((reference, exact_lsn)) = self.read_layer_reference(shard, layer).await? else {
            return Ok(None);
        };
        let run = self.load_run(shard, reference).await?;
        Ok(Some(StoredLayer(Arc::new(run), exact_lsn)))
    }

    /// Returns the snapshot `layer` if the store has all of its objects. `None` rests on a confirmed absence.
    pub async fn load_complete_snapshot(
        &self,
        shard: ShardId,
        layer: Layer,
    ) -> Result<Option<StoredLayer>, StoreError> {
        let load = async {
            let key = format_layer_key(shard, layer);
            let stored =
                (self.load_layer(shard, layer).await?).ok_or(StoreError::NotFound { key })?;
            self.require_parts(&build_view(shard, std::slice::from_ref(&stored)))
                .await?;
            Ok(stored)
        };
        match load.await {
            Err(StoreError::NotFound { key }) => match self.confirm_absence(&key).await? {
                true => Ok(None),
                false => Err(StoreError::UnconfirmedAbsence { key }),
            },
            result => ignore_unreadable(result),
        }
    }

    /// Returns the listed layers that `timeline` has written.
    pub async fn list_layers(
        &self,
        shard: ShardId,
        timeline: TimelineId,
    ) -> Result<Vec<Layer>, StoreError> {
        let prefix = format_history_prefix(shard, Some(timeline));
        let objects = self.list_objects(&prefix).await?;
        let entries = objects.iter().filter_map(|it| parse_layer_key(&it.key));
        let entries = entries.filter(|(_, sequence)| sequence.is_none());
        Ok(entries.map(|(layer, _)| layer).collect())
    }

    /// Returns the listed snapshots that `timeline` has written, the highest first.
    pub(super) async fn list_snapshots(
        &self,
        shard: ShardId,
        timeline: TimelineId,
    ) -> Result<Vec<Layer>, StoreError> {
        let layers = self.list_layers(shard, timeline).await?.into_iter();
        Ok(layers
            .filter(|layer| layer.is_snapshot())
            .sorted()
            .rev()
            .collect())
    }

    /// Reads and verifies every object of `layer`.
    pub async fn check_layer_content(
        &self,
        shard: ShardId,
        layer: Layer,
    ) -> Result<(), StoreError> {
        let key = format_layer_key(shard, layer);
        let stored = (self.load_layer(shard, layer).await?).ok_or(StoreError::NotFound { key })?;
        self.verify_runs(&build_view(shard, &[stored])).await
    }

    async fn read_layer_reference(
        &self,
        shard: ShardId,
        layer: Layer,
    ) -> Result<Option<(RunReference, Option<Lsn>)>, StoreError> {
        self.get_suspension().require_inactive()?;
        let key = format_layer_key(shard, layer);
        retry_corrupt_read(|| async {
            let Some(content) = self.read_object(&key).await? else {
                return Ok(None);
            };
            let (mut reference, exact_lsn): (RunReference, _) = match LAYER_ENVELOPE
                .decode_value(&key, &content)
            {
                Err(StoreError::UnsupportedVersion { .. }) => {
                    let (reference, lsn) = INEXACT_LAYER_ENVELOPE.decode_value(&key, &content)?;
                    (reference, Some(lsn))
                }
                result => (result?, None),
            };
            reference.id.layer = Some(layer);
            Ok(Some((reference, exact_lsn)))
        })
        .await
    }

    /// Returns the encoded changes of a page in `layers`, which are oldest first.
    pub async fn read_layer_delta(
        &self,
        shard: ShardId,
        layers: &[StoredLayer],
        page_number: u32,
    ) -> Result<Vec<u8>, StoreError> {
        let mut batch = PageBatch::new(build_view(shard, layers));
        batch.add_page(build_page_key(page_number), PageContent::default());
        batch.fetch_blocks(self).await?;
        let (_, _, deltas) = batch.iter_pages().next().expect("the batch has a page");
        Ok(deltas.concat())
    }

    /// Returns the layer to which the missing or corrupt object `key` belongs. Unless that is a snapshot,
    /// it removes the layer, so that the log rebuilds it.
    pub async fn discard_damaged_layer(
        &self,
        shard: ShardId,
        key: &str,
    ) -> Result<Option<Layer>, StoreError> {
        let layer = parse_layer_key(key).map(|(layer, _)| layer);
        let layer = layer.filter(|&layer| key.starts_with(&format_layer_key(shard, layer)));
        if let Some(layer) = layer.filter(|layer| !layer.is_snapshot()) {
            (self.delete_objects(vec![format_layer_key(shard, layer)])).await?;
        }
        Ok(layer)
    }

    /// Deletes the layers of `shard`, or of one of its timelines, that [`Layer::is_unused`] selects, and the
    /// runs of failed attempts to build the others.
    pub async fn delete_unused_layers(
        &self,
        catalog: &Catalog,
        shard: ShardId,
        timeline: Option<TimelineId>,
    ) -> Result<(), StoreError> {
        let mut layers = BTreeMap::<Layer, Vec<_>>::new();
        for object in (self.list_objects(&format_history_prefix(shard, timeline))).await? {
            if let Some((layer, sequence)) = parse_layer_key(&object.key) {
                (layers.entry(layer).or_default()).push((sequence, object.key));
            }
        }
        if layers.is_empty() {
            return Ok(());
        }
        let timelines = Vec::from_iter(layers.keys().map(|layer| layer.timeline).dedup());
        // A restored store may need what `catalog` has given up.
        self.check_catalog_position(catalog.get_position()).await?;
        let catalog = self.load_tombstones(catalog, timelines.clone()).await?;
        let mut keys = Vec::new();
        for (layer, mut objects) in layers {
            if !layer.is_unused(&catalog) {
                if objects.iter().filter_map(|object| object.0).all_equal() {
                    continue;
                }
                let Some((reference, _)) = self.read_layer_reference(shard, layer).await? else {
                    continue;
                };
                objects.retain(|object| object.0.is_some_and(|it| it != reference.id.sequence));
            }
            keys.extend(objects.into_iter().map(|(_, key)| key));
        }
        self.delete_objects(keys).await?;
        for timeline in timelines {
            if catalog.is_deleted(timeline) && catalog.get_retained_log(timeline).is_none() {
                (self.remove_directory(&format_history_prefix(shard, Some(timeline)))).await?;
            }
        }
        Ok(())
    }
}

/// Stores the layers of one shard. Writes are retried until they succeed.
pub struct LayerWriter(pub(super) Arc<ShardStore>);

impl LayerWriter {
    /// `context` must find no cached page.
    pub fn new(
        store: RemoteStore,
        shard: ShardId,
        budget: TransferBudget,
        context: Box<dyn WriteContext>,
    ) -> Self {
        Self(Arc::new(ShardStore {
            store,
            shard,
            budget,
            context,
        }))
    }

    /// Stores `layer`, whose whole range is in `replay`.
    pub async fn write_layer(
        &self,
        layer: Layer,
        replay: RangeReplay,
    ) -> Result<StoredLayer, StoreError> {
        let checkpoint = Checkpoint {
            timelines: vec![TimelineCheckpoint {
                position: ReplayPosition {
                    lsn: layer.end_lsn,
                    decoder: replay.decoder,
                    ..ReplayPosition::default()
                },
                pages: replay.pages,
            }],
            deleted_timelines: Vec::new(),
        };
        let (writer, base) = (self.start_run(layer), ShardView::new(self.0.shard));
        let run = writer.write_checkpoint(&base, &checkpoint).await;
        self.commit_run(layer, run, None).await
    }

    /// Stores `layer`, whose range `inputs` cover, oldest first.
    pub async fn merge_layers(
        &self,
        layer: Layer,
        inputs: &[StoredLayer],
    ) -> Result<StoredLayer, StoreError> {
        let view = build_view(self.0.shard, inputs);
        let run = self.start_run(layer).merge_runs(&view, || view.clone());
        let exact_lsn = inputs.first().and_then(StoredLayer::get_exact_lsn);
        self.commit_run(layer, run.await, exact_lsn).await
    }

    /// Stores the snapshot `layer` with the pages that `view` has at the later `position`. Repeating a patch is
    /// harmless, so the log from the layer's end on gives every page from that position on.
    /// A branch's checkpoint has only its own changes, which overwrite the snapshot `inherited`.
    pub(super) async fn copy_checkpoint(
        &self,
        layer: Layer,
        inherited: Option<StoredLayer>,
        view: &ShardView,
        position: ReplayPosition,
    ) -> Result<StoredLayer, StoreError> {
        // Of the record that the layer's end splits, only one that is still incomplete is not in the pages.
        let (mut decoder, record) = (
            RecordDecoder::default(),
            position.decoder.get_partial_record(),
        );
        let byte_count = (record.len() as u64).saturating_sub(position.lsn - layer.end_lsn);
        decoder.decode_chunk(&record[..byte_count as usize], |_, _| {});
        let copy = TimelineCopy {
            view: view.clone(),
            timeline: position.timeline,
            position: ReplayPosition {
                lsn: layer.end_lsn,
                decoder,
                ..ReplayPosition::default()
            },
        };
        let exact_lsn = Some(position.lsn).max(inherited.as_ref().and_then(|it| it.1));
        let write_run = async {
            let run = self.start_run(layer).copy_timelines(vec![copy]).await?;
            let Some(inherited) = inherited else {
                return Ok(run);
            };
            let view = build_view(self.0.shard, &[inherited, StoredLayer(run.into(), None)]);
            (self.start_run(layer).merge_runs(&view, || view.clone())).await
        };
        self.commit_run(layer, write_run.await, exact_lsn).await
    }

    /// Succeeds once log nodes have found every object of `stored` in their stores.
    pub async fn verify_layer(&self, layer: Layer, stored: StoredLayer) -> Result<(), StoreError> {
        let ShardStore {
            store,
            shard,
            context,
            ..
        } = &*self.0;
        let object = stored.build_reference(*shard, layer);
        context.verify_object(&object).await?;
        let verify_part = |part| async {
            let object = store.read_part_reference(part, |error| context.report_retry(error));
            context.verify_object(&object.await?).await
        };
        let parts = stream::iter(build_view(*shard, &[stored]).list_parts(|_| true)).map(Ok);
        (parts.try_for_each_concurrent(MAX_CONCURRENT_CHECKS, verify_part)).await
    }

    fn start_run(&self, layer: Layer) -> RunWriter {
        let id = RunId {
            claim: 0,
            sequence: rand::random(),
            layer: Some(layer),
        };
        RunWriter::new(self.0.clone(), id, false)
    }

    /// Returns the stored layer, which may have another server's run.
    async fn commit_run(
        &self,
        layer: Layer,
        run: Result<Run, CheckpointError>,
        exact_lsn: Option<Lsn>,
    ) -> Result<StoredLayer, StoreError> {
        let ShardStore { store, shard, .. } = &*self.0;
        let key = format_layer_key(*shard, layer);
        let commit = async {
            let stored = StoredLayer(Arc::new(run?), exact_lsn.filter(|&lsn| lsn > layer.end_lsn));
            let data = stored.encode_reference();
            self.0
                .create_with_retries(&key, data, WriteOutcome::ManifestFailure)
                .await
                .map(|()| stored)
        };
        match commit.await {
            Ok(stored) => Ok(stored),
            Err(CheckpointError::Store(error)) => Err(error),
            Err(_) => (store.load_layer(*shard, layer).await?).ok_or(StoreError::NotFound { key }),
        }
    }
}
