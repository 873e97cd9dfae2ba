//! The real [`Consumer`] with two copies, against every order of commits, an election, reports,
//! deliveries, hedge timers and a closed session.
//!
//! A replica handles requests at once, and its responses wait in its session's queue.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use stateright::{Checker, Model, Property};
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_client_core::consumer::{Consumer, ConsumerSettings, TICK_INTERVAL};
use walbroker_core::links::{LinkCommand, LinkEvent};
use walbroker_core::progress::{NodeRole, Progress, Report};
use walbroker_core::protocol::*;
use walbroker_core::*;

use crate::{check_model, has_violation};

const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };
const MAX_LSN: Lsn = Lsn(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    /// The consumer takes a standby's term for the current one.
    TrustStandbyTerm,
    /// The consumer takes a standby's bytes after a notice for contiguous ones.
    TrustStandbyPosition,
}

#[derive(Clone, Copy, Debug)]
struct Streaming {
    max_step_count: u8,
    defect: Option<Defect>,
}

#[derive(Clone, Debug, Default)]
struct Replica {
    term: Term,
    commit_lsn: Lsn,
    /// Its `lsn` is that of the next message.
    stream: Option<Subscribe>,
    /// Each reply, and whether a standby sent it.
    replies: VecDeque<(ReplyBody, bool)>,
}

#[derive(Clone, Debug, Default)]
struct State {
    consumer: Consumer,
    replicas: [Replica; 3],
    now: Instant,
    step_count: u8,
    applied_lsn: Lsn,
    /// The highest term of any chunk or report that the consumer has had.
    known_term: Term,
    has_wrong_bytes: bool,
    has_stale_term: bool,
    has_standby_delivery: bool,
    has_hedge: bool,
}

/// A consumer has no other notion of equality than its complete description.
impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        format!("{self:?}") == format!("{other:?}")
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        format!("{self:?}").hash(hasher);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// The replica learns of one more committed byte, which as a standby it copies or skips.
    Commit {
        index: usize,
        is_copied: bool,
    },
    FollowElection(usize),
    Deliver(usize),
    Report(usize),
    CloseSession(usize),
    Tick,
}

impl Replica {
    fn send_data(&mut self, is_copied: bool) {
        let Some(stream) = &mut self.stream else {
            return;
        };
        let is_standby = stream.max_copy_rate.is_some();
        let end_lsn = self.commit_lsn.max(stream.lsn);
        let start_lsn = std::mem::replace(&mut stream.lsn, end_lsn);
        let lsn = if is_standby && !is_copied {
            end_lsn
        } else {
            start_lsn
        };
        let message = StreamData {
            epoch: stream.epoch,
            term: self.term,
            lsn,
            commit_lsn: self.commit_lsn,
            // Each byte is its own LSN.
            data: (lsn.0..end_lsn.0).map(|lsn| lsn as u8).collect(),
        };
        self.replies
            .push_back((ReplyBody::Data(message), is_standby));
    }

    fn handle_request(&mut self, body: RequestBody) {
        let (term, commit_lsn) = (self.term, self.commit_lsn);
        match body {
            RequestBody::Subscribe(request) if term < request.term => {
                let (tag, refusal) = (body.get_tag(), Refusal::Behind { term, commit_lsn });
                let reply = ReplyBody::Refused(Box::new(Refused { tag, refusal }));
                self.replies.push_back((reply, false));
            }
            RequestBody::Subscribe(request) => {
                self.stream = Some(request);
                self.send_data(true);
            }
            RequestBody::Unsubscribe(epoch) => drop(self.stream.take_if(|it| it.epoch == epoch)),
            _ => {}
        }
    }
}

impl State {
    fn run_tick(&mut self) {
        self.now = self.now + TICK_INTERVAL;
        self.consumer.handle_tick(self.now);
    }

    fn send_requests(&mut self) {
        while let Some((node, command)) = self.consumer.links_mut().poll_command() {
            let LinkCommand::Send(requests) = command else {
                self.consumer.handle_link_event(node, LinkEvent::Opened);
                (self.consumer).handle_link_event(node, LinkEvent::Responses(Vec::new()));
                continue;
            };
            for Request { body, .. } in requests {
                let replica = &mut self.replicas[node.0 as usize];
                self.has_hedge |= matches!(body, RequestBody::Subscribe(it) if it.max_copy_rate.is_none())
                    && replica.stream.is_some_and(|it| it.max_copy_rate.is_some());
                replica.handle_request(body);
            }
        }
        self.consumer.take_events();
    }

    fn deliver_reply(&mut self, index: usize, defect: Option<Defect>) -> Option<()> {
        let (mut body, is_standby) = self.replicas[index].replies.pop_front()?;
        let mut term = Term(0);
        if let ReplyBody::Data(message) = &mut body {
            term = message.term;
            match defect.filter(|_| is_standby) {
                Some(Defect::TrustStandbyTerm) => message.term = term.max(self.known_term),
                Some(Defect::TrustStandbyPosition) => {
                    message.lsn = message.lsn.min(self.applied_lsn)
                }
                None => {}
            }
        }
        let timeline = TIMELINE;
        let responses = LinkEvent::Responses(vec![Response::Reply { timeline, body }]);
        (self.consumer).handle_link_event(NodeId(index as u32), responses);
        for chunk in self.consumer.take_chunks() {
            let expected = (self.applied_lsn.0..).map(|lsn| lsn as u8);
            self.has_wrong_bytes |= chunk.lsn != self.applied_lsn
                || !expected
                    .take(chunk.data.len())
                    .eq(chunk.data.iter().copied());
            self.has_stale_term |= term < self.known_term;
            self.has_standby_delivery |= is_standby;
            self.known_term = self.known_term.max(term);
            self.applied_lsn = chunk.lsn + chunk.data.len() as u64;
        }
        Some(())
    }
}

impl Model for Streaming {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let spec = TimelineSpec {
            id: TIMELINE,
            tenant: TenantId(0),
            segment_size: SegmentSize::default(),
            start_lsn: Lsn(0),
            membership: Membership::new([0, 1, 2].map(NodeId)),
            first_uploader: NodeId(0),
            consumer: ConsumerSpec::Shard(ShardId(0)),
        };
        let mut state = State {
            consumer: Consumer::new(ConsumerSettings::default()).unwrap(),
            ..State::default()
        };
        state.consumer.add_timeline(&spec, 1, Lsn(0), Term(0));
        for _ in 0..4 {
            state.send_requests();
            state.run_tick();
            state.send_requests();
            for index in 0..3 {
                state.deliver_reply(index, None);
            }
        }
        assert_eq!(state.consumer.iter_sources(TIMELINE).count(), 2);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.step_count == self.max_step_count {
            return;
        }
        actions.push(Action::Tick);
        for (index, replica) in state.replicas.iter().enumerate() {
            let is_standby = replica.stream.is_some_and(|it| it.max_copy_rate.is_some());
            let may_commit = replica.commit_lsn < MAX_LSN && replica.stream.is_some();
            let commit = |is_copied| Action::Commit { index, is_copied };
            let candidates = [
                (may_commit, commit(true)),
                (may_commit && is_standby, commit(false)),
                (replica.term == Term(0), Action::FollowElection(index)),
                (!replica.replies.is_empty(), Action::Deliver(index)),
                (replica.term > state.known_term, Action::Report(index)),
                (replica.stream.is_some(), Action::CloseSession(index)),
            ];
            actions.extend(candidates.iter().filter(|it| it.0).map(|it| it.1));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        state.step_count += 1;
        match action {
            Action::Commit { index, is_copied } => {
                state.replicas[index].commit_lsn.0 += 1;
                state.replicas[index].send_data(is_copied);
            }
            Action::FollowElection(index) => state.replicas[index].term = Term(1),
            Action::Deliver(index) => state.deliver_reply(index, self.defect)?,
            Action::Report(index) => {
                state.known_term = state.replicas[index].term;
                state.consumer.handle_report(&Report {
                    timeline: TIMELINE,
                    node: NodeId(index as u32),
                    role: NodeRole::LogNode,
                    progress: Progress {
                        term: state.known_term,
                        is_verified: true,
                        ..Progress::default()
                    },
                });
            }
            Action::CloseSession(index) => {
                let replica = &mut state.replicas[index];
                (replica.stream, replica.replies) = Default::default();
                (state.consumer).handle_link_event(NodeId(index as u32), LinkEvent::Closed);
            }
            Action::Tick => state.run_tick(),
        }
        state.send_requests();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("bytes arrive once and in order", |_, state: &State| {
                !state.has_wrong_bytes
            }),
            Property::always("no chunk has an old term", |_, state: &State| {
                !state.has_stale_term
            }),
            Property::sometimes("the standby delivers first", |_, state: &State| {
                state.has_standby_delivery
            }),
            Property::sometimes("a hedge delivers", |_, state: &State| {
                state.has_hedge && state.applied_lsn == MAX_LSN
            }),
        ]
    }
}

#[test]
fn two_copies_deliver_in_order_and_from_the_current_term() {
    let model = Streaming {
        max_step_count: 9,
        defect: None,
    };
    check_model(model).assert_properties();
}

#[test]
fn standby_in_an_old_term_or_beyond_a_gap_is_a_violation() {
    for defect in [Defect::TrustStandbyTerm, Defect::TrustStandbyPosition] {
        let model = Streaming {
            max_step_count: 5,
            defect: Some(defect),
        };
        assert!(has_violation(&check_model(model)), "{defect:?}");
    }
}
