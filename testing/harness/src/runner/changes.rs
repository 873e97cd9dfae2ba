//! Runs a scenario's fleet changes with the commands that an operator would use.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use walbroker_catalog::{Catalog, NodeState};
use walbroker_local_cluster::{ChildProcess, set_store_credentials};

use super::coordinator::Coordinator;
use super::injector::Injector;
use crate::load::sleep_until;
use crate::polling::poll_until;
use crate::scenario::{ChangeKind, FleetChange, ProcessId};

const LOG_FILE_NAME: &str = "fleet-changes.log";
const UPGRADE_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Coordinator {
    /// A removed node refuses to start, which is no violation.
    pub(super) fn is_removed(&self, process: ProcessId) -> bool {
        let catalog = self.client.get_catalog_client().get_catalog();
        self.find_node(process)
            .and_then(|node| catalog.get_node(node))
            .is_some_and(|spec| spec.state == NodeState::Removed)
    }
}

impl Injector<'_> {
    /// Runs the changes in order. One that misses the deadline is recorded as a violation.
    pub(super) async fn run_changes(&self) -> Result<()> {
        let coordinator = self.coordinator;
        for change in &coordinator.plan.scenario.changes {
            sleep_until(coordinator.get_time_at(change.at)).await;
            let words = [format!("{:?}", change.kind).to_lowercase()]
                .into_iter()
                .chain(change.targets.iter().map(|&target| target.into()));
            let description = words.collect::<Vec<_>>().join(" ");
            coordinator.report_timed_progress(&description);
            let Some(result) = coordinator
                .wait_with_deadline(&description, self.run_change(change))
                .await
            else {
                break;
            };
            coordinator.report_timed_progress(&format!("end of {description}: {}", result?));
        }
        Ok(())
    }

    /// Returns a summary.
    async fn run_change(&self, change: &FleetChange) -> Result<String> {
        let processes = self
            .coordinator
            .plan
            .scenario
            .resolve_targets(&change.targets);
        let words: &[&str] = match change.kind {
            ChangeKind::Drain => &["node", "drain"],
            ChangeKind::Remove => &["node", "remove"],
            ChangeKind::Rebalance => &["rebalance"],
            ChangeKind::Upgrade => return self.upgrade_formats().await,
            ChangeKind::AwaitReplacement => return self.await_replacement(&processes).await,
            ChangeKind::Add => {
                for &process in &processes {
                    self.fleet.get_node_mut(process).start_process()?;
                }
                self.wait_until_serving(&processes).await;
                return Ok("serving".to_owned());
            }
        };
        let nodes: Vec<_> = processes
            .into_iter()
            .filter_map(|process| self.coordinator.find_node(process))
            .collect();
        let mut arguments: Vec<_> = words.iter().map(ToString::to_string).collect();
        arguments.extend(nodes.iter().map(ToString::to_string));
        arguments.extend(change.max_moves.map(|count| format!("--max-moves={count}")));
        arguments.extend(
            change
                .declare_disk_lost
                .then(|| "--declare-disk-lost".into()),
        );

        let client = self.coordinator.client.get_catalog_client();
        let before = client.refresh_catalog().await?;
        let kill_count = self.run_command(&arguments, change.kill_count).await?;
        let after = client.refresh_catalog().await?;
        let move_count = count_moved_timelines(&before, &after);
        let has_targets_drained = nodes.iter().all(|&node| {
            after.get_replica_count(node) + after.iter_owned_shards(node).count() == 0
        });
        ensure!(
            has_targets_drained,
            "{arguments:?} succeeded, but a target still has replicas or shards"
        );
        ensure!(
            move_count > 0 || !nodes.is_empty(),
            "the scenario's rebalance had nothing to move"
        );
        Ok(format!(
            "{move_count} timelines changed membership, command killed {kill_count} times"
        ))
    }

    async fn upgrade_formats(&self) -> Result<String> {
        let arguments = ["cluster", "upgrade"].map(String::from);
        let log_path = self.fleet.directory.join(LOG_FILE_NAME);
        let mut refusal_count = 0;
        loop {
            let mut child =
                ChildProcess::spawn_walbroker(self.build_command(&arguments), &log_path)?;
            if child.wait_for_exit().await?.success() {
                return Ok(format!("refused {refusal_count} times"));
            }
            refusal_count += 1;
            tokio::time::sleep(UPGRADE_RETRY_DELAY).await;
        }
    }

    async fn await_replacement(&self, processes: &[ProcessId]) -> Result<String> {
        let client = self.coordinator.client.get_catalog_client();
        let count_replicas = || -> usize {
            let (catalog, processes) = (client.get_catalog(), processes.iter());
            let nodes = processes.filter_map(|&process| self.coordinator.find_node(process));
            nodes.map(|node| catalog.get_replica_count(node)).sum()
        };
        let replica_count = count_replicas();
        ensure!(replica_count > 0, "the targets have no replica to replace");
        poll_until(async || count_replicas() == 0).await;
        Ok(format!("{replica_count} replicas replaced"))
    }

    /// Runs the command until it succeeds, and returns how often it was killed.
    async fn run_command(&self, arguments: &[String], max_kill_count: u32) -> Result<u32> {
        let client = self.coordinator.client.get_catalog_client();
        let log_path = self.fleet.directory.join(LOG_FILE_NAME);
        let mut kill_count = 0;
        loop {
            let before = client.refresh_catalog().await?;
            let mut child =
                ChildProcess::spawn_walbroker(self.build_command(arguments), &log_path)?;
            let first_move = poll_until(async || {
                client.request_refresh();
                count_moved_timelines(&before, &client.get_catalog()) > 0
            });
            tokio::select! {
                status = child.wait_for_exit() => {
                    ensure!(status?.success(), "{arguments:?} failed:\n{}", child.read_log_tail()?);
                    return Ok(kill_count);
                }
                () = first_move, if kill_count < max_kill_count => kill_count += 1,
            }
            child.kill_process()?;
        }
    }

    fn build_command(&self, arguments: &[String]) -> Command {
        let cluster = self.fleet.cluster.borrow();
        let mut command = Command::new(&cluster.get_settings().binary);
        command
            .args(arguments)
            .arg("--profile")
            .arg(cluster.get_profile_path());
        set_store_credentials(&mut command, &cluster.get_store_settings());
        command
    }
}

fn count_moved_timelines(before: &Catalog, after: &Catalog) -> usize {
    let changes = after.iter_timeline_changes(before);
    changes
        .filter(|(timeline, spec)| spec.is_some() && before.get_timeline(*timeline).is_some())
        .count()
}
