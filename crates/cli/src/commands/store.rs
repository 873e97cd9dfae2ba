//! `walbroker store verify`.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use walbroker_catalog::{
    Catalog, CatalogPosition, CatalogScope, ConsumerSpec, Listing, NodeSpec, NodeState,
    TimelineSpec,
};
use walbroker_client::{Client, ClientSettings};
use walbroker_core::partial_segments::list_gaps;
use walbroker_core::progress::NodeRole;
use walbroker_core::{Lsn, NodeId, SegmentIndex, SegmentSize, ShardId, TimelineId};
use walbroker_health::TailReference;
use walbroker_page_core::{CheckpointView, Layer, PageHistory};
use walbroker_remote_store::checkpoints::ShardView;
use walbroker_remote_store::keys::format_segment_key;
use walbroker_remote_store::{CatalogClient, RemoteStore, StoreError};

use super::store_adoption;
use super::store_dependencies::{Positions, query_dependencies, query_positions};
use crate::output::{format_count, write_output};

const MAX_PARALLEL_REQUESTS: usize = 64;
/// Each holds a whole segment or the indexes of a shard in memory.
const MAX_PARALLEL_LOADS: usize = 4;
/// Each holds one object of a page snapshot in memory.
const MAX_PARALLEL_SNAPSHOTS: usize = 16;
/// Covers a wrong answer, and a compaction that deletes a run during the check of its shard.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(250), Duration::from_millis(750)];
/// How often the check of a node follows the tail objects that it has replaced or converted meanwhile.
const MAX_TAIL_ROUND_COUNT: usize = 5;

type Segment = (TimelineId, SegmentSize, SegmentIndex);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Check that a store holds every segment, partial segment, checkpoint and page snapshot on which the nodes rely
    Verify(Box<Arguments>),
    /// Make a copy or a restored backup the store of a stopped cluster. Repeat it to resume
    Adopt(Box<store_adoption::Arguments>),
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Accept the current content of each segment that a copy has left without checksums
    #[arg(long)]
    add_checksums: bool,
    #[command(flatten)]
    client: ClientSettings,
}

/// One run of the command. Whatever it cannot check counts as a problem.
struct StoreCheck {
    arguments: Arguments,
    store: RemoteStore,
    client: Client,
    problem_count: Cell<u64>,
    /// Not yet reported, because a deletion or an expiry during the check may explain them.
    timeline_problems: RefCell<Vec<(TimelineId, Option<SegmentIndex>, String)>>,
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Verify(arguments) => verify_store(*arguments).await,
        Command::Adopt(arguments) => store_adoption::run_command(*arguments).await,
    }
}

async fn verify_store(arguments: Arguments) -> anyhow::Result<()> {
    let check = StoreCheck {
        store: RemoteStore::open_existing(&arguments.client.store)?,
        client: Client::connect_with_listing(&arguments.client.to_store_reader(), Listing::All)
            .await?,
        arguments,
        problem_count: Cell::default(),
        timeline_problems: RefCell::default(),
    };
    let (client, timeout) = (&check.client, check.arguments.client.timeout);
    client.get_transport().require_administrator()?;
    let catalog = client.get_catalog_client().get_catalog();
    let log_nodes = (catalog.iter_nodes())
        .filter(|node| node.role == NodeRole::LogNode && node.state != NodeState::Removed);
    // Tails precede segments, because a node deletes a tail once its segment is uploaded.
    let node_positions = check.check_log_nodes(log_nodes.collect()).await;
    // One catalog lists the timelines and locates their objects: an older one lacks the new branches.
    let result = repeat_check(async || check.check_catalog(&node_positions).await).await;
    let catalog = &*result.unwrap_or_else(|error| {
        check.report_problem(format!("{error:#}"));
        catalog.clone()
    });
    let specs = catalog.iter_timelines().collect();
    let running_nodes = node_positions
        .iter()
        .filter_map(|(node, position)| position.map(|_| *node));
    let timelines = query_positions(client, specs, &Vec::from_iter(running_nodes), timeout).await;
    for positions in &timelines {
        if let Some(problem) = positions.problem.clone() {
            check.add_timeline_problem(positions.spec.id, problem);
        }
    }
    // A segment can hold the bytes of a partial one, and is readable only once it has its checksums.
    let segment_count = check.check_segments(catalog, &timelines).await;
    check.check_partial_segments(catalog, &timelines).await;
    check.report_timeline_problems().await;
    let summary = format!(
        "{} of {}, {}, and the checkpoints of {}",
        format_count(segment_count, "segment"),
        format_count(timelines.len() as u64, "timeline"),
        format_count(
            check.check_snapshots(catalog, &timelines).await,
            "page snapshot"
        ),
        format_count(check.check_shards(&timelines).await, "shard")
    );
    check.report_timeline_problems().await;
    let problem_count = check.problem_count.get();
    ensure!(
        problem_count == 0,
        "found {} in {summary}",
        format_count(problem_count, "problem")
    );
    write_output(format!("the store holds all {summary}\n").as_bytes())
}

impl StoreCheck {
    fn report_problem(&self, problem: String) {
        self.problem_count.update(|count| count + 1);
        // The command fails in any case, and a closed standard output would count as success.
        _ = write_output(format!("{problem}\n").as_bytes());
    }

    fn add_timeline_problem(&self, timeline: TimelineId, problem: String) {
        self.timeline_problems
            .borrow_mut()
            .push((timeline, None, problem));
    }

    fn add_segment_problem(&self, timeline: TimelineId, index: SegmentIndex, problem: String) {
        self.timeline_problems
            .borrow_mut()
            .push((timeline, Some(index), problem));
    }

    /// Reports the added problems, except those of what is shown to be deleted or expired.
    async fn report_timeline_problems(&self) {
        let mut problems = self.timeline_problems.take();
        if !problems.is_empty()
            && let Ok(catalog) = self.client.get_catalog_client().refresh_catalog().await
        {
            problems.retain(|&(timeline, index, _)| {
                let Some(index) = index else {
                    return catalog.get_timeline(timeline).is_some();
                };
                let log = catalog.find_needed_log(timeline);
                log.is_some_and(|log| log.needs_object(&log.segment_size.get_range(index)))
            });
        }
        for (.., problem) in problems {
            self.report_problem(problem);
        }
    }

    /// Checks the tail objects of `nodes`, and returns the catalog position of each that answers.
    async fn check_log_nodes(
        &self,
        nodes: Vec<&NodeSpec>,
    ) -> BTreeMap<NodeId, Option<CatalogPosition>> {
        if nodes.is_empty() {
            self.report_problem(
                "the catalog lists no log node that could confirm its version".to_owned(),
            );
        }
        let checks = stream::iter(nodes).map(async |node| {
            let result = self.check_tails(node).await.inspect_err(|error| {
                self.report_problem(format!(
                    "cannot check what log node {} relies on: {error:#}",
                    node.id
                ))
            });
            (node.id, result.ok())
        });
        checks.buffer_unordered(MAX_PARALLEL_LOADS).collect().await
    }

    /// Returns the catalog position of `node`.
    async fn check_tails(&self, node: &NodeSpec) -> anyhow::Result<CatalogPosition> {
        let query_node = || query_dependencies(&self.client, node, self.arguments.client.timeout);
        let (mut dependencies, mut stored_tails) = (query_node().await?, BTreeSet::new());
        for _ in 0..MAX_TAIL_ROUND_COUNT {
            dependencies
                .tails
                .retain(|reference| !stored_tails.contains(&reference.tail));
            let checks = stream::iter(&dependencies.tails).map(async |reference| {
                let (tail, payload_bytes) = (reference.tail, reference.payload_bytes);
                let check = async || {
                    self.store
                        .check_tail_content(node.id, tail, payload_bytes)
                        .await
                };
                match repeat_check(check).await {
                    Err(_) if self.is_converted(reference).await => (tail, Ok(())),
                    result => (tail, result),
                }
            });
            let results: Vec<_> = checks
                .buffer_unordered(MAX_PARALLEL_REQUESTS)
                .collect()
                .await;
            let mut errors = BTreeMap::new();
            for (tail, result) in results {
                match result {
                    Ok(()) => _ = stored_tails.insert(tail),
                    Err(error) => _ = errors.insert(tail, error),
                }
            }
            if errors.is_empty() {
                return Ok(dependencies.catalog_position);
            }
            dependencies = query_node().await?;
            let mut is_confirmed = false;
            for reference in &dependencies.tails {
                if let Some(error) = errors.get(&reference.tail) {
                    is_confirmed = true;
                    for timeline in &reference.timelines {
                        self.report_problem(format!(
                            "offloaded bytes of timeline {timeline}: {error}; this is no gap if log node {} can copy them from a peer, so repeat the check later",
                            node.id
                        ));
                    }
                }
            }
            if is_confirmed {
                return Ok(dependencies.catalog_position);
            }
        }
        anyhow::bail!("it has replaced tail objects during each of {MAX_TAIL_ROUND_COUNT} checks")
    }

    /// Returns whether segments and partial segments hold the bytes of `reference`. A node reads
    /// those if its restored disk refers to a tail object that it has since deleted.
    async fn is_converted(&self, reference: &TailReference) -> bool {
        let catalog = self.client.get_catalog_client().get_catalog();
        for timeline in &reference.timelines {
            let (Some(spec), Some(range)) = (
                catalog.get_timeline(*timeline),
                reference.ranges.get(timeline),
            ) else {
                return false;
            };
            let partials = self.store.get_partials(spec.id, spec.segment_size);
            let gaps = list_gaps(&partials, range.clone()).await;
            if !gaps.is_ok_and(|gaps| gaps.is_empty()) {
                return false;
            }
        }
        true
    }

    /// Checks that a load from the store reaches the position of every log node, and returns its result.
    async fn check_catalog(
        &self,
        node_positions: &BTreeMap<NodeId, Option<CatalogPosition>>,
    ) -> anyhow::Result<Arc<Catalog>> {
        let opening = CatalogClient::open(self.store.clone(), CatalogScope::All, None);
        let catalog = opening
            .await
            .context("cannot load the store's catalog")?
            .get_catalog();
        for node in catalog
            .iter_nodes()
            .filter(|node| catalog.get_replica_count(node.id) > 0)
        {
            ensure!(
                node_positions.contains_key(&node.id),
                "log node {} was not in the catalog when the check began: repeat the command",
                node.id
            );
        }
        let mut checked_positions = Vec::new();
        for (node, position) in node_positions {
            if let Some(position) =
                position.filter(|position| !checked_positions.contains(position))
            {
                ensure!(
                    catalog.get_version() >= position.version,
                    "the store's catalog ends at version {}, but log node {node} has version {}",
                    catalog.get_version(),
                    position.version
                );
                self.store.check_catalog_position(position).await?;
                checked_positions.push(position);
            }
        }
        self.store.check_archive(&catalog).await?;
        Ok(catalog)
    }

    async fn check_partial_segments(&self, catalog: &Catalog, timelines: &[Positions]) {
        let checks = stream::iter(timelines).for_each_concurrent(MAX_PARALLEL_REQUESTS, async |positions| {
            let (spec, archived_range) = (&positions.spec, &positions.archived_range);
            for range in &positions.partial_ranges {
                if let Err(error) = self.check_partial_range(catalog, spec, range).await {
                    self.add_timeline_problem(spec.id, format!(
                        "offloaded bytes of timeline {}: {error}; this is no gap if a replica still has them, so read them and repeat the check",
                        spec.id
                    ));
                }
            }
            if let Err(error) = self.check_partial_range(catalog, spec, archived_range).await {
                self.add_timeline_problem(spec.id, format!(
                    "archived bytes of timeline {}: {error}; its replicas were asked to store them again, so repeat the check",
                    spec.id
                ));
                // The next check shows the result.
                _ = (self.client.get_reader().archive_log(spec.id, archived_range.end)).await;
            }
        });
        checks.await;
    }

    async fn check_partial_range(
        &self,
        catalog: &Catalog,
        spec: &TimelineSpec,
        range: &Range<Lsn>,
    ) -> anyhow::Result<()> {
        let log = (self.store).get_stored_log(catalog, spec.id, spec.segment_size);
        repeat_check(async || match log.list_gaps(range.clone()).await?.first() {
            Some(gap) => anyhow::bail!("no intact object has LSN {} to {}", gap.start, gap.end),
            None => Ok(()),
        })
        .await
    }

    /// Returns the number of segments.
    async fn check_segments(&self, catalog: &Catalog, timelines: &[Positions]) -> u64 {
        let check_segment = async |(timeline, size, index)| {
            repeat_check(async || {
                self.store
                    .check_segment_content(timeline, size, index)
                    .await
            })
            .await
        };
        let (mut segment_count, mut unprotected_segments) = (0, Vec::new());
        let mut results = stream::iter(iter_segments(catalog, timelines))
            .map(async |segment| (segment, check_segment(segment).await))
            .buffer_unordered(MAX_PARALLEL_REQUESTS);
        while let Some((segment @ (timeline, _, index), result)) = results.next().await {
            segment_count += 1;
            match result {
                Ok(()) => {}
                Err(StoreError::MissingChecksums { .. }) if self.arguments.add_checksums => {
                    unprotected_segments.push(segment);
                }
                Err(error) => self.add_segment_problem(timeline, index, error.to_string()),
            }
        }
        // A deleted timeline has the segment of its highest fork only if it has filled it.
        let fork_segments = catalog.iter_retained_segments();
        for (timeline, size, indexes) in fork_segments.filter(|_| self.arguments.add_checksums) {
            let result = self.store.check_segment(timeline, size, indexes.end).await;
            if let Err(StoreError::MissingChecksums { .. }) = result {
                unprotected_segments.push((timeline, size, indexes.end));
            }
        }
        stream::iter(unprotected_segments)
            .for_each_concurrent(
                MAX_PARALLEL_LOADS,
                async |segment @ (timeline, _, index)| {
                    let repair = async {
                        self.add_checksums(segment).await?;
                        anyhow::Ok(check_segment(segment).await?)
                    };
                    if let Err(error) = repair.await {
                        self.add_segment_problem(timeline, index, error.to_string());
                    }
                },
            )
            .await;
        segment_count
    }

    async fn add_checksums(&self, (timeline, size, index): Segment) -> anyhow::Result<()> {
        let key = format_segment_key(timeline, index);
        let data = self.store.read_unverified_segment(&key, size).await?;
        self.store.upload_segment(timeline, index, data).await?;
        Ok(())
    }

    /// Checks the page snapshots that replace the expired log of `timelines`, and returns their number.
    async fn check_snapshots(&self, catalog: &Catalog, timelines: &[Positions]) -> u64 {
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for Positions { spec, .. } in timelines {
            if let Some(snapshot) = find_snapshot(catalog, spec.id) {
                readers.entry(snapshot).or_default().push(spec.id);
            }
        }
        stream::iter(&readers)
            .for_each_concurrent(
                MAX_PARALLEL_SNAPSHOTS,
                async |(&(shard, layer), timelines)| {
                    let check = async || self.store.check_layer_content(shard, layer).await;
                    if repeat_check(check).await.is_ok() {
                        return;
                    }
                    for &timeline in timelines {
                        if let Err(error) = self.check_current_snapshot(timeline).await {
                            let problem = format!("past pages of timeline {timeline}: {error}");
                            self.add_timeline_problem(timeline, problem);
                        }
                    }
                },
            )
            .await;
        readers.len() as u64
    }

    /// An expiry during the check replaces the snapshot of `timeline`, so only an unchanged one fails.
    async fn check_current_snapshot(&self, timeline: TimelineId) -> anyhow::Result<()> {
        let mut failure = None;
        loop {
            let catalog = self.client.get_catalog_client().refresh_catalog().await?;
            let Some(snapshot @ (shard, layer)) = find_snapshot(&catalog, timeline) else {
                return Ok(());
            };
            if let Some((_, error)) = failure.take_if(|(failed, _)| *failed == snapshot) {
                anyhow::bail!("the page snapshot at LSN {}: {error}", layer.end_lsn);
            }
            match self.store.check_layer_content(shard, layer).await {
                Ok(()) => return Ok(()),
                Err(error) => failure = Some((snapshot, error)),
            }
        }
    }

    /// Returns the number of shards.
    async fn check_shards(&self, timelines: &[Positions]) -> u64 {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for positions in timelines {
            if let ConsumerSpec::Shard(shard) = positions.spec.consumer {
                shards.entry(shard).or_default().push(positions);
            }
        }
        stream::iter(&shards)
            .for_each_concurrent(MAX_PARALLEL_LOADS, |(&shard, timelines)| {
                self.check_shard(shard, timelines)
            })
            .await;
        shards.len() as u64
    }

    async fn check_shard(&self, shard: ShardId, timelines: &[&Positions]) {
        let load_view = async || {
            let view = self.store.load_view(&ShardView::new(shard), 0).await?;
            self.store.verify_latest_runs(view).await
        };
        let view = match repeat_check(load_view).await {
            Ok(view) => view,
            Err(error) => return self.report_problem(error.to_string()),
        };
        for Positions {
            spec,
            page_durable_lsn,
            ..
        } in timelines
        {
            let lsn = view
                .find_position(spec.id)
                .map_or(spec.start_lsn, |position| position.lsn);
            if lsn < *page_durable_lsn {
                self.add_timeline_problem(spec.id, format!(
                    "the checkpoint of shard {shard} ends at LSN {lsn} of timeline {}, but page_durable_lsn is {page_durable_lsn}",
                    spec.id
                ));
            }
        }
    }
}

/// Returns the snapshot from which a page server reads the past pages of `timeline`, and its shard.
fn find_snapshot(catalog: &Catalog, timeline: TimelineId) -> Option<(ShardId, Layer)> {
    let spec = catalog.get_timeline(timeline)?;
    let ConsumerSpec::Shard(shard) = spec.consumer else {
        return None;
    };
    Some((shard, PageHistory::new(catalog, &spec).find_snapshot()?))
}

/// Iterates over the own segments of `timelines`, and those that branches read of deleted timelines.
fn iter_segments(catalog: &Catalog, timelines: &[Positions]) -> impl Iterator<Item = Segment> {
    let own_segments = timelines.iter().map(
        |Positions {
             spec, uploaded_lsn, ..
         }| {
            let indexes =
                catalog.get_first_own_segment(spec)..spec.segment_size.get_index(*uploaded_lsn);
            (spec.id, spec.segment_size, indexes)
        },
    );
    let ranges = own_segments.chain(catalog.iter_retained_segments());
    ranges.flat_map(|(timeline, size, indexes)| {
        (indexes.start.0..indexes.end.0).map(move |index| (timeline, size, SegmentIndex(index)))
    })
}

async fn repeat_check<T, E>(run_check: impl AsyncFn() -> Result<T, E>) -> Result<T, E> {
    for delay in RETRY_DELAYS {
        if let Ok(value) = run_check().await {
            return Ok(value);
        }
        tokio::time::sleep(delay).await;
    }
    run_check().await
}
