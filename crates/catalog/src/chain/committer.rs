//! Commits proposals. Those that arrive during a commit share the next one.
//!
//! A commit first finds the head in the store. The conditional create then shows that the head was
//! the latest version, so no answer rests on the absence of a batch.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use walbroker_core::{BatchId, CatalogVersion, Instant, NodeId, TimelineId};

use super::log::ChainLog;
use super::{
    ChainAction, ChainError, CommitInputs, RequestNumber, StoredBatch, VERIFICATION_TIMEOUT,
};
use crate::{Archival, Batch, Catalog, Change, Decision, MAX_PROPOSAL_AGE, Proposal};

/// A commit takes as many changes as the last one would have stored in this time. Every other change
/// waits for it, and after 1.5 s its caller would turn to another committer, which voids the work.
const TARGET_DURATION: Duration = Duration::from_millis(500);
/// The lower limit keeps a slow store, which delays small commits too, from dividing the throughput.
const CHANGE_COUNT_RANGE: RangeInclusive<usize> = 40_000..=200_000;
const MAX_SMALL_CHANGE_COUNT: usize = 1024;
/// A node whose commit has failed, or has taken this long, leaves the next ones to another node.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const FAILURE_PAUSE: Duration = Duration::from_secs(5);
/// The loser of a race first reads the winner's batch, so it loses to a busy committer indefinitely.
/// Once one proposal has lost this many races, it asks the others to pause.
const MAX_LOSS_COUNT: u32 = 2;
/// A pause lasts for this many times the duration of the last commit, unless another batch appears.
const CONTENTION_PAUSE_FACTOR: u32 = 3;

/// The result of a valid [`Proposal`].
#[derive(Clone, Debug)]
pub enum CommitOutcome {
    /// This batch of the chain applies it, possibly with other proposals. From another process, it is
    /// only [`Proposal::extract_result`].
    Applied(Arc<Batch>),
    /// It has no effect on this version, and has none later.
    Unchanged(CatalogVersion),
    /// Its condition fails at this version.
    Conflict(CatalogVersion),
}

impl CommitOutcome {
    /// Returns the first version that reflects the outcome.
    pub fn get_version(&self) -> CatalogVersion {
        match self {
            Self::Applied(batch) => batch.version,
            Self::Unchanged(version) | Self::Conflict(version) => *version,
        }
    }
}

#[derive(Debug)]
struct Waiter {
    request: RequestNumber,
    proposal: Arc<Proposal>,
    /// False for a client, and for a node's own registration: the first node of a fleet has no peer.
    needs_verification: bool,
}

type CommitResult = Result<Option<CommitOutcome>, ChainError>;

/// Results that hold if the chain has the batch `id` at `version`.
#[derive(Debug)]
struct Answers {
    version: CatalogVersion,
    id: Option<BatchId>,
    results: Vec<(Waiter, CommitResult)>,
}

impl Answers {
    fn has_unverified_waiter(&self) -> bool {
        (self.results.iter()).any(|(waiter, _)| !waiter.needs_verification)
    }
}

#[derive(Debug)]
enum Stage {
    ReadingInputs {
        waiters: Vec<Waiter>,
        head: Arc<Catalog>,
        /// The part of the history that was in memory.
        recent_batches: Vec<Arc<Batch>>,
    },
    Creating(Answers),
}

#[derive(Debug, Default)]
pub(super) struct Committer {
    pub(super) archival: Option<Archival>,
    queue: Vec<Waiter>,
    /// The current commit, and when it has started.
    stage: Option<(Stage, Instant)>,
    /// Those that wait for verification, each with its deadline.
    answers: Vec<(Answers, Instant)>,
    failure_time: Option<Instant>,
    /// For the proposals of the last lost race, by id, how many races each has lost in a row.
    loss_counts: BTreeMap<u128, u32>,
    /// The version of this process's last batch, when its commit has ended, and how long it took.
    last_win: Option<(CatalogVersion, Instant, Duration)>,
    /// [`ChainLog::contended_version`] at the end of the last pause.
    served_version: CatalogVersion,
    /// For how many changes the last large commit has had time. See [`TARGET_DURATION`].
    target_change_count: usize,
    /// The last batch that this process has created without reading it back.
    unread_id: Option<BatchId>,
}

impl Committer {
    pub(super) fn add_proposal(
        &mut self,
        request: RequestNumber,
        proposal: Arc<Proposal>,
        node: Option<NodeId>,
    ) {
        let is_own_registration = proposal.changes.iter().any(|change| {
            matches!(change, Change::RegisterNode(registration) if Some(registration.id) == node)
        });
        self.queue.push(Waiter {
            request,
            proposal,
            needs_verification: node.is_some() && !is_own_registration,
        });
    }

    pub(super) fn retain_proposals(&mut self, is_needed: impl Fn(RequestNumber) -> bool) {
        self.queue.retain(|waiter| is_needed(waiter.request));
    }

    pub(super) fn has_queued_proposals(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.stage.is_some() || !self.queue.is_empty() || !self.answers.is_empty()
    }

    pub(super) fn is_prompt(&self, now: Instant, log: &ChainLog) -> bool {
        let start_time = log
            .get_pending_time()
            .or(self.stage.as_ref().map(|(_, time)| *time));
        start_time.is_none_or(|time| now - time < STALL_TIMEOUT)
            && self
                .failure_time
                .is_none_or(|time| now - time >= FAILURE_PAUSE)
    }

    pub(super) fn advance_commits(&mut self, now: Instant, log: &mut ChainLog) {
        if self.queue.iter().any(|waiter| !waiter.needs_verification) {
            // The store may have acknowledged the last commit without storing it.
            if log.find_batch_id(log.get_last_version()) == self.unread_id.take() {
                log.discard_pending_batches();
            }
            log.apply_pending_batches(log.get_last_version());
        }
        // The reply to a lost create takes several reads, while the relay may already have the winner.
        if let Some((Stage::Creating(answers), _)) = &mut self.stage
            && !answers.results.is_empty()
            && (log.find_batch_id(answers.version)).is_some_and(|id| Some(id) != answers.id)
        {
            let (version, results) = (answers.version, std::mem::take(&mut answers.results));
            self.record_loss(log, version, results);
        }
        match log.get_pending_time() {
            None if self.stage.is_none() && !self.is_yielding(now, log) => {
                self.start_commit(now, log)
            }
            Some(time) if now - time >= VERIFICATION_TIMEOUT => {
                let error = ChainError::Unverified(log.get_last_version());
                answer_waiters(log, self.queue.drain(..), &Err(error));
            }
            _ => {}
        }
        self.release_answers(now, log);
    }

    /// Returns the proposals of `results`, whose batch has lost `version`, to their callers.
    fn record_loss(
        &mut self,
        log: &mut ChainLog,
        version: CatalogVersion,
        results: Vec<(Waiter, CommitResult)>,
    ) {
        let count_losses = |id| (id, self.loss_counts.get(&id).unwrap_or(&0) + 1);
        let ids = results.iter().map(|(waiter, _)| waiter.proposal.id);
        self.loss_counts = ids.map(count_losses).collect();
        if (self.loss_counts.values()).any(|&count| count >= MAX_LOSS_COUNT) {
            log.contended_version = log.contended_version.max(version);
        }
        let waiters = results.into_iter().map(|(waiter, _)| waiter);
        answer_waiters(log, waiters, &Ok(None));
    }

    /// Returns whether the process leaves the next version to a committer that has lost to it.
    fn is_yielding(&mut self, now: Instant, log: &ChainLog) -> bool {
        let is_yielding = log.contended_version > self.served_version
            && self.last_win.is_some_and(|(version, end_time, duration)| {
                version == log.get_last_version()
                    && now - end_time < (duration * CONTENTION_PAUSE_FACTOR).min(STALL_TIMEOUT)
            });
        if !is_yielding {
            self.served_version = log.contended_version;
        }
        is_yielding
    }

    /// Takes the oldest large proposals up to `target_change_count`, and all small ones.
    fn take_waiters(&mut self) -> Vec<Waiter> {
        let (min_count, max_count) = CHANGE_COUNT_RANGE.into_inner();
        let target_count = self.target_change_count.clamp(min_count, max_count);
        let mut total_count = 0;
        let is_taken = |waiter: &mut Waiter| {
            let count = waiter.proposal.get_change_count();
            let is_small = count <= MAX_SMALL_CHANGE_COUNT;
            let is_first = total_count == 0;
            total_count += if is_small { 0 } else { count };
            is_small || is_first || total_count <= target_count
        };
        self.queue.extract_if(.., is_taken).collect()
    }

    fn start_commit(&mut self, now: Instant, log: &mut ChainLog) {
        let head = log.get_head().clone();
        let version = head.get_version();
        let min_version = CatalogVersion(version.0.saturating_sub(MAX_PROPOSAL_AGE));
        let mut waiters = self.take_waiters();
        let is_invalid =
            |waiter: &mut Waiter| !(min_version..=version).contains(&waiter.proposal.base_version);
        for waiter in waiters.extract_if(.., is_invalid) {
            let base_version = waiter.proposal.base_version;
            answer_waiters(
                log,
                [waiter],
                &Err(ChainError::InvalidBase {
                    base_version,
                    min_version,
                    version,
                }),
            );
        }
        let proposals = waiters.iter().map(|waiter| &*waiter.proposal);
        let Some(first) = proposals
            .clone()
            .map(|proposal| find_history_start(log, proposal))
            .min()
        else {
            return;
        };
        let recent_batches = (first..=version.0)
            .filter_map(|version| Some(log.find_batch(version)?.batch.clone()))
            .collect();
        let versions = first..log.get_recent_versions().start.max(first);
        let request_ids = proposals.clone().map(|proposal| proposal.id).collect();
        let timelines = match head.get_archive() {
            Some(_) => proposals.flat_map(iter_checked_timelines).collect(),
            None => Vec::new(),
        };
        let catalog = head.clone();
        self.stage = Some((
            Stage::ReadingInputs {
                waiters,
                head,
                recent_batches,
            },
            now,
        ));
        log.actions.push(ChainAction::ReadCommitInputs {
            catalog,
            versions,
            request_ids,
            timelines,
        });
    }

    pub(super) fn handle_inputs(
        &mut self,
        now: Instant,
        log: &mut ChainLog,
        inputs: Option<CommitInputs>,
    ) {
        let Some((
            Stage::ReadingInputs {
                waiters,
                head,
                recent_batches,
            },
            start_time,
        )) = self.stage.take()
        else {
            panic!("the committer has requested no inputs");
        };
        let Some(inputs) = inputs else {
            self.failure_time = Some(now);
            return answer_waiters(log, waiters, &Err(ChainError::CommitFailed));
        };
        let read_batches = inputs.batches.into_iter().map(Arc::new);
        let history = Vec::from_iter(read_batches.chain(recent_batches));
        // The head may have been relayed, while the store has another history.
        let expected_ids = history
            .iter()
            .skip(1)
            .map(|batch| batch.predecessor)
            .chain([head.get_batch_id()]);
        let mut pairs = history.iter().zip(expected_ids);
        if let Some((batch, _)) = pairs.find(|(batch, id)| id.is_some() && batch.id != *id) {
            self.failure_time = Some(now);
            return answer_waiters(log, waiters, &Err(ChainError::Diverged(batch.version)));
        }
        let proposals: Vec<_> = waiters.iter().map(|waiter| &*waiter.proposal).collect();
        let (mut batch, decisions) = head
            .with_archived_tombstones(inputs.archived_timelines)
            .plan_group_after(
                &proposals,
                history.iter().map(Arc::as_ref),
                inputs.incomplete_version,
            );
        self.archival
            .take_if(|archival| archival.archive.sequence < head.get_next_archive_sequence());
        batch.archival = self
            .archival
            .clone()
            .filter(|archival| archival.archive.sequence == head.get_next_archive_sequence());
        batch.id = Some(log.generate_batch_id());
        let batch = Arc::new(batch);
        let is_needed = batch.has_outcomes() || !batch.is_empty();
        let (version, id) = match is_needed {
            true => (batch.version, batch.id),
            false => (head.get_version(), head.get_batch_id()),
        };
        let results = decisions.into_iter().map(|decision| match decision {
            Decision::Applied(applied) => {
                let earlier = history.iter().find(|earlier| earlier.version == applied);
                Ok(Some(CommitOutcome::Applied(
                    earlier.unwrap_or(&batch).clone(),
                )))
            }
            Decision::Unchanged => Ok(Some(CommitOutcome::Unchanged(version))),
            Decision::Conflict => Ok(Some(CommitOutcome::Conflict(version))),
            Decision::Refused(error) => Err(error.into()),
            Decision::Deferred => Ok(None),
        });
        let results = waiters.into_iter().zip(results).collect();
        let answers = Answers {
            version,
            id,
            results,
        };
        if is_needed && log.get_last_version() >= version {
            self.record_loss(log, version, answers.results);
        } else if is_needed {
            let needs_read_back = answers.has_unverified_waiter();
            self.stage = Some((Stage::Creating(answers), start_time));
            log.actions.push(ChainAction::Create {
                batch,
                needs_read_back,
            });
        } else {
            self.answers.push((answers, now + VERIFICATION_TIMEOUT));
        }
    }

    pub(super) fn handle_creation(
        &mut self,
        now: Instant,
        log: &mut ChainLog,
        winner: Option<StoredBatch>,
    ) {
        let Some((Stage::Creating(answers), start_time)) = self.stage.take() else {
            panic!("the committer has requested no creation");
        };
        let winner_id = winner.ok_or(ChainError::CommitFailed).and_then(|winner| {
            let id = winner.batch.id;
            log.accept_stored_batch(now, winner)?;
            Ok(id)
        });
        self.failure_time = winner_id.is_err().then_some(now);
        match winner_id {
            Err(error) => {
                let waiters = answers.results.into_iter().map(|(waiter, _)| waiter);
                return answer_waiters(log, waiters, &Err(error));
            }
            Ok(id) if id == answers.id => self.loss_counts.clear(),
            Ok(_) if answers.results.is_empty() => return,
            Ok(_) => return self.record_loss(log, answers.version, answers.results),
        }
        let counts = (answers.results.iter()).map(|(waiter, _)| waiter.proposal.get_change_count());
        let count: usize = counts.filter(|&count| count > MAX_SMALL_CHANGE_COUNT).sum();
        if count > 0 {
            let factor = TARGET_DURATION.div_duration_f64(now - start_time);
            self.target_change_count = (count as f64 * factor) as usize;
        }
        self.last_win = Some((answers.version, now, now - start_time));
        if answers.has_unverified_waiter() {
            log.apply_pending_batches(answers.version);
        } else {
            self.unread_id = answers.id;
        }
        self.answers.push((answers, now + VERIFICATION_TIMEOUT));
    }

    fn release_answers(&mut self, now: Instant, log: &mut ChainLog) {
        for (
            Answers {
                version,
                id,
                results,
            },
            deadline,
        ) in &mut self.answers
        {
            let is_verified = log.get_verified_version() >= *version;
            let replacement = match log.find_batch_id(*version) {
                // It has left the memory, so another attempt reads it from the store.
                None => Some(Ok(None)),
                own_id if own_id != *id => Some(Err(ChainError::Diverged(*version))),
                _ if !is_verified && now >= *deadline => {
                    Some(Err(ChainError::Unverified(*version)))
                }
                _ => None,
            };
            let is_final = |(waiter, _): &mut (Waiter, _)| {
                replacement.is_some() || is_verified || !waiter.needs_verification
            };
            for (waiter, result) in results.extract_if(.., is_final) {
                let result = replacement.clone().unwrap_or(result);
                log.actions
                    .push(ChainAction::Decided(waiter.request, result));
            }
            if let Some(Err(_)) = replacement {
                self.failure_time = Some(now);
            }
        }
        self.answers
            .retain(|(answers, _)| !answers.results.is_empty());
    }
}

/// Returns the first version whose batch decides on `proposal`. The creation of a hold also needs the
/// holds at its base version. If the log lacks them, it conflicts once, and that batch then has them.
fn find_history_start(log: &ChainLog, proposal: &Proposal) -> u64 {
    let next_version = proposal.base_version.0 + 1;
    let find_holds = |(timeline, _)| {
        (log.get_recent_versions().start..next_version).rfind(|&version| {
            log.find_batch(version)
                .is_some_and(|stored| stored.batch.has_holds(timeline))
        })
    };
    (proposal.iter_hold_creations().filter_map(find_holds)).fold(next_version, u64::min)
}

fn answer_waiters(
    log: &mut ChainLog,
    waiters: impl IntoIterator<Item = Waiter>,
    result: &CommitResult,
) {
    let answers = waiters
        .into_iter()
        .map(|waiter| ChainAction::Decided(waiter.request, result.clone()));
    log.actions.extend(answers);
}

/// Returns the timelines whose tombstones decide the outcome of `proposal`.
fn iter_checked_timelines(proposal: &Proposal) -> impl Iterator<Item = TimelineId> {
    let changed = proposal.changes.iter().filter_map(|change| match change {
        Change::CreateTimeline(spec) => Some(spec.id),
        Change::DeleteTimeline(timeline) | Change::DeletePredecessor(timeline) => Some(*timeline),
        _ => None,
    });
    proposal
        .creations
        .iter()
        .map(|request| request.id)
        .chain(changed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TimelineRequest;
    use crate::chain::CatalogChain;
    use crate::testing::build_catalog;

    const NOW: Instant = Instant::ZERO;

    /// Returns a chain that has requested the inputs for the proposal `id`.
    fn start_proposal(mut chain: CatalogChain, id: u128) -> CatalogChain {
        let proposal = Proposal {
            id,
            base_version: chain.get_head().get_version(),
            ..Proposal::default()
        };
        chain.add_proposal(0, proposal.into());
        chain.poll_actions(NOW);
        chain
    }

    fn create_chain() -> CatalogChain {
        let mut head = build_catalog(3, 3, 0, 0);
        head.batch_id = Some(0.into());
        CatalogChain::new(NOW, head.into(), 0, None)
    }

    fn build_winner(chain: &CatalogChain) -> StoredBatch {
        let mut batch = chain.get_head().plan_batch([]).unwrap();
        batch.id = Some((u128::MAX - u128::from(batch.version.0)).into());
        StoredBatch {
            batch: batch.into(),
            encoded: Default::default(),
        }
    }

    /// Returns whether the next actions create a batch, and whether they report a lost race.
    fn poll_commit(chain: &mut CatalogChain) -> (bool, bool) {
        let actions = chain.poll_actions(NOW);
        (
            (actions.iter()).any(|action| matches!(action, ChainAction::Create { .. })),
            (actions.iter()).any(|action| matches!(action, ChainAction::Decided(_, Ok(None)))),
        )
    }

    #[test]
    fn only_the_second_loss_of_one_proposal_pauses_the_winner() {
        let mut chain = create_chain();
        for (id, expects_pause) in [(1, false), (2, false), (3, false), (3, true)] {
            chain = start_proposal(chain, id);
            chain.handle_commit_inputs(NOW, Some(CommitInputs::default()));
            chain.handle_creation(NOW, Some(build_winner(&chain)));
            assert_eq!(poll_commit(&mut chain), (true, true));
            assert_eq!(chain.log.contended_version.0 > 0, expects_pause, "{id}");
        }
    }

    #[test]
    fn commit_takes_as_many_changes_as_the_last_one_would_have_stored_in_the_target_duration() {
        const REQUEST_SIZE: usize = 20_000;
        let mut chain = create_chain();
        for id in 0..30 {
            // The duplicate id makes each a refusal, which is cheap to plan.
            let proposal = Proposal {
                id,
                base_version: chain.get_head().get_version(),
                creations: vec![TimelineRequest::new(1.into()); REQUEST_SIZE],
                ..Proposal::default()
            };
            chain.add_proposal(0, proposal.into());
        }
        let mut now = NOW;
        let request_counts = [250, 10, 1000, 60_000, 500].map(|millis| {
            chain.poll_actions(now);
            chain.handle_commit_inputs(now, Some(CommitInputs::default()));
            let Some(ChainAction::Create { batch, .. }) = chain.log.actions.pop() else {
                panic!("the commit creates no batch");
            };
            now = now + Duration::from_millis(millis);
            let (count, encoded) = (batch.rejected_request_ids.len(), Default::default());
            chain.handle_creation(now, Some(StoredBatch { batch, encoded }));
            count
        });
        assert_eq!(request_counts, [2, 4, 10, 5, 2]);
    }

    #[test]
    fn race_is_lost_as_soon_as_the_winner_arrives() {
        for has_started_creation in [false, true] {
            let mut chain = start_proposal(create_chain(), 1);
            let winner = build_winner(&chain);
            if has_started_creation {
                chain.handle_commit_inputs(NOW, Some(CommitInputs::default()));
                assert_eq!(poll_commit(&mut chain), (true, false));
            }
            chain.log.accept_stored_batch(NOW, winner.clone()).unwrap();
            if !has_started_creation {
                chain.handle_commit_inputs(NOW, Some(CommitInputs::default()));
            }
            assert_eq!(poll_commit(&mut chain), (false, true));
            if has_started_creation {
                chain.handle_creation(NOW, Some(winner));
            }
            assert_eq!(poll_commit(&mut chain), (false, false));
            assert!(!chain.committer.is_busy());
        }
    }
}
