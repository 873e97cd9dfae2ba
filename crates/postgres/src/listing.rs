//! The state of named databases, which wakes no hibernating replica.

use std::iter::successors;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use walbroker_catalog::{Catalog, DatabaseSpec, Hold, TimelineSpec};
use walbroker_client::{Client, ClientError};
use walbroker_core::protocol::{IngestionCondition, IngestionState, IngestionStatus};
use walbroker_core::{Lsn, NodeId, TenantId};

use crate::backups::BACKUP_HOLD_PREFIX;
use crate::databases::require_database;
use crate::reports::IngestionReporter;

/// One line of `postgres list`.
#[derive(Debug, Serialize)]
pub struct DatabaseStatus {
    #[serde(flatten)]
    pub database: DatabaseSpec,
    pub tenant: TenantId,
    /// `streaming`, `stopped`, `absent`, `sealed` or `unknown`, the last also if no quorum has answered.
    pub state: &'static str,
    /// The gateway that streams it, or that reports `error`. `None` also for `postgres ingest`.
    pub gateway: Option<NodeId>,
    /// The primary's WAL that is not yet committed, while it streams.
    pub lag_bytes: Option<u64>,
    pub error: Option<String>,
    /// The WAL from here to `commit_lsn` is readable without a gap.
    pub start_lsn: Lsn,
    pub commit_lsn: Option<Lsn>,
    /// The recorded backups, each with the start of its first segment.
    pub backups: Vec<Hold>,
}

/// Describes the databases `names`, or all if it is empty. It waits up to `timeout` for the replicas.
pub async fn list_databases(
    client: &Client,
    names: &[String],
    timeout: Duration,
) -> Result<Vec<DatabaseStatus>, ClientError> {
    let mut databases = Vec::new();
    if names.is_empty() {
        let catalog = client.get_catalog_client().look_up_all_databases().await?;
        databases.extend(catalog.iter_databases().cloned());
    }
    for name in names {
        databases.push(require_database(client, name).await?);
    }
    // Each round looks up one more ancestor of every database.
    let mut timelines = Vec::from_iter(databases.iter().map(|database| database.timeline));
    while !timelines.is_empty() {
        let catalog = client
            .get_catalog_client()
            .look_up_timelines(&timelines)
            .await?;
        let links = timelines
            .iter()
            .filter_map(|&timeline| catalog.get_link(timeline));
        timelines = links.map(|link| link.predecessor).collect();
    }
    let reporter = IngestionReporter::start(client, None);
    let query_status = async |database: &DatabaseSpec| {
        let mut handle = reporter.add_timeline(database.timeline);
        tokio::time::timeout(timeout, handle.query_status())
            .await
            .ok()
    };
    let statuses = join_all(databases.iter().map(query_status)).await;
    let catalog = client.get_catalog_client().get_catalog();
    let entries = databases.into_iter().zip(statuses);
    Ok(entries
        .filter_map(|(database, status)| build_status(&catalog, database, status))
        .collect())
}

/// Returns `None` if the database has been deleted meanwhile.
fn build_status(
    catalog: &Catalog,
    database: DatabaseSpec,
    status: Option<IngestionStatus>,
) -> Option<DatabaseStatus> {
    let spec = catalog.get_timeline(database.timeline)?;
    // An expiry in a timeline leaves a gap after its predecessor.
    let find_predecessor = |spec: &TimelineSpec| {
        let link = catalog
            .get_link(spec.id)
            .filter(|_| catalog.get_archive_start_lsn(spec) == spec.start_lsn)?;
        catalog.get_timeline(link.predecessor)
    };
    let members = successors(Some(spec), find_predecessor);
    let mut backups = Vec::from_iter(members.clone().flat_map(|spec| catalog.list_holds(spec.id)));
    backups.retain_mut(|hold| {
        let label = hold
            .name
            .strip_prefix(BACKUP_HOLD_PREFIX)
            .map(str::to_owned);
        label.map(|label| hold.name = label).is_some()
    });
    backups.sort_by_key(|hold| hold.lsn);
    // A stopped server's refusal of connections is no error.
    let report = status
        .as_ref()
        .filter(|status| status.state != IngestionState::Stopped)
        .and_then(|status| status.report.as_ref());
    Some(DatabaseStatus {
        database,
        tenant: spec.tenant,
        state: match status.as_ref().map(|status| status.state) {
            Some(IngestionState::Streaming) => "streaming",
            Some(IngestionState::Stopped) => "stopped",
            Some(IngestionState::Absent) => "absent",
            Some(IngestionState::Sealed) => "sealed",
            Some(IngestionState::Unknown) | None => "unknown",
        },
        gateway: report.and_then(|report| report.gateway),
        lag_bytes: report.and_then(|report| match report.condition {
            IngestionCondition::Streaming(lag_bytes) => Some(lag_bytes),
            _ => None,
        }),
        error: report.and_then(|report| Some(report.condition.get_error()?.to_owned())),
        start_lsn: members
            .map(|spec| catalog.get_archive_start_lsn(&spec))
            .min()?,
        commit_lsn: status.as_ref().map(|status| status.commit_lsn),
        backups,
    })
}
