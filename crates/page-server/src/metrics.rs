//! The Prometheus metrics of a page server.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use walbroker_service::add_metric;

pub(crate) struct Metrics {
    pub(crate) applied_bytes: Counter,
    pub(crate) applied_records: Counter,
    pub(crate) skipped_bytes: Counter,
    pub(crate) source_changes: Counter,
    pub(crate) source_outages: Counter,
    pub(crate) timelines: Gauge,
    pub(crate) awake_timelines: Gauge,
    pub(crate) paused_timelines: Gauge,
    pub(crate) unsourced_timelines: Gauge,
    pub(crate) single_source_timelines: Gauge,
    pub(crate) shards: Gauge,
    pub(crate) followed_shards: Gauge,
    pub(crate) followed_timelines: Gauge,
    pub(crate) unclaimed_shards: Gauge,
    pub(crate) delta_memory_bytes: Gauge,
    pub(crate) pending_checkpoint_seconds: Gauge,
    pub(crate) checkpoints: Counter,
    pub(crate) compactions: Counter,
    pub(crate) max_shard_runs: Gauge,
    pub(crate) store_errors: Counter,
    pub(crate) cache_bytes: Gauge,
    pub(crate) history_cache_bytes: Gauge,
    pub(crate) history_replayed_bytes: Counter,
    pub(crate) prefetched_bytes: Counter,
    pub(crate) cache_misses: Counter,
    pub(crate) read_errors: Counter,
    pub(crate) read_duration_seconds: Histogram,
    pub(crate) uncached_read_duration_seconds: Histogram,
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("page_server");
        let [read_duration_seconds, uncached_read_duration_seconds] = [
            (
                "read_duration_seconds",
                "Duration of page reads, including the wait for min_lsn",
            ),
            (
                "uncached_read_duration_seconds",
                "Duration of the page reads that missed the cache",
            ),
        ]
        .map(|(name, help)| {
            let histogram = Histogram::new(exponential_buckets(1e-4, 4.0, 10));
            registry.register(name, help, histogram.clone());
            histogram
        });
        Self {
            applied_bytes: add_metric(registry, "applied_bytes", "Log bytes consumed"),
            applied_records: add_metric(registry, "applied_records", "Records applied"),
            skipped_bytes: add_metric(
                registry,
                "skipped_bytes",
                "Log bytes that belong to no record",
            ),
            source_changes: add_metric(
                registry,
                "source_changes",
                "Streams that moved to another log node",
            ),
            source_outages: add_metric(
                registry,
                "source_outages",
                "Times that no replica accepted a stream",
            ),
            timelines: add_metric(registry, "timelines", "Timelines of claimed shards"),
            awake_timelines: add_metric(
                registry,
                "awake_timelines",
                "Owned and followed timelines that are being replayed",
            ),
            unsourced_timelines: add_metric(
                registry,
                "unsourced_timelines",
                "Owned timelines that no log node streams",
            ),
            single_source_timelines: add_metric(
                registry,
                "single_source_timelines",
                "Other timelines with fewer than two sources",
            ),
            paused_timelines: add_metric(
                registry,
                "paused_timelines",
                "Timelines paused by memory_limit",
            ),
            shards: add_metric(registry, "shards", "Shards claimed and served"),
            followed_shards: add_metric(
                registry,
                "followed_shards",
                "Shards served without a claim",
            ),
            followed_timelines: add_metric(
                registry,
                "followed_timelines",
                "Timelines of followed shards",
            ),
            unclaimed_shards: add_metric(
                registry,
                "unclaimed_shards",
                "Shards assigned but not yet claimed",
            ),
            delta_memory_bytes: add_metric(
                registry,
                "delta_memory_bytes",
                "Memory of changes that are not checkpointed",
            ),
            pending_checkpoint_seconds: add_metric(
                registry,
                "pending_checkpoint_seconds",
                "Age of the oldest uncommitted checkpoint",
            ),
            checkpoints: add_metric(registry, "checkpoints", "Checkpoints committed"),
            compactions: add_metric(registry, "compactions", "Compactions committed"),
            max_shard_runs: add_metric(
                registry,
                "max_shard_runs",
                "The most runs in one claimed shard",
            ),
            store_errors: add_metric(
                registry,
                "store_errors",
                "Failed claims, checkpoint writes, compactions and reads",
            ),
            cache_bytes: add_metric(registry, "cache_bytes", "Memory of cached pages"),
            history_cache_bytes: add_metric(
                registry,
                "history_cache_bytes",
                "Memory of cached past and inherited pages",
            ),
            history_replayed_bytes: add_metric(
                registry,
                "history_replayed_bytes",
                "Log that was replayed for past pages, inherited pages and snapshots",
            ),
            prefetched_bytes: add_metric(
                registry,
                "prefetched_bytes",
                "Bytes fetched into the cache before any read needed them",
            ),
            cache_misses: add_metric(registry, "cache_misses", "Store requests of page reads"),
            read_errors: add_metric(registry, "read_errors", "Page reads that returned an error"),
            read_duration_seconds,
            uncached_read_duration_seconds,
        }
    }
}
