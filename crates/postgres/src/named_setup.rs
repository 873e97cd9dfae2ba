//! `postgres init --name`, which makes a server the primary of a named database, however often it runs.

use std::time::Duration;

use tokio::time::timeout;
use walbroker_catalog::{CatalogError, DatabaseSpec, TimelineSpec, check_database_name};
use walbroker_client::{Client, ClientError};
use walbroker_core::{CatalogVersion, FormatLevel};

use crate::databases::put_database;
use crate::lineage::Lineage;
use crate::names::SlotName;
use crate::promotion::{Successor, find_switch_lsn};
use crate::replication::SlotState;
use crate::requirements::{needs_standby_name, set_standby_name};
use crate::setup::{connect_to_primary, prepare_timeline};
use crate::slots::SlotManager;
use crate::{DatabaseReference, PostgresError, PrimarySettings, TimelineSettings};

/// How long the commit of an unchanged entry may take. Starting a database must not need the store.
const UNCHANGED_COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Creates the database `name`, links its promoted server, or verifies that `primary` continues its
/// WAL. The gateways of `pool` then ingest from that server. It fails if the entry was set after `base_version`.
///
/// It also returns whether it has committed the entry, which is optional for an unchanged one. Only that
/// stops a delayed removal.
pub async fn initialize_database(
    client: &Client,
    primary: &PrimarySettings,
    settings: &TimelineSettings,
    name: &str,
    pool: Option<&str>,
    mut base_version: Option<CatalogVersion>,
) -> Result<(TimelineSpec, bool), PostgresError> {
    check_database_name("database", name).map_err(ClientError::from)?;
    pool.map_or(Ok(()), |pool| check_database_name("pool", pool))
        .map_err(ClientError::from)?;
    let (required, actual) = (
        FormatLevel::TAGGED,
        client.get_catalog_client().get_catalog().get_format_level(),
    );
    if actual < required {
        return Err(ClientError::from(CatalogError::FormatLevelTooLow { required, actual }).into());
    }
    if let Some(version) = base_version {
        let check = client.get_catalog_client().check_base_version(version);
        check.await.map_err(ClientError::from)?;
    }
    let reference = DatabaseReference::Name(name.to_owned());
    let spec = match reference.find_current_timeline(client).await {
        Ok(spec) => continue_lineage(client, primary, settings, name, spec).await?,
        Err(ClientError::Catalog(CatalogError::UnknownDatabase(_))) => {
            // The entry that this call creates must not conflict with its own server.
            base_version = None;
            match prepare_timeline(client, primary, settings, Some(name)).await {
                // The server has a timeline without a name, or an overlapping command has created one.
                Err(PostgresError::AlreadyInitialized(timeline)) => {
                    let spec = client.find_timeline(timeline).await?;
                    continue_lineage(client, primary, settings, name, spec).await?
                }
                // The slot may be that of an overlapping command with this name.
                Err(error @ PostgresError::OtherSlot { .. }) => {
                    match reference.find_current_timeline(client).await {
                        Ok(spec) => continue_lineage(client, primary, settings, name, spec).await?,
                        Err(_) => return Err(error),
                    }
                }
                result => result?,
            }
        }
        Err(error) => return Err(error.into()),
    };
    let database = DatabaseSpec {
        name: name.to_owned(),
        timeline: spec.id,
        server: pool.map(|pool| primary.to_database_server(pool.to_owned())),
    };
    let catalog = client.get_catalog_client().get_catalog();
    let is_unchanged = base_version.is_none() && catalog.get_database(name) == Some(&database);
    let commit = put_database(client, database, base_version);
    let is_committed = match is_unchanged {
        true => matches!(timeout(UNCHANGED_COMMIT_TIMEOUT, commit).await, Ok(Ok(()))),
        false => commit.await.map(|()| true)?,
    };
    Ok((spec, is_committed))
}

/// Accepts the primary of `spec`, or a server that was promoted from its lineage.
async fn continue_lineage(
    client: &Client,
    primary: &PrimarySettings,
    settings: &TimelineSettings,
    name: &str,
    spec: TimelineSpec,
) -> Result<TimelineSpec, PostgresError> {
    let mut server = connect_to_primary(primary).await?;
    let catalog = client.get_catalog_client().get_catalog();
    let database = catalog.find_database(spec.id);
    let existing_name = database.map_or(name, |database| &database.name);
    if existing_name != name || spec.id.high != server.source.system_id {
        let (name, timeline, tenant) = (existing_name.to_owned(), spec.id, spec.tenant);
        return Err(PostgresError::OtherDatabase {
            name,
            timeline,
            tenant,
        });
    }
    if spec.tenant != settings.tenant {
        let (name, tenant) = (name.to_owned(), spec.tenant);
        return Err(PostgresError::OtherTenant { name, tenant });
    }
    let mut successor = Successor {
        client,
        slots: SlotManager::new(primary),
        predecessor: spec,
        tenant: spec.tenant,
        consumer: spec.consumer,
        may_branch: settings.branch,
        may_seal: false,
        is_named: true,
    };
    let own_timeline = spec
        .id
        .with_postgres_timeline(server.source.postgres_timeline);
    if own_timeline < spec.id {
        return Err(PostgresError::FencedPrimary(own_timeline));
    }
    if own_timeline == spec.id {
        // A timeline without a name goes only to the server that has its slot.
        let slot = server
            .connection
            .read_slot(SlotName::Ingest(spec.id))
            .await?;
        if database.is_none() && slot == SlotState::Missing {
            return Err(PostgresError::AlreadyInitialized(spec.id));
        }
        let recorded = server.require_no_other_slot(client, Some(spec.id)).await?;
        // An `init` that was interrupted before it created the slot has left a copy's list unchanged.
        if let Err(error) = recorded.check_lineage(spec.id)
            && (catalog.get_link(spec.id).is_some()
                || client.get_reader().get_commit_lsn(spec.id).await? > spec.start_lsn)
        {
            return Err(error);
        }
        let needs_standby_name = needs_standby_name(&mut server.connection, primary).await?;
        successor.adopt_timeline(&mut server, &spec).await?;
        if needs_standby_name {
            set_standby_name(primary).await?;
        }
        return Ok(spec);
    }
    // A point-in-time recovery can leave the lineage at an earlier timeline.
    let mut lineage = Lineage::default();
    lineage.load_relatives(client, spec.id).await?;
    let catalog = client.get_catalog_client().get_catalog();
    let predecessor = lineage
        .iter_specs()
        .rfind(|member| find_switch_lsn(&server, &catalog, member).is_some());
    successor.predecessor = *predecessor.ok_or(PostgresError::NotDescendant(spec.id))?;
    successor.link_server(server).await
}
