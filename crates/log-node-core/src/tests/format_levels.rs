//! The level at which a node writes its metadata.

use walbroker_catalog::testing::{create_timelines, register_log_node};
use walbroker_catalog::{Catalog, ConsumerSpec, TimelineRequest};
use walbroker_core::storage::{DiskVerification, StoredState, WriteOperation};
use walbroker_core::{FormatLevel, Instant, Lsn};

use super::fixture::{DISK_USAGE, NODES, TIMELINE, start_node};
use crate::lifecycle::metadata::{NodeMetadata, ReplicaMetadata, decode_metadata};
use crate::{LogNode, LogNodeSettings, Startup};

/// Stores the metadata of the only replica, and returns its level.
fn write_replica_metadata(node: &mut LogNode) -> FormatLevel {
    node.update_replica(TIMELINE, |replica, context| {
        replica.reset_observed_commit(context, Lsn(0))
    });
    let mut operations = node.poll_write_batch().unwrap();
    node.handle_write_synced(Instant::ZERO, DISK_USAGE);
    let Some(WriteOperation::SetMetadata { metadata, .. }) = operations.pop() else {
        panic!("expected a replica's metadata after {operations:?}");
    };
    let metadata: ReplicaMetadata = decode_metadata(&metadata).unwrap();
    metadata.format_level
}

#[test]
fn disk_takes_the_level_of_the_catalog_at_once_and_keeps_it_beside_an_older_cache() {
    let mut catalog = Catalog::new(1.into());
    let registrations = NODES.map(|node| register_log_node(node.0, node.0));
    catalog.apply_changes(registrations).unwrap();
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(TIMELINE)
    };
    create_timelines(&mut catalog, &[request]).unwrap();
    let mut node = start_node(Instant::ZERO, &mut catalog, NODES[0]);
    assert_eq!(write_replica_metadata(&mut node), FormatLevel::POSITIONAL);

    let cached_catalog = catalog.clone();
    let upgrade = catalog.plan_format_upgrade(FormatLevel::TAGGED);
    catalog.apply_changes([upgrade]).unwrap();
    node.handle_catalog(Instant::ZERO, &catalog);
    let operations = node.poll_write_batch().unwrap();
    node.handle_write_synced(Instant::ZERO, DISK_USAGE);
    let [WriteOperation::SetNodeMetadata { metadata }] = &operations[..] else {
        panic!("expected only the node's metadata, but found {operations:?}");
    };
    let stored: NodeMetadata = decode_metadata(metadata).unwrap();
    assert_eq!(stored.format_level, FormatLevel::TAGGED);
    assert_eq!(write_replica_metadata(&mut node), FormatLevel::TAGGED);

    let startup = Startup {
        identity: node.identity,
        stored: StoredState {
            node_metadata: Some(metadata.clone()),
            timelines: Vec::new(),
        },
        verification: DiskVerification::Verified,
        disk_usage: DISK_USAGE,
    };
    let settings = LogNodeSettings::default();
    let node = LogNode::recover(Instant::ZERO, settings, startup, &cached_catalog).unwrap();
    assert_eq!(node.context.format_level, FormatLevel::TAGGED);
}
