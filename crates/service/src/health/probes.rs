//! Tests of other nodes and of the object store.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use walbroker_catalog::NodeSpec;
use walbroker_core::NodeId;
use walbroker_health::Roster;
use walbroker_proto::v1::IdentifyProcessRequest;
use walbroker_proto::v1::node_client::NodeClient;
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::CatalogClient;

const NODE_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const STORE_PROBE_INTERVAL: Duration = Duration::from_secs(4);
const STORE_PROBE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Checks that the node of `spec` serves at its address. Returns `channel`, or a new one if there
/// is none.
pub(super) async fn probe_node(
    transport: &Transport,
    spec: &NodeSpec,
    channel: Option<Channel>,
) -> anyhow::Result<Channel> {
    let identity = Identity::from_node(spec.role, spec.id);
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
        Ok(answer) if answer.get_ref().node != spec.id.0 => {
            anyhow::bail!("node {} answers there", answer.get_ref().node)
        }
        Ok(answer) if answer.get_ref().is_starting() => anyhow::bail!("it is still starting"),
        Ok(_) => Ok(channel),
        Err(status) => anyhow::bail!("{}", status.message()),
    }
}

/// Probes all nodes of `roster` at once.
pub async fn find_answering_nodes(transport: &Transport, roster: &Roster) -> BTreeSet<NodeId> {
    let probes = roster.nodes.iter().map(|entry| async move {
        let probe = probe_node(transport, &entry.spec, None);
        matches!(timeout(NODE_PROBE_TIMEOUT, probe).await, Ok(Ok(_))).then_some(entry.spec.id)
    });
    join_all(probes).await.into_iter().flatten().collect()
}

/// Writes to the store while [`Roster::is_store_prober`], so that an idle fleet notices failing
/// writes. The store's client records the results, and sends nothing while it is suspended.
pub(super) async fn probe_store(node: NodeId, catalog: CatalogClient) {
    let mut interval = STORE_PROBE_INTERVAL;
    loop {
        sleep(interval).await;
        let has_failed = Roster::new(&catalog.get_catalog()).is_store_prober(node)
            && catalog.get_store().probe_write(node).await.is_err();
        interval = match has_failed {
            true => STORE_PROBE_RETRY_INTERVAL,
            false => STORE_PROBE_INTERVAL,
        };
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tonic::{Request, Response, Status};
    use walbroker_catalog::NodeState;
    use walbroker_core::Generation;
    use walbroker_core::progress::NodeRole;
    use walbroker_proto::Routes;
    use walbroker_proto::v1::node_server::{Node, NodeServer};
    use walbroker_proto::v1::{IdentifyPeerRequest, IdentifyProcessResponse};

    use super::*;

    struct MockNode(bool);

    #[tonic::async_trait]
    impl Node for MockNode {
        async fn identify_process(
            &self,
            _: Request<IdentifyProcessRequest>,
        ) -> Result<Response<IdentifyProcessResponse>, Status> {
            Ok(Response::new(IdentifyProcessResponse {
                node: 1,
                is_starting: Some(self.0),
                ..IdentifyProcessResponse::default()
            }))
        }

        async fn identify_peer(
            &self,
            _: Request<IdentifyPeerRequest>,
        ) -> Result<Response<IdentifyProcessResponse>, Status> {
            Err(Status::unimplemented("no probe calls it"))
        }
    }

    #[tokio::test]
    async fn node_passes_only_once_it_has_started() {
        for is_starting in [true, false] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let spec = NodeSpec {
                id: NodeId(1),
                role: NodeRole::PageServer,
                rack: String::new(),
                address: listener.local_addr().unwrap().to_string(),
                generation: Generation(1),
                state: NodeState::Active,
            };
            let routes = Routes::new(NodeServer::new(MockNode(is_starting)));
            tokio::spawn(async move {
                (Transport::default().serve_routes(listener, routes, std::future::pending())).await
            });
            let result = probe_node(&Transport::default(), &spec, None).await;
            assert_eq!(result.is_err(), is_starting, "{result:?}");
        }
    }
}
