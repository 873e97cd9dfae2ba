//! Copying the log from one replica to another that has no link to it, while a commit needs both.

use walbroker_core::NodeId;
use walbroker_core::protocol::{Append, Fetch, Fetched, RequestBody};

use super::{Phase, TimelineWriter};
use crate::writer::Context;

impl TimelineWriter {
    /// Sends the `fetch` of `node` to the member with the longest log, unless the others can commit.
    pub(in crate::writer) fn relay_fetch(
        &mut self,
        context: &mut Context,
        node: NodeId,
        fetch: Box<Fetch>,
    ) {
        let (Phase::Leading { history, .. }, Some(index)) =
            (&self.phase, self.membership.find_index(node))
        else {
            return;
        };
        let members = self.membership.iter_nodes().zip(&self.replicas);
        let peers = members.filter(|&(peer, _)| peer != node && context.links.is_open(peer));
        let required_lsn = Some(self.commit_lsn.max(history.get_adopted_lsn()));
        let has_other_quorum = self.membership.has_quorum(|member| {
            peers.clone().any(|(peer, replica)| {
                peer == member && replica.is_serving() && replica.flush_lsn >= required_lsn
            })
        });
        let donor = peers
            .filter(|(_, replica)| replica.flush_lsn > Some(fetch.end_lsn))
            .max_by_key(|(_, replica)| replica.flush_lsn);
        if let Some((donor, _)) = donor
            && !has_other_quorum
            && fetch.history.get_term() == self.term
        {
            self.replicas[index].awaits_backfill = true;
            (context.links).send_request(donor, self.id, RequestBody::Fetch(fetch));
        }
    }

    /// Passes the answer to a relayed fetch on, if its bytes belong to this term's log.
    pub(in crate::writer) fn relay_fetched(&mut self, context: &mut Context, fetched: &Fetched) {
        if fetched.state.history.get_term() != self.term || !fetched.state.progress.is_verified {
            return;
        }
        let trimmed_lsn = fetched.state.progress.start_lsn;
        for (node, replica) in self.membership.iter_nodes().zip(&mut self.replicas) {
            if std::mem::take(&mut replica.awaits_backfill) {
                if replica.flush_lsn < Some(trimmed_lsn) {
                    let body = RequestBody::Trimmed(trimmed_lsn);
                    context.links.send_request(node, self.id, body);
                }
                let append = Append {
                    membership_version: self.membership.version,
                    term: self.term,
                    lsn: fetched.lsn,
                    commit_lsn: self.commit_lsn,
                    data: fetched.data.clone(),
                };
                (context.links).send_request(node, self.id, RequestBody::Backfill(append));
            }
        }
    }
}
