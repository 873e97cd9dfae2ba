//! Records which of several servers with one timeline number and switch LSN a link belongs to.
//!
//! Until the timeline has WAL, only the catalog can tell them apart. The link's commit adds
//! tombstones whose ids are hashes, because a node of any version accepts those.

use walbroker_catalog::{Catalog, CatalogError, Change, TimelineRequest};
use walbroker_client::Client;
use walbroker_core::TimelineId;
use xxhash_rust::xxh3::xxh3_128;

use crate::PostgresError;
use crate::lineage::{Entry, look_up_timeline};
use crate::records::find_header_end;
use crate::server::Server;

/// The ids of a link's tombstones.
pub(crate) struct LinkOwner {
    /// Depends only on the timeline. A link of version 0.4.0 lacks it.
    timeline_marker: TimelineId,
    /// Also depends on the header of the server's first record, whose checksum covers a timestamp.
    server_marker: TimelineId,
}

impl LinkOwner {
    /// Identifies the promoted `server` as the owner of `timeline`.
    pub(crate) async fn read_from(
        server: &mut Server,
        timeline: TimelineId,
    ) -> Result<Self, PostgresError> {
        let text = server.connection.show_setting("wal_block_size").await?;
        let (Ok(page_bytes @ 1024..), Some(&(_, switch_lsn))) =
            (text.parse(), server.history.0.last())
        else {
            return Err(PostgresError::Protocol(format!(
                "wal_block_size is {text:?}, or the history is empty"
            )));
        };
        let end_lsn = find_header_end(switch_lsn, page_bytes, server.segment_size);
        let header = server.read_range(switch_lsn..end_lsn).await?;
        let hash_bytes =
            |bytes: &[u8]| xxh3_128(&[timeline.to_string().as_bytes(), bytes].concat()).into();
        Ok(Self {
            timeline_marker: hash_bytes(&[]),
            server_marker: hash_bytes(&header),
        })
    }

    pub(crate) fn get_markers(&self) -> [TimelineId; 2] {
        [self.timeline_marker, self.server_marker]
    }

    /// Returns whether the catalog names this server as the timeline's owner.
    pub(crate) async fn is_recorded(&self, client: &Client) -> Result<bool, PostgresError> {
        let entry = look_up_timeline(client, self.server_marker).await?;
        Ok(matches!(entry, Entry::Deleted))
    }

    /// Returns whether the catalog names another server as the timeline's owner.
    pub(crate) async fn has_conflict(&self, client: &Client) -> Result<bool, PostgresError> {
        Ok(!self.is_recorded(client).await?
            && matches!(
                look_up_timeline(client, self.timeline_marker).await?,
                Entry::Deleted
            ))
    }
}

/// Returns the changes that create and delete the timeline of `request`.
pub(crate) fn plan_tombstone(
    catalog: &Catalog,
    request: TimelineRequest,
) -> Result<Vec<Change>, CatalogError> {
    let spec = catalog.place_timelines(&[request])?[0];
    Ok(vec![
        Change::CreateTimeline(spec),
        Change::DeleteTimeline(spec.id),
    ])
}
