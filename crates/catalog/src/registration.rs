//! Whether a starting process may take its node id, and how far it may trust its disk.
//!
//! Generations make any takeover safe for one node. These rules make it rare, because each costs
//! the node its disk, and two at once can lose data. A process that answers keeps its id, and a
//! disk that has lost the id to another machine never takes it back by itself.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use walbroker_core::storage::DiskVerification;
use walbroker_core::{Generation, NodeId};

use crate::{Catalog, Change, NodeRegistration, NodeSpec, NodeState};

/// Who has answered a probe of an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeResult {
    ThisProcess,
    /// Another process of this cluster.
    Node(NodeId),
    /// A server that is no node of this cluster.
    Foreign,
    /// Nothing has answered in time.
    Silent,
}

/// What a data directory has requested from the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistrationHistory {
    /// The last confirmed address and generation, then each request whose outcome is unknown.
    pub requests: Vec<(String, Generation)>,
    /// This directory has met another live process with the id, and has lost. Without this flag, a
    /// supervisor would retry until that process restarts, and would then displace it.
    pub is_duplicate: bool,
}

/// What a log node's data directory says about its id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskState {
    /// Zero for an empty disk.
    pub generation: Generation,
    pub verification: DiskVerification,
    pub history: RegistrationHistory,
}

/// A starting process.
///
/// Unless it [is registered](Self::is_registered), the driver reads the catalog, probes, and commits
/// the result of [`Self::plan_commit`], until one commit succeeds. Then it calls
/// [`Self::complete_registration`]. After either call it makes `disk` durable before it goes on, so
/// a start may be interrupted anywhere.
#[derive(Clone, Debug)]
pub struct RegistrationRequest {
    pub registration: NodeRegistration,
    /// The default for a page server.
    pub disk: DiskState,
    /// The generation that the operator allows this process to displace.
    pub replaced_generation: Option<Generation>,
    /// False if the network cannot route this process to its own advertised address.
    pub checks_reachability: bool,
}

/// The results of probing a [`RegistrationRequest`]'s addresses.
#[derive(Clone, Copy, Debug)]
pub struct ProbeResults {
    pub advertised: ProbeResult,
    /// At the address that the catalog lists for the id.
    pub registered: ProbeResult,
}

/// Why a process may not take its id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    #[error(
        "another process serves node {} at {}. If id is mistyped, correct it. If this machine was replaced or cloned, disable its service. To replace that process, start once with --replace-generation {}",
        .0.id, .0.address, .0.generation
    )]
    IdInUse(NodeSpec),
    #[error(
        "another machine has registered node {} at {}, and data_directory is not its disk. If id is mistyped, correct it. If this machine was replaced or cloned, disable its service. To replace that machine and discard its disk, start once with --replace-generation {}",
        .0.id, .0.address, .0.generation
    )]
    Superseded(NodeSpec),
    #[error(
        "another process has started with this node's id and generation {0}. If this machine was replaced or cloned, disable its service. Otherwise stop that process, correct its id, and start this one with --replace-generation {0}"
    )]
    Displaced(Generation),
    #[error(
        "advertise is {address}, which is the address of node {node}: set it to this machine's own"
    )]
    AddressInUse { address: String, node: NodeId },
    #[error(
        "advertise is {0}, where another server answers: set it to this machine's own address and port"
    )]
    ForeignServer(String),
    #[error(
        "advertise is {0}, which does not reach this process: correct its host and port, or set skip_advertise_check if only other machines can connect to it"
    )]
    Unreachable(String),
    #[error(
        "the loopback address {address} is unreachable from node {} at {}: set listen and advertise to an address that other machines reach",
        .other.id, .other.address
    )]
    Loopback { address: String, other: NodeSpec },
}

impl AdmissionError {
    /// Returns whether the id belongs to another process, so that only an operator can help.
    pub fn is_id_conflict(&self) -> bool {
        matches!(
            self,
            Self::IdInUse(_) | Self::Superseded(_) | Self::Displaced(_)
        )
    }
}

impl RegistrationRequest {
    /// Returns whether the process continues the registered generation, and so takes no new one.
    fn keeps_generation(&self, registered: Option<&NodeSpec>) -> bool {
        self.disk.verification == DiskVerification::Verified
            && self.replaced_generation != Some(self.disk.generation)
            && registered.is_some_and(|spec| spec.generation <= self.disk.generation)
    }

    /// Returns whether the process may serve without a probe or a request to the object store.
    pub fn is_registered(&self, catalog: &Catalog) -> bool {
        let registered = catalog.get_node(self.registration.id);
        self.keeps_generation(registered)
            && !self.disk.history.is_duplicate
            && registered.is_some_and(|spec| spec.address == self.registration.address)
    }

    /// Returns the changes that register the process, and the generation that they give it unless
    /// it keeps its own. They commit only while the node's entry in `catalog` is unchanged.
    pub fn plan_commit(
        &mut self,
        catalog: &Catalog,
        probes: ProbeResults,
    ) -> Result<(Vec<Change>, Option<Generation>), AdmissionError> {
        self.check_admission(catalog, probes).inspect_err(|error| {
            self.disk.history.is_duplicate |= matches!(error, AdmissionError::IdInUse(_));
        })?;
        let node = self.registration.id;
        let registered = catalog.get_node(node);
        // Otherwise another disk has made promises under this id, which this one lacks.
        let is_latest_disk = registered.is_some_and(|spec| {
            self.has_generation_of(spec) && self.replaced_generation != Some(spec.generation)
        });
        if !is_latest_disk {
            self.disk.verification = DiskVerification::Damaged;
        }
        let generation = registered.map_or(Generation(0), |spec| spec.generation);
        let new_generation = (!self.keeps_generation(registered)).then(|| generation.next());
        let entry = (
            self.registration.address.clone(),
            new_generation.unwrap_or(generation),
        );
        if !self.disk.history.requests.contains(&entry) {
            self.disk.history.requests.push(entry);
        }
        let expected = registered.cloned();
        let mut changes = vec![
            Change::RequireNode { node, expected },
            Change::RegisterNode(self.registration.clone()),
        ];
        changes.extend(new_generation.map(|_| Change::AdvanceGeneration(node)));
        Ok((changes, new_generation))
    }

    /// If `error` may result from a stale catalog, returns changes without effect that commit only if
    /// the node's entry is current. The driver commits them before it reports `error`, which is final.
    pub fn plan_refusal_check(&self, error: &AdmissionError) -> Option<Vec<Change>> {
        let AdmissionError::Superseded(spec) = error else {
            return None;
        };
        let (node, expected) = (spec.id, Some(spec.clone()));
        // Only a node's own registration commits while no peer runs.
        let registration = NodeRegistration {
            id: node,
            role: spec.role,
            rack: spec.rack.clone(),
            address: spec.address.clone(),
        };
        (!self.disk.history.is_duplicate).then_some(vec![
            Change::RequireNode { node, expected },
            Change::RegisterNode(registration),
        ])
    }

    /// Forgets a commit that the catalog has refused, and that was planned when the history had
    /// `request_count` requests. If a stale catalog led to it, another disk has had its generation.
    pub fn cancel_commit(&mut self, request_count: usize) {
        self.disk.history.requests.truncate(request_count);
    }

    /// Returns the lowest generation that this empty disk has requested, if the node has had a later one.
    /// A power loss may have prevented [`Self::cancel_commit`], which only the chain's history shows.
    pub fn find_undecided_generation(&self, catalog: &Catalog) -> Option<Generation> {
        let spec = catalog.get_node(self.registration.id)?;
        (self
            .disk
            .history
            .requests
            .iter()
            .map(|request| request.1)
            .min())
        .filter(|&first| self.disk.generation == Generation(0) && first < spec.generation)
    }

    /// Forgets the requests that the catalog has refused. `entries` holds every entry that the node has
    /// had since [`Self::find_undecided_generation`].
    pub fn cancel_refused_commits(&mut self, entries: &[NodeSpec]) {
        self.disk.history.requests.retain(|(address, generation)| {
            entries.iter().all(|spec| spec.generation < *generation)
                || (entries.iter())
                    .any(|spec| (&spec.address, spec.generation) == (address, *generation))
        });
    }

    /// Records that the process has its id, with `new_generation` or else that of its disk.
    pub fn complete_registration(&mut self, new_generation: Option<Generation>) {
        let generation = new_generation.unwrap_or(self.disk.generation);
        self.disk.history = RegistrationHistory {
            requests: vec![(self.registration.address.clone(), generation)],
            is_duplicate: false,
        };
    }

    /// A later request shows that this disk has been judged against `spec`, or that the catalog is stale.
    fn has_generation_of(&self, spec: &NodeSpec) -> bool {
        spec.generation <= self.disk.generation
            || (self.disk.history.requests.iter()).any(|(address, generation)| {
                *generation > spec.generation
                    || (address, *generation) == (&spec.address, spec.generation)
            })
    }

    fn check_admission(
        &self,
        catalog: &Catalog,
        probes: ProbeResults,
    ) -> Result<(), AdmissionError> {
        let registered = catalog.get_node(self.registration.id);
        if let Some(spec) = registered
            && self.replaced_generation != Some(spec.generation)
        {
            if probes.registered == ProbeResult::Node(spec.id) {
                return Err(AdmissionError::IdInUse(spec.clone()));
            }
            // The fleet connects to whoever has the registered address.
            let has_address = probes.registered == ProbeResult::ThisProcess;
            if self.disk.history.is_duplicate || (!has_address && self.is_superseded(spec)) {
                return Err(AdmissionError::Superseded(spec.clone()));
            }
        }
        let is_new = registered.is_none_or(|spec| spec.address != self.registration.address);
        self.check_address(catalog, probes.advertised, is_new)
    }

    fn is_superseded(&self, spec: &NodeSpec) -> bool {
        let (disk, requests) = (&self.disk, &self.disk.history.requests);
        // A generation is issued once, so a request for that of `spec` is either `spec` itself or
        // refused, even if a power loss has prevented its withdrawal.
        let is_empty = disk.generation == Generation(0)
            && requests
                .iter()
                .all(|(_, generation)| *generation == spec.generation);
        // A backup of the registered machine's disk, restored at a new address.
        let is_backup = spec.address != self.registration.address
            && requests.iter().any(|(address, _)| *address == spec.address);
        !(self.has_generation_of(spec) || is_empty || is_backup)
    }

    fn check_address(
        &self,
        catalog: &Catalog,
        probe: ProbeResult,
        is_new: bool,
    ) -> Result<(), AdmissionError> {
        let address = self.registration.address.clone();
        let mut others = catalog
            .iter_nodes()
            .filter(|spec| spec.id != self.registration.id && spec.state != NodeState::Removed);
        match probe {
            ProbeResult::Node(node) => Err(AdmissionError::AddressInUse { address, node }),
            ProbeResult::Foreign => Err(AdmissionError::ForeignServer(address)),
            // A name service outage must not keep a rebooted node down.
            _ if !is_new => Ok(()),
            ProbeResult::Silent => match others.find(|spec| spec.address == address) {
                Some(&NodeSpec { id: node, .. }) => {
                    Err(AdmissionError::AddressInUse { address, node })
                }
                None if self.checks_reachability => Err(AdmissionError::Unreachable(address)),
                None => Ok(()),
            },
            // The address may be listed for a dead node: each session names its target.
            ProbeResult::ThisProcess => match others.find(|spec| !is_loopback(&spec.address)) {
                Some(other) if self.checks_reachability && is_loopback(&address) => {
                    let other = other.clone();
                    Err(AdmissionError::Loopback { address, other })
                }
                _ => Ok(()),
            },
        }
    }
}

fn is_loopback(address: &str) -> bool {
    match address.parse::<SocketAddr>() {
        Ok(address) => address.ip().to_canonical().is_loopback(),
        Err(_) => address.to_ascii_lowercase().starts_with("localhost:"),
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::progress::NodeRole;

    use super::ProbeResult::{Foreign, Node, Silent, ThisProcess};
    use super::*;
    use crate::testing::build_catalog;

    const ID: NodeId = NodeId(1);
    /// Node 1 has this address and generation 3.
    const REGISTERED: &str = "node-1:1";
    const OTHER: &str = "other:1";

    fn build_request(
        address: &str,
        generation: u64,
        requests: &[(&str, u64)],
    ) -> RegistrationRequest {
        let requests = (requests.iter())
            .map(|&(address, generation)| (address.to_owned(), Generation(generation)))
            .collect();
        RegistrationRequest {
            registration: NodeRegistration {
                id: ID,
                role: NodeRole::LogNode,
                rack: "rack-1".into(),
                address: address.into(),
            },
            disk: DiskState {
                generation: Generation(generation),
                verification: DiskVerification::Rebooted,
                history: RegistrationHistory {
                    requests,
                    is_duplicate: false,
                },
            },
            replaced_generation: None,
            checks_reachability: true,
        }
    }

    /// Returns "Admitted" or the name of the error's variant.
    fn get_result(
        request: &RegistrationRequest,
        advertised: ProbeResult,
        registered: ProbeResult,
    ) -> String {
        let mut catalog = build_catalog(3, 3, 1, 0);
        let changes = vec![Change::AdvanceGeneration(ID); 3];
        catalog.apply_changes(changes).unwrap();
        let probes = ProbeResults {
            advertised,
            registered,
        };
        match request.check_admission(&catalog, probes) {
            Ok(()) => "Admitted".into(),
            Err(error) => (format!("{error:?}").chars())
                .take_while(char::is_ascii_alphabetic)
                .collect(),
        }
    }

    #[test]
    fn only_a_successor_takes_the_id_of_a_silent_node() {
        for (case, generation, requests, expected) in [
            ("empty disk", 0, &[][..], "Admitted"),
            ("address change", 3, &[(REGISTERED, 3)], "Admitted"),
            ("address change of a 0.2.0 disk", 3, &[], "Admitted"),
            ("restored backup", 1, &[(REGISTERED, 1)], "Admitted"),
            ("lost reply", 2, &[("a:1", 2), (REGISTERED, 3)], "Admitted"),
            ("stale catalog", 0, &[(OTHER, 5)], "Admitted"),
            ("replaced machine", 2, &[(OTHER, 2)], "Superseded"),
            (
                "replaced, with a new address",
                2,
                &[("a:1", 2)],
                "Superseded",
            ),
            ("replaced 0.2.0 disk", 2, &[], "Superseded"),
            (
                "empty disk that has lost a race",
                0,
                &[(OTHER, 3)],
                "Admitted",
            ),
            (
                "old disk that has lost a race",
                2,
                &[(OTHER, 3)],
                "Superseded",
            ),
        ] {
            let mut request = build_request(OTHER, generation, requests);
            let results = [Silent, Node(ID)].map(|old| get_result(&request, ThisProcess, old));
            assert_eq!(results, [expected, "IdInUse"], "{case}");
            request.disk.history.is_duplicate = true;
            for (generation, expected) in [(2, "Superseded"), (3, "Admitted")] {
                request.replaced_generation = Some(Generation(generation));
                let result = get_result(&request, ThisProcess, Silent);
                assert_eq!(result, expected, "{case}");
            }
        }
    }

    #[test]
    fn rebooted_disk_is_damaged_if_another_has_had_a_later_generation() {
        use DiskVerification::{Damaged, Rebooted};
        let mut catalog = build_catalog(3, 3, 1, 0);
        catalog
            .apply_changes(vec![Change::AdvanceGeneration(ID); 3])
            .unwrap();
        let probes = ProbeResults {
            advertised: ThisProcess,
            registered: ThisProcess,
        };
        for (generation, requested, replaced, expected) in [
            (3, 3, None, Rebooted),
            (1, 3, None, Rebooted),
            (3, 3, Some(Generation(2)), Rebooted),
            (3, 3, Some(Generation(3)), Damaged),
            (2, 2, None, Damaged),
        ] {
            let mut request = build_request(REGISTERED, generation, &[(REGISTERED, requested)]);
            request.replaced_generation = replaced;
            let (_, new_generation) = request.plan_commit(&catalog, probes).unwrap();
            assert_eq!(
                (new_generation, request.disk.verification),
                (Some(Generation(4)), expected)
            );
        }
    }

    #[test]
    fn shared_name_belongs_to_the_machine_that_it_reaches() {
        for (generation, probe, expected) in [
            (2, ThisProcess, "Admitted"),
            (2, Node(ID), "IdInUse"),
            (2, Silent, "Superseded"),
            (3, Silent, "Admitted"),
        ] {
            let request = build_request(REGISTERED, generation, &[(REGISTERED, generation)]);
            assert_eq!(get_result(&request, probe, probe), expected);
        }
    }

    #[test]
    fn new_address_must_reach_the_process() {
        for (address, probe, expected) in [
            (OTHER, Silent, ["Unreachable", "Admitted"]),
            (OTHER, Foreign, ["ForeignServer"; 2]),
            (OTHER, Node(NodeId(2)), ["AddressInUse"; 2]),
            ("node-2:1", Silent, ["AddressInUse"; 2]),
            ("node-2:1", ThisProcess, ["Admitted"; 2]),
            ("localhost:1", ThisProcess, ["Loopback", "Admitted"]),
            ("[::1]:1", ThisProcess, ["Loopback", "Admitted"]),
        ] {
            let mut request = build_request(address, 0, &[]);
            let results = [true, false].map(|checks_reachability| {
                request.checks_reachability = checks_reachability;
                get_result(&request, probe, Silent)
            });
            assert_eq!(results, expected, "{address}");
        }
    }
}
