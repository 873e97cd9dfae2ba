//! What a node concludes about itself.

use std::collections::BTreeMap;
use std::time::Duration;

use bytesize::ByteSize;
use rustc_hash::FxHashMap;
use walbroker_core::progress::NodeLoad;
use walbroker_core::storage::has_compaction_backlog;
use walbroker_core::timeouts::{STREAMING_PROMISE, UPLOAD_PROMISE};
use walbroker_core::{Membership, NodeId, TenantId, TimelineId};

use super::{Cause, Finding, ReplicaDetail, TimelineFinding};

const MAX_CHECKPOINT_DURATION: Duration = Duration::from_secs(60);
/// A retry usually overcomes a shorter series of failures.
const MIN_STORE_FAILURE_DURATION: Duration = Duration::from_secs(2);
const CERTIFICATE_WARNING_SECONDS: i64 = 30 * 86_400;
/// With less free space, a log node cannot work even if its log is empty.
const MIN_FREE_BYTES: u64 = 64 << 20;
/// How many timelines a report names for each cause, beside the requested ones.
const MAX_TIMELINE_FINDING_COUNT: usize = 16;
/// The error code with which S3 refuses a signature whose time is over 15 minutes off.
const CLOCK_SKEW_CODE: &str = "RequestTimeTooSkewed";

/// What a node knows about itself.
#[derive(Clone, Debug, Default)]
pub struct ProcessFacts {
    /// Until the first of its certificates and authorities expires. `None` without TLS.
    pub certificate_seconds: Option<i64>,
    pub store_failure: Option<StoreFailure>,
    pub log_node: Option<LogNodeFacts>,
    pub page_server: Option<PageServerFacts>,
    /// Conditions that a task of the node has recognized by itself, with their details.
    pub conditions: Vec<(Cause, String)>,
    /// Every timeline that a page server cannot stream, with the detail.
    pub stream_problems: Vec<(TimelineId, Cause, String)>,
    /// The timelines whose findings the report must have.
    pub requested_timelines: Vec<TimelineId>,
}

/// An unbroken series of failed requests of one kind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreFailure {
    pub duration: Duration,
    pub last_error: String,
}

/// See `LogNode::inspect_health`.
#[derive(Clone, Debug, Default)]
pub struct LogNodeFacts {
    /// Its `disk_budget_bytes` is lowered to the space that other files leave.
    pub load: NodeLoad,
    /// The budget without other files: the setting, or the size of the file system.
    pub configured_budget_bytes: u64,
    pub stalled_write_duration: Option<Duration>,
    /// Of a recently completed write that exceeded `disk_stall_timeout`.
    pub slow_write_duration: Option<Duration>,
    pub max_upload_wait: Duration,
    pub is_upload_limited: bool,
    /// Every replica that has an alarm, fails reads or would refuse an append, with the detail.
    pub replica_problems: Vec<(TimelineId, Cause, String)>,
    /// The tenants that are at their rate limits, with the detail.
    pub limited_tenants: FxHashMap<TenantId, String>,
    /// Those of the requested timelines.
    pub replicas: Vec<ReplicaDetail>,
    pub groups: Vec<super::GroupSummary>,
    pub tails: Option<Vec<super::TailReference>>,
    /// See [`super::NodeReport`] for these six.
    pub uncompared_timelines: Vec<TimelineId>,
    pub is_excluded: bool,
    pub unconfirmed_peers: Vec<NodeId>,
    pub silent_peers: Vec<NodeId>,
    pub moves: BTreeMap<TimelineId, Membership>,
    /// All of them, not a sample.
    pub unconsumed_timelines: BTreeMap<TimelineId, [NodeId; 3]>,
    /// Likewise.
    pub unstreamed_timelines: BTreeMap<TimelineId, [NodeId; 3]>,
    pub absent_ingestions: BTreeMap<TimelineId, super::AbsentIngestion>,
}

/// For how long each problem of a page server has lasted.
#[derive(Clone, Copy, Debug, Default)]
pub struct PageServerFacts {
    pub paused_duration: Duration,
    pub unclaimed_duration: Duration,
    pub isolated_duration: Duration,
    pub pending_checkpoint_duration: Duration,
    /// The most runs in one claimed shard.
    pub max_run_count: usize,
}

/// Returns the findings on the node, root causes first, and a sample of those on its replicas.
pub fn diagnose_process(facts: &ProcessFacts) -> (Vec<Finding>, Vec<TimelineFinding>) {
    let mut findings = Vec::from_iter(
        facts
            .certificate_seconds
            .and_then(|it| diagnose_certificate(it, "the node's")),
    );
    findings.extend(facts.store_failure.as_ref().and_then(diagnose_store));
    findings.extend((facts.conditions.iter()).map(|(cause, detail)| Finding::new(*cause, detail)));
    findings.extend(facts.page_server.iter().flat_map(diagnose_page_server));
    findings.extend(facts.log_node.iter().flat_map(diagnose_log_node));
    let replica_problems = facts.log_node.iter().flat_map(|it| &it.replica_problems);
    let all_problems = replica_problems.chain(&facts.stream_problems);
    let mut timeline_findings = Vec::new();
    for cause in Cause::ALL {
        let problems = all_problems.clone().filter(|problem| problem.1 == *cause);
        if let Some((first, ..)) = problems.clone().next() {
            let detail = match problems.clone().count() {
                1 => format!("timeline {first}"),
                count => format!("{count} timelines, such as {first}"),
            };
            findings.push(Finding::new(*cause, detail));
        }
        let sample = problems.enumerate().filter_map(|(index, problem)| {
            let is_requested = facts.requested_timelines.contains(&problem.0);
            (index < MAX_TIMELINE_FINDING_COUNT || is_requested).then_some(problem)
        });
        timeline_findings.extend(sample.map(|(timeline, cause, detail)| TimelineFinding {
            timeline: *timeline,
            finding: Finding::new(*cause, detail),
        }));
    }
    (findings, timeline_findings)
}

/// Judges the certificate of `owner`, which is valid for `remaining_seconds` more.
pub fn diagnose_certificate(remaining_seconds: i64, owner: &str) -> Option<Finding> {
    let hours = remaining_seconds.abs() / 3600;
    let duration = format!("{owner}, {} d {} h", hours / 24, hours % 24);
    match remaining_seconds {
        ..0 => Some(Finding::new(Cause::CertificateExpired, duration + " ago")),
        0..CERTIFICATE_WARNING_SECONDS => {
            Some(Finding::new(Cause::CertificateExpiring, duration + " left"))
        }
        _ => None,
    }
}

fn diagnose_store(failure: &StoreFailure) -> Option<Finding> {
    let (seconds, error) = (failure.duration.as_secs(), &failure.last_error);
    let cause = match error.contains(CLOCK_SKEW_CODE) {
        true => Cause::ClockSkew,
        false => Cause::StoreFailing,
    };
    (failure.duration >= MIN_STORE_FAILURE_DURATION)
        .then(|| Finding::new(cause, format!("for {seconds} s: {error}")))
}

fn diagnose_log_node(facts: &LogNodeFacts) -> Vec<Finding> {
    let (used, budget) = (facts.load.disk_used_bytes, facts.load.disk_budget_bytes);
    let (free, configured) = (budget.saturating_sub(used), facts.configured_budget_bytes);
    // A busy writer is refused from about 65% of the budget.
    let is_under_pressure = used > budget / 5 * 3;
    let is_nearly_full = free < MIN_FREE_BYTES.min(configured / 4);
    let [used, free, budget, configured] = [used, free, budget, configured].map(ByteSize);
    let mut findings = Vec::new();
    if budget.0 < configured.0 / 4 * 3 && (is_under_pressure || is_nearly_full) {
        let detail = format!("{free} free, and the log uses only {used} of {configured}");
        findings.push(Finding::new(Cause::DiskFilled, detail));
    } else if is_under_pressure {
        let detail = format!("{used} of {budget}");
        findings.push(Finding::new(Cause::DiskPressure, detail));
    }
    if let Some(duration) = facts.stalled_write_duration {
        findings.push(create_timed_finding(Cause::DiskStalled, duration));
    }
    if let Some(duration) = facts.slow_write_duration {
        let detail = format!("{} ms", duration.as_millis());
        findings.push(Finding::new(Cause::DiskSlow, detail));
    }
    if facts.max_upload_wait > UPLOAD_PROMISE {
        let duration = facts.max_upload_wait;
        findings.push(create_timed_finding(Cause::UploadLate, duration));
    }
    if facts.is_upload_limited {
        let seconds = facts.max_upload_wait.as_secs();
        let detail = format!("the oldest segment has waited {seconds} s");
        findings.push(Finding::new(Cause::StoreSlow, detail));
    }
    findings.extend(diagnose_verification(&facts.load));
    findings
}

pub(super) fn diagnose_verification(load: &NodeLoad) -> Option<Finding> {
    let detail = format!("{} of {}", load.unverified_count, load.timeline_count);
    (load.unverified_count > 0).then(|| Finding::new(Cause::Unverified, detail))
}

fn diagnose_page_server(facts: &PageServerFacts) -> impl Iterator<Item = Finding> {
    #[rustfmt::skip]
    let limits = [
        (Cause::NoSource, facts.isolated_duration, STREAMING_PROMISE),
        (Cause::ShardsUnclaimed, facts.unclaimed_duration, STREAMING_PROMISE),
        (Cause::CheckpointStalled, facts.pending_checkpoint_duration, MAX_CHECKPOINT_DURATION),
        (Cause::StreamsPaused, facts.paused_duration, STREAMING_PROMISE),
    ];
    (limits.into_iter())
        .filter(|(_, duration, limit)| duration > limit)
        .map(|(cause, duration, _)| create_timed_finding(cause, duration))
        .chain(has_compaction_backlog(facts.max_run_count).then(|| {
            Finding::new(
                Cause::PageCompactionBacklog,
                format!("{} runs", facts.max_run_count),
            )
        }))
}

fn create_timed_finding(cause: Cause, duration: Duration) -> Finding {
    Finding::new(cause, format!("for {} s", duration.as_secs()))
}
