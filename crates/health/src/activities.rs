//! Explains what holds back a timeline's commits, trimming, upload and streaming.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::progress::{LeasePromise, Progress};
use walbroker_core::rules::compute_trim_lsn;
use walbroker_core::{Lsn, NodeId, StreamEpoch};

use super::{Cause, Diagnosis, Finding, TimelineObservation};

const QUORUM_CAUSES: [Cause; 2] = [Cause::NoQuorum, Cause::AwaitingVerification];
const ALARM_CAUSES: [Cause; 2] = [Cause::LogLost, Cause::SegmentMismatch];

/// One line for each activity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blockers {
    pub commits: String,
    pub trimming: String,
    pub upload: String,
    pub streaming: String,
}

pub(super) struct Activities<'a>(&'a TimelineObservation);

fn find_any<'a>(diagnosis: &'a Diagnosis, causes: &[Cause]) -> Option<&'a Finding> {
    causes.iter().find_map(|&cause| diagnosis.find_cause(cause))
}

impl<'a> Activities<'a> {
    pub(super) fn new(observation: &'a TimelineObservation) -> Self {
        Self(observation)
    }

    pub(super) fn iter_progress(&self) -> impl Iterator<Item = &Progress> {
        (self.0.replicas.values()).filter_map(|replica| replica.progress.as_ref())
    }

    pub(super) fn get_upload_lease(&self) -> Option<LeasePromise> {
        let leases = || self.iter_progress().map(|progress| progress.lease);
        leases().max_by_key(|lease| (lease.epoch, leases().filter(|other| other == lease).count()))
    }

    pub(super) fn get_stream_epoch(&self) -> Option<StreamEpoch> {
        (self.0.replicas.values().filter_map(|it| Some(it.stream?.0))).max()
    }

    pub(super) fn find_stream_source(&self) -> Option<NodeId> {
        let stream = Some((self.get_stream_epoch()?, true));
        (self.0.replicas.iter()).find_map(|(&node, it)| (it.stream == stream).then_some(node))
    }

    pub(super) fn get_trim_lsn(&self) -> Option<Lsn> {
        let spec = self.0.spec.filter(|_| self.iter_progress().count() > 0)?;
        Some(compute_trim_lsn(
            spec.segment_size,
            self.get_released_lsn(&spec),
            self.get_maximum(|progress| progress.uploaded_lsn),
            self.get_complete_lsn(&spec),
        ))
    }

    pub(super) fn find_blockers(&self, diagnosis: &Diagnosis, is_sealed: bool) -> Blockers {
        let has_quorum = find_any(diagnosis, &QUORUM_CAUSES).is_none();
        let alarm = find_any(diagnosis, &ALARM_CAUSES).map(|it| it.summary.clone());
        let describe = |describe_activity: &dyn Fn(&TimelineSpec) -> String| match &self.0.spec {
            _ if self.iter_progress().next().is_none() => "unknown: no replica answered".into(),
            _ if !self.iter_progress().any(|progress| progress.is_verified) => {
                "waiting for the replicas to reconcile".into()
            }
            None => "unknown: no replica has described the timeline".into(),
            Some(spec) => describe_activity(spec),
        };
        // Fewer than two replicas may have missed commits.
        let qualify = |line: String| match line.as_str() {
            "up to date" if !has_quorum => "unknown without a quorum".to_owned(),
            _ => line,
        };
        let limit_causes = [Cause::LogLost, Cause::AppendsRefused, Cause::RateLimited];
        let commits = find_any(diagnosis, &QUORUM_CAUSES).or(find_any(diagnosis, &limit_causes));
        let voter_count = self
            .0
            .replicas
            .keys()
            .filter(|it| self.can_vote(**it))
            .count();
        Blockers {
            commits: match commits {
                _ if is_sealed => "none, because the timeline is sealed".into(),
                Some(finding) => finding.to_string(),
                None if voter_count < 2 => "unknown: fewer than two replicas answered".into(),
                None => (self.describe_failing_catch_up(diagnosis))
                    .unwrap_or_else(|| format!("possible, on {voter_count} verified replicas")),
            },
            trimming: qualify(describe(&|spec| {
                alarm
                    .clone()
                    .unwrap_or_else(|| self.describe_trimming(spec))
            })),
            upload: qualify(describe(&|spec| self.describe_upload(spec, alarm.clone()))),
            streaming: match diagnosis.find_cause(Cause::StreamStalled) {
                Some(finding) => finding.to_string(),
                None => qualify(describe(&|spec| self.describe_streaming(spec))),
            },
        }
    }

    /// Names a lagging voter that every quorum needs, while reads of the log fail, or the store fails
    /// and it must discard segments. A lag alone may only mean that the replicas of a busy timeline
    /// have answered at different times.
    fn describe_failing_catch_up(&self, diagnosis: &Diagnosis) -> Option<String> {
        let finding = find_any(diagnosis, &[Cause::ReadsFailing, Cause::StoreFailing])?;
        let start_lsn = self.get_maximum(|it| it.start_lsn);
        let (spec, commit_lsn) = (self.0.spec?, self.get_maximum(|it| it.commit_lsn));
        self.0.replicas.iter().find_map(|(&node, replica)| {
            let (progress, lsn) = (replica.progress?, replica.progress?.flush_lsn);
            let is_blocked =
                finding.has_cause(Cause::ReadsFailing) || progress.commit_lsn < start_lsn;
            let is_needed = !(spec.membership).has_quorum(|it| it != node && self.can_vote(it));
            (is_needed && is_blocked && lsn < commit_lsn).then(|| {
                format!(
                    "waiting for log node {node} to catch up from LSN {lsn}, while {}",
                    finding.summary
                )
            })
        })
    }

    fn can_vote(&self, node: NodeId) -> bool {
        self.0.replicas.get(&node).is_some_and(|replica| {
            !replica.is_unavailable() && replica.progress.is_some_and(|it| it.is_verified)
        })
    }

    fn get_maximum(&self, get_lsn: fn(&Progress) -> Lsn) -> Lsn {
        let start_lsn = self.0.spec.map_or(Lsn(0), |spec| spec.start_lsn);
        self.iter_progress().map(get_lsn).fold(start_lsn, Lsn::max)
    }

    /// Returns the end of the last complete and committed segment.
    fn get_complete_lsn(&self, spec: &TimelineSpec) -> Lsn {
        (spec.segment_size).round_down(self.get_maximum(|progress| progress.commit_lsn))
    }

    fn get_released_lsn(&self, spec: &TimelineSpec) -> Lsn {
        let durable_lsn = self.get_maximum(|progress| progress.page_durable_lsn);
        spec.get_released_lsn(durable_lsn, self.get_complete_lsn(spec))
    }

    fn describe_trimming(&self, spec: &TimelineSpec) -> String {
        let uploaded_lsn = self.get_maximum(|progress| progress.uploaded_lsn);
        let (durable_lsn, complete_lsn) =
            (self.get_released_lsn(spec), self.get_complete_lsn(spec));
        let trim_lsn = self.get_trim_lsn().unwrap_or_default();
        let lagging_node = self.0.replicas.iter().find_map(|(node, replica)| {
            let progress = replica.progress.filter(|_| !replica.is_unavailable())?;
            (progress.start_lsn < trim_lsn).then_some((node, progress))
        });
        if trim_lsn < complete_lsn && durable_lsn < uploaded_lsn {
            format!(
                "waiting for a checkpoint: the consumer is durable only up to LSN {durable_lsn}"
            )
        } else if trim_lsn < complete_lsn {
            let segment = spec.segment_size.get_index(uploaded_lsn);
            format!("waiting for the upload of segment {segment}")
        } else if let Some((_, progress)) = lagging_node
            && let Some(held_lsn) = self.0.held_lsn
            && spec.segment_size.round_down(held_lsn) <= progress.start_lsn
        {
            format!("waiting for a hold at LSN {held_lsn}, while the disks have space")
        } else if let Some((node, progress)) = lagging_node {
            let known_trim_lsn = compute_trim_lsn(
                spec.segment_size,
                spec.get_released_lsn(progress.page_durable_lsn, progress.commit_lsn),
                progress.uploaded_lsn,
                progress.commit_lsn,
            );
            let step = if progress.start_lsn < known_trim_lsn {
                "compare its segments with its object store, so that"
            } else if progress.flush_lsn < trim_lsn {
                "catch up with its peers, so that"
            } else {
                "learn from the broker that"
            };
            format!("waiting for log node {node} to {step} it may trim to LSN {trim_lsn}")
        } else {
            "up to date".into()
        }
    }

    fn describe_upload(&self, spec: &TimelineSpec, alarm: Option<String>) -> String {
        let uploaded_lsn = self.get_maximum(|progress| progress.uploaded_lsn);
        let waiting = ByteSize(self.get_complete_lsn(spec) - uploaded_lsn);
        match (alarm, self.get_upload_lease().and_then(|it| it.holder)) {
            _ if waiting.0 == 0 => "up to date".into(),
            (Some(alarm), _) => alarm,
            _ if !spec.membership.has_quorum(|node| self.can_vote(node)) => {
                format!("{waiting} waiting for a quorum to grant the lease")
            }
            (_, Some(holder)) if self.can_vote(holder) => {
                format!("{waiting} waiting for log node {holder} to write to the object store")
            }
            _ => format!("{waiting} waiting for the lease to move to a working replica"),
        }
    }

    fn describe_streaming(&self, spec: &TimelineSpec) -> String {
        let commit_lsn = self.get_maximum(|progress| progress.commit_lsn);
        let lag = (self.0.applied_lsn).map(|applied_lsn| ByteSize(commit_lsn - applied_lsn));
        match (lag, self.find_stream_source(), spec.consumer) {
            (.., ConsumerSpec::NONE) => "none, because the timeline has no consumer".into(),
            (_, Some(source), ConsumerSpec::External(_)) => {
                format!("the external consumer receives from log node {source}")
            }
            (_, None, ConsumerSpec::External(_)) => "the external consumer has no stream".into(),
            (None, ..) => "unknown: the page server did not answer".into(),
            (Some(ByteSize(0)), ..) => "up to date".into(),
            (Some(lag), Some(source), _) => {
                format!("{lag} behind, receiving from log node {source}")
            }
            (Some(lag), None, _) => {
                format!("{lag} behind, waiting for the page server to choose a source")
            }
        }
    }
}
