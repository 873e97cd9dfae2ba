//! Log nodes that compress segments, and others that do not.

use super::*;

async fn append_compressible_segment(log: &mut Log, client: &Client) {
    let start = log.content.len();
    while log.content.len() - start < SEGMENT_BYTES as usize {
        let data = &rand::random::<[u8; 32]>().repeat(16);
        Record::Filler { data }
            .encode_into(&mut log.content)
            .unwrap();
    }
    let writer = client.open_writer(log.timeline).await.unwrap();
    writer.append(log.content[start..].to_vec()).await.unwrap();
    log.wait_for_segments(client, true).await;
}

#[tokio::test]
async fn segments_of_both_forms_are_trimmed_read_and_verified() {
    let (mut cluster, client, store) = start_cluster().await;
    let mut log = Log::create(&client).await;
    append_compressible_segment(&mut log, &client).await;
    for name in LOG_NODES {
        cluster.stop_node(name).await.unwrap();
        let arguments = &mut cluster.get_node_mut(name).arguments;
        arguments.push("--skip-segment-compression".into());
        cluster.start_node(name).await.unwrap();
    }
    append_compressible_segment(&mut log, &client).await;
    let [compressed, plain] =
        [0, 1].map(|index| store.join(format_segment_key(log.timeline, SegmentIndex(index))));
    assert!(compressed.metadata().unwrap().len() < SEGMENT_BYTES / 4);
    assert_eq!(plain.metadata().unwrap().len(), SEGMENT_BYTES);
    log.verify_content(&client, 0).await;
    cluster.run_command(&["store", "verify"]).await;

    std::fs::remove_file(compressed.with_extension("checksums-v1")).unwrap();
    (cluster.run_command(&["store", "verify", "--add-checksums"])).await;
    assert!(compressed.with_extension("checksums-v1").exists());
    log.verify_content(&client, 0).await;
}
