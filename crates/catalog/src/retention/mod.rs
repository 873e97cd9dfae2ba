//! Retention: which log has expired, and the policies that expire it by age.
//!
//! A timeline's `archive_start_lsn` is the only fact that permits the deletion of a live timeline's
//! segments. It is a segment boundary, and falls only in [`Catalog::plan_recovery`].
//!
//! An [`Expiry`] rests on two kinds of limits. Those in the log's progress only rise, so its author
//! applies them. Those in the catalog can fall at any time, so the commit applies them again. An
//! expiry therefore needs no conflict with any other change, and a late copy of it is harmless.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use walbroker_core::progress::Progress;
use walbroker_core::protocol::ReplicaState;
use walbroker_core::{CatalogVersion, Lsn, SegmentIndex, TenantId, TimelineId, define_message};

use super::tables::compute_map_changes;
use super::{Catalog, CatalogError, ConsumerSpec, TimelineSpec};

/// How long a timeline's log stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetentionPolicy {
    /// `None` keeps everything.
    pub max_age_seconds: Option<u64>,
}

define_message!(RetentionPolicy { max_age_seconds = 1 });

impl RetentionPolicy {
    /// Returns the age from which a segment expires.
    pub fn get_max_age(self) -> Option<Duration> {
        self.max_age_seconds.map(Duration::from_secs)
    }
}

/// The timelines to which a policy applies. The narrowest scope with a policy decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RetentionScope {
    Cluster,
    Tenant(TenantId),
    Timeline(TimelineId),
}

impl RetentionScope {
    /// Returns whether `spec` lies in the scope.
    pub fn contains(self, spec: &TimelineSpec) -> bool {
        match self {
            Self::Cluster => true,
            Self::Tenant(tenant) => spec.tenant == tenant,
            Self::Timeline(timeline) => spec.id == timeline,
        }
    }
}

impl fmt::Display for RetentionScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster => write!(formatter, "the cluster"),
            Self::Tenant(tenant) => write!(formatter, "tenant {tenant}"),
            Self::Timeline(timeline) => write!(formatter, "timeline {timeline}"),
        }
    }
}

/// A request to raise `archive_start_lsn`, from [`Catalog::plan_expiry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expiry {
    pub timeline: TimelineId,
    /// Within the limits of the log's progress.
    pub lsn: Lsn,
    /// The consumer whose durable LSN has limited `lsn`. With another, the expiry has no effect.
    pub consumer: ConsumerSpec,
    /// The last change of that consumer. It tells one that has left and returned from one that has stayed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub consumer_version: Option<CatalogVersion>,
    /// The age that the log below `lsn` has, if that is the reason. Under a policy that keeps it
    /// longer, the expiry has no effect.
    pub age_seconds: Option<u64>,
}

/// What keeps a part of the log from expiring.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExpiryLimit {
    /// The last stored segment stays, with everything after it.
    LastSegment,
    /// The consumer's durable LSN.
    Consumer,
    /// A hold of the timeline, or of a PostgreSQL timeline that it continues.
    Hold { timeline: TimelineId, name: String },
    /// A branch that reads the log. If it is deleted, its own branches do.
    Branch(TimelineId),
    /// A branch with a page server keeps its inherited log until a segment above the fork expires.
    InheritedPages,
}

impl fmt::Display for ExpiryLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LastSegment => write!(formatter, "the last stored segment always stays"),
            Self::Consumer => write!(formatter, "its consumer has not made more durable"),
            Self::Hold { timeline, name } => {
                write!(
                    formatter,
                    "hold {name} of timeline {timeline} keeps the rest"
                )
            }
            Self::InheritedPages => {
                write!(
                    formatter,
                    "a branch with pages expires only beyond its fork"
                )
            }
            Self::Branch(timeline) => {
                write!(formatter, "branch {timeline} or its branches need the rest")
            }
        }
    }
}

impl Catalog {
    /// Returns the first readable LSN of `spec`. That of a branch can lie below its `start_lsn`.
    pub fn get_archive_start_lsn(&self, spec: &TimelineSpec) -> Lsn {
        let lsn = self.tables.archive_starts.get(&spec.id).copied();
        lsn.or_else(|| Some(self.get_branch(spec.id)?.first_lsn))
            .unwrap_or(spec.start_lsn)
    }

    /// Returns the first segment of `spec` that has not expired, and that is not an ancestor's object.
    pub fn get_first_own_segment(&self, spec: &TimelineSpec) -> SegmentIndex {
        let first_written = spec.segment_size.get_index(spec.start_lsn);
        self.get_first_segment(spec).max(first_written)
    }

    /// Returns the first segment of `spec` that has not expired.
    pub fn get_first_segment(&self, spec: &TimelineSpec) -> SegmentIndex {
        spec.segment_size
            .get_index(self.get_archive_start_lsn(spec))
    }

    /// Returns the policy that is set for exactly `scope`.
    pub fn get_retention_policy(&self, scope: RetentionScope) -> Option<RetentionPolicy> {
        let tables = &self.tables;
        match scope {
            RetentionScope::Cluster => tables.cluster_policy.get(&()),
            RetentionScope::Tenant(tenant) => tables.tenant_policies.get(&tenant),
            RetentionScope::Timeline(timeline) => tables.timeline_policies.get(&timeline),
        }
        .copied()
    }

    /// Returns the policy that decides for `scope`, and where it is set. A timeline that the catalog
    /// lacks has no tenant.
    pub fn find_effective_policy(
        &self,
        scope: RetentionScope,
    ) -> Option<(RetentionScope, RetentionPolicy)> {
        let get_parent = |scope: &RetentionScope| match *scope {
            RetentionScope::Cluster => None,
            RetentionScope::Tenant(_) => Some(RetentionScope::Cluster),
            RetentionScope::Timeline(timeline) => {
                Some(RetentionScope::Tenant(self.get_timeline(timeline)?.tenant))
            }
        };
        std::iter::successors(Some(scope), get_parent)
            .find_map(|scope| Some((scope, self.get_retention_policy(scope)?)))
    }

    /// Returns the age from which the segments of `timeline` expire.
    pub fn find_max_age(&self, timeline: TimelineId) -> Option<Duration> {
        let (_, policy) = self.find_effective_policy(RetentionScope::Timeline(timeline))?;
        policy.get_max_age()
    }

    /// Returns the scopes whose policy differs from `previous`.
    pub fn list_policy_changes(&self, previous: &Self) -> Vec<RetentionScope> {
        let (old, new) = (&previous.tables, &self.tables);
        let cluster = compute_map_changes(&old.cluster_policy, &new.cluster_policy);
        let tenants = compute_map_changes(&old.tenant_policies, &new.tenant_policies);
        let timelines = compute_map_changes(&old.timeline_policies, &new.timeline_policies);
        let to_tenant = |&(tenant, _): &_| RetentionScope::Tenant(tenant);
        let to_timeline = |&(timeline, _): &_| RetentionScope::Timeline(timeline);
        let cluster = cluster.iter().map(|_| RetentionScope::Cluster);
        cluster
            .chain(tenants.iter().map(to_tenant))
            .chain(timelines.iter().map(to_timeline))
            .collect()
    }

    /// Returns whether a replica that has `consumer` at catalog `version` has applied the last consumer
    /// change of `spec`. Otherwise its `page_durable_lsn` is that of an earlier consumer.
    pub fn is_consumer_current(
        &self,
        spec: &TimelineSpec,
        consumer: ConsumerSpec,
        version: CatalogVersion,
    ) -> bool {
        consumer == spec.consumer && self.get_consumer_version(spec.id) <= Some(version)
    }

    /// Applies [`Self::is_consumer_current`] to a replica's answer.
    pub fn has_current_consumer(&self, spec: &TimelineSpec, state: &ReplicaState) -> bool {
        let consumer = state
            .external_consumer
            .map_or(spec.consumer, ConsumerSpec::External);
        let version = CatalogVersion(state.catalog_version.unwrap_or_default());
        self.is_consumer_current(spec, consumer, version)
    }

    /// Returns the expiry of the whole segments below `before_lsn`, and what has lowered it. `progress`
    /// is that of any replica with the current consumer, however old, or the maximum of several.
    pub fn plan_expiry(
        &self,
        spec: &TimelineSpec,
        progress: &Progress,
        before_lsn: Lsn,
    ) -> (Expiry, Option<ExpiryLimit>) {
        // The last segment shows a repair where the log ends, even if every disk is lost.
        let last_segment_lsn = Lsn(progress.uploaded_lsn.0.saturating_sub(1));
        // Until it reports a byte above the fork, a branch's consumer may still read inherited ones.
        let durable_lsn = Some(progress.page_durable_lsn).filter(|&lsn| lsn > spec.start_lsn);
        let released_lsn =
            spec.get_released_lsn(durable_lsn.unwrap_or_default(), progress.uploaded_lsn);
        let limits = [
            (last_segment_lsn, ExpiryLimit::LastSegment),
            (released_lsn, ExpiryLimit::Consumer),
        ];
        let start_lsn = self.get_archive_start_lsn(spec);
        let to_boundary = |lsn| spec.segment_size.round_down(lsn).max(start_lsn);
        let (mut lsn, mut cause) = (to_boundary(before_lsn), None);
        for (limit_lsn, limit) in self.find_catalog_limit(spec).into_iter().chain(limits) {
            if to_boundary(limit_lsn) < lsn {
                (lsn, cause) = (to_boundary(limit_lsn), Some(limit));
            }
        }
        if lsn > start_lsn && !can_have_snapshot(spec, lsn) {
            (lsn, cause) = (start_lsn, Some(ExpiryLimit::InheritedPages));
        }
        let expiry = Expiry {
            timeline: spec.id,
            lsn,
            consumer: spec.consumer,
            consumer_version: self.get_consumer_version(spec.id),
            age_seconds: None,
        };
        (expiry, cause)
    }

    /// Returns the lowest LSN that an entry of the catalog needs. Every kind of entry that pins log
    /// belongs here, and must refuse to pin an LSN below [`Self::get_archive_start_lsn`].
    fn find_catalog_limit(&self, spec: &TimelineSpec) -> Option<(Lsn, ExpiryLimit)> {
        let pin = self.find_lowest_pin(spec.id);
        // The recovery of a base backup reads all later timelines of its lineage.
        let get_predecessor = |&timeline: &TimelineId| Some(self.get_link(timeline)?.predecessor);
        std::iter::successors(Some(spec.id), get_predecessor)
            .flat_map(|timeline| {
                self.list_holds(timeline).into_iter().map(move |hold| {
                    let lsn = if timeline == spec.id {
                        hold.lsn
                    } else {
                        spec.start_lsn
                    };
                    let name = hold.name;
                    (lsn, ExpiryLimit::Hold { timeline, name })
                })
            })
            .chain(pin.map(|(lsn, branch)| (lsn, ExpiryLimit::Branch(branch))))
            .min_by_key(|(lsn, _)| *lsn)
    }

    /// Applies as much of `expiry` as the catalog now permits. It never fails, so the expiries of
    /// many timelines can share a proposal.
    pub(super) fn expire_log(&mut self, expiry: Expiry) {
        let Some(spec) = self.get_timeline(expiry.timeline) else {
            return;
        };
        let is_old_enough = |age_seconds| {
            self.find_max_age(spec.id)
                .is_some_and(|max_age| Duration::from_secs(age_seconds) >= max_age)
        };
        let has_same_consumer = spec.consumer == expiry.consumer
            && self.get_consumer_version(spec.id) == expiry.consumer_version;
        if !has_same_consumer || !expiry.age_seconds.is_none_or(is_old_enough) {
            return;
        }
        let limit = self.find_catalog_limit(&spec);
        let lsn = limit.map_or(expiry.lsn, |(lsn, _)| lsn.min(expiry.lsn));
        let lsn = spec.segment_size.round_down(lsn);
        let previous_lsn = self.get_archive_start_lsn(&spec);
        // The author has had a page snapshot stored at `expiry.lsn`, and at no lower LSN.
        let has_snapshot = lsn == expiry.lsn && can_have_snapshot(&spec, lsn);
        if lsn > previous_lsn && (has_snapshot || !matches!(spec.consumer, ConsumerSpec::Shard(_)))
        {
            self.tables.archive_starts.insert(expiry.timeline, lsn);
            self.release_pins(&spec, previous_lsn);
        }
    }

    pub(super) fn set_retention_policy(
        &mut self,
        scope: RetentionScope,
        policy: Option<RetentionPolicy>,
    ) -> Result<(), CatalogError> {
        if policy.is_some_and(|policy| policy.max_age_seconds == Some(0)) {
            return Err(CatalogError::ZeroMaxAge);
        }
        if let RetentionScope::Timeline(timeline) = scope {
            self.require_timeline(timeline)?;
        }
        let tables = &mut self.tables;
        match scope {
            RetentionScope::Cluster => {
                tables.cluster_policy = tables.cluster_policy.alter(|_| policy, ());
            }
            RetentionScope::Tenant(tenant) => {
                tables.tenant_policies = tables.tenant_policies.alter(|_| policy, tenant);
            }
            RetentionScope::Timeline(timeline) => {
                tables.timeline_policies = tables.timeline_policies.alter(|_| policy, timeline);
            }
        }
        Ok(())
    }

    /// Keeps the policy of each live timeline that only one of `histories` has.
    pub(super) fn merge_timeline_policies(&mut self, [first, second]: [&Self; 2]) {
        for (history, other) in [(first, second), (second, first)] {
            for (&timeline, &policy) in &history.tables.timeline_policies {
                if self.get_timeline(timeline).is_none() {
                    self.tables.timeline_policies.remove(&timeline);
                } else if other.get_timeline(timeline).is_none() {
                    self.tables.timeline_policies.insert(timeline, policy);
                }
            }
        }
    }

    /// Takes the higher `archive_start_lsn` of both histories, except for a shard's timeline: its
    /// checkpoint has returned to that of `restored`, and needs the log from there on.
    pub(super) fn merge_retention(&mut self, restored: &Self, known: &Self) {
        self.tables.archive_starts.clear();
        for (history, is_restored) in [(restored, true), (known, false)] {
            for (&timeline, &lsn) in &history.tables.archive_starts {
                if let Some(spec) = self.get_timeline(timeline)
                    && (is_restored || !matches!(spec.consumer, ConsumerSpec::Shard(_)))
                    && lsn > self.get_archive_start_lsn(&spec)
                {
                    self.tables.archive_starts.insert(timeline, lsn);
                }
            }
        }
    }
}

/// A page snapshot belongs to the timeline that has written the byte before it, whose expiry and deletion
/// decide how long it stays. Other consumers need none.
fn can_have_snapshot(spec: &TimelineSpec, lsn: Lsn) -> bool {
    lsn > spec.start_lsn || !matches!(spec.consumer, ConsumerSpec::Shard(_))
}

#[cfg(test)]
mod tests;
