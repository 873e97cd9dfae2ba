//! Reads a page at each LSN that has just been acknowledged, on a sample of the timelines.

use anyhow::Result;
use rustc_hash::FxHashMap;
use tokio::task::JoinSet;
use walbroker_core::{Lsn, TimelineId};

use super::plan::get_timeline_index;
use super::reads::{ReadThread, measure_read};
use super::{Plan, TimelineIndex, mix_seed};
use crate::history::{HistoryWriter, Micros, Observation, Read};

/// The shortest time between two probes of a timeline, which bounds the load of a busy one.
const MIN_PROBE_INTERVAL: Micros = 50_000;

/// A read of such a page waits only for delivery. After a false positive of a Bloom filter it also
/// waits for the store, so a probe takes the first answer for two of them.
pub(crate) const UNWRITTEN_PAGES: [u32; 2] = [u32::MAX - 1, u32::MAX];

/// The probes of one writer process. A timeline has at most one in progress.
#[derive(Default)]
pub(super) struct Probes {
    /// When each sampled timeline may start its next probe.
    next_times: FxHashMap<TimelineIndex, Micros>,
    /// Whether half of the timelines read [`UNWRITTEN_PAGES`], because no page server logs its deliveries.
    measures_delivery: bool,
    /// Each yields its end time and its timeline.
    reads: JoinSet<(Micros, TimelineIndex, Read)>,
}

impl Probes {
    /// Samples `timelines` by hash, because their index correlates with their placement.
    pub(super) fn new(plan: &Plan, timelines: &[TimelineIndex], measures_delivery: bool) -> Self {
        let sample = timelines.iter().filter(|&&index| {
            mix_seed(!plan.scenario.seed, index.into()) % (plan.timelines.len() as u64)
                < plan.scenario.probed_timelines.into()
        });
        Self {
            next_times: sample.map(|&index| (index, 0)).collect(),
            measures_delivery,
            reads: JoinSet::new(),
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.reads.is_empty()
    }

    pub(super) fn handle_commit(
        &mut self,
        now: Micros,
        thread: &ReadThread,
        id: TimelineId,
        commit_lsn: Lsn,
    ) {
        let index = get_timeline_index(id);
        let Some(next_time) = self.next_times.get_mut(&index).filter(|time| **time <= now) else {
            return;
        };
        *next_time = Micros::MAX;
        let readers = thread.readers.clone();
        let measures_delivery = self.measures_delivery && id.high.is_multiple_of(2);
        let read = async move {
            let read_page = |page_number| readers.read_page(id, page_number, commit_lsn);
            if !measures_delivery {
                return read_page(0).await;
            }
            tokio::select! {
                result = read_page(UNWRITTEN_PAGES[0]) => result,
                result = read_page(UNWRITTEN_PAGES[1]) => result,
            }
        };
        self.reads
            .spawn_on(measure_read(now, index, read), &thread.runtime);
    }

    pub(super) fn record_results(&mut self, history: &mut HistoryWriter) -> Result<()> {
        while let Some((time, index, read)) = self.reads.try_join_next().transpose()? {
            self.next_times
                .insert(index, time - read.latency + MIN_PROBE_INTERVAL);
            history.record_observation(time, index, Observation::Probe(read));
        }
        Ok(())
    }
}
