//! Observes a timeline by asking its nodes directly, so that it works while the broker is down.

use std::pin::pin;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use serde::Serialize;
use tokio::time::timeout;
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_client::{Client, ReplicaError};
use walbroker_core::protocol::{Refusal, ReplicaState};
use walbroker_core::{Lsn, NodeId};
use walbroker_health::{
    FleetHealth, NodeContact, NodeReport, ReplicaObservation, TimelineHealth, TimelineObservation,
    diagnose_contact, diagnose_timeline,
};
use walbroker_proto::v1::GetNodeHealthRequest;
use walbroker_proto::v1::node_health_client::NodeHealthClient;
use walbroker_proto::{Identity, PROXY_DETECTION_DELAY, format_error_chain};

use crate::brokers::BrokerAddresses;
use crate::health::{diagnose_own_certificate, query_fleet_health};

#[derive(Serialize)]
pub(super) struct ReplicaStatus {
    pub(super) node: NodeId,
    pub(super) state: Option<ReplicaState>,
    pub(super) error: Option<String>,
}

pub(super) struct TimelineDiagnosis {
    pub(super) replicas: Vec<ReplicaStatus>,
    pub(super) applied_lsn: Option<Lsn>,
    pub(super) health: TimelineHealth,
}

/// A broker's answer is optional. It tells a dead node from one that only some cannot reach.
pub(super) async fn inspect_timeline(
    client: &Client,
    spec: &TimelineSpec,
    brokers: &BrokerAddresses,
    node_timeout: Duration,
) -> TimelineDiagnosis {
    let catalog = client.get_catalog_client().get_catalog();
    let page_server = (catalog.get_consumer_node(spec.consumer))
        .filter(|_| matches!(spec.consumer, ConsumerSpec::Shard(_)));
    let nodes = spec.membership.iter_nodes();
    let query_contact = |node| contact_node(client, spec, node, node_timeout);
    let query_replica = |node| async move {
        let mut state = pin!(client.get_reader().get_replica_state(node, spec.id));
        let (mut result, contact) =
            tokio::join!(timeout(node_timeout, &mut state), query_contact(node));
        // A node that has answered only over gRPC may be behind a proxy.
        if result.is_err() && matches!(contact, NodeContact::Reported(_)) {
            result = timeout(PROXY_DETECTION_DELAY, state).await;
        }
        (result, contact)
    };
    let (answers, page_server_contact, applied_lsn, fleet) = tokio::join!(
        join_all(nodes.clone().map(query_replica)),
        OptionFuture::from(page_server.map(query_contact)),
        query_applied_lsn(client, spec, spec.start_lsn, node_timeout),
        timeout(node_timeout, query_fleet_health(client, brokers)),
    );
    let fleet: Option<FleetHealth> = fleet.ok().and_then(Result::ok);
    let diagnose_node =
        |node, contact: &NodeContact| diagnose_contact(&catalog, node, contact, fleet.as_ref());
    let mut observation = TimelineObservation {
        spec: Some(*spec),
        applied_lsn,
        held_lsn: catalog.get_held_lsn(spec.id),
        ..TimelineObservation::default()
    };
    let mut replicas = Vec::new();
    for (node, (result, mut contact)) in nodes.zip(answers) {
        if matches!(contact, NodeContact::Silent(_))
            && matches!(result, Ok(Ok(_) | Err(ReplicaError::Refused(_))))
        {
            contact = NodeContact::Answered;
        }
        let is_excluded = matches!(
            result,
            Ok(Err(ReplicaError::Refused(Refusal::Unavailable(_))))
        );
        let (state, error) = match result {
            Ok(Ok(state)) => (Some(state), None),
            Ok(Err(error)) => (None, Some(error.to_string())),
            Err(_) => (None, Some(format!("no answer within {node_timeout:?}"))),
        };
        let mut replica = ReplicaObservation {
            progress: state.as_ref().map(|state| state.progress),
            stream: state.as_ref().map(|it| (it.stream_epoch, it.is_streaming)),
            is_excluded,
            has_answered: state.is_some(),
            node_findings: diagnose_node(node, &contact),
            ..ReplicaObservation::default()
        };
        if let NodeContact::Reported(report) = &contact {
            let members = Vec::from_iter(spec.membership.iter_nodes());
            replica.add_report(report, spec.id, &members);
        }
        observation.replicas.insert(node, replica);
        replicas.push(ReplicaStatus { node, state, error });
    }
    if let Some((node, contact)) = page_server.zip(page_server_contact) {
        observation.consumer_findings = diagnose_node(node, &contact);
        if let NodeContact::Reported(report) = &contact {
            observation.add_consumer_report(report, spec.id);
        }
    } else if let (ConsumerSpec::External(node), Some(fleet)) = (spec.consumer, &fleet) {
        observation.consumer_findings = fleet.list_node_findings(node);
    }
    (observation.consumer_findings).extend(diagnose_own_certificate(client));
    let mut health = diagnose_timeline(&observation);
    (health.replicas).sort_by_key(|replica| spec.membership.find_index(replica.node));
    TimelineDiagnosis {
        replicas,
        applied_lsn,
        health,
    }
}

async fn contact_node(
    client: &Client,
    spec: &TimelineSpec,
    node: NodeId,
    node_timeout: Duration,
) -> NodeContact {
    let catalog = client.get_catalog_client().get_catalog();
    let Some(entry) = catalog.get_node(node) else {
        return NodeContact::Silent("the catalog lacks the node".to_owned());
    };
    let exchange = async {
        let identity = Identity::from_node(entry.role, node);
        let channel = match (client
            .get_transport()
            .connect_channel(&entry.address, identity))
        .await
        {
            Ok(channel) => channel,
            Err(error) => return NodeContact::Silent(format_error_chain(&error)),
        };
        let timeline = spec.id.to_string();
        let mut service = NodeHealthClient::new(channel);
        let response = service
            .get_node_health(GetNodeHealthRequest {
                timeline,
                needs_tails: false,
            })
            .await;
        match response.and_then(|it| it.get_ref().parse_value::<NodeReport>()) {
            Ok(report) if report.node == node => NodeContact::Reported(Box::new(report)),
            Ok(report) => NodeContact::Silent(format!("node {} has its address", report.node)),
            Err(status) => NodeContact::Silent(status.message().to_owned()),
        }
    };
    (timeout(node_timeout, exchange).await)
        .unwrap_or_else(|_| NodeContact::Silent(format!("no answer within {node_timeout:?}")))
}

/// Returns the position of a page server that has reached `min_lsn`. It reads the last page, which is
/// almost never written, so the read does no I/O.
async fn query_applied_lsn(
    client: &Client,
    spec: &TimelineSpec,
    min_lsn: Lsn,
    timeout: Duration,
) -> Option<Lsn> {
    let reader = client.create_page_reader();
    let page = reader.get_page(spec.id, u32::MAX, min_lsn, timeout);
    Some(page.await.ok()?.lsn)
}
