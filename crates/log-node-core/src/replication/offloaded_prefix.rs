//! A replica that cannot copy bytes which its peers have offloaded relies on their partial segments too.
//!
//! So neither an outage of the store nor a lost object keeps it from the quorum. No copy is given up for
//! that: it keeps its own earlier bytes until they are offloaded, and passes no byte that a peer has on its disk.

use walbroker_core::coverage::mark_branch;
use walbroker_core::protocol::ReplicaState;
use walbroker_core::{Lsn, NodeId};

use crate::Event;
use crate::context::Context;
use crate::replica::Replica;

/// What the peers have answered since a fetch has failed.
#[derive(Debug, Default)]
pub(super) struct OffloadedPrefixes {
    /// For each peer, the first of the bytes from `end_lsn` on that is on its disk.
    disk_lsns: Vec<(NodeId, Lsn)>,
    end_lsn: Lsn,
}

impl OffloadedPrefixes {
    fn find_disk_lsn(&self, peer: NodeId) -> Option<Lsn> {
        let entry = self.disk_lsns.iter().find(|entry| entry.0 == peer);
        entry.map(|entry| entry.1)
    }

    /// Notes that `peer` has supplied no bytes. What it has answered before may be outdated.
    pub(super) fn record_failure(&mut self, peer: NodeId) {
        self.disk_lsns.retain(|entry| entry.0 != peer);
    }

    /// Returns whether the next fetch must ask `peer` for its state alone, which no failed read hides.
    pub(super) fn needs_state(&self, peer: NodeId) -> bool {
        self.find_disk_lsn(peer).is_none()
    }
}

impl Replica {
    /// Handles the answer of `donor`. `is_followed` means that this replica follows its log.
    pub(super) fn skip_offloaded_prefix(
        &mut self,
        context: &mut Context,
        donor: NodeId,
        state: &ReplicaState,
        is_followed: bool,
    ) {
        let (end_lsn, membership) = (self.acceptor.end_lsn, self.spec.membership);
        // The member that leaves discards its bytes after this one has caught up.
        let is_joining = membership
            .replacement
            .is_some_and(|replacement| replacement.joining == context.node);
        let catch_up = self.catch_up.as_mut();
        let Some(prefixes) = catch_up.and_then(|catch_up| catch_up.offloaded_prefixes.as_mut())
        else {
            return;
        };
        if std::mem::replace(&mut prefixes.end_lsn, end_lsn) != end_lsn {
            prefixes.disk_lsns.clear();
        }
        let is_offloaded = state.get_freed_range().contains(&end_lsn);
        let disk_lsn = if is_offloaded {
            state.partial_end_lsn
        } else if state.progress.flush_lsn <= end_lsn {
            Lsn(u64::MAX)
        } else {
            end_lsn
        };
        prefixes.record_failure(donor);
        prefixes.disk_lsns.push((donor, disk_lsn));
        let lsn = membership
            .iter_peers(context.node)
            .filter(|&peer| {
                context.is_peer_alive(peer) || (is_joining && !context.is_peer_lost(peer))
            })
            .map(|peer| prefixes.find_disk_lsn(peer).unwrap_or(end_lsn))
            .fold(disk_lsn, Lsn::min);
        if !(is_followed && is_offloaded && lsn > end_lsn && self.log.get_extents().is_empty()) {
            return;
        }
        self.learn_commit(state.progress.term, lsn);
        // A disk that may be old shows the store its bytes before it counts as a third copy.
        let may_keep = self.is_verified() && self.acceptor.commit_lsn == end_lsn;
        if self.log.get_start_lsn() < end_lsn && !(may_keep && self.keep_prefix(context, lsn)) {
            return context.archiver.request_offload(self.spec.id);
        }
        mark_branch("offloaded_prefix_skipped", true);
        self.reset_log(context, lsn);
        let timeline = self.spec.id;
        self.log
            .record_when_durable(context, Event::Offloaded { timeline, lsn });
        self.close_gap(context);
    }
}
