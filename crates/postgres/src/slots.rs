//! Creates replication slots that retain WAL from a given LSN, through a crash of the server.
//!
//! PostgreSQL saves a slot when it is created or copied, but a moved one only at a checkpoint.

use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use walbroker_core::{Lsn, TimelineId};

use crate::connection::Connection;
use crate::names::SlotName;
use crate::replication::SlotState;
use crate::server::Server;
use crate::{PostgresError, PrimarySettings};

/// The database of a command that has no `--pg-database`.
pub(crate) const DEFAULT_DATABASE: &str = "postgres";

const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_COUNT: usize = 100;

/// Repeats `operation` while an overlapping command uses the same slot.
async fn retry_conflicts<F: Future<Output = Result<(), PostgresError>>>(
    operation: impl FnMut() -> F,
) -> Result<(), PostgresError> {
    let policy = ConstantBuilder::new()
        .with_delay(RETRY_DELAY)
        .with_max_times(MAX_RETRY_COUNT);
    let retry = operation.retry(policy);
    retry.when(PostgresError::is_slot_conflict).await
}

/// How to reach a server's slots. Only SQL can copy one.
#[derive(Clone, Copy)]
pub(crate) struct SlotManager<'a> {
    pub(crate) settings: &'a PrimarySettings,
    pub(crate) database: &'a str,
}

impl<'a> SlotManager<'a> {
    /// For a command that has no `--pg-database`.
    pub(crate) fn new(settings: &'a PrimarySettings) -> Self {
        Self {
            settings,
            database: DEFAULT_DATABASE,
        }
    }

    /// Ensures that `slot` exists and retains the segment that starts at `lsn`.
    pub(crate) async fn retain_wal(self, slot: SlotName, lsn: Lsn) -> Result<(), PostgresError> {
        retry_conflicts(|| self.try_retain_wal(slot, lsn)).await
    }

    /// Drops those of `slots` that exist. The caller must have proved them unused.
    pub(crate) async fn drop_slots(self, slots: &[SlotName]) -> Result<(), PostgresError> {
        retry_conflicts(|| async {
            let mut connection = Connection::open_replication(self.settings).await?;
            for &slot in slots {
                connection.drop_slot(slot).await?;
            }
            Ok(())
        })
        .await
    }

    async fn try_retain_wal(self, slot: SlotName, lsn: Lsn) -> Result<(), PostgresError> {
        let mut server = Server::connect(self.settings).await?;
        if server.connection.read_slot(slot).await? == SlotState::Missing {
            let temporary = server.connection.create_temporary_slot().await?;
            let mut is_copied = false;
            if !server.is_wal_retained(temporary, lsn).await? {
                self.rewind_slot(&mut server, temporary, lsn).await?;
                is_copied = self.copy_slot(temporary, slot).await?;
            }
            server.connection.drop_slot(temporary).await?;
            if !is_copied {
                server.connection.create_slot(slot).await?;
            }
        }
        if !server.is_wal_retained(slot, lsn).await? {
            self.rewind_slot(&mut server, slot, lsn).await?;
            server.connection.request_checkpoint().await?;
        }
        Ok(())
    }

    /// Like [`Self::retain_wal`], but copies `source` if that retains the WAL, which needs no third
    /// slot.
    pub(crate) async fn inherit_wal(
        self,
        server: &mut Server,
        source: SlotName,
        slot: SlotName,
        lsn: Lsn,
    ) -> Result<(), PostgresError> {
        if server.is_wal_retained(source, lsn).await?
            && let Err(error) = self.copy_slot(source, slot).await
            && !error.is_slot_conflict()
        {
            return Err(error);
        }
        self.retain_wal(slot, lsn).await
    }

    /// Replaces the slot of `timeline` with one at `lsn`. [`SlotName::Replacement`] exists for as
    /// long as that slot may be missing, so an interrupted call can be repeated.
    pub(crate) async fn replace_slot(
        self,
        server: &mut Server,
        timeline: TimelineId,
        lsn: Lsn,
    ) -> Result<(), PostgresError> {
        let (slot, replacement) = (SlotName::Ingest(timeline), SlotName::Replacement(timeline));
        // An overlapping call can leave a replacement, which PostgreSQL 18 cannot move once invalidated.
        if server.connection.read_slot(slot).await? != SlotState::Missing
            && server.connection.read_slot(replacement).await? != SlotState::Missing
            && !server.can_acquire_slot(replacement).await?
        {
            server.connection.drop_slot(replacement).await?;
        }
        self.retain_wal(replacement, lsn).await?;
        if let Err(error) = server.connection.drop_slot(slot).await {
            // Another process streams from `slot`, and would leave the replacement to retain all WAL.
            if error.is_slot_conflict()
                && server.connection.read_slot(slot).await? != SlotState::Missing
            {
                server.connection.drop_slot(replacement).await?;
            }
            return Err(error);
        }
        self.inherit_wal(server, replacement, slot, lsn).await?;
        server.connection.drop_slot(replacement).await
    }

    /// Moves `slot` back to `lsn`, and fails if the WAL there is already removed.
    async fn rewind_slot(
        self,
        server: &mut Server,
        slot: SlotName,
        lsn: Lsn,
    ) -> Result<(), PostgresError> {
        server.move_slot(slot, lsn).await?;
        // Any error in a stream would drop the temporary slots of its connection.
        let mut reader = Server::connect(self.settings).await?;
        reader.require_wal(lsn).await
    }

    /// Returns false if the server refuses, as for a role that may only replicate.
    async fn copy_slot(self, source: SlotName, slot: SlotName) -> Result<bool, PostgresError> {
        let copy = async {
            let mut session = Connection::open_session(self.settings, self.database).await?;
            let function = "pg_catalog.pg_copy_physical_replication_slot";
            let query = format!("SELECT {function}('{source}', '{slot}', false)");
            session.query_row(&query).await
        };
        match copy.await {
            Ok(_) => Ok(true),
            Err(error @ (PostgresError::Server { .. } | PostgresError::Authentication(_)))
                if !error.is_slot_conflict() =>
            {
                tracing::info!(%slot, %error, "saving the slot's position needs a checkpoint");
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }
}
