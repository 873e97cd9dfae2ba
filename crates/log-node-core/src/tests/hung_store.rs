//! Reads and streams of local bytes, beside reads of the object store that never complete.

use std::time::Duration;

use walbroker_core::protocol::*;
use walbroker_core::storage::StoredTimeline;
use walbroker_core::{Lsn, StreamEpoch, Term};

use super::fixture::{DISK_USAGE, NODES, TIMELINE};
use super::tail_conversion::{build_empty_metadata, start_node};
use crate::*;

const TRIMMED_IDS: std::ops::Range<u128> = 2..300;
const SEGMENT_BYTES: u64 = 16 << 20;
pub(super) const LOCAL_BYTES: u64 = 40 << 20;
const NOW: Instant = Instant::ZERO;
const SESSION: SessionId = SessionId(0);

/// Only [`TIMELINE`] is on the disk.
pub(super) fn start_session(role: SessionRole) -> LogNode {
    let mut metadata = build_empty_metadata();
    let trimmed = TRIMMED_IDS.map(|id| (id.into(), SEGMENT_BYTES, SEGMENT_BYTES));
    let timelines = trimmed
        .chain([(TIMELINE, 0, LOCAL_BYTES)])
        .map(|(timeline, start, end)| {
            (metadata.spec.id, metadata.acceptor.commit_lsn) = (timeline, Lsn(end));
            StoredTimeline {
                timeline,
                start_lsn: Lsn(start),
                end_lsn: Lsn(end),
                metadata: encode_metadata(&metadata),
            }
        });
    let mut node = start_node(timelines.collect());
    let hello = Hello {
        cluster: 1.into(),
        target: NODES[0],
        role,
        heartbeat_interval: Duration::from_secs(1),
        permits_idling: false,
    };
    node.open_session(NOW, SESSION, &hello).unwrap();
    node
}

/// Returns the log bytes that the node sends in response.
pub(super) fn send_request(node: &mut LogNode, timeline: TimelineId, body: RequestBody) -> u64 {
    node.handle_requests(NOW, SESSION, vec![Request { timeline, body }]);
    let mut byte_count = 0;
    loop {
        if let Some(action) = node.poll_action() {
            if let Action::Read { task, plan } = action
                && matches!(plan.parts[..], [ReadPart::Disk(_)])
            {
                let result = Ok(vec![0; plan.get_byte_count() as usize].into());
                node.handle_completion(NOW, Completion::Read { task, result });
            }
        } else if node.poll_write_batch().is_some() {
            node.handle_write_synced(NOW, DISK_USAGE);
        } else if let Some((_, responses)) = node.poll_responses() {
            for response in responses {
                let Response::Reply { body, .. } = response else {
                    continue;
                };
                byte_count += match body {
                    ReplyBody::Data(message) => message.data.len() as u64,
                    ReplyBody::Read(reply) if !reply.data.is_empty() => reply.data.len() as u64,
                    body => panic!("expected data, but received {body:?}"),
                };
            }
        } else if node.get_resume_delay() == Some(Duration::ZERO) {
            node.start_iteration(NOW);
        } else {
            return byte_count;
        }
    }
}

#[test]
fn local_read_passes_hung_reads_of_a_client_or_a_node() {
    let peer_role = start_node(Vec::new()).get_session_options().role;
    for role in [SessionRole::Client { tenant: None }, peer_role] {
        let mut node = start_session(role);
        let read = RequestBody::Read(Read {
            request_id: 1,
            lsn: Lsn(0),
            max_bytes: 1 << 20,
        });
        for id in TRIMMED_IDS {
            assert_eq!(send_request(&mut node, id.into(), read.clone()), 0);
        }
        assert_eq!(send_request(&mut node, TIMELINE, read), 1 << 20);
    }
}

#[test]
fn local_stream_passes_hung_streams_of_its_session() {
    let role = SessionRole::Consumer {
        node: walbroker_catalog::testing::PAGE_SERVER,
        tenant: None,
    };
    let build_subscribe = |lsn| {
        RequestBody::Subscribe(Subscribe {
            epoch: StreamEpoch {
                claim: StreamEpoch::FOLLOWER_CLAIM,
                counter: 1,
            },
            lsn,
            term: Term(0),
            ..Subscribe::default()
        })
    };
    for trimmed_bytes in [64 << 10, 1 << 20] {
        let mut node = start_session(role);
        let subscribe = build_subscribe(Lsn(SEGMENT_BYTES - trimmed_bytes));
        for id in TRIMMED_IDS {
            assert_eq!(send_request(&mut node, id.into(), subscribe.clone()), 0);
        }
        let session = node.context.sessions.get_session(SESSION).unwrap();
        assert!(!session.waiting_streams.is_empty());
        let mut byte_count = send_request(&mut node, TIMELINE, build_subscribe(Lsn(0)));
        let mut total_bytes = byte_count;
        // A consumer returns no less credit than this.
        while byte_count >= STREAM_WINDOW_BYTES / 8 {
            byte_count = send_request(&mut node, TIMELINE, RequestBody::Credit(byte_count));
            total_bytes += byte_count;
        }
        assert_eq!(total_bytes, LOCAL_BYTES);
    }
}

#[test]
fn each_iteration_reads_a_bounded_part_of_the_fetches() {
    const FETCH_BYTES: u32 = 256 << 10;
    let mut node = start_session(SessionRole::Peer {
        node: NODES[1],
        generation: walbroker_core::Generation(1),
    });
    let request = Request {
        timeline: TIMELINE,
        body: RequestBody::Fetch(Box::new(Fetch {
            history: Default::default(),
            commit_lsn: Lsn(0),
            end_lsn: Lsn(0),
            max_bytes: FETCH_BYTES,
        })),
    };
    node.handle_requests(NOW, SESSION, vec![request; 10]);
    for expected_count in [4, 4, 2] {
        node.start_iteration(NOW);
        let actions = std::iter::from_fn(|| node.poll_action());
        let reads = actions.filter(|action| matches!(action, Action::Read { .. }));
        assert_eq!(reads.count(), expected_count);
        assert_eq!(node.get_resume_delay().is_some(), expected_count == 4);
    }
}
