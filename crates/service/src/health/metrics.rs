//! The metric behind the alerts.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

use super::ProcessHealth;

/// One series for each finding. Its labels carry the texts, so that an alert rule needs no copy.
#[derive(Debug)]
pub(super) struct ProblemCollector(pub(super) ProcessHealth);

impl Collector for ProblemCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let help = "1 for each current finding on this node or, at a broker, on the fleet";
        let mut family = encoder.encode_descriptor("problem", help, None, MetricType::Gauge)?;
        let mut findings = self.0.get_findings();
        findings.sort_by_cached_key(|it| (it.node, it.cause.clone()));
        findings.dedup_by_key(|it| (it.node, it.cause.clone()));
        for finding in findings {
            // The encoder does not escape label values.
            let escape = |text: &str| text.replace(['\\', '"', '\n'], " ");
            let node = finding.node.map_or(String::new(), |node| node.to_string());
            let labels = [
                ("node", node),
                ("state", finding.state.to_string()),
                ("cause", escape(&finding.cause)),
                ("summary", escape(&finding.summary)),
                ("remedy", escape(&finding.remedy)),
            ];
            ConstGauge::new(1).encode(family.encode_family(&labels)?)?;
        }
        Ok(())
    }
}
