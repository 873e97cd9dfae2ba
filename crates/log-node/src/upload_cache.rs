//! Keeps bulk appends in memory until their upload. Reading them back would take a quarter of a
//! saturated disk. See `journal/bulk-appends.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{Instant, Lsn, TimelineId};

const MAX_CACHED_BYTES: usize = 64 << 20;
/// A smaller append would keep a larger receive buffer in memory.
const MIN_CHUNK_BYTES: usize = 128 << 10;
/// A timeline that takes longer to fill a segment causes few reads.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(3);

/// Consecutive bytes of a segment.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SegmentPart {
    Cached(Bytes),
    Missing(Range<Lsn>),
}

#[derive(Default)]
struct CachedTimeline {
    upload_time: Instant,
    /// In LSN order, and possibly with gaps.
    chunks: VecDeque<(Lsn, Bytes)>,
}

impl CachedTimeline {
    fn count_bytes(&self) -> usize {
        self.chunks.iter().map(|(_, data)| data.len()).sum()
    }
}

/// It covers the timelines of recent uploads, whose next segments the node probably uploads too.
#[derive(Default)]
pub(crate) struct UploadCache {
    timelines: FxHashMap<TimelineId, CachedTimeline>,
    byte_count: usize,
}

impl UploadCache {
    /// Must see every batch before it is durable, so that no replaced byte outlives its batch.
    pub(crate) fn apply_batch(&mut self, operations: &[WriteOperation]) {
        use WriteOperation::{Append, Delete, Reset, Truncate};
        for operation in operations {
            match operation {
                Append {
                    timeline,
                    lsn,
                    data,
                } if (MIN_CHUNK_BYTES..=MAX_CACHED_BYTES - self.byte_count)
                    .contains(&data.len()) =>
                {
                    if let Some(cached) = self.timelines.get_mut(timeline) {
                        cached.chunks.push_back((*lsn, data.clone()));
                        self.byte_count += data.len();
                    }
                }
                Truncate { timeline, .. } | Reset { timeline, .. } | Delete { timeline } => {
                    let removed = self.timelines.remove(timeline);
                    self.byte_count -= removed.map_or(0, |cached| cached.count_bytes());
                }
                _ => {}
            }
        }
    }

    /// Returns the parts of the durable `range`, and forgets the bytes below its end.
    pub(crate) fn take_segment(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> Vec<SegmentPart> {
        let cached = self.timelines.entry(timeline).or_default();
        cached.upload_time = now;
        let (mut parts, mut next_lsn) = (Vec::new(), range.start);
        while let Some((lsn, mut data)) = cached.chunks.pop_front_if(|(lsn, _)| *lsn < range.end) {
            let suffix = data.split_off(data.len().min((range.end - lsn) as usize));
            if !suffix.is_empty() {
                cached.chunks.push_front((range.end, suffix));
            }
            self.byte_count -= data.len();
            let end_lsn = lsn + data.len() as u64;
            if next_lsn < lsn {
                parts.push(SegmentPart::Missing(next_lsn..lsn));
            }
            if next_lsn < end_lsn {
                parts.push(SegmentPart::Cached(data.slice((next_lsn - lsn) as usize..)));
                next_lsn = end_lsn;
            }
        }
        parts.extend((next_lsn < range.end).then_some(SegmentPart::Missing(next_lsn..range.end)));
        parts
    }

    /// Frees the timelines that have slowed down, or whose lease has moved.
    pub(crate) fn handle_tick(&mut self, now: Instant) {
        let is_expired =
            |_: &_, cached: &mut CachedTimeline| now - cached.upload_time > UPLOAD_TIMEOUT;
        for (_, cached) in self.timelines.extract_if(is_expired) {
            self.byte_count -= cached.count_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const SEGMENT_BYTES: usize = 4 * MIN_CHUNK_BYTES;

    fn build_append(lsn: usize, data: Bytes) -> WriteOperation {
        let (timeline, lsn) = (TimelineId::default(), Lsn(lsn as u64));
        WriteOperation::Append {
            timeline,
            lsn,
            data,
        }
    }

    /// Returns the segment with its missing parts from `log`, and the count of its cached bytes.
    fn take_segment(cache: &mut UploadCache, log: &[u8], start: usize) -> (Vec<u8>, usize) {
        let range = Lsn(start as u64)..Lsn((start + SEGMENT_BYTES) as u64);
        let (mut segment, mut cached_bytes) = (Vec::new(), 0);
        for part in cache.take_segment(Instant::ZERO, TimelineId::default(), range) {
            match part {
                SegmentPart::Cached(data) => {
                    cached_bytes += data.len();
                    segment.extend_from_slice(&data);
                }
                SegmentPart::Missing(range) => {
                    segment.extend_from_slice(&log[range.start.0 as usize..range.end.0 as usize]);
                }
            }
        }
        (segment, cached_bytes)
    }

    #[test]
    fn segments_equal_the_log_after_any_operations() {
        let (mut random, timeline) = (StdRng::seed_from_u64(1), TimelineId::default());
        let (mut cache, mut log, mut hit_bytes) = (UploadCache::default(), Vec::new(), 0);
        for step in 0..1000 {
            match random.random_range(0..10) {
                0 => {
                    log.truncate(
                        log.len()
                            .saturating_sub(random.random_range(0..SEGMENT_BYTES)),
                    );
                    let lsn = Lsn(log.len() as u64);
                    cache.apply_batch(&[match step % 3 {
                        0 => WriteOperation::Truncate { timeline, lsn },
                        1 => WriteOperation::Reset { timeline, lsn },
                        _ => WriteOperation::Delete { timeline },
                    }]);
                }
                1..4 if log.len() >= 2 * SEGMENT_BYTES => {
                    let start =
                        (log.len() / SEGMENT_BYTES - random.random_range(1..=2)) * SEGMENT_BYTES;
                    let (segment, cached_bytes) = take_segment(&mut cache, &log, start);
                    assert!(segment == log[start..][..SEGMENT_BYTES], "step {step}");
                    hit_bytes += cached_bytes;
                }
                _ => {
                    let mut data = vec![0; random.random_range(1..2 * MIN_CHUNK_BYTES)];
                    random.fill(&mut data[..]);
                    cache.apply_batch(&[build_append(log.len(), data.clone().into())]);
                    log.extend(data);
                }
            }
        }
        assert!(hit_bytes > 10 * SEGMENT_BYTES, "hit_bytes is {hit_bytes}");
        cache.handle_tick(Instant::ZERO + 2 * UPLOAD_TIMEOUT);
        assert_eq!((cache.byte_count, cache.timelines.len()), (0, 0));
    }

    #[test]
    fn only_uploaded_timelines_are_cached_up_to_the_limit() {
        let (mut cache, data) = (UploadCache::default(), Bytes::from(vec![1; SEGMENT_BYTES]));
        cache.apply_batch(&[build_append(0, data.clone())]);
        assert_eq!(take_segment(&mut cache, &data, 0).1, 0);
        let appends = (1..200).map(|index| build_append(index * SEGMENT_BYTES, data.clone()));
        cache.apply_batch(&Vec::from_iter(appends));
        assert_eq!(cache.byte_count, MAX_CACHED_BYTES);
        assert_eq!(
            take_segment(&mut cache, &[], SEGMENT_BYTES).1,
            SEGMENT_BYTES
        );
        assert_eq!(cache.byte_count, MAX_CACHED_BYTES - SEGMENT_BYTES);
    }
}
