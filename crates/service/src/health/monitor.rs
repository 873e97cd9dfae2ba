//! The tasks of a health monitor, and the `NodeHealth` service, which works without a broker.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Channel;
use tonic::{Request, Response, Status};
use walbroker_core::{FormatLevel, NodeId, SegmentIndex, TenantId, TimelineId};
use walbroker_health::{
    Cause, Finding, NodeReport, Probe, ProcessFacts, REPORT_INTERVAL, ReplicaDetail, ReportReceipt,
    Roster, TimelineFinding, diagnose_process,
};
use walbroker_proto::v1::fleet_health_client::FleetHealthClient;
use walbroker_proto::v1::node_health_server::{NodeHealth, NodeHealthServer};
use walbroker_proto::v1::{
    FindMissingSegmentRequest, FindMissingSegmentResponse, GetNodeHealthRequest, HealthDocument,
};
use walbroker_proto::{Identity, Transport, format_error_chain};
use walbroker_remote_store::{CatalogClient, StoreError, StoreSettings};

use super::probes::{probe_node, probe_store};
use super::{Inspection, ProcessHealth};
use crate::{FleetSettings, Liveness, ServiceContext};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A node that has just started or moved must soon stop counting as unreachable.
const PROBE_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Old connections survive a firewall rule or an expired certificate, but new ones for every probe
/// cost a busy node several percent of its processor time.
const PROBE_CONNECTION_LIFETIME: Duration = Duration::from_secs(10);
/// How many timelines without a consumer a report names, beside the requested ones.
const MAX_UNCONSUMED_COUNT: usize = 64;
/// Keeps a report below the broker's limit of 2 MiB. It suffices for 270 log nodes in three racks.
const MAX_GROUP_COUNT: usize = 8192;

/// The connections of the last successful probes, by node and address.
type Channels = FxHashMap<(NodeId, String), Channel>;

/// A handle to the monitor of one log node or page server.
#[derive(Clone)]
pub struct HealthMonitor {
    transport: Transport,
    node: NodeId,
    process: u64,
    store_name_hash: u64,
    health: ProcessHealth,
    liveness: Liveness,
    /// Whether the last inspection has timed out.
    has_timed_out: Arc<AtomicBool>,
    catalog: CatalogClient,
    inspections: mpsc::Sender<Inspection>,
    probes: Arc<Mutex<Vec<Probe>>>,
    /// The addresses of the brokers that ignore hibernating timelines.
    old_brokers: Arc<Mutex<BTreeSet<String>>>,
    /// The result of the last inspection.
    facts: Arc<Mutex<ProcessFacts>>,
}

impl HealthMonitor {
    /// Starts the monitor, which runs until the returned tasks are dropped. The node's event loop
    /// answers the returned inspections.
    pub fn start(
        context: &ServiceContext,
        settings: &FleetSettings,
        store: &StoreSettings,
        catalog: CatalogClient,
    ) -> (
        NodeHealthServer<Self>,
        mpsc::Receiver<Inspection>,
        JoinSet<()>,
    ) {
        let (inspections, receiver) = mpsc::channel(1);
        let monitor = Self {
            transport: context.transport.clone(),
            node: settings.id,
            process: rand::random(),
            store_name_hash: NodeReport::hash_store_name(&store.format_name()),
            health: context.health.clone(),
            liveness: context.liveness.clone(),
            has_timed_out: Arc::default(),
            catalog,
            inspections,
            probes: Arc::default(),
            old_brokers: Arc::default(),
            facts: Arc::default(),
        };
        let mut tasks = JoinSet::new();
        for address in &settings.brokers {
            tasks.spawn(monitor.clone().send_reports(address.clone()));
        }
        tasks.spawn(monitor.clone().probe_nodes());
        let (transport, brokers) = (monitor.transport.clone(), settings.brokers.clone());
        tasks.spawn(crate::exchange_revocations(
            transport,
            brokers,
            monitor.catalog.clone(),
        ));
        tasks.spawn(probe_store(monitor.node, monitor.catalog.clone()));
        (NodeHealthServer::new(monitor), receiver, tasks)
    }

    /// Returns the node's last findings, without asking the event loop.
    fn get_last_report(&self) -> NodeReport {
        NodeReport {
            process: self.process,
            findings: self.health.get_findings(),
            revoked_key_count: self.transport.get_revoked_key_count() as u64,
            ..NodeReport::new(self.node, &self.catalog.get_catalog())
        }
    }

    /// Returns the report for a client of `tenant`. It costs the event loop nothing, and names no
    /// other tenant's timeline.
    fn build_tenant_report(&self, tenant: TenantId, timeline: Option<TimelineId>) -> NodeReport {
        let mut report = self.get_last_report();
        (report.timeline_count, report.replica_count) = (None, 0);
        (report.findings.iter_mut()).for_each(|finding| finding.detail.clear());
        let Some(timeline) = timeline else {
            return report;
        };
        let (catalog, facts) = (self.catalog.get_catalog(), self.facts.lock());
        let log_node = facts.log_node.as_ref();
        let limit = log_node.and_then(|it| it.limited_tenants.get(&tenant));
        let mut findings = Vec::from_iter(limit.map(|it| Finding::new(Cause::RateLimited, it)));
        if (catalog.get_timeline(timeline)).is_some_and(|spec| spec.tenant == tenant) {
            let problems = (log_node.iter().flat_map(|it| &it.replica_problems))
                .chain(&facts.stream_problems)
                .filter(|(id, cause, _)| *id == timeline && *cause != Cause::RateLimited);
            findings.extend(problems.map(|(_, cause, _)| Finding::new(*cause, "")));
            let members = log_node.and_then(|it| it.unconsumed_timelines.get(&timeline));
            (report.unconsumed_timelines).extend(members.map(|it| (timeline, *it)));
            let members = log_node.and_then(|it| it.unstreamed_timelines.get(&timeline));
            (report.unstreamed_timelines).extend(members.map(|it| (timeline, *it)));
            if let Some(absence) = log_node.and_then(|it| it.absent_ingestions.get(&timeline)) {
                let entry = report.absent_ingestions.entry(timeline).or_default();
                entry.kind = absence.kind;
            }
        }
        report.timeline_findings = (findings.into_iter())
            .map(|finding| TimelineFinding { timeline, finding })
            .collect();
        report
    }

    /// Returns a report if the event loop is blocked. A pause of the whole process also leaves an
    /// old tick, so an inspection must have timed out too.
    fn build_stall_report(&self) -> Option<NodeReport> {
        let duration = self.liveness.get_stall_duration();
        (self.has_timed_out.load(Relaxed) && duration >= REQUEST_TIMEOUT).then(|| {
            let detail = format!("for {} s", duration.as_secs());
            let finding = Finding::new(Cause::EventLoopStalled, detail).with_node(self.node);
            self.health.set_findings(vec![finding]);
            NodeReport {
                probes: self.probes.lock().clone(),
                ..self.get_last_report()
            }
        })
    }

    /// Describes `timelines` from the catalog, for a node that has no replicas.
    fn describe_timelines(&self, timelines: &[TimelineId]) -> Vec<ReplicaDetail> {
        let catalog = self.catalog.get_catalog();
        (timelines.iter().filter_map(|id| catalog.get_timeline(*id)))
            .map(|spec| ReplicaDetail {
                spec,
                consumer_node: catalog.get_consumer_node(spec.consumer),
                stream_epoch: Default::default(),
                is_streaming: false,
                is_hibernating: false,
            })
            .collect()
    }

    /// Diagnoses the node. Returns `None` if its event loop does not answer, and is not yet known
    /// to be blocked.
    async fn build_report(
        &self,
        timelines: Vec<TimelineId>,
        needs_tails: bool,
    ) -> Option<NodeReport> {
        if !needs_tails && let Some(report) = self.build_stall_report() {
            return Some(report);
        }
        let (reply, answer) = oneshot::channel();
        let inspection = Inspection {
            timelines: timelines.clone(),
            needs_tails,
            findings: self.health.get_findings(),
            reply,
        };
        let exchange = async {
            self.inspections.send(inspection).await.ok()?;
            answer.await.ok()
        };
        let result = timeout(REQUEST_TIMEOUT, exchange).await;
        self.has_timed_out.store(result.is_err(), Relaxed);
        let mut facts = result.ok()??;
        facts.requested_timelines = timelines;
        let store = self.catalog.get_store();
        facts.certificate_seconds = self.transport.get_certificate_seconds();
        facts.store_failure = store.find_failure();
        (facts.conditions).extend(self.health.conditions.borrow().clone());
        if let Some(error) = self.transport.find_revocation_file_error() {
            (facts.conditions).push((Cause::RevocationFileInvalid, error));
        }
        if let Some(address) = self.old_brokers.lock().first()
            && self.catalog.get_catalog().get_format_level() > FormatLevel::POSITIONAL
        {
            let detail = format!("the broker at {address} supports only level 1: upgrade it");
            (facts.conditions).push((Cause::IncompleteView, detail));
        }
        let follower = self.catalog.find_follower();
        if let Some(version) = follower.and_then(|it| it.get_health().overdue_version) {
            (facts.conditions).push((Cause::CatalogUnverified, format!("version {version}")));
        }
        let (findings, timeline_findings) = diagnose_process(&facts);
        let findings = findings.into_iter().map(|it| it.with_node(self.node));
        self.health.set_findings(findings.collect());
        let mut report = NodeReport {
            timeline_findings,
            probes: self.probes.lock().clone(),
            ..self.get_last_report()
        };
        if let Some(node) = &mut facts.log_node {
            (report.tails, report.is_excluded) = (node.tails.take(), node.is_excluded);
            report.replicas = std::mem::take(&mut node.replicas);
            report.uncompared_timelines = node.uncompared_timelines.drain(..).collect();
            report.unconfirmed_peers = std::mem::take(&mut node.unconfirmed_peers);
            report.silent_peers = std::mem::take(&mut node.silent_peers);
            report.moves = std::mem::take(&mut node.moves);
            for (all, sample) in [
                (&node.unconsumed_timelines, &mut report.unconsumed_timelines),
                (&node.unstreamed_timelines, &mut report.unstreamed_timelines),
            ] {
                let requested =
                    (facts.requested_timelines.iter()).filter_map(|it| all.get_key_value(it));
                sample.extend(all.iter().take(MAX_UNCONSUMED_COUNT).chain(requested));
            }
            report.absent_ingestions = node.absent_ingestions.clone();
        } else {
            report.replicas = self.describe_timelines(&facts.requested_timelines);
        }
        *self.facts.lock() = facts;
        Some(report)
    }

    async fn send_reports(self, address: String) {
        // The progress client reports a malformed address.
        let connect = || {
            self.transport
                .create_lazy_channel(&address, Identity::Broker)
        };
        let (mut channel, mut receipt) = (None, None::<ReportReceipt>);
        let mut conditions = self.health.conditions.subscribe();
        loop {
            let request = receipt.take().unwrap_or(ReportReceipt {
                needs_roster: true,
                needs_groups: Some(true),
                watched_timelines: Vec::new(),
            });
            if let Some(mut report) = self.build_report(request.watched_timelines, false).await
                && let Some(current) = channel.take().or_else(|| connect().ok())
            {
                let catalog = self.catalog.get_catalog();
                report.store_name_hash = Some(self.store_name_hash);
                report.roster = request.needs_roster.then(|| Roster::new(&catalog));
                if request.needs_groups == Some(true) {
                    let facts = self.facts.lock();
                    let groups = facts.log_node.as_ref().map(|node| &node.groups);
                    report.groups = groups
                        .filter(|groups| groups.len() <= MAX_GROUP_COUNT)
                        .cloned();
                }
                let mut client = FleetHealthClient::new(current.clone());
                let call = client.report_health(HealthDocument::from_value(&report));
                // A connection to a machine that has lost power would hang for minutes.
                if let Ok(result) = timeout(REQUEST_TIMEOUT, call).await {
                    channel = Some(current);
                    receipt = result.and_then(|it| it.get_ref().parse_value()).ok();
                }
            }
            match receipt.as_ref().is_some_and(|it| it.needs_groups.is_none()) {
                true => self.old_brokers.lock().insert(address.clone()),
                false => self.old_brokers.lock().remove(&address),
            };
            if !receipt.as_ref().is_some_and(|it| it.needs_roster) {
                _ = timeout(REPORT_INTERVAL, conditions.changed()).await;
            }
        }
    }

    async fn probe_nodes(self) {
        let (mut channels, mut connection_time) = (Channels::default(), Instant::now());
        loop {
            if connection_time.elapsed() >= PROBE_CONNECTION_LIFETIME {
                (channels, connection_time) = (Channels::default(), Instant::now());
            }
            let roster = Roster::new(&self.catalog.get_catalog());
            let specs = roster.list_probed_nodes(self.node);
            let results = join_all(specs.into_iter().map(async |spec| {
                let key = (spec.id, spec.address.clone());
                let probe = probe_node(&self.transport, spec, channels.get(&key).cloned());
                let result = match timeout(REQUEST_TIMEOUT, probe).await {
                    Ok(result) => result.map_err(|error| format_error_chain(error.as_ref())),
                    Err(_) => Err(format!("no answer within {REQUEST_TIMEOUT:?}")),
                };
                (key, result)
            }));
            let results = results.await;
            let probes = Vec::from_iter(results.iter().map(|((node, address), result)| Probe {
                node: *node,
                address: address.clone(),
                error: result.as_ref().err().cloned(),
            }));
            channels = (results.into_iter())
                .filter_map(|(key, result)| Some((key, result.ok()?)))
                .collect();
            let interval = match probes.iter().any(|probe| probe.error.is_some()) {
                true => PROBE_RETRY_INTERVAL,
                false => PROBE_INTERVAL,
            };
            *self.probes.lock() = probes;
            sleep(interval).await;
        }
    }
}

#[tonic::async_trait]
impl NodeHealth for HealthMonitor {
    async fn find_missing_segment(
        &self,
        request: Request<FindMissingSegmentRequest>,
    ) -> Result<Response<FindMissingSegmentResponse>, Status> {
        let identity = self.transport.get_identity(&request)?;
        if !matches!(identity, Identity::Unrestricted | Identity::Admin) {
            return Err(Status::permission_denied(format!(
                "{identity} is not an administrator"
            )));
        }
        let request = request.into_inner();
        let timeline = (request.timeline.parse())
            .map_err(|_| Status::invalid_argument("timeline is not a timeline id"))?;
        let store = self.catalog.get_store();
        if store.get_suspension().is_active() {
            return Err(Status::unavailable("the node's store is suspended"));
        }
        let mut segments = SegmentIndex(request.start_index)..SegmentIndex(request.end_index);
        let to_status = |error: StoreError| Status::unavailable(error.to_string());
        let mut missing = store.skip_stored_segments(timeline, &mut segments).await;
        if let Ok(Some(index)) = missing {
            // An expiry precedes the deletion of its segments.
            let catalog = self.catalog.refresh_catalog().await.map_err(to_status)?;
            if let Some(spec) = catalog.get_timeline(timeline)
                && index < catalog.get_first_segment(&spec)
            {
                (segments.start, missing) = (catalog.get_first_segment(&spec), Ok(None));
            }
        }
        Ok(Response::new(FindMissingSegmentResponse {
            next_index: segments.start.0,
            is_missing: missing.map_err(to_status)?.is_some(),
        }))
    }

    async fn get_node_health(
        &self,
        request: Request<GetNodeHealthRequest>,
    ) -> Result<Response<HealthDocument>, Status> {
        let identity = self.transport.get_identity(&request)?;
        let timeline = request.get_ref().timeline.parse().ok();
        let report = if let Some(tenant) = identity.get_tenant_restriction() {
            self.build_tenant_report(tenant, timeline)
        } else {
            (self
                .build_report(Vec::from_iter(timeline), request.get_ref().needs_tails)
                .await)
                .ok_or_else(|| Status::unavailable("the node's event loop does not answer"))?
        };
        Ok(Response::new(HealthDocument::from_value(&report)))
    }
}

#[cfg(test)]
mod tests {
    use walbroker_catalog::CatalogScope;
    use walbroker_remote_store::{RemoteStore, StoreSettings, initialize_cluster};

    use super::*;

    #[tokio::test]
    async fn blocked_event_loop_is_reported_until_it_ticks() {
        let directory = tempfile::tempdir().unwrap();
        let settings = StoreSettings {
            store: Some(directory.path().display().to_string()),
            ..StoreSettings::default()
        };
        let store = RemoteStore::open(&settings).unwrap();
        initialize_cluster(&store).await.unwrap();
        let (inspections, mut receiver) = mpsc::channel(8);
        let monitor = HealthMonitor {
            old_brokers: Arc::default(),
            store_name_hash: 0,
            transport: Transport::default(),
            node: NodeId(1),
            process: 0,
            health: ProcessHealth::default(),
            liveness: Liveness::default(),
            has_timed_out: Arc::default(),
            catalog: CatalogClient::open(store, CatalogScope::All, None)
                .await
                .unwrap(),
            inspections,
            probes: Arc::default(),
            facts: Arc::default(),
        };
        monitor.liveness.record_tick();
        assert_eq!(monitor.build_report(Vec::new(), false).await, None);
        let report = monitor.build_report(Vec::new(), false).await.unwrap();
        assert!(report.findings[0].has_cause(Cause::EventLoopStalled));

        tokio::time::pause();
        monitor.liveness.record_tick();
        tokio::spawn(async move {
            while let Some(inspection) = receiver.recv().await {
                _ = inspection.reply.send(ProcessFacts::default());
            }
        });
        let report = monitor.build_report(Vec::new(), false).await.unwrap();
        assert_eq!(report.findings, []);
    }
}
