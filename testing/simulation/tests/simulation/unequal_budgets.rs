//! Timelines whose members have very different disk budgets.

use std::time::Duration;

use walbroker_simulation::*;

use crate::scenario::*;

const SMALL_BUDGET_BYTES: u64 = SEGMENT_BYTES;

/// Offers only the first member a tail of twice [`SMALL_BUDGET_BYTES`], and stops the writer and
/// the third member. Returns whether the other two then elect a writer and commit its append.
fn run_election_after_long_tail(is_budget_set_first: bool) -> bool {
    let [large, small, third] = MEMBERS;
    let mut simulation = start_scenario(0);
    if is_budget_set_first {
        simulation.set_node_disk_budget(small, SMALL_BUDGET_BYTES);
    }
    simulation.commit_bytes(100);
    simulation.run_seconds(5);
    for node in [small, third] {
        simulation.add_fault(Fault::Pause(node));
    }
    for _ in 0..2 * SMALL_BUDGET_BYTES / 100 {
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.run_for(Duration::from_millis(3));
    }
    for node in [WRITER, small, third] {
        simulation.stop_node(node, Shutdown::Crash);
        simulation.remove_fault(Fault::Pause(node));
    }
    let tail_end_lsn = simulation.get_disk_range(large, TIMELINE).end;
    assert!(tail_end_lsn > simulation.get_committed_lsn(TIMELINE));
    simulation.set_node_disk_budget(small, SMALL_BUDGET_BYTES);
    simulation.start_node(small);
    simulation.open_timeline(RIVAL_WRITER, TIMELINE);
    let is_open = |simulation: &Simulation| simulation.get_count("writer.Opened") == 2;
    simulation.run_until(Duration::from_secs(120), is_open) && {
        simulation.append_bytes(RIVAL_WRITER, TIMELINE, 100);
        simulation.run_until(Duration::from_secs(10), |simulation| {
            simulation.get_committed_lsn(TIMELINE) == tail_end_lsn + 100
        })
    }
}

#[test]
fn uncommitted_tail_fits_the_smallest_budget_of_its_members() {
    assert!(run_election_after_long_tail(true));
}

#[test]
fn known_issue_tail_blocks_an_election_after_a_budget_falls_below_it() {
    assert!(
        !run_election_after_long_tail(false),
        "known issue no longer shows: the election completes; remove it from docs/known-issues.md and invert this test"
    );
}
