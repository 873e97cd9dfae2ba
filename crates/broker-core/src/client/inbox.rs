//! Merges the reports of all brokers by report order, and conflates those not yet taken.

use std::collections::BTreeMap;
use std::mem;

use smallvec::SmallVec;
use walbroker_core::prefetch::prefetch_object;
use walbroker_core::progress::{Incarnation, NodeLoad, NodeRole, Report};
use walbroker_core::{NodeId, TimelineId};

use crate::rows::{Source, Version};

/// What a client has received. It holds at most one report per timeline and node, and one load per
/// node, however rarely the caller takes it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Updates {
    /// Other nodes' reports. None is older than an earlier one of the same timeline and node.
    pub reports: Vec<Report>,
    /// The loads of log nodes, which only page servers and observers receive. Loads are hints, and
    /// have no order across brokers.
    pub loads: Vec<(NodeId, NodeLoad)>,
}

/// The order of the newest report of one node on one timeline. It outlives every session, so that
/// a stale broker cannot move the view backwards.
#[derive(Clone, Debug)]
struct Watermark {
    node: NodeId,
    /// A tenant's consumer may claim the id of a log node.
    role: NodeRole,
    order: (Incarnation, u64),
    /// Whether a report at exactly `order` is accepted.
    is_repeatable: bool,
    /// The index of the report in [`Inbox::reports`], if the report there matches.
    report_index: u32,
}

#[derive(Clone, Debug, Default)]
struct Subscription {
    timeline: Option<TimelineId>,
    watermarks: SmallVec<[Watermark; 3]>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Inbox {
    /// Indexed by handle.
    subscriptions: Vec<Subscription>,
    reports: Vec<Report>,
    /// The handle of each element of `reports`.
    report_handles: Vec<u32>,
    /// A decaying maximum of the length of `reports`.
    report_capacity: usize,
    loads: BTreeMap<NodeId, NodeLoad>,
    pub(super) accepts_any_consumer_incarnation: bool,
}

impl Inbox {
    pub(super) fn add_timeline(&mut self, handle: u32, timeline: TimelineId) {
        let handle_count = self.subscriptions.len().max(handle as usize + 1);
        (self.subscriptions).resize_with(handle_count, Subscription::default);
        self.subscriptions[handle as usize].timeline = Some(timeline);
    }

    pub(super) fn remove_timeline(&mut self, handle: u32) {
        while let Some(watermark) = self.subscriptions[handle as usize].watermarks.pop() {
            self.discard_report(handle, &watermark);
        }
        self.subscriptions[handle as usize] = Subscription::default();
    }

    /// Gives the timeline of `handle`, with its watermarks and reports, the vacant `new_handle`.
    pub(super) fn move_timeline(&mut self, handle: u32, new_handle: u32) {
        self.subscriptions
            .swap(handle as usize, new_handle as usize);
        for watermark in &self.subscriptions[new_handle as usize].watermarks {
            if let Some(report_handle) =
                self.report_handles.get_mut(watermark.report_index as usize)
                && *report_handle == handle
            {
                *report_handle = new_handle;
            }
        }
    }

    /// Returns the number of handles, vacant ones included.
    pub(super) fn get_handle_count(&self) -> usize {
        self.subscriptions.len()
    }

    /// Frees the handles from `handle_count` on, which are vacant.
    pub(super) fn truncate_handles(&mut self, handle_count: usize) {
        self.subscriptions.truncate(handle_count);
        self.subscriptions.shrink_to_fit();
    }

    pub(super) fn get_timeline(&self, handle: u32) -> Option<TimelineId> {
        self.subscriptions.get(handle as usize)?.timeline
    }

    #[inline]
    pub(super) fn prefetch_subscription(&self, handle: u32) {
        if let Some(subscription) = self.subscriptions.get(handle as usize) {
            prefetch_object(subscription);
        }
    }

    /// Accepts each node's newest report once more.
    pub(super) fn allow_repetition(&mut self, handle: u32) {
        for watermark in &mut self.subscriptions[handle as usize].watermarks {
            watermark.is_repeatable = true;
        }
    }

    #[inline]
    pub(super) fn merge_report(&mut self, handle: u32, source: &Source, version: &Version) {
        let subscription = &mut self.subscriptions[handle as usize];
        let Some(timeline) = subscription.timeline else {
            return;
        };
        let (node, order) = (source.node, (source.incarnation, version.sequence));
        let watermarks = &mut subscription.watermarks;
        let index = (watermarks.iter().position(|known| known.node == node)).unwrap_or_else(|| {
            watermarks.push(Watermark {
                node,
                role: source.role,
                order,
                is_repeatable: true,
                report_index: u32::MAX,
            });
            watermarks.len() - 1
        });
        let watermark = &mut watermarks[index];
        let is_newer = watermark.role != source.role
            || order > watermark.order
            || (order == watermark.order && watermark.is_repeatable);
        if is_newer {
            (watermark.role, watermark.order, watermark.is_repeatable) =
                (source.role, order, false);
        } else if !self.accepts_any_consumer_incarnation
            || source.role != NodeRole::PageServer
            || source.incarnation == watermark.order.0
        {
            return;
        }
        let report = Report {
            timeline,
            node,
            role: source.role,
            progress: version.progress,
        };
        match self.reports.get_mut(watermark.report_index as usize) {
            Some(older) if older.timeline == timeline && older.node == node => {
                if is_newer || older.progress.page_durable_lsn <= report.progress.page_durable_lsn {
                    *older = report;
                }
            }
            _ => {
                watermark.report_index = self.reports.len() as u32;
                self.reports.push(report);
                self.report_handles.push(handle);
            }
        }
    }

    pub(super) fn merge_loads(&mut self, loads: &[(NodeId, NodeLoad)]) {
        self.loads.extend(loads.iter().copied());
    }

    pub(super) fn take_updates(&mut self) -> Option<Updates> {
        if self.reports.is_empty() && self.loads.is_empty() {
            return None;
        }
        self.report_handles.clear();
        // Bursts alternate with small updates, and growth would copy each burst several times.
        self.report_capacity = (self.report_capacity * 15 / 16).max(self.reports.len() * 5 / 4);
        let next_reports = Vec::with_capacity(self.report_capacity);
        Some(Updates {
            reports: mem::replace(&mut self.reports, next_reports),
            loads: mem::take(&mut self.loads).into_iter().collect(),
        })
    }

    pub(super) fn take_reports(&mut self, max_count: usize) -> Vec<Report> {
        let count = max_count.min(self.reports.len());
        let reports = self.reports.drain(..count).collect();
        self.report_handles.drain(..count);
        (0..self.reports.len()).for_each(|index| self.record_report_index(index));
        reports
    }

    fn discard_report(&mut self, handle: u32, watermark: &Watermark) {
        let index = watermark.report_index as usize;
        if self.report_handles.get(index) != Some(&handle)
            || self.reports[index].node != watermark.node
        {
            return;
        }
        self.reports.swap_remove(index);
        self.report_handles.swap_remove(index);
        self.record_report_index(index);
    }

    fn record_report_index(&mut self, index: usize) {
        if let Some(moved) = self.reports.get(index) {
            let watermarks =
                &mut self.subscriptions[self.report_handles[index] as usize].watermarks;
            for watermark in (watermarks.iter_mut()).filter(|known| known.node == moved.node) {
                watermark.report_index = index as u32;
            }
        }
    }
}
