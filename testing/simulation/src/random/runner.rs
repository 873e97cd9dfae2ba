//! Runs many seeds on several threads.

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use super::run_seed;
use crate::Coverage;

/// The outcome of a set of seeds.
#[derive(Debug, Default)]
pub struct SeedResults {
    /// The sum over the seeds that passed.
    pub coverage: Coverage,
    /// The panic message of each seed that failed.
    pub failures: BTreeMap<u64, String>,
}

/// Runs every seed, also after a failure.
pub fn run_seeds(seeds: &[u64], thread_count: usize) -> SeedResults {
    let (sender, receiver) = std::sync::mpsc::sync_channel(thread_count);
    std::thread::scope(|scope| {
        for seeds in seeds.chunks(seeds.len().div_ceil(thread_count).max(1)) {
            let sender = sender.clone();
            scope.spawn(move || {
                seeds.iter().try_for_each(|&seed| {
                    sender.send((seed, catch_unwind(|| run_seed(seed, false))))
                })
            });
        }
        drop(sender);
        let mut results = SeedResults::default();
        for (seed, result) in receiver {
            match result {
                Ok(coverage) => results.coverage.merge_counts(&coverage),
                Err(payload) => {
                    eprintln!("seed {seed} has failed");
                    let literal = payload.downcast_ref::<&str>().copied();
                    let message = literal.or(payload.downcast_ref().map(String::as_str));
                    results
                        .failures
                        .insert(seed, message.unwrap_or_default().to_owned());
                }
            }
        }
        results
    })
}
