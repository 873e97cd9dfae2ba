//! Looks for log bytes that only the store holds and that it has lost, which nothing else might ever read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use rand::seq::SliceRandom;
use walbroker_catalog::Catalog;
use walbroker_core::{Lsn, NodeId, SegmentSize, TimelineId};
use walbroker_health::Cause;
use walbroker_log_node_core::LogNode;
use walbroker_remote_store::{
    CatalogClient, StoreError, read_incomplete_timelines, write_incomplete_timelines,
};

use crate::health::TaskProblems;
use crate::queries::NodeQueries;

/// Each interval costs one listing, and a second check while a byte is missing.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

/// Bytes of one timeline that the store must hold.
#[derive(Clone)]
struct StoredRange {
    timeline: TimelineId,
    segment_size: SegmentSize,
    range: Range<Lsn>,
}

impl StoredRange {
    /// Removes the expired bytes, and those of a deleted timeline that are in no segment of a branch.
    fn remove_unneeded_bytes(&mut self, catalog: &Catalog) {
        let needed = catalog.find_needed_log(self.timeline).unwrap_or_default();
        self.range.start = self.range.start.max(needed.range.start);
        self.range.end = (self.range.end).min(self.segment_size.round_down(needed.range.end));
    }

    /// Returns the finding for a loss of the first byte, and its detail.
    fn describe_loss(&self) -> (Cause, String) {
        let Range { start, end } = self.range;
        let index = self.segment_size.get_index(start);
        match index < self.segment_size.get_index(end) {
            true => (Cause::SegmentMissing, format!("segment {index}")),
            false => (Cause::TailMissing, format!("LSN {start} to {end}")),
        }
    }
}

/// Returns what `node` checks: the bytes that its replicas have discarded or inherited in their first
/// segment, and the segments that they read of deleted timelines.
fn list_stored_ranges(
    catalog: &Catalog,
    node: NodeId,
    discarded_lsns: Vec<(TimelineId, Lsn)>,
) -> Vec<StoredRange> {
    let branches = catalog.iter_branches();
    let branches = branches.filter(|spec| spec.membership.contains(node));
    let mut end_lsns = BTreeMap::from_iter(branches.map(|spec| (spec.id, spec.start_lsn)));
    end_lsns.extend(discarded_lsns);
    let live_ranges = end_lsns.into_iter().filter_map(|(timeline, end_lsn)| {
        let spec = catalog.get_timeline(timeline)?;
        let start_lsn = spec.segment_size.round_down(spec.start_lsn);
        Some((timeline, spec.segment_size, start_lsn..end_lsn))
    });
    let retained_ranges =
        catalog
            .iter_retained_segments()
            .filter_map(|(timeline, size, indexes)| {
                let [start, end] =
                    [indexes.start, indexes.end].map(|index| size.get_range(index).start);
                let is_member = catalog
                    .find_live_reader(timeline)?
                    .membership
                    .contains(node);
                is_member.then_some((timeline, size, start..end))
            });
    (live_ranges.chain(retained_ranges))
        .filter(|(.., range)| !range.is_empty())
        .map(|(timeline, segment_size, range)| StoredRange {
            timeline,
            segment_size,
            range,
        })
        .collect()
}

pub(crate) struct SegmentScrubber {
    node: NodeId,
    catalog: CatalogClient,
    data_directory: PathBuf,
    queries: NodeQueries,
    /// What the current pass has not listed yet, in random order.
    unchecked: Vec<StoredRange>,
    /// Listed without a delay: the timelines that an earlier process found incomplete, and those
    /// whose first missing byte has returned or may have expired.
    urgent: Vec<StoredRange>,
    /// Each range starts with a missing byte, which no later catalog has shown to be needed yet.
    suspected: Vec<StoredRange>,
    /// Each range starts with a missing byte that is needed.
    incomplete: Vec<StoredRange>,
}

impl SegmentScrubber {
    pub(crate) fn new(
        node: NodeId,
        catalog: CatalogClient,
        data_directory: PathBuf,
        queries: NodeQueries,
    ) -> Self {
        Self {
            node,
            catalog,
            data_directory,
            queries,
            unchecked: Vec::new(),
            urgent: Vec::new(),
            suspected: Vec::new(),
            incomplete: Vec::new(),
        }
    }

    /// Returns once the event loop has ended.
    pub(crate) async fn scrub_segments(mut self, problems: TaskProblems) -> Option<()> {
        let mut saved_timelines = read_incomplete_timelines(&self.data_directory);
        self.urgent = self.query_stored_ranges().await?;
        (self.urgent).retain(|entry| saved_timelines.contains(&entry.timeline));
        loop {
            if let Err(error) = self.check_next_segments().await {
                tracing::warn!(%error, "cannot look for missing segments");
            }
            self.skip_unneeded_segments().await;
            for cause in [Cause::SegmentMissing, Cause::TailMissing] {
                let details = self.incomplete.iter().filter_map(|entry| {
                    let (actual_cause, detail) = entry.describe_loss();
                    (actual_cause == cause).then_some((entry.timeline, detail))
                });
                problems.set_problems(cause, details.collect());
            }
            let entries = self.incomplete.iter().chain(&self.urgent);
            let timelines = BTreeSet::from_iter(entries.map(|entry| entry.timeline));
            if timelines != saved_timelines {
                match write_incomplete_timelines(&self.data_directory, &timelines).await {
                    Ok(()) => saved_timelines = timelines.clone(),
                    Err(error) => tracing::warn!(%error, "cannot record the incomplete timelines"),
                }
            }
            tokio::time::sleep(SCRUB_INTERVAL).await;
            if self.unchecked.is_empty() {
                self.unchecked = self.query_stored_ranges().await?;
                (self.unchecked).retain(|entry| !timelines.contains(&entry.timeline));
                self.unchecked.shuffle(&mut rand::rng());
            }
        }
    }

    async fn query_stored_ranges(&self) -> Option<Vec<StoredRange>> {
        let lsns = self
            .queries
            .query_node(LogNode::list_discarded_lsns)
            .await?;
        Some(list_stored_ranges(
            &self.catalog.get_catalog(),
            self.node,
            lsns,
        ))
    }

    /// Forgets the missing bytes that are deleted or expired. The catalog gives a byte up before it goes,
    /// so only a version that is read after the listing proves a loss.
    async fn skip_unneeded_segments(&mut self) {
        if self.incomplete.is_empty() && self.suspected.is_empty() {
            return;
        }
        let refresh = tokio::time::timeout(SCRUB_INTERVAL, self.catalog.refresh_catalog());
        match refresh.await {
            Ok(Ok(_)) => self.incomplete.append(&mut self.suspected),
            _ => self.urgent.append(&mut self.suspected),
        }
        let catalog = self.catalog.get_catalog();
        let is_unneeded = |entry: &mut StoredRange| {
            let missing_lsn = entry.range.start;
            entry.remove_unneeded_bytes(&catalog);
            !entry.range.contains(&missing_lsn)
        };
        (self.urgent).extend(self.incomplete.extract_if(.., is_unneeded));
    }

    /// Advances `entry` over stored and unneeded bytes, and returns whether the next one is missing.
    async fn skip_stored_bytes(&self, entry: &mut StoredRange) -> Result<bool, StoreError> {
        let (store, catalog) = (self.catalog.get_store(), self.catalog.get_catalog());
        entry.remove_unneeded_bytes(&catalog);
        let log = store.get_stored_log(&catalog, entry.timeline, entry.segment_size);
        Ok(!entry.range.is_empty() && log.skip_stored_bytes(&mut entry.range).await?)
    }

    async fn check_next_segments(&mut self) -> Result<(), StoreError> {
        let start_time = tokio::time::Instant::now();
        self.incomplete.shuffle(&mut rand::rng());
        while let Some(mut entry) = self.incomplete.last().cloned() {
            let missing_lsn = entry.range.start;
            if self.skip_stored_bytes(&mut entry).await? && entry.range.start == missing_lsn {
                break;
            }
            self.incomplete.pop();
            self.urgent.push(entry);
        }
        while let Some(mut entry) = self.urgent.last().or(self.unchecked.last()).cloned() {
            let is_missing = self.skip_stored_bytes(&mut entry).await?;
            let is_urgent = !self.urgent.is_empty();
            let queue = if is_urgent {
                &mut self.urgent
            } else {
                &mut self.unchecked
            };
            queue.pop();
            if is_missing {
                self.catalog.get_store().get_suspension().request_check();
                self.suspected.push(entry);
            } else if !entry.range.is_empty() {
                queue.push(entry);
            }
            if !is_urgent || start_time.elapsed() > SCRUB_INTERVAL {
                break;
            }
        }
        Ok(())
    }
}
