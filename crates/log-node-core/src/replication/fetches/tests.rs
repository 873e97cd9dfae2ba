use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::testing::build_catalog;
use walbroker_core::links::{LinkCommand, LinkEvent};
use walbroker_core::progress::Incarnation;
use walbroker_core::protocol::{
    Fetch, Fetched, MAX_CHUNK_BYTES, ReplicaState, ReplyBody, RequestBody, Response,
};
use walbroker_core::{Generation, Instant, Lsn, Term, TermHistory};

use super::deferred::MIN_WINDOW_BYTES;
use super::*;
use crate::load::admission::slack::FETCH_OVERHEAD_BYTES;
use crate::tests::fixture::build_awake_settings;
use crate::{DiskUsage, DiskVerification, LogNode, NodeIdentity, Startup, TICK_INTERVAL};

const NODE: NodeId = NodeId(0);
const PEERS: [NodeId; 2] = [NodeId(1), NodeId(2)];
const NOW: Instant = Instant::ZERO;
const DISK_USAGE: DiskUsage = DiskUsage {
    used_bytes: 0,
    live_bytes: 0,
    budget_bytes: 1 << 50,
    compaction_debt: 0.0,
};
static CHUNK: [u8; MAX_CHUNK_BYTES] = [0; MAX_CHUNK_BYTES];

/// A node whose empty replicas know that both peers have committed up to the same LSN.
struct LaggingNode {
    node: LogNode,
    peer_state: ReplicaState,
    unanswered: BTreeMap<NodeId, Vec<(TimelineId, Fetch)>>,
    now: Instant,
    pause_micros: u32,
}

impl LaggingNode {
    fn start(timeline_count: usize, lag_bytes: u64) -> Self {
        let catalog = build_catalog(3, 3, 1, timeline_count as u128);
        let startup = Startup {
            identity: NodeIdentity {
                cluster: catalog.get_cluster_id(),
                node: NODE,
                incarnation: Incarnation {
                    generation: Generation(1),
                    boot_count: 1,
                },
            },
            stored: Default::default(),
            verification: DiskVerification::Verified,
            disk_usage: DISK_USAGE,
        };
        let mut node = LogNode::recover(NOW, build_awake_settings(), startup, &catalog).unwrap();
        let mut peer_state = ReplicaState {
            history: TermHistory::default().start_term(Term(1), Lsn(0)),
            ..ReplicaState::default()
        };
        let progress = &mut peer_state.progress;
        (progress.term, progress.is_verified) = (Term(1), true);
        (progress.flush_lsn, progress.commit_lsn) = (Lsn(lag_bytes), Lsn(lag_bytes));
        for peer in PEERS {
            node.handle_link_event(NOW, peer, LinkEvent::Opened);
            let generations = Response::Generations(vec![(peer, Generation(1))]);
            node.handle_link_event(NOW, peer, LinkEvent::Responses(vec![generations]));
        }
        node.replicas.update_all(|replica| {
            replica.learn_peer_progress(&mut node.context, progress);
        });
        let mut lagging = Self {
            node,
            peer_state,
            unanswered: BTreeMap::new(),
            now: NOW,
            pause_micros: 0,
        };
        lagging.run_sweeps();
        lagging
    }

    fn run_sweeps(&mut self) {
        for _ in 0..10 {
            self.node.handle_tick(self.now, DISK_USAGE);
        }
        self.collect_fetches();
    }

    fn collect_fetches(&mut self) {
        if self.node.poll_write_batch().is_some() {
            self.node.handle_write_synced(self.now, DISK_USAGE);
        }
        loop {
            self.node.start_iteration(self.now);
            while self.node.poll_action().is_some() {}
            if self.node.get_resume_delay().is_none() {
                break;
            }
        }
        while let Some((peer, command)) = self.node.links_mut().poll_command() {
            let LinkCommand::Send(requests) = command else {
                continue;
            };
            for request in requests {
                if let RequestBody::Fetch(fetch) = request.body {
                    let fetches = self.unanswered.entry(peer).or_default();
                    fetches.push((request.timeline, *fetch));
                }
            }
        }
    }

    /// Returns the number of bytes that `peer` has sent.
    fn answer_fetches(&mut self, peer: NodeId) -> u64 {
        let (mut responses, mut total_bytes) = (Vec::new(), 0);
        for (timeline, fetch) in self.unanswered.remove(&peer).unwrap_or_default() {
            let lag_bytes = self.peer_state.progress.flush_lsn - fetch.end_lsn;
            let byte_count = lag_bytes.min(fetch.max_bytes.into());
            let body = ReplyBody::Fetched(Box::new(Fetched {
                state: self.peer_state.clone(),
                lsn: fetch.end_lsn,
                data: CHUNK[..byte_count as usize].into(),
                pause_micros: self.pause_micros,
            }));
            responses.push(Response::Reply { timeline, body });
            total_bytes += byte_count;
        }
        self.node
            .handle_link_event(self.now, peer, LinkEvent::Responses(responses));
        self.collect_fetches();
        total_bytes
    }

    /// Lets `duration` pass, in which both peers stay alive.
    fn advance_clock(&mut self, duration: Duration) {
        self.now = self.now + duration;
        for peer in PEERS {
            self.node.context.peers.record_response(self.now, peer);
        }
        self.collect_fetches();
    }

    /// Lets `peers` answer at once, until nothing more is requested. Returns the bytes and the time.
    fn copy_logs(&mut self, peers: &[NodeId]) -> (u64, Duration) {
        let (start_time, mut copied_bytes) = (self.now, 0);
        while peers.iter().any(|peer| self.unanswered.contains_key(peer))
            || peers.iter().any(|&peer| {
                self.node
                    .context
                    .fetches
                    .deferred
                    .lacks_slack(self.now, peer)
            })
        {
            for &peer in peers {
                copied_bytes += self.answer_fetches(peer);
            }
            self.advance_clock(Duration::from_millis(1));
        }
        (copied_bytes, self.now - start_time)
    }

    fn count_unanswered(&self) -> [usize; 2] {
        PEERS.map(|peer| self.unanswered.get(&peer).map_or(0, Vec::len))
    }
}

#[test]
fn slow_peer_does_not_delay_the_copy_from_the_other_one() {
    let (timeline_count, lag_bytes) = (200, 8 << 20);
    let mut lagging = LaggingNode::start(timeline_count, lag_bytes);
    let [fast_count, slow_count] = lagging.count_unanswered();
    assert!(fast_count.abs_diff(slow_count) <= 1);
    let (copied_bytes, _) = lagging.copy_logs(&PEERS[..1]);
    let [_, final_count] = lagging.count_unanswered();
    assert!(final_count <= slow_count + 1, "{final_count} fetches wait");
    assert_eq!(
        copied_bytes / lag_bytes,
        (timeline_count - final_count) as u64
    );
}

#[test]
fn quiet_replicas_catch_up_once_each_from_peers_with_slack() {
    let (timeline_count, lag_bytes) = (20_000, 100);
    let mut lagging = LaggingNode::start(timeline_count, lag_bytes);
    let window_count = MIN_WINDOW_BYTES.div_ceil(lag_bytes + FETCH_OVERHEAD_BYTES) as usize;
    assert_eq!(lagging.count_unanswered(), [window_count; 2]);
    let (copied_bytes, duration) = lagging.copy_logs(&PEERS);
    assert_eq!(copied_bytes, timeline_count as u64 * lag_bytes);
    assert!(duration < Duration::from_secs(2), "{duration:?}");
}

#[test]
fn donor_without_slack_gets_one_window_after_each_pause() {
    let mut lagging = LaggingNode::start(10, 8 << 20);
    lagging.pause_micros = 500_000;
    for _ in 0..5 {
        let byte_count = lagging.answer_fetches(PEERS[0]);
        assert_eq!(byte_count, MAX_CHUNK_BYTES as u64);
        lagging.advance_clock(Duration::from_millis(499));
        assert_eq!(lagging.count_unanswered()[0], 0);
        lagging.advance_clock(Duration::from_millis(1));
    }
}

#[test]
fn pause_within_the_round_trip_does_not_limit_the_window() {
    let mut lagging = LaggingNode::start(2000, 100);
    lagging.pause_micros = 20_000;
    let [first_count, _] = lagging.count_unanswered();
    for _ in 0..4 {
        lagging.advance_clock(Duration::from_millis(100));
        lagging.answer_fetches(PEERS[0]);
    }
    let [last_count, _] = lagging.count_unanswered();
    assert!(
        last_count >= 15 * first_count,
        "{first_count}, {last_count}"
    );
}

#[test]
fn replica_that_has_advanced_catches_up_before_the_next_one_starts() {
    let mut lagging = LaggingNode::start(10, 4 << 20);
    let timeline = lagging.unanswered[&PEERS[0]][0].0;
    lagging.answer_fetches(PEERS[0]);
    lagging.advance_clock(Duration::from_millis(100));
    assert_eq!(lagging.unanswered[&PEERS[0]][0].0, timeline);
}

#[test]
fn replica_that_a_commit_waits_for_goes_first_and_then_a_busy_one() {
    let mut lagging = LaggingNode::start(1000, 100);
    let is_waiting = |timeline: &TimelineId| {
        let mut fetches = lagging.unanswered.values().flatten();
        fetches.all(|fetch| fetch.0 != *timeline)
    };
    let mut timelines = (1..=1000).rev().map(TimelineId::from).filter(is_waiting);
    let [busy, awaited] = [(); 2].map(|()| timelines.next().unwrap());
    lagging.node.update_replica(busy, |replica, _| {
        replica.observed_commit.lsn = Lsn(100 << 10)
    });
    lagging.node.update_replica(awaited, |replica, _| {
        replica.gap.get_or_insert_default().end_lsn = Lsn(200)
    });
    for _ in 0..3 {
        lagging.run_sweeps();
        lagging.advance_clock(Duration::from_millis(250));
    }
    lagging.answer_fetches(PEERS[0]);
    let fetches = &lagging.unanswered[&PEERS[0]];
    assert_eq!([fetches[0].0, fetches[1].0], [awaited, busy]);
}

#[test]
fn replica_ignores_the_pauses_only_while_the_commit_does_not_advance() {
    const LAG_BYTES: u64 = 8 << 20;
    for is_advancing in [true, false] {
        let mut lagging = LaggingNode::start(1, LAG_BYTES);
        lagging.pause_micros = 2_000_000;
        lagging.node.update_replica(1.into(), |replica, _| {
            replica.gap.get_or_insert_default().end_lsn = Lsn(LAG_BYTES + 1000)
        });
        let mut copied_bytes = 0;
        for _ in 0..40 {
            lagging.node.update_replica(1.into(), |replica, _| {
                replica.observed_commit.lsn.0 += u64::from(is_advancing)
            });
            lagging.advance_clock(Duration::from_millis(100));
            lagging.run_sweeps();
            copied_bytes += PEERS
                .map(|peer| lagging.answer_fetches(peer))
                .iter()
                .sum::<u64>();
        }
        assert_eq!(copied_bytes == LAG_BYTES, !is_advancing, "{copied_bytes}");
    }
}

#[test]
fn deferred_fetches_become_urgent_when_a_peer_fails() {
    let timeline_count = 3 * MAX_ITERATION_COUNT;
    let mut lagging = LaggingNode::start(timeline_count, 100);
    lagging
        .node
        .handle_link_event(NOW, PEERS[0], LinkEvent::Closed);
    lagging.run_sweeps();
    assert_eq!(lagging.count_unanswered()[1], timeline_count);
}

#[test]
fn fetches_that_are_lost_with_a_session_are_repeated_without_a_timeout() {
    let timeline_count = 20;
    let mut lagging = LaggingNode::start(timeline_count, 100);
    lagging.unanswered.remove(&PEERS[0]).unwrap();
    for event in [LinkEvent::Closed, LinkEvent::Opened] {
        lagging.node.handle_link_event(NOW, PEERS[0], event);
    }
    lagging.collect_fetches();
    assert_eq!(
        lagging.count_unanswered().iter().sum::<usize>(),
        timeline_count
    );
}

#[test]
fn all_state_transfers_start_in_time_although_none_is_answered() {
    let timeline_count = 1000;
    let mut lagging = LaggingNode::start(timeline_count, 0);
    lagging.copy_logs(&PEERS);
    let now = lagging.now;
    let [partner, absent] = PEERS;
    lagging
        .node
        .handle_link_event(now, absent, LinkEvent::Closed);
    let exclusion = Response::Generations(vec![(absent, Generation(1).to_excluded())]);
    lagging
        .node
        .handle_link_event(now, partner, LinkEvent::Responses(vec![exclusion]));
    lagging.run_sweeps();
    assert_eq!(lagging.count_unanswered(), [0, 0]);
    for tick in 1..=12 {
        lagging.now = now + TICK_INTERVAL * tick;
        lagging.node.handle_tick(lagging.now, DISK_USAGE);
    }
    lagging.collect_fetches();
    assert_eq!(lagging.count_unanswered(), [timeline_count, 0]);
}

#[test]
fn deferred_fetch_that_is_queued_again_waits_for_the_others() {
    let mut queue = FetchQueue::new(1);
    for timeline in 0..3 {
        queue
            .deferred
            .push_fetch(PEERS[0], timeline.into(), FetchRank::Quiet);
    }
    for expected in [0, 1, 2, 0].map(TimelineId::from) {
        assert_eq!(queue.pop_deferred(NOW), Some(expected));
        queue
            .deferred
            .push_fetch(PEERS[0], expected, FetchRank::Quiet);
    }
}

#[test]
fn fetch_that_a_client_waits_for_goes_first() {
    let mut queue = FetchQueue::new(u64::MAX);
    for (number, is_requested) in [(1, false), (2, true), (3, false), (4, true)] {
        queue.push_urgent(number.into(), is_requested);
    }
    let order = Vec::from_iter(std::iter::from_fn(|| queue.pop_urgent(u64::MAX)));
    assert_eq!(order, [2, 4, 1, 3].map(TimelineId::from));
}

#[test]
fn each_iteration_starts_a_bounded_number_of_fetches() {
    let mut queue = FetchQueue::new(u64::MAX);
    for number in 0..2 * MAX_ITERATION_COUNT as u128 + 1 {
        queue.push_urgent(number.into(), number % 2 == 0);
    }
    for expected_count in [MAX_ITERATION_COUNT, MAX_ITERATION_COUNT, 1] {
        queue.renew_budget();
        assert_eq!(
            std::iter::from_fn(|| queue.pop_urgent(u64::MAX)).count(),
            expected_count
        );
        assert_eq!(queue.is_budget_spent(), expected_count > 1);
    }
}
