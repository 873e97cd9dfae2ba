//! Notices that the gateway reaches no log node, so that its clients move to another one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::select_ok;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic::transport::Channel;
use walbroker_client::Client;
use walbroker_core::RackKey;
use walbroker_core::progress::NodeRole;
use walbroker_proto::Identity;
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::IdentifyProcessRequest;
use walbroker_proto::v1::node_client::NodeClient;
use walbroker_service::Readiness;

use crate::service::ResponseStream;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// One node must miss it, and then all nodes. A pause of this process explains only one of the two.
const PROBE_TIMEOUT: Duration = Duration::from_millis(750);
/// These probes serve only the health, which must not take a slow node for a cut.
const RACK_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const RACK_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const ISOLATION_REASON: &str = "the gateway reaches no log node";

/// Whether any log node answers. Clones share the state.
#[derive(Clone, Default)]
pub(crate) struct Contact {
    is_isolated: watch::Sender<bool>,
    lacks_quorum: Arc<AtomicBool>,
    /// Those of the rack probes. They prove contact while no new connection opens within [`PROBE_TIMEOUT`].
    open_channels: Arc<Mutex<Vec<RackChannel>>>,
}

/// A channel to a log node, and that node's rack.
type RackChannel = (RackKey, Channel);

impl Contact {
    /// Probes one log node while that answers, and never completes.
    pub(crate) async fn probe_nodes(self, client: Client, readiness: Readiness) {
        let (create_channels, mut channel) = (|| create_channels(&client), None);
        readiness.set_wait_reason(Some(ISOLATION_REASON));
        loop {
            sleep(PROBE_INTERVAL).await;
            channel =
                (self.find_answering_node(create_channels, channel, None, PROBE_TIMEOUT)).await;
            let is_isolated = channel.is_none();
            let update = |value: &mut bool| std::mem::replace(value, is_isolated) != is_isolated;
            if self.is_isolated.send_if_modified(update) {
                tracing::warn!(is_isolated, "the contact with the log nodes has changed");
                readiness.set_ready(!is_isolated);
            }
        }
    }

    /// Probes one log node in each of two racks, and never completes.
    pub(crate) async fn probe_racks(self, client: Client) {
        let mut channels = (None, None);
        loop {
            sleep(RACK_PROBE_INTERVAL).await;
            channels = (self.probe_two_racks(|| create_channels(&client), channels)).await;
        }
    }

    async fn probe_two_racks(
        &self,
        create_channels: impl Fn() -> Vec<RackChannel> + Copy,
        (first, second): (Option<RackChannel>, Option<RackChannel>),
    ) -> (Option<RackChannel>, Option<RackChannel>) {
        let first =
            (self.find_answering_node(create_channels, first, None, RACK_PROBE_TIMEOUT)).await;
        let second = match &first {
            Some((rack, _)) => {
                (self.find_answering_node(create_channels, second, Some(rack), RACK_PROBE_TIMEOUT))
                    .await
            }
            None => None,
        };
        self.lacks_quorum.store(second.is_none(), Relaxed);
        *self.open_channels.lock() = first.iter().chain(&second).cloned().collect();
        (first, second)
    }

    /// Returns whether log nodes answer in fewer than two racks, so that no append can commit.
    pub(crate) fn lacks_quorum(&self) -> bool {
        self.lacks_quorum.load(Relaxed)
    }

    /// Runs `call`, unless the gateway is or becomes isolated.
    pub(crate) async fn run_call<T>(
        &self,
        call: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Status> {
        tokio::select! {
            biased;
            status = self.clone().wait_for_isolation() => Err(status),
            result = call => Ok(result?),
        }
    }

    /// Ends `responses` with an error once the gateway is isolated.
    pub(crate) fn limit_stream<T: Send + 'static>(
        &self,
        responses: ResponseStream<T>,
    ) -> ResponseStream<T> {
        let state = (responses, Box::pin(self.clone().wait_for_isolation()));
        let responses = stream::try_unfold(state, |(mut responses, mut isolation)| async {
            let response = tokio::select! {
                biased;
                response = responses.next() => response.transpose()?,
                status = &mut isolation => return Err(status),
            };
            Ok(response.map(|response| (response, (responses, isolation))))
        });
        responses.boxed()
    }

    pub(crate) async fn wait_for_isolation(self) -> Status {
        let mut receiver = self.is_isolated.subscribe();
        _ = receiver.wait_for(|&is_isolated| is_isolated).await;
        Failure::new(Reason::Unavailable, ISOLATION_REASON).into()
    }

    /// Returns `previous` while its node answers, and otherwise any that does. It skips `excluded_rack`.
    async fn find_answering_node(
        &self,
        create_channels: impl Fn() -> Vec<RackChannel>,
        previous: Option<RackChannel>,
        excluded_rack: Option<&RackKey>,
        probe_timeout: Duration,
    ) -> Option<RackChannel> {
        let is_eligible = |(rack, _): &RackChannel| Some(rack) != excluded_rack;
        if let Some(channel) = probe_channels(previous.filter(is_eligible), probe_timeout).await {
            return Some(channel);
        }
        let mut channels = self.open_channels.lock().clone();
        channels.extend(create_channels());
        channels.retain(is_eligible);
        probe_channels(channels, probe_timeout).await
    }
}

fn create_channels(client: &Client) -> Vec<RackChannel> {
    let (catalog, transport) = (
        client.get_catalog_client().get_catalog(),
        client.get_transport(),
    );
    let nodes = catalog
        .iter_nodes()
        .filter(|node| node.role == NodeRole::LogNode && catalog.require_node(node.id).is_ok());
    nodes
        .filter_map(|node| {
            let channel = transport.create_lazy_channel(&node.address, Identity::LogNode(node.id));
            Some((RackKey::new(&node.rack), channel.ok()?))
        })
        .collect()
}

/// Returns the first of `channels` whose node answers.
async fn probe_channels(
    channels: impl IntoIterator<Item = RackChannel>,
    probe_timeout: Duration,
) -> Option<RackChannel> {
    let probes = Vec::from_iter(channels.into_iter().map(|channel| {
        Box::pin(async {
            let mut node = NodeClient::new(channel.1.clone());
            let result = node.identify_process(IdentifyProcessRequest {}).await;
            result.map(|_| channel)
        })
    }));
    if probes.is_empty() {
        return None;
    }
    let (channel, _) = timeout(probe_timeout, select_ok(probes)).await.ok()?.ok()?;
    Some(channel)
}

#[cfg(test)]
mod tests {
    use tonic::{Request, Response};
    use walbroker_proto::v1::node_server::{Node, NodeServer};
    use walbroker_proto::v1::{IdentifyPeerRequest, IdentifyProcessResponse};
    use walbroker_proto::{Routes, Transport};

    use super::*;

    /// Answers while the flag is set.
    struct MockNode(Arc<AtomicBool>);

    type IdentifyResult = Result<Response<IdentifyProcessResponse>, Status>;

    #[tonic::async_trait]
    impl Node for MockNode {
        async fn identify_process(&self, _: Request<IdentifyProcessRequest>) -> IdentifyResult {
            let response = self.0.load(Relaxed).then(IdentifyProcessResponse::default);
            response
                .map(Response::new)
                .ok_or(Status::unavailable("stopped"))
        }

        async fn identify_peer(&self, _: Request<IdentifyPeerRequest>) -> IdentifyResult {
            Err(Status::unimplemented("the mock has no peer"))
        }
    }

    #[tokio::test]
    async fn open_channel_proves_contact_while_no_new_connection_opens() {
        let (mut channels, flags) = (Vec::new(), [true; 2].map(AtomicBool::new).map(Arc::new));
        for (rack, is_running) in ["a", "b"].into_iter().zip(&flags) {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (address, transport) = (listener.local_addr().unwrap(), Transport::default());
            let channel = transport.create_node_channel(&address.to_string());
            channels.push((RackKey::new(rack), channel.unwrap()));
            let routes =
                Routes::default().add_service(NodeServer::new(MockNode(is_running.clone())));
            let shutdown = std::future::pending();
            tokio::spawn(async move { transport.serve_routes(listener, routes, shutdown).await });
        }
        let contact = Contact::default();
        while (contact
            .probe_two_racks(|| channels.clone(), (None, None))
            .await)
            .1
            .is_none()
        {}
        for (is_running, expected_rack) in flags.iter().zip([Some(RackKey::new("b")), None]) {
            is_running.store(false, Relaxed);
            let previous = Some(channels[0].clone());
            let found =
                contact.find_answering_node(Vec::new, previous, None, Duration::from_secs(60));
            assert_eq!(found.await.map(|(rack, _)| rack), expected_rack);
        }
    }
}
