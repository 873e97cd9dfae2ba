//! The sequencer's decisions, with a driver that records them.

use std::cell::RefCell;

use rustc_hash::FxHashSet;
use walbroker_catalog::ConsumerSpec;
use walbroker_core::{Membership, NodeId};

use super::*;

const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };
const TERM: Term = Term(5);
const SETTINGS: SequencerSettings = SequencerSettings {
    timeout: Duration::from_secs(10),
    idle_timeout: Duration::from_secs(60),
    max_timeline_count: 1,
};
/// Requests with consecutive ids belong to one call, in groups of this size.
const IDS_PER_CALL: u32 = 1000;
const RESUME: Action = Action::Open(Delegation::Resume(TERM));

#[derive(Debug, PartialEq)]
enum Action {
    Open(Delegation),
    Close,
    Append(Bytes),
    Read(Range<u64>),
    Result(u32, Result<Reply, Rejection<()>>),
}

fn build_spec(id: TimelineId, tenant: TenantId) -> TimelineSpec {
    TimelineSpec {
        id,
        tenant,
        segment_size: Default::default(),
        start_lsn: Lsn(0),
        membership: Membership::new([1, 2, 3].map(NodeId)),
        first_uploader: NodeId(1),
        consumer: ConsumerSpec::NONE,
    }
}

fn build_commit(id: u32) -> Action {
    Action::Result(id, Ok(Reply::Committed))
}

#[derive(Default)]
struct MockDriver {
    actions: Vec<Action>,
    is_full: bool,
    cancelled_ids: Vec<u32>,
    /// Where each waiter that `is_cancelled` has examined was in memory.
    waiter_addresses: RefCell<FxHashSet<*const u32>>,
}

impl Driver for MockDriver {
    type Waiter = u32;
    type Error = ();

    fn open_timeline(&mut self, _: TimelineId, delegation: Delegation, _: Term) -> Result<(), ()> {
        self.actions.push(Action::Open(delegation));
        Ok(())
    }

    fn close_timeline(&mut self, _: TimelineId) {
        self.actions.push(Action::Close);
    }

    fn append_data(&mut self, _: TimelineId, data: &Bytes) -> Result<bool, ()> {
        self.actions
            .extend((!self.is_full).then(|| Action::Append(data.clone())));
        Ok(!self.is_full)
    }

    fn start_read(&mut self, _: TimelineId, range: Range<Lsn>) {
        self.actions.push(Action::Read(range.start.0..range.end.0));
    }

    fn is_cancelled(&self, id: &u32) -> bool {
        self.waiter_addresses.borrow_mut().insert(id);
        self.cancelled_ids.contains(id)
    }

    fn get_call_id(&self, id: &u32) -> usize {
        (id / IDS_PER_CALL) as usize
    }

    fn send_result(&mut self, _: TimelineId, id: u32, result: Result<Reply, Rejection<()>>) {
        self.actions.push(Action::Result(id, result));
    }
}

struct Fixture {
    sequencer: Sequencer<u32>,
    driver: MockDriver,
    now: Instant,
}

impl Fixture {
    fn new() -> Self {
        Self {
            sequencer: Sequencer::new(SETTINGS),
            driver: MockDriver::default(),
            now: Instant::ZERO,
        }
    }

    /// Returns a fixture whose writer has opened an empty log at `TERM`.
    fn open() -> Self {
        let mut fixture = Self::new();
        fixture.submit_request(
            0,
            Request::Open {
                previous_term: None,
            },
        );
        let reply = Reply::Opened {
            term: TERM,
            end_lsn: Lsn(0),
        };
        assert_eq!(
            fixture.finish_election(TERM, 0),
            [Action::Result(0, Ok(reply))]
        );
        fixture
    }

    fn take_actions(&mut self) -> Vec<Action> {
        self.sequencer.advance_timelines(&mut self.driver);
        std::mem::take(&mut self.driver.actions)
    }

    fn submit_request(&mut self, id: u32, request: Request) -> Vec<Action> {
        self.sequencer
            .add_timeline(&build_spec(TIMELINE, TenantId(1)));
        self.sequencer
            .submit_request(self.now, TIMELINE, request, id);
        self.take_actions()
    }

    fn append_data(&mut self, id: u32, lsn: u64, data: &'static str) -> Vec<Action> {
        let (term, lsn, data) = (TERM, Lsn(lsn), data.into());
        self.submit_request(id, Request::Append { term, lsn, data })
    }

    fn request_opening(&mut self, id: u32, previous_term: Option<Term>) -> Vec<Action> {
        self.submit_request(id, Request::Open { previous_term })
    }

    fn handle_event(&mut self, event: WriterEvent) -> Vec<Action> {
        self.sequencer
            .handle_event(self.now, &mut self.driver, TIMELINE, event);
        self.take_actions()
    }

    fn finish_election(&mut self, term: Term, end_lsn: u64) -> Vec<Action> {
        self.handle_event(WriterEvent::Opened {
            term,
            end_lsn: Lsn(end_lsn),
        })
    }

    fn commit_log(&mut self, commit_lsn: u64) -> Vec<Action> {
        self.handle_event(WriterEvent::Committed {
            term: TERM,
            commit_lsn: Lsn(commit_lsn),
        })
    }

    fn interrupt_opening(&mut self) -> Vec<Action> {
        self.handle_event(WriterEvent::Failed(WriterError::Interrupted {
            term: Term(8),
        }))
    }

    fn finish_read(&mut self, lsn: u64, data: &'static str) -> Vec<Action> {
        self.handle_read(lsn, Ok(data.into()))
    }

    fn handle_read(&mut self, lsn: u64, result: Result<Bytes, Rejection<()>>) -> Vec<Action> {
        self.sequencer
            .handle_read(self.now, &mut self.driver, TIMELINE, Lsn(lsn), result);
        self.take_actions()
    }

    fn advance_time(&mut self, duration: Duration) -> Vec<Action> {
        self.now = self.now + duration;
        self.sequencer.handle_tick(self.now, &mut self.driver);
        self.take_actions()
    }
}

#[test]
fn append_succeeds_only_once_its_last_byte_is_committed() {
    let mut fixture = Fixture::open();
    assert_eq!(
        fixture.append_data(1, 0, "abc"),
        [Action::Append("abc".into())]
    );
    assert_eq!(
        fixture.append_data(2, 3, "de"),
        [Action::Append("de".into())]
    );
    assert_eq!(fixture.commit_log(4), [build_commit(1)]);
    assert_eq!(fixture.commit_log(5), [build_commit(2)]);
}

#[test]
fn repeated_appends_share_one_read_and_only_the_missing_suffix_is_appended() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.append_data(1, 0, "abc"), [RESUME]);
    assert_eq!(fixture.append_data(2, 3, "def"), []);
    assert_eq!(fixture.finish_election(Term(6), 4), [Action::Read(0..4)]);
    assert_eq!(
        fixture.finish_read(0, "abcd"),
        [build_commit(1), Action::Append("ef".into())]
    );
    assert_eq!(fixture.commit_log(6), [build_commit(2)]);
}

#[test]
fn other_bytes_at_an_uncommitted_lsn_fail_once_the_first_ones_commit() {
    let mut fixture = Fixture::open();
    fixture.append_data(1, 0, "abc");
    assert_eq!(fixture.append_data(2, 0, "abXY"), []);
    assert_eq!(fixture.commit_log(3), [build_commit(1), Action::Read(0..3)]);
    let rejection = Rejection::ContentMismatch { lsn: Lsn(2) };
    assert_eq!(
        fixture.finish_read(0, "abc"),
        [Action::Result(2, Err(rejection))]
    );
}

#[test]
fn gap_is_reported_only_by_an_election_that_follows_the_request() {
    let mut fixture = Fixture::open();
    assert_eq!(fixture.append_data(1, 9, "a"), [Action::Close, RESUME]);
    assert_eq!(
        fixture.finish_election(Term(7), 9),
        [Action::Append("a".into())]
    );
    assert_eq!(fixture.append_data(2, u64::MAX, "b"), []);
    assert_eq!(
        fixture.commit_log(10),
        [build_commit(1), Action::Close, RESUME]
    );
    let rejection = Rejection::AfterEnd { end_lsn: Lsn(10) };
    assert_eq!(
        fixture.finish_election(Term(8), 10),
        [Action::Result(2, Err(rejection))]
    );
}

#[test]
fn interrupted_append_is_compared_with_what_the_other_gateway_has_written() {
    let mut fixture = Fixture::open();
    fixture.append_data(1, 0, "abc");
    assert_eq!(fixture.interrupt_opening(), [Action::Close, RESUME]);
    assert_eq!(fixture.finish_election(Term(9), 3), [Action::Read(0..3)]);
    let rejection = Rejection::ContentMismatch { lsn: Lsn(0) };
    assert_eq!(
        fixture.finish_read(0, "xyz"),
        [Action::Result(1, Err(rejection))]
    );
}

#[test]
fn second_interruption_without_a_success_fails_the_requests() {
    let mut fixture = Fixture::open();
    fixture.append_data(1, 0, "abc");
    fixture.interrupt_opening();
    fixture.finish_election(Term(9), 0);
    let rejection = Rejection::Writer(WriterError::Interrupted { term: Term(8) });
    assert_eq!(
        fixture.interrupt_opening(),
        [Action::Result(1, Err(rejection)), Action::Close]
    );
    assert_eq!(fixture.sequencer.get_timeline_count(), 0);
}

#[test]
fn cancelled_or_absent_requests_start_no_election() {
    let mut fixture = Fixture::open();
    assert_eq!(fixture.interrupt_opening(), [Action::Close]);
    assert_eq!(fixture.append_data(1, 0, "abc"), [RESUME]);
    fixture.driver.cancelled_ids.push(1);
    assert_eq!(fixture.advance_time(Duration::ZERO), [Action::Close]);
    assert_eq!(fixture.sequencer.get_timeline_count(), 0);
}

#[test]
fn successor_overtakes_submitted_and_waiting_appends_and_fences_them() {
    for (previous_term, delegation) in [
        (None, Delegation::Open),
        (Some(TERM), Delegation::OpenAfter(TERM)),
    ] {
        let mut fixture = Fixture::open();
        fixture.append_data(1, 0, "abc");
        fixture.driver.is_full = true;
        fixture.append_data(2, 3, "d");
        assert_eq!(
            fixture.request_opening(3, previous_term),
            [Action::Close, Action::Open(delegation)]
        );
        assert_eq!(fixture.append_data(4, 4, "e"), []);
        let (term, end_lsn) = (Term(6), Lsn(3));
        let mut expected = vec![Action::Result(3, Ok(Reply::Opened { term, end_lsn }))];
        let rejection = Rejection::Writer(WriterError::Fenced { term });
        expected.extend([1, 2, 4].map(|id| Action::Result(id, Err(rejection.clone()))));
        assert_eq!(fixture.finish_election(term, 3), expected);
    }
}

#[test]
fn opening_after_an_earlier_term_fails_without_interrupting_the_writer() {
    let mut fixture = Fixture::open();
    fixture.append_data(1, 0, "abc");
    let rejection = Rejection::Writer(WriterError::Fenced { term: TERM });
    assert_eq!(
        fixture.request_opening(2, Some(Term(0))),
        [Action::Result(2, Err(rejection))]
    );
    assert_eq!(fixture.commit_log(3), [build_commit(1)]);
}

#[test]
fn appends_resume_after_a_failed_or_cancelled_opening() {
    for is_cancelled in [false, true] {
        let (mut fixture, term) = (Fixture::open(), Term(u32::MAX.into()));
        fixture.append_data(1, 0, "abc");
        fixture.request_opening(2, Some(term));
        if is_cancelled {
            fixture.driver.cancelled_ids.push(2);
            assert_eq!(
                fixture.advance_time(Duration::ZERO),
                [Action::Close, RESUME]
            );
        } else {
            let error = WriterError::UnknownTerm { term };
            let failure = Action::Result(2, Err(Rejection::Writer(error.clone())));
            assert_eq!(
                fixture.handle_event(WriterEvent::Failed(error)),
                [failure, Action::Close, RESUME]
            );
        }
        assert_eq!(fixture.finish_election(Term(7), 2), [Action::Read(0..2)]);
        assert_eq!(fixture.finish_read(0, "ab"), [Action::Append("c".into())]);
        assert_eq!(fixture.commit_log(3), [build_commit(1)]);
    }
}

#[test]
fn append_commits_between_failing_openings() {
    let unknown_term = Term(u32::MAX.into());
    for (term, error) in [
        (Term(0), Some(WriterError::Fenced { term: TERM })),
        (
            unknown_term,
            Some(WriterError::UnknownTerm { term: unknown_term }),
        ),
        (TERM, None),
    ] {
        let mut fixture = Fixture::new();
        fixture.request_opening(1, Some(term));
        fixture.append_data(2, 0, "a");
        fixture.append_data(3, 1, "b");
        fixture.request_opening(4, Some(term));
        fixture.request_opening(5, None);
        let actions = if let Some(error) = error {
            fixture.handle_event(WriterEvent::Failed(error))
        } else {
            fixture.driver.cancelled_ids.push(1);
            fixture.advance_time(Duration::ZERO)
        };
        assert!(actions.ends_with(&[Action::Close, RESUME]), "{actions:?}");
        let appends = ["a", "b"].map(|data| Action::Append(data.into()));
        assert!(fixture.finish_election(Term(6), 0).ends_with(&appends));
        // The next opening waits for one commit, and not for the backlog.
        let delegation = match term {
            Term(0) => Delegation::Open,
            _ => Delegation::OpenAfter(term),
        };
        assert_eq!(
            fixture.commit_log(1),
            [build_commit(2), Action::Close, Action::Open(delegation)]
        );
    }
}

#[test]
fn opening_after_a_failed_one_starts_once_the_append_has_ended_without_a_commit() {
    for is_cancelled in [false, true] {
        let mut fixture = Fixture::new();
        fixture.request_opening(1, Some(Term(0)));
        fixture.append_data(2, 9, "a");
        fixture.request_opening(3, None);
        fixture.handle_event(WriterEvent::Failed(WriterError::Fenced { term: TERM }));
        fixture
            .driver
            .cancelled_ids
            .extend(is_cancelled.then_some(2));
        let actions = fixture.finish_election(Term(6), 0);
        let expected = [Action::Close, Action::Open(Delegation::Open)];
        assert!(actions.ends_with(&expected), "{actions:?}");
    }
}

#[test]
fn cancelled_append_ends_its_resumption_and_no_opening() {
    let mut fixture = Fixture::new();
    fixture.append_data(1, 0, "a");
    fixture.append_data(2, 1, "b");
    assert_eq!(fixture.request_opening(3, None), []);
    fixture.driver.cancelled_ids = vec![1, 2];
    assert_eq!(
        fixture.advance_time(Duration::ZERO),
        [Action::Close, Action::Open(Delegation::Open)]
    );
}

#[test]
fn fenced_resumption_leaves_the_requests_of_other_writers() {
    let mut fixture = Fixture::new();
    fixture.append_data(1, 0, "a");
    fixture.submit_request(
        2,
        Request::Open {
            previous_term: None,
        },
    );
    let error = WriterError::Fenced { term: Term(6) };
    let expected = [
        Action::Result(1, Err(Rejection::Writer(error.clone()))),
        Action::Close,
        Action::Open(Delegation::Open),
    ];
    assert_eq!(fixture.handle_event(WriterEvent::Failed(error)), expected);
}

#[test]
fn append_waits_for_capacity_until_the_timeout() {
    let mut fixture = Fixture::open();
    fixture.append_data(1, 0, "a");
    fixture.driver.is_full = true;
    assert_eq!(fixture.append_data(2, 1, "b"), []);
    fixture.driver.is_full = false;
    fixture.advance_time(SETTINGS.timeout / 2);
    assert_eq!(fixture.commit_log(1), [build_commit(1)]);
    assert_eq!(fixture.advance_time(SETTINGS.timeout / 2), []);
    let expected = [Action::Result(2, Err(Rejection::Timeout)), Action::Close];
    assert_eq!(fixture.advance_time(SETTINGS.timeout / 2), expected);
}

#[test]
fn commit_visits_one_blocked_timeline_of_each_tenant_until_there_is_capacity() {
    let mut fixture = Fixture::open();
    fixture.append_data(1, 0, "a");
    fixture.append_data(2, 1, "b");
    fixture.driver.is_full = true;
    for id in 100..200 {
        let (timeline, term, lsn) = (u128::from(id).into(), TERM, Lsn(0));
        let (sequencer, now, data) = (&mut fixture.sequencer, fixture.now, "c".into());
        sequencer.add_timeline(&build_spec(timeline, TenantId(id % 2)));
        sequencer.submit_request(now, timeline, Request::Append { term, lsn, data }, id);
        sequencer.advance_timelines(&mut fixture.driver);
        let event = WriterEvent::Opened { term, end_lsn: lsn };
        sequencer.handle_event(now, &mut fixture.driver, timeline, event);
        fixture.take_actions();
    }
    fixture.driver.waiter_addresses.take();
    assert_eq!(fixture.commit_log(1), [build_commit(1)]);
    assert_eq!(fixture.driver.waiter_addresses.take().len(), 2);
    fixture.driver.is_full = false;
    let actions = fixture.commit_log(2);
    assert_eq!(actions[1..], [(); 100].map(|()| Action::Append("c".into())));
}

#[test]
fn idle_opening_is_closed_and_early_if_there_are_too_many() {
    for (max_timeline_count, duration) in [(1, SETTINGS.idle_timeout), (0, MIN_IDLE_DURATION)] {
        let mut fixture = Fixture::open();
        fixture.sequencer.settings.max_timeline_count = max_timeline_count;
        assert_eq!(fixture.advance_time(duration / 2), []);
        assert_eq!(fixture.advance_time(duration / 2), [Action::Close]);
        assert_eq!(fixture.sequencer.get_timeline_count(), 0);
    }
}

#[test]
fn read_for_the_successor_does_not_answer_a_deposed_writer() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.append_data(1, 3, "def"), [RESUME]);
    assert_eq!(fixture.finish_election(Term(6), 6), [Action::Read(3..6)]);
    // The successor moves to another gateway while the read is slow.
    fixture.driver.cancelled_ids.push(1);
    fixture.interrupt_opening();
    let (term, lsn, data) = (Term(4), Lsn(3), "xyz".into());
    assert_eq!(
        fixture.submit_request(2, Request::Append { term, lsn, data }),
        [Action::Open(Delegation::Resume(term))]
    );
    assert_eq!(fixture.finish_read(3, "def"), []);
}

/// A removal from the middle would shift all later requests, so that each is examined at the same address.
#[test]
fn cancelled_request_moves_no_later_one() {
    const WAITING_COUNT: u32 = 100;
    let mut fixture = Fixture::open();
    let submitted_count = 2 * WAITING_COUNT;
    for index in 0..submitted_count + WAITING_COUNT {
        fixture.driver.is_full = index >= submitted_count;
        fixture.append_data(index + 1, index.into(), "a");
    }
    fixture.driver.cancelled_ids = Vec::from_iter(1..=submitted_count + WAITING_COUNT);
    fixture.driver.waiter_addresses.take();
    assert_eq!(fixture.advance_time(Duration::ZERO), []);
    let address_count = fixture.driver.waiter_addresses.take().len();
    assert_eq!(address_count, WAITING_COUNT as usize);
}

/// Returns the actions once the comparison of request 2 has failed, while the new append 3 waits.
fn fail_comparison(rejection: Rejection<()>) -> Vec<Action> {
    let mut fixture = Fixture::open();
    fixture.append_data(1, 0, "abc");
    fixture.commit_log(3);
    assert_eq!(fixture.append_data(2, 0, "abc"), [Action::Read(0..3)]);
    assert_eq!(fixture.append_data(3, 3, "d"), []);
    assert_eq!(fixture.advance_time(Duration::ZERO), []);
    fixture.handle_read(0, Err(rejection))
}

#[test]
fn repetition_of_expired_bytes_fails_alone() {
    let rejection = Rejection::BeforeStart { start_lsn: Lsn(2) };
    let expected = [
        Action::Result(2, Err(rejection.clone())),
        Action::Append("d".into()),
    ];
    assert_eq!(fail_comparison(rejection), expected);
}

#[test]
fn failed_comparison_fails_the_later_appends_of_its_call() {
    let expected = [2, 3].map(|id| Action::Result(id, Err(Rejection::Driver(()))));
    assert_eq!(fail_comparison(Rejection::Driver(())), expected);
}

#[test]
fn failed_comparison_neither_delays_nor_fails_the_appends_of_other_calls() {
    let (mut fixture, other_id) = (Fixture::open(), IDS_PER_CALL);
    fixture.append_data(1, 0, "abc");
    fixture.commit_log(3);
    assert_eq!(fixture.append_data(2, 0, "a"), [Action::Read(0..1)]);
    assert_eq!(fixture.append_data(2 * other_id, 2, "c"), []);
    assert_eq!(fixture.append_data(other_id, 3, "d"), []);
    assert_eq!(
        fixture.advance_time(Duration::ZERO),
        [Action::Append("d".into())]
    );
    assert_eq!(fixture.commit_log(4), [build_commit(other_id)]);
    fixture.append_data(other_id + 1, 4, "e");
    let failure = Action::Result(2, Err(Rejection::Driver(())));
    assert_eq!(
        fixture.handle_read(0, Err(Rejection::Driver(()))),
        [failure, Action::Read(2..3)]
    );
    assert_eq!(fixture.finish_read(2, "c"), [build_commit(2 * other_id)]);
    assert_eq!(fixture.commit_log(5), [build_commit(other_id + 1)]);
}

#[test]
fn fast_comparison_visits_no_later_append() {
    let mut fixture = Fixture::open();
    fixture.append_data(1, 0, "a");
    fixture.commit_log(1);
    for id in 2..100 {
        fixture.append_data(id, 0, "a");
    }
    fixture.driver.waiter_addresses.take();
    assert_eq!(
        fixture.finish_read(0, "a"),
        [build_commit(2), Action::Read(0..1)]
    );
    assert_eq!(fixture.driver.waiter_addresses.take().len(), 2);
}

#[test]
fn append_above_the_end_waits_for_the_suffix_of_another_call() {
    let mut fixture = Fixture::new();
    fixture.append_data(1, 0, "abc");
    fixture.append_data(IDS_PER_CALL, 3, "d");
    assert_eq!(fixture.finish_election(Term(6), 2), [Action::Read(0..2)]);
    assert_eq!(fixture.advance_time(Duration::ZERO), []);
    assert_eq!(
        fixture.finish_read(0, "ab"),
        ["c", "d"].map(|data| Action::Append(data.into()))
    );
}

#[test]
fn mismatch_between_matching_repetitions_leaves_their_order() {
    let mut fixture = Fixture::new();
    for (id, data) in [(0, "a"), (1, "b"), (2, "X"), (3, "de")] {
        fixture.append_data(id, id.into(), data);
    }
    assert_eq!(fixture.finish_election(Term(6), 4), [Action::Read(0..4)]);
    let expected = [
        Action::Result(2, Err(Rejection::ContentMismatch { lsn: Lsn(2) })),
        build_commit(0),
        build_commit(1),
        Action::Append("e".into()),
    ];
    assert_eq!(fixture.finish_read(0, "abcd"), expected);
}
