//! Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use walbroker_proto::gateway::Reason;
use walbroker_service::add_metric;

/// Clones share the values.
#[derive(Clone)]
pub(crate) struct Metrics {
    pub(crate) open_timelines: Gauge,
    pub(crate) ingested_databases: Gauge,
    pub(crate) followed_timelines: Gauge,
    pub(crate) openings: Counter,
    pub(crate) appends: Counter,
    pub(crate) appended_bytes: Counter,
    pub(crate) compared_bytes: Counter,
    pub(crate) read_bytes: Counter,
    pub(crate) subscriptions: Gauge,
    pub(crate) subscribed_bytes: Counter,
    pub(crate) refused_calls: Counter,
    write_failures: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("gateway");
        Self {
            open_timelines: add_metric(
                registry,
                "open_timelines",
                "Timelines that this gateway is writing",
            ),
            ingested_databases: add_metric(
                registry,
                "ingested_databases",
                "PostgreSQL databases whose WAL it is streaming",
            ),
            followed_timelines: add_metric(
                registry,
                "followed_timelines",
                "Timelines in its part of the catalog",
            ),
            openings: add_metric(
                registry,
                "openings",
                "Openings and resumptions that it has started",
            ),
            appends: add_metric(registry, "appends", "Successful appends"),
            appended_bytes: add_metric(registry, "appended_bytes", "Bytes passed to the log nodes"),
            compared_bytes: add_metric(
                registry,
                "compared_bytes",
                "Repeated bytes that were compared with the log",
            ),
            read_bytes: add_metric(registry, "read_bytes", "Bytes returned by Read"),
            subscriptions: add_metric(registry, "subscriptions", "Open Subscribe calls"),
            subscribed_bytes: add_metric(registry, "subscribed_bytes", "Bytes sent by Subscribe"),
            refused_calls: add_metric(
                registry,
                "refused_calls",
                "Calls beyond their tenant's share",
            ),
            write_failures: add_metric(
                registry,
                "write_failures",
                "Failed openings and appends, by reason",
            ),
        }
    }

    pub(crate) fn count_failure(&self, reason: Reason) {
        self.write_failures
            .get_or_create(&[("reason", reason.get_name())])
            .inc();
    }
}
