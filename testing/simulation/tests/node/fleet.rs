//! Log nodes and their writers, joined by queues without delay.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use walbroker_catalog::{Catalog, ConsumerSpec, TimelineRequest};
use walbroker_client_core::writer::{Writer, WriterEvent};
use walbroker_core::links::{LinkCommand, LinkEvent};
use walbroker_core::protocol::*;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{
    Instant, NodeId, SegmentIndex, SegmentSize, ShardId, TenantId, TimelineId, WriterId,
};
use walbroker_log_node_core::{Action, Completion, LogNode, SessionId, UploadOutcome};

use crate::fixture::*;

const STEP: Duration = Duration::from_millis(1);
/// What a healthy disk writes per step.
pub(crate) const DISK_BYTES: u64 = 100 << 10;
const CONSUMER_SESSION: SessionId = SessionId(u64::MAX);
static DATA: [u8; MAX_CHUNK_BYTES] = [0; MAX_CHUNK_BYTES];

#[derive(Clone, Copy, Default)]
pub(crate) struct Timeline {
    pub(crate) tenant: u32,
    pub(crate) writer: usize,
    pub(crate) consumer: u32,
    /// Replaces `consumer` by the first shard.
    pub(crate) has_page_server: bool,
    pub(crate) segment_size: SegmentSize,
    pub(crate) appended_bytes: u64,
    pub(crate) committed_bytes: u64,
    pub(crate) stored_bytes: u64,
}

pub(crate) struct Node {
    id: NodeId,
    pub(crate) state: LogNode,
    pub(crate) disk_bytes_per_step: u64,
    pub(crate) sync_delay: Duration,
    pub(crate) compaction_debt: f32,
    /// Without it, the node gets no request for credit, as from a client of version 0.3.0.
    pub(crate) sends_credit: bool,
    pub(crate) received_bytes: u64,
    /// Without it, uploads take no time.
    pub(crate) upload_bytes_per_step: Option<u64>,
    /// The uploads in order of their start, each with its unsent bytes.
    uploads: VecDeque<(u64, TimelineId, SegmentIndex)>,
    sync_time: Option<Instant>,
    /// The unread requests of each log node and then of each writer. The index is the session.
    sockets: Vec<VecDeque<Request>>,
    peer_count: usize,
}

impl Node {
    pub(crate) fn has_unread_request(&self, writer: usize) -> bool {
        !self.sockets[self.peer_count + writer].is_empty()
    }

    pub(crate) fn count_unread_bytes(&self) -> u64 {
        self.sockets.iter().flatten().map(get_append_bytes).sum()
    }
}

fn get_append_bytes(request: &Request) -> u64 {
    match &request.body {
        RequestBody::Append(append) => append.data.len() as u64,
        _ => 0,
    }
}

pub(crate) struct Fleet {
    pub(crate) nodes: Vec<Node>,
    pub(crate) catalog: Catalog,
    pub(crate) writers: Vec<Writer>,
    pub(crate) timelines: Vec<Timeline>,
    pub(crate) record_bytes: usize,
    /// Whether consumer 0 signals a backlog.
    pub(crate) has_slow_consumer: bool,
    pub(crate) signal_timeline: TimelineId,
    pub(crate) now: Instant,
}

impl Fleet {
    pub(crate) fn start(timelines: Vec<Timeline>) -> Self {
        Self::start_on(&LOG_NODES, timelines)
    }

    pub(crate) fn start_on(log_nodes: &[NodeId], timelines: Vec<Timeline>) -> Self {
        let requests = timelines
            .iter()
            .zip(0..)
            .map(|(timeline, id)| TimelineRequest {
                tenant: TenantId(timeline.tenant),
                consumer: Some(match timeline.has_page_server {
                    true => ConsumerSpec::Shard(ShardId(0)),
                    false => ConsumerSpec::External(NodeId(100 + timeline.consumer)),
                }),
                segment_size: timeline.segment_size,
                ..TimelineRequest::new(TimelineId::from(id))
            });
        let catalog = build_catalog_with(log_nodes, &Vec::from_iter(requests));
        let writer_count = timelines
            .iter()
            .map(|timeline| timeline.writer + 1)
            .max()
            .unwrap();
        let mut writers = vec![Writer::new(Default::default()); writer_count];
        for spec in catalog.iter_timelines() {
            let writer = &mut writers[timelines[spec.id.low as usize].writer];
            writer.open_timeline(Instant::ZERO, &spec, WriterId(1), Candidacy::Open);
        }
        let consumer = match timelines[0].has_page_server {
            true => catalog.get_shard(ShardId(0)).unwrap().owner,
            false => NodeId(100),
        };
        let nodes = log_nodes.iter().map(|&id| {
            let mut state = start_node(id, &catalog);
            let hello = build_hello(
                id,
                SessionRole::Consumer {
                    node: consumer,
                    tenant: None,
                },
            );
            state
                .open_session(Instant::ZERO, CONSUMER_SESSION, &hello)
                .unwrap();
            Node {
                id,
                state,
                disk_bytes_per_step: DISK_BYTES,
                sync_delay: Duration::ZERO,
                compaction_debt: 0.0,
                sends_credit: true,
                received_bytes: 0,
                upload_bytes_per_step: None,
                uploads: VecDeque::new(),
                sync_time: None,
                sockets: vec![VecDeque::new(); log_nodes.len() + writer_count],
                peer_count: log_nodes.len(),
            }
        });
        let mut fleet = Self {
            nodes: nodes.collect(),
            catalog,
            writers,
            timelines,
            record_bytes: 16 << 10,
            has_slow_consumer: false,
            signal_timeline: LASTING_BACKLOG_TIMELINE,
            now: Instant::ZERO,
        };
        fleet.run_steps(200, 0..0);
        fleet
    }

    /// Returns false if the writer's buffer is full.
    pub(crate) fn append_record(&mut self, index: usize, byte_count: usize) -> bool {
        let (id, timeline) = (TimelineId::from(index as u128), &mut self.timelines[index]);
        let writer = &mut self.writers[timeline.writer];
        let has_capacity = writer.has_capacity(id, byte_count);
        if has_capacity {
            let data = Bytes::from_static(&DATA[..byte_count]);
            timeline.appended_bytes = writer.append_data(self.now, id, data).unwrap().0;
        }
        has_capacity
    }

    pub(crate) fn sum_committed_bytes(&self, indexes: Range<usize>) -> u64 {
        self.timelines[indexes]
            .iter()
            .map(|timeline| timeline.committed_bytes)
            .sum()
    }

    pub(crate) fn is_committed(&self, indexes: Range<usize>) -> bool {
        let mut timelines = self.timelines[indexes].iter();
        timelines.all(|timeline| timeline.committed_bytes == timeline.appended_bytes)
    }

    /// In each step, offers each of `heavy_indexes` more than a disk writes.
    pub(crate) fn run_steps(&mut self, step_count: u32, heavy_indexes: Range<usize>) {
        for _ in 0..step_count {
            self.now = self.now + STEP;
            for index in heavy_indexes.clone().cycle().take(8 * heavy_indexes.len()) {
                self.append_record(index, self.record_bytes);
            }
            for session in 0..self.nodes.len() + self.writers.len() {
                self.send_requests(session);
            }
            for index in 0..self.nodes.len() {
                self.run_node(index);
            }
            for writer in &mut self.writers {
                writer.handle_tick(self.now);
                assert!(
                    writer
                        .get_next_deadline()
                        .is_none_or(|time| time > self.now)
                );
                while let Some((id, event)) = writer.poll_event() {
                    if let WriterEvent::Committed { commit_lsn, .. } = event {
                        self.timelines[id.low as usize].committed_bytes = commit_lsn.0;
                    }
                }
            }
        }
    }

    fn send_requests(&mut self, session: usize) {
        let node_count = self.nodes.len();
        loop {
            let (role, links) = match self.nodes.get_mut(session) {
                Some(node) => (
                    node.state.get_session_options().role,
                    node.state.links_mut(),
                ),
                None => {
                    let links = self.writers[session - node_count].links_mut();
                    (SessionRole::Client { tenant: None }, links)
                }
            };
            let Some((target, command)) = links.poll_command() else {
                return;
            };
            let node = self
                .nodes
                .iter_mut()
                .find(|node| node.id == target)
                .unwrap();
            match command {
                LinkCommand::Connect => {
                    let (id, hello) = (SessionId(session as u64), build_hello(target, role));
                    node.state.open_session(self.now, id, &hello).unwrap();
                    self.deliver_event(session, target, LinkEvent::Opened);
                }
                LinkCommand::Send(requests) => {
                    node.received_bytes += requests.iter().map(get_append_bytes).sum::<u64>();
                    let is_sent = |request: &Request| {
                        node.sends_credit || !matches!(request.body, RequestBody::Credit(_))
                    };
                    node.sockets[session].extend(requests.into_iter().filter(is_sent));
                }
                LinkCommand::Disconnect => {}
            }
        }
    }

    fn deliver_event(&mut self, session: usize, source: NodeId, event: LinkEvent) {
        match self.nodes.get_mut(session) {
            Some(node) => node.state.handle_link_event(self.now, source, event),
            None => {
                self.writers[session - self.nodes.len()].handle_link_event(self.now, source, event)
            }
        }
    }

    fn run_node(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        let state = &mut node.state;
        // The next write starts when the last one has ended, which may be between two steps.
        let sync_time = node.sync_time.take_if(|time| *time <= now);
        if let Some(time) = sync_time {
            let mut usage = get_disk_usage();
            usage.compaction_debt = node.compaction_debt;
            state.handle_write_synced(time, usage);
        }
        if let Some(operations) = state.poll_write_batch() {
            let sizes = operations.iter().map(|operation| match operation {
                WriteOperation::Append { data, .. } => data.len() as u64,
                _ => 1,
            });
            let duration =
                STEP.mul_f64(sizes.sum::<u64>() as f64 / node.disk_bytes_per_step as f64);
            node.sync_time = Some(now.max(sync_time.unwrap_or(now) + duration + node.sync_delay));
        }
        if (now - Instant::ZERO).as_millis().is_multiple_of(50) {
            state.handle_tick(now, get_disk_usage());
            let (timeline, body) = (self.signal_timeline, RequestBody::Credit(0));
            let signal = self.has_slow_consumer.then_some(Request { timeline, body });
            state.handle_requests(now, CONSUMER_SESSION, Vec::from_iter(signal));
        }
        state.start_iteration(now);
        let mut has_read = true;
        while std::mem::take(&mut has_read) {
            for (socket, session) in node.sockets.iter_mut().zip((0..).map(SessionId)) {
                let is_peer = session.0 < node.peer_count as u64;
                if let Some(request) =
                    socket.pop_front_if(|_| is_peer || state.request_read(session))
                {
                    state.handle_requests(now, session, vec![request]);
                    has_read = true;
                }
            }
        }
        while let Some(action) = state.poll_action() {
            let completion = match action {
                Action::Read { task, plan } => Completion::Read {
                    task,
                    result: Ok(Bytes::from_static(&DATA[..plan.get_byte_count() as usize])),
                },
                Action::Upload { plan, segment, .. } => {
                    (node.uploads).push_back((plan.get_byte_count(), plan.timeline, segment));
                    continue;
                }
                Action::CompareSegment { plan, segment, .. } => Completion::CompareSegment {
                    timeline: plan.timeline,
                    segment,
                    outcome: UploadOutcome::Stored,
                },
                _ => continue,
            };
            state.handle_completion(now, completion);
        }
        let mut free_bytes = node.upload_bytes_per_step.unwrap_or(u64::MAX);
        while let Some((_, id, segment)) = node.uploads.pop_front_if(|(unsent_bytes, ..)| {
            let byte_count = free_bytes.min(*unsent_bytes);
            (free_bytes, *unsent_bytes) = (free_bytes - byte_count, *unsent_bytes - byte_count);
            *unsent_bytes == 0
        }) {
            let timeline = &mut self.timelines[id.low as usize];
            let end_lsn = timeline.segment_size.get_range(segment).end;
            timeline.stored_bytes = timeline.stored_bytes.max(end_lsn.0);
            let completion = Completion::Upload {
                timeline: id,
                segment,
                outcome: UploadOutcome::Stored,
            };
            state.handle_completion(now, completion);
        }
        while let Some((session, responses)) = self.nodes[index].state.poll_responses() {
            if session == CONSUMER_SESSION {
                continue;
            }
            self.deliver_event(
                session.0 as usize,
                self.nodes[index].id,
                LinkEvent::Responses(responses),
            );
        }
    }
}
