//! Commits proposals to the store. Those that arrive during a commit share the next one.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use walbroker_core::catalog::{Batch, Catalog, Change, Decision, MAX_CHANGES_PER_COMMIT, Proposal};
use walbroker_core::{CatalogVersion, TimelineId};

use super::archiver::Archiver;
use super::chain::SNAPSHOT_INTERVAL;
use super::follower::CatalogFollower;
use super::format::{decode_batch, encode_batch};
use super::remote::CommitOutcome;
use crate::StoreError;
use crate::blocking::run_blocking;
use crate::keys::format_batch_key;

/// How long a commit competes with other processes.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(120);
/// The pauses between attempts to learn the outcome of a commit whose request failed.
const RETRY_DELAYS_MS: [u64; 4] = [50, 200, 800, 2000];
/// Bounds the batches that are searched for an earlier attempt of a proposal.
const MAX_PROPOSAL_AGE: u64 = 4096;
/// A node whose commit has failed, or has taken this long, leaves the next ones to another node.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const FAILURE_PAUSE: Duration = Duration::from_secs(5);

/// `None` asks for another attempt.
type AttemptResult = Result<Option<CommitOutcome>, StoreError>;

struct Waiter {
    proposal: Arc<Proposal>,
    reply: oneshot::Sender<AttemptResult>,
}

#[derive(Default)]
pub(super) struct CommitQueue {
    state: Mutex<QueueState>,
    pub(super) archiver: Archiver,
}

#[derive(Default)]
struct QueueState {
    waiters: Vec<Waiter>,
    /// Set while a task commits.
    attempt_time: Option<Instant>,
    failure_time: Option<Instant>,
}

impl CatalogFollower {
    /// Returns whether this process can be expected to commit promptly.
    pub fn accepts_proposals(&self) -> bool {
        let state = self.commit_queue.state.lock();
        !self.has_poll_failed()
            && (state.attempt_time).is_none_or(|time| time.elapsed() < STALL_TIMEOUT)
            && (state.failure_time).is_none_or(|time| time.elapsed() > FAILURE_PAUSE)
    }

    /// Commits `proposal` through the fleet's committer, or else directly. The head then reflects
    /// the outcome. After a transient error, the proposal may or may not be applied.
    pub async fn submit_proposal(
        self: &Arc<Self>,
        proposal: Arc<Proposal>,
    ) -> Result<CommitOutcome, StoreError> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        let mut retry_delays = RETRY_DELAYS_MS.into_iter().map(Duration::from_millis);
        for attempt_count in 1.. {
            if let Some(committers) = self.committers.get()
                && let Some(outcome) =
                    (committers.forward_proposal(&self.get_head(), &proposal)).await
            {
                self.follow_outcome(&outcome).await?;
                return Ok(outcome);
            }
            let attempt_start = Instant::now();
            let delay = match self.attempt_commit(proposal.clone()).await {
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) if Instant::now() > deadline => {
                    return Err(StoreError::Contention { attempt_count });
                }
                // The backoff scales with the store's latency, and grows until about one of the
                // competing processes attempts a commit at a time.
                Ok(None) => (attempt_start.elapsed() * (1 << attempt_count.min(6)) / 4)
                    .min(Duration::from_secs(1))
                    .mul_f64(rand::random()),
                Err(error) if error.is_transient() => retry_delays.next().ok_or(error)?,
                Err(error) => return Err(error),
            };
            sleep(delay).await;
        }
        unreachable!("the deadline ends the attempts")
    }

    async fn follow_outcome(&self, outcome: &CommitOutcome) -> Result<(), StoreError> {
        let is_next = |batch: &Batch| batch.base_version == self.get_head().get_version();
        if let CommitOutcome::Applied(batch) = outcome
            && is_next(batch)
            && self.is_complete()
        {
            return self.extend_head(vec![Batch::clone(batch)]).await;
        }
        let (version, mut heads) = (outcome.get_version(), self.subscribe_to_head());
        tokio::select! {
            biased;
            _ = async { heads.wait_for(|head| head.get_version() >= version).await.map(drop) } => {}
            result = self.refresh_head() => drop(result?),
        }
        let head = self.get_head();
        if head.get_version() < version {
            return Err(StoreError::WrongStore {
                store: self.store.get_location().to_owned(),
                cluster: head.get_cluster_id(),
                version,
            });
        }
        Ok(())
    }

    /// Adds `proposal` to this process's next commit. `None` means that it needs another attempt,
    /// as when another process has committed first.
    pub async fn attempt_commit(self: &Arc<Self>, proposal: Arc<Proposal>) -> AttemptResult {
        let change_count = proposal.get_change_count();
        if change_count > MAX_CHANGES_PER_COMMIT {
            return Err(StoreError::InvalidRequest(format!(
                "the commit has {change_count} changes, above the limit of {MAX_CHANGES_PER_COMMIT}"
            )));
        }
        let outcome = self.enqueue_proposal(proposal).await?;
        self.archive_if_due().await;
        Ok(outcome)
    }

    pub(super) async fn enqueue_proposal(
        self: &Arc<Self>,
        proposal: Arc<Proposal>,
    ) -> AttemptResult {
        let (reply, receiver) = oneshot::channel();
        {
            let mut state = self.commit_queue.state.lock();
            state.waiters.push(Waiter { proposal, reply });
            if state.attempt_time.is_none() {
                state.attempt_time = Some(Instant::now());
                tokio::spawn(self.clone().run_commits());
            }
        }
        receiver.await.unwrap_or(Ok(None))
    }

    async fn run_commits(self: Arc<Self>) {
        loop {
            let mut waiters = {
                let mut state = self.commit_queue.state.lock();
                state.waiters.retain(|waiter| !waiter.reply.is_closed());
                if state.waiters.is_empty() {
                    state.attempt_time = None;
                    return;
                }
                state.attempt_time = Some(Instant::now());
                std::mem::take(&mut state.waiters)
            };
            let result = self.commit_group(&mut waiters).await;
            self.commit_queue.state.lock().failure_time = result.is_err().then(Instant::now);
            if let Err(error) = result
                && let Some(waiter) = waiters.pop()
            {
                for other in waiters {
                    _ = other
                        .reply
                        .send(Err(StoreError::CatalogUnavailable(error.to_string())));
                }
                _ = waiter.reply.send(Err(error));
            }
        }
    }

    /// Answers and removes the waiters whose outcome is final.
    async fn commit_group(self: &Arc<Self>, waiters: &mut Vec<Waiter>) -> Result<(), StoreError> {
        let mut head = self.get_head();
        let get_base = |waiter: &Waiter| waiter.proposal.base_version;
        if !self.is_complete() || waiters.iter().map(get_base).max() > Some(head.get_version()) {
            head = self.refresh_head().await?;
        }
        let version = head.get_version();
        let valid_bases = version.0.saturating_sub(MAX_PROPOSAL_AGE)..=version.0;
        for waiter in waiters.extract_if(.., |waiter| !valid_bases.contains(&get_base(waiter).0)) {
            _ = waiter.reply.send(Err(StoreError::InvalidRequest(format!(
                "base_version is {}, but catalog version {version} needs a value from {} to {version}; an earlier attempt may have been applied",
                waiter.proposal.base_version,
                valid_bases.start(),
            ))));
        }
        let Some(oldest_base) = waiters.iter().map(get_base).min() else {
            return Ok(());
        };
        let history = self.read_history(oldest_base, version).await?;
        let proposals: Vec<_> = (waiters.iter().map(|waiter| waiter.proposal.clone())).collect();
        let timelines = proposals
            .iter()
            .flat_map(|proposal| list_checked_timelines(proposal));
        let head = self
            .store
            .load_tombstones(&head, timelines.collect())
            .await?;
        let archival = self.commit_queue.archiver.find_archival(&head);
        let (batch, encoded, decisions, history) = run_blocking(move || {
            let proposals: Vec<_> = proposals.iter().map(Arc::as_ref).collect();
            let (mut batch, decisions) = head.plan_group(&proposals, &history);
            batch.extension.archival = archival;
            batch.id = Some(rand::random::<u128>().into());
            let encoded = encode_batch(&batch);
            (batch, encoded, decisions, history)
        })
        .await;
        // The create itself shows that the head was the latest version, so no read precedes it.
        let is_current = (batch.is_empty() && !batch.has_outcomes())
            || self.create_batch(&batch, encoded).await?;
        let mut batches: Vec<_> = history.into_iter().map(Arc::new).collect();
        batches.push(Arc::new(batch));
        let current_version = self.get_head().get_version();
        for (waiter, decision) in waiters.drain(..).zip(decisions) {
            let result = match decision {
                Decision::Applied(applied) if is_current || applied <= version => {
                    let batch = &batches[(applied.0 - oldest_base.0 - 1) as usize];
                    Ok(Some(CommitOutcome::Applied(batch.clone())))
                }
                Decision::Unchanged if is_current => {
                    Ok(Some(CommitOutcome::Unchanged(current_version)))
                }
                Decision::Conflict if is_current => {
                    Ok(Some(CommitOutcome::Conflict(current_version)))
                }
                Decision::Refused(error) if is_current => Err(error.into()),
                _ => Ok(None),
            };
            _ = waiter.reply.send(result);
        }
        Ok(())
    }

    /// Returns the batches after `base_version`, up to `version`.
    async fn read_history(
        &self,
        base_version: CatalogVersion,
        version: CatalogVersion,
    ) -> Result<Vec<Batch>, StoreError> {
        let recent: Option<Vec<_>> = (base_version.0..version.0)
            .map(|previous| self.find_recent_batch(CatalogVersion(previous + 1)))
            .collect();
        match recent {
            Some(recent) if recent.is_empty() => Ok(Vec::new()),
            Some(recent) => {
                let decode = |encoded: &bytes::Bytes| decode_batch("in memory", encoded);
                run_blocking(move || recent.iter().map(decode).collect()).await
            }
            None => {
                let mut batches = self.store.read_batches_after(base_version).await?;
                batches.retain(|batch| batch.version <= version);
                match batches.last() {
                    Some(batch) if batch.version == version => Ok(batches),
                    _ => Err(StoreError::NotFound {
                        key: format_batch_key(version),
                    }),
                }
            }
        }
    }

    /// Returns false if another batch has that version. The head includes the winner in both cases.
    async fn create_batch(
        self: &Arc<Self>,
        batch: &Batch,
        encoded: bytes::Bytes,
    ) -> Result<bool, StoreError> {
        let key = format_batch_key(batch.version);
        match self.store.create_object(&key, encoded).await {
            Ok(_) => self.extend_head(vec![batch.clone()]).await?,
            Err(StoreError::Mismatch { .. }) => return self.refresh_head().await.map(|_| false),
            Err(error) => return Err(error),
        }
        if batch.version.0.is_multiple_of(SNAPSHOT_INTERVAL) {
            let snapshot = tokio::spawn(self.clone().write_snapshot(self.get_head()));
            if !self.is_node() {
                _ = snapshot.await;
            }
        }
        Ok(true)
    }

    async fn write_snapshot(self: Arc<Self>, head: Arc<Catalog>) {
        if let Err(error) = self.store.write_snapshot(&head).await {
            tracing::warn!(%error, "cannot write a catalog snapshot");
        }
    }
}

/// Returns the timelines whose tombstones decide the outcome of `proposal`.
fn list_checked_timelines(proposal: &Proposal) -> Vec<TimelineId> {
    let changed = proposal.changes.iter().filter_map(|change| match change {
        Change::CreateTimeline(spec) => Some(spec.id),
        Change::DeleteTimeline(timeline) => Some(*timeline),
        _ => None,
    });
    (proposal.creations.iter().map(|request| request.id))
        .chain(changed)
        .collect()
}
