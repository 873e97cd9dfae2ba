//! The server side of physical streaming replication, for standbys and `pg_receivewal`.
//!
//! **A client gets only complete records that a quorum has committed.** No failover abandons one of
//! those, so a standby is never ahead of the promoted server, and never waits inside an abandoned record.

mod commands;
mod session;
mod wal_stream;
mod wire;

use std::time::Duration;

use tokio::net::TcpStream;
use walbroker_client::Client;
use walbroker_client::internal::TimelinePins;
use walbroker_core::flow::{Account, MemoryBudget, Reservation};
use walbroker_proto::Identity;

use self::session::Session;
use self::wire::{Wire, build_error};
use crate::lineage::Lineage;
use crate::ownership::{RecordedTimelines, SETTING_NAME};
use crate::{DatabaseReference, PostgresError};

/// A client's `user` is a database's name or timeline with this suffix. No primary has such a role,
/// so `primary_conninfo` alone shows that a standby streams only committed WAL.
pub(crate) const USER_SUFFIX: &str = "@walbroker";

const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);

/// What a connection holds while its client does not read. A lone tenant gets three quarters of the total.
const CONNECTION_BYTES: u64 = 1 << 20;
const MAX_CONNECTION_COUNT: u64 = 4096;

/// Serves the replication connections of one gateway.
#[derive(Clone)]
pub struct WalSender {
    client: Client,
    pins: TimelinePins,
    memory: MemoryBudget,
}

impl WalSender {
    /// `pins` are those of the catalog of `client`, whose transport authenticates the connections.
    pub fn new(client: Client, pins: TimelinePins) -> Self {
        let memory = MemoryBudget::new(MAX_CONNECTION_COUNT * CONNECTION_BYTES);
        Self {
            client,
            pins,
            memory,
        }
    }

    /// Serves `stream` until it ends. Its client has been sent the error, if it could be.
    ///
    /// Once `outage` completes, its text ends the connection with the SQLSTATE after which libpq tries its next host.
    pub async fn serve_connection(
        &self,
        stream: TcpStream,
        outage: impl Future<Output = String>,
    ) -> Result<(), PostgresError> {
        let startup = Wire::accept_connection(stream, self.client.get_transport());
        let startup = tokio::time::timeout(STARTUP_TIMEOUT, startup).await;
        let (mut wire, identity, parameters) = startup.map_err(std::io::Error::from)??;
        let serving = async {
            let _memory = self.admit_identity(identity)?;
            let lineage = Lineage::with_pins(self.pins.clone());
            let mut session = Session::new(&self.client, &mut wire, lineage);
            // The module sends this option.
            let option = (parameters.options).strip_prefix(&format!("--{SETTING_NAME}="));
            let recorded = RecordedTimelines::parse(option.unwrap_or_default())?;
            session
                .select_database(identity, &parse_user(&parameters.user)?, &recorded)
                .await?;
            session.run_commands().await
        };
        let result = tokio::select! {
            biased;
            message = outage => Err(build_error("57P03", message)),
            result = serving => result,
        };
        if let Err(error) = &result {
            wire.sender.send_fatal_error(error).await;
        }
        result
    }

    fn admit_identity(&self, identity: Identity) -> Result<Reservation, PostgresError> {
        use Identity::{Admin, Reader, Unrestricted, Writer};
        if !matches!(identity, Unrestricted | Admin | Reader(_) | Writer(_)) {
            let message = format!(
                "the certificate of {identity} may not stream WAL: use that of reader-TENANT"
            );
            return Err(build_error("28000", message));
        }
        let account = Account::Connections(identity.into());
        self.memory
            .try_reserve_burst(account, CONNECTION_BYTES)
            .ok_or_else(|| {
                build_error(
                    "53300",
                    format!("the connections of {identity} fill its share of the gateway"),
                )
            })
    }
}

fn parse_user(user: &str) -> Result<DatabaseReference, PostgresError> {
    let reference = user
        .strip_suffix(USER_SUFFIX)
        .and_then(|name| name.parse().ok());
    reference.ok_or_else(|| {
        let message = format!("user must be NAME{USER_SUFFIX}, with a database's name or timeline, but is \"{user:.100}\"");
        build_error("28000", message)
    })
}
