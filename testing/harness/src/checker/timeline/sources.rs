//! Which log nodes stream a timeline, how often they change, and how evenly they share the load.

use walbroker_client_core::consumer::ChangeReason;
use walbroker_core::NodeId;

use super::TimelineCheck;
use crate::checker::tally::{Count, Delay};
use crate::history::Micros;

impl TimelineCheck<'_> {
    pub(super) fn measure_sources(&mut self) {
        self.count_source_changes();
        let faults = &self.windows.faults;
        let losses = (faults.iter().enumerate()).filter(|(_, fault)| fault.is_source_loss());
        let samples = losses
            .map(|(index, fault)| {
                (
                    Some(index),
                    fault.heal_time,
                    Vec::from_iter(fault.nodes.iter().copied()),
                )
            })
            .chain([(None, self.windows.load.end, Vec::new())]);
        for (index, time, failed_nodes) in samples {
            if (self.evidence.deletion_time).is_none_or(|deletion_time| time < deletion_time) {
                for source in self.list_sources(time, &failed_nodes) {
                    *self.tally.stream_counts.entry((index, source)).or_default() += 1;
                }
            }
        }
    }

    /// Returns the sources of each page server that serves the timeline at `time`, except the page
    /// servers in `failed_nodes`.
    pub(super) fn list_sources(&self, time: Micros, failed_nodes: &[NodeId]) -> Vec<NodeId> {
        let mut all_sources = Vec::new();
        for stream in self.list_current_streams(time) {
            let changes = (self.evidence.source_changes.iter())
                .filter(|change| change.page_server == stream.page_server && change.time <= time);
            let mut sources = Vec::new();
            for change in changes {
                sources.retain(|&node| Some(node) != change.previous && node != change.source);
                sources.insert(0, change.source);
                // A timeline that is added again starts with two new sources.
                sources.truncate(2);
            }
            if sources.is_empty() {
                sources.push(stream.source);
            }
            if !failed_nodes.contains(&stream.page_server) {
                all_sources.extend(sources);
            }
        }
        all_sources
    }

    fn count_source_changes(&mut self) {
        for change in &self.evidence.source_changes {
            let time = change.time;
            let Some(previous) = change
                .previous
                .filter(|_| self.windows.measured.contains(&time))
            else {
                continue;
            };
            if change.reason == ChangeReason::Balance {
                self.tally.counts[Count::SourceRebalances] += 1;
                continue;
            }
            let is_outside_faults = !self.windows.overlaps_fault(&(time..time));
            self.tally.counts[Count::SourceChanges] += 1;
            self.tally.counts[Count::SourceChangesOutsideFaults] += u64::from(is_outside_faults);
            let fault = self.windows.faults.iter().find(|fault| {
                (fault.start..fault.heal_time).contains(&time) && fault.has_any_node(&[previous])
            });
            if let Some(fault) = fault {
                self.tally.delays[Delay::SourceRepair].add_sample(time - fault.start);
            }
        }
    }
}
