//! `timeline repair`: resumes a timeline at the end of its best log.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use walbroker_client::Client;
use walbroker_core::Lsn;
use walbroker_core::catalog::ConsumerSpec;
use walbroker_core::protocol::Alarm;

use super::TimelineArguments;
use super::diagnosis::query_applied_lsn;

const PAGE_SERVER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// Confirms the LSN at which the log resumes. Anything committed above it is given up
    #[arg(long, value_name = "LSN")]
    end_lsn: Option<Lsn>,
}

pub(super) async fn repair_timeline(arguments: Arguments) -> anyhow::Result<()> {
    let target = arguments.target;
    let client = Client::connect_to_timeline(&target.client, target.timeline).await?;
    let (spec, reader) = (
        client.find_timeline(target.timeline).await?,
        client.get_reader(),
    );
    let mut states = Vec::new();
    for node in spec.membership.iter_nodes() {
        let state = reader.get_replica_state(node, spec.id).await;
        states.push(state.with_context(|| format!("log node {node} may hold a longer log"))?);
    }
    let positions = states.iter().map(|state| state.get_position());
    let end_lsn = positions.max().unwrap_or_default().end_lsn;
    let witnessed_lsns = states.iter().map(|state| state.witnessed_lsn);
    let witnessed_lsn = witnessed_lsns.max().unwrap_or_default();
    ensure!(
        witnessed_lsn > end_lsn
            || states
                .iter()
                .any(|state| state.alarm == Some(Alarm::LogLost)),
        "timeline {} needs no repair: its best log ends at LSN {end_lsn}, which covers every known commit",
        spec.id
    );

    // New appends would contradict bytes that already have a copy outside the log nodes.
    let mut copied_lsns: Vec<_> =
        (states.iter().map(|state| state.progress.uploaded_lsn)).collect();
    if matches!(spec.consumer, ConsumerSpec::Shard(_)) {
        let applied_lsn = query_applied_lsn(&client, &spec, PAGE_SERVER_TIMEOUT).await;
        copied_lsns.push(applied_lsn.context("the page server does not report its position")?);
    }
    if let Some(copied_lsn) = copied_lsns.into_iter().max().filter(|&lsn| lsn > end_lsn) {
        bail!(
            "the best log ends at LSN {end_lsn}, but bytes up to LSN {copied_lsn} were uploaded or applied: copy what you need to a new timeline"
        );
    }
    ensure!(
        arguments.end_lsn == Some(end_lsn),
        "the best log ends at LSN {end_lsn}, and a higher LSN was called committed. If that was false, or you accept the loss, add --end-lsn {end_lsn}"
    );

    // During the first pass, an unverified replica can learn the LSN again from a later one.
    for node in [spec.membership; 2].iter().flat_map(|it| it.iter_nodes()) {
        let state = (reader.reset_witness(node, spec.id, end_lsn).await)
            .with_context(|| format!("cannot repair the replica on log node {node}"))?;
        ensure!(
            state.witnessed_lsn <= end_lsn.max(state.progress.commit_lsn),
            "log node {node} keeps witnessed_lsn {}: upgrade it from version 0.2.0 first",
            state.witnessed_lsn
        );
    }
    target
        .output
        .print_value(&json!({"timeline": spec.id, "end_lsn": end_lsn}), |_| {
            format!("timeline {} resumes at LSN {end_lsn}", spec.id)
        })
}
