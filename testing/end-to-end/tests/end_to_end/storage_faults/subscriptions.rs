//! Subscriptions across a repair, which gives the LSNs of delivered bytes to new ones.

use futures::TryStreamExt;
use walbroker_client::{ClientError, GatewayClient};

use super::*;

#[tokio::test]
async fn repair_ends_direct_and_resumed_subscriptions_and_a_new_one_has_the_new_log() {
    expect_ends_after_repair(100).await;
}

#[tokio::test]
async fn repair_ends_subscriptions_whose_position_the_new_log_does_not_reach() {
    expect_ends_after_repair(1).await;
}

/// The subscriptions receive two bytes, and the repaired log then gets `new_byte_count`.
async fn expect_ends_after_repair(new_byte_count: usize) {
    let mut cluster = TestCluster::start(|settings| {
        (settings.store, settings.page_server_count) = (None, 0);
        settings.gateway_count = 1;
    })
    .await;
    let client = cluster.connect_client().await;
    let timeline = create_log(&client, ConsumerSpec::NONE, 1 << 20, 2).await;
    let addresses = cluster.get_gateway_addresses();
    let gateway = GatewayClient::new(addresses, &Default::default(), TIMEOUT).unwrap();
    let mut chunks = gateway.follow_timeline(timeline, Some(Lsn(0)));
    let reader = client.get_reader();
    let mut subscription = reader.subscribe(timeline, Lsn(0)).await.unwrap();
    assert_eq!(
        subscription.next_chunk().await.unwrap().unwrap(),
        [1; 2][..]
    );
    assert_eq!(chunks.try_next().await.unwrap().unwrap().1, [1; 2][..]);

    // The gateway restarts too.
    replace_all_disks(&mut cluster).await;
    let new_client = cluster.connect_client().await;
    wait_for_lost_logs(&new_client, &[timeline]).await;
    let repair = ["timeline", "repair", "--all-empty", "--accept-loss"];
    cluster.run_command(&repair).await;
    let writer = new_client.open_writer(timeline).await.unwrap();
    let end_lsn = writer.append(vec![2; new_byte_count]).await.unwrap();

    let error = chunks.try_next().await.unwrap_err();
    assert!(error.to_string().contains("was repaired"), "{error}");
    wait_until("the direct subscription ends", async || {
        let error = subscription.next_chunk().await.unwrap_err();
        matches!(error, ClientError::Repaired { lsn: Lsn(2), .. })
    })
    .await;
    // It shares the feed of the ended one.
    let mut new_subscription = reader.subscribe(timeline, Lsn(0)).await.unwrap();
    let mut content = Vec::new();
    while new_subscription.get_lsn() < end_lsn {
        content.extend(new_subscription.next_chunk().await.unwrap().unwrap());
    }
    assert_eq!(
        content,
        reader.read_range(timeline, Lsn(0)..end_lsn).await.unwrap()
    );
}
