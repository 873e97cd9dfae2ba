//! The order in which waiting timelines send: start-time fair queueing.

use std::collections::BTreeMap;
use std::ops::Bound;

use rustc_hash::FxHashMap;

use crate::writer::capacity::SHARED_BUFFER_BYTES;
use crate::{Membership, TenantId, TimelineId};

/// A position in the queue. `tag` is the virtual time at which the timeline's next message starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::writer) struct QueueKey {
    pub(in crate::writer) tag: u64,
    pub(in crate::writer) timeline: TimelineId,
}

/// Gives each waiting tenant an equal share, which its waiting timelines divide equally.
#[derive(Clone, Debug, Default)]
pub(super) struct FairQueue {
    entries: BTreeMap<QueueKey, Membership>,
    timeline_counts: FxHashMap<TenantId, u64>,
    virtual_time: u64,
}

impl FairQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the inverse of the share of one timeline of `tenant`.
    pub(super) fn get_share_divisor(&self, tenant: TenantId) -> u64 {
        self.timeline_counts.len().max(1) as u64 * self.get_weight(tenant)
    }

    /// Returns whether the timeline of `key` has used no more than its share.
    pub(super) fn is_due(&self, key: QueueKey) -> bool {
        key.tag <= self.virtual_time
    }

    pub(super) fn iter_after(
        &self,
        key: Option<QueueKey>,
    ) -> impl Iterator<Item = (QueueKey, &Membership)> {
        let start = key.map_or(Bound::Unbounded, Bound::Excluded);
        (self.entries.range((start, Bound::Unbounded))).map(|(&key, membership)| (key, membership))
    }

    /// Returns the timeline's key, whose tag is at least that of `key`.
    pub(super) fn insert_timeline(
        &mut self,
        mut key: QueueKey,
        tenant: TenantId,
        membership: Membership,
    ) -> QueueKey {
        key.tag = key.tag.max(self.virtual_time);
        self.entries.insert(key, membership);
        *self.timeline_counts.entry(tenant).or_default() += 1;
        key
    }

    pub(super) fn remove_timeline(&mut self, key: QueueKey, tenant: TenantId) {
        self.entries.remove(&key);
        let count = self.timeline_counts.entry(tenant).or_insert(1);
        *count -= 1;
        if *count == 0 {
            self.timeline_counts.remove(&tenant);
        }
    }

    /// Removes the timeline, which sends a message of `cost`, and returns the key of its next one.
    ///
    /// An equal share among hundreds of timelines would take minutes for a large backlog. So the
    /// timeline gets at least the share of the buffer that `backlog_bytes` occupies.
    pub(super) fn serve_timeline(
        &mut self,
        key: QueueKey,
        tenant: TenantId,
        cost: u64,
        backlog_bytes: u64,
    ) -> QueueKey {
        self.virtual_time = self.virtual_time.max(key.tag);
        let max_weight = SHARED_BUFFER_BYTES.div_ceil(backlog_bytes.max(1));
        let tag = (key.tag).saturating_add(cost * self.get_weight(tenant).min(max_weight));
        self.remove_timeline(key, tenant);
        QueueKey { tag, ..key }
    }

    fn get_weight(&self, tenant: TenantId) -> u64 {
        self.timeline_counts.get(&tenant).copied().unwrap_or(1)
    }
}
