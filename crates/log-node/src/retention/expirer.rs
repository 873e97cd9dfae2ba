//! The driver of [`AgeSchedule`].

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, stream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use walbroker_catalog::{Catalog, Change, Expiry, TimelineSpec};
use walbroker_client::internal::{
    Clock, limit_to_checkpoints, limit_to_transaction_end, store_snapshots,
};
use walbroker_core::TimelineId;
use walbroker_health::Cause;
use walbroker_log_node_core::LogNode;
use walbroker_retention_core::{AgeCheck, AgeSchedule, ExpiryFailures};
use walbroker_service::ProcessHealth;

use super::Retention;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Their progress takes the event loop about 1 ms.
pub(super) const MAX_TIMELINES_PER_ROUND: usize = 1024;
pub(super) const MAX_PARALLEL_SEARCHES: usize = 16;
/// Each holds a whole segment in memory.
const MAX_PARALLEL_WAL_READS: usize = 4;
/// The schedule raises it to the timeline's check interval.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A page snapshot that takes longer permits its expiry at the timeline's next check.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(5);

/// The result of [`Retention::check_timelines`].
#[derive(Default)]
pub(super) struct Round {
    /// Each raises its timeline's `archive_start_lsn`.
    pub(super) expiries: Vec<Expiry>,
    checks: Vec<AgeCheck>,
    /// The timelines about which the store or the page server gave no answer, with the error.
    pub(super) failed_timelines: BTreeMap<TimelineId, String>,
    /// Those whose replica may lack uploads, of which it can learn without an event.
    pub(super) unverified_timelines: Vec<TimelineId>,
}

impl Retention {
    /// Returns only if a step panics.
    pub(super) async fn expire_by_age(
        self,
        mut archived_timelines: mpsc::UnboundedReceiver<TimelineId>,
        health: ProcessHealth,
    ) -> Option<()> {
        let (clock, mut schedule, mut version) =
            (Clock::start(), AgeSchedule::new(self.node), None);
        let mut failures = ExpiryFailures::default();
        loop {
            let (now, catalog) = (clock.now(), self.catalog.get_catalog());
            if version.replace(catalog.get_version()) != Some(catalog.get_version()) {
                let catalog = catalog.clone();
                let update = spawn_blocking(move || {
                    schedule.handle_catalog(now, &catalog);
                    schedule
                });
                schedule = update.await.ok()?;
            }
            while let Ok(timeline) = archived_timelines.try_recv() {
                schedule.handle_progress(now, timeline);
            }
            failures.retain_timelines(|timeline| schedule.is_scheduled(timeline));
            health.set_condition(Cause::ExpiryStalled, failures.describe_stall());
            let timelines = schedule.take_due_timelines(now, MAX_TIMELINES_PER_ROUND);
            if timelines.is_empty() {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
            let record_check = |timeline, error| failures.record_check(now, timeline, error);
            let result = self
                .run_round(&catalog, timelines.clone(), record_check)
                .await;
            let delays = result.unwrap_or_else(|error| {
                tracing::warn!(error = format!("{error:#}"), "cannot expire log by age");
                timelines
                    .iter()
                    .map(|(spec, _)| (spec.id, RETRY_DELAY))
                    .collect()
            });
            for (timeline, delay) in delays {
                schedule.schedule_check(clock.now(), timeline, delay);
            }
        }
    }

    /// Returns when to check each timeline again, unless it has nothing left to expire.
    async fn run_round(
        &self,
        catalog: &Catalog,
        timelines: Vec<(TimelineSpec, Duration)>,
        mut record_check: impl FnMut(TimelineId, Option<String>),
    ) -> anyhow::Result<Vec<(TimelineId, Duration)>> {
        let checked_timelines = Vec::from_iter(timelines.iter().map(|(spec, _)| spec.id));
        let mut round = self.check_timelines(catalog, timelines).await?;
        let expiries = std::mem::take(&mut round.expiries);
        for (timeline, result) in
            store_snapshots(&self.transport, catalog, expiries, true, SNAPSHOT_TIMEOUT).await
        {
            match result {
                Ok(expiry) => round.expiries.push(expiry),
                Err(error) => {
                    tracing::info!(%error, "an expiry waits for a page snapshot");
                    round.failed_timelines.insert(timeline, error.to_string());
                }
            }
        }
        if let Some((timeline, error)) = round.failed_timelines.first_key_value() {
            let count = round.failed_timelines.len();
            tracing::warn!(%timeline, count, error, "cannot expire log");
        }
        for timeline in checked_timelines {
            record_check(timeline, round.failed_timelines.get(&timeline).cloned());
        }
        if !round.expiries.is_empty() {
            let changes = round.expiries.into_iter().map(Change::ExpireLog);
            self.catalog
                .commit_unconditionally(changes.collect())
                .await?;
        }
        let catalog = self.catalog.get_catalog();
        let find_delay = |check: &AgeCheck| Some((check.spec.id, check.get_next_delay(&catalog)?));
        let retries = round
            .failed_timelines
            .keys()
            .chain(&round.unverified_timelines)
            .map(|&timeline| (timeline, RETRY_DELAY));
        Ok(round
            .checks
            .iter()
            .filter_map(find_delay)
            .chain(retries)
            .collect())
    }

    /// Finds what of each of `timelines` has the age beside it. It wakes none, and changes nothing.
    pub(super) async fn check_timelines(
        &self,
        catalog: &Catalog,
        timelines: Vec<(TimelineSpec, Duration)>,
    ) -> anyhow::Result<Round> {
        let query_catalog = catalog.clone();
        let add_progress = move |node: &LogNode| {
            let build_entry =
                |(spec, age)| (spec, age, node.find_expiry_progress(&query_catalog, &spec));
            Vec::from_iter(timelines.into_iter().map(build_entry))
        };
        let entries = self.queries.query_node(add_progress).await;
        let mut entries = entries.context("the node is stopping")?;
        let (store, mut round) = (self.catalog.get_store(), Round::default());
        entries.retain(|(spec, _, progress)| {
            let is_verified = progress.is_some_and(|progress| progress.is_verified);
            (round.unverified_timelines).extend((!is_verified).then_some(spec.id));
            progress.is_some_and(|progress| AgeCheck::is_needed(catalog, spec, &progress))
        });
        if entries.is_empty() {
            return Ok(round);
        }
        let clocks = store.read_clocks(self.node).await?;
        let wal_reads = &Semaphore::new(MAX_PARALLEL_WAL_READS);
        let searches = stream::iter(entries).map(|(spec, age, progress)| async move {
            let progress = progress.unwrap_or_default();
            let mut check = AgeCheck::new(catalog, spec, &progress, age, clocks.unix_seconds);
            let result = async {
                store
                    .search_segments(catalog, &spec, Some(clocks.lag_seconds), &mut check.search)
                    .await?;
                if spec.is_postgres() && check.has_old_segment(catalog) {
                    let _permit = wal_reads.acquire().await?;
                    let old_lsn = spec
                        .segment_size
                        .get_range(check.search.get_old_end())
                        .start;
                    let range = catalog.get_archive_start_lsn(&spec)..old_lsn;
                    let read_range =
                        |range| store.read_segment_range(spec.id, spec.segment_size, range);
                    let limit =
                        limit_to_transaction_end(&spec, range, progress.uploaded_lsn, read_range);
                    check.keep_segments_from(limit.await?);
                }
                anyhow::Ok(())
            }
            .await;
            (check, progress, result)
        });
        let results: Vec<_> = searches
            .buffer_unordered(MAX_PARALLEL_SEARCHES)
            .collect()
            .await;
        let mut old_timelines = Vec::new();
        for (check, progress, result) in results {
            if let Err(error) = result {
                round
                    .failed_timelines
                    .insert(check.spec.id, format!("{error:#}"));
                continue;
            }
            if check.has_old_segment(catalog) {
                old_timelines.push((check.spec, progress));
            }
            round.checks.push(check);
        }
        let progresses = limit_to_checkpoints(&self.transport, catalog, old_timelines).await;
        for check in round
            .checks
            .iter()
            .filter(|check| check.has_old_segment(catalog))
        {
            match progresses.get(&check.spec.id) {
                Some(progress) => {
                    let expiry = check.plan_expiry(catalog, progress);
                    let is_higher = expiry.lsn > catalog.get_archive_start_lsn(&check.spec);
                    round.expiries.extend(is_higher.then_some(expiry));
                }
                None => {
                    let error = "its page server reports no checkpoint".to_owned();
                    round.failed_timelines.insert(check.spec.id, error);
                }
            }
        }
        Ok(round)
    }
}
