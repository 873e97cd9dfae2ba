use walbroker_client_core::consumer::Chunk;
use walbroker_core::{NodeId, StreamEpoch, Term};

use super::*;
use crate::{PAGE_SIZE, Record, apply_delta};

const SHARD: ShardId = ShardId(0);
const BUSY: TimelineId = TimelineId { high: 0, low: 1 };
const QUIET: TimelineId = TimelineId { high: 0, low: 2 };
const INTERVAL: Duration = Duration::from_secs(3600);
const MEMORY_LIMIT_BYTES: usize = 1 << 20;

fn create_replay() -> Replay {
    let mut replay = Replay::new(ReplaySettings {
        checkpoint_interval: INTERVAL,
        checkpoint_bytes: 64 << 10,
        memory_limit_bytes: MEMORY_LIMIT_BYTES,
        jitter_seed: 1,
    });
    replay.add_shard(Instant::ZERO, SHARD);
    add_timelines(&mut replay, 1..3);
    replay
}

fn add_timelines(replay: &mut Replay, ids: std::ops::Range<u128>) -> Vec<TimelineId> {
    let timelines = Vec::from_iter(ids.map(TimelineId::from));
    for &timeline in &timelines {
        let position = ReplayPosition {
            timeline,
            ..ReplayPosition::default()
        };
        replay.add_timeline(SHARD, position);
    }
    timelines
}

fn encode_update(page_number: u32, data: &[u8]) -> Vec<u8> {
    let mut encoded = Vec::new();
    Record::Update {
        page_number,
        offset: 0,
        data,
    }
    .encode_into(&mut encoded)
    .unwrap();
    encoded
}

fn create_chunk(timeline: TimelineId, lsn: Lsn, data: &[u8]) -> Chunk {
    Chunk {
        timeline,
        lsn,
        term: Term(1),
        source: NodeId(1),
        epoch: StreamEpoch::default(),
        data: data.to_vec().into(),
    }
}

fn apply_bytes(replay: &mut Replay, timeline: TimelineId, data: &[u8]) -> ApplyOutcome {
    let chunk = create_chunk(timeline, replay.get_applied_lsn(timeline).unwrap(), data);
    replay.apply_chunks(&mut vec![chunk], run_jobs_in_order)
}

impl ApplyOutcome {
    fn is_deferred(&self) -> bool {
        !self.deferred_timelines.is_empty()
    }

    fn must_pause(&self) -> bool {
        self.is_deferred() || !self.paused_timelines.is_empty()
    }
}

fn poll_after(replay: &mut Replay, elapsed: Duration) -> Option<Arc<Checkpoint>> {
    replay.poll_checkpoint(Instant::ZERO + elapsed, SHARD, |_, _| false)
}

#[test]
fn durable_lsn_advances_only_to_the_committed_checkpoint() {
    let mut replay = create_replay();
    apply_bytes(&mut replay, BUSY, &encode_update(0, b"first"));
    let checkpoint_lsn = replay.get_applied_lsn(BUSY).unwrap();
    poll_after(&mut replay, INTERVAL).unwrap();
    apply_bytes(&mut replay, BUSY, &encode_update(0, b"wo"));
    let ticket = replay.request_checkpoint(SHARD);
    assert!(poll_after(&mut replay, 3 * INTERVAL).is_none());

    let recent = replay.get_recent_page(BUSY, 0).unwrap();
    let mut page = [0; PAGE_SIZE];
    apply_delta(&recent.delta, &mut page);
    assert_eq!((&page[..5], recent.durable_lsn), (&b"worst"[..], Lsn(0)));

    replay.handle_commit(SHARD);
    assert_eq!(
        replay.get_recent_page(BUSY, 0).unwrap().durable_lsn,
        checkpoint_lsn
    );
    assert!(!replay.is_committed(SHARD, ticket));
    poll_after(&mut replay, 3 * INTERVAL).unwrap();
    replay.handle_commit(SHARD);
    assert!(replay.is_committed(SHARD, ticket));
    assert_eq!(replay.get_memory_bytes(), 0);
}

#[test]
fn checkpoint_covers_bytes_that_change_no_page_and_keeps_the_partial_record() {
    let mut replay = create_replay();
    assert!(poll_after(&mut replay, INTERVAL).is_none());
    let partial_record = &encode_update(0, b"data")[..10];
    let outcome = apply_bytes(&mut replay, BUSY, &[b"text", partial_record].concat());
    assert_eq!((outcome.record_count, outcome.skipped_bytes), (0, 4));
    let checkpoint = poll_after(&mut replay, 2 * INTERVAL).unwrap();
    let position = &checkpoint.timelines[0].position;
    assert_eq!(
        (position.lsn, position.decoder.get_partial_record()),
        (Lsn(14), partial_record)
    );
}

#[test]
fn stalled_checkpoint_pauses_only_the_busy_timeline() {
    let mut replay = create_replay();
    let is_paused = (0..1000).any(|page_number| {
        poll_after(&mut replay, Duration::ZERO);
        apply_bytes(
            &mut replay,
            BUSY,
            &encode_update(page_number, &[1; PAGE_SIZE]),
        )
        .must_pause()
    });
    assert!(is_paused);
    for page_number in 0..500 {
        assert!(
            !apply_bytes(&mut replay, QUIET, &encode_update(page_number, &[1; 200])).must_pause()
        );
    }
    assert!(replay.get_memory_bytes() < MEMORY_LIMIT_BYTES);
    assert_eq!(replay.take_resumable_timelines(), []);

    replay.handle_commit(SHARD);
    poll_after(&mut replay, Duration::ZERO).unwrap();
    replay.handle_commit(SHARD);
    assert_eq!(replay.take_resumable_timelines(), [BUSY]);
}

#[test]
fn log_node_request_is_rate_limited_and_concerns_only_its_timelines() {
    let mut replay = create_replay();
    let mut is_checkpointed = |seconds, requested| {
        apply_bytes(&mut replay, BUSY, b"text");
        let now = Instant::ZERO + Duration::from_secs(seconds);
        let checkpoint = replay.poll_checkpoint(now, SHARD, |timeline, _| timeline == requested);
        checkpoint.map(|_| replay.handle_commit(SHARD)).is_some()
    };
    assert!(!is_checkpointed(0, QUIET));
    assert!(is_checkpointed(2, BUSY));
    assert!(!is_checkpointed(3, BUSY));
    assert!(is_checkpointed(4, BUSY));
}

/// Returns the mean bytes of the checkpoints of 16 equal shards, which commit after `pending_count` records,
/// and the most memory that they take.
fn measure_checkpoint_bytes(pending_count: u32) -> (usize, usize) {
    let mut replay = Replay::new(ReplaySettings {
        checkpoint_bytes: usize::MAX,
        memory_limit_bytes: 64 << 20,
        ..create_replay().settings
    });
    let get_timeline = |index: u32| TimelineId::from(u128::from(index));
    for index in 0..16 {
        replay.add_shard(Instant::ZERO, ShardId(index));
        let position = ReplayPosition {
            timeline: get_timeline(index),
            ..ReplayPosition::default()
        };
        replay.add_timeline(ShardId(index), position);
    }
    let (mut commits, mut sizes, mut max_bytes) = (Vec::new(), Vec::new(), 0);
    for number in 0..40_000 {
        let (shard, record) = (ShardId(number % 16), encode_update(number, &[1; PAGE_SIZE]));
        assert!(!apply_bytes(&mut replay, get_timeline(shard.0), &record).must_pause());
        max_bytes = max_bytes.max(replay.get_memory_bytes());
        if let Some(checkpoint) = replay.poll_checkpoint(Instant::ZERO, shard, |_, _| false) {
            sizes.push(checkpoint.timelines[0].pages.get_memory_bytes());
            commits.push((number + pending_count, shard));
        }
        for (_, shard) in commits.extract_if(.., |commit| commit.0 == number) {
            replay.handle_commit(shard);
        }
    }
    (sizes.iter().sum::<usize>() / sizes.len(), max_bytes)
}

#[test]
fn short_memory_gives_checkpoints_of_nearly_twice_the_mean_shard() {
    let (mean_bytes, max_bytes) = measure_checkpoint_bytes(100);
    assert!(mean_bytes > 1700 << 10, "{mean_bytes}");
    assert!(max_bytes < 22 << 20, "{max_bytes}");
    // One checkpoint at a time would fall behind this store.
    let (_, max_bytes) = measure_checkpoint_bytes(1000);
    assert!(max_bytes < 32 << 20, "{max_bytes}");
}

#[test]
fn deletion_during_a_checkpoint_frees_memory_and_reaches_the_next_checkpoint() {
    let mut replay = create_replay();
    apply_bytes(&mut replay, BUSY, &encode_update(0, b"data"));
    poll_after(&mut replay, INTERVAL).unwrap();
    assert!(replay.delete_timeline(SHARD, BUSY));
    replay.handle_commit(SHARD);
    assert_eq!(replay.get_memory_bytes(), 0);
    let checkpoint = poll_after(&mut replay, 2 * INTERVAL).unwrap();
    assert!(checkpoint.timelines.is_empty() && checkpoint.deleted_timelines == [BUSY]);
}

/// A server of the reference fleet, with the default limit, and 20 databases that write 2 MiB/s each.
/// The quiet timelines alone would fill the memory in 385 s.
#[test]
fn quiet_timelines_fill_the_whole_memory_beside_busy_ones_without_checkpoints() {
    for busy_count in [0, 20] {
        let mut replay = create_replay();
        replay.memory.limit_bytes = 384 << 20;
        let busy = add_timelines(&mut replay, 10..10 + busy_count);
        let quiet = add_timelines(&mut replay, 100..7700);
        for second in 0..360 {
            let now = Instant::ZERO + Duration::from_secs(second.into());
            if !replay.shards[&SHARD].is_followed {
                replay.poll_checkpoint(now, SHARD, |_, _| false);
            }
            if let Some((shard, timeline)) = replay.poll_discard(now) {
                assert!(busy.contains(&timeline), "discarded after {second} s");
                replay.set_followed(shard, true);
                replay.set_owner_silent(shard, true);
                replay.discard_timeline(ReplayPosition {
                    timeline,
                    ..ReplayPosition::default()
                });
            }
            assert_eq!(replay.take_resumable_timelines(), []);
            for &timeline in &busy {
                for page_number in second * 256..(second + 1) * 256 {
                    if !replay.shards[&SHARD]
                        .paused_timelines
                        .contains_key(&timeline)
                    {
                        apply_bytes(
                            &mut replay,
                            timeline,
                            &encode_update(page_number, &[1; PAGE_SIZE]),
                        );
                    }
                }
            }
            let record = encode_update(second % 4, &[1; 120]);
            for &timeline in &quiet {
                let outcome = apply_bytes(&mut replay, timeline, &record);
                assert!(!outcome.must_pause(), "paused after {second} s");
            }
            assert!(replay.get_memory_bytes() < replay.memory.limit_bytes);
        }
        assert_eq!(replay.shards[&SHARD].paused_timelines.len(), busy.len());
    }
}

/// The busy timeline has an endless backlog, and each claim succeeds at once.
#[test]
fn checkpoints_that_outlast_the_stall_timeout_advance_the_largest_timeline() {
    for checkpoint_seconds in [12, 50] {
        let mut replay = create_replay();
        let mut records = (0..).map(|page_number| encode_update(page_number, &[1; PAGE_SIZE]));
        for second in 0..600 {
            let now = Instant::ZERO + Duration::from_secs(second);
            if replay.get_pending_duration(now).as_secs() >= checkpoint_seconds {
                replay.handle_commit(SHARD);
            }
            replay.take_resumable_timelines();
            while !replay.shards[&SHARD].paused_timelines.contains_key(&BUSY) {
                apply_bytes(&mut replay, BUSY, &records.next().unwrap());
            }
            if !replay.shards[&SHARD].paused_timelines.contains_key(&QUIET) {
                apply_bytes(&mut replay, QUIET, &records.next().unwrap());
            }
            replay.poll_checkpoint(now, SHARD, |_, _| false);
            if let Some((shard, timeline)) = replay.poll_discard(now) {
                replay.set_followed(shard, true);
                replay.discard_timeline(ReplayPosition {
                    timeline,
                    lsn: replay.get_durable_lsn(timeline),
                    ..ReplayPosition::default()
                });
                replay.set_followed(shard, false);
            }
        }
        // Without any discard, each checkpoint would cover most of the memory.
        let min_bytes = 600 / checkpoint_seconds * MEMORY_LIMIT_BYTES as u64 / 5;
        let durable_lsn = replay.get_durable_lsn(BUSY);
        assert!(
            durable_lsn >= Lsn(min_bytes),
            "durable_lsn is {durable_lsn} with checkpoint_seconds {checkpoint_seconds}"
        );
    }
}

#[test]
fn changes_are_discarded_only_in_a_stall_and_for_a_smaller_timeline() {
    let mut replay = create_replay();
    let mut records = (0..).map(|page_number| encode_update(page_number, &[1; PAGE_SIZE]));
    let mut poll_discard = |replay: &mut Replay, second, has_quiet_changes| {
        // Bytes in flight exceed the limit.
        while replay.get_memory_bytes() < MEMORY_LIMIT_BYTES {
            apply_bytes(replay, BUSY, &records.next().unwrap());
        }
        if has_quiet_changes {
            apply_bytes(replay, QUIET, &encode_update(0, b"data"));
        }
        let now = Instant::ZERO + Duration::from_secs(second);
        replay.poll_checkpoint(now, SHARD, |_, _| false);
        replay.poll_discard(now)
    };
    for second in 0..100 {
        assert_eq!(poll_discard(&mut replay, second, true), None);
        if second % 10 == 9 {
            replay.handle_commit(SHARD);
        }
    }
    poll_after(&mut replay, Duration::from_secs(100)).unwrap();
    replay.handle_commit(SHARD);
    for second in 100..200 {
        assert_eq!(poll_discard(&mut replay, second, false), None);
    }
    assert_eq!(poll_discard(&mut replay, 200, true), Some((SHARD, BUSY)));
}

#[test]
fn follower_has_the_whole_memory_limit_only_while_its_owner_is_silent() {
    let mut replay = create_replay();
    replay.set_followed(SHARD, true);
    let mut records = (0..).map(|page_number| encode_update(page_number, &[1; PAGE_SIZE]));
    records.find(|record| apply_bytes(&mut replay, BUSY, record).must_pause());
    assert!(replay.get_memory_bytes() < MEMORY_LIMIT_BYTES / 2);
    assert_eq!(replay.take_resumable_timelines(), []);

    replay.set_owner_silent(SHARD, true);
    assert_eq!(replay.take_resumable_timelines(), [BUSY]);
    records.find(|record| apply_bytes(&mut replay, BUSY, record).must_pause());
    assert!((MEMORY_LIMIT_BYTES * 3 / 4..MEMORY_LIMIT_BYTES).contains(&replay.get_memory_bytes()));
}

#[test]
fn page_reports_the_highest_discarded_position() {
    let mut replay = create_replay();
    let timeline = add_timelines(&mut replay, 10..11)[0];
    let record = encode_update(0, &[1; 120]);
    apply_bytes(&mut replay, timeline, &record);
    replay.set_followed(SHARD, true);
    for _ in 0..2 {
        replay.discard_timeline(ReplayPosition {
            timeline,
            ..ReplayPosition::default()
        });
        let page = replay.get_recent_page(timeline, 0).unwrap();
        assert_eq!(
            (page.lsn, page.discarded_lsn),
            (Lsn(0), Lsn(record.len() as u64))
        );
    }
}

#[test]
fn backlog_of_a_followed_shard_defers_no_owned_timeline() {
    let (mut replay, followed) = (create_replay(), ShardId(1));
    replay.add_shard(Instant::ZERO, followed);
    replay.set_followed(followed, true);
    replay.set_owner_silent(followed, true);
    let log = Vec::from_iter((0..128).flat_map(|number| encode_update(number, &[1; PAGE_SIZE])));
    let outcomes = Vec::from_iter((10..50).map(TimelineId::from).map(|timeline| {
        let position = ReplayPosition {
            timeline,
            ..ReplayPosition::default()
        };
        replay.add_timeline(followed, position);
        apply_bytes(&mut replay, timeline, &log).is_deferred()
    }));
    assert!(
        !outcomes[0] && !outcomes[18..].contains(&false),
        "{outcomes:?}"
    );
    assert_eq!(replay.take_resumable_timelines(), []);
    assert_eq!(apply_bytes(&mut replay, QUIET, &log).record_count, 128);
}

/// The batch is twice the limit, so its start runs on threads, and its end is refused.
#[test]
fn batch_on_threads_equals_its_chunks_in_order() {
    let settings = ReplaySettings {
        memory_limit_bytes: 32 << 20,
        ..create_replay().settings
    };
    let [mut parallel, mut serial] = [(); 2].map(|()| Replay::new(settings));
    let mut timelines = Vec::new();
    for replay in [&mut parallel, &mut serial] {
        replay.add_shard(Instant::ZERO, SHARD);
        timelines = add_timelines(replay, 1..100);
    }
    let mut chunks = Vec::new();
    for (index, &timeline) in timelines.iter().enumerate() {
        let record_count = if index % 2 == 0 { 160 } else { 3 };
        let updates = (0..record_count).map(|page| encode_update(page, &[index as u8; 8000]));
        let log = Vec::from_iter(updates.flatten());
        let parts = log.chunks(5000).zip((0..).step_by(5000));
        chunks.extend(parts.map(|(data, lsn)| create_chunk(timeline, Lsn(lsn), data)));
    }
    chunks.sort_by_key(|chunk| chunk.lsn);
    let (mut expected_chunks, mut record_count) = (Vec::new(), 0);
    for chunk in &chunks {
        let mut batch = vec![chunk.clone()];
        record_count += (serial.apply_chunks(&mut batch, run_jobs_in_order)).record_count;
        expected_chunks.extend(batch);
    }
    assert!(expected_chunks.len() < chunks.len());

    let mut max_job_count = 0;
    let outcome = parallel.apply_chunks(&mut chunks, |jobs| {
        let jobs = jobs.iter_mut().filter(|job| !job.get_chunks().is_empty());
        std::thread::scope(|scope| {
            let threads = jobs.map(|job| scope.spawn(|| job.apply_records()));
            max_job_count = threads.count().max(max_job_count);
        });
    });
    assert_eq!(max_job_count, timeline_table::PARTITION_COUNT);
    assert!(chunks == expected_chunks && outcome.record_count == record_count);
    assert_eq!(parallel.get_memory_bytes(), serial.get_memory_bytes());
    for timeline in timelines {
        assert_eq!(parallel.is_paused(timeline), serial.is_paused(timeline));
        for page in [0, 2, 100] {
            assert!(
                parallel.get_recent_page(timeline, page) == serial.get_recent_page(timeline, page)
            );
        }
    }
}

#[test]
fn size_of_a_paused_timeline_follows_late_chunks_commits_and_discards() {
    let mut replay = create_replay();
    let check_size = |replay: &Replay| {
        let memory_bytes = replay.timelines[&BUSY].pages.get_memory_bytes();
        assert_eq!(replay.shards[&SHARD].paused_timelines[&BUSY], memory_bytes);
        memory_bytes
    };
    let mut records = (0..).map(|page_number| encode_update(page_number, &[1; PAGE_SIZE]));
    while !apply_bytes(&mut replay, BUSY, &records.next().unwrap()).must_pause() {}
    let paused_bytes = check_size(&replay);
    poll_after(&mut replay, Duration::ZERO).unwrap();
    assert_eq!(check_size(&replay), paused_bytes);

    apply_bytes(&mut replay, BUSY, &records.next().unwrap());
    assert!(check_size(&replay) > paused_bytes);
    replay.handle_commit(SHARD);
    assert!((1..paused_bytes).contains(&check_size(&replay)));

    replay.set_followed(SHARD, true);
    replay.discard_timeline(ReplayPosition {
        timeline: BUSY,
        lsn: replay.get_durable_lsn(BUSY),
        ..ReplayPosition::default()
    });
    assert_eq!(check_size(&replay), 0);
}
