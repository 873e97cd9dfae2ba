//! The tasks of a health monitor, and the `NodeHealth` service, which works without a broker.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Channel;
use tonic::{Request, Response, Status};
use walbroker_core::catalog::NodeSpec;
use walbroker_core::health::{
    Cause, Finding, NodeReport, Probe, REPORT_INTERVAL, ReportReceipt, Roster, TimelineFinding,
    diagnose_process,
};
use walbroker_core::{NodeId, TenantId, TimelineId};
use walbroker_proto::v1::fleet_health_client::FleetHealthClient;
use walbroker_proto::v1::node_client::NodeClient;
use walbroker_proto::v1::node_health_server::{NodeHealth, NodeHealthServer};
use walbroker_proto::v1::{GetNodeHealthRequest, HealthDocument, IdentifyProcessRequest};
use walbroker_proto::{Identity, Transport, format_error_chain};
use walbroker_remote_store::CatalogClient;

use super::{Inspection, ProcessHealth};
use crate::{FleetSettings, ServiceContext};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A node that has just started or moved must soon stop counting as unreachable.
const PROBE_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Old connections survive a firewall rule or an expired certificate, but new ones for every probe
/// cost a busy node several percent of its processor time.
const PROBE_CONNECTION_LIFETIME: Duration = Duration::from_secs(10);

/// The connections of the last successful probes, by node and address.
type Channels = FxHashMap<(NodeId, String), Channel>;

/// A handle to the monitor of one log node or page server.
#[derive(Clone)]
pub struct HealthMonitor {
    transport: Transport,
    node: NodeId,
    process: u64,
    health: ProcessHealth,
    catalog: CatalogClient,
    inspections: mpsc::Sender<Inspection>,
    probes: Arc<Mutex<Vec<Probe>>>,
    /// As of the last inspection.
    limited_tenants: Arc<Mutex<FxHashMap<TenantId, String>>>,
}

impl HealthMonitor {
    /// Starts the monitor, which runs until the returned tasks are dropped. The node's event loop
    /// answers the returned inspections.
    pub fn start(
        context: &ServiceContext,
        settings: &FleetSettings,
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
            health: context.health.clone(),
            catalog,
            inspections,
            probes: Arc::default(),
            limited_tenants: Arc::default(),
        };
        let mut tasks = JoinSet::new();
        for address in &settings.brokers {
            tasks.spawn(monitor.clone().send_reports(address.clone()));
        }
        tasks.spawn(monitor.clone().probe_nodes());
        (NodeHealthServer::new(monitor), receiver, tasks)
    }

    /// Returns the node's last findings, without asking the event loop.
    fn get_last_report(&self) -> NodeReport {
        NodeReport {
            process: self.process,
            findings: self.health.get_findings(),
            ..NodeReport::new(self.node, &self.catalog.get_catalog())
        }
    }

    /// Diagnoses the node. Returns `None` if its event loop does not answer.
    async fn build_report(
        &self,
        timelines: Vec<TimelineId>,
        needs_tails: bool,
    ) -> Option<NodeReport> {
        let (reply, answer) = oneshot::channel();
        let inspection = Inspection {
            timelines,
            needs_tails,
            findings: self.health.get_findings(),
            reply,
        };
        let exchange = async {
            self.inspections.send(inspection).await.ok()?;
            answer.await.ok()
        };
        let mut facts = timeout(REQUEST_TIMEOUT, exchange).await.ok()??;
        let store = self.catalog.get_store();
        facts.certificate_seconds = self.transport.get_certificate_seconds();
        facts.store_failure = store.find_failure();
        facts.conditions = self
            .health
            .conditions
            .borrow()
            .clone()
            .into_iter()
            .collect();
        let (findings, timeline_findings) = diagnose_process(&facts);
        let findings = findings.into_iter().map(|it| it.with_node(self.node));
        self.health.set_findings(findings.collect());
        let log_node = facts.log_node.unwrap_or_default();
        *self.limited_tenants.lock() = log_node.limited_tenants;
        Some(NodeReport {
            timeline_findings,
            probes: self.probes.lock().clone(),
            replicas: log_node.replicas,
            tails: log_node.tails,
            ..self.get_last_report()
        })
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
                watched_timelines: Vec::new(),
            });
            if let Some(mut report) = self.build_report(request.watched_timelines, false).await
                && let Some(current) = channel.take().or_else(|| connect().ok())
            {
                let catalog = self.catalog.get_catalog();
                report.roster = request.needs_roster.then(|| Roster::new(&catalog));
                let mut client = FleetHealthClient::new(current.clone());
                let call = client.report_health(HealthDocument::from_value(&report));
                // A connection to a machine that has lost power would hang for minutes.
                if let Ok(result) = timeout(REQUEST_TIMEOUT, call).await {
                    channel = Some(current);
                    receipt = result.and_then(|it| it.get_ref().parse_value()).ok();
                }
            }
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
                let probe = self.probe_node(spec, channels.get(&key).cloned());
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

    /// Returns `channel`, or a new one if there is none.
    async fn probe_node(
        &self,
        spec: &NodeSpec,
        channel: Option<Channel>,
    ) -> anyhow::Result<Channel> {
        let (transport, identity) = (&self.transport, Identity::from_node(spec.role, spec.id));
        let channel = match channel {
            Some(channel) => channel,
            None => {
                if let Identity::LogNode(node) = identity {
                    transport.probe_session_port(&spec.address, node).await?;
                }
                transport.connect_channel(&spec.address, identity).await?
            }
        };
        let mut client = NodeClient::new(channel.clone());
        match client.identify_process(IdentifyProcessRequest {}).await {
            Ok(answer) if answer.get_ref().node == spec.id.0 => Ok(channel),
            Ok(answer) => anyhow::bail!("node {} answers there", answer.get_ref().node),
            Err(status) => anyhow::bail!("{}", status.message()),
        }
    }
}

#[tonic::async_trait]
impl NodeHealth for HealthMonitor {
    async fn get_node_health(
        &self,
        request: Request<GetNodeHealthRequest>,
    ) -> Result<Response<HealthDocument>, Status> {
        let identity = self.transport.get_identity(&request)?;
        let timeline = request.get_ref().timeline.parse().ok();
        let report = if let Identity::Writer(tenant) | Identity::Consumer(_, tenant) = identity {
            // It costs the event loop nothing, and names no other tenant's timeline.
            let mut report = self.get_last_report();
            (report.timeline_count, report.replica_count) = (None, 0);
            (report.findings.iter_mut()).for_each(|finding| finding.detail.clear());
            if let Some((timeline, detail)) = timeline.zip(self.limited_tenants.lock().get(&tenant))
            {
                let finding = Finding::new(Cause::RateLimited, detail);
                report.timeline_findings = vec![TimelineFinding { timeline, finding }];
            }
            report
        } else {
            (self
                .build_report(Vec::from_iter(timeline), request.get_ref().needs_tails)
                .await)
                .ok_or_else(|| Status::unavailable("the node's event loop does not answer"))?
        };
        Ok(Response::new(HealthDocument::from_value(&report)))
    }
}
