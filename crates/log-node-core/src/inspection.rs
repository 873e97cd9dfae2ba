//! What a log node tells its health monitor. Nothing here runs for an append or a report.

use std::collections::BTreeMap;

use walbroker_catalog::TimelineSpec;
use walbroker_core::peer_table::PeerState;
use walbroker_core::progress::Progress;
use walbroker_core::protocol::Refusal;
use walbroker_core::{Instant, Membership, NodeId, TimelineId};
use walbroker_health::{Cause, Finding, LogNodeFacts, ReplicaDetail, TailReference};

use super::LogNode;
use super::replica::Replica;
use crate::streaming::streams::Streams;

/// Limits a report to about 150 KB.
const MAX_REPORTED_MOVE_COUNT: usize = 1024;

/// The findings that explain a refusal better than the replica's positions do.
const ROOT_CAUSES: [Cause; 4] = [
    Cause::DiskFilled,
    Cause::ClockSkew,
    Cause::StoreFailing,
    Cause::StoreUnconfirmed,
];

impl LogNode {
    /// Samples the conditions whose duration matters. The driver calls it before each
    /// [`Self::inspect_health`].
    pub fn update_observations(&mut self, now: Instant) {
        self.review_ingestions();
        let observations = &mut self.context.observations;
        observations.expire_failures(now, self.context.disk.get_write_start());
        observations.sample_consumers(now, |timeline| {
            self.replicas
                .get_replica(timeline)
                .is_some_and(Replica::is_awaiting_consumer)
        });
    }

    /// Finds the replicas with a problem, and describes those of `timelines`. The caller fills in
    /// `configured_budget_bytes`.
    pub fn inspect_health(&self, now: Instant, timelines: &[TimelineId]) -> LogNodeFacts {
        let (context, statistics) = (&self.context, self.get_statistics());
        let stall_start = context
            .disk
            .get_write_start()
            .filter(|_| context.is_disk_stalled());
        let find_problems = |replica: &Replica| replica.iter_problems(context);
        let mut replica_problems: Vec<_> =
            if Replica::may_refuse_quiescent(context, statistics.retained_bytes) {
                self.replicas
                    .iter_replicas()
                    .flat_map(find_problems)
                    .collect()
            } else {
                self.replicas
                    .iter_nonquiescent()
                    .flat_map(find_problems)
                    .collect()
            };
        for timeline in context.archiver.audits.iter_missing(now) {
            replica_problems.push((timeline, Cause::TailMissing, String::new()));
        }
        for timeline in context.archiver.iter_mismatches() {
            let detail = "a partial segment".to_owned();
            replica_problems.push((timeline, Cause::SegmentMismatch, detail));
        }
        let observations = &context.observations;
        for (timeline, detail) in observations.iter_read_failures() {
            replica_problems.push((timeline, Cause::ReadsFailing, detail));
        }
        replica_problems.extend(timelines.iter().filter_map(|&timeline| {
            let refusal = self
                .replicas
                .get_replica(timeline)?
                .find_rate_refusal(context)?;
            Some((timeline, Cause::RateLimited, refusal.to_string()))
        }));
        LogNodeFacts {
            load: statistics.load,
            configured_budget_bytes: statistics.load.disk_budget_bytes,
            stalled_write_duration: stall_start.map(|start| now - start),
            slow_write_duration: observations.slow_write.map(|(_, duration)| duration),
            max_upload_wait: statistics.max_upload_wait,
            is_upload_limited: context.uploads.is_limit_exceeded(),
            replica_problems,
            limited_tenants: context.admission.tenants.list_limited_tenants(context.now),
            replicas: timelines
                .iter()
                .filter_map(|&timeline| self.build_replica_detail(timeline))
                .collect(),
            groups: self.hibernating.list_group_summaries(),
            tails: None,
            uncompared_timelines: Vec::new(),
            is_excluded: statistics.is_excluded,
            unconfirmed_peers: context.list_unconfirmed_peers(),
            silent_peers: self.list_silent_peers(now),
            moves: observations
                .moving_timelines
                .iter()
                .filter_map(|&timeline| Some((timeline, self.get_membership(timeline)?)))
                .filter(|(_, membership)| {
                    !membership
                        .iter_peers(context.node)
                        .all(|peer| context.is_peer_alive(peer))
                })
                .take(MAX_REPORTED_MOVE_COUNT)
                .collect(),
            absent_ingestions: self.list_absent_ingestions(now, timelines),
            unstreamed_timelines: (self.sweep.unstreamed)
                .iter_stalled_replicas(now, &self.replicas)
                .map(|replica| (replica.spec.id, replica.spec.membership.members))
                .collect(),
            unconsumed_timelines: observations
                .iter_unconsumed(now)
                .filter_map(|timeline| Some((timeline, self.get_membership(timeline)?.members)))
                .collect(),
        }
    }

    /// Returns the timelines whose replica holds a committed segment that it has not found in the store.
    pub fn list_uncompared_timelines(&self) -> Vec<TimelineId> {
        self.replicas
            .iter_replicas()
            .filter(|replica| replica.has_uncompared_segment())
            .map(|replica| replica.spec.id)
            .collect()
    }

    /// Returns what the replica of `timeline` would publish, if it hibernates. It does not wake.
    pub fn find_idle_report(&self, timeline: TimelineId) -> Option<(TimelineSpec, Progress)> {
        let spec = self
            .hibernating
            .get_record(timeline)?
            .decode_metadata()
            .spec;
        Some((spec, self.find_hibernating_progress(timeline)?))
    }

    fn build_replica_detail(&self, timeline: TimelineId) -> Option<ReplicaDetail> {
        if let Some(replica) = self.replicas.get_replica(timeline) {
            return Some(replica.build_detail());
        }
        let (spec, _) = self.find_idle_report(timeline)?;
        let streams = self.context.parked_streams.get(&timeline);
        Some(ReplicaDetail {
            spec,
            consumer_node: self
                .applied_catalog
                .as_ref()?
                .get_consumer_node(spec.consumer),
            stream_epoch: streams.map(Streams::get_epoch).unwrap_or_default(),
            is_streaming: streams.is_some_and(Streams::is_leased),
            is_hibernating: true,
        })
    }

    fn get_membership(&self, timeline: TimelineId) -> Option<Membership> {
        Some(self.replicas.get_replica(timeline)?.spec.membership)
    }

    fn list_silent_peers(&self, now: Instant) -> Vec<NodeId> {
        let context = &self.context;
        context
            .peers
            .iter_peers()
            .map(|(peer, _)| peer)
            .filter(|&peer| peer != context.node && context.writer.get_links().is_requested(peer))
            .filter(|&peer| context.peers.get_state(now, peer) == PeerState::Dead)
            .collect()
    }

    /// Lists the tail objects that the replicas refer to. It visits every replica.
    pub fn list_tail_references(&self) -> Vec<TailReference> {
        let mut references = BTreeMap::new();
        for replica in self.replicas.iter_replicas() {
            for extent in replica.log.get_extents() {
                let reference = references.entry(extent.tail).or_insert(TailReference {
                    tail: extent.tail,
                    payload_bytes: extent.object_bytes,
                    timelines: Default::default(),
                    ranges: Default::default(),
                });
                reference.timelines.insert(replica.spec.id);
                let range = reference.ranges.entry(replica.spec.id);
                range.or_insert(extent.range.clone()).end = extent.range.end;
            }
        }
        references.into_values().collect()
    }

    /// Lets refusals name the root cause among the node's current `findings`.
    pub fn handle_findings(&mut self, findings: &[Finding]) {
        self.context.offloads.is_disk_filled = findings
            .iter()
            .any(|finding| finding.has_cause(Cause::DiskFilled));
        let root_finding = (ROOT_CAUSES.iter())
            .find_map(|&cause| findings.iter().find(|finding| finding.has_cause(cause)));
        self.context.refusal_cause = root_finding.map(|finding| {
            let (node, summary) = (self.context.node, &finding.summary);
            format!("on log node {node}, {summary}").into()
        });
    }

    /// Returns the LSN below which each replica has left its log to the store, unless it has freed no byte.
    /// That of an awake replica omits the offloaded bytes, which it audits itself.
    pub fn list_discarded_lsns(&self) -> Vec<(TimelineId, walbroker_core::Lsn)> {
        let awake = self
            .replicas
            .iter_replicas()
            .map(|replica| (replica.spec, replica.build_progress().start_lsn));
        let hibernating = self.hibernating.iter_trimmed_records().map(|record| {
            let replica = record.unpack();
            (replica.metadata.spec, replica.stored_range.start)
        });
        let lsns = awake.chain(hibernating);
        lsns.filter_map(|(spec, lsn)| (lsn > spec.start_lsn).then_some((spec.id, lsn)))
            .collect()
    }

    /// Returns how many appends the node has refused for retention, and delayed.
    pub fn get_refusal_counts(&self) -> RefusalCounts {
        self.context.refusal_counts
    }

    /// Returns whether a change waits for the next group commit.
    pub fn has_unwritten_changes(&self) -> bool {
        !self.context.disk.open_batch.replicas.is_empty()
    }
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RefusalCounts {
    pub retention_count: u64,
    pub backpressure_count: u64,
}

impl RefusalCounts {
    pub(super) fn add_refusal(&mut self, refusal: &Refusal) {
        self.retention_count += u64::from(matches!(refusal, Refusal::RetentionExceeded { .. }));
        self.backpressure_count += u64::from(refusal.is_backpressure());
    }
}
