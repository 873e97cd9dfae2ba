//! Consumers joined to scripted log nodes, which answer within the same step.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::links::{LinkCommand, LinkEvent};
use walbroker_core::progress::{NodeLoad, NodeRole, Progress, Report};
use walbroker_core::protocol::*;
use walbroker_core::*;

use crate::consumer::*;

pub(super) const CLAIM: u64 = 5;
pub(super) const STEP_MILLIS: u64 = 5;

#[derive(Clone, Copy)]
pub(super) struct ScriptedStream {
    pub(super) epoch: StreamEpoch,
    pub(super) lsn: Lsn,
    pub(super) is_standby: bool,
    sends_only_notices: bool,
    is_resending: bool,
}

/// All timelines of a scripted node have the same term and length.
#[derive(Default)]
pub(super) struct ScriptedNode {
    pub(super) term: Term,
    pub(super) commit_lsn: Lsn,
    /// The limit on the bytes of one stream per step.
    pub(super) max_step_bytes: Option<u64>,
    pub(super) refusal: Option<Refusal>,
    /// Ends each confirmed stream that has bytes to send.
    pub(super) read_refusal: Option<Refusal>,
    pub(super) is_silent: bool,
    pub(super) is_draining: bool,
    pub(super) is_recovering: bool,
    /// A standby sends notices instead of bytes.
    pub(super) is_bulk: bool,
    pub(super) delay_millis: u64,
    pub(super) sent_bytes: u64,
    /// By consumer index and timeline.
    pub(super) streams: BTreeMap<(usize, TimelineId), ScriptedStream>,
    pub(super) handled_requests: Vec<RequestBody>,
    inbox: Vec<(usize, Request)>,
    /// The responses to each consumer, with the time at which they arrive.
    outbox: VecDeque<(u64, Vec<Vec<Response>>)>,
}

pub(super) fn build_data(start_lsn: u64, end_lsn: u64) -> Bytes {
    (start_lsn..end_lsn).map(|lsn| (lsn % 251) as u8).collect()
}

impl ScriptedNode {
    fn get_progress(&self) -> Progress {
        Progress {
            commit_lsn: self.commit_lsn,
            flush_lsn: self.commit_lsn,
            term: self.term,
            is_verified: true,
            ..Progress::default()
        }
    }

    fn handle_request(&mut self, key: (usize, TimelineId), body: RequestBody) -> Option<ReplyBody> {
        self.handled_requests.push(body.clone());
        let (term, commit_lsn) = (self.term, self.commit_lsn);
        match body {
            RequestBody::Subscribe(request) => {
                let is_behind = term < request.term || commit_lsn < request.lsn;
                let behind = is_behind.then_some(Refusal::Behind { term, commit_lsn });
                if let Some(refusal) = self.refusal.clone().or(behind) {
                    return Some(ReplyBody::Refused(Box::new(Refused {
                        tag: body.get_tag(),
                        refusal,
                    })));
                }
                let Subscribe { epoch, lsn, .. } = request;
                if let Some(stream) = self
                    .streams
                    .get_mut(&key)
                    .filter(|stream| stream.epoch == epoch)
                {
                    (stream.lsn, stream.is_resending) = (lsn, true);
                    return None;
                }
                let is_standby = request.max_copy_rate.is_some();
                self.streams.insert(
                    key,
                    ScriptedStream {
                        epoch,
                        lsn,
                        is_standby,
                        sends_only_notices: request.max_copy_rate == Some(0),
                        is_resending: false,
                    },
                );
                Some(ReplyBody::Data(StreamData {
                    epoch,
                    term,
                    lsn,
                    commit_lsn,
                    data: Bytes::new(),
                }))
            }
            RequestBody::Unsubscribe(epoch) if self.streams.get(&key)?.epoch == epoch => {
                self.streams.remove(&key).and(None)
            }
            _ => None,
        }
    }

    fn build_responses(
        &mut self,
        consumer_count: usize,
        has_heartbeat: bool,
    ) -> Vec<Vec<Response>> {
        let mut responses = vec![Vec::new(); consumer_count];
        for (index, Request { timeline, body }) in std::mem::take(&mut self.inbox) {
            let reply = self.handle_request((index, timeline), body);
            responses[index].extend(reply.map(|body| Response::Reply { timeline, body }));
        }
        if let Some(refusal) = &self.read_refusal {
            let failed_streams = (self.streams).extract_if(.., |_, it| it.lsn < self.commit_lsn);
            for ((index, timeline), stream) in failed_streams {
                let body = ReplyBody::Refused(Box::new(Refused {
                    tag: RequestTag::Stream(stream.epoch),
                    refusal: refusal.clone(),
                }));
                responses[index].push(Response::Reply { timeline, body });
            }
        }
        for (&(index, timeline), stream) in &mut self.streams {
            let ScriptedStream {
                epoch,
                lsn,
                is_standby,
                sends_only_notices,
                is_resending,
            } = stream;
            let end_lsn = self
                .commit_lsn
                .min(*lsn + self.max_step_bytes.unwrap_or(u64::MAX));
            if end_lsn > *lsn {
                let is_notice = !std::mem::take(is_resending)
                    && (*sends_only_notices || (*is_standby && self.is_bulk));
                let end_lsn = if is_notice { self.commit_lsn } else { end_lsn };
                *lsn = if is_notice { end_lsn } else { *lsn };
                let data = build_data(lsn.0, end_lsn.0);
                self.sent_bytes += data.len() as u64;
                let lsn = std::mem::replace(lsn, end_lsn);
                let body = ReplyBody::Data(StreamData {
                    epoch: *epoch,
                    term: self.term,
                    lsn,
                    commit_lsn: self.commit_lsn,
                    data,
                });
                responses[index].push(Response::Reply { timeline, body });
            }
        }
        let load = NodeLoad {
            stream_count: self.streams.len() as u32,
            ..NodeLoad::default()
        };
        for batch in responses.iter_mut().filter(|_| has_heartbeat) {
            batch.push(Response::Heartbeat(Heartbeat {
                load,
                is_draining: self.is_draining,
                incarnation: Default::default(),
                is_recovering: self.is_recovering,
                is_idle: false,
                upload_limit: None,
            }));
        }
        responses
    }
}

#[derive(Default)]
pub(super) struct Fixture {
    pub(super) consumers: Vec<Consumer>,
    pub(super) nodes: BTreeMap<NodeId, ScriptedNode>,
    pub(super) events: Vec<ConsumerEvent>,
    pub(super) applied_lsns: BTreeMap<TimelineId, Lsn>,
    millis: u64,
}

impl Fixture {
    pub(super) fn new(settings: ConsumerSettings, consumer_count: usize) -> Self {
        Self {
            consumers: vec![Consumer::new(settings).unwrap(); consumer_count],
            ..Self::default()
        }
    }

    pub(super) fn add_timeline(&mut self, id: TimelineId, members: [u32; 3]) -> TimelineSpec {
        let spec = TimelineSpec {
            id,
            tenant: TenantId(0),
            segment_size: SegmentSize::default(),
            start_lsn: Lsn(0),
            membership: Membership::new(members.map(NodeId)),
            first_uploader: NodeId(members[0]),
            consumer: ConsumerSpec::Shard(ShardId(0)),
        };
        let index = id.low as usize % self.consumers.len();
        self.consumers[index].add_timeline(&spec, CLAIM, Lsn(0), Term(0));
        self.applied_lsns.insert(id, Lsn(0));
        spec
    }

    pub(super) fn get_node(&mut self, node: NodeId) -> &mut ScriptedNode {
        self.nodes.entry(node).or_default()
    }

    pub(super) fn commit_bytes(&mut self, byte_count: u64) {
        for node in self.nodes.values_mut() {
            node.commit_lsn = node.commit_lsn + byte_count;
        }
    }

    pub(super) fn build_report(&self, timeline: TimelineId, node: NodeId) -> Report {
        Report {
            timeline,
            node,
            role: NodeRole::LogNode,
            progress: self.nodes[&node].get_progress(),
        }
    }

    /// Returns the reasons of the moves from one node to another.
    pub(super) fn get_move_reasons(&self) -> Vec<ChangeReason> {
        let reasons = self.events.iter().filter_map(|event| match *event {
            ConsumerEvent::SourceChanged {
                previous,
                source,
                reason,
                ..
            } => (previous? != source).then_some(reason),
            _ => None,
        });
        reasons.collect()
    }

    /// Commits `byte_count` bytes in each step, and returns the longest delivery delay.
    pub(super) fn measure_stall_millis(&mut self, byte_count: u64, millis: u64) -> u64 {
        let mut max_lag_bytes = 0;
        for _ in 0..millis / STEP_MILLIS {
            self.commit_bytes(byte_count);
            self.run_millis(STEP_MILLIS);
            let commit_lsn = self.nodes.values().map(|node| node.commit_lsn).max();
            let applied_lsn = self.applied_lsns.values().min();
            max_lag_bytes = max_lag_bytes.max(commit_lsn.unwrap() - *applied_lsn.unwrap());
        }
        max_lag_bytes / byte_count * STEP_MILLIS
    }

    pub(super) fn get_time(&self) -> Instant {
        Instant::ZERO + Duration::from_millis(self.millis)
    }

    /// Advances the clock without running anything.
    pub(super) fn skip_millis(&mut self, millis: u64) {
        self.millis += millis;
    }

    /// Runs steps, and checks that every chunk is contiguous and has the right content.
    pub(super) fn run_millis(&mut self, millis: u64) {
        for _ in 0..millis / STEP_MILLIS {
            self.millis += STEP_MILLIS;
            let now = self.get_time();
            for index in 0..self.consumers.len() {
                self.consumers[index].advance_clock(now);
                self.send_requests(index);
            }
            for (&id, node) in self.nodes.iter_mut().filter(|(_, node)| !node.is_silent) {
                let batches =
                    node.build_responses(self.consumers.len(), self.millis.is_multiple_of(100));
                node.outbox
                    .push_back((self.millis + node.delay_millis, batches));
                while let Some((_, batches)) = node.outbox.pop_front_if(|it| it.0 <= self.millis) {
                    for (consumer, batch) in self.consumers.iter_mut().zip(batches) {
                        if !batch.is_empty() {
                            consumer.handle_link_event(id, LinkEvent::Responses(batch));
                        }
                    }
                }
            }
            for consumer in &mut self.consumers {
                if consumer.get_next_deadline() <= now {
                    consumer.handle_tick(now);
                }
                self.events.extend(consumer.take_events());
                for chunk in consumer.take_chunks() {
                    let end_lsn = chunk.lsn + chunk.data.len() as u64;
                    assert_eq!(
                        self.applied_lsns.insert(chunk.timeline, end_lsn),
                        Some(chunk.lsn)
                    );
                    assert_eq!(chunk.data, build_data(chunk.lsn.0, end_lsn.0));
                }
            }
        }
    }

    fn send_requests(&mut self, index: usize) {
        while let Some((id, command)) = self.consumers[index].links_mut().poll_command() {
            let node = self.get_node(id);
            match command {
                LinkCommand::Connect => {
                    let responses = vec![Response::Heartbeat(Heartbeat {
                        load: NodeLoad::default(),
                        is_draining: node.is_draining,
                        is_recovering: node.is_recovering,
                        is_idle: false,
                        upload_limit: None,
                        incarnation: Default::default(),
                    })];
                    self.consumers[index].handle_link_event(id, LinkEvent::Opened);
                    self.consumers[index].handle_link_event(id, LinkEvent::Responses(responses));
                }
                LinkCommand::Disconnect => {
                    self.consumers[index].handle_link_event(id, LinkEvent::Closed)
                }
                LinkCommand::Send(requests) => node
                    .inbox
                    .extend(requests.into_iter().map(|request| (index, request))),
            }
        }
    }
}
