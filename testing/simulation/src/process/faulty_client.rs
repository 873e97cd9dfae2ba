//! A client whose requests have false values in every field.
//!
//! Its tenant is trusted only in scenarios that choose each of its requests.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::seq::IndexedRandom;
use walbroker_catalog::TimelineSpec;
use walbroker_core::links::{Links, SessionOptions};
use walbroker_core::protocol::*;
use walbroker_core::{
    Lsn, MembershipVersion, NodeId, StreamEpoch, TenantId, Term, TermHistory, TermStart,
    TimelineId, WriterId,
};

use super::sessions::SessionPool;
use super::{Environment, Input, Process};
use crate::LOG_NODES;

const WRITER_ID: WriterId = WriterId(0);

pub(crate) struct FaultyClientProcess {
    role: SessionRole,
    links: Links,
    sessions: SessionPool,
    states: BTreeMap<NodeId, ReplicaState>,
    /// The history of its latest term.
    history: TermHistory,
    /// The highest term that a replica has acknowledged to it.
    won_term: Term,
    /// Present once a scenario chooses its requests. They wait until every session is open.
    script: Option<Vec<(TimelineId, Option<NodeId>, RequestBody)>>,
    is_impersonating: bool,
    /// The bytes of all replies to its reads.
    pub(crate) read_data: Vec<u8>,
}

/// Returns `value` with probability 1/2, and otherwise a nearby, small or huge number.
fn falsify_number(random: &mut Random, value: u64) -> u64 {
    let offset = random.random_range(1..300);
    match random.random_range(0..12) {
        0 | 1 => value.saturating_add(offset),
        2 => value.saturating_sub(offset),
        3 => value.saturating_add(1 << 32),
        4 => [0, 1 << 62, 1 << 63, u64::MAX - 1, u64::MAX][random.random_range(0..5)],
        5 => offset,
        _ => value,
    }
}

impl FaultyClientProcess {
    /// It is a writer, or with `consumer` uses the certificate of that node.
    pub(crate) fn new(consumer: Option<NodeId>) -> Self {
        let tenant = Some(TenantId(0));
        Self::with_role(consumer.map_or(SessionRole::Client { tenant }, |node| {
            SessionRole::Consumer { node, tenant }
        }))
    }

    pub(crate) fn with_role(role: SessionRole) -> Self {
        let mut links = Links::default();
        for node in LOG_NODES {
            links.connect_node(node);
        }
        Self {
            role,
            links,
            sessions: SessionPool::new(SessionOptions::for_client(role)),
            states: BTreeMap::new(),
            history: TermHistory::default(),
            won_term: Term(0),
            script: None,
            is_impersonating: false,
            read_data: Vec::new(),
        }
    }

    fn send_requests(&mut self, random: &mut Random, spec: &TimelineSpec) {
        let states: Vec<_> = self.states.values().cloned().collect();
        let state = states.choose(random).cloned().unwrap_or_default();
        let bodies = match self.role {
            SessionRole::Consumer { .. } => vec![draw_consumer_request(random, &state)],
            _ if self.is_impersonating => draw_impersonation(random, &state),
            _ if random.random_ratio(1, 8) => self.draw_election(random, &state),
            _ => vec![self.draw_append(random, &state)],
        };
        let recipient_ratio = random.random_range(1..=3);
        for node in spec.membership.iter_nodes() {
            let is_recipient = random.random_ratio(recipient_ratio, 3);
            let sent = bodies.iter().filter(|_| is_recipient).cloned();
            for body in sent.chain([RequestBody::GetState]) {
                self.links.send_request(node, spec.id, body);
            }
        }
    }

    fn draw_election(&mut self, random: &mut Random, state: &ReplicaState) -> Vec<RequestBody> {
        let term = Term(falsify_number(random, state.promise.term.next().0));
        let writer = WRITER_ID;
        let membership_version = MembershipVersion(match random.random_ratio(1, 8) {
            true => falsify_number(random, state.membership_version.0.into()) as u32,
            false => state.membership_version.0,
        });
        let candidacy = match random.random_range(0..4) {
            0 => Candidacy::Reopen(Term(falsify_number(random, term.0))),
            1 => Candidacy::TailRecovery,
            _ => Candidacy::Open,
        };
        let vote = RequestBody::Vote(Vote {
            membership_version,
            term,
            writer,
            candidacy,
        });
        let end_lsn = Lsn(falsify_number(random, state.progress.flush_lsn.0));
        let base = match random.random_range(0..6) {
            0 => None,
            1 => TermHistory::from_entries((1..term.0.min(2000)).map(|number| TermStart {
                term: Term(number),
                lsn: Lsn(number),
            })),
            _ => Some(state.history.clone()).filter(|history| history.get_term() < term),
        };
        self.history = base.unwrap_or_default().start_term(term, end_lsn);
        let elected = RequestBody::Elected(Box::new(Elected {
            membership_version,
            writer,
            candidacy,
            history: self.history.clone(),
        }));
        match random.random_range(0..6) {
            0 => vec![vote],
            1 => vec![elected],
            _ => vec![vote, elected],
        }
    }

    /// In a term of another writer, it only announces commits.
    fn draw_append(&self, random: &mut Random, state: &ReplicaState) -> RequestBody {
        let term = match random.random_ratio(1, 4) {
            true => state.progress.term,
            false => self.history.get_term(),
        };
        let lsn = Lsn(falsify_number(random, state.progress.flush_lsn.0));
        let has_data = term == self.won_term && random.random();
        let byte_count = if has_data {
            random.random_range(1..200)
        } else {
            0
        };
        let get_byte = |offset| (lsn.0.wrapping_add(offset) ^ term.0) as u8;
        RequestBody::Append(Append {
            membership_version: state.membership_version,
            term,
            lsn,
            commit_lsn: Lsn(falsify_number(random, (lsn + byte_count).0)),
            data: (0..byte_count).map(get_byte).collect(),
        })
    }

    fn handle_response(&mut self, node: NodeId, response: Response) {
        match response {
            Response::Reply {
                body: ReplyBody::State(state),
                ..
            } => _ = self.states.insert(node, *state),
            Response::Reply {
                body: ReplyBody::Flushed(flushed),
                ..
            } if flushed.term == self.history.get_term() => self.won_term = flushed.term,
            Response::Reply {
                body: ReplyBody::Read(reply),
                ..
            } => self.read_data.extend(reply.data),
            _ => {}
        }
    }
}

/// Appends in the term of `state`, sometimes after announcing it under the id that `state` shows.
fn draw_impersonation(random: &mut Random, state: &ReplicaState) -> Vec<RequestBody> {
    let elected = RequestBody::Elected(Box::new(Elected {
        membership_version: state.membership_version,
        writer: (state.writer_promise.writer).unwrap_or(WRITER_ID),
        candidacy: Candidacy::TailRecovery,
        history: state.history.clone(),
    }));
    let append = RequestBody::Append(Append {
        membership_version: state.membership_version,
        term: state.progress.term,
        lsn: state.progress.flush_lsn,
        commit_lsn: Lsn(0),
        data: vec![7; 20].into(),
    });
    let elected = random.random_ratio(1, 10).then_some(elected);
    elected.into_iter().chain([append]).collect()
}

fn draw_consumer_request(random: &mut Random, state: &ReplicaState) -> RequestBody {
    let epoch = StreamEpoch {
        claim: falsify_number(random, state.stream_epoch.claim),
        counter: falsify_number(random, state.stream_epoch.counter),
    };
    let lsn = Lsn(falsify_number(random, state.progress.commit_lsn.0));
    let term = Term(falsify_number(random, state.progress.term.0));
    let byte_count = falsify_number(random, 1000);
    match random.random_range(0..7) {
        0 => RequestBody::Unsubscribe(epoch),
        1 => RequestBody::Credit(byte_count),
        2 => RequestBody::Recover(term),
        3 => RequestBody::Read(Read {
            request_id: lsn.0,
            lsn,
            max_bytes: byte_count as u32,
        }),
        4 => RequestBody::ResetObservedCommit(lsn),
        _ => RequestBody::Subscribe(Subscribe {
            epoch,
            lsn,
            term,
            max_copy_rate: Some(lsn.0 as u32).filter(|rate| rate % 2 == 0),
            ..Subscribe::default()
        }),
    }
}

impl Process for FaultyClientProcess {
    fn get_tick_interval(&self) -> Duration {
        Duration::from_millis(30)
    }

    fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        let (links, catalog) = (&mut self.links, environment.world.catalog.clone());
        if let Input::Request(timeline, recipient, body) = input {
            return (self.script.get_or_insert_default()).push((timeline, recipient, body));
        }
        if matches!(input, Input::Impersonate) {
            return self.is_impersonating = true;
        }
        let is_tick = matches!(input, Input::Tick);
        for (node, response) in self.sessions.collect_responses(environment, input, links) {
            self.handle_response(node, response);
        }
        if let Some(script) = &mut self.script {
            if LOG_NODES.iter().all(|&node| self.links.is_open(node)) {
                for (timeline, recipient, body) in script.drain(..) {
                    let Some(spec) = catalog.get_timeline(timeline) else {
                        continue;
                    };
                    let nodes = spec.membership.iter_nodes();
                    for node in nodes.filter(|&node| recipient.is_none_or(|it| it == node)) {
                        self.links.send_request(node, timeline, body.clone());
                    }
                }
            }
        } else if is_tick && let Some(spec) = catalog.iter_timelines().next() {
            if matches!(self.role, SessionRole::Consumer { .. }) {
                (environment.world.history.faulty_consumer_timelines).insert(spec.id);
            }
            self.send_requests(&mut environment.world.rng, &spec);
        }
        self.sessions.execute_commands(environment, &mut self.links);
    }
}
