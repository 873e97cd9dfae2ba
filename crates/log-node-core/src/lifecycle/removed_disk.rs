//! What the disk of a removed node proves about the logs that went on without it.

use walbroker_core::Lsn;
use walbroker_core::protocol::ReplicaState;
use walbroker_core::storage::StoredTimeline;

use super::metadata::{ReplicaMetadata, decode_metadata};
use crate::MetadataError;

/// Returns the end of the bytes of `stored` that the log has lost, if any. `states` are those of a
/// quorum of verified members. A longer tail alone proves nothing, because it may be uncommitted.
pub fn find_lost_lsn(
    stored: &StoredTimeline,
    states: &[&ReplicaState],
) -> Result<Option<Lsn>, MetadataError> {
    let metadata: ReplicaMetadata = decode_metadata(&stored.metadata)?;
    let (acceptor, term) = (&metadata.acceptor, metadata.acceptor.history.get_term());
    // A quorum has promised every elected opening, so one that knows none as late has an old disk.
    // Its `writer_promise` is permanent only if the writer became open, as its appends show.
    let has_appends = stored.end_lsn > acceptor.history.get_adopted_lsn();
    // A vote for a reopening leaves `writer_promise` at an earlier term of the same writer.
    let has_earlier_writer = |state: &ReplicaState| {
        let promise = state.writer_promise;
        promise.term < term
            && state.opened_term == promise.term
            && promise.writer.map_or(promise.term.0 == 0, |id| {
                Some(id) != acceptor.promise.writer
            })
    };
    let is_opening_forgotten = acceptor.promise == acceptor.writer_promise
        && acceptor.promise.term == term
        && states
            .iter()
            .all(|state| state.promise.term < term || (has_appends && has_earlier_writer(state)));
    let lsn = if is_opening_forgotten {
        stored.end_lsn
    } else {
        acceptor.commit_lsn
    };
    let best = states.iter().max_by_key(|state| state.get_position());
    let is_lost = best.is_some_and(|best| {
        best.progress.flush_lsn < lsn || acceptor.history.is_contradicted(lsn, &best.history)
    });
    Ok(is_lost.then_some(lsn))
}
