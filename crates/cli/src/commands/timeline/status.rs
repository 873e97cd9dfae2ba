//! `timeline status`. It asks the replicas directly, so it works while the broker is down.

use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use serde::Serialize;
use walbroker_client::Client;
use walbroker_core::catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::progress::LeasePromise;
use walbroker_core::protocol::ReplicaState;
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term};

use super::TimelineArguments;
use super::blockers::{Blockers, Observation};
use crate::output::{format_optional, format_table, list_positions};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// How long a node may take to answer before it is shown as silent
    #[arg(long, value_name = "DURATION", default_value = "700ms", value_parser = humantime::parse_duration)]
    node_timeout: Duration,
}

#[derive(Serialize)]
struct TimelineStatus {
    #[serde(flatten)]
    spec: TimelineSpec,
    term: Option<Term>,
    upload_lease: Option<LeasePromise>,
    stream_epoch: Option<StreamEpoch>,
    stream_source: Option<NodeId>,
    consumer_node: Option<NodeId>,
    applied_lsn: Option<Lsn>,
    /// Whether a replica did not answer.
    is_incomplete: bool,
    replicas: Vec<ReplicaStatus>,
    blockers: Blockers,
}

#[derive(Serialize)]
struct ReplicaStatus {
    node: NodeId,
    state: Option<ReplicaState>,
    error: Option<String>,
}

pub(super) async fn print_status(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        target,
        node_timeout,
    } = arguments;
    let client = Client::connect_to_timeline(&target.client, target.timeline).await?;
    let spec = client.find_timeline(target.timeline).await?;
    let queries = spec
        .membership
        .iter_nodes()
        .map(|node| query_replica(&client, &spec, node, node_timeout));
    let (replicas, applied_lsn) = tokio::join!(
        join_all(queries),
        query_applied_lsn(&client, &spec, node_timeout)
    );
    let observation = Observation {
        spec,
        states: replicas
            .iter()
            .filter_map(|replica| Some((replica.node, replica.state.clone()?)))
            .collect(),
        applied_lsn,
    };
    let status = TimelineStatus {
        spec,
        term: observation
            .states
            .values()
            .map(|state| state.progress.term)
            .max(),
        upload_lease: observation.get_upload_lease(),
        stream_epoch: observation.get_stream_epoch(),
        stream_source: observation.find_stream_source(),
        consumer_node: client
            .get_catalog_client()
            .get_catalog()
            .get_consumer_node(spec.consumer),
        applied_lsn,
        is_incomplete: observation.states.len() < replicas.len(),
        replicas,
        blockers: observation.find_blockers(),
    };
    target.output.print_value(&status, format_status)
}

async fn query_replica(
    client: &Client,
    spec: &TimelineSpec,
    node: NodeId,
    timeout: Duration,
) -> ReplicaStatus {
    let query = client.get_reader().get_replica_state(node, spec.id);
    let (state, error) = match tokio::time::timeout(timeout, query).await {
        Ok(Ok(state)) => (Some(state), None),
        Ok(Err(error)) => (None, Some(error.to_string())),
        Err(_) => (None, Some(format!("no answer within {timeout:?}"))),
    };
    ReplicaStatus { node, state, error }
}

/// Reads the last page for its LSN. That page is almost never written, so the read does no I/O.
pub(super) async fn query_applied_lsn(
    client: &Client,
    spec: &TimelineSpec,
    timeout: Duration,
) -> Option<Lsn> {
    let reader = client.create_page_reader();
    Some(
        reader
            .get_page(spec.id, u32::MAX, spec.start_lsn, timeout)
            .await
            .ok()?
            .lsn,
    )
}

fn format_status(status: &TimelineStatus) -> String {
    let TimelineSpec { id, tenant, .. } = status.spec;
    let segment_size = ByteSize(status.spec.segment_size.to_bytes());
    let consumer_kind = match status.spec.consumer {
        ConsumerSpec::Shard(_) => "page server",
        ConsumerSpec::External(_) => "external consumer",
    };
    let consumer = format!("{consumer_kind} {}", format_optional(status.consumer_node));
    let upload_lease = status.upload_lease.map(|lease| {
        format!(
            "log node {}, epoch {}",
            format_optional(lease.holder),
            lease.epoch
        )
    });
    let stream_lease = status.stream_epoch.map(|StreamEpoch { claim, counter }| {
        format!(
            "log node {}, epoch {claim}.{counter}",
            format_optional(status.stream_source)
        )
    });
    let position_headers = list_positions(&Default::default())
        .map(|(name, _)| name.replace('_', " ").to_uppercase())
        .join("\t");
    let rows = status.replicas.iter().map(format_replica);
    let mut lines = vec![
        format!("timeline:         {id}, tenant {tenant}, {segment_size} segments"),
        format!(
            "term:             {}",
            format_optional(status.term.map(format_term))
        ),
        format!("upload lease:     {}", format_optional(upload_lease)),
        format!("streaming lease:  {}", format_optional(stream_lease)),
        format!(
            "consumer:         {consumer}, applied LSN {}\n",
            format_optional(status.applied_lsn)
        ),
        format_table(&format!("REPLICA\tTERM\t{position_headers}\tSTATE"), rows),
        format!("\ntrimming:   {}", status.blockers.trimming),
        format!("upload:     {}", status.blockers.upload),
        format!("streaming:  {}", status.blockers.streaming),
    ];
    if status.is_incomplete {
        lines.push("warning: the view is incomplete, because a replica did not answer".into());
    }
    lines.join("\n")
}

fn format_replica(replica: &ReplicaStatus) -> String {
    let node = replica.node;
    let Some(state) = &replica.state else {
        return format!(
            "{node}\t-\t-\t-\t-\t-\t-\t{}",
            format_optional(replica.error.as_ref())
        );
    };
    let condition = match state.alarm {
        Some(alarm) => format!("alarm: {alarm}"),
        None if state.progress.is_verified => "ok".into(),
        None => "unverified".into(),
    };
    let positions = list_positions(&state.progress).map(|(_, lsn)| lsn.to_string());
    let (term, positions) = (format_term(state.progress.term), positions.join("\t"));
    format!("{node}\t{term}\t{positions}\t{condition}")
}

fn format_term(term: Term) -> String {
    if term.is_sealed() {
        "sealed".into()
    } else {
        term.to_string()
    }
}
