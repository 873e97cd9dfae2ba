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

/// What a process knows about its store before a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attachment {
    /// It has had a [`StoreVerdict::Shared`].
    Attached,
    /// A log node whose disk records no other store settings than its current ones.
    Restarted,
    /// A log node that was last attached with other store settings.
    Relocated,
    /// A page server.
    Diskless,
}

/// Judges the store of a process from the `replies` of those of `witness_count` witnesses that
/// answered.
///
/// Attached processes outvote any number of others, so that nodes which restart on a copy cannot
/// take the fleet with them. If none is attached, as after a full stop, the majority of the answers
/// decides, but a change of settings needs every witness. An attached process stays so without an
/// answer, because uploads must not depend on the store access of other nodes.
pub fn judge_store(
    attachment: Attachment,
    witness_count: usize,
    replies: &[WitnessReply],
) -> StoreVerdict {
    use Attachment::*;
    use StoreVerdict::*;
    if replies.iter().any(|reply| reply.is_conclusive()) {
        return Shared;
    }
    let denial_count = replies.iter().filter(|reply| !reply.has_mark).count();
    let attached_count = replies.iter().filter(|reply| reply.is_attached).count();
    match (attachment, attached_count) {
        (Attached, 0) => Shared,
        // Either process may be the one whose store has changed.
        (Attached, 1) => Undecided,
        (_, 1..) => Separate,
        (Relocated, 0) if denial_count > 0 => Separate,
        (Relocated, 0) if replies.len() == witness_count => Shared,
        (Restarted, 0) if !replies.is_empty() => match (replies.len() + 1).cmp(&(2 * denial_count))
        {
            Ordering::Greater => Shared,
            Ordering::Equal => Undecided,
            Ordering::Less => Separate,
        },
        (Restarted | Relocated | Diskless, 0) => Undecided,
    }
}

/// Returns the sequence number of a node's next mark, or `None` if the store has lost writes: its
/// highest mark, `stored_sequence`, is below one that the node has seen stored.
pub fn plan_mark(confirmed_sequence: u64, stored_sequence: u64) -> Option<u64> {
    (stored_sequence >= confirmed_sequence).then(|| stored_sequence.saturating_add(1))
}

#[cfg(test)]
mod tests {
    use super::Attachment::*;
    use super::StoreVerdict::*;
    use super::*;

    const PRESENT: WitnessReply = WitnessReply {
        has_mark: true,
        is_attached: false,
    };
    const ABSENT: WitnessReply = WitnessReply {
        has_mark: false,
        is_attached: false,
    };
    const CONFIRMATION: WitnessReply = WitnessReply {
        is_attached: true,
        ..PRESENT
    };
    const VETO: WitnessReply = WitnessReply {
        is_attached: true,
        ..ABSENT
    };

    #[test]
    fn attached_witnesses_outvote_restarted_ones() {
        let cases: &[(_, &[_], _)] = &[
            (Restarted, &[], Undecided),
            (Restarted, &[PRESENT], Shared),
            (Restarted, &[ABSENT], Undecided),
            (Restarted, &[PRESENT, ABSENT], Shared),
            (Restarted, &[ABSENT, ABSENT], Separate),
            (Restarted, &[PRESENT, VETO], Separate),
            (Relocated, &[PRESENT], Undecided),
            (Relocated, &[PRESENT, PRESENT], Shared),
            (Relocated, &[PRESENT, ABSENT], Separate),
            (Relocated, &[CONFIRMATION], Shared),
            (Diskless, &[PRESENT, PRESENT], Undecided),
            (Diskless, &[PRESENT, VETO], Separate),
            (Attached, &[ABSENT, ABSENT], Shared),
            (Attached, &[VETO], Undecided),
            (Attached, &[VETO, CONFIRMATION], Shared),
            (Attached, &[VETO, VETO], Separate),
        ];
        for &(attachment, replies, expected) in cases {
            assert_eq!(
                judge_store(attachment, 2, replies),
                expected,
                "{attachment:?} {replies:?}"
            );
        }
    }
}
