//! The health of a node that a client has asked directly.

use walbroker_catalog::Catalog;
use walbroker_core::NodeId;

use super::{Cause, Finding, FleetHealth, NodeHealth, NodeReport};

/// The result of asking a node for its report.
#[derive(Clone, Debug)]
pub enum NodeContact {
    Reported(Box<NodeReport>),
    /// The node runs, but gave no report.
    Answered,
    /// With the error.
    Silent(String),
}

/// Returns the findings on `node`. `fleet` adds what only a broker can tell.
pub fn diagnose_contact(
    catalog: &Catalog,
    node: NodeId,
    contact: &NodeContact,
    fleet: Option<&FleetHealth>,
) -> Vec<Finding> {
    let known = fleet.and_then(|fleet| fleet.get_node(node));
    let is_unreachable = |it: &NodeHealth| it.diagnosis.find_cause(Cause::Unreachable).is_some();
    let list_known_findings = || fleet.map_or(Vec::new(), |it| it.list_node_findings(node));
    let mut findings = match (contact, known) {
        (_, Some(known)) if is_unreachable(known) => return list_known_findings(),
        (NodeContact::Silent(_), Some(known)) if known.is_unavailable() => {
            return list_known_findings();
        }
        (NodeContact::Silent(error), Some(known)) if known.load.is_some() => {
            let detail = format!("it reports to the broker, but not to this client: {error}");
            vec![Finding::new(Cause::NotReporting, detail)]
        }
        (NodeContact::Silent(error), _) => vec![Finding::new(Cause::NodeDown, error)],
        (NodeContact::Answered, _) => vec![Finding::new(Cause::NotReporting, "")],
        (NodeContact::Reported(report), _) => report.findings.clone(),
    };
    let broker_causes = [Cause::PeerUnreachable, Cause::BrokerRefused].into_iter();
    findings.extend(broker_causes.filter_map(|cause| known?.diagnosis.find_cause(cause).cloned()));
    if catalog.get_exclusion_unix_seconds(node).is_some() {
        findings.push(Finding::new(Cause::Excluded, ""));
    }
    findings.into_iter().map(|it| it.with_node(node)).collect()
}
