//! Identifiers, positions and counters, each a distinct type.

use std::fmt;
use std::num::ParseIntError;
use std::ops::{Add, Range, RangeInclusive, Sub};
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

macro_rules! define_integer {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }
    )*};
}

define_integer! {
    /// A byte offset in a timeline's log.
    Lsn(u64);
    /// A writer's election number. Zero precedes the first election.
    Term(u64);
    /// The fencing number of an upload lease. Epoch 1 is assigned at timeline creation.
    LeaseEpoch(u64);
    /// The incarnation of a node's disk, issued by the catalog. Zero means never started.
    Generation(u64);
    /// The number of a timeline's replica set. It starts at 1.
    MembershipVersion(u32);
    /// The number of batches applied to a catalog.
    CatalogVersion(u64);
    /// A log node, page server or external consumer. All share one id space.
    NodeId(u32);
    /// A group of timelines that one page server serves and checkpoints together.
    ShardId(u32);
    /// The owner of a timeline. A writer's certificate names the tenant that it may access.
    TenantId(u32);
    /// One opening of a timeline by a writer, chosen at random.
    WriterId(u64);
    /// The index of a segment in its timeline.
    SegmentIndex(u64);
}

macro_rules! define_successor {
    ($($name:ident),*) => {$(
        impl $name {
            /// Returns the following value, saturating at the maximum.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }
    )*};
}

define_successor!(
    Term,
    LeaseEpoch,
    Generation,
    MembershipVersion,
    CatalogVersion,
    SegmentIndex
);

/// The limit on the end of a log. It keeps LSN arithmetic far from overflow.
pub const MAX_LSN: Lsn = Lsn(1 << 63);

impl Add<u64> for Lsn {
    type Output = Self;

    /// Saturates, so that an LSN from the network cannot cause an overflow.
    fn add(self, byte_count: u64) -> Self {
        Self(self.0.saturating_add(byte_count))
    }
}

impl Sub for Lsn {
    type Output = u64;

    /// Returns the byte count from `earlier` to `self`, or zero if `earlier` is greater.
    fn sub(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// The text is not a 128-bit id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid id {0:?}: expected 32 hexadecimal digits")]
pub struct ParseIdError(String);

macro_rules! define_wide_id {
    ($($(#[$doc:meta])* $name:ident;)*) => {$(
        $(#[$doc])*
        ///
        /// Its text form is 32 hexadecimal digits. Two words avoid the 16-byte alignment of `u128`.
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name {
            pub high: u64,
            pub low: u64,
        }

        impl From<u128> for $name {
            fn from(value: u128) -> Self {
                Self { high: (value >> 64) as u64, low: value as u64 }
            }
        }

        impl From<$name> for u128 {
            fn from(id: $name) -> Self {
                (Self::from(id.high) << 64) | Self::from(id.low)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:032x}", u128::from(*self))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                u128::from_str_radix(text, 16)
                    .ok()
                    .filter(|_| text.len() == 32 && !text.starts_with('+'))
                    .map(Self::from)
                    .ok_or_else(|| ParseIdError(text.to_owned()))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    u128::from(*self).to_be_bytes().serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    <[u8; 16]>::deserialize(deserializer).map(|bytes| u128::from_be_bytes(bytes).into())
                }
            }
        }
    )*};
}

define_wide_id! {
    /// One catalog batch, and through its predecessors one history. Its author chooses it at random.
    BatchId;
    /// A timeline. Ids are never reused.
    TimelineId;
    /// A cluster, chosen at random when its catalog is created.
    ClusterId;
}

impl TimelineId {
    /// Returns a uniform hash of this timeline and `node`, identical in every process.
    pub fn hash_with_node(self, node: NodeId) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&u128::from(self).to_le_bytes(), node.0.into())
    }
}

/// The fencing number of a streaming lease, ordered by `claim` and then `counter`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct StreamEpoch {
    /// The manifest number with which the page server claimed the timeline's shard.
    pub claim: u64,
    /// Increases with each subscription under one claim.
    pub counter: u64,
}

impl StreamEpoch {
    /// On a shard's timeline, the claim of a follower: it neither fences nor is fenced.
    pub const FOLLOWER_CLAIM: u64 = 0;
}

/// The byte count is outside the range of [`SegmentSize`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid segment_size {0}: expected a power of two from 1 KiB to 64 MiB")]
pub struct SegmentSizeError(pub u64);

/// The size of a timeline's segments: a power of two from 1 KiB to 64 MiB, 16 MiB by default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct SegmentSize {
    shift: u8,
}

impl SegmentSize {
    /// Returns the size in bytes.
    pub fn to_bytes(self) -> u64 {
        1 << self.shift
    }

    /// Returns the segment that contains the byte at `lsn`.
    pub fn get_index(self, lsn: Lsn) -> SegmentIndex {
        SegmentIndex(lsn.0 >> self.shift)
    }

    /// Returns the LSN range of segment `index`.
    pub fn get_range(self, index: SegmentIndex) -> Range<Lsn> {
        let start = Lsn(index.0.saturating_mul(self.to_bytes()));
        start..start + self.to_bytes()
    }

    /// Returns the highest segment boundary at or below `lsn`.
    pub fn round_down(self, lsn: Lsn) -> Lsn {
        Lsn(lsn.0 >> self.shift << self.shift)
    }
}

impl Default for SegmentSize {
    fn default() -> Self {
        Self { shift: 24 }
    }
}

impl TryFrom<u64> for SegmentSize {
    type Error = SegmentSizeError;

    fn try_from(byte_count: u64) -> Result<Self, SegmentSizeError> {
        if byte_count.is_power_of_two() && (1 << 10..=1 << 26).contains(&byte_count) {
            Ok(Self {
                shift: byte_count.trailing_zeros() as u8,
            })
        } else {
            Err(SegmentSizeError(byte_count))
        }
    }
}

impl From<SegmentSize> for u64 {
    fn from(size: SegmentSize) -> Self {
        size.to_bytes()
    }
}

/// Leaves 16 zero bits in the id, by which a PostgreSQL timeline is recognized.
pub const MAX_POSTGRES_TIMELINE: u32 = 0xFFFF;

/// A system identifier starts with the Unix time of `initdb`. This one is from 2004.
const MIN_SYSTEM_ID: u64 = 1 << 62;

impl TimelineId {
    /// Returns PostgreSQL's number of this timeline.
    pub fn get_postgres_timeline(self) -> u32 {
        (self.low >> 32) as u32
    }

    /// Returns the id that PostgreSQL's timeline `number` has in the lineage of this timeline.
    #[must_use]
    pub fn with_postgres_timeline(self, number: u32) -> Self {
        Self {
            high: self.high,
            low: u64::from(number) << 32 | u64::from(self.low as u32),
        }
    }

    /// Returns a range that contains every id of this lineage.
    pub fn get_lineage_range(self) -> RangeInclusive<Self> {
        self.with_postgres_timeline(0)..=self.with_postgres_timeline(u32::MAX)
    }

    pub fn has_lineage_of(self, other: Self) -> bool {
        self.with_postgres_timeline(0) == other.with_postgres_timeline(0)
    }

    /// Returns whether `postgres init` could have generated this id.
    pub fn has_postgres_format(self) -> bool {
        self.high >= MIN_SYSTEM_ID
            && (1..=MAX_POSTGRES_TIMELINE).contains(&self.get_postgres_timeline())
    }
}
