//! The catalog services of a log node or page server: see `catalog.proto`.

mod changes;
mod encoder;
mod link;
mod parts;
mod relay;
mod watch;

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status, Streaming};
use walbroker_core::flow::{Account, Reservation};
use walbroker_core::{FormatLevel, NodeId, TenantId};
use walbroker_proto::catalog::{MAX_BULK_BYTES, MAX_REQUEST_BYTES, RequestFilter};
use walbroker_proto::v1::catalog_relay_server::{CatalogRelay, CatalogRelayServer};
use walbroker_proto::v1::catalog_server::{Catalog, CatalogServer};
use walbroker_proto::v1::{
    CatalogUpdate, ChainUpdate, ChangeCatalogRequest, ChangeCatalogResponse, ProposeChangeRequest,
    WatchCatalogRequest,
};
use walbroker_proto::{Identity, Routes, Transport, create_stream_response};
use walbroker_remote_store::{CatalogClient, CatalogFollower, StoreSettings};

use self::changes::{ChangeRoute, MAX_PROPOSAL_COUNT};
use self::encoder::UpdateEncoder;
use self::link::{ChainLink, receive_update};
use self::relay::{Committers, connect_catalog_relay};

type ResponseStream<T> = BoxStream<'static, Result<T, Status>>;

/// Links `catalog` to the other nodes, and adds the catalog services to `routes`. They need no
/// registration, so a node can serve them while it registers.
///
/// # Panics
/// If `catalog` was not opened on a store.
pub fn add_catalog_services(
    routes: Routes,
    catalog: &CatalogClient,
    transport: &Transport,
    store: &StoreSettings,
    node: NodeId,
) -> Routes {
    connect_catalog_relay(catalog, transport, store, node);
    let follower = catalog.find_follower().expect("a node has the store");
    let service = Arc::new(CatalogService {
        follower: follower.clone(),
        committers: Arc::new(Committers::new(transport, store)),
        transport: transport.clone(),
        store: store.format_name(),
        encoder: Arc::default(),
        watch_permits: Mutex::default(),
        total_watch_permits: Arc::new(Semaphore::new(watch::MAX_WATCH_COUNT)),
        proposal_permits: Arc::new(Semaphore::new(MAX_PROPOSAL_COUNT)),
    });
    let public =
        CatalogServer::from_arc(service.clone()).max_decoding_message_size(MAX_REQUEST_BYTES);
    let filtered = service.clone();
    let public = RequestFilter {
        service: public,
        authorize: move |method: &str, request: &Request<()>| {
            let identity = match method {
                "WatchCatalog" => filtered.transport.get_identity(request)?,
                _ => filtered.require_operator(request)?,
            };
            Ok(filtered.create_reservation(identity))
        },
    };
    let relay =
        CatalogRelayServer::from_arc(service.clone()).max_decoding_message_size(MAX_BULK_BYTES);
    // A tenant must not make use of the higher size limit.
    let authorize = move |request: Request<()>| service.require_operator(&request).map(|_| request);
    routes
        .add_service(public)
        .add_restricted_service(relay, authorize)
}

struct CatalogService {
    follower: Arc<CatalogFollower>,
    committers: Arc<Committers>,
    transport: Transport,
    store: String,
    encoder: Arc<UpdateEncoder>,
    /// Has an entry for each tenant that has watched, and one for all other callers.
    watch_permits: Mutex<FxHashMap<Option<TenantId>, watch::TenantPermits>>,
    total_watch_permits: Arc<Semaphore>,
    proposal_permits: Arc<Semaphore>,
}

impl CatalogService {
    /// Admits administrators and nodes, which have write access to the store anyway.
    fn require_operator<T>(&self, request: &Request<T>) -> Result<Identity, Status> {
        match self.transport.get_identity(request)? {
            identity @ (Identity::Unrestricted
            | Identity::Admin
            | Identity::LogNode(_)
            | Identity::PageServer(_)
            | Identity::Gateway(_)) => Ok(identity),
            identity => Err(Status::permission_denied(format!(
                "permission denied: only admin changes the catalog, but the certificate names {identity}"
            ))),
        }
    }

    fn create_reservation(&self, identity: Identity) -> Reservation {
        self.transport
            .get_memory_budget()
            .create_reservation(Account::Catalog(identity.into()))
    }

    /// Refuses a caller that expects another node at this address. An empty value is not compared.
    fn check_origin(&self, cluster: &str, store: &str) -> Result<(), Status> {
        let own_cluster = self.follower.get_head().get_cluster_id().to_string();
        for (name, expected, actual) in [
            ("cluster", cluster, &own_cluster),
            ("store", store, &self.store),
        ] {
            if !expected.is_empty() && expected != actual {
                return Err(Status::not_found(format!(
                    "the node's {name} is {actual}, but the caller's is {expected}"
                )));
            }
        }
        Ok(())
    }
}

#[tonic::async_trait]
impl Catalog for CatalogService {
    type WatchCatalogStream = ResponseStream<CatalogUpdate>;
    type ChangeCatalogStream = ResponseStream<ChangeCatalogResponse>;

    async fn watch_catalog(
        &self,
        request: Request<Streaming<WatchCatalogRequest>>,
    ) -> Result<Response<Self::WatchCatalogStream>, Status> {
        let identity = self.transport.get_identity(&request)?;
        self.start_watch(identity, request.into_inner())
            .map(create_stream_response)
    }

    async fn change_catalog(
        &self,
        request: Request<ChangeCatalogRequest>,
    ) -> Result<Response<Self::ChangeCatalogStream>, Status> {
        self.start_change(request.into_inner(), ChangeRoute::Public, false)
            .map(Response::new)
    }
}

#[tonic::async_trait]
impl CatalogRelay for CatalogService {
    type RelayChainStream = ResponseStream<ChainUpdate>;
    type ProposeChangeStream = ResponseStream<ChangeCatalogResponse>;

    async fn relay_chain(
        &self,
        request: Request<Streaming<ChainUpdate>>,
    ) -> Result<Response<Self::RelayChainStream>, Status> {
        let may_be_node = self.require_operator(&request)? != Identity::Admin;
        let mut updates = request.into_inner();
        let hello = receive_update(&mut updates).await?;
        if hello.cluster.is_empty() || hello.store.is_empty() {
            return Err(Status::invalid_argument(
                "the first message needs cluster and store",
            ));
        }
        // Nodes that spell their store differently still verify each other's batches.
        let store = if hello.node.is_some() {
            ""
        } else {
            &hello.store
        };
        self.check_origin(&hello.cluster, store)?;
        let (link, outgoing) = ChainLink::new(self.follower.clone(), self.store.clone());
        let outgoing = outgoing.map(Ok).chain(stream::iter([Err(Status::aborted(
            "the node has closed the link",
        ))]));
        let failure = stream::once(async move {
            let Err(status) = link.handle_updates(hello, updates, may_be_node).await;
            Err(status)
        });
        Ok(Response::new(stream::select(outgoing, failure).boxed()))
    }

    async fn propose_change(
        &self,
        request: Request<ProposeChangeRequest>,
    ) -> Result<Response<Self::ProposeChangeStream>, Status> {
        let ProposeChangeRequest {
            change,
            store,
            max_format_level,
            accepts_pending,
        } = request.into_inner();
        let max_level = FormatLevel::from_message(max_format_level);
        self.check_origin("", &store)?;
        let route = if store.is_empty() {
            ChangeRoute::Forwarded(max_level)
        } else {
            ChangeRoute::Local(max_level)
        };
        self.start_change(change.unwrap_or_default(), route, accepts_pending)
            .map(Response::new)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use walbroker_catalog::CatalogScope;
    use walbroker_client::{Client, ClientSettings};
    use walbroker_core::flow::MemoryOwner;
    use walbroker_remote_store::{RemoteStore, initialize_cluster};

    use super::*;

    #[tokio::test]
    async fn listing_is_answered_while_idle_watches_fill_the_callers_memory_share() {
        let (directory, transport) = (tempfile::tempdir().unwrap(), Transport::default());
        let settings = StoreSettings::from_directory(&directory);
        let store = RemoteStore::open(&settings).unwrap();
        initialize_cluster(&store).await.unwrap();
        let catalog = (CatalogClient::open(store, CatalogScope::All, None).await).unwrap();
        let routes = add_catalog_services(
            Routes::default(),
            &catalog,
            &transport,
            &settings,
            NodeId(1),
        );
        let (budget, account) = (
            transport.get_memory_budget(),
            Account::Catalog(MemoryOwner::Operator),
        );
        let reservation = budget
            .try_reserve(account, budget.get_limit(account) / 2)
            .unwrap();
        assert!(!reservation.has_capacity());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let settings = ClientSettings {
            timeout: Duration::from_secs(60),
            ..ClientSettings::from_nodes([listener.local_addr().unwrap()])
        };
        let shutdown = std::future::pending();
        tokio::spawn(async move { transport.serve_routes(listener, routes, shutdown).await });
        let _idle_client = Client::connect(&settings).await.unwrap();
        Client::connect(&settings).await.unwrap();
    }
}
