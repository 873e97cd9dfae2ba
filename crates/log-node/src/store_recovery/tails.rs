//! Finds a stopped node's offloaded bytes in a restored store.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use walbroker_core::storage::{StoredState, TailId};
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_log_node_core::{TailIndex, TailSubstitution, list_stored_replicas};
use walbroker_remote_store::keys::{TAILS_PREFIX, format_tail_prefix, parse_tail_key};
use walbroker_remote_store::{RemoteStore, StoreError, StoredObject, retry_transient};

use super::{MAX_PARALLEL_REQUESTS, has_intact_object};

/// Returns the substitution for the lost objects of `stored`, and the intact objects. The running
/// node copies what remains lost from its peers.
pub(super) async fn inspect_tails(
    store: &RemoteStore,
    node: NodeId,
    stored: &StoredState,
    initial_extents: TailSubstitution,
) -> anyhow::Result<(TailSubstitution, BTreeSet<TailId>)> {
    let mut end_offsets = BTreeMap::<_, u64>::new();
    for (range, tail, offset) in list_stored_replicas(stored)?
        .into_iter()
        .flat_map(|replica| replica.extents)
    {
        let end_offset = end_offsets.entry(tail).or_default();
        *end_offset = (offset + (range.end - range.start)).max(*end_offset);
    }
    let prefix = format_tail_prefix(node);
    let listing = retry_transient(|| store.list_objects(&prefix)).await?;
    let referenced_tails = BTreeSet::from_iter(end_offsets.keys().copied());
    for (tail, payload_bytes) in initial_extents.list_source_sizes() {
        end_offsets.entry(tail).or_insert(payload_bytes);
    }
    let mut intact_tails = stream::iter(&end_offsets)
        .map(async |(&tail, &end_offset)| {
            let check = async || store.check_tail(node, tail, end_offset).await;
            let is_intact = has_intact_object(store, &listing, check).await?;
            anyhow::Ok(BTreeSet::from_iter(is_intact.then_some(tail)))
        })
        .buffered(MAX_PARALLEL_REQUESTS)
        .try_concat()
        .await?;
    let lost_tails = &referenced_tails - &intact_tails;
    let mut substitution = TailSubstitution::new(lost_tails.clone());
    if lost_tails.is_empty() {
        return Ok((substitution, intact_tails));
    }
    substitution.merge_sources(initial_extents, &intact_tails);
    // An object that is still referenced can also hold bytes that a merge has moved.
    let listed_tails = listing
        .iter()
        .filter_map(|object| Some(parse_tail_key(&object.key)?.1));
    let mut indexes = stream::iter(listed_tails.filter(|tail| !lost_tails.contains(tail)))
        .map(async |tail| anyhow::Ok((tail, find_index(store, &listing, node, tail).await?)))
        .buffered(MAX_PARALLEL_REQUESTS);
    while let Some((tail, index)) = indexes.try_next().await? {
        if let Some(index) = index {
            intact_tails.insert(tail);
            substitution.add_source(tail, index);
        }
    }
    import_extents(store, node, stored, &mut substitution, &mut intact_tails).await?;
    Ok((substitution, intact_tails))
}

/// Returns `None` if the object is missing or corrupt, or has no index.
async fn find_index(
    store: &RemoteStore,
    listing: &[StoredObject],
    node: NodeId,
    tail: TailId,
) -> Result<Option<TailIndex>, StoreError> {
    let index = Cell::new(None);
    let read_index = async || {
        store
            .read_tail_index(node, tail)
            .await
            .map(|it| index.set(it))
    };
    has_intact_object(store, listing, read_index).await?;
    Ok(index.take())
}

/// Reads the index of each listed tail object whose owner `is_selected`.
fn read_indexes<'a>(
    store: &'a RemoteStore,
    listing: &'a [StoredObject],
    is_selected: impl Fn(NodeId) -> bool + 'a,
) -> impl Stream<Item = Result<(NodeId, TailId, Option<TailIndex>), StoreError>> + 'a {
    let sources = listing
        .iter()
        .filter_map(|object| parse_tail_key(&object.key));
    stream::iter(sources.filter(move |&(owner, _)| is_selected(owner)))
        .map(move |(owner, tail)| async move {
            Ok((owner, tail, find_index(store, listing, owner, tail).await?))
        })
        .buffer_unordered(MAX_PARALLEL_REQUESTS)
}

/// Reads offloaded bytes whose extents a replica has released, because their segment was uploaded.
pub(super) struct ReleasedExtents {
    /// This node, and what its objects without an index hold.
    unindexed: (NodeId, TailSubstitution),
    sources: OnceCell<BTreeMap<NodeId, TailSubstitution>>,
}

impl ReleasedExtents {
    pub(super) fn new(
        node: NodeId,
        initial_extents: TailSubstitution,
        intact_tails: &BTreeSet<TailId>,
    ) -> Self {
        let mut sources = TailSubstitution::default();
        sources.merge_sources(initial_extents, intact_tails);
        Self {
            unindexed: (node, sources),
            sources: OnceCell::new(),
        }
    }

    /// Returns `None` unless one node's intact objects hold all of `range`. The first call reads every index.
    pub(super) async fn read_range(
        &self,
        store: &RemoteStore,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> Result<Option<Vec<Bytes>>, StoreError> {
        for (&owner, sources) in self
            .sources
            .get_or_try_init(|| self.load_sources(store))
            .await?
        {
            let Some(parts) = sources.locate_range(timeline, range.clone()) else {
                continue;
            };
            let reads = stream::iter(parts).then(|(tail, offsets)| {
                retry_transient(move || store.read_tail_range(owner, tail, offsets.clone()))
            });
            match reads.try_collect().await {
                Err(StoreError::Corrupt { .. }) => {}
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    async fn load_sources(
        &self,
        store: &RemoteStore,
    ) -> Result<BTreeMap<NodeId, TailSubstitution>, StoreError> {
        let listing = retry_transient(|| store.list_objects(TAILS_PREFIX)).await?;
        let mut sources = BTreeMap::from([self.unindexed.clone()]);
        let mut indexes = read_indexes(store, &listing, |_| true);
        while let Some((owner, tail, index)) = indexes.try_next().await? {
            (sources.entry(owner).or_default()).add_source(tail, index.unwrap_or_default());
        }
        Ok(sources)
    }
}

/// Copies the bytes that are still lost from other nodes' objects to new ones of `node`. A former
/// member deletes its restored objects as soon as it starts.
async fn import_extents(
    store: &RemoteStore,
    node: NodeId,
    stored: &StoredState,
    substitution: &mut TailSubstitution,
    intact_tails: &mut BTreeSet<TailId>,
) -> anyhow::Result<()> {
    let mut lost_extents = list_lost_extents(stored, substitution, intact_tails)?;
    let listing = retry_transient(|| store.list_objects(TAILS_PREFIX)).await?;
    let mut indexes = read_indexes(store, &listing, |owner| owner != node);
    while !lost_extents.is_empty()
        && let Some((owner, source, index)) = indexes.try_next().await?
    {
        let (mut data, mut copy_index, mut copy) = (Vec::new(), TailIndex::new(), None);
        let mut end_offset = 0;
        for (timeline, range) in index.unwrap_or_default() {
            let offsets = end_offset..end_offset + (range.end - range.start);
            end_offset = offsets.end;
            let mut extents = timeline
                .and_then(|id| lost_extents.get(&id))
                .into_iter()
                .flatten();
            let Some((_, lost_tail)) =
                extents.find(|(lost, _)| lost.start < range.end && range.start < lost.end)
            else {
                continue;
            };
            match retry_transient(|| store.read_tail_range(owner, source, offsets.clone())).await {
                Err(StoreError::Corrupt { .. }) => continue,
                result => data.extend_from_slice(&result?),
            }
            copy_index.push((timeline, range));
            copy = Some(TailId {
                sequence: rand::random(),
                ..*lost_tail
            });
        }
        if let Some(copy) = copy {
            let data = Bytes::from(data);
            retry_transient(|| store.put_tail(node, copy, data.clone(), copy_index.clone()))
                .await?;
            intact_tails.insert(copy);
            substitution.add_source(copy, copy_index);
            lost_extents = list_lost_extents(stored, substitution, intact_tails)?;
        }
    }
    Ok(())
}

type LostExtents = BTreeMap<TimelineId, Vec<(Range<Lsn>, TailId)>>;

fn list_lost_extents(
    stored: &StoredState,
    substitution: &TailSubstitution,
    intact_tails: &BTreeSet<TailId>,
) -> anyhow::Result<LostExtents> {
    let (mut stored, mut lost_extents) = (stored.clone(), LostExtents::new());
    substitution.replace_extents(&mut stored)?;
    for replica in list_stored_replicas(&stored)? {
        for (range, tail, _) in replica.extents {
            if !intact_tails.contains(&tail) {
                lost_extents
                    .entry(replica.spec.id)
                    .or_default()
                    .push((range, tail));
            }
        }
    }
    Ok(lost_extents)
}
