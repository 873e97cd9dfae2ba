//! Metric registration.

use prometheus_client::registry::{Metric, Registry};

/// Registers a new counter or gauge, and returns the handle that updates it.
pub fn add_metric<M: Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}
