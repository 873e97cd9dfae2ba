//! A part of the manifest becomes corrupt under a running node.

use super::*;

/// Their entries fill several parts of the manifest.
const TIMELINE_COUNT: usize = 3000;

async fn create_idle_timelines(client: &Client) {
    let requests = Vec::from_iter((0..TIMELINE_COUNT).map(|_| TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(rand::random::<u128>().into())
    }));
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&requests).await.unwrap();
}

fn list_parts(directory: &Path) -> Vec<PathBuf> {
    let is_part = |path: &PathBuf| path.extension().is_some_and(|it| it == "manifest");
    list_paths(directory).filter(is_part).collect()
}

#[tokio::test]
async fn running_node_rewrites_a_corrupt_manifest_from_memory() {
    let mut cluster = create_cluster().await;
    cluster.start_nodes().await.unwrap();
    let (client, name) = (cluster.connect_client().await, NodeName::LogNode(NODES[0]));
    let directory = cluster.get_node(name).data_directory.clone();
    let timeline = create_log(&client, ABSENT_CONSUMER, 1 << 20, 10_000).await;
    create_idle_timelines(&client).await;
    wait_until("the manifest has a part", async || {
        !list_parts(&directory).is_empty()
    })
    .await;
    let parts = list_parts(&directory);
    parts.iter().for_each(|path| corrupt_byte(path, 100));

    // The later parts outgrow the first, so that a merge reads it.
    for _ in 0..3 {
        create_idle_timelines(&client).await;
    }
    wait_until("the corrupt parts are replaced", async || {
        parts.iter().all(|path| !path.exists())
    })
    .await;
    for is_restarted in [false, true] {
        if is_restarted {
            for node in NODES {
                cluster.stop_node(NodeName::LogNode(node)).await.unwrap();
            }
            cluster.start_node(name).await.unwrap();
        }
        let corruption_count = fetch_metric(&cluster, NODES[0], "corruptions_total").await;
        assert_eq!(corruption_count, 0.0);
    }
    read_log(&client, NODES[0], timeline, 10_000).await;
}
