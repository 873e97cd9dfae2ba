//! The order of reads, and the memory that they may take.
//!
//! The fleet's own nodes go first, and have a limit of their own. Clients share the node's
//! [`MemoryBudget`], so a read starts only when its response has memory in which to wait for the client.
//!
//! Reads of the object store can hang. They wait in queues of their own, and get only part of each limit.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_core::flow::{Account, FairQueue, MemoryBudget, MemoryOwner, Reservation};
use walbroker_core::{Instant, Lsn, StreamEpoch, TenantId, TimelineId};

use super::response_size::SessionSpeed;
use crate::{ReadPlan, SessionId, TaskId};

/// A read in progress counts as at least this many bytes, which bounds the number of tasks.
const MIN_READ_BYTES: u64 = 32 << 10;
const MAX_NODE_READ_COUNT: usize = 1024;
/// What one iteration of the driver reads for nodes that are behind. Sending it takes about 1 ms, for
/// which every commit waits.
const MAX_CATCH_UP_COST: u64 = 1 << 20;
/// What such a read costs beside its bytes.
const CATCH_UP_OVERHEAD_BYTES: u64 = 8 << 10;
/// The streams of a consumer that has just subscribed wait for less than this.
const MAX_STREAM_WAIT: Duration = Duration::from_millis(500);
/// The waiting reads that a session may have although its account is full.
const GUARANTEED_WAITING_COUNT: usize = 32;
/// What clients may copy from the cache in one iteration of the driver.
const MAX_UNSENT_BYTES: u64 = 4 << 20;
/// What a session may read between two moments at which it has no unsent response.
const GUARANTEED_SESSION_BYTES: u64 = 256 << 10;
/// Further reads get this fraction of their account's limit, so that slow sessions leave it capacity.
const PIPELINING_DIVISOR: u64 = 3;

/// The request that a read answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadPurpose {
    Stream(StreamEpoch),
    Client {
        request_id: u64,
    },
    /// A fetch reads uncommitted bytes, which are valid only as far as the log has kept those of
    /// `log_version`.
    Fetch {
        log_version: u64,
    },
    /// The bytes that a writer has sent again. No response carries them.
    Resend(TaskId),
}

#[derive(Debug)]
pub(crate) struct PendingRead {
    pub(crate) timeline: TimelineId,
    pub(crate) session: SessionId,
    pub(crate) range: Range<Lsn>,
    pub(crate) purpose: ReadPurpose,
    /// Whose share of the reads of the object store it counts toward. `None` for local bytes.
    pub(crate) store_owner: Option<MemoryOwner>,
    /// Present once a client's read is admitted.
    pub(crate) reservation: Option<Reservation>,
}

impl PendingRead {
    fn get_cost(&self) -> u64 {
        (self.range.end - self.range.start).max(MIN_READ_BYTES)
    }

    /// Returns the prefix of `range` for which memory is reserved.
    pub(crate) fn get_admitted_range(&self) -> Range<Lsn> {
        let Range { start, end } = self.range;
        start
            ..self
                .reservation
                .as_ref()
                .map_or(end, |reservation| end.min(start + reservation.get_size()))
    }

    fn is_for_stream(&self) -> bool {
        matches!(self.purpose, ReadPurpose::Stream(_))
    }

    fn get_flow_key(&self) -> FlowKey {
        (self.session, self.store_owner.is_some())
    }
}

/// A session, and whether its reads need the object store.
type FlowKey = (SessionId, bool);

/// The active reads of nodes.
#[derive(Debug, Default)]
struct NodeUsage {
    read_count: usize,
    byte_count: u64,
}

impl NodeUsage {
    fn is_within(&self, max_count: usize, max_bytes: u64) -> bool {
        self.read_count < max_count && self.byte_count <= max_bytes
    }
}

/// A client's reads of one [`FlowKey`] since it last had neither an active one nor an unsent response.
#[derive(Debug, Default)]
struct SessionBacklog {
    /// Without any shortening.
    requested_bytes: u64,
    active_count: usize,
}

#[derive(Debug)]
struct SessionReads {
    owner: MemoryOwner,
    tenant: TenantId,
    reads: VecDeque<PendingRead>,
    /// Covers `reads`.
    reservation: Reservation,
}

#[derive(Debug, Default)]
pub(crate) struct ReadQueue {
    pub(crate) memory: MemoryBudget,
    node_reads: VecDeque<PendingRead>,
    node_store_reads: VecDeque<PendingRead>,
    client_reads: FairQueue<FlowKey, SessionReads>,
    active_reads: FxHashMap<TaskId, (PendingRead, ReadPlan)>,
    /// Of all reads, and of those that need the object store.
    node_usages: [NodeUsage; 2],
    /// The cost of each client's active reads of the object store.
    client_store_bytes: FxHashMap<MemoryOwner, u64>,
    backlogs: FxHashMap<FlowKey, SessionBacklog>,
    /// Each open session of a client that has queued a read.
    speeds: FxHashMap<SessionId, SessionSpeed>,
    /// The memory of the responses that the driver has not taken.
    unsent_responses: Vec<Reservation>,
    unsent_bytes: u64,
    /// Whether the last iteration stopped at [`MAX_UNSENT_BYTES`], and its responses are taken.
    pub(crate) is_interrupted: bool,
    /// What this iteration has spent of [`MAX_CATCH_UP_COST`].
    catch_up_cost: u64,
    /// Since when every iteration has spent that, and left local reads of streams waiting.
    stream_wait_time: Option<Instant>,
    /// The cost of the recent local reads for streams, less that of the other ones for nodes.
    stream_lead: i64,
}

impl ReadQueue {
    pub(crate) fn renew_budget(&mut self) {
        self.catch_up_cost = 0;
    }

    /// Precedes [`Self::renew_budget`]. Returns whether the node commits faster than its streams are read.
    pub(crate) fn check_stream_backlog(&mut self, now: Instant) -> bool {
        let is_waiting = self.is_budget_spent()
            && self
                .node_reads
                .front()
                .is_some_and(PendingRead::is_for_stream);
        self.stream_wait_time = is_waiting.then(|| self.stream_wait_time.unwrap_or(now));
        (self.stream_wait_time).is_some_and(|time| now - time >= MAX_STREAM_WAIT)
    }

    /// Returns whether further reads of nodes wait for [`Self::renew_budget`].
    pub(crate) fn is_budget_spent(&self) -> bool {
        self.catch_up_cost >= MAX_CATCH_UP_COST
    }

    pub(super) fn charge_budget(&mut self, range: &Range<Lsn>) {
        self.catch_up_cost += range.end - range.start + CATCH_UP_OVERHEAD_BYTES;
    }

    pub(crate) fn has_waiting_clients(&self) -> bool {
        !self.client_reads.is_empty()
    }

    /// Returns whether `session` may add a read.
    pub(crate) fn has_capacity(&mut self, session: SessionId, needs_store: bool) -> bool {
        self.client_reads
            .get_value_mut((session, needs_store))
            .is_none_or(|queue| {
                queue.reads.len() < GUARANTEED_WAITING_COUNT || queue.reservation.has_capacity()
            })
    }

    pub(crate) fn push_read(
        &mut self,
        owner: MemoryOwner,
        tenant: TenantId,
        mut read: PendingRead,
    ) {
        if Account::Responses(owner).is_reserved() {
            let reads = match read.store_owner {
                Some(_) => &mut self.node_store_reads,
                None => &mut self.node_reads,
            };
            // Database reads wait for streams, so these precede catch-up.
            return match read.purpose {
                ReadPurpose::Stream(_) => {
                    reads.insert(reads.partition_point(PendingRead::is_for_stream), read)
                }
                _ => reads.push_back(read),
            };
        }
        self.speeds.entry(read.session).or_default();
        let key = read.get_flow_key();
        let queue = self.client_reads.dequeue_flow(key);
        let mut queue = queue.unwrap_or_else(|| SessionReads {
            owner,
            tenant,
            reads: VecDeque::new(),
            reservation: self.memory.create_reservation(Account::Requests(owner)),
        });
        read.reservation = None;
        queue.reads.push_back(read);
        let byte_count = queue.reads.capacity() * size_of::<PendingRead>();
        queue.reservation.set_size(byte_count as u64);
        self.client_reads.enqueue_flow(key, queue.tenant, queue);
    }

    /// Returns the next read that may start. The last one of a node may exceed `max_node_bytes`.
    pub(crate) fn pop_admissible(&mut self, max_node_bytes: u64) -> Option<PendingRead> {
        let [usage, store_usage] = &self.node_usages;
        let has_capacity =
            usage.is_within(MAX_NODE_READ_COUNT, max_node_bytes) && !self.is_budget_spent();
        let has_store_capacity = store_usage.is_within(MAX_NODE_READ_COUNT / 2, max_node_bytes / 2);
        let get_priority =
            |reads: &VecDeque<PendingRead>| reads.front().map(PendingRead::is_for_stream);
        let is_store_next = has_store_capacity
            && get_priority(&self.node_store_reads) >= get_priority(&self.node_reads);
        let read = match (has_capacity, is_store_next) {
            (false, _) => None,
            (true, true) => self.node_store_reads.pop_front(),
            (true, false) => self.pop_local_read(),
        };
        read.inspect(|read| self.charge_budget(&read.range))
            .or_else(|| self.pop_client_read())
    }

    pub(crate) fn start_read(&mut self, task: TaskId, read: PendingRead, plan: ReadPlan) {
        if read.reservation.is_none() {
            for usage in &mut self.node_usages[..=usize::from(read.store_owner.is_some())] {
                usage.read_count += 1;
                usage.byte_count += plan.get_byte_count();
            }
        } else {
            let backlog = self.backlogs.entry(read.get_flow_key()).or_default();
            backlog.active_count += 1;
            if let Some(owner) = read.store_owner {
                *self.client_store_bytes.entry(owner).or_default() += read.get_cost();
            }
        }
        self.active_reads.insert(task, (read, plan));
    }

    pub(crate) fn finish_read(&mut self, task: TaskId) -> Option<(PendingRead, ReadPlan)> {
        let (read, plan) = self.active_reads.remove(&task)?;
        if read.reservation.is_none() {
            for usage in &mut self.node_usages[..=usize::from(read.store_owner.is_some())] {
                usage.read_count -= 1;
                usage.byte_count -= plan.get_byte_count();
            }
        } else {
            if let Some(backlog) = self.backlogs.get_mut(&read.get_flow_key()) {
                backlog.active_count -= 1;
            }
            if let Some(owner) = read.store_owner
                && let Some(byte_count) = self.client_store_bytes.remove(&owner)
                && byte_count > read.get_cost()
            {
                self.client_store_bytes
                    .insert(owner, byte_count - read.get_cost());
            }
        }
        Some((read, plan))
    }

    /// Keeps the `reservation` of a response until [`Self::release_responses`].
    pub(super) fn hold_response(&mut self, mut reservation: Reservation, byte_count: u64) {
        reservation.set_size(byte_count);
        self.unsent_bytes += byte_count.max(MIN_READ_BYTES);
        self.unsent_responses.push(reservation);
    }

    /// Notes that the driver takes the responses. Its send queues account for them from now on.
    pub(crate) fn release_responses(&mut self) {
        self.unsent_responses.clear();
        self.is_interrupted |= std::mem::take(&mut self.unsent_bytes) >= MAX_UNSENT_BYTES;
    }

    pub(crate) fn release_backlogs(
        &mut self,
        now: Instant,
        has_unsent_responses: impl Fn(SessionId) -> bool,
    ) {
        self.backlogs.retain(|&(session, _), backlog| {
            let is_waiting = has_unsent_responses(session);
            if let Some(speed) = self.speeds.get_mut(&session) {
                speed.record_wait(now, is_waiting);
            }
            backlog.active_count > 0 || is_waiting
        });
    }

    pub(crate) fn remove_session(&mut self, session: SessionId) {
        self.speeds.remove(&session);
    }

    /// Streams leave half of the budget to fetches. They lag most while a replica is missing, which
    /// only those can end.
    fn pop_local_read(&mut self) -> Option<PendingRead> {
        let stream_count = self.node_reads.partition_point(PendingRead::is_for_stream);
        let is_fetch_next = self.stream_lead > 0 && stream_count < self.node_reads.len();
        let read = self
            .node_reads
            .remove(if is_fetch_next { stream_count } else { 0 })?;
        let cost = (read.range.end - read.range.start + CATCH_UP_OVERHEAD_BYTES) as i64;
        let lead = self.stream_lead + if read.is_for_stream() { cost } else { -cost };
        self.stream_lead = lead.clamp(-(MAX_CATCH_UP_COST as i64), MAX_CATCH_UP_COST as i64);
        Some(read)
    }

    fn pop_client_read(&mut self) -> Option<PendingRead> {
        self.is_interrupted = false;
        if self.client_reads.is_empty() || self.unsent_bytes >= MAX_UNSENT_BYTES {
            return None;
        }
        let mut full_share = None;
        let mut queues = self.client_reads.iter_after(None);
        let (position, reservation) = queues.find_map(|(position, queue)| {
            let (read, account) = (queue.reads.front()?, Account::Responses(queue.owner));
            let backlog = self.backlogs.get(&read.get_flow_key());
            let is_pipelined =
                backlog.is_some_and(|backlog| backlog.requested_bytes >= GUARANTEED_SESSION_BYTES);
            let share = (
                queue.owner,
                read.store_owner,
                is_pipelined,
                backlog.is_none(),
            );
            if full_share.replace(share) == Some(share) {
                return None;
            }
            let store_bytes = read
                .store_owner
                .and_then(|owner| self.client_store_bytes.get(&owner));
            let limit = self.memory.get_limit(account);
            if store_bytes.is_some_and(|&bytes| bytes >= limit / 2) {
                return None;
            }
            // Reads that hang in the store must not serialize the local ones.
            let exempt_bytes = self
                .client_store_bytes
                .get(&queue.owner)
                .filter(|_| read.store_owner.is_none())
                .unwrap_or(&0);
            let used_bytes = self.memory.get_used_bytes(account);
            if is_pipelined && used_bytes >= exempt_bytes + limit / PIPELINING_DIVISOR {
                return None;
            }
            // The limit falls as the usage grows, and they meet at the share.
            let share_bytes = used_bytes.midpoint(limit);
            let speed = self.speeds.get(&read.session).copied().unwrap_or_default();
            let max_bytes =
                speed.compute_response_limit(read.store_owner.is_some(), used_bytes, share_bytes);
            let byte_count = read.get_cost().min(max_bytes);
            // Slow sessions keep their memory, so a full account must not stop one that holds none.
            let reserve_burst = || {
                backlog
                    .is_none()
                    .then(|| self.memory.try_reserve_burst(account, byte_count))?
            };
            let reservation = self.memory.try_reserve(account, byte_count);
            Some((position, reservation.or_else(reserve_burst)?))
        })?;
        drop(queues);
        let (_, key) = position;
        let queue = self.client_reads.get_value_mut(key)?;
        let (mut read, tenant) = (queue.reads.pop_front()?, queue.tenant);
        if queue.reads.is_empty() {
            self.client_reads.dequeue_flow(key);
        }
        let queue = &mut self.client_reads;
        queue.charge_flow(key, tenant, reservation.get_size());
        queue.advance_time(Some(position).filter(|_| !queue.is_empty()));
        let backlog = self.backlogs.entry(key).or_default();
        backlog.requested_bytes += read.get_cost();
        if let Some(speed) = self.speeds.get_mut(&read.session) {
            speed.record_response(reservation.get_size());
        }
        read.reservation = Some(reservation);
        Some(read)
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::NodeId;
    use walbroker_core::protocol::SessionRole;

    use super::*;

    #[test]
    fn streams_are_read_in_order_in_turn_with_fetches_and_a_lasting_backlog_is_reported() {
        let mut queue = ReadQueue::default();
        let role = SessionRole::Consumer {
            node: NodeId(1),
            tenant: None,
        };
        for number in 0..1000 {
            let read = PendingRead {
                timeline: TimelineId::from(number),
                session: SessionId(0),
                range: Lsn(0)..Lsn(100),
                purpose: match number {
                    0 => ReadPurpose::Fetch { log_version: 0 },
                    _ => ReadPurpose::Stream(StreamEpoch::default()),
                },
                store_owner: None,
                reservation: None,
            };
            queue.push_read(role.into(), TenantId(0), read);
        }
        let mut numbers = Vec::new();
        let backlogs = Vec::from_iter((0..9).filter(|&index| {
            let now = Instant::ZERO + Duration::from_millis(100 * index);
            let has_backlog = queue.check_stream_backlog(now);
            queue.renew_budget();
            let reads = std::iter::from_fn(|| queue.pop_admissible(u64::MAX));
            numbers.extend(reads.map(|read| read.timeline.low));
            has_backlog
        }));
        assert_eq!(numbers, Vec::from_iter([1, 0].into_iter().chain(2..1000)));
        assert_eq!(backlogs, [6, 7]);
    }
}
