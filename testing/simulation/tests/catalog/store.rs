//! The object store and its copy, with their faults.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use walbroker_catalog::chain::{BatchRead, ChainAction, CommitInputs, ReadEnd, StoredBatch};
use walbroker_catalog::{Batch, CatalogPosition};

use crate::world::{ProcessId, World};

/// Only the length of a stored form matters.
static CONTENT: [u8; 1 << 20] = [0; 1 << 20];

pub(crate) fn store_batch(batch: Arc<Batch>, is_large: bool) -> StoredBatch {
    let byte_count = if is_large { CONTENT.len() } else { 100 };
    let encoded = Bytes::from_static(&CONTENT[..byte_count]);
    StoredBatch { batch, encoded }
}

impl World {
    pub(crate) fn start_store_request(&mut self, process: ProcessId, action: ChainAction) {
        let (store, delay) = (
            self.processes[process.index].store,
            self.draw_store_latency(),
        );
        // The earliest time at which a concurrent check can see the store.
        let earlier_pruning = self.pruning.clone();
        self.schedule_event(delay, move |world| {
            let (has_failed, delay) = (world.draw_fault(), world.draw_store_latency());
            match action {
                ChainAction::Read(read) => {
                    let result =
                        (!has_failed).then(|| world.read_batches(process, store, read.clone()));
                    let version = read.get_base_version();
                    let is_closed = result.as_ref().is_some_and(|(batches, end)| {
                        read.checks_epoch && earlier_pruning.is_closed(version)
                            || read.needs_final_epoch_check(batches, *end)
                                && world.pruning.is_closed(version)
                    });
                    if read.is_urgent {
                        let batches = result.filter(|_| !is_closed).map(|(batches, _)| batches);
                        return world.schedule_input(delay, process, |chain, now| {
                            chain.handle_urgent_read(now, batches.unwrap_or_default())
                        });
                    }
                    if is_closed {
                        let snapshot = world.load_snapshot();
                        return world.schedule_input(delay, process, |chain, now| {
                            chain.handle_snapshot(now, snapshot)
                        });
                    }
                    world.schedule_input(delay, process, |chain, now| {
                        _ = chain.handle_read(now, result)
                    });
                }
                ChainAction::ReadCommitInputs {
                    catalog,
                    versions,
                    request_ids,
                    ..
                } => {
                    world
                        .paths
                        .extend((!versions.is_empty()).then_some("history_read"));
                    let has_failed =
                        has_failed || !world.has_position(store, catalog.get_position());
                    let read_batch =
                        |version| Some(Batch::clone(&world.find_batch(store, version)?.batch));
                    let batches = versions.map(read_batch).collect::<Option<Vec<_>>>();
                    let inputs = batches.filter(|_| !has_failed).map(|batches| {
                        let mut inputs = CommitInputs::default();
                        for batch in batches {
                            inputs.add_batch(batch, &request_ids);
                        }
                        inputs
                    });
                    world.schedule_input(delay, process, |chain, now| {
                        chain.handle_commit_inputs(now, inputs)
                    });
                }
                ChainAction::Create {
                    batch,
                    needs_read_back,
                } => {
                    let batch = store_batch(batch, world.rng.random_bool(0.1));
                    if std::mem::take(&mut world.drops_next_put) {
                        let winner = (!needs_read_back).then_some(batch);
                        return world.schedule_input(delay, process, |chain, now| {
                            chain.handle_creation(now, winner)
                        });
                    }
                    let winner = (!has_failed).then(|| world.create_batch(store, batch.clone()));
                    // The loser of a race reads the winner's batch in another round trip.
                    let has_lost =
                        (winner.as_ref()).is_some_and(|it| it.batch.id != batch.batch.id);
                    let is_closed = world.pruning.is_closed(batch.batch.base_version);
                    let winner = winner.filter(|_| !(is_closed && (has_lost || needs_read_back)));
                    let latency = world.store_latency.filter(|_| has_lost);
                    let delay = delay + 2 * latency.unwrap_or_default();
                    if has_failed && world.rng.random_bool(0.7) {
                        // Without a delay, only the reply is lost.
                        let delay = world.draw_duration(3000) * world.rng.random_range(0..2);
                        world.paths.insert("late_put");
                        world.schedule_event(delay, move |world| {
                            _ = world.create_batch(store, batch)
                        });
                    }
                    world.schedule_input(delay, process, |chain, now| {
                        chain.handle_creation(now, winner)
                    });
                }
                action => unreachable!("{action:?} is not a store request"),
            }
        });
    }

    fn draw_store_latency(&mut self) -> Duration {
        let max_millis = if self.draw_fault() { 1000 } else { 25 };
        (self.store_latency).unwrap_or_else(|| self.draw_duration(max_millis))
    }

    fn create_batch(&mut self, store: usize, stored: StoredBatch) -> StoredBatch {
        let version = stored.batch.version.0;
        let batches = if self.pruning.is_deleted(version) {
            self.paths.insert("recreated");
            &mut self.pruning.recreated_batches
        } else {
            &mut self.stores[store]
        };
        batches.entry(version).or_insert(stored).clone()
    }

    fn find_batch(&mut self, store: usize, version: u64) -> Option<StoredBatch> {
        if !self.pruning.is_deleted(version) {
            return self.stores[store].get(&version).cloned();
        }
        let stored = self.pruning.recreated_batches.get(&version).cloned()?;
        self.paths.insert("recreated_read");
        Some(stored)
    }

    fn has_position(&self, store: usize, position: CatalogPosition) -> bool {
        // The record of a closed epoch has the ids of its batches.
        [&self.stores[store], &self.pruning.recreated_batches]
            .iter()
            .any(|batches| {
                (batches.get(&position.version.0))
                    .is_some_and(|stored| position.matches_batch(&stored.batch))
            })
    }

    /// The store never gives one process two false 404s in a row.
    fn read_batches(
        &mut self,
        process: ProcessId,
        store: usize,
        read: BatchRead,
    ) -> (Vec<StoredBatch>, ReadEnd) {
        let mut batches = Vec::new();
        if read
            .predecessor
            .is_some_and(|position| !self.has_position(store, position))
        {
            self.paths.insert("pending_discarded");
            return (batches, ReadEnd::Diverged);
        }
        for version in read.versions {
            let Some(stored) = self.find_batch(store, version) else {
                // A process draws no conclusion from the 404 of an urgent read.
                if !read.is_urgent {
                    self.misinformed_processes.remove(&process);
                }
                return (batches, ReadEnd::Absent);
            };
            if self.draw_fault() && self.misinformed_processes.insert(process) {
                self.paths.insert("false_absence");
                return (batches, ReadEnd::Absent);
            }
            let byte_count = stored.encoded.len() as u64;
            if read
                .max_bytes
                .is_some_and(|max_bytes| byte_count > max_bytes)
            {
                self.paths.insert("oversized");
                return (batches, ReadEnd::Oversized(byte_count));
            }
            batches.push(stored);
        }
        (batches, ReadEnd::Complete)
    }
}
