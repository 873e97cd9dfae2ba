//! The state of named databases, which wakes no hibernating replica.

use std::collections::BTreeSet;
use std::iter::successors;
use std::time::Duration;

use serde::Serialize;
use walbroker_catalog::{Catalog, DatabaseSpec, Hold, TimelineSpec};
use walbroker_client::{Client, ClientError};
use walbroker_core::protocol::{IngestionCondition, IngestionState, IngestionStatus, SessionRole};
use walbroker_core::{Lsn, NodeId, TenantId};

use crate::backups::list_backups;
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
    /// The recorded backups that recover to `commit_lsn`, each with the start of its first segment.
    pub backups: Vec<Hold>,
    /// The other recorded backups, which a point-in-time recovery has left outside the history.
    pub abandoned_backups: Vec<Hold>,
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
    for name in BTreeSet::from_iter(names) {
        databases.push(require_database(client, name).await?);
    }
    let current_timelines = Vec::from_iter(databases.iter().map(|database| database.timeline));
    let identity = client.get_transport().get_own_identity();
    if let Some(&timeline) = current_timelines.first()
        && (identity.authorize_role(SessionRole::Client { tenant: None })).is_err()
    {
        return Err(ClientError::PermissionDenied { timeline, identity });
    }
    // Each round looks up one more ancestor of every database, and the timelines that its link skips.
    let (mut timelines, mut skipped_timelines) = (current_timelines.clone(), Vec::new());
    while !timelines.is_empty() {
        skipped_timelines.extend(&timelines);
        let catalog = client
            .get_catalog_client()
            .look_up_timelines(&std::mem::take(&mut skipped_timelines))
            .await?;
        for timeline in std::mem::take(&mut timelines) {
            if let Some(link) = catalog.get_link(timeline) {
                let numbers =
                    link.predecessor.get_postgres_timeline() + 1..timeline.get_postgres_timeline();
                skipped_timelines
                    .extend(numbers.map(|number| timeline.with_postgres_timeline(number)));
                timelines.push(link.predecessor);
            }
        }
    }
    let reporter = IngestionReporter::start(client, None);
    let statuses = reporter.query_statuses(&current_timelines, timeout).await;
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
    let find_predecessor = |&(spec, end_lsn): &(TimelineSpec, Lsn)| {
        let link = catalog
            .get_link(spec.id)
            .filter(|_| catalog.get_archive_start_lsn(&spec) == spec.start_lsn)?;
        let end_lsn = end_lsn.min(link.switch_lsn);
        Some((catalog.get_timeline(link.predecessor)?, end_lsn))
    };
    let members = Vec::from_iter(successors(Some((spec, Lsn(u64::MAX))), find_predecessor));
    let (mut backups, mut abandoned_backups) = (Vec::new(), Vec::new());
    for relative in catalog.iter_lineage(spec.id) {
        let member = members.iter().find(|(spec, _)| spec.id == relative.id);
        for backup in list_backups(catalog, relative.id) {
            if member.is_some_and(|&(_, end_lsn)| backup.lsn < end_lsn) {
                backups.push(backup);
            } else {
                abandoned_backups.push(backup);
            }
        }
    }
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
        start_lsn: (members.iter())
            .map(|(spec, _)| catalog.get_archive_start_lsn(spec))
            .min()?,
        commit_lsn: status.as_ref().map(|status| status.commit_lsn),
        backups,
        abandoned_backups,
    })
}
