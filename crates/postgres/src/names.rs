//! PostgreSQL's names for positions and files, and the link between a primary and its timeline.

use std::fmt;

use walbroker_core::{Lsn, SegmentIndex, SegmentSize, TimelineId};

use crate::PostgresError;

/// One linear history of WAL: a database system and one of PostgreSQL's own timelines.
///
/// It is the first 96 bits of the id of the timeline that holds this WAL, so every command can
/// refuse another system's WAL without stored metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalSource {
    pub system_id: u64,
    pub postgres_timeline: u32,
}

impl WalSource {
    pub(crate) fn generate_timeline_id(self) -> TimelineId {
        TimelineId {
            high: self.system_id,
            low: rand::random(),
        }
        .with_postgres_timeline(self.postgres_timeline)
    }

    pub(crate) fn check_timeline(self, timeline: TimelineId) -> Result<(), PostgresError> {
        if self != Self::from(timeline) {
            return Err(PostgresError::WrongSource {
                timeline,
                actual: self,
            });
        }
        Ok(())
    }
}

impl From<TimelineId> for WalSource {
    fn from(timeline: TimelineId) -> Self {
        Self {
            system_id: timeline.high,
            postgres_timeline: timeline.get_postgres_timeline(),
        }
    }
}

impl fmt::Display for WalSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "database system {} on PostgreSQL timeline {}",
            self.system_id, self.postgres_timeline
        )
    }
}

/// The parts of a WAL segment's file name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalFileName {
    pub postgres_timeline: u32,
    pub segment: SegmentIndex,
}

impl WalFileName {
    /// Parses three groups of 8 hexadecimal digits: the PostgreSQL timeline, the high half of the
    /// LSN, and the index of the segment within those 4 GiB.
    pub fn parse(name: &str, segment_size: SegmentSize) -> Result<Self, PostgresError> {
        let parse_group =
            |index: usize| u32::from_str_radix(name.get(index * 8..index * 8 + 8)?, 16).ok();
        let segments_per_group = (1 << 32) / segment_size.to_bytes();
        match [0, 1, 2].map(parse_group) {
            [Some(postgres_timeline), Some(high), Some(low)]
                if name.len() == 24
                    && !name.contains('+')
                    && u64::from(low) < segments_per_group =>
            {
                let segment = SegmentIndex(u64::from(high) * segments_per_group + u64::from(low));
                Ok(Self {
                    postgres_timeline,
                    segment,
                })
            }
            _ => Err(PostgresError::InvalidFileName(name.to_owned())),
        }
    }

    pub(crate) fn format_name(self, segment_size: SegmentSize) -> String {
        let segments_per_group = (1 << 32) / segment_size.to_bytes();
        let (high, low) = (
            self.segment.0 / segments_per_group,
            self.segment.0 % segments_per_group,
        );
        format!("{:08X}{high:08X}{low:08X}", self.postgres_timeline)
    }
}

/// Returns the PostgreSQL timeline with which the name of a segment or history file starts.
pub(crate) fn parse_timeline_number(name: &str) -> Result<u32, PostgresError> {
    let digits = name.get(..8).filter(|digits| !digits.starts_with('+'));
    let number = digits.and_then(|digits| u32::from_str_radix(digits, 16).ok());
    number.ok_or_else(|| PostgresError::InvalidFileName(name.to_owned()))
}

pub(crate) fn parse_history_name(name: &str) -> Option<u32> {
    parse_timeline_number(name)
        .ok()
        .filter(|_| &name[8..] == ".history")
}

/// Formats `lsn` as PostgreSQL does, such as `1/6B3F4A8`.
pub fn format_lsn(lsn: Lsn) -> String {
    format!("{:X}/{:X}", lsn.0 >> 32, lsn.0 as u32)
}

pub(crate) fn parse_lsn(text: &str) -> Option<Lsn> {
    let (high, low) = text.split_once('/')?;
    let parse_half = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
    Some(Lsn(parse_half(high)? << 32 | parse_half(low)?))
}

/// A replication slot that these commands create.
#[derive(Clone, Copy)]
pub(crate) enum SlotName {
    /// Each timeline has its own slot, because a shared one would release WAL that one of them lacks.
    Ingest(TimelineId),
    /// Retains a standby's WAL from before the seal of this timeline until its successor has a slot.
    Failover(TimelineId),
    /// Retains the WAL while an invalidated [`Self::Ingest`] is created again.
    Replacement(TimelineId),
    /// Ends with its connection, or at that connection's first error.
    Temporary(u32),
}

impl fmt::Display for SlotName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ingest(timeline) => write!(formatter, "walbroker_{timeline}"),
            Self::Failover(timeline) => write!(formatter, "walbroker_failover_{timeline}"),
            Self::Replacement(timeline) => write!(formatter, "walbroker_replacement_{timeline}"),
            Self::Temporary(suffix) => write!(formatter, "walbroker_{suffix:08x}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_name_gives_the_lsn_for_each_segment_size() {
        for (name, segment_bytes, expected) in [
            ("0000000200000003000000FF", 16 << 20, "3/FF000000"),
            ("000000020000000300000FFF", 1 << 20, "3/FFF00000"),
        ] {
            let segment_size = SegmentSize::try_from(segment_bytes).unwrap();
            let file = WalFileName::parse(name, segment_size).unwrap();
            let lsn = segment_size.get_range(file.segment).start;
            assert_eq!(
                (file.postgres_timeline, format_lsn(lsn).as_str()),
                (2, expected)
            );
            assert_eq!(parse_lsn(expected), Some(lsn));
            assert_eq!(file.format_name(segment_size), name);
        }
    }

    #[test]
    fn malformed_file_name_is_refused() {
        for name in [
            "",
            "000000010000000000000100",
            "+00000010000000000000001",
            "0000000é000000000000001",
            "000000010000000000000001.partial",
        ] {
            assert!(
                WalFileName::parse(name, SegmentSize::default()).is_err(),
                "{name}"
            );
        }
    }
}
