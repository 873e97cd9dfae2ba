//! Learning from a peer what a silent writer has committed.
//!
//! Unlike tail recovery, this fences nobody. A writer that was only slow costs two small requests
//! for each of its timelines with an append in flight, so the timeout can be short.

use std::time::Duration;

use walbroker_core::NodeId;
use walbroker_core::protocol::ReplicaState;
use walbroker_core::rules::find_proven_commit;

use crate::context::Context;
use crate::replica::Replica;

/// The writer's silences at which the replica asks its peers. The second covers a slow sync.
const PROBE_DELAYS: [Duration; 2] = [Duration::from_millis(80), Duration::from_millis(300)];
/// A probe costs as much as several appends, and an overloaded writer falls silent with appends in
/// flight on all its timelines. Those beyond this rate per node wait for it, or for tail recovery.
const MAX_PROBES_PER_SECOND: f64 = 250.0;
const PROBE_BURST_DURATION: Duration = Duration::from_secs(4);

impl Replica {
    /// Returns whether the writer's silence has reached a probe delay within the last `tick_gap`.
    pub(crate) fn is_probe_due(&self, context: &Context, tick_gap: Duration) -> bool {
        if self.acceptor.end_lsn <= self.acceptor.commit_lsn {
            return false;
        }
        let session = self
            .writer_session
            .and_then(|id| context.sessions.get_session(id));
        let active_time =
            session.map_or(self.last_writer_time, |session| session.last_request_time);
        let silence = context.now - active_time;
        (PROBE_DELAYS.iter()).any(|&delay| (delay..delay + tick_gap).contains(&silence))
    }

    pub(crate) fn probe_peers(&self, context: &mut Context) {
        let budget = &mut context.probe_budget;
        if budget.refill_tokens(context.now, MAX_PROBES_PER_SECOND, PROBE_BURST_DURATION) >= 1.0 {
            budget.take_tokens(1.0);
            context.request_peer_states(&self.spec);
        }
    }

    /// Commits what this replica and `peer`, whose `state` has just arrived, have both acknowledged.
    pub(super) fn learn_proven_commit(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        state: &ReplicaState,
    ) {
        if self.acceptor.end_lsn <= self.acceptor.commit_lsn
            || !self.log.is_durable(context)
            || !context.is_admitted_by_catalog(peer)
            || !context.is_admitted_by_catalog(context.node)
        {
            return;
        }
        let term = self.acceptor.history.get_term();
        let states = [(peer, state), (context.node, &self.build_state(context))];
        if let Some(commit_lsn) = find_proven_commit(&self.spec.membership, term, &states) {
            self.learn_commit(term, commit_lsn);
            self.serve_committed(context);
        }
    }
}
