//! Reboots and disk losses beside an absent member, its return, and its removal.

mod known_issues;
mod moves;
mod reboots;
mod returns;

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use walbroker_catalog::{AdmissionChange, Change, NodeState};
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_simulation::*;

use crate::scenario::*;

const ABSENCE_SECONDS: u64 = 10;
/// The promised time from a peer's start to the next commit.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const LOSSES: [DiskLoss; 3] = [DiskLoss::Wipe, DiskLoss::Restore, DiskLoss::Corruption];

/// Timelines on [`MEMBERS`], of which `absent` fails.
struct AbsenceRun {
    simulation: Simulation,
    rng: Xoshiro256PlusPlus,
    timelines: Vec<TimelineId>,
    absent: NodeId,
    peers: [NodeId; 2],
}

impl AbsenceRun {
    /// Commits bytes that the second peer lacks and the first peer's snapshot predates.
    fn start(seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut members = MEMBERS;
        members.shuffle(&mut rng);
        let [absent, first, second] = members;
        let mut simulation = start_scenario(seed);
        let unwritten = simulation.create_timeline(members, Lsn(0));
        simulation.commit_bytes(100);
        simulation.run_seconds(2);
        simulation.snapshot_disk(first);
        simulation.snapshot_disk(second);
        // Without reports, only the state transfer tells the second peer what it lacks.
        simulation.stop_node(BROKER, Shutdown::Crash);
        simulation.stop_node(PAGE_SERVER, Shutdown::Crash);
        simulation.add_fault(Fault::Cut {
            from: WRITER,
            to: second,
        });
        simulation.commit_bytes(rng.random_range(1..2 * SEGMENT_BYTES));
        simulation.stop_node(WRITER, Shutdown::PowerLoss);
        simulation.run_for(Duration::from_millis(rng.random_range(0..20)));
        simulation.remove_fault(Fault::Cut {
            from: WRITER,
            to: second,
        });
        Self {
            simulation,
            rng,
            timelines: vec![TIMELINE, unwritten],
            absent,
            peers: [first, second],
        }
    }

    fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.rng).unwrap()
    }

    fn run_for_up_to(&mut self, max_millis: u64) {
        let millis = self.rng.random_range(0..=max_millis);
        self.simulation.run_for(Duration::from_millis(millis));
    }

    /// Returns the fault, unless the process has ended.
    fn silence_member(&mut self, shutdowns: &[Shutdown]) -> Option<Fault> {
        let faults = [Fault::Pause, Fault::Isolation, Fault::DiskStall];
        if self.rng.random() {
            let shutdown = self.draw_item(shutdowns);
            self.simulation.stop_node(self.absent, shutdown);
            return None;
        }
        let fault = self.draw_item(&faults)(self.absent);
        self.simulation.add_fault(fault);
        // A stall begins with the next write.
        self.timelines
            .push(self.simulation.create_timeline(MEMBERS, Lsn(0)));
        self.simulation
            .run_seconds(if matches!(fault, Fault::DiskStall(_)) {
                4
            } else {
                0
            });
        Some(fault)
    }

    fn fail_start(&mut self) {
        self.simulation
            .interrupt_start(self.absent, StartupStep::CommitGeneration);
    }

    fn restore_member(&mut self, fault: Option<Fault>) {
        fault
            .into_iter()
            .for_each(|fault| self.simulation.remove_fault(fault));
        self.simulation.start_node(self.absent);
    }

    /// Commits on every timeline within `timeout`, through a writer that may have to open it.
    #[track_caller]
    fn commit_everywhere(&mut self, timeout: Duration) {
        let (simulation, byte_count) = (
            &mut self.simulation,
            self.rng.random_range(1..SEGMENT_BYTES),
        );
        simulation.start_node(WRITER);
        let targets = Vec::from_iter(self.timelines.iter().map(|&timeline| {
            (
                timeline,
                simulation.get_committed_lsn(timeline) + byte_count,
            )
        }));
        let step = Duration::from_millis(50);
        for _ in 0..timeout.div_duration_f32(step) as u32 {
            let mut is_complete = true;
            for &(timeline, end_lsn) in &targets {
                let is_waiting = simulation.is_writer_waiting(WRITER, timeline);
                let is_committed = simulation.get_committed_lsn(timeline) >= end_lsn;
                is_complete &= is_committed && !is_waiting;
                if !simulation.has_writer(WRITER, timeline) {
                    simulation.open_timeline(WRITER, timeline);
                } else if !is_committed && !is_waiting {
                    simulation.append_bytes(WRITER, timeline, byte_count);
                }
            }
            if is_complete {
                return;
            }
            simulation.run_for(step);
        }
        panic!("no commit on every timeline within {timeout:?}");
    }

    /// Reboots one peer or both, with at most one disk loss.
    fn reboot_peers(&mut self) {
        let mut peers = self.peers;
        peers.shuffle(&mut self.rng);
        let rebooted = &peers[..self.rng.random_range(1..=2)];
        for &node in rebooted {
            self.simulation.stop_node(node, Shutdown::PowerLoss);
        }
        // A lost disk may lack the state transfer that its partner needs after a reboot.
        if rebooted.len() == 1 && self.rng.random() {
            let loss = self.draw_item(&LOSSES);
            assert!(self.simulation.lose_disk(rebooted[0], loss));
        }
        if rebooted.len() == 1 && self.rng.random_ratio(1, 4) {
            self.timelines
                .push(self.simulation.create_timeline(MEMBERS, Lsn(0)));
            self.simulation.run_seconds(2);
        }
        for &node in rebooted {
            let max_millis = self.draw_item(&[0, 1000, 8000]);
            self.run_for_up_to(max_millis);
            self.simulation.start_node(node);
        }
    }

    fn check_uploads(&mut self) {
        self.simulation.start_node(BROKER);
        for &timeline in &self.timelines {
            let lsn =
                Lsn(self.simulation.get_committed_lsn(timeline).0 / SEGMENT_BYTES * SEGMENT_BYTES);
            self.simulation
                .wait_until(30, |simulation| simulation.get_stored_lsn(timeline) >= lsn);
        }
    }

    fn declare_disk_lost(&mut self) {
        let (node, state) = (self.absent, NodeState::Draining);
        assert!(
            self.simulation
                .commit_change(Change::SetNodeState { node, state })
        );
        let generation = self.simulation.get_quorum_generation(node);
        let change = AdmissionChange::DeclareDiskLost { generation };
        assert!(
            self.simulation
                .commit_change(Change::ChangeAdmission { node, change })
        );
    }

    fn is_verified(&self, node: NodeId) -> bool {
        (self.simulation.get_progress(node, TIMELINE)).is_some_and(|progress| progress.is_verified)
    }
}

fn run_reboots_beside_an_absent_member(seed: u64) {
    let mut run = AbsenceRun::start(seed);
    let fault = run.silence_member(&[Shutdown::Crash, Shutdown::PowerLoss]);
    run.simulation.run_seconds(ABSENCE_SECONDS);
    for _ in 0..run.rng.random_range(1..=3) {
        run.reboot_peers();
        run.commit_everywhere(COMMIT_TIMEOUT);
        run.simulation.run_seconds(1);
    }
    run.check_uploads();
    if run.rng.random() {
        run.simulation.begin_move(run.absent);
        run.run_for_up_to(1500);
        let node = run.draw_item(&run.peers.clone());
        run.simulation.restart_node(node, Shutdown::PowerLoss);
        run.commit_everywhere(COMMIT_TIMEOUT);
    }
    run.restore_member(fault);
    run.simulation.check_recovery();
}

/// The member returns with its disk verified, and a peer dies at once or, if the store is down,
/// once the peers have had time to admit it.
fn run_return_before_a_peer_dies(seed: u64) {
    let mut run = AbsenceRun::start(seed);
    let fault = run.silence_member(&[Shutdown::Crash]);
    run.simulation.run_seconds(ABSENCE_SECONDS);
    assert!(
        run.simulation
            .get_quorum_generation(run.absent)
            .is_excluded()
    );
    run.commit_everywhere(COMMIT_TIMEOUT);
    let has_store: bool = run.rng.random();
    if !has_store {
        // The member knows only the timelines in its cached catalog.
        run.timelines.retain(|&timeline| timeline == TIMELINE);
        run.simulation.impair_member_uploads(StoreFault::Refusal);
    }
    run.restore_member(fault);
    run.simulation.run_seconds(if has_store { 0 } else { 6 });
    let [dead, survivor] = run.peers;
    run.simulation.stop_node(dead, Shutdown::PowerLoss);
    run.commit_everywhere(Duration::from_secs(10));
    assert_eq!(
        run.simulation
            .get_quorum_generation(run.absent)
            .is_excluded(),
        !has_store
    );

    // The peers' state transfers are void: the last commits are only on `absent` and `survivor`.
    run.simulation.stop_node(run.absent, Shutdown::Crash);
    let loss = run.draw_item(&LOSSES);
    assert!(run.simulation.lose_disk(survivor, loss));
    run.simulation.start_node(survivor);
    run.simulation.start_node(dead);
    run.simulation.run_seconds(15);
    assert!(!run.is_verified(survivor));
    run.simulation.check_recovery();
}

/// The peers reboot before they can exclude the member, which may be only slow.
fn run_declaration_after_a_power_loss(seed: u64) {
    let mut run = AbsenceRun::start(seed);
    let fault = run.silence_member(&[Shutdown::PowerLoss]);
    let [first, second] = run.peers;
    let loss = run.draw_item(&[None, None, Some(DiskLoss::Wipe), Some(DiskLoss::Corruption)]);
    let is_blocked = !matches!(fault, Some(Fault::DiskStall(_)));
    if let Some(loss) = loss {
        assert!(run.simulation.lose_disk(first, loss));
    }
    for node in [first, second, first] {
        run.simulation.restart_node(node, Shutdown::PowerLoss);
    }
    run.simulation.run_seconds(ABSENCE_SECONDS);
    assert!(!is_blocked || !(run.is_verified(first) || run.is_verified(second)));
    run.declare_disk_lost();
    if loss.is_some() {
        run.simulation.run_seconds(ABSENCE_SECONDS);
        assert!(!is_blocked || !run.is_verified(first));
    } else {
        run.commit_everywhere(COMMIT_TIMEOUT);
        run.simulation.begin_move(run.absent);
        let absent = run.absent;
        run.simulation.wait_until(10, |simulation| {
            !simulation.get_spec(TIMELINE).membership.contains(absent)
        });
    }
    run.restore_member(fault);
    run.simulation.check_recovery();
}

/// Every start of the member fails after it has taken a disk generation.
fn run_reboots_beside_a_crash_loop(seed: u64) {
    let mut run = AbsenceRun::start(seed);
    run.simulation.stop_node(run.absent, Shutdown::PowerLoss);
    let interval_seconds = run.draw_item(&[1, 2, 5]);
    for _ in 0..ABSENCE_SECONDS / interval_seconds * run.rng.random_range(1..=3) {
        run.simulation.run_seconds(interval_seconds);
        run.fail_start();
    }
    run.reboot_peers();
    run.fail_start();
    run.commit_everywhere(COMMIT_TIMEOUT);
    run.simulation.check_recovery();
}

/// The member boots after a peer has died too, and only the survivor's state transfer can verify it.
fn run_boot_beside_a_dead_peer(seed: u64) {
    let mut run = AbsenceRun::start(seed);
    run.simulation.stop_node(run.absent, Shutdown::PowerLoss);
    if run.rng.random() {
        let loss = run.draw_item(&LOSSES);
        assert!(run.simulation.lose_disk(run.absent, loss));
    }
    run.simulation.run_seconds(ABSENCE_SECONDS);
    let dead = run.draw_item(&run.peers.clone());
    run.simulation.stop_node(dead, Shutdown::PowerLoss);
    for _ in 0..run.rng.random_range(0..3) {
        run.fail_start();
        run.run_for_up_to(8000);
    }
    run.simulation.start_node(run.absent);
    run.commit_everywhere(COMMIT_TIMEOUT);
    run.check_uploads();
    run.simulation.check_recovery();
}

/// The member returns without the catalog, commits with one peer, and then loses its disk. The
/// catalog shows one unbroken exclusion, but the other peer's state transfer lacks that commit.
fn run_disk_loss_after_a_return_without_the_store(seed: u64) {
    let mut run = AbsenceRun::start(seed);
    let [partner, bystander] = run.peers;
    run.simulation.stop_node(run.absent, Shutdown::Crash);
    run.simulation.run_seconds(ABSENCE_SECONDS);
    run.timelines.truncate(1);
    let store_fault = Fault::Store(run.absent, StoreFault::Refusal);
    run.simulation.add_fault(store_fault);
    run.simulation.start_node(run.absent);
    run.simulation.run_seconds(6);
    run.simulation.add_fault(Fault::Isolation(bystander));
    run.commit_everywhere(COMMIT_TIMEOUT);
    run.simulation.stop_node(WRITER, Shutdown::PowerLoss);
    run.simulation.stop_node(partner, Shutdown::PowerLoss);
    assert!(run.simulation.lose_disk(run.absent, DiskLoss::Wipe));
    assert!(
        run.simulation
            .get_quorum_generation(run.absent)
            .is_excluded()
    );
    run.simulation.remove_fault(store_fault);
    run.simulation.remove_fault(Fault::Isolation(bystander));
    run.simulation.start_node(run.absent);
    run.simulation.run_seconds(15);
    assert!(
        !run.simulation
            .get_quorum_generation(run.absent)
            .is_excluded()
    );
    assert!(!run.is_verified(run.absent));
    run.simulation.check_recovery();
}

fn check_seeds(seed_count: u64, run_seed: fn(u64)) {
    let has_failed = |&seed: &u64| std::panic::catch_unwind(|| run_seed(seed)).is_err();
    assert_eq!(
        Vec::from_iter((0..seed_count).filter(has_failed)),
        [0; 0],
        "these seeds failed"
    );
}

#[test]
fn commits_resume_within_5_seconds_of_a_reboot_beside_an_absent_member() {
    check_seeds(100, run_reboots_beside_an_absent_member);
}

#[test]
fn returning_member_replaces_a_dying_peer_with_and_without_the_store() {
    check_seeds(60, run_return_before_a_peer_dies);
}

/// The peer would be dead only after 3 s, but its closed connections make it suspect at once.
#[test]
fn returning_member_commits_within_2_seconds_of_a_peer_crash() {
    check_seeds(30, |seed| {
        let mut run = AbsenceRun::start(seed);
        run.simulation.stop_node(run.absent, Shutdown::Crash);
        run.simulation.run_seconds(ABSENCE_SECONDS);
        run.commit_everywhere(COMMIT_TIMEOUT);
        run.run_for_up_to(1000);
        run.simulation.stop_node(run.peers[0], Shutdown::Crash);
        run.simulation.start_node(run.absent);
        run.commit_everywhere(Duration::from_secs(2));
        run.simulation.check_recovery();
    });
}

#[test]
fn declared_loss_frees_only_undamaged_disks() {
    check_seeds(60, run_declaration_after_a_power_loss);
}

#[test]
fn failed_starts_neither_delay_an_exclusion_nor_void_its_state_transfers() {
    // Seed 37 is the first that creates a timeline between a failed start and a peer's boot.
    check_seeds(60, run_reboots_beside_a_crash_loop);
}

#[test]
fn excluded_member_commits_within_5_seconds_of_booting_beside_a_dead_peer() {
    check_seeds(30, run_boot_beside_a_dead_peer);
}

#[test]
fn state_transfer_does_not_verify_a_member_whose_lost_disk_had_returned() {
    check_seeds(10, run_disk_loss_after_a_return_without_the_store);
}

#[test]
#[ignore = "takes several minutes"]
fn thousands_of_absence_seeds_pass() {
    std::thread::scope(|scope| {
        for run_seed in [
            run_reboots_beside_an_absent_member,
            run_return_before_a_peer_dies,
            run_declaration_after_a_power_loss,
            run_reboots_beside_a_crash_loop,
            run_boot_beside_a_dead_peer,
            run_disk_loss_after_a_return_without_the_store,
        ] {
            scope.spawn(move || check_seeds(3000, run_seed));
        }
    });
}

#[test]
fn cut_between_two_members_excludes_neither() {
    let (mut simulation, [from, to, _]) = (start_scenario(0), MEMBERS);
    simulation.add_fault(Fault::Cut { from, to });
    simulation.run_seconds(60);
    for node in MEMBERS {
        assert_eq!(
            simulation.get_quorum_generation(node).get_exclusion_epoch(),
            0
        );
    }
    simulation.check_recovery();
}
