//! The state of each peer of a process, for all of its users.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{Instant, NodeId};

/// What a process expects of a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerState {
    /// It is connected and responds.
    Alive,
    /// It is disconnected or overdue. Nothing waits for it, but it keeps its roles.
    Suspect,
    /// It has been silent for [`PeerTimeouts::dead`]. Only [`PeerTable::confirm_failure`] tells that
    /// from a cut link.
    #[default]
    Dead,
}

/// The silences after which a peer changes its state.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerTimeouts {
    pub suspect: Duration,
    /// Also the lifetime of a report.
    pub dead: Duration,
    /// The rest of a longer interval between two ticks is a pause, which counts toward no timeout.
    pub max_tick_gap: Duration,
}

/// What a peer, the *reporter*, has said about its own peers.
#[derive(Clone, Debug)]
struct Report {
    time: Instant,
    alive_nodes: Vec<NodeId>,
    suspect_nodes: Vec<NodeId>,
    dead_nodes: Vec<NodeId>,
}

#[derive(Clone, Debug, Default)]
struct Entry<T> {
    response_time: Instant,
    grace_period: Duration,
    is_connected: bool,
    has_timed_out: bool,
    report: Option<Report>,
    details: T,
}

/// The failure detector of one process. `T` is whatever else its owner knows about a peer.
#[derive(Clone, Debug, Default)]
pub struct PeerTable<T = ()> {
    timeouts: PeerTimeouts,
    tick_time: Instant,
    /// The running time at `tick_time`.
    running_time: Instant,
    entries: FxHashMap<NodeId, Entry<T>>,
    untracked_entry: Entry<T>,
}

impl<T: Default> PeerTable<T> {
    /// Creates a table in which every node has been silent since `now`.
    pub fn new(now: Instant, timeouts: PeerTimeouts) -> Self {
        Self {
            timeouts,
            tick_time: now,
            ..Self::default()
        }
    }

    /// Converts `now` to the time for which this process has been running. While it is paused or
    /// starved it cannot receive anything, so that time must not count toward a peer's timeout.
    pub fn get_running_time(&self, now: Instant) -> Instant {
        self.running_time + (now - self.tick_time).min(self.timeouts.max_tick_gap)
    }

    /// Notes that the process has handled its input. Returns whether it was paused since the last tick.
    pub fn handle_tick(&mut self, now: Instant) -> bool {
        let was_paused = now - self.tick_time > self.timeouts.max_tick_gap;
        (self.running_time, self.tick_time) = (self.get_running_time(now), now);
        was_paused
    }

    /// Counts the silence of `peer` from `now`, unless it is tracked already.
    pub fn track_peer(&mut self, now: Instant, peer: NodeId) {
        if !self.entries.contains_key(&peer) {
            self.record_response(now, peer);
        }
    }

    /// Forgets the peers that fail `is_needed`.
    pub fn retain_peers(&mut self, is_needed: impl Fn(&NodeId) -> bool) {
        self.entries.retain(|peer, _| is_needed(peer));
    }

    /// Extends both timeouts of `peer` by `grace_period`, which replaces the previous one.
    pub fn set_grace_period(&mut self, peer: NodeId, grace_period: Duration) {
        self.entries.entry(peer).or_default().grace_period = grace_period;
    }

    /// Records that this process's connection to `peer` has opened or closed, which ends its report.
    pub fn set_connected(&mut self, peer: NodeId, is_connected: bool) {
        let entry = self.entries.entry(peer).or_default();
        (entry.is_connected, entry.report) = (is_connected, None);
    }

    /// Ends the silence of `peer`.
    pub fn record_response(&mut self, now: Instant, peer: NodeId) {
        let time = self.get_running_time(now);
        let entry = self.entries.entry(peer).or_default();
        (entry.response_time, entry.has_timed_out) = (time, false);
    }

    /// Records that a request of `start_time` has timed out. If `peer` has sent nothing since then,
    /// it is suspect until its next response.
    pub fn record_timeout(&mut self, now: Instant, peer: NodeId, start_time: Instant) {
        if !self.has_responded_since(now, peer, start_time) {
            self.entries.entry(peer).or_default().has_timed_out = true;
        }
    }

    /// Records which nodes are alive, suspect and dead in the table of `reporter`.
    pub fn record_report(
        &mut self,
        now: Instant,
        reporter: NodeId,
        alive_nodes: Vec<NodeId>,
        suspect_nodes: Vec<NodeId>,
        dead_nodes: Vec<NodeId>,
    ) {
        self.entries.entry(reporter).or_default().report = Some(Report {
            time: self.get_running_time(now),
            alive_nodes,
            suspect_nodes,
            dead_nodes,
        });
    }

    /// Returns the state of `peer` as this process alone observes it.
    pub fn get_state(&self, now: Instant, peer: NodeId) -> PeerState {
        let entry = self.get_entry(peer);
        let silence = self
            .get_silence(now, peer)
            .saturating_sub(entry.grace_period);
        if silence >= self.timeouts.dead {
            PeerState::Dead
        } else if silence < self.timeouts.suspect && entry.is_connected && !entry.has_timed_out {
            PeerState::Alive
        } else {
            PeerState::Suspect
        }
    }

    /// Returns the time since the last response of `peer`, without this process's own pauses.
    pub fn get_silence(&self, now: Instant, peer: NodeId) -> Duration {
        self.get_running_time(now) - self.get_entry(peer).response_time
    }

    /// Returns whether `peer` has responded after `time`, or may have done so during a pause.
    pub fn has_responded_since(&self, now: Instant, peer: NodeId, time: Instant) -> bool {
        self.get_silence(now, peer) < now - time
    }

    /// Returns whether `reporter` currently reports `node` alive.
    pub fn is_reported_alive(&self, now: Instant, reporter: NodeId, node: NodeId) -> bool {
        self.find_report(now, reporter)
            .is_some_and(|report| report.alive_nodes.contains(&node))
    }

    /// If `peer` is alive neither here nor for any reporter, returns those for which it is dead.
    /// Without any, its failure is unconfirmed.
    pub fn confirm_failure(&self, now: Instant, peer: NodeId) -> Vec<NodeId> {
        if self.is_alive_anywhere(now, peer) {
            return Vec::new();
        }
        self.iter_reports(now)
            .filter(|(_, report)| report.dead_nodes.contains(&peer))
            .map(|(reporter, _)| reporter)
            .collect()
    }

    /// Returns whether `peer` is suspect or dead for a reporter, and alive neither here nor for any other.
    pub fn is_suspicion_confirmed(&self, now: Instant, peer: NodeId) -> bool {
        !self.is_alive_anywhere(now, peer)
            && self.iter_reports(now).any(|(_, report)| {
                report.suspect_nodes.contains(&peer) || report.dead_nodes.contains(&peer)
            })
    }

    /// Returns the owner's details of `peer`, or their default.
    pub fn get_details(&self, peer: NodeId) -> &T {
        &self.get_entry(peer).details
    }

    /// Returns the owner's details of `peer`, to change them.
    pub fn get_details_mut(&mut self, peer: NodeId) -> &mut T {
        &mut self.entries.entry(peer).or_default().details
    }

    /// Iterates over the tracked peers and their details.
    pub fn iter_peers(&self) -> impl Iterator<Item = (NodeId, &T)> {
        self.entries
            .iter()
            .map(|(&peer, entry)| (peer, &entry.details))
    }

    /// Returns whether `peer` is alive here or for any reporter.
    pub fn is_alive_anywhere(&self, now: Instant, peer: NodeId) -> bool {
        self.get_state(now, peer) == PeerState::Alive
            || self
                .iter_reports(now)
                .any(|(_, report)| report.alive_nodes.contains(&peer))
    }

    fn get_entry(&self, peer: NodeId) -> &Entry<T> {
        self.entries.get(&peer).unwrap_or(&self.untracked_entry)
    }

    fn iter_reports(&self, now: Instant) -> impl Iterator<Item = (NodeId, &Report)> {
        let reporters = self.entries.keys();
        reporters.filter_map(move |&reporter| Some((reporter, self.find_report(now, reporter)?)))
    }

    fn find_report(&self, now: Instant, reporter: NodeId) -> Option<&Report> {
        let report = self.entries.get(&reporter)?.report.as_ref()?;
        (self.get_running_time(now) - report.time < self.timeouts.dead).then_some(report)
    }
}

#[cfg(test)]
mod tests {
    use super::PeerState::*;
    use super::*;

    const PEER: NodeId = NodeId(1);

    fn to_time(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    fn create_table() -> PeerTable {
        let [suspect, dead, max_tick_gap] = [2, 3, 60].map(Duration::from_secs);
        let timeouts = PeerTimeouts {
            suspect,
            dead,
            max_tick_gap,
        };
        let mut table = PeerTable::new(Instant::ZERO, timeouts);
        table.set_connected(PEER, true);
        table
    }

    #[test]
    fn state_follows_silence_timeouts_and_the_connection() {
        let mut table = create_table();
        let states = [1, 2, 3].map(|seconds| table.get_state(to_time(seconds), PEER));
        assert_eq!(states, [Alive, Suspect, Dead]);
        table.record_response(to_time(5), PEER);
        table.record_timeout(to_time(6), PEER, to_time(4));
        assert_eq!(table.get_state(to_time(6), PEER), Alive);
        table.record_timeout(to_time(6), PEER, to_time(5));
        assert_eq!(table.get_state(to_time(6), PEER), Suspect);
        table.record_response(to_time(6), PEER);
        assert_eq!(table.get_state(to_time(6), PEER), Alive);
        table.set_connected(PEER, false);
        assert_eq!(table.get_state(to_time(6), PEER), Suspect);
    }

    #[test]
    fn grace_period_delays_both_timeouts() {
        let mut table = create_table();
        table.set_grace_period(PEER, Duration::from_secs(5));
        let states = [6, 7, 8].map(|seconds| table.get_state(to_time(seconds), PEER));
        assert_eq!(states, [Alive, Suspect, Dead]);
    }

    #[test]
    fn own_pause_counts_only_up_to_the_tick_gap() {
        let (mut table, other) = (create_table(), NodeId(2));
        table.record_response(to_time(20), PEER);
        assert!(!table.handle_tick(to_time(50)));
        // The first input after the pause precedes the tick that notices it.
        assert_eq!(table.get_silence(to_time(900), PEER).as_secs(), 90);
        table.record_response(to_time(900), other);
        assert!(table.handle_tick(to_time(900)));
        table.track_peer(to_time(910), PEER);
        let silences = [PEER, other].map(|peer| table.get_silence(to_time(940), peer).as_secs());
        assert_eq!(silences, [130, 40]);
    }

    #[test]
    fn failure_needs_a_current_report_and_no_contradiction() {
        let (mut table, [reporter, objector]) = (create_table(), [2, 3].map(NodeId));
        assert!(!table.is_suspicion_confirmed(to_time(3), PEER));
        table.record_report(to_time(1), reporter, vec![], vec![PEER], vec![]);
        assert!(!table.is_suspicion_confirmed(to_time(1), PEER));
        assert!(table.is_suspicion_confirmed(to_time(2), PEER));
        assert_eq!(table.confirm_failure(to_time(3), PEER), []);
        table.record_report(to_time(1), reporter, vec![], vec![], vec![PEER]);
        assert_eq!(table.confirm_failure(to_time(1), PEER), []);
        assert_eq!(table.confirm_failure(to_time(3), PEER), [reporter]);
        assert_eq!(table.confirm_failure(to_time(4), PEER), []);
        table.record_report(to_time(3), objector, vec![PEER], vec![], vec![]);
        assert!(!table.is_suspicion_confirmed(to_time(3), PEER));
        assert_eq!(table.confirm_failure(to_time(3), PEER), []);
    }
}
