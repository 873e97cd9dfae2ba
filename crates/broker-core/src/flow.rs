//! Flow control, pacing and heartbeats, identical at both ends of a session.
//!
//! The window is far smaller than the transport's buffers. A backlog therefore stays with the
//! sender, where newer values replace older ones, instead of ageing in a queue.

use std::time::Duration;

use walbroker_core::Instant;
use walbroker_core::timeouts::{
    BROKER_ACKNOWLEDGEMENT_TIMEOUT, BROKER_HEARTBEAT_INTERVAL, BROKER_SILENCE_TIMEOUT,
};

use super::ProtocolError;

/// The window of a client. It bounds the broker's receive buffers when a fleet republishes at once.
pub(super) const CLIENT_WINDOW: u64 = 64 << 10;
/// The window of a broker. It exceeds three deliveries per update, so an overload first slows the
/// publishers, where conflation costs the broker nothing.
pub(super) const BROKER_WINDOW: u64 = 4 * CLIENT_WINDOW;
/// A receiver acknowledges at once when it has applied this much.
const ACKNOWLEDGEMENT_COST: u64 = CLIENT_WINDOW / 2;
/// A backlog of this size amortizes a system call, so it is sent without pacing.
pub(super) const BATCH_BYTES: usize = 32 << 10;

/// How much a sender has to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Backlog {
    Empty,
    PartialBatch,
    FullBatch,
}

/// A sender with `WINDOW` unacknowledged cost sends only acknowledgements and heartbeats.
#[derive(Clone, Debug, Default)]
pub(super) struct Flow<const WINDOW: u64> {
    /// How long before each multiple of the flush interval a partial batch is due.
    flush_offset: Duration,
    sent_cost: u64,
    /// The part of `sent_cost` that the peer has acknowledged.
    acknowledged_cost: u64,
    received_cost: u64,
    /// The part of `received_cost` that this end has acknowledged.
    reported_cost: u64,
    last_send_time: Option<Instant>,
    /// When the peer last sent a message, or else when this end sent its first.
    silent_since: Option<Instant>,
    /// Since when the peer has left a message unacknowledged.
    waiting_since: Option<Instant>,
}

impl<const WINDOW: u64> Flow<WINDOW> {
    pub(super) fn with_flush_offset(flush_offset: Duration) -> Self {
        Self {
            flush_offset,
            ..Self::default()
        }
    }

    pub(super) fn has_credit(&self) -> bool {
        self.sent_cost - self.acknowledged_cost < WINDOW
    }

    /// Returns when the next message is due. An idle sender's deadline has already passed.
    pub(super) fn get_deadline(&self, backlog: Backlog, flush_interval: Duration) -> Instant {
        let Some(send_time) = self.last_send_time else {
            return Instant::ZERO;
        };
        match backlog {
            _ if self.received_cost - self.reported_cost >= ACKNOWLEDGEMENT_COST => send_time,
            Backlog::FullBatch if self.has_credit() => send_time,
            Backlog::PartialBatch if self.has_credit() => {
                let interval = flush_interval.min(BROKER_HEARTBEAT_INTERVAL);
                send_time + get_time_to_multiple(send_time + self.flush_offset, interval)
            }
            _ => send_time + BROKER_HEARTBEAT_INTERVAL,
        }
    }

    pub(super) fn is_broker_silent(&self, now: Instant) -> bool {
        let has_expired =
            |start: Option<Instant>, timeout| start.is_some_and(|start| now - start >= timeout);
        has_expired(self.silent_since, BROKER_SILENCE_TIMEOUT)
            || has_expired(self.waiting_since, BROKER_ACKNOWLEDGEMENT_TIMEOUT)
    }

    /// Records an outgoing message and returns the `acknowledged_cost` that it must carry.
    pub(super) fn record_sent(&mut self, now: Instant, cost: usize) -> u64 {
        self.sent_cost += cost as u64;
        self.last_send_time = Some(now);
        self.waiting_since.get_or_insert(now);
        self.silent_since.get_or_insert(now);
        self.reported_cost = self.received_cost;
        self.reported_cost
    }

    pub(super) fn record_received(
        &mut self,
        now: Instant,
        cost: usize,
        acknowledged_cost: u64,
    ) -> Result<(), ProtocolError> {
        if !(self.acknowledged_cost..=self.sent_cost).contains(&acknowledged_cost) {
            return Err(ProtocolError::InvalidAcknowledgement(acknowledged_cost));
        }
        if acknowledged_cost > self.acknowledged_cost {
            self.acknowledged_cost = acknowledged_cost;
            self.waiting_since = (acknowledged_cost < self.sent_cost).then_some(now);
        }
        self.received_cost += cost as u64;
        self.silent_since = Some(now);
        Ok(())
    }
}

/// Returns the time from `instant` to the next multiple of `interval`. Sessions with equal flush
/// offsets thus flush in one wake-up, with the send path in the cache.
fn get_time_to_multiple(instant: Instant, interval: Duration) -> Duration {
    let micros = (instant - Instant::ZERO).as_micros() as u64;
    let excess_micros = micros.checked_rem(interval.as_micros() as u64).unwrap_or(0);
    interval - Duration::from_micros(excess_micros)
}
