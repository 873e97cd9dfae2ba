//! Which clients a node reads next, and how much. See `journal/overload.md`.
//!
//! Each iteration of the driver handles its peers and consumers first, and then a bounded amount of
//! client requests. What it leaves unread stays in the sockets, where it stops the writers. Appends
//! are admitted only as fast as the processor, the disk and their consumers take them.

mod delivery;
mod fair_share;
mod tenant_limits;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::delivery::DeliveryLimit;
use self::fair_share::FairShare;
pub(super) use self::tenant_limits::NewBytes;
use self::tenant_limits::TenantBuckets;
pub use self::tenant_limits::TenantLimits;
use super::SessionId;
use crate::congestion::{DelayMargin, DelaySample, DelayWindow, compute_cost};
use crate::protocol::{Refusal, Request, RequestBody};
use crate::{Instant, NodeId, TenantId, TimelineId};

/// The client work of one iteration, which takes a few milliseconds.
const ITERATION_BUDGET: u64 = 4 << 20;
/// Sessions within their share may exceed the budget, but thousands of them only by this much.
const MAX_OVERDRAFT: i64 = 8 << 20;
/// A commit waits for the write in progress and then for its own, so batches are sized by delay.
const MIN_BATCH_BYTES: u64 = 256 << 10;
const MAX_BATCH_BYTES: u64 = 16 << 20;
/// Above this, no client is read until the disk has caught up.
const MAX_UNSYNCED_BYTES: u64 = 2 * MAX_BATCH_BYTES;
/// How often the sessions that wait for a consumer are reviewed.
const DELIVERY_REVIEW_INTERVAL: Duration = Duration::from_millis(2);

/// The bytes that wait for the disk.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DiskBacklog {
    pub(super) open_bytes: u64,
    /// Includes `open_bytes`.
    pub(super) unsynced_bytes: u64,
}

#[derive(Debug)]
pub(super) struct Ingress {
    /// The processor and the disk.
    capacity: FairShare,
    batch_window: DelayWindow,
    margin: DelayMargin,
    delivery: DeliveryLimit,
    tenants: TenantBuckets,
    /// Whether this iteration has left a session unread for `capacity`.
    is_saturated: bool,
}

impl Default for Ingress {
    fn default() -> Self {
        Self {
            capacity: FairShare::default(),
            batch_window: DelayWindow::new(4 * MIN_BATCH_BYTES, MIN_BATCH_BYTES..=MAX_BATCH_BYTES),
            margin: DelayMargin::default(),
            delivery: DeliveryLimit::default(),
            tenants: TenantBuckets::default(),
            is_saturated: false,
        }
    }
}

impl Ingress {
    pub(super) fn set_tenant_limits(&mut self, limits: TenantLimits) {
        self.tenants = TenantBuckets::new(limits);
    }

    pub(super) fn start_iteration(&mut self, now: Instant, disk: DiskBacklog) {
        self.is_saturated = false;
        self.capacity.start_round(self.compute_budget(disk) as i64);
        self.delivery.start_round(now);
    }

    /// Returns whether the driver may read `session` once more in this iteration.
    pub(super) fn request_read(&mut self, session: SessionId, disk: DiskBacklog) -> bool {
        if !self.delivery.request_read(session) {
            return false;
        }
        let may_read = self.capacity.request_read(session)
            && self.capacity.get_budget() > -MAX_OVERDRAFT
            && disk.unsynced_bytes < MAX_UNSYNCED_BYTES;
        self.is_saturated |= !may_read;
        may_read
    }

    /// Returns when an unread session can be read, unless it waits for the write in progress.
    pub(super) fn get_resume_delay(&self, disk: DiskBacklog) -> Option<Duration> {
        if self.is_saturated && self.compute_budget(disk) > 0 {
            return Some(Duration::ZERO);
        }
        (self.delivery.is_active()).then_some(DELIVERY_REVIEW_INTERVAL)
    }

    /// Charges a client's `requests` to the tenant and the consumer that `find_owners` returns for
    /// the largest one. A lookup for each would cost more than the accuracy is worth.
    pub(super) fn charge_requests(
        &mut self,
        now: Instant,
        session: SessionId,
        requests: &[Request],
        find_owners: impl FnOnce(TimelineId) -> Option<(TenantId, Option<NodeId>)>,
    ) {
        let (mut byte_count, mut smallest_bytes, mut largest) = (0, usize::MAX, None);
        for request in requests {
            let size = match &request.body {
                RequestBody::Append(append) => append.data.len(),
                _ => 0,
            };
            byte_count += size;
            if size > 0 {
                smallest_bytes = smallest_bytes.min(size);
            }
            if largest.is_none_or(|(largest_bytes, _)| size > largest_bytes) {
                largest = Some((size, request.timeline));
            }
        }
        self.margin.record_append(now, smallest_bytes);
        let owners = largest.and_then(|(_, timeline)| find_owners(timeline));
        let (tenant, consumer) = owners.unwrap_or_default();
        (self.capacity).charge_session(session, tenant, compute_cost(requests.len(), byte_count));
        if let Some(consumer) = consumer {
            (self.delivery).charge_session(now, (session, tenant), consumer, byte_count as u64);
        }
    }

    /// Checks `append` against the limit of `tenant`.
    #[inline]
    pub(super) fn admit_append(
        &mut self,
        now: Instant,
        tenant: TenantId,
        append: NewBytes,
    ) -> Result<(), Refusal> {
        (self.tenants).admit_append(now, tenant, append)
    }

    pub(super) fn record_write(&mut self, now: Instant, byte_count: u64, delay: Duration) {
        let sample = DelaySample {
            cost: byte_count,
            flight_cost: byte_count,
            delay,
        };
        (self.batch_window).record_sample(sample, self.margin.get_margin(now));
    }

    pub(super) fn record_consumer_backlog(&mut self, now: Instant, consumer: NodeId) {
        self.delivery.record_signal(now, consumer);
    }

    fn compute_budget(&self, disk: DiskBacklog) -> u64 {
        (self.batch_window.get_size().saturating_sub(disk.open_bytes))
            .min(MAX_UNSYNCED_BYTES.saturating_sub(disk.unsynced_bytes))
            .min(ITERATION_BUDGET)
    }
}
