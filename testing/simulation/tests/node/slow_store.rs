//! Writers that offer more than the object store takes, in checkpoints or in segments, or than a slow disk does.

use std::collections::VecDeque;

use walbroker_core::progress::{NodeRole, Progress, Report};
use walbroker_core::{Lsn, SegmentSize, ShardId, TimelineId};

use crate::fleet::{Fleet, Timeline};

const RECORD_BYTES: usize = 4 << 10;
const PERIOD_MILLIS: u64 = 50;

/// The longest time that a position has taken from one stage to the next.
#[derive(Clone, Default)]
struct DelayMeter {
    positions: VecDeque<(u64, u64)>,
    max_millis: u64,
}

impl DelayMeter {
    fn record_positions(&mut self, millis: u64, started_bytes: u64, finished_bytes: u64) {
        self.positions.push_back((millis, started_bytes));
        self.positions.retain(|it| it.1 > finished_bytes);
        let start_millis = self.positions.front().map_or(millis, |it| it.0);
        self.max_millis = self.max_millis.max(millis - start_millis);
    }
}

struct Load {
    fleet: Fleet,
    millis: u64,
    offered_bytes: u64,
    rejected_count: u64,
    /// For each timeline, the delays of commits and of uploads.
    meters: Vec<[DelayMeter; 2]>,
}

impl Load {
    fn start(timeline_count: usize, writer_count: usize, segment_size: SegmentSize) -> Self {
        let timelines = (0..timeline_count).map(|index| Timeline {
            writer: index % writer_count,
            has_page_server: true,
            segment_size,
            ..Timeline::default()
        });
        Self {
            fleet: Fleet::start(timelines.collect()),
            millis: 0,
            offered_bytes: 0,
            rejected_count: 0,
            meters: vec![Default::default(); timeline_count],
        }
    }

    /// Returns the committed bytes. The load of a timeline falls with its index, from twice the mean.
    fn run_period(&mut self, bytes_per_second: u64) -> u64 {
        let count = self.fleet.timelines.len();
        let start_bytes = self.fleet.sum_committed_bytes(0..count);
        for _ in 0..PERIOD_MILLIS {
            let first_record = self.offered_bytes as usize / RECORD_BYTES;
            self.offered_bytes += bytes_per_second / 1000;
            for record in first_record..self.offered_bytes as usize / RECORD_BYTES {
                let index = (record % count).min(record * 7919 % (count + 1));
                self.rejected_count += u64::from(!self.fleet.append_record(index, RECORD_BYTES));
            }
            self.fleet.run_steps(1, 0..0);
        }
        self.millis += PERIOD_MILLIS;
        for (timeline, [commits, uploads]) in self.fleet.timelines.iter().zip(&mut self.meters) {
            let committed_bytes = timeline.committed_bytes;
            commits.record_positions(self.millis, timeline.appended_bytes, committed_bytes);
            let complete_lsn = timeline.segment_size.round_down(Lsn(committed_bytes));
            uploads.record_positions(self.millis, complete_lsn.0, timeline.stored_bytes);
        }
        self.fleet.sum_committed_bytes(0..count) - start_bytes
    }

    /// Returns the committed bytes per second.
    fn run_seconds(&mut self, seconds: u64, bytes_per_second: u64) -> u64 {
        let periods = 0..seconds * 1000 / PERIOD_MILLIS;
        periods
            .map(|_| self.run_period(bytes_per_second))
            .sum::<u64>()
            / seconds
    }

    /// Returns the longest delays of a commit and of an upload since the last call.
    fn take_max_millis(&mut self) -> [u64; 2] {
        [0, 1].map(|stage| {
            let meters = self.meters.iter_mut();
            (meters
                .map(|it| std::mem::take(&mut it[stage].max_millis))
                .max())
            .unwrap()
        })
    }

    /// Asserts that `bytes_per_second` commit at once and completely, 30 s after an overload.
    fn check_recovery(&mut self, bytes_per_second: u64) {
        self.run_seconds(30, bytes_per_second);
        self.take_max_millis();
        self.rejected_count = 0;
        self.run_seconds(5, bytes_per_second);
        let [commit_millis, upload_millis] = self.take_max_millis();
        assert!(
            self.rejected_count == 0 && commit_millis <= PERIOD_MILLIS && upload_millis < 5000,
            "{} rejected, commits take {commit_millis} ms, and uploads {upload_millis} ms",
            self.rejected_count
        );
    }
}

#[test]
fn page_server_holds_its_writers_at_a_low_rate_and_their_commits_stay_timely() {
    for (capacity, timeline_count, writer_count) in
        [(500 << 10, 1, 1), (1 << 20, 64, 2), (4 << 20, 256, 32)]
    {
        let mut load = Load::start(timeline_count, writer_count, SegmentSize::default());
        let (mut recent_rate, mut total_bytes) = (0, 0);
        for _ in 0..60_000 / PERIOD_MILLIS {
            let byte_count = load.run_period(2 * capacity);
            recent_rate = (4 * recent_rate + byte_count * 1000 / PERIOD_MILLIS) / 5;
            load.fleet.has_slow_consumer = recent_rate > capacity;
            total_bytes += byte_count;
        }
        let (percent, [commit_millis, _]) =
            (total_bytes * 100 / (60 * capacity), load.take_max_millis());
        assert!(
            (80..=120).contains(&percent) && commit_millis < 10_000,
            "capacity {capacity}: {percent}% commit, within {commit_millis} ms"
        );
        load.fleet.has_slow_consumer = false;
        load.check_recovery(2 * capacity);
    }
}

#[test]
fn page_server_that_always_signals_leaves_its_writers_half_of_what_it_checkpoints() {
    let mut load = Load::start(1, 1, SegmentSize::default());
    load.run_seconds(5, 50 << 20);
    load.fleet.has_slow_consumer = true;
    let node = load.fleet.catalog.get_shard(ShardId(0)).unwrap().owner;
    let mut rate = 0;
    for second in 1..=40 {
        let report = Report {
            timeline: TimelineId::from(0),
            node,
            role: NodeRole::PageServer,
            progress: Progress {
                page_durable_lsn: Lsn(second * (4 << 20)),
                ..Progress::default()
            },
        };
        for node in &mut load.fleet.nodes {
            node.state.handle_reports(load.fleet.now, &[report]);
        }
        rate = load.run_seconds(1, 4 << 20);
    }
    assert!((1700 << 10..2300 << 10).contains(&rate), "{rate} bytes/s");
}

#[test]
fn many_timelines_are_slowed_to_the_upload_rate_before_a_segment_is_late() {
    const CAPACITY: u64 = 3 * 500_000;
    let mut load = Load::start(300, 2, SegmentSize::try_from(256 << 10).unwrap());
    for node in &mut load.fleet.nodes {
        node.upload_bytes_per_step = Some(CAPACITY / 3000);
    }
    let rate = load.run_seconds(180, 2 * CAPACITY);
    let [commit_millis, upload_millis] = load.take_max_millis();
    assert!(
        rate > CAPACITY * 8 / 10 && commit_millis < 10_000 && upload_millis < 30_000,
        "{rate} bytes/s, commits take {commit_millis} ms, and uploads {upload_millis} ms"
    );
    load.check_recovery(CAPACITY / 3);
}

#[test]
fn one_slow_link_to_the_store_slows_no_quorum() {
    let mut load = Load::start(300, 2, SegmentSize::try_from(256 << 10).unwrap());
    load.fleet.nodes[0].upload_bytes_per_step = Some(500);
    load.run_seconds(40, 3_000_000);
    assert_eq!(load.rejected_count, 0);
    assert_eq!(load.fleet.nodes[0].count_unread_bytes(), 0);
}

#[test]
fn hot_timeline_commits_within_10_s_beside_many_that_saturate_a_slow_disk() {
    let mut load = Load::start(1000, 1, SegmentSize::default());
    for node in &mut load.fleet.nodes {
        node.disk_bytes_per_step = 4000;
    }
    for _ in 0..60_000 / PERIOD_MILLIS {
        load.fleet.append_record(0, 100_000);
        load.run_period(6_000_000);
    }
    let [commit_millis, _] = load.take_max_millis();
    assert!(commit_millis < 10_000, "{commit_millis} ms");
    load.check_recovery(1_000_000);
}

#[test]
fn page_server_that_only_waits_for_the_processor_keeps_the_minimum_rate() {
    let mut load = Load::start(1, 1, SegmentSize::default());
    (load.fleet.has_slow_consumer, load.fleet.signal_timeline) = (true, TimelineId::default());
    load.run_seconds(10, 6 << 20);
    assert_eq!(load.rejected_count, 0);
    assert!(load.take_max_millis()[0] <= PERIOD_MILLIS);
}
