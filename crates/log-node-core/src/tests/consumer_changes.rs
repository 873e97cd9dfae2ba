//! A replica's durable LSN is that of its current consumer, because log expires up to it.

use walbroker_catalog::testing::{create_timelines, register_log_node};
use walbroker_catalog::{Catalog, Change, ConsumerSpec, TimelineRequest};
use walbroker_core::progress::{NodeRole, Progress, Report};
use walbroker_core::{FormatLevel, Lsn, NodeId, TimelineId};

use super::fixture::*;

const CONSUMED_TIMELINE: TimelineId = TimelineId { high: 0, low: 2 };
const CONSUMERS: [NodeId; 2] = [NodeId(100), NodeId(101)];

/// Every replica has the durable LSN 500 of the first consumer.
fn start_cluster(format_level: FormatLevel) -> Cluster {
    let mut catalog = Catalog::new(1.into());
    let upgrade = (format_level > catalog.get_format_level())
        .then(|| catalog.plan_format_upgrade(format_level));
    let registrations = NODES.map(|node| register_log_node(node.0, node.0));
    let changes = upgrade.into_iter().chain(registrations);
    catalog.apply_changes(changes).unwrap();
    let mut cluster = Cluster::start_with_catalog(catalog);
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::External(CONSUMERS[0])),
        ..TimelineRequest::new(CONSUMED_TIMELINE)
    };
    create_timelines(&mut cluster.catalog, &[request]).unwrap();
    cluster.deliver_catalog(&NODES);
    for node in NODES {
        deliver_report(&mut cluster, node, CONSUMERS[0], 500);
    }
    cluster
}

fn deliver_report(cluster: &mut Cluster, target: NodeId, node: NodeId, durable_lsn: u64) {
    let report = Report {
        timeline: CONSUMED_TIMELINE,
        node,
        role: if NODES.contains(&node) {
            NodeRole::LogNode
        } else {
            NodeRole::PageServer
        },
        progress: Progress {
            page_durable_lsn: Lsn(durable_lsn),
            ..Progress::default()
        },
    };
    let target = &mut cluster.nodes[target.0 as usize];
    target.wake_replica(CONSUMED_TIMELINE);
    target.route_reports(&[report]);
    cluster.deliver_messages();
}

fn set_consumer(cluster: &mut Cluster, node: NodeId) {
    let (timeline, node) = (CONSUMED_TIMELINE, Some(node));
    let change = Change::SetConsumer { timeline, node };
    cluster.catalog.apply_changes([change]).unwrap();
}

fn list_expiry_limits(cluster: &Cluster) -> [u64; 3] {
    let spec = cluster.catalog.get_timeline(CONSUMED_TIMELINE).unwrap();
    cluster.nodes.each_ref().map(|node| {
        let progress = node.find_expiry_progress(&cluster.catalog, &spec);
        progress.unwrap().page_durable_lsn.0
    })
}

#[test]
fn previous_durable_lsn_limits_no_expiry_and_does_not_return_from_a_lagging_peer() {
    for consumers in [&[CONSUMERS[1]][..], &[CONSUMERS[1], CONSUMERS[0]]] {
        let mut cluster = start_cluster(FormatLevel::TAGGED);
        assert_eq!(list_expiry_limits(&cluster), [500; 3]);
        for &node in consumers {
            set_consumer(&mut cluster, node);
        }
        assert_eq!(list_expiry_limits(&cluster), [0; 3]);
        cluster.deliver_catalog(&NODES[..1]);
        deliver_report(&mut cluster, NODES[0], NODES[1], 500);
        cluster.deliver_catalog(&NODES);
        assert_eq!(list_expiry_limits(&cluster), [0; 3]);
    }
}

#[test]
fn replica_learns_the_durable_lsn_of_a_new_consumer_from_a_peer() {
    let mut cluster = start_cluster(FormatLevel::TAGGED);
    set_consumer(&mut cluster, CONSUMERS[1]);
    cluster.deliver_catalog(&NODES);
    deliver_report(&mut cluster, NODES[1], CONSUMERS[1], 200);
    deliver_report(&mut cluster, NODES[0], NODES[1], 200);
    assert_eq!(list_expiry_limits(&cluster), [200, 200, 0]);
}

#[test]
fn durable_lsn_that_the_previous_release_has_inherited_ends_with_the_upgrade() {
    let mut cluster = start_cluster(FormatLevel::POSITIONAL);
    set_consumer(&mut cluster, CONSUMERS[1]);
    cluster.deliver_catalog(&NODES);
    for node in &mut cluster.nodes {
        node.update_replica(CONSUMED_TIMELINE, |replica, _| {
            replica.page_durable_lsn = Lsn(500)
        });
    }
    // A starting process has applied no catalog.
    cluster.nodes[0].applied_catalog = None;
    cluster.deliver_catalog(&NODES);
    deliver_report(&mut cluster, NODES[0], NODES[1], 500);
    assert_eq!(list_expiry_limits(&cluster), [0, 500, 500]);
}
