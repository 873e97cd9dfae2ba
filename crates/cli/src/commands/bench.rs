//! `walbroker bench`.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use walbroker_harness::broker_bench::{BrokerBenchSettings, run_broker_bench};
use walbroker_harness::log_bench::{LogBenchSettings, run_log_bench};
use walbroker_harness::page_bench::{PageBenchSettings, run_page_bench};
use walbroker_harness::session_bench::{SessionBenchSettings, run_session_bench};

use crate::output::write_output;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Load a broker process through the client library, and verify every delivery
    Broker {
        #[command(flatten)]
        settings: Box<BrokerBenchSettings>,
        /// File for the JSON report, which is also printed
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
    /// Compare a log node's throughput with its disk's, and verify every byte
    Log(LogBenchSettings),
    /// Load page server processes with synthetic log nodes, and verify their pages
    Pages(PageBenchSettings),
    /// Open a burst of sessions with the first log node of a cluster
    Sessions(Box<SessionBenchSettings>),
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Broker { settings, report } => measure_broker(&settings, report).await,
        Command::Log(settings) => print_report(&run_log_bench(&settings).await?),
        Command::Pages(settings) => print_report(&run_page_bench(&settings).await?),
        Command::Sessions(settings) => print_report(&run_session_bench(&settings).await?),
    }
}

fn print_report(report: &impl serde::Serialize) -> anyhow::Result<()> {
    write_output((serde_json::to_string_pretty(report)? + "\n").as_bytes())
}

async fn measure_broker(
    settings: &BrokerBenchSettings,
    report: Option<PathBuf>,
) -> anyhow::Result<()> {
    let create_file = |path: PathBuf| {
        File::create(&path).with_context(|| format!("cannot create report {}", path.display()))
    };
    let report_file = report.map(create_file).transpose()?;
    let report = run_broker_bench(settings).await?;
    let json = serde_json::to_string_pretty(&report)? + "\n";
    if let Some(mut file) = report_file {
        file.write_all(json.as_bytes())?;
    }
    let output_result = write_output(json.as_bytes());
    anyhow::ensure!(
        report.is_correct(),
        "subscribers received wrong or reordered values, or missed final values"
    );
    output_result
}
