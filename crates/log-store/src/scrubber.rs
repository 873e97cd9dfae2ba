//! Verifies stored blocks in the background. A quiet timeline's bytes may not be read for days,
//! and damage to them must be found while the other replicas are intact.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;

use crate::block::FileId;
use crate::directory::{ReadRequest, ReadWindow};
use crate::shared::Shared;
use crate::timeline::Location;
use crate::{OpenMode, StoreError};

/// The time for one pass over all files, unless an interval limit applies.
const PASS_DURATION: Duration = Duration::from_hours(24);
const MIN_FILE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_FILE_INTERVAL: Duration = Duration::from_secs(60);
/// Short reads, so that a commit does not wait behind them.
const READAHEAD_BLOCK_COUNT: usize = 64;

pub(crate) struct Scrubber {
    /// The rest of the pass, in random order so that frequent restarts skip no file.
    remaining_files: Vec<FileId>,
    due_time: Instant,
    /// How many more files are verified at the shortest interval.
    urgent_file_count: usize,
}

impl Scrubber {
    /// After a reboot the disk may be a restored copy, so one pass of `urgent_file_count` files
    /// runs as fast as commits tolerate.
    pub(crate) fn new(urgent_file_count: usize) -> Self {
        let interval = match urgent_file_count {
            0 => MAX_FILE_INTERVAL,
            _ => MIN_FILE_INTERVAL,
        };
        Self {
            urgent_file_count,
            remaining_files: Vec::new(),
            due_time: Instant::now() + interval.mul_f64(rand::random()),
        }
    }

    /// Verifies the live blocks of one file if that is due.
    pub(crate) fn verify_due_file(
        &mut self,
        shared: &Shared,
        now: Instant,
    ) -> Result<(), StoreError> {
        if now < self.due_time {
            return Ok(());
        }
        let index = shared.clone_files();
        self.urgent_file_count = self.urgent_file_count.saturating_sub(1);
        let interval = match self.urgent_file_count {
            0 => PASS_DURATION / index.files.len().max(1) as u32,
            _ => MIN_FILE_INTERVAL,
        };
        self.due_time = now + interval.clamp(MIN_FILE_INTERVAL, MAX_FILE_INTERVAL);
        self.remaining_files
            .retain(|id| index.files.contains_key(id));
        if self.remaining_files.is_empty() {
            self.remaining_files.extend(index.files.keys());
            self.remaining_files.shuffle(&mut rand::rng());
        }
        let Some(id) = self.remaining_files.pop() else {
            return Ok(());
        };
        let _pins = shared.state.lock().pin_files([id]);
        let mut requests = Vec::new();
        shared.visit_timelines(|_, timeline| {
            let extents =
                (timeline.extents.iter()).filter(|extent| extent.location == Location::File(id));
            requests.extend(extents.map(|extent| ReadRequest {
                key: index.get_file_key(id),
                range: extent.get_offsets(),
                mode: OpenMode::ReadDirect,
                readahead_block_count: READAHEAD_BLOCK_COUNT,
            }));
            ControlFlow::Continue(())
        });
        requests.sort_unstable_by_key(|request| request.range.start);
        let (mut window, mut payload) = (ReadWindow::default(), Vec::new());
        requests.iter().try_for_each(|request| {
            payload.clear();
            window.read_payload(&shared.directory, request, &mut payload)
        })
    }
}
