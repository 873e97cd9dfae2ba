//! Which segment a node uploads next, how many at a time, and how much backlog it can store in time.
//!
//! See `journal/slow-store.md`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_core::protocol::UploadLimit;
use walbroker_core::timeouts::UPLOAD_PROMISE;
use walbroker_core::{Instant, SegmentIndex, TimelineId};

use crate::WrittenSegment;

/// The window shrinks once uploads take longer. It is 70% of the default `store_timeout`.
const TARGET_DURATION: Duration = Duration::from_millis(3500);
/// The segment size that doubles [`TARGET_DURATION`], as it doubles the timeout.
const DURATION_UNIT_BYTES: f64 = (16 << 20) as f64;
/// Up to this size, the initial window and one more upload are tried even if the measured rate has
/// no room for them, because latency alone may limit it. A larger upload would risk a timeout.
const MAX_PROBING_BYTES: u64 = 1 << 20;
/// The divisors of `transfer_bytes` that give the window of an idle node, and the smallest one.
const INITIAL_WINDOW_DIVISOR: u64 = 16;
const MIN_WINDOW_DIVISOR: u64 = 128;
/// How long the queued segments may take at the current rate. With the duration of an upload, it
/// stays below the default `upload_stall_timeout`, and leaves time for the rate to fall.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(4);
/// While the queue's delay grows through this range, the limit on appends falls through [`APPEND_FACTORS`].
/// There is none below it.
const LIMITED_DELAYS: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(12);
/// As multiples of the upload rate. Three replicas take each byte and one uploads it, so 3 keeps the delay.
const APPEND_FACTORS: Range<f64> = 1.5..5.0;
const MIN_APPEND_BYTES_PER_SECOND: f64 = (256 << 10) as f64;
/// A quiet timeline's segment overtakes that of a busy one that is at most this much older, or late anyway.
const MAX_OVERTAKING: Duration = Duration::from_secs(4);
/// A single failure this soon after a success is no outage.
const SUCCESS_VALIDITY: Duration = Duration::from_secs(2);
/// Nor are failed retries, for this much longer.
const RETRY_OUTAGE_DURATION: Duration = Duration::from_secs(8);
/// Once uploads have only failed for this long, the link may be too slow for two of them at a time.
const MAX_PASSING_DURATION: Duration = Duration::from_secs(60);

/// The next segment of a timeline. The least one starts first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WaitingUpload {
    /// False goes first, so that a quiet timeline does not wait for the backlog of a busy one.
    pub(crate) follows_upload: bool,
    /// For a retry, when it was queued, so that failing timelines take turns.
    pub(crate) commit_time: Instant,
    pub(crate) timeline: TimelineId,
    pub(crate) byte_count: u64,
    /// Whether the timeline's uploads have not advanced since one failed on this node.
    pub(crate) is_retry: bool,
}

/// Precedes every upload with `follows_upload`, and follows all others.
const FIRST_FOLLOWING: WaitingUpload = WaitingUpload {
    follows_upload: true,
    commit_time: Instant::ZERO,
    timeline: TimelineId { high: 0, low: 0 },
    byte_count: 0,
    is_retry: false,
};

#[derive(Clone, Copy, Debug)]
struct ActiveUpload {
    byte_count: u64,
    start_time: Instant,
    /// [`UploadQueue::byte_micros`] at `start_time`.
    start_byte_micros: u128,
    is_retry: bool,
}

#[derive(Clone, Copy, Debug)]
struct PendingVerification {
    written: WrittenSegment,
    byte_count: u64,
    /// [`UploadQueue::verified_count`] when the segment was written.
    start_verified_count: u64,
}

/// A congestion window over all uploads of a node.
///
/// A store with a long latency needs many requests in flight, and one with little bandwidth times
/// all of them out. So the window doubles with each round trip while segments wait, and is limited
/// to what the measured rate transfers in [`TARGET_DURATION`].
///
/// A timeline that fails again may have slow keys, which says nothing about the link. Such a failure
/// therefore limits only the retries. Likewise, an overdue upload on a fast link may have a slow key, so
/// other timelines do not wait for its timeout.
#[derive(Debug)]
pub(crate) struct UploadQueue {
    waiting: BTreeSet<WaitingUpload>,
    waiting_retries: BTreeSet<WaitingUpload>,
    /// It is 1 after a failed retry, and each successful one adds 1.
    max_retry_count: usize,
    /// After a timeout has taken the whole window, the newest segments go first until this time, and retries
    /// last. Slow keys collect among the oldest, also on nodes that have not tried them yet.
    reversal_end_time: Instant,
    active: FxHashMap<(TimelineId, SegmentIndex), ActiveUpload>,
    max_active_count: usize,
    active_bytes: u64,
    /// The segments that await their verification. They use no memory or bandwidth.
    verifying: FxHashMap<(TimelineId, SegmentIndex), PendingVerification>,
    verified_count: u64,
    has_verification_failed: bool,
    /// The integral of `active_bytes` over time, until `integral_time`.
    byte_micros: u128,
    integral_time: Instant,
    /// The limit on `active_bytes`, without the largest upload. It is at most `transfer_bytes`.
    window_bytes: u64,
    transfer_bytes: u64,
    /// The mean over about one window of successful uploads, weighted by size.
    mean_duration: Duration,
    /// The inverse of the rate, averaged likewise while segments have been waiting.
    seconds_per_byte: Option<f64>,
    /// The failures since the last success.
    failure_count: u32,
    /// The first failure since the last success, of a retry too.
    first_failure_time: Option<Instant>,
    success_expiry: Instant,
    /// The result of the last [`Self::update_limit`].
    limit: Option<UploadLimit>,
    /// The largest backlog at that time.
    max_backlog_bytes: u64,
    /// Until this time, `limit` outlasts an empty queue.
    limit_expiry: Instant,
}

impl UploadQueue {
    pub(crate) fn new(transfer_bytes: u64, max_active_count: usize) -> Self {
        Self {
            waiting: BTreeSet::new(),
            waiting_retries: BTreeSet::new(),
            max_retry_count: max_active_count,
            reversal_end_time: Instant::ZERO,
            active: FxHashMap::default(),
            max_active_count,
            active_bytes: 0,
            verifying: FxHashMap::default(),
            verified_count: 0,
            has_verification_failed: false,
            byte_micros: 0,
            integral_time: Instant::ZERO,
            window_bytes: transfer_bytes / INITIAL_WINDOW_DIVISOR,
            transfer_bytes,
            mean_duration: Duration::ZERO,
            seconds_per_byte: None,
            failure_count: 0,
            first_failure_time: None,
            success_expiry: Instant::ZERO,
            limit: None,
            max_backlog_bytes: 0,
            limit_expiry: Instant::ZERO,
        }
    }

    pub(super) fn is_active(&self, timeline: TimelineId, segment: SegmentIndex) -> bool {
        let key = (timeline, segment);
        self.active.contains_key(&key) || self.verifying.contains_key(&key)
    }

    /// Returns whether an upload of `segment` may still read the disk.
    pub(super) fn is_transferring(&self, timeline: TimelineId, segment: SegmentIndex) -> bool {
        self.active.contains_key(&(timeline, segment))
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.active.is_empty() && self.verifying.is_empty()
    }

    pub(crate) fn get_limit(&self) -> Option<UploadLimit> {
        self.limit
    }

    /// Returns whether a writer is slowed. There is a limit whenever a segment waits, however briefly.
    pub(crate) fn is_limit_exceeded(&self) -> bool {
        self.limit
            .is_some_and(|limit| self.max_backlog_bytes > limit.backlog_bytes)
    }

    pub(crate) fn iter_waiting_timelines(&self) -> impl Iterator<Item = TimelineId> {
        (self.waiting.iter().chain(&self.waiting_retries)).map(|upload| upload.timeline)
    }

    pub(super) fn push_upload(&mut self, upload: WaitingUpload) {
        self.get_waiting_mut(upload.is_retry).insert(upload);
    }

    fn get_waiting_mut(&mut self, is_retry: bool) -> &mut BTreeSet<WaitingUpload> {
        match is_retry {
            true => &mut self.waiting_retries,
            false => &mut self.waiting,
        }
    }

    fn has_waiting_upload(&self) -> bool {
        !self.waiting.is_empty() || !self.waiting_retries.is_empty()
    }

    /// Returns the timeline that may start one upload now.
    pub(crate) fn pop_admissible(&mut self, now: Instant) -> Option<TimelineId> {
        let upload = (self.find_next_upload())
            .filter(|upload| self.has_space_for(upload.byte_count, self.window_bytes))
            .or_else(|| self.find_passing_upload(now))?;
        self.get_waiting_mut(upload.is_retry).remove(&upload);
        Some(upload.timeline)
    }

    fn find_next_upload(&self) -> Option<WaitingUpload> {
        let count_retries = || self.active.values().filter(|it| it.is_retry).count();
        let retry =
            (self.waiting_retries.first()).filter(|_| count_retries() < self.max_retry_count);
        let first = self.waiting.first();
        // Under a lasting overload, quiet timelines' segments never run out.
        let due_following = (self.waiting.range(FIRST_FOLLOWING..))
            .find(|upload| self.integral_time < upload.commit_time + UPLOAD_PROMISE)
            .filter(|upload| {
                first.is_some_and(|it| upload.commit_time + MAX_OVERTAKING < it.commit_time)
            });
        let next = match self.integral_time < self.reversal_end_time {
            true => (self.waiting.range(..FIRST_FOLLOWING).next_back())
                .or(first)
                .or(retry),
            false => due_following.or(first.into_iter().chain(retry).min()),
        };
        next.copied()
    }

    /// Returns a timeline's first attempt that fits into the window without the overdue uploads, on a link
    /// that is fast enough for both. The newest one is the least likely to have a slow key too.
    fn find_passing_upload(&self, now: Instant) -> Option<WaitingUpload> {
        let upload = self.waiting.range(..FIRST_FOLLOWING).next_back()?;
        let is_link_fast = 2 * self.mean_duration < compute_target_duration(upload.byte_count)
            && match self.first_failure_time {
                Some(time) => now - time < MAX_PASSING_DURATION,
                // The first upload measures the link.
                None => !self.mean_duration.is_zero(),
            };
        let overdue_bytes: u64 = (self.active.values())
            .filter(|active| is_link_fast && now - active.start_time >= TARGET_DURATION)
            .map(|active| active.byte_count)
            .sum();
        let window_bytes = self.transfer_bytes.min(self.window_bytes + overdue_bytes);
        (overdue_bytes > 0 && self.has_space_for(upload.byte_count, window_bytes))
            .then_some(*upload)
    }

    fn has_space_for(&self, byte_count: u64, window_bytes: u64) -> bool {
        // The largest upload is exempt, so that any size proceeds, and small ones pass beside it.
        let excess_bytes = (self.active_bytes + byte_count).saturating_sub(window_bytes);
        let mut sizes = self.active.values().map(|upload| upload.byte_count);
        self.active.len() < self.max_active_count
            && (byte_count >= excess_bytes || sizes.any(|size| size >= excess_bytes))
    }

    pub(super) fn start_upload(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        segment: SegmentIndex,
        byte_count: u64,
        is_retry: bool,
    ) {
        self.advance_integral(now);
        self.active_bytes += byte_count;
        let upload = ActiveUpload {
            byte_count,
            start_time: now,
            start_byte_micros: self.byte_micros,
            is_retry,
        };
        self.active.insert((timeline, segment), upload);
    }

    pub(crate) fn start_verification(&mut self, now: Instant, written: WrittenSegment) {
        let (timeline, segment) = (written.timeline, written.segment);
        if let Some(&upload) = self.active.get(&(timeline, segment)) {
            self.finish_upload(now, timeline, segment, false);
            let pending = PendingVerification {
                written,
                byte_count: upload.byte_count,
                start_verified_count: self.verified_count,
            };
            self.verifying.insert((timeline, segment), pending);
        }
    }

    /// Returns a segment that awaits its verification, if none has succeeded since it was written.
    /// Its failure is then no evidence against the object.
    pub(super) fn find_unanswered_segment(
        &self,
        timeline: TimelineId,
        segment: SegmentIndex,
    ) -> Option<WrittenSegment> {
        let pending = self.verifying.get(&(timeline, segment))?;
        (pending.start_verified_count == self.verified_count).then_some(pending.written)
    }

    pub(crate) fn finish_upload(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        segment: SegmentIndex,
        has_failed: bool,
    ) {
        if self.verifying.remove(&(timeline, segment)).is_some() {
            self.verified_count += u64::from(!has_failed);
            self.has_verification_failed = has_failed;
        }
        let Some(upload) = self.active.remove(&(timeline, segment)) else {
            return;
        };
        self.advance_integral(now);
        self.first_failure_time = has_failed.then(|| self.first_failure_time.unwrap_or(now));
        if has_failed && self.active.is_empty() && now - upload.start_time >= TARGET_DURATION {
            self.reversal_end_time = now + MAX_QUEUE_DURATION;
        }
        let window_bytes = if has_failed && upload.is_retry {
            let is_outage = now >= self.success_expiry + RETRY_OUTAGE_DURATION;
            self.failure_count = self.failure_count.saturating_add(is_outage.into());
            self.max_retry_count = 1;
            self.window_bytes
        } else if has_failed {
            self.failure_count = self.failure_count.saturating_add(1);
            self.window_bytes
                .min(self.active_bytes)
                .saturating_sub(upload.byte_count)
        } else {
            (self.failure_count, self.success_expiry) = (0, now + SUCCESS_VALIDITY);
            self.max_retry_count += usize::from(upload.is_retry);
            let duration = now - upload.start_time;
            let weight = upload.byte_count as f64 / self.active_bytes.max(self.window_bytes) as f64;
            self.mean_duration =
                self.mean_duration.mul_f64(1.0 - weight) + duration.mul_f64(weight);
            // The mean bytes in flight during the upload.
            let shared_bytes = (self.byte_micros - upload.start_byte_micros)
                .checked_div(duration.as_micros())
                .map_or(self.active_bytes, |byte_count| byte_count as u64);
            let sample = duration.as_secs_f64() / shared_bytes as f64;
            let mean = self.seconds_per_byte.unwrap_or(sample);
            self.seconds_per_byte = self
                .has_waiting_upload()
                .then_some(mean + weight * (sample - mean));
            self.compute_window(upload, duration, shared_bytes)
        };
        self.window_bytes = window_bytes.clamp(
            self.transfer_bytes / MIN_WINDOW_DIVISOR,
            self.transfer_bytes,
        );
        self.active_bytes -= upload.byte_count;
    }

    /// Recomputes the limit from `backlogs`, the unstored bytes of each waiting timeline.
    ///
    /// There is none while uploads or their verifications fail: slower writers would not end an
    /// outage, and the disk budget limits them.
    pub(crate) fn update_limit(&mut self, now: Instant, backlogs: Vec<u64>) {
        // A segment that the current tick has queued may not have to wait at all.
        // Retries that wait for a failing one need no bandwidth.
        let is_saturated = (self.find_next_upload()).map_or(self.max_retry_count > 1, |upload| {
            !self.has_space_for(upload.byte_count, self.window_bytes)
        });
        self.max_backlog_bytes = backlogs
            .iter()
            .copied()
            .max()
            .filter(|_| is_saturated)
            .unwrap_or(0);
        let is_failing = self.has_verification_failed
            || self.failure_count > u32::from(now < self.success_expiry);
        if is_failing || self.max_backlog_bytes == 0 {
            self.limit
                .take_if(|_| is_failing || now >= self.limit_expiry);
            return;
        }
        // While a lease is being confirmed or moved, its timeline is not in the queue.
        self.limit_expiry = now + self.mean_duration;
        let queue_bytes =
            (self.estimate_upload_rate(now) * MAX_QUEUE_DURATION.as_secs_f64()) as u64;
        let verifying_bytes: u64 = self
            .verifying
            .values()
            .map(|pending| pending.byte_count)
            .sum();
        let total_bytes = self.active_bytes + verifying_bytes + queue_bytes;
        self.limit = Some(UploadLimit {
            backlog_bytes: compute_fair_limit(total_bytes, backlogs),
            upload_millis: self
                .mean_duration
                .as_millis()
                .try_into()
                .unwrap_or(u32::MAX),
        });
    }

    /// Returns the bytes per second at which the node may take appends, if its queue is long. The backlog limit
    /// allows each timeline one waiting segment, and those of many timelines can take minutes.
    pub(crate) fn compute_append_rate(&self, now: Instant) -> Option<f64> {
        self.limit?;
        // Many quick uploads are limited by their number, so the bytes of other timelines do not delay them.
        if 2 * self.active.len() > self.max_active_count && 2 * self.mean_duration < TARGET_DURATION
        {
            return None;
        }
        let upload_rate = self.estimate_upload_rate(now);
        let (mut waiting_bytes, mut commit_time) = (0, now);
        for upload in &self.waiting {
            waiting_bytes += upload.byte_count;
            commit_time = commit_time.min(upload.commit_time);
        }
        let delay_seconds =
            (waiting_bytes as f64 / upload_rate).max((now - commit_time).as_secs_f64());
        let Range { start, end } = LIMITED_DELAYS;
        let progress = (delay_seconds - start.as_secs_f64()) / (end - start).as_secs_f64();
        let factor =
            APPEND_FACTORS.end - progress.min(1.0) * (APPEND_FACTORS.end - APPEND_FACTORS.start);
        (progress >= 0.0 && upload_rate > 0.0)
            .then(|| MIN_APPEND_BYTES_PER_SECOND.max(factor * upload_rate))
    }

    /// Returns the bytes per second by Little's law. An upload that is overdue lowers it before it has finished.
    fn estimate_upload_rate(&self, now: Instant) -> f64 {
        let min_duration = self.mean_duration.max(Duration::from_millis(1));
        let rates = self.active.values().map(|upload| {
            upload.byte_count as f64 / min_duration.max(now - upload.start_time).as_secs_f64()
        });
        // New uploads look fast while the window grows into a limited bandwidth.
        (rates.sum::<f64>()).min(self.seconds_per_byte.map_or(f64::INFINITY, f64::recip))
    }

    fn advance_integral(&mut self, now: Instant) {
        let duration = now - std::mem::replace(&mut self.integral_time, now);
        self.byte_micros += u128::from(self.active_bytes) * duration.as_micros();
    }

    /// Returns the window after `upload` has succeeded.
    fn compute_window(&self, upload: ActiveUpload, duration: Duration, shared_bytes: u64) -> u64 {
        let target = compute_target_duration(upload.byte_count);
        let mut target_bytes = (shared_bytes as f64 * target.div_duration_f64(duration)) as u64;
        let initial_bytes = self.transfer_bytes / INITIAL_WINDOW_DIVISOR;
        if upload.byte_count <= MAX_PROBING_BYTES {
            let probing_bytes = if duration < target { shared_bytes } else { 0 };
            target_bytes = target_bytes.max(probing_bytes.max(initial_bytes) + upload.byte_count);
        }
        let needed_bytes = if !self.has_waiting_upload() {
            // A window that is not in use is no evidence of what the store can take now.
            self.window_bytes
                .min(initial_bytes.max(2 * self.active_bytes))
        } else {
            self.window_bytes + upload.byte_count
        };
        needed_bytes.min(target_bytes.saturating_sub(upload.byte_count))
    }
}

fn compute_target_duration(byte_count: u64) -> Duration {
    TARGET_DURATION.mul_f64(1.0 + byte_count as f64 / DURATION_UNIT_BYTES)
}

/// Returns the max-min fair share of `total_bytes`: the backlogs below it stay as they are, and the
/// others divide the rest equally.
fn compute_fair_limit(mut total_bytes: u64, mut backlogs: Vec<u64>) -> u64 {
    backlogs.sort_unstable();
    let mut share_bytes = total_bytes;
    for (index, &backlog_bytes) in backlogs.iter().enumerate() {
        share_bytes = total_bytes / (backlogs.len() - index) as u64;
        if backlog_bytes >= share_bytes {
            break;
        }
        total_bytes -= backlog_bytes;
    }
    share_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_UPLOAD_COUNT: usize = 256;
    const TRANSFER_BYTES: u64 = 32 << 20;
    const STEP: Duration = Duration::from_millis(10);

    /// Uploads without pause for a minute, to a store whose requests share `bytes_per_second` and
    /// then take `latency`. Returns the rate, the longest request and the peak bytes in flight.
    fn measure_uploads(
        byte_count: u64,
        latency: Duration,
        bytes_per_second: u64,
    ) -> (u64, Duration, u64) {
        let (mut queue, timeline) = (
            UploadQueue::new(TRANSFER_BYTES, MAX_UPLOAD_COUNT),
            TimelineId::from(1),
        );
        let waiting = WaitingUpload {
            follows_upload: false,
            commit_time: Instant::ZERO,
            timeline,
            byte_count,
            is_retry: false,
        };
        queue.push_upload(waiting);
        // Each request's segment, start time, unsent bytes, and time of its last byte.
        let mut requests = Vec::new();
        let (mut segment, mut stored_bytes) = (SegmentIndex(0), 0);
        let (mut max_duration, mut peak_bytes) = (Duration::ZERO, 0);
        for now in (0..6000).map(|step| Instant::ZERO + STEP * step) {
            while queue.pop_admissible(now).is_some() {
                queue.start_upload(now, timeline, segment, byte_count, false);
                requests.push((segment, now, byte_count, now));
                segment = segment.next();
                queue.push_upload(waiting);
            }
            peak_bytes = peak_bytes.max(queue.active_bytes);
            let sender_count = requests.iter().filter(|request| request.2 > 0).count() as u64;
            requests.retain_mut(|(segment, start_time, unsent_bytes, send_time)| {
                if *unsent_bytes > 0 {
                    *unsent_bytes -= (*unsent_bytes).min(bytes_per_second / 100 / sender_count);
                    *send_time = now;
                } else if now - *send_time >= latency {
                    queue.finish_upload(now, timeline, *segment, false);
                    stored_bytes += byte_count;
                    max_duration = max_duration.max(now - *start_time);
                    return false;
                }
                true
            });
        }
        (stored_bytes / 60, max_duration, peak_bytes)
    }

    #[test]
    fn window_follows_the_latency_within_the_memory_limit() {
        for (byte_count, latency_ms, min_rate) in [
            (64 << 10, 200, 70 << 20),
            (64 << 10, 1000, 14 << 20),
            (1 << 20, 2000, 8 << 20),
            (16 << 20, 1000, 40 << 20),
        ] {
            let latency = Duration::from_millis(latency_ms);
            let (rate, _, peak_bytes) = measure_uploads(byte_count, latency, 1 << 40);
            assert!(rate >= min_rate, "{byte_count} {latency:?}: {rate}");
            assert!(peak_bytes <= TRANSFER_BYTES + byte_count);
        }
    }

    #[test]
    fn limited_bandwidth_is_used_without_a_timeout() {
        for (byte_count, bandwidth, timeout_seconds) in [
            (64 << 10, 512 << 10, 5),
            (64 << 10, 2 << 20, 5),
            (1 << 20, 2 << 20, 5),
            (16 << 20, 3 << 20, 10),
            (16 << 20, 5 << 20, 10),
        ] {
            let (rate, max_duration, _) = measure_uploads(byte_count, STEP, bandwidth);
            let timeout = Duration::from_secs(timeout_seconds);
            assert!(
                rate >= bandwidth / 10 * 8 && max_duration < timeout,
                "{byte_count} {bandwidth}: {rate} {max_duration:?}"
            );
        }
    }

    /// Three timelines' uploads hang for 10 s, and 20 s as retries. Another one completes a segment every 3 s.
    fn check_uploads_beside_hanging_timelines(upload_seconds: u32, limit_seconds: u32) {
        const SEGMENT_BYTES: u64 = 16 << 20;
        let mut queue = UploadQueue::new(TRANSFER_BYTES, MAX_UPLOAD_COUNT);
        let create_upload = |id: u32, is_retry| WaitingUpload {
            follows_upload: false,
            commit_time: Instant::ZERO + Duration::from_secs(id.into()),
            timeline: u128::from(id).into(),
            byte_count: SEGMENT_BYTES,
            is_retry,
        };
        (0..3).for_each(|id| queue.push_upload(create_upload(id, false)));
        let (mut requests, mut failed_ids, mut delays) = (Vec::new(), Vec::new(), Vec::new());
        for second in 3..300 {
            let now = Instant::ZERO + Duration::from_secs(second.into());
            for (id, _) in Vec::from_iter(requests.extract_if(.., |(_, end)| *end == second)) {
                queue.finish_upload(now, u128::from(id).into(), SegmentIndex(0), id < 3);
                if id < 3 {
                    failed_ids.push(id);
                    queue.push_upload(WaitingUpload {
                        commit_time: now,
                        ..create_upload(id, true)
                    });
                } else {
                    delays.push(second - id);
                }
            }
            if (15..240).contains(&second) && second % 3 == 0 {
                queue.push_upload(create_upload(second, false));
            }
            while let Some(timeline) = queue.pop_admissible(now) {
                let id = timeline.low as u32;
                let is_retry = failed_ids.contains(&id);
                queue.start_upload(now, timeline, SegmentIndex(0), SEGMENT_BYTES, is_retry);
                let duration = [10, 20][usize::from(is_retry)];
                requests.push((id, second + if id < 3 { duration } else { upload_seconds }));
            }
        }
        assert_eq!(delays.len(), 75);
        assert!(
            delays.iter().all(|&delay| delay < limit_seconds),
            "{delays:?}"
        );
        for id in 0..3 {
            let attempt_count = failed_ids.iter().filter(|&&it| it == id).count();
            assert!(
                attempt_count >= 3,
                "timeline {id} is not retried: {failed_ids:?}"
            );
        }
    }

    #[test]
    fn hanging_timelines_make_no_other_segment_late() {
        check_uploads_beside_hanging_timelines(1, 30);
    }

    /// Two such waits can add up, on one node or across a move of the lease.
    #[test]
    fn other_segments_do_not_wait_for_the_timeout_of_a_retry() {
        check_uploads_beside_hanging_timelines(2, 20);
    }

    #[test]
    fn first_attempt_passes_an_overdue_upload_only_on_a_fast_link() {
        const SEGMENT_BYTES: u64 = 16 << 20;
        let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        // The previous upload, from time 0 on, and the time at which the next one has become overdue.
        for (seconds, has_failed, overdue_seconds, is_passed) in [
            (1, false, 100, true),
            (8, false, 100, false),
            (10, true, 30, true),
            (10, true, 100, false),
        ] {
            let mut queue = UploadQueue::new(TRANSFER_BYTES, MAX_UPLOAD_COUNT);
            let start_upload = |queue: &mut UploadQueue, seconds, id: u128| {
                queue.start_upload(
                    get_time(seconds),
                    id.into(),
                    SegmentIndex(0),
                    SEGMENT_BYTES,
                    false,
                )
            };
            start_upload(&mut queue, 0, 0);
            queue.finish_upload(get_time(seconds), 0.into(), SegmentIndex(0), has_failed);
            start_upload(&mut queue, overdue_seconds - 4, 0);
            for id in 1..5 {
                queue.push_upload(WaitingUpload {
                    timeline: id.into(),
                    byte_count: SEGMENT_BYTES,
                    is_retry: id == 4,
                    ..WaitingUpload::default()
                });
            }
            assert_eq!(queue.pop_admissible(get_time(overdue_seconds - 1)), None);
            // `TRANSFER_BYTES` and the largest upload make three.
            for (index, expected) in (0..).zip([Some(3), Some(2), None]) {
                let (seconds, expected) =
                    (overdue_seconds + 4 * index, expected.filter(|_| is_passed));
                assert_eq!(
                    queue.pop_admissible(get_time(seconds)),
                    expected.map(TimelineId::from)
                );
                expected.inspect(|&id| start_upload(&mut queue, seconds, id));
            }
        }
    }

    #[test]
    fn backlog_of_small_segments_limits_all_appends_only_on_a_slow_link() {
        for (millis, is_limit_expected) in [(200, false), (3000, true)] {
            let mut queue = UploadQueue::new(TRANSFER_BYTES, MAX_UPLOAD_COUNT);
            let waiting = WaitingUpload {
                byte_count: 4096,
                ..FIRST_FOLLOWING
            };
            let (timeline, mut now) = (waiting.timeline, Instant::ZERO);
            queue.push_upload(waiting);
            for _ in 0..100 {
                let finished = Vec::from_iter(queue.active.keys().map(|key| key.1));
                now = now + Duration::from_millis(millis);
                (finished.into_iter()).for_each(|it| queue.finish_upload(now, timeline, it, false));
                while queue.pop_admissible(now).is_some() {
                    let segment = SegmentIndex(queue.active.len() as u64);
                    queue.start_upload(now, timeline, segment, waiting.byte_count, false);
                    queue.push_upload(waiting);
                }
            }
            queue.update_limit(now, vec![100 << 20]);
            assert!(queue.is_limit_exceeded());
            assert_eq!(queue.compute_append_rate(now).is_some(), is_limit_expected);
        }
    }

    #[test]
    fn segment_that_can_start_at_once_sets_no_limit() {
        let mut queue = UploadQueue::new(TRANSFER_BYTES, MAX_UPLOAD_COUNT);
        queue.push_upload(WaitingUpload {
            follows_upload: false,
            commit_time: Instant::ZERO,
            timeline: TimelineId::from(0),
            byte_count: 1024,
            is_retry: false,
        });
        queue.update_limit(Instant::ZERO, vec![1024]);
        assert!(queue.get_limit().is_none() && !queue.is_limit_exceeded());
    }

    #[test]
    fn failed_verification_lifts_the_limit_although_puts_succeed() {
        let (mut queue, now, timeline) = (
            UploadQueue::new(TRANSFER_BYTES, MAX_UPLOAD_COUNT),
            Instant::ZERO,
            0.into(),
        );
        queue.push_upload(WaitingUpload {
            follows_upload: true,
            commit_time: now,
            timeline,
            byte_count: TRANSFER_BYTES,
            is_retry: false,
        });
        (0..10).for_each(|index| {
            queue.start_upload(now, timeline, SegmentIndex(index), TRANSFER_BYTES, false)
        });
        for (segment, has_failed) in (0..).map(SegmentIndex).zip([false, true, false]) {
            let digest = Default::default();
            queue.start_verification(
                now,
                WrittenSegment {
                    timeline,
                    segment,
                    digest,
                },
            );
            queue.finish_upload(now, timeline, segment, has_failed);
            queue.update_limit(now, vec![10 * TRANSFER_BYTES]);
            assert_eq!(queue.get_limit().is_none(), has_failed);
        }
    }

    #[test]
    fn only_the_largest_backlogs_exceed_the_fair_limit() {
        assert_eq!(compute_fair_limit(100, vec![500, 4, 6, 70]), 45);
        assert_eq!(compute_fair_limit(100, vec![30, 10]), 90);
        assert_eq!(compute_fair_limit(100, vec![60; 4]), 25);
    }
}
