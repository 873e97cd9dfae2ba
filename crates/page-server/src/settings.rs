//! The settings of a page server.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use walbroker_client::ConsumerArguments;
use walbroker_page_core::ReplaySettings;
use walbroker_remote_store::StoreSettings;
use walbroker_service::{FleetSettings, NodeSettings, check_memory_limit, find_memory_limit};

/// The memory beside `memory_limit` and `cache_size`: the catalog, sessions and indexes.
const BASE_MEMORY: ByteSize = ByteSize::mib(64);
const MIN_DEFAULT_MEMORY_LIMIT: ByteSize = ByteSize::mib(512);
const MIN_DEFAULT_CACHE_SIZE: ByteSize = ByteSize::mib(128);
const MIN_DEFAULT_CHECKPOINT_SIZE: ByteSize = ByteSize::mib(32);
const MAX_DEFAULT_CHECKPOINT_SIZE: ByteSize = ByteSize::mib(128);

/// The default `checkpoint_size` is this fraction of `memory_limit`. A larger checkpoint omits more overwritten
/// bytes, and needs fewer merges. See `journal/checkpoint-bytes.md`.
const CHECKPOINT_DIVISOR: u64 = 32;

/// The part of `memory_limit` that buffers checkpoints and compactions. The rest holds changes.
const TRANSFER_DIVISOR: u64 = 4;

/// The memory beside the changes.
#[derive(Clone, Copy)]
pub(crate) struct MemorySizes {
    pub(crate) cache_bytes: u64,
    pub(crate) transfer_bytes: usize,
}

/// The settings of a page server.
#[derive(Clone, Debug, clap::Args)]
pub struct PageServerSettings {
    #[command(flatten)]
    pub fleet: FleetSettings,
    #[command(flatten)]
    pub node: NodeSettings,
    #[command(flatten)]
    pub store: StoreSettings,
    /// Longest time between two checkpoints of a shard that changes
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    pub checkpoint_interval: Duration,
    /// Size of a shard's changes that starts a checkpoint early [default: 1/32 of memory_limit, from 32MiB to 128MiB]
    #[arg(long, value_name = "SIZE")]
    pub checkpoint_size: Option<ByteSize>,
    /// Memory for changes until they are checkpointed, and for store transfers; the busiest timelines pause as it fills
    /// [default: a quarter of the machine or cgroup, and at least 512MiB]
    #[arg(long, value_name = "SIZE")]
    pub memory_limit: Option<ByteSize>,
    /// Memory for pages that were recently written or read [default: a third of what memory_limit
    /// leaves of the machine or cgroup, and at least 128MiB]
    #[arg(long, value_name = "SIZE")]
    pub cache_size: Option<ByteSize>,
    // It halves a page server's streams and replay, and makes the loss of a peer stall reads for up
    // to a second. Use it where that is acceptable: see journal/followers.md.
    /// Follow another page server's shards only while it is silent, instead of all the time
    #[arg(long)]
    pub no_followers: bool,
    /// File to which every applied log range is appended, for `walbroker check`
    #[arg(long, value_name = "FILE")]
    pub applied_log: Option<PathBuf>,
    #[command(flatten)]
    pub consumer: ConsumerArguments,
}

impl PageServerSettings {
    /// Applies the default of `memory_limit`.
    fn resolve_memory_limit(&self) -> ByteSize {
        self.memory_limit.unwrap_or_else(|| {
            let limit_bytes = find_memory_limit().map_or(0, |limit| limit.0);
            ByteSize(limit_bytes / 4).max(MIN_DEFAULT_MEMORY_LIMIT)
        })
    }

    /// Returns the sum of `memory_limit` and `cache_size`, with their defaults.
    pub fn resolve_data_bytes(&self) -> anyhow::Result<u64> {
        let cache_bytes = self.resolve_memory_sizes()?.cache_bytes;
        Ok(self.resolve_memory_limit().0.saturating_add(cache_bytes))
    }

    /// Applies the default of `cache_size`. It fails if the server would exceed a limit on its memory.
    pub(crate) fn resolve_memory_sizes(&self) -> anyhow::Result<MemorySizes> {
        let memory_limit = self.resolve_memory_limit();
        let other_bytes = memory_limit.0.saturating_add(BASE_MEMORY.0);
        let limit_bytes = find_memory_limit().map_or(0, |limit| limit.0);
        let default_size = ByteSize(limit_bytes.saturating_sub(other_bytes) / 3);
        let cache_size = self
            .cache_size
            .unwrap_or(default_size.max(MIN_DEFAULT_CACHE_SIZE));
        check_memory_limit(
            ByteSize(other_bytes.saturating_add(cache_size.0)),
            "a page server with this memory_limit and cache_size",
        )?;
        Ok(MemorySizes {
            cache_bytes: cache_size.0,
            transfer_bytes: (memory_limit.0 / TRANSFER_DIVISOR).try_into()?,
        })
    }

    pub(crate) fn to_replay_settings(&self) -> anyhow::Result<ReplaySettings> {
        let (checkpoint_interval, memory_limit) =
            (self.checkpoint_interval, self.resolve_memory_limit());
        let checkpoint_size = self.checkpoint_size.unwrap_or_else(|| {
            ByteSize(memory_limit.0 / CHECKPOINT_DIVISOR)
                .clamp(MIN_DEFAULT_CHECKPOINT_SIZE, MAX_DEFAULT_CHECKPOINT_SIZE)
        });
        ensure!(
            (Duration::from_millis(50)..=Duration::from_hours(24)).contains(&checkpoint_interval),
            "checkpoint_interval is {checkpoint_interval:?}, expected 50ms to 24h"
        );
        ensure!(
            checkpoint_size >= ByteSize::kib(8),
            "checkpoint_size is {checkpoint_size}, expected at least 8 KiB"
        );
        ensure!(
            memory_limit >= ByteSize::mib(1),
            "memory_limit is {memory_limit}, expected at least 1 MiB"
        );
        Ok(ReplaySettings {
            checkpoint_interval,
            checkpoint_bytes: checkpoint_size.as_u64().try_into()?,
            memory_limit_bytes: (memory_limit.0 - memory_limit.0 / TRANSFER_DIVISOR).try_into()?,
            jitter_seed: rand::random(),
        })
    }
}
