//! P2: segments have the committed content, and each upload lease has one holder.

use walbroker_core::protocol::Alarm;
use walbroker_core::{Lsn, NodeId, SegmentIndex, TimelineId};
use walbroker_log_node_core::Event;

use crate::SEGMENT_BYTES;
use crate::world::World;

impl World {
    /// Returns the end of the contiguous stored segments, or `None` for a deleted timeline.
    pub(crate) fn find_stored_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        let first_lsn = self.find_archive_start_lsn(timeline)?;
        let first_index = first_lsn.max(self.get_fork_lsn(timeline)).0 / SEGMENT_BYTES;
        let keys = self
            .store
            .segments
            .range((timeline, SegmentIndex(first_index))..)
            .map(|entry| *entry.0);
        let segment_count = keys
            .zip(first_index..)
            .take_while(|&(key, index)| key == (timeline, SegmentIndex(index)))
            .count();
        Some(Lsn((first_index + segment_count as u64) * SEGMENT_BYTES))
    }

    pub(crate) fn check_segment(
        &mut self,
        timeline: TimelineId,
        segment: SegmentIndex,
        data: &[u8],
    ) {
        assert_eq!(
            data.len() as u64,
            SEGMENT_BYTES,
            "P2: segment {segment} of {timeline} is incomplete"
        );
        self.check_committed("an upload", timeline, Lsn(segment.0 * SEGMENT_BYTES), data);
    }

    pub(crate) fn check_event(&mut self, node: NodeId, event: &Event) {
        self.coverage.count_variant("event", event);
        match *event {
            Event::LeaseAcquired {
                timeline, epoch, ..
            } => {
                let holder = *self
                    .history
                    .lease_holders
                    .entry(timeline)
                    .or_default()
                    .entry(epoch)
                    .or_insert(node);
                assert_eq!(
                    holder, node,
                    "lease: epoch {epoch} of {timeline} has two holders"
                );
                if epoch.0 > 1 {
                    self.coverage.count_path("lease.takeover");
                }
            }
            Event::UploadStarted {
                timeline, epoch, ..
            } => {
                let newest = self
                    .history
                    .lease_holders
                    .entry(timeline)
                    .or_default()
                    .last_key_value();
                assert_eq!(
                    newest,
                    Some((&epoch, &node)),
                    "lease: an upload of {timeline} starts without the newest lease"
                );
            }
            Event::Verified { timeline, .. } => {
                self.history.lost_replicas.remove(&(timeline, node));
                self.history.damaged_replicas.remove(&(timeline, node));
                self.history.stopped_empty_timelines.remove(&timeline);
                self.check_copies("a reconciliation", timeline);
            }
            Event::AlarmRaised {
                timeline,
                alarm: Alarm::LogLost,
            } if self.is_empty_on_damaged_disks(timeline) => {
                self.history.stopped_empty_timelines.insert(timeline);
            }
            Event::AlarmRaised { timeline, alarm } => {
                let is_expected = alarm == Alarm::SegmentMismatch
                    && self.history.corrupted_timelines.contains(&timeline);
                assert!(
                    is_expected || self.history.expected_alarm == Some(alarm),
                    "alarm: node {node} raises {alarm:?} on {timeline}"
                );
            }
            _ => {}
        }
    }

    /// No replica can tell such a timeline from one whose commits were on those three disks.
    fn is_empty_on_damaged_disks(&self, timeline: TimelineId) -> bool {
        self.catalog.get_timeline(timeline).is_some_and(|spec| {
            let is_damaged =
                |&node: &NodeId| self.history.damaged_replicas.contains(&(timeline, node));
            self.get_committed_lsn(timeline) == spec.start_lsn
                && spec.membership.members.iter().all(is_damaged)
        })
    }
}
