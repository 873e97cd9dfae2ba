//! Asks log nodes to find this process's objects in their own store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Channel;
use walbroker_catalog::{Catalog, NodeSpec, NodeState};
use walbroker_client::internal::Clock;
use walbroker_core::links::HedgePolicy;
use walbroker_core::progress::NodeRole;
use walbroker_core::store_verification::{
    HEDGE_SETTINGS, VerificationResult, VerificationRound, VerifierReply,
};
use walbroker_core::{NodeId, TimelineId};
use walbroker_proto::v1::object_verification_client::ObjectVerificationClient;
use walbroker_proto::v1::{VerifyObjectRequest, VerifyObjectResponse};
use walbroker_proto::{Identity, Transport, format_error_chain};
use walbroker_remote_store::{CatalogClient, ObjectReference, StoreError};

use super::receipts::Receipts;
use super::recent_segments::RecentSegments;

/// Covers a verifier's read at the default `store_timeout`.
pub(super) const ROUND_TIMEOUT: Duration = Duration::from_secs(6);
/// After this time a writer stores the object again.
pub(super) const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// However short its timeout, a round reaches this many verifiers.
const MIN_VERIFIER_COUNT: u32 = 3;
/// A round without an answer calls every log node, so the next one for a segment waits this long.
const SILENCE_RETRY_DELAY: Duration = Duration::from_millis(500);
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(100);
const CALL_RETRY_DELAY: Duration = Duration::from_secs(1);

struct RoundOutcome {
    result: VerificationResult,
    /// A verifier with a history has found the object, and the round was not denied.
    has_match: bool,
    has_miss: bool,
    /// Every verifier had the time to answer.
    is_complete: bool,
}

/// Both ends of the `ObjectVerification` service in one process.
pub struct ObjectVerifier {
    pub(super) node: NodeId,
    pub(super) transport: Transport,
    pub(super) catalog: CatalogClient,
    pub(super) is_trusted: AtomicBool,
    /// Set until a node with a history has confirmed the store of this empty disk.
    pub(super) has_empty_disk: AtomicBool,
    /// Set while a starting node waits for a verifier, which may start while a round awaits a silent one.
    pub(super) retries_failed_calls: AtomicBool,
    /// Supplies the addresses that the verifiers have registered in unverified batches.
    pub(super) unverified_catalog: Mutex<Option<Arc<Catalog>>>,
    /// Whether a round was denied since the last verified one.
    is_denied: AtomicBool,
    has_match: AtomicBool,
    /// Orders the results of concurrent rounds, so that none revokes the confirmation of a trusted store.
    result_lock: Mutex<()>,
    /// Whether this process has found the node's earlier writes in its store.
    pub(super) has_checked_history: AtomicBool,
    pub(super) recent_segments: RecentSegments,
    pub(super) receipts: Receipts,
    pub(super) verified_counter: Mutex<Option<u64>>,
    /// Orders the verifiers, so that processes spread over them.
    seed: u128,
    /// By node and address.
    clients: Mutex<FxHashMap<(NodeId, String), ObjectVerificationClient<Channel>>>,
    /// Of each verifier whose last call has failed.
    call_errors: Mutex<BTreeMap<NodeId, String>>,
    /// The verifiers of the last object, which are asked first.
    preferred_nodes: Mutex<Vec<NodeId>>,
    hedging: Mutex<HedgePolicy>,
    clock: Clock,
    /// While no log node answers, when the last round for a segment began or ended.
    silence_time: Mutex<Option<Instant>>,
    /// When a round last ended with a match.
    match_time: Mutex<Option<Instant>>,
    /// Since when every round has failed. Meanwhile only the guard's checks start rounds.
    pub(super) failure_time: watch::Sender<Option<Instant>>,
}

impl ObjectVerifier {
    pub(super) fn new(
        node: NodeId,
        transport: Transport,
        catalog: CatalogClient,
        is_trusted: bool,
    ) -> Self {
        Self {
            node,
            transport,
            catalog,
            is_trusted: is_trusted.into(),
            is_denied: AtomicBool::default(),
            has_empty_disk: AtomicBool::default(),
            retries_failed_calls: AtomicBool::default(),
            unverified_catalog: Mutex::default(),
            has_match: AtomicBool::default(),
            result_lock: Mutex::default(),
            has_checked_history: false.into(),
            recent_segments: RecentSegments::new(),
            receipts: Receipts::default(),
            verified_counter: Mutex::default(),
            seed: rand::random(),
            clients: Mutex::default(),
            call_errors: Mutex::default(),
            preferred_nodes: Mutex::default(),
            hedging: Mutex::new(HedgePolicy::new(HEDGE_SETTINGS)),
            clock: Clock::start(),
            silence_time: Mutex::default(),
            match_time: Mutex::default(),
            failure_time: watch::Sender::default(),
        }
    }

    /// Succeeds once other log nodes have found the manifest or run `object`. After an error the object does not count,
    /// and the call may be repeated.
    pub async fn wait_for_verification(&self, object: &ObjectReference) -> Result<(), StoreError> {
        let mut failure_time = self.failure_time.subscribe();
        let rounds = async {
            loop {
                _ = failure_time.wait_for(Option::is_none).await;
                if self.run_object_round(object).await == VerificationResult::Verified {
                    return self.catalog.get_store().confirm_identity().await;
                } else if failure_time.borrow().is_none() {
                    sleep(SILENCE_RETRY_DELAY).await;
                }
            }
        };
        timeout(VERIFICATION_TIMEOUT, rounds)
            .await
            .map_err(|_| StoreError::Unverified {
                key: object.key.clone(),
            })?
    }

    /// Succeeds if the segment or tail object `key`, whose PUT has just succeeded, is in the cluster's
    /// store and in no copy. After an error it does not count.
    pub async fn confirm_upload(&self, key: &str) -> Result<(), StoreError> {
        let store = self.catalog.get_store();
        let confirm = || store.confirm_identity();
        // These retries are cheaper than another upload.
        confirm
            .retry(ConstantBuilder::new().with_delay(CONFIRMATION_RETRY_DELAY))
            .when(StoreError::is_transient)
            .await?;
        self.recent_segments.record_object(key);
        Ok(())
    }

    /// Fails if the store lacks this node's last write counter. A log node calls it during each PUT of
    /// log bytes, because an exact copy of the store has the same identity. A failed or slow
    /// read passes, so that only a contradiction stops an upload.
    pub async fn check_last_counter(&self) -> Result<(), StoreError> {
        let (store, counter) = (self.catalog.get_store(), *self.verified_counter.lock());
        let Some(counter) = counter else {
            return Ok(());
        };
        match timeout(
            HEDGE_SETTINGS.max_delay,
            store.read_counter(self.node, counter),
        )
        .await
        {
            Ok(Ok(stored)) if stored < Some(counter) => {
                (store.check_counter(self.node, counter).await)
                    .inspect_err(|_| store.get_suspension().request_check())
            }
            _ => Ok(()),
        }
    }

    /// Fails if log nodes deny `object`, which this process has read, or have denied an earlier one and
    /// confirmed none since. It does not wait for log nodes that give no answer. Returns whether
    /// they have confirmed `object`.
    pub async fn require_no_denial(&self, object: &ObjectReference) -> Result<bool, StoreError> {
        let is_failing = self.failure_time.borrow().is_some();
        let result = match is_failing {
            true => VerificationResult::Unanswered,
            false => self.run_object_round(object).await,
        };
        match result {
            VerificationResult::Verified => Ok(true),
            VerificationResult::Unanswered if !self.is_denied.load(Relaxed) => Ok(false),
            _ => Err(StoreError::Unverified {
                key: object.key.clone(),
            }),
        }
    }

    /// Succeeds if other log nodes find the segment `object` in their stores. It needs no access to
    /// this process's store, and a denial affects no other object. The digest covers the checksum
    /// blocks from `first_block` on.
    pub async fn confirm_segment(
        &self,
        object: &ObjectReference,
        first_block: u32,
    ) -> Result<(), StoreError> {
        if !self.is_backing_off()
            && self.run_segment_round(object, Some(first_block)).await == Some(true)
        {
            return Ok(());
        }
        Err(StoreError::Unverified {
            key: object.key.clone(),
        })
    }

    /// Makes each segment that this process reads from its store pass [`Self::require_match`].
    pub fn confirm_segment_reads(self: &Arc<Self>) {
        let weak_verifier = Arc::downgrade(self);
        let store = self.catalog.get_store();
        store.require_segment_confirmation(Box::new(move |object| {
            let verifier = weak_verifier.upgrade();
            Box::pin(async move {
                match verifier {
                    Some(verifier) => verifier.require_match(&object).await,
                    None => Err(StoreError::Unverified { key: object.key }),
                }
            })
        }));
    }

    /// Succeeds once other log nodes find `object`, which this process has stored or read. They miss it
    /// if this process reaches an exact copy of the store, so their silence confirms nothing.
    pub async fn require_match(&self, object: &ObjectReference) -> Result<(), StoreError> {
        let rounds = async {
            loop {
                if self.try_start_segment_round()
                    && let Some(is_found) = self.run_segment_round(object, None).await
                {
                    return is_found;
                }
                sleep(SILENCE_RETRY_DELAY).await;
            }
        };
        let extension = self.get_segment_round_timeout() - ROUND_TIMEOUT;
        let answer = async {
            tokio::select! {
                is_found = rounds => is_found,
                () = self.wait_for_receipt(object) => true,
            }
        };
        match timeout(VERIFICATION_TIMEOUT + extension, answer).await {
            Ok(true) => Ok(()),
            _ => Err(StoreError::Unverified {
                key: object.key.clone(),
            }),
        }
    }

    /// Covers a verifier's read also if `store_timeout` is above its default.
    fn get_segment_round_timeout(&self) -> Duration {
        let read_timeout = self.catalog.get_store().get_request_timeout(0);
        ROUND_TIMEOUT.max(read_timeout + Duration::from_secs(1))
    }

    /// While no log node answers, admits one round in each [`SILENCE_RETRY_DELAY`].
    fn try_start_segment_round(&self) -> bool {
        match &mut *self.silence_time.lock() {
            Some(time) if time.elapsed() < SILENCE_RETRY_DELAY => return false,
            Some(time) => *time = Instant::now(),
            None => {}
        }
        true
    }

    /// Returns whether other log nodes find `object`, or `None` if none gives a usable answer.
    async fn run_segment_round(
        &self,
        object: &ObjectReference,
        first_block: Option<u32>,
    ) -> Option<bool> {
        let round_timeout = self.get_segment_round_timeout();
        let round = self.ask_verifiers(object, first_block, round_timeout).await;
        // After a move of the store beside a dead node, no process may be trusted.
        let is_unopposed = round.has_match && !round.has_miss;
        let is_found = round.result == VerificationResult::Verified
            || (is_unopposed && self.has_checked_history.load(Relaxed));
        if !is_found && round.has_miss {
            self.catalog.get_store().get_suspension().request_check();
        }
        let is_answered = is_found || round.has_miss;
        *self.silence_time.lock() = (!is_answered && !self.has_recent_match()).then(Instant::now);
        is_answered.then_some(is_found)
    }

    /// Returns whether [`Self::confirm_segment`] fails at once, because no log node has just answered.
    pub fn is_backing_off(&self) -> bool {
        (self.silence_time.lock()).is_some_and(|time| time.elapsed() < SILENCE_RETRY_DELAY)
    }

    /// Returns whether no log node has answered the last round for a segment.
    pub(super) fn is_silent(&self) -> bool {
        self.silence_time.lock().is_some()
    }

    pub(super) fn is_trusted(&self) -> bool {
        self.is_trusted.load(Relaxed)
    }

    /// Returns whether a verifier with a history has found the object of the last round.
    pub(super) fn has_matching_node(&self) -> bool {
        self.has_match.load(Relaxed)
    }

    /// While `is_confirmed` is false, the node's own store verifies no catalog batch.
    pub(super) fn set_store_confirmed(&self, is_confirmed: bool) {
        if let Some(follower) = self.catalog.find_follower() {
            follower.set_store_confirmed(is_confirmed);
        }
    }

    fn get_latest_catalog(&self) -> Arc<Catalog> {
        let (catalog, mut unverified) =
            (self.catalog.get_catalog(), self.unverified_catalog.lock());
        unverified.take_if(|unverified| unverified.get_version() <= catalog.get_version());
        unverified.clone().unwrap_or(catalog)
    }

    pub(super) fn is_verifier(&self, spec: &NodeSpec) -> bool {
        spec.role == NodeRole::LogNode && spec.state != NodeState::Removed && spec.id != self.node
    }

    /// Returns the verifiers, of which the last is asked first. A wrong store is often shared by a rack.
    fn list_verifiers<'a>(&self, catalog: &'a Catalog) -> Vec<&'a NodeSpec> {
        let (now, hedging, preferred_nodes) = (
            self.clock.now(),
            self.hedging.lock(),
            self.preferred_nodes.lock(),
        );
        let rack = catalog.get_node(self.node).map(|spec| &spec.rack);
        let mut nodes = Vec::from_iter(catalog.iter_nodes().filter(|spec| self.is_verifier(spec)));
        nodes.sort_by_cached_key(|spec| {
            let rank = TimelineId::from(self.seed).hash_with_node(spec.id);
            (
                !hedging.is_silent(now, &spec.id),
                preferred_nodes.contains(&spec.id),
                Some(&spec.rack) != rack,
                rank,
            )
        });
        nodes
    }

    /// Verifies an object whose result says whether this process uses the fleet's store.
    pub(super) async fn run_round(
        &self,
        object: &ObjectReference,
        round_timeout: Duration,
    ) -> VerificationResult {
        self.record_round(self.ask_verifiers(object, None, round_timeout).await)
    }

    /// Like [`Self::run_round`], but an object that alone gets no answer pauses no other object.
    async fn run_object_round(&self, object: &ObjectReference) -> VerificationResult {
        let round = self.ask_verifiers(object, None, ROUND_TIMEOUT).await;
        match round.result {
            VerificationResult::Unanswered if !round.has_miss && self.has_recent_match() => {
                round.result
            }
            _ => self.record_round(round),
        }
    }

    fn has_recent_match(&self) -> bool {
        (self.match_time.lock()).is_some_and(|time| time.elapsed() < ROUND_TIMEOUT)
    }

    fn record_round(&self, round: RoundOutcome) -> VerificationResult {
        let RoundOutcome {
            result,
            has_match,
            is_complete,
            ..
        } = round;
        let _guard = self.result_lock.lock();
        self.has_match.store(has_match, Relaxed);
        if !self.is_trusted() && (is_complete || result != VerificationResult::Unanswered) {
            self.set_store_confirmed(has_match);
        }
        if result == VerificationResult::Verified {
            self.is_trusted.store(true, Relaxed);
            self.is_denied.store(false, Relaxed);
            self.failure_time
                .send_if_modified(|time| time.take().is_some());
        } else {
            (self.is_denied).fetch_or(result == VerificationResult::Denied, Relaxed);
            self.failure_time
                .send_modify(|time| *time = time.or(Some(Instant::now())));
        }
        result
    }

    /// Asks further verifiers while replies are late or insufficient, without cancelling those that are slow.
    async fn ask_verifiers(
        &self,
        object: &ObjectReference,
        first_segment_block: Option<u32>,
        round_timeout: Duration,
    ) -> RoundOutcome {
        let (catalog, start_time) = (self.get_latest_catalog(), self.clock.now());
        let mut nodes = self.list_verifiers(&catalog);
        let hedge_delay =
            (self.hedging.lock().get_hedge_delay()).min(round_timeout / MIN_VERIFIER_COUNT);
        let request = build_request(&catalog, object, first_segment_block);
        let mut round = VerificationRound::new(self.is_trusted(), nodes.len());
        let is_awaited = |node: &NodeId| !self.hedging.lock().is_silent(start_time, node);
        let mut awaited_nodes = Vec::from_iter(nodes.iter().map(|spec| spec.id).filter(is_awaited));
        let (mut called_nodes, mut matching_nodes) = (Vec::new(), Vec::new());
        let mut has_match = false;
        let collect_replies = async {
            let (mut calls, mut new_call_count) =
                (FuturesUnordered::new(), round.get_required_count());
            let mut failed_nodes = Vec::new();
            loop {
                for spec in std::iter::from_fn(|| nodes.pop()).take(new_call_count) {
                    called_nodes.push(spec.id);
                    calls.push(
                        self.call_verifier(spec, request.clone())
                            .map(|reply| (spec.id, reply)),
                    );
                }
                let answer = tokio::select! {
                    answer = calls.next() => Some(answer?),
                    () = sleep(hedge_delay), if !nodes.is_empty() => None,
                    () = sleep(CALL_RETRY_DELAY), if nodes.is_empty() && !failed_nodes.is_empty() => {
                        nodes = std::mem::take(&mut failed_nodes);
                        None
                    }
                };
                new_call_count = 1;
                let Some((node, reply)) = answer else {
                    continue;
                };
                awaited_nodes.retain(|&other| other != node);
                if let Some(response) = reply {
                    matching_nodes.extend(response.has_object.then_some(node));
                    has_match |= response.has_object && !response.has_empty_disk;
                    let reply = VerifierReply {
                        has_object: response.has_object,
                        is_trusted: response.is_trusted,
                    };
                    if let Some(result) = round.record_reply(reply) {
                        return Some(result);
                    }
                } else if self.retries_failed_calls.load(Relaxed) {
                    failed_nodes.extend(catalog.get_node(node));
                }
                let is_sufficient = round.finish_round() == VerificationResult::Verified;
                if is_sufficient && awaited_nodes.is_empty() {
                    return None;
                } else if reply.is_some_and(|reply| reply.has_object) {
                    // Without a trusted node, most of the fleet must answer within the round.
                    new_call_count = if is_sufficient {
                        usize::from(calls.is_empty())
                    } else {
                        2
                    };
                }
            }
        };
        let outcome = timeout(round_timeout, collect_replies).await;
        // A shorter round may have missed a denial.
        let is_complete = outcome.is_ok() || round_timeout >= ROUND_TIMEOUT;
        if outcome.is_err() && round_timeout >= ROUND_TIMEOUT {
            for node in called_nodes {
                self.hedging
                    .lock()
                    .record_silence(self.clock.now(), start_time, node);
            }
        }
        let result = outcome.ok().flatten().unwrap_or(round.finish_round());
        let has_match = match result {
            VerificationResult::Verified => true,
            VerificationResult::Denied => false,
            VerificationResult::Unanswered => has_match,
        };
        if result == VerificationResult::Verified {
            *self.match_time.lock() = Some(Instant::now());
        }
        // After a failure, a connection may be half-open.
        matching_nodes.retain(|_| result == VerificationResult::Verified);
        (self.clients.lock()).retain(|(node, _), _| matching_nodes.contains(node));
        *self.preferred_nodes.lock() = matching_nodes;
        RoundOutcome {
            result,
            has_match,
            has_miss: round.has_miss(),
            is_complete,
        }
    }

    async fn call_verifier(
        &self,
        spec: &NodeSpec,
        request: VerifyObjectRequest,
    ) -> Option<VerifyObjectResponse> {
        let start_time = self.clock.now();
        let response = self.get_client(spec)?.verify_object(request).await;
        match &response {
            Ok(_) => self.call_errors.lock().remove(&spec.id),
            Err(status) => (self.call_errors.lock()).insert(spec.id, self.describe_failure(status)),
        };
        let (now, mut hedging) = (self.clock.now(), self.hedging.lock());
        let Ok(response) = response else {
            hedging.record_silence(now, start_time, spec.id);
            return None;
        };
        hedging.record_answer(now, start_time, spec.id, spec.id);
        Some(response.into_inner())
    }

    fn describe_failure(&self, status: &tonic::Status) -> String {
        let source = std::error::Error::source(status);
        let error = source.map_or_else(|| status.message().to_owned(), format_error_chain);
        error + self.transport.find_tls_hint(status).unwrap_or_default()
    }

    /// Returns the errors of the first few verifiers whose last call has failed.
    pub(super) fn describe_call_errors(&self) -> Option<String> {
        let errors = self.call_errors.lock();
        let entries = errors.iter().take(MIN_VERIFIER_COUNT as usize);
        let texts =
            Vec::from_iter(entries.map(|(node, error)| format!("log node {node}: {error}")));
        (!texts.is_empty()).then(|| texts.join("; "))
    }

    fn get_client(&self, spec: &NodeSpec) -> Option<ObjectVerificationClient<Channel>> {
        let (key, clients) = ((spec.id, spec.address.clone()), &mut self.clients.lock());
        if !clients.contains_key(&key) {
            let channel = self
                .transport
                .create_lazy_channel(&spec.address, Identity::LogNode(spec.id));
            clients.insert(key.clone(), ObjectVerificationClient::new(channel.ok()?));
        }
        clients.get(&key).cloned()
    }
}

fn build_request(
    catalog: &Catalog,
    object: &ObjectReference,
    first_segment_block: Option<u32>,
) -> VerifyObjectRequest {
    VerifyObjectRequest {
        cluster: catalog.get_cluster_id().to_string(),
        key: object.key.clone(),
        byte_count: object.digest.byte_count,
        checksum: object.digest.checksum,
        first_block: first_segment_block.unwrap_or(0),
        is_old_segment: first_segment_block.is_some(),
        precedes_discard: first_segment_block.is_some(),
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;
    use tonic::{Request, Response, Status};
    use walbroker_catalog::{CatalogScope, Change, NodeRegistration};
    use walbroker_proto::Routes;
    use walbroker_proto::v1::object_verification_server::{
        ObjectVerification, ObjectVerificationServer,
    };
    use walbroker_remote_store::{RemoteStore, StoreSettings, initialize_cluster};

    use super::*;

    /// Gives its reply after a delay in milliseconds.
    struct MockVerifier(u64, VerifyObjectResponse);

    #[tonic::async_trait]
    impl ObjectVerification for MockVerifier {
        async fn verify_object(
            &self,
            _: Request<VerifyObjectRequest>,
        ) -> Result<Response<VerifyObjectResponse>, Status> {
            sleep(Duration::from_millis(self.0)).await;
            Ok(Response::new(self.1))
        }
    }

    fn build_mock(delay_ms: u64, has_object: bool, is_trusted: bool) -> MockVerifier {
        MockVerifier(
            delay_ms,
            VerifyObjectResponse {
                has_object,
                is_trusted,
                ..VerifyObjectResponse::default()
            },
        )
    }

    async fn start_fleet(
        is_trusted: bool,
        mocks: impl IntoIterator<Item = impl ObjectVerification>,
    ) -> (ObjectVerifier, ObjectReference, TempDir) {
        start_fleet_with_timeout(is_trusted, mocks, None).await
    }

    async fn start_fleet_with_timeout(
        is_trusted: bool,
        mocks: impl IntoIterator<Item = impl ObjectVerification>,
        store_timeout: Option<Duration>,
    ) -> (ObjectVerifier, ObjectReference, TempDir) {
        let (directory, transport) = (tempfile::tempdir().unwrap(), Transport::default());
        let settings = StoreSettings {
            store: Some(directory.path().display().to_string()),
            store_timeout,
            ..StoreSettings::default()
        };
        let store = RemoteStore::open(&settings).unwrap();
        initialize_cluster(&store).await.unwrap();
        let mut changes = Vec::new();
        for (id, mock) in (1..).zip(mocks) {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            changes.push(Change::RegisterNode(NodeRegistration {
                id: NodeId(id),
                role: NodeRole::LogNode,
                rack: "rack".to_owned(),
                address: listener.local_addr().unwrap().to_string(),
            }));
            let routes = Routes::new(ObjectVerificationServer::new(mock));
            let (transport, shutdown) = (transport.clone(), std::future::pending());
            tokio::spawn(async move { transport.serve_routes(listener, routes, shutdown).await });
        }
        let object = store.write_counter(NodeId(0), 1, None).await.unwrap();
        let catalog = CatalogClient::open(store, CatalogScope::All, None).await;
        let catalog = catalog.unwrap();
        catalog.commit_unconditionally(changes).await.unwrap();
        (
            ObjectVerifier::new(NodeId(0), transport, catalog, is_trusted),
            object,
            directory,
        )
    }

    #[tokio::test]
    async fn fast_peer_on_the_same_copy_verifies_nothing() {
        let mocks = [(0, true), (100, false), (100, false), (100, false)];
        let mocks = mocks.map(|(delay_ms, has_object)| build_mock(delay_ms, has_object, true));
        let (verifier, object, _directory) = start_fleet(true, mocks).await;
        *verifier.preferred_nodes.lock() = vec![NodeId(1)];
        let result = verifier.run_round(&object, ROUND_TIMEOUT).await;
        assert_eq!(result, VerificationResult::Denied);
    }

    #[tokio::test]
    async fn read_object_is_refused_only_after_a_denial() {
        for (delay_ms, has_object, is_accepted) in [(0, true, true), (0, false, false)] {
            let mocks = (0..3).map(|_| build_mock(delay_ms, has_object, true));
            let (verifier, object, _directory) = start_fleet(true, mocks).await;
            // After a failure, the second call starts no round.
            for _ in 0..2 {
                assert_eq!(
                    verifier.require_no_denial(&object).await.is_ok(),
                    is_accepted
                );
            }
        }
    }

    #[tokio::test]
    async fn segment_is_confirmed_only_by_a_match() {
        for (delay_ms, has_object, expected) in
            [(0, true, true), (0, false, false), (1_000_000, true, false)]
        {
            let mocks = (0..3).map(|_| build_mock(delay_ms, has_object, true));
            let (verifier, object, _directory) = start_fleet(true, mocks).await;
            // After silence, the second call starts no round.
            for _ in 0..2 {
                assert_eq!(verifier.confirm_segment(&object, 0).await.is_ok(), expected);
            }
        }
    }

    #[tokio::test]
    async fn uploaded_segment_counts_only_if_a_log_node_finds_it() {
        for (delay_ms, has_object, expected) in
            [(0, true, true), (0, false, false), (1_000_000, true, false)]
        {
            let mocks = (0..2).map(|_| build_mock(delay_ms, has_object, true));
            let (verifier, object, _directory) = start_fleet(true, mocks).await;
            assert_eq!(verifier.require_match(&object).await.is_ok(), expected);
        }
    }

    #[tokio::test]
    async fn segment_counts_after_a_read_that_only_a_raised_store_timeout_permits() {
        let (mocks, store_timeout) = ([build_mock(6100, true, true)], Duration::from_secs(10));
        let (verifier, object, _directory) =
            start_fleet_with_timeout(true, mocks, Some(store_timeout)).await;
        verifier.require_match(&object).await.unwrap();
    }

    #[tokio::test]
    async fn known_issue_two_isolated_nodes_on_one_copy_confirm_each_other() {
        // Three of the five nodes use the original, and are cut off.
        let mocks = [0, 1_000_000, 1_000_000, 1_000_000]
            .map(|delay_ms| build_mock(delay_ms, delay_ms == 0, true));
        let (verifier, object, _directory) = start_fleet(true, mocks).await;
        verifier.require_match(&object).await.unwrap();
    }

    /// Fails each call for one key, and finds every other object.
    struct FailingKeyVerifier(&'static str);

    #[tonic::async_trait]
    impl ObjectVerification for FailingKeyVerifier {
        async fn verify_object(
            &self,
            request: Request<VerifyObjectRequest>,
        ) -> Result<Response<VerifyObjectResponse>, Status> {
            match request.get_ref().key == self.0 {
                true => Err(Status::unavailable("the read of the key has failed")),
                false => build_mock(0, true, true).verify_object(request).await,
            }
        }
    }

    #[tokio::test]
    async fn unanswered_object_pauses_no_other_object() {
        let (verifier, object, _directory) = start_fleet(true, [FailingKeyVerifier("run")]).await;
        let failing_object = ObjectReference {
            key: "run".to_owned(),
            digest: object.digest,
        };
        assert!(verifier.require_no_denial(&object).await.unwrap());
        assert!(!verifier.require_no_denial(&failing_object).await.unwrap());
        assert!(verifier.confirm_segment(&failing_object, 0).await.is_err());
        // No guard runs here, so a pause would never end.
        verifier.wait_for_verification(&object).await.unwrap();
        verifier.confirm_segment(&object, 0).await.unwrap();
    }

    #[tokio::test]
    async fn read_object_is_not_confirmed_while_no_log_node_answers() {
        let mocks = (0..3).map(|_| build_mock(1_000_000, false, true));
        let (verifier, object, _directory) = start_fleet(true, mocks).await;
        assert!(!verifier.require_no_denial(&object).await.unwrap());
    }

    #[tokio::test]
    async fn denied_segment_does_not_affect_other_objects() {
        let mocks = (0..3).map(|_| build_mock(0, false, true));
        let (verifier, object, _directory) = start_fleet(true, mocks).await;
        assert!(verifier.confirm_segment(&object, 0).await.is_err());
        assert!(verifier.failure_time.borrow().is_none() && !verifier.is_backing_off());
        let suspension = verifier.catalog.get_store().get_suspension();
        assert!(suspension.take_check_request());
    }

    #[tokio::test]
    async fn one_untrusted_match_beside_a_dead_node_is_remembered() {
        let mocks = [0, 1_000_000].map(|delay_ms| build_mock(delay_ms, true, false));
        let (verifier, object, _directory) = start_fleet(false, mocks).await;
        let result = verifier.run_round(&object, ROUND_TIMEOUT).await;
        assert_eq!(result, VerificationResult::Unanswered);
        assert!(verifier.has_matching_node());
    }

    #[tokio::test]
    async fn only_live_verifier_suffices_and_the_others_are_awaited_once() {
        let mocks = [0, 1_000_000, 1_000_000].map(|delay_ms| build_mock(delay_ms, true, true));
        let (verifier, object, _directory) = start_fleet(true, mocks).await;
        let result = verifier.run_round(&object, ROUND_TIMEOUT).await;
        assert_eq!(result, VerificationResult::Verified);
        let round = verifier.run_round(&object, Duration::from_secs(1000));
        let result = timeout(Duration::from_secs(60), round).await;
        assert_eq!(result, Ok(VerificationResult::Verified));
    }

    #[tokio::test]
    async fn node_of_a_large_fleet_becomes_trusted_after_a_move_of_the_store() {
        // Each has new store settings, and answers before the hedge delay.
        let mocks = (1..90).map(|_| build_mock(150, true, false));
        let (verifier, object, _directory) = start_fleet(false, mocks).await;
        let result = verifier.run_round(&object, ROUND_TIMEOUT).await;
        assert_eq!(result, VerificationResult::Verified);
        assert!(verifier.is_trusted());
    }

    /// Fails its first call, as a node that has not started yet, and then finds every object.
    struct StartingVerifier(AtomicBool);

    #[tonic::async_trait]
    impl ObjectVerification for StartingVerifier {
        async fn verify_object(
            &self,
            request: Request<VerifyObjectRequest>,
        ) -> Result<Response<VerifyObjectResponse>, Status> {
            match self.0.swap(true, Relaxed) {
                true => build_mock(0, true, true).verify_object(request).await,
                false => Err(Status::unavailable("the node is starting")),
            }
        }
    }

    #[tokio::test]
    async fn starting_node_calls_a_failed_verifier_again_while_another_is_silent() {
        let (first, _, _directory) = start_fleet(true, [StartingVerifier(false.into())]).await;
        let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let registration = Change::RegisterNode(NodeRegistration {
            id: NodeId(2),
            role: NodeRole::LogNode,
            rack: "rack".to_owned(),
            address: silent_listener.local_addr().unwrap().to_string(),
        });
        let catalog = first.catalog;
        catalog
            .commit_unconditionally(vec![registration])
            .await
            .unwrap();
        let mut guard =
            crate::store_guard::StoreGuard::new(NodeId(0), first.transport, catalog, None);
        guard.wait_for_matching_node().await.unwrap();
        let verifier = guard.get_verifier();
        assert!(
            !verifier
                .hedging
                .lock()
                .is_silent(verifier.clock.now(), &NodeId(2)),
            "a round has waited for node 2 until its timeout"
        );
    }
}
