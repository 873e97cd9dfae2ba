//! What a node answers to callers of an earlier or a later release.

use tonic::{Code, Status};
use walbroker_catalog::{Change, NodeState, Proposal};
use walbroker_client::Client;
use walbroker_core::{FormatLevel, NodeId};
use walbroker_proto::Identity;
use walbroker_proto::v1::catalog_relay_client::CatalogRelayClient;
use walbroker_proto::v1::{ChangeCatalogRequest, ChangeCatalogResponse, ProposeChangeRequest};
use walbroker_remote_store::decode_batch;

use crate::support::TestCluster;

const NODE: NodeId = NodeId(1);

/// Returns a request that drains [`NODE`].
fn build_request(client: &Client) -> ProposeChangeRequest {
    let catalog = client.get_catalog_client().get_catalog();
    let state = NodeState::Draining;
    let proposal = Proposal {
        id: rand::random(),
        base_version: catalog.get_version(),
        changes: vec![Change::SetNodeState { node: NODE, state }],
        ..Proposal::default()
    };
    ProposeChangeRequest {
        change: Some(ChangeCatalogRequest::new(
            catalog.get_cluster_id(),
            &proposal,
        )),
        ..ProposeChangeRequest::default()
    }
}

async fn propose_change(
    client: &Client,
    request: ProposeChangeRequest,
) -> Result<ChangeCatalogResponse, Status> {
    let catalog = client.get_catalog_client().get_catalog();
    let address = &catalog.get_node(NODE).unwrap().address;
    let transport = client.get_transport();
    let channel = transport.create_lazy_channel(address, Identity::LogNode(NODE));
    let mut relay = CatalogRelayClient::new(channel.unwrap());
    let mut responses = relay.propose_change(request).await?.into_inner();
    Ok(responses.message().await?.unwrap())
}

async fn fetch_node_state(client: &Client) -> NodeState {
    let catalog = client.get_catalog_client().refresh_catalog().await;
    catalog.unwrap().get_node(NODE).unwrap().state
}

#[tokio::test]
async fn caller_of_a_lower_level_commits_only_if_it_does_not_follow_the_chain() {
    let cluster = TestCluster::start(|_| {}).await;
    let client = cluster.connect_client().await;
    let request = ProposeChangeRequest {
        store: cluster.get_store_settings().format_name(),
        ..build_request(&client)
    };
    let status = propose_change(&client, request).await.unwrap_err();
    assert_eq!(status.code(), Code::FailedPrecondition, "{status}");
    assert!(status.message().contains("upgrade the caller"), "{status}");
    assert_eq!(fetch_node_state(&client).await, NodeState::Active);

    let response = propose_change(&client, build_request(&client)).await;
    let batch = decode_batch("response", &response.unwrap().batch).unwrap();
    assert_eq!(batch.format_level, FormatLevel::POSITIONAL);
    assert_eq!(fetch_node_state(&client).await, NodeState::Draining);
}

#[tokio::test]
async fn change_with_an_unknown_kind_or_field_is_refused() {
    let cluster = TestCluster::start(|_| {}).await;
    let client = cluster.connect_client().await;
    for (change, expected) in [
        (r#"{"PauseNode":{"node":1}}"#, "unknown variant `PauseNode`"),
        (
            r#"{"SetNodeState":{"node":1,"state":"draining","deadline":5}}"#,
            "unknown field `deadline`",
        ),
    ] {
        let mut request = build_request(&client);
        request.change.as_mut().unwrap().changes = vec![change.to_owned()];
        let status = propose_change(&client, request).await.unwrap_err();
        assert!(status.message().contains(expected), "{status}");
    }
    assert_eq!(fetch_node_state(&client).await, NodeState::Active);
}
