//! A seal beside other calls of the same client.

use walbroker_client::ClientError;

use crate::support::{TestCluster, create_timelines};

#[tokio::test]
async fn later_calls_of_one_client_do_not_cancel_its_seal() {
    let cluster = TestCluster::start(|_| {}).await;
    let client = cluster.connect_client().await;
    let timeline = create_timelines(&client, 1, 1 << 20).await[0].id;
    let writer = client.open_writer(timeline).await.unwrap();
    let end_lsn = writer.append("record").await.unwrap();
    let (first, second, opening) = tokio::join!(
        client.seal_timeline(timeline),
        client.seal_timeline(timeline),
        client.open_writer(timeline),
    );
    assert_eq!((first.unwrap(), second.unwrap()), (end_lsn, end_lsn));
    let error = opening.err().unwrap();
    assert!(matches!(error, ClientError::Sealed { .. }), "{error}");
}
