//! Uploading complete, committed segments under the lease.

mod assistance;
mod commit_times;
mod lease;
mod limit;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use walbroker_catalog::TimelineSpec;
use walbroker_core::progress::LeasePromise;
use walbroker_core::rules::{LeaseGrantor, Reconciliation, UnverifiedCause};
use walbroker_core::{Instant, LeaseEpoch, Lsn, SegmentIndex, SegmentSize};

use self::commit_times::CommitTimes;
use self::lease::LeaseRound;
use super::upload_queue::WaitingUpload;
use crate::context::Context;
use crate::disk_queue::BatchNumber;
use crate::log::Log;
use crate::{Action, Event, UploadOutcome};

/// How far a timeline's uploads may run ahead of its first segment that is not stored.
const MAX_SEGMENTS_AHEAD: u64 = 1024;
const FAILURE_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The state of a replica that has a segment waiting.
#[derive(Debug, Default)]
struct Backlog {
    /// When the segment began to wait, `uploaded_lsn` last advanced, or the lease last moved.
    progress_time: Instant,
    /// When the lease last moved, if it has since the backlog began.
    lease_time: Instant,
    /// When the backlog began, or the promised holder last asked for the lease.
    request_time: Instant,
    /// The replica joined after `progress_time` began on its peers, so the wait may be longer.
    has_unknown_wait: bool,
    /// An outage or a lease move has delayed the backlog, so any holder would be late with it.
    is_inherited: bool,
    /// An upload has failed since `progress_time`, under the current confirmation of the lease.
    has_failed: bool,
    /// An upload from this node has failed, and `uploaded_lsn` has not advanced since.
    is_retrying: bool,
    retry_time: Instant,
    round: Option<LeaseRound>,
    /// The last epoch for which this replica abandoned its probe in favour of another candidate.
    yielded_epoch: Option<LeaseEpoch>,
    /// Segments that are stored, but follow one that is not.
    stored_segments: BTreeSet<SegmentIndex>,
    /// Every earlier segment is stored or in flight.
    cursor: SegmentIndex,
    commit_times: CommitTimes,
    /// The log's end and `uploaded_lsn` when the backlog exceeded the holder's limit.
    throttle_start: Option<(Lsn, Lsn)>,
    /// The last segment whose stored content differs. Its alarm lasts until it is uploaded.
    mismatched_segment: Option<SegmentIndex>,
    is_queued: bool,
}

impl Backlog {
    fn record_progress(&mut self, now: Instant) {
        (self.progress_time, self.has_unknown_wait, self.has_failed) = (now, false, false);
    }

    /// Returns whether `segment` is stored, or in flight from this node.
    fn has_started(
        &self,
        context: &Context,
        replica: &ReplicaView<'_>,
        segment: SegmentIndex,
    ) -> bool {
        self.stored_segments.contains(&segment)
            || context.uploads.is_active(replica.spec.id, segment)
    }
}

/// What an [`Uploader`] knows of its replica.
pub(crate) struct ReplicaView<'a> {
    pub(crate) spec: &'a TimelineSpec,
    pub(crate) log: &'a mut Log,
    /// Present while the replica is unverified.
    pub(crate) reconciliation: Option<&'a Reconciliation>,
    pub(crate) commit_lsn: Lsn,
    /// The end of the committed bytes that can be read back.
    pub(crate) readable_lsn: Lsn,
    pub(crate) witnessed_lsn: Lsn,
}

/// One replica's uploads, and its part in the upload lease.
#[derive(Debug)]
pub(crate) struct Uploader {
    uploaded_lsn: Lsn,
    grantor: LeaseGrantor,
    /// The batch that stores the promise. Lease messages wait for it, and not for later appends.
    promise_batch: BatchNumber,
    /// The last epoch that a quorum granted to this process, and when that grant expires.
    held_lease: (LeaseEpoch, Instant),
    /// Present while a complete, committed segment is not uploaded.
    backlog: Option<Box<Backlog>>,
}

impl Uploader {
    pub(crate) fn new(context: &Context, uploaded_lsn: Lsn, promise: LeasePromise) -> Self {
        Self {
            uploaded_lsn,
            grantor: LeaseGrantor::new(promise, context.now, context.settings.lease_duration),
            promise_batch: BatchNumber::default(),
            held_lease: Default::default(),
            backlog: None,
        }
    }

    pub(crate) fn get_uploaded_lsn(&self) -> Lsn {
        self.uploaded_lsn
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.backlog.is_some()
    }

    /// Returns whether a segment that is not uploaded has a different object in the store.
    pub(super) fn has_mismatch(&self, segment_size: SegmentSize) -> bool {
        let next_segment = segment_size.get_index(self.uploaded_lsn);
        self.backlog
            .as_ref()
            .is_some_and(|backlog| backlog.mismatched_segment >= Some(next_segment))
    }

    /// Starts one upload, for which the node's queue has capacity, and queues the next.
    pub(crate) fn admit_upload(&mut self, context: &mut Context, replica: &mut ReplicaView<'_>) {
        if let Some(backlog) = &mut self.backlog {
            backlog.is_queued = false;
        }
        if let Some((segment, epoch)) = self.prepare_upload(context, replica) {
            self.start_upload(context, replica, epoch, segment);
            self.maintain_upload(context, replica);
        }
    }

    /// Returns false if `segment` was known to be stored already.
    pub(crate) fn finish_upload(
        &mut self,
        now: Instant,
        segment_size: SegmentSize,
        segment: SegmentIndex,
        outcome: UploadOutcome,
    ) -> bool {
        let next_segment = segment_size.get_index(self.uploaded_lsn);
        let Some(backlog) = self.backlog.as_mut().filter(|_| segment >= next_segment) else {
            return false;
        };
        if outcome != UploadOutcome::Stored {
            backlog.cursor = backlog.cursor.min(segment);
        }
        match outcome {
            UploadOutcome::Stored => drop(backlog.stored_segments.insert(segment)),
            UploadOutcome::Failed => {
                backlog.retry_time = now + FAILURE_RETRY_DELAY;
                (backlog.has_failed, backlog.is_retrying) = (true, true);
            }
            UploadOutcome::Mismatch => {
                // It lasts until an operator removes the wrong object.
                backlog.retry_time = self.held_lease.1;
                backlog.mismatched_segment = backlog.mismatched_segment.max(Some(segment));
            }
        }
        true
    }

    /// Records the `segments` that a peer knows to be stored.
    pub(super) fn learn_segments(&mut self, segment_size: SegmentSize, segments: &[SegmentIndex]) {
        let first_index = segment_size.get_index(self.uploaded_lsn).0;
        let indexes = first_index..first_index + MAX_SEGMENTS_AHEAD;
        if let Some(backlog) = &mut self.backlog {
            backlog.stored_segments.extend(
                segments
                    .iter()
                    .filter(|segment| indexes.contains(&segment.0)),
            );
        }
    }

    /// Returns the end of the stored segments, given that those below `lsn` are stored.
    pub(super) fn find_stored_lsn(&self, segment_size: SegmentSize, lsn: Lsn) -> Lsn {
        let mut segment = segment_size.get_index(lsn.max(self.uploaded_lsn));
        while self
            .backlog
            .as_ref()
            .is_some_and(|backlog| backlog.stored_segments.contains(&segment))
        {
            segment = segment.next();
        }
        segment_size.get_range(segment).start
    }

    /// Raises `uploaded_lsn` to the segment boundary `lsn`.
    pub(super) fn advance_uploaded(
        &mut self,
        context: &Context,
        replica: &ReplicaView<'_>,
        lsn: Lsn,
    ) {
        self.uploaded_lsn = lsn;
        let Some(backlog) = &mut self.backlog else {
            return;
        };
        let next_segment = replica.spec.segment_size.get_index(lsn);
        let stall_timeout = context.settings.upload_stall_timeout;
        // A stall during which this node could write to the store was the holder's own.
        backlog.is_inherited |= context.now - backlog.progress_time >= stall_timeout
            && context.store.get_healthy_duration() < stall_timeout / 3;
        backlog.record_progress(context.now);
        backlog.is_retrying = false;
        backlog.stored_segments = backlog.stored_segments.split_off(&next_segment);
        backlog.commit_times.remove_stored(lsn);
    }

    /// Returns the age of the oldest waiting segment, since this process learned of its commit.
    pub(crate) fn get_upload_wait(&self, now: Instant) -> Duration {
        self.backlog
            .as_ref()
            .and_then(|backlog| backlog.commit_times.find_time(self.uploaded_lsn))
            .map_or(Duration::ZERO, |commit_time| now - commit_time)
    }

    /// Returns for how long a segment has waited without an upload or a lease move.
    fn get_idle_duration(&self, now: Instant) -> Duration {
        self.backlog
            .as_ref()
            .map_or(Duration::ZERO, |backlog| now - backlog.progress_time)
    }

    /// Returns for how long the oldest segment has waited for the current holder.
    fn get_holder_delay(&self, now: Instant) -> Duration {
        let lease_time = self
            .backlog
            .as_ref()
            .map_or(now, |backlog| backlog.lease_time);
        self.get_upload_wait(now).min(now - lease_time)
    }

    /// Returns the time that counts toward the holder's `upload_stall_timeout`.
    fn get_stall_duration(&self, now: Instant) -> Duration {
        match &self.backlog {
            Some(backlog) if backlog.is_inherited => self.get_idle_duration(now),
            _ => self.get_holder_delay(now),
        }
    }

    pub(crate) fn maintain_upload(&mut self, context: &mut Context, replica: &mut ReplicaView<'_>) {
        if let Some((segment, _)) = self.prepare_upload(context, replica)
            && let Some(backlog) = self.backlog.as_mut().filter(|backlog| !backlog.is_queued)
        {
            backlog.is_queued = true;
            let start_lsn = replica.spec.segment_size.get_range(segment).start;
            context.uploads.push_upload(WaitingUpload {
                is_retry: backlog.is_retrying,
                follows_upload: start_lsn > self.uploaded_lsn,
                commit_time: backlog
                    .commit_times
                    .find_time(start_lsn)
                    .filter(|_| !backlog.is_retrying)
                    .unwrap_or(context.now),
                timeline: replica.spec.id,
                byte_count: replica.spec.segment_size.to_bytes(),
            });
        }
    }

    /// Maintains the backlog and the lease. Returns the segment whose upload may start now, with the
    /// epoch of this node's lease unless it assists the holder or bypasses the lease.
    fn prepare_upload(
        &mut self,
        context: &mut Context,
        replica: &mut ReplicaView<'_>,
    ) -> Option<(SegmentIndex, Option<LeaseEpoch>)> {
        let has_segment = |lsn| replica.spec.segment_size.round_down(lsn) > self.uploaded_lsn;
        let can_upload = replica.reconciliation.is_none() && has_segment(replica.readable_lsn);
        // A replica that cannot upload the segment must still notice a stalled holder.
        if !can_upload && !has_segment(replica.witnessed_lsn) {
            self.backlog = None;
            return None;
        }
        let epoch = self.get_valid_epoch(context.now);
        let commit_lsn = replica.witnessed_lsn.max(replica.commit_lsn);
        let backlog = self.backlog.get_or_insert_with(|| {
            Box::new(Backlog {
                progress_time: context.now,
                request_time: context.now,
                ..Backlog::default()
            })
        });
        backlog.commit_times.record_commit(
            context.now,
            replica.spec.segment_size.round_down(commit_lsn),
        );
        backlog.has_unknown_wait |= replica
            .reconciliation
            .is_some_and(|reconciliation| reconciliation.cause == UnverifiedCause::Joining);
        if !can_upload || context.is_draining || context.now < backlog.retry_time {
            return None;
        }
        // A queued timeline confirms its lease too, or it would lose its turn to the round trip.
        if epoch.is_none() && std::mem::take(&mut backlog.has_failed) {
            // The grants expire meanwhile, so a peer whose store works can take over at once.
            backlog.retry_time = context.now + context.settings.lease_duration;
        } else if epoch.is_none() {
            self.acquire_lease(context, replica);
        }
        let segment = if epoch.is_some() || self.may_bypass_lease(context, replica) {
            self.find_next_segment(context, replica)
        } else {
            self.find_assisted_segment(context, replica)
        }?;
        Some((segment, epoch))
    }

    /// Returns the segments that may be uploaded, some of which may be stored or in flight.
    fn get_waiting_range(&self, replica: &ReplicaView<'_>) -> Range<SegmentIndex> {
        let segment_size = replica.spec.segment_size;
        let first_segment = segment_size.get_index(self.uploaded_lsn);
        let end_segment = segment_size
            .get_index(replica.readable_lsn)
            .min(SegmentIndex(first_segment.0 + MAX_SEGMENTS_AHEAD));
        first_segment..end_segment
    }

    /// Returns the first segment that is readable, and neither stored nor in flight. One whose offloaded
    /// bytes may be lost comes last, because its failures leave a window of only one upload.
    fn find_next_segment(
        &mut self,
        context: &Context,
        replica: &ReplicaView<'_>,
    ) -> Option<SegmentIndex> {
        let segments = self.get_waiting_range(replica);
        let backlog = self.backlog.as_mut()?;
        backlog.cursor = backlog.cursor.max(segments.start);
        while backlog.has_started(context, replica, backlog.cursor) {
            backlog.cursor = backlog.cursor.next();
        }
        let range = replica.spec.segment_size.get_range(backlog.cursor);
        let may_be_lost = context.archiver.audits.is_denied(replica.spec.id)
            && range.contains(&replica.log.get_retained_lsn());
        (backlog.cursor.0 + u64::from(may_be_lost)..segments.end.0)
            .map(SegmentIndex)
            .find(|&segment| !backlog.has_started(context, replica, segment))
            .or(Some(backlog.cursor).filter(|&segment| segment < segments.end))
    }

    fn start_upload(
        &self,
        context: &mut Context,
        replica: &ReplicaView<'_>,
        epoch: Option<LeaseEpoch>,
        segment: SegmentIndex,
    ) {
        let (timeline, segment_size) = (replica.spec.id, replica.spec.segment_size);
        let is_retry = (self.backlog.as_ref()).is_some_and(|backlog| backlog.is_retrying);
        let byte_count = segment_size.to_bytes();
        (context.uploads).start_upload(context.now, timeline, segment, byte_count, is_retry);
        context.record_event(match epoch {
            Some(epoch) => Event::UploadStarted {
                timeline,
                epoch,
                segment,
            },
            None => Event::AssistanceStarted { timeline, segment },
        });
        context.actions.push_back(Action::Upload {
            plan: replica
                .log
                .plan_read(segment_size, segment_size.get_range(segment)),
            segment,
        });
    }
}
