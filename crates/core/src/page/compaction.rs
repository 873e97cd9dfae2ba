//! Decides which runs of a shard to merge. A run is the sorted output of one checkpoint or merge.

/// A read fetches up to one block from each run.
const MAX_RUN_COUNT: usize = 8;

/// A shard of at most this size is rewritten as soon as it holds a deleted timeline.
const SMALL_SHARD_BYTES: u64 = 4 << 20;

/// The size of the page deltas in a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunSize {
    pub total_bytes: u64,
    /// The part that belongs to deleted timelines.
    pub deleted_bytes: u64,
}

/// Returns the index from which to merge `runs`, which are ordered from oldest to newest.
/// `is_purge_due` requests the removal of deleted timelines whatever it costs.
///
/// Merging everything when the newer runs outweigh the oldest keeps the storage within twice the
/// live pages, and rewrites each byte a constant number of times.
pub fn plan_compaction(runs: &[RunSize], is_purge_due: bool) -> Option<usize> {
    let total_bytes: u64 = runs.iter().map(|run| run.total_bytes).sum();
    let deleted_bytes: u64 = runs.iter().map(|run| run.deleted_bytes).sum();
    let is_purge_cheap = total_bytes <= SMALL_SHARD_BYTES.max(8 * deleted_bytes);
    if deleted_bytes > 0 && (is_purge_due || is_purge_cheap) {
        return Some(0);
    }
    // No run exceeds the live pages, so two runs are within the bound whatever their sizes.
    if runs.len() > 2 && total_bytes > 2 * runs[0].total_bytes {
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

    /// Adds 10,000 checkpoints of size 1, and returns the write amplification.
    fn simulate_checkpoints(live_bytes: u64) -> f64 {
        let create_run = |total_bytes| RunSize {
            total_bytes,
            deleted_bytes: 0,
        };
        let (mut runs, mut written_bytes) = (Vec::new(), 0);
        for _ in 0..10_000 {
            runs.push(create_run(1));
            written_bytes += 1;
            while let Some(start) = plan_compaction(&runs, true) {
                let input_bytes: u64 = runs.drain(start..).map(|run| run.total_bytes).sum();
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

    #[test]
    fn small_deletion_in_a_large_shard_waits_for_the_purge() {
        let create_runs = |deleted_bytes| {
            [RunSize {
                total_bytes: 1 << 30,
                deleted_bytes,
            }]
        };
        assert_eq!(plan_compaction(&create_runs(1), false), None);
        assert_eq!(plan_compaction(&create_runs(1), true), Some(0));
        assert_eq!(plan_compaction(&create_runs(1 << 28), false), Some(0));
    }
}
