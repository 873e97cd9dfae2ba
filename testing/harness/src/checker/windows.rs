//! When the load ran, and when each fault affected which nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use walbroker_core::NodeId;

use super::evidence::Evidence;
use super::traffic::find_traffic;
use crate::history::{Micros, RunEvent, to_micros};
use crate::report::list_phases;
use crate::scenario::{FaultKind, ProcessId, Role, Scenario};

/// The number of times at which disk use is compared with the untrimmed bytes.
pub(super) const MAX_DISK_SAMPLES: usize = 32;

/// The default `store_timeout`. A store that answers sooner works, however slowly.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);

/// A link with less delay in each direction works. An election and an append then take under 10 s.
const MAX_LINK_DELAY: Duration = Duration::from_secs(1);

/// A link whose cap is this multiple of the peak load works. It covers three copies of each append,
/// their streams, and catching up.
const BANDWIDTH_FACTOR: f64 = 10.0;
/// The bytes per second that reports, heartbeats and reads add to that load.
const BACKGROUND_RATE: f64 = 100e3;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Endpoint {
    Node(NodeId),
    /// A broker or a writer, which has no node id.
    Process(ProcessId),
}

impl Endpoint {
    pub(super) fn from_writer(index: u32) -> Self {
        Self::Process(ProcessId {
            role: Role::Writer,
            index,
        })
    }
}

/// What a node needs from the object store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StoreAccess {
    Read,
    Write,
}

/// One occurrence of a fault. Its times are in ascending order.
#[derive(Clone, Debug)]
pub(super) struct FaultWindow {
    pub(super) kind: FaultKind,
    pub(super) processes: Vec<ProcessId>,
    pub(super) nodes: Vec<NodeId>,
    /// If not empty, the fault affects only the links to these.
    peers: Vec<Endpoint>,
    /// Whether the fault caps links at a rate that the load may exceed.
    has_tight_cap: bool,
    pub(super) start: Micros,
    pub(super) heal_time: Micros,
    pub(super) serving_time: Micros,
    pub(super) recovery_time: Micros,
    /// From this time on, metrics count as outside the fault.
    pub(super) end: Micros,
}

impl FaultWindow {
    fn new(
        evidence: &Evidence,
        kind: FaultKind,
        processes: Vec<ProcessId>,
        period: Range<Micros>,
    ) -> Self {
        let nodes = processes
            .iter()
            .filter_map(|process| evidence.nodes.get(process))
            .copied()
            .collect();
        let peers = match &kind {
            FaultKind::Cut { peers, .. } => evidence.plan.scenario.resolve_targets(peers),
            _ => Vec::new(),
        };
        let peers = peers.into_iter().map(|process| {
            let node = evidence.nodes.get(&process);
            node.map_or(Endpoint::Process(process), |&node| Endpoint::Node(node))
        });
        let Range { start, end } = period;
        Self {
            peers: peers.collect(),
            has_tight_cap: matches!(kind, FaultKind::SlowLink { bandwidth: Some(cap), .. }
                if (cap.0 as f64) < compute_sufficient_bandwidth(&evidence.plan.scenario)),
            kind,
            processes,
            nodes,
            start,
            heal_time: end,
            serving_time: end,
            recovery_time: end,
            end,
        }
    }

    pub(super) fn has_role(&self, role: Role) -> bool {
        self.processes.iter().any(|process| process.role == role)
    }

    pub(super) fn has_any_node(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().any(|node| self.nodes.contains(node))
    }

    pub(super) fn has_target(&self, endpoint: Endpoint) -> bool {
        match endpoint {
            Endpoint::Node(node) => self.nodes.contains(&node),
            Endpoint::Process(process) => self.processes.contains(&process),
        }
    }

    /// Returns whether the two ends cannot work together during the outage. A session needs both
    /// directions.
    pub(super) fn blocks_link(&self, left: Endpoint, right: Endpoint) -> bool {
        let is_blocking = match self.kind {
            FaultKind::SlowLink { delay, .. } => self.has_tight_cap || delay >= MAX_LINK_DELAY,
            _ => self.kind.is_process_fault(),
        };
        let is_affected = |target, peer| {
            self.has_target(target) && (self.peers.is_empty() || self.peers.contains(&peer))
        };
        is_blocking && (is_affected(left, right) || is_affected(right, left))
    }

    /// Returns whether the store requests of `node` fail or hang during the outage.
    pub(super) fn blocks_store(&self, node: NodeId, access: StoreAccess) -> bool {
        self.nodes.contains(&node)
            && match self.kind {
                FaultKind::StoreRefusal {} | FaultKind::StoreBrokenBody {} => true,
                FaultKind::StoreLatency { delay } => delay >= STORE_TIMEOUT,
                FaultKind::StoreConflict {}
                | FaultKind::StoreLostReply {}
                | FaultKind::StoreLatePut { .. }
                | FaultKind::StallCheckpoints {} => access == StoreAccess::Write,
                _ => false,
            }
    }

    /// Returns whether the fault stops or slows the streams of log nodes.
    pub(super) fn is_source_loss(&self) -> bool {
        self.has_role(Role::LogNode) && self.kind.is_process_fault()
    }

    /// Returns the period in which the fault's nodes need not work.
    pub(super) fn get_outage(&self) -> Range<Micros> {
        match self.kind {
            FaultKind::ClockJump { .. } => self.start..self.start,
            // An unverified replica serves nothing until it has reconciled.
            FaultKind::PowerLoss {} => self.start..self.recovery_time,
            _ if self.kind.is_disk_loss() => self.start..self.recovery_time,
            _ => self.start..self.serving_time,
        }
    }
}

/// The periods of a run.
#[derive(Clone, Debug)]
pub(super) struct Windows {
    pub(super) load: Range<Micros>,
    /// The load after its warmup.
    pub(super) measured: Range<Micros>,
    /// When the bytes between the processes were counted. It is empty if they were not.
    pub(super) traffic: Range<Micros>,
    /// The periods for which each class is reported.
    pub(super) phases: Vec<Range<Micros>>,
    /// In order of `start`.
    pub(super) faults: Vec<FaultWindow>,
    /// The times of evenly spread resource samples during the load.
    pub(super) disk_sample_times: Vec<Micros>,
}

impl Windows {
    pub(super) fn new(evidence: &Evidence) -> Result<Self> {
        let scenario = &evidence.plan.scenario;
        let start = evidence
            .run_events
            .iter()
            .find_map(|(_, event)| match event {
                RunEvent::LoadStarted { time } => Some(*time),
                _ => None,
            });
        let start = start.context("the run ended before its load started")?;
        let end = start + to_micros(scenario.duration);
        let mut faults = if evidence.is_external {
            build_declared_windows(evidence, start..end)
        } else {
            build_recorded_windows(evidence)
        };
        for fault in &mut faults {
            fault.serving_time = fault.serving_time.max(fault.heal_time);
            fault.recovery_time = fault.recovery_time.max(fault.serving_time);
            fault.end = fault.recovery_time + to_micros(scenario.recovery_time);
        }
        faults.sort_by_key(|fault| fault.start);
        let mut sample_times: Vec<_> = evidence
            .iter_resource_samples()
            .map(|(time, _)| time)
            .filter(|time| (start..end).contains(time))
            .collect();
        sample_times.dedup();
        let step = sample_times.len() / MAX_DISK_SAMPLES + 1;
        let disk_sample_times = sample_times.into_iter().step_by(step).collect();
        Ok(Self {
            load: start..end,
            phases: (list_phases(scenario).into_iter())
                .map(|(_, phase)| start + to_micros(phase.start)..start + to_micros(phase.end))
                .collect(),
            measured: start + to_micros(scenario.warmup)..end,
            traffic: find_traffic(evidence).map_or(0..0, |(period, _)| period.clone()),
            faults,
            disk_sample_times,
        })
    }

    /// Returns whether `period` overlaps a fault or the recovery from one.
    pub(super) fn overlaps_fault(&self, period: &Range<Micros>) -> bool {
        self.iter_overlapping(period).next().is_some()
    }

    /// Iterates over the faults that overlap `period`, their recovery included.
    pub(super) fn iter_overlapping(
        &self,
        period: &Range<Micros>,
    ) -> impl Iterator<Item = &FaultWindow> {
        self.faults
            .iter()
            .take_while(|fault| fault.start <= period.end)
            .filter(|fault| period.start < fault.end)
    }

    /// Returns whether `period` overlaps a fault before it is healed.
    pub(super) fn overlaps_active_fault(&self, period: &Range<Micros>) -> bool {
        self.iter_overlapping(period)
            .any(|fault| period.start <= fault.serving_time)
    }

    /// Returns how much of the measured load lies outside faults.
    pub(super) fn get_time_outside_faults(&self) -> Micros {
        let faults = self
            .faults
            .iter()
            .map(|fault| fault.start..fault.end)
            .collect();
        iter_uncovered(self.measured.clone(), faults).sum()
    }

    /// Returns the resolution of the time series: 100 ms, or less for a run of over 100 s.
    pub(super) fn get_series_interval(&self) -> Micros {
        (self.load.end - self.load.start).div_ceil(100_000_000) * 100_000
    }

    /// Formats `time` relative to the start of the load.
    pub(super) fn format_time(&self, time: Micros) -> String {
        format!("{:.3} s", (time as f64 - self.load.start as f64) / 1e6)
    }
}

/// Returns the bytes per second that carry the load of `scenario` even over a single link. All
/// timelines may append their largest record within one second.
fn compute_sufficient_bandwidth(scenario: &Scenario) -> f64 {
    let rates = scenario.classes.values().map(|class| {
        let record_bytes = class.record_sizes.iter().map(|it| it.size.0).max();
        f64::from(class.count) * class.rate.max(1.0) * record_bytes.unwrap_or(0) as f64
    });
    let surge_factor: f64 = scenario
        .surges
        .iter()
        .map(|it| it.factor.max(1.0))
        .product();
    BANDWIDTH_FACTOR * (rates.sum::<f64>() * surge_factor + BACKGROUND_RATE)
}

fn build_declared_windows(evidence: &Evidence, load: Range<Micros>) -> Vec<FaultWindow> {
    let faults = evidence
        .plan
        .scenario
        .build_schedule()
        .into_iter()
        .map(|fault| {
            let start = load.start + to_micros(fault.at);
            let end = load.end.min(start + to_micros(fault.duration));
            FaultWindow::new(evidence, fault.kind, fault.groups.concat(), start..end)
        });
    faults.collect()
}

fn build_recorded_windows(evidence: &Evidence) -> Vec<FaultWindow> {
    let mut faults = BTreeMap::new();
    for &(time, ref event) in &evidence.run_events {
        match event {
            RunEvent::FaultStarted {
                id,
                kind,
                processes,
            } => {
                faults.insert(
                    id,
                    FaultWindow::new(evidence, kind.clone(), processes.clone(), time..time),
                );
            }
            RunEvent::FaultHealed { id } if let Some(fault) = faults.get_mut(id) => {
                fault.heal_time = time
            }
            RunEvent::FaultServing { id } if let Some(fault) = faults.get_mut(id) => {
                fault.serving_time = time
            }
            RunEvent::FaultRecovered { id } if let Some(fault) = faults.get_mut(id) => {
                fault.recovery_time = time
            }
            _ => {}
        }
    }
    faults.into_values().collect()
}

/// Iterates over the lengths of the parts of `period` that no element of `covers` contains.
pub(super) fn iter_uncovered(
    period: Range<Micros>,
    mut covers: Vec<Range<Micros>>,
) -> impl Iterator<Item = Micros> {
    covers.retain(|cover| !cover.is_empty());
    covers.push(period.end..period.end);
    covers.sort_by_key(|cover| cover.start);
    covers.into_iter().scan(period.start, move |time, cover| {
        let length = cover.start.min(period.end).saturating_sub(*time);
        *time = cover.end.max(*time);
        Some(length)
    })
}
