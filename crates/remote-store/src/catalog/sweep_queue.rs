//! Keeps a node's [`SweepSchedule`] across restarts.
//!
//! The queue is stored before the catalog version with the deletion or expiry is cached, so a restart
//! either finds the entry or reads that change again. What it loses is left to the other members.

use std::path::{Path, PathBuf};

use walbroker_core::{Instant, TimelineId};
use walbroker_retention_core::{Garbage, Sweep, SweepSchedule};

use super::cache::replace_file;
use crate::envelope::Envelope;

const ENVELOPE: Envelope = Envelope {
    magic: *b"WBSQ",
    version: 1,
};

type GarbageKind = fn(TimelineId) -> Garbage;

/// Each kind has its own file, because release 0.5.0 deletes all of each timeline in `sweeps`.
const FILES: [(&str, GarbageKind); 2] = [
    ("sweeps", Garbage::DeletedTimeline),
    ("expiry-sweeps", Garbage::ExpiredLog),
];

/// An empty file.
const FULL_SWEEP_FILE_NAME: &str = "full-sweep";

/// Makes the node with `cache_directory` list the whole store for garbage after its next start.
pub fn request_full_sweep(cache_directory: &Path) -> std::io::Result<()> {
    std::fs::write(cache_directory.join(FULL_SWEEP_FILE_NAME), [])
}

/// How a sweep has ended.
pub(crate) enum SweepOutcome {
    Failed,
    Finished { has_pending_upload: bool },
}

/// Its methods block on the disk.
pub(crate) struct SweepQueue {
    directory: PathBuf,
    schedule: SweepSchedule,
    start_time: tokio::time::Instant,
    /// The number of entries at the last write of the files.
    stored_count: usize,
}

impl SweepQueue {
    pub(super) fn open(directory: &Path) -> Self {
        let mut schedule = SweepSchedule::default();
        for (name, to_garbage) in FILES {
            let Ok(content) = std::fs::read(directory.join(name)) else {
                continue;
            };
            match ENVELOPE.decode_value::<Vec<_>>(name, &content) {
                Ok(timelines) => timelines.into_iter().for_each(|timeline| {
                    schedule.restore_garbage(Instant::ZERO, to_garbage(timeline));
                }),
                Err(error) => tracing::warn!(%error, "ignoring the sweep queue"),
            }
        }
        let stored_count = schedule.iter_unswept().len();
        Self {
            directory: directory.to_owned(),
            schedule,
            start_time: tokio::time::Instant::now(),
            stored_count,
        }
    }

    pub(super) fn add_garbage(&mut self, garbage: Vec<(Garbage, usize)>) {
        let now = self.get_time();
        for (garbage, member_index) in garbage {
            self.schedule.add_garbage(now, garbage, member_index);
        }
        self.store_queue();
    }

    /// Records `outcomes`, and starts up to `max_count` due sweeps.
    pub(crate) fn exchange_sweeps(
        &mut self,
        outcomes: Vec<(Sweep, SweepOutcome)>,
        max_count: usize,
    ) -> Vec<Sweep> {
        let now = self.get_time();
        for (sweep, outcome) in outcomes {
            match outcome {
                SweepOutcome::Failed => self.schedule.fail_sweep(now, sweep),
                SweepOutcome::Finished { has_pending_upload } => {
                    self.schedule.finish_sweep(now, sweep, has_pending_upload);
                }
            }
        }
        // A stale file only repeats sweeps, while a write for each call takes quadratic time.
        if self.schedule.iter_unswept().len() < self.stored_count.div_ceil(2) {
            self.store_queue();
        }
        let sweeps = std::iter::from_fn(|| self.schedule.start_sweep(now));
        sweeps.take(max_count).collect()
    }

    /// Returns the file of [`request_full_sweep`], if it exists.
    pub(crate) fn find_full_sweep_request(&mut self) -> Option<PathBuf> {
        Some(self.directory.join(FULL_SWEEP_FILE_NAME)).filter(|path| path.exists())
    }

    fn get_time(&self) -> Instant {
        Instant::ZERO + self.start_time.elapsed()
    }

    fn store_queue(&mut self) {
        self.stored_count = self.schedule.iter_unswept().len();
        for (name, to_garbage) in FILES {
            let has_kind = |garbage: &Garbage| *garbage == to_garbage(garbage.get_timeline());
            let garbage = self.schedule.iter_unswept().filter(has_kind);
            let timelines = Vec::from_iter(garbage.map(Garbage::get_timeline));
            let path = self.directory.join(name);
            if let Err(error) = replace_file(&path, &ENVELOPE.encode_value(&timelines)) {
                tracing::warn!(%error, path = %path.display(), "cannot write the sweep queue");
            }
        }
    }
}
