//! The result of a broker benchmark.

use std::time::Duration;

use serde::Serialize;

use super::ValkeyChannels;
use super::verifier::Observations;

const MAX_SUSTAINED_P99_MS: f64 = 100.0;
const MIN_SUSTAINED_DELIVERY_FRACTION: f64 = 0.99;

/// A flat report. A metric that the run did not measure is `None`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct BrokerBenchReport {
    pub updates_per_s: f64,
    /// Reports that subscribers received.
    pub deliveries_per_s: f64,
    /// Deliveries that were skipped for a newer report.
    pub conflated_per_s: f64,
    /// Whether every check passed, p99 is under 100 ms, and 99% of the deliveries were made.
    pub is_sustained: bool,
    pub missing_final_values: u64,
    pub wrong_values: u64,
    pub order_violations: u64,
    pub reconnects: u64,
    /// From a report's scheduled time until a subscriber has it or a newer one. Frozen nodes are
    /// excluded.
    pub broker_delay_p50_ms: f64,
    pub broker_delay_p99_ms: f64,
    pub broker_delay_max_ms: f64,
    /// With two brokers, the figures are those of the one without a fault.
    pub broker_cores: f64,
    /// With every timeline registered and published, before the load.
    pub broker_initial_rss_mib: Option<f64>,
    pub broker_rss_mib: Option<f64>,
    pub broker_peak_rss_mib: Option<f64>,
    pub bytes_per_delivery: Option<f64>,
    /// All nodes' client libraries, and the generation and verification of the load.
    pub client_cores: f64,
    /// An upper bound: all of `client_cores` is attributed to the log nodes.
    pub client_cores_per_log_node: f64,
    pub view_rebuild_ms: Option<f64>,
    /// From the end of the freeze until every node's view is current.
    pub wake_recovery_ms: Option<f64>,
    pub query_max_ms: Option<f64>,
    pub valkey_updates_per_s: Option<f64>,
    /// With a channel per timeline, includes the copy of each update that Valkey sends to its publisher.
    pub valkey_deliveries_per_s: Option<f64>,
    pub valkey_is_sustained: Option<bool>,
    pub valkey_delay_p99_ms: Option<f64>,
    pub valkey_cores: Option<f64>,
    pub valkey_rss_mib: Option<f64>,
    /// The broker's deliveries per core over Valkey's.
    pub deliveries_per_core_ratio: Option<f64>,
}

impl BrokerBenchReport {
    pub(super) fn new(observations: &Observations, duration: Duration) -> Self {
        let seconds =
            (duration.max(Duration::from_micros(observations.last_publish_micros))).as_secs_f64();
        let get_rate = |count: u64| (count as f64 / seconds).round();
        let get_delay_ms =
            |quantile| observations.delay_micros.value_at_quantile(quantile) as f64 / 1e3;
        let mut report = Self {
            updates_per_s: get_rate(observations.published_count),
            deliveries_per_s: get_rate(observations.delivered_count),
            conflated_per_s: get_rate(observations.conflated_count),
            missing_final_values: observations.missing_final_count,
            wrong_values: observations.wrong_value_count,
            order_violations: observations.order_violation_count,
            reconnects: observations.reconnect_count,
            broker_delay_p50_ms: get_delay_ms(0.5),
            broker_delay_p99_ms: get_delay_ms(0.99),
            broker_delay_max_ms: get_delay_ms(1.0),
            ..Self::default()
        };
        let expected_per_s = report.deliveries_per_s + report.conflated_per_s;
        report.is_sustained = report.is_correct()
            && report.broker_delay_p99_ms < MAX_SUSTAINED_P99_MS
            && report.deliveries_per_s >= expected_per_s * MIN_SUSTAINED_DELIVERY_FRACTION;
        report
    }

    /// Returns whether every value was right and in order, and every final value arrived.
    pub fn is_correct(&self) -> bool {
        self.missing_final_values + self.wrong_values + self.order_violations == 0
    }

    pub(super) fn add_valkey_report(&mut self, valkey: &Self, channels: ValkeyChannels) {
        let deliveries_per_s = match channels {
            ValkeyChannels::PerDestination => valkey.deliveries_per_s,
            ValkeyChannels::PerTimeline => valkey.deliveries_per_s + valkey.updates_per_s,
        };
        self.valkey_updates_per_s = Some(valkey.updates_per_s);
        self.valkey_deliveries_per_s = Some(deliveries_per_s);
        self.valkey_is_sustained = Some(valkey.is_sustained);
        self.valkey_delay_p99_ms = Some(valkey.broker_delay_p99_ms);
        self.valkey_cores = Some(valkey.broker_cores);
        self.valkey_rss_mib = valkey.broker_rss_mib;
        // An overloaded Valkey delivers after the interval in which its CPU time is measured.
        self.deliveries_per_core_ratio = (self.is_sustained && valkey.is_sustained).then(|| {
            (self.deliveries_per_s / self.broker_cores) / (deliveries_per_s / valkey.broker_cores)
        });
    }
}
