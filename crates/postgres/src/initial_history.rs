//! The history of a lineage's first timeline, which no link in the catalog holds.
//!
//! A base backup without WAL omits `pg_wal`, but copies other files of the data directory.

use walbroker_core::TimelineId;

use crate::connection::Connection;
use crate::history::History;
use crate::slots::DEFAULT_DATABASE;
use crate::{PostgresError, PrimarySettings, format_lsn};

/// Returns the name of the file with the history of `timeline`, in a server's data directory.
pub(crate) fn format_initial_history_name(timeline: TimelineId) -> String {
    format!("walbroker_{timeline}.history")
}

/// Makes the server write the non-empty `history` of `timeline` to its data directory.
pub(crate) async fn save_initial_history(
    primary: &PrimarySettings,
    timeline: TimelineId,
    history: &History,
) -> Result<(), PostgresError> {
    let mut session = Connection::open_session(primary, DEFAULT_DATABASE).await?;
    let name = format_initial_history_name(timeline);
    let query = format!(
        "SELECT pg_catalog.quote_literal(pg_catalog.concat(pg_catalog.current_setting('data_directory'), '/{name}'))"
    );
    let quoted_path = session.query_row(&query).await?.concat();
    let format_row = |&(number, lsn)| format!("({number}, '{}')", format_lsn(lsn));
    let rows = Vec::from_iter(history.0.iter().map(format_row)).join(", ");
    let command = format!("COPY (VALUES {rows}) TO {quoted_path}");
    session.query_row(&command).await.map(drop)
}
