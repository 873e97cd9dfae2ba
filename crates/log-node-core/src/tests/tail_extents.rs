//! Offloading on one node, above all from a disk on which version 0.4.0 has left many extents.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::testing::build_catalog;
use walbroker_core::progress::Incarnation;
use walbroker_core::protocol::*;
use walbroker_core::storage::{StoredState, StoredTimeline, TailId};
use walbroker_core::{Generation, Lsn};
use walbroker_health::{Cause, Finding};

use super::fixture::{DISK_USAGE, NODES, TIMELINE};
use crate::lifecycle::metadata::{ReplicaMetadata, TailExtent, decode_metadata};
use crate::*;

const EXTENT_COUNT: u64 = 3000;

/// The LSN of each byte of each tail object.
type Objects = BTreeMap<TailId, Vec<u64>>;

pub(super) fn start_node(timelines: Vec<StoredTimeline>) -> LogNode {
    let catalog = build_catalog(3, 3, 1, timelines.len().max(1) as u128);
    let startup = Startup {
        identity: NodeIdentity {
            cluster: catalog.get_cluster_id(),
            node: NODES[0],
            incarnation: Incarnation {
                generation: Generation(1),
                boot_count: 2,
            },
        },
        stored: StoredState {
            node_metadata: None,
            timelines,
        },
        verification: DiskVerification::Verified,
        disk_usage: DISK_USAGE,
    };
    LogNode::recover(
        Instant::ZERO,
        super::fixture::build_awake_settings(),
        startup,
        &catalog,
    )
    .unwrap()
}

pub(super) fn build_empty_metadata() -> ReplicaMetadata {
    let mut node = start_node(Vec::new());
    node.update_replica(TIMELINE, |replica, context| {
        replica.reset_observed_commit(context, Lsn(0))
    });
    let metadata =
        node.poll_write_batch()
            .unwrap()
            .into_iter()
            .find_map(|operation| match operation {
                WriteOperation::SetMetadata { metadata, .. } => Some(metadata),
                _ => None,
            });
    decode_metadata(&metadata.unwrap()).unwrap()
}

fn start_fragmented_node() -> (LogNode, Objects) {
    let mut metadata = build_empty_metadata();
    metadata
        .extents
        .extend((0..EXTENT_COUNT).map(|sequence| TailExtent {
            tail: TailId {
                generation: Generation(1),
                boot_count: 1,
                sequence,
            },
            object_bytes: 1,
            offset: 0,
            range: Lsn(sequence)..Lsn(sequence + 1),
        }));
    let node = start_node(vec![StoredTimeline {
        timeline: TIMELINE,
        start_lsn: Lsn(EXTENT_COUNT),
        end_lsn: Lsn(EXTENT_COUNT),
        metadata: encode_metadata(&metadata),
    }]);
    let objects = metadata
        .extents
        .iter()
        .map(|extent| (extent.tail, vec![extent.range.start.0]));
    (node, objects.collect())
}

fn read_plan(objects: &Objects, plan: &ReadPlan) -> Vec<u64> {
    let parts = plan.parts.iter().flat_map(|part| match part {
        ReadPart::Tail(tail, range) => &objects[tail][range.start as usize..range.end as usize],
        part => panic!("expected a tail object, but the plan has {part:?}"),
    });
    parts.copied().collect()
}

#[test]
fn read_of_many_extents_returns_a_prefix() {
    let (mut node, objects) = start_fragmented_node();
    let hello = Hello {
        cluster: node.identity.cluster,
        target: NODES[0],
        role: SessionRole::Client { tenant: None },
        heartbeat_interval: Duration::from_secs(1),
        permits_idling: false,
    };
    node.open_session(Instant::ZERO, SessionId(0), &hello)
        .unwrap();
    let body = RequestBody::Read(Read {
        request_id: 1,
        lsn: Lsn(100),
        max_bytes: 1 << 20,
    });
    node.handle_requests(
        Instant::ZERO,
        SessionId(0),
        vec![Request {
            timeline: TIMELINE,
            body,
        }],
    );
    let plan = std::iter::from_fn(|| node.poll_action()).find_map(|action| match action {
        Action::Read { plan, .. } => Some(plan),
        _ => None,
    });
    assert_eq!(
        read_plan(&objects, &plan.unwrap()),
        Vec::from_iter(100..116)
    );
}

#[test]
fn long_extent_list_is_merged_without_disk_pressure_and_despite_failures() {
    let (mut node, mut objects) = start_fragmented_node();
    for now in (0..2000).map(|tick_count| Instant::ZERO + TICK_INTERVAL * tick_count) {
        node.handle_tick(now, DISK_USAGE);
        while let Some(action) = node.poll_action() {
            match action {
                Action::Offload { tail, plans } => {
                    let data = plans.iter().flat_map(|plan| read_plan(&objects, plan));
                    objects.insert(tail, data.collect());
                    let is_stored = tail.sequence % 5 > 0;
                    node.handle_completion(
                        now,
                        Completion::Offload {
                            tail,
                            is_stored,
                            unreadable_indexes: Vec::new(),
                        },
                    );
                }
                Action::DeleteTail(tail) => drop(objects.remove(&tail)),
                _ => {}
            }
        }
        if node.poll_write_batch().is_some() {
            node.handle_write_synced(now, DISK_USAGE);
        }
    }
    assert!(objects.len() <= 16, "{} objects", objects.len());
    let replica = node.replicas.get_replica(TIMELINE).unwrap();
    let plan = replica.plan_read(Lsn(0)..Lsn(EXTENT_COUNT));
    assert_eq!(read_plan(&objects, &plan), Vec::from_iter(0..EXTENT_COUNT));
}

#[test]
fn offloading_does_not_count_as_progress_while_other_files_fill_the_disk() {
    let mut node = start_node(Vec::new());
    node.context.offloads.start_offload();
    node.handle_findings(&[Finding::new(Cause::DiskFilled, String::new())]);
    assert!(!node.context.offloads.is_advancing(Instant::ZERO));
    node.handle_findings(&[]);
    assert!(node.context.offloads.is_advancing(Instant::ZERO));
}

#[test]
fn clone_with_the_same_incarnation_uses_other_tail_ids() {
    let [original, clone] = [1 << 40, 1 << 50].map(|seed| {
        let (mut node, _) = start_fragmented_node();
        node.set_tail_seed(seed);
        (0..2000).find_map(|tick_count| {
            node.handle_tick(Instant::ZERO + TICK_INTERVAL * tick_count, DISK_USAGE);
            std::iter::from_fn(|| node.poll_action()).find_map(|action| match action {
                Action::Offload { tail, .. } => Some(tail),
                _ => None,
            })
        })
    });
    assert_ne!(original.unwrap(), clone.unwrap());
}
