//! Lets a PostgreSQL standby stand in for a timeline's page server.

use std::collections::BTreeSet;
use std::time::Duration;

use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_client::progress::{BrokerStatus, Participant, ProgressClient, Reporter};
use walbroker_client::{Client, ClientError};
use walbroker_core::progress::{Incarnation, NodeRole, Progress};
use walbroker_core::{Lsn, TimelineId};

use crate::lineage::Lineage;
use crate::names::parse_timeline_number;
use crate::{PostgresError, WalFileName};

/// Reports the start of `restart_file` as the `page_durable_lsn` of its timeline in the lineage of
/// `timeline`, and returns it once a quorum of replicas has received it.
///
/// `restart_file` is the `%r` of `archive_cleanup_command`: the first WAL file that the standby
/// needs after a crash. It needs no earlier timeline, so each of those is released up to its end.
pub async fn report_restart_point(
    client: &Client,
    brokers: &[String],
    timeline: TimelineId,
    restart_file: &str,
    timeout: Duration,
) -> Result<Lsn, PostgresError> {
    let current = timeline.with_postgres_timeline(parse_timeline_number(restart_file)?);
    let spec = client.find_timeline(current).await?;
    let file = WalFileName::parse(restart_file, spec.segment_size)?;
    let lsn = spec.segment_size.get_range(file.segment).start;
    let result = report_durable_lsn(client, brokers, &spec, lsn, timeout).await;

    let mut lineage = Lineage::default();
    lineage.load_relatives(client, current).await?;
    let configured = lineage.iter_specs().find(|spec| spec.id == timeline);
    // Any other id may belong to a consumer that still needs the WAL.
    let own_consumers = [spec.consumer, configured.unwrap_or(&spec).consumer];
    for earlier in lineage.iter_specs().rev() {
        if earlier.id < current
            && earlier.consumer != ConsumerSpec::NONE
            && own_consumers.contains(&earlier.consumer)
        {
            let end_lsn = client.get_reader().get_commit_lsn(earlier.id).await?;
            report_durable_lsn(client, brokers, earlier, end_lsn, timeout).await?;
        }
    }
    result.map(|()| lsn)
}

async fn report_durable_lsn(
    client: &Client,
    brokers: &[String],
    spec: &TimelineSpec,
    lsn: Lsn,
    timeout: Duration,
) -> Result<(), PostgresError> {
    let timeline = spec.id;
    let node = match spec.consumer {
        ConsumerSpec::NONE | ConsumerSpec::Shard(_) => {
            return Err(PostgresError::NotExternal(timeline));
        }
        ConsumerSpec::External(node) => node,
    };
    let participant = Participant {
        cluster: client.get_catalog_client().get_catalog().get_cluster_id(),
        reporter: Some(Reporter {
            node,
            role: NodeRole::PageServer,
            rack: "external".to_owned(),
            incarnation: Incarnation::default(),
        }),
    };
    let progress = ProgressClient::start(client.get_transport(), brokers, participant)
        .map_err(ClientError::from)?;
    progress.register_timeline(timeline, Some(spec.tenant));
    progress.publish_progress(
        timeline,
        Progress {
            flush_lsn: lsn,
            commit_lsn: lsn,
            page_durable_lsn: lsn,
            ..Progress::default()
        },
    );

    // The broker withdraws the report when this process exits. The replicas pass it on.
    let wait_for_quorum = async {
        let mut confirming_nodes = BTreeSet::new();
        while !spec
            .membership
            .has_quorum(|node| confirming_nodes.contains(&node))
        {
            let reports = progress.next_updates().await.reports.into_iter();
            confirming_nodes.extend(
                reports
                    .filter(|report| report.progress.page_durable_lsn >= lsn)
                    .map(|report| report.node),
            );
        }
    };
    match tokio::time::timeout(timeout, wait_for_quorum).await {
        Ok(()) => Ok(()),
        Err(_) => {
            let statuses: Vec<_> = progress
                .get_broker_statuses()
                .iter()
                .map(describe_broker)
                .collect();
            Err(PostgresError::Unconfirmed {
                timeout,
                brokers: statuses.join("; "),
            })
        }
    }
}

fn describe_broker(status: &BrokerStatus) -> String {
    format!(
        "broker {}: {}",
        status.address,
        status.last_error.as_deref().unwrap_or("no error")
    )
}
