//! The link faults that are in effect, which may overlap.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::OsString;

use anyhow::Result;

use super::fleet::LocalFleet;
use crate::faults::{EndpointId, LinkConditions, Network};
use crate::scenario::{Direction, FaultKind, ProcessId, Role, Scenario, Target};

struct Rule {
    fault_id: u64,
    sources: Vec<EndpointId>,
    destinations: Vec<EndpointId>,
    conditions: LinkConditions,
}

/// The proxy on the links of the processes that a scenario's link faults affect.
pub(super) struct Links {
    network: Network,
    /// The current endpoint of each process, then the one that a rival of a writer would use.
    endpoints: RefCell<BTreeMap<ProcessId, [EndpointId; 2]>>,
    rules: RefCell<Vec<Rule>>,
}

impl Links {
    pub(super) fn start(
        fleet: &LocalFleet,
        scenario: &Scenario,
        affected: &[ProcessId],
    ) -> Result<Self> {
        let mut network = Network::start(&fleet.directory.join("faults/network"))?;
        let mut endpoints = BTreeMap::new();
        for process in Role::ALL
            .into_iter()
            .flat_map(|role| scenario.iter_processes(role))
        {
            let address =
                (process.role != Role::Writer).then(|| fleet.get_node_mut(process).address);
            endpoints.insert(
                process,
                [
                    network.add_endpoint(address.as_slice())?,
                    network.add_endpoint(&[])?,
                ],
            );
        }
        network.restrict_links(
            &affected
                .iter()
                .flat_map(|process| endpoints[process])
                .collect::<Vec<_>>(),
        )?;
        Ok(Self {
            network,
            endpoints: RefCell::new(endpoints),
            rules: RefCell::default(),
        })
    }

    pub(super) fn get_environment(&self, process: ProcessId) -> Vec<(OsString, OsString)> {
        self.network
            .get_environment(self.endpoints.borrow()[&process][0])
    }

    fn get_endpoints(&self, processes: &[ProcessId]) -> Vec<EndpointId> {
        processes
            .iter()
            .map(|process| self.endpoints.borrow()[process][0])
            .collect()
    }

    /// Starts the link fault `kind`. After a rival writer, its writers have a new environment.
    pub(super) fn add_fault(
        &self,
        fault_id: u64,
        scenario: &Scenario,
        kind: &FaultKind,
        processes: &[ProcessId],
    ) -> Result<()> {
        let resolve_targets =
            |targets: &[Target]| self.get_endpoints(&scenario.resolve_targets(targets));
        let everyone = resolve_targets(&Role::ALL.map(Target::Role));
        let cut = LinkConditions {
            is_cut: true,
            ..LinkConditions::default()
        };
        let add_rules = |direction, peers, conditions| {
            self.add_rules(fault_id, processes, direction, peers, conditions)
        };
        match *kind {
            FaultKind::Cut {
                direction,
                ref peers,
            } if peers.is_empty() => add_rules(direction, everyone, cut),
            FaultKind::Cut {
                direction,
                ref peers,
            } => add_rules(direction, resolve_targets(peers), cut),
            FaultKind::SlowLink { delay, bandwidth } => {
                add_rules(
                    Direction::Both,
                    everyone,
                    LinkConditions {
                        is_cut: false,
                        delay,
                        bytes_per_second: bandwidth.map(|size| size.0),
                    },
                );
            }
            FaultKind::StaleBroker { delay } => add_rules(
                Direction::Outbound,
                everyone,
                LinkConditions {
                    delay,
                    ..LinkConditions::default()
                },
            ),
            FaultKind::RivalWriter {} => {
                // The replica that the old writer reaches does not hear of the rival's term.
                let rack = resolve_targets(&[Target::Rack(
                    (fault_id % u64::from(scenario.fleet.racks)) as u32,
                )]);
                let others = everyone.into_iter().filter(|other| !rack.contains(other));
                add_rules(Direction::Both, others.collect(), cut);
                for process in processes {
                    self.endpoints
                        .borrow_mut()
                        .entry(*process)
                        .and_modify(|endpoints| endpoints.reverse());
                }
                add_rules(Direction::Both, rack, cut);
            }
            _ => unreachable!("{kind:?} is not a link fault"),
        }
        self.apply_rules()
    }

    fn add_rules(
        &self,
        fault_id: u64,
        processes: &[ProcessId],
        direction: Direction,
        peers: Vec<EndpointId>,
        conditions: LinkConditions,
    ) {
        let own = self.get_endpoints(processes);
        let flows = [
            (Direction::Outbound, own.clone(), peers.clone()),
            (Direction::Inbound, peers, own),
        ];
        let flows = flows
            .into_iter()
            .filter(|flow| direction == Direction::Both || direction == flow.0);
        self.rules
            .borrow_mut()
            .extend(flows.map(|(_, sources, destinations)| Rule {
                fault_id,
                sources,
                destinations,
                conditions,
            }));
    }

    pub(super) fn remove_fault(&self, fault_id: u64) -> Result<()> {
        for rule in self
            .rules
            .borrow_mut()
            .extract_if(.., |rule| rule.fault_id == fault_id)
        {
            self.network.set_conditions(
                &rule.sources,
                &rule.destinations,
                LinkConditions::default(),
            )?;
        }
        self.apply_rules()
    }

    /// On a link with several rules, a cut takes precedence, and otherwise the newest rule.
    fn apply_rules(&self) -> Result<()> {
        let mut rules = self.rules.borrow_mut();
        rules.sort_by_key(|rule| rule.conditions.is_cut);
        rules.iter().try_for_each(|rule| {
            self.network
                .set_conditions(&rule.sources, &rule.destinations, rule.conditions)
        })
    }
}
