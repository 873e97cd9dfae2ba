//! The deleted timelines whose segments a node still has to sweep.
//!
//! The queue is stored before the catalog version with the deletion is cached, so a restart
//! either finds the entry or reads the deletion again. What it loses is left to a full sweep.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::Instant;
use walbroker_core::TimelineId;

use super::cache::replace_file;
use crate::envelope::Envelope;

const ENVELOPE: Envelope = Envelope {
    magic: *b"WBSQ",
    version: 1,
};
const FILE_NAME: &str = "sweeps";
/// The second sweep follows the uploads that were in flight at the first.
const SWEEP_DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_secs(30)];
const MAX_SWEEP_COUNT: usize = 100_000;

/// A timeline, and when to sweep it.
pub(crate) type Sweep = (Instant, TimelineId);

/// Its methods block on the disk.
pub(crate) struct SweepQueue {
    path: PathBuf,
    sweeps: BTreeSet<Sweep>,
    /// The length of `sweeps` at the last write of the file.
    stored_count: usize,
}

impl SweepQueue {
    /// Schedules both sweeps again for each stored timeline.
    pub(super) fn open(directory: &Path) -> Self {
        let mut queue = Self {
            path: directory.join(FILE_NAME),
            sweeps: BTreeSet::new(),
            stored_count: usize::MAX,
        };
        if let Ok(content) = std::fs::read(&queue.path) {
            match ENVELOPE.decode_value(FILE_NAME, &content) {
                Ok(timelines) => queue.schedule_sweeps(timelines),
                Err(error) => tracing::warn!(%error, "ignoring the sweep queue"),
            }
        }
        queue
    }

    pub(super) fn add_timelines(&mut self, timelines: Vec<TimelineId>) {
        self.schedule_sweeps(timelines);
        self.store_queue();
    }

    pub(crate) fn list_due_sweeps(&self, max_count: usize) -> Vec<Sweep> {
        let now = Instant::now();
        self.sweeps
            .iter()
            .copied()
            .take_while(|(due, _)| *due <= now)
            .take(max_count)
            .collect()
    }

    /// Removes each sweep, and schedules it again if it has a delay.
    pub(crate) fn finish_sweeps(&mut self, sweeps: &[(Sweep, Option<Duration>)]) {
        let now = Instant::now();
        for &(sweep @ (_, timeline), delay) in sweeps {
            self.sweeps.remove(&sweep);
            self.sweeps
                .extend(delay.map(|delay| (now + delay, timeline)));
        }
        // A stale file only repeats sweeps, while a write for each call takes quadratic time.
        if self.sweeps.len() <= self.stored_count / 2 {
            self.store_queue();
        }
    }

    fn schedule_sweeps(&mut self, timelines: Vec<TimelineId>) {
        let now = Instant::now();
        let free_count = MAX_SWEEP_COUNT.saturating_sub(self.sweeps.len()) / SWEEP_DELAYS.len();
        for timeline in timelines.into_iter().take(free_count) {
            self.sweeps
                .extend(SWEEP_DELAYS.map(|delay| (now + delay, timeline)));
        }
    }

    fn store_queue(&mut self) {
        self.stored_count = self.sweeps.len();
        let timelines: BTreeSet<_> = self.sweeps.iter().map(|(_, timeline)| timeline).collect();
        if let Err(error) = replace_file(&self.path, &ENVELOPE.encode_value(&timelines)) {
            tracing::warn!(%error, path = %self.path.display(), "cannot write the sweep queue");
        }
    }
}
