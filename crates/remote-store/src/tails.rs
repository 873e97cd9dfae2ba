//! Reads and converts the tail objects of release 0.5.0 and earlier, each of which holds incomplete
//! segments of many timelines of one log node. None is written any more.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use walbroker_catalog::Catalog;
use walbroker_core::partial_segments::list_gaps;
use walbroker_core::storage::{TailExtent, TailId};
use walbroker_core::{Lsn, NodeId, SegmentSize, TimelineId};

use crate::blocks::{BLOCK_BYTES, decode_block};
use crate::catalog::replace_file;
use crate::directory::sync_ancestors;
use crate::envelope::Envelope;
use crate::keys::{TAILS_PREFIX, format_tail_key, format_tail_prefix, parse_tail_key};
use crate::partials::ignore_unreadable;
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError};

const INDEX_ENVELOPE: Envelope = Envelope {
    magic: *b"WBTI",
    version: 1,
};
const EXTENTS_ENVELOPE: Envelope = Envelope {
    magic: *b"WBTS",
    version: 1,
};
const INITIAL_EXTENTS_FILE_NAME: &str = "initial-extents";
/// The offset of the index, and a checksum.
const FOOTER_BYTES: u64 = 16;
const MAX_PARALLEL_REQUESTS: usize = 4;

/// The ranges that make up an object's payload, in order. One without a timeline holds zeros.
type TailIndex = Vec<(Option<TimelineId>, Range<Lsn>)>;

/// The set is always empty.
type InitialExtents = (BTreeSet<TailId>, BTreeMap<TimelineId, Vec<TailExtent>>);

/// Where tail objects hold the bytes of each timeline.
#[derive(Clone, Debug, Default)]
pub struct TailExtents(BTreeMap<TimelineId, Vec<(NodeId, TailExtent)>>);

impl TailExtents {
    /// Records a disk's `extents` in `directory` unless an earlier start has, because objects of version
    /// 0.4.0 and earlier have no index. It blocks.
    pub fn write_initial(
        directory: &Path,
        extents: BTreeMap<TimelineId, Vec<TailExtent>>,
    ) -> Result<(), StoreError> {
        let path = directory.join(INITIAL_EXTENTS_FILE_NAME);
        if extents.is_empty() || !matches!(path.try_exists(), Ok(false)) {
            return Ok(());
        }
        let content: InitialExtents = (BTreeSet::new(), extents);
        replace_file(&path, &EXTENTS_ENVELOPE.encode_value(&content))
            .and_then(|_| sync_ancestors(directory))
            .map_err(|cause| StoreError::Io { path, cause })
    }

    /// Inverts [`Self::write_initial`] for the objects of `node`. A missing or damaged file counts as empty. It blocks.
    pub fn read_initial(directory: &Path, node: NodeId) -> Self {
        let path = directory.join(INITIAL_EXTENTS_FILE_NAME);
        let result = match std::fs::read(&path) {
            Ok(content) => EXTENTS_ENVELOPE.decode_value(INITIAL_EXTENTS_FILE_NAME, &content),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(InitialExtents::default()),
            Err(cause) => Err(StoreError::Io { path, cause }),
        };
        let (_, timelines) = result
            .inspect_err(|error| tracing::warn!(%error, "ignoring the extents of version 0.4.0"))
            .unwrap_or_default();
        let mut initial = Self::default();
        for (timeline, extents) in timelines {
            initial.add_extents(timeline, node, extents);
        }
        initial
    }

    /// Adds `extents` of `timeline` in the objects of `node`.
    pub fn add_extents(
        &mut self,
        timeline: TimelineId,
        node: NodeId,
        extents: impl IntoIterator<Item = TailExtent>,
    ) {
        for extent in extents {
            self.0.entry(timeline).or_default().push((node, extent));
        }
    }

    fn add_index(&mut self, node: NodeId, tail: TailId, index: TailIndex) {
        let object_bytes = index.iter().map(|(_, range)| range.end - range.start).sum();
        let mut end_offset = 0;
        for (timeline, range) in index {
            let offset = end_offset;
            end_offset += range.end - range.start;
            let extent = TailExtent {
                tail,
                object_bytes,
                offset,
                range,
            };
            if let Some(timeline) = timeline {
                self.add_extents(timeline, node, [extent]);
            }
        }
    }
}

impl RemoteStore {
    /// Returns exactly the non-empty `range` of a tail object's payload, verified.
    pub async fn read_tail_range(
        &self,
        node: NodeId,
        tail: TailId,
        range: Range<u64>,
    ) -> Result<Bytes, StoreError> {
        self.read_payload(&format_tail_key(node, tail), range, None)
            .await
    }

    /// Adds the indexes of all nodes' tail objects to `extents`.
    pub async fn load_tail_extents(&self, extents: TailExtents) -> Result<TailExtents, StoreError> {
        let objects = self.list_objects(TAILS_PREFIX).await?;
        let tails = objects
            .iter()
            .filter_map(|object| parse_tail_key(&object.key));
        self.add_indexes(tails.collect(), extents).await
    }

    /// Stores the readable `extents` of `timeline` that start in `range` as partial segments.
    pub async fn convert_tail_extents(
        &self,
        extents: &TailExtents,
        timeline: TimelineId,
        segment_size: SegmentSize,
        range: Range<Lsn>,
    ) -> Result<(), StoreError> {
        let extents = extents.0.get(&timeline).into_iter().flatten();
        for (node, extent) in extents.filter(|(_, extent)| range.contains(&extent.range.start)) {
            let offsets = extent.offset..extent.offset + (extent.range.end - extent.range.start);
            let read = self.read_tail_range(*node, extent.tail, offsets);
            if let Some(data) = ignore_unreadable(read.await)? {
                let partials = self.get_partials(timeline, segment_size);
                partials.store_range(extent.range.start, data).await?;
            }
        }
        Ok(())
    }

    /// Deletes each tail object of `node` whose bytes this store has elsewhere, or `catalog` does not
    /// need. Returns whether none remains. A store that was rolled back thus keeps its objects.
    pub async fn delete_converted_tails(
        &self,
        catalog: &Catalog,
        node: NodeId,
        initial_extents: TailExtents,
    ) -> Result<bool, StoreError> {
        let objects = self.list_objects(&format_tail_prefix(node)).await?;
        if objects.is_empty() {
            return Ok(true);
        }
        self.check_catalog_position(catalog.get_position()).await?;
        let tails = Vec::from_iter(
            objects
                .iter()
                .filter_map(|object| parse_tail_key(&object.key)),
        );
        let TailExtents(timelines) = self.add_indexes(tails.clone(), initial_extents).await?;
        let (tails, mut checks) = (BTreeSet::from_iter(tails), Vec::new());
        for (timeline, extents) in timelines {
            if let Some(log) = catalog.find_needed_log(timeline) {
                let extents = extents.into_iter().map(|(_, extent)| extent);
                let needed = extents.filter(|extent| {
                    log.needs_object(&extent.range) && tails.contains(&(node, extent.tail))
                });
                checks.extend(needed.map(|mut extent| {
                    extent.range.end = extent.range.end.min(log.range.end);
                    (timeline, log.segment_size, extent)
                }));
            }
        }
        let needed_keys: BTreeSet<_> = stream::iter(checks)
            .map(|(timeline, segment_size, extent)| async move {
                let partials = self.get_partials(timeline, segment_size);
                let has_gap = !list_gaps(&partials, extent.range).await?.is_empty();
                Ok::<_, StoreError>(BTreeSet::from_iter(
                    has_gap.then(|| format_tail_key(node, extent.tail)),
                ))
            })
            .buffer_unordered(MAX_PARALLEL_REQUESTS)
            .try_concat()
            .await?;
        let keys = objects.into_iter().map(|object| object.key);
        self.delete_objects(keys.filter(|key| !needed_keys.contains(key)).collect())
            .await?;
        Ok(needed_keys.is_empty())
    }

    async fn add_indexes(
        &self,
        tails: Vec<(NodeId, TailId)>,
        mut extents: TailExtents,
    ) -> Result<TailExtents, StoreError> {
        let mut indexes = stream::iter(tails)
            .map(|(node, tail)| async move {
                let key = format_tail_key(node, tail);
                let index = match retry_corrupt_read(|| self.read_tail_index(&key)).await {
                    Err(StoreError::NotFound { key }) if !self.confirm_absence(&key).await? => {
                        return Err(StoreError::UnconfirmedAbsence { key });
                    }
                    result => ignore_unreadable(result)?.unwrap_or_default(),
                };
                Ok((node, tail, index))
            })
            .buffered(MAX_PARALLEL_REQUESTS);
        while let Some((node, tail, index)) = indexes.try_next().await? {
            extents.add_index(node, tail, index);
        }
        Ok(extents)
    }

    /// The index is empty for an object of version 0.4.0 or earlier, which has none.
    async fn read_tail_index(&self, key: &str) -> Result<TailIndex, StoreError> {
        let build_error =
            || StoreError::from_corruption(key, "it ends in neither a block nor an index");
        let byte_count = self.read_object_size(key).await?;
        let read_range =
            |range| async { Ok::<_, StoreError>(self.read_part(key, Some(range)).await?.data) };
        // This comes first, because a writer's bytes could imitate an index.
        let block_index = byte_count.checked_sub(1).ok_or_else(build_error)? / BLOCK_BYTES;
        let last_block = read_range(block_index * BLOCK_BYTES..byte_count).await?;
        if decode_block(key, block_index, &last_block).is_ok() {
            return Ok(TailIndex::new());
        }
        let end_offset = byte_count.saturating_sub(FOOTER_BYTES);
        let footer = read_range(end_offset..byte_count).await?;
        let offset = (footer.first_chunk().copied().map(u64::from_le_bytes))
            .filter(|&offset| offset < end_offset)
            .ok_or_else(build_error)?;
        INDEX_ENVELOPE.decode_value(key, &read_range(offset..end_offset).await?)
    }
}

#[cfg(test)]
mod tests {
    use walbroker_catalog::{CatalogScope, Change, NodeRegistration};
    use walbroker_core::Generation;
    use walbroker_core::progress::NodeRole;

    use super::*;
    use crate::blocks::encode_blocks;
    use crate::keys::format_batch_key;
    use crate::{CatalogClient, StoreSettings, initialize_cluster};

    #[tokio::test]
    async fn tail_object_is_not_deleted_from_a_store_that_has_lost_a_catalog_change() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let client = CatalogClient::open(store.clone(), CatalogScope::All, None).await;
        let (client, node) = (client.unwrap(), NodeId(1));
        let registration = Change::RegisterNode(NodeRegistration {
            id: node,
            role: NodeRole::LogNode,
            rack: "rack".to_owned(),
            address: "node:1".to_owned(),
        });
        for change in [registration, Change::AdvanceGeneration(node)] {
            client.commit_unconditionally(vec![change]).await.unwrap();
        }
        let tail = TailId {
            generation: Generation(1),
            boot_count: 0,
            sequence: 1,
        };
        let (catalog, key) = (client.get_catalog(), format_tail_key(node, tail));
        let object = Bytes::from(encode_blocks(&key, b"data"));
        store.create_object(&key, object).await.unwrap();
        let [tail_path, batch_path] =
            [key, format_batch_key(catalog.get_version())].map(|key| directory.path().join(key));
        let batch = std::fs::read(&batch_path).unwrap();
        let delete_tails = || store.delete_converted_tails(&catalog, node, TailExtents::default());

        std::fs::remove_file(&batch_path).unwrap();
        let result = delete_tails().await;
        assert!(matches!(result, Err(StoreError::WrongStore { .. })));
        assert!(tail_path.exists());

        std::fs::write(&batch_path, batch).unwrap();
        assert!(delete_tails().await.unwrap());
        assert!(!tail_path.exists());
    }
}
