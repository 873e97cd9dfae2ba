//! Random appends, branches, expiries and deletions on a real catalog. After each step, everything that the
//! rules permit is deleted, and every timeline's pages must equal those of its whole log.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use walbroker_catalog::testing::{build_catalog, create_timelines};
use walbroker_catalog::{CatalogError, Change, Fork, HoldChange, TimelineRequest};
use walbroker_core::SegmentSize;
use walbroker_core::progress::Progress;

use super::*;
use crate::{PAGE_SIZE, apply_delta, create_proptest_config};

const PAGE_COUNT: u32 = 3;
const LAYER_BYTES: u64 = 2048;

type PageDeltas = [Vec<u8>; PAGE_COUNT as usize];

/// Each has the index of a timeline, and a number that selects an LSN or a seed.
#[derive(Clone, Copy, Debug)]
enum Step {
    Append,
    Branch,
    Expire,
    /// A hold commits between the snapshot and its expiry.
    ExpireAfterHold,
    Delete,
}

struct Model {
    catalog: Catalog,
    /// From LSN 0, with the inherited bytes.
    logs: BTreeMap<TimelineId, Vec<u8>>,
    layers: BTreeMap<Layer, (PageDeltas, RecordDecoder)>,
}

fn create_history<'a>(catalog: &'a Catalog, spec: &'a TimelineSpec) -> PageHistory<'a> {
    PageHistory {
        layer_bytes: LAYER_BYTES,
        ..PageHistory::new(catalog, spec)
    }
}

fn replay_bytes(mut replay: RangeReplay, bytes: &[u8]) -> (PageDeltas, RecordDecoder) {
    bytes.chunks(700).for_each(|it| replay.apply_chunk(it));
    let deltas = std::array::from_fn(|page| replay.build_delta(page as u32));
    (deltas, replay.decoder)
}

/// Decodes `bytes` without any earlier state.
fn replay_alone(bytes: &[u8]) -> PageDeltas {
    let replay = RangeReplay::new(RecordDecoder::default(), Lsn(0), Lsn(0), None);
    replay_bytes(replay, bytes).0
}

fn concatenate_deltas(parts: &[PageDeltas]) -> PageDeltas {
    std::array::from_fn(|page| parts.iter().flat_map(|part| part[page].clone()).collect())
}

fn build_pages(deltas: &PageDeltas) -> Vec<[u8; PAGE_SIZE]> {
    let mut pages = vec![[0; PAGE_SIZE]; deltas.len()];
    (deltas.iter().zip(&mut pages)).for_each(|(delta, page)| apply_delta(delta, page));
    pages
}

impl Model {
    fn new() -> Self {
        let mut catalog = build_catalog(3, 3, 1, 0);
        let request = TimelineRequest {
            segment_size: SegmentSize::try_from(1024).unwrap(),
            ..TimelineRequest::new(1.into())
        };
        create_timelines(&mut catalog, &[request]).unwrap();
        Self {
            catalog,
            logs: BTreeMap::from([(1.into(), Vec::new())]),
            layers: BTreeMap::new(),
        }
    }

    fn replay_range(&self, history: PageHistory, range: Range<Lsn>) -> (PageDeltas, RecordDecoder) {
        let lsn = history.find_decoder_start(range.start);
        assert!(lsn >= history.get_first_lsn(), "LSN {lsn} has expired");
        let snapshot = history.find_snapshot().filter(|it| it.end_lsn == lsn);
        let decoder = snapshot.map(|snapshot| self.layers[&snapshot].1.clone());
        let replay = RangeReplay::new(decoder.unwrap_or_default(), lsn, range.start, None);
        let log = &self.logs[&history.spec.id];
        replay_bytes(replay, &log[lsn.0 as usize..range.end.0 as usize])
    }

    fn build_layer(&mut self, history: PageHistory, layer: Layer) -> (PageDeltas, RecordDecoder) {
        if !self.layers.contains_key(&layer) {
            let content = match history.plan_layer(layer).expect("the snapshot is stored") {
                LayerSource::Log(range) => self.replay_range(history, range),
                LayerSource::Layers(inputs) => {
                    let inputs = inputs.into_iter().map(|it| self.build_layer(history, it));
                    let (deltas, mut decoders): (Vec<_>, Vec<_>) = inputs.unzip();
                    (concatenate_deltas(&deltas), decoders.pop().unwrap())
                }
            };
            self.layers.insert(layer, content);
        }
        self.layers[&layer].clone()
    }

    fn read_deltas(&mut self, history: PageHistory, lsn: Lsn) -> PageDeltas {
        let ReadPlan { layers, tail } = history.plan_read(lsn);
        assert!(tail.end - tail.start < LAYER_BYTES);
        let layers = layers.into_iter();
        let mut parts = Vec::from_iter(layers.map(|layer| self.build_layer(history, layer).0));
        parts.push(self.replay_range(history, tail).0);
        concatenate_deltas(&parts)
    }

    /// A quarter of the results are one of the ends.
    fn select_lsn(&self, history: PageHistory, number: u64) -> Lsn {
        let first_lsn = history.get_first_lsn();
        let byte_count = self.logs[&history.spec.id].len() as u64 - first_lsn.0;
        match number % 8 {
            0 => first_lsn,
            1 => first_lsn + byte_count,
            _ => first_lsn + number / 8 % (byte_count + 1),
        }
    }

    fn apply_step(&mut self, step: Step, spec: TimelineSpec, number: u64, new_id: TimelineId) {
        let catalog = self.catalog.clone();
        let history = create_history(&catalog, &spec);
        let (lsn, log) = (self.select_lsn(history, number), &self.logs[&spec.id]);
        match step {
            Step::Append => {
                let log = self.logs.get_mut(&spec.id).unwrap();
                for seed in (1..12).map(|index| number.rotate_left(5 * index)) {
                    let data = vec![seed as u8; [9, 300, 1500, 6000][(seed >> 8) as usize % 4]];
                    let record = Record::Update {
                        page_number: (seed >> 12) as u32 % PAGE_COUNT,
                        offset: ((seed >> 16) as usize % (PAGE_SIZE - data.len())) as u16,
                        data: &data,
                    };
                    record.encode_into(log).unwrap();
                }
            }
            Step::Branch => {
                let fork = Fork {
                    timeline: new_id,
                    parent: spec.id,
                    lsn,
                    unix_millis: 1,
                };
                let (request, change) = match catalog.plan_branch(fork, None) {
                    Err(CatalogError::ForkBeforeStart { start_lsn, .. }) => {
                        return assert!(start_lsn == lsn + 1 && lsn > Lsn(0));
                    }
                    result => result.unwrap(),
                };
                let child = catalog.place_timelines(&[request]).unwrap()[0];
                assert_eq!(child.consumer, spec.consumer);
                let changes = [Change::CreateTimeline(child), change];
                self.catalog.apply_changes(changes).unwrap();
                // Half of the branches complete the record in which they fork.
                let end = lsn.0 as usize + (number >> 40) as usize % 2 * MAX_RECORD_BYTES;
                self.logs.insert(new_id, log[..end.min(log.len())].to_vec());
            }
            Step::Expire | Step::ExpireAfterHold => {
                let end_lsn = Lsn(log.len() as u64);
                let progress = Progress {
                    page_durable_lsn: end_lsn,
                    uploaded_lsn: spec.segment_size.round_down(end_lsn),
                    ..Progress::default()
                };
                let (expiry, _) = catalog.plan_expiry(&spec, &progress, lsn);
                if expiry.lsn > history.get_first_lsn() {
                    self.build_layer(history, history.locate_layer(None, expiry.lsn));
                }
                if let Step::ExpireAfterHold = step {
                    let (timeline, name) = (spec.id, new_id.to_string());
                    let lsn = Lsn(history.get_first_lsn().0.midpoint(expiry.lsn.0));
                    let change = HoldChange::Create { name, lsn };
                    (self
                        .catalog
                        .apply_changes([Change::ChangeHold { timeline, change }]))
                    .unwrap();
                }
                (self.catalog.apply_changes([Change::ExpireLog(expiry)])).unwrap();
            }
            Step::Delete if self.logs.len() > 1 => {
                if (self
                    .catalog
                    .apply_changes([Change::DeleteTimeline(spec.id)]))
                .is_ok()
                {
                    self.logs.remove(&spec.id);
                }
            }
            Step::Delete => {}
        }
        (self.layers).retain(|layer, _| !layer.is_unused(&self.catalog));
    }

    fn check_timeline(&mut self, spec: TimelineSpec, number: u64) {
        let catalog = self.catalog.clone();
        let history = create_history(&catalog, &spec);
        let lsn = self.select_lsn(history, number);
        let log = self.logs[&spec.id][..lsn.0 as usize].to_vec();
        let expected = build_pages(&replay_alone(&log));
        let actual = build_pages(&self.read_deltas(history, lsn));
        assert!(actual == expected, "past pages of {} at {lsn}", spec.id);
        let inherited = history.find_inherited_pages(lsn);
        if let Some(inherited) = inherited.filter(|_| lsn >= spec.start_lsn) {
            let parts = [
                self.read_deltas(history, inherited.lsn),
                self.replay_range(history, inherited.split_record_range).0,
                replay_alone(&log[spec.start_lsn.0 as usize..]),
            ];
            let actual = build_pages(&concatenate_deltas(&parts));
            assert!(actual == expected, "current pages of {} at {lsn}", spec.id);
        }
    }
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => Just(Step::Append),
        3 => Just(Step::Branch),
        4 => Just(Step::Expire),
        1 => Just(Step::ExpireAfterHold),
        2 => Just(Step::Delete),
    ]
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn every_retained_lsn_has_the_pages_of_its_whole_log(
        steps in vec((generate_step(), any::<prop::sample::Index>(), any::<u64>()), 30),
    ) {
        let mut model = Model::new();
        for ((step, index, number), new_id) in steps.into_iter().zip(2u128..) {
            let get_spec = |model: &Model, id| model.catalog.get_timeline(id).unwrap();
            let id = *index.get(&Vec::from_iter(model.logs.keys().copied()));
            model.apply_step(step, get_spec(&model, id), number, new_id.into());
            for id in Vec::from_iter(model.logs.keys().copied()) {
                model.check_timeline(get_spec(&model, id), number.rotate_left(20));
            }
        }
        // A hold refuses the deletion of its timeline.
        let deletions = model.logs.keys().map(|&id| Change::DeleteTimeline(id));
        if model.catalog.apply_changes(deletions).is_ok() {
            prop_assert!(model.layers.keys().all(|layer| layer.is_unused(&model.catalog)));
        }
    }
}

#[test]
fn terabyte_of_log_needs_few_layers() {
    let catalog = Model::new().catalog;
    let spec = catalog.get_timeline(1.into()).unwrap();
    let plan = PageHistory::new(&catalog, &spec).plan_read(Lsn((1 << 40) - 1));
    assert_eq!(plan.layers.len(), 1 + 7 * 5);
}

/// That expiry would end the branch's pin, and leave its snapshot with the parent.
#[test]
fn branch_that_expires_up_to_its_fork_outlasts_its_parent() {
    let mut model = Model::new();
    let (parent, child) = (TimelineId::from(1), TimelineId::from(2));
    // The number selects LSN 2048.
    let fork_number = 2048 * 8 + 2;
    for (step, id, number) in [
        (Step::Append, parent, u64::MAX / 7),
        (Step::Branch, parent, fork_number),
        (Step::Append, child, u64::MAX / 11),
        (Step::Expire, child, fork_number),
        (Step::Delete, parent, 0),
    ] {
        model.apply_step(step, model.catalog.get_timeline(id).unwrap(), number, child);
    }
    let spec = model.catalog.get_timeline(child).unwrap();
    assert_eq!(spec.start_lsn, Lsn(2048));
    model.check_timeline(spec, 1);
}
