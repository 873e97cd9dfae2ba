//! The size of a group commit.
//!
//! A commit waits for the write in progress and then for its own. A write takes the time of a sync
//! and of a transfer, and a batch holds what the disk transfers in half of the former. So a
//! longer sync makes batches larger, and a lower bandwidth smaller.

use std::time::Duration;

use walbroker_core::Instant;
use walbroker_core::timeouts::DEFAULT_DISK_STALL_TIMEOUT;

use super::SMALL_APPEND_BYTES;
use crate::disk_queue::DiskQueue;

pub(super) const MIN_BATCH_BYTES: u64 = 256 << 10;
pub(super) const MAX_BATCH_BYTES: u64 = 16 << 20;
/// A batch is at most this large, or twice the last one. The rate is a guess until batches are full.
const MAX_FIRST_BATCH_BYTES: u64 = 4 << 20;
/// A write of this duration has as much weight in the rate as all earlier ones.
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(25);
const INITIAL_BYTES_PER_SECOND: f64 = (256 << 20) as f64;
/// What a transfer may take besides, with and without recent small appends.
const LATENCY_MARGIN: Duration = Duration::from_millis(1);
const THROUGHPUT_MARGIN: Duration = Duration::from_millis(60);
const SMALL_APPEND_VALIDITY: Duration = Duration::from_secs(10);
/// Full batches do not tell a longer sync from a lower bandwidth, so a small one follows this many.
const PROBE_PERIOD_COUNT: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
struct BatchState {
    limit_bytes: u64,
    /// Whether the batch has ever reached its limit, which grows while it waits.
    is_full: bool,
}

#[derive(Debug)]
pub(super) struct BatchLimit {
    pub(super) bytes_per_second: f64,
    pub(super) stall_timeout: Duration,
    /// The durations of the last two small writes. The shorter one counts, which ignores an outlier.
    base_delays: [Duration; 2],
    last_delay: Duration,
    last_bytes: u64,
    open_batch: BatchState,
    written_batch: Option<BatchState>,
    full_batch_count: u32,
    latency_expiry: Instant,
}

impl Default for BatchLimit {
    fn default() -> Self {
        Self {
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            stall_timeout: DEFAULT_DISK_STALL_TIMEOUT,
            base_delays: Default::default(),
            last_delay: Duration::ZERO,
            last_bytes: 0,
            open_batch: BatchState::default(),
            written_batch: None,
            full_batch_count: 0,
            latency_expiry: Instant::ZERO,
        }
    }
}

impl BatchLimit {
    #[inline]
    pub(super) fn record_append(&mut self, now: Instant, byte_count: u64) {
        if byte_count < SMALL_APPEND_BYTES {
            self.latency_expiry = now + SMALL_APPEND_VALIDITY;
        }
    }

    pub(super) fn get_limit(&self) -> u64 {
        self.open_batch.limit_bytes
    }

    /// Returns how many more bytes the open batch of `disk` may take.
    pub(super) fn compute_free_bytes(&mut self, now: Instant, disk: &DiskQueue) -> u64 {
        // A driver that writes on its own thread reads what arrived meanwhile only afterwards.
        let write_start = disk.get_write_start();
        let write_duration = write_start.map_or(self.last_delay, |start| now - start);
        if write_start.is_some() && self.written_batch.is_none() {
            self.written_batch = Some(std::mem::take(&mut self.open_batch));
        }
        let margin = if now < self.latency_expiry {
            LATENCY_MARGIN
        } else {
            THROUGHPUT_MARGIN
        };
        let base_delay = self.base_delays[0].min(self.base_delays[1]);
        let duration = (base_delay / 2 + margin).max(write_duration / 3);
        // On a disk that nodes share, the batches of each are a longer sync for the others. So no
        // write may grow until the node counts as stalled.
        let byte_count = disk.open_batch.byte_count;
        let recent_bytes = (disk.get_unsynced_bytes() - byte_count).max(self.last_bytes);
        let growth = (self.stall_timeout / 3).div_duration_f64(self.last_delay);
        let max_bytes = if self.full_batch_count == PROBE_PERIOD_COUNT {
            MIN_BATCH_BYTES
        } else {
            ((recent_bytes.max(MIN_BATCH_BYTES) as f64 * growth) as u64)
                .min(MAX_FIRST_BATCH_BYTES.max(2 * self.last_bytes))
                .clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES)
        };
        let limit_bytes = (self.bytes_per_second * duration.as_secs_f64()) as u64;
        let batch = &mut self.open_batch;
        batch.limit_bytes = limit_bytes.clamp(MIN_BATCH_BYTES, max_bytes);
        batch.is_full |= byte_count >= batch.limit_bytes;
        // Catch-up has its own limit. Counted here, it would make writers wait for a replica that they
        // do not need.
        (batch.limit_bytes).saturating_sub(byte_count - disk.open_batch.fetched_bytes)
    }

    pub(super) fn record_write(&mut self, byte_count: u64, delay: Duration) {
        let batch = self
            .written_batch
            .take()
            .unwrap_or_else(|| std::mem::take(&mut self.open_batch));
        let is_small = batch.limit_bytes == MIN_BATCH_BYTES || byte_count <= MIN_BATCH_BYTES;
        // A batch that was sealed before any iteration, such as one of metadata, had no limit.
        let is_full = batch.is_full || (1..=byte_count).contains(&batch.limit_bytes);
        self.full_batch_count = if is_small {
            0
        } else {
            PROBE_PERIOD_COUNT.min(self.full_batch_count + u32::from(is_full))
        };
        let rate = self.bytes_per_second;
        if is_small {
            // Large appends exceed the smallest batch.
            let excess_seconds = byte_count.saturating_sub(MIN_BATCH_BYTES) as f64 / rate;
            let base_delay = delay.saturating_sub(Duration::from_secs_f64(excess_seconds));
            self.base_delays = [self.base_delays[1], base_delay];
        }
        self.base_delays[1] = self.base_delays[1].min(delay);
        // Either of the last two small writes may show the part of `delay` that is not transfer.
        let [low_rate, high_rate] = [Duration::min, Duration::max].map(|select| {
            let base_delay = select(self.base_delays[0], self.base_delays[1]);
            byte_count as f64 / delay.saturating_sub(base_delay).as_secs_f64().max(1e-6)
        });
        let seconds = delay.as_secs_f64().max(1e-6);
        let sample = match (is_full, is_small) {
            (true, false) => rate.clamp(low_rate, high_rate),
            // The smallest batch shows no rate, so the next one tries twice its size.
            (true, true) => rate.max(2.0 * MIN_BATCH_BYTES as f64 / (seconds / 3.0)),
            (false, _) => rate.max(byte_count as f64 / seconds),
        };
        let weight = delay.div_duration_f64(delay + RATE_TIME_CONSTANT);
        self.bytes_per_second += (sample.min(2.0 * rate) - rate) * weight;
        (self.last_bytes, self.last_delay) = (byte_count, delay);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn small_writes_without_an_iteration_between_them_do_not_raise_the_rate() {
        let mut limit = BatchLimit {
            bytes_per_second: 1e7,
            ..BatchLimit::default()
        };
        limit.compute_free_bytes(Instant::ZERO, &DiskQueue::default());
        for _ in 0..100 {
            limit.record_write(100, Duration::from_millis(5));
        }
        assert_eq!(limit.bytes_per_second, 1e7);
    }

    #[test]
    fn fetched_bytes_leave_the_limit_to_clients() {
        let (mut limit, mut disk) = <(BatchLimit, DiskQueue)>::default();
        let free_bytes = limit.compute_free_bytes(Instant::ZERO, &disk);
        (disk.open_batch.byte_count, disk.open_batch.fetched_bytes) = ((8 << 20) + 100, 8 << 20);
        assert_eq!(
            limit.compute_free_bytes(Instant::ZERO, &disk),
            free_bytes - 100
        );
    }

    #[test]
    fn overloaded_nodes_that_share_a_disk_do_not_stall_it() {
        const BYTES_PER_SECOND: f64 = 500e6;
        for (node_count, has_small_appends) in [(3, true), (30, true), (90, true), (90, false)] {
            let mut nodes =
                Vec::from_iter((0..node_count).map(|_| <(BatchLimit, DiskQueue)>::default()));
            // The disk serves writes in order of arrival.
            let mut writes =
                VecDeque::from_iter((0..node_count).map(|index| (index, Instant::ZERO)));
            nodes
                .iter_mut()
                .for_each(|(_, disk)| drop(disk.seal_batch(Instant::ZERO)));
            let (mut delays, mut total_bytes) = (Vec::new(), 0);
            let end_time = Instant::ZERO + Duration::from_secs(30);
            while let Some((index, now)) = writes.pop_front_if(|write| write.1 < end_time) {
                let (limit, disk) = &mut nodes[index];
                limit.record_append(now, if has_small_appends { 1 } else { 1 << 20 });
                disk.open_batch.byte_count += limit.compute_free_bytes(now, disk);
                let (start_time, batch) = disk.finish_batch();
                limit.record_write(batch.byte_count, now - start_time);
                total_bytes += batch.byte_count;
                delays.push(now - start_time);
                let seconds = 1e-4 + disk.open_batch.byte_count as f64 / BYTES_PER_SECOND;
                let idle_time = writes.back().map_or(now, |write| write.1);
                writes.push_back((index, idle_time + Duration::from_secs_f64(seconds)));
                disk.seal_batch(now);
            }
            let max_delay = delays.iter().max().unwrap();
            assert!(
                *max_delay < DEFAULT_DISK_STALL_TIMEOUT,
                "{node_count} nodes: {max_delay:?}"
            );
            assert!(
                total_bytes as f64 > 20.0 * BYTES_PER_SECOND,
                "{node_count} nodes: {total_bytes}"
            );
        }
    }
}
