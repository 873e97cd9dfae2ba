//! Timelines whose replicas hibernate, of which a page server's consumer keeps nothing.
//!
//! A replica that ends a stream by hibernating has announced all its bytes, and tells the session of
//! its next one. Every commit needs one of any two members, so a stream of which two hibernate ends,
//! and no failure concerns its timeline.

use walbroker_core::protocol::RequestBody;
use walbroker_core::{NodeId, ShardId, TimelineId};

use super::context::Context;
use super::lease::Role;
use super::stream::{Stream, StreamState};
use super::{Activity, ChangeReason, Consumer};

impl Consumer {
    /// Yields [`Activity::Woken`] for each timeline of `shard` that has, or is about to get, bytes
    /// beyond its checkpoint, and lets the shard's idle streams end. It uses the nodes of
    /// [`Self::set_log_nodes`].
    ///
    /// Only a page server may call it, and only if no log node has version 0.5.0. A follower can miss
    /// bytes that were checkpointed while it had no session, and must take those from the checkpoint.
    pub fn watch_shard(&mut self, shard: ShardId) {
        let context = &mut self.context;
        context.watched_shards.insert(shard);
        context.connect_watched_nodes();
        for node in Vec::from_iter(context.links.iter_open_nodes()) {
            context.send_watch(node, shard);
        }
    }

    /// Ends the watch of `shard` for later sessions. The open ones still announce its timelines.
    pub fn unwatch_shard(&mut self, shard: ShardId) {
        self.context.watched_shards.remove(&shard);
        self.context.needs_sweep = true;
    }

    /// Returns the number of log nodes that announce no timeline of the watched shards now.
    pub fn count_unwatched_nodes(&self) -> usize {
        let context = &self.context;
        let nodes = context.log_nodes.iter();
        (nodes.filter(|&&node| !context.watched_shards.is_empty() && !context.is_responsive(node)))
            .count()
    }

    /// Returns whether the timeline was added, and has neither been removed nor hibernated.
    pub fn has_stream(&self, timeline: TimelineId) -> bool {
        self.streams.find_index(timeline).is_some()
    }

    /// Removes and returns the activities, oldest first. They follow the queued chunks.
    pub fn take_activities(&mut self) -> Vec<Activity> {
        std::mem::take(&mut self.context.activities)
    }

    /// Handles the notice of `node` on a timeline without a stream.
    pub(super) fn handle_wake_up(&mut self, node: NodeId, timeline: TimelineId) {
        let nodes = self.context.announcing_nodes.entry(timeline).or_default();
        if !nodes.contains(&node) {
            nodes.push(node);
        }
        self.context.activities.push(Activity::Woken(timeline));
    }

    pub(super) fn remove_hibernating_streams(&mut self) {
        for timeline in std::mem::take(&mut self.context.hibernating_timelines) {
            let stream = self.streams.get_stream(timeline);
            if stream.is_some_and(Stream::is_hibernating) {
                self.remove_stream(timeline);
                self.context.activities.push(Activity::Hibernated(timeline));
            }
        }
    }
}

impl Context {
    /// Starts the watches on the new session with `node`.
    pub(super) fn send_watches(&mut self, node: NodeId) {
        for shard in self.watched_shards.clone() {
            self.send_watch(node, shard);
        }
    }

    pub(super) fn connect_watched_nodes(&mut self) {
        if !self.watched_shards.is_empty() {
            for node in self.log_nodes.clone() {
                self.connect_node(node);
            }
        }
    }

    fn send_watch(&mut self, node: NodeId, shard: ShardId) {
        let request = RequestBody::WatchShard(shard);
        self.links
            .send_request(node, TimelineId::default(), request);
    }
}

impl Stream {
    pub(super) fn count_hibernating_members(&self) -> usize {
        self.members
            .iter()
            .filter(|member| member.is_hibernating)
            .count()
    }

    /// Returns whether the stream ends after the current batch of responses.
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
            context.hibernating_timelines.push(self.timeline);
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

    /// Subscribes to `node`, which has just announced the timeline, unless the stream has a source or
    /// two requests. Its first choice may have failed too recently to be suspected.
    pub(super) fn handle_notice(&mut self, context: &mut Context, node: NodeId) {
        self.end_hibernation(context);
        let mut requests = self.iter_requests();
        let (slot, role) = match (requests.next(), requests.next()) {
            (None, _) => (0, Role::Primary),
            (Some(request), None) => (1 - request.slot, Role::Standby),
            _ => return,
        };
        drop(requests);
        let is_candidate = |member| self.is_available(context, member) && member.node == node;
        if self.state == StreamState::Active
            && self.iter_leases().next().is_none()
            && self.members.iter().any(is_candidate)
        {
            self.send_request(context, node, slot, role, self.vacancy_reasons[slot]);
        }
    }
}
