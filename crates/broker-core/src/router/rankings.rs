//! The timelines and the tenants with the highest value of each metric.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;
use walbroker_core::progress::{LagMetric, TimelineView};
use walbroker_core::{TenantId, TimelineId};

/// What a ranking is ordered by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Metric {
    Lag(LagMetric),
    /// Committed bytes per second.
    WriteRate,
}

impl Metric {
    const COUNT: usize = LagMetric::ALL.len() + 1;

    fn to_index(self) -> usize {
        match self {
            Self::Lag(metric) => metric as usize,
            Self::WriteRate => Self::COUNT - 1,
        }
    }
}

/// A value for each [`Metric`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Metrics([u64; Metric::COUNT]);

impl Metrics {
    pub(super) fn new(view: &TimelineView, write_rate: u64) -> Self {
        let [retained, upload, delivery] = LagMetric::ALL.map(|metric| view.get_lag_bytes(metric));
        Self([retained, upload, delivery, write_rate])
    }

    /// Returns the bytes, or the bytes per second, of `metric`.
    pub fn get_value(&self, metric: Metric) -> u64 {
        self.0[metric.to_index()]
    }

    fn add_metrics(&mut self, other: Self) {
        for (sum, value) in self.0.iter_mut().zip(other.0) {
            *sum = sum.saturating_add(value);
        }
    }
}

/// A timeline, as the scan has seen it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RankedTimeline {
    pub timeline: TimelineId,
    pub tenant: Option<TenantId>,
    pub metrics: Metrics,
}

/// The sums over one tenant's timelines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RankedTenant {
    pub tenant: TenantId,
    pub timeline_count: u64,
    pub metrics: Metrics,
}

/// The result of a scan so far.
#[derive(Clone, Debug, Default)]
pub struct Rankings {
    limit: usize,
    /// The sums over all timelines.
    pub totals: Metrics,
    worst: [BinaryHeap<Reverse<(u64, RankedTimeline)>>; Metric::COUNT],
    tenants: Option<FxHashMap<TenantId, RankedTenant>>,
}

impl Rankings {
    pub(super) fn new(limit: usize) -> Self {
        Self {
            limit,
            ..Self::default()
        }
    }

    /// Ranks the tenants too, which costs a hash lookup per timeline.
    pub fn include_tenants(&mut self) {
        self.tenants.get_or_insert_default();
    }

    /// Iterates over the timelines with the highest values, in no particular order.
    pub fn iter_timelines(&self, metric: Metric) -> impl Iterator<Item = RankedTimeline> {
        let worst = &self.worst[metric.to_index()];
        worst.iter().map(|Reverse((_, timeline))| *timeline)
    }

    /// Returns the tenants with the highest sums, the highest first.
    pub fn list_tenants(&self, metric: Metric) -> Vec<RankedTenant> {
        let get_key = |it: &&RankedTenant| (Reverse(it.metrics.get_value(metric)), it.tenant);
        let mut tenants = Vec::from_iter(self.tenants.iter().flat_map(FxHashMap::values));
        if tenants.len() > self.limit {
            tenants.select_nth_unstable_by_key(self.limit, get_key);
            tenants.truncate(self.limit);
        }
        tenants.sort_unstable_by_key(get_key);
        tenants.into_iter().copied().collect()
    }

    pub(super) fn add_timeline(
        &mut self,
        timeline: TimelineId,
        tenant: Option<TenantId>,
        metrics: Metrics,
    ) {
        self.totals.add_metrics(metrics);
        let entry = RankedTimeline {
            timeline,
            tenant,
            metrics,
        };
        for (worst, value) in self.worst.iter_mut().zip(metrics.0) {
            let candidate = Reverse((value, entry));
            if worst.len() < self.limit {
                worst.push(candidate);
            } else if let Some(mut lowest) = worst.peek_mut()
                && candidate < *lowest
            {
                *lowest = candidate;
            }
        }
        if let (Some(tenants), Some(tenant)) = (&mut self.tenants, tenant) {
            let sums = tenants.entry(tenant).or_default();
            (sums.tenant, sums.timeline_count) = (tenant, sums.timeline_count + 1);
            sums.metrics.add_metrics(metrics);
        }
    }
}
