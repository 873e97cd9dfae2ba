//! A fleet with one timeline and an open writer.

use std::time::Duration;

use walbroker_catalog::Change;
use walbroker_core::{Lsn, NodeId, Replacement, TimelineId};
use walbroker_simulation::*;

/// The first timeline of every simulation.
pub(crate) const TIMELINE: TimelineId = TimelineId { high: 0, low: 0 };
/// The first one holds the first upload lease.
pub(crate) const MEMBERS: [NodeId; 3] = [LOG_NODES[0], LOG_NODES[1], LOG_NODES[2]];
pub(crate) const SPARE_NODE: NodeId = LOG_NODES[3];
pub(crate) const WRITER: NodeId = WRITERS[0];
pub(crate) const RIVAL_WRITER: NodeId = WRITERS[1];
pub(crate) const PAGE_SERVER: NodeId = PAGE_SERVERS[0];
pub(crate) const BROKER: NodeId = BROKERS[0];

pub(crate) fn start_scenario(seed: u64) -> Simulation {
    start_scenario_with(SimulationSettings {
        seed,
        ..SimulationSettings::default()
    })
}

pub(crate) fn start_scenario_with(settings: SimulationSettings) -> Simulation {
    let mut simulation = Simulation::new(settings);
    assert_eq!(simulation.create_timeline(MEMBERS, Lsn(0)), TIMELINE);
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.run_seconds(5);
    assert_eq!(simulation.get_count("writer.Opened"), 1);
    simulation
}

/// Steps on [`TIMELINE`].
pub(crate) trait Scenario {
    fn run_seconds(&mut self, seconds: u64);
    fn wait_until(&mut self, timeout_seconds: u64, condition: impl Fn(&Simulation) -> bool);
    /// Appends through [`WRITER`], waits for the acknowledgement, and returns the end of the log.
    fn commit_bytes(&mut self, byte_count: u64) -> Lsn;
    /// Waits for at most the 10 s of P3.
    fn wait_for_delivery(&mut self);
    /// Waits for at most the 30 s of P2.
    fn wait_for_upload(&mut self, lsn: Lsn);
    fn restart_node(&mut self, node: NodeId, shutdown: Shutdown);
    /// Starts to replace `leaving` by [`SPARE_NODE`].
    fn begin_move(&mut self, leaving: NodeId);
    fn impair_member_uploads(&mut self, fault: StoreFault);
    /// Returns the highest LSN below which a member has discarded its log.
    fn get_trimmed_lsn(&self) -> Lsn;
    fn get_count(&self, path: &str) -> u64;
    fn check_recovery(&mut self);
}

impl Scenario for Simulation {
    fn run_seconds(&mut self, seconds: u64) {
        self.run_for(Duration::from_secs(seconds));
    }

    #[track_caller]
    fn wait_until(&mut self, timeout_seconds: u64, condition: impl Fn(&Simulation) -> bool) {
        assert!(
            self.run_until(Duration::from_secs(timeout_seconds), condition),
            "the condition is false after {timeout_seconds} simulated seconds"
        );
    }

    #[track_caller]
    fn commit_bytes(&mut self, byte_count: u64) -> Lsn {
        let end_lsn = self.get_committed_lsn(TIMELINE) + byte_count;
        self.append_bytes(WRITER, TIMELINE, byte_count);
        self.wait_until(10, |simulation| {
            simulation.get_committed_lsn(TIMELINE) == end_lsn
                && !simulation.is_writer_waiting(WRITER, TIMELINE)
        });
        end_lsn
    }

    #[track_caller]
    fn wait_for_delivery(&mut self) {
        self.wait_until(10, |simulation| {
            simulation.get_applied_lsn(TIMELINE) == Some(simulation.get_committed_lsn(TIMELINE))
        });
    }

    #[track_caller]
    fn wait_for_upload(&mut self, lsn: Lsn) {
        self.wait_until(30, |simulation| simulation.get_stored_lsn(TIMELINE) == lsn);
    }

    fn restart_node(&mut self, node: NodeId, shutdown: Shutdown) {
        self.stop_node(node, shutdown);
        self.start_node(node);
    }

    fn begin_move(&mut self, leaving: NodeId) {
        assert!(self.commit_change(Change::BeginMove {
            timeline: TIMELINE,
            replacement: Replacement {
                leaving,
                joining: SPARE_NODE
            }
        }));
    }

    fn impair_member_uploads(&mut self, fault: StoreFault) {
        for node in MEMBERS {
            self.add_fault(Fault::Store(node, fault));
        }
    }

    fn get_trimmed_lsn(&self) -> Lsn {
        MEMBERS
            .into_iter()
            .map(|node| self.get_disk_range(node, TIMELINE).start)
            .fold(Lsn(0), Lsn::max)
    }

    fn get_count(&self, path: &str) -> u64 {
        self.get_coverage().get_count(path)
    }

    fn check_recovery(&mut self) {
        self.heal_fleet();
        self.check_convergence();
    }
}
