//! Streams of timelines whose replicas hibernate.
//!
//! A replica that ends a stream by hibernating has announced all its bytes, and tells the session of
//! its next one. Every commit needs one of any two members, so a stream of which two hibernate needs
//! no source, and no failure concerns it.

use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::protocol::RequestBody;
use walbroker_core::{NodeId, TimelineId};

use super::context::Context;
use super::stream::Stream;
use super::{ChangeReason, Consumer};

impl Consumer {
    /// Lets the replicas of the shards that are added from now on end their streams by hibernating.
    ///
    /// Only a page server may call it, and only if no log node has version 0.5.0. A follower can miss
    /// bytes that were checkpointed while it had no session, and must take those from the checkpoint.
    pub fn permit_hibernation(&mut self) {
        self.context.watched_shards.get_or_insert_default();
    }
}

impl Context {
    pub(super) fn watch_shard(&mut self, spec: &TimelineSpec) {
        if let ConsumerSpec::Shard(shard) = spec.consumer
            && self
                .watched_shards
                .as_mut()
                .is_some_and(|shards| shards.insert(shard))
        {
            for node in Vec::from_iter(self.links.iter_open_nodes()) {
                let request = RequestBody::WatchShard(shard);
                self.links
                    .send_request(node, TimelineId::default(), request);
            }
        }
    }

    /// Starts the watches on the new session with `node`.
    pub(super) fn send_watches(&mut self, node: NodeId) {
        for &shard in self.watched_shards.iter().flatten() {
            let request = RequestBody::WatchShard(shard);
            self.links
                .send_request(node, TimelineId::default(), request);
        }
    }
}

impl Stream {
    pub(super) fn count_hibernating_members(&self) -> usize {
        self.members
            .iter()
            .filter(|member| member.is_hibernating)
            .count()
    }

    /// Returns whether the stream needs no source.
    pub(super) fn is_hibernating(&self) -> bool {
        self.count_hibernating_members() >= 2
    }

    /// Handles the end of the lease or request of `node`, whose replica has begun to hibernate.
    pub(super) fn handle_hibernation(
        &mut self,
        context: &mut Context,
        node: NodeId,
        is_delivered: bool,
    ) {
        self.leave_node(context, node, ChangeReason::Resumed);
        if let Some(member) = self.find_member(node) {
            member.is_hibernating = is_delivered;
        }
        if self.is_hibernating() {
            (self.wait, self.outage) = (None, None);
            for node in self.members.each_ref().map(|member| member.node) {
                self.leave_node(context, node, ChangeReason::Resumed);
            }
        }
        self.review_sources(context);
    }

    /// Makes the stream look for two sources again.
    pub(super) fn end_hibernation(&mut self, context: &mut Context) {
        if self.count_hibernating_members() > 0 {
            for member in &mut self.members {
                member.is_hibernating = false;
            }
            self.review_sources(context);
        }
    }
}
