//! Polls the members until one's commit LSN covers a [`CommitBound`].

use std::collections::BTreeMap;

use super::calls::Reply;
use super::{Answer, Context, Query, ReadError, ReplicaFailure};
use crate::commit_bound::{CommitBound, StateSample};
use crate::protocol::{Alarm, Refusal, ReplicaState};
use crate::{Instant, Lsn, Membership, NodeId};

#[derive(Debug, Default)]
pub(super) struct CommitSearch {
    /// When each replica is asked next, or `None` while its answer is outstanding. A silent one
    /// therefore delays no other.
    poll_times: BTreeMap<NodeId, Option<Instant>>,
    /// The last answer of each replica.
    samples: Vec<StateSample>,
    /// The first bound is kept, or a busy writer would always stay ahead of it.
    bound: Option<CommitBound>,
}

impl CommitSearch {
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
                Ok(Answer::Read(_)) => unreachable!("replies are matched by request tag"),
                Err(failure) => context.record_failure(node, failure)?,
            }
        }
        if let Some(commit_lsn) = self.find_commit_lsn(membership) {
            return Ok(Some(commit_lsn));
        }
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
        if self.bound.is_none() {
            self.bound = CommitBound::from_samples(membership, &self.samples);
        }
        let bound = self.bound?;
        self.samples
            .iter()
            .filter(|sample| bound.is_covered_by(&sample.state))
            .map(|sample| sample.state.progress.commit_lsn)
            .max()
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
