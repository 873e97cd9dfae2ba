//! `timeline status`.

use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use serde::Serialize;
use walbroker_catalog::{ConsumerSpec, Hold, TimelineSpec};
use walbroker_client::Client;
use walbroker_core::progress::LeasePromise;
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term};
use walbroker_health::{Blockers, Finding, HealthState, ReplicaHealth};
use walbroker_proto::Identity;

use super::TimelineArguments;
use super::diagnosis::{ReplicaStatus, TimelineDiagnosis, inspect_timeline};
use super::postgres_writer::PostgresWriter;
use crate::brokers::BrokerAddresses;
use crate::health::{CheckArguments, format_findings, format_state};
use crate::output::{format_optional, format_table, list_positions};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// How long a node may take to answer before it is shown as silent
    #[arg(long, value_name = "DURATION", default_value = "700ms", value_parser = humantime::parse_duration)]
    node_timeout: Duration,
    /// Address of a broker, which tells a dead node from an unreachable one; it is optional
    #[arg(long = "broker", value_name = "HOST:PORT", value_delimiter = ',')]
    brokers: Vec<String>,
    #[command(flatten)]
    check: CheckArguments,
}

#[derive(Serialize)]
struct TimelineStatus {
    #[serde(flatten)]
    spec: TimelineSpec,
    health: HealthState,
    findings: Vec<Finding>,
    term: Option<Term>,
    trim_lsn: Option<Lsn>,
    upload_lease: Option<LeasePromise>,
    stream_epoch: Option<StreamEpoch>,
    stream_source: Option<NodeId>,
    consumer_node: Option<NodeId>,
    applied_lsn: Option<Lsn>,
    holds: Vec<Hold>,
    /// Of a branch, whose `start_lsn` is its fork.
    parent: Option<walbroker_core::TimelineId>,
    ingest: Option<PostgresWriter>,
    /// Whether a replica did not answer.
    is_incomplete: bool,
    replicas: Vec<ReplicaStatus>,
    replica_health: Vec<ReplicaHealth>,
    blockers: Blockers,
}

pub(super) async fn print_status(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        target,
        node_timeout,
        brokers,
        check,
    } = arguments;
    let client =
        Client::connect_to_timeline(&target.client.to_store_reader(), target.timeline).await?;
    let spec = client.find_timeline(target.timeline).await?;
    // The replicas' refusals would otherwise be diagnosed as faults of their nodes.
    let identity = client.get_transport().get_own_identity();
    let is_other_consumer = identity
        .get_consumer_id()
        .is_some_and(|node| spec.consumer != ConsumerSpec::External(node));
    ensure!(
        !is_other_consumer && !matches!(identity, Identity::Reader(_) | Identity::Provisioner),
        "permission denied: the certificate of {identity} may not ask the replicas of timeline {}, but `timeline watch` shows its progress",
        spec.id
    );
    let TimelineDiagnosis {
        replicas,
        applied_lsn,
        mut health,
    } = inspect_timeline(&client, &spec, &BrokerAddresses { brokers }, node_timeout).await;
    let catalog = client.get_catalog_client().get_catalog();
    let ingest = PostgresWriter::from_replicas(&spec, &replicas);
    if let Some(blocker) = ingest
        .as_ref()
        .and_then(PostgresWriter::find_commit_blocker)
    {
        health.blockers.commits = format!("{blocker}; otherwise {}", health.blockers.commits);
    }
    let status = TimelineStatus {
        spec,
        health: health.diagnosis.state,
        findings: health.diagnosis.findings,
        term: health.term,
        trim_lsn: health.trim_lsn,
        upload_lease: health.upload_lease,
        stream_epoch: health.stream_epoch,
        stream_source: health.stream_source,
        consumer_node: catalog.get_consumer_node(spec.consumer),
        applied_lsn,
        holds: catalog.list_holds(spec.id),
        parent: catalog.get_branch(spec.id).map(|branch| branch.parent),
        ingest,
        is_incomplete: replicas.iter().any(|replica| replica.state.is_none()),
        replicas,
        replica_health: health.replicas,
        blockers: health.blockers,
    };
    check.check_state(
        status.health,
        target.output.print_value(&status, format_status),
    )
}

fn format_status(status: &TimelineStatus) -> String {
    let TimelineSpec { id, tenant, .. } = status.spec;
    let segment_size = ByteSize(status.spec.segment_size.to_bytes());
    let [node, applied_lsn] = [
        format_optional(status.consumer_node),
        format_optional(status.applied_lsn),
    ];
    let consumer = match status.spec.consumer {
        ConsumerSpec::NONE => "no consumer".to_owned(),
        ConsumerSpec::Shard(_) => format!("page server {node}, applied LSN {applied_lsn}"),
        ConsumerSpec::External(_) => format!("external consumer {node}"),
    };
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
    let rows = (status.replicas.iter().zip(&status.replica_health)).map(format_replica);
    let format_hold =
        |hold: &Hold| format!("\nhold:             {} at LSN {}", hold.name, hold.lsn);
    let holds = status.holds.iter().map(format_hold);
    let fork_lsn = status.spec.start_lsn;
    let origin = status
        .parent
        .map(|parent| format!(", branch of {parent} at LSN {fork_lsn}"));
    let origin = origin.unwrap_or_default();
    let mut lines = vec![
        format!("timeline:         {id}, tenant {tenant}, {segment_size} segments{origin}"),
        format!("health:           {}", status.health),
        format!(
            "term:             {}",
            format_optional(status.term.map(format_term))
        ),
        format!("trim point:       LSN {}", format_optional(status.trim_lsn)),
        format!("upload lease:     {}", format_optional(upload_lease)),
        format!("streaming lease:  {}", format_optional(stream_lease)),
        format!("consumer:         {consumer}{}\n", String::from_iter(holds)),
        format_table(&format!("REPLICA\tTERM\t{position_headers}\tSTATE"), rows),
        format!("\ncommits:    {}", status.blockers.commits),
        format!("trimming:   {}", status.blockers.trimming),
        format!("upload:     {}", status.blockers.upload),
        format!("streaming:  {}", status.blockers.streaming),
    ];
    if let Some(ingest) = &status.ingest {
        lines.push(format!("ingest:     {}", ingest.format_summary()));
    }
    if status.is_incomplete {
        lines.push("warning: the view is incomplete, because a replica did not answer".into());
    }
    lines.extend(format_findings(&status.findings));
    lines.join("\n")
}

fn format_replica((replica, health): (&ReplicaStatus, &ReplicaHealth)) -> String {
    let (node, condition) = (
        replica.node,
        format_state(health.state, health.cause.as_deref()),
    );
    let Some(state) = &replica.state else {
        let error = format_optional(replica.error.as_ref());
        return format!("{node}\t-\t-\t-\t-\t-\t-\t{condition} ({error})");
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
