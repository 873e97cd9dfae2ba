//! The documented recovery under random crashes, disk replacements and start orders.
//!
//! `WALBROKER_TEST_RECOVERY_SEEDS=FIRST..END` selects other seeds.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use walbroker_catalog::ConsumerSpec;

use super::recovery::*;
use super::*;

async fn stop_randomly(cluster: &mut TestCluster, name: NodeName, rng: &mut SmallRng) {
    match rng.random() {
        true => cluster.stop_node(name).await.unwrap(),
        false => cluster.get_node_mut(name).kill_process().unwrap(),
    }
}

/// Adds a retained and a trimmed timeline, and extends every log on the `running` nodes.
async fn extend_logs(
    client: &Client,
    logs: &mut Vec<Log>,
    running: &[NodeName],
    rng: &mut SmallRng,
) {
    for consumer in [EXTERNAL_CONSUMER, ConsumerSpec::NONE] {
        logs.push(create_log(client, consumer, SEGMENT_BYTES).await);
    }
    for log in logs {
        let segment_count = log.content.len() as u64 / SEGMENT_BYTES + rng.random_range(1..4);
        log.extend_to(client, segment_count).await;
        if rng.random() {
            wait_for_progress(client, log, running, |it| {
                it.uploaded_lsn.0 == segment_count * SEGMENT_BYTES
            })
            .await;
        }
    }
}

async fn run_recovery(seed: u64) {
    eprintln!("seed {seed}");
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let (mut logs, mut names) = (Vec::new(), LOG_NODES);
    extend_logs(&client, &mut logs, &names, rng).await;
    // A copy could otherwise have a segment without its checksums.
    for log in &logs {
        log.wait_for_segments(&client, false).await;
    }
    let backup = create_exact_copy(&cluster, &store, "backup").await;
    extend_logs(&client, &mut logs, &names, rng).await;
    names.shuffle(rng);
    stop_randomly(&mut cluster, names[0], rng).await;
    extend_logs(&client, &mut logs, &names[1..], rng).await;
    drop(client);
    for &name in &names[1..] {
        stop_randomly(&mut cluster, name, rng).await;
    }
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();

    names.shuffle(rng);
    let mut recovering = names.to_vec();
    if rng.random_bool(0.75) {
        cluster.get_node_mut(names[0]).wipe_disk().unwrap();
        let has_started = rng.random_bool(0.7);
        if has_started {
            mock_verifier::start_with_mock_verifier(&mut cluster, names[0]).await;
            stop_randomly(&mut cluster, names[0], rng).await;
        }
        if !has_started || rng.random() {
            recovering.remove(0);
        }
    }
    recovering.shuffle(rng);
    for &name in &recovering {
        if rng.random_bool(0.3) {
            std::fs::remove_dir_all(&cluster.get_node(name).runtime_directory).unwrap();
        }
        let mut command = cluster.get_node(name).build_command();
        let mut process = command.arg("--recover-store").spawn().unwrap();
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..300))).await;
        process.kill().unwrap();
        process.wait().unwrap();
    }
    let reports = recover_twice(&cluster, &recovering).await;

    names.shuffle(rng);
    for name in [NodeName::Broker(1), names[0], names[1]] {
        cluster.start_node(name).await.unwrap();
    }
    // Two nodes may have to wait for the third, but must not elect a shorter log.
    let client = cluster
        .connect_administrator(Duration::from_secs(2))
        .await
        .unwrap();
    let openings = logs.iter().map(|log| client.open_writer(log.timeline));
    for (log, result) in logs.iter().zip(futures::future::join_all(openings).await) {
        if let Ok(writer) = result {
            assert_eq!(writer.get_commit_lsn().0, log.content.len() as u64);
        }
    }
    client.close().await;
    cluster.start_nodes().await.unwrap();

    let client = cluster.connect_client().await;
    for log in &mut logs {
        let segment_count = log.content.len() as u64 / SEGMENT_BYTES + 1;
        log.extend_to(&client, segment_count).await;
        wait_for_commit(&client, log, &LOG_NODES).await;
        let is_trimmed =
            client.find_timeline(log.timeline).await.unwrap().consumer == ConsumerSpec::NONE;
        log.wait_for_segments(&client, is_trimmed).await;
        let lsns = (0..).step_by(SEGMENT_BYTES as usize);
        for (lsn, expected) in lsns.zip(log.content.chunks(SEGMENT_BYTES as usize)) {
            let is_gone = (reports.iter()).all(|report| {
                parse_missing_ranges(report, log.timeline)
                    .iter()
                    .any(|range| range.contains(&lsn))
            });
            assert!(is_trimmed || !is_gone, "{reports:?}");
            if !is_gone {
                let range = Lsn(lsn)..Lsn(lsn + expected.len() as u64);
                let content = client.get_reader().read_range(log.timeline, range).await;
                assert!(content.unwrap() == expected, "{reports:?}");
            }
        }
    }
}

#[tokio::test]
async fn recovery_loses_only_the_ranges_that_every_node_lists() {
    let seeds = std::env::var("WALBROKER_TEST_RECOVERY_SEEDS").unwrap_or("0..4".to_owned());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        run_recovery(seed).await;
    }
}
