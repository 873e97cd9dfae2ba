//! Flow control of a writer's appends. See `journal/overload.md`.
//!
//! A session delivers in order, so whatever it queues delays every timeline and every commit
//! announcement on it. The writer therefore keeps its sessions' queues short. What does not fit
//! waits in its timeline, where small records merge and quiet timelines can pass.

mod fair_queue;
mod link_window;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rustc_hash::FxHashMap;

use self::fair_queue::FairQueue;
pub(super) use self::fair_queue::QueueKey;
pub(super) use self::link_window::AppendStatus;
use self::link_window::{LinkWindow, MARKER_TIMEOUT};
use crate::congestion::{DelayMargin, compute_cost};
use crate::links::Links;
use crate::{Instant, Lsn, Membership, NodeId, TenantId, TimelineId};

/// A quorum commits without the slowest replica, which under overload would fall ever further
/// behind and then fetch the log from its peers. So busy timelines wait for a replica with a full
/// window and a lag in this range, but only for one part in `PAUSE_DIVISOR` of the time.
const MIN_TRAILING_LAG: Duration = Duration::from_millis(50);
const MAX_TRAILING_LAG: Duration = Duration::from_secs(1);
/// A replica without progress for this long has failed, and no commit waits for it.
const MAX_TRAILING_SILENCE: Duration = Duration::from_millis(150);
const PAUSE_DIVISOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_millis(50);

/// How often waiting timelines are reviewed when no reply arrives.
const REVIEW_INTERVAL: Duration = Duration::from_millis(10);

const _: () = assert!(MAX_TRAILING_LAG.as_millis() < MARKER_TIMEOUT.as_millis());

#[derive(Clone, Debug, Default)]
pub(super) struct FlowControl {
    windows: FxHashMap<NodeId, LinkWindow>,
    /// The nodes whose window has markers.
    marked_nodes: Vec<NodeId>,
    /// The nodes whose window has no room.
    full_count: usize,
    queue: FairQueue,
    margin: DelayMargin,
    /// The remaining time for which timelines wait for a trailing replica, as of `review_time`.
    pause_budget: Duration,
    is_pausing: bool,
    review_time: Instant,
}

impl FlowControl {
    /// Returns whether appends may bypass the queue.
    pub(super) fn is_clear(&self) -> bool {
        self.full_count == 0 && self.queue.is_empty()
    }

    pub(super) fn has_waiting_timelines(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(super) fn get_share_divisor(&self, tenant: TenantId) -> u64 {
        self.queue.get_share_divisor(tenant)
    }

    /// The deadline is never due: a driver that defers its sends would otherwise spin on it.
    pub(super) fn get_next_deadline(&self, now: Instant) -> Option<Instant> {
        (!self.queue.is_empty()).then(|| now + REVIEW_INTERVAL)
    }

    pub(super) fn record_submission(&mut self, now: Instant, byte_count: usize) {
        self.margin.record_append(now, byte_count);
    }

    /// Counts an append that was sent to `node`.
    pub(super) fn record_append(
        &mut self,
        now: Instant,
        node: NodeId,
        (timeline, end_lsn): (TimelineId, Lsn),
        byte_count: usize,
    ) {
        let window = self.windows.entry(node).or_default();
        let had_room = window.has_room(1);
        if window.record_append(now, timeline, end_lsn, compute_cost(1, byte_count)) {
            self.marked_nodes.push(node);
        }
        self.full_count += usize::from(had_room && !window.has_room(1));
    }

    /// Forgets what was sent on the previous session with `node`.
    pub(super) fn reset_link(&mut self, node: NodeId) {
        if let Some(window) = self.windows.remove(&node) {
            self.full_count -= usize::from(!window.has_room(1));
            self.marked_nodes.retain(|&marked| marked != node);
        }
    }

    /// Accounts for the replies since the last call.
    pub(super) fn review_links(
        &mut self,
        now: Instant,
        get_status: impl Fn(NodeId, TimelineId, Lsn) -> AppendStatus,
    ) {
        let margin = self.margin.get_margin(now);
        let mut has_trailing_link = false;
        self.full_count = 0;
        self.marked_nodes.retain(|&node| {
            self.windows.get_mut(&node).is_some_and(|window| {
                window.retire_markers(now, margin, |id, lsn| get_status(node, id, lsn));
                self.full_count += usize::from(!window.has_room(1));
                has_trailing_link |= is_trailing(window, now);
                window.has_markers()
            })
        });
        let elapsed = now - std::mem::replace(&mut self.review_time, now);
        let spent = if self.is_pausing {
            elapsed
        } else {
            Duration::ZERO
        };
        self.pause_budget =
            ((self.pause_budget + elapsed / PAUSE_DIVISOR).saturating_sub(spent)).min(MAX_PAUSE);
        // A pause starts only with a budget that outlasts the time until the next review.
        let min_budget = if self.is_pausing {
            Duration::ZERO
        } else {
            REVIEW_INTERVAL
        };
        self.is_pausing = has_trailing_link && self.pause_budget > min_budget;
    }

    /// Returns the first waiting timeline after `previous` that may send a message.
    pub(super) fn find_sendable(
        &self,
        links: &Links,
        previous: Option<QueueKey>,
    ) -> Option<QueueKey> {
        let are_all_full = self.full_count == self.windows.len() && self.full_count >= 3;
        (self.queue.iter_after(previous))
            .take_while(|&(key, _)| !are_all_full || self.queue.is_due(key))
            .find(|&(key, membership)| self.may_send(links, membership, self.queue.is_due(key)))
            .map(|(key, _)| key)
    }

    pub(super) fn insert_timeline(
        &mut self,
        key: QueueKey,
        tenant: TenantId,
        membership: Membership,
    ) -> QueueKey {
        self.queue.insert_timeline(key, tenant, membership)
    }

    pub(super) fn remove_timeline(&mut self, key: QueueKey, tenant: TenantId) {
        self.queue.remove_timeline(key, tenant);
    }

    /// Removes the timeline, which sends `byte_count` of `backlog_bytes`, and returns its next key.
    pub(super) fn serve_timeline(
        &mut self,
        key: QueueKey,
        tenant: TenantId,
        byte_count: usize,
        backlog_bytes: u64,
    ) -> QueueKey {
        (self.queue).serve_timeline(key, tenant, compute_cost(1, byte_count), backlog_bytes)
    }

    /// A timeline that is within its share may use a second window, so that it need not wait.
    fn may_send(&self, links: &Links, membership: &Membership, is_due: bool) -> bool {
        let window_count = if is_due { 2 } else { 1 };
        let is_full = |node| (self.windows.get(&node)).is_some_and(|it| !it.has_room(window_count));
        if !membership.iter_nodes().any(is_full) {
            return true;
        }
        let is_trailing =
            |node| (self.windows.get(&node)).is_some_and(|it| is_trailing(it, self.review_time));
        membership.has_quorum(|node| links.is_open(node) && !is_full(node))
            && (is_due || !self.is_pausing || !membership.iter_nodes().any(is_trailing))
    }
}

fn is_trailing(window: &LinkWindow, now: Instant) -> bool {
    !window.has_room(1)
        && (MIN_TRAILING_LAG..MAX_TRAILING_LAG).contains(&window.get_lag(now))
        && window.get_silence(now) < MAX_TRAILING_SILENCE
}
