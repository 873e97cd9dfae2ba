//! Runs the code of `docs/rust.md`.

use std::path::Path;

use walbroker_client::{Lsn, TimelineId};

use crate::guide_code::{connect_client, copy_logs, create_timeline, write_lines};
use crate::support::{TIMEOUT, TestCluster, wait_until};

#[test]
fn guide_shows_the_tested_code() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/rust.md");
    let guide = std::fs::read_to_string(path).unwrap();
    let blocks = guide
        .split("```")
        .filter_map(|block| block.strip_prefix("rust\n"));
    let (_, expected) = include_str!("guide_code.rs").split_once("\n\n").unwrap();
    assert_eq!(Vec::from_iter(blocks).join("\n"), expected);
}

#[tokio::test]
async fn consumer_follows_the_catalog_resumes_and_is_fenced() {
    let cluster = TestCluster::start(|_| {}).await;
    let (directory, brokers) = (cluster.get_directory(), cluster.get_broker_addresses());
    let client = connect_client(&cluster.get_log_node_addresses(), None)
        .await
        .unwrap();
    let timeline = TimelineId::from(1);
    let write_and_verify = async |lines: &[&str], expected: &str| {
        let end_lsn = write_lines(&client, timeline, lines).await.unwrap();
        assert_eq!(end_lsn, Lsn(expected.len() as u64));
        let node = client
            .find_timeline(timeline)
            .await
            .unwrap()
            .membership
            .members[0];
        wait_until("a replica knows the durable LSN", async || {
            let state = client.get_reader().get_replica_state(node, timeline).await;
            state.is_ok_and(|state| state.progress.page_durable_lsn == end_lsn)
        })
        .await;
        let copy = std::fs::read_to_string(directory.join(timeline.to_string()));
        assert_eq!(copy.unwrap(), expected);
    };

    tokio::select! {
        result = copy_logs(&client, &brokers, 1, directory) => panic!("{result:?}"),
        () = async {
            create_timeline(&client, timeline).await.unwrap();
            write_and_verify(&["a", "b"], "a\nb\n").await;
        } => {}
    }
    tokio::select! {
        result = copy_logs(&client, &brokers, 2, directory) => panic!("{result:?}"),
        () = write_and_verify(&["c"], "a\nb\nc\n") => {}
    }

    let result = tokio::time::timeout(TIMEOUT, copy_logs(&client, &brokers, 1, directory)).await;
    assert_eq!(
        result.unwrap().unwrap_err().to_string(),
        "claim 2 has fenced claim 1"
    );
}
