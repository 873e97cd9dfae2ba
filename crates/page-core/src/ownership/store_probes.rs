//! Judges page servers by the probe objects that they write to the object store.
//!
//! A server that cannot write cannot give its shards away either, so its peers take them. A silent
//! server whose probe object changes is alive, and only cut off from this one.

use std::collections::BTreeMap;

use walbroker_core::NodeId;

use super::{ProbeReply, ProbeRound};

/// The consecutive failed writes after which a server tells its peers.
const FAILURE_COUNT: u32 = 2;

/// The rounds without any successful write after which a server tells its peers. The first starts a probe.
const STALL_ROUND_COUNT: u32 = 2;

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
    /// The consecutive rounds in which checkpoints have waited, and neither they nor a probe have succeeded.
    stall_round_count: u32,
    /// Like `write_counts`, for each peer whose probe hangs. It starts before that peer's requests time out,
    /// and needs no run, because the peer cannot even write a probe.
    stall_write_counts: BTreeMap<NodeId, u32>,
    peer_nonces: BTreeMap<NodeId, u64>,
}

impl StoreProbes {
    /// Returns the peers whose probe object has changed since the previous read.
    pub(super) fn handle_round(&mut self, round: &ProbeRound) -> Vec<NodeId> {
        let writes = round.writes;
        self.is_checkpoint_failing = writes.is_failing;
        let may_share_failure = writes.is_failing || writes.needs_run_probe;
        let has_written_probe = (round.store_probe.as_ref()).is_some_and(|probe| probe.is_writable);
        self.stall_round_count = count_if(
            writes.is_stalled && !has_written_probe,
            self.stall_round_count,
        );
        // The peer may have the same failure, and needs all of these rounds to notice its end.
        self.write_counts = carry_counts(&self.write_counts, round, may_share_failure, |reply| {
            reply.has_store_failure
        });
        let may_share_stall = may_share_failure || self.has_stalled_probe();
        self.stall_write_counts =
            carry_counts(&self.stall_write_counts, round, may_share_stall, |reply| {
                reply.has_stalled_probe
            });
        if writes.has_recent_success {
            // The probe's own key may be the only slow one.
            self.failure_count = 0;
        }
        let Some(probe) = &round.store_probe else {
            return Vec::new();
        };
        self.failure_count = count_if(!probe.is_writable, self.failure_count);
        for count in self.write_counts.values_mut() {
            let can_write_runs = (*count > 0 || probe.has_written_run) && !may_share_failure;
            *count = count_if(probe.is_writable && can_write_runs, *count);
        }
        for count in self.stall_write_counts.values_mut() {
            *count = count_if(probe.is_writable && !may_share_failure, *count);
        }
        (probe.peer_nonces.iter())
            .filter(|&(&peer, &nonce)| self.peer_nonces.insert(peer, nonce) != Some(nonce))
            .map(|(&peer, _)| peer)
            .collect()
    }

    /// Returns whether writes fail or stall, here or at a peer.
    pub(super) fn is_failure_suspected(&self) -> bool {
        self.failure_count > 0
            || self.stall_round_count > 0
            || !self.write_counts.is_empty()
            || !self.stall_write_counts.is_empty()
    }

    pub(super) fn has_stalled_probe(&self) -> bool {
        self.stall_round_count >= STALL_ROUND_COUNT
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
        // A stall alone is no failure: the peer must report one too.
        self.write_counts.get(&peer).is_some_and(|count| {
            count.max(self.stall_write_counts.get(&peer).unwrap_or(&0)) >= &TAKEOVER_WRITE_COUNT
        })
    }
}

fn count_if(condition: bool, count: u32) -> u32 {
    match condition {
        true => count.saturating_add(1),
        false => 0,
    }
}

/// Returns a count for each peer whose reply in `round` `is_selected`: that of `counts`, or 0 with `must_reset`.
fn carry_counts(
    counts: &BTreeMap<NodeId, u32>,
    round: &ProbeRound,
    must_reset: bool,
    is_selected: fn(&ProbeReply) -> bool,
) -> BTreeMap<NodeId, u32> {
    let get_count = |peer| counts.get(peer).copied().filter(|_| !must_reset);
    (round.replies.iter())
        .filter(|(_, reply)| is_selected(reply))
        .map(|(peer, _)| (*peer, get_count(peer).unwrap_or(0)))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use walbroker_core::Instant;

    use super::*;
    use crate::shards::{WriteOutcome, WriteProgress};

    const TIMEOUT_SECONDS: u64 = 5;

    /// A server with a checkpoint that is pending from second 0 until a write succeeds.
    #[derive(Default)]
    struct Server {
        /// A request that starts before this second times out.
        hang_end_second: u64,
        /// Whether only its runs hang.
        can_write_probes: bool,
        is_idle: bool,
        progress: WriteProgress,
        probes: StoreProbes,
        probe_start_second: Option<u64>,
    }

    impl Server {
        fn build_reply(&self) -> ProbeReply {
            ProbeReply {
                has_store_failure: self.probes.has_own_failure(),
                has_stalled_probe: self.probes.has_stalled_probe(),
                ..ProbeReply::default()
            }
        }

        fn run_round(&mut self, second: u64, peer_reply: ProbeReply) {
            let now = Instant::ZERO + Duration::from_secs(second);
            if !self.is_idle && second > self.hang_end_second.next_multiple_of(TIMEOUT_SECONDS) {
                self.progress.record_outcome(now, WriteOutcome::Success);
            } else if !self.is_idle && second.is_multiple_of(TIMEOUT_SECONDS) {
                self.progress.record_outcome(now, WriteOutcome::RunFailure);
            }
            let store_probe = self.probe_start_second.and_then(|start_second| {
                let has_written_run = start_second >= self.hang_end_second;
                let is_writable = has_written_run || self.can_write_probes;
                (is_writable || second >= start_second + TIMEOUT_SECONDS).then(|| StoreProbe {
                    is_writable,
                    has_written_run,
                    ..StoreProbe::default()
                })
            });
            self.probe_start_second.take_if(|_| store_probe.is_some());
            let pending_duration = Duration::from_secs(second * u64::from(!self.is_idle));
            self.probes.handle_round(&ProbeRound {
                replies: [(NodeId(1), peer_reply)].into(),
                writes: self.progress.get_status(now, pending_duration),
                store_probe,
                ..ProbeRound::default()
            });
            if self.probes.is_failure_suspected() {
                self.probe_start_second.get_or_insert(second);
            }
        }
    }

    /// Returns the second in which `peer` replaces `server`.
    fn find_takeover_second(mut server: Server, mut peer: Server) -> Option<u64> {
        (1..120).find(|&second| {
            server.run_round(second, peer.build_reply());
            peer.run_round(second, server.build_reply());
            peer.probes.has_peer_failure(NodeId(1))
        })
    }

    #[test]
    fn server_whose_requests_hang_is_replaced_10_s_after_its_probe_stalls() {
        for is_idle in [false, true] {
            let server = Server {
                hang_end_second: 1000,
                ..Server::default()
            };
            let peer = Server {
                is_idle,
                ..Server::default()
            };
            assert_eq!(find_takeover_second(server, peer), Some(12));
        }
    }

    #[test]
    fn common_hang_of_any_duration_replaces_no_server() {
        for hang_end_second in 1..60 {
            for (is_idle, can_write_probes) in [(false, false), (true, false), (true, true)] {
                let [server, peer] = [false, is_idle].map(|is_idle| Server {
                    hang_end_second,
                    can_write_probes,
                    is_idle,
                    ..Server::default()
                });
                assert_eq!(
                    find_takeover_second(server, peer),
                    None,
                    "hang_end_second {hang_end_second}, is_idle {is_idle}, can_write_probes {can_write_probes}"
                );
            }
        }
    }
}
