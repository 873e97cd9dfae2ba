//! The store name of running log nodes begins to lead to a copy.

use walbroker_catalog::ConsumerSpec;

use super::*;

/// A cluster whose timeline has one trimmed segment, which both stores hold.
struct Fixture {
    cluster: TestCluster,
    client: Client,
    log: Log,
    original: PathBuf,
    copy: PathBuf,
    /// The first one holds the upload lease.
    nodes: [NodeId; 3],
}

fn get_links_path(cluster: &TestCluster, node: NodeId) -> PathBuf {
    cluster.get_directory().join(format!("links-{node}"))
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with_copy(true).await
    }

    async fn start_with_copy(is_exact: bool) -> Self {
        let mut cluster = TestCluster::create(|settings| {
            (settings.store, settings.page_server_count) = (None, 0)
        })
        .await;
        let original = PathBuf::from(cluster.get_store_settings().store.unwrap());
        for name in LOG_NODES {
            let links = get_links_path(&cluster, name.get_node_id().unwrap());
            link_prefixes(&links, &original);
            set_store(&mut cluster, &[name], &links);
        }
        cluster.start_nodes().await.unwrap();
        let client = cluster.connect_client().await;
        let request = TimelineRequest {
            segment_size: SEGMENT_BYTES.try_into().unwrap(),
            consumer: Some(ConsumerSpec::NONE),
            ..TimelineRequest::new(1.into())
        };
        let spec = client
            .get_catalog_client()
            .create_timelines(&[request])
            .await
            .unwrap()[0];
        let mut log = Log {
            timeline: spec.id,
            content: Vec::new(),
        };
        log.extend_to(&client, 1).await;
        log.wait_for_segments(&client, true).await;
        let mut nodes = spec.membership.members;
        nodes.sort_by_key(|&node| node != spec.first_uploader);
        let copy = if is_exact {
            create_exact_copy(&cluster, &original, "copy").await
        } else {
            copy_store(&cluster, &original, "copy").await
        };
        Self {
            cluster,
            client,
            log,
            original,
            copy,
            nodes,
        }
    }

    /// Redirects only the segments, so that the result does not depend on when the nodes next
    /// check their write counters.
    fn redirect_segments(&self, node_count: usize) {
        for &node in &self.nodes[..node_count] {
            link_prefix(&get_links_path(&self.cluster, node), &self.copy, "segments");
        }
    }

    fn kill_nodes(&mut self, first_index: usize) {
        for &node in &self.nodes[first_index..] {
            let node = self.cluster.get_node_mut(NodeName::LogNode(node));
            node.kill_process().unwrap();
        }
    }

    fn has_original_segment(&self, index: u64) -> bool {
        self.original
            .join(format_segment_key(self.log.timeline, SegmentIndex(index)))
            .exists()
    }

    /// Gives the copy a valid first segment of zeros, as a staging clone could have written it.
    async fn diverge_copy(&self) {
        let timeline = self.log.timeline;
        std::fs::remove_dir_all(self.copy.join(format_segment_prefix(timeline))).unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(&self.copy)).unwrap();
        let data = vec![0; SEGMENT_BYTES as usize].into();
        store
            .upload_segment(timeline, SegmentIndex(0), data)
            .await
            .unwrap();
    }

    async fn redirect_to_staging_copy(&self) {
        adoption::adopt_for_staging(&self.copy).await;
        self.diverge_copy().await;
        link_prefixes(&get_links_path(&self.cluster, self.nodes[0]), &self.copy);
    }

    async fn is_copy_served(&self) -> bool {
        tokio::time::sleep(2 * walbroker_core::timeouts::CACHE_DURATION).await;
        let read =
            self.client
                .get_reader()
                .read_replica(self.nodes[0], self.log.timeline, Lsn(0), 100);
        read.await.is_ok_and(|reply| reply.data == [0; 100][..])
    }
}

#[tokio::test]
async fn replica_on_the_original_trims_no_segment_that_only_the_copy_has() {
    let mut fixture = Fixture::start().await;
    fixture.redirect_segments(2);
    fixture.log.extend_to(&fixture.client, 2).await;
    let (reader, end_lsn) = (fixture.client.get_reader(), Lsn(2 * SEGMENT_BYTES));
    wait_until("the third replica learns of the upload", async || {
        let state = reader
            .get_replica_state(fixture.nodes[2], fixture.log.timeline)
            .await;
        state.is_ok_and(|state| {
            assert!(state.progress.start_lsn < end_lsn || fixture.has_original_segment(1));
            state.progress.uploaded_lsn.min(state.progress.commit_lsn) == end_lsn
        })
    })
    .await;
    wait_until("the original has the segment", async || {
        fixture.has_original_segment(1)
    })
    .await;
}

#[tokio::test]
async fn known_issue_all_replicas_on_an_exact_copy_trim_segments_that_the_original_lacks() {
    let mut fixture = Fixture::start().await;
    fixture.redirect_segments(3);
    fixture.log.extend_to(&fixture.client, 2).await;
    fixture.log.wait_for_segments(&fixture.client, true).await;
    assert!(!fixture.has_original_segment(1));
}

#[tokio::test]
async fn all_nodes_on_a_fresh_copy_trim_nothing_and_change_no_catalog() {
    let mut fixture = Fixture::start_with_copy(false).await;
    let links = (fixture.nodes).map(|node| get_links_path(&fixture.cluster, node));
    let batch_count = restarts::count_batches(&fixture.copy);
    links
        .iter()
        .for_each(|path| link_prefixes(path, &fixture.copy));
    fixture.log.extend_to(&fixture.client, 2).await;
    let addresses = fixture.cluster.get_log_node_addresses().join(",");
    let arguments = ["timeline", "create", "--no-consumer", "--nodes", &addresses];
    let creation = crate::support::build_command(fixture.cluster.get_directory(), &arguments);
    expect_failure(creation, "the catalog is unavailable").await;
    for name in LOG_NODES {
        wait_for_suspension(&fixture.cluster, name, true).await;
    }
    recovery::wait_for_progress(&fixture.client, &fixture.log, &LOG_NODES, |progress| {
        assert_eq!(progress.uploaded_lsn.0, SEGMENT_BYTES);
        true
    })
    .await;
    assert_eq!(restarts::count_batches(&fixture.copy), batch_count);
    links
        .iter()
        .for_each(|path| link_prefixes(path, &fixture.original));
    fixture.log.wait_for_segments(&fixture.client, true).await;
    assert!(fixture.has_original_segment(1));
    fixture.log.verify_content(&fixture.client, 0).await;
}

#[tokio::test]
async fn two_of_three_nodes_apply_no_deletion_of_a_staging_copy() {
    let fixture = Fixture::start_with_copy(false).await;
    adoption::adopt_for_staging(&fixture.copy).await;
    changed_copies::delete_timeline(&fixture.copy, fixture.log.timeline).await;
    for &node in &fixture.nodes[..2] {
        link_prefixes(&get_links_path(&fixture.cluster, node), &fixture.copy);
    }
    for &node in &fixture.nodes[..2] {
        wait_for_suspension(&fixture.cluster, NodeName::LogNode(node), true).await;
    }
    recovery::wait_for_commit(&fixture.client, &fixture.log, &LOG_NODES).await;
}

#[tokio::test]
async fn all_replicas_on_a_copy_without_their_last_write_counters_trim_nothing() {
    let mut fixture = Fixture::start().await;
    // The restarts advance the counters, and the next periodic checks are a minute away.
    for name in LOG_NODES {
        fixture.cluster.stop_node(name).await.unwrap();
        fixture.cluster.start_node(name).await.unwrap();
    }
    fixture.log.extend_to(&fixture.client, 2).await;
    fixture.log.wait_for_segments(&fixture.client, true).await;
    let links = fixture
        .nodes
        .map(|node| get_links_path(&fixture.cluster, node));
    links.iter().for_each(|it| link_prefixes(it, &fixture.copy));
    fixture.log.extend_to(&fixture.client, 3).await;
    for name in LOG_NODES {
        wait_for_suspension(&fixture.cluster, name, true).await;
    }
    links
        .iter()
        .for_each(|it| link_prefixes(it, &fixture.original));
    fixture.log.wait_for_segments(&fixture.client, true).await;
    assert!(fixture.has_original_segment(2));
    fixture.log.verify_content(&fixture.client, 0).await;
}

#[tokio::test]
async fn suspended_node_serves_no_segment_of_the_copy() {
    let mut fixture = Fixture::start().await;
    fixture.diverge_copy().await;
    link_prefixes(
        &get_links_path(&fixture.cluster, fixture.nodes[0]),
        &fixture.copy,
    );
    fixture.log.extend_to(&fixture.client, 2).await;
    wait_for_suspension(&fixture.cluster, NodeName::LogNode(fixture.nodes[0]), true).await;
    assert!(!fixture.is_copy_served().await);
    fixture.log.verify_content(&fixture.client, 0).await;
}

#[tokio::test]
async fn node_serves_no_segment_of_a_diverged_copy_before_it_is_suspended() {
    let fixture = Fixture::start().await;
    fixture.diverge_copy().await;
    fixture.redirect_segments(1);
    assert!(!fixture.is_copy_served().await);
    fixture.log.verify_content(&fixture.client, 0).await;
}

#[tokio::test]
async fn node_serves_no_segment_of_a_staging_copy_before_it_is_suspended() {
    let fixture = Fixture::start_with_copy(false).await;
    fixture.redirect_to_staging_copy().await;
    assert!(!fixture.is_copy_served().await);
    fixture.log.verify_content(&fixture.client, 0).await;
}

#[tokio::test]
async fn node_without_peers_serves_no_segment_of_a_diverged_copy() {
    for is_exact in [true, false] {
        let mut fixture = Fixture::start_with_copy(is_exact).await;
        let [name, peer, _] = fixture.nodes.map(NodeName::LogNode);
        fixture.kill_nodes(0);
        for name in [name, peer] {
            fixture.cluster.start_node(name).await.unwrap();
        }
        let (node, timeline) = (fixture.nodes[0], fixture.log.timeline);
        wait_until("the node serves the original beside one peer", async || {
            let reader = fixture.client.get_reader();
            let read = reader.read_replica(node, timeline, Lsn(0), 100).await;
            read.is_ok_and(|reply| reply.data == fixture.log.content[..100])
        })
        .await;
        fixture.cluster.get_node_mut(peer).kill_process().unwrap();
        if is_exact {
            fixture.diverge_copy().await;
            fixture.redirect_segments(1);
        } else {
            fixture.redirect_to_staging_copy().await;
        }
        assert!(!fixture.is_copy_served().await, "is_exact: {is_exact}");
        // A node exits if it finds another store before a peer has confirmed its start.
        if let Err(exit) = fixture.cluster.get_node_mut(name).kill_process() {
            assert!(exit.to_string().contains("is read-only"), "{exit}");
        }
    }
}

#[tokio::test]
async fn node_without_peers_trims_no_segment_that_only_the_copy_has() {
    let mut fixture = Fixture::start().await;
    // The segment commits while no node can store it.
    let blocked = fixture.cluster.get_directory().join("blocked");
    std::fs::create_dir_all(blocked.join("segments")).unwrap();
    let timeline = fixture.log.timeline;
    let prefix = format_segment_prefix(timeline);
    std::fs::write(blocked.join(prefix.trim_end_matches('/')), "").unwrap();
    let links = (fixture.nodes).map(|node| get_links_path(&fixture.cluster, node));
    (links.iter()).for_each(|path| link_prefix(path, &blocked, "segments"));
    fixture.log.extend_to(&fixture.client, 2).await;
    recovery::wait_for_commit(&fixture.client, &fixture.log, &LOG_NODES).await;
    fixture.kill_nodes(1);
    fixture.redirect_segments(1);

    let key = format_segment_key(timeline, SegmentIndex(1));
    wait_until("the node uploads alone", async || {
        fixture.copy.join(&key).exists()
    })
    .await;
    // A node that takes silence for a confirmation trims within a second.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let names = fixture.nodes.map(NodeName::LogNode);
    recovery::wait_for_progress(&fixture.client, &fixture.log, &names[..1], |progress| {
        assert_eq!(progress.uploaded_lsn.0, SEGMENT_BYTES);
        assert_eq!(progress.start_lsn.0, SEGMENT_BYTES);
        true
    })
    .await;

    (links.iter()).for_each(|path| link_prefix(path, &fixture.original, "segments"));
    for &name in &names[1..] {
        fixture.cluster.start_node(name).await.unwrap();
    }
    fixture.log.wait_for_segments(&fixture.client, true).await;
    assert!(fixture.has_original_segment(1));
    fixture.log.verify_content(&fixture.client, 0).await;
}
