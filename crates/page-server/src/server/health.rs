//! What a page server tells its health monitor.

use std::time::Duration;

use walbroker_core::Instant;
use walbroker_health::{Cause, FollowerLagTracker, PageServerFacts, ProcessFacts, StallTracker};

use super::Server;

/// Since when every inspection has found each problem.
#[derive(Default)]
pub(super) struct ProblemTimes {
    paused: Option<Instant>,
    unclaimed: Option<Instant>,
    isolated: Option<Instant>,
    streams: StallTracker,
    followers: FollowerLagTracker,
}

impl Server {
    pub(super) fn inspect_health(&self, times: &mut ProblemTimes) -> ProcessFacts {
        let now = self.clock.now();
        let track_problem = |start_time: &mut Option<Instant>, is_present: bool| {
            *start_time = is_present.then(|| start_time.unwrap_or(now));
            start_time.map_or(Duration::ZERO, |time| now - time)
        };
        let (replay, has_unclaimed_shard) = (
            self.shards.get_replay(),
            self.shards.count_unclaimed_shards() > 0,
        );
        let facts = PageServerFacts {
            paused_duration: track_problem(&mut times.paused, replay.get_paused_count(false) > 0),
            unclaimed_duration: track_problem(&mut times.unclaimed, has_unclaimed_shard),
            isolated_duration: track_problem(&mut times.isolated, self.consumer.is_isolated()),
            pending_checkpoint_duration: replay.get_pending_duration(now),
            max_run_count: self.find_max_run_count(),
        };
        let mut damages = self.shared.lost_snapshots.list_errors();
        damages.extend(self.find_lost_checkpoint());
        damages.extend(
            (self.shards.iter_damaged_shards()).map(|(shard, error)| (shard, error.to_owned())),
        );
        let condition = damages.first_key_value().map(|(shard, error)| {
            let detail = match damages.len() {
                1 => format!("shard {shard}: {error}"),
                count => format!("{count} shards, such as {shard}: {error}"),
            };
            (Cause::CheckpointDamaged, detail)
        });
        let backlog = (self.consumer.iter_backlog())
            .filter(|&(timeline, _)| self.consumer.is_follower(timeline))
            .filter_map(|(timeline, lsn)| Some((timeline, replay.get_applied_lsn(timeline)?, lsn)));
        let follower_lag = times.followers.find_lag(now, backlog);
        ProcessFacts {
            conditions: condition.into_iter().chain(follower_lag).collect(),
            page_server: Some(facts),
            stream_problems: (times.streams).find_stalls(now, self.consumer.iter_waiting_streams()),
            ..ProcessFacts::default()
        }
    }
}
