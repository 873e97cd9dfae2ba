//! Divides what the node can carry among its clients. See `docs/overload.md`.
//!
//! Each iteration of the driver reads a budget of client requests, in fair shares. What it leaves
//! unread stays in the sockets. Credit tells a writer to keep that queue itself, where it merges and
//! quiet timelines can pass.

mod batch_limit;
mod consumers;
mod credit;
mod request_mix;
mod scheduler;
pub(crate) mod slack;
mod tenant_limits;

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_catalog::ConsumerSpec;
use walbroker_core::flow::TokenBucket;
use walbroker_core::protocol::{AppendCredit, Request, RequestBody, compute_cost};
use walbroker_core::{Instant, NodeId, TenantId};

use self::batch_limit::{BatchLimit, MAX_BATCH_BYTES, MIN_BATCH_BYTES};
use self::consumers::ConsumerRates;
use self::credit::{Deferral, MAX_WINDOW_COST, SessionCredit, WAIT_DURATION};
use self::request_mix::RequestMix;
use self::scheduler::{BURST_COST, ReadScheduler};
use self::slack::NodeSlack;
use self::tenant_limits::TenantBuckets;
pub use self::tenant_limits::TenantLimits;
use crate::disk_queue::DiskQueue;
use crate::streaming::record_cache::ENTRY_OVERHEAD_BYTES;
use crate::{SessionId, TICK_INTERVAL};

/// Appends below this size are taken to wait for their commit, and larger ones to be bulk data.
pub(super) const SMALL_APPEND_BYTES: u64 = 16 << 10;
/// The client work of one iteration, which takes a few milliseconds.
const ITERATION_COST: u64 = 4 << 20;
/// Replaces it while streams wait for reads. An iteration then takes about as many appends as it starts reads.
const STREAM_BACKLOG_ITERATION_COST: u64 = 256 << 10;
/// Sessions within their share may exceed a budget, but thousands of them only by this factor.
const MAX_EXCESS_FACTOR: u64 = 2;
/// Compaction yields the disk to commits until it has some debt, so that much is normal under load.
const TOLERATED_DEBT: f64 = 0.5;
/// Neither compaction nor an external consumer slows commits further.
const MIN_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// The waiting sessions of slow consumers divide this into their least grants. The deficit of a larger
/// round would be forgiven, and so exceed the rate. Below [`MIN_BYTES_PER_SECOND`], it falls with the rate.
const CONSUMER_ROUND_BYTES: u64 = 768 << 10;
const MIN_CONSUMER_GRANT_BYTES: u64 = 1 << 10;
/// Catch-up asks at once for what the disk writes in this time, which also covers a round trip. The commits
/// in the same write wait for it.
const CATCH_UP_DURATION: Duration = Duration::from_millis(100);
/// The same within [`OVERLOAD_MEMORY`] of an overload, which larger requests would bring back.
const SHORT_CATCH_UP_DURATION: Duration = Duration::from_millis(25);
const OVERLOAD_MEMORY: Duration = Duration::from_secs(2);
const MIN_CATCH_UP_BYTES: u64 = 2 << 20;
/// Writers that wait for credit fill the sockets again within this time.
const OVERLOAD_TIMEOUT: Duration = Duration::from_millis(200);
/// A writer announces all of its elections to a node that returns, in batches of at least this many. The
/// backlog of that burst is no overload, and the other replicas commit without this one.
const MIN_BURST_ELECTION_COUNT: usize = 64;
/// How long that backlog and the catch-up that follows it may last.
const RETURN_DURATION: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
struct Client {
    /// That of the session's last append.
    tenant: TenantId,
    credit: Option<SessionCredit>,
}

/// The appends in the batch of requests that the node is handling.
#[derive(Debug, Default)]
struct AppendTotals {
    tenant: Option<TenantId>,
    slow_consumer_bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct AdmissionController {
    pub(crate) tenants: TenantBuckets,
    /// Whether streams have waited for the budget of their reads for long.
    pub(crate) has_stream_backlog: bool,
    pub(crate) slack: NodeSlack,
    /// From 0, while compaction keeps up, to 1, where the log store blocks writes.
    compaction_debt: f64,
    batch_limit: BatchLimit,
    consumers: ConsumerRates,
    /// All requests share the processor, the disk and compaction.
    node_scheduler: ReadScheduler,
    /// What this iteration may still add to the open batch.
    budget_bytes: u64,
    request_mix: RequestMix,
    compaction_tokens: TokenBucket,
    /// Only the bytes of slow consumers count here.
    consumer_scheduler: ReadScheduler,
    consumer_tokens: TokenBucket,
    /// The sessions that wait for credit from `consumer_scheduler`.
    consumer_waiters: FxHashSet<SessionId>,
    clients: FxHashMap<SessionId, Client>,
    /// The sessions whose credit may be due.
    changed_sessions: Vec<SessionId>,
    totals: AppendTotals,
    /// Whether this iteration has left a session unread for `node_scheduler`.
    is_saturated: bool,
    /// When `is_saturated` was last set.
    overload_time: Option<Instant>,
    has_deferred_sessions: bool,
    /// Until then, no writer is asked to wait for this node.
    return_end_time: Instant,
}

impl AdmissionController {
    pub(crate) fn new(disk_stall_timeout: Duration) -> Self {
        let mut controller = Self::default();
        controller.batch_limit.stall_timeout = disk_stall_timeout;
        controller
    }

    pub(crate) fn enable_credit(
        &mut self,
        session: SessionId,
        tenant_restriction: Option<TenantId>,
    ) {
        let client = self.clients.entry(session).or_default();
        client.credit.get_or_insert_default().tenant_restriction = tenant_restriction;
    }

    pub(super) fn is_credit_enabled(&self, session: SessionId) -> bool {
        self.clients
            .get(&session)
            .is_some_and(|client| client.credit.is_some())
    }

    pub(crate) fn remove_session(&mut self, session: SessionId) {
        self.clients.remove(&session);
        self.node_scheduler.queue.remove_flow(session);
        self.consumer_scheduler.queue.remove_flow(session);
    }

    pub(crate) fn start_iteration(&mut self, now: Instant, disk: &DiskQueue) {
        (self.is_saturated, self.has_deferred_sessions) = (false, false);
        self.budget_bytes = self.compute_budget(now, disk);
        let budget_cost = self.request_mix.to_cost(self.budget_bytes);
        self.node_scheduler
            .start_round(match self.has_stream_backlog {
                true => budget_cost.min(STREAM_BACKLOG_ITERATION_COST),
                false => budget_cost,
            });
        let rate = self.consumers.compute_limit(now);
        let budget_bytes = refill_bytes(&mut self.consumer_tokens, now, rate);
        self.consumer_scheduler.start_round(budget_bytes);
        let round_bytes =
            (CONSUMER_ROUND_BYTES as f64 * (rate / MIN_BYTES_PER_SECOND).min(1.0)) as u64;
        let min_grant_bytes = (round_bytes / self.consumer_waiters.len().max(1) as u64)
            .clamp(MIN_CONSUMER_GRANT_BYTES, BURST_COST);
        self.consumer_waiters.retain(|&session| {
            let Some(Client {
                tenant,
                credit: Some(credit),
                ..
            }) = self.clients.get_mut(&session)
            else {
                return false;
            };
            let is_granted =
                (self.consumer_scheduler).request_with_burst(session, *tenant, min_grant_bytes);
            if is_granted {
                let share_bytes = self
                    .consumer_scheduler
                    .queue
                    .compute_share(*tenant, budget_bytes);
                credit.consumer_grant = Some(share_bytes.max(min_grant_bytes));
                self.changed_sessions.push(session);
            }
            !is_granted
        });
    }

    /// Returns whether the driver may read `session` once more in this iteration.
    pub(crate) fn request_read(
        &mut self,
        now: Instant,
        session: SessionId,
        disk: &DiskQueue,
    ) -> bool {
        let client = self.clients.entry(session).or_default();
        let mut is_for_consumer = !self.consumer_scheduler.request_read(session, client.tenant);
        if let Some(credit) = client.credit.as_mut().filter(|_| is_for_consumer) {
            // Credit stops only the slow consumers' timelines, unless the client ignores it.
            is_for_consumer = self.consumer_scheduler.queue.get_lead(session) > MAX_WINDOW_COST;
            if !std::mem::replace(&mut credit.is_consumer_limited, true) {
                credit.consumer_grant = Some(0);
            }
        }
        let may_read = !is_for_consumer
            && self.node_scheduler.request_read(session, client.tenant)
            && self.node_scheduler.spent_cost < MAX_EXCESS_FACTOR * ITERATION_COST
            && disk.get_unsynced_bytes() < MAX_EXCESS_FACTOR * MAX_BATCH_BYTES;
        self.has_deferred_sessions |= !may_read;
        if !may_read && !is_for_consumer {
            (self.is_saturated, self.overload_time) = (true, Some(now));
        }
        if let Some(credit) = client.credit.as_mut().filter(|_| !may_read) {
            let total_cost = self.request_mix.to_cost(self.batch_limit.get_limit());
            let share_cost = self
                .node_scheduler
                .queue
                .compute_share(client.tenant, total_cost);
            credit.deferral = Some(Deferral {
                time: now,
                share_cost: share_cost.max(MIN_BATCH_BYTES),
                is_awaited: now >= self.return_end_time
                    && (disk.get_write_start()).is_none_or(|start| now - start < WAIT_DURATION),
            });
            self.changed_sessions.push(session);
        }
        may_read
    }

    /// Returns whether the node has recently left a client unread for lack of capacity.
    pub(crate) fn is_overloaded(&self, now: Instant) -> bool {
        self.overload_time
            .is_some_and(|time| now - time < OVERLOAD_TIMEOUT)
    }

    /// Returns how many bytes catch-up may have in flight, and again how many unsynced.
    pub(crate) fn compute_catch_up_bytes(&self, now: Instant) -> u64 {
        let duration = match self.overload_time {
            Some(time) if now - time < OVERLOAD_MEMORY => SHORT_CATCH_UP_DURATION,
            _ => CATCH_UP_DURATION,
        };
        let byte_count = self.batch_limit.bytes_per_second * duration.as_secs_f64();
        MIN_CATCH_UP_BYTES.max(byte_count as u64)
    }

    /// Returns whether another iteration could read a session that this one has left unread.
    pub(crate) fn can_resume(&mut self, now: Instant, disk: &DiskQueue) -> bool {
        self.is_saturated && self.compute_budget(now, disk) > 0
    }

    /// Returns whether this iteration has left any session unread, or waiting for credit.
    pub(crate) fn has_deferred_sessions(&self) -> bool {
        self.has_deferred_sessions || !self.consumer_waiters.is_empty()
    }

    /// Records an append of the batch that [`Self::charge_requests`] will charge.
    #[inline]
    pub(super) fn record_append(
        &mut self,
        now: Instant,
        tenant: TenantId,
        consumer: Option<NodeId>,
        byte_count: u64,
    ) {
        self.totals.tenant = Some(tenant);
        self.batch_limit.record_append(now, byte_count);
        if consumer.is_some_and(|node| self.consumers.record_append(node, byte_count))
            || self.consumers.store_rate.is_some()
        {
            self.totals.slow_consumer_bytes += byte_count;
        }
    }

    /// Charges a batch that the node has handled. Refused appends count too, so no credit is lost.
    pub(crate) fn charge_requests(
        &mut self,
        now: Instant,
        session: SessionId,
        counts: RequestCounts,
    ) {
        if counts.election_count >= MIN_BURST_ELECTION_COUNT {
            self.return_end_time = now + RETURN_DURATION;
        }
        self.slack.record_appends(now, counts.byte_count);
        let totals = std::mem::take(&mut self.totals);
        let client = self.clients.entry(session).or_default();
        client.tenant = totals.tenant.unwrap_or(client.tenant);
        let cost = compute_cost(counts.request_count, counts.byte_count);
        self.node_scheduler
            .charge_session(session, client.tenant, cost);
        let batch_bytes = counts.get_batch_bytes();
        self.request_mix.add_requests(cost, batch_bytes);
        self.budget_bytes = self.budget_bytes.saturating_sub(batch_bytes);
        if self.budget_bytes == 0 {
            self.node_scheduler.end_budget();
        }
        if self.compaction_debt > TOLERATED_DEBT {
            self.compaction_tokens.take_tokens(counts.byte_count as f64);
        }
        if let byte_count @ 1.. = totals.slow_consumer_bytes {
            self.consumer_scheduler
                .charge_session(session, client.tenant, byte_count);
            self.consumer_tokens.take_tokens(byte_count as f64);
        }
        if let Some(credit) = &mut client.credit {
            credit.read_cost += compute_cost(counts.append_count, counts.byte_count);
            self.changed_sessions.push(session);
            if credit.is_consumer_limited && totals.slow_consumer_bytes > 0 {
                self.consumer_waiters.insert(session);
            }
        }
    }

    pub(crate) fn record_write(&mut self, byte_count: u64, delay: Duration, compaction_debt: f32) {
        self.compaction_debt = compaction_debt.into();
        self.slack.record_write(delay);
        self.batch_limit.record_write(byte_count, delay);
    }

    /// Limits all appends to `bytes_per_second`, like those of a slow consumer. Writers send on the credit of a
    /// quorum, so a node whose peers upload faster slows nobody, and does not fall behind.
    pub(crate) fn set_store_rate(&mut self, bytes_per_second: Option<f64>) {
        self.consumers.store_rate = bytes_per_second;
    }

    /// Records that the consumer `node` has made `byte_count` more bytes of a timeline durable.
    pub(crate) fn record_checkpoint(&mut self, node: NodeId, byte_count: u64) {
        self.consumers.record_checkpoint(node, byte_count);
    }

    /// Notes that the consumer `node`, which timelines name as one of `specs`, is behind its input.
    pub(crate) fn record_consumer_backlog(
        &mut self,
        now: Instant,
        node: NodeId,
        tenant: Option<TenantId>,
        specs: Vec<ConsumerSpec>,
        is_lasting: bool,
    ) {
        self.consumers
            .record_signal(now, node, tenant, specs, is_lasting);
    }

    pub(crate) fn handle_tick(&mut self, now: Instant) {
        self.slack.handle_tick(now, self.is_saturated);
        self.consumers.handle_tick(now);
        self.changed_sessions.sort_unstable();
        self.changed_sessions.dedup();
        for (&session, client) in &mut self.clients {
            let Some(credit) = &mut client.credit else {
                continue;
            };
            if credit.is_consumer_limited {
                // The writer may have spent its credit on a consumer that is no longer slow.
                self.consumer_waiters.insert(session);
                credit.consumer_grant.get_or_insert(0);
                credit.is_consumer_limited = self.consumers.has_slow_consumers();
            }
            if credit.deferral.is_some() || credit.consumer_grant.is_some() {
                self.changed_sessions.push(session);
            }
        }
    }

    /// Returns the next credit to send.
    pub(crate) fn poll_credit(&mut self, now: Instant) -> Option<(SessionId, AppendCredit)> {
        loop {
            let session = self.changed_sessions.pop()?;
            if let Some(Client {
                credit: Some(state),
                ..
            }) = self.clients.get_mut(&session)
                && let Some(mut credit) = state.poll_credit(now)
            {
                if state.is_consumer_limited {
                    credit.is_store_slow = self.consumers.store_rate.is_some();
                    credit.slow_consumers =
                        self.consumers.list_slow_consumers(state.tenant_restriction);
                }
                return Some((session, credit));
            }
        }
    }

    /// Returns the bytes that the disk and compaction allow.
    fn compute_budget(&mut self, now: Instant, disk: &DiskQueue) -> u64 {
        let rate_share = (1.0 - self.compaction_debt) / (1.0 - TOLERATED_DEBT);
        let rate = self.batch_limit.bytes_per_second * rate_share.powi(2);
        let rate = rate.max(MIN_BYTES_PER_SECOND);
        self.batch_limit
            .compute_free_bytes(now, disk)
            .min(refill_bytes(&mut self.compaction_tokens, now, rate))
    }
}

/// What was in flight when a limit began delays later appends by at most three ticks.
fn refill_bytes(tokens: &mut TokenBucket, now: Instant, rate: f64) -> u64 {
    tokens.limit_deficit(4.0 * rate * TICK_INTERVAL.as_secs_f64());
    tokens.refill_tokens(now, rate, TICK_INTERVAL) as u64
}

/// The size of a batch of requests.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RequestCounts {
    request_count: usize,
    /// The appends with data.
    append_count: usize,
    byte_count: usize,
    election_count: usize,
}

impl RequestCounts {
    fn get_batch_bytes(self) -> u64 {
        self.byte_count as u64 + self.append_count as u64 * ENTRY_OVERHEAD_BYTES
    }

    pub(crate) fn new(requests: &[Request]) -> Self {
        let mut counts = Self {
            request_count: requests.len(),
            ..Self::default()
        };
        for request in requests {
            if let RequestBody::Append(append) = &request.body {
                counts.append_count += usize::from(!append.data.is_empty());
                counts.byte_count += append.data.len();
            }
            counts.election_count += usize::from(matches!(request.body, RequestBody::Elected(_)));
        }
        counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_wait_for_a_saturated_node_only_after_their_announcements() {
        let (mut admission, disk) = <(AdmissionController, DiskQueue)>::default();
        let session = SessionId(0);
        admission.enable_credit(session, None);
        // Both times start a period in which an overloaded node asks its writers to wait.
        for (millis, election_count, expected_wait_millis) in [(0, 500, 0), (2100, 10, 50)] {
            let now = Instant::ZERO + Duration::from_millis(millis);
            admission.start_iteration(now, &disk);
            while admission.request_read(now, session, &disk) {
                let counts = RequestCounts {
                    request_count: 1000,
                    append_count: 1000,
                    byte_count: 1000,
                    election_count,
                };
                admission.charge_requests(now, session, counts);
            }
            let (_, credit) = admission.poll_credit(now).unwrap();
            assert_eq!(credit.wait_millis, expected_wait_millis);
        }
    }
}
