//! Partial segments: objects that each hold one committed range of a timeline's incomplete segment.
//!
//! A range fixes its content, so any replica may store any range, and ranges may overlap. An object is
//! deleted only after the same bytes were read from its segment or from an object whose range contains
//! it. Containment has no cycle, so no late, repeated or concurrent deletion removes the last copy of a
//! byte. A wrong listing costs a duplicate or a retry. See `journal/partial-segments.md`.
//!
//! These procedures do no I/O of their own. The nodes, the commands and the simulation all run them.

use std::cmp::Reverse;
use std::ops::Range;

use bytes::Bytes;

use crate::{Lsn, SegmentSize};

/// A sweep merges the last objects of a segment once they exceed this number.
pub const MAX_UNMERGED_COUNT: usize = 16;
/// Bounds a merged object, and with it the memory of a sweep. Larger objects are few anyway.
const MAX_MERGE_BYTES: u64 = 4 << 20;
/// A sweep compares this much of a segment at a time.
const WINDOW_BYTES: u64 = 2 << 20;

/// The bytes of `range` in the partial segment that holds `object`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialRead {
    pub object: Range<Lsn>,
    pub range: Range<Lsn>,
}

/// The stored objects of one timeline. An error is a failed request, which may still take effect.
#[expect(async_fn_in_trait, reason = "no caller is generic over the store")]
pub trait PartialStore {
    type Error;

    /// Returns the timeline's segment size.
    fn get_segment_size(&self) -> SegmentSize;
    /// Returns the range of each partial segment.
    async fn list_partials(&self) -> Result<Vec<Range<Lsn>>, Self::Error>;
    /// Returns the verified bytes of each read, or `None` if its object is missing or corrupt.
    async fn read_partials(&self, reads: &[PartialRead])
    -> Result<Vec<Option<Bytes>>, Self::Error>;
    /// Like [`Self::read_partials`], for a range of one complete segment.
    async fn read_segment(&self, range: Range<Lsn>) -> Result<Option<Bytes>, Self::Error>;
    /// Creates the object of `range`, or replaces a corrupt one. Returns false if it has other bytes.
    async fn create_partial(&self, range: Range<Lsn>, data: Bytes) -> Result<bool, Self::Error>;
    /// Deletes those of `objects` that exist.
    async fn delete_partials(&self, objects: Vec<Range<Lsn>>) -> Result<(), Self::Error>;
}

/// How [`archive_range`] trades requests against duplicate bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveMode {
    /// Store the range without looking for it, with one request.
    Create,
    /// Compare what is stored, and store the remainder. One GET suffices after a peer's `Create`.
    Complete,
    /// Like `Complete`, but a stored half of the range suffices.
    Prefix,
}

/// The result of [`archive_range`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveOutcome {
    /// The store holds the given bytes below `end_lsn`.
    Stored {
        end_lsn: Lsn,
        /// The call has added an object.
        is_created: bool,
        /// The call has seen, or has created, an object that a sweep may merge or delete.
        needs_sweep: bool,
    },
    /// An intact object has other bytes.
    Mismatch,
}

fn count_bytes(range: &Range<Lsn>) -> u64 {
    range.end - range.start
}

fn intersect_ranges(left: &Range<Lsn>, right: &Range<Lsn>) -> Range<Lsn> {
    left.start.max(right.start)..left.end.min(right.end)
}

fn is_contained(inner: &Range<Lsn>, outer: &Range<Lsn>) -> bool {
    inner != outer && outer.start <= inner.start && inner.end <= outer.end
}

/// Returns the fewest reads of `objects` that make up the longest prefix of `range`.
pub fn plan_reads(objects: &[Range<Lsn>], mut range: Range<Lsn>) -> Vec<PartialRead> {
    let mut reads = Vec::new();
    while !range.is_empty()
        && let Some(object) = objects
            .iter()
            .filter(|object| object.contains(&range.start))
            .max_by_key(|object| (object.end, Reverse(object.start)))
    {
        reads.push(PartialRead {
            object: object.clone(),
            range: intersect_ranges(object, &range),
        });
        range.start = object.end;
    }
    reads
}

/// Returns the longest prefix of `range` that the intact ones among `objects` hold.
async fn read_prefix<Store: PartialStore>(
    store: &Store,
    mut objects: Vec<Range<Lsn>>,
    range: Range<Lsn>,
) -> Result<Vec<u8>, Store::Error> {
    let mut prefix = Vec::new();
    loop {
        let reads = plan_reads(&objects, range.start + prefix.len() as u64..range.end);
        if reads.is_empty() {
            return Ok(prefix);
        }
        let (results, mut has_gap) = (store.read_partials(&reads).await?, false);
        for (read, result) in reads.iter().zip(results) {
            match result {
                Some(data) if !has_gap => prefix.extend_from_slice(&data),
                Some(_) => {}
                None => {
                    objects.retain(|object| *object != read.object);
                    has_gap = true;
                }
            }
        }
    }
}

/// Returns `range`, which lies in one segment, from partial segments or from that segment.
pub async fn read_range<Store: PartialStore>(
    store: &Store,
    range: Range<Lsn>,
) -> Result<Option<Bytes>, Store::Error> {
    // A merge can replace the objects of the first listing.
    for _ in 0..2 {
        let prefix = read_prefix(store, store.list_partials().await?, range.clone()).await?;
        if prefix.len() as u64 == count_bytes(&range) {
            return Ok(Some(prefix.into()));
        }
        if let Some(data) = store.read_segment(range.clone()).await? {
            return Ok(Some(data));
        }
    }
    Ok(None)
}

/// Returns the parts of `range`, which lies in one segment, that are neither in an intact partial segment
/// nor in that segment.
pub async fn list_gaps<Store: PartialStore>(
    store: &Store,
    range: Range<Lsn>,
) -> Result<Vec<Range<Lsn>>, Store::Error> {
    let (objects, mut lsn) = (store.list_partials().await?, range.start);
    let mut gaps = Vec::<Range<Lsn>>::new();
    while lsn < range.end {
        let window = lsn..range.end.min(lsn + WINDOW_BYTES);
        lsn = lsn
            + read_prefix(store, objects.clone(), window.clone())
                .await?
                .len() as u64;
        if lsn == window.end || store.read_segment(lsn..window.end).await?.is_some() {
            lsn = window.end;
            continue;
        }
        let later_starts = objects
            .iter()
            .map(|object| object.start)
            .filter(|&start| start > lsn);
        let gap = lsn..later_starts.fold(range.end, Lsn::min);
        lsn = gap.end;
        match gaps.last_mut() {
            Some(last) if last.end == gap.start => last.end = gap.end,
            _ => gaps.push(gap),
        }
    }
    Ok(gaps)
}

/// Makes the store hold the committed `data`, which starts at `start_lsn` and lies in one segment.
pub async fn archive_range<Store: PartialStore>(
    store: &Store,
    start_lsn: Lsn,
    data: Bytes,
    mode: ArchiveMode,
) -> Result<ArchiveOutcome, Store::Error> {
    let range = start_lsn..start_lsn + data.len() as u64;
    let (mut objects, mut prefix) = (Vec::new(), Vec::new());
    if mode == ArchiveMode::Complete {
        prefix = read_prefix(store, vec![range.clone()], range.clone()).await?;
    }
    if mode != ArchiveMode::Create && prefix.is_empty() {
        objects = store.list_partials().await?;
        prefix = read_prefix(store, objects.clone(), range.clone()).await?;
    }
    // A replica that lags may not know that the segment is complete.
    if mode == ArchiveMode::Complete
        && prefix.len() < data.len()
        && let Some(stored) = store.read_segment(range.clone()).await?
    {
        prefix = stored.into();
    }
    if !data.starts_with(&prefix) {
        return Ok(ArchiveOutcome::Mismatch);
    }
    let mut end_lsn = start_lsn + prefix.len() as u64;
    let is_created =
        end_lsn < range.end && (mode != ArchiveMode::Prefix || 2 * prefix.len() < data.len());
    if is_created {
        let remainder = data.slice(prefix.len()..);
        if !store.create_partial(end_lsn..range.end, remainder).await? {
            return Ok(ArchiveOutcome::Mismatch);
        }
        objects.push(end_lsn..range.end);
        end_lsn = range.end;
    }
    let has_superseded = objects
        .iter()
        .any(|inner| objects.iter().any(|outer| is_contained(inner, outer)));
    Ok(ArchiveOutcome::Stored {
        end_lsn,
        is_created,
        needs_sweep: has_superseded || find_merge_range(store, &objects).is_some(),
    })
}

/// Returns the last bytes of the last segment, if too many objects hold them. Each object that stays
/// has more than twice the bytes of all later ones, so a byte is copied a logarithmic number of times.
fn find_merge_range(store: &impl PartialStore, objects: &[Range<Lsn>]) -> Option<Range<Lsn>> {
    let last = objects.iter().max_by_key(|object| object.end)?;
    let (segment_lsn, end_lsn) = (store.get_segment_size().round_down(last.start), last.end);
    let recent = objects
        .iter()
        .filter(|object| object.start >= segment_lsn && end_lsn - object.start <= MAX_MERGE_BYTES);
    if recent.clone().count() <= MAX_UNMERGED_COUNT {
        return None;
    }
    let first = recent
        .filter(|object| count_bytes(object) <= 2 * (end_lsn - object.end))
        .filter(|object| {
            let reads = plan_reads(objects, object.start..end_lsn);
            reads.len() > 1 && reads.last().is_some_and(|read| read.range.end == end_lsn)
        })
        .min_by_key(|object| object.start)?;
    Some(first.start..end_lsn)
}

/// Returns those of `objects` that are unreadable or have the bytes of `cover`, which contains each.
/// `None` stands for their segment. Returns none if `cover` is unreadable.
async fn select_superseded<Store: PartialStore>(
    store: &Store,
    cover: Option<&Range<Lsn>>,
    mut objects: Vec<Range<Lsn>>,
) -> Result<Vec<Range<Lsn>>, Store::Error> {
    let mut lsn = Lsn(0);
    loop {
        let remaining = objects.iter().filter(|object| object.end > lsn);
        let Some(start_lsn) = remaining.clone().map(|object| object.start.max(lsn)).min() else {
            return Ok(objects);
        };
        let end_lsn = remaining.map(|object| object.end).fold(lsn, Lsn::max);
        let window = start_lsn..end_lsn.min(start_lsn + WINDOW_BYTES);
        let build_read = |object: &Range<Lsn>| PartialRead {
            object: object.clone(),
            range: intersect_ranges(object, &window),
        };
        let expected = match cover {
            Some(cover) => store.read_partials(&[build_read(cover)]).await?.remove(0),
            None => store.read_segment(window.clone()).await?,
        };
        let Some(expected) = expected else {
            return Ok(Vec::new());
        };
        let mut reads = Vec::from_iter(objects.iter().map(build_read));
        reads.retain(|read| !read.range.is_empty());
        for (read, result) in reads.iter().zip(store.read_partials(&reads).await?) {
            let offset = (read.range.start - window.start) as usize;
            if result.is_some_and(|data| !expected[offset..].starts_with(&data)) {
                objects.retain(|object| *object != read.object);
            }
        }
        lsn = window.end;
    }
}

/// Deletes the objects whose segment is stored or lies below `archive_start_lsn`, merges many small
/// ones, and deletes the superseded ones.
pub async fn sweep_partials<Store: PartialStore>(
    store: &Store,
    archive_start_lsn: Lsn,
) -> Result<(), Store::Error> {
    let (mut listed, segment_size) = (store.list_partials().await?, store.get_segment_size());
    listed.sort_by_key(|object| object.start);
    let get_segment = |object: &Range<Lsn>| segment_size.get_index(object.start);
    for objects in listed.chunk_by(|left, right| get_segment(left) == get_segment(right)) {
        let mut superseded = objects.to_vec();
        if objects.iter().any(|object| object.end > archive_start_lsn) {
            superseded = select_superseded(store, None, superseded).await?;
        }
        if superseded.is_empty() {
            superseded = merge_objects(store, objects.to_vec()).await?;
        }
        if !superseded.is_empty() {
            store.delete_partials(superseded).await?;
        }
    }
    Ok(())
}

/// Merges some of one incomplete segment's `objects` if that is due, and returns the superseded ones.
async fn merge_objects<Store: PartialStore>(
    store: &Store,
    mut objects: Vec<Range<Lsn>>,
) -> Result<Vec<Range<Lsn>>, Store::Error> {
    if let Some(range) = find_merge_range(store, &objects) {
        let data = read_prefix(store, objects.clone(), range.clone()).await?;
        if data.len() as u64 == count_bytes(&range)
            && store.create_partial(range.clone(), data.into()).await?
        {
            objects.push(range);
        }
    }
    let mut superseded = Vec::new();
    objects.sort_by_key(count_bytes);
    while let Some(cover) = objects.pop() {
        let contained = objects.extract_if(.., |object| is_contained(object, &cover));
        let contained = Vec::from_iter(contained);
        superseded.extend(select_superseded(store, Some(&cover), contained).await?);
    }
    Ok(superseded)
}
