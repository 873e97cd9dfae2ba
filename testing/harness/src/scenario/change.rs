//! The fleet changes of a scenario.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{ProcessId, Role, Scenario, Target};

/// An operator's step. It starts at `at`, or when the previous step has completed if that is later.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetChange {
    pub kind: ChangeKind,
    #[serde(default, with = "humantime_serde")]
    pub at: Duration,
    #[serde(default)]
    pub targets: Vec<Target>,
    /// The command's `--max-moves`.
    pub max_moves: Option<NonZeroUsize>,
    /// The `--declare-disk-lost` of a removal.
    #[serde(default)]
    pub declare_disk_lost: bool,
    /// How many times the command is killed after it has changed a timeline, and is run again.
    #[serde(default)]
    pub kill_count: u32,
}

/// What a [`FleetChange`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    /// Starts the targets, which are counted in `fleet`, for the first time.
    Add,
    /// Runs `walbroker node drain`.
    Drain,
    /// Runs `walbroker node remove`.
    Remove,
    /// Runs `walbroker rebalance`, which has no targets.
    Rebalance,
    /// Repeats `walbroker cluster upgrade`, which has no targets, until every node supports it.
    Upgrade,
    /// Runs no command, and waits until the fleet has replaced the replicas of the dead targets.
    AwaitReplacement,
}

impl Scenario {
    /// Returns whether `process` starts only with a [`ChangeKind::Add`].
    pub fn is_added_later(&self, process: ProcessId) -> bool {
        self.changes.iter().any(|change| {
            change.kind == ChangeKind::Add
                && self.resolve_targets(&change.targets).contains(&process)
        })
    }

    pub(super) fn validate_change(&self, change: &FleetChange) -> Result<()> {
        ensure!(
            change.at < self.duration,
            "it starts at {:?}, after the load has ended",
            change.at
        );
        ensure!(
            change.targets.is_empty()
                == matches!(change.kind, ChangeKind::Rebalance | ChangeKind::Upgrade),
            "rebalance and upgrade take no targets, and every other kind needs them"
        );
        for &target in &change.targets {
            let role = self
                .resolve_targets(&[target])
                .first()
                .map(|process| process.role);
            ensure!(
                matches!(role, Some(Role::LogNode | Role::PageServer)),
                "{} is not a log node or page server of the fleet",
                String::from(target)
            );
        }
        Ok(())
    }
}
