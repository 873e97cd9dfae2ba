//! Verifies stored blocks in the background. A quiet timeline's bytes may not be read for days,
//! and damage to them must be found while the other replicas are intact.

use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;

use crate::block::{FileId, PAYLOAD_SIZE};
use crate::directory::{ReadRequest, ReadWindow};
use crate::manifest_parts::Part;
use crate::shared::Shared;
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
        let (files, parts) = {
            let index = &shared.state.lock().index;
            // A repair removes parts on another thread.
            let parts = (index.manifest_repair.is_none()).then(|| index.manifest_parts.clone());
            (index.files.clone(), parts.unwrap_or_default())
        };
        let part_ids = parts.iter().map(|part| part.key.id);
        let files: FxHashSet<_> = files.into_keys().chain(part_ids).collect();
        self.urgent_file_count = self.urgent_file_count.saturating_sub(1);
        let interval = match self.urgent_file_count {
            0 => PASS_DURATION / files.len().max(1) as u32,
            _ => MIN_FILE_INTERVAL,
        };
        self.due_time = now + interval.clamp(MIN_FILE_INTERVAL, MAX_FILE_INTERVAL);
        self.remaining_files.retain(|id| files.contains(id));
        if self.remaining_files.is_empty() {
            self.remaining_files.extend(files);
            self.remaining_files.shuffle(&mut rand::rng());
        }
        let Some(id) = self.remaining_files.pop() else {
            return Ok(());
        };
        // Only this thread begins a repair, or otherwise makes a part obsolete.
        if let Some(part) = parts.iter().find(|part| part.key.id == id) {
            let mut start_time = Instant::now();
            let has_file = |copy: &Part| shared.directory.get_file_size(copy.key.id) > 0;
            let parts = [*part]
                .into_iter()
                .chain(Some(part.to_copy()).filter(has_file));
            let mut pieces = parts.flat_map(|part| part.read_pieces(&shared.directory));
            return pieces.try_for_each(|piece| {
                shared.pace_merge(start_time);
                start_time = Instant::now();
                piece.map(drop)
            });
        }
        let _pins = shared.state.lock().pin_files([id]);
        let extents = shared.list_file_extents(&FxHashSet::from_iter([id]));
        let mut requests = Vec::from_iter(extents.iter().map(|&(_, extent, key)| ReadRequest {
            key,
            range: extent.get_offsets(),
            mode: OpenMode::ReadDirect,
            readahead_block_count: READAHEAD_BLOCK_COUNT,
        }));
        requests.sort_unstable_by_key(|request| request.range.start);
        let (mut window, mut payload) = (ReadWindow::default(), Vec::new());
        let get_step =
            |request: &ReadRequest| request.range.start / (READAHEAD_BLOCK_COUNT * PAYLOAD_SIZE);
        for step in requests.chunk_by(|left, right| get_step(left) == get_step(right)) {
            let start_time = Instant::now();
            for request in step {
                payload.clear();
                window.read_payload(&shared.directory, request, &mut payload)?;
            }
            shared.pace_merge(start_time);
        }
        Ok(())
    }
}
