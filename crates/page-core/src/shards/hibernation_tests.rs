use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::fixture::Fleet;
use super::tests::is_current;
use super::*;

fn count_awake_timelines(fleet: &Fleet, index: usize) -> usize {
    let replay = fleet.servers[index].table.get_replay();
    replay.get_timeline_count(false) + replay.get_timeline_count(true)
}

/// Returns a fleet whose timeline has one checkpointed record, and sleeps on every server.
fn create_sleeping_fleet() -> Fleet {
    let mut fleet = Fleet::new(true);
    fleet.append_update(0, 0, b"first");
    fleet.run_servers(0..3, 50);
    fleet.hibernate_replicas();
    assert!((0..3).all(|index| count_awake_timelines(&fleet, index) == 0));
    fleet
}

#[test]
fn sleeping_timeline_is_served_and_moved_without_a_stream() {
    let mut fleet = create_sleeping_fleet();
    assert!(is_current(&fleet, 0) && is_current(&fleet, 1));
    fleet.assign_shard(2);
    fleet.run_servers(0..3, 50);
    assert!(is_current(&fleet, 2) && fleet.servers[2].stream_start_count == 0);

    fleet.append_update(0, 3, b"second");
    assert!(!is_current(&fleet, 2));
    fleet.run_servers(0..3, 1);
    assert!(is_current(&fleet, 2) && fleet.servers[2].claim > Some(0));
}

#[test]
fn owner_repeats_its_report_when_a_timeline_wakes() {
    let mut fleet = create_sleeping_fleet();
    fleet.servers[0].reported_lsn = Lsn(0);
    fleet.wake_timeline(0);
    assert_eq!(fleet.servers[0].reported_lsn, Lsn(fleet.log.len() as u64));
}

#[test]
fn follower_keeps_a_hibernated_timeline_until_its_view_covers_it() {
    let mut fleet = create_sleeping_fleet();
    fleet.append_update(0, 3, b"second");
    fleet.deliver_bytes(1, usize::MAX);
    fleet.run_servers(0..1, 20);
    fleet.hibernate_replicas();
    assert!(is_current(&fleet, 1) && count_awake_timelines(&fleet, 1) == 1);
    fleet.send_hint(1);
    fleet.run_servers(0..2, 1);
    assert!(is_current(&fleet, 1) && count_awake_timelines(&fleet, 1) == 0);
}

#[test]
fn follower_that_has_missed_a_session_of_writes_streams_it_for_a_read() {
    let mut fleet = create_sleeping_fleet();
    fleet.append_update(0, 3, b"second");
    fleet.run_servers(0..1, 20);
    fleet.hibernate_replicas();
    fleet.deliver_bytes(1, usize::MAX);
    assert!(!is_current(&fleet, 1));
    fleet.wake_timeline(1);
    fleet.deliver_bytes(1, usize::MAX);
    assert!(is_current(&fleet, 1));
}

fn create_fleet_with_lost_checkpoint() -> Fleet {
    let mut fleet = create_sleeping_fleet();
    let older = fleet.manifest.clone();
    fleet.append_update(0, 3, b"second");
    fleet.run_servers(0..2, 50);
    fleet.hibernate_replicas();
    fleet.restore_manifest(older);
    fleet
}

#[test]
fn sleeping_timeline_is_replayed_after_a_fallback_to_an_older_manifest() {
    let mut fleet = create_fleet_with_lost_checkpoint();
    fleet.run_servers(0..2, 80);
    assert!(is_current(&fleet, 0) && is_current(&fleet, 1));
    assert_eq!(
        fleet.manifest.position.unwrap().lsn,
        Lsn(fleet.log.len() as u64)
    );
}

#[test]
fn fallback_is_replayed_by_each_owner_until_a_checkpoint_has_its_log() {
    let mut fleet = create_fleet_with_lost_checkpoint();
    // Server 1 claims the fallback, receives no byte, and crashes. Server 2 has never loaded the shard.
    fleet.assign_shard(1);
    let end_lsn = Lsn(fleet.log.len() as u64);
    let measure_lag = |fleet: &mut Fleet, index: usize, backlog: Option<Option<Lsn>>| {
        let backlog = backlog.map(|lsn| (fleet.spec.id, lsn)).into_iter();
        (fleet.servers[index].table).measure_lags(fleet.now, backlog, 0, false);
    };
    for _ in 0..50 {
        fleet.advance_time(Duration::from_millis(100));
        fleet.handle_catalog(1);
        fleet.handle_tick(1);
        fleet.execute_task(1);
        fleet.deliver_event(1);
        measure_lag(&mut fleet, 1, Some(Some(end_lsn)));
    }
    assert!(fleet.servers[1].claim > Some(0) && fleet.manifest.is_fallback);
    fleet.assign_shard(2);
    fleet.run_servers(2..3, 50);
    assert!(is_current(&fleet, 2) && fleet.manifest.is_fallback);
    measure_lag(&mut fleet, 2, None);
    fleet.run_servers(2..3, 50);
    assert!(!fleet.manifest.is_fallback && fleet.servers[2].claim > Some(0));
    assert_eq!(fleet.manifest.position.unwrap().lsn, end_lsn);
}

#[test]
fn deleted_sleeping_timeline_leaves_the_checkpoint_under_the_same_or_a_later_claim() {
    for owner in 0..3 {
        let mut fleet = create_sleeping_fleet();
        fleet.delete_timeline();
        fleet.assign_shard(owner);
        fleet.run_servers(owner..owner + 1, 50);
        assert!(fleet.manifest.position.is_none(), "owner {owner}");
    }
}

#[test]
fn notice_that_precedes_the_creation_wakes_the_timeline_with_the_catalog() {
    let mut fleet = create_sleeping_fleet();
    fleet.replace_timeline(1);
    fleet.append_update(0, 0, b"data");
    fleet.deliver_bytes(0, 0);
    assert_eq!(count_awake_timelines(&fleet, 0), 0);
    fleet.handle_catalog(0);
    assert_eq!(count_awake_timelines(&fleet, 0), 1);
}

#[test]
fn every_answer_is_exact_in_any_order_of_sleep_moves_and_checkpoints() {
    let mut sleeping_answer_count = 0;
    for seed in 0..100 {
        let mut numbers = (0u64..).map(|index| xxh3_64_with_seed(&index.to_le_bytes(), seed));
        let mut draw_number = |limit| numbers.next().unwrap() as usize % limit;
        let mut fleet = Fleet::new(true);
        for _ in 0..4000 {
            let (index, page_number) = (draw_number(3), draw_number(2) as u32);
            match draw_number(200) {
                0 => fleet.assign_shard(index),
                1..4 => fleet.append_update(page_number, draw_number(20) as u16, &[index as u8; 9]),
                4..6 => fleet.wake_timeline(index),
                6..20 => fleet.hibernate_replicas(),
                20..30 => fleet.handle_catalog(index),
                30..40 => fleet.send_hint(index),
                40..70 => {
                    fleet.advance_time(Duration::from_millis(draw_number(400) as u64));
                    fleet.handle_tick(index);
                }
                70..100 => fleet.execute_task(index),
                100..130 => fleet.deliver_event(index),
                130..170 => fleet.deliver_bytes(index, 1 + draw_number(40)),
                _ => {
                    let is_answered = fleet.verify_page(index, page_number, 0).is_some();
                    sleeping_answer_count +=
                        u32::from(is_answered && count_awake_timelines(&fleet, index) == 0);
                }
            }
        }
        fleet.run_servers(0..3, 100);
        fleet.hibernate_replicas();
        let servers = fleet.servers[0].table.get_catalog().compute_shard_servers()[&fleet.shard];
        for (index, server) in fleet.servers.iter().enumerate() {
            assert_eq!(
                is_current(&fleet, index),
                servers.contains(server.table.settings.node)
            );
            assert_eq!(count_awake_timelines(&fleet, index), 0);
        }
    }
    assert!(sleeping_answer_count > 1000, "{sleeping_answer_count}");
}

#[test]
fn claim_records_an_awake_timeline_that_no_checkpoint_has() {
    let mut fleet = Fleet::new(true);
    fleet.assign_shard(1);
    fleet.run_servers(1..2, 10);
    assert!(fleet.manifest.position.is_none() && fleet.servers[1].claim > Some(0));
    assert_eq!(fleet.servers[1].recorded_lsn, Some(Lsn(0)));
}

#[test]
fn checkpoint_below_the_start_of_the_log_is_not_served() {
    let mut fleet = create_sleeping_fleet();
    fleet.expire_first_segment();
    fleet.run_servers(0..2, 1);
    let find_page = |index: usize| fleet.servers[index].table.find_page(&fleet.spec, 0, Lsn(0));
    assert!(matches!(find_page(0), PageLookup::Lost { .. }));
    assert!(matches!(find_page(1), PageLookup::Waiting));
}
