//! Drives one log node with arbitrary requests, peer replies, reports, completions and restarts.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use walbroker_catalog::{Catalog, Change, NodeRegistration, TimelineRequest};
use walbroker_core::links::LinkEvent;
use walbroker_core::partial_segments::ArchiveOutcome;
use walbroker_core::progress::{Incarnation, NodeRole};
use walbroker_core::protocol::{Hello, Response, SessionRole};
use walbroker_core::storage::{StoredState, StoredTimeline, WriteOperation};
use walbroker_core::{Generation, Instant, Lsn, NodeId, TimelineId};
use walbroker_log_node_core::*;

use super::values::Input;

const NODE: NodeId = NodeId(1);
const CONSUMER: NodeId = NodeId(4);

/// Panics if the node does, or if it writes a batch that the log store would refuse.
pub(crate) fn run_inputs(data: &[u8]) {
    let (input, catalog) = (&mut Input(data), build_catalog());
    let (mut disk, mut incarnation) = (Disk::default(), Incarnation::default());
    while !input.0.is_empty() {
        incarnation.boot_count += 1;
        let mut verification = DiskVerification::Verified;
        if incarnation.boot_count == 1 || input.take_value() {
            incarnation.generation = incarnation.generation.next();
            verification = DiskVerification::Rebooted;
        }
        let recover_node = |stored| {
            let startup = Startup {
                identity: NodeIdentity {
                    cluster: 1.into(),
                    node: NODE,
                    incarnation,
                },
                stored,
                verification,
                disk_usage: disk.get_usage(),
            };
            LogNode::recover(Instant::default(), Default::default(), startup, &catalog)
        };
        // Metadata that is damaged behind a valid checksum may be refused or accepted.
        let mut damaged = disk.to_stored_state();
        let metadata = damaged
            .timelines
            .iter_mut()
            .map(|entry| &mut entry.metadata);
        if let Some(data) = metadata
            .chain(&mut damaged.node_metadata)
            .nth(input.take_index(2))
        {
            input.mutate_bytes(data);
            recover_node(damaged).ok();
        }
        let mut driver = Driver {
            node: recover_node(disk.to_stored_state()).unwrap(),
            disk: &mut disk,
            now: Instant::default(),
            session_count: 0,
            unsynced_batch: None,
            completions: VecDeque::new(),
        };
        driver.run_until_restart(input);
    }
}

fn build_catalog() -> Catalog {
    let mut catalog = Catalog::new(1.into());
    let registrations = (1..=CONSUMER.0).map(NodeId).map(|id| NodeRegistration {
        id,
        role: if id == CONSUMER {
            NodeRole::PageServer
        } else {
            NodeRole::LogNode
        },
        rack: format!("rack-{id}"),
        address: format!("node-{id}:7000"),
    });
    catalog
        .apply_changes(registrations.map(Change::RegisterNode))
        .unwrap();
    let requests = [0, 1].map(|id| TimelineRequest {
        segment_size: 1024.try_into().unwrap(),
        ..TimelineRequest::new(id.into())
    });
    let specs = catalog.place_timelines(&requests).unwrap();
    catalog
        .apply_changes(specs.into_iter().map(Change::CreateTimeline))
        .unwrap();
    catalog
}

#[derive(Default)]
struct Disk {
    ranges: BTreeMap<TimelineId, Range<Lsn>>,
    /// The node's own metadata has the key `None`.
    metadata: BTreeMap<Option<TimelineId>, Bytes>,
    used_percent: u64,
}

impl Disk {
    fn apply_operation(&mut self, operation: WriteOperation) {
        let timeline = operation.get_timeline_id();
        if let Some(timeline) = timeline {
            let range = operation.apply_to_range(self.ranges.remove(&timeline));
            self.ranges
                .extend(range.unwrap().map(|range| (timeline, range)));
        }
        if let WriteOperation::SetMetadata { metadata, .. }
        | WriteOperation::SetNodeMetadata { metadata } = operation
        {
            self.metadata.insert(timeline, metadata);
        }
    }

    fn get_usage(&self) -> DiskUsage {
        DiskUsage {
            used_bytes: self.used_percent << 20,
            live_bytes: self.used_percent << 20,
            budget_bytes: 100 << 20,
            compaction_debt: 0.0,
        }
    }

    fn to_stored_state(&self) -> StoredState {
        let timelines = self.ranges.iter().map(|(&timeline, range)| StoredTimeline {
            timeline,
            start_lsn: range.start,
            end_lsn: range.end,
            metadata: self.metadata[&Some(timeline)].clone(),
        });
        StoredState {
            node_metadata: self.metadata.get(&None).cloned(),
            timelines: timelines.collect(),
        }
    }
}

struct Driver<'a> {
    node: LogNode,
    disk: &'a mut Disk,
    now: Instant,
    session_count: usize,
    unsynced_batch: Option<Vec<WriteOperation>>,
    completions: VecDeque<Completion>,
}

impl Driver<'_> {
    fn run_until_restart(&mut self, input: &mut Input<'_>) {
        self.open_session(SessionRole::Client { tenant: None });
        self.open_session(SessionRole::Consumer {
            node: CONSUMER,
            tenant: None,
        });
        for node in [1, 2, 3].map(NodeId) {
            let generation = Generation(1);
            self.open_session(SessionRole::Peer { node, generation });
            self.node
                .handle_link_event(self.now, node, LinkEvent::Opened);
        }
        while !input.0.is_empty() && self.poll_outputs(input) {
            let (node, now) = (&mut self.node, self.now);
            let kind = input.take_byte();
            let session = SessionId(input.take_index(self.session_count) as u64);
            let peer = NodeId(session.0 as u32 % 3 + 1);
            match kind {
                0..70 => node.handle_requests(now, SessionId(0), vec![input.take_value()]),
                70..130 => node.handle_requests(now, session, vec![input.take_value()]),
                130..160 => self.sync_batch(),
                160..185 => {
                    self.now = now + TICK_INTERVAL * input.take_index(30) as u32;
                    node.handle_tick(self.now, self.disk.get_usage());
                }
                185..205 => {
                    if let Some(completion) = self.completions.pop_front() {
                        node.handle_completion(now, completion);
                    }
                }
                205..235 => {
                    let (timeline, body) = (input.take_value(), input.take_value());
                    let responses = vec![Response::Reply { timeline, body }];
                    node.handle_link_event(now, peer, LinkEvent::Responses(responses));
                }
                235..247 => node.handle_reports(now, &[input.take_value()]),
                247..249 => self.disk.used_percent = input.take_index(110) as u64,
                249 => self.open_session(input.take_value()),
                250 => node.close_session(session),
                251 => {
                    node.handle_link_event(now, peer, LinkEvent::Closed);
                    node.handle_link_event(now, peer, LinkEvent::Opened);
                }
                252 => {
                    let generations = vec![(input.take_value(), input.take_value())];
                    let responses = vec![Response::Generations(generations)];
                    node.handle_link_event(now, peer, LinkEvent::Responses(responses));
                }
                253 => node.start_draining(now),
                254.. => return,
            }
        }
    }

    fn open_session(&mut self, role: SessionRole) {
        let hello = Hello {
            cluster: 1.into(),
            target: NODE,
            role,
            heartbeat_interval: TICK_INTERVAL,
            permits_idling: false,
        };
        let session = SessionId(self.session_count as u64);
        self.session_count += 1;
        self.node.open_session(self.now, session, &hello).ok();
    }

    fn sync_batch(&mut self) {
        if let Some(operations) = self.unsynced_batch.take() {
            for operation in operations {
                self.disk.apply_operation(operation);
            }
            self.node
                .handle_write_synced(self.now, self.disk.get_usage());
        }
    }

    /// Returns false if the node exits.
    fn poll_outputs(&mut self, input: &mut Input<'_>) -> bool {
        while let Some(action) = self.node.poll_action() {
            self.completions.push_back(match action {
                Action::Read { task, plan } | Action::ReadWithPeers { task, plan } => {
                    let data = Some(vec![0; plan.get_byte_count() as usize].into());
                    let result = data.filter(|_| input.take_value()).ok_or_else(String::new);
                    Completion::Read { task, result }
                }
                Action::Upload { plan, segment } => Completion::Upload {
                    timeline: plan.timeline,
                    segment,
                    outcome: input.take_value(),
                },
                Action::CompareSegment { plan, segment, .. } => Completion::CompareSegment {
                    timeline: plan.timeline,
                    segment,
                    outcome: input.take_value(),
                },
                Action::Archive { task, plan, .. } => {
                    let outcome = ArchiveOutcome::Stored {
                        end_lsn: plan.range.end,
                        is_created: input.take_value(),
                        needs_sweep: input.take_value(),
                    };
                    let outcome = Some(outcome).filter(|_| input.take_value());
                    Completion::Archive { task, outcome }
                }
                Action::ProbeStore => Completion::ProbeStore {
                    is_writable: input.take_value(),
                },
                Action::Exit(_) => return false,
                _ => continue,
            });
        }
        if let Some(operations) = self.node.poll_write_batch() {
            assert_eq!(self.unsynced_batch.replace(operations), None);
        }
        while self.node.poll_responses().is_some() {}
        while self.node.links_mut().poll_command().is_some() {}
        true
    }
}
