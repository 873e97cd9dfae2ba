//! Asks the log nodes what they need from the store, for `walbroker store verify`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::StreamExt;
use tokio::time::{Instant, sleep};
use walbroker_catalog::{CatalogPosition, NodeSpec, TimelineSpec};
use walbroker_client::internal::fetch_dependency_report;
use walbroker_client::{Client, ReplicaStates};
use walbroker_core::{Lsn, NodeId};
use walbroker_health::TailReference;

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// What one log node needs besides the segments and checkpoints of its timelines.
pub(super) struct NodeDependencies {
    pub(super) catalog_position: CatalogPosition,
    pub(super) tails: Vec<TailReference>,
}

/// The highest positions that a timeline's replicas report.
pub(super) struct Positions {
    pub(super) spec: TimelineSpec,
    pub(super) uploaded_lsn: Lsn,
    pub(super) page_durable_lsn: Lsn,
    /// The bytes that a replica reads from partial segments.
    pub(super) partial_ranges: Vec<Range<Lsn>>,
    /// The later bytes that a replica has archived, and on which a repair would rely.
    pub(super) archived_range: Range<Lsn>,
    /// Why a replica may rely on higher positions.
    pub(super) problem: Option<String>,
}

pub(super) async fn query_dependencies(
    client: &Client,
    node: &NodeSpec,
    timeout: Duration,
) -> anyhow::Result<NodeDependencies> {
    let report = (fetch_dependency_report(client.get_transport(), node, timeout).await)
        .map_err(|cause| anyhow!(cause))?;
    Ok(NodeDependencies {
        catalog_position: CatalogPosition {
            cluster: report.cluster,
            version: report.catalog_version,
            batch_id: report.catalog_batch_id,
        },
        tails: (report.tails).context("it reports no tail objects, as before version 0.5.0")?,
    })
}

/// Returns the positions of each of `specs`. It repeats for `timeout` the queries that one of the
/// `running_nodes` has not answered as a verified replica.
pub(super) async fn query_positions(
    client: &Client,
    mut specs: Vec<TimelineSpec>,
    running_nodes: &[NodeId],
    timeout: Duration,
) -> Vec<Positions> {
    let (mut timelines, start_time) = (BTreeMap::new(), Instant::now());
    loop {
        let mut replies = client
            .get_reader()
            .get_replica_states(std::mem::take(&mut specs));
        while let Some((spec, states)) = replies.next().await {
            let positions = merge_positions(spec, &states, running_nodes);
            if positions.problem.is_some()
                && spec
                    .membership
                    .has_quorum(|node| running_nodes.contains(&node))
            {
                specs.push(spec);
            }
            timelines.insert(spec.id, positions);
        }
        if specs.is_empty() || start_time.elapsed() >= timeout {
            return timelines.into_values().collect();
        }
        sleep(RETRY_DELAY).await;
        // A replica may have moved, or its timeline may be deleted.
        if let Ok(catalog) = client.get_catalog_client().refresh_catalog().await {
            specs = Vec::from_iter(specs.iter().filter_map(|it| catalog.get_timeline(it.id)));
        }
    }
}

/// A node outside `running_nodes` is one problem, and not one for each of its timelines.
fn merge_positions(
    spec: TimelineSpec,
    states: &ReplicaStates,
    running_nodes: &[NodeId],
) -> Positions {
    let (mut uploaded_lsn, mut page_durable_lsn) = (spec.start_lsn, spec.start_lsn);
    let (mut verified_nodes, mut partial_ranges, mut problem) = (Vec::new(), Vec::new(), None);
    let mut archived_lsn = spec.start_lsn;
    for (node, result) in states {
        match result {
            Ok(state) => {
                let progress = state.progress;
                uploaded_lsn = uploaded_lsn
                    .max(progress.uploaded_lsn)
                    .max(progress.start_lsn);
                page_durable_lsn = page_durable_lsn.max(progress.page_durable_lsn);
                partial_ranges.push(state.partial_start_lsn..state.partial_end_lsn);
                if progress.is_verified {
                    verified_nodes.push(*node);
                    archived_lsn = archived_lsn.max(state.archived_lsn);
                }
            }
            Err(error) if running_nodes.contains(node) => {
                problem = Some(format!(
                    "log node {node} does not report timeline {}: {error}",
                    spec.id
                ));
            }
            Err(_) => {}
        }
    }
    if !spec
        .membership
        .has_quorum(|node| verified_nodes.contains(&node))
    {
        problem = Some(format!(
            "no quorum of verified replicas reports timeline {}",
            spec.id
        ));
    }
    partial_ranges.retain(|range| !range.is_empty());
    partial_ranges.sort_by_key(|range| range.start);
    partial_ranges.dedup_by(|next, range| {
        let is_adjacent = next.start <= range.end;
        if is_adjacent {
            range.end = range.end.max(next.end);
        }
        is_adjacent
    });
    let checked_lsn = (partial_ranges.iter().map(|range| range.end)).fold(
        uploaded_lsn.max(spec.segment_size.round_down(archived_lsn)),
        Lsn::max,
    );
    Positions {
        spec,
        archived_range: checked_lsn..archived_lsn,
        uploaded_lsn,
        page_durable_lsn,
        partial_ranges,
        problem,
    }
}
