//! Finds how far a node's lost disks had offloaded each timeline, which proves commits without a segment.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use walbroker_core::{Generation, Lsn, NodeId, TimelineId};
use walbroker_remote_store::keys::{format_tail_prefix, parse_tail_key};
use walbroker_remote_store::{RemoteStore, StoreError};

const MAX_PARALLEL_REQUESTS: usize = 16;

/// Returns the end of each timeline's bytes in the objects of `node` from before `generation`. An
/// unusable object proves nothing, and must not keep empty timelines unverified.
pub(crate) async fn read_offloaded_ends(
    store: &RemoteStore,
    node: NodeId,
    generation: Generation,
) -> Result<BTreeMap<TimelineId, Lsn>, StoreError> {
    let objects = store.list_objects(&format_tail_prefix(node)).await?;
    let tails = (objects.iter()).filter_map(|object| Some(parse_tail_key(&object.key)?.1));
    let tails = Vec::from_iter(tails.filter(|tail| tail.generation < generation));
    let mut indexes = stream::iter(tails)
        .map(|tail| async move {
            match store.read_tail_index(node, tail).await {
                Err(error) if error.is_transient() => Err(error),
                result => Ok(result.ok().flatten().unwrap_or_default()),
            }
        })
        .buffer_unordered(MAX_PARALLEL_REQUESTS);
    let mut end_lsns = BTreeMap::new();
    while let Some(index) = indexes.try_next().await? {
        for (timeline, range) in index {
            if let Some(timeline) = timeline {
                let end_lsn = end_lsns.entry(timeline).or_insert(range.end);
                *end_lsn = range.end.max(*end_lsn);
            }
        }
    }
    Ok(end_lsns)
}
