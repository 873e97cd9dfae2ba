//! Both ends of the `StoreWitness` service.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustc_hash::FxHashMap;
use tonic::transport::Channel;
use tonic::{Code, Request, Response, Status};
use walbroker_core::catalog::{Catalog, NodeSpec, NodeState};
use walbroker_core::progress::NodeRole;
use walbroker_core::store_identity::WitnessReply;
use walbroker_core::{NodeId, TimelineId};
use walbroker_proto::v1::store_witness_client::StoreWitnessClient;
use walbroker_proto::v1::store_witness_server::StoreWitness;
use walbroker_proto::v1::{FindMarkRequest, FindMarkResponse};
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::{CatalogClient, Mark};

/// Enough that one usually lies outside a failed rack. Each costs a GET per mark.
const WITNESS_COUNT: usize = 3;

/// Reads the marks of other nodes from this node's store.
pub struct WitnessService {
    pub(super) transport: Transport,
    pub(super) catalog: CatalogClient,
    pub(super) is_attached: Arc<AtomicBool>,
}

#[tonic::async_trait]
impl StoreWitness for WitnessService {
    async fn find_mark(
        &self,
        request: Request<FindMarkRequest>,
    ) -> Result<Response<FindMarkResponse>, Status> {
        let identity = self.transport.get_identity(&request)?;
        if !matches!(
            identity,
            Identity::Unrestricted | Identity::LogNode(_) | Identity::PageServer(_)
        ) {
            return Err(Status::permission_denied(format!(
                "{identity} is neither a log node nor a page server"
            )));
        }
        let FindMarkRequest {
            node,
            sequence,
            nonce,
            cluster,
        } = request.into_inner();
        let own_cluster = self.catalog.get_catalog().get_cluster_id();
        if cluster.parse() != Ok(own_cluster) {
            return Err(Status::failed_precondition(format!(
                "this log node belongs to cluster {own_cluster}"
            )));
        }
        let mark = Mark {
            node: NodeId(node),
            sequence,
            nonce,
        };
        // The caller cancels after another witness's answer, and a cancelled GET closes its connection.
        let store = self.catalog.get_store().clone();
        let has_mark = (tokio::spawn(async move { store.has_mark(mark).await }).await)
            .map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(Response::new(FindMarkResponse {
            has_mark: has_mark.map_err(|error| Status::unavailable(error.to_string()))?,
            is_attached: self.is_attached.load(Relaxed),
        }))
    }
}

/// The log nodes that one node asks. It keeps them while they answer, to reuse the connections.
pub(super) struct Witnesses {
    node: NodeId,
    pub(super) transport: Transport,
    seed: u64,
    /// By address.
    clients: FxHashMap<(NodeId, String), StoreWitnessClient<Channel>>,
}

impl Witnesses {
    pub(super) fn new(node: NodeId, transport: Transport) -> Self {
        Self {
            node,
            transport,
            seed: rand::random(),
            clients: FxHashMap::default(),
        }
    }

    /// Returns the number of witnesses and the replies that arrive within `timeout`, or `None` if
    /// there is no other log node.
    pub(super) async fn collect_replies(
        &mut self,
        catalog: &Catalog,
        mark: Mark,
        timeout: Duration,
    ) -> Option<(usize, Vec<(NodeId, WitnessReply)>)> {
        let mut nodes: Vec<_> = (catalog.iter_nodes())
            .filter(|spec| {
                spec.role == NodeRole::LogNode
                    && spec.state != NodeState::Removed
                    && spec.id != self.node
            })
            .collect();
        if nodes.is_empty() {
            return None;
        }
        nodes.sort_by_key(|spec| TimelineId::from(u128::from(self.seed)).hash_with_node(spec.id));
        nodes.truncate(WITNESS_COUNT);
        let witness_count = nodes.len();
        self.clients
            .retain(|(node, _), _| nodes.iter().any(|spec| spec.id == *node));
        let request = FindMarkRequest {
            node: mark.node.0,
            sequence: mark.sequence,
            nonce: mark.nonce,
            cluster: catalog.get_cluster_id().to_string(),
        };
        let calls: FuturesUnordered<_> = (nodes.into_iter())
            .filter_map(|spec| {
                let (node, mut client, request) =
                    (spec.id, self.get_client(spec)?, request.clone());
                Some(async move { (node, client.find_mark(request).await) })
            })
            .collect();
        let mut results = std::pin::pin!(calls.take_until(tokio::time::sleep(timeout)));
        let (mut replies, mut earlier_release) = (Vec::new(), None);
        while let Some((node, result)) = results.next().await {
            let reply = match result.map(Response::into_inner) {
                Ok(FindMarkResponse {
                    has_mark,
                    is_attached,
                }) => WitnessReply {
                    has_mark,
                    is_attached,
                },
                Err(status) => {
                    if status.code() == Code::Unimplemented {
                        earlier_release = Some(node);
                    }
                    continue;
                }
            };
            replies.push((node, reply));
            if reply.is_conclusive() {
                return Some((witness_count, replies));
            }
        }
        self.seed = rand::random();
        // Version 0.2.0 cannot answer, and must not stop the uploads during an upgrade.
        if replies.iter().all(|(_, reply)| !reply.is_attached) {
            let reply = WitnessReply {
                has_mark: true,
                is_attached: true,
            };
            replies.extend(earlier_release.map(|node| (node, reply)));
        }
        Some((witness_count, replies))
    }

    fn get_client(&mut self, spec: &NodeSpec) -> Option<StoreWitnessClient<Channel>> {
        let key = (spec.id, spec.address.clone());
        if !self.clients.contains_key(&key) {
            let channel = self
                .transport
                .create_lazy_channel(&spec.address, Identity::LogNode(spec.id));
            self.clients
                .insert(key.clone(), StoreWitnessClient::new(channel.ok()?));
        }
        self.clients.get(&key).cloned()
    }
}
