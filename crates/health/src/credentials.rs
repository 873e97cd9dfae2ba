//! Findings about certificates that a node cannot make about itself.

use std::collections::BTreeSet;

use super::{Cause, Finding, NodeReport};

/// Names each node that has fewer than the broker's `revoked_key_count` keys, and each whose
/// expired certificate has ended its own reports.
pub fn diagnose_credentials<'a>(
    reports: impl Iterator<Item = &'a NodeReport>,
    revoked_key_count: u64,
) -> Vec<Finding> {
    let (mut findings, mut expired_nodes) = (Vec::new(), BTreeSet::new());
    for report in reports {
        if report.revoked_key_count < revoked_key_count {
            let detail = format!("it has {} of {revoked_key_count}", report.revoked_key_count);
            findings.push(Finding::new(Cause::RevocationMissing, detail).with_node(report.node));
        }
        // The handshake's error reaches the broker only as text.
        let probes = report.probes.iter().filter(|probe| {
            (probe.error.as_ref()).is_some_and(|error| error.contains("certificate expired"))
        });
        expired_nodes.extend(probes.map(|probe| probe.node));
    }
    let create_finding =
        |node| Finding::new(Cause::CertificateExpired, "the node's").with_node(node);
    findings.extend(expired_nodes.into_iter().map(create_finding));
    findings
}

#[cfg(test)]
mod tests {
    use walbroker_core::NodeId;

    use super::*;

    #[test]
    fn only_a_node_with_fewer_keys_than_the_broker_is_named() {
        let reports = [(1, 0), (2, 1)].map(|(id, revoked_key_count)| NodeReport {
            node: NodeId(id),
            revoked_key_count,
            ..NodeReport::default()
        });
        let expected = Finding::new(Cause::RevocationMissing, "it has 0 of 1").with_node(NodeId(1));
        assert_eq!(diagnose_credentials(reports.iter(), 1), [expected]);
        assert_eq!(diagnose_credentials(reports.iter(), 0), []);
    }
}
