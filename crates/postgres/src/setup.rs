//! Prepares a primary and a timeline for each other.

use walbroker_client::{Client, ClientError};
use walbroker_core::catalog::{ConsumerSpec, TimelineRequest, TimelineSpec};
use walbroker_core::{NodeId, TenantId};

use crate::connection::Connection;
use crate::{PostgresError, PrimarySettings};

/// Creates a replication slot on the primary, and a timeline that starts at its current segment.
/// `consumer` is the node id under which a standby reports its restart points.
pub async fn create_timeline(
    client: &Client,
    primary: &PrimarySettings,
    tenant: TenantId,
    consumer: NodeId,
) -> Result<TimelineSpec, PostgresError> {
    client
        .get_transport()
        .require_administrator()
        .map_err(ClientError::from)?;
    let mut connection = Connection::open(primary).await?;
    let segment_size = connection.get_segment_size().await?;
    let timeline = connection.identify_system().await?.0.generate_timeline_id();
    connection.create_slot(timeline).await?;
    // Only a position that is read after the slot exists is certain to be retained.
    let (_, flush_lsn) = connection.identify_system().await?;
    let request = TimelineRequest {
        tenant,
        segment_size,
        start_lsn: segment_size.round_down(flush_lsn),
        consumer: Some(ConsumerSpec::External(consumer)),
        ..TimelineRequest::new(timeline)
    };
    match client
        .get_catalog_client()
        .create_timelines(&[request])
        .await
    {
        Ok(specs) => Ok(specs[0]),
        Err(error) => {
            // A slot that nothing advances would fill the primary's disk.
            if let Err(error) = connection.drop_slot(timeline).await {
                tracing::error!(%timeline, %error, "cannot drop the timeline's replication slot");
            }
            Err(ClientError::from(error).into())
        }
    }
}
