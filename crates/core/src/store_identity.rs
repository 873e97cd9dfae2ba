//! Whether a process writes to the object store that the log nodes read.
//!
//! `uploaded_lsn` and `page_durable_lsn` are facts about one store, and a copy of it has the same
//! cluster id and catalog. So a process writes a random **mark** while it stores an object, and
//! asks other log nodes, its **witnesses**, to read the mark from their own store. The object counts
//! only after that. No false position then arises, so a second-hand one needs no check.

use std::cmp::Ordering;

/// What one witness has found in its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WitnessReply {
    pub has_mark: bool,
    /// Whether the witness's process has had a [`StoreVerdict::Shared`].
    pub is_attached: bool,
}

impl WitnessReply {
    /// Returns whether the caller need not wait for other witnesses.
    pub fn is_conclusive(self) -> bool {
        self.has_mark && self.is_attached
    }
}

/// The result of one mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreVerdict {
    /// Writes count, and the process is attached from now on.
    Shared,
    /// Writes do not count yet.
    Undecided,
    /// The process must exit.
    Separate,
}

/// Judges the store of a process from the `replies` of those witnesses that answered.
///
/// Attached processes outvote any number of others, so that nodes which restart on a copy cannot
/// take the fleet with them. If none is attached, as after a full stop, the majority decides. An
/// attached process stays so without an answer, because uploads must not depend on the store access
/// of other nodes.
pub fn judge_store(is_attached: bool, replies: &[WitnessReply]) -> StoreVerdict {
    if replies.iter().any(|reply| reply.is_conclusive()) {
        return StoreVerdict::Shared;
    }
    let denial_count = replies.iter().filter(|reply| !reply.has_mark).count();
    let attached_count = replies.iter().filter(|reply| reply.is_attached).count();
    match (is_attached, attached_count) {
        (true, 0) => StoreVerdict::Shared,
        // Either process may be the one whose store has changed.
        (true, 1) => StoreVerdict::Undecided,
        (_, 1..) => StoreVerdict::Separate,
        (false, 0) if replies.is_empty() => StoreVerdict::Undecided,
        (false, 0) => match (replies.len() + 1).cmp(&(2 * denial_count)) {
            Ordering::Greater => StoreVerdict::Shared,
            Ordering::Equal => StoreVerdict::Undecided,
            Ordering::Less => StoreVerdict::Separate,
        },
    }
}

/// Returns the sequence number of a node's next mark, or `None` if the store has lost writes: its
/// highest mark, `stored_sequence`, is below one that the node has seen stored.
pub fn plan_mark(confirmed_sequence: u64, stored_sequence: u64) -> Option<u64> {
    (stored_sequence >= confirmed_sequence).then(|| stored_sequence.saturating_add(1))
}

#[cfg(test)]
mod tests {
    use super::StoreVerdict::*;
    use super::*;

    #[test]
    fn attached_witnesses_outvote_restarted_ones() {
        // Each reply is (has_mark, is_attached).
        let cases: [(bool, &[(bool, bool)], _); 10] = [
            (false, &[], Undecided),
            (false, &[(true, false)], Shared),
            (false, &[(false, false)], Undecided),
            (false, &[(true, false), (false, false)], Shared),
            (false, &[(false, false), (false, false)], Separate),
            (
                false,
                &[(true, false), (true, false), (false, true)],
                Separate,
            ),
            (true, &[(false, false), (false, false)], Shared),
            (true, &[(false, true)], Undecided),
            (true, &[(false, true), (true, true)], Shared),
            (true, &[(false, true), (false, true)], Separate),
        ];
        for (is_attached, replies, expected) in cases {
            let replies = replies.iter().map(|&(has_mark, is_attached)| WitnessReply {
                has_mark,
                is_attached,
            });
            let replies: Vec<_> = replies.collect();
            assert_eq!(
                judge_store(is_attached, &replies),
                expected,
                "{is_attached} {replies:?}"
            );
        }
    }
}
