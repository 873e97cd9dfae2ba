//! Collects the nodes' health reports, and diagnoses the fleet. None of it is on the routing path.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tonic::{Request, Response, Status};
use walbroker_broker_core::{LagScan, TimelineView};
use walbroker_core::{ClusterId, Instant};
use walbroker_health::{
    Cause, Finding, FleetHealth, FleetObservation, HealthBoard, NodeReport, Roster, TimelineHealth,
    TimelineObservation, diagnose_certificate, diagnose_credentials, diagnose_fleet,
    diagnose_timeline,
};
use walbroker_proto::v1::{
    GetFleetHealthRequest, HealthDocument, ListWorstTimelinesRequest, ListWorstTimelinesResponse,
    fleet_health_server,
};
use walbroker_proto::{Identity, Transport};

use crate::Broker;
use crate::access::authorize_fleet_view;
use crate::gateways::GatewayTable;

/// The cluster that has been silent for longest yields to a further one.
const MAX_CLUSTER_COUNT: usize = 64;
/// Viewers of the live page share a diagnosis for this long, because it may need a scan.
const CACHE_DURATION: Duration = Duration::from_millis(500);

/// A handle to the broker's health state.
#[derive(Clone)]
pub(crate) struct HealthService {
    pub(crate) broker: Broker,
    pub(crate) transport: Transport,
    pub(crate) gateways: GatewayTable,
    boards: Arc<Mutex<BTreeMap<ClusterId, HealthBoard>>>,
    cache: Arc<tokio::sync::Mutex<Option<CachedHealth>>>,
}

type CachedHealth = (ClusterId, Instant, Arc<FleetHealth>);

impl HealthService {
    pub(crate) fn new(broker: Broker, transport: Transport) -> Self {
        Self {
            broker,
            transport,
            gateways: GatewayTable::default(),
            boards: Arc::default(),
            cache: Arc::default(),
        }
    }

    /// Returns the clusters that have ever reported their health, or else those with a session. Another
    /// program's reports, under an id of its own, are no fleet.
    pub(crate) fn list_clusters(&self) -> Vec<ClusterId> {
        let mut clusters: Vec<_> = self.boards.lock().keys().copied().collect();
        if clusters.is_empty() {
            (self.broker).access_router(|router, _| clusters.extend(router.iter_clusters()));
        }
        clusters
    }

    /// Like [`Broker::resolve_cluster`], but remembers a cluster whose nodes are all down.
    pub(crate) fn resolve_cluster(&self, text: &str) -> Result<ClusterId, Status> {
        if let ("", &[cluster]) = (text, &self.list_clusters()[..]) {
            return Ok(cluster);
        }
        let (cluster, boards) = (self.broker.resolve_cluster(text)?, self.boards.lock());
        let latest = (boards.iter()).max_by_key(|(_, board)| board.get_last_report_time());
        Ok(cluster.or(latest.map(|(id, _)| *id)).unwrap_or_default())
    }

    fn find_cluster_by_store(&self, store_name_hash: u64) -> Option<ClusterId> {
        let (boards, now) = (self.boards.lock(), self.broker.clock.now());
        (boards.values())
            .flat_map(|board| board.iter_current_reports(now))
            .find(|report| report.store_name_hash == Some(store_name_hash))
            .map(|report| report.cluster)
    }

    pub(crate) async fn get_recent_health(&self, cluster: ClusterId) -> Arc<FleetHealth> {
        let (mut cache, clock) = (self.cache.lock().await, self.broker.clock);
        cache.take_if(|(id, time, _)| *id != cluster || clock.now() - *time > CACHE_DURATION);
        if cache.is_none() {
            let health = self.diagnose_cluster(cluster, None).await;
            *cache = Some((cluster, clock.now(), Arc::new(health)));
        }
        cache.as_ref().expect("it was just filled").2.clone()
    }

    /// Ranks the active timelines of the request's cluster.
    pub(crate) async fn list_worst_timelines(
        &self,
        request: &ListWorstTimelinesRequest,
    ) -> Result<ListWorstTimelinesResponse, Status> {
        let cluster = self
            .broker
            .resolve_cluster(&request.cluster)?
            .unwrap_or_default();
        let has_all_log_nodes =
            !self.broker.is_rebuilding() && self.diagnose_nodes(cluster, None).has_all_log_nodes();
        self.broker
            .list_worst_timelines(request, has_all_log_nodes)
            .await
    }

    /// Returns why another broker must not stop yet.
    pub(crate) fn find_backlog(&self) -> Option<String> {
        let count_nodes = |cluster| {
            let health = self.diagnose_nodes(cluster, None);
            (health.timeline_count).map(|_| health.count_disconnected_nodes())
        };
        let counts = self.list_clusters().into_iter().filter_map(count_nodes);
        match counts.max() {
            None => Some("no node has reported".to_owned()),
            Some(0) => None,
            Some(count) => Some(format!("fleet_disconnected_nodes is {count}")),
        }
    }

    /// Uses `roster` unless the nodes have sent a newer one.
    fn diagnose_nodes(&self, cluster: ClusterId, roster: Option<Roster>) -> FleetHealth {
        let (sessions, now) =
            (self.broker).access_router(|router, now| (router.list_nodes(now, cluster), now));
        let mut health = self.access_board(cluster, |board| {
            let rosters = board.get_roster().into_iter().chain(&roster);
            diagnose_fleet(FleetObservation {
                now,
                roster: rosters.max_by_key(|roster| roster.version),
                board,
                sessions: &sessions,
                is_complete: !self.broker.is_rebuilding(),
            })
        });
        let refusals = (self.broker).access_router(|router, _| router.list_refusals(cluster));
        let create_finding =
            |(node, error)| Finding::new(Cause::BrokerRefused, error).with_node(node);
        health.add_node_findings(refusals.into_iter().map(create_finding).collect());
        let revoked_key_count = self.transport.get_revoked_key_count() as u64;
        health.add_node_findings(self.access_board(cluster, |board| {
            diagnose_credentials(board.iter_current_reports(now), revoked_key_count)
        }));
        health
    }

    async fn diagnose_cluster(&self, cluster: ClusterId, roster: Option<Roster>) -> FleetHealth {
        let mut health = self.diagnose_nodes(cluster, roster);
        if let Some(census) = self.access_board(cluster, |board| health.start_census(board)) {
            let mut scan = LagScan::new(cluster, 0);
            scan.census = Some(census);
            let _permit = self.broker.scan_permits.acquire().await;
            self.broker.complete_scan(&mut scan).await;
            health.finish_census(scan.census.unwrap_or_default());
        }
        let revoked_key_count = self.transport.get_revoked_key_count() as u64;
        health.add_findings(self.gateways.diagnose_gateways(cluster, revoked_key_count));
        let seconds = self.transport.get_certificate_seconds();
        health.add_findings(seconds.and_then(|it| diagnose_certificate(it, "the broker's")));
        health.add_findings(self.transport.find_revocation_file_error().map(|error| {
            Finding::new(
                Cause::RevocationFileInvalid,
                format!("the broker's: {error}"),
            )
        }));
        health
    }

    /// If `needs_details`, later calls also get what only the timeline's replicas know.
    pub(crate) fn diagnose_timeline(
        &self,
        cluster: ClusterId,
        fleet: &FleetHealth,
        view: &TimelineView,
        needs_details: bool,
    ) -> TimelineHealth {
        let now = self.broker.clock.now();
        diagnose_timeline(&self.access_board(cluster, |board| {
            if needs_details {
                board.watch_timeline(now, view.timeline);
            }
            TimelineObservation::from_broker(now, board, fleet, view)
        }))
    }

    pub(crate) fn access_board<T>(
        &self,
        cluster: ClusterId,
        access: impl FnOnce(&mut HealthBoard) -> T,
    ) -> T {
        match self.boards.lock().get_mut(&cluster) {
            Some(board) => access(board),
            None => access(&mut HealthBoard::default()),
        }
    }
}

#[tonic::async_trait]
impl fleet_health_server::FleetHealth for HealthService {
    async fn report_health(
        &self,
        request: Request<HealthDocument>,
    ) -> Result<Response<HealthDocument>, Status> {
        let identity = self.transport.get_identity(&request)?;
        let report: NodeReport = request.get_ref().parse_value()?;
        let (cluster, node) = (report.cluster, report.node);
        let owners = [Identity::LogNode(node), Identity::PageServer(node)];
        if !owners.contains(&identity) && identity != Identity::Unrestricted {
            return Err(Status::permission_denied(format!(
                "the certificate of {identity} does not permit reporting as node {node}"
            )));
        }
        let (mut boards, now) = (self.boards.lock(), self.broker.clock.now());
        let receipt = (boards.entry(cluster).or_default()).handle_report(now, report);
        if boards.len() > MAX_CLUSTER_COUNT {
            let oldest = (boards.iter()).min_by_key(|(_, board)| board.get_last_report_time());
            let oldest = *oldest.expect("the map is not empty").0;
            boards.remove(&oldest);
        }
        Ok(Response::new(HealthDocument::from_value(&receipt)))
    }

    async fn get_fleet_health(
        &self,
        request: Request<GetFleetHealthRequest>,
    ) -> Result<Response<HealthDocument>, Status> {
        authorize_fleet_view(self.transport.get_identity(&request)?)?;
        let GetFleetHealthRequest {
            cluster,
            roster,
            store_name_hash,
        } = request.into_inner();
        let roster = roster.map(|it| it.parse_value()).transpose()?;
        let cluster = match store_name_hash.and_then(|hash| self.find_cluster_by_store(hash)) {
            Some(id) if cluster.is_empty() => id,
            _ => self.resolve_cluster(&cluster)?,
        };
        let health = self.diagnose_cluster(cluster, roster).await;
        Ok(Response::new(HealthDocument::from_value(&health)))
    }
}
