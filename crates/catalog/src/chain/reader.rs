//! Decides when a process reads the chain from its store, and what it concludes from an absence.

use std::ops::Range;
use std::time::Duration;

use walbroker_core::{BatchId, CatalogVersion, Instant};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::log::ChainLog;
use super::{ChainAction, ChainError, RequestNumber, StoredBatch, VERIFICATION_TIMEOUT};
use crate::{CatalogPosition, NodeState};

/// The mean interval of a process's polls, unless a node relays batches to it.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The mean interval at which some node of the fleet looks for a batch that no node has relayed.
const FLEET_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds the store requests that clients cause by asking a node for unknown timelines.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(25);
/// One 404 may be a transient fault, so it takes this many to establish the end of the chain.
const REQUIRED_ABSENCE_COUNT: u32 = 2;
const MIN_CONFIRMATION_INTERVAL: Duration = Duration::from_millis(5);
const MAX_PARALLEL_READS: u64 = 64;
/// A read asks for about this many timelines, if its batches are like those of the last one.
const MAX_READ_TIMELINE_COUNT: u64 = 1 << 19;
/// Reading this many batches takes longer than loading the largest snapshot.
const MIN_SKIPPED_COUNT: u64 = 4096;
/// No commit waits for a process that is further behind.
const MAX_URGENT_COUNT: u64 = 2;
/// Exceeds the number of commits that complete during one read.
const READ_AHEAD_COUNT: u64 = 3;
/// A poll leaves a larger batch to the relay, for as long as the store would take to serve it to
/// the whole fleet at [`STORE_BYTES_PER_SECOND`].
const MAX_POLLED_BYTES: u64 = 256 << 10;
const STORE_BYTES_PER_SECOND: f64 = 200e6;
const MAX_DEFERRAL: Duration = Duration::from_secs(10);
/// One in this many idle polls checks the epoch, so that a process without a peer finds it closed.
const EPOCH_CHECK_INTERVAL: u64 = 16;

/// A read of consecutive batches.
#[derive(Clone, Debug, Default)]
pub struct BatchRead {
    pub versions: Range<u64>,
    /// The limit on the size of each batch.
    pub max_bytes: Option<u64>,
    /// A pending batch that the store must still have, or the read ends as [`ReadEnd::Diverged`].
    pub predecessor: Option<CatalogPosition>,
    /// Whether an answer rests on [`ReadEnd::Absent`], which then needs more evidence than a 404.
    pub needs_confirmed_end: bool,
    /// Whether a confirmation counts [`ReadEnd::Absent`], which must then not be due to a deletion.
    pub counts_absence: bool,
    /// Whether to check the epoch concurrently. See also [`Self::needs_final_epoch_check`].
    pub checks_epoch: bool,
    /// A batch that some process had before the read.
    pub announced_id: Option<BatchId>,
    /// A commit may be waiting for this process to verify its batch. Such a read runs beside any other,
    /// and completes with [`super::CatalogChain::handle_urgent_read`].
    pub is_urgent: bool,
    /// A snapshot of at least this version may complete the read instead.
    pub min_snapshot_version: Option<CatalogVersion>,
}

/// What follows the batches that a read has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadEnd {
    /// The read has returned every requested version.
    Complete,
    /// The store has denied that the next version exists.
    Absent,
    /// The next batch has this size, above `max_bytes`.
    Oversized(u64),
    /// The store lacks `predecessor`, which therefore came from another store. No batch is returned.
    Diverged,
}

#[derive(Debug)]
struct Confirmation {
    request: RequestNumber,
    /// The reads up to this number have started before the request.
    earlier_read_count: u64,
    absence_count: u32,
    is_registering: bool,
    /// What the head must reach.
    version: CatalogVersion,
    /// Set once the end of the chain is established.
    deadline: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ReadPurpose {
    /// It ends at the announced version, unless a confirmation needs the end of the chain.
    Announcement,
    /// It continues to the end of the chain.
    Poll,
}

#[derive(Debug)]
pub(super) struct StoreReader {
    nonce: u64,
    read_count: u64,
    in_flight: Option<ReadPurpose>,
    /// The last version of the urgent read in flight.
    urgent_version: Option<CatalogVersion>,
    /// That of the last urgent read which has not found it. An ordinary read then finds the cause.
    missed_version: CatalogVersion,
    /// Where the last ordinary read has started.
    first_version: u64,
    /// The limit on the batches of the next read. It grows while they are small.
    max_batch_count: u64,
    /// The batches that the current poll has found.
    found_count: u64,
    /// When the last poll has ended or the last read has failed.
    end_time: Instant,
    has_failed: bool,
    has_found_end: bool,
    needs_refresh: bool,
    /// The latest version that a peer has announced, until a read fails to find it.
    announced_version: CatalogVersion,
    announced_id: Option<BatchId>,
    /// Whether an announcement has arrived since the last read has started.
    has_new_announcement: bool,
    /// The version of an oversized batch, and when to read it unless it has been relayed.
    deferral: Option<(CatalogVersion, Instant)>,
    confirmations: Vec<Confirmation>,
}

impl StoreReader {
    pub(super) fn new(now: Instant, nonce: u64) -> Self {
        Self {
            nonce,
            read_count: 0,
            in_flight: None,
            urgent_version: None,
            missed_version: CatalogVersion(0),
            first_version: 0,
            max_batch_count: READ_AHEAD_COUNT + 1,
            found_count: 0,
            end_time: now,
            has_failed: false,
            has_found_end: false,
            needs_refresh: false,
            announced_version: CatalogVersion(0),
            announced_id: None,
            has_new_announcement: false,
            deferral: None,
            confirmations: Vec::new(),
        }
    }

    pub(super) fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub(super) fn has_found_end(&self) -> bool {
        self.has_found_end
    }

    pub(super) fn get_deferred_version(&self) -> CatalogVersion {
        self.deferral
            .map(|(version, _)| version)
            .unwrap_or_default()
    }

    pub(super) fn request_refresh(&mut self) {
        self.needs_refresh = true;
    }

    pub(super) fn handle_announcement(&mut self, version: CatalogVersion, id: Option<BatchId>) {
        if version >= self.announced_version {
            (self.announced_version, self.announced_id) = (version, id);
            self.has_new_announcement = true;
        }
    }

    pub(super) fn confirm_head(
        &mut self,
        request: RequestNumber,
        version: CatalogVersion,
        is_registering: bool,
    ) {
        self.confirmations.push(Confirmation {
            request,
            earlier_read_count: self.read_count,
            absence_count: 0,
            is_registering,
            version,
            deadline: None,
        });
    }

    /// Returns 0.5 to 1.5 times `duration`, so that a fleet does not read in phase.
    fn add_jitter(&self, duration: Duration) -> Duration {
        let hash = xxh3_64_with_seed(&self.read_count.to_le_bytes(), self.nonce);
        duration * (512 + hash as u32 % 1024) / 1024
    }

    /// Returns whether a confirmation waits for a read that ends with [`ReadEnd::Absent`].
    fn needs_chain_end(&self) -> bool {
        (self.confirmations.iter()).any(|confirmation| confirmation.deadline.is_none())
    }

    /// Returns when the next read is due, unless one is in flight.
    pub(super) fn find_read_time(&self, log: &ChainLog, has_source: bool) -> Option<Instant> {
        if self.in_flight.is_some() {
            return None;
        }
        if self.announced_version > log.get_last_version() && !self.is_announcement_urgent(log) {
            return Some(Instant::ZERO);
        }
        if let Some((version, time)) = self.deferral
            && version > log.get_last_version()
        {
            return Some(if has_source { time } else { Instant::ZERO });
        }
        let delay = if self.found_count > 0 {
            Duration::ZERO
        } else if self.needs_chain_end() {
            MIN_CONFIRMATION_INTERVAL
        } else if self.needs_refresh {
            MIN_REFRESH_INTERVAL
        } else if self.has_failed || !has_source || log.get_pending_time().is_some() {
            self.add_jitter(POLL_INTERVAL)
        } else {
            log.node?;
            self.add_jitter(FLEET_POLL_INTERVAL * count_nodes(log))
                .max(POLL_INTERVAL)
        };
        Some(self.end_time + delay)
    }

    fn is_announcement_urgent(&self, log: &ChainLog) -> bool {
        let last_version = log.get_last_version();
        !self.has_failed
            && self.announced_version > last_version.max(self.missed_version)
            && self.announced_version.0 - last_version.0 <= MAX_URGENT_COUNT
    }

    /// A poll or a confirmation takes up to four round trips, for which no commit must wait.
    pub(super) fn start_urgent_read(&mut self, log: &mut ChainLog) {
        if self.urgent_version.is_none() && self.is_announcement_urgent(log) {
            self.urgent_version = Some(self.announced_version);
            log.actions.push(ChainAction::Read(BatchRead {
                versions: log.get_last_version().0 + 1..self.announced_version.0 + 1,
                predecessor: log.get_pending_position(),
                checks_epoch: true,
                announced_id: self.announced_id,
                is_urgent: true,
                ..BatchRead::default()
            }));
        }
    }

    pub(super) fn handle_urgent_read(
        &mut self,
        now: Instant,
        log: &mut ChainLog,
        batches: Vec<StoredBatch>,
    ) {
        let version = (self.urgent_version.take()).expect("an urgent read is in flight");
        _ = (batches.into_iter()).try_for_each(|batch| log.accept_stored_batch(now, batch));
        if log.get_last_version() < version {
            self.missed_version = version;
        }
    }

    pub(super) fn start_read(&mut self, now: Instant, log: &mut ChainLog, has_source: bool) {
        if self
            .find_read_time(log, has_source)
            .is_none_or(|time| time > now)
        {
            return;
        }
        let last_version = log.get_last_version();
        let (purpose, mut count) = match self.announced_version.0.saturating_sub(last_version.0) {
            0 => (ReadPurpose::Poll, self.found_count.saturating_pow(2)),
            count => (ReadPurpose::Announcement, count),
        };
        // While commits continue, a read that stops at the last known version never finds the end.
        let is_growing = count > 0 || log.get_pending_time().is_some();
        if is_growing && self.needs_chain_end() {
            count = count.saturating_add(READ_AHEAD_COUNT);
        }
        let is_limited = purpose == ReadPurpose::Poll
            && has_source
            && self.get_deferred_version() <= last_version;
        self.needs_refresh &= purpose != ReadPurpose::Poll;
        self.has_new_announcement = false;
        self.in_flight = Some(purpose);
        self.read_count += 1;
        let first = last_version.0 + 1;
        self.first_version = first;
        log.actions.push(ChainAction::Read(BatchRead {
            versions: first..first + count.clamp(1, self.max_batch_count),
            max_bytes: is_limited.then_some(MAX_POLLED_BYTES),
            predecessor: log.get_pending_position(),
            checks_epoch: purpose == ReadPurpose::Announcement
                || self.read_count % EPOCH_CHECK_INTERVAL == 1,
            announced_id: self.announced_id,
            counts_absence: self.needs_chain_end(),
            is_urgent: false,
            min_snapshot_version: (count > MAX_PARALLEL_READS)
                .then_some(CatalogVersion(first + MIN_SKIPPED_COUNT)),
            needs_confirmed_end: self
                .confirmations
                .iter()
                .any(|confirmation| confirmation.absence_count + 1 == REQUIRED_ABSENCE_COUNT),
        }));
    }

    pub(super) fn handle_read(
        &mut self,
        now: Instant,
        log: &mut ChainLog,
        result: Option<(Vec<StoredBatch>, ReadEnd)>,
    ) -> Result<(), ChainError> {
        let result = result.ok_or(ChainError::ReadFailed);
        let result = result.and_then(|(batches, end)| self.accept_batches(now, log, batches, end));
        (self.in_flight, self.has_failed) = (None, result.is_err());
        if let Err(error) = &result {
            self.finish_poll(now, false);
            for confirmation in self
                .confirmations
                .extract_if(.., |confirmation| confirmation.deadline.is_none())
            {
                log.actions.push(ChainAction::Confirmed(
                    confirmation.request,
                    Err(error.clone()),
                ));
            }
        }
        result
    }

    fn accept_batches(
        &mut self,
        now: Instant,
        log: &mut ChainLog,
        batches: Vec<StoredBatch>,
        end: ReadEnd,
    ) -> Result<(), ChainError> {
        let batch_count = batches.len() as u64;
        let next_version = CatalogVersion(self.first_version + batch_count);
        if let Some(work) = batches
            .iter()
            .map(|stored| stored.batch.estimate_work())
            .max()
        {
            let count = (4 * batch_count)
                .max(READ_AHEAD_COUNT + 1)
                .max(self.max_batch_count);
            self.max_batch_count = count
                .min(MAX_READ_TIMELINE_COUNT / (work as u64 + 1))
                .clamp(2, MAX_PARALLEL_READS);
        }
        for batch in batches {
            log.accept_stored_batch(now, batch)?;
        }
        match end {
            ReadEnd::Complete if self.in_flight == Some(ReadPurpose::Poll) => {
                self.found_count += batch_count
            }
            ReadEnd::Complete => {}
            ReadEnd::Oversized(byte_count) => {
                let seconds =
                    byte_count as f64 * f64::from(count_nodes(log)) / STORE_BYTES_PER_SECOND;
                let delay = Duration::from_secs_f64(seconds).min(MAX_DEFERRAL);
                self.deferral = Some((next_version, now + self.add_jitter(delay)));
                self.found_count += 1;
            }
            ReadEnd::Diverged => {
                log.discard_pending_batches();
                self.found_count = 1;
            }
            // The pending batches were discarded during the read, so it has skipped versions.
            ReadEnd::Absent if next_version > log.get_last_version().next() => self.found_count = 1,
            ReadEnd::Absent => {
                self.finish_poll(now, true);
                for confirmation in &mut self.confirmations {
                    if confirmation.deadline.is_none()
                        && confirmation.earlier_read_count < self.read_count
                    {
                        // Another node may have acknowledged a batch that is still pending here.
                        confirmation.version = confirmation.version.max(log.get_last_version());
                        confirmation.absence_count += 1;
                        if confirmation.absence_count == REQUIRED_ABSENCE_COUNT {
                            confirmation.deadline = Some(now + VERIFICATION_TIMEOUT);
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Ends a read that has returned a snapshot. That may disprove an earlier 404.
    pub(super) fn restart_reads(&mut self) {
        (self.in_flight, self.has_failed, self.found_count) = (None, false, 1);
        for confirmation in &mut self.confirmations {
            confirmation.absence_count = 0;
        }
    }

    fn finish_poll(&mut self, now: Instant, has_found_end: bool) {
        (self.end_time, self.has_found_end) = (now, has_found_end);
        (self.found_count, self.deferral) = (0, None);
        if !self.has_new_announcement {
            self.announced_version = CatalogVersion(0);
        }
    }

    pub(super) fn answer_confirmations(&mut self, now: Instant, log: &mut ChainLog) {
        // A prompt failure lets the client ask another node within its own timeout.
        let is_overdue = log.is_pending_for(now, VERIFICATION_TIMEOUT);
        self.confirmations.retain(|confirmation| {
            if confirmation.is_registering && confirmation.deadline.is_some() {
                log.apply_pending_batches(log.get_last_version());
            }
            let version = confirmation.version;
            let result = match confirmation.deadline {
                Some(_) if log.get_head().get_version() >= version => Ok(()),
                Some(deadline)
                    if (now >= deadline || is_overdue) && log.get_last_version() >= version =>
                {
                    Err(ChainError::Unverified(version))
                }
                Some(deadline) if now >= deadline => Err(ChainError::Behind(version)),
                _ => return true,
            };
            log.actions
                .push(ChainAction::Confirmed(confirmation.request, result));
            false
        });
    }
}

fn count_nodes(log: &ChainLog) -> u32 {
    let nodes = log.get_head().iter_nodes();
    nodes
        .filter(|spec| spec.state != NodeState::Removed)
        .count() as u32
}
