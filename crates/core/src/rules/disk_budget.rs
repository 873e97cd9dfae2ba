//! How a node's replicas share its disk budget.

/// Returns how many bytes one timeline may retain on a disk that uses `used_bytes`.
///
/// The allowance is proportional to the free space. Growing timelines therefore stop themselves,
/// largest first, while space remains for quiet ones: one stops at 65% of the budget. The last
/// 3/16 of the budget is reserved for quiet timelines, reconciliation, compaction and metadata.
pub fn compute_retention_allowance(used_bytes: u64, budget_bytes: u64) -> u64 {
    (budget_bytes / 16 * 13)
        .saturating_sub(used_bytes)
        .saturating_mul(4)
}

/// Returns how many bytes a timeline may retain even if [`compute_retention_allowance`] is lower.
///
/// Many equally growing timelines stop so close to 13/16 of the budget that the store's overhead
/// takes that allowance to zero. The next 1/16 is therefore open to timelines that retain less than
/// a quarter of an equal share of the budget. `used_bytes` includes the append of `added_bytes`,
/// which may take only an eighth of what is left, so that large appends leave space for small ones.
pub fn compute_quiet_allowance(
    used_bytes: u64,
    added_bytes: u64,
    budget_bytes: u64,
    timeline_count: u64,
) -> u64 {
    let available_bytes = (budget_bytes / 16 * 14)
        .saturating_sub(used_bytes)
        .saturating_sub(added_bytes.saturating_mul(7));
    available_bytes.min(budget_bytes / 16) * 4 / timeline_count.max(16)
}

/// Returns how far beyond its commit LSN an append may start, on a node whose replicas hold
/// `node_uncommitted_bytes`.
///
/// Uncommitted bytes can be neither trimmed nor offloaded, and the next election or replica move
/// must copy them to other nodes first. Without a limit, two nodes can each fill up with one tail
/// and wait for the other. An append at the commit LSN is always allowed, so the timeline advances.
pub fn compute_uncommitted_allowance(
    node_uncommitted_bytes: u64,
    budget_bytes: u64,
    timeline_count: u64,
) -> u64 {
    let share_count = if node_uncommitted_bytes < budget_bytes / 8 {
        2
    } else {
        timeline_count.max(2)
    };
    budget_bytes / 8 / share_count
}

/// Returns whether a timeline retains too little to be the cause of a full disk. Offloading takes
/// the largest tails first, so equally busy timelines retain up to twice their mean.
pub fn is_within_fair_share(retained_bytes: u64, budget_bytes: u64, timeline_count: u64) -> bool {
    retained_bytes < budget_bytes / timeline_count.max(16) * 4
}

/// Returns the size from which a tail justifies a further partial segment. All smaller tails together hold at most
/// 1/16 of the budget.
pub fn compute_min_offload_bytes(budget_bytes: u64, timeline_count: u64) -> u64 {
    budget_bytes / 16 / timeline_count.max(16)
}

/// Returns how many more bytes a replica may fetch to be verified or to hold an adopted log.
///
/// Its target is fixed, so it may use space that no writer can, except for the last 1/16.
/// An uncommitted tail can be freed only once it is complete, so partial tails could deadlock a
/// disk. Above half of the budget, where offloading begins, all `missing_tail_bytes` must fit.
/// The replica that fetched last can then always finish.
pub fn compute_reconciliation_allowance(
    used_bytes: u64,
    budget_bytes: u64,
    missing_tail_bytes: u64,
) -> u64 {
    let available_bytes = (budget_bytes / 16 * 15).saturating_sub(used_bytes);
    if missing_tail_bytes < available_bytes {
        available_bytes
    } else {
        (budget_bytes / 64 * 33).saturating_sub(used_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partial_tail_stops_just_above_the_offload_threshold() {
        assert_eq!(compute_reconciliation_allowance(5000, 6400, 999), 1000);
        assert_eq!(compute_reconciliation_allowance(5000, 6400, 1001), 0);
        assert_eq!(compute_reconciliation_allowance(3000, 6400, 4000), 300);
    }

    #[test]
    fn timelines_share_an_eighth_of_the_budget_for_uncommitted_bytes() {
        assert_eq!(compute_uncommitted_allowance(799, 6400, 100), 400);
        assert_eq!(compute_uncommitted_allowance(800, 6400, 100), 8);
        assert_eq!(compute_uncommitted_allowance(800, 6400, 1), 400);
    }

    #[test]
    fn quiet_allowance_admits_only_small_timelines_and_small_appends() {
        let budget = 1_600_000;
        assert_eq!(compute_retention_allowance(1_350_000, budget), 0);
        assert_eq!(compute_quiet_allowance(1_350_000, 0, budget, 100), 2000);
        assert_eq!(compute_quiet_allowance(0, 0, budget, 100), budget / 100 / 4);
        assert_eq!(compute_quiet_allowance(1_350_000, 8000, budget, 100), 0);
        assert_eq!(compute_quiet_allowance(1_400_000, 0, budget, 100), 0);
    }

    #[test]
    fn a_growing_timeline_stops_while_a_quiet_one_continues() {
        let budget = 1600;
        let retained = (0..budget)
            .find(|&bytes| bytes >= compute_retention_allowance(bytes, budget))
            .unwrap();
        assert_eq!(retained, 1040);
        assert_eq!(compute_retention_allowance(retained + 100, budget), 640);
        assert_eq!(compute_retention_allowance(1300, budget), 0);
    }
}
