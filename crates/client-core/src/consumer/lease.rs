//! One subscription to one replica, and how late its messages are beside the other copy's.

use std::time::Duration;

use walbroker_core::protocol::StreamData;
use walbroker_core::{Instant, Lsn, NodeId, StreamEpoch};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// Sends every byte.
    Primary,
    /// Sends the bytes of a quiet timeline that has no local source, and otherwise notices.
    Standby,
}

/// The arrivals in one batch of responses.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Arrivals {
    /// See [`super::nodes::NodeTable::get_timely_delay`].
    pub(super) timely_delay: Duration,
    pub(super) max_delay: Duration,
    pub(super) has_timely_arrival: bool,
    /// The sum over the late ones.
    pub(super) total_delay: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Lease {
    pub(super) node: NodeId,
    pub(super) role: Role,
    pub(super) is_copying_standby: bool,
    pub(super) epoch: StreamEpoch,
    /// The LSN at which the replica's next message starts.
    pub(super) next_lsn: Lsn,
    /// The `commit_lsn` of the replica's last message.
    pub(super) commit_lsn: Lsn,
    /// The other copy delivered the bytes below `target_lsn` at `target_time`. It applies while
    /// `commit_lsn` is lower.
    target_lsn: Lsn,
    target_time: Instant,
    /// The sum of the delays since the last timely arrival.
    late_millis: u16,
}

impl Lease {
    pub(super) fn new(node: NodeId, role: Role, epoch: StreamEpoch, lsn: Lsn) -> Self {
        Self {
            node,
            role,
            is_copying_standby: false,
            epoch,
            next_lsn: lsn,
            commit_lsn: Lsn(0),
            target_lsn: Lsn(0),
            target_time: Instant::ZERO,
            late_millis: 0,
        }
    }

    pub(super) fn is_notifying_standby(&self) -> bool {
        self.role == Role::Standby && !self.is_copying_standby
    }

    /// Returns whether `message` continues the stream with committed bytes, is a notice of a
    /// stream that may skip bytes, or resends skipped ones.
    pub(super) fn is_valid_message(&self, message: &StreamData, is_read_only: bool) -> bool {
        if message.data.is_empty() {
            let may_skip = self.role == Role::Standby || is_read_only;
            let is_notice = may_skip && message.lsn == message.commit_lsn;
            message.lsn == self.next_lsn || (is_notice && message.lsn > self.next_lsn)
        } else {
            let committed_bytes = message.commit_lsn - message.lsn;
            let is_resent = self.is_notifying_standby() && message.lsn < self.next_lsn;
            (message.lsn == self.next_lsn || is_resent)
                && message.data.len() as u64 <= committed_bytes
        }
    }

    /// Advances past a valid `message`, and times it against the other copy.
    pub(super) fn record_message(
        &mut self,
        now: Instant,
        message: &StreamData,
        arrivals: &mut Arrivals,
    ) {
        if self.is_behind() && message.commit_lsn >= self.target_lsn {
            self.record_delay(now - self.target_time, arrivals);
        }
        self.next_lsn = message.lsn + message.data.len() as u64;
        self.commit_lsn = message.commit_lsn;
    }

    pub(super) fn record_delay(&mut self, delay: Duration, arrivals: &mut Arrivals) {
        arrivals.max_delay = arrivals.max_delay.max(delay);
        if delay <= arrivals.timely_delay {
            self.late_millis = 0;
            arrivals.has_timely_arrival = true;
        } else {
            let millis = u16::try_from(delay.as_millis()).unwrap_or(u16::MAX);
            self.late_millis = self.late_millis.saturating_add(millis);
            arrivals.total_delay += delay;
        }
    }

    /// Notes that the other copy has delivered the bytes below `lsn`. One target is timed at once, so
    /// the delays never add up to more than the time that has passed.
    pub(super) fn set_target(&mut self, now: Instant, lsn: Lsn) {
        if !self.is_behind() {
            (self.target_lsn, self.target_time) = (lsn, now);
        }
    }

    pub(super) fn is_behind(&self) -> bool {
        self.commit_lsn < self.target_lsn
    }

    /// Returns whether the copy has been late for `lag_timeout` in all, with no timely arrival between.
    /// That covers a replica that is frozen, cut off from its writer or behind a slow link, while busy
    /// CPUs delay either copy in turn.
    pub(super) fn is_slow(
        &self,
        now: Instant,
        timely_delay: Duration,
        lag_timeout: Duration,
    ) -> bool {
        let delay =
            Some(now - self.target_time).filter(|&delay| self.is_behind() && delay > timely_delay);
        Duration::from_millis(self.late_millis.into()) + delay.unwrap_or_default() >= lag_timeout
    }
}
