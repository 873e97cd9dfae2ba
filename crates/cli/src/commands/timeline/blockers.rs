//! Explains what holds back a timeline's trimming, upload and streaming.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use serde::Serialize;
use walbroker_core::catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::progress::{LeasePromise, Progress};
use walbroker_core::protocol::ReplicaState;
use walbroker_core::rules::compute_trim_lsn;
use walbroker_core::{Lsn, NodeId, StreamEpoch};

/// The answers of a timeline's nodes.
pub(super) struct Observation {
    pub(super) spec: TimelineSpec,
    pub(super) states: BTreeMap<NodeId, ReplicaState>,
    /// `None` if no page server answered.
    pub(super) applied_lsn: Option<Lsn>,
}

/// One line for each activity.
#[derive(Serialize)]
pub(super) struct Blockers {
    pub(super) trimming: String,
    pub(super) upload: String,
    pub(super) streaming: String,
}

impl Observation {
    pub(super) fn get_upload_lease(&self) -> Option<LeasePromise> {
        let leases = || self.states.values().map(|state| state.progress.lease);
        leases().max_by_key(|lease| (lease.epoch, leases().filter(|other| other == lease).count()))
    }

    pub(super) fn get_stream_epoch(&self) -> Option<StreamEpoch> {
        self.states.values().map(|state| state.stream_epoch).max()
    }

    pub(super) fn find_stream_source(&self) -> Option<NodeId> {
        let epoch = self.get_stream_epoch()?;
        let mut states = self.states.iter();
        states.find_map(|(&node, state)| {
            (state.is_streaming && state.stream_epoch == epoch).then_some(node)
        })
    }

    pub(super) fn find_blockers(&self) -> Blockers {
        let describe = |describe_activity: fn(&Self) -> String| {
            if self.states.is_empty() {
                "unknown: no replica answered".into()
            } else if !self.states.values().any(|state| state.progress.is_verified) {
                "waiting for the replicas to reconcile".into()
            } else {
                describe_activity(self)
            }
        };
        Blockers {
            trimming: describe(Self::describe_trimming),
            upload: describe(Self::describe_upload),
            streaming: describe(Self::describe_streaming),
        }
    }

    fn get_maximum(&self, get_lsn: fn(&Progress) -> Lsn) -> Lsn {
        self.states
            .values()
            .map(|state| get_lsn(&state.progress))
            .fold(self.spec.start_lsn, Lsn::max)
    }

    /// Returns the end of the last complete and committed segment.
    fn get_complete_lsn(&self) -> Lsn {
        self.spec
            .segment_size
            .round_down(self.get_maximum(|progress| progress.commit_lsn))
    }

    fn describe_trimming(&self) -> String {
        if let Some(alarm) = self.states.values().find_map(|state| state.alarm) {
            return format!("alarm: {alarm}");
        }
        let uploaded_lsn = self.get_maximum(|progress| progress.uploaded_lsn);
        let durable_lsn = self.get_maximum(|progress| progress.page_durable_lsn);
        let complete_lsn = self.get_complete_lsn();
        let durable_lsn = self.spec.get_released_lsn(durable_lsn, complete_lsn);
        let trim_lsn = compute_trim_lsn(
            self.spec.segment_size,
            durable_lsn,
            uploaded_lsn,
            complete_lsn,
        );
        let is_behind = |(_, state): &(_, &ReplicaState)| state.progress.start_lsn < trim_lsn;
        if trim_lsn < complete_lsn && durable_lsn < uploaded_lsn {
            format!(
                "waiting for a checkpoint: the consumer is durable only up to LSN {durable_lsn}"
            )
        } else if trim_lsn < complete_lsn {
            format!(
                "waiting for the upload of segment {}",
                self.spec.segment_size.get_index(uploaded_lsn)
            )
        } else if let Some((node, _)) = self.states.iter().find(is_behind) {
            format!(
                "waiting for log node {node} to learn from the broker that it may trim to LSN {trim_lsn}"
            )
        } else {
            "up to date".into()
        }
    }

    fn describe_upload(&self) -> String {
        let waiting =
            ByteSize(self.get_complete_lsn() - self.get_maximum(|progress| progress.uploaded_lsn));
        let is_verified = |node| {
            self.states
                .get(&node)
                .is_some_and(|state| state.progress.is_verified)
        };
        if waiting.0 == 0 {
            return "up to date".into();
        }
        if let Some(alarm) = self.states.values().find_map(|state| state.alarm) {
            return format!("alarm: {alarm}");
        }
        match self.get_upload_lease().and_then(|lease| lease.holder) {
            _ if !self.spec.membership.has_quorum(is_verified) => {
                format!("{waiting} waiting for a quorum to grant the lease")
            }
            Some(holder) if is_verified(holder) => {
                format!("{waiting} waiting for log node {holder} to write to the object store")
            }
            _ => format!("{waiting} waiting for the lease to move to a working replica"),
        }
    }

    fn describe_streaming(&self) -> String {
        let commit_lsn = self.get_maximum(|progress| progress.commit_lsn);
        let lag = self
            .applied_lsn
            .map(|applied_lsn| ByteSize(commit_lsn - applied_lsn));
        match (lag, self.find_stream_source(), self.spec.consumer) {
            (Some(ByteSize(0)), ..) => "up to date".into(),
            (Some(lag), Some(source), _) => {
                format!("{lag} behind, receiving from log node {source}")
            }
            (Some(lag), None, _) => {
                format!("{lag} behind, waiting for the page server to choose a source")
            }
            (None, _, ConsumerSpec::Shard(_)) => "unknown: the page server did not answer".into(),
            (None, Some(source), _) => {
                format!("the external consumer receives from log node {source}")
            }
            (None, None, _) => "the external consumer has no stream".into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::{LeaseEpoch, Membership, ShardId, TenantId};

    use super::*;

    /// Three replicas that have committed 3,000 bytes in segments of 1,024.
    fn create_observation(uploaded_lsn: u64, page_durable_lsn: u64, start_lsn: u64) -> Observation {
        let members = [1, 2, 3].map(NodeId);
        let progress = Progress {
            flush_lsn: Lsn(3000),
            commit_lsn: Lsn(3000),
            uploaded_lsn: Lsn(uploaded_lsn),
            page_durable_lsn: Lsn(page_durable_lsn),
            start_lsn: Lsn(start_lsn),
            lease: LeasePromise {
                epoch: LeaseEpoch(1),
                holder: Some(members[0]),
            },
            is_verified: true,
            ..Progress::default()
        };
        Observation {
            spec: TimelineSpec {
                id: 1.into(),
                tenant: TenantId(0),
                segment_size: 1024.try_into().unwrap(),
                start_lsn: Lsn(0),
                membership: Membership::new(members),
                first_uploader: members[0],
                consumer: ConsumerSpec::Shard(ShardId(0)),
            },
            states: members
                .map(|node| {
                    (
                        node,
                        ReplicaState {
                            progress,
                            ..ReplicaState::default()
                        },
                    )
                })
                .into(),
            applied_lsn: Some(Lsn(3000)),
        }
    }

    #[test]
    fn trimming_names_the_lowest_position() {
        for (observation, expected) in [
            (create_observation(1024, 3000, 1024), "upload of segment 1"),
            (
                create_observation(2048, 1500, 1024),
                "durable only up to LSN 1500",
            ),
            (create_observation(2048, 2100, 1024), "may trim to LSN 2048"),
            (create_observation(2048, 2100, 2048), "up to date"),
        ] {
            let description = observation.find_blockers().trimming;
            assert!(description.contains(expected), "{description}");
        }
    }

    #[test]
    fn upload_blocker_follows_the_loss_of_replicas() {
        let mut observation = create_observation(1024, 0, 0);
        for expected in [
            "log node 1 to write",
            "lease to move",
            "a quorum",
            "unknown",
        ] {
            let description = observation.find_blockers().upload;
            assert!(description.contains(expected), "{description}");
            observation.states.pop_first();
        }
    }

    #[test]
    fn replica_with_a_stale_epoch_is_not_the_source() {
        let mut observation = create_observation(0, 0, 0);
        observation.applied_lsn = Some(Lsn(2900));
        observation.states.get_mut(&NodeId(1)).unwrap().is_streaming = true;
        assert_eq!(
            observation.find_blockers().streaming,
            "100 B behind, receiving from log node 1"
        );
        observation
            .states
            .get_mut(&NodeId(2))
            .unwrap()
            .stream_epoch
            .counter = 1;
        assert!(
            observation
                .find_blockers()
                .streaming
                .ends_with("choose a source")
        );
    }
}
