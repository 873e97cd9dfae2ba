//! Connects a [`CatalogChain`] to the store, the links and the clock.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use itertools::Either::{self, Right};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::sleep_until;
use walbroker_catalog::CatalogPosition;
use walbroker_catalog::chain::{
    CatalogChain, ChainAction, ChainError, CommitOutcome, LinkId, LinkMessage, RequestNumber,
    StoredBatch,
};
use walbroker_core::Instant;

use super::follower::CatalogFollower;
use super::hedging::RequestHedger;
use crate::blocking::{ENCODED_TIMELINE_BYTES, run_work};
use crate::{RemoteStore, StoreError};

/// Bounds the delay between an input and the actions that it causes.
const MAX_INPUTS_PER_STEP: usize = 4096;

/// A larger batch is slow for its size, and is not hedged.
const MAX_HEDGED_TIMELINES: usize = 4096;
/// The store can change between any check and the write after it. This bounds what an early check adds.
const MAX_CHECK_AGE: Duration = Duration::from_millis(250);

/// An operation on the driver.
pub(super) struct Input {
    /// About how many timelines it visits.
    work_size: usize,
    operation: Box<dyn FnOnce(&mut ChainDriver) + Send>,
}

impl Input {
    pub(super) fn new(
        work_size: usize,
        operation: impl FnOnce(&mut ChainDriver) + Send + 'static,
    ) -> Self {
        Self {
            work_size,
            operation: Box::new(operation),
        }
    }
}

pub(super) type Reply<T> = oneshot::Sender<Result<T, StoreError>>;

/// When the store has answered.
type CheckResult = Result<tokio::time::Instant, StoreError>;

pub(super) struct ChainDriver {
    pub(super) chain: CatalogChain,
    pub(super) links: HashMap<LinkId, mpsc::Sender<LinkMessage>>,
    pub(super) confirmations: HashMap<RequestNumber, Reply<()>>,
    pub(super) proposals: HashMap<RequestNumber, Reply<Option<CommitOutcome>>>,
    follower: Arc<CatalogFollower>,
    start_time: tokio::time::Instant,
    store_requests: JoinSet<Input>,
    /// The check for the next commit, which runs while other nodes verify the last one.
    early_check: Option<(CatalogPosition, JoinHandle<CheckResult>)>,
    read_hedger: RequestHedger,
    write_hedger: RequestHedger,
    read_error: Option<StoreError>,
    commit_error: Option<StoreError>,
}

impl ChainDriver {
    pub(super) fn new(follower: Arc<CatalogFollower>) -> Self {
        Self {
            chain: CatalogChain::new(
                Instant::ZERO,
                follower.get_head(),
                rand::random(),
                follower.log_node,
            ),
            links: HashMap::default(),
            confirmations: HashMap::default(),
            proposals: HashMap::default(),
            follower,
            start_time: tokio::time::Instant::now(),
            store_requests: JoinSet::new(),
            early_check: None,
            read_hedger: RequestHedger::default(),
            write_hedger: RequestHedger::default(),
            read_error: None,
            commit_error: None,
        }
    }

    pub(super) fn now(&self) -> Instant {
        Instant::ZERO + self.start_time.elapsed()
    }

    /// Never completes.
    pub(super) async fn run_chain(mut self, mut receiver: mpsc::UnboundedReceiver<Input>) {
        let mut deadline = Instant::ZERO;
        loop {
            let mut inputs = Vec::new();
            tokio::select! {
                _ = receiver.recv_many(&mut inputs, MAX_INPUTS_PER_STEP) => {}
                Some(Ok(input)) = self.store_requests.join_next() => inputs.push(input),
                () = sleep_until(self.start_time + (deadline - Instant::ZERO)) => {}
            }
            let work_sizes = inputs.iter().map(|input| input.work_size);
            let work_size = work_sizes.fold(self.chain.estimate_work(), usize::saturating_add);
            (deadline, self) = run_work(work_size, move || (self.run_step(inputs), self)).await;
        }
    }

    /// Returns when the next step is due.
    fn run_step(&mut self, inputs: Vec<Input>) -> Instant {
        for input in inputs {
            (input.operation)(self);
        }
        let now = self.now();
        let actions = self.chain.poll_actions(now);
        // The follower learns of a batch before it has the head, and has that before any answer.
        let (applications, others): (Vec<_>, Vec<_>) = actions
            .into_iter()
            .partition(|action| matches!(action, ChainAction::Applied { .. }));
        for action in applications {
            self.run_action(action);
        }
        self.follower
            .set_state(self.chain.get_head(), self.chain.get_health(now));
        for action in others {
            self.run_action(action);
        }
        self.chain.get_deadline(now)
    }

    fn run_action(&mut self, action: ChainAction) {
        let store = self.follower.store.clone();
        match action {
            ChainAction::Send(link, message) => {
                if self
                    .links
                    .get(&link)
                    .is_some_and(|sender| sender.try_send(message).is_err())
                {
                    self.close_link(link);
                }
            }
            ChainAction::CloseLink(link, error) => {
                tracing::warn!(%error, "refusing a catalog batch from another node");
                self.close_link(link);
            }
            ChainAction::Read(read) if read.is_urgent => {
                let hedger = self.read_hedger.clone();
                self.start_request(
                    async move { Ok(store.read_batches(read, Some(&hedger)).await?.0) },
                    |batches| batches.iter().map(estimate_work).sum(),
                    |driver, result| {
                        (driver.chain).handle_urgent_read(driver.now(), result.unwrap_or_default())
                    },
                );
            }
            ChainAction::Read(read) => {
                let head = self.chain.get_head().clone();
                let request = async move { store.read_successors(&head, read).await };
                self.start_request(
                    request,
                    |result| result.as_ref().either(|(batches, _)| batches.iter().map(estimate_work).sum(), |_| usize::MAX),
                    |driver, result| {
                        let result = match result {
                            Ok(Right(snapshot)) => {
                                tracing::warn!(version = %snapshot.get_version(), "continuing from a catalog snapshot");
                                return driver.chain.handle_snapshot(driver.now(), snapshot.into());
                            }
                            result => result.map(Either::unwrap_left),
                        };
                        let had_failed = driver.read_error.take().is_some();
                        let result = result.map_err(|error| driver.read_error = Some(error)).ok();
                        let result = driver.chain.handle_read(driver.now(), result);
                        match result.map_err(|error| {
                            driver
                                .read_error
                                .get_or_insert_with(|| convert_error(error))
                        }) {
                            Err(error) if !had_failed => {
                                tracing::warn!(%error, "cannot follow the catalog")
                            }
                            Ok(()) if had_failed => tracing::info!("following the catalog again"),
                            _ => {}
                        }
                    },
                );
            }
            ChainAction::ReadCommitInputs {
                catalog,
                versions,
                request_ids,
                timelines,
            } => {
                let (follower, check) = (
                    self.follower.clone(),
                    self.take_check(catalog.get_position()),
                );
                let request = async move {
                    let copied = follower.find_copied_tombstones(&catalog, &timelines).await;
                    let timelines = if copied.is_some() {
                        Vec::new()
                    } else {
                        timelines
                    };
                    let mut inputs = store
                        .read_commit_inputs(&catalog, versions, &request_ids, timelines)
                        .await?;
                    check.await.map_err(|_| StoreError::from_shutdown())??;
                    inputs
                        .archived_timelines
                        .extend(copied.into_iter().flatten());
                    Ok(inputs)
                };
                self.start_request(
                    request,
                    |_| usize::MAX,
                    |driver, result| {
                        let inputs = driver.finish_commit_step(result);
                        driver.chain.handle_commit_inputs(driver.now(), inputs);
                    },
                );
            }
            ChainAction::Create {
                batch,
                needs_read_back,
            } => {
                let is_small = batch.estimate_work() <= MAX_HEDGED_TIMELINES;
                let hedger = is_small.then(|| self.write_hedger.clone());
                let create = move |store: RemoteStore| {
                    let batch = batch.clone();
                    async move { store.create_batch(batch, needs_read_back).await }
                };
                self.start_request(
                    async move { store.send_hedged(hedger.as_ref(), create).await },
                    estimate_work,
                    |driver, result| {
                        let winner = driver.finish_commit_step(result);
                        if let Some(winner) = &winner
                            && driver.chain.has_queued_proposals()
                        {
                            let position = winner.batch.get_position();
                            driver.early_check =
                                Some((position, tokio::spawn(driver.check_store(position))));
                        }
                        driver.chain.handle_creation(driver.now(), winner);
                    },
                );
            }
            ChainAction::Applied {
                previous,
                batch,
                is_own,
            } => self.follower.record_batch(&previous, &batch, is_own),
            ChainAction::Confirmed(request, result) => {
                if let Some(reply) = self.confirmations.remove(&request) {
                    _ = reply.send(result.map_err(|error| self.explain_error(error)));
                }
            }
            ChainAction::Decided(request, result) => {
                if let Some(reply) = self.proposals.remove(&request) {
                    _ = reply.send(result.map_err(|error| self.explain_error(error)));
                }
            }
        }
    }

    fn check_store(&self, position: CatalogPosition) -> impl Future<Output = CheckResult> + use<> {
        let (store, hedger) = (self.follower.store.clone(), self.read_hedger.clone());
        async move {
            store.check_predecessor(position, &hedger).await?;
            Ok(tokio::time::Instant::now())
        }
    }

    fn take_check(&mut self, head: CatalogPosition) -> JoinHandle<CheckResult> {
        let early_check = (self.early_check.take()).filter(|(position, _)| *position == head);
        let check = self.check_store(head);
        tokio::spawn(async move {
            match OptionFuture::from(early_check.map(|(_, task)| task)).await {
                Some(Ok(Ok(time))) if time.elapsed() <= MAX_CHECK_AGE => Ok(time),
                _ => check.await,
            }
        })
    }

    pub(super) fn close_link(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.chain.remove_link(link);
    }

    fn start_request<T: Send + 'static>(
        &mut self,
        request: impl Future<Output = Result<T, StoreError>> + Send + 'static,
        estimate_work: fn(&T) -> usize,
        handle_result: fn(&mut Self, Result<T, StoreError>),
    ) {
        self.store_requests.spawn(async move {
            let result = request.await;
            let work_size = result.as_ref().map_or(0, estimate_work);
            Input::new(work_size, move |driver| handle_result(driver, result))
        });
    }

    fn finish_commit_step<T>(&mut self, result: Result<T, StoreError>) -> Option<T> {
        self.proposals.retain(|_, reply| !reply.is_closed());
        self.chain
            .retain_proposals(|request| self.proposals.contains_key(&request));
        result.map_err(|error| self.commit_error = Some(error)).ok()
    }

    /// Returns the store's own error to its first recipient, and its text to later ones.
    fn explain_error(&mut self, error: ChainError) -> StoreError {
        let cause = match error {
            ChainError::ReadFailed => self.read_error.as_mut(),
            ChainError::CommitFailed => self.commit_error.as_mut(),
            _ => None,
        };
        match cause {
            Some(StoreError::CatalogUnavailable(text)) => {
                StoreError::CatalogUnavailable(text.clone())
            }
            Some(cause) => {
                std::mem::replace(cause, StoreError::CatalogUnavailable(cause.to_string()))
            }
            None => convert_error(error),
        }
    }
}

/// The encoded size covers the entries other than timelines.
pub(super) fn estimate_work(stored: &StoredBatch) -> usize {
    let entry_count = stored.encoded.len() / ENCODED_TIMELINE_BYTES;
    entry_count.max(stored.batch.estimate_work())
}

fn convert_error(error: ChainError) -> StoreError {
    match error {
        ChainError::Refused(error) => error.into(),
        ChainError::Batch(error) => error.into(),
        ChainError::InvalidBase { .. } => StoreError::InvalidRequest(error.to_string()),
        _ => StoreError::CatalogUnavailable(error.to_string()),
    }
}
