//! The event loop of a writer process.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::Result;
use futures::FutureExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use walbroker_client::internal::RoutedWriter;
use walbroker_client::{
    BatchWriter, Client, ClientSettings, GatewayClient, Listing, WriterOptions,
};
use walbroker_client_core::writer::WriterEvent;
use walbroker_core::{Lsn, TimelineId};

use super::appender::Appender;
use super::arrivals::Arrivals;
use super::plan::get_timeline_index;
use super::probes::Probes;
use super::reads::{ReadThread, measure_read};
use super::{Plan, TimelineIndex, mix_seed};
use crate::history::{HistoryWriter, Manifest, Micros, Observation, Read, get_time, to_micros};

/// The limit on a process's reads in progress. Further reads are not started.
const MAX_READ_COUNT: usize = 1024;
const MAX_READ_BYTES: u64 = 64 << 10;

/// The limit on uncommitted bytes during the prefill, which is not open-loop.
const MAX_PREFILL_BYTES: u64 = 4 << 20;

/// The limit on the elections and records in progress for `initial_records`.
const MAX_INITIAL_COUNT: usize = 2048;

/// The limit on the records that are offered between two steps of the writer. A process that is
/// behind would otherwise send nothing, and read no acknowledgement, for as long as it is behind.
const MAX_STEP_RECORD_COUNT: usize = 512;

/// How often the records that are still unacknowledged are written to the history.
const WAIT_SCAN_INTERVAL: Micros = 2_000_000;

/// How a coordinator starts a writer process.
#[derive(Clone, Debug, clap::Args)]
pub struct WriterProcessSettings {
    #[arg(long)]
    pub evidence_directory: PathBuf,
    #[arg(long)]
    pub writer_index: u32,
    /// The number of writer processes that the run has started before this one
    #[arg(long)]
    pub process_number: u64,
    /// The gateways through which it appends
    #[arg(id = "gateway_addresses", long = "gateways", value_delimiter = ',')]
    pub gateways: Vec<String>,
    /// Look up each timeline instead of listing all, and measure delivery with probes
    #[arg(long)]
    pub is_share: bool,
    #[command(flatten)]
    pub client: ClientSettings,
}

/// The files through which writer processes and their coordinator agree when the load starts.
pub(crate) struct ControlDirectory<'a>(pub(crate) &'a Path);

impl ControlDirectory<'_> {
    fn get_ready_path(&self, writer_index: u32) -> PathBuf {
        self.0.join(format!("writer-{writer_index}.ready"))
    }

    pub(crate) fn is_writer_ready(&self, writer_index: u32) -> bool {
        self.get_ready_path(writer_index).exists()
    }

    pub(crate) fn write_start_time(&self, time: Micros) -> io::Result<()> {
        let temporary_path = self.0.join("start.temporary");
        fs::write(&temporary_path, time.to_string())?;
        fs::rename(temporary_path, self.0.join("start"))
    }

    /// Removes the files of an earlier run, if there are any.
    pub(crate) fn remove_files(&self, writer_indexes: impl Iterator<Item = u32>) {
        let paths = writer_indexes.map(|index| self.get_ready_path(index));
        for path in paths.chain([self.0.join("start")]) {
            fs::remove_file(path).ok();
        }
    }

    pub(crate) fn read_start_time(&self) -> Option<Micros> {
        fs::read_to_string(self.0.join("start")).ok()?.parse().ok()
    }
}

/// Waits until [`get_time`] has reached `time`.
pub(crate) async fn sleep_until(time: Micros) {
    tokio::time::sleep(Duration::from_micros(time.saturating_sub(get_time()))).await;
}

struct WriterProcess<'a> {
    plan: &'a Plan,
    client: &'a Client,
    read_thread: ReadThread,
    timelines: Vec<TimelineIndex>,
    appender: Appender<'a>,
    random: Xoshiro256PlusPlus,
    last_active_timeline: Option<TimelineIndex>,
    /// Each yields its end time and its timeline.
    reads: JoinSet<(Micros, TimelineIndex, Read)>,
    probes: Probes,
}

/// Offers one writer's share of the load, and returns when all of it is acknowledged.
pub async fn run_writer(settings: WriterProcessSettings) -> Result<()> {
    let WriterProcessSettings {
        evidence_directory,
        writer_index,
        process_number,
        gateways,
        is_share,
        client: client_settings,
    } = settings;
    let manifest = Manifest::read_writer_file(&evidence_directory)?;
    let plan = manifest.build_plan()?;
    let client = match is_share {
        true => Client::connect_without_listing(&client_settings).await?,
        false => Client::connect_with_listing(&client_settings, Listing::All).await?,
    };
    let history = HistoryWriter::create(
        &evidence_directory.join(format!("writer-{writer_index}-{process_number}.history")),
    )?;
    // Shares have one scenario, but must not have the same arrival times.
    let share_seed = if is_share { manifest.run_id } else { 0 };
    let seed = mix_seed(plan.scenario.seed ^ share_seed, !process_number);
    let options = WriterOptions::default();
    let owned = (0..)
        .zip(&manifest.writer_indexes)
        .filter(|(_, owner)| **owner == writer_index);

    let timelines: Vec<_> = owned.map(|(index, _)| index).collect();
    // It has no lookups, because the schedule opens a timeline without waiting for its creation.
    let catalog = client.get_catalog_client().subscribe();
    let writer = if plan.scenario.uses_gateways(writer_index) {
        let gateways = GatewayClient::new(
            gateways,
            &client_settings.transport,
            client_settings.timeout,
        )?;
        RoutedWriter::Gateway(gateways.create_batch_writer())
    } else if is_share {
        RoutedWriter::Direct(client.create_batch_writer(options))
    } else {
        RoutedWriter::Direct(BatchWriter::new(
            client.get_transport().clone(),
            catalog.clone(),
            options,
        ))
    };
    let mut process = WriterProcess {
        plan: &plan,
        client: &client,
        read_thread: ReadThread::start(&client)?,
        appender: Appender::new(
            &plan,
            &timelines,
            seed,
            writer,
            (!is_share).then_some(catalog),
            history,
        ),
        probes: Probes::new(&plan, &timelines, is_share),
        timelines,
        random: Xoshiro256PlusPlus::seed_from_u64(seed),
        last_active_timeline: None,
        reads: JoinSet::new(),
    };
    process.open_timelines();
    let control = ControlDirectory(&evidence_directory);
    if control.read_start_time().is_none() {
        process.prefill_timelines().await?;
        fs::write(control.get_ready_path(writer_index), "")?;
    }
    let start_time = loop {
        match control.read_start_time() {
            Some(time) => break time,
            None => tokio::time::timeout(Duration::from_millis(10), process.wait_for_events())
                .await
                .unwrap_or(Ok(()))?,
        }
    };
    process.offer_load(start_time).await?;
    process.appender.fail_outstanding(get_time());
    process.appender.flush_history()?;
    process.appender.writer.close().await;
    Ok(())
}

impl WriterProcess<'_> {
    fn open_timelines(&mut self) {
        for &index in &self.timelines {
            let timeline = &self.plan.timelines[index as usize];
            if timeline.lifetime.is_none() && !self.plan.get_class(timeline).idle {
                self.appender.open_timeline(get_time(), index);
            }
        }
    }

    async fn prefill_timelines(&mut self) -> Result<()> {
        self.wait_until_idle().await?;
        for index in self.timelines.clone() {
            let timeline = &self.plan.timelines[index as usize];
            for _ in 0..self.plan.get_class(timeline).initial_records {
                let now = get_time();
                self.appender.offer_record(now, index, now);
                while self.appender.get_outstanding_count() > MAX_INITIAL_COUNT {
                    self.wait_for_events().await?;
                }
            }
            while self.appender.needs_prefill(timeline) {
                let now = get_time();
                self.appender.offer_record(now, index, now);
                while self.appender.writer.get_buffered_bytes() > MAX_PREFILL_BYTES {
                    self.wait_for_events().await?;
                }
            }
        }
        self.wait_until_idle().await
    }

    async fn wait_until_idle(&mut self) -> Result<()> {
        while !self.appender.is_idle() {
            self.wait_for_events().await?;
        }
        Ok(())
    }

    async fn wait_for_events(&mut self) -> Result<()> {
        self.appender.flush_history()?;
        let events = self.appender.writer.next_events().await;
        self.handle_events(events);
        Ok(())
    }

    fn handle_events(&mut self, events: Vec<(TimelineId, WriterEvent)>) {
        let now = get_time();
        let timelines = events.iter().map(|&(id, _)| get_timeline_index(id));
        self.last_active_timeline = timelines.clone().next_back().or(self.last_active_timeline);
        self.appender.prefetch_timelines(timelines);
        for (id, event) in events {
            match event {
                WriterEvent::Committed { commit_lsn, .. } => {
                    (self.probes).handle_commit(now, &self.read_thread, id, commit_lsn)
                }
                WriterEvent::Opened { end_lsn, .. } => self.start_session_read(now, id, end_lsn),
                _ => {}
            }
            self.appender.handle_event(now, id, event);
        }
    }

    /// Reads a page of the previous session, as a database does when it starts.
    fn start_session_read(&mut self, now: Micros, id: TimelineId, end_lsn: Lsn) {
        let index = get_timeline_index(id);
        let class = self.plan.get_class(&self.plan.timelines[index as usize]);
        if class.session.is_some() && end_lsn > Lsn(0) && self.reads.len() < MAX_READ_COUNT {
            let readers = self.read_thread.readers.clone();
            let read = async move { readers.read_page(id, 0, end_lsn).await };
            self.reads
                .spawn_on(measure_read(now, index, read), &self.read_thread.runtime);
        }
    }

    async fn offer_load(&mut self, start_time: Micros) -> Result<()> {
        let scenario = &self.plan.scenario;
        let end_time = start_time + to_micros(scenario.duration);
        let deadline = end_time + to_micros(scenario.convergence_timeout);
        // A restarted writer does not offer the records that were due while it was down.
        let mut tick_time = get_time().max(start_time);
        let mut arrivals = Arrivals::new(
            self.plan,
            &self.timelines,
            tick_time - start_time,
            self.random.random(),
        );
        let read_rate = (scenario.load.log_read_rate + scenario.load.page_read_rate)
            / f64::from(scenario.load.writers);
        let count_reads = |time: Micros| (time.min(end_time) as f64 * read_rate / 1e6) as usize;
        let mut ticks = tokio::time::interval(scenario.load.tick);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut is_behind = false;
        while tick_time < end_time
            || is_behind
            || (tick_time < deadline
                && !(self.appender.is_idle() && self.reads.is_empty() && self.probes.is_idle()))
        {
            tokio::select! {
                _ = ticks.tick() => {
                    let now = get_time();
                    if self.appender.retry_unknown_timelines(now) {
                        self.client.get_catalog_client().request_refresh();
                    }
                    is_behind = self.offer_due_records(now, start_time, &mut arrivals);
                    if now / WAIT_SCAN_INTERVAL > tick_time / WAIT_SCAN_INTERVAL {
                        self.appender.record_long_waits(now, WAIT_SCAN_INTERVAL);
                    }
                    self.record_reads()?;
                    self.start_reads(now, count_reads(now).saturating_sub(count_reads(tick_time)));
                    tick_time = tick_time.max(now);
                    self.appender.flush_history()?;
                }
                () = self.appender.writer.wait_for_input() => {
                    // A record that is due would otherwise wait for its tick, and then for a batch.
                    if self.appender.writer.is_batching() {
                        is_behind = self.offer_due_records(get_time(), start_time, &mut arrivals);
                    }
                    let events = self.appender.writer.take_events();
                    let has_opening = events.iter().any(|(_, event)| matches!(event, WriterEvent::Opened { .. }));
                    self.handle_events(events);
                    if has_opening {
                        self.appender.flush_history()?;
                    }
                }
                () = tokio::task::yield_now(), if is_behind => {
                    is_behind = self.offer_due_records(get_time(), start_time, &mut arrivals);
                }
            }
        }
        Ok(())
    }

    /// Returns whether further records may be due.
    fn offer_due_records(
        &mut self,
        now: Micros,
        start_time: Micros,
        arrivals: &mut Arrivals<'_>,
    ) -> bool {
        let records: Vec<_> =
            std::iter::from_fn(|| arrivals.pop_due_record(now.saturating_sub(start_time)))
                .map(|(due_time, index)| (start_time + due_time, index))
                .take(MAX_STEP_RECORD_COUNT)
                .collect();
        self.appender.offer_records(now, &records);
        records.len() == MAX_STEP_RECORD_COUNT
    }

    fn record_reads(&mut self) -> Result<()> {
        while let Some((time, index, read)) = self.reads.try_join_next().transpose()? {
            self.appender
                .history
                .record_observation(time, index, Observation::Read(read));
        }
        self.probes.record_results(&mut self.appender.history)
    }

    /// Half of the reads ask for the latest commit. The others reach quiet timelines and old bytes.
    fn start_reads(&mut self, now: Micros, read_count: usize) {
        let load = &self.plan.scenario.load;
        for _ in 0..read_count.min(MAX_READ_COUNT - self.reads.len()) {
            let is_fresh = self.random.random();
            let index = if is_fresh {
                self.last_active_timeline
            } else {
                self.timelines.choose(&mut self.random).copied()
            };
            let Some(index) = index.filter(|&index| self.appender.get_commit_lsn(index) > Lsn(0))
            else {
                continue;
            };
            let (timeline, commit_lsn) = (
                &self.plan.timelines[index as usize],
                self.appender.get_commit_lsn(index),
            );
            let (readers, id) = (self.read_thread.readers.clone(), timeline.id);
            let read = if self
                .random
                .random_bool(load.page_read_rate / (load.page_read_rate + load.log_read_rate))
            {
                let page_number = self
                    .random
                    .random_range(0..self.plan.get_class(timeline).pages.max(1));
                async move { readers.read_page(id, page_number, commit_lsn).await }.left_future()
            } else {
                let end = if is_fresh {
                    commit_lsn.0
                } else {
                    self.random.random_range(1..=commit_lsn.0)
                };
                let start = self
                    .random
                    .random_range(end.saturating_sub(MAX_READ_BYTES)..end);
                async move { readers.read_range(id, Lsn(start)..Lsn(end)).await }.right_future()
            };
            self.reads
                .spawn_on(measure_read(now, index, read), &self.read_thread.runtime);
        }
    }
}
