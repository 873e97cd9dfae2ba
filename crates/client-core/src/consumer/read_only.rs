//! The consumer inside a [`crate::subscriber::Subscriber`].
//!
//! Its streams follow any timeline without a lease. A replica may skip bytes, which yields an empty
//! [`super::Chunk`] at the new position.

use walbroker_catalog::TimelineSpec;
use walbroker_core::{NodeId, StreamEpoch, Term, TimelineId};

use super::{Consumer, ConsumerSettings, ConsumerSettingsError};

impl Consumer {
    pub(crate) fn for_subscriber(
        settings: ConsumerSettings,
    ) -> Result<Self, ConsumerSettingsError> {
        let mut consumer = Self::new(settings)?;
        consumer.context.is_read_only = true;
        Ok(consumer)
    }

    /// Every replica accepts `spec.start_lsn`, and skips to its commit LSN unless the log is new.
    pub(crate) fn add_subscription(&mut self, spec: &TimelineSpec) {
        self.add_timeline(spec, StreamEpoch::FOLLOWER_CLAIM, spec.start_lsn, Term(0));
        if let Some(stream) = self.streams.get_stream_mut(spec.id) {
            stream.may_follow = true;
        }
    }

    pub(crate) fn is_node_responsive(&self, node: NodeId) -> bool {
        self.context.is_responsive(node)
    }

    /// Returns whether `node` responds, and has not refused the timeline twice in a row. A single
    /// refusal ends a stream that a newer one has displaced.
    pub(crate) fn is_member_usable(&self, timeline: TimelineId, node: NodeId) -> bool {
        let stream = self.streams.get_stream(timeline);
        let mut members = stream.into_iter().flat_map(|stream| &stream.members);
        self.is_node_responsive(node)
            && members.any(|member| member.node == node && member.failure_count < 2)
    }
}
