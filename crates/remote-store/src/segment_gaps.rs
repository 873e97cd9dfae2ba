//! Finds missing segments, and records on a log node's disk which timelines have one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use walbroker_core::{Lsn, SegmentIndex, SegmentSize, TimelineId};

use crate::blocking::run_blocking;
use crate::catalog::replace_file;
use crate::envelope::Envelope;
use crate::keys::{format_segment_key, format_segment_prefix, parse_segment_key};
use crate::{RemoteStore, StoreError};

const FILE_NAME: &str = "incomplete-timelines";
const ENVELOPE: Envelope = Envelope {
    magic: *b"WBIT",
    version: 1,
};

impl RemoteStore {
    /// Returns the end of the last stored segment of a timeline whose log ends at `end_lsn`.
    pub async fn find_segments_end(
        &self,
        timeline: TimelineId,
        segment_size: SegmentSize,
        end_lsn: Lsn,
    ) -> Result<Option<Lsn>, StoreError> {
        let objects = self.list_objects(&format_segment_prefix(timeline)).await?;
        let indexes = (objects.iter()).filter_map(|object| Some(parse_segment_key(&object.key)?.1));
        // A listing can omit keys.
        let next_index = segment_size.get_index(end_lsn);
        let key = format_segment_key(timeline, next_index);
        let unlisted_index = (!self.confirm_absence(&key).await?).then_some(next_index);
        Ok((indexes.max().max(unlisted_index)).map(|index| segment_size.get_range(index).end))
    }

    /// Sends one listing, and removes the stored segments from the start of `segments`. Returns the
    /// next one if its absence is confirmed.
    pub async fn skip_stored_segments(
        &self,
        timeline: TimelineId,
        segments: &mut Range<SegmentIndex>,
    ) -> Result<Option<SegmentIndex>, StoreError> {
        let prefix = format_segment_prefix(timeline);
        let start_key = segments
            .start
            .0
            .checked_sub(1)
            .map_or(format!("{prefix}0"), |index| {
                format_segment_key(timeline, SegmentIndex(index))
            });
        let keys = self.list_page(&prefix, &start_key).await?.keys;
        let listed = BTreeSet::from_iter(keys.iter().filter_map(|key| parse_segment_key(key)));
        while listed.contains(&(timeline, segments.start)) {
            segments.start = segments.start.next();
        }
        if !segments.is_empty() {
            if self
                .confirm_absence(&format_segment_key(timeline, segments.start))
                .await?
            {
                return Ok(Some(segments.start));
            }
            segments.start = segments.start.next();
        }
        Ok(None)
    }
}

/// A missing or damaged file counts as empty, because the next scrub finds the same timelines.
pub fn read_incomplete_timelines(data_directory: &Path) -> BTreeSet<TimelineId> {
    let content = std::fs::read(data_directory.join(FILE_NAME)).unwrap_or_default();
    ENVELOPE
        .decode_value(FILE_NAME, &content)
        .unwrap_or_default()
}

/// Inverts [`read_incomplete_timelines`]. A power loss may leave an earlier value.
pub async fn write_incomplete_timelines(
    data_directory: &Path,
    timelines: &BTreeSet<TimelineId>,
) -> Result<(), StoreError> {
    let (path, content) = (
        data_directory.join(FILE_NAME),
        ENVELOPE.encode_value(timelines),
    );
    run_blocking(move || {
        replace_file(&path, &content)
            .map(drop)
            .map_err(|cause| StoreError::Io { path, cause })
    })
    .await
}
