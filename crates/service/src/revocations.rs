//! Keeps a node's revoked keys equal to those of the brokers and the log nodes.

use std::time::Duration;

use futures::future::join_all;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use walbroker_core::progress::NodeRole;
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::CatalogClient;

/// A key that one node refuses reaches the others through a broker within two intervals.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);

/// Exchanges the keys with each of `brokers` and with one log node, whose disk outlasts a restart of
/// the whole fleet. It needs no store, and returns only if `transport` has no TLS.
pub async fn exchange_revocations(
    transport: Transport,
    brokers: Vec<String>,
    catalog: CatalogClient,
) {
    let own_identity = transport.get_own_identity();
    if own_identity == Identity::Unrestricted {
        return;
    }
    let connect_log_node = || {
        let catalog = catalog.get_catalog();
        let spec = (catalog.iter_active_nodes(NodeRole::LogNode))
            .filter(|spec| Identity::LogNode(spec.id) != own_identity)
            .choose(&mut rand::rng())?;
        (transport.create_lazy_channel(&spec.address, Identity::LogNode(spec.id))).ok()
    };
    let broker_exchanges = brokers.iter().map(|address| {
        repeat_exchanges(&transport, || {
            (transport.create_lazy_channel(address, Identity::Broker)).ok()
        })
    });
    tokio::join!(
        join_all(broker_exchanges),
        repeat_exchanges(&transport, connect_log_node)
    );
}

/// Keeps a channel until an exchange fails.
async fn repeat_exchanges(transport: &Transport, connect: impl Fn() -> Option<Channel>) {
    loop {
        if let Some(channel) = connect() {
            let exchange = || {
                timeout(
                    EXCHANGE_TIMEOUT,
                    transport.exchange_revocations(channel.clone()),
                )
            };
            while let Ok(Ok(())) = exchange().await {
                sleep(EXCHANGE_INTERVAL).await;
            }
        }
        sleep(EXCHANGE_INTERVAL).await;
    }
}
