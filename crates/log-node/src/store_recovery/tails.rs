//! Finds a stopped node's offloaded bytes in a restored store.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use walbroker_core::NodeId;
use walbroker_core::log_node::{TailSubstitution, list_stored_replicas};
use walbroker_core::storage::{StoredState, TailId};
use walbroker_remote_store::keys::{format_tail_prefix, parse_tail_key};
use walbroker_remote_store::{RemoteStore, retry_transient};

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
        .map(async |tail| {
            let index = Cell::new(None);
            let read_index = async || {
                store
                    .read_tail_index(node, tail)
                    .await
                    .map(|it| index.set(it))
            };
            has_intact_object(store, &listing, read_index).await?;
            anyhow::Ok((tail, index.take()))
        })
        .buffered(MAX_PARALLEL_REQUESTS);
    while let Some((tail, index)) = indexes.try_next().await? {
        if let Some(index) = index {
            intact_tails.insert(tail);
            substitution.add_source(tail, index);
        }
    }
    Ok((substitution, intact_tails))
}
