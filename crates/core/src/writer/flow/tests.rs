use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::catalog::{ConsumerSpec, TimelineSpec};
use crate::links::{LinkCommand, LinkEvent};
use crate::protocol::*;
use crate::writer::{Writer, WriterEvent, WriterSettings};
use crate::*;

const STEP: Duration = Duration::from_millis(1);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// What a healthy node takes per step.
const NODE_BYTES: i64 = 100 << 10;
const RECORD: Bytes = Bytes::from_static(&[7; 4 << 10]);

/// A writer whose nodes answer each session in order, at a limited rate.
struct Fixture {
    writer: Writer,
    now: Instant,
    /// Each node's unread requests, its bytes per step and its unspent bytes.
    nodes: [(VecDeque<Request>, i64, i64); 3],
    end_lsns: Vec<Lsn>,
    commit_lsns: Vec<Lsn>,
}

impl Fixture {
    /// Opens a timeline for each of `tenants`.
    fn new(tenants: &[u32]) -> Self {
        let mut writer = Writer::new(WriterSettings::default());
        for (index, &tenant) in tenants.iter().enumerate() {
            let spec = TimelineSpec {
                id: TimelineId::from(index as u128),
                tenant: TenantId(tenant),
                segment_size: SegmentSize::default(),
                start_lsn: Lsn(0),
                membership: Membership::new(NODES),
                first_uploader: NODES[0],
                consumer: ConsumerSpec::Shard(ShardId(0)),
            };
            writer.open_timeline(Instant::ZERO, &spec, WriterId(1), Candidacy::Open);
        }
        for node in NODES {
            let generations = Response::Generations(vec![(node, Generation(1))]);
            for event in [LinkEvent::Opened, LinkEvent::Responses(vec![generations])] {
                writer.handle_link_event(Instant::ZERO, node, event);
            }
        }
        let mut fixture = Self {
            writer,
            now: Instant::ZERO,
            nodes: NODES.map(|_| (VecDeque::new(), NODE_BYTES, 0)),
            end_lsns: vec![Lsn(0); tenants.len()],
            commit_lsns: vec![Lsn(0); tenants.len()],
        };
        fixture.run_steps(5, 0..0);
        fixture
    }

    fn append_record(&mut self, index: usize) -> bool {
        let timeline = TimelineId::from(index as u128);
        let has_capacity = self.writer.has_capacity(timeline, RECORD.len());
        if has_capacity {
            self.end_lsns[index] = self.writer.append_data(self.now, timeline, RECORD).unwrap();
        }
        has_capacity
    }

    /// In each step, offers each of `heavy_indexes` more than a node takes.
    fn run_steps(&mut self, step_count: u32, heavy_indexes: std::ops::Range<usize>) {
        for _ in 0..step_count {
            self.now = self.now + STEP;
            self.writer.handle_tick(self.now);
            assert!(
                self.writer
                    .get_next_deadline()
                    .is_none_or(|time| time > self.now)
            );
            for index in heavy_indexes.clone().cycle().take(32 * heavy_indexes.len()) {
                self.append_record(index);
            }
            while let Some((node, command)) = self.writer.links_mut().poll_command() {
                if let LinkCommand::Send(requests) = command {
                    self.nodes[node.0 as usize - 1].0.extend(requests);
                }
            }
            for (node, (requests, rate, budget)) in NODES.into_iter().zip(&mut self.nodes) {
                *budget = (*budget).min(0) + *rate;
                let mut responses = Vec::new();
                while let Some(request) = requests.pop_front_if(|_| *budget > 0) {
                    responses.extend(answer_request(request, budget));
                }
                (self.writer).handle_link_event(self.now, node, LinkEvent::Responses(responses));
            }
            while let Some((timeline, event)) = self.writer.poll_event() {
                if let WriterEvent::Committed { commit_lsn, .. } = event {
                    self.commit_lsns[timeline.low as usize] = commit_lsn;
                }
            }
        }
    }
}

fn answer_request(Request { timeline, body }: Request, budget: &mut i64) -> Option<Response> {
    let (term, membership_version) = (Term(1), MembershipVersion(1));
    let build_flushed = |flush_lsn| {
        ReplyBody::Flushed(Flushed {
            membership_version,
            term,
            flush_lsn,
        })
    };
    let body = match body {
        RequestBody::Vote(vote) => ReplyBody::Voted(Box::new(ReplicaState {
            membership_version,
            promise: TermPromise {
                term,
                writer: Some(vote.writer),
            },
            ..ReplicaState::default()
        })),
        RequestBody::Elected(_) => build_flushed(Lsn(0)),
        RequestBody::Append(append) if !append.data.is_empty() => {
            *budget -= append.data.len() as i64;
            build_flushed(append.lsn + append.data.len() as u64)
        }
        _ => return None,
    };
    Some(Response::Reply { timeline, body })
}

#[test]
fn quiet_timeline_passes_heavy_ones_on_the_same_sessions() {
    let mut fixture = Fixture::new(&[1; 9]);
    fixture.run_steps(2000, 0..8);
    for _ in 0..20 {
        assert!(fixture.append_record(8));
        fixture.run_steps(25, 0..8);
        assert_eq!(fixture.commit_lsns[8], fixture.end_lsns[8]);
    }
    let committed_bytes: u64 = fixture.commit_lsns.iter().map(|lsn| lsn.0).sum();
    assert!(
        committed_bytes > 2400 * NODE_BYTES as u64,
        "{committed_bytes}"
    );
}

#[test]
fn tenants_share_equally_and_the_backlog_drains_within_a_second() {
    let mut fixture = Fixture::new(&[1, 1, 1, 1, 1, 1, 1, 2]);
    fixture.run_steps(3000, 0..8);
    let crowd_bytes: u64 = fixture.commit_lsns[..7].iter().map(|lsn| lsn.0).sum();
    let ratio = crowd_bytes as f64 / fixture.commit_lsns[7].0 as f64;
    assert!((0.8..1.25).contains(&ratio), "{ratio}");
    fixture.run_steps(1000, 0..0);
    assert_eq!(fixture.commit_lsns, fixture.end_lsns);
    assert_eq!(fixture.writer.get_buffered_bytes(), 0);
}

#[test]
fn slightly_slower_replica_keeps_up_and_a_much_slower_one_is_left_behind() {
    for (percent, keeps_up) in [(85, true), (10, false), (0, false)] {
        let mut fixture = Fixture::new(&[1, 1]);
        fixture.nodes[2].1 = NODE_BYTES * percent / 100;
        fixture.run_steps(5000, 0..2);
        let committed_bytes = fixture.commit_lsns[0].0 + fixture.commit_lsns[1].0;
        let min_steps = if keeps_up { 4000 } else { 4400 };
        assert!(
            committed_bytes > min_steps * NODE_BYTES as u64,
            "{percent}: {committed_bytes}"
        );
        let unread_count = fixture.nodes[2].0.len();
        assert_eq!(unread_count < 2000, keeps_up, "{percent}: {unread_count}");
    }
}

#[test]
fn large_backlog_commits_within_two_seconds_beside_many_heavy_timelines() {
    let mut fixture = Fixture::new(&[1; 256]);
    while fixture.append_record(0) {}
    fixture.run_steps(1, 0..0);
    while fixture.append_record(1) {}
    for _ in 0..2000 {
        for index in 2..256 {
            fixture.append_record(index);
        }
        fixture.run_steps(1, 0..0);
    }
    assert!(fixture.end_lsns[1] >= Lsn(8 << 20));
    assert_eq!(fixture.commit_lsns[..2], fixture.end_lsns[..2]);
}

#[test]
fn silent_replica_pauses_no_timeline() {
    let mut fixture = Fixture::new(&[1]);
    fixture.run_steps(500, 0..1);
    fixture.nodes[2].1 = 0;
    fixture.run_steps(200, 0..1);
    let start_lsn = fixture.commit_lsns[0];
    fixture.run_steps(700, 0..1);
    let committed_bytes = fixture.commit_lsns[0] - start_lsn;
    assert!(
        committed_bytes > 690 * NODE_BYTES as u64,
        "{committed_bytes}"
    );
}

#[test]
fn closing_a_timeline_discards_its_held_appends() {
    let mut fixture = Fixture::new(&[1, 1]);
    fixture.run_steps(200, 0..2);
    fixture.writer.close_timeline(TimelineId::from(0));
    fixture.run_steps(200, 0..0);
    assert_eq!(fixture.commit_lsns[1], fixture.end_lsns[1]);
    assert_eq!(fixture.writer.get_buffered_bytes(), 0);
}
