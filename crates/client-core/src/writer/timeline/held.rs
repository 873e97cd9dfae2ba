//! The appends that wait for credit. They have their LSNs, but no replica has seen them, so nothing
//! else in the protocol depends on them.

use std::collections::VecDeque;

use bytes::Bytes;
use walbroker_core::Lsn;
use walbroker_core::protocol::compute_cost;

use super::TimelineWriter;
use super::merging::{MAX_MERGED_BYTES, merge_chunks};
use super::reservations::count_chunks_below;
use crate::writer::Context;
use crate::writer::capacity::MIN_BACKLOG_SHARE_BYTES;
use crate::writer::flow::Route;

/// What a timeline sends before the queue selects the next one.
const TURN_COST: u64 = 64 << 10;
/// The waiting timelines divide the credit of a slow consumer into turns of at least this size, so that
/// each commits some bytes well within its timeout.
const MIN_CONSUMER_TURN_BYTES: u64 = 4 << 10;

#[derive(Clone, Debug, Default)]
pub(super) struct HeldChunks {
    /// They start at the timeline's `end_lsn`.
    chunks: VecDeque<Bytes>,
    byte_count: u64,
    /// The largest `byte_count` since it was last within its share or one turn.
    peak_bytes: u64,
}

impl TimelineWriter {
    pub(in crate::writer) fn get_held_bytes(&self) -> u64 {
        self.held.as_ref().map_or(0, |held| held.byte_count)
    }

    /// Sends `chunk` with the appends that directly follow it, or queues it if a replica lacks credit.
    pub(super) fn submit_chunk(&mut self, context: &mut Context, chunk: Bytes) {
        if self.held.is_none() {
            let (flow, route) = (&mut context.flow, self.get_route());
            if flow.may_bypass_queue(&route) {
                let (_, start_lsn) = *context.unsent.get_or_insert((self.index, self.end_lsn));
                self.buffer_chunk(chunk);
                if self.end_lsn - start_lsn >= MAX_MERGED_BYTES as u64 {
                    context.unsent = None;
                    self.send_chunks(context, start_lsn);
                }
                return;
            }
            flow.queue.enqueue_timeline(self.id, route);
            flow.is_dirty |= flow.may_send(context.now, self.id, &route);
        }
        (context.flow).detect_starvation(context.now, &self.membership);
        let held = self.held.get_or_insert_default();
        held.byte_count += chunk.len() as u64;
        context.flow.backlog.add_bytes(chunk.len() as u64);
        held.chunks.push_back(chunk);
    }

    /// Sends one turn of the held chunks. The timeline must be in the queue.
    pub(in crate::writer) fn release_chunks(&mut self, context: &mut Context) {
        let mut held = self.held.take().expect("a queued timeline holds chunks");
        let (start_lsn, mut cost) = (self.end_lsn, 0);
        let consumer_bytes = context.flow.find_consumer_bytes(&self.get_route());
        let mut free_bytes = consumer_bytes.map_or(usize::MAX, |byte_count| {
            let share_bytes = byte_count / context.flow.queue.get_timeline_count(self.tenant);
            byte_count.min(share_bytes.max(MIN_CONSUMER_TURN_BYTES)) as usize
        });
        // The buffer keeps each append apart, so that a replica that is short of space can take one.
        let mut request_bytes = None;
        while let Some(chunk) = held.chunks.front_mut() {
            let merged_bytes = request_bytes.map(|byte_count| byte_count + chunk.len());
            let merged_bytes = merged_bytes.filter(|&byte_count| byte_count <= MAX_MERGED_BYTES);
            if free_bytes == 0 || (merged_bytes.is_none() && cost >= TURN_COST) {
                break;
            }
            request_bytes = merged_bytes.or(Some(chunk.len()));
            let chunk = match chunk.len() > free_bytes {
                true => chunk.split_to(free_bytes),
                false => held.chunks.pop_front().expect("it has a first chunk"),
            };
            free_bytes -= chunk.len();
            cost += compute_cost(merged_bytes.is_none().into(), chunk.len());
            self.buffer_chunk(chunk);
        }
        self.send_chunks(context, start_lsn);
        // A backlog from before the others waited exceeds its share of the buffer. It gets as many
        // shares of the rate, so that all backlogs commit in about the same time. By its present size,
        // it would only decay exponentially.
        let (queue, backlog) = (&mut context.flow.queue, &mut context.flow.backlog);
        backlog.release_bytes(self.end_lsn - start_lsn);
        let share_bytes = (backlog.get_round_bytes() / queue.get_timeline_count(self.tenant))
            .max(MIN_BACKLOG_SHARE_BYTES);
        held.peak_bytes = match held.byte_count > share_bytes.max(cost) {
            true => held.peak_bytes.max(held.byte_count),
            false => 0,
        };
        let mut timeline_cost = (cost * share_bytes).div_ceil(held.peak_bytes.max(share_bytes));
        if backlog.is_slow() {
            // The append after a large turn must not wait for several rounds of small ones.
            timeline_cost = timeline_cost.min(share_bytes);
        }
        held.byte_count -= self.end_lsn - start_lsn;
        if held.byte_count > 0 {
            self.held = Some(held);
        } else {
            queue.dequeue_timeline(self.tenant, self.id);
        }
        queue.charge_turn(self.tenant, self.id, cost, timeline_cost);
    }

    pub(in crate::writer) fn get_route(&self) -> Route {
        Route {
            tenant: self.tenant,
            membership: self.membership,
            consumer: self.consumer,
        }
    }

    fn buffer_chunk(&mut self, chunk: Bytes) {
        let lsn = self.end_lsn;
        self.end_lsn = lsn + chunk.len() as u64;
        self.buffer.push((lsn, chunk));
    }

    /// Sends the buffer from `start_lsn` on.
    pub(in crate::writer) fn send_chunks(&mut self, context: &mut Context, start_lsn: Lsn) {
        let (buffer, mut has_limited_replica) = (std::mem::take(&mut self.buffer), false);
        for (lsn, data) in merge_chunks(buffer[count_chunks_below(&buffer, start_lsn)..].iter()) {
            has_limited_replica |= self.broadcast_append(context, lsn, &data);
        }
        self.buffer = buffer;
        if has_limited_replica {
            for (index, node) in self.membership.iter_nodes().enumerate() {
                self.request_reservation(context, index, node);
            }
        }
    }
}
