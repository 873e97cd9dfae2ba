//! Named databases: finding, creating and moving their catalog entries.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use walbroker_catalog::{
    Catalog, CatalogError, Change, DatabaseServer, DatabaseSpec, TimelineSpec, check_database_name,
};
use walbroker_client::{Client, ClientError};
use walbroker_core::{CatalogVersion, TimelineId};

use crate::lineage::Lineage;
use crate::{PostgresError, PrimarySettings};

/// The pool of a gateway, and of a database, that names none.
pub const DEFAULT_POOL: &str = "default";

/// What the commands accept for a database.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DatabaseReference {
    Timeline(TimelineId),
    Name(String),
}

impl FromStr for DatabaseReference {
    type Err = CatalogError;

    fn from_str(text: &str) -> Result<Self, CatalogError> {
        text.parse().map(Self::Timeline).or_else(|_| {
            check_database_name("database", text).map(|()| Self::Name(text.to_owned()))
        })
    }
}

impl fmt::Display for DatabaseReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Timeline(timeline) => timeline.fmt(formatter),
            Self::Name(name) => name.fmt(formatter),
        }
    }
}

impl DatabaseReference {
    /// Returns the given timeline, or some timeline of the named lineage.
    pub async fn find_timeline(&self, client: &Client) -> Result<TimelineId, ClientError> {
        match self {
            Self::Timeline(timeline) => Ok(*timeline),
            Self::Name(name) => Ok(require_database(client, name).await?.timeline),
        }
    }

    /// Returns the given timeline, or the newest of the named lineage. A node's entry may be outdated,
    /// so the store must confirm that a sealed timeline has no successor.
    pub async fn find_current_timeline(
        &self,
        client: &Client,
    ) -> Result<TimelineSpec, ClientError> {
        let spec = client
            .find_timeline(self.find_timeline(client).await?)
            .await?;
        if let Self::Timeline(_) = self {
            return Ok(spec);
        }
        let mut lineage = Lineage::default();
        lineage
            .load_member(client, spec.id)
            .await?
            .ok_or(CatalogError::DeletedTimeline(spec.id))?;
        lineage.load_successors(client).await?;
        Ok(lineage.get_newest())
    }
}

/// Returns the entry of the database `name`.
pub(crate) async fn require_database(
    client: &Client,
    name: &str,
) -> Result<DatabaseSpec, ClientError> {
    let catalog = client.get_catalog_client().look_up_database(name).await?;
    let database = catalog.get_database(name).cloned();
    Ok(database.ok_or_else(|| CatalogError::UnknownDatabase(name.to_owned()))?)
}

pub(crate) async fn put_database(
    client: &Client,
    database: DatabaseSpec,
    base_version: Option<CatalogVersion>,
) -> Result<(), PostgresError> {
    let changes = vec![Change::PutDatabase(database)];
    let commit = (client.get_catalog_client()).commit_from_version(changes, base_version);
    Ok(commit.await.map_err(ClientError::from)?)
}

/// Makes the gateways stop ingesting the database `name`, which keeps its name and its WAL. It fails
/// if the entry was set after `base_version`, by default the latest.
pub async fn detach_database(
    client: &Client,
    name: &str,
    base_version: Option<CatalogVersion>,
) -> Result<(), PostgresError> {
    let catalog = client.get_catalog_client().refresh_catalog().await;
    let version = catalog.map_err(ClientError::from)?.get_version();
    let database = DatabaseSpec {
        server: None,
        ..require_database(client, name).await?
    };
    put_database(client, database, base_version.or(Some(version))).await
}

/// Returns the change that moves the name of a lineage, if it has one, to the promoted `server`.
pub(crate) fn plan_database_move(
    catalog: &Catalog,
    timeline: TimelineId,
    server: &PrimarySettings,
) -> Option<Change> {
    let database = catalog.find_database(timeline)?;
    let move_server = |previous: &DatabaseServer| DatabaseServer {
        // The gateways have only this role's password.
        user: previous.user.clone(),
        ..server.to_database_server(previous.pool.clone())
    };
    Some(Change::PutDatabase(DatabaseSpec {
        name: database.name.clone(),
        timeline,
        server: database.server.as_ref().map(move_server),
    }))
}

/// Fails if a failover to `server` would move the gateways of a remote primary to their own machines.
pub(crate) fn check_database_move(
    catalog: &Catalog,
    timeline: TimelineId,
    server: &PrimarySettings,
) -> Result<(), PostgresError> {
    let is_local = |host: &str| {
        let is_loopback = host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        is_loopback || host == "localhost" || host.starts_with('/')
    };
    let previous = (catalog.find_database(timeline)).and_then(|database| database.server.as_ref());
    if previous.is_some_and(|previous| !is_local(&previous.host)) && is_local(&server.pg_host) {
        return Err(PostgresError::UnfitStandby(
            "the gateways will connect to --pg-host, so it must not be a loopback address or a socket directory",
        ));
    }
    Ok(())
}

/// Returns the pool of the database `name`, or the default if it is new or has no gateways.
pub async fn find_pool(client: &Client, name: &str) -> Result<String, ClientError> {
    let catalog = client.get_catalog_client().look_up_database(name).await?;
    let server = (catalog.get_database(name)).and_then(|database| database.server.as_ref());
    Ok(server
        .map_or(DEFAULT_POOL, |server| &server.pool)
        .to_owned())
}

impl PrimarySettings {
    /// Omits the password and the authority, which each gateway has in its own files.
    pub(crate) fn to_database_server(&self, pool: String) -> DatabaseServer {
        DatabaseServer {
            pool,
            host: self.pg_host.clone(),
            port: self.pg_port.into(),
            user: self.pg_user.clone(),
            application_name: self.pg_application_name.clone(),
            has_tls: self.pg_root_certificate.is_some(),
            allows_plaintext: self.pg_allow_plaintext,
            allows_missing_module: self.pg_allow_missing_module,
        }
    }
}
