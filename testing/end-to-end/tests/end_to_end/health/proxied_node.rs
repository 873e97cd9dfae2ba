//! A node that clients reach only over gRPC is healthy.

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use super::*;

#[tokio::test]
async fn timeline_status_shows_a_replica_behind_a_proxy() {
    let mut cluster = TestCluster::create(|_| {}).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = cluster.get_node_mut(LOG_NODES[0]);
    node.advertised_address = Some(listener.local_addr().unwrap().to_string());
    let address = node.address;
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                // As haproxy does, it awaits the length of an HTTP/2 preface in silence.
                let mut preface = [0; 24];
                client.read_exact(&mut preface).await?;
                let (input, output) = client.split();
                let mut client = tokio::io::join(preface.chain(input), output);
                let mut server = TcpStream::connect(address).await?;
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    let fixture = Fixture::start(cluster).await;
    wait_until("every replica has a state", async || {
        let status = fixture
            .run_check(&["timeline", "status", &fixture.timeline])
            .await;
        let mut replicas = status["replicas"].as_array().unwrap().iter();
        status["health"] == "ok" && replicas.all(|replica| replica["state"].is_object())
    })
    .await;
}
