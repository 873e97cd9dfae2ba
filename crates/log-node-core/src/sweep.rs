//! Periodic work. It visits only the replicas that are nonquiescent or have changed.

use std::ops::Range;
use std::time::Duration;

use walbroker_core::Instant;
use walbroker_core::progress::NodeLoad;
use walbroker_core::protocol::{Heartbeat, SessionRole};
use walbroker_core::timeouts::CACHE_DURATION;

use super::replica::Replica;
use super::replica_table::Slice;
use super::{Action, DiskUsage, LogNode, NodeStatistics, TICK_INTERVAL};
use crate::streaming::unstreamed::UnstreamedTimelines;

const TICKS_PER_SWEEP: usize = 5;
/// With more nonquiescent replicas, a sweep takes more ticks. Otherwise the ticks of a node that returns
/// with many unverified replicas would leave no time for the fetches that verify them.
pub(super) const MAX_REPLICAS_PER_TICK: usize = 8192;
/// This sweep loads nearly every awake replica, and most have had no request since the last one.
const MAX_TICKS_PER_HIBERNATION_SWEEP: usize = 20;
/// Each batch of reports wakes the thread that sends it, so a node with at most this many awake
/// replicas publishes once per sweep. With more, that would block its own loop and those of its peers.
const MAX_REPORTS_PER_SWEEP: usize = 16_384;
/// Writers reconnect within 1 s, and the reports that reveal a gap take another.
const MIN_RECOVERY_DURATION: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Sweep {
    tick_count: usize,
    /// The ticks of the current sweep, a multiple of [`TICKS_PER_SWEEP`].
    ticks: Range<usize>,
    /// The ticks whose slices of the replicas have published their reports.
    reported_tick_count: usize,
    last_tick_time: Instant,
    statistics: NodeStatistics,
    /// The start time of a restarted node, until it has caught up.
    recovery_start_time: Option<Instant>,
    pub(super) unstreamed: UnstreamedTimelines,
}

impl LogNode {
    /// Runs timeouts, retries and reports. The driver calls it every [`TICK_INTERVAL`].
    pub fn handle_tick(&mut self, now: Instant, usage: DiskUsage) {
        self.context.now = now;
        self.context.disk_usage = usage;
        self.context.check_session_expiry();
        let gap = now - std::mem::replace(&mut self.sweep.last_tick_time, now);
        self.context.observations.record_tick_gap(now, gap);
        if self.context.peers.handle_tick(now) || self.context.is_disk_stalled() {
            self.context.resume_time = now;
        }
        self.context.writer.handle_tick(now);
        self.context.admission.handle_tick(now);
        let cache_bytes = self.context.settings.cache_bytes;
        self.context
            .cache
            .evict_entries(now, cache_bytes, CACHE_DURATION);
        // Outputs would accumulate behind the stalled write.
        if !self.context.is_disk_stalled() {
            self.continue_catalog_change();
            self.discard_moved_replicas();
            self.release_early_requests();
            self.probe_silent_writers(gap);
            self.maintain_replicas();
            self.save_due_commits();
            self.announce_due_trims();
            self.query_consumers();
            self.trim_held_segments();
            self.maintain_partial_segments();
            self.context.maintain_exclusions();
            self.send_heartbeats();
        }
    }

    /// Records the write from `start_time` to `now` if it was slow. A pause of the process is not disk time.
    pub(super) fn record_slow_write(&mut self, now: Instant, start_time: Instant) {
        let observations = &mut self.context.observations;
        observations.record_tick_gap(now, now - self.sweep.last_tick_time);
        let duration = now
            - observations
                .pause_end_time
                .map_or(start_time, |time| time.max(start_time));
        if duration > self.context.settings.disk_stall_timeout {
            observations.slow_write = Some((now, duration));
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
            timeline_count: self.get_replica_count() as u32,
            stream_count: self.context.stream_count,
            disk_used_bytes: used_bytes,
            disk_budget_bytes: budget_bytes,
            ..self.sweep.statistics.load
        };
        NodeStatistics {
            load,
            hibernating_count: self.hibernating.get_count() as u32,
            is_excluded: self.context.is_excluded()
                || !self.context.list_unconfirmed_peers().is_empty(),
            overdue_archival_count: self.context.archiver.count_overdue_archivals(),
            retained_bytes: self.replicas.get_retained_bytes()
                + self.hibernating.get_retained_bytes(),
            ..self.sweep.statistics
        }
    }

    fn get_replica_count(&self) -> usize {
        self.replicas.get_count() + self.hibernating.get_count()
    }

    /// Fills the gauges before the first sweep, so that a wiped node never appears verified.
    pub(super) fn initialize_statistics(&mut self) {
        self.update_statistics();
        self.sweep.recovery_start_time = (self.get_replica_count() > 0).then_some(self.context.now);
    }

    pub(super) fn send_heartbeats(&mut self) {
        let load = self.get_statistics().load;
        let context = &mut self.context;
        let (is_draining, has_uploads) = (context.is_draining, !context.uploads.is_idle());
        // Peers take a draining node's leases at once, so they are told after its last upload.
        context
            .sessions
            .send_heartbeats(context.now, |role, is_idle| Heartbeat {
                load: restrict_load(load, role),
                is_idle,
                incarnation: context.incarnation,
                upload_limit: context
                    .uploads
                    .get_limit()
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
        let backlogs = context
            .uploads
            .iter_waiting_timelines()
            .filter_map(|timeline| self.replicas.get_replica(timeline))
            .filter_map(|replica| replica.get_held_backlog_bytes(context.node))
            .collect();
        let previous_limit = context.uploads.get_limit();
        context.uploads.update_limit(context.now, backlogs);
        (context.admission).set_store_rate(context.uploads.compute_append_rate(context.now));
        if context.uploads.get_limit() != previous_limit {
            context.sessions.expire_peer_heartbeats();
        }
    }

    /// A quiescent replica adds nothing to these gauges.
    fn update_statistics(&mut self) {
        self.sweep.statistics = NodeStatistics::default();
        self.sweep.statistics.load.unverified_count = self.hibernating.count_unverified() as u32;
        for replica in self.replicas.iter_nonquiescent() {
            replica.add_statistics(self.context.now, &mut self.sweep.statistics);
        }
    }

    fn save_due_commits(&mut self) {
        let (now, saves) = (self.context.now, &mut self.context.commit_saves);
        let due_saves = std::iter::from_fn(|| saves.pop_front_if(|(deadline, _)| *deadline <= now));
        let timelines = Vec::from_iter(due_saves.map(|(_, timeline)| timeline));
        let indexes = self.replicas.find_indexes(timelines.iter().copied());
        self.replicas.update_each(&indexes, |replica| {
            replica.run_scheduled_save(&mut self.context)
        });
    }

    /// Runs the probes that have become due within the last `tick_gap`, which cannot wait for a sweep.
    /// During a prolonged sweep it covers only some replicas, and the others need tail recovery.
    fn probe_silent_writers(&mut self, tick_gap: Duration) {
        let slice_count = (self.sweep.ticks.len() / TICKS_PER_SWEEP).max(1);
        let timelines: Vec<_> = self
            .replicas
            .iter_nonquiescent_in(Slice::new(self.sweep.tick_count, slice_count))
            .filter(|replica| replica.is_probe_due(&self.context, tick_gap))
            .map(|replica| replica.spec.id)
            .collect();
        for timeline in timelines {
            self.update_replica(timeline, |replica, context| replica.probe_peers(context));
        }
    }

    fn maintain_replicas(&mut self) {
        if self.context.exclusion.take_generation_change() {
            let is_due =
                |replica: &Replica| replica.find_due_state_transfer(&self.context).is_some();
            self.replicas
                .update_matching(is_due, Replica::request_maintenance);
        }
        let slice = self.select_sweep_slice();
        self.sweep.tick_count += 1;
        let indexes = self.replicas.list_nonquiescent(slice);
        self.replicas.update_each(&indexes, |replica| {
            replica.run_maintenance(&mut self.context)
        });
        self.maintain_hibernation(self.get_hibernation_slice());
        let sweep = &mut self.sweep;
        (sweep.unstreamed).review_replicas(&mut self.context, &self.replicas, sweep.tick_count);
        if slice.number + 1 < slice.count {
            if self.replicas.get_count() > MAX_REPORTS_PER_SWEEP {
                self.publish_reports();
            }
            return;
        }
        debug_assert!(
            self.replicas
                .check_quiescent(|replica| !replica.needs_catch_up(&self.context))
        );
        debug_assert_eq!(
            self.context.stream_count as usize,
            self.replicas
                .iter_replicas()
                .map(Replica::get_stream_count)
                .chain(self.context.iter_parked_stream_counts())
                .sum::<usize>()
        );
        self.update_statistics();
        self.context.uncommitted_bytes = self.sweep.statistics.uncommitted_bytes;
        self.finish_recovery();
        self.update_upload_limit();
        self.publish_reports();
    }

    fn select_sweep_slice(&mut self) -> Slice {
        let (tick, ticks) = (self.sweep.tick_count, &mut self.sweep.ticks);
        if !ticks.contains(&tick) {
            let count = (self.replicas.count_nonquiescent()).div_ceil(MAX_REPLICAS_PER_TICK);
            *ticks = tick..tick + count.max(1).next_multiple_of(TICKS_PER_SWEEP);
        }
        Slice::new(tick - ticks.start, ticks.len())
    }

    /// A sweep takes at most a quarter of a short delay, within which replicas notify their peers.
    fn get_hibernation_slice(&self) -> Slice {
        let delay = self.context.settings.hibernation_delay.unwrap_or_default();
        let tick_count = delay.div_duration_f32(4 * TICK_INTERVAL) as usize;
        let tick_count = tick_count.clamp(TICKS_PER_SWEEP, MAX_TICKS_PER_HIBERNATION_SWEEP);
        Slice::new(self.sweep.tick_count - 1, tick_count)
    }

    /// Publishes the slices of the ticks since the last call.
    fn publish_reports(&mut self) {
        let sweep_duration = TICK_INTERVAL * TICKS_PER_SWEEP as u32;
        let sweep_count = self
            .context
            .settings
            .report_interval
            .div_duration_f32(sweep_duration);
        let slice_count = TICKS_PER_SWEEP * sweep_count.round().max(1.0) as usize;
        let tick_count = self.sweep.tick_count;
        for tick in std::mem::replace(&mut self.sweep.reported_tick_count, tick_count)..tick_count {
            let indexes = self.replicas.take_unreported(Slice::new(tick, slice_count));
            self.replicas.update_each(&indexes, |replica| {
                replica.publish_progress(&mut self.context)
            });
        }
        if tick_count % slice_count == TICKS_PER_SWEEP % slice_count {
            let load = self.get_statistics().load;
            self.context.actions.push_back(Action::PublishLoad(load));
        }
    }
}

/// A tenant learns nothing of other tenants, except that its consumer should checkpoint.
fn restrict_load(load: NodeLoad, role: SessionRole) -> NodeLoad {
    match role {
        SessionRole::Client { tenant: Some(_) } => NodeLoad::default(),
        SessionRole::Consumer {
            tenant: Some(_), ..
        } => NodeLoad {
            disk_used_bytes: load.needs_checkpoint().into(),
            ..NodeLoad::default()
        },
        _ => load,
    }
}
