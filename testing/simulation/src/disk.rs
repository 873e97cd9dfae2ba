//! A log node's disk, which enforces the contract of [`WriteOperation`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use walbroker_catalog::Catalog;
use walbroker_catalog::registration::RegistrationHistory;
use walbroker_core::storage::{StoredState, StoredTimeline, WriteOperation};
use walbroker_core::{Generation, Lsn, NodeId, TimelineId};
use walbroker_log_node_core::{DiskUsage, DiskVerification};

use crate::timeline::LogExtent;
use crate::world::World;

#[derive(Clone, Debug, Default)]
pub(crate) struct Disk {
    pub(crate) logs: BTreeMap<TimelineId, LogExtent>,
    /// The bytes before the gap that precedes the entry of `logs`.
    pub(crate) kept_prefixes: BTreeMap<TimelineId, LogExtent>,
    timeline_metadata: BTreeMap<TimelineId, Bytes>,
    node_metadata: Option<Bytes>,
    /// Discarded bytes that compaction has not freed yet.
    pub(crate) garbage_bytes: u64,
    /// Overrides `SimulationSettings::disk_budget_bytes`.
    pub(crate) budget_bytes: Option<u64>,
    pub(crate) unsynced_batch: Vec<WriteOperation>,
    /// Where each log ended before the last batch truncated or deleted it.
    pub(crate) truncated_end_lsns: BTreeMap<TimelineId, Lsn>,
    pub(crate) cached_catalog: Rc<Catalog>,
    /// The end of the chain after the last recovery of the store from this disk.
    pub(crate) recovered_version: walbroker_core::CatalogVersion,
    /// The sweeps that the node owes, and the last catalog version that they cover.
    pub(crate) unswept_garbage: Vec<walbroker_retention_core::Garbage>,
    pub(crate) swept_version: walbroker_core::CatalogVersion,
    /// `None` if the next start is unverified.
    pub(crate) marker: Option<Generation>,
    /// The next start finds the disk empty or corrupt. It cannot recognize an old copy.
    pub(crate) is_damaged: bool,
    /// What an interrupted start has found.
    pub(crate) damage_flag: Option<DiskVerification>,
    /// The next start finds a fragment of a write.
    pub(crate) is_torn: bool,
    /// The generation in the manifest.
    pub(crate) generation: Generation,
    pub(crate) confirmations: walbroker_core::rules::Confirmations,
    pub(crate) history: RegistrationHistory,
    /// The machine's address, unless it is the registered one.
    pub(crate) address: Option<String>,
    /// For the checker: the last generation whose start has completed on this disk.
    pub(crate) served_generation: Generation,
    /// For the checker: the result of the next unverified start, if the evidence determines it.
    pub(crate) expected_verification: Option<DiskVerification>,
}

impl Disk {
    pub(crate) fn to_stored_state(&self) -> StoredState {
        let timelines = self.logs.iter().map(|(&timeline, log)| StoredTimeline {
            timeline,
            start_lsn: self.kept_prefixes.get(&timeline).unwrap_or(log).start_lsn,
            end_lsn: log.get_end_lsn(),
            metadata: self.timeline_metadata[&timeline].clone(),
        });
        StoredState {
            node_metadata: self.node_metadata.clone(),
            timelines: timelines.collect(),
        }
    }

    fn get_live_bytes(&self) -> u64 {
        let logs = self.logs.values().chain(self.kept_prefixes.values());
        logs.map(|log| log.data.len() as u64).sum()
    }

    /// Returns `None` unless the disk has every byte of `range`.
    pub(crate) fn read_range(&self, timeline: TimelineId, range: Range<Lsn>) -> Option<&[u8]> {
        [&self.logs, &self.kept_prefixes]
            .into_iter()
            .find_map(|logs| logs.get(&timeline)?.read_range(range.clone()))
    }

    /// Discards the bytes after the gap of `timeline`, if it has one.
    pub(crate) fn truncate_at_gap(&mut self, timeline: TimelineId) {
        if let Some(prefix) = self.kept_prefixes.remove(&timeline) {
            self.logs.insert(timeline, prefix);
        }
    }

    fn locate_lsn(&mut self, timeline: TimelineId, lsn: Lsn) -> (&mut LogExtent, usize) {
        let prefix = self.kept_prefixes.get_mut(&timeline);
        let log = prefix
            .filter(|prefix| lsn <= prefix.get_end_lsn())
            .or(self.logs.get_mut(&timeline))
            .expect("storage: a write precedes Reset");
        let offset = log
            .find_offset(lsn)
            .expect("storage: a write's LSN is outside the log");
        (log, offset)
    }

    fn apply_operation(&mut self, operation: WriteOperation) {
        if let WriteOperation::Truncate { timeline, .. } | WriteOperation::Delete { timeline } =
            operation
            && let Some(log) = self.logs.get(&timeline)
        {
            let highest_lsn = self.truncated_end_lsns.entry(timeline).or_default();
            *highest_lsn = log.get_end_lsn().max(*highest_lsn);
        }
        match operation {
            WriteOperation::Skip { timeline, lsn } => {
                let log = LogExtent {
                    start_lsn: lsn,
                    data: Vec::new(),
                };
                let prefix = self.logs.insert(timeline, log);
                let prefix = prefix.filter(|prefix| prefix.get_end_lsn() < lsn);
                let prefix = prefix.expect("storage: a skip is not beyond the log's end");
                let previous = self.kept_prefixes.insert(timeline, prefix);
                assert!(previous.is_none(), "storage: a log has a second gap");
            }
            WriteOperation::Reset { timeline, lsn } => {
                self.kept_prefixes.remove(&timeline);
                self.logs.insert(
                    timeline,
                    LogExtent {
                        start_lsn: lsn,
                        data: Vec::new(),
                    },
                );
            }
            WriteOperation::Append {
                timeline,
                lsn,
                data,
            } => {
                let (log, offset) = self.locate_lsn(timeline, lsn);
                assert_eq!(
                    offset,
                    log.data.len(),
                    "storage: an append is not at the log's end"
                );
                log.data.extend_from_slice(&data);
            }
            WriteOperation::Truncate { timeline, lsn } => {
                if lsn < self.logs[&timeline].start_lsn {
                    self.truncate_at_gap(timeline);
                }
                let (log, offset) = self.locate_lsn(timeline, lsn);
                log.data.truncate(offset);
            }
            WriteOperation::Trim { timeline, lsn } => {
                if lsn >= self.logs[&timeline].start_lsn {
                    self.kept_prefixes.remove(&timeline);
                }
                let (log, offset) = self.locate_lsn(timeline, lsn);
                log.data.drain(..offset);
                log.start_lsn = lsn;
            }
            WriteOperation::SetMetadata { timeline, metadata } => {
                assert!(
                    self.logs.contains_key(&timeline),
                    "storage: SetMetadata precedes Reset"
                );
                self.timeline_metadata.insert(timeline, metadata);
            }
            WriteOperation::Delete { timeline } => {
                self.logs.remove(&timeline);
                self.kept_prefixes.remove(&timeline);
                self.timeline_metadata.remove(&timeline);
            }
            WriteOperation::SetNodeMetadata { metadata } => self.node_metadata = Some(metadata),
        }
    }
}

impl World {
    pub(crate) fn get_disk_usage(&self, node: NodeId) -> DiskUsage {
        let disk = &self.disks[&node];
        let live_bytes = disk.get_live_bytes();
        DiskUsage {
            used_bytes: live_bytes + disk.garbage_bytes,
            live_bytes,
            budget_bytes: disk.budget_bytes.unwrap_or(self.settings.disk_budget_bytes),
            compaction_debt: 0.0,
        }
    }

    /// Makes the node's unsynced batch durable.
    pub(crate) fn sync_disk(&mut self, node: NodeId) {
        self.get_disk_mut(node).truncated_end_lsns.clear();
        for operation in std::mem::take(&mut self.get_disk_mut(node).unsynced_batch) {
            self.trace_line(format_args!("{node} writes {operation:?}"));
            self.check_write(node, &operation);
            let disk = self.get_disk_mut(node);
            let live_bytes = disk.get_live_bytes();
            disk.apply_operation(operation);
            disk.garbage_bytes += live_bytes.saturating_sub(disk.get_live_bytes());
        }
        self.check_disk_budget(node);
    }

    pub(crate) fn check_disk_budget(&self, node: NodeId) {
        let usage = self.get_disk_usage(node);
        assert!(
            usage.used_bytes <= usage.budget_bytes,
            "disk budget: node {node} has {usage:?}"
        );
    }
}
