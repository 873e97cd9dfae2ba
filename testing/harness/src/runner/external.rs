//! Offers a scenario's load to nodes that were started elsewhere.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use walbroker_catalog::Catalog;
use walbroker_client::{Client, ClientSettings, Listing};
use walbroker_core::NodeId;
use walbroker_core::progress::NodeRole;

use super::RunSettings;
use super::coordinator::Coordinator;
use super::transfer::FORWARD_INTERVAL;
use crate::history::{Manifest, RunEvent};
use crate::scenario::{ProcessId, Role, apply_overrides};

/// Offers the scenario's load on new timelines of the cluster that `client` reaches, and reads them
/// back. `settings.directory` is the evidence directory. Faults and changes are not run.
pub async fn run_load(settings: RunSettings, client: ClientSettings) -> Result<()> {
    let directory = &settings.directory;
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let (nodes, overrides) = describe_fleet(
        &Client::connect_with_listing(&client, Listing::All)
            .await?
            .get_catalog_client()
            .get_catalog(),
    );
    let manifest = Manifest {
        version: Manifest::VERSION,
        run_id: rand::random(),
        scenario_text: apply_overrides(&settings.scenario_text, &overrides)?,
        is_external: true,
        nodes,
        writer_indexes: Vec::new(),
    };
    let mut coordinator = Coordinator::connect(&settings, directory, client, manifest).await?;
    coordinator.retries_catalog_changes = true;
    coordinator.run_load(std::future::ready(Ok(()))).await?;
    // The nodes' last events precede the read-back, but may not have been forwarded yet.
    tokio::time::sleep(10 * FORWARD_INTERVAL).await;
    coordinator.record_event(&RunEvent::Finished(coordinator.measure_store().await?));
    Ok(())
}

/// Indexes the active nodes as a local fleet would be: log nodes round-robin over the racks, in
/// order of rack name and id. Also returns the overrides that give a scenario this fleet's size.
fn describe_fleet(catalog: &Catalog) -> (Vec<(ProcessId, NodeId)>, [String; 3]) {
    let mut racks: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for node in catalog.iter_active_nodes(NodeRole::LogNode) {
        racks.entry(&node.rack).or_default().push(node.id);
    }
    let page_servers = (0..).zip(catalog.iter_active_nodes(NodeRole::PageServer));
    let mut nodes: Vec<_> = page_servers
        .map(|(index, node)| {
            (
                ProcessId {
                    role: Role::PageServer,
                    index,
                },
                node.id,
            )
        })
        .collect();
    let overrides = [
        format!("fleet.page_servers={}", nodes.len()),
        format!("fleet.racks={}", racks.len()),
        format!(
            "fleet.log_nodes={}",
            racks.len() * racks.values().map(Vec::len).max().unwrap_or(0)
        ),
    ];
    for (rack_index, rack) in (0..).zip(racks.values()) {
        let indexes = (rack_index..).step_by(racks.len());
        nodes.extend(indexes.zip(rack).map(|(index, &node)| {
            (
                ProcessId {
                    role: Role::LogNode,
                    index,
                },
                node,
            )
        }));
    }
    (nodes, overrides)
}
