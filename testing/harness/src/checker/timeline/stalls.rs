//! Delivery delay, and the stalls of a timeline whose source or page server fails.

use std::ops::Range;

use walbroker_core::{Lsn, NodeId};

use super::TimelineCheck;
use super::streams::iter_deliveries;
use crate::checker::evidence::{Acknowledgement, Stream};
use crate::checker::tally::{Count, Delay};
use crate::checker::windows::{Endpoint, iter_uncovered};
use crate::history::Micros;
use crate::scenario::FaultKind;

impl TimelineCheck<'_> {
    pub(super) fn measure_streams(&mut self) {
        let readable = self.list_readable_times();
        let mut deliveries = Vec::new();
        for (record, time) in iter_deliveries(self.evidence, &readable) {
            let Some(time) = time else { break };
            self.measure_delivery(record, record.time..time);
            deliveries.push(record.time..time);
        }
        self.measure_stalls(&deliveries);
        self.measure_sources();
    }

    /// Returns, in order of time, when the end of each chunk was on a page server that answers
    /// reads. One that is cut off from the reader answers only afterwards, and one that has lost
    /// the shard is not asked.
    fn list_readable_times(&self) -> Vec<(Micros, Lsn)> {
        let streams = &self.evidence.streams;
        let mut times = Vec::new();
        for stream in streams {
            let cuts: Vec<_> = (self.windows.faults.iter())
                .filter(|fault| {
                    matches!(fault.kind, FaultKind::Cut { .. })
                        && fault.blocks_link(Endpoint::Node(stream.page_server), self.get_writer())
                })
                .map(|fault| fault.start..fault.heal_time)
                .collect();
            let successors = &streams
                [streams.partition_point(|other| other.epoch.claim <= stream.epoch.claim)..];
            let takeover_time = match stream.epoch.claim {
                0 => 0,
                _ => successors
                    .first()
                    .map_or(Micros::MAX, |successor| successor.time),
            };
            let mut lsn = stream.lsn;
            for chunk in &stream.chunks {
                lsn = lsn + u64::from(chunk.byte_count);
                let time = (cuts.iter()).fold(chunk.time, |time, cut| {
                    if cut.contains(&time) { cut.end } else { time }
                });
                if time < takeover_time || self.get_page_servers(time).contains(&stream.page_server)
                {
                    times.push((time, lsn));
                }
            }
        }
        times.sort();
        times
    }

    fn get_owner(&self, time: Micros) -> &[NodeId] {
        self.get_page_servers(time).get(..1).unwrap_or_default()
    }

    fn get_page_servers(&self, time: Micros) -> &[NodeId] {
        (self.evidence.get_placement(time)).map_or(&[], |placement| &placement.page_servers)
    }

    /// Returns the latest stream of each page server that serves the timeline at `time`. The
    /// highest claim counts too, because a placement is recorded only after it has changed.
    pub(super) fn list_current_streams(&self, time: Micros) -> Vec<&Stream> {
        let page_servers = self.get_page_servers(time);
        let mut current: Vec<&Stream> = Vec::new();
        for stream in (self.evidence.streams.iter().rev()).filter(|stream| stream.time <= time) {
            let is_new = !current
                .iter()
                .any(|other| other.page_server == stream.page_server);
            if current.is_empty() || (is_new && page_servers.contains(&stream.page_server)) {
                current.push(stream);
            }
        }
        current
    }

    fn measure_delivery(&mut self, record: &Acknowledgement, period: Range<Micros>) {
        if !self.windows.measured.contains(&record.due_time) {
            return;
        }
        let delay = period.end - period.start;
        let interval = (record.time - self.windows.load.start) / self.windows.get_series_interval();
        let [deliveries, commits] = self.tally.delivery_series.entry(interval).or_default();
        deliveries.add_sample(delay);
        commits.add_sample(record.time.saturating_sub(record.due_time));
        if let Some(tally) = self.get_class_tally(record.due_time) {
            tally.delivery_delays.add_sample(delay);
        }
        let is_in_fault = self.windows.overlaps_fault(&(record.due_time..period.end));
        if self.is_wake_up(record) {
            let delays = [Delay::IdleFirstRecord, Delay::IdleFirstRecordInFaults];
            self.tally.delays[delays[usize::from(is_in_fault)]]
                .add_sample(period.end - record.due_time);
        }
        if is_in_fault {
            self.tally.delays[Delay::DeliveryInFaults].add_sample(delay);
            self.tally.counts[Count::StreamedDuringFaults] += u64::from(
                self.windows
                    .overlaps_active_fault(&(record.due_time..period.end)),
            );
        } else {
            self.tally.delays[Delay::Delivery].add_sample(delay);
        }
    }

    fn is_wake_up(&self, record: &Acknowledgement) -> bool {
        let class = self.run.plan.get_class(self.plan);
        let mut first_records =
            (self.evidence.openings.iter()).filter_map(|opening| opening.acknowledgements.first());
        class.idle
            && class.creation.is_none()
            && (class.session.is_none()
                || first_records.any(|first| first.end_lsn == record.end_lsn))
    }

    /// Returns the periods of the faults that hit a source or a page server of the timeline.
    fn find_failovers(&self) -> Vec<Range<Micros>> {
        let faults = self.windows.faults.iter().filter(|fault| {
            fault.kind.is_process_fault()
                && (fault.has_any_node(self.get_owner(fault.start))
                    || fault.has_any_node(&self.list_sources(fault.start, &[]))
                    || self
                        .list_current_streams(fault.start)
                        .iter()
                        .any(|stream| fault.has_any_node(&[stream.page_server])))
        });
        faults.map(|fault| fault.start..fault.end).collect()
    }

    /// Returns a period as long as `failovers` that ends with the run's first fault, or `None` if
    /// it would begin in the warmup. A maximum over a shorter period would not be comparable.
    fn find_calm_period(&self, failovers: &[Range<Micros>]) -> Option<Range<Micros>> {
        let load = &self.windows.load;
        let uncovered: Micros = iter_uncovered(load.clone(), failovers.to_vec()).sum();
        let end = self.windows.faults.first()?.start;
        let start = end.checked_sub(load.end - load.start - uncovered)?;
        (self.windows.measured.start <= start).then_some(start..end)
    }

    fn measure_stalls(&mut self, deliveries: &[Range<Micros>]) {
        let failovers = self.find_failovers();
        let is_in_failover = |wait: &Range<Micros>| {
            (failovers.iter()).any(|fault| fault.start <= wait.end && wait.start < fault.end)
        };
        if !deliveries.iter().any(is_in_failover) {
            return;
        }
        let calm_period = self.find_calm_period(&failovers);
        self.tally.counts[Count::MissingCalmPeriods] += u64::from(calm_period.is_none());
        let is_calm = |wait: &Range<Micros>| {
            (calm_period.as_ref())
                .is_some_and(|calm| calm.start <= wait.start && wait.end < calm.end)
        };
        let probes: Vec<_> = (self.evidence.probes.iter())
            .map(|(time, read)| time.saturating_sub(read.latency)..*time)
            .collect();
        for (waits, failover_delay, calm_delay) in [
            (deliveries, Delay::FailoverStall, Delay::CalmStall),
            (&probes, Delay::ReadStall, Delay::CalmReadStall),
        ] {
            self.add_longest_wait(
                failover_delay,
                waits.iter().filter(|wait| is_in_failover(wait)),
            );
            self.add_longest_wait(calm_delay, waits.iter().filter(|wait| is_calm(wait)));
        }
    }

    fn add_longest_wait<'a>(
        &mut self,
        delay: Delay,
        waits: impl Iterator<Item = &'a Range<Micros>>,
    ) {
        if let Some(longest) = waits.map(|wait| wait.end - wait.start).max() {
            self.tally.delays[delay].add_sample(longest);
        }
    }
}
