//! PostgreSQL's timeline history files.

use std::fmt;

use walbroker_core::{Lsn, SegmentSize};

use crate::format_lsn;
use crate::names::parse_lsn;

/// The ancestors of a PostgreSQL timeline, oldest first, each with the LSN at which it was left.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct History(pub(crate) Vec<(u32, Lsn)>);

impl History {
    /// Parses lines of a timeline number, a switch LSN and a reason. Comments start with `#`.
    pub(crate) fn parse(content: &str) -> Option<Self> {
        let lines = content.lines().map(str::trim);
        let entries = lines
            .filter(|line| !line.is_empty() && !line.starts_with('#'))
            .map(|line| {
                let mut fields = line.split_whitespace();
                Some((fields.next()?.parse().ok()?, parse_lsn(fields.next()?)?))
            });
        entries.collect::<Option<_>>().map(Self)
    }

    pub(crate) fn find_switch_lsn(&self, ancestor: u32) -> Option<Lsn> {
        let entry = self.0.iter().find(|entry| entry.0 == ancestor);
        entry.map(|entry| entry.1)
    }

    /// Returns the LSN below which the WAL is that of `ancestor`. A promotion names the target
    /// timeline as its parent even if replay has not reached it, so a later entry can be lower.
    pub(crate) fn find_fork_lsn(&self, ancestor: u32) -> Option<Lsn> {
        let entries = self.0.iter().skip_while(|entry| entry.0 != ancestor);
        entries.map(|entry| entry.1).min()
    }

    /// Returns the ancestor whose file holds `lsn`, or `None` for the timeline itself. A promotion
    /// copies the segment of its switch LSN, so that segment belongs to the later timeline.
    pub(crate) fn find_segment_owner(&self, lsn: Lsn, segment_size: SegmentSize) -> Option<u32> {
        let entries = self.0.iter().rev();
        let later = entries.take_while(|entry| segment_size.round_down(entry.1) > lsn);
        later.last().map(|entry| entry.0)
    }
}

/// The module recognizes a linked timeline by the reason of its last entry.
impl fmt::Display for History {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|&(number, lsn)| {
            writeln!(
                formatter,
                "{number}\t{}\tlinked by walbroker",
                format_lsn(lsn)
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn switch_segment_belongs_to_the_later_timeline() {
        let content = "1\t0/2000100\tno recovery target specified\n\n# comment\n3\t0/4000000\tx\n";
        let history = History::parse(content).unwrap();
        assert_eq!(
            History::parse(&history.to_string()).as_ref(),
            Some(&history)
        );
        for (lsn, expected) in [
            (0x1FF_FFFF, Some(1)),
            (0x200_0000, Some(3)),
            (0x400_0000, None),
        ] {
            assert_eq!(
                history.find_segment_owner(Lsn(lsn), SegmentSize::default()),
                expected
            );
        }
        assert_eq!(History::parse("1\n"), None);
    }

    #[test]
    fn fork_lsn_is_the_lowest_of_the_later_entries() {
        let history = History(vec![(1, Lsn(90)), (2, Lsn(50)), (4, Lsn(70))]);
        let actual = [1, 2, 3, 4].map(|ancestor| history.find_fork_lsn(ancestor));
        assert_eq!(actual, [Some(Lsn(50)), Some(Lsn(50)), None, Some(Lsn(70))]);
    }
}
