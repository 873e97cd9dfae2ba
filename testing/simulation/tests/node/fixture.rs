//! A catalog of three log nodes and two page servers, and the driver of one log node.

use std::time::Duration;

use walbroker_catalog::{Catalog, Change, NodeRegistration, TimelineRequest};
use walbroker_core::progress::{Incarnation, NodeRole};
use walbroker_core::protocol::{Hello, SessionRole};
use walbroker_core::{Generation, Instant, NodeId};
use walbroker_log_node_core::*;

pub(crate) const LOG_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
pub(crate) const PAGE_SERVERS: [NodeId; 2] = [NodeId(4), NodeId(5)];

pub(crate) fn get_disk_usage() -> DiskUsage {
    DiskUsage {
        used_bytes: 0,
        live_bytes: 0,
        budget_bytes: 1 << 50,
        compaction_debt: 0.0,
    }
}

pub(crate) fn build_catalog(requests: &[TimelineRequest]) -> Catalog {
    build_catalog_with(&LOG_NODES, requests)
}

/// Each node has a rack of its own.
pub(crate) fn build_catalog_with(log_nodes: &[NodeId], requests: &[TimelineRequest]) -> Catalog {
    let mut catalog = Catalog::new(1.into());
    let log_nodes = log_nodes.iter().map(|&id| (id, NodeRole::LogNode));
    let page_servers = PAGE_SERVERS.map(|id| (id, NodeRole::PageServer));
    let changes = log_nodes.chain(page_servers).map(|(id, role)| {
        Change::RegisterNode(NodeRegistration {
            id,
            role,
            rack: format!("rack-{id}"),
            address: format!("node-{id}:7000"),
        })
    });
    catalog.apply_changes(changes).unwrap();
    let specs = catalog.place_timelines(requests).unwrap();
    let changes = specs.into_iter().map(Change::CreateTimeline);
    catalog.apply_changes(changes).unwrap();
    catalog
}

/// Starts `node` on its first disk.
pub(crate) fn start_node(node: NodeId, catalog: &Catalog) -> LogNode {
    let startup = Startup {
        identity: NodeIdentity {
            cluster: 1.into(),
            node,
            incarnation: Incarnation {
                generation: Generation(1),
                boot_count: 1,
            },
        },
        stored: Default::default(),
        verification: DiskVerification::Verified,
        disk_usage: get_disk_usage(),
    };
    LogNode::recover(Instant::ZERO, LogNodeSettings::default(), startup, catalog).unwrap()
}

pub(crate) fn build_hello(target: NodeId, role: SessionRole) -> Hello {
    Hello {
        cluster: 1.into(),
        target,
        role,
        heartbeat_interval: Duration::from_millis(500),
        permits_idling: false,
    }
}
