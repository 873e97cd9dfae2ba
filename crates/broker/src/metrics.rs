//! Prometheus metrics, read from the router at each scrape.

use std::fmt;

use procfs::process::Process;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};

use crate::Broker;

/// The resources that this process uses.
pub(crate) struct ProcessUsage {
    pub(crate) cpu_seconds: f64,
    pub(crate) resident_bytes: Option<u64>,
    pub(crate) peak_resident_bytes: Option<u64>,
}

impl ProcessUsage {
    pub(crate) fn measure_usage() -> Self {
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
        let status = Process::myself().and_then(|process| process.status());
        let (resident_kib, peak_kib) =
            status.map_or((None, None), |status| (status.vmrss, status.vmhwm));
        Self {
            cpu_seconds: cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9,
            resident_bytes: resident_kib.map(|kib| kib << 10),
            peak_resident_bytes: peak_kib.map(|kib| kib << 10),
        }
    }
}

pub(crate) fn register_metrics(registry: &mut Registry, broker: Broker) {
    let collector = Box::new(RouterCollector(broker));
    (registry.sub_registry_with_prefix("broker")).register_collector(collector);
}

struct RouterCollector(Broker);

impl fmt::Debug for RouterCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RouterCollector")
    }
}

impl Collector for RouterCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let statistics = self.0.access_router(|router, _| router.get_statistics());
        #[rustfmt::skip]
        let gauges = [
            ("clusters", "Clusters with a session", statistics.cluster_count),
            ("sessions", "Open sessions of nodes and watchers", statistics.session_count),
            ("timelines", "Timelines with a registration", statistics.timeline_count),
            ("registrations", "Pairs of session and timeline", statistics.registration_count),
        ];
        #[rustfmt::skip]
        let counters = [
            ("opened_sessions", "Sessions accepted", statistics.opened_session_count),
            ("expired_sessions", "Sessions closed for silence", statistics.expired_session_count),
            ("refusals", "Sessions and registrations that a quota refused", statistics.refusal_count),
            ("updates", "Reports received from publishers", statistics.update_count),
            ("deliveries", "Reports sent to subscribers", statistics.delivery_count),
            ("conflated", "Deliveries that a newer report replaced", statistics.conflated_count),
            ("received_bytes", "Size of the received rows", statistics.received_bytes),
            ("sent_bytes", "Size of the sent rows", statistics.sent_bytes),
        ];
        for (name, help, value) in gauges {
            encode_metric(&mut encoder, name, help, &ConstGauge::new(value as i64))?;
        }
        for (name, help, value) in counters {
            encode_metric(&mut encoder, name, help, &ConstCounter::new(value))?;
        }
        Ok(())
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: &impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}
