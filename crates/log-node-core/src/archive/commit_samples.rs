//! Hands each increase of a replica's `commit_lsn` to the driver, which dates it.

use walbroker_core::progress::CommitSample;

use crate::LogNode;
use crate::context::Context;
use crate::replica::Replica;

impl Replica {
    pub(crate) fn sample_commit(&mut self, context: &mut Context) {
        let lsn = self.acceptor.commit_lsn;
        let previous_lsn = std::mem::replace(&mut self.sampled_commit_lsn, lsn);
        if let Some(samples) = context
            .commit_samples
            .as_mut()
            .filter(|_| lsn > previous_lsn)
        {
            samples.push(CommitSample {
                timeline: self.spec.id,
                previous_lsn: self.is_verified().then_some(previous_lsn),
                lsn,
            });
        }
    }
}

impl LogNode {
    /// Returns the commits since the last call. The first call starts their collection.
    pub fn take_commit_samples(&mut self) -> Vec<CommitSample> {
        let samples = self.context.commit_samples.get_or_insert_default();
        std::mem::replace(samples, Vec::with_capacity(samples.len()))
    }
}
