//! Term history: which term wrote which range of a log.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Lsn, Term};

/// The LSN at which an elected term began to write: the end of the log that it adopted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TermStart {
    pub term: Term,
    pub lsn: Lsn,
}

/// The rank of a log in elections and reconciliation, ordered by `last_log_term` first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogPosition {
    pub last_log_term: Term,
    pub end_lsn: Lsn,
}

/// Describes the log of one elected term. A replica's bytes are a prefix of that log.
///
/// Terms and LSNs both increase strictly. Every byte below the first entry is committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TermHistory(SmallVec<[TermStart; 2]>);

impl TermHistory {
    /// Returns `None` unless the terms and LSNs of `entries` increase strictly.
    pub fn from_entries(entries: impl IntoIterator<Item = TermStart>) -> Option<Self> {
        let history = Self(entries.into_iter().collect());
        history
            .0
            .is_sorted_by(|left, right| left.term < right.term && left.lsn < right.lsn)
            .then_some(history)
    }

    /// Returns the entries, oldest first.
    pub fn as_slice(&self) -> &[TermStart] {
        &self.0
    }

    /// Returns the elected term whose log this history describes, or zero before any election.
    pub fn get_term(&self) -> Term {
        self.0.last().map_or(Term(0), |entry| entry.term)
    }

    /// Returns the end of the log that [`Self::get_term`] adopted.
    pub fn get_adopted_lsn(&self) -> Lsn {
        self.0.last().map_or(Lsn(0), |entry| entry.lsn)
    }

    /// Returns the LSN below which this history alone proves every byte committed.
    pub fn get_base_lsn(&self) -> Lsn {
        self.0.first().map_or(Lsn(0), |entry| entry.lsn)
    }

    /// Ranks the prefix that ends at `end_lsn`. A term counts only once the prefix contains the
    /// whole log that the term adopted.
    pub fn get_position(&self, end_lsn: Lsn) -> LogPosition {
        let entry = self.0.iter().rfind(|entry| entry.lsn <= end_lsn);
        LogPosition {
            last_log_term: entry.map_or(Term(0), |entry| entry.term),
            end_lsn,
        }
    }

    /// Returns the history of `term`, which adopts this log up to `end_lsn`. Terms that wrote no
    /// adopted byte are omitted, so elections on an idle timeline do not grow the history.
    #[must_use]
    pub fn start_term(&self, term: Term, end_lsn: Lsn) -> Self {
        let adopted = self.0.iter().copied().filter(|entry| entry.lsn < end_lsn);
        Self(adopted.chain([TermStart { term, lsn: end_lsn }]).collect())
    }

    /// Returns the end of the longest prefix of a replica's log that is provably identical to the
    /// log of `other`. The replica has this history, `commit_lsn` and `end_lsn`.
    ///
    /// One term has one writer, so two logs agree up to the point where either leaves their last
    /// common term.
    pub fn find_match_lsn(&self, commit_lsn: Lsn, end_lsn: Lsn, other: &Self) -> Lsn {
        let common_end_lsn = self.0.iter().rev().find_map(|entry| {
            Some(
                self.find_term_end(entry.term)?
                    .min(other.find_term_end(entry.term)?),
            )
        });
        common_end_lsn
            .unwrap_or_default()
            .max(commit_lsn)
            .max(self.get_base_lsn())
            .min(end_lsn)
    }

    /// Lowers `commit_lsn`, which was called committed in `term` or earlier, to the start of the
    /// next term. That term has adopted every real commit.
    pub fn limit_commit(&self, term: Term, commit_lsn: Lsn) -> Lsn {
        let next = self.0.iter().find(|entry| entry.term > term);
        next.map_or(commit_lsn, |entry| entry.lsn.min(commit_lsn))
    }

    /// Returns whether `other` shows that its byte before `end_lsn` is from another term.
    pub fn is_contradicted(&self, end_lsn: Lsn, other: &Self) -> bool {
        let find_term = |history: &Self| {
            let entry = history.0.iter().rfind(|entry| entry.lsn < end_lsn);
            entry.map(|entry| entry.term)
        };
        match (find_term(self), find_term(other)) {
            (_, None) => false,
            (Some(own_term), Some(term)) => own_term != term,
            (None, Some(term)) => self.0.first().is_some_and(|first| first.term <= term),
        }
    }

    /// Removes the entries before the term that wrote the last committed byte.
    ///
    /// A quorum holds that term's entry. A replica that has no term in common with the result is
    /// outside that quorum, so the suffix that it can no longer match is redundant.
    pub fn prune_entries(&mut self, commit_lsn: Lsn) {
        let committed_count = self.0.partition_point(|entry| entry.lsn < commit_lsn);
        if committed_count > 1 {
            self.0.drain(..committed_count - 1);
        }
    }

    fn find_term_end(&self, term: Term) -> Option<Lsn> {
        let index = self
            .0
            .binary_search_by_key(&term, |entry| entry.term)
            .ok()?;
        Some(
            self.0
                .get(index + 1)
                .map_or(Lsn(u64::MAX), |entry| entry.lsn),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_history(entries: &[(u64, u64)]) -> TermHistory {
        TermHistory::from_entries(entries.iter().map(|&(term, lsn)| TermStart {
            term: Term(term),
            lsn: Lsn(lsn),
        }))
        .unwrap()
    }

    #[test]
    fn last_log_term_needs_the_whole_adopted_log() {
        let history = build_history(&[(1, 0), (4, 100)]);
        assert_eq!(history.get_position(Lsn(99)).last_log_term, Term(1));
        assert_eq!(history.get_position(Lsn(100)).last_log_term, Term(4));
    }

    #[test]
    fn logs_match_until_either_leaves_the_common_term() {
        let own = build_history(&[(1, 0), (3, 100)]);
        let other = build_history(&[(1, 0), (2, 50), (4, 80)]);
        assert_eq!(own.find_match_lsn(Lsn(10), Lsn(120), &other), Lsn(50));
        assert_eq!(own.find_match_lsn(Lsn(10), Lsn(30), &other), Lsn(30));
        assert_eq!(own.find_match_lsn(Lsn(10), Lsn(120), &own), Lsn(120));
        assert_eq!(
            own.find_match_lsn(Lsn(10), Lsn(120), &build_history(&[(5, 200)])),
            Lsn(10)
        );
    }

    #[test]
    fn only_another_term_at_the_same_lsn_is_a_contradiction() {
        let own = build_history(&[(2, 50), (3, 100)]);
        for (end_lsn, other, expected) in [
            (120, &[(3, 100), (4, 120)][..], false),
            (121, &[(3, 100), (4, 120)], true),
            (101, &[(2, 50), (4, 120)], true),
            (120, &[(4, 120)], false),
            (50, &[(1, 0), (4, 50)], false),
            (50, &[(1, 0), (4, 49)], true),
        ] {
            let result = own.is_contradicted(Lsn(end_lsn), &build_history(other));
            assert_eq!(result, expected, "{end_lsn} {other:?}");
        }
    }

    #[test]
    fn idle_elections_do_not_grow_the_history() {
        let history = build_history(&[(1, 0), (2, 100)]).start_term(Term(3), Lsn(100));
        assert_eq!(history, build_history(&[(1, 0), (3, 100)]));
    }

    #[test]
    fn pruning_keeps_the_term_of_the_last_committed_byte() {
        let mut history = build_history(&[(1, 0), (2, 50), (3, 100)]);
        history.prune_entries(Lsn(100));
        assert_eq!(history, build_history(&[(2, 50), (3, 100)]));
    }
}
