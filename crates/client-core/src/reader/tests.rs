use walbroker_catalog::testing::build_catalog;
use walbroker_core::links::LinkCommand;
use walbroker_core::protocol::{
    ReadReply, Refused, ReplicaState, ReplyBody, RequestBody, Response,
};
use walbroker_core::{Term, TermHistory};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(5);

type SentRequest = (NodeId, RequestBody);

/// A reader with open sessions, whose replicas the test plays.
struct Fixture {
    reader: Reader,
    catalog: Catalog,
    timeline: TimelineId,
    now: Instant,
}

impl Fixture {
    fn new(operation: Operation) -> Self {
        let catalog = build_catalog(3, 3, 1, 1);
        let spec = catalog.iter_timelines().next().unwrap();
        let mut reader = Reader::new(TIMEOUT);
        for node in spec.membership.iter_nodes() {
            reader.handle_link_event(node, LinkEvent::Opened);
        }
        reader.start_operation(Instant::ZERO, spec.id, operation);
        Self {
            reader,
            catalog,
            timeline: spec.id,
            now: Instant::ZERO,
        }
    }

    /// Advances the time, and returns the requests that were sent meanwhile.
    fn run_millis(&mut self, millis: u64) -> Vec<SentRequest> {
        let mut sent = Vec::new();
        for _ in 0..millis {
            self.reader.advance_operations(self.now, &self.catalog);
            self.now = self.now + Duration::from_millis(1);
            while let Some((node, command)) = self.reader.links_mut().poll_command() {
                if let LinkCommand::Send(requests) = command {
                    sent.extend(requests.into_iter().map(|request| (node, request.body)));
                }
            }
        }
        sent
    }

    #[track_caller]
    fn expect_requests<const COUNT: usize>(&mut self, millis: u64) -> [SentRequest; COUNT] {
        self.run_millis(millis).try_into().unwrap()
    }

    fn send_reply(&mut self, node: NodeId, body: ReplyBody) {
        let timeline = self.timeline;
        let event = LinkEvent::Responses(vec![Response::Reply { timeline, body }]);
        self.reader.handle_link_event(node, event);
    }

    fn send_data(&mut self, (node, body): SentRequest, data: &'static str) {
        let RequestBody::Read(read) = body else {
            panic!("{body:?} is no read");
        };
        let reply = ReadReply {
            request_id: read.request_id,
            commit_lsn: Lsn(0),
            data: data.into(),
        };
        self.send_reply(node, ReplyBody::Read(reply));
    }

    fn send_state(&mut self, node: NodeId, lsn: u64) {
        self.send_positions(node, lsn, lsn);
    }

    fn send_positions(&mut self, node: NodeId, flush_lsn: u64, commit_lsn: u64) {
        let mut state = ReplicaState {
            membership_version: walbroker_core::MembershipVersion(1),
            ..ReplicaState::default()
        };
        state.progress.is_verified = true;
        (state.progress.flush_lsn, state.progress.commit_lsn) = (Lsn(flush_lsn), Lsn(commit_lsn));
        self.send_reply(node, ReplyBody::State(Box::new(state)));
    }

    /// Reports a committed log of `lsn` bytes, which `term` has adopted.
    fn send_adopted_log(&mut self, node: NodeId, (term, lsn): (Term, u64), promised_term: Term) {
        let mut state = ReplicaState {
            membership_version: walbroker_core::MembershipVersion(1),
            history: TermHistory::default().start_term(term, Lsn(lsn)),
            ..ReplicaState::default()
        };
        state.promise.term = promised_term;
        state.progress.is_verified = true;
        (state.progress.flush_lsn, state.progress.commit_lsn) = (Lsn(lsn), Lsn(lsn));
        self.send_reply(node, ReplyBody::State(Box::new(state)));
    }

    fn take_result(&mut self) -> Option<Result<Outcome, ReadError>> {
        self.reader.advance_operations(self.now, &self.catalog);
        self.reader.poll_result().map(|(_, result)| result)
    }
}

#[test]
fn late_reply_of_a_hedged_read_is_not_appended_twice() {
    let mut fixture = Fixture::new(Operation::ReadRange(Lsn(0)..Lsn(4)));
    let [first, probe, hedge] = fixture.expect_requests(8);
    assert_eq!(probe, (first.0, RequestBody::GetState));
    fixture.send_data(hedge.clone(), "ab");
    let [rest] = fixture.expect_requests(1);
    assert_eq!(rest.0, hedge.0, "the silent replica is asked last");
    fixture.send_data(first, "abcd");
    fixture.send_data(rest, "cdef");
    assert!(matches!(fixture.take_result(), Some(Ok(Outcome::Data(data))) if data == "abcd"));
}

#[test]
fn read_of_a_responsive_replica_is_hedged_only_when_it_is_slow() {
    let mut fixture = Fixture::new(Operation::ReadRange(Lsn(0)..Lsn(4)));
    let [(node, _), _] = fixture.expect_requests(3);
    fixture.send_state(node, 4);
    assert_eq!(fixture.run_millis(500), []);
    let [hedge] = fixture.expect_requests(1);
    assert_ne!(hedge.0, node);
}

#[test]
fn read_times_out_only_after_the_earlier_ones_have_stopped_arriving() {
    let mut fixture = Fixture::new(Operation::ReadRange(Lsn(0)..Lsn(1)));
    let later = Operation::ReadRange(Lsn(1)..Lsn(2));
    fixture
        .reader
        .start_operation(fixture.now, fixture.timeline, later);
    let first = fixture.run_millis(4000).remove(0);
    fixture.send_data(first, "a");
    assert!(matches!(fixture.take_result(), Some(Ok(_))));
    fixture.run_millis(4900);
    assert!(fixture.take_result().is_none());
    fixture.run_millis(200);
    assert!(matches!(
        fixture.take_result(),
        Some(Err(ReadError::Timeout(_)))
    ));
}

#[test]
fn silent_replica_does_not_keep_the_others_from_being_asked_again() {
    let mut fixture = Fixture::new(Operation::ReadRange(Lsn(0)..Lsn(1)));
    let [_, _, second] = fixture.expect_requests(8);
    fixture.send_data(second, "");
    let [third] = fixture.expect_requests(1);
    fixture.send_data(third, "");
    let [repeated] = fixture.expect_requests(4);
    fixture.send_data(repeated, "a");
    assert!(matches!(fixture.take_result(), Some(Ok(Outcome::Data(_)))));
}

#[test]
fn search_uses_no_state_that_was_requested_before_it() {
    let mut fixture = Fixture::new(Operation::FindCommit);
    let [(first, _), (second, _), _] = fixture.expect_requests(1);
    fixture.reader.cancel_operation(OperationId(1));
    fixture
        .reader
        .start_operation(fixture.now, fixture.timeline, Operation::FindCommit);
    fixture.expect_requests::<3>(1);
    for (node, lsn) in [(first, 10), (second, 10), (first, 20)] {
        fixture.send_state(node, lsn);
        assert!(fixture.take_result().is_none());
    }
    fixture.send_state(second, 10);
    assert!(matches!(
        fixture.take_result(),
        Some(Ok(Outcome::CommitLsn(Lsn(20))))
    ));
}

#[test]
fn search_waits_for_a_tail_only_until_a_quorum_lacks_it() {
    for (third_flush_lsn, is_complete) in [(10, true), (50, false)] {
        let mut fixture = Fixture::new(Operation::FindCommit);
        let [(first, _), (second, _), (third, _)] = fixture.expect_requests(1);
        fixture.send_positions(first, 90, 10);
        fixture.send_state(second, 10);
        assert!(fixture.take_result().is_none());
        fixture.send_positions(third, third_flush_lsn, 10);
        match fixture.take_result() {
            Some(Ok(Outcome::CommitLsn(Lsn(10)))) if is_complete => {}
            None if !is_complete => {}
            result => panic!("unexpected {result:?} with flush_lsn {third_flush_lsn}"),
        }
    }
}

#[test]
fn search_outlasts_its_timeout_only_while_commits_approach_a_bound() {
    for answering_count in [1, 2] {
        let mut fixture = Fixture::new(Operation::FindCommit);
        let requests = fixture.expect_requests::<3>(1);
        for commit_lsn in 1..=20 {
            for (node, _) in &requests[..answering_count] {
                fixture.send_positions(*node, commit_lsn + 19, commit_lsn);
            }
            fixture.run_millis(1000);
        }
        let result = fixture.take_result().unwrap();
        assert_eq!(result.is_ok(), answering_count == 2, "{result:?}");
    }
}

#[test]
fn timeout_names_the_failure_of_each_replica() {
    let mut fixture = Fixture::new(Operation::FindCommit);
    let [(first, body), (second, _), (third, _)] = fixture.expect_requests(1);
    let refused = Refused {
        tag: body.get_tag(),
        refusal: Refusal::UnknownTimeline,
    };
    fixture.send_reply(first, ReplyBody::Refused(Box::new(refused)));
    fixture.reader.handle_link_event(second, LinkEvent::Closed);
    fixture.run_millis(TIMEOUT.as_millis() as u64);
    let expected = ReadError::Timeout(BTreeMap::from([
        (first, ReplicaFailure::Refused(Refusal::UnknownTimeline)),
        (second, ReplicaFailure::Disconnected),
        (third, ReplicaFailure::Silent),
    ]));
    assert_eq!(fixture.take_result().unwrap().unwrap_err(), expected);
    assert!(fixture.reader.take_catalog_request());
    assert_eq!(fixture.reader.get_deadline(), None);
}

#[test]
fn each_reply_admits_another_read_to_the_window() {
    let operation = Operation::Query(
        NodeId(0),
        Query::Read {
            lsn: Lsn(0),
            max_bytes: u64::MAX,
        },
    );
    let mut fixture = Fixture::new(operation.clone());
    for _ in 0..20 {
        fixture
            .reader
            .start_operation(fixture.now, fixture.timeline, operation.clone());
    }
    let [first, ..] = fixture.expect_requests::<16>(1);
    fixture.send_data(first, "a");
    fixture.expect_requests::<1>(1);
}

#[test]
fn slow_frame_postpones_the_timeout_only_of_unanswered_operations() {
    for is_answered in [false, true] {
        let mut fixture = Fixture::new(Operation::ReadRange(Lsn(0)..Lsn(1)));
        let [request] = fixture.expect_requests(1);
        let node = request.0;
        if is_answered {
            fixture.send_data(request, "");
        }
        for _ in 0..2 * TIMEOUT.as_secs() {
            (fixture.reader).handle_link_event(node, LinkEvent::Responses(Vec::new()));
            fixture.run_millis(1000);
        }
        assert_eq!(fixture.take_result().is_some(), is_answered);
        fixture.run_millis(TIMEOUT.as_millis() as u64);
        assert_eq!(fixture.take_result().is_some(), !is_answered);
    }
}

fn is_read((_, body): &SentRequest) -> bool {
    matches!(body, RequestBody::Read(_))
}

/// Returns whether a read of `timeline` is sent while timelines `0..hung_count` have many unanswered reads.
fn is_read_sent(hung_count: u128, timeline: u128, max_bytes: u64) -> bool {
    let mut fixture = Fixture::new(Operation::FindCommit);
    let mut start_read = |timeline: u128, max_bytes| {
        let lsn = Lsn(0);
        let operation = Operation::Query(NodeId(0), Query::Read { lsn, max_bytes });
        (fixture.reader).start_operation(fixture.now, timeline.into(), operation);
        fixture.run_millis(1).iter().any(is_read)
    };
    for index in 0..40 * hung_count {
        start_read(index / 40, u64::MAX);
    }
    start_read(timeline, max_bytes)
}

#[test]
fn full_window_admits_small_reads_and_other_timelines() {
    assert!(!is_read_sent(1, 0, u64::MAX));
    assert!(is_read_sent(16, 100, u64::MAX));
    assert!(is_read_sent(50, 0, 100));
}

#[test]
fn only_local_reads_pass_the_hung_reads_of_any_number_of_timelines() {
    const START_LSN: Lsn = Lsn(1 << 30);
    let max_bytes = 1 << 20;
    for (timeline_count, is_query) in [(1, false), (40, false), (1, true), (40, true)] {
        let mut fixture = Fixture::new(Operation::ReadRange(Lsn(0)..Lsn(1)));
        let [request] = fixture.expect_requests(1);
        let node = request.0;
        fixture.send_data(request, "a");
        let build_query = |lsn| Operation::Query(node, Query::Read { lsn, max_bytes });
        let timelines = [fixture.timeline]
            .into_iter()
            .chain((1000..).map(TimelineId::from));
        for timeline in timelines.take(timeline_count).cycle().take(80) {
            (fixture.reader).start_operation(fixture.now, timeline, build_query(Lsn(0)));
        }
        fixture.run_millis(1);
        for (lsn, expected_count) in [(Lsn(0), 0), (START_LSN, 4)] {
            let operation = match is_query {
                true => build_query(lsn),
                false => Operation::ReadRange(lsn..lsn + max_bytes),
            };
            for _ in 0..6 {
                (fixture.reader).start_operation(fixture.now, fixture.timeline, operation.clone());
            }
            for (node, _) in fixture.expect_requests::<6>(20) {
                let mut state = ReplicaState::default();
                state.progress.start_lsn = START_LSN;
                fixture.send_reply(node, ReplyBody::State(state.into()));
            }
            let reads = fixture.run_millis(1);
            assert_eq!(reads.len(), expected_count);
            for read in reads.into_iter().take(2) {
                assert!(matches!(&read.1, RequestBody::Read(read) if read.lsn == START_LSN));
                fixture.send_data(read, "a");
                assert!(fixture.expect_requests::<1>(1).iter().all(is_read));
            }
        }
    }
}

#[test]
fn sealed_end_needs_a_quorum_in_one_sealed_term() {
    let mut fixture = Fixture::new(Operation::FindSealedEnd);
    let nodes = fixture.expect_requests::<3>(1).map(|(node, _)| node);
    let [first_seal, second_seal] = [0, 1].map(|offset| Term(Term::FIRST_SEALED.0 + offset));
    // The first seal has reached one replica, and the second adopts another log.
    let (unsealed, first, second) = ((Term(1), 10), (first_seal, 10), (second_seal, 20));
    for (index, log, promised_term) in [
        (0, first, first_seal),
        (1, unsealed, second_seal),
        (2, second, second_seal),
        // It has copied the first seal's log after its vote for the second.
        (1, first, second_seal),
    ] {
        fixture.send_adopted_log(nodes[index], log, promised_term);
        fixture.run_millis(200);
        assert!(fixture.take_result().is_none(), "{index}: {log:?}");
    }
    fixture.send_adopted_log(nodes[1], second, second_seal);
    let result = fixture.take_result();
    assert!(matches!(result, Some(Ok(Outcome::CommitLsn(Lsn(20))))));
}
