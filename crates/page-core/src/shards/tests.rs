use walbroker_catalog::testing::{PAGE_SERVER, build_catalog};
use walbroker_catalog::{Change, FollowerChange};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::fixture::{Fleet, MEMORY_LIMIT_BYTES, Manifest, PAGE_COUNT, Server};
use super::*;

pub(super) fn is_current(fleet: &Fleet, index: usize) -> bool {
    fleet.verify_page(index, 0, fleet.log.len()).is_some()
}

#[test]
fn every_answer_is_exact_in_any_order_of_moves_checkpoints_and_chunks() {
    let mut follower_answer_count = 0;
    for seed in 0..100 {
        let mut numbers = (0u64..).map(|index| xxh3_64_with_seed(&index.to_le_bytes(), seed));
        let mut draw_number = |limit| numbers.next().unwrap() as usize % limit;
        // Large records fill the buffer of a timeline, which is then sorted by page.
        let (mut fleet, scale) = (Fleet::new(true), [1, 70][seed as usize % 2]);
        for _ in 0..2000 {
            let (index, page_number) = (draw_number(3), draw_number(4) as u32);
            match draw_number(100) {
                0 => fleet.assign_shard(index),
                1..6 => fleet.handle_catalog(index),
                6..12 => fleet.send_hint(index),
                12..24 => {
                    fleet.advance_time(Duration::from_millis(draw_number(400) as u64));
                    fleet.handle_tick(index);
                }
                24..38 => fleet.execute_task(index),
                38..52 => fleet.deliver_event(index),
                52..76 => fleet.deliver_bytes(index, 1 + draw_number(300 * scale)),
                76..86 => {
                    let data = vec![draw_number(256) as u8; draw_number(100) * scale];
                    fleet.append_update(page_number, draw_number(200) as u16, &data);
                }
                _ => {
                    let min_lsn = fleet.log.len().saturating_sub(draw_number(600 * scale));
                    let lsn = fleet.verify_page(index, page_number, min_lsn);
                    follower_answer_count +=
                        u32::from(lsn.is_some() && fleet.servers[index].claim == Some(0));
                }
            }
        }
        fleet.run_servers(0..3, 100);
        for (index, Server { table, .. }) in fleet.servers.iter().enumerate() {
            let servers = table.get_catalog().compute_shard_servers()[&fleet.shard];
            assert!(servers.follower.is_some());
            assert_eq!(
                is_current(&fleet, index),
                servers.contains(table.settings.node)
            );
        }
        let position = fleet.manifest.position.as_ref().unwrap();
        assert_eq!(position.lsn, Lsn(fleet.log.len() as u64));
        assert!(
            (fleet.servers.iter()).all(|server| server.table.get_replay().get_memory_bytes() == 0)
        );
    }
    assert!(follower_answer_count > 1000);
}

#[test]
fn follower_and_owner_change_roles_without_restarting_a_stream_or_missing_a_read() {
    let mut fleet = Fleet::new(true);
    for owner in [1, 0, 1] {
        fleet.assign_shard(owner);
        for round in 0..50 {
            fleet.append_update(0, round, b"data");
            fleet.run_servers(0..2, 1);
            assert!(is_current(&fleet, owner) || is_current(&fleet, 1 - owner));
        }
        assert!(fleet.servers[owner].claim > Some(0) && fleet.servers[1 - owner].claim == Some(0));
    }
    assert!(
        fleet.servers[..2]
            .iter()
            .all(|server| server.stream_start_count == 1)
    );
}

#[test]
fn follower_of_a_stalled_owner_pauses_within_its_limit_and_resumes_at_the_next_checkpoint() {
    for (answers_probes, expected_bytes) in [
        (true, 0..MEMORY_LIMIT_BYTES / 2),
        (false, MEMORY_LIMIT_BYTES * 3 / 4..MEMORY_LIMIT_BYTES),
    ] {
        let mut fleet = Fleet::new(true);
        for page_number in 0..PAGE_COUNT {
            if answers_probes {
                fleet.send_hint(1);
            }
            fleet.append_update(page_number, 0, &[1; 8000]);
            fleet.run_servers(1..2, 1);
        }
        let follower = &fleet.servers[1];
        assert!(follower.is_paused);
        let replay = follower.table.get_replay();
        assert!(expected_bytes.contains(&replay.get_memory_bytes()));
        assert_eq!(replay.list_urgent_shards(), [fleet.shard].into());
        assert_eq!(measure_lag(&mut fleet, None), Some(PAUSED_LAG));
        fleet.run_servers(0..2, 10);
        let replay = fleet.servers[1].table.get_replay();
        assert!(replay.list_urgent_shards().is_empty());
        assert!(is_current(&fleet, 1) && !fleet.servers[1].is_paused);
        assert_eq!(fleet.servers[1].table.get_replay().get_memory_bytes(), 0);
    }
}

#[test]
fn paused_timeline_slows_its_writer_only_on_the_owner_and_not_in_an_outage() {
    let mut fleet = Fleet::new(true);
    let mut poll_signals = |page_count, millis| {
        for page_number in 0..page_count {
            fleet.append_update(page_number, 0, &[1; 8000]);
        }
        fleet.advance_time(Duration::from_millis(millis));
        [0, 1].map(|index| {
            fleet.deliver_bytes(index, usize::MAX);
            fleet.handle_tick(index);
            std::mem::take(&mut fleet.servers[index].has_signalled_backlog)
        })
    };
    assert_eq!(poll_signals(0, 100), [false, false]);
    assert_eq!(poll_signals(PAGE_COUNT, 100), [true, false]);
    for millis in [3300; 3] {
        assert_eq!(poll_signals(0, millis), [true, false]);
    }
    assert_eq!(poll_signals(0, 100), [false, false]);
}

#[test]
fn writers_that_obey_the_signal_use_the_memory_and_cause_no_long_pause() {
    for checkpoint_millis in [4000, 6000, 9000] {
        let mut fleet = Fleet::new(true);
        let (mut record_count, mut signal_count, mut peak_bytes, mut pause_millis) = (0, 0, 0, 0);
        for millis in (50..=60_000).step_by(50) {
            if !std::mem::take(&mut fleet.servers[0].has_signalled_backlog) {
                let (page_number, part) =
                    (record_count % PAGE_COUNT, record_count / PAGE_COUNT % 2);
                fleet.append_update(page_number, 4096 * part as u16, &[1; 4000]);
                record_count += 1;
            } else {
                signal_count += 1;
            }
            fleet.deliver_bytes(0, usize::MAX);
            fleet.advance_time(Duration::from_millis(50));
            if millis % checkpoint_millis == 0 {
                fleet.execute_task(0);
                fleet.deliver_event(0);
            }
            fleet.handle_tick(0);
            let server = &fleet.servers[0];
            pause_millis = (pause_millis + 50) * u32::from(server.is_paused);
            assert!(
                pause_millis <= 2000,
                "{checkpoint_millis}: paused at {millis} ms"
            );
            peak_bytes = peak_bytes.max(server.table.get_replay().get_memory_bytes());
        }
        assert!(
            peak_bytes > MEMORY_LIMIT_BYTES / 2 && signal_count > 0,
            "{checkpoint_millis}: {signal_count} signals, peak of {peak_bytes} bytes"
        );
    }
}

#[test]
fn old_checkpoint_slows_the_writers_and_is_no_failure_while_any_write_succeeds() {
    let mut fleet = Fleet::new(true);
    (0..PAGE_COUNT).for_each(|number| fleet.append_update(number, 0, &[1; 8000]));
    fleet.deliver_bytes(0, usize::MAX);
    let mut run_second = |outcome| {
        fleet.advance_time(Duration::from_secs(1));
        let now = fleet.now;
        fleet.servers[0]
            .table
            .handle_write_outcome(now, None, outcome);
        fleet.handle_tick(0);
        let server = &mut fleet.servers[0];
        let has_signalled = std::mem::take(&mut server.has_signalled_backlog);
        (has_signalled, server.table.get_write_status(now).is_failing)
    };
    for _ in 0..5 {
        assert_eq!(run_second(WriteOutcome::Success), (true, false));
        for _ in 0..9 {
            assert_eq!(run_second(WriteOutcome::RunFailure), (true, false));
        }
    }
    assert_eq!(run_second(WriteOutcome::RunFailure), (false, true));
    assert_eq!(run_second(WriteOutcome::RunProbeSuccess), (false, false));
    assert_eq!(run_second(WriteOutcome::ManifestFailure), (false, true));
    assert_eq!(run_second(WriteOutcome::Success), (true, false));
}

#[test]
fn shard_whose_own_writes_keep_failing_slows_no_writer_while_other_writes_succeed() {
    let mut fleet = Fleet::new(true);
    (0..PAGE_COUNT).for_each(|number| fleet.append_update(number, 0, &[1; 8000]));
    fleet.deliver_bytes(0, usize::MAX);
    let mut run_second = |outcome| {
        fleet.advance_time(Duration::from_secs(1));
        let (now, table) = (fleet.now, &mut fleet.servers[0].table);
        table.handle_write_outcome(now, Some(fleet.shard), outcome);
        table.handle_write_outcome(now, Some(ShardId(1)), WriteOutcome::Success);
        fleet.handle_tick(0);
        assert!(fleet.servers[0].is_paused);
        std::mem::take(&mut fleet.servers[0].has_signalled_backlog)
    };
    for _ in 0..2 {
        assert!(run_second(WriteOutcome::Success));
        let signals = [(); 30].map(|()| run_second(WriteOutcome::RunFailure));
        assert_eq!(signals, std::array::from_fn(|index| index < 9));
    }
}

#[test]
fn small_checkpoint_slows_no_writer() {
    let mut fleet = Fleet::new(true);
    (0..8).for_each(|number| fleet.append_update(number, 0, &[1; 8000]));
    fleet.deliver_bytes(0, usize::MAX);
    for _ in 0..60 {
        fleet.advance_time(Duration::from_millis(50));
        fleet.handle_tick(0);
    }
    assert!(!fleet.servers[0].has_signalled_backlog && !fleet.servers[0].is_paused);
}

#[test]
fn discarded_changes_are_replayed_whatever_became_of_the_pending_checkpoint() {
    for is_committed in [false, true] {
        let mut fleet = Fleet::new(true);
        fleet.replace_timeline(1);
        fleet.append_update(0, 0, b"first");
        fleet.run_servers(0..2, 50);
        let durable_lsn = fleet.log.len();
        for page_number in 0..PAGE_COUNT {
            fleet.append_update(page_number, 2, &[1; 8000]);
        }
        (0..2).for_each(|index| fleet.deliver_other_record(index));
        for _ in 0..120 {
            fleet.advance_time(Duration::from_millis(100));
            for index in 0..2 {
                fleet.deliver_bytes(index, MEMORY_LIMIT_BYTES);
                fleet.handle_tick(index);
            }
            // The owner never receives the result.
            if is_committed && fleet.servers[0].claim > Some(0) {
                fleet.execute_task(0);
            }
        }
        for (index, server) in fleet.servers[..2].iter().enumerate() {
            assert!(server.is_paused && server.claim == Some(0));
            assert!(server.table.get_replay().get_memory_bytes() < 8000);
            assert_eq!(fleet.verify_page(index, 0, 0), Some(durable_lsn));
        }
        fleet.run_servers(0..2, 50);
        for page_number in 0..PAGE_COUNT {
            assert!((0..2).all(|index| {
                fleet
                    .verify_page(index, page_number, fleet.log.len())
                    .is_some()
            }));
        }
        assert_eq!(fleet.servers[0].reported_lsn, Lsn(fleet.log.len() as u64));
    }
}

#[test]
fn requested_checkpoint_covers_changes_that_are_discarded_meanwhile() {
    let (mut fleet, mut request) = (Fleet::new(true), CheckpointRequest::default());
    fleet.replace_timeline(1);
    fleet.run_servers(0..1, 50);
    for page_number in 0..PAGE_COUNT {
        fleet.append_update(page_number, 2, &[1; 8000]);
    }
    fleet.deliver_other_record(0);
    fleet.deliver_bytes(0, MEMORY_LIMIT_BYTES);
    let applied_lsn = fleet.verify_page(0, 0, 1).unwrap();
    for _ in 0..120 {
        assert_eq!(
            poll_request(&mut fleet, &mut request),
            CheckpointStatus::Pending
        );
        fleet.advance_time(Duration::from_millis(100));
        fleet.handle_tick(0);
    }
    assert_eq!(fleet.verify_page(0, 0, 0), Some(0));
    assert!(complete_request(fleet, request) >= Lsn(applied_lsn as u64));
}

#[test]
fn requested_checkpoint_covers_changes_that_a_fallback_to_an_older_manifest_drops() {
    let (mut fleet, mut request) = (Fleet::new(true), CheckpointRequest::default());
    fleet.append_update(0, 0, b"first");
    fleet.run_servers(0..1, 50);
    let older = fleet.manifest.clone();
    fleet.append_update(0, 0, b"second");
    fleet.run_servers(0..1, 50);
    fleet.append_update(0, 0, b"third");
    fleet.deliver_bytes(0, usize::MAX);
    assert_eq!(
        poll_request(&mut fleet, &mut request),
        CheckpointStatus::Pending
    );
    fleet.restore_manifest(older);
    let applied_lsn = Lsn(fleet.log.len() as u64);
    assert_eq!(complete_request(fleet, request), applied_lsn);
}

fn poll_request(fleet: &mut Fleet, request: &mut CheckpointRequest) -> CheckpointStatus {
    (fleet.servers[0].table).poll_checkpoint_request(fleet.shard, request)
}

/// Returns the checkpointed position when `request` succeeds. The owner claims its shard again before the
/// log nodes send any bytes.
fn complete_request(mut fleet: Fleet, mut request: CheckpointRequest) -> Lsn {
    let is_committed = (0..100).any(|round| {
        fleet.advance_time(Duration::from_millis(100));
        fleet.handle_tick(0);
        fleet.execute_task(0);
        fleet.deliver_event(0);
        if round >= 10 {
            fleet.deliver_bytes(0, 16 << 10);
        }
        poll_request(&mut fleet, &mut request) == CheckpointStatus::Committed
    });
    assert!(is_committed);
    fleet.manifest.position.unwrap().lsn
}

#[test]
fn server_that_was_paused_streams_the_gap_only_for_shards_that_it_still_serves() {
    let mut fleet = Fleet::new(true);
    fleet.assign_shard(2);
    fleet.append_update(0, 0, b"data");
    fleet.run_servers(2..3, 60);
    for index in 0..2 {
        fleet.handle_tick(index);
        assert!(fleet.servers[index].is_paused);
    }
    fleet.run_servers(0..3, 6);
    assert!(is_current(&fleet, 0) && fleet.servers[1].claim.is_none());
}

#[test]
fn standby_follows_only_while_the_owner_is_silent_and_claims_nothing() {
    let mut fleet = Fleet::new(false);
    fleet.append_update(0, 0, b"data");
    fleet.run_servers(0..3, 20);
    assert!(is_current(&fleet, 0) && !is_current(&fleet, 1));
    fleet.report_silent_owner(1);
    fleet.run_servers(1..2, 1);
    assert!(is_current(&fleet, 1) && fleet.servers[1].claim == Some(0));
    fleet.run_servers(0..3, 130);
    assert_eq!(fleet.servers[1].claim, None);
}

#[test]
fn follower_that_has_not_seen_a_deletion_returns_no_inexact_page() {
    let mut fleet = Fleet::new(true);
    fleet.append_update(0, 0, b"data");
    fleet.run_servers(0..2, 50);
    fleet.delete_timeline();
    fleet.run_servers(0..1, 20);
    assert!(fleet.manifest.position.is_none());
    fleet.send_hint(1);
    fleet.execute_task(1);
    fleet.deliver_event(1);
    assert_eq!(fleet.verify_page(1, 0, 0), Some(fleet.log.len()));
}

#[test]
fn follower_that_has_just_seen_a_mass_creation_drops_no_checkpointed_timeline() {
    let (mut fleet, step_count) = (Fleet::new(true), timelines::MAX_CHANGES_PER_TICK);
    fleet.replace_timeline(20 * step_count);
    fleet.handle_catalog(0);
    fleet.servers[0].table.wake_timeline(1.into());
    fleet.append_update(0, 0, b"data");
    fleet.run_servers(0..1, 50);
    let position = fleet.manifest.position.clone();
    assert_eq!(position.as_ref().unwrap().lsn, Lsn(fleet.log.len() as u64));

    fleet.assign_shard(1);
    fleet.handle_catalog(1);
    assert_eq!(
        fleet.servers[1].table.get_replay().get_timeline_count(true),
        1
    );
    for _ in 0..10 {
        fleet.advance_time(Duration::from_secs(1));
        fleet.handle_tick(1);
        fleet.execute_task(1);
        fleet.deliver_event(1);
    }
    assert!(fleet.servers[1].claim > Some(0) && is_current(&fleet, 1));
    assert_eq!(fleet.manifest.position, position);
}

#[test]
fn follower_that_was_paused_continues_at_a_checkpoint_and_keeps_its_shard_loaded() {
    let mut fleet = Fleet::new(true);
    fleet.append_update(0, 0, b"data");
    fleet.run_servers(0..1, 60);
    fleet.handle_tick(1);
    assert_eq!(measure_lag(&mut fleet, None), None);
    for _ in 0..10 {
        fleet.run_servers(0..2, 1);
        assert!(fleet.verify_page(1, 0, 0).is_some());
    }
    assert!(is_current(&fleet, 1) && !fleet.servers[1].is_paused);
    assert_eq!(fleet.servers[1].stream_start_count, 2);
}

#[test]
fn verification_that_overtakes_its_checkpoint_is_reported_only_after_the_checkpoint() {
    for loses_claim in [false, true] {
        let mut fleet = Fleet::new(true);
        fleet.append_update(0, 0, b"data");
        fleet.deliver_bytes(0, usize::MAX);
        fleet.advance_time(Duration::from_secs(1));
        fleet.handle_tick(0);
        fleet.execute_task(0);
        fleet.deliver_verification(0);
        assert_eq!(fleet.servers[0].reported_lsn, Lsn(0));
        if loses_claim {
            fleet.assign_shard(1);
            fleet.handle_catalog(0);
        }
        fleet.deliver_event(0);
        let expected = if loses_claim { 0 } else { fleet.log.len() };
        assert_eq!(fleet.servers[0].reported_lsn, Lsn(expected as u64));
    }
}

/// Returns the follower's lag. Its sources have announced `commit_lsn`, or it has none.
fn measure_lag(fleet: &mut Fleet, commit_lsn: Option<usize>) -> Option<u32> {
    let table = &mut fleet.servers[1].table;
    let timeline = table.replay.list_timelines(fleet.shard)[0];
    let commit_lsn = commit_lsn.map(|lsn| Lsn(lsn as u64));
    let is_behind = commit_lsn != table.replay.get_applied_lsn(timeline);
    let backlog = is_behind.then_some((timeline, commit_lsn));
    table
        .measure_lags(table.now, backlog.into_iter(), 0, false)
        .get(&fleet.shard)
        .copied()
}

#[test]
fn loaded_shard_lags_until_it_is_prefetched_and_has_reached_an_announced_commit() {
    let mut fleet = Fleet::new(true);
    let append_and_measure = |fleet: &mut Fleet| {
        fleet.append_update(0, 0, b"data");
        measure_lag(fleet, Some(fleet.log.len()))
    };
    assert_eq!(
        measure_lag(&mut fleet, None),
        Some(lag::MAX_TIMELINE_LAG + 1)
    );
    fleet.servers[1].table.handle_prefetch(fleet.shard);
    assert_eq!(append_and_measure(&mut fleet), Some(1));
    // A busy timeline always has bytes in flight.
    for _ in 0..20 {
        fleet.run_servers(0..2, 1);
        assert_eq!(append_and_measure(&mut fleet), Some(0));
    }
    fleet.advance_time(Duration::from_secs(1));
    fleet.handle_tick(1);
    assert_eq!(append_and_measure(&mut fleet), Some(1));
}

/// Equal lags would let a lagging owner give the shard to a server that is much further behind.
#[test]
fn lag_increases_with_the_backlog_and_is_highest_without_a_source() {
    let lags = [Some(1), Some(80 << 20), Some(160 << 20), None]
        .map(|commit_lsn| measure_lag(&mut Fleet::new(true), commit_lsn).unwrap());
    assert!(lags.is_sorted_by(|left, right| left < right), "{lags:?}");
}

/// Otherwise the server would take its shards back at once, although it lacks the log of the whole pause.
#[test]
fn server_has_not_caught_up_between_a_pause_and_its_next_tick() {
    let mut fleet = Fleet::new(true);
    fleet.run_servers(0..2, 1);
    assert!(measure_lag(&mut fleet, Some(0)).is_some());
    let table = &mut fleet.servers[1].table;
    let now = table.now + Duration::from_secs(10);
    assert_eq!(
        table.measure_lags(now, std::iter::empty(), 0, false),
        [].into()
    );
}

/// A follower takes a shard whose owner reports [`lag::MAX_TIMELINE_LAG`] or more for ten rounds.
#[test]
fn overloaded_owner_does_not_report_an_unanswered_subscription_as_a_missing_source() {
    for (index, is_overloaded, is_missing) in [(0, false, true), (0, true, false), (1, true, true)]
    {
        let mut fleet = Fleet::new(true);
        let table = &mut fleet.servers[index].table;
        let backlog = std::iter::once((fleet.spec.id, None));
        let lag = table.measure_lags(table.now, backlog, 0, is_overloaded)[&fleet.shard];
        assert!(lag >= lag::MAX_TIMELINE_LAG - 1);
        assert_eq!(lag >= lag::MAX_TIMELINE_LAG, is_missing, "server {index}");
    }
}

#[test]
fn overloaded_owner_reports_a_missing_source_while_several_log_nodes_are_silent() {
    for (silent_count, is_missing) in [(1, false), (2, true), (3, true)] {
        let mut fleet = Fleet::new(true);
        let table = &mut fleet.servers[0].table;
        let backlog = std::iter::once((fleet.spec.id, None));
        let lag = table.measure_lags(table.now, backlog, silent_count, true)[&fleet.shard];
        assert_eq!(lag >= lag::MAX_TIMELINE_LAG, is_missing, "{silent_count}");
    }
}

/// Until then it keeps the changes of shards whose checkpoints it no longer follows, and fills its memory.
#[test]
fn evicted_server_releases_large_shards_within_seconds() {
    let mut catalog = build_catalog(3, 3, 3, 240_000);
    let mut table = ShardTable::<Manifest>::new(Fleet::new(true).servers[0].table.settings);
    let mut run_seconds = |catalog: &Catalog, second_count: u32| {
        table.handle_catalog(table.now, Arc::new(catalog.clone()));
        for _ in 0..20 * second_count {
            table.handle_tick(table.now + Duration::from_millis(50), &Default::default());
        }
        table.slots.len()
    };
    assert!(run_seconds(&catalog, 5) >= 32);
    let (shards, owner) = (
        catalog.iter_owned_shards(PAGE_SERVER),
        NodeId(PAGE_SERVER.0 + 1),
    );
    let mut changes = Vec::from_iter(shards.map(|shard| Change::AssignShard { shard, owner }));
    changes.push(Change::ChangeFollowers(FollowerChange::Evict(PAGE_SERVER)));
    catalog.apply_changes(changes).unwrap();
    assert_eq!(run_seconds(&catalog, 13), 0);
}

/// The shard is one of 48, and its unreleased log has 1,017 bytes.
#[test]
fn log_node_gets_an_early_checkpoint_only_if_that_releases_enough() {
    for (max_bytes, is_expected) in [(48 * 1017, false), (48 * 1016, true), (0, true)] {
        let mut fleet = Fleet::new(true);
        fleet.append_update(0, 0, &[1; 1000]);
        fleet.handle_tick(0);
        fleet.wake_timeline(0);
        fleet.deliver_bytes(0, usize::MAX);
        let requesters = (fleet.spec.membership.iter_nodes()).map(|node| (node, max_bytes));
        let table = &mut fleet.servers[0].table;
        table.handle_tick(table.now, &requesters.collect());
        let is_checkpoint = |command: &_| matches!(command, ShardCommand::WriteCheckpoint { .. });
        assert_eq!(
            table.take_commands().iter().any(is_checkpoint),
            is_expected,
            "{max_bytes}"
        );
    }
}
