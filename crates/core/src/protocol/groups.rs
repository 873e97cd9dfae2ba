//! The messages with which two log nodes compare the hibernating replicas that they share.

use std::ops::RangeInclusive;

use crate::rules::{Digest, GroupStatus};
use crate::{NodeId, TimelineId};

/// The most replicas that one [`RangeDifference::Digests`] lists.
pub const MAX_LISTED_DIGEST_COUNT: usize = 64;

/// The timelines whose keys begin with the same bits. The default contains every timeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeyRange {
    first_key: u64,
    bit_count: u32,
}

impl KeyRange {
    /// How many more bits the ranges of [`Self::split`] have.
    pub const SPLIT_BIT_COUNT: u32 = 4;

    /// Returns the key of `timeline`. Ids that users choose are not uniform, so it is a hash.
    pub fn compute_key(timeline: TimelineId) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&u128::from(timeline).to_le_bytes())
    }

    /// Returns `None` unless repeated splits lead to this range.
    pub fn new(first_key: u64, bit_count: u32) -> Option<Self> {
        let is_valid = bit_count <= u64::BITS
            && bit_count.is_multiple_of(Self::SPLIT_BIT_COUNT)
            && first_key.unbounded_shl(bit_count) == 0;
        is_valid.then_some(Self {
            first_key,
            bit_count,
        })
    }

    /// Returns how many leading bits the keys share.
    pub fn get_bit_count(self) -> u32 {
        self.bit_count
    }

    pub fn get_keys(self) -> RangeInclusive<u64> {
        self.first_key..=self.first_key | u64::MAX.unbounded_shr(self.bit_count)
    }

    /// Divides the range into equal parts. Returns `None` if it has one key.
    pub fn split(self) -> Option<impl Iterator<Item = Self>> {
        let bit_count = self.bit_count + Self::SPLIT_BIT_COUNT;
        let shift = u64::BITS.checked_sub(bit_count)?;
        Some((0..1 << Self::SPLIT_BIT_COUNT).map(move |index| Self {
            first_key: self.first_key | index << shift,
            bit_count,
        }))
    }
}

/// One range of one comparison. The answer repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct GroupRange {
    /// The members of the group, in ascending order.
    pub members: [NodeId; 3],
    pub comparison_id: u64,
    pub range: KeyRange,
}

/// Asks a member whether its hibernating replicas in a range have the sender's `digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CompareRange {
    pub target: GroupRange,
    pub digest: Digest,
}

/// The answer to [`CompareRange`], from durable state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RangeCompared {
    pub target: GroupRange,
    pub status: GroupStatus,
    pub difference: RangeDifference,
}

/// How the answering node's range differs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RangeDifference {
    Equal,
    /// It differs, and has too many replicas to list.
    Large,
    /// It differs, and has these replicas. A list that omits one only causes a wake-up.
    Digests(Vec<Digest>),
}
