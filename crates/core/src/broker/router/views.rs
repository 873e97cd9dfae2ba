//! Read-only views of a router, for operators.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use super::Router;
use super::table::Topic;
use crate::broker::Reporter;
use crate::health::QuorumCensus;
use crate::progress::{NodeLoad, NodeRole, Progress, Report};
use crate::timeouts::REPORT_STALE_TIMEOUT;
use crate::{ClusterId, Instant, Lsn, TenantId, TimelineId};

const REPLICA_COUNT: usize = 3;

/// A node with a session.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeView {
    pub reporter: Reporter,
    pub load: Option<NodeLoad>,
    /// The time since the node's last message.
    pub age: Duration,
    pub is_stale: bool,
    pub registration_count: u32,
    /// The number of timelines on which the node has a stored report.
    pub report_count: u32,
    /// The number of timelines whose snapshot or conflated reports the node has yet to be sent.
    pub dirty_count: u32,
}

/// A stored report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportView {
    pub report: Report,
    /// The time since the report arrived. An idle timeline's report is old and still current.
    pub age: Duration,
    /// Whether the publisher is silent.
    pub is_stale: bool,
    /// Whether the publisher is a replica that has registered the timeline without a consumer.
    pub has_no_consumer: bool,
}

/// A byte count by which timelines are ranked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LagMetric {
    /// The untrimmed bytes of the replica that has the most.
    Retained,
    /// The committed bytes that are not uploaded, including the incomplete segment.
    Upload,
    /// The committed bytes that no page server is known to have applied.
    Delivery,
}

impl LagMetric {
    /// In the order of the discriminants.
    const ALL: [Self; 3] = [Self::Retained, Self::Upload, Self::Delivery];
}

/// The stored reports of one timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimelineView {
    pub timeline: TimelineId,
    pub reports: Vec<ReportView>,
}

impl TimelineView {
    /// Returns whether the report of a replica or of the page server is missing.
    pub fn is_incomplete(&self) -> bool {
        self.iter_progress(NodeRole::LogNode).count() < REPLICA_COUNT
            || (self.needs_delivery() && self.iter_progress(NodeRole::PageServer).next().is_none())
    }

    /// Returns whether the timeline may have a consumer. One replica's denial suffices, because those
    /// of version 0.4.0 send none.
    pub fn needs_delivery(&self) -> bool {
        !self.reports.iter().any(|view| view.has_no_consumer)
    }

    /// Returns whether a publisher is silent.
    pub fn is_stale(&self) -> bool {
        self.reports.iter().any(|view| view.is_stale)
    }

    /// Returns the value of `metric` according to the reports.
    pub fn get_lag_bytes(&self, metric: LagMetric) -> u64 {
        let get_maximum = |role, get_lsn: fn(&Progress) -> Lsn| {
            let positions = self.iter_progress(role).map(get_lsn);
            positions.max().unwrap_or_default()
        };
        let reached_lsn = match metric {
            LagMetric::Retained => {
                let replicas = self.iter_progress(NodeRole::LogNode);
                let sizes = replicas.map(|progress| progress.flush_lsn - progress.start_lsn);
                return sizes.max().unwrap_or_default();
            }
            LagMetric::Upload => get_maximum(NodeRole::LogNode, |progress| progress.uploaded_lsn),
            LagMetric::Delivery if !self.needs_delivery() => return 0,
            LagMetric::Delivery => Lsn::max(
                get_maximum(NodeRole::PageServer, |progress| progress.commit_lsn),
                get_maximum(NodeRole::LogNode, |progress| progress.page_durable_lsn),
            ),
        };
        get_maximum(NodeRole::LogNode, |progress| progress.commit_lsn) - reached_lsn
    }

    fn iter_progress(&self, role: NodeRole) -> impl Iterator<Item = &Progress> {
        (self.reports.iter())
            .filter(move |view| view.report.role == role)
            .map(|view| &view.report.progress)
    }
}

/// The sum and the highest values of one [`LagMetric`].
#[derive(Clone, Debug, Default)]
pub struct LagRanking {
    pub total_bytes: u64,
    worst: BinaryHeap<Reverse<(u64, TimelineId)>>,
}

impl LagRanking {
    /// Iterates over the timelines with the highest values, in no particular order.
    pub fn iter_timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.worst.iter().map(|Reverse((_, timeline))| *timeline)
    }

    fn add_timeline(&mut self, timeline: TimelineId, byte_count: u64, limit: usize) {
        self.total_bytes = self.total_bytes.saturating_add(byte_count);
        let candidate = Reverse((byte_count, timeline));
        if self.worst.len() < limit {
            self.worst.push(candidate);
        } else if let Some(mut lowest) = self.worst.peek_mut()
            && candidate < *lowest
        {
            *lowest = candidate;
        }
    }
}

/// A scan of one cluster's timelines that [`Router::advance_scan`] performs in steps, so that
/// routing continues between them.
#[derive(Clone, Debug, Default)]
pub struct LagScan {
    cluster: ClusterId,
    limit: usize,
    next_index: usize,
    pub timeline_count: u64,
    pub incomplete_count: u64,
    pub stale_count: u64,
    /// If present, it is given every timeline.
    pub census: Option<QuorumCensus>,
    /// Indexed by [`LagMetric`].
    rankings: [LagRanking; 3],
}

impl LagScan {
    /// Starts a scan that keeps the `limit` worst timelines by each metric.
    pub fn new(cluster: ClusterId, limit: usize) -> Self {
        Self {
            cluster,
            limit,
            ..Self::default()
        }
    }

    /// Returns the result for `metric` over the timelines scanned so far.
    pub fn get_ranking(&self, metric: LagMetric) -> &LagRanking {
        &self.rankings[metric as usize]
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
        let topics = indexes.filter_map(|index| self.table.get_topic(scan.cluster, index));
        self.table.prefetch_reports(topics.clone());
        for topic in topics {
            view.timeline = topic.timeline;
            view.reports.clear();
            view.reports
                .extend(self.iter_report_views(now, topic, None));
            scan.timeline_count += 1;
            scan.incomplete_count += u64::from(view.is_incomplete());
            scan.stale_count += u64::from(view.is_stale());
            if let Some(census) = &mut scan.census {
                census.add_timeline(&view);
            }
            for (ranking, metric) in scan.rankings.iter_mut().zip(LagMetric::ALL) {
                ranking.add_timeline(topic.timeline, view.get_lag_bytes(metric), scan.limit);
            }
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
        })
    }

    fn get_silence(&self, now: Instant, session: u16) -> Duration {
        now - self.sessions[session.into()].last_message_time
    }
}
