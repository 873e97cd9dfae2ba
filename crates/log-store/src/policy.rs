//! When to take a checkpoint, which files to reclaim and which runs to merge. It does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashSet;
use walbroker_core::NodeId;

use crate::block::{BLOCK_SIZE, FileId, PAYLOAD_SIZE};
use crate::index::Index;
use crate::timeline::{Extent, FAST_RUN_FLAG, FileState, FileTable, Timeline};

const MIB: u64 = 1 << 20;
/// Extents of this length cost too little memory and read time to be worth merging.
pub(crate) const LARGE_EXTENT_LENGTH: u64 = 256 << 10;
/// A merge reads its runs in turn, each through a window. With more runs than windows, every short
/// extent would load a whole window.
pub(crate) const MAX_MERGE_RUN_COUNT: usize = 48;
/// Tiny runs would accumulate on a store with little traffic, so this many are joined.
const MAX_TINY_RUN_COUNT: usize = 8;

/// A timeline becomes fast after this many consecutive extents of [`MIN_FAST_EXTENT_LENGTH`], and slow
/// after as many shorter ones. A merge cannot join extents that alternate between the two kinds of run.
const SPEED_EXTENT_COUNT: usize = 5;
const MIN_FAST_EXTENT_LENGTH: u32 = 1 << 10;
/// From this tier, runs of fast and of slow timelines are merged together.
const MIN_COMMON_TIER: u8 = 2;

/// Each timeline of a checkpoint costs an extent and an entry of the manifest, and later a merge.
const BUFFER_BYTES_PER_TIMELINE: u64 = 4 << 10;

/// The spare files and unfinished runs of a large store. With them, garbage stays below half of the budget.
const TEMPORARY_BYTES: u64 = 512 * MIB;

/// Sizes that follow from the disk budget.
///
/// Compaction's temporary space stays under an eighth of the budget: a checkpoint writes up to
/// twice the buffer (2/48) and a reclamation two files (2/128), while a merge holds partly
/// copied input (1/24), copied input (1/64) and one output file (1/128).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// From this disk use, space is reclaimed eagerly, and compaction becomes more urgent.
    pub(crate) pressure_bytes: u64,
    /// From this disk use, compaction no longer leaves the disk to commits.
    pub(crate) urgent_bytes: u64,
    /// The size of a log file, and the maximum size of a run file.
    pub(crate) file_size: u64,
    /// The least number of buffered bytes that triggers a checkpoint. It bounds memory.
    pub(crate) buffer_bytes: u64,
    /// How many times as large the buffer may become while many timelines are active.
    pub(crate) max_buffer_factor: u64,
    /// The log length that triggers a checkpoint. It bounds the restart time.
    pub(crate) replay_bytes: u64,
    /// The size of unreferenced files that triggers a checkpoint.
    pub(crate) unreferenced_bytes: u64,
    /// The limit on the log files that are kept for recycling. It covers those of one checkpoint.
    pub(crate) spare_bytes: u64,
    /// The limit on [`crate::cached_files`]. Most segments are uploaded before this much is written.
    pub(crate) cached_bytes: u64,
    /// The limit on the input files that a merge has copied in part.
    pub(crate) merge_bytes: u64,
    /// A tier is merged once it has both this many runs and `merge_extent_count` extents.
    pub(crate) merge_run_count: usize,
    pub(crate) merge_extent_count: u64,
    /// A younger run is merged only if its tier has `young_extent_factor` times as many extents,
    /// because many bytes are trimmed meanwhile. See `journal/log-store-traffic.md`.
    pub(crate) min_merge_age: Duration,
    pub(crate) young_extent_factor: u64,
    /// Beyond this size, the entries in the manifest's own file move to a part.
    pub(crate) recent_entry_bytes: usize,
    /// The number of the manifest's parts that triggers a merge whatever their sizes. At least 2.
    pub(crate) max_part_count: usize,
}

impl Limits {
    pub(crate) fn new(disk_budget_bytes: u64, node: NodeId) -> Self {
        let budget = disk_budget_bytes.max(2 * MIB);
        let buffer_bytes = (budget / 48).min(32 * MIB);
        // Nodes under equal load would otherwise all compact at the same time.
        let jitter = xxhash_rust::xxh3::xxh3_64(&node.0.to_le_bytes()) % (buffer_bytes / 4);
        Self {
            pressure_bytes: ((budget / 2).saturating_sub(TEMPORARY_BYTES))
                .clamp(budget / 3, budget / 16 * 7),
            urgent_bytes: budget / 3 * 2,
            file_size: (budget / 128).min(16 * MIB) / BLOCK_SIZE as u64 * BLOCK_SIZE as u64,
            buffer_bytes: buffer_bytes - jitter,
            max_buffer_factor: (budget / 48 / buffer_bytes).min(3),
            replay_bytes: 128 * MIB,
            unreferenced_bytes: (budget / 64).min(512 * MIB),
            spare_bytes: (budget / 64).min(160 * MIB),
            cached_bytes: 1536 * MIB,
            merge_bytes: (budget / 24).min(1024 * MIB),
            merge_run_count: 16,
            merge_extent_count: 32_768,
            min_merge_age: Duration::from_mins(2),
            young_extent_factor: (budget / (256 * MIB)).clamp(1, 32),
            recent_entry_bytes: (budget / 1024).min(MIB / 4) as usize,
            max_part_count: 16,
        }
    }

    /// Lowers the limits on dead and temporary bytes to those of a budget of `space_bytes`.
    pub(crate) fn restrict_to_space(self, space_bytes: u64) -> Self {
        let other = Self::new(space_bytes, NodeId(0));
        Self {
            pressure_bytes: self.pressure_bytes.min(other.pressure_bytes),
            urgent_bytes: self.urgent_bytes.min(other.urgent_bytes),
            unreferenced_bytes: self.unreferenced_bytes.min(other.unreferenced_bytes),
            spare_bytes: self.spare_bytes.min(other.spare_bytes),
            merge_bytes: self.merge_bytes.min(other.merge_bytes),
            ..self
        }
    }

    /// Returns the buffered bytes that trigger the next checkpoint, after one of `timeline_count`
    /// timelines whose trigger was `previous_bytes`. A checkpoint that came early lowers it only a little.
    pub(crate) fn compute_buffer_limit(&self, previous_bytes: u64, timeline_count: usize) -> u64 {
        (timeline_count as u64 * BUFFER_BYTES_PER_TIMELINE)
            .max(previous_bytes - previous_bytes / 8)
            .min(self.buffer_bytes.saturating_mul(self.max_buffer_factor))
            .max(self.buffer_bytes)
    }

    fn get_max_young_extent_count(&self) -> u64 {
        self.young_extent_factor * self.merge_extent_count
    }

    /// Returns how many reclaimable bytes may stay on the disk.
    fn get_garbage_limit(&self, live_bytes: u64) -> u64 {
        self.pressure_bytes
            .saturating_sub(live_bytes)
            .clamp(live_bytes / 5, live_bytes)
    }
}

/// How recently the store was written and checkpointed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Activity {
    Busy,
    /// Batches arrive, but too few to trigger checkpoints.
    Low,
    Idle,
}

/// Returns the space that copying the file's live bytes would free. It is zero for a new run file,
/// so reclamation terminates.
fn get_garbage_bytes(file: &FileState) -> u64 {
    file.size
        .saturating_sub(file.live_bytes.div_ceil(PAYLOAD_SIZE as u64) * BLOCK_SIZE as u64)
}

fn iter_sealed_files(index: &Index) -> impl Iterator<Item = (&FileId, &FileState)> + Clone {
    (index.files.iter()).filter(|(id, _)| index.cursor.is_sealed(**id))
}

/// Returns whether the files without a live byte justify a checkpoint, which frees them. Each early
/// checkpoint costs an extent for every active timeline, so a busy store with a budget above 2 GiB
/// exceeds its garbage limit instead.
pub(crate) fn is_release_due(index: &Index, limits: &Limits, activity: Activity) -> bool {
    let files = iter_sealed_files(index).map(|(_, file)| file);
    let garbage_bytes: u64 = files.clone().map(get_garbage_bytes).sum();
    let unreferenced_files = files.filter(|file| file.live_bytes == 0);
    let byte_count: u64 = unreferenced_files.map(|file| file.size).sum();
    let deferred_bytes = limits.unreferenced_bytes.saturating_sub(32 * MIB);
    let max_bytes =
        (limits.get_garbage_limit(index.live_bytes) + deferred_bytes).min(index.live_bytes);
    let is_excessive = garbage_bytes > max_bytes + limits.file_size * 3 / 2;
    byte_count >= limits.unreferenced_bytes
        || (byte_count > 0 && (is_excessive || activity != Activity::Busy))
}

/// Selects the emptiest files with live bytes until their garbage is within its limit, unless it is
/// already. Waiting for that limit lets most files become empty by trimming, without a copy.
pub(crate) fn plan_reclamation(
    index: &Index,
    limits: &Limits,
    is_idle: bool,
) -> Option<FxHashSet<FileId>> {
    let mut files =
        Vec::from_iter(iter_sealed_files(index).filter(|(_, file)| file.live_bytes > 0));
    let mut garbage_bytes: u64 = files.iter().map(|(_, file)| get_garbage_bytes(file)).sum();
    let slack_bytes = if is_idle { 0 } else { limits.file_size };
    let target_bytes = limits.get_garbage_limit(index.live_bytes) + slack_bytes;
    let is_tiny = |file: &FileState| file.run.is_some() && file.size <= limits.file_size / 64;
    let tiny_count = files.iter().filter(|(_, file)| is_tiny(file)).count();
    if garbage_bytes <= target_bytes + slack_bytes / 2 && tiny_count < MAX_TINY_RUN_COUNT {
        return None;
    }

    files.sort_by_cached_key(|(id, file)| {
        ((file.live_bytes << 16).div_ceil(file.size.max(1)), **id)
    });
    let mut inputs = FxHashSet::default();
    let mut copied_bytes = 0;
    for (id, file) in files {
        if (garbage_bytes > target_bytes && get_garbage_bytes(file) > 0) || is_tiny(file) {
            if copied_bytes > 0 && copied_bytes + file.live_bytes > 2 * limits.file_size {
                break;
            }
            inputs.insert(*id);
            copied_bytes += file.live_bytes;
            garbage_bytes -= get_garbage_bytes(file);
        }
    }
    Some(inputs)
}

/// Returns whether the timeline's bytes go to runs of their own. Slow timelines have most of the
/// extents, and their merge would otherwise copy bytes that are soon trimmed. See `journal/fast-runs.md`.
pub(crate) fn is_timeline_fast(timeline: &Timeline, files: &FileTable) -> bool {
    let mut extents = timeline.extents.iter().rev().take(SPEED_EXTENT_COUNT);
    let is_long = |extent: &&Extent| extent.length >= MIN_FAST_EXTENT_LENGTH;
    match extents.clone().filter(is_long).count() {
        0 => false,
        long_count if long_count == extents.len() => true,
        _ => (extents.find_map(|extent| files.get(&extent.location.to_file()?)))
            .is_some_and(FileState::is_fast),
    }
}

/// Returns whether a merge would shorten the index by copying the file.
fn is_fragmented(file: &FileState) -> bool {
    file.live_bytes < file.extent_count * LARGE_EXTENT_LENGTH
}

/// Returns the files of each run that may be merged now, by their tier below `tier_limit` and `is_fast`.
fn group_fragmented_files(
    index: &Index,
    limits: &Limits,
    tier_limit: u8,
) -> BTreeMap<(u8, bool), BTreeMap<FileId, Vec<FileId>>> {
    let files =
        iter_sealed_files(index).filter(|(_, file)| is_fragmented(file) && file.tier < tier_limit);
    let mut extent_counts = BTreeMap::<u8, u64>::new();
    for (_, file) in files.clone() {
        *extent_counts.entry(file.tier).or_default() += file.extent_count;
    }
    let mut tiers: BTreeMap<_, BTreeMap<FileId, Vec<FileId>>> = BTreeMap::new();
    for (id, file) in files {
        let is_young = file
            .creation_time
            .is_some_and(|time| time.elapsed() < limits.min_merge_age);
        if !is_young || extent_counts[&file.tier] >= limits.get_max_young_extent_count() {
            let run = file.run.map_or(*id, FileId::Run);
            tiers
                .entry((file.tier, file.is_fast()))
                .or_default()
                .entry(run)
                .or_default()
                .push(*id);
        }
    }
    tiers
}

/// Returns the extents that each tier has beyond those that make it full. Merging can always reduce
/// this to zero, whatever the number of timelines.
pub(crate) fn count_overdue_extents(index: &Index, limits: &Limits) -> u64 {
    let tiers = group_fragmented_files(index, limits, u8::MAX)
        .into_values()
        .map(|runs| {
            let extent_count: u64 = runs
                .values()
                .flatten()
                .map(|id| index.files[id].extent_count)
                .sum();
            let full_count = extent_count * limits.merge_run_count as u64 / runs.len() as u64;
            let min_count = limits.get_max_young_extent_count();
            extent_count.saturating_sub(full_count.max(min_count))
        });
    tiers.sum()
}

pub(crate) struct MergePlan {
    pub(crate) inputs: FxHashSet<FileId>,
    pub(crate) output_tier: u8,
    /// [`FAST_RUN_FLAG`] or zero.
    pub(crate) output_flags: u64,
}

/// Selects runs of the lowest full tier below `tier_limit`.
pub(crate) fn plan_merge(index: &Index, limits: &Limits, tier_limit: u8) -> Option<MergePlan> {
    let tiers = group_fragmented_files(index, limits, tier_limit);
    let count_extents =
        |run: &[FileId]| -> u64 { run.iter().map(|id| index.files[id].extent_count).sum() };
    let ((tier, is_fast), runs) = tiers.into_iter().find(|(_, runs)| {
        runs.len() >= limits.merge_run_count
            && runs.values().map(|run| count_extents(run)).sum::<u64>() >= limits.merge_extent_count
    })?;
    // The runs with the shortest extents free the most memory for each copied byte.
    let mut runs: Vec<_> = runs.into_values().collect();
    runs.sort_by_cached_key(|run| {
        run.iter().map(|id| index.files[id].live_bytes).sum::<u64>() / count_extents(run)
    });
    // A merge proceeds in timeline order, so it has copied only one file of each run in part.
    let mut partial_bytes = 0;
    let selected_runs = runs.into_iter().enumerate().take_while(|(run_index, run)| {
        partial_bytes += run.iter().map(|id| index.files[id].size).max().unwrap_or(0);
        *run_index < 2 || (partial_bytes <= limits.merge_bytes && *run_index < MAX_MERGE_RUN_COUNT)
    });
    Some(MergePlan {
        inputs: selected_runs.flat_map(|(_, run)| run).collect(),
        output_tier: tier + 1,
        output_flags: FAST_RUN_FLAG * u64::from(is_fast && tier + 1 < MIN_COMMON_TIER),
    })
}
