//! When a log node's request for checkpoints is worth their cost. See `journal/staggered-merges.md`.

use walbroker_core::progress::NodeLoad;

/// What a node receives until a checkpoint has freed anything.
const HEADROOM_BYTES: u64 = 512 << 20;

/// Returns whether the node asks for checkpoints, and is within [`HEADROOM_BYTES`] of five eighths of its
/// budget, above which it may slow a writer. Offloading keeps a large disk near half of its budget for good,
/// and the periodic checkpoints suffice for that.
pub(super) fn is_checkpoint_urgent(load: &NodeLoad) -> bool {
    let limit_bytes = (load.disk_budget_bytes / 8 * 5).saturating_sub(HEADROOM_BYTES);
    load.needs_checkpoint() && load.disk_used_bytes > limit_bytes
}

/// Returns how many bytes may wait for checkpoints on an urgent node: an eighth of its free space. Incomplete
/// segments often fill its disk, and frequent checkpoints would then release almost nothing.
pub(super) fn compute_max_retained_bytes(load: &NodeLoad) -> u64 {
    load.disk_budget_bytes.saturating_sub(load.disk_used_bytes) / 8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_disk_is_urgent_above_half_and_a_large_one_only_near_its_limit() {
        // The last is what a tenant's consumer receives.
        for (budget_mib, limit_mib) in [(256, 128), (4096, 2048), (16_384, 9728), (0, 0)] {
            let is_urgent = |disk_used_bytes| {
                is_checkpoint_urgent(&NodeLoad {
                    disk_used_bytes,
                    disk_budget_bytes: budget_mib << 20,
                    ..NodeLoad::default()
                })
            };
            assert!(!is_urgent(limit_mib << 20), "budget_mib {budget_mib}");
            assert!(is_urgent((limit_mib << 20) + 1), "budget_mib {budget_mib}");
        }
    }
}
