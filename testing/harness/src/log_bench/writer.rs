//! One writer thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use hdrhistogram::Histogram;
use rustc_hash::FxHashMap;
use tokio::sync::{Barrier, watch};
use tokio::time::{sleep_until, timeout};
use walbroker_client::{BatchWriter, Client, WriterOptions};
use walbroker_client_core::writer::WriterEvent;
use walbroker_core::{Lsn, TimelineId};

use super::content::Content;
use super::{LogBenchSettings, MEASURED_NODE, POLL_INTERVAL, PROGRESS_TIMEOUT};

/// Two faster peers commit without the measured node. Writers stay within this distance of it, or
/// their send queues would overflow and the benchmark would measure catch-up instead of appends.
const MAX_LAG_BYTES: u64 = 112 << 20;

pub(super) struct BenchWriter {
    pub(super) settings: LogBenchSettings,
    pub(super) client: Client,
    pub(super) content: Content,
    /// The timelines, and the LSN at which each ends.
    pub(super) timelines: Vec<(TimelineId, Lsn)>,
    /// The appends per second of all writers. `None` for a closed loop.
    pub(super) rate: Option<u64>,
    /// Reached once all timelines are open.
    pub(super) start_barrier: Arc<Barrier>,
}

pub(super) struct WriterResult {
    pub(super) end_lsns: Vec<(TimelineId, Lsn)>,
    pub(super) latency_micros: Histogram<u64>,
}

impl BenchWriter {
    pub(super) fn run_thread(self) -> anyhow::Result<WriterResult> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (flush_sender, flushed_bytes) = watch::channel(0);
        runtime.block_on(async {
            let limit = self.settings.duration + PROGRESS_TIMEOUT;
            tokio::select! {
                result = timeout(limit, self.append_records(flushed_bytes)) => result.context("appends did not commit")?,
                Err(error) = self.poll_flushed_bytes(flush_sender) => Err(error),
            }
        })
    }

    /// Estimates the measured node's progress from one timeline, because all advance in turn.
    async fn poll_flushed_bytes(&self, sender: watch::Sender<u64>) -> anyhow::Result<()> {
        let (reader, (timeline, start_lsn)) = (self.client.get_reader(), self.timelines[0]);
        loop {
            if let Ok(state) = reader.get_replica_state(MEASURED_NODE, timeline).await {
                sender
                    .send((state.progress.flush_lsn - start_lsn) * self.timelines.len() as u64)?;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn open_timelines(&self) -> anyhow::Result<BatchWriter> {
        let mut writer = self.client.create_batch_writer(WriterOptions::default());
        for &(timeline, _) in &self.timelines {
            writer.open_timeline(timeline)?;
        }
        let mut open_count = 0;
        while open_count < self.timelines.len() {
            for (timeline, event) in writer.next_events().await {
                match event {
                    WriterEvent::Opened { .. } => open_count += 1,
                    WriterEvent::Committed { .. } => {}
                    event => bail!("cannot open timeline {timeline}: {event:?}"),
                }
            }
        }
        self.start_barrier.wait().await;
        Ok(writer)
    }

    async fn append_records(
        &self,
        mut flushed_bytes: watch::Receiver<u64>,
    ) -> anyhow::Result<WriterResult> {
        let mut writer = self.open_timelines().await?;
        let (settings, start_time) = (&self.settings, Instant::now());
        let (record_bytes, writer_count) = (settings.record_size.0, settings.writers as u64);
        let interval =
            (self.rate).map(|rate| Duration::from_secs(writer_count).div_f64(rate as f64));
        let mut record_count = match interval {
            Some(interval) => settings.duration.div_duration_f64(interval).ceil() as u64,
            None => settings.size.0 / record_bytes / writer_count,
        };
        let get_due_time = |index: u64| Some(start_time + interval?.mul_f64(index as f64));
        let (mut sent_count, mut committed_count) = (0, 0);
        let mut end_lsns = self.timelines.clone();
        let mut pending = FxHashMap::<TimelineId, VecDeque<(Lsn, Instant)>>::default();
        let mut latency_micros = Histogram::new(3)?;
        while committed_count < record_count {
            let max_bytes = *flushed_bytes.borrow_and_update() + MAX_LAG_BYTES / writer_count;
            let send_time = Instant::now();
            while sent_count < record_count
                && sent_count - committed_count < settings.in_flight as u64 / writer_count
                && sent_count * record_bytes < max_bytes
                && get_due_time(sent_count).is_none_or(|time| time <= send_time)
            {
                let (timeline, lsn) = &mut end_lsns[sent_count as usize % self.timelines.len()];
                if !writer.has_capacity(*timeline, record_bytes as usize) {
                    break;
                }
                let data = self.content.get_data(*timeline, *lsn, record_bytes);
                *lsn = writer.append_data(*timeline, data)?;
                let appends = pending.entry(*timeline).or_default();
                appends.push_back((*lsn, get_due_time(sent_count).unwrap_or(send_time)));
                sent_count += 1;
            }
            let due_time = get_due_time(sent_count).filter(|time| *time > send_time);
            let events = tokio::select! {
                events = writer.next_events() => events,
                _ = flushed_bytes.changed() => Vec::new(),
                () = sleep_until(due_time.unwrap_or(send_time).into()), if due_time.is_some() => Vec::new(),
            };
            let now = Instant::now();
            for (timeline, event) in events {
                let WriterEvent::Committed { commit_lsn, .. } = event else {
                    bail!("cannot append to timeline {timeline}: {event:?}");
                };
                let appends = pending.entry(timeline).or_default();
                while let Some((_, time)) = appends.pop_front_if(|(lsn, _)| *lsn <= commit_lsn) {
                    latency_micros.record((now - time).as_micros() as u64)?;
                    committed_count += 1;
                }
            }
            if interval.is_none() && now - start_time >= settings.duration {
                record_count = sent_count;
            }
        }
        writer.close().await;
        Ok(WriterResult {
            end_lsns,
            latency_micros,
        })
    }
}
