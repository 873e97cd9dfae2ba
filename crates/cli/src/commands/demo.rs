//! `walbroker demo`: a small scenario, with a verdict on each promise.

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use walbroker_harness::checker::check_run;
use walbroker_harness::report::Report;
use walbroker_harness::runner::{EVIDENCE_DIRECTORY, RunSettings, run_scenario};
use walbroker_harness::scenario::apply_overrides;
use walbroker_service::listen_for_shutdown;

use crate::output::{OutputArguments, format_optional, format_table};

const INTRODUCTION: &str = "\
This demo runs a cluster of real processes in a temporary directory. Under load through a
gateway, it kills and restarts a log node and the broker. A checker then judges the history.
";

pub(crate) async fn run_command(output: OutputArguments) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    eprintln!("{INTRODUCTION}");
    let mut temporary_directory = tempfile::TempDir::with_prefix("walbroker-demo-")?;
    let directory = temporary_directory.path().join("cluster");
    let store = toml::Value::try_from(temporary_directory.path().join("store"))?;
    let settings = RunSettings {
        binary: std::env::current_exe()?,
        directory: directory.clone(),
        scenario_text: apply_overrides(
            include_str!("demo.toml"),
            &[format!("fleet.store={store}")],
        )?,
        report_progress: |message| eprintln!("{message}"),
        totals_interval: Some(std::time::Duration::from_secs(1)),
    };
    let result = shutdown
        .run_until_cancelled(run_scenario(settings))
        .await
        .context("interrupted")?;
    let result = result.and_then(|()| {
        let verdict = check_run(&directory.join(EVIDENCE_DIRECTORY), &[])?;
        ensure!(
            verdict.report.violation_count == 0,
            "the checker found violations\n{}",
            verdict.violations
        );
        Ok(verdict.report)
    });
    temporary_directory.disable_cleanup(result.is_err());
    let report = result.with_context(|| {
        format!(
            "the demo failed, and its files are in {}",
            directory.display()
        )
    })?;
    output.print_value(&report, format_report)
}

/// Summarizes a run that has no violation.
fn format_report(report: &Report) -> String {
    let Report {
        clients,
        segments,
        streams,
        ..
    } = report;
    let format_millis =
        |value: Option<f64>| format_optional(value.map(|millis| format!("{millis:.0} ms")));
    let rows = [
        format!(
            "retention\tall {} acknowledged records read back; {} trimmed from their 3 replicas",
            clients.records_acked,
            ByteSize(segments.bytes_trimmed)
        ),
        format!(
            "upload\t{} segments stored with the right content; worst lag {}",
            segments.segments_uploaded,
            format_millis(segments.upload_lag_max_ms)
        ),
        format!(
            "streaming\tevery record applied in order; delay p99 {}, worst {}",
            format_millis(streams.delivery_p99_ms),
            format_millis(streams.worst_stall_ms)
        ),
        format!(
            "soft state\tno early trim or second lease holder; the broker rebuilt its view in {}",
            format_millis(report.recovery.view_rebuild_ms)
        ),
    ];
    format!(
        "\n{}\n\nAll four promises held. `walbroker cluster up` starts a cluster for your own data.",
        format_table("PROMISE\tEVIDENCE", rows)
    )
}
