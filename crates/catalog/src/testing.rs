//! Catalog fixtures for the tests of this crate and its dependents.

use walbroker_core::progress::NodeRole;
use walbroker_core::{FormatLevel, NodeId};

use super::*;

/// The first page server of [`build_catalog`].
pub const PAGE_SERVER: NodeId = NodeId(10_000);

pub(crate) fn register_node(id: u32, role: NodeRole, rack: &str) -> Change {
    Change::RegisterNode(NodeRegistration {
        id: NodeId(id),
        role,
        rack: rack.to_owned(),
        address: format!("node-{id}:1"),
    })
}

pub fn register_log_node(id: u32, rack_index: u32) -> Change {
    register_node(id, NodeRole::LogNode, &format!("rack-{rack_index}"))
}

pub fn create_timelines(
    catalog: &mut Catalog,
    requests: &[TimelineRequest],
) -> Result<(), CatalogError> {
    let specs = catalog.place_timelines(requests)?;
    catalog.apply_changes(specs.into_iter().map(Change::CreateTimeline))
}

/// Creates a branch without a consumer.
pub fn create_branch(catalog: &mut Catalog, fork: Fork) -> Result<(), CatalogError> {
    let (request, change) = catalog.plan_branch(fork, Some(ConsumerSpec::NONE))?;
    let spec = catalog.place_timelines(&[request])?[0];
    catalog.apply_changes([Change::CreateTimeline(spec), change])
}

/// Log node N is in rack N modulo `rack_count`. Node ids start at 0, and timeline ids at 1.
pub fn build_catalog(
    log_node_count: u32,
    rack_count: u32,
    page_server_count: u32,
    timeline_count: u128,
) -> Catalog {
    let mut catalog = Catalog::new(1.into());
    let log_nodes = (0..log_node_count).map(|id| register_log_node(id, id % rack_count));
    let page_servers = (0..page_server_count)
        .map(|index| register_node(PAGE_SERVER.0 + index, NodeRole::PageServer, "rack-0"));
    let upgrade = catalog.plan_format_upgrade(FormatLevel::LATEST);
    catalog
        .apply_changes([upgrade].into_iter().chain(log_nodes).chain(page_servers))
        .unwrap();
    let requests: Vec<_> = (1..=timeline_count)
        .map(|id| TimelineRequest::new(id.into()))
        .collect();
    create_timelines(&mut catalog, &requests).unwrap();
    catalog
}
