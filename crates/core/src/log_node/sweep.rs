//! Periodic work. It visits only the replicas that are unsettled or have changed.

use std::time::Duration;

use super::replica::Replica;
use super::replica_table::Slice;
use super::{Action, DiskUsage, LogNode, NodeStatistics, TICK_INTERVAL};
use crate::Instant;
use crate::progress::NodeLoad;
use crate::protocol::{Heartbeat, SessionRole};

const TICKS_PER_SWEEP: usize = 5;
/// A longer interval between ticks means that this process was paused.
const MAX_TICK_GAP: Duration = Duration::from_millis(500);
/// Long enough for a page server to detect a silent source and resume from memory here.
const CACHE_DURATION: Duration = Duration::from_secs(2);
/// Writers reconnect within 1 s, and the reports that reveal a gap take another.
const MIN_RECOVERY_DURATION: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Sweep {
    tick_count: usize,
    last_tick_time: Instant,

    statistics: NodeStatistics,
    /// The start time of a restarted node, until it has caught up.
    recovery_start_time: Option<Instant>,
}

impl Sweep {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            last_tick_time: now,
            ..Self::default()
        }
    }
}

impl LogNode {
    /// Runs timeouts, retries and reports. The driver calls it every [`TICK_INTERVAL`].
    pub fn handle_tick(&mut self, now: Instant, usage: DiskUsage) {
        self.context.now = now;
        self.context.disk_usage = usage;
        let gap = now - std::mem::replace(&mut self.sweep.last_tick_time, now);
        if gap > MAX_TICK_GAP {
            self.context.peers.discount_pause(now, gap);
        }
        if gap > MAX_TICK_GAP || self.context.is_disk_stalled() {
            self.context.resume_time = now;
        }
        self.context.writer.handle_tick(now);
        let cache_bytes = self.context.settings.cache_bytes;
        (self.context.cache).evict_entries(now, cache_bytes, CACHE_DURATION);
        // Outputs would accumulate behind the stalled write.
        if !self.context.is_disk_stalled() {
            self.release_early_requests();
            self.sweep.tick_count += 1;
            self.run_short_timeouts(gap);
            self.maintain_replicas();
            self.publish_reports();
            self.maintain_tails();
            self.context.maintain_exclusions();
            self.send_heartbeats();
        }
    }

    /// Returns the node's gauges.
    pub fn get_statistics(&self) -> NodeStatistics {
        let DiskUsage {
            used_bytes,
            budget_bytes,
            ..
        } = self.context.disk_usage;
        let load = NodeLoad {
            timeline_count: self.replicas.get_count() as u32,
            stream_count: self.context.stream_count,
            disk_used_bytes: used_bytes,
            disk_budget_bytes: budget_bytes,
            ..self.sweep.statistics.load
        };
        NodeStatistics {
            load,
            retained_bytes: self.replicas.get_retained_bytes(),
            ..self.sweep.statistics
        }
    }

    /// Fills the gauges before the first sweep, so that a wiped node never appears verified.
    pub(super) fn initialize_statistics(&mut self) {
        self.update_statistics();
        self.sweep.recovery_start_time =
            (self.replicas.get_count() > 0).then_some(self.context.now);
    }

    pub(super) fn send_heartbeats(&mut self) {
        let load = self.get_statistics().load;
        let context = &mut self.context;
        let (is_draining, has_uploads) = (context.is_draining, !context.uploads.is_idle());
        // Peers take a draining node's leases at once, so they are told after its last upload.
        context
            .sessions
            .send_heartbeats(context.now, |role| Heartbeat {
                load,
                incarnation: Some(context.incarnation),
                upload_limit: (context.uploads.get_limit())
                    .filter(|_| matches!(role, SessionRole::Peer { .. })),
                is_recovering: self.sweep.recovery_start_time.is_some(),
                is_draining: is_draining
                    && !(has_uploads && matches!(role, SessionRole::Peer { .. })),
            });
    }

    /// A few replicas that cannot catch up, such as those with a dead peer, do not prolong it.
    fn finish_recovery(&mut self) {
        let NodeStatistics {
            load,
            lagging_count,
            ..
        } = self.get_statistics();
        let is_current = (lagging_count + load.unverified_count) <= load.timeline_count / 100;
        self.sweep.recovery_start_time.take_if(|start_time| {
            is_current && self.context.now - *start_time >= MIN_RECOVERY_DURATION
        });
    }

    fn update_upload_limit(&mut self) {
        let context = &mut self.context;
        let backlogs = (context.uploads.iter_waiting_timelines())
            .filter_map(|timeline| self.replicas.get_replica(timeline))
            .filter_map(|replica| replica.get_held_backlog_bytes(context.node))
            .collect();
        let previous_limit = context.uploads.get_limit();
        context.uploads.update_limit(context.now, backlogs);
        if context.uploads.get_limit() != previous_limit {
            context.sessions.expire_peer_heartbeats();
        }
    }

    /// A settled replica adds nothing to these gauges.
    fn update_statistics(&mut self) {
        self.sweep.statistics = NodeStatistics::default();
        for replica in self.replicas.iter_unsettled() {
            replica.add_statistics(self.context.now, &mut self.sweep.statistics);
        }
    }

    /// Returns this tick's part of the work that is spread over `tick_count` ticks.
    fn get_slice(&self, tick_count: usize) -> Slice {
        Slice {
            number: (self.sweep.tick_count - 1) % tick_count,
            count: tick_count,
        }
    }

    /// Runs the timeouts that cannot wait for a sweep, and have expired within the last `tick_gap`.
    fn run_short_timeouts(&mut self, tick_gap: Duration) {
        let timelines: Vec<_> = (self.replicas.iter_unsettled())
            .filter(|replica| replica.has_short_timeout(&self.context, tick_gap))
            .map(|replica| replica.spec.id)
            .collect();
        for timeline in timelines {
            self.update_replica(timeline, Replica::handle_short_timeout);
        }
    }

    fn maintain_replicas(&mut self) {
        if self.context.exclusion.take_generation_change() {
            self.replicas.update_all(Replica::request_review);
        }
        let slice = self.get_slice(TICKS_PER_SWEEP);
        let indexes = self.replicas.list_unsettled(slice);
        (self.replicas).update_each(&indexes, |replica| {
            replica.run_maintenance(&mut self.context)
        });
        if slice.number + 1 < slice.count {
            return;
        }
        debug_assert!(
            (self.replicas).check_settled(|replica| !replica.needs_catch_up(&self.context))
        );
        debug_assert_eq!(
            self.context.stream_count as usize,
            (self.replicas.iter_replicas().map(Replica::get_stream_count)).sum::<usize>()
        );
        self.update_statistics();
        self.context.uncommitted_bytes = self.sweep.statistics.uncommitted_bytes;
        self.finish_recovery();
        self.update_upload_limit();
    }

    fn publish_reports(&mut self) {
        let tick_count = (self.context.settings.report_interval).div_duration_f32(TICK_INTERVAL);
        let slice = self.get_slice(tick_count.round().max(1.0) as usize);
        let indexes = self.replicas.take_unreported(slice);
        (self.replicas).update_each(&indexes, |replica| {
            replica.publish_progress(&mut self.context)
        });
        if slice.number == 0 {
            let load = self.get_statistics().load;
            self.context.actions.push_back(Action::PublishLoad(load));
        }
    }
}
