//! A replica that reaches no peer or broker learns its peers' trim point through its writer.
//!
//! That one LSN shows both an upload and a checkpoint. The replica still compares each segment with
//! its own store. While all peers answer, nothing is sent.

use std::time::Duration;

use walbroker_core::progress::Progress;
use walbroker_core::protocol::ReplyBody;
use walbroker_core::timeouts::PEER_SILENCE_TIMEOUT;
use walbroker_core::{FormatLevel, Lsn};

use crate::LogNode;
use crate::context::Context;
use crate::replica::Replica;

/// By then, a peer that was cut off at the time of the trim counts as silent.
const ANNOUNCEMENT_DELAY: Duration = PEER_SILENCE_TIMEOUT.saturating_add(Duration::from_secs(1));

impl Replica {
    pub(super) fn schedule_trim_announcement(&self, context: &mut Context) {
        // A node of release 0.5.0 would end the writer's session.
        if context.format_level >= FormatLevel::TAGGED {
            let entry = (context.now + ANNOUNCEMENT_DELAY, self.spec.id);
            context.trim_announcements.push_back(entry);
        }
    }

    /// Learns from a trusted writer that a peer has trimmed below `lsn`.
    pub(crate) fn learn_relayed_trim(&mut self, context: &mut Context, lsn: Lsn) {
        let lsn = lsn.min(self.acceptor.commit_lsn);
        let lsn = self.spec.segment_size.round_down(lsn);
        let progress = Progress {
            uploaded_lsn: lsn,
            page_durable_lsn: lsn,
            ..Progress::default()
        };
        self.learn_peer_report(context, progress);
    }
}

impl LogNode {
    pub(crate) fn announce_due_trims(&mut self) {
        let (now, context) = (self.context.now, &mut self.context);
        while let Some((_, timeline)) = (context.trim_announcements).pop_front_if(|it| it.0 <= now)
        {
            if let Some(replica) = self.replicas.get_replica(timeline)
                && let Some(session) = replica.writer_session
                && replica.has_writer(context)
                && !(replica.spec.membership.iter_peers(context.node))
                    .all(|peer| context.is_peer_alive(peer))
            {
                let body = ReplyBody::Trimmed(replica.get_trimmed_lsn());
                context.send_reply(session, timeline, body);
            }
        }
    }
}
