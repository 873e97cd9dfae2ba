//! The appends that wait for [`crate::writer::flow`]. They have their LSNs, but no replica has seen
//! them, so nothing else in the protocol depends on them.

use std::collections::VecDeque;

use bytes::Bytes;

use super::resend::merge_chunks;
use super::{Phase, TimelineWriter};
use crate::writer::Context;
use crate::writer::flow::{AppendStatus, QueueKey};
use crate::{Lsn, NodeId};

#[derive(Clone, Debug, Default)]
pub(super) struct HeldChunks {
    /// They start at the timeline's `end_lsn`.
    chunks: VecDeque<(Lsn, Bytes)>,
    byte_count: u64,
    /// The largest `byte_count`, which applies until the chunks below `peak_end_lsn` are sent.
    peak_bytes: u64,
    peak_end_lsn: Lsn,
}

impl HeldChunks {
    /// Returns the size of the backlog that the chunk at `lsn` belongs to. It does not shrink while
    /// that backlog drains, or the last chunks would wait the longest.
    fn update_peak(&mut self, lsn: Lsn) -> u64 {
        if self.byte_count >= self.peak_bytes || lsn >= self.peak_end_lsn {
            (self.peak_bytes, self.peak_end_lsn) = (self.byte_count, lsn + self.byte_count);
        }
        self.peak_bytes
    }
}

impl TimelineWriter {
    pub(in crate::writer) fn get_held_bytes(&self) -> u64 {
        self.held.as_ref().map_or(0, |held| held.byte_count)
    }

    /// Sends `chunk`, or queues it if any session is congested.
    pub(super) fn submit_chunk(&mut self, context: &mut Context, chunk: Bytes) {
        if context.flow.is_clear() {
            return self.send_chunk(context, chunk);
        }
        if self.held.is_none() {
            self.enter_queue(context);
        }
        let held = self.held.get_or_insert_default();
        let lsn = self.end_lsn + held.byte_count;
        held.byte_count += chunk.len() as u64;
        held.chunks.push_back((lsn, chunk));
    }

    /// Sends one message of the held chunks. The timeline must be in the queue.
    pub(in crate::writer) fn release_chunk(&mut self, context: &mut Context) {
        let mut held = self.held.take().expect("a queued timeline holds chunks");
        let backlog_bytes = held.update_peak(self.end_lsn);
        let (_, chunk) = (merge_chunks(held.chunks.iter()).next()).expect("`held` is not empty");
        let end_lsn = self.end_lsn + chunk.len() as u64;
        while held.chunks.pop_front_if(|next| next.0 < end_lsn).is_some() {}
        held.byte_count -= chunk.len() as u64;
        let key = (context.flow).serve_timeline(
            self.get_queue_key(),
            self.tenant,
            chunk.len(),
            backlog_bytes,
        );
        self.queue_tag = key.tag;
        self.send_chunk(context, chunk);
        if held.byte_count > 0 {
            self.held = Some(held);
            self.enter_queue(context);
        }
    }

    /// Discards the held chunks.
    pub(in crate::writer) fn leave_queue(&mut self, context: &mut Context) {
        if self.held.take().is_some() {
            (context.flow).remove_timeline(self.get_queue_key(), self.tenant);
        }
    }

    /// Returns what `node` has done with the append that ends at `end_lsn`.
    pub(in crate::writer) fn get_append_status(&self, node: NodeId, end_lsn: Lsn) -> AppendStatus {
        let replica = (self.membership.find_index(node)).map(|index| &self.replicas[index]);
        match replica.filter(|_| matches!(self.phase, Phase::Leading { .. })) {
            Some(replica) if replica.flush_lsn >= Some(end_lsn) => AppendStatus::Flushed,
            // A returning replica answers after its catch-up, which says nothing about the session.
            Some(replica) if replica.flush_lsn.unwrap_or_default() < replica.resend_lsn => {
                AppendStatus::Dropped
            }
            Some(replica) if !replica.is_suspended && end_lsn <= self.end_lsn => {
                AppendStatus::Pending
            }
            _ => AppendStatus::Dropped,
        }
    }

    fn send_chunk(&mut self, context: &mut Context, chunk: Bytes) {
        let lsn = self.end_lsn;
        self.end_lsn = lsn + chunk.len() as u64;
        self.broadcast_append(context, lsn, &chunk);
        self.buffer.push_back((lsn, chunk));
    }

    fn enter_queue(&mut self, context: &mut Context) {
        let key =
            (context.flow).insert_timeline(self.get_queue_key(), self.tenant, self.membership);
        self.queue_tag = key.tag;
    }

    fn get_queue_key(&self) -> QueueKey {
        QueueKey {
            tag: self.queue_tag,
            timeline: self.id,
        }
    }
}
