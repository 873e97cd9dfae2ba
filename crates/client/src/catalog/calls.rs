//! Calls that any of several nodes can answer.

use std::future::ready;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{FuturesUnordered, SelectAll};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::transport::Channel;
use tonic::{Code, Status};
use walbroker_catalog::{Batch, Change, NodeSpec, Proposal};
use walbroker_core::links::{HedgePolicy, HedgeSettings};
use walbroker_core::{CatalogVersion, ClusterId, FormatLevel};
use walbroker_proto::catalog::MAX_BULK_BYTES;
use walbroker_proto::v1::catalog_relay_client::CatalogRelayClient;
use walbroker_proto::v1::{ChangeCatalogRequest, ChangeCatalogResponse, ProposeChangeRequest};
use walbroker_proto::{Identity, Transport, TransportError, format_error_chain};
use walbroker_remote_store::{CommitOutcome, ENCODED_TIMELINE_BYTES, decode_batch, run_work};

use crate::Clock;

/// After this long without response headers for any call, the next node is called too.
const HEDGE_DELAY: Duration = Duration::from_millis(150);
/// A node that answers other calls is only busy. Repeating its calls elsewhere would overload the next
/// node too, so each waits this long.
const BUSY_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that was silent last time gets one call in this interval, beside its successor.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const HEDGE_SETTINGS: HedgeSettings = HedgeSettings {
    min_delay: HEDGE_DELAY,
    max_delay: HEDGE_DELAY,
    silence_duration: Duration::MAX,
};
/// How long the calls continue after the last one has started.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long without a result, an urgent proposal goes to the next committer too. Of several
/// busy committers, one wins every race, and it need not be the first.
const URGENT_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// What each change adds to the timeouts of a proposal.
const DURATION_PER_CHANGE: Duration = Duration::from_micros(50);
/// A committer holds connections only with the processes that have just committed.
const CHANNEL_LIFETIME: Duration = Duration::from_secs(10);

/// A node to call.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Target {
    pub address: String,
    /// `None` accepts any log node or page server.
    pub(super) identity: Option<Identity>,
}

impl From<&NodeSpec> for Target {
    fn from(spec: &NodeSpec) -> Self {
        Self {
            address: spec.address.clone(),
            identity: Some(Identity::from_node(spec.role, spec.id)),
        }
    }
}

impl Target {
    pub fn create_channel(&self, transport: &Transport) -> Result<Channel, TransportError> {
        match self.identity {
            Some(identity) => transport.create_lazy_channel(&self.address, identity),
            None => transport.create_node_channel(&self.address),
        }
    }

    /// Returns `status` with a message that names this node. A broken connection is `Unavailable`.
    pub(super) fn describe_failure(&self, status: &Status, transport: &Transport) -> Status {
        let address = &self.address;
        match std::error::Error::source(status) {
            Some(source) => {
                let hint = transport.find_tls_hint(status).unwrap_or_default();
                Status::unavailable(format!(
                    "node {address}: {}{hint}",
                    format_error_chain(source)
                ))
            }
            None if is_refusal(status) => status.clone(),
            None if status.code() == Code::Unimplemented => {
                Status::unavailable(format!("{address} has no catalog service"))
            }
            None => Status::unavailable(format!("node {address}: {}", status.message())),
        }
    }
}

/// Returns whether every other node would answer the same.
pub(super) fn is_refusal(status: &Status) -> bool {
    matches!(
        status.code(),
        Code::InvalidArgument
            | Code::FailedPrecondition
            | Code::PermissionDenied
            | Code::OutOfRange
    )
}

/// Calls nodes with hedging, over channels that it keeps for a while.
pub struct NodeCaller {
    pub(super) transport: Transport,
    channels: Mutex<FxHashMap<Target, Weak<Channel>>>,
    hedging: Mutex<HedgePolicy<Target>>,
    /// The next call to each does not delay the call to its successor.
    failed_targets: Mutex<FxHashSet<Target>>,
    probe_times: Mutex<FxHashMap<Target, Instant>>,
    clock: Clock,
}

impl NodeCaller {
    pub fn new(transport: Transport) -> Self {
        Self {
            transport,
            channels: Mutex::default(),
            hedging: Mutex::new(HedgePolicy::new(HEDGE_SETTINGS)),
            failed_targets: Mutex::default(),
            probe_times: Mutex::default(),
            clock: Clock::start(),
        }
    }

    pub(super) fn get_channel(&self, target: &Target) -> Result<Channel, Status> {
        let mut channels = self.channels.lock();
        if let Some(channel) = channels.get(target).and_then(Weak::upgrade) {
            return Ok(Channel::clone(&channel));
        }
        let channel = (target.create_channel(&self.transport))
            .map_err(|error| Status::unavailable(error.to_string()))?;
        let owner = Arc::new(channel.clone());
        channels.insert(target.clone(), Arc::downgrade(&owner));
        tokio::spawn(async move {
            sleep(CHANNEL_LIFETIME).await;
            drop(owner);
        });
        Ok(channel)
    }

    /// Calls `targets` in order, each as soon as the previous one has failed or is late. Returns
    /// the first success with its index. `transfer_duration` extends the timeouts. A failure is
    /// `NotFound` if any node has another cluster or store name.
    pub(super) async fn call_first_node<T, F: Future<Output = Result<T, Status>>>(
        &self,
        targets: &[Target],
        transfer_duration: Duration,
        start_call: impl Fn(Channel) -> F,
    ) -> Result<(usize, T), Status> {
        let (mut calls, mut causes) = (FuturesUnordered::new(), Vec::new());
        let (mut started_count, mut deadline) = (0, Instant::now());
        // When the last call has started, and since when its node may have been silent.
        let (mut call_time, mut check_time) = (self.clock.now(), self.clock.now());
        let mut awaited_index: Option<usize> = None;
        let mut failure_code = Code::Unavailable;
        while started_count < targets.len() || !calls.is_empty() {
            let is_due = async {
                // A timer has a resolution of a millisecond.
                if deadline > Instant::now() {
                    sleep_until(deadline).await
                }
            };
            tokio::select! {
                biased;
                Some((index, result)) = calls.next() => {
                    let target: &Target = &targets[index];
                    self.hedging.lock().record_response(self.clock.now(), target.clone());
                    let status: Status = match result {
                        Ok(value) => return Ok((index, value)),
                        Err(status) => status,
                    };
                    if status.code() == Code::NotFound {
                        failure_code = Code::NotFound;
                    }
                    let status = target.describe_failure(&status, &self.transport);
                    if is_refusal(&status) {
                        return Err(status);
                    }
                    causes.push(status.message().to_owned());
                    self.failed_targets.lock().insert(target.clone());
                    if awaited_index.take_if(|awaited| *awaited == index).is_some() && started_count < targets.len() {
                        deadline = Instant::now();
                    }
                }
                () = is_due => {
                    let now = self.clock.now();
                    let previous_check_time = std::mem::replace(&mut check_time, now);
                    if let Some(target) = awaited_index.map(|index| &targets[index]) {
                        let mut hedging = self.hedging.lock();
                        hedging.record_silence(now, previous_check_time, target.clone());
                        if !hedging.is_silent(now, target) && now - call_time < BUSY_TIMEOUT {
                            deadline = Instant::now() + HEDGE_DELAY;
                            continue;
                        }
                    }
                    while started_count + 1 < targets.len() && !self.admit_call(&targets[started_count]) {
                        started_count += 1;
                    }
                    call_time = now;
                    let Some(target) = targets.get(started_count) else {
                        causes.push(format!("{} nodes did not answer", calls.len()));
                        break;
                    };
                    let call = self.get_channel(target).map(&start_call);
                    let index = started_count;
                    calls.push(async move { (index, async { call?.await }.await) });
                    let has_failed = self.failed_targets.lock().remove(target);
                    (started_count, awaited_index) = (index + 1, (!has_failed).then_some(index));
                    let hedging = self.hedging.lock();
                    deadline = Instant::now() + match (started_count == targets.len(), has_failed || hedging.is_silent(now, target)) {
                        (true, _) => ACCEPT_TIMEOUT + transfer_duration,
                        (false, true) => Duration::ZERO,
                        (false, false) => hedging.get_hedge_delay() + transfer_duration,
                    };
                }
            }
        }
        Err(Status::new(failure_code, causes.join("; ")))
    }

    /// Returns false for a silent `target` that has recently been called.
    fn admit_call(&self, target: &Target) -> bool {
        if !self.hedging.lock().is_silent(self.clock.now(), target) {
            return true;
        }
        let (mut probe_times, now) = (self.probe_times.lock(), Instant::now());
        let is_due = (probe_times.get(target)).is_none_or(|&time| now >= time + PROBE_INTERVAL);
        if is_due {
            probe_times.insert(target.clone(), now);
        }
        is_due
    }

    /// Completes once `target` has left other calls unanswered at two checks in a row.
    async fn wait_for_silence(&self, target: &Target) {
        let mut silent_count = 0;
        while silent_count < 2 {
            sleep(HEDGE_DELAY).await;
            let is_silent = self.hedging.lock().is_silent(self.clock.now(), target);
            silent_count = if is_silent { silent_count + 1 } else { 0 };
        }
    }

    /// Sends `proposal` to one of `targets` after another, until one returns an outcome. With
    /// `store`, they commit it themselves.
    pub async fn send_proposal(
        &self,
        targets: &[Target],
        (cluster, store): (ClusterId, &str),
        proposal: &Proposal,
        result_timeout: Duration,
    ) -> Result<CommitOutcome, Status> {
        let is_urgent = !store.is_empty() && is_urgent(proposal);
        let request = ProposeChangeRequest {
            accepts_pending: !is_urgent,
            change: Some(ChangeCatalogRequest::new(cluster, proposal)),
            store: store.to_owned(),
            max_format_level: FormatLevel::LATEST.0,
        };
        let start_call = |channel| {
            let mut client =
                CatalogRelayClient::new(channel).max_decoding_message_size(MAX_BULK_BYTES);
            let request = request.clone();
            async move { client.propose_change(request).await }
        };
        let extension = DURATION_PER_CHANGE * proposal.get_change_count() as u32;
        let (mut targets, mut late_responses) = (targets.to_vec(), SelectAll::new());
        let hedge_delay = match is_urgent {
            true => URGENT_HEDGE_DELAY.min(result_timeout),
            false => result_timeout,
        };
        // Hedging does not shorten the total wait, after which the caller becomes a competitor.
        let mut remaining_timeout = Duration::ZERO;
        let status = loop {
            let attempt = async {
                let (index, response) = self
                    .call_first_node(&targets, extension, start_call)
                    .await?;
                let (mut responses, mut start_time) = (response.into_inner(), Instant::now());
                let wait_for_result = async {
                    loop {
                        let result = timeout(hedge_delay + extension, responses.message()).await;
                        if result.is_ok() {
                            (self.hedging.lock())
                                .record_response(self.clock.now(), targets[index].clone());
                        }
                        match result {
                            Ok(Ok(Some(response))) if response.is_pending => {
                                start_time = Instant::now()
                            }
                            result => break result.ok(),
                        }
                    }
                };
                let result = tokio::select! {
                    result = wait_for_result => result,
                    () = self.wait_for_silence(&targets[index]), if index + 1 < targets.len() => None,
                };
                Ok::<_, Status>((index, result, responses, start_time.elapsed()))
            };
            let (index, result, responses, wait_duration) = tokio::select! {
                // A node that is only slow answers before its successor, which starts over.
                Some(response) = late_responses.next() => return decode_outcome(response).await,
                result = attempt => match result {
                    Ok(accepted) => accepted,
                    Err(status) => break status,
                },
            };
            let has_timed_out = result.is_none();
            let status = match result {
                Some(Ok(Some(response))) => return decode_outcome(response).await,
                Some(Err(status)) => status,
                Some(Ok(None)) | None => Status::unavailable("the commit has no result"),
            };
            let status = targets[index].describe_failure(&status, &self.transport);
            targets.drain(..=index);
            if has_timed_out {
                remaining_timeout += (result_timeout + extension).saturating_sub(wait_duration);
                let is_final = |response: &ChangeCatalogResponse| !response.is_pending;
                late_responses
                    .push(responses.filter_map(move |it| ready(it.ok().filter(is_final))));
            } else {
                // The other log nodes may have lost the store too, and not know it yet.
                targets.sort_by_key(|target| {
                    !matches!(target.identity, Some(Identity::PageServer(_)))
                });
            }
            if is_refusal(&status) || targets.is_empty() {
                break status;
            }
        };
        if !is_refusal(&status)
            && let Ok(Some(response)) = timeout(remaining_timeout, late_responses.next()).await
        {
            return decode_outcome(response).await;
        }
        Err(status)
    }
}

/// Returns whether `proposal` registers, excludes or admits a node, for which appends may wait.
fn is_urgent(proposal: &Proposal) -> bool {
    proposal.changes.iter().any(|change| {
        matches!(
            change,
            Change::RegisterNode(_) | Change::ChangeAdmission { .. }
        )
    })
}

async fn decode_outcome(response: ChangeCatalogResponse) -> Result<CommitOutcome, Status> {
    let version = CatalogVersion(response.version);
    Ok(if response.has_conflict {
        CommitOutcome::Conflict(version)
    } else if response.batch.is_empty() {
        CommitOutcome::Unchanged(version)
    } else {
        CommitOutcome::Applied(Arc::new(decode_node_batch(response.batch).await?))
    })
}

/// Decodes a batch that a node has sent.
pub async fn decode_node_batch(encoded: Bytes) -> Result<Batch, Status> {
    let timeline_count = encoded.len() / ENCODED_TIMELINE_BYTES;
    let result = run_work(timeline_count, move || {
        decode_batch("from a node", &encoded)
    })
    .await;
    result.map_err(|error| Status::unavailable(error.to_string()))
}

#[cfg(test)]
mod tests {
    use futures::stream::{BoxStream, iter};
    use tokio::sync::Semaphore;
    use tonic::{Request, Response, Streaming};
    use walbroker_core::{Generation, NodeId};
    use walbroker_proto::Routes;
    use walbroker_proto::v1::ChainUpdate;
    use walbroker_proto::v1::catalog_relay_server::{CatalogRelay, CatalogRelayServer};

    use super::*;

    /// Accepts each proposal, and answers with `version` after `delay`.
    struct MockCommitter {
        version: u64,
        delay: Duration,
        /// How many responses precede the result, each after `delay`.
        pending_count: u32,
        /// How many more proposals it accepts. It leaves later calls without response headers.
        capacity: Arc<Semaphore>,
    }

    #[tonic::async_trait]
    impl CatalogRelay for MockCommitter {
        type RelayChainStream = BoxStream<'static, Result<ChainUpdate, Status>>;
        type ProposeChangeStream = BoxStream<'static, Result<ChangeCatalogResponse, Status>>;

        async fn relay_chain(
            &self,
            _: Request<Streaming<ChainUpdate>>,
        ) -> Result<Response<Self::RelayChainStream>, Status> {
            Err(Status::unimplemented("the mock has no chain"))
        }

        async fn propose_change(
            &self,
            request: Request<ProposeChangeRequest>,
        ) -> Result<Response<Self::ProposeChangeStream>, Status> {
            let Self { version, delay, .. } = *self;
            self.capacity.acquire().await.unwrap().forget();
            let pending_count = self.pending_count * u32::from(request.get_ref().accepts_pending);
            let responses = iter(0..=pending_count).then(move |index| async move {
                sleep(delay).await;
                Ok(ChangeCatalogResponse {
                    version,
                    is_pending: index < pending_count,
                    ..Default::default()
                })
            });
            Ok(Response::new(responses.boxed()))
        }
    }

    async fn start_committer(version: u64, delay: Duration, capacity: &Arc<Semaphore>) -> Target {
        serve_committer(MockCommitter {
            version,
            delay,
            pending_count: 0,
            capacity: capacity.clone(),
        })
        .await
    }

    async fn serve_committer(committer: MockCommitter) -> Target {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let routes = Routes::default().add_service(CatalogRelayServer::new(committer));
        let shutdown = std::future::pending();
        tokio::spawn(async {
            Transport::default()
                .serve_routes(listener, routes, shutdown)
                .await
        });
        Target {
            address,
            identity: None,
        }
    }

    /// Returns the `version` of the committer whose result `send_proposal` returns for `changes`.
    async fn propose_changes(caller: &NodeCaller, targets: &[Target], changes: Vec<Change>) -> u64 {
        let proposal = Proposal {
            changes,
            ..Proposal::default()
        };
        let result_timeout = Duration::from_secs(3600);
        let outcome = caller.send_proposal(targets, (1.into(), "store"), &proposal, result_timeout);
        outcome.await.unwrap().get_version().0
    }

    #[tokio::test]
    async fn exclusion_goes_to_the_next_committer_before_the_result_timeout() {
        let exclusions = Change::build_exclusions(vec![(NodeId(1), Generation(1))], 0);
        let capacity = Arc::new(Semaphore::new(2));
        let targets = [
            start_committer(0, Duration::from_secs(60), &capacity).await,
            start_committer(1, 2 * URGENT_HEDGE_DELAY, &capacity).await,
        ];
        let caller = NodeCaller::new(Transport::default());
        assert_eq!(propose_changes(&caller, &targets, exclusions).await, 1);
    }

    /// The calls are lazy, so no connection opens.
    #[tokio::test(start_paused = true)]
    async fn calls_to_a_busy_node_are_not_repeated() {
        let targets = [1, 2].map(|port| Target {
            address: format!("127.0.0.1:{port}"),
            identity: None,
        });
        let (caller, call_count) = (NodeCaller::new(Transport::default()), Mutex::new(0));
        let run_call = async |number: u64| {
            sleep(Duration::from_millis(10 * number)).await;
            let start_call = |_| {
                *call_count.lock() += 1;
                async move {
                    sleep(Duration::from_millis(5 * number)).await;
                    Ok(())
                }
            };
            (caller
                .call_first_node(&targets, Duration::ZERO, start_call)
                .await)
                .unwrap()
        };
        futures::future::join_all((0..200).map(run_call)).await;
        assert_eq!(call_count.into_inner(), 200);
    }

    #[tokio::test]
    async fn pending_responses_extend_the_result_timeout() {
        let committer = MockCommitter {
            version: 7,
            delay: Duration::from_millis(100),
            pending_count: 40,
            capacity: Arc::new(Semaphore::new(1)),
        };
        let (targets, proposal) = ([serve_committer(committer).await], Proposal::default());
        let (caller, timeout) = (
            NodeCaller::new(Transport::default()),
            Duration::from_secs(3),
        );
        let outcome = caller.send_proposal(&targets, (1.into(), "store"), &proposal, timeout);
        assert_eq!(outcome.await.unwrap().get_version().0, 7);
    }

    #[tokio::test]
    async fn accepted_proposal_goes_to_the_next_committer_once_the_first_ignores_another_call() {
        let capacities = [1, 8].map(|count| Arc::new(Semaphore::new(count)));
        let targets = [
            start_committer(0, Duration::from_secs(60), &capacities[0]).await,
            start_committer(1, Duration::ZERO, &capacities[1]).await,
        ];
        let caller = NodeCaller::new(Transport::default());
        let later_proposals = async {
            while capacities[0].available_permits() > 0 {
                sleep(Duration::from_millis(1)).await;
            }
            loop {
                propose_changes(&caller, &targets, Vec::new()).await;
                capacities[1].add_permits(1);
            }
        };
        tokio::select! {
            version = propose_changes(&caller, &targets, Vec::new()) => assert_eq!(version, 1),
            () = later_proposals => {}
        }
    }
}
