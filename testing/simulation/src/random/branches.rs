//! Runs in which timelines are branched at any LSN, and ancestors are deleted.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use walbroker_catalog::Change;
use walbroker_core::Lsn;

use super::RandomRun;
use crate::timeline::round_to_segment;
use crate::{BranchPlan, LOG_NODES};

/// Adds branches to the kind of run that the other bits of a seed select.
pub const BRANCH_SEED_BIT: u64 = 1 << 46;

const STEPS_PER_CHANGE: u32 = 10;
const MAX_LIVE_TIMELINE_COUNT: usize = 5;
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(2);
/// Also covers the operator's timeout and its tick.
const MAX_CREATION_DURATION: Duration = Duration::from_secs(6);

impl RandomRun {
    pub(super) fn change_branches(&mut self) {
        if !self.has_branches || !self.rng.random_ratio(1, STEPS_PER_CHANGE) {
            return;
        }
        let timelines = self.list_timelines();
        if timelines.len() > MAX_LIVE_TIMELINE_COUNT {
            // Mostly an old one, which is likely to be an ancestor.
            let timeline = self.draw_timeline().min(self.draw_timeline());
            self.simulation
                .commit_change(Change::DeleteTimeline(timeline));
            return;
        }
        // Mostly a new one, so that chains form.
        let parent = self.draw_timeline().max(self.draw_timeline());
        let first_lsn = self.simulation.get_archive_start_lsn(parent);
        let end_lsn = self.simulation.get_committed_lsn(parent);
        let random_lsn = Lsn(self.rng.random_range(first_lsn.0..=end_lsn.0));
        // No replica may report the last of these as stored before it is committed.
        let lsns = [
            end_lsn,
            end_lsn,
            random_lsn,
            round_to_segment(random_lsn),
            end_lsn + 100,
        ];
        let plan = BranchPlan {
            parent,
            fork_lsn: self.draw_item(&lsns),
            members: (LOG_NODES.sample_array(&mut self.rng))
                .expect("the fleet has three log nodes"),
            commit_delay: self.draw_item(&[Duration::ZERO, MAX_COMMIT_DELAY]),
        };
        self.simulation.request_branch(plan);
    }

    /// Lets the last requests end, so that the fleet converges on a fixed set of timelines.
    pub(super) fn finish_branches(&mut self) {
        if self.has_branches {
            self.simulation.run_for(MAX_CREATION_DURATION);
        }
    }
}
