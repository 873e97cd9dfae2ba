//! Notices that a node's object store is a copy, or has been restored from a backup.

mod receipts;
mod recent_segments;
mod service;
mod verifier;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::time::{Instant, sleep, timeout};
use walbroker_catalog::{CatalogPosition, NodeSpec};
use walbroker_client::internal::Clock;
use walbroker_core::progress::NodeRole;
use walbroker_core::store_verification::{
    CHECK_INTERVAL, COUNTER_SLOT_COUNT, CheckResult, StoreMonitor, StoreState, VerificationResult,
    plan_counter,
};
use walbroker_core::{Backoff, Generation, NodeId};
use walbroker_health::Cause;
use walbroker_proto::Transport;
use walbroker_proto::v1::object_verification_server::ObjectVerificationServer;
use walbroker_remote_store::{
    CatalogClient, HistoryFile, ObjectReference, RemoteStore, SavedCounter, StoreError,
};

use self::recent_segments::SegmentId;
pub use self::verifier::ObjectVerifier;
use self::verifier::{ROUND_TIMEOUT, VERIFICATION_TIMEOUT};

/// How soon a new catalog position is compared with the store, or a missed object causes a check.
const POLL_INTERVAL: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// What a starting node gives a verifier beyond the store's latency. None answers while a whole
/// fleet starts.
const STARTUP_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a node at a new address waits for a verifier. It may be a clone on a copied store, whose
/// new generation would displace the original as soon as it opened a session.
const NEW_ADDRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// A timeline needs this many log nodes.
const MIN_LOG_NODE_COUNT: usize = 3;
const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const SEGMENT_SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// What a starting node's disk knows about its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LocalHistory {
    Complete,
    /// The catalog cache was lost, so no other node has verified the loaded batches.
    WithoutCatalog,
    Empty,
}

/// Checks one node's store: that it has the expected identity, and holds the node's catalog, write counter and recent segments,
/// and that another log node sees the next counter.
pub struct StoreGuard {
    verifier: Arc<ObjectVerifier>,
    store: RemoteStore,
    /// `None` for a node without a disk.
    file: Option<HistoryFile>,
    clock: Clock,
    monitor: StoreMonitor,
    /// The last counter that this process has made durable in `file`.
    saved_counter: Option<SavedCounter>,
    /// Each attempt writes the same value, so that none which lands late can lower it.
    pending_counter: Option<u64>,
    /// What the next counter skips, so that an old disk overtakes every counter of its original.
    skipped_counter_count: u64,
    /// The newest of the recent segments, or one that the store has denied.
    expected_segment: Option<SegmentId>,
    /// Set while the last check has passed.
    checked_position: Option<CatalogPosition>,
    /// When the chain was last found to have no gap.
    continuity_check_time: Option<Instant>,
}

impl StoreGuard {
    /// Sends no request.
    pub fn new(
        node: NodeId,
        transport: Transport,
        catalog: CatalogClient,
        file: Option<HistoryFile>,
    ) -> Self {
        let is_trusted = file.as_ref().is_some_and(|file| !file.has_other_settings());
        let (clock, store) = (Clock::start(), catalog.get_store().clone());
        let verifier = Arc::new(ObjectVerifier::new(node, transport, catalog, is_trusted));
        verifier.set_store_confirmed(is_trusted);
        *verifier.verified_counter.lock() = file.as_ref().and_then(HistoryFile::get_write_counter);
        Self {
            store,
            verifier,
            expected_segment: file.as_ref().and_then(HistoryFile::get_expected_segment),
            file,
            monitor: StoreMonitor::new(clock.now()),
            clock,
            saved_counter: None,
            pending_counter: None,
            skipped_counter_count: 0,
            checked_position: None,
            continuity_check_time: None,
        }
    }

    /// Returns the verifier of the node's objects. After a failure it relies on [`Self::run_checks`].
    pub fn get_verifier(&self) -> Arc<ObjectVerifier> {
        self.verifier.clone()
    }

    /// Returns the service by which a log node verifies the objects of other nodes.
    pub fn create_service(&self) -> ObjectVerificationServer<ObjectVerifier> {
        ObjectVerificationServer::from_arc(self.get_verifier())
    }

    /// Makes a log node with an empty disk distrust its store, which may be an outdated copy, until a
    /// node with a history or over three quarters of the log nodes confirm it. The call precedes the
    /// node's services. It exempts the first nodes of a cluster, which cannot hold a timeline yet.
    pub fn mark_disk_empty(&self) {
        let catalog = self.verifier.catalog.get_catalog();
        let has_started =
            |spec: &&NodeSpec| spec.role == NodeRole::LogNode && spec.generation > Generation(0);
        if catalog.iter_nodes().filter(has_started).count() >= MIN_LOG_NODE_COUNT {
            self.verifier.is_trusted.store(false, Relaxed);
            self.verifier.has_empty_disk.store(true, Relaxed);
            self.verifier.set_store_confirmed(false);
        }
    }

    /// Returns whether the store proves that the node's disk is an old copy. The caller records that
    /// before the first check, which advances the disk's counter.
    pub async fn is_disk_outdated(&mut self) -> bool {
        let Some(saved) = self.file.as_ref().and_then(HistoryFile::get_saved_counter) else {
            return false;
        };
        loop {
            match self
                .store
                .has_later_saved_counter(self.verifier.node, saved)
                .await
            {
                Err(error) if error.is_transient() => {
                    tracing::warn!(%error, "waiting for the object store")
                }
                // The first check reports any other error.
                Err(_) | Ok(false) => return false,
                Ok(true) => {
                    self.skipped_counter_count = COUNTER_SLOT_COUNT;
                    return true;
                }
            }
            sleep(STARTUP_TIMEOUT).await;
        }
    }

    /// Fails if the store is known to be wrong. A starting node calls it before it commits to the
    /// catalog, which would fork a copy. A node that distrusts its store waits for a verifier. One with
    /// a history and a new address cannot: its verifiers may all be waiting at unregistered addresses.
    pub async fn check_before_commit(
        &mut self,
        address: &str,
        history: LocalHistory,
    ) -> Result<(), StoreError> {
        let catalog = self.verifier.catalog.get_catalog();
        let spec = catalog.get_node(self.verifier.node);
        let has_moved = spec.is_some_and(|spec| spec.address != address);
        let needs_verifier = !self.verifier.is_trusted() && history == LocalHistory::Empty;
        let mut remaining =
            NEW_ADDRESS_TIMEOUT * u32::from(has_moved || history == LocalHistory::WithoutCatalog);
        let mut min_timeout = STARTUP_TIMEOUT;
        loop {
            let start_time = Instant::now();
            match self.run_check(remaining.max(min_timeout)).await {
                (Ok(()), _) => break,
                (Err(error @ StoreError::Unverified { .. }), _) if needs_verifier => {
                    // After a move of the store beside a dead node, no node is trusted.
                    if self.file.is_some() && self.verifier.has_matching_node() {
                        break;
                    }
                    let remedy = self.verifier.has_empty_disk.load(Relaxed).then_some(
                        "if call_errors names TLS or a certificate, correct tls_directory. Otherwise start a log node that has its disk. If no disk is left, start a registered one with --replace-generation and its generation from `walbroker node list`",
                    );
                    let call_errors = self.verifier.describe_call_errors();
                    tracing::warn!(%error, call_errors, remedy, "waiting for a log node to confirm the object store");
                    min_timeout = ROUND_TIMEOUT.min(2 * min_timeout);
                    self.refresh_verifiers().await;
                }
                (Err(StoreError::Unverified { .. }), _) => {
                    remaining = remaining.saturating_sub(start_time.elapsed() + STARTUP_TIMEOUT);
                    if remaining.is_zero() {
                        break;
                    }
                }
                (Err(error), _) if error.is_transient() => {
                    tracing::warn!(%error, "waiting for the object store")
                }
                (Err(error), StoreState::Usable) if error.is_wrong_store() => {}
                (Err(error), _) => return Err(error),
            }
            sleep(STARTUP_TIMEOUT).await;
        }
        self.verifier.has_empty_disk.store(false, Relaxed);
        if history != LocalHistory::Empty && !has_moved {
            self.confirm_new_location().await?;
        }
        Ok(())
    }

    /// Under new store settings, waits until another log node uses this store, or fails if it is wrong.
    /// A log node calls it before it uses a new generation: it may be a clone on a copy, whose first
    /// session would displace the original. Its replicas need a peer for their verification anyway.
    pub async fn confirm_new_location(&mut self) -> Result<(), StoreError> {
        if self.verifier.is_trusted() || self.has_matching_node() {
            return Ok(());
        }
        tracing::warn!("waiting for another log node to confirm the new store location");
        self.wait_for_matching_node().await
    }

    /// Returns whether the last check has found another log node that uses this store.
    pub fn has_matching_node(&self) -> bool {
        self.verifier.has_matching_node()
    }

    /// Waits for [`Self::has_matching_node`], or fails if the store is wrong.
    pub async fn wait_for_matching_node(&mut self) -> Result<(), StoreError> {
        self.verifier.retries_failed_calls.store(true, Relaxed);
        let result = loop {
            match self.run_check(ROUND_TIMEOUT).await {
                (Ok(()), _) => break Ok(()),
                (Err(StoreError::Unverified { .. }), _) if self.verifier.has_matching_node() => {
                    break Ok(());
                }
                (Err(error), _) if error.is_transient() => {}
                (Err(error), StoreState::Usable) if error.is_wrong_store() => {}
                (Err(error), _) => break Err(error),
            }
            sleep(MAX_RETRY_DELAY).await;
            self.refresh_verifiers().await;
        };
        self.verifier.retries_failed_calls.store(false, Relaxed);
        result
    }

    /// The verifiers may have registered new addresses, in batches that this node must not apply yet.
    async fn refresh_verifiers(&self) {
        if let Some(follower) = self.verifier.catalog.find_follower() {
            let catalog = follower.build_unverified_catalog().await.ok();
            *self.verifier.unverified_catalog.lock() = catalog;
            follower.request_refresh();
        }
    }

    /// Checks the store periodically and after a failed verification, and passes each finding or its
    /// end to `set_condition`. It returns only if the start of the process must fail.
    pub async fn run_checks(
        &mut self,
        set_condition: impl Fn(Cause, Option<String>),
    ) -> Result<Infallible, StoreError> {
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            if let Some(position) = self.checked_position {
                let mut wait = pin!(Self::wait_for_next_check(self.get_verifier(), position));
                while timeout(SEGMENT_SAVE_INTERVAL, &mut wait).await.is_err() {
                    self.save_newest_segment().await;
                }
            }
            let (result, state) = self.run_check(ROUND_TIMEOUT).await;
            let Err(error) = result else {
                self.store.get_suspension().set_cause(None);
                set_condition(Cause::WrongStore, None);
                set_condition(Cause::StoreUnconfirmed, None);
                backoff.reset_delay();
                continue;
            };
            if state == StoreState::Refused {
                return Err(error);
            }
            if state == StoreState::Suspended && classify_error(&error) != CheckResult::Inconclusive
            {
                tracing::error!(%error, "store writes, deletions and trimming are suspended");
                let cause = Some(error.to_string());
                self.store.get_suspension().set_cause(cause.clone());
                set_condition(Cause::WrongStore, cause);
            }
            let failure_time = *self.verifier.failure_time.borrow();
            let is_unanswered = matches!(error, StoreError::Unverified { .. });
            let detail = failure_time
                .filter(|time| is_unanswered && time.elapsed() > VERIFICATION_TIMEOUT)
                .map(|time| format!("for {} s", time.elapsed().as_secs()));
            set_condition(Cause::StoreUnconfirmed, detail);
            sleep(backoff.next_delay()).await;
        }
    }

    /// Advances the counter after the node's last write, so that the node refuses a copy that was
    /// made before it stopped. It asks no verifier, because a whole fleet may be stopping.
    pub async fn write_final_counter(&mut self) {
        self.save_newest_segment().await;
        if !self.verifier.is_trusted() || self.store.get_suspension().is_active() {
            return;
        }
        // The copy may have a pending counter already.
        let write_count = 1 + usize::from(self.pending_counter.is_some());
        let writes = async {
            for _ in 0..write_count {
                self.advance_counter().await?;
                self.save_counter().await;
            }
            self.check_recent_segments().await
        };
        let error = match timeout(FINAL_WRITE_TIMEOUT, writes).await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no answer within {FINAL_WRITE_TIMEOUT:?}"),
        };
        tracing::warn!(
            error,
            "the final check of the object store and its write counter has failed"
        );
    }

    /// Returns after [`CHECK_INTERVAL`], or earlier on a sign that the store is wrong.
    async fn wait_for_next_check(
        verifier: Arc<ObjectVerifier>,
        mut checked_position: CatalogPosition,
    ) {
        let store = verifier.catalog.get_store();
        let poll_store = async {
            loop {
                sleep(POLL_INTERVAL).await;
                let position = verifier.catalog.get_catalog().get_position();
                if store.get_suspension().take_check_request()
                    || (position != std::mem::replace(&mut checked_position, position)
                        && store.check_chain_end(position).await.is_err())
                {
                    return;
                }
            }
        };
        let wait_for_failure = async {
            // One object may keep failing while every check passes.
            sleep(MAX_RETRY_DELAY).await;
            let mut failure_time = verifier.failure_time.subscribe();
            _ = failure_time.wait_for(Option::is_some).await;
        };
        tokio::select! {
            () = sleep(CHECK_INTERVAL.mul_f64(rand::random_range(0.8..1.0))) => {}
            () = poll_store => {}
            () = wait_for_failure => {}
        }
    }

    async fn run_check(
        &mut self,
        verifier_timeout: Duration,
    ) -> (Result<(), StoreError>, StoreState) {
        let position = self.verifier.catalog.get_catalog().get_position();
        let result = self.check_store(verifier_timeout).await;
        self.checked_position = result.is_ok().then_some(position);
        let check_result = (result.as_ref().err()).map_or(CheckResult::Passed, classify_error);
        let state = self.monitor.record_check(self.clock.now(), check_result);
        (result, state)
    }

    async fn check_store(&mut self, verifier_timeout: Duration) -> Result<(), StoreError> {
        let start_time = Instant::now();
        let object = self.advance_counter().await?;
        self.check_recent_segments().await?;
        self.verifier.has_checked_history.store(true, Relaxed);
        let catalog = self.verifier.catalog.get_catalog();
        // The first node of a cluster has no timeline, and so no object that must count.
        if !catalog
            .iter_nodes()
            .any(|spec| self.verifier.is_verifier(spec))
        {
            self.verifier.set_store_confirmed(true);
            self.save_counter().await;
            return Ok(());
        }
        let round_timeout = verifier_timeout + start_time.elapsed();
        match self.verifier.run_round(&object, round_timeout).await {
            VerificationResult::Verified => {
                self.save_counter().await;
                Ok(())
            }
            VerificationResult::Unanswered => Err(StoreError::Unverified { key: object.key }),
            VerificationResult::Denied => Err(StoreError::SeparateStore {
                store: self.store.get_location().to_owned(),
            }),
        }
    }

    /// Writes the next counter, unless the store lacks its identity, the catalog position or the last counter.
    async fn advance_counter(&mut self) -> Result<ObjectReference, StoreError> {
        let (store, node) = (&self.store, self.verifier.node);
        let verified_counter = *self.verifier.verified_counter.lock();
        // A late PUT of the previous process is unlikely to hit a random slot.
        let last_counter =
            verified_counter.unwrap_or_else(|| rand::random_range(0..COUNTER_SLOT_COUNT));
        let position = self.verifier.catalog.get_catalog().get_position();
        // It lists the store, and a failing check is repeated many times a second.
        let check_continuity = (self.continuity_check_time)
            .is_none_or(|time| time.elapsed() >= POLL_INTERVAL)
            .then(|| store.check_chain_continuity(position));
        // Only these checks write nothing to a store that fails them.
        let (position_result, identity_result, continuity_result) = tokio::join!(
            store.check_chain_end(position),
            store.establish_identity(),
            OptionFuture::from(check_continuity)
        );
        position_result.and(identity_result)?;
        if continuity_result.transpose()?.is_some() {
            self.continuity_check_time = Some(Instant::now());
        }
        let check_last = verified_counter.map(|counter| store.check_counter(node, counter));
        let (last_result, next_result) = tokio::join!(
            OptionFuture::from(check_last),
            store.read_counter(node, last_counter + 1),
        );
        last_result.transpose()?;
        let next_slot_counter = match next_result {
            // The write replaces it.
            Err(StoreError::Corrupt { .. }) => None,
            result => result?,
        };
        let counter = *self.pending_counter.get_or_insert(
            plan_counter(last_counter, next_slot_counter) + self.skipped_counter_count,
        );
        store.write_counter(node, counter, self.saved_counter).await
    }

    async fn save_counter(&mut self) {
        let counter = self.pending_counter.take().expect("a counter is written");
        self.skipped_counter_count = 0;
        *self.verifier.verified_counter.lock() = Some(counter);
        // An older value is still a valid lower bound, so a full disk stops nothing.
        if let Some(file) = &mut self.file {
            let store = self
                .store
                .find_store_id()
                .expect("a write needs an identity");
            match file.save_write_counter(store, counter).await {
                Ok(()) => self.saved_counter = file.get_saved_counter(),
                Err(error) => tracing::warn!(%error, "cannot record the store's write counter"),
            }
        }
    }
}

fn classify_error(error: &StoreError) -> CheckResult {
    match error {
        error if error.is_wrong_store() => CheckResult::Contradicted,
        StoreError::UnconfirmedAbsence { .. } => CheckResult::Unconfirmed,
        _ => CheckResult::Inconclusive,
    }
}
