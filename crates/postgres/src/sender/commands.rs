//! Parses the replication commands that a gateway supports.

use walbroker_core::Lsn;

use crate::names::parse_lsn;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Command {
    IdentifySystem,
    /// The setting's name, in lower case.
    Show(String),
    TimelineHistory(u32),
    /// Without a number, it means the newest PostgreSQL timeline.
    StartReplication(Lsn, Option<u32>),
}

impl Command {
    /// Accepts any slot, because the log retains WAL without one.
    pub(super) fn parse(text: &str) -> Option<Self> {
        let text = text.trim_end().trim_end_matches(';').to_ascii_lowercase();
        let words = Vec::from_iter(text.split_whitespace());
        let mut arguments = match words[..] {
            ["identify_system"] => return Some(Self::IdentifySystem),
            ["show", name] => return Some(Self::Show(name.to_owned())),
            ["timeline_history", number] => return number.parse().ok().map(Self::TimelineHistory),
            ["start_replication", "slot", _, ref arguments @ ..]
            | ["start_replication", ref arguments @ ..] => arguments,
            _ => return None,
        };
        arguments = arguments.strip_prefix(&["physical"]).unwrap_or(arguments);
        let (lsn, number) = match *arguments {
            [lsn] => (lsn, None),
            [lsn, "timeline", number] => (lsn, Some(number.parse().ok()?)),
            _ => return None,
        };
        Some(Self::StartReplication(parse_lsn(lsn)?, number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_physical_replication_is_parsed() {
        let lsn = Lsn(0x1_0A00_0000);
        for (text, expected) in [
            (" IDENTIFY_SYSTEM; ", Some(Command::IdentifySystem)),
            ("TIMELINE_HISTORY 2", Some(Command::TimelineHistory(2))),
            (
                "START_REPLICATION 1/A000000",
                Some(Command::StartReplication(lsn, None)),
            ),
            (
                r#"START_REPLICATION SLOT "a" PHYSICAL 1/0A000000 TIMELINE 3"#,
                Some(Command::StartReplication(lsn, Some(3))),
            ),
            ("START_REPLICATION SLOT a LOGICAL 1/A000000", None),
            ("START_REPLICATION SLOT", None),
            ("TIMELINE_HISTORY -1", None),
            ("BASE_BACKUP", None),
            ("", None),
        ] {
            assert_eq!(Command::parse(text), expected, "{text}");
        }
    }
}
