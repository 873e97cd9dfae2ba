//! Looks for trimmed segments that the store has lost, which nothing else might ever read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use rand::seq::SliceRandom;
use walbroker_core::{SegmentIndex, TimelineId};
use walbroker_health::Cause;
use walbroker_log_node_core::LogNode;
use walbroker_remote_store::keys::format_segment_key;
use walbroker_remote_store::{
    CatalogClient, StoreError, read_incomplete_timelines, write_incomplete_timelines,
};

use crate::health::TaskProblems;
use crate::queries::NodeQueries;

/// Each interval costs one listing, and one GET while a segment is missing.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

type TrimmedSegments = Vec<(TimelineId, Range<SegmentIndex>)>;

pub(crate) struct SegmentScrubber {
    catalog: CatalogClient,
    data_directory: PathBuf,
    queries: NodeQueries,
    /// What the current pass has not listed yet, in random order.
    unchecked: TrimmedSegments,
    /// Listed without a delay: the timelines that an earlier process found incomplete, and those
    /// whose first missing segment has returned.
    urgent: TrimmedSegments,
    /// Each range starts with a missing segment.
    incomplete: BTreeMap<TimelineId, Range<SegmentIndex>>,
}

impl SegmentScrubber {
    pub(crate) fn new(
        catalog: CatalogClient,
        data_directory: PathBuf,
        queries: NodeQueries,
    ) -> Self {
        Self {
            catalog,
            data_directory,
            queries,
            unchecked: Vec::new(),
            urgent: Vec::new(),
            incomplete: BTreeMap::new(),
        }
    }

    /// Returns once the event loop has ended.
    pub(crate) async fn scrub_segments(mut self, problems: TaskProblems) -> Option<()> {
        let mut saved_timelines = read_incomplete_timelines(&self.data_directory);
        self.urgent = self
            .queries
            .query_node(LogNode::list_trimmed_segments)
            .await?;
        self.urgent
            .retain(|(timeline, _)| saved_timelines.contains(timeline));
        loop {
            if let Err(error) = self.check_next_segments().await {
                tracing::warn!(%error, "cannot look for missing segments");
            }
            self.skip_unneeded_segments().await;
            let details = (self.incomplete.iter())
                .map(|(&timeline, range)| (timeline, format!("segment {}", range.start)));
            problems.set_problems(Cause::SegmentMissing, details.collect());
            let urgent_timelines = self.urgent.iter().map(|(timeline, _)| timeline);
            let timelines =
                BTreeSet::from_iter(self.incomplete.keys().chain(urgent_timelines).copied());
            if timelines != saved_timelines {
                match write_incomplete_timelines(&self.data_directory, &timelines).await {
                    Ok(()) => saved_timelines = timelines,
                    Err(error) => tracing::warn!(%error, "cannot record the incomplete timelines"),
                }
            }
            tokio::time::sleep(SCRUB_INTERVAL).await;
            if self.unchecked.is_empty() {
                self.unchecked = self
                    .queries
                    .query_node(LogNode::list_trimmed_segments)
                    .await?;
                self.unchecked
                    .retain(|(timeline, _)| !self.incomplete.contains_key(timeline));
                self.unchecked.shuffle(&mut rand::rng());
            }
        }
    }

    /// Forgets the missing segments that are deleted or expired. The catalog gives a segment up before
    /// it goes, so a version that is read after the listing explains every such absence.
    async fn skip_unneeded_segments(&mut self) {
        if self.incomplete.is_empty() {
            return;
        }
        let refresh = tokio::time::timeout(SCRUB_INTERVAL, self.catalog.refresh_catalog());
        _ = refresh.await;
        let catalog = self.catalog.get_catalog();
        let is_unneeded = |&timeline: &TimelineId, range: &mut Range<SegmentIndex>| {
            let spec = catalog.get_timeline(timeline);
            spec.is_none_or(|spec| range.start < catalog.get_first_segment(&spec))
        };
        self.urgent
            .extend(self.incomplete.extract_if(.., is_unneeded));
    }

    async fn check_next_segments(&mut self) -> Result<(), StoreError> {
        let (store, start_time) = (self.catalog.get_store(), tokio::time::Instant::now());
        let mut incomplete = Vec::from_iter(self.incomplete.clone());
        incomplete.shuffle(&mut rand::rng());
        for (timeline, range) in incomplete {
            if !store
                .has_object(&format_segment_key(timeline, range.start))
                .await?
            {
                break;
            }
            self.urgent.extend(self.incomplete.remove_entry(&timeline));
        }
        loop {
            let is_urgent = !self.urgent.is_empty();
            let queue = if is_urgent {
                &mut self.urgent
            } else {
                &mut self.unchecked
            };
            if let Some((timeline, range)) = queue.last_mut() {
                let catalog = self.catalog.get_catalog();
                range.start = catalog.get_timeline(*timeline).map_or(range.end, |spec| {
                    range.start.max(catalog.get_first_own_segment(&spec))
                });
                if !range.is_empty()
                    && store
                        .skip_stored_segments(*timeline, range)
                        .await?
                        .is_some()
                {
                    self.incomplete.extend(queue.pop());
                } else if range.is_empty() {
                    queue.pop();
                }
            }
            if !is_urgent || start_time.elapsed() > SCRUB_INTERVAL {
                return Ok(());
            }
        }
    }
}
