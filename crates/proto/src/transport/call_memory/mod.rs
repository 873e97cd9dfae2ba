//! Charges the gRPC calls of clients to the [`MemoryBudget`], for every service of a listener.
//!
//! | Memory | Account | While the account is full |
//! |---|---|---|
//! | A large request message | `Requests` | It waits. A stalled one ends its call. |
//! | Input that no handler has read | `Connections` | The socket is not read. |
//! | A call that no service counts | `Connections` | A stalled one ends. |
//! | Unsent responses | `Responses` | A call holds one message. A stalled connection is closed. |
//!
//! Above the burst limit of `Connections` or `Responses`, new calls are refused.

mod connection;
mod request_body;
mod response_body;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::transport::server::TlsConnectInfo;
use tonic::{Code, Extensions, Status};
use tower::ServiceExt;
use walbroker_core::flow::{Account, MemoryBudget, MemoryOwner, Reservation};

pub(super) use self::connection::ConnectionMemory;
use super::{Identity, Transport, message_stream};
use crate::log::STALL_TIMEOUT;

/// A stall takes this many consecutive checks, so that a pause of this process is not one.
const STALL_CHECK_COUNT: u32 = 2;
const STALL_CHECK_INTERVAL: Duration = STALL_TIMEOUT.checked_div(STALL_CHECK_COUNT).unwrap();

/// The task, the HTTP/2 stream and the codec buffers of a call.
const CALL_BYTES: usize = 8 << 10;
/// A reflection call also queues responses with whole file descriptors.
const REFLECTION_CALL_BYTES: usize = 128 << 10;

/// The paths by which a node is recognized without TLS. A full account must not cut it off.
const NODE_PATH_PREFIXES: [&str; 8] = [
    "/walbroker.v1.Broker/Session",
    "/walbroker.v1.CatalogRelay/",
    "/walbroker.v1.FleetHealth/ReportHealth",
    "/walbroker.v1.Node/",
    "/walbroker.v1.ObjectVerification/",
    "/walbroker.v1.Pages/CheckpointShard",
    "/walbroker.v1.Pages/ProbeServer",
    "/walbroker.v1.Revocations/",
];

/// What the two bodies of a client's call share.
struct Call {
    transport: Transport,
    connection: Arc<ConnectionMemory>,
    owner: MemoryOwner,
    /// Set once the service has answered. Its own limit on sessions or watches then counts the call.
    is_accepted: AtomicBool,
}

impl Call {
    fn get_budget(&self) -> &MemoryBudget {
        self.transport.get_memory_budget()
    }

    fn reserve_burst(&self, account: Account, byte_count: usize) -> Result<Reservation, Status> {
        let reservation = (self.get_budget()).try_reserve_burst(account, byte_count as u64);
        reservation.ok_or_else(|| {
            let usage = match account {
                Account::Requests(_) => "incomplete requests",
                Account::Responses(_) => "unread responses",
                _ => "open calls",
            };
            Status::resource_exhausted(format!(
                "the client's {usage} exceed its share of the node's memory"
            ))
        })
    }

    /// Returns the memory that the call holds until it ends.
    fn admit_call(&self, path: &str) -> Result<Option<Reservation>, Status> {
        (self.connection).admit_connection(&self.transport.tenant_connections, self.owner)?;
        self.reserve_burst(Account::Responses(self.owner), 0)?;
        let byte_count = match path {
            "/grpc.health.v1.Health/Watch" => CALL_BYTES,
            _ if path.starts_with("/grpc.reflection.") => REFLECTION_CALL_BYTES,
            _ => return Ok(None),
        };
        (self.reserve_burst(Account::Connections(self.owner), byte_count)).map(Some)
    }
}

/// Passes `request` to `services`, within the memory of its sender.
pub(super) async fn serve_call(
    transport: Transport,
    services: tonic::service::Routes,
    mut request: Request<Body>,
) -> Result<Response<Body>, Infallible> {
    let identity = match transport.identify_sender(request.extensions()) {
        // A certificate without an identity may still call health checks and reflection.
        Err(status) if status.code() == Code::Unauthenticated => None,
        Err(status) => return Ok(status.into_http()),
        Ok(identity) => Some(identity),
    };
    let call = identify_call(transport, identity, &request);
    let mut call_memory = None;
    if let Some(call) = &call {
        call_memory = match call.admit_call(request.uri().path()) {
            Ok(reservation) => reservation,
            Err(status) => return Ok(status.into_http()),
        };
        let headers = request.headers().iter();
        let header_bytes = headers.map(|(name, value)| name.as_str().len() + value.len());
        let call_bytes = CALL_BYTES + header_bytes.sum::<usize>();
        request = request.map(|body| request_body::charge_body(body, call.clone(), call_bytes));
    }
    let request = message_stream::share_session_body(request);
    let response = message_stream::replace_response_body(services.oneshot(request).await?);
    let Some(call) = call else {
        return Ok(response);
    };
    call.is_accepted.store(true, Ordering::Relaxed);
    Ok(response.map(|body| response_body::charge_body(body, call, call_memory)))
}

/// Returns `None` for a call on the connection of a node.
pub(super) fn find_connection(extensions: &Extensions) -> Option<&Arc<ConnectionMemory>> {
    let tls_connection = extensions.get::<TlsConnectInfo<_>>();
    (tls_connection.map(TlsConnectInfo::get_ref)).or(extensions.get())
}

fn identify_call(
    transport: Transport,
    identity: Option<Identity>,
    request: &Request<Body>,
) -> Option<Arc<Call>> {
    let connection = find_connection(request.extensions())
        .expect("tonic adds the connection's information to each request");
    let known_owner = identity.map(MemoryOwner::from);
    let owner = known_owner.unwrap_or(MemoryOwner::Operator);
    let has_prefix = |prefix: &&str| request.uri().path().starts_with(prefix);
    let is_node = Account::Requests(owner).is_reserved()
        || (known_owner == Some(MemoryOwner::Operator)
            && NODE_PATH_PREFIXES.iter().any(has_prefix));
    let is_charged = connection.set_owner((!is_node).then_some(owner));
    is_charged.then(|| {
        Arc::new(Call {
            transport,
            connection: connection.clone(),
            owner,
            is_accepted: AtomicBool::new(false),
        })
    })
}
