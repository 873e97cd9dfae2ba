//! One simulated node: an open-loop publisher and a verifying subscriber.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use walbroker_client::progress::{Participant, ProgressClient, Reporter};
use walbroker_core::progress::{Incarnation, NodeLoad, NodeRole, Progress, Report};
use walbroker_core::{NodeId, TimelineId};
use walbroker_proto::{Identity, Transport};

use super::verifier::{Observations, Verifier, is_freezable};
use super::workload::{Schedule, Workload};
use super::{BenchCase, BrokerBenchSettings};

#[derive(Clone, Copy, Debug)]
pub(super) enum Phase {
    Subscribing,
    PublishingInitialValues,
    Running { start: Instant },
    Stopped,
}

impl Phase {
    pub(super) fn get_start(self) -> Option<Instant> {
        match self {
            Self::Running { start } => Some(start),
            _ => None,
        }
    }
}

/// What the nodes of one run share.
pub(super) struct RunContext {
    pub(super) settings: BrokerBenchSettings,
    pub(super) workload: Workload,
    pub(super) addresses: Vec<String>,
    pub(super) phase: watch::Sender<Phase>,
    /// The number of nodes that have completed the current phase.
    pub(super) completed_count: AtomicU32,
}

/// A node's client of the system under test.
pub(super) trait Connection: Sized + 'static {
    /// Subscribes `node` to `timelines`, so that it misses no value that is published afterwards.
    async fn open_connection(
        context: &RunContext,
        node: u32,
        timelines: &[u32],
    ) -> anyhow::Result<Self>;

    fn publish_updates(&mut self, updates: &[(TimelineId, Progress)]);

    /// It is cancel-safe.
    async fn receive_reports(&mut self) -> anyhow::Result<Vec<Report>>;

    /// Returns whether publishing must wait. The wait counts as delay.
    fn is_congested(&self) -> bool {
        false
    }

    fn report_load(&self, _load: NodeLoad) {}

    fn count_reconnects(&self) -> u64 {
        0
    }
}

impl Connection for ProgressClient {
    async fn open_connection(
        context: &RunContext,
        node: u32,
        timelines: &[u32],
    ) -> anyhow::Result<Self> {
        let (workload, id) = (&context.workload, NodeId(node + 1));
        let role = workload.get_role(node);
        let identity = match role {
            NodeRole::LogNode => Identity::LogNode(id),
            NodeRole::PageServer => Identity::PageServer(id),
        };
        let participant = Participant {
            cluster: workload.cluster,
            reporter: Some(Reporter {
                node: id,
                role,
                rack: format!("rack-{}", node % 6),
                incarnation: Incarnation::default(),
            }),
        };
        let transport = Transport::new(&context.settings.get_transport_settings(identity))?;
        let client = Self::start(&transport, &context.addresses, participant)?;
        for &timeline in timelines {
            match workload.find_replica(timeline, node) {
                Some(_) => client.register_timeline(workload.get_timeline_id(timeline), None),
                None => client.subscribe_timeline(workload.get_timeline_id(timeline)),
            }
        }
        Ok(client)
    }

    fn publish_updates(&mut self, updates: &[(TimelineId, Progress)]) {
        self.publish_batch(updates);
    }

    async fn receive_reports(&mut self) -> anyhow::Result<Vec<Report>> {
        Ok(self.next_updates().await.reports)
    }

    fn report_load(&self, load: NodeLoad) {
        self.publish_load(load);
    }

    fn count_reconnects(&self) -> u64 {
        (self.get_broker_statuses().iter())
            .map(|status| status.session_count.saturating_sub(1))
            .sum()
    }
}

struct Node<C> {
    context: Arc<RunContext>,
    index: u32,
    connection: C,
    verifier: Verifier,
    schedules: [Schedule; 2],
}

/// Runs node `index` through the phases, and returns what it observed.
pub(super) async fn run_node<C: Connection>(
    context: Arc<RunContext>,
    index: u32,
    timelines: Vec<u32>,
) -> anyhow::Result<Observations> {
    let workload = context.workload;
    let has_frozen_nodes = context.settings.case == BenchCase::FrozenSubscribers;
    let (hot_timelines, other_timelines) = timelines.split_at(workload.hot_timeline_count as usize);
    let mut node = Node {
        connection: C::open_connection(&context, index, &timelines).await?,
        verifier: Verifier::new(workload, index, &timelines, has_frozen_nodes),
        schedules: [hot_timelines, other_timelines]
            .map(|part| Schedule::new(workload, index, part)),
        context: context.clone(),
        index,
    };
    let mut phases = context.phase.subscribe();
    loop {
        let phase = *phases.borrow_and_update();
        match phase {
            Phase::Subscribing | Phase::Running { .. } => {}
            Phase::PublishingInitialValues => node.publish_initial_values(&timelines),
            Phase::Stopped => return Ok(node.verifier.observations),
        }
        let initial_count = node.connection.count_reconnects();
        tokio::select! {
            biased;
            result = phases.changed() => result?,
            result = node.run_phase(phase) => result?,
        }
        let reconnect_count = node.connection.count_reconnects() - initial_count;
        node.verifier.observations.reconnect_count = reconnect_count;
    }
}

impl<C: Connection> Node<C> {
    /// Returns only with an error.
    async fn run_phase(&mut self, phase: Phase) -> anyhow::Result<()> {
        let mut has_completed = false;
        loop {
            let due_micros = (self
                .schedules
                .iter()
                .filter_map(Schedule::get_next_due_micros))
            .min();
            let is_complete = match phase {
                Phase::Subscribing | Phase::Stopped => true,
                Phase::PublishingInitialValues => self.verifier.missing_initial_count == 0,
                Phase::Running { .. } => self.verifier.observations.missing_final_count == 0,
            };
            if is_complete && !std::mem::replace(&mut has_completed, true) {
                self.context.completed_count.fetch_add(1, Ordering::AcqRel);
            }
            let tick =
                (phase.get_start().zip(due_micros)).filter(|_| !self.connection.is_congested());
            let wait_for_tick = async move {
                let (start, due_micros) = tick?;
                sleep_until(start + Duration::from_micros(due_micros)).await;
                Some(due_micros)
            };
            tokio::select! {
                biased;
                reports = self.connection.receive_reports() => {
                    let now_micros = self.get_elapsed_micros();
                    if !matches!(*self.context.phase.borrow(), Phase::Stopped) {
                        self.verifier.check_reports(now_micros, &reports?);
                    }
                }
                Some(due_micros) = wait_for_tick => {
                    self.publish_tick(due_micros);
                    // A node that is behind must not starve its own connection.
                    if self.get_elapsed_micros() > due_micros + self.context.workload.tick_micros {
                        tokio::task::yield_now().await;
                    }
                }
            }
        }
    }

    /// Reads the shared phase, because another node's report can arrive before the phase change.
    fn get_elapsed_micros(&self) -> u64 {
        let start = self.context.phase.borrow().get_start();
        start.map_or(0, |start| start.elapsed().as_micros() as u64)
    }

    fn publish_initial_values(&mut self, timelines: &[u32]) {
        let workload = &self.context.workload;
        let create_update = |&timeline: &u32| {
            let replica = workload.find_replica(timeline, self.index)?;
            Some((workload.get_timeline_id(timeline), replica.get_progress(0)))
        };
        let updates: Vec<_> = timelines.iter().filter_map(create_update).collect();
        self.connection.publish_updates(&updates);
    }

    fn publish_tick(&mut self, due_micros: u64) {
        let now_micros = self.get_elapsed_micros();
        let observations = &mut self.verifier.observations;
        let may_freeze =
            self.context.settings.case == BenchCase::FrozenSubscribers && is_freezable(self.index);
        for schedule in &mut self.schedules {
            if may_freeze {
                schedule.skip_superseded_rounds(now_micros);
            }
            let updates: Vec<_> = std::iter::from_fn(|| schedule.pop_update(due_micros)).collect();
            self.connection.publish_updates(&updates);
            observations.published_count += updates.len() as u64;
        }
        observations.last_publish_micros = now_micros;
        if self.context.workload.get_role(self.index) != NodeRole::LogNode {
            return;
        }
        // The load changes once a second, as that of a real log node does.
        self.connection.report_load(NodeLoad {
            disk_used_bytes: due_micros / 1_000_000,
            ..NodeLoad::default()
        });
    }
}
