//! The PUTs of this process below `segments/` that may still take effect.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use walbroker_core::storage::MAX_PUT_DELAY;
use walbroker_core::{NodeId, TimelineId};

#[derive(Default)]
pub(crate) struct PendingUploads {
    deadlines: Mutex<BTreeMap<TimelineId, Instant>>,
    /// The sender of a failed probe, and when that can no longer appear.
    failed_probe: Mutex<Option<(NodeId, Instant)>>,
}

impl PendingUploads {
    /// Records that a segment of `timeline` may appear within `delay`.
    pub(crate) fn extend_deadline(&self, timeline: TimelineId, delay: Duration) {
        let deadline = Instant::now() + delay;
        (self.deadlines.lock().entry(timeline))
            .and_modify(|known| *known = deadline.max(*known))
            .or_insert(deadline);
    }

    pub(crate) fn remove_expired_entries(&self) {
        let now = Instant::now();
        self.deadlines.lock().retain(|_, deadline| now < *deadline);
    }

    /// Returns whether a PUT was pending at any time since [`Self::remove_expired_entries`].
    pub(crate) fn contains(&self, timeline: TimelineId) -> bool {
        self.deadlines.lock().contains_key(&timeline)
    }

    /// Records that the probe of `node` may exist, now or within [`MAX_PUT_DELAY`].
    pub(crate) fn record_failed_probe(&self, node: NodeId) {
        *self.failed_probe.lock() = Some((node, Instant::now() + MAX_PUT_DELAY));
    }

    /// Returns the node whose probe needs a DELETE, for the last time once no PUT is pending.
    pub(crate) fn poll_failed_probe(&self) -> Option<NodeId> {
        let mut probe = self.failed_probe.lock();
        let (node, _) = (*probe)?;
        probe.take_if(|(_, deadline)| *deadline <= Instant::now());
        Some(node)
    }
}
