//! Page records, and the decisions of a page server.

mod applied_log;
mod changes;
mod checkpoint;
mod compaction;
mod delta;
mod event;
mod handover;
mod history;
mod ownership;
mod replay;
mod shards;
mod store_latency;

pub use applied_log::{AppliedLogDecoder, AppliedLogEncoder, AppliedLogError, AppliedRange};
pub use changes::{IMAGE_ALLOCATION_SIZES, PageChanges, compute_allocation_bytes};
pub use checkpoint::{Checkpoint, ReplayPosition, TimelineCheckpoint};
pub use compaction::{
    DEFERRED_PART_INTERVAL, MAX_DEFERRED_INTERVAL, RunSize, STEADY_CHECKPOINT_INTERVALS,
    compute_deferred_pause, compute_min_run_count, compute_part_limit, compute_transfer_limit,
    is_checkpoint_slow, may_defer_merge, must_merge_yield, plan_compaction,
};
pub use delta::{
    DeltaMerger, Deltas, PageDelta, apply_delta, has_page_image, is_valid_delta, try_extend_delta,
};
pub use event::PageServerEvent;
pub use history::{
    ExpiredLsn, InheritedPages, Layer, LayerSource, PageHistory, RangeReplay, ReadPlan,
    compact_delta,
};
pub use ownership::{
    EXIT_PERMIT_TIMEOUT, PROBE_INTERVAL, PeerMonitor, ProbeReply, ProbeRound, StoreProbe,
};
pub use replay::{ApplyOutcome, RecentPage, Replay, ReplayJob, ReplaySettings, run_jobs_in_order};
pub use shards::{
    CheckpointRequest, CheckpointStatus, CheckpointView, PAUSED_LAG, PageLookup, ShardCommand,
    ShardLags, ShardSettings, ShardTable, StoreTask, TaskEvent, TaskId, WriteOutcome, WriteStatus,
};
pub use store_latency::StoreLatency;
pub use walbroker_client_core::pages::{
    MAX_RECORD_BYTES, PAGE_SIZE, RECORD_OVERHEAD_BYTES, Record, RecordDecoder, RecordError,
};
pub use walbroker_core::storage::has_compaction_backlog;

#[cfg(test)]
fn create_proptest_config() -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    }
}
