//! Decides which runs of a shard to merge. A run is the sorted output of one checkpoint or merge.

use std::ops::Range;
use std::time::Duration;

use walbroker_core::ShardId;
use walbroker_core::storage::MAX_RUN_COUNT;

/// A shard of at most this size is rewritten as soon as it holds a deleted timeline.
const SMALL_SHARD_BYTES: u64 = 4 << 20;

/// A smaller merge costs too little to be delayed.
const MIN_DELAYED_BYTES: u64 = 32 << 20;

/// An uncached read of a shard with a steady load makes up to this many requests.
const MAX_STEADY_RUN_COUNT: usize = 2 * MAX_RUN_COUNT - 1;

/// The times between two checkpoints of a shard whose merges are delayed. A faster shard needs its merges to
/// keep up, and a slower one is idle, and settles.
pub const STEADY_CHECKPOINT_INTERVALS: Range<Duration> =
    Duration::from_secs(5)..Duration::from_secs(60);

/// Returns the number of runs that a large merge of `shard` waits for, if its last two checkpoints were
/// `interval` apart. A merge costs about the same however many runs it takes, so a later one writes fewer
/// bytes. Equal limits would keep shards with equal loads merging at once. See `journal/checkpoint-bytes.md`.
pub fn compute_min_run_count(shard: ShardId, interval: Duration) -> usize {
    usize::from(STEADY_CHECKPOINT_INTERVALS.contains(&interval))
        * (MAX_STEADY_RUN_COUNT - shard.0 as usize % (MAX_RUN_COUNT / 2))
}

/// While a server is behind its log or its checkpoints, the merges that may wait start at most one part
/// in this time, all together.
pub const DEFERRED_PART_INTERVAL: Duration = Duration::from_millis(500);

/// A checkpoint that is pending for this long lacks the threads, the buffers or the link that merges use.
const SLOW_CHECKPOINT_DURATION: Duration = Duration::from_secs(2);

/// It is long enough for a slow checkpoint to show and reach the peers.
const LIMIT_DOUBLING_INTERVAL: Duration = Duration::from_secs(5);

/// A deferred transfer of one part that takes longer has competed for the link.
const UNCONTENDED_TRANSFER_DURATION: Duration = Duration::from_secs(1);

/// The longest time for which a transfer and its pause defer another, even if it never ends.
pub const MAX_DEFERRED_INTERVAL: Duration = Duration::from_secs(20);

/// Returns whether merges and prefetches yield to a checkpoint that is pending for `pending_duration`. Those
/// of the server's peers yield too, because they may share its link, and need have no checkpoint of their own.
pub fn is_checkpoint_slow(pending_duration: Duration) -> bool {
    pending_duration >= SLOW_CHECKPOINT_DURATION
}

/// Returns how many merges' parts, and how many prefetches, may be in transfer `elapsed` after a slow
/// checkpoint. If all deferred ones resumed at once, they would time out, and the checkpoints with them.
pub fn compute_transfer_limit(elapsed: Duration) -> usize {
    let doubling_count = elapsed.div_duration_f64(LIMIT_DOUBLING_INTERVAL) as u32;
    1usize.checked_shl(doubling_count).unwrap_or(usize::MAX)
}

/// Returns the pause after a deferred transfer that took `duration`. A fixed rate would be too high for some
/// link, while a checkpoint that is slow for another reason must not leave the link unused.
pub fn compute_deferred_pause(duration: Duration) -> Duration {
    3 * duration.saturating_sub(UNCONTENDED_TRANSFER_DURATION)
}

/// Returns whether the merges of a shard may wait, if its last two checkpoints were `interval` apart.
/// Otherwise its runs would slow uncached reads, or multiply its stored size.
pub fn may_defer_merge(run_count: usize, interval: Duration) -> bool {
    run_count <= 3 * MAX_RUN_COUNT && interval >= STEADY_CHECKPOINT_INTERVALS.start
}

/// Returns with how many parts of a server's merges in transfer a shard starts no further one, if its last two
/// checkpoints were `interval` apart. Started parts cannot yield, so many would take the link from the next
/// checkpoints. The limit doubles for every two excess runs, so that merges keep up where the link permits.
pub fn compute_part_limit(run_count: usize, interval: Duration) -> usize {
    match may_defer_merge(run_count, interval) {
        true => 1 << run_count.saturating_sub(MAX_STEADY_RUN_COUNT).div_ceil(2),
        false => usize::MAX,
    }
}

/// Returns whether the merges of a shard yield the link to slow checkpoints. Frequent checkpoints are no
/// exemption, because a full link causes them. Beyond this count, uncached reads cost more than the merge.
pub fn must_merge_yield(run_count: usize) -> bool {
    run_count <= 8 * MAX_RUN_COUNT
}

/// The size of the page deltas in a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunSize {
    pub total_bytes: u64,
    /// The part that belongs to deleted timelines.
    pub deleted_bytes: u64,
    /// Whether the run is an input of a merge in progress.
    pub is_merging: bool,
}

/// Returns the indexes to merge in `runs`, which are ordered from oldest to newest. `is_purge_due`
/// requests the removal of deleted timelines whatever it costs. Otherwise a large merge waits for
/// `min_run_count` runs.
pub fn plan_compaction(
    runs: &[RunSize],
    is_purge_due: bool,
    min_run_count: usize,
) -> Option<Range<usize>> {
    find_due_merge(runs, is_purge_due).filter(|range| {
        let input_bytes: u64 = runs[range.clone()].iter().map(|run| run.total_bytes).sum();
        is_purge_due || input_bytes < MIN_DELAYED_BYTES || runs.len() >= min_run_count
    })
}

/// A merge of a large shard outlasts many checkpoints, so the runs beside it are merged meanwhile.
fn find_due_merge(runs: &[RunSize], is_purge_due: bool) -> Option<Range<usize>> {
    let mut end = 0;
    let mut groups = runs.chunk_by(|left, right| left.is_merging == right.is_merging);
    groups.find_map(|group| {
        let start = end;
        end += group.len();
        let offset = find_merge_start(group, start == 0, is_purge_due)?;
        (!group[0].is_merging).then_some(start + offset..end)
    })
}

/// Merging everything when the newer runs outweigh the oldest keeps the storage within twice the
/// live pages, and rewrites each byte a constant number of times.
fn find_merge_start(runs: &[RunSize], has_base: bool, is_purge_due: bool) -> Option<usize> {
    let total_bytes: u64 = runs.iter().map(|run| run.total_bytes).sum();
    let deleted_bytes: u64 = runs.iter().map(|run| run.deleted_bytes).sum();
    let is_purge_cheap = total_bytes <= SMALL_SHARD_BYTES.max(8 * deleted_bytes);
    if deleted_bytes > 0 && (is_purge_due || is_purge_cheap) {
        return Some(0);
    }
    // No run exceeds the live pages, so two runs are within the bound whatever their sizes.
    if has_base && runs.len() > 2 && total_bytes > 2 * runs[0].total_bytes {
        return Some(0);
    }
    if runs.len() <= MAX_RUN_COUNT {
        return None;
    }
    // An older run joins only if the newer ones add at least half of its size.
    let mut start = runs.len() - 2;
    let mut merged_bytes = runs[start].total_bytes + runs[start + 1].total_bytes;
    while start > 0 && runs[start - 1].total_bytes <= 2 * merged_bytes {
        start -= 1;
        merged_bytes += runs[start].total_bytes;
    }
    Some(start)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_run(total_bytes: u64) -> RunSize {
        RunSize {
            total_bytes,
            ..RunSize::default()
        }
    }

    /// Adds 10,000 checkpoints of size 1, and returns the write amplification.
    fn simulate_checkpoints(live_bytes: u64) -> f64 {
        let (mut runs, mut written_bytes) = (Vec::new(), 0);
        for _ in 0..10_000 {
            runs.push(create_run(1));
            written_bytes += 1;
            while let Some(inputs) = find_due_merge(&runs, true) {
                let input_bytes: u64 = runs.drain(inputs).map(|run| run.total_bytes).sum();
                runs.push(create_run(input_bytes.min(live_bytes)));
                written_bytes += input_bytes.min(live_bytes);
            }
            assert!(runs.len() <= MAX_RUN_COUNT);
            assert!(runs.iter().map(|run| run.total_bytes).sum::<u64>() <= 2 * live_bytes);
        }
        written_bytes as f64 / 10_000.0
    }

    #[test]
    fn bounds_run_count_storage_and_write_amplification() {
        for live_bytes in [1, 10, 100, 1000, 10_000] {
            let amplification = simulate_checkpoints(live_bytes);
            println!("live_bytes {live_bytes}: write amplification {amplification:.1}");
            assert!(amplification < 10.0);
        }
    }

    /// Returns the most checkpoints' bytes that 16 equal shards merge after one checkpoint of each, and their sum.
    fn simulate_shards(interval: Duration) -> (u64, u64) {
        const LIVE_BYTES: u64 = 30 * MIN_DELAYED_BYTES;
        let mut merged_counts = [0; 600];
        for shard in (0..16).map(ShardId) {
            let (mut runs, min_run_count) = (
                vec![create_run(LIVE_BYTES)],
                compute_min_run_count(shard, interval),
            );
            for merged_count in &mut merged_counts {
                runs.push(create_run(MIN_DELAYED_BYTES));
                while let Some(inputs) = plan_compaction(&runs, false, min_run_count) {
                    let input_bytes: u64 = runs.drain(inputs).map(|run| run.total_bytes).sum();
                    runs.push(create_run(input_bytes.min(LIVE_BYTES)));
                    *merged_count += input_bytes.min(LIVE_BYTES) / MIN_DELAYED_BYTES;
                }
                assert!(runs.len() <= MAX_RUN_COUNT.max(min_run_count) && runs.len() <= 15);
            }
        }
        (
            merged_counts.into_iter().max().unwrap(),
            merged_counts.iter().sum(),
        )
    }

    #[test]
    fn shards_with_a_steady_load_merge_less_and_at_different_times() {
        let Range { start, end } = STEADY_CHECKPOINT_INTERVALS;
        let (delayed, prompt) = (simulate_shards(start), simulate_shards(end));
        println!("peak and sum: {delayed:?} with delays, {prompt:?} without");
        assert!(2 * delayed.0 <= prompt.0 && 5 * delayed.1 <= 4 * prompt.1);
    }

    #[test]
    fn only_a_backlog_of_runs_or_a_bulk_load_gets_concurrent_parts() {
        let steady = STEADY_CHECKPOINT_INTERVALS.start;
        let limits = [15, 16, 18, 24, 25].map(|count| compute_part_limit(count, steady));
        assert_eq!(limits, [1, 2, 4, 32, usize::MAX]);
        assert_eq!(compute_part_limit(3, steady / 2), usize::MAX);
    }

    #[test]
    fn new_runs_are_merged_during_a_merge_of_older_ones() {
        let mut runs = vec![
            RunSize {
                is_merging: true,
                ..create_run(1000)
            };
            3
        ];
        runs.extend([create_run(1); MAX_RUN_COUNT]);
        assert_eq!(find_due_merge(&runs, false), None);
        runs.push(create_run(1));
        assert_eq!(find_due_merge(&runs, false), Some(3..runs.len()));
    }

    #[test]
    fn small_deletion_in_a_large_shard_waits_for_the_purge() {
        let create_runs = |deleted_bytes| {
            [RunSize {
                total_bytes: 1 << 30,
                deleted_bytes,
                is_merging: false,
            }]
        };
        assert_eq!(find_due_merge(&create_runs(1), false), None);
        assert_eq!(find_due_merge(&create_runs(1), true), Some(0..1));
        assert_eq!(find_due_merge(&create_runs(1 << 28), false), Some(0..1));
    }
}
