//! The packed encoding of reports. `docs/broker.md` specifies the bytes.
//!
//! A delta row does not depend on its receiver, so the broker copies a publisher's bytes to each
//! subscriber without encoding them again.

use std::mem;

use bytes::Bytes;
use walbroker_core::prefetch::prefetch_spare_capacity;
use walbroker_core::progress::{Incarnation, LeasePromise, NodeRole, Progress};
use walbroker_core::{Generation, LeaseEpoch, Lsn, NodeId, Term, TimelineId};

use super::ProtocolError::{self, MalformedRows};

const STEP_BITS: u32 = 6;
const SLOT_BITS: u32 = 4;
/// The number of handles that a row key can address.
pub const MAX_HANDLE_COUNT: usize = 1 << (32 - SLOT_BITS - STEP_BITS);
/// The number of nodes that can publish on one timeline at once.
pub const MAX_PUBLISHER_COUNT: usize = 1 << SLOT_BITS;
/// The byte count of a position delta, by its 2-bit width code.
const DELTA_WIDTHS: [usize; 4] = [0, 1, 2, 4];
const DELTA_MASKS: [u32; 4] = [0, 0xff, 0xffff, u32::MAX];
/// A control byte, and four increments or two integers.
const MAX_GROUP_BYTES: usize = 17;
/// A timeline id and seven pairs of integers.
const MAX_FULL_VALUE_BYTES: usize = size_of::<TimelineId>() + 7 * MAX_GROUP_BYTES;

/// A batch of reports in two columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rows {
    /// One little-endian 32-bit key per row.
    pub keys: Bytes,
    /// The rows' variable-length values, in the order of `keys`.
    pub values: Bytes,
}

impl Rows {
    /// Returns the number of reports.
    pub fn get_row_count(&self) -> usize {
        self.keys.len() / size_of::<Key>()
    }

    /// Returns the size of both columns.
    pub fn get_byte_count(&self) -> usize {
        self.keys.len() + self.values.len()
    }

    pub(super) fn iter_keys(&self) -> impl Iterator<Item = Key> + Clone {
        let (keys, _) = self.keys.as_chunks();
        keys.iter().map(|bytes| Key(u32::from_le_bytes(*bytes)))
    }

    pub(super) fn read_values(&self) -> Result<ValueReader<'_>, ProtocolError> {
        let is_aligned = self.keys.len().is_multiple_of(size_of::<Key>());
        is_aligned
            .then_some(ValueReader(&self.values))
            .ok_or(MalformedRows)
    }
}

/// From the highest bits: the handle, the publisher's slot in the timeline, and the sequence step.
#[derive(Clone, Copy, Debug)]
pub(super) struct Key(u32);

impl Key {
    pub(super) fn new(handle: u32, slot: u8, step: u8) -> Self {
        Self((handle << SLOT_BITS | u32::from(slot)) << STEP_BITS | u32::from(step))
    }

    pub(super) fn get_handle(self) -> u32 {
        self.0 >> (SLOT_BITS + STEP_BITS)
    }

    pub(super) fn get_slot(self) -> u8 {
        (self.0 >> STEP_BITS) as u8 % (1 << SLOT_BITS)
    }

    /// Returns by how much a delta row advances the sequence. Zero marks a full row.
    pub(super) fn get_step(self) -> u8 {
        self.0 as u8 % (1 << STEP_BITS)
    }
}

/// A [`Progress`] value and its order among one incarnation's values on one timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Version {
    pub(super) sequence: u64,
    pub(super) progress: Progress,
}

impl Version {
    pub(super) fn get_positions(&self) -> [u64; 4] {
        let progress = &self.progress;
        [
            progress.flush_lsn.0,
            progress.commit_lsn.0,
            progress.uploaded_lsn.0,
            progress.page_durable_lsn.0,
        ]
    }

    #[inline]
    pub(super) fn apply_delta(&mut self, delta: &Delta) {
        let [flush, commit, uploaded, durable] = delta.increments.map(u64::from);
        let progress = &mut self.progress;
        progress.flush_lsn = progress.flush_lsn + flush;
        progress.commit_lsn = progress.commit_lsn + commit;
        progress.uploaded_lsn = progress.uploaded_lsn + uploaded;
        progress.page_durable_lsn = progress.page_durable_lsn + durable;
        self.sequence = self.sequence.saturating_add(delta.step.into());
    }
}

/// The publisher of a delivered row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Source {
    pub(super) node: NodeId,
    pub(super) role: NodeRole,
    pub(super) incarnation: Incarnation,
}

/// An advance of the four positions, both decoded and encoded.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delta {
    pub(super) step: u8,
    pub(super) increments: [u32; 4],
    /// Only the first `byte_count` bytes are significant.
    bytes: [u8; MAX_GROUP_BYTES],
    byte_count: usize,
}

impl Delta {
    /// Returns the delta from `base` to `target`, or `None` if the change needs a full row.
    pub(super) fn from_versions(base: &Version, target: &Version) -> Option<Self> {
        let step = target.sequence.wrapping_sub(base.sequence);
        let mut delta = Self {
            step: (1..1 << STEP_BITS).contains(&step).then_some(step as u8)?,
            increments: [0; 4],
            bytes: [0; MAX_GROUP_BYTES],
            byte_count: 1,
        };
        let (from, to) = (base.get_positions(), target.get_positions());
        for index in 0..4 {
            let increment = to[index].wrapping_sub(from[index]) as u32;
            let code = DELTA_MASKS.iter().filter(|mask| increment > **mask).count();
            delta.increments[index] = increment;
            delta.bytes[0] |= (code as u8) << (2 * index);
            delta.bytes[delta.byte_count..][..4].copy_from_slice(&increment.to_le_bytes());
            delta.byte_count += DELTA_WIDTHS[code];
        }
        // The comparison rejects decreases, large increments and changes of any other field.
        let mut result = *base;
        result.apply_delta(&delta);
        (result == *target).then_some(delta)
    }
}

/// Builds [`Rows`].
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(super) struct RowWriter {
    keys: Vec<u8>,
    values: Vec<u8>,
    previous: Rows,
}

impl RowWriter {
    pub(super) fn get_byte_count(&self) -> usize {
        self.keys.len() + self.values.len()
    }

    #[inline(always)]
    pub(super) fn write_delta(&mut self, handle: u32, slot: u8, delta: &Delta) {
        self.write_key(Key::new(handle, slot, delta.step));
        append_group(&mut self.values, &delta.bytes, delta.byte_count);
        prefetch_spare_capacity(&self.values);
    }

    /// Writes a full row from a client.
    pub(super) fn write_publication(&mut self, handle: u32, version: &Version) {
        let mut value = FullValue::EMPTY;
        value.append_version(version);
        self.write_full_row(handle, 0, &value);
    }

    #[inline]
    pub(super) fn write_full_row(&mut self, handle: u32, slot: u8, value: &FullValue) {
        self.write_key(Key::new(handle, slot, 0));
        (self.values).extend_from_slice(&value.bytes[..value.byte_count]);
        prefetch_spare_capacity(&self.values);
    }

    /// Returns the rows without copying them, and continues in the buffers of the previous batch.
    /// Freeing those on the thread that sent them would contend for the allocator's lock.
    pub(super) fn take_rows(&mut self) -> Rows {
        let swap_buffers = |column: &mut Vec<u8>, previous: &mut Bytes| {
            let capacity_limit = 4 * column.len().max(256);
            let spare = mem::replace(previous, mem::take(column).into());
            if spare.is_unique() {
                *column = spare.into();
                column.clear();
                column.shrink_to(capacity_limit);
            }
        };
        swap_buffers(&mut self.keys, &mut self.previous.keys);
        swap_buffers(&mut self.values, &mut self.previous.values);
        self.previous.clone()
    }

    #[inline]
    fn write_key(&mut self, key: Key) {
        self.keys.extend_from_slice(&key.0.to_le_bytes());
        prefetch_spare_capacity(&self.keys);
    }
}

/// The encoded value of a full row.
pub(super) struct FullValue {
    /// Only the first `byte_count` bytes are significant.
    bytes: [u8; MAX_FULL_VALUE_BYTES],
    byte_count: usize,
}

impl FullValue {
    const EMPTY: Self = Self {
        bytes: [0; _],
        byte_count: 0,
    };

    /// Encodes a full row from a broker. The value names its timeline, so that a row in flight
    /// cannot be attributed to the next timeline that uses the handle.
    #[inline(always)]
    pub(super) fn for_delivery(timeline: TimelineId, source: &Source, version: &Version) -> Self {
        let mut value = Self::EMPTY;
        value.byte_count = size_of::<TimelineId>();
        value.bytes[..value.byte_count].copy_from_slice(&u128::from(timeline).to_be_bytes());
        let is_page_server = source.role == NodeRole::PageServer;
        value.append_pair([source.node.0.into(), is_page_server.into()]);
        let incarnation = source.incarnation;
        value.append_pair([incarnation.generation.0, incarnation.boot_count]);
        value.append_version(version);
        value
    }

    #[inline(always)]
    fn append_version(&mut self, version: &Version) {
        let progress = &version.progress;
        let holder = (progress.lease.holder).map_or(0, |holder| u64::from(holder.0) + 1);
        self.append_pair([progress.flush_lsn.0, progress.commit_lsn.0]);
        self.append_pair([progress.uploaded_lsn.0, progress.page_durable_lsn.0]);
        self.append_pair([progress.start_lsn.0, progress.term.0]);
        self.append_pair([progress.lease.epoch.0, holder]);
        self.append_pair([progress.is_verified.into(), version.sequence]);
    }

    /// Appends one byte with the two lengths, and the significant bytes of both values. Unlike
    /// varints, this has no branch that depends on a value.
    #[inline(always)]
    fn append_pair(&mut self, pair: [u64; 2]) {
        let [first, second] = pair.map(|value| 8 - value.leading_zeros() as usize / 8);
        let bytes = &mut self.bytes[self.byte_count..][..MAX_GROUP_BYTES];
        bytes[0] = (second << 4 | first) as u8;
        bytes[1..9].copy_from_slice(&pair[0].to_le_bytes());
        bytes[1 + first..][..8].copy_from_slice(&pair[1].to_le_bytes());
        self.byte_count += 1 + first + second;
    }
}

/// Appends the first `byte_count` of `bytes`. Copying a fixed size needs no branch or call.
#[inline]
fn append_group(buffer: &mut Vec<u8>, bytes: &[u8; MAX_GROUP_BYTES], byte_count: usize) {
    let end = buffer.len() + byte_count;
    buffer.extend_from_slice(bytes);
    buffer.truncate(end);
}

/// The unread part of a values column.
pub(super) struct ValueReader<'a>(&'a [u8]);

impl ValueReader<'_> {
    /// Returns `None` if the column ends. In a `Result`, the error's fields would overlap the bytes
    /// and split their copy into pieces, which stalls the next load.
    #[inline(always)]
    pub(super) fn read_delta(&mut self, step: u8) -> Option<Delta> {
        let bytes = self.peek_group();
        let mut byte_count = 1;
        let mut increments = [0; 4];
        for (index, increment) in increments.iter_mut().enumerate() {
            let code = usize::from(bytes[0] >> (2 * index)) % 4;
            let word = bytes[byte_count..].first_chunk()?;
            *increment = u32::from_le_bytes(*word) & DELTA_MASKS[code];
            byte_count += DELTA_WIDTHS[code];
        }
        self.0 = self.0.get(byte_count..)?;
        Some(Delta {
            step,
            increments,
            bytes,
            byte_count,
        })
    }

    pub(super) fn read_version(&mut self) -> Result<Version, ProtocolError> {
        let [flush_lsn, commit_lsn] = self.read_pair()?.map(Lsn);
        let [uploaded_lsn, page_durable_lsn] = self.read_pair()?.map(Lsn);
        let [start_lsn, term] = self.read_pair()?;
        let [epoch, holder] = self.read_pair()?;
        let [is_verified, sequence] = self.read_pair()?;
        let progress = Progress {
            flush_lsn,
            commit_lsn,
            uploaded_lsn,
            page_durable_lsn,
            start_lsn: Lsn(start_lsn),
            term: Term(term),
            lease: LeasePromise {
                epoch: LeaseEpoch(epoch),
                holder: holder.checked_sub(1).map(convert_node_id).transpose()?,
            },
            is_verified: convert_flag(is_verified)?,
        };
        Ok(Version { sequence, progress })
    }

    pub(super) fn read_delivery(&mut self) -> Result<(TimelineId, Source, Version), ProtocolError> {
        let (timeline, rest) = self.0.split_first_chunk().ok_or(MalformedRows)?;
        self.0 = rest;
        let [node, is_page_server] = self.read_pair()?;
        let [generation, boot_count] = self.read_pair()?;
        let source = Source {
            node: convert_node_id(node)?,
            role: match convert_flag(is_page_server)? {
                false => NodeRole::LogNode,
                true => NodeRole::PageServer,
            },
            incarnation: Incarnation {
                generation: Generation(generation),
                boot_count,
            },
        };
        let timeline = u128::from_be_bytes(*timeline).into();
        Ok((timeline, source, self.read_version()?))
    }

    pub(super) fn check_end(self) -> Result<(), ProtocolError> {
        self.0.is_empty().then_some(()).ok_or(MalformedRows)
    }

    #[inline]
    fn read_pair(&mut self) -> Result<[u64; 2], ProtocolError> {
        let bytes = self.peek_group();
        let (mut values, mut byte_count) = ([0; 2], 1);
        for (value, length) in values.iter_mut().zip([bytes[0] % 16, bytes[0] / 16]) {
            let word = (bytes[byte_count..].first_chunk()).filter(|_| length <= 8);
            let mask = ((1_u128 << (8 * length)) - 1) as u64;
            *value = u64::from_le_bytes(*word.ok_or(MalformedRows)?) & mask;
            byte_count += usize::from(length);
        }
        self.0 = self.0.get(byte_count..).ok_or(MalformedRows)?;
        Ok(values)
    }

    /// Returns the next bytes, padded with zeros at the end of the column.
    #[inline]
    fn peek_group(&self) -> [u8; MAX_GROUP_BYTES] {
        self.0.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; MAX_GROUP_BYTES];
            padded[..self.0.len()].copy_from_slice(self.0);
            padded
        })
    }
}

fn convert_flag(value: u64) -> Result<bool, ProtocolError> {
    (value <= 1).then_some(value == 1).ok_or(MalformedRows)
}

fn convert_node_id(value: u64) -> Result<NodeId, ProtocolError> {
    value.try_into().map(NodeId).map_err(|_| MalformedRows)
}
