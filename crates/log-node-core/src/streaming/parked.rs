//! The streams of hibernating replicas whose sessions watch no shard: those of subscribers and
//! external consumers.
//!
//! They stay open and silent, and continue when the replica wakes, so their clients notice nothing.

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_core::TimelineId;
use walbroker_core::coverage::mark_branch;

use super::streams::Streams;
use crate::SessionId;
use crate::context::Context;

/// No value is empty, and every stream has sent all committed bytes.
pub(crate) type ParkedStreams = FxHashMap<TimelineId, Streams>;

impl Context {
    /// Keeps `streams` for the wake-up of `timeline`, unless it is empty.
    pub(crate) fn park_streams(&mut self, timeline: TimelineId, streams: Streams) {
        if streams.get_count() > 0 {
            mark_branch("streams_parked", true);
            self.parked_streams.insert(timeline, streams);
        }
    }

    pub(crate) fn iter_parked_stream_counts(&self) -> impl Iterator<Item = usize> {
        self.parked_streams
            .values()
            .map(Streams::count_consumer_streams)
    }

    /// Applies `update` if `timeline` has parked streams.
    pub(crate) fn update_parked_streams(
        &mut self,
        timeline: TimelineId,
        update: impl FnOnce(&mut Streams, &mut Self),
    ) {
        if let Some(mut streams) = self.parked_streams.remove(&timeline) {
            update(&mut streams, self);
            self.park_streams(timeline, streams);
        }
    }

    /// Ends the parked streams of the closed `sessions`, in one pass.
    pub(crate) fn end_parked_streams(&mut self, sessions: &FxHashSet<SessionId>) {
        let parked = self.parked_streams.iter();
        let matches = parked.filter(|(_, streams)| streams.find_session(sessions).is_some());
        for timeline in Vec::from_iter(matches.map(|(&timeline, _)| timeline)) {
            self.update_parked_streams(timeline, |streams, context| {
                streams.close_sessions(context, timeline, sessions)
            });
        }
    }
}
