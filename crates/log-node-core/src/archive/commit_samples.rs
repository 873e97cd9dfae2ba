//! Hands each increase of a replica's `commit_lsn` to the driver, which dates it.

use walbroker_core::progress::CommitSample;
use walbroker_core::{Lsn, TimelineId};

use crate::LogNode;
use crate::context::Context;
use crate::replica::Replica;

impl Replica {
    /// Returns whether `commit_lsn` may lack commits from before the start.
    fn is_stale_commit(&self, commit_lsn: Lsn) -> bool {
        commit_lsn < self.loaded_end_lsn.min(self.acceptor.end_lsn)
    }

    pub(crate) fn sample_commit(&mut self, context: &mut Context) {
        let lsn = self.acceptor.commit_lsn;
        let previous_lsn = std::mem::replace(&mut self.sampled_commit_lsn, lsn);
        if let Some(samples) = context
            .commit_samples
            .as_mut()
            .filter(|_| lsn > previous_lsn && !self.is_stale_commit(lsn))
        {
            let is_known = self.is_verified() && !self.is_stale_commit(previous_lsn);
            samples.push(CommitSample {
                timeline: self.spec.id,
                previous_lsn: is_known.then_some(previous_lsn),
                lsn,
            });
        }
    }
}

impl LogNode {
    /// Returns whether the replica of `timeline` has yet to learn which of its loaded bytes are committed.
    pub fn has_stale_commit(&self, timeline: TimelineId) -> bool {
        let replica = self.replicas.get_replica(timeline);
        replica.is_some_and(|replica| replica.is_stale_commit(replica.acceptor.commit_lsn))
    }

    /// Returns the commits since the last call. The first call starts their collection.
    pub fn take_commit_samples(&mut self) -> Vec<CommitSample> {
        let samples = self.context.commit_samples.get_or_insert_default();
        std::mem::replace(samples, Vec::with_capacity(samples.len()))
    }
}
