//! The key layout of the object store. Keys hold only numbers and ids, never users' text.

use std::ops::Range;

use walbroker_core::storage::TailId;
use walbroker_core::{CatalogVersion, Lsn, NodeId, SegmentIndex, TimelineId};

/// The prefix of the catalog's batches and snapshots.
pub const CATALOG_PREFIX: &str = "catalog/";
/// The prefix of the page servers' objects and manifests.
pub const CHECKPOINTS_PREFIX: &str = "checkpoints/";
/// The prefix of the objects that tell the store from its copies. Whoever may read the catalog can check them.
pub(crate) const IDENTITY_PREFIX: &str = "catalog/identity/";
/// Only version 0.3.0 writes below it.
pub(crate) const MARKS_PREFIX: &str = "marks/";
/// The prefix of the objects that test the store.
pub const PROBES_PREFIX: &str = "probes/";
/// The prefix of the revoked keys' hashes.
pub const REVOCATIONS_PREFIX: &str = "revocations/";
/// The prefix of complete and partial segments.
pub const SEGMENTS_PREFIX: &str = "segments/";
/// The prefix of the tail objects of version 0.5.0 and earlier.
pub const TAILS_PREFIX: &str = "tails/";
/// The prefix of the log nodes' commit times.
pub const TIMES_PREFIX: &str = "times/";

/// Version 0.2.0 writes snapshots without the batch extension to `catalog/snapshots/`.
pub(crate) const SNAPSHOTS_PREFIX: &str = "catalog/snapshots-v2/";

pub(crate) const BATCHES_PREFIX: &str = "catalog/batches/";

/// Returns the version in the key of a batch or a snapshot.
pub(crate) fn parse_version(key: &str) -> Option<CatalogVersion> {
    key.rsplit('/').next()?.parse().ok()
}

/// Returns the key of the catalog batch of `version`.
pub fn format_batch_key(version: CatalogVersion) -> String {
    format!("{BATCHES_PREFIX}{version:020}")
}

pub(crate) fn format_snapshot_key(version: CatalogVersion) -> String {
    format!("{SNAPSHOTS_PREFIX}{version:020}")
}

pub(crate) fn format_probe_key(node: NodeId) -> String {
    format!("{PROBES_PREFIX}node-{node}")
}

pub(crate) fn format_times_prefix(node: NodeId) -> String {
    format!("{TIMES_PREFIX}{node}/")
}

/// Returns the prefix of all segments of `timeline`.
pub fn format_segment_prefix(timeline: TimelineId) -> String {
    format!("{SEGMENTS_PREFIX}{timeline}/")
}

/// Returns the key of a segment. A timeline's keys sort by index.
pub fn format_segment_key(timeline: TimelineId, index: SegmentIndex) -> String {
    format!("{}{index:020}", format_segment_prefix(timeline))
}

/// Returns the key of a segment's checksums in a directory store.
pub(crate) fn format_checksums_key(segment_key: &str) -> String {
    format!("{segment_key}.checksums-v1")
}

/// Inverts [`format_segment_key`].
pub fn parse_segment_key(key: &str) -> Option<(TimelineId, SegmentIndex)> {
    let (timeline, index) = key.strip_prefix(SEGMENTS_PREFIX)?.split_once('/')?;
    Some((timeline.parse().ok()?, index.parse().ok()?))
}

/// Returns the prefix of the partial segments of `timeline`. It is a path component, so that it can be listed.
pub fn format_partial_prefix(timeline: TimelineId) -> String {
    format_segment_prefix(timeline) + "partial/"
}

/// Returns the key of a partial segment. It ends in the format version, because a ranged read would
/// not see a header.
pub fn format_partial_key(timeline: TimelineId, range: &Range<Lsn>) -> String {
    let prefix = format_partial_prefix(timeline);
    format!("{prefix}{:020}-{:020}.v1", range.start.0, range.end.0)
}

/// Inverts [`format_partial_key`].
pub fn parse_partial_key(key: &str) -> Option<(TimelineId, Range<Lsn>)> {
    let (timeline, name) = key.strip_prefix(SEGMENTS_PREFIX)?.split_once("/partial/")?;
    let (start, end) = name.strip_suffix(".v1")?.split_once('-')?;
    let range = Lsn(start.parse().ok()?)..Lsn(end.parse().ok()?);
    Some((timeline.parse().ok()?, range))
}

/// Returns the prefix of all tail objects of `node`.
pub fn format_tail_prefix(node: NodeId) -> String {
    format!("{TAILS_PREFIX}{node}/")
}

/// Returns the key of a tail object.
pub fn format_tail_key(node: NodeId, id: TailId) -> String {
    format_tail_prefix(node) + &format_tail_name(id)
}

/// Inverts [`format_tail_key`].
pub fn parse_tail_key(key: &str) -> Option<(NodeId, TailId)> {
    let (node, name) = key.strip_prefix(TAILS_PREFIX)?.split_once('/')?;
    Some((node.parse().ok()?, parse_tail_name(name)?))
}

fn format_tail_name(id: TailId) -> String {
    format!("{}-{}-{}.v1", id.generation, id.boot_count, id.sequence)
}

fn parse_tail_name(name: &str) -> Option<TailId> {
    let mut numbers = name.strip_suffix(".v1")?.splitn(3, '-');
    Some(TailId {
        generation: numbers.next()?.parse().ok()?,
        boot_count: numbers.next()?.parse().ok()?,
        sequence: numbers.next()?.parse().ok()?,
    })
}
