//! Removal of a log node whose store requests fail, although its peers have stored every segment.

use super::*;
use crate::support::collect_output;

const LEAVING_CALLER: &str = "leaving";
const SEGMENT_BYTES: u64 = 64 << 10;

/// Returns whether the first node's removal stalls after `segment_count` segments have committed
/// during its store's `fault`.
async fn is_removal_stalled(fault: StoreFault, segment_count: u64) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let mut cluster = TestCluster::create(|settings| {
        settings.store = Some(store.get_store_settings("cluster"));
        settings.page_server_count = 0;
        settings.log_node_arguments = vec!["--disk-budget=256MiB".into()];
    })
    .await;
    let leaving = cluster.get_node_mut(NodeName::LogNode(NODES[0]));
    leaving.store = store.get_store_settings(LEAVING_CALLER);
    *leaving.arguments.last_mut().unwrap() = "--disk-budget=32MiB".into();
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let timeline = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES, 10_000).await;
    let spare = NodeName::LogNode(NodeId(4));
    cluster.add_node(spare, "rack-1").unwrap();
    cluster.start_node(spare).await.unwrap();
    store.add_fault(FaultRule {
        callers: vec![LEAVING_CALLER.to_owned()],
        ..FaultRule::new(fault)
    });
    let upload_fault = store.add_fault(FaultRule {
        key_prefix: SEGMENTS_PREFIX.to_owned(),
        ..FaultRule::new(StoreFault::Stall)
    });
    let byte_count = segment_count * SEGMENT_BYTES;
    let writer = client.open_writer(timeline).await.unwrap();
    let end_lsn = writer.append(vec![1; byte_count as usize]).await.unwrap();
    wait_until("the leaving node has the commit", async || {
        let state = client
            .get_reader()
            .get_replica_state(NODES[0], timeline)
            .await;
        state.is_ok_and(|state| state.progress.commit_lsn == end_lsn)
    })
    .await;
    let leaving = NodeName::LogNode(NODES[0]);
    cluster.get_node_mut(leaving).pause_process().unwrap();
    store.remove_fault(upload_fault);
    // A segment that the peers still hold needs no comparison.
    for &peer in &NODES[1..] {
        wait_until("the peer has trimmed all segments", async || {
            let state = client.get_reader().get_replica_state(peer, timeline).await;
            state.is_ok_and(|state| state.progress.start_lsn == Lsn(byte_count))
        })
        .await;
    }
    cluster.get_node_mut(leaving).resume_process().unwrap();
    let run_removal = async |timeout| {
        let arguments = ["node", "remove", "1", "--stall-timeout", timeout];
        collect_output(cluster.build_command(&arguments), b"").await
    };
    // Four times the timeout of one store request.
    let output = run_removal("20s").await;
    if output.status.success() {
        return false;
    }
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        message.contains("the only copy of segments") && message.contains(&timeline.to_string()),
        "{message}"
    );
    store.clear_faults();
    let output = run_removal("2m").await;
    assert!(output.status.success(), "{output:?}");
    true
}

#[tokio::test]
async fn node_without_the_store_is_removed_once_its_peers_find_its_segment() {
    assert!(!is_removal_stalled(StoreFault::Refusal, 1).await);
}

#[tokio::test]
async fn known_issue_removal_stalls_on_one_store_timeout_per_segment() {
    assert!(
        is_removal_stalled(StoreFault::Stall, 40).await,
        "known issue no longer shows: store timeouts for 40 stored segments block a removal; remove it from the README and invert this test"
    );
}
