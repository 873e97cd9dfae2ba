//! Drains, removes and rebalances nodes.
//!
//! The catalog holds all state of these operations: after an interruption, repeat the call.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use thiserror::Error;
use walbroker_catalog::fleet::{
    Coordinator, FleetGoal, LostDiskDetector, Probe, ProbeAnswer, ROUND_INTERVAL,
    is_waiting_for_node, plan_drain_start,
};
pub use walbroker_catalog::fleet::{FleetProgress, FleetStatus, MoveLimits};
use walbroker_catalog::{AdmissionChange, Change, NodeState};
use walbroker_client_core::reader::Query;
use walbroker_core::protocol::Refusal;
use walbroker_core::{NodeId, TimelineId};
use walbroker_proto::Transport;
use walbroker_remote_store::{CatalogClient, StoreError};

use crate::page_handover::wait_for_page_handover;
use crate::segment_handover::{SegmentHandover, format_timelines};
use crate::{Clock, LogReader, ReplicaError};

/// Bounds how long a frozen node delays a round.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PARALLEL_PROBE_COUNT: usize = 512;

/// Why a fleet change did not complete.
#[derive(Debug, Error)]
pub enum FleetError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the fleet change made no progress for {timeout:?}: {cause}")]
    Stalled { timeout: Duration, cause: String },
    /// The node is drained, but not removed.
    #[error(
        "log node {node} is drained, but not removed: it is down, and may hold the only copy of segments that the store lacks. Start it, or include its disk in a recovery, and repeat the command. If that disk or those segments are gone, add --declare-disk-lost. {}",
        format_timelines(timelines)
    )]
    MissingSegments {
        node: NodeId,
        timelines: BTreeSet<TimelineId>,
    },
}

/// What a drain does about a silent node whose answer rebooted replicas need.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SilentNodePolicy {
    Wait,
    DeclareDiskLost,
    /// Also lets replicas with damaged disks do without it.
    AcceptDamagedPeers,
}

/// Changes the fleet. It needs write access to the catalog and an administrator's certificate.
pub struct FleetClient {
    transport: Transport,
    catalog: CatalogClient,
    reader: LogReader,
    limits: MoveLimits,
}

impl FleetClient {
    /// Creates a client in a tokio runtime. `catalog` must hold every timeline.
    pub fn new(transport: Transport, catalog: CatalogClient, limits: MoveLimits) -> Self {
        Self {
            reader: LogReader::start(transport.clone(), catalog.clone(), PROBE_TIMEOUT),
            transport,
            catalog,
            limits,
        }
    }

    /// Moves every replica and shard away from `nodes`, which may be dead. They stay draining.
    ///
    /// It stalls while a running one may hold a segment that the store lacks.
    pub async fn drain_nodes(
        &self,
        nodes: &[NodeId],
        report_progress: impl FnMut(&FleetProgress),
    ) -> Result<FleetProgress, FleetError> {
        self.run_drain(
            nodes,
            SilentNodePolicy::Wait,
            NodeState::Draining,
            report_progress,
        )
        .await
    }

    /// Drains `nodes`, retires their ids permanently, and deletes their offloaded tails.
    ///
    /// If replicas wait for one that stays silent, it stalls and names their timelines.
    pub async fn remove_nodes(
        &self,
        nodes: &[NodeId],
        report_progress: impl FnMut(&FleetProgress),
    ) -> Result<FleetProgress, FleetError> {
        self.run_removal(nodes, SilentNodePolicy::Wait, report_progress)
            .await
    }

    /// Like [`Self::remove_nodes`], but declares the disk of such a node lost. That loses
    /// acknowledged bytes if a waiting replica's disk was restored from an old copy.
    pub async fn remove_lost_nodes(
        &self,
        nodes: &[NodeId],
        report_progress: impl FnMut(&FleetProgress),
    ) -> Result<FleetProgress, FleetError> {
        self.run_removal(nodes, SilentNodePolicy::DeclareDiskLost, report_progress)
            .await
    }

    /// Like [`Self::remove_lost_nodes`], but replicas with a damaged disk stop waiting too. That loses
    /// the acknowledged bytes that only such a disk and the lost one held.
    pub async fn remove_lost_nodes_beside_damage(
        &self,
        nodes: &[NodeId],
        report_progress: impl FnMut(&FleetProgress),
    ) -> Result<FleetProgress, FleetError> {
        self.run_removal(nodes, SilentNodePolicy::AcceptDamagedPeers, report_progress)
            .await
    }

    async fn run_removal(
        &self,
        nodes: &[NodeId],
        policy: SilentNodePolicy,
        report_progress: impl FnMut(&FleetProgress),
    ) -> Result<FleetProgress, FleetError> {
        let progress = self
            .run_drain(nodes, policy, NodeState::Removed, report_progress)
            .await?;
        // A drained page server follows its shards, but a removed one drops them.
        wait_for_page_handover(
            &self.transport,
            &self.catalog,
            nodes,
            self.limits.stall_timeout,
        )
        .await?;
        self.catalog
            .set_node_states(nodes, NodeState::Removed)
            .await?;
        // Otherwise the log nodes' next full sweep deletes them.
        #[cfg(feature = "store")]
        if self.catalog.find_store().is_some() {
            self.catalog.delete_removed_tails().await?;
        }
        Ok(progress)
    }

    /// Evens out the replica counts of the active log nodes.
    pub async fn rebalance_replicas(
        &self,
        report_progress: impl FnMut(&FleetProgress),
    ) -> Result<FleetProgress, FleetError> {
        self.catalog.look_up_all_timelines().await?;
        self.run_rounds(
            FleetGoal::Rebalance,
            SilentNodePolicy::Wait,
            report_progress,
        )
        .await
    }

    async fn run_drain(
        &self,
        nodes: &[NodeId],
        policy: SilentNodePolicy,
        final_state: NodeState,
        report_progress: impl FnMut(&FleetProgress),
    ) -> Result<FleetProgress, FleetError> {
        self.catalog
            .commit_changes(|catalog| plan_drain_start(catalog, nodes))
            .await?;
        let goal = FleetGoal::Drain(nodes.to_vec());
        let progress = self.run_rounds(goal, policy, report_progress).await?;
        let handover = SegmentHandover {
            transport: &self.transport,
            reader: &self.reader,
            catalog: &self.catalog,
            stall_timeout: self.limits.stall_timeout,
            is_removal: final_state == NodeState::Removed,
            is_disk_lost: policy != SilentNodePolicy::Wait,
        };
        handover.wait_for_nodes(nodes).await?;
        Ok(progress)
    }

    async fn run_rounds(
        &self,
        goal: FleetGoal,
        policy: SilentNodePolicy,
        mut report_progress: impl FnMut(&FleetProgress),
    ) -> Result<FleetProgress, FleetError> {
        let (clock, timeout) = (Clock::start(), self.limits.stall_timeout);
        let drained_nodes = match &goal {
            FleetGoal::Drain(nodes) => nodes.clone(),
            _ => Vec::new(),
        };
        let mut lost_disks = LostDiskDetector::new(&drained_nodes);
        let mut blocking_nodes = BTreeSet::new();
        let mut coordinator = Coordinator::new(clock.now(), goal, self.limits);
        let mut commit_time = clock.now();
        loop {
            let catalog = self.catalog.get_catalog();
            let probes = coordinator.begin_round(clock.now(), &catalog);
            let results = join_all(
                probes
                    .into_iter()
                    .map(|probe| send_probe(&self.reader, probe)),
            )
            .await;
            let answers = results
                .iter()
                .filter_map(|(probe, result)| Some((*probe, *result.as_ref().ok()?)));
            let mut changes = coordinator
                .finish_round(clock.now(), &catalog, answers.clone())
                .map_err(StoreError::from)?;
            if policy == SilentNodePolicy::AcceptDamagedPeers {
                let is_waiting = |&answer: &_| {
                    (drained_nodes.iter()).any(|&node| is_waiting_for_node(&catalog, node, answer))
                };
                let requests =
                    Vec::from_iter(answers.clone().filter(is_waiting).map(|(probe, _)| {
                        self.reader
                            .query_state(probe.0, probe.1, Query::AcceptDamage)
                    }));
                // The next round repeats a request that fails.
                join_all(requests).await;
            }
            for node in lost_disks.find_blocking_nodes(clock.now(), &catalog, answers) {
                if blocking_nodes.insert(node)
                    && let Some(risk) = self.describe_risk(node, policy).await
                {
                    tracing::error!("{risk}");
                }
                if policy != SilentNodePolicy::Wait {
                    let generation = catalog.get_quorum_generation(node);
                    let change = AdmissionChange::DeclareDiskLost { generation };
                    changes.push(Change::ChangeAdmission { node, change });
                }
            }
            let progress = coordinator.get_progress();
            match progress.status {
                FleetStatus::Running => report_progress(progress),
                FleetStatus::Complete => return Ok(progress.clone()),
                FleetStatus::Stalled => {
                    let mut cause = describe_stall(progress, &results);
                    cause.extend(coordinator.find_stalled_copy().map(|(timeline, node)| {
                        format!(
                            "
log node {node} stopped copying timeline {timeline}: check its disk budget"
                        )
                    }));
                    for &node in &progress.unreachable_nodes {
                        if drained_nodes.contains(&node) {
                            let risk = self.describe_risk(node, policy).await;
                            cause.extend(risk.map(|risk| format!("\n{risk}")));
                        }
                    }
                    return Err(FleetError::Stalled { timeout, cause });
                }
            }
            match self
                .catalog
                .commit_changes(|latest| Ok(latest.select_valid_changes(&changes)))
                .await
            {
                Ok(_) => commit_time = clock.now(),
                Err(error) if error.is_transient() && clock.now() - commit_time < timeout => {
                    tracing::warn!(%error, "cannot commit replica moves");
                }
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
    }

    /// Names every timeline that waits for the silent `node`. Returns `None` if there is none.
    async fn describe_risk(&self, node: NodeId, policy: SilentNodePolicy) -> Option<String> {
        let catalog = self.catalog.get_catalog();
        let probes: Vec<_> = catalog
            .iter_timelines()
            .filter(|spec| spec.membership.contains(node))
            .flat_map(|spec| {
                spec.membership
                    .iter_peers(node)
                    .map(move |peer| (peer, spec.id))
            })
            .collect();
        let mut results = stream::iter(probes)
            .map(|probe| send_probe(&self.reader, probe))
            .buffer_unordered(MAX_PARALLEL_PROBE_COUNT);
        let mut timelines = BTreeSet::new();
        while let Some((probe, result)) = results.next().await {
            if result.is_ok_and(|answer| is_waiting_for_node(&catalog, node, (probe, answer))) {
                timelines.insert(probe.1);
            }
        }
        let ids: Vec<_> = timelines.iter().map(TimelineId::to_string).collect();
        let consequence = match policy {
            SilentNodePolicy::Wait => format!(
                "Start it. If its disk is gone, and no peer's disk was restored from a copy, run `walbroker node remove {node} --declare-disk-lost`"
            ),
            SilentNodePolicy::DeclareDiskLost => "Its disk is being declared lost. A peer with an empty, corrupt, torn or provably old disk keeps waiting, unless you accept the loss of what it lacks with --accept-damaged-peers".into(),
            SilentNodePolicy::AcceptDamagedPeers => "Its disk is being declared lost".into(),
        };
        (!ids.is_empty()).then(|| {
            format!(
                "rebooted replicas wait for log node {node}, which may hold the only copy of acknowledged bytes. {consequence}. Timelines at risk ({}): {}",
                ids.len(),
                ids.join(" ")
            )
        })
    }
}

/// Sends one probe of a [`Coordinator`].
pub async fn send_probe(
    reader: &LogReader,
    probe: Probe,
) -> (Probe, Result<ProbeAnswer, ReplicaError>) {
    let result = match reader.get_replica_state(probe.0, probe.1).await {
        Ok(state) => Ok(ProbeAnswer::State(state.membership_version, state.progress)),
        Err(ReplicaError::Refused(Refusal::UnknownTimeline)) => Ok(ProbeAnswer::Refused),
        Err(error) => Err(error),
    };
    (probe, result)
}

fn describe_stall(
    progress: &FleetProgress,
    results: &[(Probe, Result<ProbeAnswer, ReplicaError>)],
) -> String {
    let failure = results
        .iter()
        .find_map(|((node, _), result)| Some((node, result.as_ref().err()?)));
    match failure {
        _ if progress.waiting_shard_count > 0 => {
            format!(
                "no running page server has taken the remaining {} shards",
                progress.waiting_shard_count
            )
        }
        Some((node, error)) => format!("log node {node} is unavailable: {error}"),
        None => {
            "a staying replica is unverified, or a joining node cannot store its copy".to_owned()
        }
    }
}
