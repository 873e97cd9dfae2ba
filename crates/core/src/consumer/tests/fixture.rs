//! Consumers joined to scripted log nodes, which answer within the same tick.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::catalog::{ConsumerSpec, TimelineSpec};
use crate::consumer::*;
use crate::links::{LinkCommand, LinkEvent};
use crate::progress::{NodeLoad, NodeRole, Progress, Report};
use crate::protocol::*;
use crate::*;

pub(super) const CLAIM: u64 = 5;

/// All timelines of a scripted node have the same term and length.
#[derive(Default)]
pub(super) struct ScriptedNode {
    pub(super) term: Term,
    pub(super) commit_lsn: Lsn,
    /// The limit on the bytes of one stream per tick.
    pub(super) max_tick_bytes: Option<u64>,
    pub(super) refusal: Option<Refusal>,
    pub(super) is_silent: bool,
    pub(super) is_draining: bool,
    pub(super) is_recovering: bool,
    /// The epoch and next LSN, by consumer index and timeline.
    pub(super) streams: BTreeMap<(usize, TimelineId), (StreamEpoch, Lsn)>,
    pub(super) handled_requests: Vec<RequestBody>,
    inbox: Vec<(usize, Request)>,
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
                self.streams.insert(key, (epoch, lsn));
                Some(ReplyBody::Data(StreamData {
                    epoch,
                    term,
                    lsn,
                    commit_lsn,
                    data: Bytes::new(),
                }))
            }
            RequestBody::Unsubscribe(_) => self.streams.remove(&key).and(None),
            RequestBody::GetState => Some(ReplyBody::State(Box::new(ReplicaState {
                progress: self.get_progress(),
                ..ReplicaState::default()
            }))),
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
        for (&(index, timeline), (epoch, lsn)) in &mut self.streams {
            let end_lsn = self
                .commit_lsn
                .min(*lsn + self.max_tick_bytes.unwrap_or(u64::MAX));
            if end_lsn > *lsn {
                let data = build_data(lsn.0, end_lsn.0);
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
    tick_count: u32,
}

impl Fixture {
    pub(super) fn new(settings: ConsumerSettings, consumer_count: usize) -> Self {
        Self {
            consumers: vec![Consumer::new(settings).unwrap(); consumer_count],
            ..Self::default()
        }
    }

    pub(super) fn add_timeline(&mut self, id: TimelineId, members: [u32; 3]) {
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

    /// Advances the clock without running anything.
    pub(super) fn skip_millis(&mut self, millis: u64) {
        self.tick_count += count_ticks(millis);
    }

    /// Runs ticks, and checks that every chunk is contiguous and has the right content.
    pub(super) fn run_millis(&mut self, millis: u64) {
        for _ in 0..count_ticks(millis) {
            self.tick_count += 1;
            for index in 0..self.consumers.len() {
                self.consumers[index].handle_tick(Instant::ZERO + TICK_INTERVAL * self.tick_count);
                self.send_requests(index);
            }
            for (&id, node) in self.nodes.iter_mut().filter(|(_, node)| !node.is_silent) {
                let batches =
                    node.build_responses(self.consumers.len(), self.tick_count.is_multiple_of(5));
                for (consumer, batch) in self.consumers.iter_mut().zip(batches) {
                    if !batch.is_empty() {
                        consumer.handle_link_event(id, LinkEvent::Responses(batch));
                    }
                }
            }
            for consumer in &mut self.consumers {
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

fn count_ticks(millis: u64) -> u32 {
    (Duration::from_millis(millis).as_micros() / TICK_INTERVAL.as_micros()) as u32
}
