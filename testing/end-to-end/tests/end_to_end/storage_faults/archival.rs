//! An idle timeline's last bytes are in the store, and survive the loss of every disk.

use walbroker_client::PageReader;
use walbroker_page_core::Record;

use super::*;

#[tokio::test]
async fn idle_timelines_and_their_pages_survive_the_loss_of_every_disk() {
    let mut cluster = TestCluster::start(|settings| {
        settings.store = None;
        settings.log_node_arguments = vec!["--archive-after=2s".into()];
        settings.page_server_arguments = vec!["--checkpoint-interval=200ms".into()];
    })
    .await;
    let client = cluster.connect_client().await;
    let specs = crate::support::create_timelines(&client, 3, 16 << 10).await;
    let mut logs = vec![Vec::new(); specs.len()];
    let append_update =
        async |client: &Client, timeline, log: &mut Vec<u8>, filler_bytes, value| {
            let start_index = log.len();
            for data in vec![0; filler_bytes].chunks(4000) {
                Record::Filler { data }.encode_into(log).unwrap();
            }
            Record::Update {
                page_number: 0,
                offset: value,
                data: &[value as u8],
            }
            .encode_into(log)
            .unwrap();
            let writer = client.open_writer(timeline).await.unwrap();
            let end_lsn = writer.append(log[start_index..].to_vec()).await.unwrap();
            assert_eq!(end_lsn, Lsn(log.len() as u64));
        };
    // The logs end in their first, second and third segment, after three suspensions.
    for value in 1..=3 {
        for (index, (spec, log)) in specs.iter().zip(&mut logs).enumerate() {
            append_update(&client, spec.id, log, 100 + 6000 * index, value).await;
        }
        for (spec, log) in specs.iter().zip(&logs) {
            wait_until("the last bytes are stored", async || {
                let objects = list_partials(&cluster, spec.id);
                objects
                    .iter()
                    .any(|(_, range)| range.end == Lsn(log.len() as u64))
            })
            .await;
        }
    }
    assert_eq!(
        fetch_metric(&cluster, NODES[0], "offloads_total").await,
        0.0
    );

    replace_all_disks(&mut cluster).await;
    let timelines = Vec::from_iter(specs.iter().map(|spec| spec.id));
    wait_for_lost_logs(&client, &timelines).await;
    let command = cluster.build_command(&[
        "timeline",
        "repair",
        &timelines[0].to_string(),
        "--end-lsn=0",
    ]);
    let expected = format!("the stored log ends at LSN {}", logs[0].len());
    crate::support::expect_failure(command, &expected).await;
    let end_lsn = format!("--end-lsn={}", logs[0].len());
    cluster
        .run_command(&["timeline", "repair", &timelines[0].to_string(), &end_lsn])
        .await;
    cluster
        .run_command(&["timeline", "repair", "--all-empty", "--accept-loss"])
        .await;

    let pages = PageReader::new(
        client.get_transport().clone(),
        client.get_catalog_client().subscribe(),
    );
    for (&timeline, log) in timelines.iter().zip(&mut logs) {
        for filler_bytes in [10, 16_000] {
            append_update(&client, timeline, log, filler_bytes, 4).await;
            let end_lsn = Lsn(log.len() as u64);
            let data = client
                .get_reader()
                .read_range(timeline, Lsn(0)..end_lsn)
                .await;
            assert!(data.unwrap() == *log);
            let page = pages.get_page(timeline, 0, end_lsn, TIMEOUT).await.unwrap();
            assert_eq!(page.data[..6], [0, 1, 2, 3, 4, 0]);
        }
    }
    cluster.run_command(&["store", "verify"]).await;
    let catalog = client.get_catalog_client();
    catalog.delete_timelines(&timelines).await.unwrap();
    wait_until("the partial segments are deleted", async || {
        timelines
            .iter()
            .all(|&timeline| list_partials(&cluster, timeline).is_empty())
    })
    .await;
}

#[tokio::test]
async fn repair_refuses_stored_bytes_with_a_gap() {
    let mut cluster = create_cluster().await;
    for node in NODES {
        let node = cluster.get_node_mut(NodeName::LogNode(node));
        node.arguments.push("--archive-after=1s".into());
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let timeline = create_log(&client, ConsumerSpec::NONE, 1 << 20, 0).await;
    let writer = client.open_writer(timeline).await.unwrap();
    for object_count in 1..=2 {
        let end_lsn = writer.append(vec![1; 100]).await.unwrap();
        wait_until("the last bytes are stored", async || {
            let objects = list_partials(&cluster, timeline);
            objects.len() >= object_count && objects.iter().any(|(_, range)| range.end == end_lsn)
        })
        .await;
    }
    drop(writer);
    replace_all_disks(&mut cluster).await;
    for (path, range) in list_partials(&cluster, timeline) {
        if range.start == Lsn(0) {
            corrupt_byte(&path, 10);
        }
    }
    wait_for_lost_logs(&client, &[timeline]).await;
    for flag in ["--end-lsn=0", "--end-lsn=200"] {
        let command = cluster.build_command(&["timeline", "repair", &timeline.to_string(), flag]);
        crate::support::expect_failure(command, "bytes up to LSN 200 were uploaded").await;
    }
}

#[tokio::test]
async fn repair_succeeds_beside_a_standby_page_server() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.store, settings.page_server_count) = (None, 2);
        (settings.page_server_arguments).push("--no-followers".to_owned());
    })
    .await;
    let client = cluster.connect_client().await;
    let timeline = crate::support::create_timelines(&client, 1, 16 << 10).await[0].id;
    replace_all_disks(&mut cluster).await;
    wait_for_lost_logs(&client, &[timeline]).await;
    let repair = ["timeline", "repair", "--all-empty", "--accept-loss"];
    let output = cluster.run_command(&repair).await;
    assert!(output.contains("resumed at LSN 0"), "{output}");
    let writer = client.open_writer(timeline).await.unwrap();
    assert_eq!(writer.append("record").await.unwrap(), Lsn(6));
}
