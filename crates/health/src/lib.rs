//! The one diagnosis behind `status`, `timeline status`, the live page, metrics and alerts.
//!
//! Each node judges what it alone can see ([`diagnose_process`]), and sends the result to the
//! brokers in a [`NodeReport`]. [`diagnose_fleet`] adds what only other processes can see, such as
//! that a node is down. [`diagnose_timeline`] combines the findings of a timeline's nodes with its
//! positions. A missing input gives [`HealthState::Unknown`], never [`HealthState::Ok`].

mod activities;
mod board;
mod cause;
mod contact;
mod correlation;
mod credentials;
mod fleet;
mod groups;
mod ingestion;
mod process;
mod report;
mod stalls;
#[cfg(test)]
mod tests;
mod timeline;

use std::fmt;

use serde::{Deserialize, Serialize};
use walbroker_core::NodeId;

pub use self::activities::Blockers;
pub use self::board::{HealthBoard, REPORT_INTERVAL, ReportReceipt};
pub use self::cause::Cause;
pub use self::contact::{NodeContact, diagnose_contact};
pub use self::credentials::diagnose_credentials;
pub use self::fleet::{FleetHealth, FleetObservation, NodeHealth, QuorumCensus, diagnose_fleet};
pub use self::groups::GroupSummary;
pub use self::ingestion::{AbsenceKind, AbsentIngestion, MAX_ABSENT_INGESTION_COUNT};
pub use self::process::{
    LogNodeFacts, PageServerFacts, ProcessFacts, StoreFailure, diagnose_certificate,
    diagnose_process,
};
pub use self::report::{
    NodeReport, Probe, ReplicaDetail, Roster, RosterEntry, TailReference, TimelineFinding,
};
pub use self::stalls::{FollowerLagTracker, StallTracker};
pub use self::timeline::{
    ReplicaHealth, ReplicaObservation, TimelineHealth, TimelineObservation, diagnose_timeline,
};

/// Limits the text that an error from another system adds to a report.
const MAX_DETAIL_CHARACTERS: usize = 600;

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HealthState {
    Ok,
    /// An input is missing, so anything may be wrong.
    Unknown,
    /// Every promise holds, with less redundancy or time in reserve.
    Degraded,
    /// A promise is broken, or is about to be.
    Critical,
}

impl fmt::Display for HealthState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Ok => "ok",
            Self::Unknown => "unknown",
            Self::Degraded => "degraded",
            Self::Critical => "critical",
        })
    }
}

/// One problem. It carries its texts, so that a process can show a [`Cause`] of a later release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub state: HealthState,
    /// The [`Cause::get_name`].
    pub cause: String,
    /// The node that has the problem, if it is one node's.
    pub node: Option<NodeId>,
    /// The same for every finding of `cause`, like `remedy`.
    pub summary: String,
    /// Values and error messages. They may name timelines of any tenant.
    pub detail: String,
    pub remedy: String,
}

impl Finding {
    /// Creates a finding that is not assigned to a node.
    pub fn new(cause: Cause, detail: impl ToString) -> Self {
        let (name, state, summary, remedy) = cause.get_definition();
        let detail = detail.to_string();
        Self {
            state,
            cause: name.to_owned(),
            node: None,
            summary: summary.to_owned(),
            detail: (detail.chars().take(MAX_DETAIL_CHARACTERS))
                .map(|it| if it.is_control() { ' ' } else { it })
                .collect(),
            remedy: remedy.to_owned(),
        }
    }

    /// Assigns the finding to `node`.
    pub fn with_node(self, node: NodeId) -> Self {
        let node = Some(node);
        Self { node, ..self }
    }

    /// Returns whether the finding was created for `cause`.
    pub fn has_cause(&self, cause: Cause) -> bool {
        self.cause == cause.get_name()
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(node) = self.node {
            write!(formatter, "node {node}: ")?;
        }
        formatter.write_str(&self.summary)?;
        if !self.detail.is_empty() {
            write!(formatter, " ({})", self.detail)?;
        }
        Ok(())
    }
}

/// A state and the findings that explain it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// The worst state of `findings`.
    pub state: HealthState,
    /// The worst comes first.
    pub findings: Vec<Finding>,
}

impl Diagnosis {
    /// Returns the first finding of `cause`.
    pub fn find_cause(&self, cause: Cause) -> Option<&Finding> {
        self.findings.iter().find(|it| it.has_cause(cause))
    }
}

impl FromIterator<Finding> for Diagnosis {
    fn from_iter<I: IntoIterator<Item = Finding>>(findings: I) -> Self {
        let mut findings: Vec<_> = findings.into_iter().collect();
        findings.sort_by_key(|finding| std::cmp::Reverse(finding.state));
        Self {
            state: findings.first().map_or(HealthState::Ok, |it| it.state),
            findings,
        }
    }
}
