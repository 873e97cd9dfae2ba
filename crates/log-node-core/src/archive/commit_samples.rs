//! Hands each change of a replica's [`CommitBounds`] to the driver, which dates it.

use walbroker_catalog::TimelineSpec;
use walbroker_core::progress::{CommitBounds, CommitSample};
use walbroker_core::{Lsn, TimelineId};

use crate::LogNode;
use crate::context::Context;
use crate::replica::Replica;

/// What the driver has yet to take.
#[derive(Debug, Default)]
pub(crate) struct CommitSamples {
    /// `None` until the driver first asks.
    samples: Option<Vec<CommitSample>>,
    has_repair: bool,
}

impl CommitSamples {
    fn add_sample(
        &mut self,
        timeline: TimelineId,
        previous_bounds: CommitBounds,
        bounds: CommitBounds,
    ) {
        if let Some(samples) = &mut self.samples {
            samples.push(CommitSample {
                timeline,
                previous_bounds,
                bounds,
            });
        }
    }

    /// Dates a new timeline, which proves that the log below a branch's fork was committed.
    pub(crate) fn sample_creation(&mut self, spec: &TimelineSpec) {
        if spec.start_lsn > Lsn(0) && spec.membership.replacement.is_none() {
            let [previous_bounds, bounds] = [Lsn(0), spec.start_lsn].map(to_idle_bounds);
            self.add_sample(spec.id, previous_bounds, bounds);
        }
    }
}

fn to_idle_bounds(lsn: Lsn) -> CommitBounds {
    CommitBounds {
        commit_lsn: lsn,
        end_lsn: lsn,
    }
}

impl Replica {
    /// Records that bytes can now be acknowledged without this node, which may become a member again.
    pub(crate) fn sample_removal(&self, context: &mut Context) {
        let bounds = CommitBounds {
            end_lsn: CommitBounds::UNKNOWN_END,
            ..self.sampled_bounds
        };
        (context.commit_samples).add_sample(self.spec.id, self.sampled_bounds, bounds);
    }

    /// Records that new bytes can get the LSNs of earlier samples.
    pub(crate) fn sample_repair(&mut self, context: &mut Context) {
        context.commit_samples.has_repair = true;
        self.sampled_bounds.commit_lsn = self.acceptor.commit_lsn;
        self.sample_commit(context);
    }

    pub(crate) fn sample_commit(&mut self, context: &mut Context) {
        if !self.is_verified() {
            return;
        }
        let bounds = CommitBounds {
            commit_lsn: self.acceptor.commit_lsn,
            end_lsn: self.acceptor.end_lsn,
        };
        let previous_bounds = std::mem::replace(&mut self.sampled_bounds, bounds);
        // A tail that ends without a commit needs a sample, but a verification that finds nothing does not.
        let is_unchanged = bounds == previous_bounds
            || (previous_bounds.end_lsn == CommitBounds::UNKNOWN_END
                && bounds.end_lsn == previous_bounds.commit_lsn);
        if !is_unchanged {
            (context.commit_samples).add_sample(self.spec.id, previous_bounds, bounds);
        }
    }
}

impl LogNode {
    /// Returns the bounds of the last sample of `timeline`, or `None` without a verified replica.
    pub fn find_commit_bounds(&self, timeline: TimelineId) -> Option<CommitBounds> {
        let progress = self
            .find_progress(timeline)
            .filter(|progress| progress.is_verified)?;
        let hibernating_bounds = to_idle_bounds(progress.commit_lsn);
        let replica = self.replicas.get_replica(timeline);
        Some(replica.map_or(hibernating_bounds, |replica| replica.sampled_bounds))
    }

    /// Returns the samples since the last call. The first call starts their collection.
    pub fn take_commit_samples(&mut self) -> Vec<CommitSample> {
        let samples = self.context.commit_samples.samples.get_or_insert_default();
        std::mem::replace(samples, Vec::with_capacity(samples.len() * 3 / 2))
    }

    /// Returns whether a repair since the last call has invalidated the samples so far.
    pub fn take_repair_flag(&mut self) -> bool {
        std::mem::take(&mut self.context.commit_samples.has_repair)
    }
}
