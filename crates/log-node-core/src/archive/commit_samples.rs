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

    /// Like [`Self::add_sample`], but extends the timeline's sample at `index` if both only advance.
    /// The driver gives them one date, and each sample costs it a cache miss. It updates `index`.
    fn merge_sample(
        &mut self,
        index: &mut u32,
        timeline: TimelineId,
        previous_bounds: CommitBounds,
        bounds: CommitBounds,
    ) {
        let Some(samples) = &mut self.samples else {
            return;
        };
        if let Some(last) = samples.get_mut(*index as usize)
            && (last.timeline, last.bounds) == (timeline, previous_bounds)
            && is_advance(last.previous_bounds, previous_bounds)
            && is_advance(previous_bounds, bounds)
        {
            return last.bounds = bounds;
        }
        *index = samples.len() as u32;
        self.add_sample(timeline, previous_bounds, bounds);
    }

    /// Dates a new timeline, which proves that the log below a branch's fork was committed.
    pub(crate) fn sample_creation(&mut self, spec: &TimelineSpec) {
        if spec.start_lsn > Lsn(0) && spec.membership.replacement.is_none() {
            let [previous_bounds, bounds] = [Lsn(0), spec.start_lsn].map(to_idle_bounds);
            self.add_sample(spec.id, previous_bounds, bounds);
        }
    }
}

/// Excludes truncations, repairs, and the bounds of an unverified or removed replica.
fn is_advance(earlier: CommitBounds, later: CommitBounds) -> bool {
    earlier.commit_lsn <= later.commit_lsn
        && (earlier.end_lsn..CommitBounds::UNKNOWN_END).contains(&later.end_lsn)
}

fn to_idle_bounds(lsn: Lsn) -> CommitBounds {
    CommitBounds {
        commit_lsn: lsn,
        end_lsn: lsn,
    }
}

impl Replica {
    /// Records that bytes can now be acknowledged without this node, which may become a member again.
    pub(crate) fn sample_removal(&mut self, context: &mut Context) {
        self.sample_index = u32::MAX;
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
            let index = &mut self.sample_index;
            (context.commit_samples).merge_sample(index, self.spec.id, previous_bounds, bounds);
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

#[cfg(test)]
mod tests {
    use super::*;

    const UNKNOWN_END: u64 = CommitBounds::UNKNOWN_END.0;

    /// Returns the `(commit_lsn, end_lsn)` of the samples that `steps` leave for each of two timelines.
    fn merge_steps(steps: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let to_bounds = |(commit_lsn, end_lsn)| CommitBounds {
            commit_lsn: Lsn(commit_lsn),
            end_lsn: Lsn(end_lsn),
        };
        let (mut samples, mut indexes) = (CommitSamples::default(), [0; 2]);
        samples.samples = Some(Vec::new());
        for pair in steps.windows(2) {
            for (id, index) in (1..).zip(&mut indexes) {
                samples.merge_sample(index, id.into(), to_bounds(pair[0]), to_bounds(pair[1]));
            }
        }
        let mut previous_bounds = to_bounds(steps[0]);
        let pairs = samples.samples.as_ref().unwrap().chunks(2);
        Vec::from_iter(pairs.map(|pair| {
            assert_eq!([pair[0].timeline, pair[1].timeline], [1.into(), 2.into()]);
            assert_eq!(pair[0].bounds, pair[1].bounds);
            assert_eq!(pair[0].previous_bounds, previous_bounds);
            previous_bounds = pair[0].bounds;
            (previous_bounds.commit_lsn.0, previous_bounds.end_lsn.0)
        }))
    }

    #[test]
    fn only_advances_of_one_timeline_share_a_sample() {
        assert_eq!(merge_steps(&[(0, 0), (0, 5), (5, 5), (5, 9)]), [(5, 9)]);
        for steps in [
            [(0, 0), (0, 9), (0, 4), (4, 4)],
            [(0, 0), (0, 4), (0, UNKNOWN_END), (4, 4)],
            [(0, 0), (4, 4), (2, 4), (4, 4)],
        ] {
            assert_eq!(merge_steps(&steps), steps[1..]);
        }
    }
}
