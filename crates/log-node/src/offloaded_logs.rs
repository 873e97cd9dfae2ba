//! Finds how far the members' lost disks had offloaded each timeline, which proves commits without a segment.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_remote_store::keys::{format_tail_prefix, parse_tail_key};
use walbroker_remote_store::{RemoteStore, StoreError};

const MAX_PARALLEL_REQUESTS: usize = 16;

/// Reads each node's objects once, and one node at a time, which bounds the requests.
#[derive(Default)]
pub(crate) struct OffloadedEnds(Mutex<BTreeMap<NodeId, BTreeMap<TimelineId, Lsn>>>);

impl OffloadedEnds {
    /// Returns the end of the bytes of `timeline` in the objects of `members`. All of them count,
    /// because the two that have offloaded nothing would otherwise form a quorum.
    pub(crate) async fn find_end_lsn(
        &self,
        store: &RemoteStore,
        timeline: TimelineId,
        members: Vec<NodeId>,
    ) -> Result<Option<Lsn>, StoreError> {
        let (mut nodes, mut end_lsn) = (self.0.lock().await, None);
        for node in members {
            let end_lsns = match nodes.entry(node) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(read_offloaded_ends(store, node).await?),
            };
            end_lsn = end_lsn.max(end_lsns.get(&timeline).copied());
        }
        Ok(end_lsn)
    }
}

/// Returns the end of each timeline's bytes in the objects of `node`. An unusable object proves
/// nothing, and must not keep empty timelines unverified.
async fn read_offloaded_ends(
    store: &RemoteStore,
    node: NodeId,
) -> Result<BTreeMap<TimelineId, Lsn>, StoreError> {
    let objects = store.list_objects(&format_tail_prefix(node)).await?;
    let tails = (objects.iter()).filter_map(|object| Some(parse_tail_key(&object.key)?.1));
    let mut indexes = stream::iter(Vec::from_iter(tails))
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
