//! The gRPC server of a log node or page server, which identifies its process while it starts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status};
use walbroker_catalog::registration::ProbeResult;
use walbroker_catalog::{Catalog, NodeRegistration, NodeSpec, NodeState};
use walbroker_core::{FormatLevel, NodeId};
use walbroker_proto::v1::node_client::NodeClient;
use walbroker_proto::v1::{
    IdentifyPeerRequest, IdentifyProcessRequest, IdentifyProcessResponse, node_server,
};
use walbroker_proto::{DeferredRoutes, Identity, Routes, Transport, TransportError};
use walbroker_remote_store::CatalogClient;

/// A process that is silent for this long counts as hung. It allows one retransmitted SYN.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// It delays a start only while all the asked peers are silent.
const PEER_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_PROBING_PEER_COUNT: usize = 5;

/// Dropping it closes the listener and every connection.
pub struct NodeServer {
    pub(crate) registration: NodeRegistration,
    /// True if the advertised address is the bound one, which needs no probe.
    is_bound_address: bool,
    service: IdentityService,
    routes: DeferredRoutes,
    shutdown: CancellationToken,
    task: JoinSet<Result<(), TransportError>>,
}

impl NodeServer {
    /// Serves `listener`. Requests that `early_routes` does not match wait for [`Self::set_routes`].
    pub fn start(
        transport: Transport,
        listener: TcpListener,
        catalog: CatalogClient,
        registration: NodeRegistration,
        early_routes: Routes,
    ) -> Self {
        let service = IdentityService {
            transport: transport.clone(),
            response: IdentifyProcessResponse {
                cluster: Some(catalog.get_catalog().get_cluster_id().into()),
                node: registration.id.0,
                process: rand::random(),
                is_stalled: false,
                is_starting: None,
                max_format_level: FormatLevel::LATEST.0,
            },
            is_stalled: Arc::default(),
            has_routes: Arc::default(),
            catalog,
        };
        let is_bound_address = (listener.local_addr())
            .is_ok_and(|address| address.to_string() == registration.address);
        let (all_routes, routes) = early_routes
            .add_service(node_server::NodeServer::new(service.clone()))
            .defer_remaining_services();
        let (shutdown, mut task) = (CancellationToken::new(), JoinSet::new());
        let cancelled = shutdown.clone().cancelled_owned();
        task.spawn(async move {
            transport
                .serve_routes(listener, all_routes, cancelled)
                .await
        });
        Self {
            registration,
            is_bound_address,
            service,
            routes,
            shutdown,
            task,
        }
    }

    /// Starts to serve the node's own service.
    pub fn set_routes(&self, routes: Routes) {
        self.routes.set_routes(routes);
        self.service.has_routes.store(true, Relaxed);
    }

    /// Returns the flag by which the node declares that it is hung and may be replaced.
    pub fn get_stall_flag(&self) -> Arc<AtomicBool> {
        self.service.is_stalled.clone()
    }

    /// Completes only if the server fails. Cancel-safe.
    pub async fn wait_for_failure(&mut self) -> anyhow::Result<()> {
        match self.task.join_next().await {
            Some(result) => Ok(result??),
            None => Ok(()),
        }
    }

    /// Closes every connection at once, and returns when the address is free.
    pub async fn abort_serving(&mut self) {
        self.task.shutdown().await;
    }

    /// Gives requests in flight a moment to finish.
    pub async fn stop_serving(&mut self) -> anyhow::Result<()> {
        self.shutdown.cancel();
        self.wait_for_failure().await
    }

    /// Finds who answers at `address`.
    pub(crate) async fn probe_address(&self, address: &str) -> ProbeResult {
        if self.is_bound_address && address == self.registration.address {
            return ProbeResult::ThisProcess;
        }
        self.classify_answer(self.service.identify_address(address).await)
    }

    /// Finds whom other nodes reach at the registered address of this node.
    pub(crate) async fn probe_through_peers(&self, catalog: &Catalog) -> ProbeResult {
        let node = self.registration.id;
        let generation = catalog.get_node(node).map_or(0, |spec| spec.generation.0);
        let is_peer = |spec: &&NodeSpec| spec.id != node && spec.state != NodeState::Removed;
        let mut peers = Vec::from_iter(catalog.iter_nodes().filter(is_peer));
        peers.shuffle(&mut rand::rng());
        let mut calls = FuturesUnordered::new();
        for spec in peers.into_iter().take(MAX_PROBING_PEER_COUNT) {
            calls.push(async move {
                let identity = Identity::from_node(spec.role, spec.id);
                let channel = (self.service.transport).create_lazy_channel(&spec.address, identity);
                let mut client = NodeClient::new(channel.ok()?);
                let call = client.identify_peer(IdentifyPeerRequest {
                    node: node.0,
                    generation,
                });
                timeout(PEER_PROBE_TIMEOUT, call).await.ok()?.ok()
            });
        }
        while let Some(answer) = calls.next().await {
            if answer.is_some() {
                return self.classify_answer(answer.map(Response::into_inner));
            }
        }
        ProbeResult::Silent
    }

    fn classify_answer(&self, answer: Option<IdentifyProcessResponse>) -> ProbeResult {
        let own = &self.service.response;
        match answer {
            Some(answer) if answer.process == own.process => ProbeResult::ThisProcess,
            Some(answer) if answer.cluster != own.cluster => ProbeResult::Foreign,
            Some(answer) if !answer.is_stalled => ProbeResult::Node(NodeId(answer.node)),
            _ => ProbeResult::Silent,
        }
    }
}

#[derive(Clone)]
struct IdentityService {
    transport: Transport,
    response: IdentifyProcessResponse,
    is_stalled: Arc<AtomicBool>,
    has_routes: Arc<AtomicBool>,
    catalog: CatalogClient,
}

impl IdentityService {
    async fn identify_address(&self, address: &str) -> Option<IdentifyProcessResponse> {
        let mut client = NodeClient::new(self.transport.create_node_channel(address).ok()?);
        let call = client.identify_process(IdentifyProcessRequest {});
        Some(timeout(PROBE_TIMEOUT, call).await.ok()?.ok()?.into_inner())
    }
}

#[tonic::async_trait]
impl node_server::Node for IdentityService {
    async fn identify_peer(
        &self,
        request: Request<IdentifyPeerRequest>,
    ) -> Result<Response<IdentifyProcessResponse>, Status> {
        let (node, catalog) = (NodeId(request.get_ref().node), self.catalog.get_catalog());
        let identity = self.transport.get_identity(&request)?;
        if ![
            Identity::Unrestricted,
            Identity::LogNode(node),
            Identity::PageServer(node),
        ]
        .contains(&identity)
        {
            return Err(Status::permission_denied(format!(
                "{identity} is not node {node}"
            )));
        }
        let generation = request.get_ref().generation;
        let spec = (catalog
            .get_node(node)
            .filter(|spec| spec.generation.0 == generation))
        .ok_or_else(|| {
            Status::not_found(format!("node {node} does not have generation {generation}"))
        })?;
        let answer = self.identify_address(&spec.address).await;
        answer
            .map(Response::new)
            .ok_or_else(|| Status::unavailable(format!("no node answers at {}", spec.address)))
    }

    async fn identify_process(
        &self,
        request: Request<IdentifyProcessRequest>,
    ) -> Result<Response<IdentifyProcessResponse>, Status> {
        self.transport.get_identity(&request)?;
        Ok(Response::new(IdentifyProcessResponse {
            is_stalled: self.is_stalled.load(Relaxed),
            is_starting: Some(!self.has_routes.load(Relaxed)),
            ..self.response
        }))
    }
}
