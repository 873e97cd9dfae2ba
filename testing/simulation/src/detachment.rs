//! Segments that a log node has copied out of its log.

use bytes::Bytes;
use walbroker_core::{NodeId, SegmentIndex, TimelineId};
use walbroker_log_node_core::DetachedSegments;

use crate::store::StoreReply;
use crate::world::World;
use crate::{SEGMENT_BYTES, Simulation};

#[derive(Clone, Debug)]
pub(crate) struct DetachedSegment {
    /// Includes the offloaded bytes, whose objects the real driver keeps instead.
    data: Bytes,
    pub(crate) disk_bytes: u64,
    is_uploaded: bool,
    is_compared: bool,
}

impl World {
    /// Returns `None` if the disk no longer has the bytes.
    pub(crate) fn detach_segments(
        &mut self,
        node: NodeId,
        segments: &DetachedSegments,
    ) -> Option<()> {
        let (timeline, mut data) = (segments.timeline, Vec::new());
        for (tail, offsets) in &segments.tail_parts {
            if let Some(object) = self.store.tails.get(&(node, *tail)) {
                data.extend(&object.data[offsets.start as usize..offsets.end as usize]);
            }
        }
        let prefix_bytes = (segments.disk_lsn - segments.range.start) as usize;
        let has_prefix = data.len() == prefix_bytes;
        data.resize(prefix_bytes, 0);
        let log = self.disks[&node].logs.get(&timeline)?;
        data.extend(log.read_range(segments.disk_lsn..segments.range.end)?);
        for (segment, data) in segments
            .iter_segments()
            .zip(data.chunks(SEGMENT_BYTES as usize))
        {
            let range = segments.segment_size.get_range(segment);
            if !has_prefix && range.start < segments.disk_lsn {
                continue;
            }
            let detached = DetachedSegment {
                data: Bytes::copy_from_slice(data),
                disk_bytes: segments.get_disk_offsets(segment).len() as u64,
                is_uploaded: range.end <= segments.uploaded_lsn,
                is_compared: range.end <= segments.compared_lsn,
            };
            self.coverage.count_path("disk.detach");
            self.get_disk_mut(node)
                .detached_segments
                .insert((timeline, segment), detached);
        }
        self.check_disk_budget(node);
        Some(())
    }

    /// Uploads the missing segments that are committed, and keeps only those that differ.
    pub(crate) fn compare_detached_segments(&mut self, node: NodeId) {
        if self.disks[&node].detached_segments.is_empty() || !self.draw_store_success(node) {
            return;
        }
        let mut segments = std::mem::take(&mut self.get_disk_mut(node).detached_segments);
        segments.retain(
            |&(timeline, segment),
             DetachedSegment {
                 data,
                 is_uploaded,
                 is_compared,
                 ..
             }| {
                let Some(spec) = self.catalog.get_timeline(timeline) else {
                    return false;
                };
                let range = spec.segment_size.get_range(segment);
                let mut logs = self
                    .disks
                    .values()
                    .filter_map(|disk| disk.logs.get(&timeline));
                let is_needed = *is_uploaded
                    || (logs.any(|log| log.start_lsn >= range.end)
                        && self.is_committed(timeline, range.start, data));
                let key = (timeline, segment);
                if is_needed && !*is_compared && !self.is_verified_by_member(node, key, data) {
                    let reply = self.compare_unproven_segment(node, key, data);
                    return matches!(reply, StoreReply::Failure | StoreReply::Conflict);
                }
                is_needed
                    && self
                        .store
                        .segments
                        .entry((timeline, segment))
                        .or_insert(data.clone())
                        != data
            },
        );
        self.get_disk_mut(node).detached_segments = segments;
    }
}

impl Simulation {
    /// Returns whether `node` keeps a copy of `segment` outside its log.
    pub fn has_detached_segment(
        &self,
        node: NodeId,
        timeline: TimelineId,
        segment: SegmentIndex,
    ) -> bool {
        self.world.disks[&node]
            .detached_segments
            .contains_key(&(timeline, segment))
    }
}
