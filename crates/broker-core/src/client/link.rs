//! A client's session with one broker.

use std::collections::VecDeque;
use std::time::Duration;

use slab::Slab;
use walbroker_core::Instant;
use walbroker_core::prefetch::prefetch_object;
use walbroker_core::progress::NodeLoad;

use super::Timeline;
use super::bases::{Base, Bases};
use super::inbox::Inbox;
use crate::flow::{BATCH_BYTES, Backlog, CLIENT_WINDOW, Flow};
use crate::rows::{Delta, MAX_HANDLE_COUNT, RowWriter, Version};
use crate::{BrokerMessage, ClientMessage, ProtocolError, Registration, Rows};

/// Limits a caller that publishes continuously to 100 messages a second.
const FLUSH_INTERVAL: Duration = Duration::from_millis(10);
/// How long after a refusal the client registers its timelines again.
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(10);

/// What the broker has been sent about one handle.
#[derive(Clone, Debug, Default)]
struct Outgoing {
    is_queued: bool,
    is_registered: bool,
    sent: Option<Version>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Link {
    flow: Flow<CLIENT_WINDOW>,
    /// Indexed by handle.
    outgoing: Vec<Outgoing>,
    bases: Bases,
    /// The handles with an unsent change, each at most once. FIFO order starves no timeline.
    queue: VecDeque<u32>,
    /// The truncated handles whose removal is unsent. They precede `queue`, which may reuse them.
    truncated_handles: Vec<u32>,
    /// The peak length of `outgoing`. Rows of a truncated handle may still be in flight.
    peak_handle_count: usize,
    /// Whether the last message left a change unsent.
    has_remainder: bool,
    writer: RowWriter,
    sent_load: Option<NodeLoad>,
    retry_time: Option<Instant>,
}

impl Link {
    pub(super) fn new(timelines: &Slab<Timeline>) -> Self {
        let mut link = Self {
            outgoing: Vec::with_capacity(timelines.len()),
            ..Self::default()
        };
        link.reset_handles(timelines);
        link
    }

    /// Queues the handle's registration, or its removal if it is vacant when the message is built.
    pub(super) fn reset_handle(&mut self, handle: u32) {
        let index = handle as usize;
        if index >= self.outgoing.len() {
            self.outgoing.resize_with(index + 1, Outgoing::default);
            self.peak_handle_count = self.peak_handle_count.max(index + 1);
        }
        self.outgoing[index].is_registered = false;
        self.outgoing[index].sent = None;
        self.bases.remove_bases(handle, |_| true);
        self.enqueue_handle(handle);
    }

    /// Frees the handles from `handle_count` on, which are vacant and reset.
    pub(super) fn truncate_handles(&mut self, handle_count: usize) {
        let is_kept = |handle: &u32| (*handle as usize) < handle_count;
        self.truncated_handles
            .extend(self.queue.iter().filter(|handle| !is_kept(handle)));
        self.queue.retain(is_kept);
        self.queue.shrink_to_fit();
        self.outgoing.truncate(handle_count);
        self.outgoing.shrink_to_fit();
        self.bases.shrink_to(handle_count);
    }

    fn has_unsent_change(&self) -> bool {
        !(self.queue.is_empty() && self.truncated_handles.is_empty())
    }

    pub(super) fn enqueue_handle(&mut self, handle: u32) {
        if !std::mem::replace(&mut self.outgoing[handle as usize].is_queued, true) {
            self.queue.push_back(handle);
        }
    }

    pub(super) fn prefetch_outgoing(&self, handle: u32) {
        prefetch_object(&self.outgoing[handle as usize]);
    }

    pub(super) fn replay_reports(&self, handle: u32, inbox: &mut Inbox) {
        for base in self.bases.iter_handle(handle).flatten() {
            inbox.merge_report(handle, &base.source, &base.version);
        }
    }

    pub(super) fn has_refusal(&self) -> bool {
        self.retry_time.is_some()
    }

    pub(super) fn is_silent(&self, now: Instant) -> bool {
        self.flow.is_broker_silent(now)
    }

    pub(super) fn get_deadline(&self, load: Option<NodeLoad>) -> Instant {
        let backlog = if self.has_remainder {
            Backlog::FullBatch
        } else if self.has_unsent_change() || self.sent_load != load {
            Backlog::PartialBatch
        } else {
            Backlog::Empty
        };
        self.flow.get_deadline(backlog, FLUSH_INTERVAL)
    }

    pub(super) fn build_message(
        &mut self,
        now: Instant,
        timelines: &Slab<Timeline>,
        load: Option<NodeLoad>,
    ) -> ClientMessage {
        if self
            .retry_time
            .take_if(|retry_time| *retry_time <= now)
            .is_some()
        {
            self.reset_handles(timelines);
        }
        let mut message = ClientMessage::default();
        if self.flow.has_credit() {
            while message.get_cost() + self.writer.get_byte_count() < BATCH_BYTES {
                if let Some(handle) = self.truncated_handles.pop() {
                    message.removed_handles.push(handle);
                } else if let Some(handle) = self.queue.pop_front() {
                    self.write_change(handle, timelines.get(handle as usize), &mut message);
                } else {
                    break;
                }
            }
            self.has_remainder = self.has_unsent_change();
            message.rows = self.writer.take_rows();
            message.load = load.filter(|_| self.sent_load != load);
            self.sent_load = load;
        }
        message.has_backlog = self.has_remainder;
        message.acknowledged_cost = self.flow.record_sent(now, message.get_cost());
        message
    }

    pub(super) fn handle_message(
        &mut self,
        now: Instant,
        message: &BrokerMessage,
        inbox: &mut Inbox,
    ) -> Result<(), ProtocolError> {
        (self.flow).record_received(now, message.get_cost(), message.acknowledged_cost)?;
        if message.refusal.is_some() {
            self.retry_time.get_or_insert(now + REFUSAL_RETRY_DELAY);
        }
        inbox.merge_loads(&message.loads);
        self.apply_rows(&message.rows, inbox)
    }

    fn reset_handles(&mut self, timelines: &Slab<Timeline>) {
        for (handle, _) in timelines {
            self.reset_handle(handle as u32);
        }
    }

    fn write_change(
        &mut self,
        handle: u32,
        timeline: Option<&Timeline>,
        message: &mut ClientMessage,
    ) {
        let outgoing = &mut self.outgoing[handle as usize];
        outgoing.is_queued = false;
        let Some(timeline) = timeline else {
            message.removed_handles.push(handle);
            return;
        };
        if !std::mem::replace(&mut outgoing.is_registered, true) {
            message.registrations.push(Registration {
                handle,
                timeline: timeline.id,
                is_publisher: timeline.is_publisher,
                tenant: timeline.tenant,
                has_no_consumer: timeline.has_no_consumer,
                fork_lsn: timeline.fork_lsn,
            });
        }
        // A key cannot address a higher handle, and the broker refuses its registration.
        if let Some(latest) = &timeline.latest
            && (handle as usize) < MAX_HANDLE_COUNT
        {
            match (outgoing.sent.as_ref()).and_then(|sent| Delta::from_versions(sent, latest)) {
                Some(delta) => self.writer.write_delta(handle, 0, &delta),
                None => self.writer.write_publication(handle, latest),
            }
            outgoing.sent = Some(*latest);
        }
    }

    /// Rows of a handle's previous timeline may still be in flight. Their full rows name another
    /// timeline and leave the slot without a base, so their deltas are discarded too.
    fn apply_rows(&mut self, rows: &Rows, inbox: &mut Inbox) -> Result<(), ProtocolError> {
        for key in rows.iter_keys() {
            if key.get_step() == 0 {
                (self.bases.iter_handle(key.get_handle())).for_each(prefetch_object);
            } else if let Some(base) = self.bases.get(key) {
                prefetch_object(base);
            }
            inbox.prefetch_subscription(key.get_handle());
        }
        let mut values = rows.read_values()?;
        for key in rows.iter_keys() {
            let handle = key.get_handle();
            if handle as usize >= self.peak_handle_count {
                return Err(ProtocolError::MalformedRows);
            }
            if key.get_step() == 0 {
                let (timeline, source, version) = values.read_delivery()?;
                if inbox.get_timeline(handle) == Some(timeline) {
                    inbox.merge_report(handle, &source, &version);
                    self.bases.insert_base(key, Base { source, version });
                } else if let Some(base) = self.bases.get_mut(key) {
                    *base = None;
                }
            } else {
                let Some(delta) = values.read_delta(key.get_step()) else {
                    return Err(ProtocolError::MalformedRows);
                };
                if let Some(Some(base)) = self.bases.get_mut(key) {
                    base.version.apply_delta(&delta);
                    inbox.merge_report(handle, &base.source, &base.version);
                }
            }
        }
        values.check_end()
    }
}
