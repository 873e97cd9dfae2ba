//! Sending to a replica that has refused appends for a limit of this timeline.
//!
//! Such a limit lasts for seconds while the buffer grows. So the writer asks which bytes the replica
//! would accept, and sends only those.

use bytes::Bytes;
use walbroker_core::protocol::{RequestBody, Reserve, Reserved};
use walbroker_core::{Lsn, NodeId};

use super::merging::merge_chunks;
use super::{Phase, TimelineWriter};
use crate::writer::Context;

#[derive(Clone, Debug, Default)]
pub(super) struct LimitedReplica {
    sent_lsn: Lsn,
    is_awaiting_reply: bool,
}

/// Returns how many chunks of `buffer` end at or below `end_lsn`.
pub(super) fn count_chunks_below(buffer: &[(Lsn, Bytes)], end_lsn: Lsn) -> usize {
    buffer.partition_point(|(lsn, data)| *lsn + data.len() as u64 <= end_lsn)
}

impl TimelineWriter {
    /// Asks the limited replica at `index` for its unsent bytes, unless it has yet to answer.
    /// A suspended one waits for [`Self::synchronize_replica`], which checks that it knows the request.
    pub(super) fn request_reservation(
        &mut self,
        context: &mut Context,
        index: usize,
        node: NodeId,
    ) {
        let replica = &mut self.replicas[index];
        let Some(limited) = replica
            .limited
            .as_mut()
            .filter(|limited| !limited.is_awaiting_reply && !replica.is_suspended)
        else {
            return;
        };
        let flush_lsn = replica.flush_lsn.unwrap_or_default();
        let lsn = limited.sent_lsn.max(flush_lsn).max(self.commit_lsn);
        if let Some((first_lsn, data)) = self.buffer.get(count_chunks_below(&self.buffer, lsn)) {
            (limited.sent_lsn, limited.is_awaiting_reply) = (lsn, true);
            let reserve = Reserve {
                membership_version: self.membership.version,
                term: self.term,
                lsn,
                first_end_lsn: *first_lsn + data.len() as u64,
                end_lsn: self.end_lsn,
            };
            context
                .links
                .send_request(node, self.id, RequestBody::Reserve(reserve));
        }
    }

    pub(super) fn handle_reserved(
        &mut self,
        context: &mut Context,
        index: usize,
        node: NodeId,
        reserved: Reserved,
    ) {
        let replica = &mut self.replicas[index];
        let can_send = !replica.is_suspended && matches!(self.phase, Phase::Leading { .. });
        let Some(mut limited) = replica.limited.take_if(|_| can_send) else {
            return;
        };
        let flush_lsn = replica.flush_lsn.unwrap_or_default();
        let start_lsn = limited.sent_lsn.max(flush_lsn).max(self.commit_lsn);
        let reserved_lsn = match reserved.is_limited {
            true => reserved.end_lsn.max(start_lsn).min(self.end_lsn),
            false => self.end_lsn,
        };
        let indexes = count_chunks_below(&self.buffer, start_lsn)
            ..count_chunks_below(&self.buffer, reserved_lsn);
        let mut end_lsn = start_lsn;
        for (lsn, data) in merge_chunks(self.buffer[indexes.clone()].iter()) {
            self.send_append(
                context,
                node,
                end_lsn,
                &data.slice((end_lsn - lsn) as usize..),
            );
            end_lsn = lsn + data.len() as u64;
        }
        // The replica has granted only a part of the first chunk that was requested.
        if end_lsn == limited.sent_lsn && end_lsn < reserved_lsn {
            let (lsn, data) = &self.buffer[indexes.start];
            let offsets = (end_lsn - *lsn) as usize..(reserved_lsn - *lsn) as usize;
            self.send_append(context, node, end_lsn, &data.slice(offsets));
            end_lsn = reserved_lsn;
        }
        if reserved.is_limited {
            (limited.sent_lsn, limited.is_awaiting_reply) = (end_lsn, false);
            self.replicas[index].limited = Some(limited);
            self.request_reservation(context, index, node);
        }
    }
}
