//! The periods in which faults suspend a promise for one timeline.
//!
//! Every excuse of a liveness rule is a condition here, over the nodes that the timeline had at
//! that time and the links between them that worked.

use std::ops::Range;

use walbroker_core::NodeId;

use super::TimelineCheck;
use crate::checker::evidence::TimelinePlacement;
use crate::checker::windows::{Endpoint, FaultWindow, StoreAccess};
use crate::history::Micros;
use crate::scenario::{FaultKind, Role};

/// After this long, the peers of an absent log node no longer need its answer when they reboot.
const EXCLUSION_DELAY: Micros = 10_000_000;
/// From when such a peer serves until its timelines commit again.
const REBOOT_TIMEOUT: Micros = 5_000_000;

/// A timeline's nodes and the faults in effect, during a period in which neither changes.
struct Conditions<'a> {
    placement: &'a TimelinePlacement,
    faults: Vec<&'a FaultWindow>,
}

impl Conditions<'_> {
    fn has_link(&self, node: NodeId, other: Endpoint) -> bool {
        !(self.faults.iter()).any(|fault| fault.blocks_link(Endpoint::Node(node), other))
    }

    fn has_store(&self, node: NodeId, access: StoreAccess) -> bool {
        !(self.faults.iter()).any(|fault| fault.blocks_store(node, access))
    }

    /// A replica that is cut off from a peer may be unable to catch up, so it does not work.
    fn is_replica_working(&self, replica: NodeId) -> bool {
        let mut faults = (self.faults.iter()).filter(|fault| fault.nodes.contains(&replica));
        let peers = (self.placement.replicas.iter()).filter(|&&peer| peer != replica);
        !faults.any(|fault| {
            (peers.clone())
                .any(|&peer| fault.blocks_link(Endpoint::Node(replica), Endpoint::Node(peer)))
        })
    }

    /// Returns whether all replicas but one work and satisfy `is_usable`. That is a quorum of both
    /// memberships while a replica moves.
    fn has_quorum(&self, is_usable: impl Fn(NodeId) -> bool) -> bool {
        let replicas = self.placement.replicas.iter();
        let unusable =
            replicas.filter(|&&node| !(self.is_replica_working(node) && is_usable(node)));
        unusable.count() <= 1
    }

    fn can_reach_quorum(&self, client: Endpoint) -> bool {
        self.has_quorum(|replica| self.has_link(replica, client))
    }

    fn can_stream(&self, page_server: NodeId, needs_claim: bool) -> bool {
        self.can_reach_quorum(Endpoint::Node(page_server))
            && (!needs_claim || self.has_store(page_server, StoreAccess::Write))
    }
}

impl TimelineCheck<'_> {
    /// Returns the writer process, which also reads the timeline.
    pub(super) fn get_writer(&self) -> Endpoint {
        Endpoint::from_writer(self.evidence.writer_index)
    }

    /// A commit needs the writer and two replicas, and neither the broker nor the store.
    pub(super) fn find_commit_outages(&self) -> Vec<Range<Micros>> {
        self.find_outages(|conditions| conditions.can_reach_quorum(self.get_writer()))
    }

    /// An upload needs two replicas that reach the store and one broker.
    pub(super) fn find_upload_outages(&self) -> Vec<Range<Micros>> {
        self.find_outages(|conditions| {
            let mut brokers = self.run.plan.scenario.iter_processes(Role::Broker);
            brokers.any(|broker| {
                conditions.has_quorum(|replica| {
                    conditions.has_link(replica, Endpoint::Process(broker))
                        && conditions.has_store(replica, StoreAccess::Write)
                })
            })
        })
    }

    /// Delivery needs a page server and two replicas. With fewer replicas, the record may be on
    /// none that can be reached.
    pub(super) fn find_delivery_outages(&self, wait: &Range<Micros>) -> Vec<Range<Micros>> {
        let needs_claim = self.needs_claim(wait);
        self.find_outages(|conditions| {
            (conditions.placement.page_servers.iter())
                .any(|&page_server| conditions.can_stream(page_server, needs_claim))
        })
    }

    /// A log read needs two replicas, of which one has the bytes, and after a trim also the store.
    pub(super) fn find_log_read_outages(&self, wait: &Range<Micros>) -> Vec<Range<Micros>> {
        let reader = self.get_writer();
        let has_trimmed = (self.evidence.trims.iter()).any(|trim| trim.time <= wait.end);
        self.find_outages(|conditions| {
            let can_read_segments = |&replica: &NodeId| {
                conditions.has_link(replica, reader)
                    && conditions.has_store(replica, StoreAccess::Read)
            };
            conditions.can_reach_quorum(reader)
                && (!has_trimmed || conditions.placement.replicas.iter().any(can_read_segments))
        })
    }

    /// A page read needs a page server that streams, and that can load pages from its checkpoint.
    pub(super) fn find_page_read_outages(&self, wait: &Range<Micros>) -> Vec<Range<Micros>> {
        let needs_claim = self.needs_claim(wait);
        self.find_outages(|conditions| {
            (conditions.placement.page_servers.iter()).any(|&page_server| {
                conditions.has_link(page_server, self.get_writer())
                    && conditions.can_stream(page_server, needs_claim)
                    && conditions.has_store(page_server, StoreAccess::Read)
            })
        })
    }

    /// Returns whether the shard waited for a new claim during `wait`, which needs the store.
    /// That is so if one of its page servers has failed, and no claim has streamed across the wait.
    fn needs_claim(&self, wait: &Range<Micros>) -> bool {
        let has_failure = self.windows.faults.iter().any(|fault| {
            fault.kind.is_process_fault()
                && fault.start < wait.end
                && (self.evidence.placements.iter())
                    .any(|placement| fault.has_any_node(&placement.page_servers))
        });
        let mut claims =
            (self.evidence.streams).chunk_by(|left, right| left.epoch.claim == right.epoch.claim);
        has_failure
            && !claims.any(|streams| {
                let mut chunks = streams.iter().flat_map(|stream| &stream.chunks);
                streams[0].epoch.claim > 0
                    && streams[0].time <= wait.start
                    && chunks.any(|chunk| wait.end <= chunk.time)
            })
    }

    /// Returns when commits must have resumed, if `reboot` is the power loss of a replica whose
    /// peer has been absent for long enough, and nothing but further reboots has happened since.
    pub(super) fn find_reboot_deadline(&self, reboot: &FaultWindow) -> Option<Micros> {
        let deadline = reboot.serving_time + REBOOT_TIMEOUT;
        let replicas = &self.evidence.get_placement(reboot.start)?.replicas;
        let is_reboot = |fault: &FaultWindow| fault.kind == FaultKind::PowerLoss {};
        if !is_reboot(reboot) || !reboot.has_any_node(replicas) {
            return None;
        }
        let mut faults = (self.windows.faults.iter()).filter(|fault| fault.has_any_node(replicas));
        let absence = faults.clone().find(|fault| {
            matches!(
                fault.kind,
                FaultKind::Kill {} | FaultKind::Pause {} | FaultKind::PowerLoss {}
            ) && fault.start + EXCLUSION_DELAY <= reboot.start
                && fault.heal_time >= deadline
        })?;
        let is_harmless = |fault: &FaultWindow| {
            std::ptr::eq(fault, absence)
                || fault.recovery_time < absence.start
                || fault.start > deadline
                || (is_reboot(fault) && fault.start >= absence.start + EXCLUSION_DELAY)
        };
        faults.all(is_harmless).then_some(deadline)
    }

    fn get_outage(&self, fault: &FaultWindow) -> Range<Micros> {
        let outage = fault.get_outage();
        let deadline = self.find_reboot_deadline(fault);
        outage.start..outage.end.min(deadline.unwrap_or(Micros::MAX))
    }

    /// Returns the periods in which `is_working` is false, in order of time.
    fn find_outages(&self, is_working: impl Fn(&Conditions<'_>) -> bool) -> Vec<Range<Micros>> {
        let faults = &self.windows.faults;
        let mut times: Vec<_> = (faults.iter().map(|fault| self.get_outage(fault)))
            .flat_map(|outage| [outage.start, outage.end])
            .chain(
                self.evidence
                    .placements
                    .iter()
                    .map(|placement| placement.time),
            )
            .collect();
        times.sort_unstable();
        times.dedup();
        let periods = times.array_windows().map(|&[start, end]| start..end);
        let outages = periods.filter(|period| {
            let faults: Vec<_> = (faults.iter())
                .filter(|fault| self.get_outage(fault).contains(&period.start))
                .collect();
            !faults.is_empty()
                && (self.evidence.get_placement(period.start))
                    .is_some_and(|placement| !is_working(&Conditions { placement, faults }))
        });
        outages.collect()
    }
}
