//! Removal of a log node whose store requests fail, although its peers have stored every segment.

use super::*;
use crate::support::collect_output;

const LEAVING_CALLER: &str = "leaving";

/// Returns whether the first node's removal stalls after `segment_count` segments have committed
/// during its store's `fault`. With `is_offloaded`, some segments begin in partial segments.
async fn is_removal_stalled(fault: StoreFault, segment_count: u64, is_offloaded: bool) -> bool {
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
    let (timeline_count, segment_bytes, tail_bytes) = match is_offloaded {
        true => (6, 4 << 20, 4_000_000),
        false => (1, 64 << 10, 10_000),
    };
    let mut timelines = Vec::new();
    for _ in 0..timeline_count {
        timelines.push(create_log(&client, ConsumerSpec::NONE, segment_bytes, tail_bytes).await);
    }
    if is_offloaded {
        wait_until("the tail is offloaded", async || {
            fetch_metric(&cluster, NODES[0], "offloads_total").await > 0.0
        })
        .await;
        // Until then, the node has the offloaded bytes in its cache.
        tokio::time::sleep(2 * walbroker_core::timeouts::CACHE_DURATION).await;
    }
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
    let byte_count = segment_count * segment_bytes;
    for &timeline in &timelines {
        let writer = client.open_writer(timeline).await.unwrap();
        let end_lsn = writer
            .append(vec![1; byte_count as usize - tail_bytes + 10_000])
            .await
            .unwrap();
        wait_until("the leaving node has the commit", async || {
            let state = client
                .get_reader()
                .get_replica_state(NODES[0], timeline)
                .await;
            state.is_ok_and(|state| state.progress.commit_lsn == end_lsn)
        })
        .await;
    }
    // Until its peers trim, the leaving node could copy its offloaded bytes from them.
    let leaving = NodeName::LogNode(NODES[0]);
    cluster.get_node_mut(leaving).pause_process().unwrap();
    store.remove_fault(upload_fault);
    // A segment that the peers still hold needs no comparison.
    for &peer in &NODES[1..] {
        for &timeline in &timelines {
            wait_until("the peer has trimmed all segments", async || {
                let state = client.get_reader().get_replica_state(peer, timeline).await;
                state.is_ok_and(|state| state.progress.start_lsn == Lsn(byte_count))
            })
            .await;
        }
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
    assert!(message.contains("the only copy of segments"), "{message}");
    store.clear_faults();
    let output = run_removal("2m").await;
    assert!(output.status.success(), "{output:?}");
    true
}

#[tokio::test]
async fn node_without_the_store_is_removed_once_its_peers_find_its_segment() {
    assert!(!is_removal_stalled(StoreFault::Refusal, 1, false).await);
}

#[tokio::test]
async fn node_without_the_store_is_removed_with_an_offloaded_segment() {
    assert!(!is_removal_stalled(StoreFault::Refusal, 1, true).await);
}

#[tokio::test]
async fn removal_does_not_wait_for_a_store_timeout_per_segment() {
    assert!(!is_removal_stalled(StoreFault::Stall, 40, false).await);
}
