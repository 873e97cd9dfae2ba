//! Asks log nodes to find this process's objects in their own store.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Channel;
use walbroker_core::catalog::{NodeSpec, NodeState};
use walbroker_core::progress::NodeRole;
use walbroker_core::store_verification::{
    MIN_HEDGE_DELAY, VerificationResult, VerificationRound, VerifierReply,
};
use walbroker_core::{NodeId, TimelineId};
use walbroker_proto::v1::VerifyObjectRequest;
use walbroker_proto::v1::object_verification_client::ObjectVerificationClient;
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::{CatalogClient, ObjectReference, StoreError};

/// Covers a verifier's read at the default `store_timeout`.
pub(super) const ROUND_TIMEOUT: Duration = Duration::from_secs(6);
/// After this time a writer stores the object again.
pub(super) const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// However short its timeout, a round reaches this many verifiers.
const MIN_VERIFIER_COUNT: u32 = 3;

/// Both ends of the `ObjectVerification` service in one process.
pub struct ObjectVerifier {
    pub(super) node: NodeId,
    pub(super) transport: Transport,
    pub(super) catalog: CatalogClient,
    is_trusted: AtomicBool,
    /// Orders the verifiers, so that processes spread over them.
    seed: u128,
    connections: Mutex<Connections>,
    /// Since when every round has failed. Meanwhile only the guard's checks start rounds.
    pub(super) failure_time: watch::Sender<Option<Instant>>,
}

#[derive(Default)]
struct Connections {
    /// By node and address.
    clients: FxHashMap<(NodeId, String), ObjectVerificationClient<Channel>>,
    /// The verifier of the last object, which is asked first.
    preferred_node: Option<NodeId>,
    call_duration: Duration,
}

impl ObjectVerifier {
    pub(super) fn new(
        node: NodeId,
        transport: Transport,
        catalog: CatalogClient,
        is_trusted: bool,
    ) -> Self {
        Self {
            node,
            transport,
            catalog,
            is_trusted: is_trusted.into(),
            seed: rand::random(),
            connections: Mutex::default(),
            failure_time: watch::Sender::default(),
        }
    }

    /// Succeeds once another log node has found `object`. After an error the object does not count,
    /// and the call may be repeated.
    pub async fn wait_for_verification(&self, object: &ObjectReference) -> Result<(), StoreError> {
        let mut failure_time = self.failure_time.subscribe();
        let rounds = async {
            loop {
                _ = failure_time.wait_for(Option::is_none).await;
                if self.run_round(object, ROUND_TIMEOUT).await == VerificationResult::Verified {
                    return;
                }
            }
        };
        timeout(VERIFICATION_TIMEOUT, rounds)
            .await
            .map_err(|_| StoreError::Unverified {
                key: object.key.clone(),
            })
    }

    pub(super) fn is_trusted(&self) -> bool {
        self.is_trusted.load(Relaxed)
    }

    pub(super) fn is_verifier(&self, spec: &NodeSpec) -> bool {
        spec.role == NodeRole::LogNode && spec.state != NodeState::Removed && spec.id != self.node
    }

    /// Asks one verifier after another, without cancelling those that are slow.
    pub(super) async fn run_round(
        &self,
        object: &ObjectReference,
        round_timeout: Duration,
    ) -> VerificationResult {
        let catalog = self.catalog.get_catalog();
        let (preferred_node, call_duration) = {
            let connections = self.connections.lock();
            (connections.preferred_node, connections.call_duration)
        };
        let mut nodes = Vec::from_iter(catalog.iter_nodes().filter(|spec| self.is_verifier(spec)));
        nodes.sort_by_cached_key(|spec| {
            let rank = TimelineId::from(self.seed).hash_with_node(spec.id);
            (Some(spec.id) == preferred_node, rank)
        });
        let hedge_delay = (MIN_HEDGE_DELAY + call_duration).min(round_timeout / MIN_VERIFIER_COUNT);
        let request = VerifyObjectRequest {
            cluster: catalog.get_cluster_id().to_string(),
            key: object.key.clone(),
            byte_count: object.digest.byte_count,
            checksum: object.digest.checksum,
        };
        let mut round = VerificationRound::new(self.is_trusted(), nodes.len());
        let collect_replies = async {
            let mut calls = FuturesUnordered::new();
            loop {
                if let Some(spec) = nodes.pop() {
                    calls.push(self.call_verifier(spec, request.clone()));
                }
                let answer = tokio::select! {
                    answer = calls.next() => answer?,
                    () = sleep(hedge_delay), if !nodes.is_empty() => None,
                };
                let Some((node, duration, reply)) = answer else {
                    continue;
                };
                if let Some(result) = round.record_reply(reply) {
                    return Some((result, node, duration));
                }
                // Most of the fleet must then answer within the round, so the calls double.
                if reply.has_object
                    && let Some(spec) = nodes.pop()
                {
                    calls.push(self.call_verifier(spec, request.clone()));
                }
            }
        };
        let outcome = timeout(round_timeout, collect_replies).await.ok().flatten();
        let mut connections = self.connections.lock();
        if let Some((VerificationResult::Verified, node, duration)) = outcome {
            connections.clients.retain(|(id, _), _| *id == node);
            (connections.preferred_node, connections.call_duration) = (Some(node), duration);
            self.is_trusted.store(true, Relaxed);
            self.failure_time
                .send_if_modified(|time| time.take().is_some());
        } else {
            // A connection may be half-open.
            *connections = Connections::default();
            self.failure_time
                .send_modify(|time| *time = time.or(Some(Instant::now())));
        }
        outcome.map_or(round.finish_round(), |(result, ..)| result)
    }

    async fn call_verifier(
        &self,
        spec: &NodeSpec,
        request: VerifyObjectRequest,
    ) -> Option<(NodeId, Duration, VerifierReply)> {
        let start_time = Instant::now();
        let response = self.get_client(spec)?.verify_object(request).await.ok()?;
        let reply = VerifierReply {
            has_object: response.get_ref().has_object,
            is_trusted: response.get_ref().is_trusted,
        };
        Some((spec.id, start_time.elapsed(), reply))
    }

    fn get_client(&self, spec: &NodeSpec) -> Option<ObjectVerificationClient<Channel>> {
        let (key, clients) = (
            (spec.id, spec.address.clone()),
            &mut self.connections.lock().clients,
        );
        if !clients.contains_key(&key) {
            let channel = self
                .transport
                .create_lazy_channel(&spec.address, Identity::LogNode(spec.id));
            clients.insert(key.clone(), ObjectVerificationClient::new(channel.ok()?));
        }
        clients.get(&key).cloned()
    }
}

#[cfg(test)]
mod tests {
    use tonic::{Request, Response, Status};
    use walbroker_core::catalog::{CatalogScope, Change, NodeRegistration};
    use walbroker_proto::Routes;
    use walbroker_proto::v1::VerifyObjectResponse;
    use walbroker_proto::v1::object_verification_server::{
        ObjectVerification, ObjectVerificationServer,
    };
    use walbroker_remote_store::{RemoteStore, StoreSettings, initialize_cluster};

    use super::*;

    /// Has new store settings, and answers before the hedge delay.
    struct UntrustedVerifier;

    #[tonic::async_trait]
    impl ObjectVerification for UntrustedVerifier {
        async fn verify_object(
            &self,
            _: Request<VerifyObjectRequest>,
        ) -> Result<Response<VerifyObjectResponse>, Status> {
            sleep(Duration::from_millis(150)).await;
            Ok(Response::new(VerifyObjectResponse {
                has_object: true,
                is_trusted: false,
            }))
        }
    }

    #[tokio::test]
    async fn node_of_a_large_fleet_becomes_trusted_after_a_move_of_the_store() {
        let (directory, transport) = (tempfile::tempdir().unwrap(), Transport::default());
        let settings = StoreSettings {
            store: Some(directory.path().display().to_string()),
            ..StoreSettings::default()
        };
        let store = RemoteStore::open(&settings).unwrap();
        initialize_cluster(&store).await.unwrap();
        let mut changes = Vec::new();
        for id in 1..90 {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            changes.push(Change::RegisterNode(NodeRegistration {
                id: NodeId(id),
                role: NodeRole::LogNode,
                rack: "rack".to_owned(),
                address: listener.local_addr().unwrap().to_string(),
            }));
            let routes = Routes::new(ObjectVerificationServer::new(UntrustedVerifier));
            let (transport, shutdown) = (transport.clone(), std::future::pending());
            tokio::spawn(async move { transport.serve_routes(listener, routes, shutdown).await });
        }
        let object = store.write_counter(NodeId(0), 1).await.unwrap();
        let catalog = CatalogClient::open(store, CatalogScope::All, None).await;
        let catalog = catalog.unwrap();
        catalog.commit_unconditionally(changes).await.unwrap();

        let verifier = ObjectVerifier::new(NodeId(0), transport, catalog, false);
        let result = verifier.run_round(&object, ROUND_TIMEOUT).await;
        assert_eq!(result, VerificationResult::Verified);
        assert!(verifier.is_trusted());
    }
}
