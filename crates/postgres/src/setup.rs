//! Prepares a primary and a timeline for each other.

use std::collections::BTreeMap;

use walbroker_catalog::{
    CatalogError, Change, ConsumerSpec, DatabaseSpec, MAX_POSTGRES_TIMELINE, TimelineRequest,
    TimelineSpec,
};
use walbroker_client::{Client, ClientError};
use walbroker_core::{NodeId, TenantId, TimelineId};
use walbroker_remote_store::StoreError;

use crate::connection::Connection;
use crate::databases::require_database;
use crate::initial_history::save_initial_history;
use crate::names::SlotName;
use crate::promotion::{Successor, find_predecessor, read_seal_promise};
use crate::replication::SlotState;
use crate::requirements::{needs_standby_name, set_standby_name};
use crate::server::Server;
use crate::slots::SlotManager;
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
/// its sealed predecessor. Any other starts at the server's current segment. Unless
/// `settings.independent` is set, a repetition creates no second timeline.
pub async fn create_timeline(
    client: &Client,
    primary: &PrimarySettings,
    settings: &TimelineSettings,
) -> Result<TimelineSpec, PostgresError> {
    require_administrator(client)?;
    prepare_timeline(client, primary, settings, None).await
}

pub(crate) async fn connect_to_primary(primary: &PrimarySettings) -> Result<Server, PostgresError> {
    // The end of recovery changes the server's timeline, so it must precede the identification.
    let mut connection = Connection::open_replication(primary).await?;
    connection.require_primary().await?;
    let server = Server::from_connection(connection).await?;
    match server.source.postgres_timeline {
        ..=MAX_POSTGRES_TIMELINE => Ok(server),
        number => Err(PostgresError::TimelineNumber(number)),
    }
}

/// Like [`create_timeline`]. A new lineage gets `name` in the same commit, so a repetition finds it.
pub(crate) async fn prepare_timeline(
    client: &Client,
    primary: &PrimarySettings,
    settings: &TimelineSettings,
    name: Option<&str>,
) -> Result<TimelineSpec, PostgresError> {
    let mut server = connect_to_primary(primary).await?;
    let predecessor = match settings.predecessor {
        Some(timeline) => Some(timeline),
        None if settings.independent => None,
        None => find_predecessor(client, &server, settings.tenant).await?,
    };
    let consumer = settings
        .consumer
        .map_or(ConsumerSpec::NONE, ConsumerSpec::External);
    if let Some(predecessor) = predecessor {
        let catalog = client.get_catalog_client().get_catalog();
        if let Some(other) = catalog
            .find_database(predecessor)
            .filter(|_| name.is_some())
        {
            let (name, timeline, tenant) = (other.name.clone(), other.timeline, settings.tenant);
            return Err(PostgresError::OtherDatabase {
                name,
                timeline,
                tenant,
            });
        }
        let successor = Successor {
            client,
            slots: SlotManager::new(primary),
            predecessor: client.find_timeline(predecessor).await?,
            tenant: settings.tenant,
            consumer,
            may_branch: settings.branch,
            may_seal: false,
            is_named: name.is_some(),
        };
        return successor.link_server(server).await;
    }
    if !settings.independent {
        require_no_timeline(client, &mut server, settings.tenant, name).await?;
    }
    let needs_standby_name = needs_standby_name(&mut server.connection, primary).await?;
    server.require_no_other_slot(client, None).await?;
    let timeline = server.source.generate_timeline_id();
    // A permanent slot without a timeline would fill the primary's disk after an interruption.
    let temporary_slot = server.connection.create_temporary_slot().await?;
    // Only a position that is read after the slot exists is certain to be retained.
    let (_, flush_lsn) = server.connection.identify_system().await?;
    let request = TimelineRequest {
        tenant: settings.tenant,
        segment_size: server.segment_size,
        start_lsn: server.segment_size.round_down(flush_lsn),
        consumer: Some(consumer),
        ..TimelineRequest::new(timeline)
    };
    // With a name, a repetition completes the work.
    let build_pending_error = |cause| match name {
        Some(_) => cause,
        None => PostgresError::CreationPending {
            timeline,
            cause: Box::new(cause),
        },
    };
    let naming = name.map(|name| {
        let (name, server) = (name.to_owned(), None);
        Change::PutDatabase(DatabaseSpec {
            name,
            timeline,
            server,
        })
    });
    let catalog_client = client.get_catalog_client();
    let spec = match catalog_client
        .create_timelines_with(&[request], Vec::from_iter(naming))
        .await
    {
        Ok(specs) => specs[0],
        Err(error @ (StoreError::Catalog(_) | StoreError::CatalogRefusal(_))) => {
            // An overlapping command may have taken the name.
            if let Some(name) = name
                && let Ok(database) = require_database(client, name).await
            {
                return Err(PostgresError::AlreadyInitialized(database.timeline));
            }
            return Err(ClientError::from(error).into());
        }
        Err(error) => return Err(build_pending_error(ClientError::from(error).into())),
    };
    let history = server.history.clone();
    let create_slot = async {
        server.connection.drop_slot(temporary_slot).await?;
        drop(server);
        SlotManager::new(primary)
            .retain_wal(SlotName::Ingest(timeline), spec.start_lsn)
            .await
    };
    create_slot.await.map_err(build_pending_error)?;
    // Only `pg_rewind` needs this file, and a role that may only replicate cannot write it.
    if !history.0.is_empty()
        && let Err(error) = save_initial_history(primary, timeline, &history).await
    {
        // Client commands log only this level by default.
        tracing::error!(%error, "the timeline is created, but init cannot save the server's timeline history, which pg_rewind needs: take base backups with --wal-method stream");
    }
    // Commits wait from here on, so no refusal may follow.
    if needs_standby_name && let Err(cause) = set_standby_name(primary).await {
        let cause = Box::new(cause);
        return Err(PostgresError::StandbyNamePending { timeline, cause });
    }
    Ok(spec)
}

/// Fails if the server may be the primary of an existing timeline, whose base backups would miss the
/// commits of a new one: it has that timeline's slot, or `tenant` owns the timeline. Nothing tells a
/// primary that has lost its slot from a copy of its data directory, except that both have names.
async fn require_no_timeline(
    client: &Client,
    server: &mut Server,
    tenant: TenantId,
    name: Option<&str>,
) -> Result<(), PostgresError> {
    let catalog = client
        .get_catalog_client()
        .look_up_all_timelines()
        .await
        .map_err(ClientError::from)?;
    // The newest timeline of each lineage, by the id that the server's own has in that lineage.
    let mut lineages = BTreeMap::<_, TimelineSpec>::new();
    for spec in catalog.iter_timelines() {
        let timeline = spec
            .id
            .with_postgres_timeline(server.source.postgres_timeline);
        // A lineage that starts at a later number has never had a server with this one.
        if spec.is_postgres()
            && spec.id.high == server.source.system_id
            && spec.id >= timeline
            && catalog.require_timeline(timeline) != Err(CatalogError::UnknownTimeline(timeline))
        {
            let newest = lineages.entry(timeline).or_insert(spec);
            *newest = std::cmp::max_by_key(*newest, spec, |spec| spec.id);
        }
    }
    let mut candidates = Vec::new();
    for (timeline, newest) in lineages {
        let mut has_slot = async |slot| {
            let state = server.connection.read_slot(slot).await;
            state.map(|state| state != SlotState::Missing)
        };
        // A standby that crashes during its promotion can restart as a primary on the sealed timeline.
        if has_slot(SlotName::Failover(timeline)).await? {
            return Err(PostgresError::FencedPrimary(timeline));
        }
        let has_slot = has_slot(SlotName::Ingest(timeline)).await?;
        let other_name = catalog
            .find_database(timeline)
            .map(|database| &*database.name);
        let is_other_database = name
            .zip(other_name)
            .is_some_and(|(own, other)| own != other);
        if has_slot || newest.tenant == tenant && !is_other_database {
            let is_sealed = newest.id != timeline || read_seal_promise(client, &newest).await?;
            candidates.push((has_slot, !is_sealed, timeline));
        }
    }
    // The error names the likeliest: one with a slot, and then an unsealed one.
    match candidates.into_iter().max() {
        None => Ok(()),
        Some((_, true, timeline)) => Err(PostgresError::AlreadyInitialized(timeline)),
        Some((_, false, timeline)) => Err(PostgresError::FencedPrimary(timeline)),
    }
}

pub(crate) fn require_administrator(client: &Client) -> Result<(), ClientError> {
    Ok(client.get_transport().require_administrator()?)
}
