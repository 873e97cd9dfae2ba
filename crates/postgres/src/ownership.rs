//! Proves that a server or a base backup belongs to a lineage.
//!
//! Copies of one template share their system identifier, and can have equal WAL in any one segment. What
//! differs is their slots. The module lists those, and keeps that list in the data directory.

use std::collections::BTreeSet;
use std::path::Path;

use walbroker_client::{Client, ClientError};
use walbroker_core::TimelineId;

use crate::PostgresError;
use crate::connection::Connection;
use crate::lineage::{Entry, look_up_timeline};
use crate::names::SlotName;
use crate::replication::SlotState;
use crate::restore::read_optional_file;
use crate::server::Server;

const FILE_NAME: &str = "walbroker_timelines";
pub(crate) const SETTING_NAME: &str = "walbroker.timelines";

/// The timelines whose slots a data directory has, or else has had last. It is empty if that is unknown.
#[derive(Default)]
pub(crate) struct RecordedTimelines(Vec<TimelineId>);

impl RecordedTimelines {
    pub(crate) fn parse(text: &str) -> Result<Self, PostgresError> {
        let ids = text.trim().split_terminator(',').map(str::parse);
        let build_error = |_| PostgresError::InvalidTimelineList(format!("{text:.100}"));
        ids.collect::<Result<_, _>>().map(Self).map_err(build_error)
    }

    pub(crate) fn read_from(data_directory: &Path) -> Result<Self, PostgresError> {
        let content = read_optional_file(&data_directory.join(FILE_NAME))?;
        Self::parse(&String::from_utf8_lossy(&content.unwrap_or_default()))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `None` if the server lacks the module, or has that of version 0.6.0.
    pub(crate) async fn query_server(
        connection: &mut Connection,
    ) -> Result<Option<Self>, PostgresError> {
        match connection.show_setting(SETTING_NAME).await {
            Err(error) if error.is_undefined_object() => Ok(None),
            result => Self::parse(&result?).map(Some),
        }
    }

    /// Fails if the data directory is known to belong to another lineage than that of `timeline`.
    pub(crate) fn check_lineage(&self, timeline: TimelineId) -> Result<(), PostgresError> {
        match self.0.last() {
            Some(&actual) if !self.0.iter().any(|id| id.has_lineage_of(timeline)) => {
                Err(PostgresError::OtherLineage { timeline, actual })
            }
            _ => Ok(()),
        }
    }

    /// Fails if the server has the slot of a timeline that is neither deleted nor in the lineage of
    /// `own_timeline`. Its commits would wait for either of two logs.
    pub(crate) async fn require_no_other_slot(
        &self,
        client: &Client,
        connection: &mut Connection,
        own_timeline: Option<TimelineId>,
    ) -> Result<(), PostgresError> {
        for &timeline in &self.0 {
            if own_timeline.is_some_and(|own| own.has_lineage_of(timeline)) {
                continue;
            }
            for slot in [SlotName::Ingest(timeline), SlotName::Replacement(timeline)] {
                if connection.read_slot(slot).await? != SlotState::Missing
                    && !matches!(look_up_timeline(client, timeline).await?, Entry::Deleted)
                {
                    let catalog = client.get_catalog_client().get_catalog();
                    let owner = match catalog.find_database(timeline) {
                        Some(database) => format!("the database {}", database.name),
                        None => format!("timeline {timeline}"),
                    };
                    let slot = slot.to_string();
                    return Err(PostgresError::OtherSlot { owner, slot });
                }
            }
        }
        Ok(())
    }
}

impl Server {
    /// Fails unless the server can belong to the lineage of `timeline`, and to no other.
    pub(crate) async fn check_ownership(
        &mut self,
        client: &Client,
        timeline: TimelineId,
    ) -> Result<(), PostgresError> {
        self.source
            .check_timeline(timeline.with_postgres_timeline(self.source.postgres_timeline))?;
        let recorded = self.require_no_other_slot(client, Some(timeline)).await?;
        recorded.check_lineage(timeline)
    }

    /// Like [`RecordedTimelines::require_no_other_slot`], and returns the server's list. A server without
    /// one is asked for the slot of each timeline with its system identifier, unless it has its own.
    pub(crate) async fn require_no_other_slot(
        &mut self,
        client: &Client,
        own_timeline: Option<TimelineId>,
    ) -> Result<RecordedTimelines, PostgresError> {
        let connection = &mut self.connection;
        if let Some(recorded) = RecordedTimelines::query_server(connection).await? {
            let check = recorded.require_no_other_slot(client, connection, own_timeline);
            return check.await.map(|()| recorded);
        }
        let number = self.source.postgres_timeline;
        let own_slot = own_timeline.map(|id| SlotName::Ingest(id.with_postgres_timeline(number)));
        // Without this, waking a database would need the store.
        if let Some(slot) = own_slot
            && connection.read_slot(slot).await? != SlotState::Missing
        {
            return Ok(RecordedTimelines::default());
        }
        let listing = client.get_catalog_client().look_up_all_timelines();
        let catalog = listing.await.map_err(ClientError::from)?;
        let ids = (catalog.iter_timelines())
            .filter(|spec| spec.is_postgres() && spec.id.high == self.source.system_id)
            .map(|spec| spec.id.with_postgres_timeline(number));
        let candidates = RecordedTimelines(BTreeSet::from_iter(ids).into_iter().collect());
        let check = candidates.require_no_other_slot(client, connection, own_timeline);
        check.await.map(|()| RecordedTimelines::default())
    }
}
