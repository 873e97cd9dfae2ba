//! Connects the replica's [`Uploader`] with its log, its positions and its alarm.

use walbroker_core::protocol::{
    Alarm, LeaseReply, LeaseRequest, ReplyBody, RequestBody, SessionRole,
};
use walbroker_core::{Lsn, NodeId, SegmentIndex, TimelineId};

use super::uploader::{ReplicaView, Uploader};
use crate::context::Context;
use crate::replica::Replica;
use crate::{Action, LogNode, SessionId, UploadOutcome};

impl LogNode {
    /// While no node verifies anything, only a timeline's first waiting segment fails and is
    /// uploaded again. Returns whether the verification of `segment` is repeated instead.
    pub(crate) fn repeat_verification(
        &mut self,
        timeline: TimelineId,
        segment: SegmentIndex,
    ) -> bool {
        let follows_waiting_segment = self.replicas.get_replica(timeline).is_some_and(|replica| {
            segment
                > replica
                    .spec
                    .segment_size
                    .get_index(replica.uploader.get_uploaded_lsn())
        });
        let written = self
            .context
            .uploads
            .find_unanswered_segment(timeline, segment)
            .filter(|_| follows_waiting_segment);
        self.context
            .actions
            .extend(written.map(Action::VerifySegment));
        written.is_some()
    }

    /// Tells the replicas of a segment that this node has stored without their lease: it assists the
    /// holder, or has lost the lease or its replica. Each answer to a lease request repeats that.
    pub(crate) fn announce_segment(&mut self, timeline: TimelineId, segment: SegmentIndex) {
        let (replica, context) = (self.replicas.get_replica(timeline), &mut self.context);
        // A replica that has moved away keeps its last lease and membership until it is discarded.
        let replica = replica.filter(|replica| !replica.precedes_discard());
        if replica
            .is_some_and(|replica| replica.uploader.get_promise().holder == Some(context.node))
        {
            return;
        }
        let may_be_member =
            |node| replica.is_none_or(|replica| replica.spec.membership.contains(node));
        for (session, role) in Vec::from_iter(context.sessions.iter_roles()) {
            if matches!(role, SessionRole::Peer { node, .. } if may_be_member(node)) {
                let reply = LeaseReply {
                    stored_segments: vec![segment],
                    ..LeaseReply::default()
                };
                context.send_reply(session, timeline, ReplyBody::Lease(reply));
            }
        }
    }
}

impl Replica {
    pub(crate) fn admit_upload(&mut self, context: &mut Context) {
        self.skip_expired_uploads(context);
        self.update_uploader(|uploader, view| uploader.admit_upload(context, view));
    }

    /// Returns the bytes of the waiting segments, if `node` is to upload them.
    pub(crate) fn get_held_backlog_bytes(&self, node: NodeId) -> Option<u64> {
        let complete_lsn = self.spec.segment_size.round_down(self.get_readable_lsn());
        (self.uploader.has_backlog() && self.uploader.get_promise().holder == Some(node))
            .then(|| complete_lsn - self.uploader.get_uploaded_lsn())
    }

    pub(crate) fn handle_upload_result(
        &mut self,
        context: &mut Context,
        segment: SegmentIndex,
        outcome: UploadOutcome,
    ) {
        if outcome == UploadOutcome::Failed {
            context.store.failure_time = Some(context.now);
            if !self.log.get_offloaded_range().is_empty() {
                context.archiver.audits.add_suspect(self.spec.id);
            }
        } else if outcome == UploadOutcome::Stored {
            let range = self.spec.segment_size.get_range(segment);
            self.archive.request_sweep(range.end);
            self.finish_comparison(context, segment, outcome);
        }
        let segment_size = self.spec.segment_size;
        if !(self.uploader).finish_upload(context.now, segment_size, segment, outcome) {
            return;
        }
        if outcome == UploadOutcome::Mismatch {
            self.raise_alarm(context, Alarm::SegmentMismatch);
        }
        self.advance_over_stored_segments(context);
    }

    /// Raises `uploaded_lsn` if the segment that follows it has been stored.
    fn advance_over_stored_segments(&mut self, context: &mut Context) {
        let lsn = self
            .uploader
            .find_stored_lsn(self.spec.segment_size, Lsn(0));
        if lsn > self.uploader.get_uploaded_lsn() {
            self.learn_uploaded(context, lsn);
            // Without the broker, peers would take the segment for one that is still waiting.
            for peer in self.spec.membership.iter_peers(context.node) {
                context.writer.links_mut().send_request(
                    peer,
                    self.spec.id,
                    RequestBody::Uploaded(lsn),
                );
            }
            self.maintain_upload(context);
        }
    }

    /// Learns that every segment below `lsn` is stored, and trims what the positions now allow.
    pub(crate) fn learn_uploaded(&mut self, context: &mut Context, lsn: Lsn) {
        let lsn = self.uploader.find_stored_lsn(self.spec.segment_size, lsn);
        if lsn > self.uploader.get_uploaded_lsn() {
            self.observed_commit.lsn = self.observed_commit.lsn.max(lsn);
            self.update_uploader(|uploader, view| uploader.advance_uploaded(context, view, lsn));
            self.clear_resolved_mismatch();
            self.log
                .release_offloaded_range(context, self.get_store_compared_lsn());
        }
        self.trim_log(context);
    }

    pub(crate) fn handle_lease_request(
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

    pub(crate) fn handle_lease_reply(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        reply: LeaseReply,
    ) {
        self.update_uploader(|uploader, view| uploader.learn_lease(context, view, reply.promise));
        self.learn_uploaded(context, reply.uploaded_lsn);
        self.uploader
            .learn_segments(self.spec.segment_size, &reply.stored_segments);
        self.advance_over_stored_segments(context);
        self.update_uploader(|uploader, view| {
            uploader.handle_lease_reply(context, view, peer, &reply)
        });
    }

    pub(crate) fn maintain_upload(&mut self, context: &mut Context) {
        self.update_uploader(|uploader, view| uploader.maintain_upload(context, view));
    }

    #[inline]
    pub(crate) fn update_uploader<T>(
        &mut self,
        update: impl FnOnce(&mut Uploader, &mut ReplicaView<'_>) -> T,
    ) -> T {
        // A recovery of the bucket can lower `uploaded_lsn` below withheld bytes.
        let waiting_range = self.uploader.get_uploaded_lsn()..self.get_readable_lsn();
        let mut view = ReplicaView {
            readable_lsn: if self.has_withheld_bytes(&waiting_range) {
                waiting_range.start
            } else {
                waiting_range.end
            },
            commit_lsn: self.acceptor.commit_lsn,
            witnessed_lsn: self.observed_commit.lsn,
            spec: &self.spec,
            reconciliation: self.reconciliation.as_deref(),
            log: &mut self.log,
        };
        update(&mut self.uploader, &mut view)
    }
}
