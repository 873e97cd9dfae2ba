//! A proxy between a client and a gateway.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// A TCP load balancer, which leaves open connections at their gateway.
pub(super) struct Proxy {
    address: SocketAddr,
    pub(super) target_address: Mutex<SocketAddr>,
    pub(super) connection_count: AtomicUsize,
}

impl Proxy {
    /// Forwards to gateway 1, and waits for `upload_delay` after each KiB of a client.
    pub(super) async fn start(cluster: &TestCluster, upload_delay: Duration) -> Arc<Self> {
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
                tokio::spawn(forward_connection(client, target_address, upload_delay));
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
    upload_delay: Duration,
) -> std::io::Result<u64> {
    let mut gateway = TcpStream::connect(target_address).await?;
    let ((mut client_input, mut client_output), (mut gateway_input, mut gateway_output)) =
        (client.split(), gateway.split());
    let upload = async {
        let mut buffer = [0; 1024];
        while let byte_count @ 1.. = client_input.read(&mut buffer).await? {
            gateway_output.write_all(&buffer[..byte_count]).await?;
            tokio::time::sleep(upload_delay).await;
        }
        Ok(0)
    };
    tokio::select! {
        result = upload => result,
        result = tokio::io::copy(&mut gateway_input, &mut client_output) => result,
    }
}
