//! Polls the members until one has stored the log below a fork.
//!
//! Each member that is asked stores its own object. All requesters therefore begin with the same one,
//! and add the next only after a failure or a delay.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_core::{Instant, Lsn, Membership, NodeId};

use super::calls::Reply;
use super::{Answer, Context, Query, ReadError, ReplicaFailure};

/// About the 90th percentile of a small PUT.
const HEDGE_DELAY: Duration = Duration::from_millis(80);
const MIN_POLL_DELAY: Duration = Duration::from_millis(4);

#[derive(Debug)]
pub(super) struct Archival {
    lsn: Lsn,
    /// When each member that takes part is asked next, or `None` while its answer is outstanding.
    poll_times: BTreeMap<NodeId, Option<Instant>>,
    hedge_time: Instant,
}

impl Archival {
    pub(super) fn new(lsn: Lsn) -> Self {
        Self {
            lsn,
            poll_times: BTreeMap::new(),
            hedge_time: Instant::ZERO,
        }
    }

    /// Returns whether the log is stored.
    pub(super) fn run_step(
        &mut self,
        context: &mut Context<'_>,
        membership: &Membership,
        reply: Option<Reply>,
    ) -> Result<bool, ReadError> {
        let now = context.now;
        if let Some(Reply { node, result, .. }) = reply {
            let failure = match result {
                Ok(Answer::State(sample)) if sample.state.stored_lsn >= self.lsn => {
                    return Ok(true);
                }
                Ok(Answer::State(sample)) => {
                    *context.needs_catalog |= sample.state.membership_version > membership.version;
                    let commit_lsn = sample.state.progress.commit_lsn;
                    ReplicaFailure::Uncommitted { commit_lsn }
                }
                Ok(Answer::Read(_) | Answer::Fetched(_)) => {
                    unreachable!("replies are matched by request tag")
                }
                Err(failure) => {
                    self.hedge_time = now;
                    failure
                }
            };
            context.record_failure(node, failure)?;
            let delay = MIN_POLL_DELAY.max((now - context.state.progress_time) / 16);
            self.poll_times.insert(node, Some(now + delay));
        }
        for node in membership.iter_nodes() {
            if !self.poll_times.contains_key(&node) {
                if now < self.hedge_time {
                    context.set_deadline(self.hedge_time);
                    continue;
                }
                self.hedge_time = now + HEDGE_DELAY;
            }
            let poll_time = self.poll_times.entry(node).or_insert(Some(now));
            if poll_time.take_if(|time| *time <= now).is_some() {
                context.send_query(node, Query::Archive(self.lsn));
            } else if let Some(time) = *poll_time {
                context.set_deadline(time);
            }
        }
        Ok(false)
    }
}
