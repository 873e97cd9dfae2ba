//! How a replica that reaches no peer or broker learns what it may trim.
//!
//! Its writer relays its peers' trim point, which shows both an upload and a checkpoint. It also asks
//! its consumer for the checkpoint, and finds the upload by repeating it. Either way it compares each
//! segment with its own store. While all peers answer, nothing is sent.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use walbroker_core::progress::Progress;
use walbroker_core::protocol::{ReplyBody, SessionRole};
use walbroker_core::timeouts::PEER_SILENCE_TIMEOUT;
use walbroker_core::{FormatLevel, Instant, Lsn, TimelineId};

use crate::LogNode;
use crate::authorization::is_visible;
use crate::context::Context;
use crate::replica::Replica;

/// By then, a peer that was cut off at the time of the trim counts as silent.
const ANNOUNCEMENT_DELAY: Duration = PEER_SILENCE_TIMEOUT.saturating_add(Duration::from_secs(1));
/// Far below the default `hibernation_delay`, after which a page server drops an idle stream.
const QUERY_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(crate) struct TrimRelay {
    /// The replicas that have trimmed, each with the time at which it may tell its writer, earliest first.
    announcements: VecDeque<(Instant, TimelineId)>,
    /// Includes every replica with a committed segment that its consumer has not released.
    unreleased_timelines: BTreeSet<TimelineId>,
    next_query_time: Instant,
}

impl Replica {
    pub(super) fn schedule_trim_announcement(&self, context: &mut Context) {
        // A node of release 0.5.0 would end the writer's session.
        if context.format_level >= FormatLevel::TAGGED {
            let entry = (context.now + ANNOUNCEMENT_DELAY, self.spec.id);
            context.trim_relay.announcements.push_back(entry);
        }
    }

    fn has_unreleased_segment(&self) -> bool {
        self.get_released_lsn() < self.spec.segment_size.round_down(self.acceptor.commit_lsn)
    }

    pub(super) fn track_unreleased_segment(&self, context: &mut Context) {
        if self.has_unreleased_segment() {
            (context.trim_relay.unreleased_timelines).insert(self.spec.id);
        }
    }

    /// Learns from the timeline's consumer that it needs no byte below `lsn`.
    pub(crate) fn learn_durable_lsn(&mut self, context: &mut Context, lsn: Lsn) {
        self.raise_durable_lsn(context, lsn);
        self.trim_log(context);
    }

    /// Learns from a trusted writer that a peer has trimmed below `lsn`.
    pub(crate) fn learn_relayed_trim(&mut self, context: &mut Context, lsn: Lsn) {
        let known_lsn = self.acceptor.commit_lsn.max(self.get_announced_lsn());
        self.relayed_trim_lsn = self.relayed_trim_lsn.max(lsn.min(known_lsn));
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
    /// Asks for the checkpoint of each timeline that has an unreleased segment and no responsive peer.
    pub(crate) fn query_consumers(&mut self) {
        let context = &mut self.context;
        if context.now < context.trim_relay.next_query_time {
            return;
        }
        context.trim_relay.next_query_time = context.now + QUERY_INTERVAL;
        let sessions = context.sessions.iter_roles();
        let consumers = Vec::from_iter(sessions.filter_map(|(session, role)| match role {
            SessionRole::Consumer { node, .. } => Some((node, session, role)),
            _ => None,
        }));
        let mut timelines = std::mem::take(&mut context.trim_relay.unreleased_timelines);
        timelines.retain(|&timeline| {
            let replica = self.replicas.get_replica(timeline);
            let Some(replica) = replica.filter(|replica| replica.has_unreleased_segment()) else {
                return false;
            };
            let mut peers = replica.spec.membership.iter_peers(context.node);
            if !peers.any(|peer| context.is_peer_alive(peer)) {
                for &(node, session, role) in &consumers {
                    if replica.consumer_node == Some(node) && is_visible(&replica.spec, role) {
                        let body = ReplyBody::Trimmed(replica.get_trimmed_lsn());
                        context.send_reply(session, timeline, body);
                    }
                }
            }
            true
        });
        context.trim_relay.unreleased_timelines = timelines;
    }

    pub(crate) fn announce_due_trims(&mut self) {
        let (now, context) = (self.context.now, &mut self.context);
        while let Some((_, timeline)) =
            (context.trim_relay.announcements).pop_front_if(|it| it.0 <= now)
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
