//! Refuses chunks beyond the memory limit.
//!
//! A timeline pauses only after one of its own chunks, so pauses alone admit a chunk of every timeline.

use walbroker_client_core::consumer::Chunk;
use walbroker_core::TimelineId;

use super::{ApplyOutcome, MemoryUsage, Replay, SHARD_INVARIANT, Shard};
use crate::changes::MIN_BUFFER_BYTES;

/// The changes may exceed their limit by this much and one chunk. It covers the chunks that are in flight
/// when a few timelines pause, which would otherwise be sent twice.
const MAX_EXCESS_BYTES: usize = 16 << 20;

/// The changes of a chunk of small updates take up to about this many times its size.
const MAX_EXPANSION_FACTOR: usize = 16;

/// The refused chunk of a paused timeline. The smallest resumes first, and then the oldest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Deferral {
    pub(super) chunk_bytes: usize,
    sequence_number: u64,
}

impl Replay {
    /// Only other servers can free the changes of followed shards, so those never block the owned ones.
    pub(super) fn get_headroom_bytes(&self, shard: &Shard) -> usize {
        let MemoryUsage {
            limit_bytes,
            mut total_bytes,
            followed_bytes,
            ..
        } = self.memory;
        if followed_bytes > limit_bytes / 2 {
            if !shard.is_followed {
                total_bytes -= followed_bytes.saturating_sub(limit_bytes);
            } else if !shard.is_owner_silent {
                total_bytes = total_bytes.max(followed_bytes + limit_bytes / 2);
            }
        }
        (limit_bytes.saturating_add(MAX_EXCESS_BYTES)).saturating_sub(total_bytes)
    }

    /// Returns how many of the first `chunks` fit the memory of any shard, whatever their content.
    pub(super) fn count_admitted_chunks(&self, chunks: &[Chunk]) -> usize {
        let MemoryUsage {
            limit_bytes,
            mut total_bytes,
            followed_bytes,
            ..
        } = self.memory;
        total_bytes = total_bytes.max(followed_bytes + limit_bytes / 2);
        let is_admitted = |chunk: &&Chunk| {
            total_bytes += MIN_BUFFER_BYTES + chunk.data.len() * MAX_EXPANSION_FACTOR;
            total_bytes <= limit_bytes && !self.deferrals.contains_key(&chunk.timeline)
        };
        chunks.iter().take_while(is_admitted).count()
    }

    /// Returns false if `chunk` may be applied. Otherwise its timeline is paused before it.
    pub(super) fn defer_chunk(&mut self, chunk: &Chunk, outcome: &mut ApplyOutcome) -> bool {
        if !self.deferrals.contains_key(&chunk.timeline) {
            let timeline = &self.timelines[&chunk.timeline];
            if self.get_headroom_bytes(&self.shards[&timeline.shard]) > 0 {
                return false;
            }
            outcome.deferred_timelines.push(chunk.timeline);
            self.deferral_count += 1;
            let deferral = Deferral {
                chunk_bytes: chunk.data.len().next_power_of_two(),
                sequence_number: self.deferral_count,
            };
            self.deferrals.insert(chunk.timeline, deferral);
            let shard = self.shards.get_mut(&timeline.shard).expect(SHARD_INVARIANT);
            shard
                .paused_timelines
                .insert(chunk.timeline, timeline.pages.get_memory_bytes());
        }
        true
    }

    /// Ends as many of `deferrals` as the headroom covers, and at least one if there is any. Each further
    /// timeline would only be sent a chunk to refuse. An entry's last field is the headroom of its shard.
    pub(super) fn end_deferrals(&mut self, mut deferrals: Vec<(Deferral, TimelineId, usize)>) {
        deferrals.sort_unstable_by_key(|&(deferral, ..)| deferral);
        let mut expected_bytes = 0;
        for (deferral, timeline, headroom_bytes) in deferrals {
            if expected_bytes < headroom_bytes {
                expected_bytes += deferral.chunk_bytes * MAX_EXPANSION_FACTOR;
                self.deferrals.remove(&timeline);
            }
        }
    }
}
