//! Runs [`walbroker_catalog::chain`] in several processes, on simulated links and stores.
//!
//! Each seed mixes copies of proposals that arrive late, failed and late PUTs, lost replies, false
//! 404s, pauses, restarts and broken links. Some seeds redirect one node to a copy of the store, or
//! run a second fleet on that copy.

mod checker;
mod dropped_writes;
mod faults;
mod pruning;
mod races;
mod redirections;
mod store;
mod world;

use std::collections::BTreeSet;
use std::ops::Range;

/// Returns the paths that the seeds have reached.
fn run_seeds(
    run_seed: fn(u64) -> BTreeSet<&'static str>,
    seeds: Range<u64>,
    thread_count: usize,
) -> BTreeSet<&'static str> {
    let (mut paths, mut failed_seeds) = (BTreeSet::new(), BTreeSet::new());
    let (sender, receiver) = std::sync::mpsc::channel();
    for index in 0..thread_count {
        let (seeds, sender) = (seeds.clone(), sender.clone());
        std::thread::spawn(move || {
            for seed in seeds.skip(index).step_by(thread_count) {
                _ = sender.send((seed, std::panic::catch_unwind(|| run_seed(seed))));
            }
        });
    }
    drop(sender);
    for (seed, result) in receiver {
        match result {
            Ok(reached) => paths.extend(reached),
            Err(_) => _ = failed_seeds.insert(seed),
        }
    }
    let first_seeds = Vec::from_iter(failed_seeds.iter().take(10));
    assert!(
        failed_seeds.is_empty(),
        "{} seeds failed, first {first_seeds:?}",
        failed_seeds.len()
    );
    paths
}

#[test]
fn seeds_pass_and_reach_every_path() {
    let paths = run_seeds(faults::run_seed, 0..400, 2);
    for path in [
        "applied",
        "unchanged",
        "conflict",
        "refused",
        "lost_race",
        "unverified",
        "diverged",
        "confirmed",
        "history_read",
        "oversized",
        "late_put",
        "false_absence",
        "relayed",
        "fork_refused",
    ] {
        assert!(paths.contains(path), "no seed has reached {path}");
    }
}

#[test]
fn no_node_applies_or_extends_a_batch_from_a_changed_copy() {
    let paths = run_seeds(redirections::run_seed, 0..400, 2);
    assert!(paths.contains("pending_discarded"));
}

#[test]
fn no_process_acts_on_a_batch_that_was_created_again_after_its_deletion() {
    let paths = run_seeds(pruning::run_seed, 0..400, 2);
    for path in ["recreated", "recreated_read", "snapshot"] {
        assert!(paths.contains(path), "no seed has reached {path}");
    }
}

#[test]
#[ignore = "takes minutes"]
fn many_seeds_pass() {
    let thread_count = std::thread::available_parallelism().unwrap().get();
    for run_seed in [faults::run_seed, redirections::run_seed, pruning::run_seed] {
        run_seeds(run_seed, 0..100_000, thread_count);
    }
}
