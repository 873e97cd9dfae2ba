//! Read-only views of a router, for operators.

use std::sync::Arc;
use std::time::Duration;

use walbroker_core::progress::{NodeView, Report, ReportView, TimelineView};
use walbroker_core::timeouts::REPORT_STALE_TIMEOUT;
use walbroker_core::{ClusterId, Instant, TenantId, TimelineId};
use walbroker_health::QuorumCensus;

use super::Router;
use super::rankings::{Metrics, Rankings};
use super::table::Topic;
use super::write_rates::CommitSnapshot;

/// A scan of one cluster's timelines that [`Router::advance_scan`] performs in steps, so that
/// routing continues between them.
#[derive(Clone, Debug, Default)]
pub struct LagScan {
    cluster: ClusterId,
    next_index: usize,
    pub timeline_count: u64,
    pub incomplete_count: u64,
    pub stale_count: u64,
    /// Whether every log node reports. A missing report on a timeline without unreleased bytes then
    /// means that its publisher hibernates.
    pub has_all_log_nodes: bool,
    /// If present, it is given every timeline.
    pub census: Option<QuorumCensus>,
    pub rankings: Rankings,
    /// If present, it is given every timeline.
    pub snapshot: Option<CommitSnapshot>,
    /// The write rates are those between it and `snapshot`, and zero without both.
    pub baseline: Option<Arc<CommitSnapshot>>,
}

impl LagScan {
    /// Starts a scan that keeps the `limit` worst timelines by each metric.
    pub fn new(cluster: ClusterId, limit: usize) -> Self {
        Self {
            cluster,
            rankings: Rankings::new(limit),
            ..Self::default()
        }
    }
}

impl Router {
    /// Iterates over the clusters in which a node has a session.
    pub fn iter_clusters(&self) -> impl Iterator<Item = ClusterId> {
        (self.clusters.iter())
            .filter(|(_, cluster)| !cluster.nodes.is_empty())
            .map(|(id, _)| *id)
    }

    /// Returns the nodes of `cluster` that have a session, ordered by id.
    pub fn list_nodes(&self, now: Instant, cluster: ClusterId) -> Vec<NodeView> {
        (self.clusters.get(&cluster).into_iter())
            .flat_map(|cluster| cluster.nodes.values())
            .map(|node| {
                let age = self.get_silence(now, node.session.index);
                let counts = self.table.get_entry_counts(node.session.index);
                let outbox = self.table.outboxes.get(node.session.index);
                NodeView {
                    reporter: node.reporter.clone(),
                    load: node.load,
                    age,
                    is_stale: age >= REPORT_STALE_TIMEOUT,
                    registration_count: counts.registration_count,
                    report_count: counts.report_count,
                    dirty_count: outbox.count_dirty_handles() as u32,
                }
            })
            .collect()
    }

    /// Counts the nodes of `cluster` that have sent all that they had when their sessions opened.
    pub fn count_republished_nodes(&self, cluster: ClusterId) -> usize {
        let nodes = self
            .clusters
            .get(&cluster)
            .into_iter()
            .flat_map(|cluster| cluster.nodes.values());
        nodes
            .filter(|node| self.sessions[node.session.index.into()].is_republished)
            .count()
    }

    /// Returns the number of timelines of `cluster` that have a registration.
    pub fn count_timelines(&self, cluster: ClusterId) -> usize {
        self.table.count_cluster_timelines(cluster)
    }

    /// Returns the reports on `timeline`, ordered by role and node. With `tenant`, it returns only
    /// those that were registered for that tenant.
    pub fn get_timeline(
        &self,
        now: Instant,
        cluster: ClusterId,
        timeline: TimelineId,
        tenant: Option<TenantId>,
    ) -> TimelineView {
        let topic = self.table.find_topic(cluster, timeline);
        let mut reports: Vec<_> = (topic.into_iter())
            .flat_map(|topic| self.iter_report_views(now, topic, tenant))
            .collect();
        reports.sort_by_key(|view| (view.report.role, view.report.node));
        TimelineView { timeline, reports }
    }

    /// Scans up to `step_size` more timelines. Returns whether the scan is complete.
    pub fn advance_scan(&self, now: Instant, scan: &mut LagScan, step_size: usize) -> bool {
        let capacity = self.table.get_topic_capacity();
        let indexes = scan.next_index..capacity.min(scan.next_index.saturating_add(step_size));
        scan.next_index = indexes.end;
        let mut view = TimelineView::default();
        let find_topic = |index| Some((index, self.table.get_topic(scan.cluster, index)?));
        let topics = indexes.filter_map(find_topic);
        self.table
            .prefetch_reports(topics.clone().map(|(_, topic)| topic));
        for (index, topic) in topics {
            view.timeline = topic.timeline;
            view.reports.clear();
            view.reports
                .extend(self.iter_report_views(now, topic, None));
            scan.timeline_count += 1;
            let is_idle = scan.has_all_log_nodes && is_released(&view);
            scan.incomplete_count += u64::from(view.is_incomplete() && !is_idle);
            scan.stale_count += u64::from(view.is_stale());
            if let Some(census) = &mut scan.census {
                census.add_timeline(&view);
            }
            let write_rate = scan.snapshot.as_mut().and_then(|snapshot| {
                snapshot.add_timeline(index, &view);
                snapshot.compute_write_rate(index, scan.baseline.as_deref()?)
            });
            let mut reports = self.table.iter_reports(topic, None);
            let tenant = reports.find_map(|report| report.get_tenant());
            let metrics = Metrics::new(&view, write_rate.unwrap_or_default());
            scan.rankings.add_timeline(topic.timeline, tenant, metrics);
        }
        scan.next_index == capacity
    }

    fn iter_report_views<'a>(
        &'a self,
        now: Instant,
        topic: &'a Topic,
        tenant: Option<TenantId>,
    ) -> impl Iterator<Item = ReportView> {
        (self.table.iter_reports(topic, tenant)).map(move |stored| ReportView {
            report: Report {
                timeline: topic.timeline,
                node: stored.source.node,
                role: stored.source.role,
                progress: stored.get_version().progress,
            },
            age: stored.get_age(now),
            is_stale: self.get_silence(now, stored.session) >= REPORT_STALE_TIMEOUT,
            has_no_consumer: stored.has_no_consumer(),
            fork_lsn: stored.get_fork_lsn(),
        })
    }

    fn get_silence(&self, now: Instant, session: u16) -> Duration {
        now - self.sessions[session.into()].last_message_time
    }
}

/// Returns whether no report of `view` has a byte that the consumer has yet to checkpoint.
pub fn is_released(view: &TimelineView) -> bool {
    let mut positions = view.reports.iter().map(|view| view.report.progress);
    !view.needs_delivery()
        || positions.all(|progress| progress.flush_lsn <= progress.page_durable_lsn)
}
