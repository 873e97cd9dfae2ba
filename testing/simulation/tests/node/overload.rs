//! Admission and credit, between real writers and log nodes.

use std::num::NonZeroU64;
use std::time::Duration;

use walbroker_catalog::TimelineRequest;
use walbroker_client_core::writer::Delegation;
use walbroker_core::flow::{Account, MemoryBudget, MemoryOwner};
use walbroker_core::links::{LinkCommand, LinkEvent};
use walbroker_core::protocol::*;
use walbroker_core::{Lsn, MembershipVersion, TenantId, Term, TimelineId, WriterId};
use walbroker_log_node_core::{SessionId, TenantLimits};

use crate::fixture::{LOG_NODES, build_catalog, build_hello};
use crate::fleet::{DISK_BYTES, Fleet, Timeline};

/// Opens a timeline for each pair of tenant and writer.
fn start_fleet(owners: impl IntoIterator<Item = (u32, usize)>) -> Fleet {
    let build_timeline = |(tenant, writer)| Timeline {
        tenant,
        writer,
        ..Timeline::default()
    };
    Fleet::start(owners.into_iter().map(build_timeline).collect())
}

/// Returns the longest commit of 20 small appends to the last timeline, while the others are heavy.
fn measure_quiet_millis(fleet: &mut Fleet) -> u32 {
    let (index, mut max_millis) = (fleet.timelines.len() - 1, 0);
    assert!(fleet.append_record(index, 100));
    fleet.run_steps(1500, 0..index);
    for _ in 0..20 {
        assert!(fleet.append_record(index, 100));
        for millis in 1..=50 {
            if !fleet.is_committed(index..index + 1) {
                max_millis = max_millis.max(millis);
            }
            fleet.run_steps(1, 0..index);
        }
    }
    max_millis
}

#[test]
fn quiet_timeline_passes_heavy_ones_of_any_writer() {
    // A batch takes 8 ms. A commit waits for two, and in a shared session for a window of one more.
    for (writer, max_millis) in [(0, 30), (1, 20)] {
        let mut fleet = start_fleet([(1, 0); 8].into_iter().chain([(1, writer)]));
        let millis = measure_quiet_millis(&mut fleet);
        assert!(millis <= max_millis, "writer {writer}: {millis} ms");
        let step_count = fleet.sum_committed_bytes(0..8) / DISK_BYTES;
        assert!(step_count > 2400, "writer {writer}: {step_count}");
    }
}

#[test]
fn quiet_tenant_waits_for_no_round_of_another_tenants_timelines() {
    let mut fleet = start_fleet([(1, 0); 256].into_iter().chain([(2, 0)]));
    let mut max_millis = 0;
    // Without a recent small append, the nodes would write batches of 60 ms.
    assert!(fleet.append_record(256, 100));
    fleet.run_steps(1500, 0..256);
    for _ in 0..40 {
        assert!(fleet.append_record(256, 100));
        let mut millis = 0;
        while !fleet.is_committed(256..257) {
            fleet.run_steps(1, 0..256);
            millis += 1;
        }
        max_millis = max_millis.max(millis);
    }
    // The bound of a quiet timeline beside 8 heavy ones in one session.
    assert!(max_millis <= 30, "{max_millis} ms");
}

#[test]
fn tenants_share_equally_and_the_backlog_drains_within_a_second() {
    for (writer_count, sends_credit) in [(1, true), (8, true), (8, false)] {
        let mut fleet = start_fleet((0..8).map(|index| (index as u32 / 7, index % writer_count)));
        for node in &mut fleet.nodes {
            node.sends_credit = sends_credit;
        }
        fleet.record_bytes = 12 << 10;
        let mut run_phase = |step_count| {
            fleet.run_steps(step_count, 0..8);
            [0..7, 7..8].map(|indexes| fleet.sum_committed_bytes(indexes) as f64)
        };
        let (start, end) = (run_phase(1000), run_phase(2000));
        for ratio in [end[0] / end[1], (end[0] - start[0]) / (end[1] - start[1])] {
            assert!(
                (0.8..1.25).contains(&ratio),
                "{writer_count}, {sends_credit}: {ratio}"
            );
        }
        assert!(fleet.sum_committed_bytes(0..8) > 2400 * DISK_BYTES);
        for timeline in &fleet.timelines {
            assert!(timeline.committed_bytes > fleet.sum_committed_bytes(0..7) / 10);
        }
        fleet.run_steps(1000, 0..0);
        assert!(fleet.is_committed(0..8));
        assert_eq!(fleet.writers[0].get_buffered_bytes(), 0);
    }
}

#[test]
fn slightly_slower_replica_keeps_up_and_a_much_slower_one_is_left_behind() {
    for (percent, keeps_up) in [(85, true), (10, false), (0, false)] {
        for writer_count in [1, 4] {
            let mut fleet = start_fleet((0..4).map(|index| (1, index % writer_count)));
            fleet.nodes[2].disk_bytes_per_step = (DISK_BYTES * percent / 100).max(1);
            fleet.append_record(0, 100);
            fleet.run_steps(5000, 0..4);
            let step_count = fleet.sum_committed_bytes(0..4) / DISK_BYTES;
            let unread_mib = fleet.nodes[2].count_unread_bytes() >> 20;
            let summary = format!("{percent}%, {writer_count} writers: {step_count}, {unread_mib}");
            assert!(step_count > if keeps_up { 4000 } else { 4400 }, "{summary}");
            assert_eq!(unread_mib < 8, keeps_up, "{summary}");
        }
    }
}

#[test]
fn stalled_replica_pauses_no_timeline() {
    let mut fleet = start_fleet([(1, 0)]);
    fleet.append_record(0, 100);
    fleet.run_steps(500, 0..1);
    fleet.nodes[2].sync_delay = Duration::from_secs(100);
    fleet.run_steps(200, 0..1);
    let start_bytes = fleet.sum_committed_bytes(0..1);
    fleet.run_steps(700, 0..1);
    let step_count = (fleet.sum_committed_bytes(0..1) - start_bytes) / DISK_BYTES;
    assert!(step_count > 690, "{step_count}");
}

#[test]
fn large_backlog_commits_within_two_seconds_beside_many_heavy_timelines() {
    let mut fleet = start_fleet([(1, 0); 256]);
    while fleet.append_record(0, 4096) {}
    fleet.run_steps(1, 0..0);
    while fleet.append_record(1, 4096) {}
    for _ in 0..2000 {
        for index in 2..256 {
            fleet.append_record(index, 4096);
        }
        fleet.run_steps(1, 0..0);
    }
    assert!(fleet.timelines[1].appended_bytes >= 8 << 20);
    assert!(fleet.is_committed(0..2));
}

#[test]
fn closing_a_timeline_discards_its_held_appends() {
    let mut fleet = start_fleet([(1, 0); 2]);
    fleet.run_steps(200, 0..2);
    fleet.writers[0].close_timeline(TimelineId::from(0));
    fleet.run_steps(200, 0..0);
    assert!(fleet.is_committed(1..2));
    assert_eq!(fleet.writers[0].get_buffered_bytes(), 0);
}

#[test]
fn slower_syncs_delay_a_commit_by_at_most_two_of_them() {
    let mut fleet = start_fleet([(1, 0); 5]);
    for step in 0..3000 {
        for node in &mut fleet.nodes {
            node.disk_bytes_per_step = 10 * DISK_BYTES;
            node.sync_delay = Duration::from_millis(if step < 1000 { 0 } else { 100 });
        }
        assert!((0..5).all(|index| fleet.append_record(index, 8192)));
        fleet.run_steps(1, 0..0);
        let uncommitted_millis = fleet.writers[0].get_buffered_bytes() / (5 * 8192);
        assert!(uncommitted_millis < 220, "step {step}");
    }
}

#[test]
fn saturated_disk_gets_larger_batches_only_while_its_syncs_are_slow() {
    let mut fleet = start_fleet([(1, 0), (1, 0), (1, 0), (1, 0), (2, 1)]);
    measure_quiet_millis(&mut fleet);
    let start_bytes = fleet.sum_committed_bytes(0..4);
    fleet
        .nodes
        .iter_mut()
        .for_each(|node| node.sync_delay = Duration::from_millis(100));
    fleet.run_steps(5000, 0..4);
    let step_count = (fleet.sum_committed_bytes(0..4) - start_bytes) / DISK_BYTES;
    assert!(step_count > 1000, "{step_count}");
    fleet
        .nodes
        .iter_mut()
        .for_each(|node| node.sync_delay = Duration::ZERO);
    let millis = measure_quiet_millis(&mut fleet);
    assert!(millis <= 25, "{millis} ms");
}

#[test]
fn slow_consumer_slows_only_its_own_timelines_and_stops_none() {
    for writer in [0, 1] {
        let other = Timeline {
            consumer: 1,
            writer,
            ..Timeline::default()
        };
        let mut fleet = Fleet::start(vec![Timeline::default(), other]);
        fleet.has_slow_consumer = true;
        fleet.run_steps(3000, 0..2);
        let [slowed_mib, other_mib] =
            [0..1, 1..2].map(|indexes| fleet.sum_committed_bytes(indexes) >> 20);
        assert!(
            (20..45).contains(&slowed_mib),
            "writer {writer}: {slowed_mib}"
        );
        assert!(other_mib > 200, "writer {writer}: {other_mib}");
    }
}

#[test]
fn known_issue_slow_consumer_slows_no_writer_below_8_mib_per_second() {
    let mut fleet = Fleet::start(vec![Timeline::default()]);
    fleet.has_slow_consumer = true;
    fleet.run_steps(10_000, 0..1);
    let start_bytes = fleet.sum_committed_bytes(0..1);
    fleet.run_steps(2000, 0..1);
    assert!(
        fleet.sum_committed_bytes(0..1) - start_bytes > 14 << 20,
        "known issue no longer shows: the writer's rate keeps falling; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn many_sessions_keep_to_the_rate_of_a_slow_consumer() {
    for (session_count, tenant_count) in [(32, 1), (32, 32), (100, 1)] {
        let owners = (0..session_count).map(|writer| (writer as u32 % tenant_count, writer));
        let mut fleet = start_fleet(owners);
        (fleet.has_slow_consumer, fleet.record_bytes) = (true, 16 << 10);
        fleet.run_steps(10_000, 0..session_count);
        let start_bytes = fleet.sum_committed_bytes(0..session_count);
        fleet.run_steps(2000, 0..session_count);
        let mib_per_second = (fleet.sum_committed_bytes(0..session_count) - start_bytes) >> 21;
        let summary = format!("{session_count}, {tenant_count}: {mib_per_second} MiB/s");
        assert!((7..=8).contains(&mib_per_second), "{summary}");
    }
}

#[test]
fn slow_consumer_starves_none_of_many_timelines_or_large_records() {
    for (session_count, timeline_count, record_bytes) in [(16, 128, 1 << 20), (1, 256, 16 << 10)] {
        let mut fleet = start_fleet((0..timeline_count).map(|index| (1, index % session_count)));
        (fleet.has_slow_consumer, fleet.record_bytes) = (true, record_bytes);
        let millis = measure_commit_gap_millis(&mut fleet);
        let start_bytes = fleet.sum_committed_bytes(0..timeline_count);
        fleet.run_steps(2000, 0..timeline_count);
        let mib_per_second = (fleet.sum_committed_bytes(0..timeline_count) - start_bytes) >> 21;
        let summary = format!("{timeline_count}: {millis} ms, {mib_per_second} MiB/s");
        assert!(
            millis < 3000 && (7..=8).contains(&mib_per_second),
            "{summary}"
        );
    }
}

#[test]
fn quiet_session_never_waits_for_heavy_ones_of_any_tenant() {
    for has_slow_consumer in [false, true] {
        let mut fleet = start_fleet([(1, 0), (1, 1), (1, 2), (1, 3), (2, 4)]);
        fleet.has_slow_consumer = has_slow_consumer;
        let mut delay_counts = [0; 5];
        for _ in 0..3000 {
            assert!((3..5).all(|index| fleet.append_record(index, 1024)));
            fleet.run_steps(1, 0..3);
            for (writer, count) in delay_counts.iter_mut().enumerate() {
                *count += u32::from(fleet.nodes[0].has_unread_request(writer));
            }
        }
        assert!(delay_counts[0] > 0);
        assert_eq!(delay_counts[3..], [0, 0], "{has_slow_consumer}");
    }
}

#[test]
fn compaction_debt_slows_heavy_timelines_and_no_quiet_one() {
    for (debt, expected_mib) in [(0.5, 220..250), (0.875, 15..45), (1.0, 18..24)] {
        let mut fleet = start_fleet([(1, 0), (1, 1)]);
        for node in &mut fleet.nodes {
            node.compaction_debt = debt;
        }
        let millis = measure_quiet_millis(&mut fleet);
        let committed_mib = fleet.sum_committed_bytes(0..1) >> 20;
        assert!(millis <= 20, "debt {debt}: {millis} ms");
        assert!(
            expected_mib.contains(&committed_mib),
            "debt {debt}: {committed_mib} MiB"
        );
    }
}

#[test]
fn tenant_limit_holds_at_any_rate_and_record_size_without_resends() {
    for (rate, record_bytes) in [
        (20_000, 1 << 20),
        (20_000, 50),
        (2 << 20, 4096),
        (20 << 20, 1 << 20),
    ] {
        let mut fleet = start_fleet([(1, 0), (1, 1), (1, 0)]);
        for node in &mut fleet.nodes {
            node.state.set_tenant_limits(TenantLimits {
                default_rate: None,
                tenant_rates: [(TenantId(1), NonZeroU64::new(rate).unwrap())]
                    .into_iter()
                    .collect(),
            });
        }
        fleet.record_bytes = record_bytes;
        assert!(measure_quiet_millis(&mut fleet) <= 45, "rate {rate}");
        let get_totals = |fleet: &Fleet| {
            (
                fleet.sum_committed_bytes(0..2),
                fleet.nodes[0].received_bytes,
            )
        };
        let start = get_totals(&fleet);
        assert!(start.0 <= 4 * rate, "rate {rate}: {}", start.0);
        fleet.run_steps(10_000, 0..2);
        let end = get_totals(&fleet);
        let (committed_bytes, sent_bytes) = (end.0 - start.0, end.1 - start.1);
        let summary = format!("rate {rate}: committed {committed_bytes} of {sent_bytes}");
        assert!(
            (9 * rate..11 * rate).contains(&committed_bytes),
            "{summary}"
        );
        assert!(sent_bytes < committed_bytes / 10 * 12, "{summary}");
        assert!(
            fleet.timelines[..2]
                .iter()
                .all(|timeline| timeline.committed_bytes > 2 * rate),
            "{summary}"
        );
    }
}

#[test]
fn tenant_limit_is_named_while_the_writer_waits_to_retry() {
    let mut fleet = start_fleet([(1, 0)]);
    for node in &mut fleet.nodes {
        node.state.set_tenant_limits(TenantLimits {
            default_rate: NonZeroU64::new(512 << 10),
            ..TenantLimits::default()
        });
    }
    let is_named = |fleet: &Fleet| {
        let facts = fleet.nodes[0]
            .state
            .inspect_health(fleet.now, &[TimelineId::from(0)]);
        assert_eq!(facts.replica_problems.len(), facts.limited_tenants.len());
        facts.limited_tenants.contains_key(&TenantId(1))
    };
    fleet.record_bytes = 1 << 20;
    for index in 0..1000 {
        fleet.run_steps(10, 0..1);
        assert!(is_named(&fleet), "sample {index}");
    }
    fleet.run_steps(20_000, 0..0);
    assert!(fleet.is_committed(0..1) && !is_named(&fleet));
}

#[test]
fn sessions_share_a_tenant_limit_equally() {
    // The first session has the larger records, or more timelines.
    let ratios = [(1, 1 << 20), (1, 4096), (4, 4096)].map(|(count, record_bytes)| {
        let mut fleet = start_fleet(std::iter::repeat_n((1, 0), count).chain([(1, 1)]));
        for node in &mut fleet.nodes {
            node.state.set_tenant_limits(TenantLimits {
                default_rate: NonZeroU64::new(1 << 20),
                ..TenantLimits::default()
            });
        }
        fleet.record_bytes = record_bytes;
        for _ in 0..30_000 {
            fleet.append_record(count, 4096);
            fleet.run_steps(1, 0..count);
        }
        let [first_bytes, second_bytes] =
            [0..count, count..count + 1].map(|indexes| fleet.sum_committed_bytes(indexes));
        assert!(first_bytes + second_bytes > 29 << 20);
        first_bytes as f64 / second_bytes as f64
    });
    assert!(
        ratios.iter().all(|ratio| (0.8..1.25).contains(ratio)),
        "{ratios:?}"
    );
}

fn limit_first_tenant(fleet: &mut Fleet, rate: u64) {
    for node in &mut fleet.nodes {
        let rates = [(TenantId(1), NonZeroU64::new(rate).unwrap())];
        node.state.set_tenant_limits(TenantLimits {
            default_rate: None,
            tenant_rates: rates.into_iter().collect(),
        });
    }
}

/// Returns the longest time for which a timeline commits nothing, while all are heavy for 20 s.
fn measure_commit_gap_millis(fleet: &mut Fleet) -> u32 {
    let count = fleet.timelines.len();
    let (mut last_commits, mut max_millis) = (vec![(0, 0); count], 0);
    for millis in (100..=20_000).step_by(100) {
        fleet.run_steps(100, 0..count);
        for (timeline, (byte_count, time)) in fleet.timelines.iter().zip(&mut last_commits) {
            max_millis = max_millis.max(millis - *time);
            if timeline.committed_bytes > *byte_count {
                (*byte_count, *time) = (timeline.committed_bytes, millis);
            }
        }
    }
    max_millis
}

#[test]
fn tenant_limit_starves_none_of_many_sessions_or_timelines() {
    let results = [(32, 32), (100, 100), (64, 1)].map(|(timeline_count, writer_count)| {
        let mut fleet = start_fleet((0..timeline_count).map(|index| (1, index % writer_count)));
        limit_first_tenant(&mut fleet, 1 << 20);
        fleet.record_bytes = 1 << 20;
        // The first timeline has the whole rate for a second, and so a large lead.
        fleet.run_steps(1000, 0..1);
        let millis = measure_commit_gap_millis(&mut fleet);
        (millis, fleet.sum_committed_bytes(0..timeline_count) >> 20)
    });
    let is_expected = |(millis, mib): &(u32, u64)| *millis < 7000 && (18..24).contains(mib);
    assert!(results.iter().all(is_expected), "{results:?}");
}

#[test]
fn session_of_many_timelines_starves_no_other_at_a_tenant_limit() {
    for session_count in [1, 7] {
        let others = (1..=session_count).map(|writer| (1, writer));
        let mut fleet = start_fleet(std::iter::repeat_n((1, 0), 3000).chain(others));
        limit_first_tenant(&mut fleet, 1 << 20);
        fleet.record_bytes = 1 << 20;
        assert!((0..3000).all(|index| fleet.append_record(index, 20_000)));
        let indexes = 3000..3000 + session_count;
        fleet.run_steps(4000, indexes.clone());
        let start = fleet.timelines.clone();
        fleet.run_steps(10_000, indexes.clone());
        let timelines = fleet.timelines.iter().zip(start);
        let byte_counts = Vec::from_iter(
            timelines.map(|(end, start)| end.committed_bytes - start.committed_bytes),
        );
        let (total_bytes, other_bytes) = (byte_counts.iter().sum::<u64>(), &byte_counts[indexes]);
        let min_bytes = (2 << 20) / session_count as u64;
        assert!(
            other_bytes.iter().all(|&it| it >= min_bytes),
            "{other_bytes:?}"
        );
        assert!((9 << 20..11 << 20).contains(&total_bytes), "{total_bytes}");
    }
}

#[test]
fn small_appends_beside_bulk_sessions_recover_from_a_burst_at_a_tenant_limit() {
    let others = (1..=7).map(|writer| (1, writer));
    let mut fleet = start_fleet(std::iter::repeat_n((1, 0), 2000).chain(others));
    limit_first_tenant(&mut fleet, 1 << 20);
    fleet.record_bytes = 1 << 20;
    fleet.run_steps(2000, 2000..2007);
    // The session appends 0.3 MB/s, and sends 10 s of that at once.
    assert!((0..2000).all(|index| fleet.append_record(index, 1500)));
    for step in 0..12_000 {
        assert!(fleet.append_record(step % 2000, 300));
        fleet.run_steps(1, 2000..2007);
        let pending_bytes = fleet.writers[0].get_buffered_bytes();
        assert!(
            step < 8000 || pending_bytes < 30_000,
            "{step}: {pending_bytes}"
        );
    }
}

fn fill_buffer_of_limited_tenant(fleet: &mut Fleet) {
    limit_first_tenant(fleet, 1000);
    for _ in 0..20 {
        for index in 0..1000 {
            fleet.append_record(index, 8 << 10);
        }
        fleet.run_steps(50, 0..0);
    }
    assert!(fleet.writers[0].get_buffered_bytes() > 48 << 20);
}

#[test]
fn limited_tenant_leaves_buffer_space_to_one_that_opens_its_timeline_later() {
    let mut fleet = start_fleet(std::iter::repeat_n((1, 0), 1000));
    fill_buffer_of_limited_tenant(&mut fleet);
    let (id, writer) = (TimelineId::from(1000), &mut fleet.writers[0]);
    let catalog = build_catalog(&[TimelineRequest {
        tenant: TenantId(2),
        ..TimelineRequest::new(id)
    }]);
    let spec = catalog.iter_timelines().next().unwrap();
    writer.open_timeline(fleet.now, &spec, WriterId(1), Candidacy::Open);
    assert!(writer.get_buffered_bytes() > 88 << 20);
    assert!(writer.has_capacity(id, 1 << 20));
}

#[test]
fn limited_tenant_leaves_buffer_space_to_another_of_the_same_writer() {
    let mut fleet = start_fleet(std::iter::repeat_n((1, 0), 1000).chain([(2, 0)]));
    fill_buffer_of_limited_tenant(&mut fleet);
    assert!((0..4).all(|_| fleet.append_record(1000, 128 << 10)));
    fleet.run_steps(100, 0..0);
    assert!(fleet.is_committed(1000..1001) && fleet.append_record(1000, 1 << 20));
}

#[test]
fn tenant_limit_holds_within_one_percent_and_spares_other_tenants() {
    let mut fleet = start_fleet([(1, 0), (2, 0)]);
    limit_first_tenant(&mut fleet, 100_000);
    for _ in 0..10_000 {
        fleet.append_record(0, 1000);
        assert!(fleet.append_record(1, 10_000));
        fleet.run_steps(1, 0..0);
    }
    // Ten seconds and the burst.
    let committed_bytes = fleet.sum_committed_bytes(0..1);
    assert!(
        (1_089_000..1_111_000).contains(&committed_bytes),
        "{committed_bytes}"
    );
    fleet.run_steps(20, 0..0);
    assert!(fleet.is_committed(1..2));
}

/// Opens one session after another for each timeline index and read count. Returns the bytes that each
/// is sent, while only those that are `is_reading` take their responses and request the rest of a short one.
fn measure_sent_bytes<const COUNT: usize>(sessions: [(u64, usize, bool); COUNT]) -> [u64; COUNT] {
    let mut fleet = start_fleet([(1, 0), (2, 0)]);
    assert!((0..2048).all(|index| fleet.append_record(index % 2, 1024)));
    fleet.run_steps(100, 0..0);
    let (now, node, budget) = (
        fleet.now,
        &mut fleet.nodes[0].state,
        MemoryBudget::default(),
    );
    node.set_memory_budget(budget.clone());
    let (mut send_queues, mut sent_bytes) = (Vec::new(), [0; COUNT]);
    for (id, (index, read_count, _)) in (10..).zip(sessions) {
        let (session, tenant) = (SessionId(id), TenantId(1 + index as u32));
        let role = SessionRole::Client {
            tenant: Some(tenant),
        };
        node.open_session(now, session, &build_hello(LOG_NODES[0], role))
            .unwrap();
        let build_request = |max_bytes: u32| Request {
            timeline: TimelineId::from(u128::from(index)),
            body: RequestBody::Read(Read {
                request_id: max_bytes.into(),
                lsn: Default::default(),
                max_bytes,
            }),
        };
        node.handle_requests(now, session, vec![build_request(1 << 20); read_count]);
        send_queues
            .push(budget.create_reservation(Account::Responses(MemoryOwner::Tenant(tenant))));
        for _ in 0..300 {
            while node.poll_action().is_some() {}
            while let Some((session, responses)) = node.poll_responses() {
                for response in responses {
                    if let Response::Reply {
                        body: ReplyBody::Read(reply),
                        ..
                    } = response
                    {
                        let index = session.0 as usize - 10;
                        sent_bytes[index] += reply.data.len() as u64;
                        let (_, _, is_reading) = sessions[index];
                        send_queues[index].set_size(u64::from(!is_reading) * sent_bytes[index]);
                        let missing_bytes = reply.request_id as u32 - reply.data.len() as u32;
                        if is_reading && missing_bytes > 0 {
                            node.handle_requests(now, session, vec![build_request(missing_bytes)]);
                        }
                    }
                }
            }
            node.release_read_backlogs(|session| {
                send_queues[session.0 as usize - 10].get_size() > 0
            });
        }
    }
    sent_bytes
}

fn measure_sent_mib<const COUNT: usize>(sessions: [(u64, usize, bool); COUNT]) -> [u64; COUNT] {
    measure_sent_bytes(sessions).map(|byte_count| byte_count >> 20)
}

#[test]
fn unread_responses_stop_the_pipelined_reads_of_only_their_tenant() {
    assert_eq!(measure_sent_mib([(0, 3000, false), (1, 5, false)]), [16, 5]);
    let mut sessions = [(0, 30, false); 101];
    sessions[100] = (1, 5, false);
    let [slow_bytes @ .., other_bytes] = measure_sent_bytes(sessions);
    let (charged_bytes, last_bytes) = slow_bytes.split_at(73);
    assert_eq!(
        (charged_bytes.iter().sum::<u64>(), other_bytes),
        (32 << 20, 5 << 20)
    );
    // Beyond the share, a session gets what its send queue holds outside the budget.
    assert_eq!(last_bytes, [16 << 10; 27]);
}

#[test]
fn short_responses_leave_capacity_beside_many_slow_sessions() {
    let mut sessions = [(0, 30, false); 65];
    sessions[64] = (0, 30, true);
    let [slow_bytes @ .., fast_bytes] = measure_sent_bytes(sessions);
    assert!(!slow_bytes.contains(&0), "{slow_bytes:?}");
    assert_eq!(fast_bytes, 30 << 20);
}

#[test]
fn fast_session_reads_while_slow_ones_fill_their_account() {
    let mut sessions = [(0, 30, false); 101];
    sessions[100] = (0, 4, true);
    assert_eq!(measure_sent_bytes(sessions)[100], 4 << 20);
}

#[test]
fn slow_sessions_leave_their_account_capacity_for_a_fast_one() {
    let mut sessions = [(0, 30, false); 13];
    sessions[12] = (0, 30, true);
    // From 24 MiB on, each response has 128 KiB.
    let [slow_bytes @ .., fast_bytes] = measure_sent_bytes(sessions);
    assert_eq!(
        slow_bytes.map(|byte_count| byte_count / (128 << 10)),
        [128, 8, 8, 8, 8, 8, 8, 8, 8, 1, 1, 1]
    );
    assert_eq!(fast_bytes, 30 << 20);
}

#[test]
fn idle_sessions_of_one_tenant_leave_sessions_to_the_others() {
    let mut fleet = start_fleet([(1, 0)]);
    let (now, node) = (fleet.now, &mut fleet.nodes[0].state);
    let get_ids = |tenant: u64| (tenant << 20..).take(20_000).map(SessionId);
    for _ in 0..2 {
        let session_counts = [1, 2, 3].map(|id| {
            let tenant = Some(TenantId(id));
            let hello = build_hello(LOG_NODES[0], SessionRole::Client { tenant });
            let is_opened = |&session: &SessionId| node.open_session(now, session, &hello).is_ok();
            get_ids(id.into()).take_while(is_opened).count()
        });
        assert_eq!(session_counts, [16_384, 2048, 256]);
        ((1..=3).flat_map(get_ids)).for_each(|session| node.close_session(session));
    }
}

#[test]
fn session_reserve_admits_an_administrator_only_beside_tenants() {
    let mut fleet = start_fleet([(1, 0)]);
    let (now, node) = (fleet.now, &mut fleet.nodes[0].state);
    let get_ids = || (1 << 20..).take(40_000).map(SessionId);
    let session_counts = [Some(TenantId(1)), None].map(|first_tenant| {
        get_ids().for_each(|session| node.close_session(session));
        let mut ids = get_ids();
        [first_tenant, None].map(|tenant| {
            let hello = build_hello(LOG_NODES[0], SessionRole::Client { tenant });
            let is_opened = |&session: &SessionId| node.open_session(now, session, &hello).is_ok();
            ids.by_ref().take_while(is_opened).count()
        })
    });
    // The fleet has opened five sessions.
    assert_eq!(session_counts, [[16_384, 2340 - 5], [16_384 - 5, 0]]);
}

#[test]
fn limited_writer_may_always_fill_a_gap() {
    let mut fleet = start_fleet([(1, 0)]);
    let (now, node) = (fleet.now, &mut fleet.nodes[0].state);
    node.set_tenant_limits(TenantLimits {
        default_rate: NonZeroU64::new(1),
        ..Default::default()
    });
    let (membership_version, term, timeline) = (MembershipVersion(1), Term(1), TimelineId::from(0));
    let bodies = [
        RequestBody::Append(Append {
            membership_version,
            term,
            lsn: Lsn(100),
            commit_lsn: Lsn(100),
            data: "record".into(),
        }),
        RequestBody::Reserve(Reserve {
            membership_version,
            term,
            lsn: Lsn(0),
            first_end_lsn: Lsn(100),
            end_lsn: Lsn(500),
        }),
    ];
    node.handle_requests(
        now,
        SessionId(3),
        bodies.map(|body| Request { timeline, body }).into(),
    );
    let body = ReplyBody::Reserved(Reserved {
        term,
        end_lsn: Lsn(106),
        is_limited: true,
    });
    assert_eq!(
        node.poll_responses(),
        Some((SessionId(3), vec![Response::Reply { timeline, body }]))
    );
}

#[test]
fn writer_ends_its_backoff_when_a_refusing_replica_advances() {
    let mut fleet = start_fleet([(1, 0)]);
    fleet.append_record(0, 100);
    let (mut now, writer, term) = (fleet.now, &mut fleet.writers[0], Term(1));
    let build_event = |body| {
        LinkEvent::Responses(vec![Response::Reply {
            timeline: TimelineId::from(0),
            body,
        }])
    };
    for _ in 0..6 {
        now = now + Duration::from_secs(10);
        writer.handle_tick(now);
        let refused = Refused {
            tag: RequestTag::Write(term),
            refusal: Refusal::Backpressure,
        };
        writer.handle_link_event(
            now,
            LOG_NODES[0],
            build_event(ReplyBody::Refused(refused.into())),
        );
    }
    assert_eq!(
        writer.get_next_deadline(),
        Some(now + Duration::from_millis(640))
    );
    let flushed = Flushed {
        membership_version: MembershipVersion(1),
        term,
        flush_lsn: Lsn(50),
    };
    writer.handle_link_event(now, LOG_NODES[0], build_event(ReplyBody::Flushed(flushed)));
    assert_eq!(
        writer.get_next_deadline(),
        Some(now + Duration::from_millis(20))
    );
}

#[test]
fn writer_waits_for_an_unverified_replica_until_that_reports_its_verification() {
    let mut fleet = start_fleet([(1, 0)]);
    fleet.run_steps(3000, 0..0);
    let (now, writer) = (fleet.now, &mut fleet.writers[0]);
    let commands = [Refusal::Unverified, Refusal::NotElected].map(|refusal| {
        let tag = RequestTag::Write(Term(1));
        let event = LinkEvent::Responses(vec![Response::Reply {
            timeline: TimelineId::from(0),
            body: ReplyBody::Refused(Refused { tag, refusal }.into()),
        }]);
        writer.handle_link_event(now, LOG_NODES[0], event);
        assert_eq!(
            writer.get_next_deadline(),
            Some(now + Duration::from_millis(640))
        );
        writer.links_mut().poll_command()
    });
    let [None, Some((_, LinkCommand::Send(requests)))] = commands else {
        panic!("expected requests after only the second refusal: {commands:?}");
    };
    assert!(matches!(requests[0].body, RequestBody::Elected(_)));
}

#[test]
fn writer_polls_an_unverified_replica_rarely_unless_an_append_is_uncommitted() {
    let (mut fleet, timeline) = (start_fleet([(1, 0)]), TimelineId::from(0));
    fleet.run_steps(3000, 0..0);
    let (mut now, writer) = (fleet.now, &mut fleet.writers[0]);
    let (mut needs_refusal, mut poll_periods) = (true, Vec::new());
    for period in 0..24 {
        if std::mem::take(&mut needs_refusal) {
            let (tag, refusal) = (RequestTag::Write(Term(1)), Refusal::Unverified);
            let body = ReplyBody::Refused(Refused { tag, refusal }.into());
            let event = LinkEvent::Responses(vec![Response::Reply { timeline, body }]);
            writer.handle_link_event(now, LOG_NODES[0], event);
        }
        if period == 20 {
            writer.append_data(now, timeline, "x".into()).unwrap();
        }
        now = now + Duration::from_millis(640);
        writer.handle_tick(now);
        while let Some((node, command)) = writer.links_mut().poll_command() {
            let is_poll = |request: &Request| matches!(request.body, RequestBody::Elected(_));
            needs_refusal |= node == LOG_NODES[0]
                && matches!(command, LinkCommand::Send(requests) if requests.iter().any(is_poll));
        }
        poll_periods.extend(needs_refusal.then_some(period));
    }
    assert_eq!(poll_periods, [0, 16, 20, 21, 22, 23]);
}

/// Version 0.3.0 sends no credit, and ends a session on a request that it does not know.
#[test]
fn writer_requests_no_reservation_from_a_node_that_sends_no_credit() {
    let mut fleet = start_fleet([(1, 0)]);
    let refused = Refused {
        tag: RequestTag::Write(Term(1)),
        refusal: Refusal::Backpressure,
    };
    let event = LinkEvent::Responses(vec![Response::Reply {
        timeline: TimelineId::from(0),
        body: ReplyBody::Refused(refused.into()),
    }]);
    fleet.writers[0].handle_link_event(fleet.now, LOG_NODES[0], event);
    assert!(fleet.append_record(0, 100));
    while let Some((_, command)) = fleet.writers[0].links_mut().poll_command() {
        if let LinkCommand::Send(requests) = command {
            let is_reserve = |request: &Request| matches!(request.body, RequestBody::Reserve(_));
            assert!(!requests.iter().any(is_reserve), "{requests:?}");
        }
    }
}

#[test]
fn consecutive_appends_of_a_timeline_share_a_request() {
    let mut fleet = start_fleet([(1, 0), (1, 0)]);
    for (index, byte_count) in [
        (0, 10),
        (0, 20),
        (1, 5),
        (0, 7),
        (0, 20_000),
        (0, 1),
        (0, 2),
    ] {
        assert!(fleet.append_record(index, byte_count));
    }
    let Some((_, LinkCommand::Send(requests))) = fleet.writers[0].links_mut().poll_command() else {
        panic!("expected a batch of requests");
    };
    let appends = requests.iter().filter_map(|request| match &request.body {
        RequestBody::Append(append) => {
            Some((request.timeline.low, append.lsn.0, append.data.len()))
        }
        _ => None,
    });
    let expected = [
        (0, 0, 30),
        (1, 0, 5),
        (0, 30, 7),
        (0, 37, 20_000),
        (0, 20_037, 3),
    ];
    assert_eq!(Vec::from_iter(appends), expected);
}

#[test]
fn limited_tenant_with_many_timelines_leaves_a_gateways_buffer_to_a_later_one() {
    for (timeline_count, byte_count) in [(7000, 16 << 10), (25_000, 4 << 10)] {
        let mut fleet = start_fleet(std::iter::repeat_n((1, 0), timeline_count));
        let open_delegated = |fleet: &mut Fleet, spec: &_| {
            fleet.writers[0].open_delegated(fleet.now, spec, WriterId(2), Delegation::Open, Term(1))
        };
        for spec in fleet.catalog.clone().iter_timelines() {
            open_delegated(&mut fleet, &spec);
        }
        fleet.run_steps(200, 0..0);
        limit_first_tenant(&mut fleet, 1000);
        for index in 0..timeline_count {
            fleet.append_record(index, byte_count);
        }
        fleet.run_steps(50, 0..0);
        let buffered_mib = fleet.writers[0].get_buffered_bytes() >> 20;
        assert!(buffered_mib >= 56, "{buffered_mib} MiB");
        let id = TimelineId::from(timeline_count as u128);
        let catalog = build_catalog(&[TimelineRequest {
            tenant: TenantId(2),
            ..TimelineRequest::new(id)
        }]);
        open_delegated(&mut fleet, &catalog.iter_timelines().next().unwrap());
        assert!(
            fleet.writers[0].has_capacity(id, 4 << 20),
            "{buffered_mib} MiB"
        );
    }
}
