//! Polls the members until one's commit LSN covers a [`CommitBound`], or a quorum has a seal.

use std::collections::BTreeMap;

use walbroker_core::protocol::{Alarm, Refusal, ReplicaState};
use walbroker_core::rules::find_proven_commit;
use walbroker_core::{Instant, Lsn, Membership, NodeId};

use super::calls::Reply;
use super::{Answer, Context, Query, ReadError, ReplicaFailure};
use crate::commit_bound::{CommitBound, StateSample};

#[derive(Debug, Default)]
pub(super) struct CommitSearch {
    needs_seal: bool,
    /// When each replica is asked next, or `None` while its answer is outstanding. A silent one
    /// therefore delays no other.
    poll_times: BTreeMap<NodeId, Option<Instant>>,
    /// The last answer of each replica.
    samples: Vec<StateSample>,
    /// Covering any one suffices. The first is kept, or a busy writer would always stay ahead of it.
    bounds: Vec<CommitBound>,
    /// The highest commit LSN among the samples since the first bound.
    commit_lsn: Option<Lsn>,
}

impl CommitSearch {
    pub(super) fn for_seal() -> Self {
        Self {
            needs_seal: true,
            ..Self::default()
        }
    }

    pub(super) fn run_step(
        &mut self,
        context: &mut Context<'_>,
        membership: &Membership,
        reply: Option<Reply>,
    ) -> Result<Option<Lsn>, ReadError> {
        if let Some(Reply { node, result, .. }) = reply {
            self.poll_times.insert(node, Some(context.get_retry_time()));
            match result {
                Ok(Answer::State(sample)) => {
                    *context.needs_catalog |= sample.state.membership_version > membership.version;
                    context.record_failure(node, describe_state(&sample.state))?;
                    self.samples.retain(|previous| previous.node != node);
                    self.samples.push(*sample);
                }
                Ok(Answer::Read(_) | Answer::Fetched(_)) => {
                    unreachable!("replies are matched by request tag")
                }
                Err(failure) => context.record_failure(node, failure)?,
            }
        }
        let end_lsn = if self.needs_seal {
            self.find_sealed_lsn(membership)
        } else {
            self.find_commit_lsn(membership)
        };
        if end_lsn.is_some() {
            return Ok(end_lsn);
        }
        self.record_progress(context);
        for node in membership.iter_nodes() {
            let poll_time = self.poll_times.entry(node).or_insert(Some(context.now));
            if poll_time.take_if(|time| *time <= context.now).is_some() {
                context.send_query(node, Query::GetState);
            } else if let Some(time) = *poll_time {
                context.set_deadline(time);
            }
        }
        Ok(None)
    }

    fn find_commit_lsn(&mut self, membership: &Membership) -> Option<Lsn> {
        let bound = CommitBound::from_samples(membership, &self.samples)
            .filter(|bound| self.bounds.iter().all(|known| bound.is_below(known)));
        self.bounds.extend(bound);
        (self.samples.iter().map(|sample| &sample.state))
            .filter(|state| self.bounds.iter().any(|bound| bound.is_covered_by(state)))
            .map(|state| state.progress.commit_lsn)
            .max()
    }

    /// The first sealed term that commits fixes the end. Until then, a later one can adopt another log,
    /// even if a quorum has copied this one.
    fn find_sealed_lsn(&self, membership: &Membership) -> Option<Lsn> {
        let is_current = |sample: &&StateSample| sample.is_current(membership, &self.samples);
        let samples = self.samples.iter().filter(is_current);
        let states = Vec::from_iter(samples.map(|sample| (sample.node, &sample.state)));
        let terms = states.iter().map(|(_, state)| state.history.get_term());
        terms
            .filter(|term| term.is_sealed())
            .find_map(|term| find_proven_commit(membership, term, &states))
    }

    /// Restarts the timeout while commits approach a bound, which at a rate limit can take longer.
    fn record_progress(&mut self, context: &mut Context<'_>) {
        let commit_lsn = (self.samples.iter())
            .map(|sample| sample.state.progress.commit_lsn)
            .max();
        if !self.bounds.is_empty() && commit_lsn > self.commit_lsn {
            if self.commit_lsn.is_some() {
                context.state.progress_time = context.now;
            }
            self.commit_lsn = commit_lsn;
        }
    }
}

/// Returns why `state` has not ended the search.
fn describe_state(state: &ReplicaState) -> ReplicaFailure {
    match state.alarm {
        Some(alarm @ Alarm::LogLost) => ReplicaFailure::Alarm(alarm),
        _ if !state.progress.is_verified => ReplicaFailure::Refused(Refusal::Unverified),
        _ => ReplicaFailure::Uncommitted {
            commit_lsn: state.progress.commit_lsn,
        },
    }
}
