//! An idle timeline costs nothing: its replicas hibernate, and nothing wakes them.

use std::time::Duration;

use walbroker_core::{NodeId, TimelineId};
use walbroker_log_node_core::{Event, LogNode};

use crate::process::LogNodeProcess;
use crate::world::World;
use crate::{OPERATOR, Simulation};

/// Covers several periodic comparisons, each of which may find one more difference to end.
const HIBERNATION_TIMEOUT: Duration = Duration::from_secs(90);
/// Covers every periodic comparison once.
const QUIET_DURATION: Duration = Duration::from_secs(11);
/// Below the time for which a woken replica stays awake.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

impl World {
    /// Checks each lost replica that its group has verified, for which `log_node` records no event.
    pub(crate) fn check_hibernating_replicas(&mut self, node: NodeId, log_node: &LogNode) {
        if log_node.has_write_batch() {
            return;
        }
        for (timeline, _) in Vec::from_iter(
            self.history
                .lost_replicas
                .iter()
                .copied()
                .filter(|key| key.1 == node),
        ) {
            if let Some(progress) = log_node.find_hibernating_progress(timeline)
                && progress.is_verified
            {
                let lsn = progress.flush_lsn;
                self.check_event(node, &Event::Verified { timeline, lsn });
            }
        }
    }
}

impl Simulation {
    /// Returns whether the running log node `node` holds `timeline` as a hibernating replica.
    pub fn is_hibernating(&self, node: NodeId, timeline: TimelineId) -> bool {
        self.find_process::<LogNodeProcess>(node)
            .is_some_and(|process| process.node.find_hibernating_progress(timeline).is_some())
    }

    /// Stops the operator, whose reads wake timelines, and runs until every replica has hibernated
    /// through a whole round of comparisons.
    ///
    /// # Panics
    /// If that takes too long.
    pub fn check_hibernation(&mut self) {
        self.stop_node(OPERATOR, crate::Shutdown::Crash);
        let (start_time, mut awake_time) = (self.world.now, self.world.now);
        while self.world.now - awake_time < QUIET_DURATION {
            self.run_for(SAMPLE_INTERVAL);
            if let Some((timeline, node)) = self.find_awake_replica() {
                awake_time = self.world.now;
                assert!(
                    awake_time - start_time < HIBERNATION_TIMEOUT,
                    "hibernation: idle timeline {timeline} is awake on node {node}"
                );
            }
        }
    }

    fn find_awake_replica(&self) -> Option<(TimelineId, NodeId)> {
        self.world
            .catalog
            .iter_timelines()
            .flat_map(|spec| {
                spec.membership
                    .iter_nodes()
                    .map(move |node| (spec.id, node))
            })
            .find(|&(timeline, node)| !self.is_hibernating(node, timeline))
    }
}
