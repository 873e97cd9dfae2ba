//! Finds a commit LSN that covers every earlier acknowledgement, without an election.
//!
//! A replica's `commit_lsn` can trail what the writer has acknowledged, so a reader that needs the
//! true end of the log first takes a [`CommitBound`] from a quorum, and then waits for a replica
//! whose commit LSN covers it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use walbroker_core::protocol::{Alarm, ReplicaState};
use walbroker_core::{Generation, LogPosition, Lsn, Membership, NodeId};

/// One replica's answer to `GetState`.
#[derive(Clone, Debug)]
pub struct StateSample {
    pub node: NodeId,
    pub state: ReplicaState,
    /// The disk generations that `node` had reported on the session, its own included.
    pub generations: Arc<BTreeMap<NodeId, Generation>>,
}

impl StateSample {
    /// Returns whether the sample speaks for a member: it has the version of `membership`, and none
    /// of `samples` knows its disk to be replaced or its node to be excluded.
    pub fn is_current(&self, membership: &Membership, samples: &[Self]) -> bool {
        let get_generation = |sample: &Self| sample.generations.get(&self.node).copied();
        let generation = get_generation(self);
        self.state.membership_version == membership.version
            && !generation.is_some_and(Generation::is_excluded)
            && samples
                .iter()
                .all(|other| get_generation(other) <= generation)
    }
}

/// An upper bound on what was committed before its samples were requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitBound {
    best_position: LogPosition,
    witnessed_lsn: Lsn,
}

impl CommitBound {
    /// Returns `None` unless a quorum of `samples` is verified and current. A replica that is not
    /// admitted gives no sample: it may not know that a peer's disk was replaced in its absence.
    ///
    /// Such a quorum intersects every commit's quorum, so its best log contains every commit, by
    /// the same argument as in an election. That holds for each quorum, so the lowest one counts:
    /// a tail that only one member has accepted may never commit.
    pub fn from_samples(membership: &Membership, samples: &[StateSample]) -> Option<Self> {
        let counted = samples.iter().filter(|sample| {
            sample.state.progress.is_verified
                && sample.state.alarm != Some(Alarm::LogLost)
                && sample.is_current(membership, samples)
        });
        let Reverse(best_position) = membership.get_quorum_value(|node| {
            let sample = counted.clone().find(|sample| sample.node == node)?;
            Some(Reverse(sample.state.get_position()))
        })?;
        Some(Self {
            best_position,
            witnessed_lsn: counted.map(|sample| sample.state.witnessed_lsn).max()?,
        })
    }

    /// Returns whether a state may cover this bound without covering `other`.
    pub fn is_below(&self, other: &Self) -> bool {
        self.best_position < other.best_position || self.witnessed_lsn < other.witnessed_lsn
    }

    /// Returns whether the commit LSN of `state` is at or above every commit under this bound.
    ///
    /// The best log's tail may never commit. A later term then adopts a shorter log, which still
    /// contains every commit of the earlier terms.
    pub fn is_covered_by(&self, state: &ReplicaState) -> bool {
        let mut required_lsn = self.best_position.end_lsn;
        if state.history.get_term() > self.best_position.last_log_term {
            required_lsn = required_lsn.min(state.history.get_adopted_lsn());
        }
        state.progress.is_verified
            && state.progress.commit_lsn >= required_lsn.max(self.witnessed_lsn)
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::progress::Progress;
    use walbroker_core::{MembershipVersion, Term, TermHistory};

    use super::*;

    fn build_sample(node: u32, flush_lsn: u64, commit_lsn: u64) -> StateSample {
        let state = ReplicaState {
            progress: Progress {
                flush_lsn: Lsn(flush_lsn),
                commit_lsn: Lsn(commit_lsn),
                is_verified: true,
                ..Progress::default()
            },
            membership_version: MembershipVersion(1),
            history: TermHistory::default().start_term(Term(1), Lsn(0)),
            promise: Default::default(),
            writer_promise: Default::default(),
            catalog_version: None,
            opened_term: Default::default(),
            witnessed_lsn: Lsn(commit_lsn),
            stream_epoch: Default::default(),
            external_consumer: None,
            is_streaming: false,
            is_writer_active: false,
            has_writer: None,
            grant_remaining_millis: None,
            exclusion: None,
            takeover: None,
            alarm: None,
            is_empty_after_loss: false,
            partial_start_lsn: Lsn(0),
            partial_end_lsn: Lsn(0),
            stored_lsn: Lsn(0),
            archived_lsn: Lsn(0),
        };
        let generations = Arc::new([1, 2, 3].map(|node| (NodeId(node), Generation(1))).into());
        StateSample {
            node: NodeId(node),
            state,
            generations,
        }
    }

    fn find_bound(samples: &[StateSample]) -> Option<CommitBound> {
        CommitBound::from_samples(&Membership::new([1, 2, 3].map(NodeId)), samples)
    }

    #[test]
    fn unannounced_commit_is_not_the_end_of_the_log() {
        let samples = [build_sample(1, 100, 40), build_sample(2, 40, 40)];
        let bound = find_bound(&samples).unwrap();
        assert!(
            samples
                .iter()
                .all(|sample| !bound.is_covered_by(&sample.state))
        );
        assert!(bound.is_covered_by(&build_sample(3, 100, 100).state));
    }

    #[test]
    fn later_term_covers_the_bound_once_its_adopted_log_is_committed() {
        let bound = find_bound(&[build_sample(1, 100, 40), build_sample(2, 60, 40)]).unwrap();
        for (commit_lsn, expected) in [(40, false), (60, true)] {
            let mut state = build_sample(2, 60, commit_lsn).state;
            assert!(!bound.is_covered_by(&state));
            state.history = state.history.start_term(Term(2), Lsn(60));
            assert_eq!(bound.is_covered_by(&state), expected);
        }
    }

    #[test]
    fn log_below_a_witnessed_lsn_never_covers_the_bound() {
        let mut samples = [build_sample(1, 40, 40), build_sample(2, 40, 40)];
        samples[1].state.witnessed_lsn = Lsn(90);
        assert!(
            !find_bound(&samples)
                .unwrap()
                .is_covered_by(&samples[0].state)
        );
    }

    #[test]
    fn untrusted_replica_does_not_complete_a_quorum() {
        let defects: [fn(&mut StateSample); 6] = [
            |sample| {
                _ = Arc::make_mut(&mut sample.generations)
                    .insert(NodeId(2), Generation(1).to_excluded())
            },
            |sample| sample.node = NodeId(1),
            |sample| sample.state.progress.is_verified = false,
            |sample| sample.state.alarm = Some(Alarm::LogLost),
            |sample| sample.state.membership_version = MembershipVersion(2),
            |sample| _ = Arc::make_mut(&mut sample.generations).insert(NodeId(1), Generation(2)),
        ];
        for apply_defect in defects {
            let mut samples = [build_sample(1, 40, 40), build_sample(2, 40, 40)];
            assert!(find_bound(&samples).is_some());
            apply_defect(&mut samples[1]);
            assert_eq!(find_bound(&samples), None);
        }
    }
}
