//! The gateway's PostgreSQL parts: it ingests the databases of its pool, and streams to standbys.

mod calls;
mod ingestion;
mod listener;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::JoinSet;
use walbroker_catalog::{DatabaseServer, check_database_name};
use walbroker_postgres::{DEFAULT_POOL, PostgresError, PrimarySettings, WalSender};
use walbroker_service::{ServiceContext, add_metric};

pub(crate) use self::calls::create_service;
pub(crate) use self::ingestion::ingest_databases;
pub(crate) use self::listener::ReplicationListener;
use crate::contact::Contact;

const CERTIFICATE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How a gateway serves PostgreSQL.
#[derive(Clone, Debug, clap::Args)]
pub struct PostgresSettings {
    /// Address on which standbys and pg_receivewal connect [default: none]
    #[arg(long, value_name = "IP:PORT")]
    pub pg_listen: Option<SocketAddr>,
    /// The gateways of one pool share the ingestion of its databases
    #[arg(long, value_name = "NAME", default_value = DEFAULT_POOL, value_parser = parse_pool)]
    pub pg_pool: String,
    /// Directory with a file for each database that needs a password, under the database's name
    /// [default: the PGPASSWORD variable, for all]
    #[arg(long, value_name = "DIRECTORY")]
    pub pg_password_directory: Option<PathBuf>,
    /// PEM file with the authorities of the primaries that were added with TLS
    #[arg(long, value_name = "FILE")]
    pub pg_root_certificate: Option<PathBuf>,
}

fn parse_pool(name: &str) -> anyhow::Result<String> {
    check_database_name("pool", name)?;
    Ok(name.to_owned())
}

impl PostgresSettings {
    /// A wrong path would otherwise first show when this gateway has to take over a database.
    pub(crate) fn check_paths(&self) -> anyhow::Result<()> {
        if let Some(path) = &self.pg_password_directory {
            ensure!(
                path.is_dir(),
                "pg_password_directory is {path:?}, which is not a directory"
            );
        }
        if let Some(path) = &self.pg_root_certificate {
            std::fs::read(path)
                .with_context(|| format!("cannot read pg_root_certificate {path:?}"))?;
        }
        Ok(())
    }

    /// Each connection reads the files again, so a new password or authority needs no restart.
    fn build_primary(&self, name: &str, server: DatabaseServer) -> PrimarySettings {
        let password_directory = self.pg_password_directory.as_ref();
        PrimarySettings {
            pg_host: server.host,
            pg_port: server.port as u16,
            pg_user: server.user,
            pg_password_file: password_directory.map(|directory| directory.join(name)),
            pg_root_certificate: self.pg_root_certificate.clone().filter(|_| server.has_tls),
            pg_allow_plaintext: server.allows_plaintext && !server.has_tls,
            pg_application_name: server.application_name,
            pg_allow_missing_module: server.allows_missing_module,
        }
    }
}

/// Serves replication connections until the shutdown.
pub(crate) async fn serve_standbys(
    mut listener: ReplicationListener,
    sender: WalSender,
    contact: Contact,
    context: ServiceContext,
) {
    let connection_count: Gauge = add_metric(
        context.metrics.lock().sub_registry_with_prefix("gateway"),
        "replication_connections",
        "Connections of PostgreSQL standbys and pg_receivewal",
    );
    let mut connections = JoinSet::new();
    let mut certificate_checks = tokio::time::interval(CERTIFICATE_CHECK_INTERVAL);
    loop {
        tokio::select! {
            () = context.shutdown.cancelled() => return,
            Some(_) = connections.join_next() => {}
            _ = certificate_checks.tick() => listener.update_socket().await,
            (stream, address) = listener.accept_stream() => {
                let (sender, isolation) = (sender.clone(), contact.clone().wait_for_isolation());
                connections.spawn(async move {
                    let outage = async { isolation.await.message().to_owned() };
                    match sender.serve_connection(stream, outage).await {
                        Ok(()) | Err(PostgresError::Connection(_)) => {}
                        Err(error) => tracing::warn!(%address, %error, "a replication connection has failed"),
                    }
                });
            }
        }
        connection_count.set(connections.len() as i64);
    }
}
