//! The driver of a census, whose questions reach the log nodes at different times.

use std::time::Duration;

use walbroker_log_node_core::usage::Census;

use crate::process::LogNodeProcess;
use crate::{LOG_NODES, Simulation};

const ROUND_COUNT: usize = 4;

impl Simulation {
    /// Returns the appended bytes of all tenants, unless a tenant's usage is unknown. The simulation
    /// runs for `delay` between the answers of two nodes.
    pub fn count_appended_bytes(&mut self, delay: Duration) -> Option<u64> {
        let mut census = Census::new(self.get_catalog().clone(), None);
        let mut probes = census.take_probes(usize::MAX)?;
        for _ in 0..ROUND_COUNT {
            let mut answers = std::collections::BTreeMap::new();
            for node in LOG_NODES {
                self.run_for(delay);
                for timeline in probes.iter().map(|probe| probe.spec.id) {
                    let process = self.find_process::<LogNodeProcess>(node);
                    answers.insert(
                        (node, timeline),
                        process.and_then(|it| it.node.find_positions(timeline)),
                    );
                }
            }
            let get_answer = |node, timeline| answers[&(node, timeline)];
            probes = census.handle_answers(probes, self.get_catalog(), get_answer);
        }
        let report = census.finish_report(self.get_catalog(), &probes);
        let total = report.tenants.values().map(|it| it.appended_bytes).sum();
        report.unknown_tenants.is_empty().then_some(total)
    }
}
