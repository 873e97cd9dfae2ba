//! Notices that the gateway reaches no log node, so that its clients move to another one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::select_ok;
use futures::{StreamExt, stream};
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
}

/// A channel to a log node, and that node's rack.
type RackChannel = (RackKey, Channel);

impl Contact {
    /// Probes one log node while that answers, and never completes.
    pub(crate) async fn probe_nodes(self, client: Client, readiness: Readiness) {
        let mut channel = None;
        readiness.set_wait_reason(Some(ISOLATION_REASON));
        loop {
            sleep(PROBE_INTERVAL).await;
            channel = find_answering_node(&client, channel, None, PROBE_TIMEOUT).await;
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
        let (mut first, mut second) = (None, None);
        loop {
            sleep(RACK_PROBE_INTERVAL).await;
            first = find_answering_node(&client, first, None, RACK_PROBE_TIMEOUT).await;
            second = match &first {
                Some((rack, _)) => {
                    find_answering_node(&client, second, Some(rack), RACK_PROBE_TIMEOUT).await
                }
                None => None,
            };
            self.lacks_quorum.store(second.is_none(), Relaxed);
        }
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
}

/// Returns `previous` while its node answers, and otherwise any that does. It skips `excluded_rack`.
async fn find_answering_node(
    client: &Client,
    previous: Option<RackChannel>,
    excluded_rack: Option<&RackKey>,
    probe_timeout: Duration,
) -> Option<RackChannel> {
    let is_eligible = |(rack, _): &RackChannel| Some(rack) != excluded_rack;
    if let Some(channel) = probe_channels(previous.filter(is_eligible), probe_timeout).await {
        return Some(channel);
    }
    let channels = Vec::from_iter(create_channels(client).into_iter().filter(is_eligible));
    probe_channels(channels, probe_timeout).await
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
