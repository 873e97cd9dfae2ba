//! Finds where a timeline's log ended at a time.

use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use tokio::time::timeout;
use tonic::{Code, Status};
use walbroker_catalog::{Branch, TimelineSpec};
use walbroker_core::{Lsn, TimelineId};
use walbroker_proto::v1::{FindLsnRequest, FindReplicaLsnResponse};

use super::describe_failure;
use crate::{Client, ClientError};

/// Covers a node's search through a day of commit times.
const NODE_TIMEOUT: Duration = Duration::from_secs(8);
/// How long two exact answers that differ wait for the third, which outvotes a clock that was behind.
const THIRD_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of [`Client::find_lsn`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct TimeLsn {
    /// Every byte below it was committed by the time.
    pub lsn: Lsn,
    /// Whether it also covers every byte that was acknowledged a second earlier.
    pub is_exact: bool,
}

pub(crate) fn to_unix_millis(time: SystemTime) -> u64 {
    let duration = time.duration_since(SystemTime::UNIX_EPOCH);
    duration
        .unwrap_or_default()
        .as_millis()
        .try_into()
        .unwrap_or(u64::MAX)
}

impl Client {
    /// Returns the end of the committed log of `timeline` at `time`, by the log nodes' clocks. It needs
    /// an administrator's certificate: a tenant uses [`crate::GatewayClient::find_lsn`].
    pub async fn find_lsn(
        &self,
        timeline: TimelineId,
        time: SystemTime,
    ) -> Result<TimeLsn, ClientError> {
        let _pin = self.pin_timeline(timeline);
        let spec = self.find_timeline(timeline).await?;
        let catalog = self.get_catalog_client().get_catalog();
        // The first readable LSN may have been committed after `time` only if log has expired.
        let first_lsn = match catalog.has_expired_log(&spec) {
            true => Lsn(0),
            false => catalog.get_archive_start_lsn(&spec),
        };
        catalog.require_timeline(timeline)?;
        let (mut answer, mut origin) = self.find_own_lsn(timeline, time).await?;
        // Until its first own byte, a branch has the log of its source, up to the fork.
        while let Some(branch) = origin {
            let source_answer;
            (source_answer, origin) = match self.find_own_lsn(branch.source, time).await {
                Err(ClientError::Catalog(_)) => {
                    let (lsn, is_exact) = (first_lsn.min(answer.lsn), false);
                    return Ok(TimeLsn { lsn, is_exact });
                }
                result => result?,
            };
            if source_answer.lsn < answer.lsn {
                answer = source_answer;
            }
        }
        Ok(answer)
    }

    /// Returns the answer of the members of `timeline`. With its origin, that answer is the fork, which
    /// may have been committed after `time`.
    async fn find_own_lsn(
        &self,
        timeline: TimelineId,
        time: SystemTime,
    ) -> Result<(TimeLsn, Option<Branch>), ClientError> {
        let _pin = self.pin_timeline(timeline);
        self.find_timeline(timeline).await?;
        let catalog = self.get_catalog_client().get_catalog();
        let spec = catalog.require_timeline(timeline)?;
        let responses = self.query_members(&spec, time).await?;
        let mut answer = combine_responses(&responses);
        // An idle timeline's whole log can be older than every sample.
        answer.is_exact =
            answer.is_exact || self.get_reader().get_commit_lsn(timeline).await? == answer.lsn;
        let origin = catalog.get_branch(timeline).filter(|branch| {
            // Neither suffices: the creator's clock may be wrong, and windows of 0.6.0 date no creation.
            let has_started = to_unix_millis(time) >= branch.unix_millis
                && responses.iter().any(|response| response.has_started);
            answer.lsn <= branch.fork_lsn && !has_started
        });
        Ok((answer, origin))
    }

    /// Returns at least one response.
    async fn query_members(
        &self,
        spec: &TimelineSpec,
        time: SystemTime,
    ) -> Result<Vec<FindReplicaLsnResponse>, ClientError> {
        let timeline = spec.id;
        let catalog = &self.get_catalog_client().get_catalog();
        let query_node = |node| async move {
            let request = FindLsnRequest {
                timeline: timeline.to_string(),
                unix_millis: to_unix_millis(time),
            };
            let call = async {
                self.connect_retention(catalog, node)?
                    .find_replica_lsn(request)
                    .await
            };
            let result = timeout(NODE_TIMEOUT.min(self.get_reader().get_timeout()), call).await;
            (
                node,
                result.unwrap_or_else(|_| Err(Status::unavailable("no answer in time"))),
            )
        };
        let mut calls = FuturesUnordered::from_iter(spec.membership.members.map(query_node));
        let (mut responses, mut failures) = (Vec::new(), Vec::new());
        loop {
            let next_call = match list_exact_lsns(&responses)[..] {
                [first, second] if first == second => break,
                [_, _] => timeout(THIRD_ANSWER_TIMEOUT, calls.next())
                    .await
                    .ok()
                    .flatten(),
                _ => calls.next().await,
            };
            match next_call {
                Some((_, Ok(response))) => responses.push(response.into_inner()),
                Some((node, Err(status))) => failures.push((node, status)),
                None => break,
            }
        }
        if responses.is_empty() {
            let has_code = |code| failures.iter().any(|(_, status)| status.code() == code);
            if has_code(Code::OutOfRange) {
                return Err(ClientError::FutureTime);
            } else if has_code(Code::PermissionDenied) {
                let identity = self.get_transport().get_own_identity();
                return Err(ClientError::PermissionDenied { timeline, identity });
            }
            let causes = failures
                .into_iter()
                .map(|(node, status)| describe_failure(node, status));
            return Err(ClientError::NoAnswer(Vec::from_iter(causes).join("; ")));
        }
        Ok(responses)
    }
}

/// Returns the LSNs of the exact `responses`, in ascending order.
fn list_exact_lsns(responses: &[FindReplicaLsnResponse]) -> Vec<u64> {
    let exact_responses = responses.iter().filter(|response| response.is_exact);
    let mut lsns = Vec::from_iter(exact_responses.map(|response| response.lsn));
    lsns.sort_unstable();
    lsns
}

/// Each commit has reached one of any two members, so the two lowest exact answers cover the log. A
/// higher one can only add the last second, or the error of its clock.
fn combine_responses(responses: &[FindReplicaLsnResponse]) -> TimeLsn {
    let exact_lsn = list_exact_lsns(responses).get(1).copied();
    let lsn = exact_lsn.or(responses.iter().map(|response| response.lsn).max());
    TimeLsn {
        lsn: Lsn(lsn.unwrap_or_default()),
        is_exact: exact_lsn.is_some(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn third_answer_does_not_raise_two_exact_ones() {
        for (answers, lsn, is_exact) in [
            ([(900, true), (100, true), (100, true)], Lsn(100), true),
            ([(900, false), (50, true), (100, true)], Lsn(100), true),
            ([(100, false), (50, true), (0, false)], Lsn(100), false),
        ] {
            let responses = answers.map(|(lsn, is_exact)| FindReplicaLsnResponse {
                lsn,
                is_exact,
                has_started: true,
            });
            assert_eq!(combine_responses(&responses), TimeLsn { lsn, is_exact });
        }
    }
}
