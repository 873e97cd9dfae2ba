//! The task that keeps a session with one log node open.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use tonic::{Code, Status};
use walbroker_catalog::Catalog;
use walbroker_core::protocol::{Hello, Response};
use walbroker_core::{Backoff, NodeId};
use walbroker_proto::log::{OpenError, ResponseReceiver, open_framed_session, open_session};
use walbroker_proto::{Identity, Transport, format_error_chain};

use super::{Connection, PoolEvent, SessionOptions};
use crate::catalog::wait_for_catalog;

/// The limit on name resolution, connecting, the hello and the first response together. It doubles
/// each time that it expires, so that a slow resolver or link still yields a session.
const OPEN_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(4), Duration::from_secs(16));

const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
const RECONNECT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), MAX_RECONNECT_DELAY);

/// Why there is no session with a log node.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("the first connection attempt has not completed")]
    Connecting,
    #[error("the node is removed or is not in the catalog")]
    NotInCatalog,
    #[error("the node's address has changed")]
    AddressChanged,
    #[error("no timeline needs the session")]
    Unused,
    #[error("{0}")]
    Connection(String),
    /// The port accepted the connection, which then failed before the session opened.
    #[error("handshake failed, possibly because --tls-directory is missing or wrong: {0}")]
    Handshake(String),
    #[error("no response within {0:?}")]
    Timeout(Duration),
    /// The log node ended the session with one of the codes that `log.proto` lists.
    #[error("{message} ({code:?})")]
    Ended { code: Code, message: String },
}

impl From<Status> for LinkError {
    fn from(status: Status) -> Self {
        match std::error::Error::source(&status) {
            Some(source) => Self::Connection(format_error_chain(source)),
            None => Self::Ended {
                code: status.code(),
                message: status.message().to_owned(),
            },
        }
    }
}

/// What the link tasks of one pool share.
pub(super) struct LinkContext {
    pub(super) transport: Transport,
    pub(super) catalog: watch::Receiver<Arc<Catalog>>,
    pub(super) options: SessionOptions,
    pub(super) events: mpsc::Sender<(NodeId, PoolEvent)>,
    /// Has an entry for each link task, which is `None` while its session is open.
    pub(super) errors: Mutex<FxHashMap<NodeId, Option<LinkError>>>,
    pub(super) requested_nodes: watch::Sender<FxHashSet<NodeId>>,
}

impl LinkContext {
    pub(super) async fn run_link(self: Arc<Self>, node: NodeId) {
        let mut requested_nodes = self.requested_nodes.subscribe();
        loop {
            drop(
                requested_nodes
                    .wait_for(|nodes| nodes.contains(&node))
                    .await,
            );
            let disconnected = async {
                drop(
                    requested_nodes
                        .wait_for(|nodes| !nodes.contains(&node))
                        .await,
                );
            };
            let address = find_address(&self.catalog.borrow(), node).map(str::to_owned);
            let changed = self.wait_for_address_change(node, address.as_deref());
            let Some(address) = &address else {
                self.errors
                    .lock()
                    .insert(node, Some(LinkError::NotInCatalog));
                changed.await;
                continue;
            };
            let mut link = Link {
                context: &self,
                node,
                address,
                is_open: false,
                open_timeout_count: 0,
            };
            tokio::select! {
                () = changed => link.close_session(LinkError::AddressChanged).await,
                () = disconnected => link.close_session(LinkError::Unused).await,
                never = link.run_sessions() => match never {},
            }
        }
    }

    async fn wait_for_address_change(&self, node: NodeId, address: Option<&str>) {
        let has_changed = |catalog: &Catalog| find_address(catalog, node) != address;
        wait_for_catalog(&mut self.catalog.clone(), has_changed).await
    }
}

fn find_address(catalog: &Catalog, node: NodeId) -> Option<&str> {
    Some(&catalog.require_node(node).ok()?.address)
}

struct Link<'a> {
    context: &'a LinkContext,
    node: NodeId,
    address: &'a str,
    /// Whether an `Opened` event still needs its `Closed` event.
    is_open: bool,
    open_timeout_count: u32,
}

impl Link<'_> {
    async fn run_sessions(&mut self) -> Infallible {
        let (mut backoff, mut session_backoff) = (RECONNECT_BACKOFF, RECONNECT_BACKOFF);
        loop {
            let start_time = Instant::now();
            let Err(error) = self.run_session().await;
            // A session ends the backoff of an outage, because a returning node reopens its sessions
            // at once. Consecutive sessions that fail right after they open still back off.
            if self.is_open {
                if start_time.elapsed() > MAX_RECONNECT_DELAY {
                    session_backoff.reset_delay();
                }
                backoff = session_backoff;
                session_backoff.next_delay();
            }
            self.close_session(error).await;
            tokio::time::sleep(backoff.next_delay().mul_f64(rand::random_range(0.5..1.0))).await;
        }
    }

    async fn run_session(&mut self) -> Result<Infallible, LinkError> {
        let timeout = OPEN_TIMEOUT.get_delay(self.open_timeout_count);
        let Ok(result) = tokio::time::timeout(timeout, self.connect_session()).await else {
            self.open_timeout_count += 1;
            return Err(LinkError::Timeout(timeout));
        };
        let (connection, receiver, responses) = result?;
        self.open_timeout_count = 0;
        self.context.errors.lock().insert(self.node, None);
        let (failure_sender, failure) = oneshot::channel();
        self.send_event(PoolEvent::Opened(connection, failure_sender, responses))
            .await;
        self.is_open = true;
        tokio::select! {
            error = failure => Err(error.unwrap_or(LinkError::Unused)),
            result = self.forward_responses(receiver) => result,
        }
    }

    /// The pool reads a framed session itself.
    async fn forward_responses(
        &self,
        receiver: Option<ResponseReceiver>,
    ) -> Result<Infallible, LinkError> {
        let Some(mut receiver) = receiver else {
            return std::future::pending().await;
        };
        loop {
            let responses = receiver.next_input().await?;
            self.send_event(responses.map_or(PoolEvent::SlowFrame, PoolEvent::Responses))
                .await;
        }
    }

    /// Returns the session with its first responses, which show that the log node accepted it.
    async fn connect_session(
        &self,
    ) -> Result<(Connection, Option<ResponseReceiver>, Vec<Response>), LinkError> {
        let LinkContext {
            transport,
            catalog,
            options,
            ..
        } = self.context;
        let hello = Hello {
            cluster: catalog.borrow().get_cluster_id(),
            target: self.node,
            role: options.role,
            heartbeat_interval: options.heartbeat_interval,
            permits_idling: options.permits_idling,
        };
        let server = Identity::LogNode(self.node);
        match open_framed_session(transport, self.address, hello).await {
            Ok((mut socket, response)) => {
                let catalog = catalog.borrow();
                let spec = catalog.get_node(self.node);
                socket.compresses_frames =
                    spec.is_some_and(|spec| transport.is_compressed(&spec.rack));
                return Ok((Connection::Framed(socket), None, vec![response]));
            }
            Err(OpenError::Unsupported) => {}
            Err(OpenError::Connection(error)) => {
                let cause = format!("cannot connect to {server} at {}: {error}", self.address);
                return Err(LinkError::Connection(cause));
            }
            Err(OpenError::Handshake(error)) => {
                return Err(LinkError::Handshake(error.to_string()));
            }
            Err(OpenError::Refused(status)) => return Err(status.into()),
        }
        let channel = transport
            .connect_channel(self.address, server)
            .await
            .map_err(|error| LinkError::Connection(format_error_chain(&error)))?;
        let (sender, mut receiver) =
            open_session(channel, hello)
                .await
                .map_err(|status| match status.into() {
                    LinkError::Connection(cause) => LinkError::Handshake(cause),
                    error => error,
                })?;
        let responses = receiver.next_batch().await?;
        Ok((Connection::Grpc(sender), Some(receiver), responses))
    }

    async fn close_session(&mut self, error: LinkError) {
        let node = self.node;
        self.context.errors.lock().insert(node, Some(error.clone()));
        if self.is_open {
            tracing::info!(%node, %error, "the session with a log node closed");
            self.send_event(PoolEvent::Closed).await;
            self.is_open = false;
        } else {
            tracing::debug!(%node, %error, "cannot open a session with a log node");
        }
    }

    /// Fails only after the pool is dropped, which also aborts this task.
    async fn send_event(&self, event: PoolEvent) {
        _ = self.context.events.send((self.node, event)).await;
    }
}
