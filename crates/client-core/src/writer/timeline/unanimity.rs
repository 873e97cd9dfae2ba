//! Opening a timeline after one round trip.
//!
//! If every member has promised the term while holding the same committed log, no earlier term can
//! extend that log, and every later election adopts it. Its end is then final without the round
//! trips that follow an announcement, and the first append travels right behind that announcement.

use walbroker_core::protocol::ReplicaState;
use walbroker_core::{LogPosition, Membership};

/// Whether the votes of one election have all shown the same committed log.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Unanimity {
    #[default]
    NoVote,
    Agreeing {
        position: LogPosition,
        /// By the index in the membership.
        has_voted: [bool; Membership::MAX_NODE_COUNT],
    },
    Impossible,
}

impl Unanimity {
    pub(super) fn record_vote(&mut self, index: usize, vote: &ReplicaState) {
        let (position, mut has_voted) = match *self {
            Self::NoVote => (vote.get_position(), Default::default()),
            Self::Agreeing {
                position,
                has_voted,
            } => (position, has_voted),
            Self::Impossible => return,
        };
        has_voted[index] = true;
        let is_agreeing = vote.get_position() == position
            && vote.progress.commit_lsn == position.end_lsn
            && vote.witnessed_lsn <= position.end_lsn;
        *self = match is_agreeing {
            true => Self::Agreeing {
                position,
                has_voted,
            },
            false => Self::Impossible,
        };
    }

    /// Returns the log that all nodes of `membership` have voted with.
    pub(super) fn find_position(&self, membership: &Membership) -> Option<LogPosition> {
        let Self::Agreeing {
            position,
            has_voted,
        } = self
        else {
            return None;
        };
        let node_count = membership.iter_nodes().count();
        (!has_voted[..node_count].contains(&false)).then_some(*position)
    }
}
