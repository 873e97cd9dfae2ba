//! The read-only views, shared by the gRPC service and the live page.

use std::cmp::Reverse;
use std::str::FromStr;
use std::time::Duration;

use tonic::Status;
use walbroker_broker_core::{
    ClientState, CommitSnapshot, LagMetric, LagScan, Metric, Metrics, Participant, RankedTenant,
    RankedTimeline, TimelineView,
};
use walbroker_core::{ClusterId, Instant, TenantId, TimelineId};
use walbroker_proto::v1::list_worst_timelines_response::Ranking;
use walbroker_proto::v1::{
    BrokerCounters, GetFleetRequest, GetFleetResponse, GetTimelineRequest,
    ListWorstTimelinesRequest, ListWorstTimelinesResponse, TenantProgress, TimelineProgress,
};

use crate::Broker;
use crate::metrics::ProcessUsage;

/// After a power loss of the broker's machine, a client needs 3.5 s to notice and to reconnect.
const REBUILD_PERIOD: Duration = Duration::from_secs(5);
pub(crate) const MAX_CONCURRENT_SCANS: usize = 8;
/// One step of a scan delays routing by about 1 ms.
const SCAN_STEP_SIZE: usize = 4096;
/// Leaves the router's lock to routing for most of a scan's duration.
const SCAN_PAUSE: Duration = Duration::from_millis(1);
/// How long a call waits for the first report on an idle timeline. A node answers in about 100 ms.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it waits for the other reports, whose nodes may be down.
const PARTIAL_QUERY_TIMEOUT: Duration = Duration::from_millis(300);
const QUERY_POLL_INTERVAL: Duration = Duration::from_millis(10);
const DEFAULT_RANKING_LIMIT: u32 = 10;
const MAX_RANKING_LIMIT: u32 = 1000;

impl Broker {
    /// Returns the nodes that have a session, and the broker's counters.
    pub fn get_fleet(&self, request: &GetFleetRequest) -> Result<GetFleetResponse, Status> {
        let cluster = self.resolve_cluster(&request.cluster)?;
        let usage = ProcessUsage::measure_usage();
        Ok(self.access_router(|router, now| {
            let statistics = router.get_statistics();
            let nodes = cluster.map(|cluster| router.list_nodes(now, cluster));
            GetFleetResponse {
                cluster: cluster.map_or_else(String::new, |cluster| cluster.to_string()),
                nodes: nodes.into_iter().flatten().map(Into::into).collect(),
                timeline_count: cluster.map_or(0, |cluster| router.count_timelines(cluster) as u64),
                republished_count: cluster
                    .map_or(0, |cluster| router.count_republished_nodes(cluster) as u32),
                uptime_ms: (now - Instant::ZERO).as_millis() as u64,
                is_rebuilding: self.is_rebuilding(),
                counters: Some(BrokerCounters {
                    update_count: statistics.update_count,
                    delivery_count: statistics.delivery_count,
                    conflated_count: statistics.conflated_count,
                    opened_session_count: statistics.opened_session_count,
                    received_bytes: statistics.received_bytes,
                    sent_bytes: statistics.sent_bytes,
                    cpu_seconds: usage.cpu_seconds,
                    resident_bytes: usage.resident_bytes,
                    peak_resident_bytes: usage.peak_resident_bytes,
                }),
            }
        }))
    }

    /// Returns one timeline's reports. With `tenant`, a timeline of another tenant is
    /// indistinguishable from an unknown one.
    pub async fn get_timeline(
        &self,
        request: &GetTimelineRequest,
        tenant: Option<TenantId>,
    ) -> Result<TimelineProgress, Status> {
        let timeline = parse_id(&request.timeline, "timeline")?;
        let cluster = self.resolve_cluster(&request.cluster)?.unwrap_or_default();
        let view = self.query_timeline(cluster, timeline, tenant).await?;
        if view.reports.is_empty() {
            return Err(Status::not_found(format!(
                "the broker has no report on timeline {timeline}"
            )));
        }
        Ok(view.into())
    }

    /// Returns the reports on `timeline`. It subscribes for a moment if some are missing, which makes
    /// the nodes publish on an idle timeline.
    pub(crate) async fn query_timeline(
        &self,
        cluster: ClusterId,
        timeline: TimelineId,
        tenant: Option<TenantId>,
    ) -> Result<TimelineView, Status> {
        let read_view = || {
            self.access_router(|router, now| router.get_timeline(now, cluster, timeline, tenant))
        };
        let mut view = read_view();
        if !view.is_incomplete() {
            return Ok(view);
        }
        let session = match self.open_session(
            Participant {
                cluster,
                reporter: None,
            },
            tenant,
        ) {
            Ok(session) => session,
            Err(error) if view.reports.is_empty() => return Err(error),
            Err(_) => return Ok(view),
        };
        let mut client = ClientState::new(1, 0);
        client.subscribe_timeline(timeline);
        client.open_session(0);
        let start_time = self.clock.now();
        while view.is_incomplete() {
            let timeout = if view.reports.is_empty() {
                QUERY_TIMEOUT
            } else {
                PARTIAL_QUERY_TIMEOUT
            };
            if self.clock.now() - start_time >= timeout {
                break;
            }
            if let Some(message) = client.poll_message(self.clock.now(), 0) {
                session.submit_message(message).await;
            }
            tokio::time::sleep(QUERY_POLL_INTERVAL).await;
            view = read_view();
        }
        Ok(view)
    }

    /// Scans every active timeline in short steps, between which routing continues.
    pub(crate) async fn list_worst_timelines(
        &self,
        request: &ListWorstTimelinesRequest,
        has_all_log_nodes: bool,
    ) -> Result<ListWorstTimelinesResponse, Status> {
        let limit = match request.limit {
            0 => DEFAULT_RANKING_LIMIT,
            limit @ ..=MAX_RANKING_LIMIT => limit,
            limit => {
                return Err(Status::invalid_argument(format!(
                    "limit {limit} exceeds {MAX_RANKING_LIMIT}"
                )));
            }
        };
        let cluster = self.resolve_cluster(&request.cluster)?.unwrap_or_default();
        let _permit = self.scan_permits.try_acquire().map_err(|_| {
            Status::resource_exhausted(format!(
                "the limit of {MAX_CONCURRENT_SCANS} concurrent scans is reached"
            ))
        })?;
        let mut scan = LagScan::new(cluster, limit as usize);
        scan.has_all_log_nodes = has_all_log_nodes;
        if request.include_tenants {
            scan.rankings.include_tenants();
        }
        if request.include_write_rates {
            let now = self.clock.now();
            scan.snapshot = Some(CommitSnapshot::new(cluster, now));
            scan.baseline = self.commit_history.lock().find_baseline(cluster, now);
        }
        self.complete_scan(&mut scan).await;
        if let Some(snapshot) = scan.snapshot.take() {
            self.commit_history.lock().add_snapshot(snapshot);
        }
        let build_ranking = |metric| self.build_ranking(cluster, metric, &scan);
        Ok(ListWorstTimelinesResponse {
            retained: Some(build_ranking(Metric::Lag(LagMetric::Retained))),
            upload_lag: Some(build_ranking(Metric::Lag(LagMetric::Upload))),
            delivery_lag: Some(build_ranking(Metric::Lag(LagMetric::Delivery))),
            write_rate: (scan.baseline.is_some()).then(|| build_ranking(Metric::WriteRate)),
            timeline_count: scan.timeline_count,
            incomplete_count: scan.incomplete_count,
            stale_count: scan.stale_count,
            has_all_log_nodes,
            is_rebuilding: self.is_rebuilding(),
        })
    }

    /// Parses `text`. If it is empty, returns the only cluster, or `None` if there is no node.
    pub(crate) fn resolve_cluster(&self, text: &str) -> Result<Option<ClusterId>, Status> {
        if !text.is_empty() {
            return parse_id(text, "cluster").map(Some);
        }
        let clusters: Vec<_> = self.access_router(|router, _| router.iter_clusters().collect());
        if clusters.len() > 1 {
            return Err(Status::failed_precondition(format!(
                "cluster is required, because the broker serves {} clusters",
                clusters.len()
            )));
        }
        Ok(clusters.first().copied())
    }

    pub(crate) async fn complete_scan(&self, scan: &mut LagScan) {
        while !self.access_router(|router, now| router.advance_scan(now, scan, SCAN_STEP_SIZE)) {
            tokio::time::sleep(SCAN_PAUSE).await;
        }
    }

    pub(crate) fn is_rebuilding(&self) -> bool {
        let now = self.clock.now();
        now < self.pauses.lock().get_resume_time(now) + REBUILD_PERIOD
    }

    fn build_ranking(&self, cluster: ClusterId, metric: Metric, scan: &LagScan) -> Ranking {
        let mut entries: Vec<_> = self.access_router(|router, now| {
            (scan.rankings.iter_timelines(metric))
                .map(|entry| {
                    (
                        entry,
                        router.get_timeline(now, cluster, entry.timeline, None),
                    )
                })
                .collect()
        });
        entries.sort_by_cached_key(|(entry, view)| {
            let value = match metric {
                Metric::Lag(metric) => view.get_lag_bytes(metric),
                Metric::WriteRate => entry.metrics.get_value(metric),
            };
            (Reverse(value), view.timeline)
        });
        let find_write_rate = |metrics: Metrics| {
            (scan.baseline.is_some()).then(|| metrics.get_value(Metric::WriteRate))
        };
        let convert_timeline = |(entry, view): (RankedTimeline, TimelineView)| TimelineProgress {
            tenant: entry.tenant.map(|tenant| tenant.0),
            write_bytes_per_second: find_write_rate(entry.metrics),
            ..view.into()
        };
        let convert_tenant = |entry: RankedTenant| TenantProgress {
            tenant: entry.tenant.0,
            timeline_count: entry.timeline_count,
            retained_bytes: entry.metrics.get_value(Metric::Lag(LagMetric::Retained)),
            upload_lag_bytes: entry.metrics.get_value(Metric::Lag(LagMetric::Upload)),
            delivery_lag_bytes: entry.metrics.get_value(Metric::Lag(LagMetric::Delivery)),
            write_bytes_per_second: find_write_rate(entry.metrics),
        };
        let tenants = scan.rankings.list_tenants(metric);
        Ranking {
            total_bytes: scan.rankings.totals.get_value(metric),
            timelines: entries.into_iter().map(convert_timeline).collect(),
            tenants: tenants.into_iter().map(convert_tenant).collect(),
        }
    }
}

/// Parses a timeline or cluster id. The error quotes only a prefix of `text`, because a gRPC status
/// travels in a header of limited size.
pub(crate) fn parse_id<T: FromStr>(text: &str, field: &str) -> Result<T, Status> {
    text.parse().map_err(|_| {
        let prefix: String = text.chars().take(40).collect();
        Status::invalid_argument(format!(
            "invalid {field} {prefix:?}: expected 32 hexadecimal digits"
        ))
    })
}
