//! A replica commits only what a quorum holds with the same content. The page servers run, so the
//! checker fails on every delivered byte that a later one contradicts or that no quorum has.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use walbroker_core::protocol::{Alarm, Candidacy, Read, RequestBody};
use walbroker_core::{Lsn, NodeId, SegmentIndex};
use walbroker_simulation::*;

use crate::faulty_clients::*;
use crate::scenario::*;

fn get_commit_lsns(simulation: &Simulation) -> [u64; 3] {
    MEMBERS.map(|node| (simulation.get_progress(node, TIMELINE)).map_or(0, |it| it.commit_lsn.0))
}

fn list_peer_cuts(node: NodeId) -> Vec<Fault> {
    let peers = MEMBERS.into_iter().filter(|&peer| peer != node);
    let pairs = peers.flat_map(|peer| [(node, peer), (peer, node)]);
    pairs.map(|(from, to)| Fault::Cut { from, to }).collect()
}

fn cut_from_peers(simulation: &mut Simulation, node: NodeId) {
    for fault in list_peer_cuts(node) {
        simulation.add_fault(fault);
    }
}

fn reconnect_to_peers(simulation: &mut Simulation, node: NodeId) {
    for fault in list_peer_cuts(node) {
        simulation.remove_fault(fault);
    }
}

/// Appends and announces 8 bytes, of which `misled` gets another content.
fn send_two_contents(simulation: &mut Simulation, misled: NodeId) {
    for node in MEMBERS {
        let data = if node == misled { &[8; 8] } else { &[7; 8] };
        simulation.send_faulty_request_to(node, TIMELINE, build_faulty_append(100, 108, data));
    }
}

#[test]
fn false_commit_is_never_served() {
    for (seed, misled) in (0..30).zip(MEMBERS.into_iter().cycle()) {
        println!("seed {seed}");
        let mut simulation = start_faulty_term(seed, Candidacy::Open);
        cut_from_peers(&mut simulation, misled);
        simulation.send_faulty_request_to(misled, TIMELINE, build_faulty_append(100, 108, &[7; 8]));
        simulation.run_seconds(2);
        assert_eq!(simulation.get_disk_range(misled, TIMELINE).end, Lsn(108));
        assert_eq!(get_commit_lsns(&simulation), [100; 3]);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        simulation.add_fault(Fault::Isolation(misled));
        simulation.open_timeline(WRITER, TIMELINE);
        simulation.wait_until(10, |it| it.get_count("writer.Opened") == 2);
        assert_eq!(simulation.commit_bytes(30), Lsn(130));
        simulation.remove_fault(Fault::Isolation(misled));
        reconnect_to_peers(&mut simulation, misled);
        check_timeline_is_usable(&mut simulation);
    }
}

#[test]
fn replica_replaces_a_content_that_no_quorum_has() {
    for (seed, misled) in (0..45).zip(MEMBERS.into_iter().cycle()) {
        println!("seed {seed}");
        let mut simulation = start_faulty_term(seed, Candidacy::Open);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        // The longest cut loses the acknowledgements, and outlasts the cache.
        cut_from_peers(&mut simulation, misled);
        send_two_contents(&mut simulation, misled);
        simulation.run_seconds([0, 1, 20][seed as usize / 3 % 3]);
        reconnect_to_peers(&mut simulation, misled);
        simulation.wait_until(20, |it| get_commit_lsns(it) == [108; 3]);
        simulation.wait_for_delivery();
        simulation.run_seconds(1);
        assert!(simulation.has_committed_content(misled, TIMELINE));
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        check_timeline_is_usable(&mut simulation);
    }
}

/// The dead replica may have committed either content.
#[test]
fn two_contents_beside_a_dead_replica_wait_for_it_with_an_alarm() {
    for seed in 0..10 {
        println!("seed {seed}");
        let mut simulation = start_faulty_term(seed, Candidacy::Open);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        simulation.add_fault(Fault::Pause(MEMBERS[2]));
        send_two_contents(&mut simulation, MEMBERS[0]);
        simulation.run_for(Duration::from_millis(100));
        simulation.stop_node(MEMBERS[2], Shutdown::Crash);
        simulation.remove_fault(Fault::Pause(MEMBERS[2]));
        simulation.run_seconds(10);
        assert_eq!(get_commit_lsns(&simulation), [100, 100, 0]);
        assert!(simulation.get_count("event.AlarmRaised") > 0);
        simulation.start_node(MEMBERS[2]);
        simulation.wait_until(20, |it| get_commit_lsns(it) == [108; 3]);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        check_timeline_is_usable(&mut simulation);
    }
}

/// The writer's quorum has no link, so both of its members need the third one's acknowledgement.
#[test]
fn commit_is_delivered_through_a_replica_that_the_writer_cannot_reach() {
    let [first, second, third] = MEMBERS;
    for seed in 0..10 {
        let mut simulation = start_scenario(seed);
        simulation.commit_bytes(100);
        for (from, to) in [(first, second), (second, first), (WRITER, third)] {
            simulation.add_fault(Fault::Cut { from, to });
        }
        for _ in 0..20 {
            simulation.commit_bytes(100);
            simulation.wait_for_delivery();
        }
        simulation.check_recovery();
    }
}

#[test]
fn uncompared_bytes_are_compared_after_a_restart() {
    for (seed, shutdown) in (0..10).zip([Shutdown::Crash, Shutdown::PowerLoss].into_iter().cycle())
    {
        let simulation = restart_with_another_content(seed, Duration::from_secs(1), shutdown);
        assert!(simulation.has_committed_content(MEMBERS[0], TIMELINE));
    }
}

/// Restarts the first member `delay` after it got another content, before it has heard a peer.
fn restart_with_another_content(seed: u64, delay: Duration, shutdown: Shutdown) -> Simulation {
    let (mut simulation, misled) = (start_faulty_term(seed, Candidacy::Open), MEMBERS[0]);
    simulation.expect_alarm(Alarm::SegmentMismatch);
    cut_from_peers(&mut simulation, misled);
    send_two_contents(&mut simulation, misled);
    simulation.wait_until(1, |it| it.get_disk_range(misled, TIMELINE).end == Lsn(108));
    simulation.run_for(delay);
    simulation.stop_node(misled, shutdown);
    simulation.wait_until(10, |it| it.get_applied_lsn(TIMELINE) == Some(Lsn(108)));
    reconnect_to_peers(&mut simulation, misled);
    simulation.start_node(misled);
    simulation.wait_until(20, |it| get_commit_lsns(it) == [108; 3]);
    simulation.run_seconds(1);
    simulation
}

#[test]
fn second_content_is_not_served_after_a_crash_directly_behind_its_append() {
    for (seed, shutdown) in (0..20).zip([Shutdown::Crash, Shutdown::PowerLoss].into_iter().cycle())
    {
        println!("seed {seed}");
        let simulation = restart_with_another_content(seed, Duration::ZERO, shutdown);
        assert!(simulation.has_committed_content(MEMBERS[0], TIMELINE));
    }
}

#[test]
fn second_content_is_not_committed_after_a_crash_beside_offloaded_bytes() {
    for seed in 0..6 {
        let (mut simulation, misled) = (start_faulty_term(seed, Candidacy::Open), MEMBERS[0]);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        cut_from_peers(&mut simulation, misled);
        send_two_contents(&mut simulation, misled);
        simulation.wait_until(1, |it| it.get_disk_range(misled, TIMELINE).end == Lsn(108));
        simulation.stop_node(misled, Shutdown::Crash);
        simulation.wait_until(60, |it| it.get_checkpoint_lsn(TIMELINE) == Lsn(108));
        simulation.run_seconds(2);
        for &peer in &MEMBERS[1..] {
            simulation.set_node_disk_budget(peer, 200);
            simulation.wait_until(60, |it| it.get_disk_range(peer, TIMELINE).start == Lsn(108));
        }
        simulation.run_seconds(2);
        simulation.impair_member_uploads(StoreFault::Refusal);
        // Their caches would supply the committed bytes.
        for &peer in &MEMBERS[1..] {
            simulation.restart_node(peer, Shutdown::Crash);
        }
        reconnect_to_peers(&mut simulation, misled);
        simulation.start_node(misled);
        simulation.run_seconds(20);
        assert_eq!(read_bytes(&mut simulation, misled, 100), []);
        for node in MEMBERS {
            simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
        }
        simulation.wait_until(30, |it| get_commit_lsns(it) == [108; 3]);
        assert_eq!(read_bytes(&mut simulation, misled, 100), [7; 8]);
    }
}

#[test]
fn withheld_bytes_are_not_offloaded() {
    for seed in 0..6 {
        let (mut simulation, misled) = (start_faulty_term(seed, Candidacy::Open), MEMBERS[0]);
        simulation.expect_withheld_content(misled);
        cut_from_peers(&mut simulation, misled);
        simulation.add_fault(Fault::Store(misled, StoreFault::Refusal));
        // The sessions time out, so no acknowledgement arrives late.
        simulation.run_seconds(20);
        send_two_contents(&mut simulation, misled);
        // Its log ends within the segment that its peers trim, which it learns from the broker.
        for &peer in &MEMBERS[1..] {
            let append = build_faulty_append(108, 1108, &[9; 1000]);
            simulation.send_faulty_request_to(peer, TIMELINE, append);
        }
        simulation.wait_until(60, |it| get_commit_lsns(it) == [108, 1108, 1108]);
        simulation.remove_fault(Fault::Store(misled, StoreFault::Refusal));
        simulation.set_node_disk_budget(misled, 200);
        let is_offloaded = |it: &Simulation| it.get_tail_bytes(misled) > 100;
        assert!(!simulation.run_until(Duration::from_secs(30), is_offloaded));
    }
}

/// Returns what `node` serves of the 8 bytes at `lsn`.
fn read_bytes(simulation: &mut Simulation, node: NodeId, lsn: u64) -> Vec<u8> {
    let offset = simulation.get_faulty_read_data().len();
    let read = Read {
        request_id: 0,
        lsn: Lsn(lsn),
        max_bytes: 8,
    };
    simulation.send_faulty_request_to(node, TIMELINE, RequestBody::Read(read));
    simulation.run_seconds(2);
    simulation.get_faulty_read_data()[offset..].to_vec()
}

/// The first member gets `data` at LSN 100, and hears its peers only after they have trimmed it.
fn trim_before_comparison(seed: u64, data: &'static [u8]) -> Simulation {
    let (mut simulation, node) = (start_faulty_term(seed, Candidacy::Open), MEMBERS[0]);
    cut_from_peers(&mut simulation, node);
    simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    // The sessions time out, so no acknowledgement arrives late.
    simulation.run_seconds(20);
    for (member, data) in MEMBERS.into_iter().zip([data, &[7; 8], &[7; 8]]) {
        simulation.send_faulty_request_to(member, TIMELINE, build_faulty_append(100, 108, data));
    }
    simulation.send_faulty_request(TIMELINE, build_faulty_append(108, 1108, &[9; 1000]));
    simulation.wait_until(10, |it| it.get_applied_lsn(TIMELINE) == Some(Lsn(1108)));
    if data != [7; 8] {
        simulation.expect_withheld_content(node);
    }
    simulation.wait_until(60, |it| {
        (MEMBERS[1..].iter())
            .all(|&peer| it.get_disk_range(peer, TIMELINE).start.0 >= SEGMENT_BYTES)
    });
    reconnect_to_peers(&mut simulation, node);
    simulation.wait_until(20, |it| get_commit_lsns(it) == [1108; 3]);
    simulation
}

#[test]
fn second_content_is_not_served_after_the_peers_have_trimmed_its_range() {
    for seed in 0..6 {
        let (mut simulation, misled) = (trim_before_comparison(seed, &[8; 8]), MEMBERS[0]);
        assert_eq!(read_bytes(&mut simulation, misled, 100), []);
        // Without a peer's digest, the object may be the wrong one.
        cut_from_peers(&mut simulation, misled);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        simulation.remove_fault(Fault::Store(misled, StoreFault::Refusal));
        simulation.wait_until(20, |it| it.get_count("event.AlarmRaised") > 0);
        simulation.restart_node(
            misled,
            [Shutdown::Crash, Shutdown::PowerLoss][seed as usize % 2],
        );
        simulation.run_seconds(10);
        simulation.add_fault(Fault::Store(misled, StoreFault::Refusal));
        simulation.run_seconds(1);
        reconnect_to_peers(&mut simulation, misled);
        simulation.run_seconds(20);
        assert_eq!(read_bytes(&mut simulation, misled, 96).len(), 4);
        assert_eq!(read_bytes(&mut simulation, misled, 100), []);
        assert_eq!(read_bytes(&mut simulation, misled, 1100), [9; 8]);
    }
}

#[test]
fn bytes_that_the_peers_have_trimmed_are_served_once_they_match_the_store() {
    let (mut simulation, node) = (trim_before_comparison(0, &[7; 8]), MEMBERS[0]);
    simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
    simulation.run_seconds(5);
    assert_eq!(read_bytes(&mut simulation, node, 100), [7; 8]);
    simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
    check_timeline_is_usable(&mut simulation);
}

#[test]
fn known_issue_three_contents_stop_delivery_until_a_disk_is_replaced() {
    let mut simulation = start_faulty_term(0, Candidacy::Open);
    simulation.expect_alarm(Alarm::SegmentMismatch);
    for (node, data) in MEMBERS.into_iter().zip([&[6; 8], &[7; 8], &[8; 8]]) {
        simulation.send_faulty_request_to(node, TIMELINE, build_faulty_append(100, 108, data));
    }
    simulation.run_seconds(1);
    simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
    simulation.run_seconds(60);
    let shows =
        get_commit_lsns(&simulation) == [100; 3] && simulation.get_count("event.AlarmRaised") > 0;
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    assert!(simulation.lose_disk(MEMBERS[0], DiskLoss::Wipe));
    simulation.start_node(MEMBERS[0]);
    simulation.run_seconds(5);
    simulation.repair_timeline(TIMELINE, Lsn(108));
    simulation.wait_until(20, |it| get_commit_lsns(it) == [108; 3]);
    check_timeline_is_usable(&mut simulation);
    assert!(
        shows,
        "known issue no longer shows: three contents stop the commits with an alarm; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn one_misled_replica_converges_after_random_cuts_and_pauses() {
    for seed in 0..200 {
        println!("seed {seed}");
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut simulation = start_faulty_term(seed, Candidacy::Open);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        simulation.expect_mixed_quorums();
        let (misled, mut lsn, mut faults) = (MEMBERS[seed as usize % 3], 100, Vec::new());
        for _ in 0..random.random_range(1..30) {
            let [from, to] = [(); 2].map(|()| MEMBERS[random.random_range(0..3)]);
            match random.random_range(0..6) {
                0 | 1 => {
                    let fault = if from == to {
                        Fault::Pause(to)
                    } else {
                        Fault::Cut { from, to }
                    };
                    simulation.add_fault(fault);
                    faults.push(fault);
                }
                2 => faults.drain(..).for_each(|it| simulation.remove_fault(it)),
                _ => {}
            }
            let byte_count = random.random_range(1..30);
            let commit_lsn = lsn + random.random_range(0..=byte_count) as u64;
            for node in MEMBERS {
                let data = if node == misled && random.random() {
                    &[8; 30]
                } else {
                    &[7; 30]
                };
                let append = build_faulty_append(lsn, commit_lsn, &data[..byte_count]);
                simulation.send_faulty_request_to(node, TIMELINE, append);
            }
            lsn += byte_count as u64;
            simulation.run_for(Duration::from_millis(1 << random.random_range(0..10)));
        }
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        faults.drain(..).for_each(|it| simulation.remove_fault(it));
        simulation.run_seconds(seed % 2 * 10);
        check_timeline_is_usable(&mut simulation);
    }
}

/// The second member commits 8 bytes with the third, loses its disk, and copies another content from
/// the first.
fn rebuild_from_misled_replica(seed: u64, is_commit_shared: bool, loss: DiskLoss) -> Simulation {
    let [misled, replaced, third] = MEMBERS;
    let mut simulation = start_faulty_term(seed, Candidacy::Open);
    simulation.expect_alarm(Alarm::SegmentMismatch);
    simulation.stop_node(WRITER, Shutdown::Crash);
    cut_from_peers(&mut simulation, misled);
    simulation.snapshot_disk(replaced);
    // A consumer would forward the peers' checksums.
    for from in PAGE_SERVERS {
        simulation.add_fault(Fault::Cut { from, to: third });
        simulation.add_fault(Fault::Cut { from, to: misled });
    }
    if !is_commit_shared {
        simulation.add_fault(Fault::Cut {
            from: replaced,
            to: third,
        });
    }
    send_two_contents(&mut simulation, misled);
    simulation.run_seconds(20);
    assert_eq!(read_bytes(&mut simulation, replaced, 100), [7; 8]);
    simulation.expect_false_commits(!is_commit_shared);
    simulation.expect_replaced_commits(!is_commit_shared);
    simulation.stop_node(replaced, Shutdown::Crash);
    assert!(simulation.lose_disk(replaced, loss));
    if !is_commit_shared {
        // The restart discards the delayed acknowledgement.
        simulation.restart_node(third, Shutdown::Crash);
    }
    simulation.add_fault(Fault::Pause(third));
    reconnect_to_peers(&mut simulation, replaced);
    simulation.start_node(replaced);
    simulation.run_seconds(10);
    simulation.remove_fault(Fault::Pause(third));
    // The donor can then replace and commit its bytes before the copy is compared.
    if seed % 2 == 1 {
        reconnect_to_peers(&mut simulation, misled);
    }
    simulation
}

fn read_committed_contents(simulation: &mut Simulation) -> [Vec<u8>; 3] {
    simulation.wait_until(30, |it| get_commit_lsns(it) == [108; 3]);
    MEMBERS.map(|node| read_bytes(simulation, node, 100))
}

#[test]
fn rebuilt_replica_replaces_a_copied_content_by_the_committed_one() {
    for seed in 0..20 {
        println!("seed {seed}");
        let mut simulation = rebuild_from_misled_replica(seed, true, DiskLoss::Wipe);
        assert_eq!(read_committed_contents(&mut simulation), [[7; 8]; 3]);
    }
}

#[test]
fn second_content_is_not_served_after_the_loss_of_the_only_committed_copy() {
    for seed in 0..40 {
        println!("seed {seed}");
        let loss = [DiskLoss::Wipe, DiskLoss::Restore][seed as usize / 20];
        let mut simulation = rebuild_from_misled_replica(seed, false, loss);
        for _ in 0..2 {
            let alarm_count = simulation.get_count("event.AlarmRaised");
            simulation.run_seconds(30);
            assert!(simulation.get_count("event.AlarmRaised") > alarm_count);
            for node in MEMBERS {
                assert_eq!(read_bytes(&mut simulation, node, 100), []);
            }
            simulation.restart_node(MEMBERS[1], Shutdown::Crash);
        }
        simulation.run_seconds(5);
        simulation.repair_timeline(TIMELINE, Lsn(108));
        let contents = read_committed_contents(&mut simulation);
        assert!(contents == [[7; 8]; 3] || contents == [[8; 8]; 3]);
    }
}

#[test]
fn rebuild_waits_for_a_holder_that_stops_between_its_answer_and_the_comparison() {
    let third = MEMBERS[2];
    for delay_millis in (0..1500).step_by(100) {
        println!("delay_millis {delay_millis}");
        let mut simulation = rebuild_from_misled_replica(0, false, DiskLoss::Wipe);
        simulation.add_fault(Fault::Delay(third, Duration::from_millis(100)));
        simulation.run_for(Duration::from_millis(delay_millis));
        simulation.add_fault(Fault::Pause(third));
        simulation.run_seconds(20);
        simulation.remove_fault(Fault::Pause(third));
        simulation.run_seconds(10);
        assert_eq!(get_commit_lsns(&simulation), [100; 3]);
        simulation.repair_timeline(TIMELINE, Lsn(108));
        simulation.wait_until(30, |it| get_commit_lsns(it) == [108; 3]);
    }
}

#[test]
fn rebuild_waits_for_a_comparison_that_slow_reads_delay() {
    let [_, replaced, third] = MEMBERS;
    for seed in 0..8 {
        let loss = [DiskLoss::Wipe, DiskLoss::Restore][seed as usize / 4];
        for (node, delay_seconds) in [(replaced, 2), (replaced, 40), (third, 5), (third, 40)] {
            println!("seed {seed}, node {node}, delay_seconds {delay_seconds}");
            // With an odd seed, the peers have a link, and elect a term during the comparison.
            let mut simulation = rebuild_from_misled_replica(seed, false, loss);
            simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
            let fault = Fault::SlowReads(node, Duration::from_secs(delay_seconds));
            simulation.add_fault(fault);
            // The restart empties the record cache.
            simulation.restart_node(node, Shutdown::Crash);
            simulation.run_seconds(60);
            assert_eq!(get_commit_lsns(&simulation), [100; 3]);
            simulation.remove_fault(fault);
            simulation.run_seconds(45);
            assert_eq!(get_commit_lsns(&simulation), [100; 3]);
            simulation.repair_timeline(TIMELINE, Lsn(108));
            simulation.wait_until(30, |it| get_commit_lsns(it) == [108; 3]);
        }
    }
}

#[test]
fn known_issue_second_content_is_served_after_a_disk_loss_beside_a_holder_in_an_older_term() {
    let [misled, replaced, third] = MEMBERS;
    let mut simulation = start_faulty_term(0, Candidacy::Open);
    simulation.expect_alarm(Alarm::SegmentMismatch);
    for node in PAGE_SERVERS.into_iter().chain([WRITER]) {
        simulation.stop_node(node, Shutdown::Crash);
    }
    cut_from_peers(&mut simulation, misled);
    let (from, to) = (replaced, third);
    simulation.add_fault(Fault::Cut { from, to });
    send_two_contents(&mut simulation, misled);
    simulation.wait_until(1, |it| get_commit_lsns(it) == [100, 108, 100]);
    assert!(simulation.has_committed_content(replaced, TIMELINE));
    simulation.expect_false_commits(true);
    simulation.expect_replaced_commits(true);
    simulation.stop_node(third, Shutdown::Crash);
    let opened_count = simulation.get_count("writer.Opened");
    simulation.start_node(WRITER);
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.wait_until(5, |it| it.get_count("writer.Opened") > opened_count);
    simulation.stop_node(WRITER, Shutdown::Crash);
    assert!(simulation.lose_disk(replaced, DiskLoss::Wipe));
    reconnect_to_peers(&mut simulation, replaced);
    simulation.start_node(replaced);
    simulation.wait_until(5, |it| {
        it.get_disk_range(replaced, TIMELINE).end == Lsn(108)
    });
    simulation.start_node(third);
    simulation.run_seconds(20);
    assert!(
        read_bytes(&mut simulation, replaced, 100) == [8; 8],
        "known issue no longer shows: a second content replaces one that a lost disk has served; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn rebooted_replica_completes_a_quorum_with_the_content_on_its_own_disk() {
    for seed in 0..10 {
        println!("seed {seed}");
        let (mut simulation, rebooted) = (start_faulty_term(seed, Candidacy::Open), MEMBERS[1]);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        for node in PAGE_SERVERS.into_iter().chain([WRITER]) {
            simulation.stop_node(node, Shutdown::Crash);
        }
        cut_from_peers(&mut simulation, rebooted);
        send_two_contents(&mut simulation, MEMBERS[0]);
        simulation.wait_until(1, |it| {
            it.get_disk_range(rebooted, TIMELINE).end == Lsn(108)
        });
        simulation.stop_node(rebooted, Shutdown::PowerLoss);
        reconnect_to_peers(&mut simulation, rebooted);
        simulation.start_node(rebooted);
        simulation.run_seconds(5);
        assert_eq!(read_committed_contents(&mut simulation), [[7; 8]; 3]);
    }
}

/// The second member shares 8 bytes with the third, and reboots without the later bytes, which are
/// `suffixes` on the first and the third.
fn reboot_behind_two_contents(seed: u64, suffixes: [&'static [u8]; 2]) -> Simulation {
    println!("seed {seed}");
    let [misled, rebooted, third] = MEMBERS;
    let mut simulation = start_faulty_term(seed, Candidacy::Open);
    simulation.expect_alarm(Alarm::SegmentMismatch);
    for node in PAGE_SERVERS.into_iter().chain([WRITER]) {
        simulation.stop_node(node, Shutdown::Crash);
    }
    cut_from_peers(&mut simulation, rebooted);
    send_two_contents(&mut simulation, misled);
    simulation.wait_until(1, |it| {
        it.get_disk_range(rebooted, TIMELINE).end == Lsn(108)
    });
    simulation.stop_node(rebooted, Shutdown::PowerLoss);
    for (node, data) in [misled, third].into_iter().zip(suffixes) {
        simulation.send_faulty_request_to(node, TIMELINE, build_faulty_append(108, 108, data));
    }
    simulation.run_seconds(1);
    // The restarts discard the delayed acknowledgements.
    for node in [misled, third] {
        simulation.restart_node(node, Shutdown::Crash);
    }
    reconnect_to_peers(&mut simulation, rebooted);
    simulation.start_node(rebooted);
    simulation
}

#[test]
fn rebooted_replica_completes_a_quorum_after_it_copies_undisputed_bytes() {
    static SUFFIX: [u8; 1 << 20] = [9; 1 << 20];
    for seed in 0..14 {
        let suffix = if seed < 10 { &SUFFIX[..4] } else { &SUFFIX };
        let mut simulation = reboot_behind_two_contents(seed, [suffix; 2]);
        simulation.wait_until(30, |it| get_commit_lsns(it).iter().all(|&lsn| lsn >= 108));
        for node in MEMBERS {
            assert_eq!(read_bytes(&mut simulation, node, 100), [7; 8]);
        }
    }
}

#[test]
fn known_issue_second_restart_behind_two_contents_needs_a_repair() {
    let rebooted = MEMBERS[1];
    let mut simulation = reboot_behind_two_contents(0, [b"abcd"; 2]);
    // Slow reads delay the comparison beyond the copy.
    let fault = Fault::SlowReads(rebooted, Duration::from_secs(5));
    simulation.add_fault(fault);
    simulation.wait_until(30, |it| {
        it.get_disk_range(rebooted, TIMELINE).end == Lsn(112)
    });
    simulation.restart_node(rebooted, Shutdown::Crash);
    simulation.remove_fault(fault);
    simulation.run_seconds(30);
    let shows = get_commit_lsns(&simulation) == [100; 3];
    assert!(
        shows,
        "known issue no longer shows: the timeline commits after a second restart; remove it from docs/known-issues.md and invert this test"
    );
    simulation.repair_timeline(TIMELINE, Lsn(112));
    simulation.wait_until(30, |it| get_commit_lsns(it) == [112; 3]);
}

#[test]
fn known_issue_idle_replica_without_a_peer_or_a_broker_misses_a_late_checkpoint() {
    let (mut simulation, node) = (start_scenario(0), MEMBERS[2]);
    cut_from_peers(&mut simulation, node);
    let (from, to) = (BROKER, node);
    simulation.add_fault(Fault::Cut { from, to });
    let faults = PAGE_SERVERS.map(|server| Fault::Store(server, StoreFault::Refusal));
    faults.into_iter().for_each(|it| simulation.add_fault(it));
    let end_lsn = simulation.commit_bytes(3 * SEGMENT_BYTES);
    simulation.run_seconds(30);
    faults
        .into_iter()
        .for_each(|it| simulation.remove_fault(it));
    simulation.wait_until(60, |it| {
        it.get_disk_range(MEMBERS[0], TIMELINE).start == end_lsn
    });
    simulation.run_seconds(40);
    let shows = simulation.get_disk_range(node, TIMELINE).start == Lsn(0);
    simulation.check_recovery();
    assert!(
        shows,
        "known issue no longer shows: the idle replica trims; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn rebooted_replica_waits_if_its_own_and_its_copied_bytes_are_disputed() {
    for seed in 0..10 {
        let mut simulation = reboot_behind_two_contents(seed, [b"abcd", b"abcx"]);
        simulation.run_seconds(30);
        assert_eq!(get_commit_lsns(&simulation), [100; 3]);
    }
}

#[test]
fn range_commits_if_each_of_its_parts_has_another_quorum() {
    let mut simulation = start_faulty_term(0, Candidacy::Open);
    simulation.expect_alarm(Alarm::SegmentMismatch);
    simulation.expect_mixed_quorums();
    for (node, data) in MEMBERS
        .into_iter()
        .zip([b"xxxdefgh", b"abcxxfgh", b"abcdexxx"])
    {
        simulation.send_faulty_request_to(node, TIMELINE, build_faulty_append(100, 108, data));
    }
    simulation.wait_until(20, |it| get_commit_lsns(it) == [108; 3]);
    for node in MEMBERS {
        assert_eq!(read_bytes(&mut simulation, node, 100), b"abcdefgh");
    }
}

#[test]
fn replica_discards_a_second_content_that_its_peers_have_trimmed() {
    for seed in 0..6 {
        let (mut simulation, misled) = (start_faulty_term(seed, Candidacy::Open), MEMBERS[2]);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        // The peers' checksums arrive, but no fetch reaches them.
        for &to in &MEMBERS[..2] {
            simulation.add_fault(Fault::Cut { from: misled, to });
        }
        send_two_contents(&mut simulation, misled);
        simulation.send_faulty_request(TIMELINE, build_faulty_append(108, 1108, &[9; 1000]));
        simulation.wait_until(60, |it| {
            (MEMBERS[..2].iter()).all(|&peer| it.get_disk_range(peer, TIMELINE).start > Lsn(0))
        });
        reconnect_to_peers(&mut simulation, misled);
        simulation.wait_until(20, |it| get_commit_lsns(it) == [1108; 3]);
        assert_eq!(read_bytes(&mut simulation, misled, 100), [7; 8]);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        check_timeline_is_usable(&mut simulation);
    }
}

#[test]
fn replica_replaces_a_content_whose_later_bytes_exceed_a_fetch_and_are_not_cached() {
    static SUFFIX: [u8; 1 << 20] = [9; 1 << 20];
    let (mut simulation, misled) = (start_faulty_term(0, Candidacy::Open), MEMBERS[0]);
    simulation.expect_alarm(Alarm::SegmentMismatch);
    simulation.impair_member_uploads(StoreFault::Refusal);
    cut_from_peers(&mut simulation, misled);
    send_two_contents(&mut simulation, misled);
    let end_lsn = 108 + SUFFIX.len() as u64;
    simulation.send_faulty_request(TIMELINE, build_faulty_append(108, end_lsn, &SUFFIX));
    simulation.run_seconds(20);
    assert_eq!(
        simulation.get_disk_range(misled, TIMELINE).end,
        Lsn(end_lsn)
    );
    reconnect_to_peers(&mut simulation, misled);
    simulation.wait_until(20, |it| get_commit_lsns(it) == [end_lsn; 3]);
    assert_eq!(read_bytes(&mut simulation, misled, 100), [7; 8]);
    assert!(simulation.has_committed_content(misled, TIMELINE));
}

/// Leaves two running members, which have no link.
fn start_without_peer_link(seed: u64) -> Simulation {
    println!("seed {seed}");
    let mut simulation = start_scenario(seed);
    simulation.commit_bytes(100);
    simulation.run_seconds(2);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    simulation.run_seconds(seed % 2 * 15);
    cut_from_peers(&mut simulation, MEMBERS[0]);
    simulation
}

#[test]
fn consumer_forwards_acknowledgements_between_replicas_without_a_link() {
    for seed in 0..10 {
        let mut simulation = start_without_peer_link(seed);
        let end_lsn = simulation.commit_bytes(100);
        simulation.run_for(Duration::from_millis(200));
        simulation.stop_node(WRITER, Shutdown::Crash);
        simulation.wait_until(5, |it| it.get_applied_lsn(TIMELINE) == Some(end_lsn));
        simulation.check_recovery();
    }
}

#[test]
fn writer_forwards_acknowledgements_between_replicas_without_a_link() {
    for seed in 0..10 {
        let mut simulation = start_without_peer_link(seed);
        for node in PAGE_SERVERS {
            simulation.stop_node(node, Shutdown::Crash);
        }
        for _ in 0..20 {
            let end_lsn = simulation.commit_bytes(100);
            simulation.wait_until(5, |it| get_commit_lsns(it)[..2] == [end_lsn.0; 2]);
        }
        simulation.check_recovery();
    }
}

#[test]
fn acknowledgements_are_forwarded_beside_a_slow_third_replica() {
    for seed in 0..5 {
        println!("seed {seed}");
        let mut simulation = start_scenario(seed);
        simulation.commit_bytes(100);
        simulation.run_seconds(2);
        simulation.add_fault(Fault::Delay(MEMBERS[2], Duration::from_secs(2)));
        for (from, to) in [(MEMBERS[0], MEMBERS[1]), (MEMBERS[1], MEMBERS[0])] {
            simulation.add_fault(Fault::Cut { from, to });
        }
        simulation.run_seconds(20);
        for _ in 0..5 {
            let end_lsn = simulation.commit_bytes(100);
            let is_committed = |it: &Simulation| get_commit_lsns(it)[..2] == [end_lsn.0; 2];
            assert!(simulation.run_until(Duration::from_millis(1500), is_committed));
        }
        simulation.check_recovery();
    }
}

#[test]
fn replicas_without_a_link_deliver_after_restarts() {
    for seed in 0..10 {
        let mut simulation = start_without_peer_link(seed);
        for node in [MEMBERS[0], MEMBERS[1], MEMBERS[0]] {
            simulation.restart_node(node, Shutdown::Crash);
            let end_lsn = simulation.commit_bytes(100);
            simulation.wait_until(10, |it| it.get_applied_lsn(TIMELINE) == Some(end_lsn));
        }
        simulation.check_recovery();
    }
}

#[test]
fn replicas_without_a_link_deliver_an_earlier_commit_after_both_restart() {
    for seed in 0..10 {
        let mut simulation = start_without_peer_link(seed);
        for node in PAGE_SERVERS {
            simulation.stop_node(node, Shutdown::Crash);
        }
        let end_lsn = simulation.commit_bytes(100);
        simulation.stop_node(WRITER, Shutdown::Crash);
        for &node in &MEMBERS[..2] {
            simulation.run_seconds(8);
            simulation.restart_node(node, Shutdown::Crash);
        }
        for node in PAGE_SERVERS {
            simulation.start_node(node);
        }
        simulation.wait_until(20, |it| it.get_applied_lsn(TIMELINE) == Some(end_lsn));
        simulation.check_recovery();
    }
}

#[test]
fn replicas_without_a_link_or_a_writer_commit_only_the_bytes_that_both_hold() {
    let contents: [&[u8]; 3] = [b"", b"abcd", b"xxxxxxxx"];
    for (data, expected_lsn) in contents.into_iter().zip([100, 104, 100]) {
        let mut simulation = start_faulty_term(0, Candidacy::Open);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        simulation.run_seconds(2);
        cut_from_peers(&mut simulation, MEMBERS[0]);
        for (node, data) in MEMBERS.into_iter().zip([b"abcdefgh", data]) {
            simulation.send_faulty_request_to(node, TIMELINE, build_faulty_append(100, 100, data));
        }
        simulation.wait_until(5, |it| {
            [MEMBERS[0], MEMBERS[1]].map(|node| it.get_disk_range(node, TIMELINE).end)
                == [Lsn(108), Lsn(100) + data.len() as u64]
        });
        simulation.stop_node(MEMBERS[2], Shutdown::Crash);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        simulation.run_seconds(30);
        let commit_lsn = get_commit_lsns(&simulation).into_iter().max();
        assert_eq!(commit_lsn, Some(expected_lsn));
    }
}

#[test]
fn known_issue_replicas_without_a_link_commit_nothing_unless_a_client_forwards() {
    let mut simulation = start_without_peer_link(0);
    for node in PAGE_SERVERS {
        simulation.stop_node(node, Shutdown::Crash);
    }
    simulation.commit_bytes(100);
    simulation.run_for(Duration::from_millis(200));
    simulation.stop_node(WRITER, Shutdown::Crash);
    simulation.run_seconds(20);
    let shows = get_commit_lsns(&simulation)[..2] == [100; 2];
    simulation.check_recovery();
    assert!(
        shows,
        "known issue no longer shows: two replicas without a link or a client serve no new commit; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn replica_without_a_link_to_any_peer_trims_what_they_have_trimmed() {
    let (mut simulation, node) = (start_scenario(0), MEMBERS[2]);
    cut_from_peers(&mut simulation, node);
    let end_lsn = simulation.commit_bytes(3 * SEGMENT_BYTES);
    simulation.wait_until(40, |it| it.get_disk_range(node, TIMELINE).start == end_lsn);
    simulation.check_recovery();
}

#[test]
fn replica_without_a_peer_or_a_broker_trims_by_forwarded_reports() {
    let (mut simulation, node) = (start_scenario(0), MEMBERS[2]);
    cut_from_peers(&mut simulation, node);
    let (from, to) = (BROKER, node);
    simulation.add_fault(Fault::Cut { from, to });
    let end_lsn = simulation.commit_bytes(3 * SEGMENT_BYTES);
    simulation.run_seconds(40);
    assert_eq!(simulation.get_disk_range(node, TIMELINE), end_lsn..end_lsn);
    simulation.check_recovery();
}

/// Simulated peer links have no bandwidth limit, so this counts the bytes that saturate a slow one.
#[test]
fn replicas_fetch_no_bytes_that_they_hold_after_missed_checksums() {
    const BYTE_COUNT: u64 = 800;
    let count_fetched_bytes = |has_cut: bool| {
        let mut simulation = start_scenario(0);
        simulation.commit_bytes(100);
        simulation.stop_node(MEMBERS[2], Shutdown::Crash);
        simulation.run_seconds(13);
        if has_cut {
            cut_from_peers(&mut simulation, MEMBERS[0]);
        }
        simulation.run_seconds(3);
        let end_lsn = simulation.commit_bytes(BYTE_COUNT);
        simulation.run_seconds(3);
        for &node in &MEMBERS[..2] {
            assert_eq!(simulation.get_disk_range(node, TIMELINE).end, end_lsn);
        }
        let initial_bytes = simulation.get_count("fetch.bytes");
        if has_cut {
            reconnect_to_peers(&mut simulation, MEMBERS[0]);
        }
        simulation.wait_until(20, |it| get_commit_lsns(it)[..2] == [end_lsn.0; 2]);
        simulation.wait_for_delivery();
        simulation.get_count("fetch.bytes") - initial_bytes
    };
    assert_eq!(count_fetched_bytes(false), 0);
    assert_eq!(count_fetched_bytes(true), 0);
}

#[test]
fn cut_replica_discards_a_second_content_that_differs_from_the_verified_object() {
    for seed in 0..6 {
        let (mut simulation, misled) = (trim_before_comparison(seed, &[8; 8]), MEMBERS[0]);
        if seed % 2 == 1 {
            simulation.restart_node(misled, Shutdown::Crash);
        }
        simulation.remove_fault(Fault::Store(misled, StoreFault::Refusal));
        simulation.wait_until(20, |it| it.get_disk_range(misled, TIMELINE).start > Lsn(0));
        assert_eq!(read_bytes(&mut simulation, misled, 100), [7; 8]);
        assert_eq!(read_bytes(&mut simulation, misled, 1100), [9; 8]);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        check_timeline_is_usable(&mut simulation);
    }
}

#[test]
fn withheld_bytes_replace_a_lost_object_only_if_it_had_their_digest() {
    for data in [&[7; 8], &[8; 8]] {
        let mut simulation = trim_before_comparison(0, data);
        simulation.lose_segment(TIMELINE, SegmentIndex(0));
        simulation.remove_fault(Fault::Store(MEMBERS[0], StoreFault::Refusal));
        simulation.run_seconds(120);
        let is_stored = simulation.has_stored_segment(TIMELINE, SegmentIndex(0));
        assert_eq!(is_stored, data == &[7; 8]);
        for node in MEMBERS {
            let expected: &[u8] = if is_stored { &[7; 8] } else { &[] };
            assert_eq!(read_bytes(&mut simulation, node, 100), expected);
        }
    }
}

#[test]
fn detached_withheld_bytes_replace_a_lost_object_only_if_it_had_their_digest() {
    for data in [&[7; 8], &[8; 8]] {
        let (mut simulation, [node, stopped, peer]) = (trim_before_comparison(0, data), MEMBERS);
        simulation.run_seconds(1);
        simulation.stop_node(node, Shutdown::Crash);
        simulation.open_timeline(RIVAL_WRITER, TIMELINE);
        simulation.run_seconds(5);
        simulation.append_bytes(RIVAL_WRITER, TIMELINE, SEGMENT_BYTES);
        simulation.wait_until(60, |it| {
            it.get_disk_range(peer, TIMELINE).start.0 >= 2 * SEGMENT_BYTES
        });
        simulation.start_node(node);
        simulation.run_seconds(20);
        simulation.stop_node(stopped, Shutdown::Crash);
        simulation.wait_until(60, |it| {
            it.has_detached_segment(node, TIMELINE, SegmentIndex(0))
        });
        simulation.lose_segment(TIMELINE, SegmentIndex(0));
        simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
        simulation.run_seconds(20);
        assert_eq!(
            simulation.has_stored_segment(TIMELINE, SegmentIndex(0)),
            data == &[7; 8]
        );
    }
}

#[test]
fn lease_holder_uploads_no_withheld_bytes_after_a_recovery() {
    for seed in 0..6 {
        let (mut simulation, [misled, peer, _]) = (trim_before_comparison(seed, &[8; 8]), MEMBERS);
        simulation.run_seconds(15);
        simulation.lose_segment(TIMELINE, SegmentIndex(0));
        simulation.recover_store();
        simulation.remove_fault(Fault::Store(misled, StoreFault::Refusal));
        // A peer's report would raise `uploaded_lsn` over the withheld bytes again.
        simulation.start_node(BROKER);
        simulation.start_node(misled);
        simulation.run_seconds(60);
        simulation.start_node(peer);
        simulation.run_seconds(60);
        assert!(!simulation.has_stored_segment(TIMELINE, SegmentIndex(0)));
    }
}
