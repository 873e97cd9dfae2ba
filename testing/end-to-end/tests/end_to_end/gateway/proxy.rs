//! A proxy between a client and a gateway.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// A TCP load balancer, which leaves open connections at their gateway.
pub(super) struct Proxy {
    pub(super) address: SocketAddr,
    pub(super) target_address: Mutex<SocketAddr>,
    pub(super) connection_count: AtomicUsize,
}

impl Proxy {
    /// Forwards to gateway 1, and waits for `delay` after each KiB in either direction.
    pub(super) async fn start(cluster: &TestCluster, delay: Duration) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Arc::new(Self {
            address: listener.local_addr().unwrap(),
            target_address: Mutex::new(cluster.get_node(NodeName::Gateway(NodeId(1))).address),
            connection_count: AtomicUsize::new(0),
        });
        let state = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                state.connection_count.fetch_add(1, Relaxed);
                let target_address = *state.target_address.lock().unwrap();
                tokio::spawn(forward_connection(client, target_address, delay));
            }
        });
        proxy
    }

    pub(super) fn create_client(&self, cluster: &TestCluster, timeout: Duration) -> GatewayClient {
        let transport = cluster.create_transport_settings(WRITER).unwrap();
        GatewayClient::new([self.address], &transport, timeout).unwrap()
    }
}

async fn forward_connection(
    mut client: TcpStream,
    target_address: SocketAddr,
    delay: Duration,
) -> std::io::Result<()> {
    let mut gateway = TcpStream::connect(target_address).await?;
    let ((client_input, client_output), (gateway_input, gateway_output)) =
        (client.split(), gateway.split());
    tokio::select! {
        result = forward_bytes(client_input, gateway_output, delay) => result,
        result = forward_bytes(gateway_input, client_output, delay) => result,
    }
}

async fn forward_bytes(
    mut input: ReadHalf<'_>,
    mut output: WriteHalf<'_>,
    delay: Duration,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 8 << 10];
    while let byte_count @ 1.. = input.read(&mut buffer).await? {
        output.write_all(&buffer[..byte_count]).await?;
        if !delay.is_zero() {
            tokio::time::sleep(delay * byte_count as u32 / 1024).await;
        }
    }
    Ok(())
}
