//! Runs a range of simulation seeds, or traces one.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use walbroker_simulation::{run_seed, run_seeds};

/// Runs random fault simulations, and prints their coverage and failures.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1000)]
    seed_count: usize,
    /// The difference between successive seeds. With 8, all of them run the same kind of faults
    #[arg(long, default_value = "1")]
    seed_step: NonZeroUsize,
    #[arg(long, default_value = "4")]
    thread_count: NonZeroUsize,
    /// Run only the first seed, and print each of its steps
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if arguments.trace {
        print!("{}", run_seed(arguments.first_seed, true));
        return ExitCode::SUCCESS;
    }
    let seeds = (arguments.first_seed..).step_by(arguments.seed_step.get());
    let seeds = Vec::from_iter(seeds.take(arguments.seed_count));
    let results = run_seeds(&seeds, arguments.thread_count.get());
    print!("{}", results.coverage);
    for (seed, message) in &results.failures {
        println!("seed {seed}: {}", message.replace('\n', " "));
    }
    println!("{} of {} seeds failed", results.failures.len(), seeds.len());
    ExitCode::from(u8::from(!results.failures.is_empty()))
}
