//! Removes the slots of a former primary while it starts as a standby.
//!
//! `restore_command` has no credentials for the server. But PostgreSQL looks for the newest timeline
//! before it loads its slots, and until then a slot is only a directory.

use std::fs;
use std::path::Path;

use walbroker_core::TimelineId;

use crate::history::History;
use crate::names::SlotName;

/// The index of the status among the lines of `postmaster.pid`.
const STATUS_LINE_INDEX: usize = 7;

/// Iterates over the slots through which the ancestors of `timeline` in `history` were ingested.
pub(crate) fn iter_ancestor_slots(
    timeline: TimelineId,
    history: &History,
) -> impl Iterator<Item = SlotName> {
    (history.0.iter())
        .map(move |&(number, _)| timeline.with_postgres_timeline(number))
        .flat_map(|ancestor| [SlotName::Ingest(ancestor), SlotName::Replacement(ancestor)])
}

/// Removes `slots` if the server in `data_directory` is a standby that has not loaded them yet.
/// A slot that stays only retains WAL, so no failure stops the recovery.
pub(crate) fn remove_unloaded_slots(data_directory: &Path, slots: impl Iterator<Item = SlotName>) {
    if data_directory.join("standby.signal").exists() && is_before_slot_loading(data_directory) {
        for slot in slots {
            let path = data_directory.join(format!("pg_replslot/{slot}"));
            // PostgreSQL deletes a directory with this extension, as after an interrupted drop.
            _ = fs::rename(&path, path.with_extension("tmp"));
        }
    }
}

/// PostgreSQL removes `pg_internal.init` immediately before it loads the slots. Only a session creates
/// that file, and none begins while the status is `starting`.
fn is_before_slot_loading(data_directory: &Path) -> bool {
    // In this order, because the status never returns to `starting`.
    data_directory.join("global/pg_internal.init").exists()
        && fs::read_to_string(data_directory.join("postmaster.pid")).is_ok_and(|content| {
            content.lines().nth(STATUS_LINE_INDEX).map(str::trim) == Some("starting")
        })
}
