//! Judges page servers by the probe objects that they write to the object store.
//!
//! A server that cannot write cannot give its shards away either, so its peers take them. A silent
//! server whose probe object changes is alive, and only cut off from this one.

use std::collections::BTreeMap;

use walbroker_core::NodeId;

use super::ProbeRound;

/// The consecutive failed writes after which a server tells its peers.
const FAILURE_COUNT: u32 = 2;

/// The successful writes after which a server takes the shards of a peer that still cannot write.
/// When an outage for all servers ends, each notices it within one store timeout and two rounds.
pub(super) const TAKEOVER_WRITE_COUNT: u32 = 10;

/// The result of writing this server's probe object, and of reading those of silent peers.
#[derive(Clone, Debug, Default)]
pub struct StoreProbe {
    pub is_writable: bool,
    /// Whether it has also written the object of [`super::PeerMonitor::plan_run_probe`].
    pub has_written_run: bool,
    /// Each write of a probe object changes its nonce.
    pub peer_nonces: BTreeMap<NodeId, u64>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct StoreProbes {
    failure_count: u32,
    is_checkpoint_failing: bool,
    /// For each peer that cannot write, the consecutive writes that have succeeded here meanwhile,
    /// and since this server's checkpoints last failed. The first of them has included a run.
    write_counts: BTreeMap<NodeId, u32>,
    peer_nonces: BTreeMap<NodeId, u64>,
}

impl StoreProbes {
    /// Returns the peers whose probe object has changed since the previous read.
    pub(super) fn handle_round(&mut self, round: &ProbeRound) -> Vec<NodeId> {
        let writes = round.writes;
        self.is_checkpoint_failing = writes.is_failing;
        let may_share_failure = writes.is_failing || writes.needs_run_probe;
        self.write_counts = (round.replies.iter())
            .filter(|(_, reply)| reply.has_store_failure)
            .map(|(&peer, _)| (peer, self.write_counts.get(&peer).copied().unwrap_or(0)))
            .collect();
        if may_share_failure {
            // The peer may have the same failure, and needs all of these rounds to notice its end.
            self.write_counts.values_mut().for_each(|count| *count = 0);
        }
        if writes.has_recent_success {
            // The probe's own key may be the only slow one.
            self.failure_count = 0;
        }
        let Some(probe) = &round.store_probe else {
            return Vec::new();
        };
        let count_if = |condition, count: u32| match condition {
            true => count.saturating_add(1),
            false => 0,
        };
        self.failure_count = count_if(!probe.is_writable, self.failure_count);
        for count in self.write_counts.values_mut() {
            let can_write_runs = (*count > 0 || probe.has_written_run) && !may_share_failure;
            *count = count_if(probe.is_writable && can_write_runs, *count);
        }
        (probe.peer_nonces.iter())
            .filter(|&(&peer, &nonce)| self.peer_nonces.insert(peer, nonce) != Some(nonce))
            .map(|(&peer, _)| peer)
            .collect()
    }

    /// Returns whether the last write failed here, or a peer reports failures.
    pub(super) fn is_failure_suspected(&self) -> bool {
        self.failure_count > 0 || !self.write_counts.is_empty()
    }

    /// Returns a peer that cannot write, unless this server knows whether it could write that peer's runs.
    pub(super) fn find_unprobed_peer(&self) -> Option<NodeId> {
        let (&peer, _) = self.write_counts.iter().find(|(_, count)| **count == 0)?;
        (!self.is_checkpoint_failing).then_some(peer)
    }

    pub(super) fn has_probe_failure(&self) -> bool {
        self.failure_count >= FAILURE_COUNT
    }

    pub(super) fn has_own_failure(&self) -> bool {
        self.has_probe_failure() || self.is_checkpoint_failing
    }

    /// Returns whether `peer` cannot write although this server can.
    pub(super) fn has_peer_failure(&self, peer: NodeId) -> bool {
        self.write_counts.get(&peer) >= Some(&TAKEOVER_WRITE_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use walbroker_core::Instant;

    use super::*;
    use crate::ProbeReply;
    use crate::shards::{WriteOutcome, WriteProgress};

    #[test]
    fn known_issue_server_whose_writes_hang_is_replaced_only_after_about_20_s() {
        let (mut progress, mut probes) = (WriteProgress::default(), StoreProbes::default());
        progress.record_outcome(Instant::ZERO, WriteOutcome::RunFailure);
        let takeover_seconds = (1..60).find(|&seconds| {
            let duration = Duration::from_secs(seconds);
            let status = progress.get_status(Instant::ZERO + duration, duration);
            let reply = ProbeReply {
                has_store_failure: status.is_failing,
                ..ProbeReply::default()
            };
            probes.handle_round(&ProbeRound {
                replies: [(NodeId(1), reply)].into(),
                store_probe: Some(StoreProbe {
                    is_writable: true,
                    has_written_run: true,
                    ..StoreProbe::default()
                }),
                ..ProbeRound::default()
            });
            probes.has_peer_failure(NodeId(1))
        });
        assert_eq!(takeover_seconds, Some(19));
    }
}
