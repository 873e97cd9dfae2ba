//! `walbroker check`: judges the evidence of a run.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use walbroker_harness::checker::check_run;

use crate::output::write_output;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The evidence directory of `load`, or the `events` directory of `scenario run`
    evidence_directory: PathBuf,
    /// Override a key of the run's scenario, such as `faults` or `expect`
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    #[command(flatten)]
    output: ReportArguments,
}

#[derive(clap::Args)]
pub(crate) struct ReportArguments {
    /// Also write the report to this file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write delivery delay over time as CSV
    #[arg(long, value_name = "FILE")]
    series: Option<PathBuf>,
    /// Plot delivery delay over time as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments
        .output
        .check_evidence(&arguments.evidence_directory, &arguments.overrides)
}

impl ReportArguments {
    /// Empties the output files, so that a bad path fails before a run, and no old report remains.
    pub(crate) fn truncate_files(&self) -> anyhow::Result<()> {
        [&self.report, &self.series, &self.plot]
            .into_iter()
            .try_for_each(|path| write_file(path, ""))
    }

    /// Prints the report of a run, and fails if the run has a violation.
    pub(crate) fn check_evidence(
        &self,
        directory: &Path,
        overrides: &[String],
    ) -> anyhow::Result<()> {
        let verdict = check_run(directory, overrides)?;
        let report = serde_json::to_string_pretty(&verdict.report)? + "\n";
        write_file(&self.report, &report)?;
        write_file(&self.series, &verdict.series.format_csv())?;
        write_file(&self.plot, &verdict.series.format_svg()?)?;
        // A closed standard output counts as success, so it must not hide a violation.
        let output_result = write_output(report.as_bytes());
        eprint!("{}", verdict.report.saturation.format_warnings());
        let (count, violations) = (
            verdict.report.violation_count,
            verdict.violations.to_string(),
        );
        ensure!(
            count == 0,
            "violation_count is {count}\n{}",
            violations.trim_end()
        );
        output_result
    }
}

fn write_file(path: &Option<PathBuf>, text: &str) -> anyhow::Result<()> {
    path.iter().try_for_each(|path| {
        std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
    })
}
