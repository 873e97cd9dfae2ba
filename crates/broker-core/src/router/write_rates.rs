//! Write rates, as the difference between two scans. Routing keeps no rate, and so pays nothing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use walbroker_core::progress::{NodeRole, TimelineView};
use walbroker_core::{ClusterId, Instant, Lsn, TimelineId};

/// Spans two of a node's reports.
const MIN_RATE_PERIOD: Duration = Duration::from_secs(2);
/// An older snapshot would hide what has changed since.
const MAX_RATE_PERIOD: Duration = Duration::from_secs(15);
/// Bounds the snapshots that any number of viewers cause.
const MIN_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(1);

/// The commit LSNs that one scan has seen.
#[derive(Clone, Debug)]
pub struct CommitSnapshot {
    cluster: ClusterId,
    time: Instant,
    /// By the index of the topic, which another timeline may have in a later snapshot.
    positions: Vec<Option<(TimelineId, Lsn)>>,
}

impl CommitSnapshot {
    /// Creates the snapshot of a scan that starts at `now`.
    pub fn new(cluster: ClusterId, now: Instant) -> Self {
        Self {
            cluster,
            time: now,
            positions: Vec::new(),
        }
    }

    /// `index` rises with each call. A replica that rebuilds its log writes nothing new.
    pub(super) fn add_timeline(&mut self, index: usize, view: &TimelineView) {
        let reports = view.reports.iter().map(|view| &view.report);
        let replicas = reports.filter(|it| it.role == NodeRole::LogNode && it.progress.is_verified);
        let lsn = replicas.map(|report| report.progress.commit_lsn).max();
        self.positions.resize(index, None);
        self.positions.push(lsn.map(|lsn| (view.timeline, lsn)));
    }

    /// Returns the bytes per second since `baseline`, if both snapshots have the timeline.
    pub(super) fn compute_write_rate(&self, index: usize, baseline: &Self) -> Option<u64> {
        let (timeline, lsn) = self.positions[index]?;
        let (old_timeline, old_lsn) = (*baseline.positions.get(index)?)?;
        let seconds = (self.time - baseline.time).as_secs_f64();
        (timeline == old_timeline).then(|| ((lsn - old_lsn) as f64 / seconds).ceil() as u64)
    }
}

/// The snapshots of the recent scans, the oldest first.
#[derive(Debug, Default)]
pub struct CommitHistory(VecDeque<Arc<CommitSnapshot>>);

impl CommitHistory {
    /// Returns the newest snapshot of `cluster` that is old enough, and drops the outdated ones.
    pub fn find_baseline(
        &mut self,
        cluster: ClusterId,
        now: Instant,
    ) -> Option<Arc<CommitSnapshot>> {
        self.0.retain(|it| now - it.time <= MAX_RATE_PERIOD);
        let is_usable =
            |it: &&Arc<CommitSnapshot>| it.cluster == cluster && now - it.time >= MIN_RATE_PERIOD;
        let baseline = self.0.iter().rfind(is_usable)?.clone();
        self.0
            .retain(|it| it.cluster != cluster || it.time >= baseline.time);
        Some(baseline)
    }

    /// Keeps the `snapshot` of a complete scan, unless a recent one exists.
    pub fn add_snapshot(&mut self, snapshot: CommitSnapshot) {
        let is_recent = |it: &Arc<CommitSnapshot>| {
            it.cluster == snapshot.cluster && snapshot.time - it.time < MIN_SNAPSHOT_INTERVAL
        };
        if !self.0.iter().any(is_recent) {
            self.0.push_back(Arc::new(snapshot));
        }
    }
}
