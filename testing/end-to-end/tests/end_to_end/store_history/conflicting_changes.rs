//! The recovery of a restored store on which the entries of the lost history were changed again.

use walbroker_catalog::{Change, ConsumerSpec, NodeState};

use super::recovery::{
    EXTERNAL_CONSUMER, create_log, recover_twice, start_log_nodes, wait_for_commit,
};
use super::*;
use crate::support::collect_output;

#[tokio::test]
async fn recovery_names_each_conflicting_entry_and_keeps_its_consumer_or_drain() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    // More than the limit of warnings of one kind.
    let mut timelines = Vec::new();
    for _ in 0..12 {
        let log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
        timelines.push(log.timeline);
    }
    let unrelated_log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    let node = NodeId(3);
    let build_changes = |consumer, state| {
        let changes = timelines.iter().map(|&timeline| Change::SetConsumer {
            timeline,
            node: consumer,
        });
        Vec::from_iter(changes.chain([Change::SetNodeState { node, state }]))
    };
    let backup = create_exact_copy(&cluster, &store, "backup").await;
    for (consumer, state) in [
        (Some(NodeId(5001)), NodeState::Draining),
        (None, NodeState::Active),
    ] {
        let catalog = client.get_catalog_client();
        let commit = catalog.commit_unconditionally(build_changes(consumer, state));
        commit.await.unwrap();
    }
    // A node that hosts this log has applied the earlier changes.
    let mut log = create_log(&client, EXTERNAL_CONSUMER, SEGMENT_BYTES).await;
    log.extend_to(&client, 0).await;
    wait_for_commit(&client, &log, &LOG_NODES).await;
    let lost_version = client.get_catalog_client().get_catalog().get_version();
    drop(client);
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();

    let remote = RemoteStore::open(&cluster.get_store_settings()).unwrap();
    let restored = CatalogClient::open(remote.clone(), CatalogScope::All, None).await;
    let restored = restored.unwrap();
    let changes = build_changes(Some(NodeId(5002)), NodeState::Draining);
    restored.commit_unconditionally(changes).await.unwrap();
    for index in 0..lost_version.0 as u32 {
        let (timeline, node) = (unrelated_log.timeline, Some(NodeId(6000 + index)));
        let changes = vec![Change::SetConsumer { timeline, node }];
        restored.commit_unconditionally(changes).await.unwrap();
    }

    let mut command = cluster.get_node(LOG_NODES[0]).build_command();
    command.arg("--recover-store");
    command.env_remove("WALBROKER_LOG_LEVEL");
    let output = collect_output(command, b"").await;
    let errors = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{errors}");
    for timeline in &timelines {
        let name = format!("the consumer of timeline {timeline}");
        assert!(errors.contains(&name), "{errors}");
    }
    assert!(errors.contains("the state of node 3"), "{errors}");
    recover_twice(&cluster, &LOG_NODES).await;
    let recovered = CatalogClient::open(remote, CatalogScope::All, None).await;
    let catalog = recovered.unwrap().get_catalog();
    assert_eq!(catalog.get_node(node).unwrap().state, NodeState::Draining);
    for &timeline in &timelines {
        let consumer = catalog.get_timeline(timeline).unwrap().consumer;
        assert_eq!(consumer, ConsumerSpec::External(NodeId(5002)));
    }
}
