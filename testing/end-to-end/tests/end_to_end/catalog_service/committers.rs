//! Several committers get proposals at once.

use walbroker_catalog::{NodeSpec, Proposal};
use walbroker_client::internal::NodeCaller;

use super::*;
use crate::support::TIMEOUT;

/// Sends `proposal` to no other committer than `spec`, and returns whether it has an outcome.
async fn send_to_committer(fixture: &Fixture, spec: &NodeSpec, proposal: &Proposal) -> bool {
    let store = fixture.cluster.get_store_settings().format_name();
    let catalog = fixture
        .cluster
        .connect_client()
        .await
        .get_catalog_client()
        .get_catalog();
    let (caller, targets) = (NodeCaller::new(Transport::default()), [spec.into()]);
    let destination = (catalog.get_cluster_id(), store.as_str());
    (caller
        .send_proposal(&targets, destination, proposal, TIMEOUT)
        .await)
        .is_ok()
}

/// Makes log node 1 the author of the last batch, which callers prefer.
pub(super) async fn move_commits_to_first_node(fixture: &Fixture) {
    let client = fixture.cluster.connect_client().await;
    wait_until("log node 1 is the first committer", async || {
        let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
        let is_first = catalog.list_committers()[0].id == NodeId(1);
        if !is_first {
            let proposal = Proposal {
                id: rand::random(),
                base_version: catalog.get_version(),
                ..Proposal::default()
            };
            send_to_committer(fixture, catalog.get_node(NodeId(1)).unwrap(), &proposal).await;
        }
        is_first
    })
    .await;
}

#[tokio::test]
async fn committer_that_loses_every_race_passes_its_proposals_to_the_winner() {
    let fixture = Fixture::start(|_| ()).await;
    let client = fixture.cluster.connect_client().await;
    let catalog = client.get_catalog_client().get_catalog();
    let loser = catalog.get_node(NodeId(2)).unwrap();
    fixture.store.add_fault(FaultRule {
        callers: [NodeName::LogNode(loser.id).to_string()].into(),
        key_prefix: "catalog/batches/".to_owned(),
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(StoreFault::Stall)
    });
    let timeline = TimelineId::from(1);
    let proposal = Proposal {
        id: 1,
        base_version: catalog.get_version(),
        creations: vec![TimelineRequest::new(timeline)],
        ..Proposal::default()
    };
    let proposal_commit = wait_until("the loser has an outcome", async || {
        send_to_committer(&fixture, loser, &proposal).await
    });
    let other_commits = async {
        loop {
            create_timelines(&client, 1, 1 << 20).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = proposal_commit => {}
        () = other_commits => {}
    }
    client.find_timeline(timeline).await.unwrap();
}
