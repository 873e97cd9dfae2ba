//! Replication with rival writers, peer catch-up, disk loss, disk restore and a replica move.
//!
//! The network is implicit. A request can reach a replica at any time after it could first be
//! sent, any number of times, and a writer can use any subset of its replies at any later time.

mod exclusion;
mod hibernation;

use smallvec::SmallVec;
use stateright::{Checker, Model, Property};
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{Candidacy, Elected, ReplicaState, Vote};
use walbroker_core::rules::{
    Acceptor, PeerStateTransfer, Readmission, Reconciliation, UnverifiedCause,
    find_acknowledged_lsn,
};
use walbroker_core::{
    Generation, Lsn, Membership, MembershipVersion, NodeId, Replacement, Term, TermHistory,
    WriterId,
};

use self::exclusion::{ExclusionSettings, ExclusionStep};
use self::hibernation::{
    Comparison, HibernationDefect, HibernationSettings, HibernationStep, StoredGroup,
};
use crate::check_model;

const LEAVING: usize = 2;
const JOINING: usize = 3;

/// Each byte is the index of the writer that appended it.
type Log = SmallVec<[u8; 8]>;
type Generations = [Generation; 4];
/// Each node's last reply, with the generations that it knew then.
type Replies<T> = [Option<(T, Generations)>; 4];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    IgnoreGenerations,
    TrustLostDisk,
    AdoptLongestLog,
    FinalizeBeforeVerified,
    SkipStateTransfer,
    TakeOverBeforeFence,
    TakeOverWithoutLog,
    TakeOverWithoutPromises,
    TakeOverFromUnverified,
    TrustEndedExclusion,
    ReturnAtOnce,
    ReturnAfterOnePeer,
    KeepLostConfirmation,
    TrustDamagedDisk,
    CountStateAfterPromise,
    TrustStateTransferOfEarlierDisk,
    ExtendStateTransferAcrossEpochs,
    SkipOwnStateTransfer,
    TrustOwnStateTransferOnDamagedDisk,
    TrustOwnStateTransferAfterReturn,
    Hibernation(HibernationDefect),
}

#[derive(Clone, Copy, Debug, Default)]
struct Replication {
    /// The term for which each writer stands.
    terms: &'static [u64],
    max_log_bytes: usize,
    /// A disk is lost only while no other replica is unverified after a loss.
    max_loss_count: u8,
    /// A lost disk comes back as any of its earlier states, and not only empty.
    has_restore: bool,
    has_move: bool,
    has_catch_up: bool,
    exclusion: Option<ExclusionSettings>,
    hibernation: Option<HibernationSettings>,
    defect: Option<Defect>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Disk {
    acceptor: Acceptor,
    log: Log,
    state_transfer: PeerStateTransfer,
    stored_group: StoredGroup,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    disk: Disk,
    generations: Generations,
    version: u32,
    reconciliation: Option<Box<Reconciliation>>,
    readmission: Readmission,
    /// The last generation under which it has seen the excluded node, if that can restart.
    last_exclusion: Generation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Electing {
        votes: Box<Replies<(TermHistory, Log)>>,
    },
    Leading {
        history: TermHistory,
        log: Log,
        flushes: Box<Replies<usize>>,
        commit: Option<usize>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Writer {
    version: u32,
    phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    replicas: Vec<Replica>,
    writers: Vec<Writer>,
    generations: Generations,
    version: u32,
    snapshot: Option<Disk>,
    loss_count: u8,
    reboot_count: u8,
    comparison: Option<Comparison>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Vote {
        writer: usize,
        node: usize,
    },
    /// Announces the election and the commit.
    Announce {
        writer: usize,
        node: usize,
    },
    Append {
        writer: usize,
        node: usize,
    },
    /// The node's state counts toward a commit, as it does for a replica whose writer is silent.
    ReportState {
        writer: usize,
        node: usize,
    },
    /// Wins the election or commits, with the replies of the nodes in `mask`.
    CountQuorum {
        writer: usize,
        mask: u8,
    },
    Fetch {
        node: usize,
        donor: usize,
    },
    TakeSnapshot,
    LoseDisk {
        node: usize,
    },
    AdvanceCatalog,
    Exclusion(ExclusionStep),
    Hibernation(HibernationStep),
    UpdateReplica {
        node: usize,
    },
    UpdateWriter {
        writer: usize,
    },
}

fn get_membership(version: u32) -> Membership {
    let to_id = |index: usize| NodeId(index as u32);
    Membership {
        version: MembershipVersion(version),
        members: [0, 1, if version < 3 { LEAVING } else { JOINING }].map(to_id),
        replacement: (version == 2).then_some(Replacement {
            leaving: to_id(LEAVING),
            joining: to_id(JOINING),
        }),
    }
}

impl Disk {
    fn new(node: usize) -> Self {
        Self {
            acceptor: Acceptor::new(Lsn(0)),
            log: Log::new(),
            state_transfer: PeerStateTransfer::default(),
            stored_group: StoredGroup::new(node, None),
        }
    }

    fn truncate_log(&mut self) {
        self.log.truncate(self.acceptor.end_lsn.0 as usize);
    }

    fn copy_next_byte(&mut self, source: &Log) {
        self.log.extend(source.get(self.log.len()).copied());
        self.acceptor.end_lsn = Lsn(self.log.len() as u64);
    }
}

impl Replica {
    fn start_reconciliation(&mut self, node: usize, cause: UnverifiedCause) {
        self.reconciliation = Some(Box::new(Reconciliation::new(
            cause,
            NodeId(node as u32),
            get_membership(self.version),
        )));
    }

    fn build_state(&self) -> ReplicaState {
        let acceptor = &self.disk.acceptor;
        ReplicaState {
            catalog_version: None,
            progress: Progress {
                flush_lsn: acceptor.end_lsn,
                is_verified: self.reconciliation.is_none(),
                ..Progress::default()
            },
            membership_version: MembershipVersion(self.version),
            history: acceptor.history.clone(),
            promise: acceptor.promise,
            writer_promise: acceptor.writer_promise,
            opened_term: acceptor.opened_term,
            // Zero disables the alarm, which would hide a loss from the model.
            witnessed_lsn: Lsn(0),
            stream_epoch: Default::default(),
            external_consumer: None,
            is_streaming: false,
            is_writer_active: false,
            has_writer: None,
            grant_remaining_millis: None,
            exclusion: None,
            takeover: None,
            alarm: None,
            is_empty_after_loss: false,
            partial_start_lsn: Lsn(0),
            partial_end_lsn: Lsn(0),
            stored_lsn: Lsn(0),
            archived_lsn: Lsn(0),
        }
    }
}

impl Replication {
    fn deliver_request(
        &self,
        state: &mut State,
        step: Step,
        index: usize,
        node: usize,
    ) -> Option<()> {
        let (replica, writer) = (&mut state.replicas[node], &mut state.writers[index]);
        let is_member = |version| get_membership(version).contains(NodeId(node as u32));
        let has_version = (replica.version..=replica.version + 1).contains(&writer.version);
        (replica.reconciliation.is_none()
            && self.is_admitted(replica, node)
            && has_version
            && is_member(replica.version)
            && is_member(writer.version))
        .then_some(())?;
        let (term, membership_version, id) = (
            Term(self.terms[index]),
            MembershipVersion(writer.version),
            WriterId(index as u64),
        );
        let (disk, candidacy) = (&mut replica.disk, Candidacy::TailRecovery);
        match (step, &mut writer.phase) {
            (Step::Vote { .. }, Phase::Electing { votes }) => {
                disk.acceptor
                    .grant_vote(&Vote {
                        membership_version,
                        term,
                        writer: id,
                        candidacy,
                    })
                    .ok()?;
                votes[node] = Some((
                    (disk.acceptor.history.clone(), disk.log.clone()),
                    replica.generations,
                ));
            }
            (
                Step::Announce { .. },
                Phase::Leading {
                    history,
                    flushes,
                    commit,
                    ..
                },
            ) => {
                disk.acceptor
                    .accept_election(&Elected {
                        membership_version,
                        writer: id,
                        candidacy,
                        history: history.clone(),
                    })
                    .ok()?;
                disk.truncate_log();
                disk.acceptor
                    .advance_commit(term, Lsn(commit.unwrap_or(0) as u64));
                disk.acceptor.prune_history(Lsn(u64::MAX));
                flushes[node] = Some((disk.log.len(), replica.generations));
            }
            (Step::Append { .. }, Phase::Leading { log, flushes, .. }) => {
                disk.acceptor.check_append(term).ok()?;
                disk.copy_next_byte(log);
                flushes[node] = Some((disk.log.len(), replica.generations));
            }
            _ => return None,
        }
        Some(())
    }

    fn report_state(&self, state: &mut State, index: usize, node: usize) -> Option<()> {
        let (replica, writer) = (&state.replicas[node], &mut state.writers[index]);
        let (generation, term) = (replica.generations[node], Term(self.terms[index]));
        let is_admitted_by_catalog = !generation.is_excluded()
            && generation.get_exclusion_epoch() <= state.generations[node].get_exclusion_epoch();
        let is_member = get_membership(replica.version).contains(NodeId(node as u32));
        (is_admitted_by_catalog && is_member && replica.version == writer.version).then_some(())?;
        let mut answer = replica.build_state();
        if self.defect == Some(Defect::CountStateAfterPromise) {
            answer.promise.term = term;
        }
        let flush_lsn = find_acknowledged_lsn(&answer, term)?;
        if let Phase::Leading { flushes, .. } = &mut writer.phase {
            // The replica that counts this state adds its own from a disk that exists now.
            let mut generations = replica.generations;
            for (known, current) in generations.iter_mut().zip(state.generations) {
                if known.get_disk_generation() < current.get_disk_generation() {
                    *known = current;
                }
            }
            flushes[node] = Some((flush_lsn.0 as usize, generations));
        }
        Some(())
    }

    /// Returns the replies in `mask`, if none of them knows that another's disk was replaced.
    fn select_replies<T: Clone>(&self, replies: &Replies<T>, mask: u8) -> Option<Vec<T>> {
        let nodes = (0..4).filter(|node| mask >> node & 1 == 1);
        let selected: Vec<_> = nodes
            .map(|node| Some((node, replies[node].as_ref()?)))
            .collect::<Option<_>>()?;
        let is_current = selected.iter().all(|&(node, own)| {
            selected
                .iter()
                .all(|(_, other)| other.1[node] <= own.1[node])
        });
        (is_current || self.defect == Some(Defect::IgnoreGenerations))
            .then(|| selected.iter().map(|(_, reply)| reply.0.clone()).collect())
    }

    fn count_quorum(&self, writer: &mut Writer, index: usize, mask: u8) -> Option<()> {
        match &mut writer.phase {
            Phase::Electing { votes } => {
                let get_position = |(history, log): &(TermHistory, Log)| match self.defect {
                    Some(Defect::AdoptLongestLog) => {
                        TermHistory::default().get_position(Lsn(log.len() as u64))
                    }
                    _ => history.get_position(Lsn(log.len() as u64)),
                };
                let (history, mut log) = self
                    .select_replies(votes, mask)?
                    .into_iter()
                    .max_by_key(get_position)?;
                let history = history.start_term(Term(self.terms[index]), Lsn(log.len() as u64));
                // The writer's own bytes exist from the start: it may send any prefix of them.
                log.resize(self.max_log_bytes, index as u8);
                writer.phase = Phase::Leading {
                    history,
                    log,
                    flushes: Box::default(),
                    commit: None,
                };
            }
            Phase::Leading {
                history,
                flushes,
                commit,
                ..
            } => {
                let length = self.select_replies(flushes, mask)?.into_iter().min()?;
                let is_adopted = Lsn(length as u64) >= history.get_adopted_lsn();
                *commit = is_adopted.then_some(length).max(*commit);
            }
        }
        Some(())
    }

    /// Returns whether `replica` accepts an answer of `source`, which follows that donor's generations.
    fn exchange_generations(
        &self,
        replica: &mut Replica,
        source: &mut Replica,
        [node, donor]: [usize; 2],
    ) -> bool {
        source.generations[node] = source.generations[node].merge(replica.generations[node]);
        self.exclusion.is_none_or(|settings| {
            if node != settings.node || settings.has_restarts {
                self.raise_generations(replica, node, source.generations);
            }
            replica.generations[donor] <= source.generations[donor]
        })
    }

    fn fetch_byte(&self, state: &mut State, node: usize, donor: usize) -> Option<()> {
        let [replica, source] = state.replicas.get_disjoint_mut([node, donor]).ok()?;
        let are_peers = |version| {
            [node, donor]
                .iter()
                .all(|&peer| get_membership(version).contains(NodeId(peer as u32)))
        };
        (are_peers(replica.version) && are_peers(source.version)).then_some(())?;
        (replica.reconciliation.is_none() || !replica.generations[node].is_excluded())
            .then_some(())?;
        self.exchange_generations(replica, source, [node, donor])
            .then_some(())?;
        let mut answer = source.build_state();
        self.describe_exclusion(source, donor, &mut answer);
        if replica.reconciliation.is_none() {
            self.start_state_transfer(replica, [node, donor], &answer);
        }
        self.skip_absent_member(replica, [node, donor], &answer);
        let disk = &mut replica.disk;
        let is_accepted = match &mut replica.reconciliation {
            None => disk.acceptor.accepts_donor(&answer),
            Some(reconciliation) => {
                reconciliation.record_answer(NodeId(donor as u32), &answer);
                disk.acceptor.copy_promises(&answer);
                reconciliation.accepts_donor(&disk.acceptor, &answer)
            }
        };
        if is_accepted {
            disk.acceptor.follow_donor(&answer);
            disk.truncate_log();
            disk.copy_next_byte(&source.disk.log);
        }
        disk.acceptor
            .advance_commit(answer.history.get_term(), source.disk.acceptor.commit_lsn);
        disk.acceptor.prune_history(Lsn(u64::MAX));
        if replica.reconciliation.is_none() {
            disk.state_transfer.try_complete(&disk.acceptor);
        }
        replica
            .reconciliation
            .take_if(|reconciliation| reconciliation.is_complete(&disk.acceptor));
        Some(())
    }

    fn lose_disk(&self, state: &mut State, node: usize) {
        state.loss_count += 1;
        self.advance_generation(state, node);
        let is_undetected = node == 0
            && state.snapshot.is_some()
            && (self.exclusion).is_some_and(|settings| settings.has_undetected_restore);
        let mut disk = state
            .snapshot
            .take_if(|_| node == 0)
            .unwrap_or_else(|| Disk::new(node));
        if self
            .exclusion
            .is_some_and(|settings| settings.has_corruption)
        {
            disk = state.replicas[node].disk.clone();
            (disk.acceptor.end_lsn, disk.acceptor.commit_lsn) = (Lsn(0), Lsn(0));
            disk.truncate_log();
        }
        disk.state_transfer = PeerStateTransfer::new(disk.state_transfer.completed);
        state.replicas[node] = Replica {
            disk,
            generations: Default::default(),
            version: state.version,
            reconciliation: None,
            readmission: Readmission::default(),
            last_exclusion: Generation(0),
        };
        self.read_catalog(state, node);
        if self.defect != Some(Defect::TrustLostDisk) {
            let cause = match is_undetected {
                true => UnverifiedCause::Rebooted,
                false => UnverifiedCause::DiskUnverified,
            };
            state.replicas[node].start_reconciliation(node, cause);
        }
        self.restart_group(state, node);
    }

    /// Drops acknowledgements that can no longer raise a commit, which merges equivalent states.
    fn discard_obsolete_flushes(&self, state: &mut State) {
        for writer in &mut state.writers {
            if let Phase::Leading {
                history,
                flushes,
                commit,
                ..
            } = &mut writer.phase
            {
                let adopted_length = history.get_adopted_lsn().0 as usize;
                for flush in flushes.iter_mut() {
                    flush.take_if(|(length, _)| {
                        *length <= commit.unwrap_or(0) || *length < adopted_length
                    });
                }
            }
        }
    }

    /// Iterates over each elected term, its log and its committed length.
    fn iter_leaders<'a>(
        &self,
        state: &'a State,
    ) -> impl Iterator<Item = (u64, &'a TermHistory, &'a Log, usize)> {
        self.terms
            .iter()
            .zip(&state.writers)
            .filter_map(|(&term, writer)| match &writer.phase {
                Phase::Leading {
                    history,
                    log,
                    commit,
                    ..
                } => Some((term, history, log, commit.unwrap_or(0))),
                Phase::Electing { .. } => None,
            })
    }
}

impl Model for Replication {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let build_replica = |node| Replica {
            disk: Disk::new(node),
            generations: Default::default(),
            version: 1,
            reconciliation: None,
            readmission: Readmission::default(),
            last_exclusion: Generation(0),
        };
        let writer = Writer {
            version: 1,
            phase: Phase::Electing {
                votes: Box::default(),
            },
        };
        let replicas = (0..3 + usize::from(self.has_move))
            .map(build_replica)
            .collect();
        let mut state = State {
            replicas,
            writers: vec![writer; self.terms.len()],
            generations: Default::default(),
            version: 1,
            snapshot: None,
            loss_count: 0,
            reboot_count: 0,
            comparison: None,
        };
        // With an exclusion, the writer leads and the move has begun. More would take too long.
        if self.has_move && self.exclusion.is_some() {
            let votes = [0, 1].map(|node| Step::Vote { writer: 0, node });
            let announcements = [0, 1, 2].map(|node| Step::Announce { writer: 0, node });
            let count = Step::CountQuorum {
                writer: 0,
                mask: 0b11,
            };
            for step in votes.into_iter().chain([count]).chain(announcements) {
                state = self.next_state(&state, step).unwrap();
            }
            (state.version, state.writers[0].version) = (2, 2);
            (state.replicas.iter_mut()).for_each(|replica| replica.version = 2);
            state.replicas[JOINING].start_reconciliation(JOINING, UnverifiedCause::Joining);
        }
        for &step in self
            .exclusion
            .map_or(&[][..], |settings| settings.first_steps)
        {
            state = self.next_state(&state, step).unwrap();
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let nodes = 0..state.replicas.len();
        for (writer, Writer { version, phase }) in state.writers.iter().enumerate() {
            for node in nodes.clone() {
                match phase {
                    Phase::Electing { .. } => steps.push(Step::Vote { writer, node }),
                    Phase::Leading { .. } => steps.extend([
                        Step::Announce { writer, node },
                        Step::Append { writer, node },
                        Step::ReportState { writer, node },
                    ]),
                }
            }
            let masks = (0..1 << nodes.end)
                .filter(|mask| get_membership(*version).has_quorum(|node| mask >> node.0 & 1 == 1));
            steps.extend(masks.map(|mask| Step::CountQuorum { writer, mask }));
            steps.extend((*version < state.version).then_some(Step::UpdateWriter { writer }));
        }
        let loss_count = state.loss_count;
        steps.extend(
            self.list_exclusion_steps(state)
                .into_iter()
                .map(Step::Exclusion),
        );
        let mut causes = state
            .replicas
            .iter()
            .enumerate()
            .filter_map(|(node, replica)| replica.find_unverified_cause(node));
        let may_lose_disk = loss_count < self.max_loss_count
            && causes.all(|cause| cause != UnverifiedCause::DiskUnverified);
        for (node, replica) in state.replicas.iter().enumerate() {
            if self.has_catch_up
                || replica.reconciliation.is_some()
                || self.needs_state_transfer(replica, node)
            {
                steps.extend(
                    nodes
                        .clone()
                        .filter(|&donor| donor != node)
                        .map(|donor| Step::Fetch { node, donor }),
                );
            }
            steps.extend((replica.version < state.version).then_some(Step::UpdateReplica { node }));
            // Without a move the nodes are symmetric, so the first loss is that of node 0.
            let is_distinct = match (self.has_move, self.exclusion) {
                (false, None) => node <= loss_count.into(),
                // The other losses would take too long.
                (true, Some(settings)) => node == settings.lost_node,
                _ => true,
            };
            let is_member = get_membership(state.version).contains(NodeId(node as u32));
            steps.extend(
                (may_lose_disk && is_distinct && is_member).then_some(Step::LoseDisk { node }),
            );
        }
        steps.extend(
            (self.has_restore && may_lose_disk && state.snapshot.is_none())
                .then_some(Step::TakeSnapshot),
        );
        if let Some(joining) = state.replicas.get(JOINING) {
            let is_ready = (joining.version == 2 && joining.reconciliation.is_none())
                || self.defect == Some(Defect::FinalizeBeforeVerified);
            steps.extend(
                (state.version == 1 || (state.version == 2 && is_ready))
                    .then_some(Step::AdvanceCatalog),
            );
        }
        steps.extend(
            self.list_hibernation_steps(state)
                .into_iter()
                .map(Step::Hibernation),
        );
        steps.retain(|&step| self.is_step_enabled(state, step));
        if let Some(settings) = self.exclusion {
            steps.retain(|&step| !(settings.is_omitted)(step));
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::Vote { writer, node }
            | Step::Announce { writer, node }
            | Step::Append { writer, node } => {
                self.deliver_request(&mut state, step, writer, node)?
            }
            Step::ReportState { writer, node } => self.report_state(&mut state, writer, node)?,
            Step::CountQuorum { writer, mask } => {
                self.count_quorum(&mut state.writers[writer], writer, mask)?
            }
            Step::Fetch { node, donor } => self.fetch_byte(&mut state, node, donor)?,
            Step::TakeSnapshot => state.snapshot = Some(state.replicas[0].disk.clone()),
            Step::LoseDisk { node } => self.lose_disk(&mut state, node),
            Step::AdvanceCatalog => state.version += 1,
            Step::Exclusion(step) => self.apply_exclusion_step(&mut state, step)?,
            Step::Hibernation(step) => self.apply_hibernation_step(&mut state, step)?,
            Step::UpdateWriter { writer } => state.writers[writer].version = state.version,
            Step::UpdateReplica { node } => {
                self.read_catalog(&mut state, node);
                let replica = &mut state.replicas[node];
                replica.version = state.version;
                let cause = replica
                    .reconciliation
                    .as_ref()
                    .map(|reconciliation| reconciliation.cause);
                if let Some(cause) = cause
                    .or((node == JOINING && state.version == 2).then_some(UnverifiedCause::Joining))
                {
                    replica.start_reconciliation(node, cause);
                }
            }
        }
        self.discard_obsolete_flushes(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("a term has one winner", |model, state| {
                model
                    .iter_leaders(state)
                    .map(|leader| leader.0)
                    .is_sorted_by(|left, right| left < right)
            }),
            Property::<Self>::always("later terms adopt every commit", |model, state| {
                model.iter_leaders(state).all(|(term, _, log, commit)| {
                    let mut successors = model.iter_leaders(state).filter(|later| later.0 > term);
                    successors.all(|(_, history, later_log, _)| {
                        history.get_adopted_lsn() >= Lsn(commit as u64)
                            && later_log.starts_with(&log[..commit])
                    })
                })
            }),
            Property::<Self>::always("a replica serves only committed bytes", |model, state| {
                state.replicas.iter().all(|Replica { disk, .. }| {
                    let served = &disk.log[..disk.acceptor.commit_lsn.0 as usize];
                    served.is_empty()
                        || model
                            .iter_leaders(state)
                            .any(|(_, _, log, commit)| log[..commit].starts_with(served))
                })
            }),
            Property::<Self>::always("a member holds every commit", |model, state| {
                model.iter_leaders(state).all(|(_, _, log, commit)| {
                    get_membership(state.version).iter_nodes().any(|node| {
                        state.replicas[node.0 as usize]
                            .disk
                            .log
                            .starts_with(&log[..commit])
                    })
                })
            }),
            // It makes a model with a single writer notice what the next election would lose.
            Property::<Self>::always(
                "every verified quorum holds every commit",
                |model, state| {
                    model.iter_leaders(state).all(|(_, _, log, commit)| {
                        !get_membership(state.version).has_quorum(|node| {
                            let replica = &state.replicas[node.0 as usize];
                            replica.find_unverified_cause(node.0 as usize).is_none()
                                && get_membership(replica.version).contains(node)
                                && !replica.disk.log.starts_with(&log[..commit])
                        })
                    })
                },
            ),
            Property::<Self>::sometimes(
                "the last writer commits after every fault",
                |model, state| {
                    matches!(
                        state.writers.last(),
                        Some(Writer {
                            phase: Phase::Leading {
                                commit: Some(1..),
                                ..
                            },
                            ..
                        })
                    ) && state.loss_count == model.max_loss_count
                        && state
                            .replicas
                            .iter()
                            .all(|replica| replica.reconciliation.is_none())
                        && (state.version == 3) == model.has_move
                },
            ),
        ]
    }
}

const BASE: Replication = Replication {
    terms: &[1, 2],
    max_log_bytes: 1,
    max_loss_count: 0,
    has_restore: false,
    has_move: false,
    has_catch_up: false,
    exclusion: None,
    hibernation: None,
    defect: None,
};
const RIVALS_WITH_WIPE: Replication = Replication {
    terms: &[1, 1, 2],
    max_loss_count: 1,
    ..BASE
};
const CATCH_UP: Replication = Replication {
    has_catch_up: true,
    ..BASE
};
const RESTORE: Replication = Replication {
    max_loss_count: 1,
    has_restore: true,
    ..CATCH_UP
};
const MOVE: Replication = Replication {
    has_move: true,
    ..BASE
};

#[test]
fn catch_up_is_safe() {
    check_model(Replication {
        max_log_bytes: 2,
        ..CATCH_UP
    })
    .assert_properties();
    check_model(Replication {
        terms: &[1, 2, 3],
        ..CATCH_UP
    })
    .assert_properties();
}

#[test]
fn catch_up_with_pruned_histories_is_safe() {
    check_model(Replication {
        max_log_bytes: 3,
        ..CATCH_UP
    })
    .assert_properties();
}

#[test]
fn rivals_for_one_term_are_safe_across_a_wipe() {
    check_model(RIVALS_WITH_WIPE).assert_properties();
}

#[test]
fn a_restored_disk_is_safe() {
    check_model(RESTORE).assert_properties();
}

#[test]
fn two_consecutive_wipes_are_safe() {
    check_model(Replication {
        max_loss_count: 2,
        ..BASE
    })
    .assert_properties();
}

#[test]
fn a_move_is_safe_across_an_election() {
    check_model(MOVE).assert_properties();
}

#[test]
fn a_move_is_safe_across_a_wipe() {
    check_model(Replication {
        terms: &[1],
        max_loss_count: 1,
        ..MOVE
    })
    .assert_properties();
}

#[test]
#[ignore = "takes several minutes"]
fn larger_models_are_safe() {
    check_model(Replication {
        terms: &[1, 2, 3],
        max_log_bytes: 2,
        ..CATCH_UP
    })
    .assert_properties();
    check_model(Replication {
        max_log_bytes: 2,
        ..RESTORE
    })
    .assert_properties();
}

#[test]
fn each_removed_rule_causes_a_violation() {
    for (model, defect) in [
        (RIVALS_WITH_WIPE, Defect::IgnoreGenerations),
        (RIVALS_WITH_WIPE, Defect::TrustLostDisk),
        (
            Replication {
                terms: &[1, 2, 3],
                max_log_bytes: 2,
                ..BASE
            },
            Defect::AdoptLongestLog,
        ),
        (MOVE, Defect::FinalizeBeforeVerified),
        (CATCH_UP, Defect::CountStateAfterPromise),
    ] {
        let checker = check_model(Replication {
            defect: Some(defect),
            ..model
        });
        assert!(
            crate::has_violation(&checker),
            "{defect:?} caused no violation"
        );
    }
}
