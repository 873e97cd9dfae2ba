//! `walbroker bench`.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use walbroker_harness::broker_bench::{BrokerBenchSettings, run_broker_bench};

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
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    let Command::Broker { settings, report } = command;
    let create_file = |path: PathBuf| {
        File::create(&path).with_context(|| format!("cannot create report {}", path.display()))
    };
    let report_file = report.map(create_file).transpose()?;
    let report = run_broker_bench(&settings).await?;
    let json = serde_json::to_string_pretty(&report)? + "\n";
    if let Some(mut file) = report_file {
        file.write_all(json.as_bytes())?;
    }
    write_output(json.as_bytes())?;
    anyhow::ensure!(
        report.is_correct(),
        "subscribers received wrong or reordered values, or missed final values"
    );
    Ok(())
}
