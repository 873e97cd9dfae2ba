//! Page servers: an answer is exact and as recent as requested, and only an owner reports a checkpoint.

use walbroker_catalog::TimelineSpec;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_page_core::{PageLookup, Record, RecordDecoder, ShardTable};

use crate::pages::{PAGE_COUNT, Pages};
use crate::store::Manifest;
use crate::world::World;

impl World {
    pub(crate) fn get_owner(&self, timeline: TimelineId) -> Option<NodeId> {
        (self.catalog).get_consumer_node(self.catalog.get_timeline(timeline)?.consumer)
    }

    /// Reads each timeline at the end of its committed log.
    pub(crate) fn check_reads(&self, shards: &ShardTable<Manifest>) {
        for spec in shards.get_catalog().iter_timelines() {
            if self.settings.page_memory_bytes.is_some() {
                self.check_pages(shards, &spec);
            }
            let min_lsn = self.get_committed_lsn(spec.id);
            if let PageLookup::Ready(view, recent) = shards.find_page(&spec, 0, min_lsn) {
                let base_lsn = view
                    .position
                    .as_ref()
                    .map_or(spec.start_lsn, |position| position.lsn);
                assert!(
                    recent.lsn == min_lsn && (recent.durable_lsn..=recent.lsn).contains(&base_lsn),
                    "page: {} is read at {} for min_lsn {min_lsn}, with changes from {} on a checkpoint at {base_lsn}",
                    spec.id,
                    recent.lsn,
                    recent.durable_lsn
                );
            }
        }
    }

    /// Compares the pages at the server's position with a replay of the committed log.
    fn check_pages(&self, shards: &ShardTable<Manifest>, spec: &TimelineSpec) {
        let mut answer = None;
        for page_number in 0..PAGE_COUNT {
            if let PageLookup::Ready(view, recent) = shards.find_page(spec, page_number, Lsn(0)) {
                let (pages, _) = answer.get_or_insert_with(|| (view.pages.clone(), recent.lsn));
                pages.apply_delta(page_number, &recent.delta);
            }
        }
        let Some((actual, lsn)) = answer else {
            return;
        };
        let log = &self.history.committed_logs[&spec.id][spec.start_lsn.0 as usize..lsn.0 as usize];
        let log = Vec::from_iter(log.iter().map(|byte| byte.expect("the byte was delivered")));
        let mut expected = Pages::default();
        RecordDecoder::default().decode_chunk(&log, |record, _| {
            if let Record::Update {
                page_number,
                offset,
                data,
            } = record
            {
                expected.get_page_mut(page_number)[offset.into()..][..data.len()]
                    .copy_from_slice(data);
            }
        });
        assert!(
            actual == expected,
            "page: a page of {} is wrong at {lsn}",
            spec.id
        );
    }

    pub(crate) fn check_durable_lsn(&self, timeline: TimelineId, lsn: Lsn, is_follower: bool) {
        assert!(
            !is_follower,
            "P1: a follower reports {timeline} as durable up to {lsn}"
        );
        assert!(
            lsn <= self.store.manifests[&timeline].lsn,
            "P1: a page server reports {timeline} as durable up to {lsn} without a checkpoint"
        );
    }
}
