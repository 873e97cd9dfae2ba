//! Slow start towards a replica that has refused appends for lack of space or verification.
//!
//! Such refusals last for seconds while the buffer grows. Sending all of it with every retry would
//! take the processor time that the node needs to recover.

use bytes::Bytes;

use super::{Phase, TimelineWriter};
use crate::writer::Context;
use crate::{Lsn, NodeId};

const GROWTH_FACTOR: u64 = 4;

/// The chunks last sent to a replica. Later ones wait until it has flushed these.
#[derive(Clone, Debug, Default)]
pub(super) struct SendWindow {
    end_lsn: Lsn,
    byte_count: u64,
}

impl TimelineWriter {
    /// Sends the next window if the replica has flushed the current one. The first is one chunk,
    /// and the one that reaches the end of the buffer ends the slow start.
    pub(super) fn advance_window(&mut self, context: &mut Context, index: usize, node: NodeId) {
        let replica = &mut self.replicas[index];
        let flush_lsn = replica.flush_lsn.unwrap_or_default();
        let can_send = !replica.is_suspended && matches!(self.phase, Phase::Leading { .. });
        let Some(mut window) = replica
            .window
            .take_if(|window| can_send && flush_lsn >= window.end_lsn)
        else {
            return;
        };
        let max_bytes = GROWTH_FACTOR * std::mem::take(&mut window.byte_count);
        let flushed_count = self
            .buffer
            .partition_point(|(lsn, data)| *lsn + data.len() as u64 <= flush_lsn);
        for (lsn, data) in self.buffer.range(flushed_count..) {
            if window.byte_count > max_bytes {
                window.end_lsn = *lsn;
                self.replicas[index].window = Some(window);
                return;
            }
            window.byte_count += data.len() as u64;
            self.send_append(context, node, *lsn, data);
        }
        if window.byte_count == 0 && self.commit_lsn > Lsn(0) {
            let announcement = self.build_append(self.commit_lsn, Bytes::new());
            context.links.send_request(node, self.id, announcement);
        }
    }
}
