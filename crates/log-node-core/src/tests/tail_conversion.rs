//! A disk on which version 0.4.0 has left many extents in tail objects.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::testing::build_catalog;
use walbroker_core::partial_segments::ArchiveOutcome;
use walbroker_core::progress::Incarnation;
use walbroker_core::protocol::*;
use walbroker_core::storage::{StoredState, StoredTimeline, TailExtent, TailId};
use walbroker_core::{FormatLevel, Generation, Lsn};
use walbroker_health::{Cause, Finding};

use super::fixture::{DISK_USAGE, NODES, TIMELINE};
use crate::lifecycle::metadata::{ReplicaMetadata, decode_metadata};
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
    metadata.offloaded_range = Some(Lsn(0)..Lsn(EXTENT_COUNT));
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
        ReadPart::Tail {
            tail,
            offset,
            range,
        } => &objects[tail][*offset as usize..][..(range.end - range.start) as usize],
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
        Action::ReadWithPeers { plan, .. } => Some(plan),
        _ => None,
    });
    assert_eq!(
        read_plan(&objects, &plan.unwrap()),
        Vec::from_iter(100..116)
    );
}

#[test]
fn fork_stores_the_bytes_of_extents_before_their_conversion_is_due() {
    let (mut node, objects) = start_fragmented_node();
    node.context.format_level = FormatLevel::TAGGED;
    node.update_replica(TIMELINE, |replica, context| {
        (replica.handle_archive(context, SessionId(0), Lsn(EXTENT_COUNT))).unwrap()
    });
    let plan = std::iter::from_fn(|| node.poll_action()).find_map(|action| match action {
        Action::Archive { plan, .. } => Some(plan),
        _ => None,
    });
    assert_eq!(
        read_plan(&objects, &plan.unwrap()),
        Vec::from_iter(0..EXTENT_COUNT)
    );
}

#[test]
fn extents_are_converted_after_the_gate_despite_failures_and_only_then_deleted() {
    let (mut node, objects) = start_fragmented_node();
    let (gate_time, mut attempt_count) = (Instant::ZERO + Duration::from_mins(10), 0);
    let (mut stored_extent_count, mut deletion_count) = (EXTENT_COUNT as usize, 0);
    for now in (0..24_000).map(|tick_count| Instant::ZERO + TICK_INTERVAL * tick_count) {
        node.context.format_level = if now < gate_time {
            FormatLevel::POSITIONAL
        } else {
            FormatLevel::TAGGED
        };
        node.handle_tick(now, DISK_USAGE);
        while let Some(action) = node.poll_action() {
            match action {
                Action::Archive { task, plan, .. } => {
                    assert!(now >= gate_time);
                    assert_eq!(read_plan(&objects, &plan), Vec::from_iter(0..EXTENT_COUNT));
                    attempt_count += 1;
                    let outcome = (attempt_count > 4).then_some(ArchiveOutcome::Stored {
                        end_lsn: plan.range.end,
                        is_created: true,
                        needs_sweep: false,
                    });
                    node.handle_completion(now, Completion::Archive { task, outcome });
                }
                Action::DeleteTails => {
                    assert_eq!(stored_extent_count, 0);
                    deletion_count += 1;
                }
                _ => {}
            }
        }
        // A slow disk lets the node look for extents before their removal is durable.
        if (now - Instant::ZERO).as_secs().is_multiple_of(20)
            && let Some(operations) = node.poll_write_batch()
        {
            for operation in operations {
                if let WriteOperation::SetMetadata { metadata, .. } = operation {
                    let metadata: ReplicaMetadata = decode_metadata(&metadata).unwrap();
                    stored_extent_count = metadata.extents.len();
                }
            }
            node.handle_write_synced(now, DISK_USAGE);
        }
    }
    assert_eq!((attempt_count, deletion_count), (5, 1));
    let range = Lsn(0)..Lsn(EXTENT_COUNT);
    let replica = node.replicas.get_replica(TIMELINE).unwrap();
    assert_eq!(
        replica.plan_read(range.clone()).parts,
        [ReadPart::Partial(range)]
    );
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
