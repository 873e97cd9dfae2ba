//! The recovery of segments that their only holder has compared with no peer's.

use walbroker_catalog::ConsumerSpec;
use walbroker_harness::faults::{LinkConditions, Network};
use walbroker_remote_store::{DigestFile, ObjectReference, compute_segment_digest};

use super::recovery::{
    create_log, parse_missing_ranges, recover_twice, wait_for_commit, wait_for_progress,
};
use super::*;

const CUT_NAME: NodeName = LOG_NODES[0];
const ACCEPT_FLAG: &str = "--accept-uncompared-segments";
const LOST_BYTES: u64 = 2 * SEGMENT_BYTES;

struct Fixture {
    cluster: TestCluster,
    log: Log,
    segment_paths: [PathBuf; 2],
    _network: Network,
}

impl Fixture {
    /// Stops a cluster whose store has lost two segments that `CUT_NAME` has received without a peer
    /// or a store. With `has_broker`, that node has committed and withheld them.
    async fn create(has_broker: bool) -> Self {
        Self::create_with_later_writers(has_broker, 0).await
    }

    /// `writer_count` further writers append while `CUT_NAME` is stopped.
    async fn create_with_later_writers(has_broker: bool, writer_count: usize) -> Self {
        let mut cluster = TestCluster::create(|settings| {
            (settings.store, settings.page_server_count) = (None, 0)
        })
        .await;
        let store = PathBuf::from(cluster.get_store_settings().store.unwrap());
        let links = cluster.get_directory().join("links");
        link_prefixes(&links, &store);
        set_store(&mut cluster, &[CUT_NAME], &links);
        let mut network = Network::start(&cluster.get_directory().join("network")).unwrap();
        let (mut isolated, mut unreachable) = (Vec::new(), Vec::new());
        for node in cluster.iter_nodes_mut() {
            let endpoint = network.add_endpoint(&[node.address]).unwrap();
            node.environment.extend(network.get_environment(endpoint));
            if node.name == CUT_NAME {
                isolated.push(endpoint);
            } else if !has_broker || LOG_NODES.contains(&node.name) {
                unreachable.push(endpoint);
            }
        }
        cluster.start_nodes().await.unwrap();
        let client = cluster.connect_client().await;
        let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
        let writer_client = cluster.connect_client().await;
        let writer = writer_client.open_writer(log.timeline).await.unwrap();
        // The writer must stream to `CUT_NAME`, which can fetch nothing after the cut.
        for _ in 0..20 {
            log.content.push(7);
            writer.append(vec![7]).await.unwrap();
            wait_for_commit(&client, &log, &LOG_NODES).await;
        }
        // A link to itself fails every request for a segment with ELOOP.
        std::fs::remove_file(links.join("segments")).unwrap();
        std::os::unix::fs::symlink("segments", links.join("segments")).unwrap();
        let cut = LinkConditions {
            is_cut: true,
            ..LinkConditions::default()
        };
        network
            .set_conditions(&isolated, &unreachable, cut)
            .unwrap();
        network
            .set_conditions(&unreachable, &isolated, cut)
            .unwrap();
        let data = Vec::from_iter((0..LOST_BYTES).map(|_| rand::random::<u8>()));
        log.content.extend(&data);
        writer.append(data).await.unwrap();
        wait_for_progress(&client, &log, &[CUT_NAME], |it| {
            it.flush_lsn.0 >= LOST_BYTES
        })
        .await;
        // Once the cut is detected, a writer would forward the peers' checksums.
        drop((writer, writer_client));
        wait_for_progress(&client, &log, &LOG_NODES[1..], |it| {
            it.start_lsn.0 == LOST_BYTES
        })
        .await;
        wait_for_progress(&client, &log, &[CUT_NAME], |it| {
            it.flush_lsn.0 >= LOST_BYTES && (it.commit_lsn.0 >= LOST_BYTES) == has_broker
        })
        .await;
        if writer_count > 0 {
            cluster.stop_node(CUT_NAME).await.unwrap();
        }
        for _ in 0..writer_count {
            let writer = client.open_writer(log.timeline).await.unwrap();
            log.content.push(7);
            writer.append(vec![7]).await.unwrap();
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
        link_prefix(&links, &store, "segments");
        let segment_paths =
            [0, 1].map(|index| store.join(format_segment_key(log.timeline, SegmentIndex(index))));
        for path in &segment_paths {
            std::fs::remove_file(path).unwrap();
        }
        Self {
            cluster,
            log,
            segment_paths,
            _network: network,
        }
    }

    /// Makes the peers' verified segments equal to `objects`.
    fn replace_digests(&self, objects: &[ObjectReference]) {
        for &name in &LOG_NODES[1..] {
            let directory = &self.cluster.get_node(name).data_directory;
            std::fs::remove_file(directory.join("segment-digests")).unwrap();
            let file = DigestFile::open(directory);
            for object in objects {
                file.add_segment(object).unwrap();
            }
        }
    }

    async fn accept_uncompared_segments(&self) {
        let mut command = self.cluster.get_node(CUT_NAME).build_command();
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
async fn recovery_uploads_uncompared_segments_whose_digests_a_peer_has_verified() {
    for has_broker in [false, true] {
        let fixture = Fixture::create(has_broker).await;
        recover_twice(&fixture.cluster, &LOG_NODES).await;
        fixture.assert_segments_are_restored();
    }
}

#[tokio::test]
async fn recovery_lists_uncompared_segments_without_a_digest_until_they_are_accepted() {
    let fixture = Fixture::create(false).await;
    fixture.replace_digests(&[]);
    assert!(fixture.expect_listed_segments().await.contains(ACCEPT_FLAG));
    fixture.accept_uncompared_segments().await;
    fixture.assert_segments_are_restored();
}

#[tokio::test]
async fn recovery_never_uploads_withheld_segments_that_differ_from_the_verified_ones() {
    let fixture = Fixture::create(true).await;
    let data = vec![0; SEGMENT_BYTES as usize];
    fixture.replace_digests(&[0, 1].map(|index| ObjectReference {
        key: format_segment_key(fixture.log.timeline, SegmentIndex(index)),
        digest: compute_segment_digest(SEGMENT_BYTES.try_into().unwrap(), &data),
    }));
    assert!(!fixture.expect_listed_segments().await.contains(ACCEPT_FLAG));
    fixture.accept_uncompared_segments().await;
    assert!(!fixture.segment_paths.iter().any(|path| path.exists()));
}

#[tokio::test]
async fn recovery_uploads_segments_of_a_pruned_term_whose_digests_a_peer_has_verified() {
    let fixture = Fixture::create_with_later_writers(false, 2).await;
    let report = recover_twice(&fixture.cluster, &LOG_NODES).await.remove(0);
    fixture.assert_segments_are_restored();
    assert!(report.contains("no committed byte"), "{report}");
}

/// A term between the pruned one and the peers' could have replaced those bytes.
#[tokio::test]
async fn recovery_never_uploads_segments_of_a_pruned_term_without_a_digest() {
    let fixture = Fixture::create_with_later_writers(false, 2).await;
    fixture.replace_digests(&[]);
    assert!(!fixture.expect_listed_segments().await.contains(ACCEPT_FLAG));
    fixture.accept_uncompared_segments().await;
    assert!(!fixture.segment_paths.iter().any(|path| path.exists()));
}

#[tokio::test]
async fn known_issue_committed_segments_of_a_pruned_term_are_gone_without_a_digest() {
    let fixture = Fixture::create_with_later_writers(false, 2).await;
    fixture.replace_digests(&[]);
    recover_twice(&fixture.cluster, &LOG_NODES).await;
    assert!(
        !fixture.segment_paths.iter().any(|path| path.exists()),
        "known issue no longer shows: the recovery restores the segments; remove it from docs/known-issues.md and invert this test"
    );
}

#[tokio::test]
async fn recovery_names_the_remedy_for_a_corrupt_list_of_digests() {
    let fixture = Fixture::create(false).await;
    recover_store(&fixture.cluster, LOG_NODES[1]).await;
    let store = PathBuf::from(fixture.cluster.get_store_settings().store.unwrap());
    let path = store.join("probes/recovery/3-digests");
    std::fs::write(&path, "corrupt").unwrap();
    let mut command = fixture.cluster.get_node(CUT_NAME).build_command();
    command.arg("--recover-store");
    crate::support::expect_failure(command, "Run --recover-store on node 3").await;
    std::fs::remove_file(path).unwrap();
    recover_store(&fixture.cluster, CUT_NAME).await;
    fixture.assert_segments_are_restored();
}
