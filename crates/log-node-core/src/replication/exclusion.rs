//! A node's part in exclusions: proposing them for absent peers, and returning from its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use walbroker_catalog::{Catalog, NodeState};
use walbroker_core::coverage::mark_branch;
use walbroker_core::links::{LinkEvent, SessionOptions};
use walbroker_core::peer_table::PeerState;
use walbroker_core::progress::NodeRole;
use walbroker_core::protocol::{PeerStatus, Refusal, Response, SessionRole};
use walbroker_core::rules::{Confirmations, Exclusion, Readmission};
use walbroker_core::timeouts::{
    EXCLUSION_REVIEW_INTERVAL, EXCLUSION_TIMEOUT, LOCAL_EXCLUSION_TIMEOUT, PEER_STATUS_INTERVAL,
};
use walbroker_core::{FormatLevel, Generation, Instant, Membership, NodeId, RackKey};

use super::absence::{ExclusionPolicy, Peer, PeerView};
use crate::context::Context;
use crate::disk_queue::{BatchNumber, Output};
use crate::{Action, LogNode};

const COMMIT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long new clients wait for a return. Peers reconnect within 1 s, and clients wait for 4 s.
const RETURN_TIMEOUT: Duration = Duration::from_secs(2);

/// What the catalog says about a log node that is not removed.
#[derive(Debug)]
struct CatalogEntry {
    rack: RackKey,
    generation: Generation,
    is_declared_lost: bool,
}

#[derive(Debug, Default)]
pub(crate) struct ExclusionState {
    readmission: Readmission,
    /// Whether replicas need their peers' confirmations. It spares appends every lookup.
    is_returning: bool,
    /// The generation that the open sessions state for this node.
    session_generation: Generation,
    /// Whether a pause has outlasted the timeouts of the open sessions. Their unread requests are then
    /// discarded: nobody receives the replies, and the peers have the bytes.
    pub(crate) has_expired_sessions: bool,
    /// Whether no peer has reported on this node since such a pause.
    may_be_excluded: bool,
    /// See [`LogNode::is_isolated`].
    is_isolated: bool,
    last_iteration_time: Instant,
    return_deadline: Instant,
    /// From the last catalog whose timelines the replicas reflect.
    entries: BTreeMap<NodeId, CatalogEntry>,
    shared_timeline_counts: BTreeMap<NodeId, usize>,
    policy: ExclusionPolicy,
    /// The last generation under which this process has seen each node excluded, and when it first
    /// saw that epoch.
    last_exclusions: BTreeMap<NodeId, (Generation, Instant)>,
    /// The batch that stores the newest generations.
    generation_batch: BatchNumber,
    /// Whether the replicas have yet to look for a due state transfer.
    has_new_generations: bool,
    next_evaluation_time: Instant,
    next_status_time: Instant,
    /// The numbers of suspect and of dead peers in the last status.
    reported_failure_counts: [usize; 2],
    /// Each node and epoch that a commit has had since the last retry. Any other is proposed at once,
    /// because a slow commit must not delay the next.
    proposed_epochs: BTreeSet<(NodeId, u32)>,
    /// The commits in flight.
    commit_count: usize,
    retry_time: Instant,
}

impl ExclusionState {
    /// Returns the part of the state that the node's metadata holds.
    pub(crate) fn get_catalog_epoch(&self) -> u32 {
        self.readmission.catalog_epoch
    }

    /// Returns the excluded nodes of the last catalog whose timelines the replicas reflect.
    pub(crate) fn list_applied_exclusions(&self) -> Vec<(NodeId, Generation)> {
        self.entries
            .iter()
            .map(|(&node, entry)| (node, entry.generation))
            .filter(|(_, generation)| generation.is_excluded())
            .collect()
    }

    pub(super) fn is_excluded_in_catalog(&self, node: NodeId) -> bool {
        self.entries
            .get(&node)
            .is_some_and(|entry| entry.generation.is_excluded())
    }

    /// Adds `delta` to the number of timelines that this node shares with each node of `membership`.
    pub(crate) fn count_shared_timeline(&mut self, membership: &Membership, delta: isize) {
        for node in membership.iter_nodes() {
            let count = self.shared_timeline_counts.entry(node).or_default();
            *count = count.strict_add_signed(delta);
        }
    }

    /// Extends a completed `state_transfer` over the excluded node's restarts, which leave it valid.
    pub(crate) fn extend_state_transfer(&self, state_transfer: Exclusion) -> Exclusion {
        let last = self.last_exclusions.get(&state_transfer.node);
        state_transfer.extend_to(last.map_or(Generation::default(), |entry| entry.0))
    }

    pub(super) fn get_exclusion_time(&self, node: NodeId) -> Instant {
        self.last_exclusions
            .get(&node)
            .map_or(Instant::ZERO, |entry| entry.1)
    }

    pub(crate) fn finish_commit(&mut self, now: Instant) {
        self.commit_count -= 1;
        self.retry_time = now + COMMIT_RETRY_DELAY;
    }

    /// Makes the next tick send the peers a status.
    pub(crate) fn expire_status(&mut self) {
        (self.next_evaluation_time, self.next_status_time) = (Instant::ZERO, Instant::ZERO);
    }

    /// Returns whether a generation has changed since the last call.
    pub(crate) fn take_generation_change(&mut self) -> bool {
        std::mem::take(&mut self.has_new_generations)
    }

    /// Returns whether `exclusion` precedes every timeline that the next catalog adds. Only the epoch
    /// matters: that catalog may also hold a start of the excluded node, with a new disk generation.
    pub(super) fn is_in_applied_catalog(&self, exclusion: Exclusion) -> bool {
        let epoch = exclusion.generation.get_exclusion_epoch();
        self.entries
            .get(&exclusion.node)
            .is_some_and(|entry| entry.generation.get_exclusion_epoch() == epoch)
    }
}

impl Context {
    pub(crate) fn get_generation(&self, node: NodeId) -> Generation {
        self.writer.get_generations().get_generation(node)
    }

    pub(crate) fn is_excluded(&self) -> bool {
        self.get_generation(self.node).is_excluded()
    }

    pub(crate) fn find_exclusion(&self, membership: &Membership) -> Option<Exclusion> {
        Exclusion::find(membership, self.node, |node| self.get_generation(node))
    }

    /// Checks that this node's replica in `membership` may vote, acknowledge and grant.
    pub(crate) fn require_admission(&self, membership: &Membership) -> Result<(), Refusal> {
        let get_generation = |node| self.get_generation(node);
        if !self.exclusion.is_returning
            || self
                .exclusion
                .readmission
                .is_admitted(self.node, membership, get_generation)
        {
            return Ok(());
        }
        Err(Refusal::Unavailable(
            "it was excluded, and neither the catalog nor all peers have admitted it".to_owned(),
        ))
    }

    /// Returns the peers for whose timelines [`Self::require_admission`] fails after a return.
    pub(crate) fn list_unconfirmed_peers(&self) -> Vec<NodeId> {
        let (state, stored) = (&self.exclusion, self.get_generation(self.node));
        if self.is_excluded() || !state.is_returning {
            return Vec::new();
        }
        let is_unconfirmed = |&(&peer, &count): &(&NodeId, &usize)| {
            peer != self.node
                && count > 0
                && !(state.readmission).has_confirmed(peer, self.get_generation(peer), stored)
        };
        let entries = state.shared_timeline_counts.iter().filter(is_unconfirmed);
        entries.map(|(&peer, _)| peer).collect()
    }

    /// Returns whether the node is about to be admitted. A writer announces all of its timelines on
    /// each new session and repeats that after a refusal, so new sessions wait until then.
    pub(crate) fn is_return_expected(&self) -> bool {
        let state = &self.exclusion;
        (state.is_returning || state.may_be_excluded) && self.now < state.return_deadline
    }

    /// Notes whether the open sessions have timed out during a pause of this process.
    pub(crate) fn check_session_expiry(&mut self) {
        let state = &mut self.exclusion;
        if self.now - std::mem::replace(&mut state.last_iteration_time, self.now)
            >= EXCLUSION_TIMEOUT
        {
            (state.has_expired_sessions, state.may_be_excluded) = (true, true);
            state.return_deadline = self.now + RETURN_TIMEOUT;
        }
    }

    /// Returns whether the catalog admits the newest known generation of `node`.
    pub(crate) fn is_admitted_by_catalog(&self, node: NodeId) -> bool {
        let generation = self.get_generation(node);
        let entry = self.exclusion.entries.get(&node);
        let catalog_epoch = entry.map_or(0, |entry| entry.generation.get_exclusion_epoch());
        !generation.is_excluded() && generation.get_exclusion_epoch() <= catalog_epoch
    }

    /// Returns whether the operator has declared the disk of `peer` lost, and it is indeed silent.
    pub(crate) fn is_peer_lost(&self, peer: NodeId) -> bool {
        self.exclusion
            .entries
            .get(&peer)
            .is_some_and(|entry| entry.is_declared_lost)
            && self.peers.get_state(self.now, peer) == PeerState::Dead
    }

    pub(crate) fn handle_peer_status(&mut self, peer: NodeId, status: PeerStatus) {
        let (generation, stored) = (self.get_generation(peer), status.stored_generation);
        let readmission = &mut self.exclusion.readmission;
        let is_new = !readmission.has_confirmed(peer, generation, stored);
        readmission.record_confirmation(peer, generation, stored);
        if is_new && self.exclusion.is_returning && !stored.is_excluded() {
            let confirmations = self.exclusion.readmission.confirmations.clone();
            // The generations that `peer` has sent before this status can void other confirmations.
            let action = Output::Action(Action::StoreConfirmations(confirmations));
            self.emit_after(self.metadata_batch, action);
        }
        let state = &mut self.exclusion;
        state.may_be_excluded &= state.has_expired_sessions;
        if state.is_returning {
            state.next_evaluation_time = self.now;
        }
        self.peers.record_report(
            self.now,
            peer,
            status.responsive_nodes,
            status.suspect_nodes,
            status.silent_nodes,
        );
    }

    /// Follows the `raised` generations, which the open batch stores.
    pub(crate) fn handle_generation_change(&mut self, raised: &[(NodeId, Generation)]) {
        for &(node, generation) in raised.iter().filter(|entry| entry.1.is_excluded()) {
            let (last, time) = self.exclusion.last_exclusions.entry(node).or_default();
            if last.get_exclusion_epoch() != generation.get_exclusion_epoch() {
                *time = self.now;
            }
            *last = generation;
        }
        self.exclusion.generation_batch = self.disk.get_open_number();
        self.exclusion.expire_status();
        self.exclusion.has_new_generations = true;
        self.evaluate_admission();
    }

    /// Takes the generations of `catalog`, which may be older than the disk.
    pub(crate) fn apply_catalog_generations(&mut self, catalog: &Catalog) {
        // A return needs the peers' racks even if no catalog is new enough to apply.
        if self.exclusion.entries.is_empty() {
            self.restore_applied_exclusions(catalog, &[]);
        }
        let log_nodes = catalog
            .iter_nodes()
            .filter(|spec| spec.role == NodeRole::LogNode);
        self.raise_generations(
            log_nodes.map(|spec| (spec.id, catalog.get_quorum_generation(spec.id))),
        );
        let epoch = catalog
            .get_quorum_generation(self.node)
            .get_exclusion_epoch();
        if epoch > self.exclusion.readmission.catalog_epoch {
            self.exclusion.readmission.catalog_epoch = epoch;
            self.save_metadata();
            self.evaluate_admission();
        }
    }

    /// Takes the racks of `catalog`, and the `exclusions` that the previous process had applied.
    pub(crate) fn restore_applied_exclusions(
        &mut self,
        catalog: &Catalog,
        exclusions: &[(NodeId, Generation)],
    ) {
        self.apply_catalog_nodes(catalog);
        for (node, entry) in &mut self.exclusion.entries {
            let exclusion = exclusions.iter().find(|exclusion| exclusion.0 == *node);
            entry.generation = exclusion.map(|exclusion| exclusion.1).unwrap_or_default();
            entry.is_declared_lost = false;
        }
    }

    /// Takes the log nodes of `catalog`, once the replicas reflect its timelines.
    pub(crate) fn apply_catalog_nodes(&mut self, catalog: &Catalog) {
        self.exclusion.entries = catalog
            .iter_nodes()
            .filter(|spec| spec.role == NodeRole::LogNode && spec.state != NodeState::Removed)
            .map(|spec| {
                let entry = CatalogEntry {
                    rack: RackKey::new(&spec.rack),
                    generation: catalog.get_quorum_generation(spec.id),
                    is_declared_lost: catalog.is_disk_declared_lost(spec.id),
                };
                (spec.id, entry)
            })
            .collect();
    }

    /// Completes the state of a starting node, whose metadata holds `catalog_epoch`.
    pub(crate) fn restore_admission(&mut self, catalog_epoch: u32) {
        let session_generation = self.get_generation(self.node);
        let state = &mut self.exclusion;
        state.readmission.catalog_epoch = state.readmission.catalog_epoch.max(catalog_epoch);
        state.session_generation = session_generation;
        state.last_iteration_time = self.now;
        self.evaluate_admission();
    }

    /// Sends statuses, ends this node's own exclusion, and proposes catalog changes.
    pub(crate) fn maintain_exclusions(&mut self) {
        let (now, node) = (self.now, self.node);
        if now
            < self
                .exclusion
                .next_evaluation_time
                .min(self.exclusion.next_status_time)
        {
            return;
        }
        self.exclusion.next_evaluation_time = now + EXCLUSION_REVIEW_INTERVAL;
        let entries = std::mem::take(&mut self.exclusion.entries);
        let peers: Vec<_> = entries
            .iter()
            .filter(|&(&peer, _)| peer != node && self.writer.get_links().is_requested(peer))
            .map(|(&peer, entry)| Peer {
                node: peer,
                rack: &entry.rack,
                generation: self.get_generation(peer),
                is_excluded_in_catalog: self.get_generation(peer).is_excluded()
                    && self.get_generation(peer).get_exclusion_epoch()
                        <= entry.generation.get_exclusion_epoch(),
                state: self.peers.get_state(now, peer),
                shares_timeline: self.exclusion.shared_timeline_counts.get(&peer) > Some(&0),
            })
            .collect();
        self.send_statuses(&peers);
        self.exclusion.is_isolated = peers.iter().any(|peer| peer.shares_timeline)
            && !(peers.iter()).any(|peer| self.peers.is_reported_alive(now, peer.node, node));
        let (stored, readmission) = (self.get_generation(node), &self.exclusion.readmission);
        let has_confirmed = |peer: &Peer<'_>| {
            !peer.shares_timeline || readmission.has_confirmed(peer.node, peer.generation, stored)
        };
        // All replicas are admitted, however long the catalog takes.
        if self.exclusion.is_returning && !stored.is_excluded() && peers.iter().all(has_confirmed) {
            self.exclusion.return_deadline = now;
        }
        if let Some(own) = entries.get(&node) {
            let view = PeerView {
                now,
                node,
                rack: &own.rack,
                peers: &peers,
                table: &self.peers,
            };
            let absent = self.exclusion.policy.find_absent_peers(&view);
            // Only reports from sessions that began after the exclusion show that the node serves.
            let generation = self.exclusion.session_generation;
            if generation.is_excluded() && self.exclusion.policy.try_return(&view) {
                if !self.is_return_expected() {
                    self.exclusion.return_deadline = now + RETURN_TIMEOUT;
                }
                self.raise_generations([(node, generation.to_admitted())]);
            }
            self.exclude_locally(&absent);
            self.propose_changes(own, absent);
        }
        self.exclusion.entries = entries;
    }

    fn evaluate_admission(&mut self) {
        let generation = self.get_generation(self.node);
        let is_returning = !self
            .exclusion
            .readmission
            .is_admitted_by_catalog(generation);
        if is_returning && !self.exclusion.is_returning && !self.is_return_expected() {
            self.exclusion.return_deadline = self.now + RETURN_TIMEOUT;
        }
        self.exclusion.is_returning = is_returning;
    }

    /// Excludes those of the `absent` peers whose exclusion the catalog has failed to take. The others
    /// learn of it like any generation. Older formats could not record the return.
    fn exclude_locally(&mut self, absent: &[(NodeId, Generation)]) {
        if self.format_level < FormatLevel::TAGGED || self.is_excluded() {
            return;
        }
        for &(peer, generation) in absent {
            if !generation.is_excluded()
                && self.peers.get_silence(self.now, peer) >= LOCAL_EXCLUSION_TIMEOUT
            {
                mark_branch("peer_excluded_locally", true);
                self.raise_generations([(peer, generation.to_excluded())]);
            }
        }
    }

    fn propose_changes(&mut self, own: &CatalogEntry, mut absent: Vec<(NodeId, Generation)>) {
        let generation = self.get_generation(self.node);
        if generation.is_excluded() {
            return;
        }
        let state = &mut self.exclusion;
        if state.commit_count == 0 && self.now >= state.retry_time {
            state.proposed_epochs.clear();
        }
        let mut is_new = |&(node, generation): &(NodeId, Generation)| {
            (state.proposed_epochs).insert((node, generation.get_exclusion_epoch()))
        };
        let action = if state.is_returning || own.is_declared_lost {
            is_new(&(self.node, generation)).then_some(Action::AdmitNode(generation))
        } else {
            absent.retain(is_new);
            (!absent.is_empty()).then_some(Action::ExcludeNodes(absent))
        };
        state.commit_count += usize::from(action.is_some());
        self.actions.extend(action);
    }

    fn send_statuses(&mut self, peers: &[Peer<'_>]) {
        let is_stored = self
            .disk
            .find_waiting_outputs(self.exclusion.generation_batch)
            .is_none();
        // An excluded peer that a quorum needs waits for the report of this failure.
        let failure_counts = [PeerState::Suspect, PeerState::Dead]
            .map(|state| peers.iter().filter(|peer| peer.state == state).count());
        let is_due = self.now >= self.exclusion.next_status_time
            || failure_counts != self.exclusion.reported_failure_counts;
        if !is_due || !is_stored {
            return;
        }
        self.exclusion.reported_failure_counts = failure_counts;
        self.exclusion.next_status_time = self.now + PEER_STATUS_INTERVAL;
        let states = [PeerState::Alive, PeerState::Suspect, PeerState::Dead];
        let [responsive_nodes, suspect_nodes, silent_nodes] = states.map(|state| {
            let selected = peers.iter().filter(|peer| peer.state == state);
            Vec::from_iter(selected.map(|peer| peer.node))
        });
        // A heartbeat in the same message costs no further wake-up.
        self.sessions.expire_peer_heartbeats();
        let sessions: Vec<_> = self.sessions.iter_roles().collect();
        for (session, role) in sessions {
            if let SessionRole::Peer { node, .. } = role
                && node != self.node
            {
                let status = PeerStatus {
                    stored_generation: self.get_generation(node),
                    responsive_nodes: responsive_nodes.clone(),
                    silent_nodes: silent_nodes.clone(),
                    suspect_nodes: suspect_nodes.clone(),
                };
                self.sessions
                    .send_response(session, Response::PeerStatus(Box::new(status)));
            }
        }
    }
}

impl LogNode {
    /// Takes the value of an earlier [`Action::StoreConfirmations`] of this disk, before the first session.
    pub fn restore_confirmations(&mut self, confirmations: Confirmations) {
        self.context.exclusion.readmission.confirmations = confirmations;
    }

    /// Returns whether this node has peers, and none of them reports that it reaches this node.
    pub fn is_isolated(&self) -> bool {
        self.context.exclusion.is_isolated
    }

    /// Returns how to open sessions with peers, until the next [`Action::ReopenSessions`].
    pub fn get_session_options(&self) -> SessionOptions {
        let context = &self.context;
        context
            .settings
            .to_session_options(context.node, context.exclusion.session_generation)
    }

    /// Ends all sessions once the node is excluded or has returned, because each speaks for the
    /// generation that it began with. Starts the deferred ones when the return has ended.
    pub(crate) fn close_superseded_sessions(&mut self) -> Option<Action> {
        let (now, generation) = (
            self.context.now,
            self.context.get_generation(self.context.node),
        );
        let has_expired = std::mem::take(&mut self.context.exclusion.has_expired_sessions);
        if generation == self.context.exclusion.session_generation && !has_expired {
            while !self.context.is_return_expected()
                && let Some((session, hello)) = self.context.sessions.deferred_hellos.pop_first()
            {
                self.start_session(session, &hello);
            }
            return None;
        }
        self.context.exclusion.session_generation = generation;
        let sessions: Vec<_> = self
            .context
            .sessions
            .iter_roles()
            .map(|entry| entry.0)
            .collect();
        for &session in &sessions {
            self.close_session(session);
        }
        for peer in self.links_mut().repeat_connects() {
            self.handle_link_event(now, peer, LinkEvent::Closed);
        }
        Some(Action::ReopenSessions(sessions))
    }
}
