//! Uploading complete, committed segments under the lease.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Replica;
use super::commit_times::CommitTimes;
use super::lease::LeaseRound;
use crate::log_node::context::Context;
use crate::log_node::upload_queue::WaitingUpload;
use crate::log_node::{Action, Event, UploadOutcome};
use crate::protocol::{Alarm, RequestBody};
use crate::rules::UnverifiedCause;
use crate::{Instant, LeaseEpoch, Lsn, NodeId, SegmentIndex};

/// How far a timeline's uploads may run ahead of its first segment that is not stored.
const MAX_SEGMENTS_AHEAD: u64 = 1024;
const FAILURE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A mismatch lasts until an operator removes the wrong object.
const MISMATCH_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The state of a replica that has a segment waiting.
#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// When the segment began to wait, `uploaded_lsn` last advanced, or the lease last moved.
    pub(super) progress_time: Instant,
    /// When the lease last moved, if it has since the backlog began.
    pub(super) lease_time: Instant,
    /// The replica joined after `progress_time` began on its peers, so the wait may be longer.
    pub(super) has_unknown_wait: bool,
    /// A time, and the end of the segments that were waiting then. It exposes a holder that advances
    /// but falls behind. `None` after a stall or a lease move, whose backlog any holder would have.
    pub(super) upload_target: Option<(Instant, Lsn)>,
    pub(super) retry_time: Instant,
    pub(super) round: Option<LeaseRound>,
    /// The last epoch for which this replica abandoned its probe in favour of another candidate.
    pub(super) yielded_epoch: Option<LeaseEpoch>,
    /// Segments that are stored, but follow one that is not.
    stored_segments: BTreeSet<SegmentIndex>,
    /// Every earlier segment is stored or in flight.
    cursor: SegmentIndex,
    commit_times: CommitTimes,
    /// The log's end and `uploaded_lsn` when the backlog exceeded the holder's limit.
    pub(super) throttle_start: Option<(Lsn, Lsn)>,
    /// The last segment whose stored content differs. Its alarm lasts until it is uploaded.
    mismatched_segment: Option<SegmentIndex>,
    is_queued: bool,
}

impl Backlog {
    pub(super) fn record_progress(&mut self, now: Instant) {
        (self.progress_time, self.has_unknown_wait) = (now, false);
    }
}

impl Replica {
    /// Starts one upload, for which the node's queue has capacity, and queues the next.
    pub(in crate::log_node) fn admit_upload(&mut self, context: &mut Context) {
        if let Some(backlog) = &mut self.backlog {
            backlog.is_queued = false;
        }
        if let Some(epoch) = self.prepare_upload(context)
            && let Some(segment) = self.find_next_segment(context)
        {
            self.start_upload(context, epoch, segment);
            self.maintain_upload(context);
        }
    }

    /// Returns the bytes of the waiting segments, if `node` is to upload them.
    pub(in crate::log_node) fn get_held_backlog_bytes(&self, node: NodeId) -> Option<u64> {
        (self.backlog.is_some() && self.grantor.promise.holder == Some(node))
            .then(|| self.spec.segment_size.round_down(self.get_readable_lsn()) - self.uploaded_lsn)
    }

    pub(in crate::log_node) fn handle_upload_result(
        &mut self,
        context: &mut Context,
        segment: SegmentIndex,
        outcome: UploadOutcome,
    ) {
        let segment_size = self.spec.segment_size;
        let mut next_segment = segment_size.get_index(self.uploaded_lsn);
        let Some(backlog) = self.backlog.as_mut().filter(|_| segment >= next_segment) else {
            return;
        };
        if outcome != UploadOutcome::Stored {
            backlog.cursor = backlog.cursor.min(segment);
        }
        match outcome {
            UploadOutcome::Stored => drop(backlog.stored_segments.insert(segment)),
            UploadOutcome::Failed => backlog.retry_time = context.now + FAILURE_RETRY_DELAY,
            UploadOutcome::Mismatch => {
                backlog.retry_time = context.now + MISMATCH_RETRY_DELAY;
                backlog.mismatched_segment = backlog.mismatched_segment.max(Some(segment));
                return self.raise_alarm(context, Alarm::SegmentMismatch);
            }
        }
        while backlog.stored_segments.contains(&next_segment) {
            next_segment = next_segment.next();
        }
        let lsn = segment_size.get_range(next_segment).start;
        if lsn > self.uploaded_lsn {
            self.learn_uploaded(context, lsn);
            // Without the broker, peers would take the segment for one that is still waiting.
            for peer in self.spec.membership.iter_peers(context.node) {
                context.writer.links_mut().send_request(
                    peer,
                    self.spec.id,
                    RequestBody::Uploaded(lsn),
                );
            }
            self.maintain_upload(context);
        }
    }

    /// Learns that every segment below `lsn` is stored, and trims what the positions now allow.
    pub(in crate::log_node) fn learn_uploaded(&mut self, context: &mut Context, lsn: Lsn) {
        let lsn = self.spec.segment_size.round_down(lsn);
        if lsn > self.uploaded_lsn {
            self.uploaded_lsn = lsn;
            self.witnessed.lsn = self.witnessed.lsn.max(lsn);
            let next_segment = self.spec.segment_size.get_index(lsn);
            if (self.backlog.as_ref())
                .is_none_or(|backlog| backlog.mismatched_segment < Some(next_segment))
            {
                self.clear_alarm(Alarm::SegmentMismatch);
            }
            self.release_extents(context, lsn);
            if let Some(backlog) = &mut self.backlog {
                let has_stalled =
                    context.now - backlog.progress_time >= context.settings.upload_stall_timeout;
                let complete_lsn = self.spec.segment_size.round_down(self.witnessed.lsn);
                backlog.upload_target = match backlog.upload_target {
                    _ if has_stalled => None,
                    Some((_, target_lsn)) if lsn >= target_lsn => Some((context.now, complete_lsn)),
                    target => target,
                };
                backlog.record_progress(context.now);
                // If the next segment is listed too, it is confirmed again by its upload.
                if backlog.stored_segments.contains(&next_segment) {
                    backlog.cursor = next_segment;
                }
                backlog.stored_segments = backlog.stored_segments.split_off(&next_segment.next());
                backlog.commit_times.remove_stored(lsn);
            }
        }
        self.trim_log(context);
    }

    /// Returns the age of the oldest waiting segment, since this process learned of its commit.
    pub(super) fn get_upload_wait(&self, now: Instant) -> Duration {
        (self.backlog.as_ref())
            .and_then(|backlog| backlog.commit_times.find_time(self.uploaded_lsn))
            .map_or(Duration::ZERO, |commit_time| now - commit_time)
    }

    /// Returns for how long a segment has waited without an upload or a lease move.
    pub(super) fn get_idle_duration(&self, now: Instant) -> Duration {
        self.backlog
            .as_ref()
            .map_or(Duration::ZERO, |backlog| now - backlog.progress_time)
    }

    /// Returns the time that counts toward the holder's `upload_stall_timeout`.
    pub(super) fn get_holder_delay(&self, now: Instant) -> Duration {
        let target = self
            .backlog
            .as_ref()
            .and_then(|backlog| backlog.upload_target);
        target.map_or(self.get_idle_duration(now), |(time, _)| now - time)
    }

    pub(super) fn maintain_upload(&mut self, context: &mut Context) {
        if self.prepare_upload(context).is_some()
            && let Some(segment) = self.find_next_segment(context)
            && let Some(backlog) = self.backlog.as_mut().filter(|backlog| !backlog.is_queued)
        {
            backlog.is_queued = true;
            let start_lsn = self.spec.segment_size.get_range(segment).start;
            context.uploads.push_upload(WaitingUpload {
                follows_upload: start_lsn > self.uploaded_lsn,
                commit_time: (backlog.commit_times.find_time(start_lsn)).unwrap_or(context.now),
                timeline: self.spec.id,
                byte_count: self.spec.segment_size.to_bytes(),
            });
        }
    }

    /// Maintains the backlog and the lease. Returns the epoch under which an upload may start now.
    fn prepare_upload(&mut self, context: &mut Context) -> Option<LeaseEpoch> {
        let has_segment = |lsn| self.spec.segment_size.round_down(lsn) > self.uploaded_lsn;
        let can_upload = self.is_verified() && has_segment(self.get_readable_lsn());
        // A replica that cannot upload the segment must still notice a stalled holder.
        if !can_upload && !has_segment(self.witnessed.lsn) {
            self.backlog = None;
            return None;
        }
        let commit_lsn = self.witnessed.lsn.max(self.acceptor.commit_lsn);
        let backlog = self.backlog.get_or_insert_with(|| {
            Box::new(Backlog {
                progress_time: context.now,
                upload_target: Some((
                    context.now,
                    self.spec.segment_size.round_down(self.witnessed.lsn),
                )),
                ..Backlog::default()
            })
        });
        (backlog.commit_times)
            .record_commit(context.now, self.spec.segment_size.round_down(commit_lsn));
        backlog.has_unknown_wait |= self
            .reconciliation
            .as_ref()
            .is_some_and(|reconciliation| reconciliation.cause == UnverifiedCause::Joining);
        if !can_upload || context.is_draining || context.now < backlog.retry_time {
            return None;
        }
        // A queued timeline confirms its lease too, or it would lose its turn to the round trip.
        let epoch = self.get_valid_epoch(context.now);
        if epoch.is_none() {
            self.acquire_lease(context);
        }
        epoch
    }

    /// Returns the first segment that is readable, and neither stored nor in flight.
    fn find_next_segment(&mut self, context: &Context) -> Option<SegmentIndex> {
        let segment_size = self.spec.segment_size;
        let first_segment = segment_size.get_index(self.uploaded_lsn);
        let end_segment = (segment_size.get_index(self.get_readable_lsn()))
            .min(SegmentIndex(first_segment.0 + MAX_SEGMENTS_AHEAD));
        let backlog = self.backlog.as_mut()?;
        backlog.cursor = backlog.cursor.max(first_segment);
        while backlog.stored_segments.contains(&backlog.cursor)
            || context.uploads.is_active(self.spec.id, backlog.cursor)
        {
            backlog.cursor = backlog.cursor.next();
        }
        Some(backlog.cursor).filter(|&segment| segment < end_segment)
    }

    fn start_upload(&self, context: &mut Context, epoch: LeaseEpoch, segment: SegmentIndex) {
        let (timeline, segment_size) = (self.spec.id, self.spec.segment_size);
        (context.uploads).start_upload(context.now, timeline, segment, segment_size.to_bytes());
        context.record_event(Event::UploadStarted {
            timeline,
            epoch,
            segment,
        });
        context.actions.push_back(Action::Upload {
            plan: self.plan_read(segment_size.get_range(segment)),
            segment,
        });
    }
}
