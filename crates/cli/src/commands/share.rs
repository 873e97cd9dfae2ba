//! `walbroker scenario share`: one machine's part of a load that needs several.

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use walbroker_client::ClientSettings;
use walbroker_harness::checker::check_share;
use walbroker_harness::report::ShareReport;
use walbroker_harness::runner::{ShareSettings, create_share, run_share};

use super::scenario::ScenarioArguments;
use crate::runtime::run_client;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create the scenario's timelines on this share's part of the shards
    Create {
        #[command(flatten)]
        load: LoadArguments,
        #[command(flatten)]
        share: ShareSettings,
    },
    /// Offer the scenario's load to those timelines. A later run may change its rates and duration
    Run {
        #[command(flatten)]
        load: LoadArguments,
        /// When all shares start. Leave time to open the timelines [default: once they are open]
        #[arg(long, value_name = "UNIX_SECONDS")]
        start_time: Option<u32>,
    },
    /// Check what this share's clients received, and write its measurements
    Check {
        evidence_directory: PathBuf,
        /// A period to measure, in seconds from the start of the latest run
        #[arg(long = "window", value_name = "NAME=START..END", value_parser = parse_window)]
        windows: Vec<(String, Range<u64>)>,
        #[arg(long, value_name = "FILE")]
        report: PathBuf,
    },
    /// Print the measurements of several shares together
    Merge {
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub(crate) struct LoadArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Where the share keeps its manifest and histories
    #[arg(long, value_name = "DIRECTORY")]
    evidence_directory: PathBuf,
    #[command(flatten)]
    client: ClientSettings,
}

fn parse_window(text: &str) -> anyhow::Result<(String, Range<u64>)> {
    let (name, range) = text.split_once('=').context("expected NAME=START..END")?;
    let (start, end) = range.split_once("..").context("expected NAME=START..END")?;
    Ok((name.to_owned(), start.parse()?..end.parse()?))
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create { load, share } => run_client(async {
            let settings = load.scenario.build_settings(load.evidence_directory)?;
            let start_time = Instant::now();
            let latencies = create_share(&settings, share, &load.client).await?;
            let [p50, p99] = [50, 99].map(|percent| {
                let latency = latencies.get(latencies.len() * percent / 100);
                latency.copied().unwrap_or_default()
            });
            println!(
                "created the timelines in {:.1?}, by {} requests with p50 {p50:.1?} and p99 {p99:.1?}",
                start_time.elapsed(),
                latencies.len()
            );
            Ok(())
        }),
        Command::Run { load, start_time } => run_client(async {
            let settings = load.scenario.build_settings(load.evidence_directory)?;
            let start_time = start_time.map(|seconds| Duration::from_secs(seconds.into()));
            run_share(&settings, start_time, load.client).await
        }),
        Command::Check {
            evidence_directory,
            windows,
            report: path,
        } => {
            let (report, violations) = check_share(&evidence_directory, &windows)?;
            std::fs::write(&path, serde_json::to_vec(&report)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
            println!("{report}");
            ensure!(report.violation_count == 0, "{violations}");
            Ok(())
        }
        Command::Merge { reports } => {
            let mut total = ShareReport::default();
            for path in reports {
                let read_report = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
                let report =
                    read_report().with_context(|| format!("cannot read {}", path.display()))?;
                total.merge_from(&report);
            }
            println!("{total}");
            ensure!(total.violation_count == 0, "the shares have violations");
            Ok(())
        }
    }
}
