//! Group commit: one batch is written while the next accumulates.

use std::time::Duration;

use walbroker_core::protocol::{ReplyBody, RequestBody};
use walbroker_core::storage::WriteOperation;
use walbroker_core::{Instant, NodeId, TimelineId};

use super::replica_table::ReplicaIndex;
use super::{Action, SessionId};

/// Limits a spare batch to about 500 KiB.
const MAX_SPARE_CAPACITY: usize = 4096;

/// An output that describes state, and so may leave only once that state is durable.
#[derive(Debug)]
pub(super) enum Output {
    Reply(SessionId, TimelineId, ReplyBody),
    Request(NodeId, TimelineId, RequestBody),
    Action(Action),
}

/// The number of a batch. Zero is always durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BatchNumber(u64);

#[derive(Debug, Default)]
pub(super) struct Batch {
    pub(super) operations: Vec<WriteOperation>,
    pub(super) replicas: Vec<ReplicaIndex>,
    /// Those of `replicas` whose metadata has changed.
    pub(super) metadata_replicas: Vec<ReplicaIndex>,
    pub(super) outputs: Vec<Output>,
    pub(super) byte_count: u64,
    /// The part of `byte_count` that catch-up has added.
    pub(super) fetched_bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct DiskQueue {
    pub(super) open_batch: Batch,
    /// The empty vectors of the last durable batch, which are still in the processor's cache.
    spare_batch: Batch,
    /// A maximum over the recent batches, whose sizes alternate.
    operation_capacity: usize,
    writing_batch: Option<(Instant, Batch)>,
    sealed_count: u64,
    pub(super) last_write_duration: Duration,
}

impl DiskQueue {
    pub(super) fn get_open_number(&self) -> BatchNumber {
        BatchNumber(self.sealed_count + 1)
    }

    pub(super) fn get_unsynced_bytes(&self) -> u64 {
        self.open_batch.byte_count
            + self
                .writing_batch
                .as_ref()
                .map_or(0, |(_, batch)| batch.byte_count)
    }

    pub(super) fn get_write_start(&self) -> Option<Instant> {
        self.writing_batch.as_ref().map(|(start, _)| *start)
    }

    pub(super) fn is_durable(&self, number: BatchNumber) -> bool {
        number.0 + u64::from(self.writing_batch.is_some()) <= self.sealed_count
    }

    /// Returns the outputs that wait for batch `number`, or `None` if it is durable.
    pub(super) fn find_waiting_outputs(&mut self, number: BatchNumber) -> Option<&mut Vec<Output>> {
        if number.0 > self.sealed_count {
            return Some(&mut self.open_batch.outputs);
        }
        let (_, batch) = self
            .writing_batch
            .as_mut()
            .filter(|_| number.0 == self.sealed_count)?;
        Some(&mut batch.outputs)
    }

    pub(super) fn seal_batch(&mut self, now: Instant) -> Vec<WriteOperation> {
        let operation_count = self.open_batch.operations.len();
        self.operation_capacity = (self.operation_capacity * 7 / 8).max(operation_count * 5 / 4);
        let next_batch = Batch {
            operations: Vec::with_capacity(self.operation_capacity),
            ..std::mem::take(&mut self.spare_batch)
        };
        let mut batch = std::mem::replace(&mut self.open_batch, next_batch);
        let operations = std::mem::take(&mut batch.operations);
        self.sealed_count += 1;
        self.writing_batch = Some((now, batch));
        operations
    }

    /// Returns the batch with the start time of its write.
    pub(super) fn finish_batch(&mut self) -> (Instant, Batch) {
        self.writing_batch.take().expect("a batch is being written")
    }

    /// Lets a later batch use the allocations of one from [`Self::finish_batch`].
    pub(super) fn recycle_batch(&mut self, mut batch: Batch) {
        if batch.outputs.capacity().max(batch.replicas.capacity()) <= MAX_SPARE_CAPACITY {
            batch.replicas.clear();
            batch.outputs.clear();
            (self.spare_batch.replicas, self.spare_batch.outputs) = (batch.replicas, batch.outputs);
        }
    }
}
