//! The recovery of segments whose only holder has stopped before their commit.

use walbroker_catalog::ConsumerSpec;

use super::recovery::{
    create_log, parse_missing_ranges, recover_twice, wait_for_commit, wait_for_progress,
};
use super::*;

const HOLDER: NodeName = LOG_NODES[0];
const ACCEPT_FLAG: &str = "--accept-uncompared-segments";
const LOST_BYTES: u64 = 2 * SEGMENT_BYTES;
const KEPT_TERM_COUNT: usize = 16;

struct Fixture {
    cluster: TestCluster,
    log: Log,
    segment_paths: [PathBuf; 2],
}

impl Fixture {
    /// Stops a cluster whose store has lost two segments, which its other nodes have trimmed.
    /// `writer_count` further writers have appended while [`HOLDER`] was stopped.
    async fn create(writer_count: usize) -> Self {
        let mut cluster = TestCluster::create(|settings| {
            (settings.store, settings.page_server_count) = (None, 0)
        })
        .await;
        let store = PathBuf::from(cluster.get_store_settings().store.unwrap());
        cluster.start_nodes().await.unwrap();
        let client = cluster.connect_client().await;
        let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
        let writer_client = cluster.connect_client().await;
        let writer = writer_client.open_writer(log.timeline).await.unwrap();
        log.content.push(7);
        writer.append(vec![7]).await.unwrap();
        wait_for_commit(&client, &log, &LOG_NODES).await;
        for &name in &LOG_NODES[1..] {
            cluster.get_node_mut(name).pause_process().unwrap();
        }
        let data = Vec::from_iter((0..LOST_BYTES).map(|_| rand::random::<u8>()));
        log.content.extend(&data);
        let (result, ()) = tokio::join!(writer.append(data), async {
            wait_for_progress(&client, &log, &[HOLDER], |progress| {
                progress.flush_lsn.0 == log.content.len() as u64
            })
            .await;
            cluster.get_node_mut(HOLDER).kill_process().unwrap();
            for &name in &LOG_NODES[1..] {
                cluster.get_node_mut(name).resume_process().unwrap();
            }
        });
        result.unwrap();
        drop((writer, writer_client));
        wait_for_progress(&client, &log, &LOG_NODES[1..], |it| {
            it.start_lsn.0 == LOST_BYTES
        })
        .await;
        for _ in 0..writer_count {
            let writer = client.open_writer(log.timeline).await.unwrap();
            let data = vec![7; SEGMENT_BYTES as usize];
            log.content.extend(&data);
            writer.append(data).await.unwrap();
        }
        if writer_count > KEPT_TERM_COUNT {
            for node in LOG_NODES[1..].iter().filter_map(|name| name.get_node_id()) {
                wait_until("the peer has pruned the first term", async || {
                    let state = (client.get_reader().get_replica_state(node, log.timeline)).await;
                    state.is_ok_and(|it| it.history.get_base_lsn().0 >= LOST_BYTES)
                })
                .await;
            }
        }
        drop(client);
        cluster.stop_nodes().await.unwrap();
        let segment_paths =
            [0, 1].map(|index| store.join(format_segment_key(log.timeline, SegmentIndex(index))));
        for path in &segment_paths {
            std::fs::remove_file(path).unwrap();
        }
        Self {
            cluster,
            log,
            segment_paths,
        }
    }

    async fn accept_uncompared_segments(&self) {
        let mut command = self.cluster.get_node(HOLDER).build_command();
        command.args(["--recover-store", ACCEPT_FLAG]);
        expect_success(command, b"").await;
    }

    fn assert_segments_are_restored(&self) {
        let segments = self
            .segment_paths
            .each_ref()
            .map(|path| std::fs::read(path).unwrap());
        assert!(segments.concat() == self.log.content[..LOST_BYTES as usize]);
    }

    /// Expects a recovery that lists the segments instead of uploading them, and returns that output.
    async fn expect_listed_segments(&self) -> String {
        let report = recover_twice(&self.cluster, &LOG_NODES).await.remove(0);
        let (ranges, expected) = (
            parse_missing_ranges(&report, self.log.timeline),
            0..LOST_BYTES,
        );
        assert_eq!(ranges, [expected], "{report}");
        assert!(!self.segment_paths.iter().any(|path| path.exists()));
        report
    }
}

#[tokio::test]
async fn recovery_uploads_segments_that_a_peer_proves_committed() {
    for writer_count in [0, 2] {
        let fixture = Fixture::create(writer_count).await;
        recover_twice(&fixture.cluster, &LOG_NODES).await;
        fixture.assert_segments_are_restored();
    }
}

/// A term between the pruned one and the peers' could have replaced those bytes.
#[tokio::test]
async fn known_issue_segments_of_a_pruned_term_are_listed_as_unproven_until_they_are_accepted() {
    let fixture = Fixture::create(KEPT_TERM_COUNT + 1).await;
    let report = fixture.expect_listed_segments().await;
    assert!(
        report.contains(ACCEPT_FLAG) && !report.contains("neither in the store"),
        "{report}"
    );
    fixture.accept_uncompared_segments().await;
    fixture.assert_segments_are_restored();
}

#[tokio::test]
async fn recovery_names_the_remedy_for_a_corrupt_list_of_summaries() {
    let fixture = Fixture::create(0).await;
    recover_store(&fixture.cluster, LOG_NODES[1]).await;
    let store = PathBuf::from(fixture.cluster.get_store_settings().store.unwrap());
    let path = store.join("probes/recovery/3");
    std::fs::write(&path, "corrupt").unwrap();
    let mut command = fixture.cluster.get_node(HOLDER).build_command();
    command.arg("--recover-store");
    crate::support::expect_failure(command, "Run --recover-store on node 3").await;
    std::fs::remove_file(path).unwrap();
    recover_store(&fixture.cluster, HOLDER).await;
    fixture.assert_segments_are_restored();
}
