//! Finds what still needs a timeline that is to be deleted.

use std::time::Duration;

use tokio::time::Instant;
use walbroker_catalog::Catalog;
use walbroker_client::{Client, ClientError};
use walbroker_core::TimelineId;
use walbroker_core::protocol::{IngestionState, IngestionStatus};
use walbroker_core::timeouts::INGESTION_REPORT_LIFETIME;

use crate::PostgresError;
use crate::backups::BACKUP_HOLD_PREFIX;
use crate::lineage::Lineage;
use crate::reports::IngestionReporter;

/// The replicas keep the last report of a stream that has ended, as just after `postgres remove`.
const STREAM_END_TIMEOUT: Duration = INGESTION_REPORT_LIFETIME.saturating_mul(3);

/// Fails if one of `timelines` is ingested, or if a hold keeps its log. It waits up to `timeout` for
/// the replicas. Their silence is no obstacle, because a timeline without a quorum must be deletable.
pub async fn require_unused(
    client: &Client,
    timelines: &[TimelineId],
    timeout: Duration,
) -> Result<(), PostgresError> {
    let lookup = client.get_catalog_client().look_up_timelines(timelines);
    let catalog = lookup.await.map_err(ClientError::from)?;
    let mut postgres_timelines = Vec::new();
    for spec in timelines.iter().filter_map(|&id| catalog.get_timeline(id)) {
        let timeline = spec.id;
        require_no_hold(&catalog, timeline, timeline)?;
        if !spec.is_postgres() {
            continue;
        }
        if let Some(database) = catalog.find_database(timeline)
            && database.timeline == timeline
            && database.server.is_some()
        {
            let name = database.name.clone();
            return Err(PostgresError::IngestedDatabase { timeline, name });
        }
        // The recovery of a base backup reads all later timelines of its lineage.
        let mut lineage = Lineage::default();
        lineage.load_ancestors(client, timeline).await?;
        let catalog = client.get_catalog_client().get_catalog();
        for ancestor in lineage.iter_specs() {
            require_no_hold(&catalog, timeline, ancestor.id)?;
        }
        postgres_timelines.push(timeline);
    }
    require_no_stream(client, &postgres_timelines, timeout).await
}

/// Waits up to [`STREAM_END_TIMEOUT`] for the end of each stream.
async fn require_no_stream(
    client: &Client,
    timelines: &[TimelineId],
    timeout: Duration,
) -> Result<(), PostgresError> {
    let reporter = IngestionReporter::start(client, None);
    let deadline = Instant::now() + STREAM_END_TIMEOUT;
    let is_streaming = |status: &Option<IngestionStatus>| {
        (status.as_ref()).is_some_and(|status| status.state == IngestionState::Streaming)
    };
    loop {
        // Each query waits for the reporter's next interval.
        let statuses = reporter.query_statuses(timelines, timeout).await;
        let Some(index) = statuses.iter().position(is_streaming) else {
            return Ok(());
        };
        if Instant::now() >= deadline {
            return Err(PostgresError::StreamingTimeline(timelines[index]));
        }
    }
}

/// Fails if `timeline` is live, and no later timeline of its lineage is.
pub async fn require_predecessor(
    client: &Client,
    timeline: TimelineId,
) -> Result<(), PostgresError> {
    let mut lineage = Lineage::default();
    if let Some(spec) = lineage.load_member(client, timeline).await? {
        if spec.is_postgres() {
            lineage.load_later(client, timeline).await?;
        }
        if lineage.get_newest().id == timeline {
            return Err(PostgresError::NoSuccessor(timeline));
        }
    }
    Ok(())
}

fn require_no_hold(
    catalog: &Catalog,
    timeline: TimelineId,
    holder: TimelineId,
) -> Result<(), PostgresError> {
    let Some(hold) = catalog.list_holds(holder).into_iter().next() else {
        return Ok(());
    };
    let is_postgres = (catalog.get_timeline(holder)).is_some_and(|spec| spec.is_postgres());
    Err(match hold.name.strip_prefix(BACKUP_HOLD_PREFIX) {
        Some(label) if is_postgres => PostgresError::NeededByBackup {
            timeline,
            label: label.to_owned(),
        },
        _ => PostgresError::HeldTimeline {
            timeline,
            holder,
            name: hold.name,
        },
    })
}
