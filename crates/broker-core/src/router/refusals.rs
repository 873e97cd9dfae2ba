//! The nodes whose session or registration a quota has recently refused.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_core::{ClusterId, Instant, NodeId};

use super::{Router, SessionError};
use crate::Participant;

/// Exceeds the delay after which a client repeats a refused registration.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(13);
const MAX_REFUSAL_COUNT: usize = 1024;

#[derive(Clone, Debug, Default)]
pub(super) struct RecentRefusals(BTreeMap<(ClusterId, NodeId), (Instant, SessionError)>);

impl RecentRefusals {
    /// Ignores an observer, because no trimming depends on one.
    pub(super) fn record_refusal(
        &mut self,
        now: Instant,
        participant: &Participant,
        error: SessionError,
    ) {
        if let Some(reporter) = &participant.reporter {
            let key = (participant.cluster, reporter.node);
            if self.0.len() < MAX_REFUSAL_COUNT || self.0.contains_key(&key) {
                self.0.insert(key, (now, error));
            }
        }
    }

    pub(super) fn expire_refusals(&mut self, now: Instant) {
        self.0.retain(|_, (time, _)| now - *time < REFUSAL_LIFETIME);
    }
}

impl Router {
    /// Returns the last refusal of each node of `cluster` that a quota has recently refused.
    pub fn list_refusals(&self, cluster: ClusterId) -> Vec<(NodeId, SessionError)> {
        (self.refusals.0.iter())
            .filter(|((id, _), _)| *id == cluster)
            .map(|(&(_, node), &(_, error))| (node, error))
            .collect()
    }

    pub(super) fn record_refused_registration(
        &mut self,
        now: Instant,
        index: u16,
        error: SessionError,
    ) {
        self.counters.refusal_count += 1;
        let participant = &self.sessions[index.into()].participant;
        self.refusals.record_refusal(now, participant, error);
    }
}
