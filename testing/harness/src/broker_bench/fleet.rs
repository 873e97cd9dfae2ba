//! The threads that run the simulated nodes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::task::{JoinSet, LocalSet};
use tokio::time::{Instant, sleep, sleep_until};

use super::node::{Connection, Phase, RunContext, run_node};
use super::verifier::{Observations, is_freezable};
use super::{BenchCase, BrokerBenchSettings};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the part of the run in which a third of the nodes are frozen, if the case has one.
pub(super) fn get_freeze_interval(settings: &BrokerBenchSettings) -> Option<Range<Duration>> {
    (settings.case == BenchCase::FrozenSubscribers)
        .then(|| settings.duration / 8..settings.duration * 7 / 8)
}

/// Dropping it stops the nodes.
pub(super) struct Fleet {
    context: Arc<RunContext>,
    threads: JoinSet<anyhow::Result<Observations>>,
}

impl Fleet {
    pub(super) fn start<C: Connection>(context: RunContext) -> anyhow::Result<Self> {
        let context = Arc::new(context);
        // Two cores are left to the brokers. With a multiple of 3, a thread's nodes freeze together.
        let core_count = std::thread::available_parallelism()?.get();
        let thread_count = (core_count.saturating_sub(2) / 3).max(1) * 3;
        let mut groups = vec![Vec::new(); thread_count];
        for (node, timelines) in (0..).zip(context.workload.list_subscriptions()) {
            groups[node as usize % thread_count].push((node, timelines));
        }
        let mut threads = JoinSet::new();
        for nodes in groups {
            let context = context.clone();
            threads.spawn_blocking(move || run_thread::<C>(&context, nodes));
        }
        Ok(Self { context, threads })
    }

    pub(super) fn begin_phase(&self, phase: Phase) {
        self.context.completed_count.store(0, Ordering::Release);
        self.context.phase.send_replace(phase);
    }

    /// Returns whether every node completes the phase within `timeout`.
    pub(super) async fn wait_for_completion(&mut self, timeout: Duration) -> anyhow::Result<bool> {
        let deadline = Instant::now() + timeout;
        let node_count = self.context.workload.get_node_count();
        while self.context.completed_count.load(Ordering::Acquire) < node_count {
            if let Some(result) = self.threads.try_join_next() {
                result??;
            }
            if Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(true)
    }

    pub(super) async fn stop_nodes(mut self) -> anyhow::Result<Observations> {
        self.begin_phase(Phase::Stopped);
        collect_observations(&mut self.threads).await
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.begin_phase(Phase::Stopped);
    }
}

fn run_thread<C: Connection>(
    context: &Arc<RunContext>,
    nodes: Vec<(u32, Vec<u32>)>,
) -> anyhow::Result<Observations> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    LocalSet::new().block_on(&runtime, async {
        if let Some(interval) = get_freeze_interval(&context.settings)
            && nodes.iter().any(|(node, _)| is_freezable(*node))
        {
            tokio::task::spawn_local(freeze_thread(context.clone(), interval));
        }
        let mut tasks = JoinSet::new();
        for (node, timelines) in nodes {
            tasks.spawn_local(run_node::<C>(context.clone(), node, timelines));
        }
        collect_observations(&mut tasks).await
    })
}

/// Blocks the thread during `interval`, so that its sockets are neither read nor written.
async fn freeze_thread(context: Arc<RunContext>, interval: Range<Duration>) {
    let mut phases = context.phase.subscribe();
    let running = phases.wait_for(|phase| matches!(phase, Phase::Running { .. }));
    if let Ok(Phase::Running { start }) = running.await.map(|phase| *phase) {
        sleep_until(start + interval.start).await;
        std::thread::sleep(interval.end.saturating_sub(start.elapsed()));
    }
}

async fn collect_observations(
    tasks: &mut JoinSet<anyhow::Result<Observations>>,
) -> anyhow::Result<Observations> {
    let mut observations = Observations::default();
    while let Some(result) = tasks.join_next().await {
        observations.add_observations(&result??);
    }
    Ok(observations)
}
