//! Decides how many moves may be in progress.
//!
//! A move takes at least two rounds, however few bytes it copies, so a fixed small number would limit
//! the rate of idle replicas. A fixed large one would give a slow joining node a long queue, in which
//! each timeline has a joint quorum. The window therefore follows the rate at which moves finish.

use std::collections::VecDeque;

pub(super) const MIN_MOVE_COUNT: usize = 256;
/// The window grows while moves take fewer rounds than this, and shrinks while they take more.
const ROUND_COUNT: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct MoveWindow {
    /// The total of finished moves in each recent round, oldest first.
    finished_counts: VecDeque<usize>,
}

impl MoveWindow {
    /// Returns the limit for a round that starts with `finished_count` finished moves.
    pub(super) fn advance_round(&mut self, finished_count: usize) -> usize {
        if self.finished_counts.len() > ROUND_COUNT {
            self.finished_counts.pop_front();
        }
        self.finished_counts.push_back(finished_count);
        MIN_MOVE_COUNT + finished_count - self.finished_counts[0]
    }
}
