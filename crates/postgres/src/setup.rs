//! Prepares a primary and a timeline for each other.

use walbroker_client::{Client, ClientError};
use walbroker_core::catalog::{ConsumerSpec, MAX_POSTGRES_TIMELINE, TimelineRequest, TimelineSpec};
use walbroker_core::{NodeId, TenantId, TimelineId};

use crate::promotion::{Successor, find_predecessor};
use crate::server::Server;
use crate::{PostgresError, PrimarySettings};

/// How to create a primary's timeline.
#[derive(Clone, Debug, clap::Args)]
pub struct TimelineSettings {
    /// Node id under which a standby reports its restart point, up to which log nodes then trim; no
    /// log node or page server may have it [default: none, and WAL is trimmed once it is stored]
    #[arg(long, value_name = "ID", value_parser = ConsumerSpec::parse_external_id)]
    pub consumer: Option<NodeId>,
    /// Owner of the timeline
    #[arg(long, value_name = "ID", default_value = "0")]
    pub tenant: TenantId,
    /// Timeline from which the server was promoted [default: the one that its history names]
    #[arg(long, value_name = "TIMELINE")]
    pub predecessor: Option<TimelineId>,
    /// Link although the server lacks confirmed WAL, as after a point-in-time recovery; later
    /// recoveries then follow this server
    #[arg(long)]
    pub branch: bool,
    /// Link to no predecessor, as for a clone; no earlier base backup can recover this timeline
    #[arg(long, conflicts_with_all = ["predecessor", "branch"])]
    pub independent: bool,
}

/// Creates a replication slot on the primary, and its timeline. That of a promoted server continues
/// its sealed predecessor. Any other starts at the server's current segment.
pub async fn create_timeline(
    client: &Client,
    primary: &PrimarySettings,
    settings: &TimelineSettings,
) -> Result<TimelineSpec, PostgresError> {
    require_administrator(client)?;
    let mut server = Server::connect(primary).await?;
    if server.source.postgres_timeline > MAX_POSTGRES_TIMELINE {
        return Err(PostgresError::TimelineNumber(
            server.source.postgres_timeline,
        ));
    }
    let predecessor = match settings.predecessor {
        Some(timeline) => Some(timeline),
        None if settings.independent => None,
        None => find_predecessor(client, &server, settings.tenant).await?,
    };
    let consumer = settings
        .consumer
        .map_or(ConsumerSpec::NONE, ConsumerSpec::External);
    if let Some(predecessor) = predecessor {
        let successor = Successor {
            client,
            predecessor: client.find_timeline(predecessor).await?,
            tenant: settings.tenant,
            consumer,
            may_branch: settings.branch,
            may_seal: false,
        };
        return successor.link_server(primary, server).await;
    }
    let timeline = server.source.generate_timeline_id();
    server.connection.create_slot(timeline).await?;
    // Only a position that is read after the slot exists is certain to be retained.
    let (_, flush_lsn) = server.connection.identify_system().await?;
    let request = TimelineRequest {
        tenant: settings.tenant,
        segment_size: server.segment_size,
        start_lsn: server.segment_size.round_down(flush_lsn),
        consumer: Some(consumer),
        ..TimelineRequest::new(timeline)
    };
    match client
        .get_catalog_client()
        .create_timelines(&[request])
        .await
    {
        Ok(specs) => Ok(specs[0]),
        Err(error) => {
            drop_unused_slot(primary, timeline).await;
            Err(ClientError::from(error).into())
        }
    }
}

pub(crate) fn require_administrator(client: &Client) -> Result<(), ClientError> {
    Ok(client.get_transport().require_administrator()?)
}

/// A slot that nothing advances would fill the primary's disk.
pub(crate) async fn drop_unused_slot(primary: &PrimarySettings, timeline: TimelineId) {
    let drop_slot = async {
        Server::connect(primary)
            .await?
            .connection
            .drop_slot(timeline)
            .await
    };
    if let Err(error) = drop_slot.await {
        tracing::error!(%timeline, %error, "cannot drop the timeline's replication slot");
    }
}
