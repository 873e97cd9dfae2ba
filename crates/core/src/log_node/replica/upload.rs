//! Connects the replica's [`Uploader`] with its log, its positions and its alarm.

use super::Replica;
use crate::log_node::context::Context;
use crate::log_node::uploader::{ReplicaView, Uploader};
use crate::log_node::{SessionId, UploadOutcome};
use crate::protocol::{Alarm, LeaseReply, LeaseRequest, RequestBody};
use crate::{Lsn, NodeId, SegmentIndex};

impl Replica {
    pub(in crate::log_node) fn admit_upload(&mut self, context: &mut Context) {
        self.update_uploader(|uploader, view| uploader.admit_upload(context, view));
    }

    /// Returns the bytes of the waiting segments, if `node` is to upload them.
    pub(in crate::log_node) fn get_held_backlog_bytes(&self, node: NodeId) -> Option<u64> {
        let complete_lsn = self.spec.segment_size.round_down(self.get_readable_lsn());
        (self.uploader.has_backlog() && self.uploader.get_promise().holder == Some(node))
            .then(|| complete_lsn - self.uploader.get_uploaded_lsn())
    }

    pub(in crate::log_node) fn handle_upload_result(
        &mut self,
        context: &mut Context,
        segment: SegmentIndex,
        outcome: UploadOutcome,
    ) {
        if outcome == UploadOutcome::Failed {
            context.store.failure_time = Some(context.now);
        }
        let segment_size = self.spec.segment_size;
        let Some(lsn) = (self.uploader).finish_upload(context.now, segment_size, segment, outcome)
        else {
            return;
        };
        if outcome == UploadOutcome::Mismatch {
            self.raise_alarm(context, Alarm::SegmentMismatch);
        } else if lsn > self.uploader.get_uploaded_lsn() {
            self.learn_uploaded(context, lsn);
            // Without the broker, peers would take the segment for one that is still waiting.
            for peer in self.spec.membership.iter_peers(context.node) {
                (context.writer.links_mut()).send_request(
                    peer,
                    self.spec.id,
                    RequestBody::Uploaded(lsn),
                );
            }
            self.maintain_upload(context);
        }
    }

    /// Learns that every segment below `lsn` is stored, and trims what the positions now allow.
    pub(in crate::log_node) fn learn_uploaded(&mut self, context: &mut Context, lsn: Lsn) {
        let lsn = self.spec.segment_size.round_down(lsn);
        if lsn > self.uploader.get_uploaded_lsn() {
            self.witnessed.lsn = self.witnessed.lsn.max(lsn);
            self.update_uploader(|uploader, view| uploader.advance_uploaded(context, view, lsn));
            if !self.uploader.has_mismatch(self.spec.segment_size) {
                self.clear_alarm(Alarm::SegmentMismatch);
            }
            self.log.release_extents(context, lsn);
        }
        self.trim_log(context);
    }

    pub(in crate::log_node) fn handle_lease_request(
        &mut self,
        context: &mut Context,
        session: SessionId,
        candidate: NodeId,
        request: LeaseRequest,
    ) {
        self.update_uploader(|uploader, view| {
            uploader.handle_lease_request(context, view, session, candidate, request)
        });
    }

    pub(in crate::log_node) fn handle_lease_reply(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        reply: LeaseReply,
    ) {
        self.update_uploader(|uploader, view| uploader.learn_lease(context, view, reply.promise));
        self.learn_uploaded(context, reply.uploaded_lsn);
        self.update_uploader(|uploader, view| {
            uploader.handle_lease_reply(context, view, peer, reply)
        });
    }

    pub(super) fn maintain_upload(&mut self, context: &mut Context) {
        self.update_uploader(|uploader, view| uploader.maintain_upload(context, view));
    }

    #[inline]
    pub(super) fn update_uploader<T>(
        &mut self,
        update: impl FnOnce(&mut Uploader, &mut ReplicaView<'_>) -> T,
    ) -> T {
        let mut view = ReplicaView {
            readable_lsn: self.get_readable_lsn(),
            commit_lsn: self.acceptor.commit_lsn,
            witnessed_lsn: self.witnessed.lsn,
            spec: &self.spec,
            reconciliation: self.reconciliation.as_deref(),
            log: &mut self.log,
        };
        update(&mut self.uploader, &mut view)
    }
}
