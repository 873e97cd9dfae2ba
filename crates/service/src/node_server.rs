//! The gRPC server of a log node or page server, which identifies its process while it starts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status};
use walbroker_core::admission::ProbeResult;
use walbroker_core::catalog::NodeRegistration;
use walbroker_core::{ClusterId, NodeId};
use walbroker_proto::v1::node_client::NodeClient;
use walbroker_proto::v1::{IdentifyProcessRequest, IdentifyProcessResponse, node_server};
use walbroker_proto::{DeferredRoutes, Routes, Transport, TransportError};

/// A process that is silent for this long counts as hung. It allows one retransmitted SYN.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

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
        cluster: ClusterId,
        registration: NodeRegistration,
        early_routes: Routes,
    ) -> Self {
        let service = IdentityService {
            transport: transport.clone(),
            response: IdentifyProcessResponse {
                cluster: Some(cluster.into()),
                node: registration.id.0,
                process: rand::random(),
                is_stalled: false,
            },
            is_stalled: Arc::default(),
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
        let request = async {
            let channel = self.service.transport.create_node_channel(address);
            let mut client = NodeClient::new(channel.ok()?);
            Some(client.identify_process(IdentifyProcessRequest {}).await)
        };
        let own = &self.service.response;
        match tokio::time::timeout(PROBE_TIMEOUT, request).await {
            Ok(Some(Ok(response))) => match response.into_inner() {
                answer if answer.process == own.process => ProbeResult::ThisProcess,
                answer if answer.cluster != own.cluster => ProbeResult::Foreign,
                answer if answer.is_stalled => ProbeResult::Silent,
                answer => ProbeResult::Node(NodeId(answer.node)),
            },
            _ => ProbeResult::Silent,
        }
    }
}

#[derive(Clone)]
struct IdentityService {
    transport: Transport,
    response: IdentifyProcessResponse,
    is_stalled: Arc<AtomicBool>,
}

#[tonic::async_trait]
impl node_server::Node for IdentityService {
    async fn identify_process(
        &self,
        request: Request<IdentifyProcessRequest>,
    ) -> Result<Response<IdentifyProcessResponse>, Status> {
        self.transport.get_identity(&request)?;
        Ok(Response::new(IdentifyProcessResponse {
            is_stalled: self.is_stalled.load(Relaxed),
            ..self.response
        }))
    }
}
