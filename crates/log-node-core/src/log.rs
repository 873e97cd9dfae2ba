//! Where the bytes of one replica are, and its writes to the node's disk.
//!
//! The state describes the log after all queued writes. Only `flush_lsn` describes the disk.

use std::ops::Range;

use bytes::Bytes;
use walbroker_catalog::TimelineSpec;
use walbroker_core::protocol::Flushed;
use walbroker_core::storage::{TailExtent, WriteOperation};
use walbroker_core::timeouts::CACHE_DURATION;
use walbroker_core::{Lsn, SegmentSize, TimelineId};

use super::context::Context;
use super::disk_queue::{BatchNumber, Output};
use super::log_versions::LogVersions;
use super::replica_table::ReplicaIndex;
use super::{Action, Event, ReadPart, ReadPlan, SessionId};
use crate::streaming::record_cache::{CacheCursor, ENTRY_OVERHEAD_BYTES, RecordCache};

/// Committed bytes that the disk keeps before a gap, until they are found in the store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct KeptPrefix {
    /// The bytes from it to `range` are offloaded.
    pub(crate) retained_lsn: Lsn,
    /// Not empty. It ends at a segment boundary, or in the segment of `resume_lsn`.
    pub(crate) range: Range<Lsn>,
    /// The end of the gap.
    pub(crate) resume_lsn: Lsn,
}

walbroker_core::define_message!(KeptPrefix { retained_lsn = 1, range = 2, resume_lsn = 3 });

#[derive(Debug)]
pub(super) struct Log {
    timeline: TimelineId,
    index: ReplicaIndex,
    /// The bytes below it are in uploaded segments.
    retained_lsn: Lsn,
    /// The first byte on the disk after `kept_prefix`. Those from `retained_lsn` on are offloaded, and lie in one segment.
    /// So are those that a branch has inherited in the segment of its fork.
    start_lsn: Lsn,
    /// The offloaded bytes that an earlier release has stored in tail objects. All others are in
    /// partial segments.
    extents: Vec<TailExtent>,
    kept_prefix: Option<Box<KeptPrefix>>,
    flush_lsn: Lsn,
    /// What `flush_lsn` becomes when the batches before `batch` are durable.
    sealed_lsn: Lsn,
    end_lsn: Lsn,
    /// The version changes with the history, and whenever uncommitted bytes may have been replaced.
    versions: LogVersions,
    /// The newest batch that changes this replica.
    batch: BatchNumber,
    /// Where the last acknowledgement waits among the outputs of its batch.
    acknowledgement_position: u32,
    /// A replica that was never written exists only in the catalog.
    is_stored: bool,
    is_metadata_dirty: bool,
    cache_cursor: CacheCursor,
}

impl Log {
    /// Describes a log whose disk holds `stored_range`, or nothing yet.
    pub(super) fn new(
        context: &mut Context,
        index: ReplicaIndex,
        spec: &TimelineSpec,
        stored_range: Option<Range<Lsn>>,
        retained_lsn: Option<Lsn>,
        extents: Vec<TailExtent>,
        kept_prefix: Option<KeptPrefix>,
    ) -> Self {
        let is_stored = stored_range.is_some();
        let range = stored_range.unwrap_or(spec.start_lsn..spec.start_lsn);
        Self {
            timeline: spec.id,
            index,
            retained_lsn: retained_lsn.unwrap_or(spec.segment_size.round_down(range.start)),
            start_lsn: range.start,
            extents,
            kept_prefix: kept_prefix.map(Box::new),
            flush_lsn: range.end,
            sealed_lsn: range.end,
            end_lsn: range.end,
            versions: LogVersions::new(context.allocate_id()),
            batch: BatchNumber::default(),
            acknowledgement_position: 0,
            is_stored,
            is_metadata_dirty: false,
            cache_cursor: CacheCursor::default(),
        }
    }

    pub(super) fn get_start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    pub(super) fn get_kept_prefix(&self) -> Option<&KeptPrefix> {
        self.kept_prefix.as_deref()
    }

    /// Returns the first byte that is offloaded or on the disk, without the kept prefix.
    pub(super) fn get_retained_lsn(&self) -> Lsn {
        self.retained_lsn
    }

    pub(super) fn get_offloaded_range(&self) -> Range<Lsn> {
        self.retained_lsn..self.start_lsn
    }

    /// Returns the offloaded bytes that follow the extents. An empty range is at the disk's first byte
    /// only without extents, whose bytes no peer can read.
    pub(super) fn get_partial_range(&self) -> Range<Lsn> {
        match self.extents.last() {
            None => self.get_offloaded_range(),
            Some(last) if last.range.end < self.start_lsn => last.range.end..self.start_lsn,
            Some(_) => Range::default(),
        }
    }

    pub(super) fn get_flush_lsn(&self) -> Lsn {
        self.flush_lsn
    }

    pub(super) fn get_last_batch(&self) -> BatchNumber {
        self.batch
    }

    pub(super) fn get_version(&self) -> u64 {
        self.versions.get_current()
    }

    /// Returns the prefix of `data`, which `version` had at `lsn`, that the log still has.
    pub(super) fn select_unchanged_prefix(&self, version: u64, lsn: Lsn, data: &Bytes) -> Bytes {
        let byte_count = self.versions.find_unchanged_lsn(version) - lsn;
        data.slice(..byte_count.min(data.len() as u64) as usize)
    }

    pub(super) fn get_extents(&self) -> &[TailExtent] {
        &self.extents
    }

    pub(super) fn is_stored(&self) -> bool {
        self.is_stored
    }

    /// Returns whether the caller must add the replica's metadata to the open batch.
    pub(super) fn take_metadata_change(&mut self) -> bool {
        std::mem::take(&mut self.is_metadata_dirty)
    }

    /// Notes that every batch before the open one is durable. `end_lsn` is the acceptor's.
    pub(super) fn finish_batch(&mut self, context: &Context, end_lsn: Lsn) {
        debug_assert_eq!(self.end_lsn, end_lsn);
        self.flush_lsn = if self.batch == context.disk.get_open_number() {
            self.sealed_lsn
        } else {
            self.end_lsn
        };
    }

    pub(super) fn save_metadata(&mut self, context: &mut Context) {
        self.join_batch(context);
        if !std::mem::replace(&mut self.is_metadata_dirty, true) {
            context.disk.open_batch.metadata_replicas.push(self.index);
        }
    }

    /// Returns whether everything that has changed this replica or the node's metadata is durable.
    pub(super) fn is_durable(&self, context: &mut Context) -> bool {
        let batch = self.batch.max(context.metadata_batch);
        context.disk.find_waiting_outputs(batch).is_none()
    }

    /// Emits `output` once everything that has changed this replica so far is durable.
    pub(super) fn emit_when_durable(&self, context: &mut Context, output: Output) {
        context.emit_after(self.batch, output);
    }

    pub(super) fn record_when_durable(&self, context: &mut Context, event: Event) {
        self.emit_when_durable(context, Output::Action(Action::RecordEvent(event)));
    }

    pub(super) fn acknowledge_when_durable(
        &mut self,
        context: &mut Context,
        session: SessionId,
        flushed: Flushed,
    ) {
        let position = &mut self.acknowledgement_position;
        context.acknowledge_after(self.batch, position, (session, self.timeline), flushed);
    }

    /// Adds `data` at `lsn`, which is the log's end.
    pub(super) fn append_data(&mut self, context: &mut Context, lsn: Lsn, data: Bytes) {
        let (timeline, end_lsn) = (self.timeline, lsn + data.len() as u64);
        context.disk.open_batch.byte_count += data.len() as u64 + ENTRY_OVERHEAD_BYTES;
        context
            .cache
            .push_chunk(context.now, &mut self.cache_cursor, lsn, data.clone());
        // Otherwise a tick's appends would exceed the limit, and be freed in one pause.
        context
            .cache
            .evict_entries(context.now, context.settings.cache_bytes, CACHE_DURATION);
        self.queue_write(
            context,
            WriteOperation::Append {
                timeline,
                lsn,
                data,
            },
        );
        self.end_lsn = end_lsn;
    }

    /// Notes a new history, which keeps the bytes that [`Self::discard_suffix`] does not drop.
    pub(super) fn record_new_history(&mut self, context: &mut Context) {
        self.versions.advance_version(context.allocate_id());
    }

    /// Invalidates the cached bytes, and the uncommitted ones of the reads in flight.
    pub(super) fn invalidate_cache(&mut self, context: &mut Context) {
        self.cache_cursor = CacheCursor::default();
        self.versions = LogVersions::new(context.allocate_id());
    }

    pub(super) fn discard_suffix(&mut self, context: &mut Context, lsn: Lsn) {
        let timeline = self.timeline;
        self.queue_write(context, WriteOperation::Truncate { timeline, lsn });
        self.versions.record_truncation(context.allocate_id(), lsn);
        context
            .cache
            .discard_suffix(context.now, &mut self.cache_cursor, lsn);
        self.invalidate_suffix(lsn);
    }

    /// Leaves the bytes below `lsn` to the uploaded segments.
    pub(super) fn discard_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        self.offload_prefix(context, lsn);
        self.release_offloaded_range(context, lsn);
    }

    /// Leaves the disk's bytes below `lsn` to the store.
    pub(super) fn offload_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        self.kept_prefix.take_if(|kept| kept.range.end <= lsn);
        let start_lsn = match &mut self.kept_prefix {
            Some(kept) => &mut kept.range.start,
            None => &mut self.start_lsn,
        };
        *start_lsn = lsn.max(*start_lsn);
        let (timeline, lsn) = (self.timeline, *start_lsn);
        self.queue_write(context, WriteOperation::Trim { timeline, lsn });
        self.save_metadata(context);
    }

    /// Leaves the bytes of the kept prefix below `lsn` to the uploaded segments.
    pub(super) fn trim_kept_prefix(&mut self, context: &mut Context, lsn: Lsn) {
        self.offload_prefix(context, lsn);
        if let Some(kept) = &mut self.kept_prefix {
            kept.retained_lsn = lsn;
        }
    }

    /// Makes the next [`Self::discard_all`], which must follow at once, keep the bytes below `end_lsn`.
    pub(super) fn keep_prefix(&mut self, end_lsn: Lsn) {
        debug_assert!(self.kept_prefix.is_none() && self.extents.is_empty());
        self.kept_prefix = Some(Box::new(KeptPrefix {
            retained_lsn: self.retained_lsn,
            range: self.start_lsn..end_lsn,
            resume_lsn: end_lsn,
        }));
    }

    /// Replaces the log by an empty one at `lsn`, which has offloaded the bytes from the start of its
    /// segment on. The kept prefix stays, except for an incomplete segment before that one.
    pub(super) fn discard_all(&mut self, context: &mut Context, size: SegmentSize, lsn: Lsn) {
        let (timeline, retained_lsn) = (self.timeline, size.round_down(lsn));
        if let Some(kept) = &mut self.kept_prefix {
            kept.resume_lsn = lsn;
            if kept.range.end < retained_lsn {
                kept.range.end = size.round_down(kept.range.end);
            }
        }
        self.kept_prefix.take_if(|kept| kept.range.is_empty());
        if let Some(end_lsn) = self.get_kept_prefix().map(|kept| kept.range.end) {
            let truncation = WriteOperation::Truncate {
                timeline,
                lsn: end_lsn,
            };
            self.queue_write(context, truncation);
            self.queue_write(context, WriteOperation::Skip { timeline, lsn });
        } else {
            self.queue_write(context, WriteOperation::Reset { timeline, lsn });
        }
        self.invalidate_suffix(lsn);
        self.invalidate_cache(context);
        (self.retained_lsn, self.start_lsn, self.extents) = (retained_lsn, lsn, Vec::new());
        self.save_metadata(context);
    }

    /// Removes the replica from the disk.
    pub(super) fn delete_log(&mut self, context: &mut Context) {
        let timeline = self.timeline;
        if self.is_stored {
            self.queue_write(context, WriteOperation::Delete { timeline });
        }
    }

    /// Forgets the extents in `range`, whose bytes are now in partial segments. The caller saves the metadata.
    pub(super) fn drop_extents(&mut self, range: Range<Lsn>) {
        self.extents
            .retain(|extent| extent.range.start < range.start || range.end < extent.range.end);
        self.extents.shrink_to_fit();
    }

    /// Reads the offloaded bytes from their segment from now on, if they end at or below `lsn`.
    pub(super) fn release_offloaded_range(&mut self, context: &mut Context, lsn: Lsn) {
        if self.retained_lsn < self.start_lsn && self.start_lsn <= lsn {
            (self.retained_lsn, self.extents) = (self.start_lsn, Vec::new());
            self.save_metadata(context);
        }
    }

    pub(super) fn prefetch_cached(&self, cache: &RecordCache) {
        cache.prefetch_last_entry(self.cache_cursor);
    }

    pub(super) fn is_cached(&self, context: &Context, lsn: Lsn) -> bool {
        context.cache.contains_lsn(self.cache_cursor, lsn)
    }

    /// Returns a non-empty prefix of the non-empty `range`, if its first byte is in memory.
    pub(super) fn read_cached(&self, context: &Context, range: Range<Lsn>) -> Option<Bytes> {
        context.cache.read_prefix(self.cache_cursor, range)
    }

    /// Ends `range` where the appends since a restart begin, while all of those are in memory. Once
    /// they are being evicted, a reader that stopped at the first cached byte would never pass it.
    pub(super) fn exclude_cached_suffix(&self, context: &Context, range: Range<Lsn>) -> Range<Lsn> {
        match context.cache.find_initial_lsn(self.cache_cursor) {
            Some(lsn) if range.start < lsn => range.start..range.end.min(lsn),
            _ => range,
        }
    }

    /// Locates each byte of `range`, which ends at or below `flush_lsn`.
    pub(super) fn plan_read(&self, segment_size: SegmentSize, range: Range<Lsn>) -> ReadPlan {
        let (mut lsn, mut parts) = (range.start, Vec::new());
        if let Some(kept) = self.get_kept_prefix() {
            let [retained_lsn, start_lsn, end_lsn] =
                [kept.retained_lsn, kept.range.start, kept.range.end]
                    .map(|lsn| lsn.min(range.end).max(range.start));
            self.append_parts(segment_size, lsn..retained_lsn, &mut parts);
            parts.push(ReadPart::Partial(retained_lsn..start_lsn));
            parts.push(ReadPart::Disk(start_lsn..end_lsn));
            parts.retain(|part| !part.get_range().is_empty());
            lsn = end_lsn;
        }
        self.append_parts(segment_size, lsn..range.end, &mut parts);
        ReadPlan {
            timeline: self.timeline,
            segment_size,
            range,
            parts,
            segments_end_lsn: self.retained_lsn,
        }
    }

    /// Locates each byte of `range` without the kept prefix.
    fn append_parts(
        &self,
        segment_size: SegmentSize,
        range: Range<Lsn>,
        parts: &mut Vec<ReadPart>,
    ) {
        let (mut lsn, segments_end_lsn) = (range.start, self.retained_lsn);
        while lsn < range.end.min(segments_end_lsn) {
            let segment = segment_size.get_range(segment_size.get_index(lsn));
            let end_lsn = segment.end.min(range.end).min(segments_end_lsn);
            parts.push(ReadPart::Segment(lsn..end_lsn));
            lsn = end_lsn;
        }
        let offloaded_end_lsn = self.start_lsn.min(range.end);
        let mut extents = self.extents.iter().peekable();
        while lsn < offloaded_end_lsn {
            while extents.next_if(|extent| extent.range.end <= lsn).is_some() {}
            let part = match extents.peek() {
                Some(extent) if extent.range.start <= lsn => ReadPart::Tail {
                    tail: extent.tail,
                    offset: extent.offset + (lsn - extent.range.start),
                    range: lsn..extent.range.end.min(offloaded_end_lsn),
                },
                Some(extent) => ReadPart::Partial(lsn..extent.range.start.min(offloaded_end_lsn)),
                None => ReadPart::Partial(lsn..offloaded_end_lsn),
            };
            lsn = part.get_range().end;
            parts.push(part);
        }
        if lsn < range.end {
            parts.push(ReadPart::Disk(lsn..range.end));
        }
    }

    /// Adds the replica to the open batch, and creates it on the disk if necessary.
    fn join_batch(&mut self, context: &mut Context) {
        let (number, batch) = (context.disk.get_open_number(), &mut context.disk.open_batch);
        if std::mem::replace(&mut self.batch, number) != number {
            batch.replicas.push(self.index);
            self.sealed_lsn = self.end_lsn;
        }
        if !std::mem::replace(&mut self.is_stored, true) {
            let (timeline, lsn) = (self.timeline, self.start_lsn);
            batch
                .operations
                .push(WriteOperation::Reset { timeline, lsn });
            self.save_metadata(context);
        }
    }

    fn queue_write(&mut self, context: &mut Context, operation: WriteOperation) {
        self.join_batch(context);
        context.disk.open_batch.operations.push(operation);
    }

    /// Stops reads at `lsn` until the bytes that replace the ones above it are durable.
    fn invalidate_suffix(&mut self, lsn: Lsn) {
        self.flush_lsn = self.flush_lsn.min(lsn);
        self.sealed_lsn = self.sealed_lsn.min(lsn);
        self.end_lsn = lsn;
    }
}
