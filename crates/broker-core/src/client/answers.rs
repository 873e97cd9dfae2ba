//! The reports that a node publishes on idle timelines, because a broker has asked for them.

use std::collections::VecDeque;
use std::time::Duration;

use walbroker_catalog::TimelineSpec;
use walbroker_core::progress::Progress;
use walbroker_core::{Instant, TimelineId};

use super::ClientState;

/// Long enough for a broker to deliver the report to a slow subscriber.
const ANSWER_LIFETIME: Duration = Duration::from_secs(10);
/// Queries are dropped if the caller takes none for this long, as one without idle timelines may. A
/// broker sends each query once and at a limited rate, so this bounds their number too.
const QUERY_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub(super) struct Answers {
    queries: Vec<TimelineId>,
    /// When the first of `queries` arrived.
    query_time: Instant,
    /// Ordered by time.
    expiry_times: VecDeque<(Instant, TimelineId)>,
}

impl Answers {
    pub(super) fn add_queries(&mut self, now: Instant, timelines: &[TimelineId]) {
        if self.queries.is_empty() || now - self.query_time >= QUERY_LIFETIME {
            (self.queries, self.query_time) = (Vec::new(), now);
        }
        self.queries.extend(timelines);
    }
}

impl ClientState {
    /// Removes and returns the unregistered timelines whose reports a broker's client waits for. The
    /// caller passes those that it holds to [`Self::answer_query`].
    pub fn take_queries(&mut self) -> Vec<TimelineId> {
        let mut timelines = std::mem::take(&mut self.answers.queries);
        timelines.sort_unstable();
        timelines.dedup();
        timelines.retain(|timeline| !self.handles.contains_key(timeline));
        timelines
    }

    /// Publishes `progress` on the timeline of `spec` for 10 s, or until the caller registers it. Does
    /// nothing if the timeline is registered.
    pub fn answer_query(&mut self, now: Instant, spec: &TimelineSpec, progress: Progress) {
        let timeline = spec.id;
        if self.handles.contains_key(&timeline) {
            return;
        }
        self.register_replica(timeline, spec.tenant, spec.consumer, spec.start_lsn);
        self.publish_progress(timeline, progress);
        let expiry_time = now + ANSWER_LIFETIME;
        self.timelines[self.handles[&timeline] as usize].expiry_time = Some(expiry_time);
        self.answers.expiry_times.push_back((expiry_time, timeline));
    }

    pub(super) fn expire_answers(&mut self, now: Instant) {
        let is_due = |(time, _): &mut (Instant, TimelineId)| *time <= now;
        while let Some((time, timeline)) = self.answers.expiry_times.pop_front_if(is_due) {
            if let Some(&handle) = self.handles.get(&timeline)
                && self.timelines[handle as usize].expiry_time == Some(time)
            {
                self.unregister_timeline(timeline);
            }
        }
    }
}
