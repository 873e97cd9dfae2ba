//! Finds the end of the committed log.

use futures::{Stream, StreamExt, stream};
use tokio::time::Instant;
use walbroker_core::catalog::TimelineSpec;
use walbroker_core::commit_bound::{CommitBound, StateSample};
use walbroker_core::protocol::{Alarm, Refusal, ReplicaState};
use walbroker_core::{Lsn, NodeId, TimelineId};

use super::{LogReader, get_poll_delay};
use crate::{ClientError, LinkError, ReplicaError, ReplicaErrors};

impl LogReader {
    /// Returns a committed LSN at or above every append that was acknowledged before the call.
    ///
    /// It needs a quorum of verified replicas, so an outage is an error and never a shorter log.
    /// After a writer's crash it waits for tail recovery. It does not fence the writer.
    pub async fn get_commit_lsn(&self, timeline: TimelineId) -> Result<Lsn, ClientError> {
        let (timeout, mut causes) = (self.0.timeout, ReplicaErrors::default());
        let mut spec = self.find_timeline(timeline).await?;
        let search = async {
            loop {
                if let Some(commit_lsn) = self.poll_members(&spec, &mut causes).await? {
                    return Ok(commit_lsn);
                }
                spec = self.find_timeline(timeline).await?;
            }
        };
        let result = tokio::time::timeout(timeout, search).await;
        result.unwrap_or(Err(ClientError::NoQuorum {
            timeline,
            timeout,
            causes,
        }))
    }

    /// Returns `None` if the membership changes first.
    async fn poll_members(
        &self,
        spec: &TimelineSpec,
        causes: &mut ReplicaErrors,
    ) -> Result<Option<Lsn>, ClientError> {
        let nodes = spec.membership.iter_nodes();
        let silent = ReplicaError::Link(LinkError::Timeout(self.0.timeout));
        causes.0 = nodes.clone().map(|node| (node, silent.clone())).collect();
        let mut answers =
            stream::select_all(nodes.map(|node| Box::pin(self.poll_replica(node, spec.id))));
        let (mut samples, mut bound) = (Vec::<StateSample>::new(), None);
        while let Some((node, answer)) = answers.next().await
            && self.find_timeline(spec.id).await?.membership == spec.membership
        {
            let sample = match answer {
                Ok(sample) => sample,
                Err(error) => {
                    self.check_retryable(spec.id, &error)?;
                    causes.0.insert(node, error);
                    continue;
                }
            };
            if sample.state.membership_version > spec.membership.version {
                self.0.catalog.request_refresh();
            }
            causes.0.insert(node, describe_state(&sample.state));
            samples.retain(|previous| previous.node != node);
            samples.push(sample);
            // The first bound is kept, or a busy writer would always stay ahead of it.
            bound = bound.or_else(|| CommitBound::from_samples(&spec.membership, &samples));
            let covering = samples
                .iter()
                .filter(|sample| bound.is_some_and(|bound| bound.is_covered_by(&sample.state)));
            if let Some(commit_lsn) = covering
                .map(|sample| sample.state.progress.commit_lsn)
                .max()
            {
                return Ok(Some(commit_lsn));
            }
        }
        Ok(None)
    }

    /// Polls each replica separately, so that a silent one delays nothing.
    fn poll_replica(
        &self,
        node: NodeId,
        timeline: TimelineId,
    ) -> impl Stream<Item = (NodeId, Result<StateSample, ReplicaError>)> {
        let start_time = Instant::now();
        stream::iter(0u64..).then(move |poll_count| async move {
            if poll_count > 0 {
                tokio::time::sleep(get_poll_delay(start_time.elapsed())).await;
            }
            (node, self.sample_state(node, timeline).await)
        })
    }
}

fn describe_state(state: &ReplicaState) -> ReplicaError {
    match state.alarm {
        Some(alarm @ Alarm::LogLost) => alarm.into(),
        _ if !state.progress.is_verified => Refusal::Unverified.into(),
        _ => ReplicaError::Uncommitted {
            commit_lsn: state.progress.commit_lsn,
        },
    }
}
