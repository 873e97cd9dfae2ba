//! The process-wide resources that a node receives at start.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use axum::Router;
use axum::extract::Request;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;
use walbroker_proto::Transport;

use crate::http_server::serve_http;
use crate::{
    EventLog, NodeSettings, Readiness, endpoints, initialize_logging, listen_for_shutdown,
};

/// The process-wide resources that a node receives at start.
#[derive(Clone)]
pub struct ServiceContext {
    pub transport: Transport,
    /// The registry behind `/metrics`. It prefixes each name with `walbroker_`.
    pub metrics: Arc<Mutex<Registry>>,
    /// The node sets it once it is registered and listening.
    pub readiness: Readiness,
    /// The event loop records its ticks in it.
    pub liveness: crate::Liveness,
    /// Cancelled by SIGTERM or Ctrl-C. The node then drains and returns.
    pub shutdown: CancellationToken,
    /// Cancelled by Ctrl-C. The node's drain then waits for no other node.
    pub interrupt: CancellationToken,
    pub event_log: EventLog,
    pub health: crate::ProcessHealth,
    node_routes: Arc<Mutex<Router>>,
}

impl ServiceContext {
    /// Creates a context without signal handlers, endpoints or event log, for an embedded node.
    pub fn new(transport: Transport) -> Self {
        let mut registry = Registry::with_prefix("walbroker");
        Self {
            transport,
            health: crate::ProcessHealth::new(&mut registry),
            metrics: Arc::new(Mutex::new(registry)),
            readiness: Readiness::default(),
            liveness: crate::Liveness::default(),
            shutdown: CancellationToken::new(),
            interrupt: CancellationToken::new(),
            event_log: EventLog::default(),
            node_routes: Arc::default(),
        }
    }

    /// Installs logging and signal handlers, opens the event log and serves the HTTP endpoints.
    pub async fn start(settings: &NodeSettings) -> anyhow::Result<Self> {
        initialize_logging(settings.log_format, settings.log_level.clone());
        crate::check_file_limit(0)?;
        let mut context = Self::new(Transport::new(&settings.transport)?);
        context.shutdown = listen_for_shutdown()?;
        context.interrupt = crate::shutdown::listen_for_interrupt()?;
        if let Some(path) = &settings.event_log {
            context.event_log = walbroker_remote_store::make_path_private(path)
                .and_then(|()| EventLog::open(path))
                .with_context(|| format!("cannot open event_log {}", path.display()))?;
        }
        if let Some(address) = settings.metrics_listen {
            context
                .serve_endpoints(address)
                .await
                .with_context(|| format!("cannot bind metrics_listen {address}"))?;
        }
        Ok(context)
    }

    /// Serves the HTTP endpoints in the background, and returns the bound address.
    pub async fn serve_endpoints(&self, address: SocketAddr) -> std::io::Result<SocketAddr> {
        let listener = TcpListener::bind(address).await?;
        let local_address = listener.local_addr()?;
        let node_routes = self.node_routes.clone();
        let router = endpoints::create_router(self.clone())
            .fallback(move |request: Request| node_routes.lock().clone().oneshot(request));
        tokio::spawn(serve_http(listener, router));
        Ok(local_address)
    }

    /// Serves the node's own `routes` beside the metrics and health endpoints.
    pub fn set_http_routes(&self, routes: Router) {
        *self.node_routes.lock() = routes;
    }
}
