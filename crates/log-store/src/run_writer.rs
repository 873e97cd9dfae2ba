//! Copies extents into new run files.
//!
//! Runs are written and read through the page cache, because an upload or a merge reads most of
//! their bytes within minutes. See `journal/cached-runs.md`.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use walbroker_core::{Lsn, TimelineId};

use crate::append_buffer::AppendBuffer;
use crate::block::{
    BLOCK_SIZE, BlockSink, BlockWriter, FileId, FileKey, PAYLOAD_SIZE, get_block_range,
};
use crate::debt::{PACED_BACKLOG_PERCENT, compute_fraction};
use crate::directory::{OutputFile, ReadRequest, ReadWindow};
use crate::index::{Relocation, Selection};
use crate::policy::{LARGE_EXTENT_LENGTH, MAX_MERGE_RUN_COUNT};
use crate::shared::Shared;
use crate::timeline::{Copier, Extent, FAST_RUN_FLAG, FileState, FileTable, Location};
use crate::{DamagedRange, OpenMode, StoreError};

/// The size of one write beside small frames. A commit may wait behind it in the device's queue.
pub(crate) const WRITE_BLOCK_COUNT: usize = 64;
const MAX_WRITE_BLOCK_COUNT: usize = 1024;
const READAHEAD_BLOCK_COUNT: usize = 32;
/// A read continues across this many blocks without selected bytes.
const MAX_GAP_BLOCK_COUNT: usize = 2;
/// The input windows are dropped at this count, which bounds their memory to 8 MiB.
const MAX_WINDOW_COUNT: usize = MAX_MERGE_RUN_COUNT + 16;
const PREFETCH_TIMELINE_COUNT: usize = 16;
/// A checkpoint has its largest writes once the backlog exceeds its schedule by this much.
const MAX_LATENESS_PERCENT: u64 = 15;

/// Identifies the run that [`write_run`] creates or extends.
#[derive(Clone, Copy)]
pub(crate) struct RunTarget {
    pub(crate) copier: Copier,
    pub(crate) run: u64,
    pub(crate) tier: u8,
    /// Whether to use only the disk's slack.
    pub(crate) is_paced: bool,
}

/// What the outputs of one copy have written.
struct Progress {
    /// The checkpoint's backlog when the copy began.
    start_percent: u64,
    total_bytes: u64,
    written_bytes: Cell<u64>,
    work_start: Cell<Instant>,
}

impl Progress {
    fn new(shared: &Shared, selections: &[Selection]) -> Self {
        let extents = selections.iter().flat_map(|selection| &selection.extents);
        Self {
            start_percent: (shared.backlog_percent.load(Relaxed)).min(PACED_BACKLOG_PERCENT),
            total_bytes: extents.map(|extent| u64::from(extent.length)).sum(),
            written_bytes: Cell::new(0),
            work_start: Cell::new(Instant::now()),
        }
    }

    /// Returns the backlog at which a checkpoint's next write is due.
    fn compute_due_percent(&self) -> u64 {
        let written_bytes = self.written_bytes.get().min(self.total_bytes);
        let growth_percent = PACED_BACKLOG_PERCENT - self.start_percent;
        self.start_percent + growth_percent * written_bytes / self.total_bytes.max(1)
    }

    /// Returns from 0 to 1 how far `copier` is behind its schedule.
    fn compute_lateness(&self, shared: &Shared, copier: Copier) -> f32 {
        match copier {
            Copier::Checkpoint => {
                let due_percent = self.compute_due_percent();
                compute_fraction(
                    shared.backlog_percent.load(Relaxed),
                    due_percent..due_percent + MAX_LATENESS_PERCENT,
                )
            }
            Copier::Merge => shared.compute_merge_urgency(),
        }
    }

    /// Sleeps after a write of `size` bytes.
    fn yield_disk(&self, shared: &Shared, copier: Copier, size: usize) {
        self.written_bytes
            .update(|byte_count| byte_count + size as u64);
        match copier {
            Copier::Checkpoint => {
                shared.pace_checkpoint(self.work_start.get(), self.compute_due_percent())
            }
            Copier::Merge => shared.pace_merge(self.work_start.get()),
        }
        self.work_start.set(Instant::now());
    }
}

struct RunSink<'a> {
    shared: &'a Shared,
    target: RunTarget,
    salt: u64,
    /// Whether the files stay in the page cache until the merge that soon reads all of them.
    awaits_merge: bool,
    current_file: Option<OutputFile>,
    finished_files: Vec<(FileId, FileState)>,
    progress: &'a Progress,
}

impl RunSink<'_> {
    fn finish_file(&mut self) -> Result<(), StoreError> {
        if let Some(file) = self.current_file.take() {
            file.sync_data()?;
            let state = FileState {
                salt: self.salt,
                size: file.written_size as u64,
                run: Some(self.target.run),
                tier: self.target.tier,
                creation_time: Some(Instant::now()),
                ..FileState::default()
            };
            if !self.awaits_merge {
                self.shared.add_cached_file(file.key.id, state.size);
            }
            self.finished_files.push((file.key.id, state));
        }
        Ok(())
    }
}

/// Leaves no output file behind if the disk is full or an input is corrupt.
impl Drop for RunSink<'_> {
    fn drop(&mut self) {
        let finished = self.finished_files.iter().map(|(id, _)| *id);
        for id in finished.chain(self.current_file.take().map(|file| file.key.id)) {
            if let Err(error) = self.shared.directory.remove_file(id) {
                self.shared.record_failure(&error);
            }
        }
    }
}

impl BlockSink for RunSink<'_> {
    /// The log and a run each have one write in flight, so they share a busy disk in proportion to
    /// their write sizes, and a checkpoint must outrun the log. See `journal/log-store-cost.md`.
    fn get_write_block_count(&self) -> usize {
        // Frames also grow when they wait for these writes, so only a late copy may follow them.
        let factor = match self.target.is_paced {
            true => 2.0 * (self.progress).compute_lateness(self.shared, self.target.copier),
            false => 2.0,
        };
        ((factor * self.shared.log_files.get_average_frame_size() as f32) as usize / BLOCK_SIZE)
            .next_power_of_two()
            .clamp(WRITE_BLOCK_COUNT, MAX_WRITE_BLOCK_COUNT)
    }

    fn write_blocks(&mut self, blocks: &mut [u8]) -> Result<usize, StoreError> {
        let file = match &mut self.current_file {
            Some(file) => file,
            empty => {
                let id = FileId::Run(self.shared.allocate_number());
                let key = FileKey {
                    id,
                    salt: self.salt,
                };
                empty.insert(OutputFile::open(
                    &self.shared.directory,
                    key,
                    OpenMode::WriteThrough,
                    self.shared.limits.file_size,
                )?)
            }
        };
        let size = file.write_blocks(blocks)?;
        if file.get_free_size() == 0 {
            self.finish_file()?;
        }
        if self.target.is_paced {
            self.progress
                .yield_disk(self.shared, self.target.copier, size);
        }
        Ok(size)
    }
}

/// A sequence of run files, and the ranges that were written to it.
struct Output<'a> {
    writer: BlockWriter<RunSink<'a>>,
    ranges: Vec<(TimelineId, std::ops::Range<Lsn>)>,
}

impl<'a> Output<'a> {
    fn new(shared: &'a Shared, target: RunTarget, progress: &'a Progress) -> Self {
        let sink = RunSink {
            shared,
            target,
            salt: shared.state.lock().index.cursor.salt,
            awaits_merge: false,
            current_file: None,
            finished_files: Vec::new(),
            progress,
        };
        Self {
            writer: BlockWriter::new(sink),
            ranges: Vec::new(),
        }
    }

    fn sync_files(&mut self) -> Result<(), StoreError> {
        self.writer.flush_blocks()?;
        self.writer.sink.finish_file()
    }

    /// Passes the synced files to `relocation`. From then on, no failure removes them.
    fn finish_files(self, relocation: &mut Relocation) {
        let mut sink = self.writer.sink;
        let payload_size = sink.shared.limits.file_size / BLOCK_SIZE as u64 * PAYLOAD_SIZE as u64;
        let mut position = 0;
        (relocation.extents).reserve_exact(self.ranges.len() + sink.finished_files.len());
        for (timeline, mut range) in self.ranges {
            while !range.is_empty() {
                let (id, _) = sink.finished_files[(position / payload_size) as usize];
                let offset = position % payload_size;
                let length = (range.end - range.start).min(payload_size - offset);
                let extent = Extent {
                    lsn: range.start,
                    location: Location::from_file(id),
                    offset: offset as u32,
                    length: length as u32,
                };
                relocation.extents.push((timeline, extent));
                range.start = range.start + length;
                position += length;
            }
        }
        relocation.files.append(&mut sink.finished_files);
    }
}

/// Reads many files, each mostly in ascending order.
struct Input<'a> {
    shared: &'a Shared,
    files: FileTable,
    buffer: &'a AppendBuffer,
    windows: FxHashMap<FileId, ReadWindow>,
    /// For each run file, whether each block has selected bytes. A log file is not in timeline order.
    selected_blocks: FxHashMap<FileId, Vec<bool>>,
    data: Vec<u8>,
}

fn find_selected_blocks(selections: &[Selection]) -> FxHashMap<FileId, Vec<bool>> {
    let mut files = FxHashMap::<_, Vec<_>>::default();
    for extent in selections.iter().flat_map(|selection| &selection.extents) {
        if let Some(id @ FileId::Run(_)) = extent.location.to_file() {
            let (blocks, range) = (
                files.entry(id).or_default(),
                get_block_range(&extent.get_offsets()),
            );
            blocks.resize(blocks.len().max(range.end), false);
            blocks[range].fill(true);
        }
    }
    files
}

/// Returns the length of the prefix of `is_selected` that ends with a selected block and has no long gap.
fn count_readahead_blocks(is_selected: &[bool]) -> usize {
    let mut block_count = 0;
    for (index, &is_selected) in is_selected.iter().take(READAHEAD_BLOCK_COUNT).enumerate() {
        if is_selected && index <= block_count + MAX_GAP_BLOCK_COUNT {
            block_count = index + 1;
        }
    }
    block_count
}

impl Input<'_> {
    fn copy_extent(&mut self, extent: &Extent, output: &mut Output) -> Result<(), StoreError> {
        let id = match extent.location.resolve_file() {
            Ok(id) => id,
            Err(position) => {
                self.data.clear();
                self.buffer
                    .read_range(position, extent.lsn..extent.get_end_lsn(), &mut self.data);
                return output.writer.write_payload(&self.data);
            }
        };
        if self.windows.len() == MAX_WINDOW_COUNT && !self.windows.contains_key(&id) {
            self.windows.clear();
        }
        let window = self.windows.entry(id).or_default();
        let (offsets, selected_blocks) = (extent.get_offsets(), self.selected_blocks.get(&id));
        let step = READAHEAD_BLOCK_COUNT * PAYLOAD_SIZE;
        for start in offsets.clone().step_by(step) {
            let request = ReadRequest {
                key: FileKey {
                    id,
                    salt: self.files[&id].salt,
                },
                range: start..offsets.end.min(start + step),
                mode: match id {
                    FileId::Run(_) => OpenMode::ReadBuffered,
                    _ => OpenMode::ReadDirect,
                },
                readahead_block_count: selected_blocks.map_or(0, |blocks| {
                    count_readahead_blocks(&blocks[start / PAYLOAD_SIZE..])
                }),
            };
            self.data.clear();
            window.read_payload(&self.shared.directory, &request, &mut self.data)?;
            output.writer.write_payload(&self.data)?;
        }
        Ok(())
    }
}

/// Copies `selections` to synced files, joining adjacent extents. Large results get files of their
/// own, which later merges skip and which trimming tends to empty. Fast selections get a run of their own.
pub(crate) fn write_run(
    shared: &Shared,
    selections: &[Selection],
    buffer: &AppendBuffer,
    target: RunTarget,
) -> Result<Relocation, StoreError> {
    let files = shared.state.lock().index.files.clone();
    let mut input = Input {
        shared,
        files,
        buffer,
        windows: FxHashMap::default(),
        selected_blocks: find_selected_blocks(selections),
        data: Vec::new(),
    };
    let progress = &Progress::new(shared, selections);
    let mut chain_buffer = Vec::new();
    let fast_target = RunTarget {
        run: target.run | FAST_RUN_FLAG,
        ..target
    };
    let mut outputs =
        [target, fast_target, target].map(|target| Output::new(shared, target, progress));
    outputs[0].writer.sink.awaits_merge = target.tier == 0;
    outputs[0].ranges.reserve_exact(selections.len());
    for (selection_index, selection) in selections.iter().enumerate() {
        if selection_index % PREFETCH_TIMELINE_COUNT == 0 {
            let next = selections[selection_index..]
                .iter()
                .take(PREFETCH_TIMELINE_COUNT);
            let extents = next.flat_map(|selection| &selection.extents);
            let chains = extents
                .filter_map(|extent| Some((extent.location.resolve_file().err()?, extent.lsn)));
            chain_buffer.extend(chains);
            buffer.prefetch_records(&mut chain_buffer);
        }
        for extents in selection
            .extents
            .chunk_by(|left, right| left.get_end_lsn() == right.lsn)
        {
            let range = extents[0].lsn..extents[extents.len() - 1].get_end_lsn();
            let output = match range.end - range.start {
                LARGE_EXTENT_LENGTH.. => &mut outputs[2],
                _ => &mut outputs[usize::from(selection.is_fast)],
            };
            output.ranges.push((selection.timeline, range));
            for extent in extents {
                input.copy_extent(extent, output)?;
            }
        }
    }
    let mut relocation = Relocation {
        copier: target.copier,
        ..Relocation::default()
    };
    outputs.iter_mut().try_for_each(Output::sync_files)?;
    for output in outputs {
        output.finish_files(&mut relocation);
    }
    Ok(relocation)
}

/// Writes `replacements` to the synced files of a new run.
pub(crate) fn write_replacements(
    shared: &Shared,
    replacements: impl Iterator<Item = (DamagedRange, Bytes)>,
) -> Result<Relocation, StoreError> {
    let target = RunTarget {
        copier: Copier::Merge,
        run: shared.allocate_number(),
        tier: 0,
        is_paced: false,
    };
    let progress = &Progress::new(shared, &[]);
    let mut output = Output::new(shared, target, progress);
    for (damaged, data) in replacements {
        output.ranges.push((damaged.timeline, damaged.range));
        output.writer.write_payload(&data)?;
    }
    let mut relocation = Relocation {
        copier: target.copier,
        ..Relocation::default()
    };
    output.sync_files()?;
    output.finish_files(&mut relocation);
    Ok(relocation)
}
