//! Expands repeated, staggered and random faults into single occurrences.

use std::time::Duration;

use bytesize::ByteSize;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::{Direction, Fault, FaultKind, ProcessId, RandomFaults, Role, Scenario, Target};

/// One occurrence of a fault.
#[derive(Clone, Debug, PartialEq)]
pub struct ScheduledFault {
    pub at: Duration,
    pub duration: Duration,
    pub kind: FaultKind,
    /// Each group is affected once the previous one has recovered.
    pub groups: Vec<Vec<ProcessId>>,
}

impl Scenario {
    /// Returns every occurrence of a fault, in order of time.
    pub fn build_schedule(&self) -> Vec<ScheduledFault> {
        let mut schedule: Vec<_> = self
            .faults
            .iter()
            .flat_map(|fault| self.expand_fault(fault))
            .collect();
        schedule.extend(
            self.random_faults
                .iter()
                .flat_map(|settings| self.draw_faults(settings)),
        );
        schedule.sort_by_key(|fault| fault.at);
        schedule
    }

    fn expand_fault(&self, fault: &Fault) -> Vec<ScheduledFault> {
        let processes = self.resolve_targets(&fault.targets);
        let singles = processes.iter().map(|&process| vec![process]);
        let occurrences: Vec<(Duration, Vec<Vec<ProcessId>>)> = match fault.stagger {
            Some(stagger) => (0..)
                .zip(singles)
                .map(|(index, group)| (stagger.saturating_mul(index), vec![group]))
                .collect(),
            None if fault.sequential => vec![(Duration::ZERO, singles.collect())],
            None => vec![(Duration::ZERO, vec![processes])],
        };
        (0..=fault.repeat)
            .flat_map(|repetition| {
                let start = fault
                    .at
                    .saturating_add(fault.interval.saturating_mul(repetition));
                occurrences
                    .iter()
                    .map(move |(delay, groups)| ScheduledFault {
                        at: start.saturating_add(*delay),
                        duration: fault.duration.unwrap_or(self.duration),
                        kind: fault.kind.clone(),
                        groups: groups.clone(),
                    })
            })
            .collect()
    }

    fn draw_faults(&self, settings: &RandomFaults) -> Vec<ScheduledFault> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        // Losing two of a timeline's disks is outside the promises, so only one rack loses disks.
        let disk_loss_rack = random.random_range(0..self.fleet.racks);
        let mut schedule = Vec::new();
        // Drawing without replacement makes a short run cover many kinds.
        let mut kinds = Vec::new();
        let mut at = self.warmup;
        while at < self.duration {
            if kinds.is_empty() {
                kinds = draw_every_kind(&mut random);
                kinds.retain(|kind| {
                    settings.kinds.is_empty()
                        || settings.kinds.iter().any(|name| name == kind.get_name())
                });
                kinds.shuffle(&mut random);
            }
            let Some(kind) = kinds.pop() else { break };
            let rack = if kind.is_disk_loss() {
                disk_loss_rack
            } else {
                random.random_range(0..self.fleet.racks)
            };
            schedule.push(ScheduledFault {
                at,
                duration: settings.max_duration.mul_f64(random.random()),
                groups: vec![self.draw_processes(&kind, rack, &mut random)],
                kind,
            });
            at += settings
                .mean_interval
                .mul_f64(random.random_range(0.0..2.0));
        }
        schedule
    }

    fn draw_processes(
        &self,
        kind: &FaultKind,
        rack: u32,
        random: &mut Xoshiro256PlusPlus,
    ) -> Vec<ProcessId> {
        let role = *kind
            .get_roles()
            .choose_weighted(random, |&role| match role {
                Role::LogNode => 4,
                Role::Gateway if self.fleet.gateways == 0 => 0,
                _ => 1,
            })
            .expect("every fault kind has a role");
        let target = if role == Role::LogNode {
            Target::Rack(rack)
        } else {
            Target::Role(role)
        };
        let processes = self.resolve_targets(&[target]);
        if role != Role::Writer && random.random_bool(0.3) {
            processes
        } else {
            processes.into_iter().choose(random).into_iter().collect()
        }
    }
}

/// Returns one fault of each kind that can be drawn at random, with random parameters.
pub(super) fn draw_every_kind(random: &mut Xoshiro256PlusPlus) -> Vec<FaultKind> {
    let offset_seconds = random.random_range(-600..600);
    let bandwidth = Some(ByteSize::kib(random.random_range(100..2000)));
    let mut draw_delay = |max_millis| Duration::from_millis(random.random_range(1..max_millis));
    let create_cut = |direction| FaultKind::Cut {
        direction,
        peers: Vec::new(),
    };
    vec![
        FaultKind::Kill {},
        FaultKind::Restart {},
        FaultKind::Pause {},
        FaultKind::PowerLoss {},
        FaultKind::Wipe {},
        FaultKind::RestoreDisk {
            snapshot_age: draw_delay(2000),
        },
        FaultKind::CorruptBlock {},
        FaultKind::StallFsync {},
        FaultKind::ClockJump { offset_seconds },
        create_cut(Direction::Both),
        create_cut(Direction::Inbound),
        create_cut(Direction::Outbound),
        FaultKind::SlowLink {
            delay: draw_delay(300),
            bandwidth,
        },
        FaultKind::StaleBroker {
            delay: draw_delay(3000),
        },
        FaultKind::StallCheckpoints {},
        FaultKind::RivalWriter {},
        FaultKind::StoreLatency {
            delay: draw_delay(2000),
        },
        FaultKind::StoreRefusal {},
        FaultKind::StoreConflict {},
        FaultKind::StoreLostReply {},
        FaultKind::StoreBrokenBody {},
        FaultKind::StoreLatePut {
            delay: draw_delay(4000),
        },
    ]
}
