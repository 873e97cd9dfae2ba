//! The node's recent appends, from which live streams and failovers are served.
//!
//! All replicas share one queue in arrival order, and each links its own entries backwards. So an
//! append allocates nothing, and eviction visits no replica.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use walbroker_core::prefetch::prefetch_object;
use walbroker_core::{Instant, Lsn};

/// The memory that a cached append uses besides its data: queue entries and wire framing.
pub(crate) const ENTRY_OVERHEAD_BYTES: u64 = 160;
/// A chunk of at least this size is worth a message of its own, which avoids a copy.
const MIN_UNCOPIED_BYTES: usize = 16 << 10;
/// A replica's entries form groups of this size, which a search skips whole.
const GROUP_ENTRY_COUNT: u32 = 256;

/// The number of an entry. Zero names none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct EntryNumber(u64);

/// The newest entry of a replica. The default has none, and so forgets the replica's entries.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CacheCursor {
    last: EntryNumber,
    /// The last entry of the previous group.
    group_end: EntryNumber,
    group_entry_count: u32,
}

#[derive(Debug)]
struct Entry {
    lsn: Lsn,
    data: Bytes,
    previous: EntryNumber,
    group_end: EntryNumber,
    insert_time: Instant,
}

impl Entry {
    fn get_end_lsn(&self) -> Lsn {
        self.lsn + self.data.len() as u64
    }
}

#[derive(Debug, Default)]
pub(crate) struct RecordCache {
    entries: VecDeque<Entry>,
    evicted_count: u64,
    byte_count: u64,
}

impl RecordCache {
    /// Adds `data` at `lsn`, where the last entry of `cursor` ends.
    pub(crate) fn push_chunk(
        &mut self,
        now: Instant,
        cursor: &mut CacheCursor,
        lsn: Lsn,
        data: Bytes,
    ) {
        if cursor.group_entry_count == GROUP_ENTRY_COUNT {
            (cursor.group_end, cursor.group_entry_count) = (cursor.last, 0);
        }
        self.byte_count += data.len() as u64 + ENTRY_OVERHEAD_BYTES;
        self.entries.push_back(Entry {
            lsn,
            data,
            previous: cursor.last,
            group_end: cursor.group_end,
            insert_time: now,
        });
        cursor.last = EntryNumber(self.evicted_count + self.entries.len() as u64);
        cursor.group_entry_count += 1;
    }

    /// Forgets the bytes of `cursor` from `lsn`. A copy of the last entry below it ends at `lsn`.
    pub(crate) fn discard_suffix(&mut self, now: Instant, cursor: &mut CacheCursor, lsn: Lsn) {
        let previous_cursor = std::mem::take(cursor);
        if let Some(last_lsn) = lsn.0.checked_sub(1)
            && let Some(entry) = self.find_entry(previous_cursor, Lsn(last_lsn))
        {
            (cursor.last, cursor.group_entry_count) = (entry.previous, GROUP_ENTRY_COUNT);
            let data = entry.data.slice(..(lsn - entry.lsn) as usize);
            self.push_chunk(now, cursor, entry.lsn, data);
        }
    }

    /// Drops the oldest entries until the rest are within `max_bytes` and `max_age`.
    pub(crate) fn evict_entries(&mut self, now: Instant, max_bytes: u64, max_age: Duration) {
        while let Some(entry) = self
            .entries
            .pop_front_if(|entry| self.byte_count > max_bytes || entry.insert_time + max_age < now)
        {
            self.byte_count -= entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES;
            self.evicted_count += 1;
        }
        if self.entries.is_empty() {
            self.entries.shrink_to_fit();
        }
    }

    pub(crate) fn prefetch_last_entry(&self, cursor: CacheCursor) {
        self.get_entry(cursor.last)
            .into_iter()
            .for_each(prefetch_object);
    }

    pub(crate) fn contains_lsn(&self, cursor: CacheCursor, lsn: Lsn) -> bool {
        self.find_entry(cursor, lsn).is_some()
    }

    /// Returns the LSN of the first entry that `cursor` ever had, unless that is evicted.
    pub(crate) fn find_initial_lsn(&self, cursor: CacheCursor) -> Option<Lsn> {
        let mut entry = self.get_entry(cursor.last)?;
        while entry.previous != EntryNumber::default() {
            let has_group = entry.group_end != EntryNumber::default();
            entry = self.get_entry(if has_group {
                entry.group_end
            } else {
                entry.previous
            })?;
        }
        Some(entry.lsn)
    }

    /// Returns a non-empty prefix of the non-empty `range`, if its first byte is cached.
    pub(crate) fn read_prefix(&self, cursor: CacheCursor, range: Range<Lsn>) -> Option<Bytes> {
        let first = self.find_entry(cursor, range.start)?;
        let end_lsn = range.end.min(self.get_entry(cursor.last)?.get_end_lsn());
        let (offset, byte_count) = (
            (range.start - first.lsn) as usize,
            (end_lsn - range.start) as usize,
        );
        let first_bytes = (first.data.len() - offset).min(byte_count);
        if first_bytes >= byte_count.min(MIN_UNCOPIED_BYTES) {
            return Some(first.data.slice(offset..offset + first_bytes));
        }
        let mut joined = vec![0; byte_count];
        let mut entry = self.find_entry(cursor, Lsn(end_lsn.0 - 1))?;
        while entry.lsn > range.start {
            let target = &mut joined[(entry.lsn - range.start) as usize..];
            let length = target.len().min(entry.data.len());
            target[..length].copy_from_slice(&entry.data[..length]);
            entry = self.get_entry(entry.previous)?;
        }
        joined[..first_bytes].copy_from_slice(&first.data[offset..]);
        Some(joined.into())
    }

    fn get_entry(&self, number: EntryNumber) -> Option<&Entry> {
        let index = number.0.checked_sub(self.evicted_count + 1)?;
        self.entries.get(index as usize)
    }

    /// Returns the entry that holds the byte at `lsn`.
    fn find_entry(&self, cursor: CacheCursor, lsn: Lsn) -> Option<&Entry> {
        let mut entry = self
            .get_entry(cursor.last)
            .filter(|last| lsn < last.get_end_lsn())?;
        if entry.lsn > lsn {
            while let Some(end) = self.get_entry(entry.group_end).filter(|end| end.lsn >= lsn) {
                entry = end;
            }
        }
        while entry.lsn > lsn {
            entry = self.get_entry(entry.previous)?;
        }
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn truncation_keeps_exactly_the_bytes_below_it(
            steps in prop::collection::vec((1..9_usize, 0..4000_usize), 1..1500),
        ) {
            let (mut cache, mut cursor) = (RecordCache::default(), CacheCursor::default());
            let mut log = Vec::new();
            for (number, (length, dropped_bytes)) in steps.into_iter().enumerate() {
                let data = vec![number as u8; length];
                cache.push_chunk(Instant::ZERO, &mut cursor, Lsn(log.len() as u64), data.clone().into());
                log.extend(data);
                if dropped_bytes < 100 {
                    log.truncate(log.len().saturating_sub(dropped_bytes));
                    cache.discard_suffix(Instant::ZERO, &mut cursor, Lsn(log.len() as u64));
                }
            }
            for start in (0..log.len()).step_by(37).chain([log.len()]) {
                let actual = cache.read_prefix(cursor, Lsn(start as u64)..Lsn(u64::MAX));
                prop_assert_eq!(actual.as_deref(), Some(&log[start..]).filter(|bytes| !bytes.is_empty()));
            }
            prop_assert_eq!(cache.find_initial_lsn(cursor), (!log.is_empty()).then_some(Lsn(0)));
            cache.evict_entries(Instant::ZERO, 0, Duration::ZERO);
            prop_assert_eq!(cache.find_initial_lsn(cursor), None);
        }

        #[test]
        fn reads_return_exactly_the_retained_bytes_of_their_replica(
            appends in prop::collection::vec((0..2_usize, 1..9_usize), 1..1500),
            retained_count in 0..1500_usize,
            reads in prop::collection::vec((0..2_usize, 0..3500_usize, 1..3000_usize), 50),
        ) {
            let mut cache = RecordCache::default();
            let mut cursors = [CacheCursor::default(); 2];
            let (mut logs, mut first_cached) = ([Vec::new(), Vec::new()], [0, 0]);
            let mut retained_bytes = 0;
            for (number, &(replica, length)) in appends.iter().enumerate() {
                let lsn = logs[replica].len();
                let data: Vec<u8> = (0..length).map(|offset| (number * 7 + offset) as u8).collect();
                logs[replica].extend(&data);
                cache.push_chunk(Instant::ZERO, &mut cursors[replica], Lsn(lsn as u64), data.into());
                if number + retained_count < appends.len() {
                    first_cached[replica] = lsn + length;
                } else {
                    retained_bytes += length as u64 + ENTRY_OVERHEAD_BYTES;
                }
            }
            cache.evict_entries(Instant::ZERO, retained_bytes, Duration::ZERO);
            for (replica, start, length) in reads {
                let log = &logs[replica];
                let expected = (first_cached[replica]..log.len())
                    .contains(&start)
                    .then(|| &log[start..log.len().min(start + length)]);
                let range = Lsn(start as u64)..Lsn((start + length) as u64);
                prop_assert_eq!(cache.contains_lsn(cursors[replica], range.start), expected.is_some());
                let actual = cache.read_prefix(cursors[replica], range);
                prop_assert_eq!(actual.as_deref(), expected);
            }
        }
    }
}
