//! The operations that seeds from [`FIRST_STORE_FAULT_SEED`] on add to the others.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;

use super::RandomRun;
use super::operations::Repair;
use crate::{
    BROKERS, DiskLoss, Fault, LOG_NODES, PAGE_SERVERS, Shutdown, StartupStep, StoreFault, WRITERS,
    WrongAnswer,
};

/// Lower seeds draw no copied or restored store, so that each keeps its schedule of faults.
pub const FIRST_STORE_FAULT_SEED: u64 = 1 << 32;

pub(super) const STORE_OPERATIONS: [fn(&mut RandomRun); 6] = [
    RandomRun::use_copied_store,
    RandomRun::restore_store,
    RandomRun::answer_wrongly,
    RandomRun::interrupt_start,
    RandomRun::run_two_machines,
    RandomRun::partition_stale_nodes,
];

impl RandomRun {
    fn interrupt_start(&mut self) {
        let node = self.draw_item(&LOG_NODES);
        if self.rng.random() {
            let loss = self.draw_item(&[DiskLoss::Wipe, DiskLoss::Restore, DiskLoss::Corruption]);
            self.simulation.lose_disk(node, loss);
        }
        for _ in 0..self.rng.random_range(1..=3) {
            let step = self.draw_item(&StartupStep::ALL);
            self.simulation.interrupt_start(node, step);
        }
        self.schedule_repair(Repair::Start(node));
    }

    fn run_two_machines(&mut self) {
        let node = self.draw_item(&LOG_NODES);
        let [delay, duration] = [(); 2].map(|()| self.draw_millis(1000));
        if let Some(machine) = self.simulation.replace_machine(node) {
            self.simulation.run_for(delay);
            self.simulation.run_replaced_machine(machine, duration);
        }
    }

    /// A replaced machine returns beside a node that has missed the replacement, and neither reaches
    /// the store, the brokers or the third member.
    fn partition_stale_nodes(&mut self) {
        if !self.rng.random_ratio(1, 4) {
            return;
        }
        let timeline = self.draw_timeline();
        let mut members = self.simulation.get_spec(timeline).membership.members;
        members.shuffle(&mut self.rng);
        let [replaced, absent, current] = members;
        let [absence, delay, duration] =
            [6, 2, 2].map(|seconds| Duration::from_secs(seconds) + self.draw_millis(3000));
        self.apply_repairs(Duration::MAX);
        let simulation = &mut self.simulation;
        simulation.run_for(delay);
        simulation.stop_node(absent, Shutdown::Crash);
        simulation.run_for(absence);
        let Some(machine) = simulation.replace_machine(replaced) else {
            return self.schedule_repair(Repair::Start(absent));
        };
        for writer in WRITERS {
            simulation.append_bytes(writer, timeline, 100);
        }
        simulation.run_for(delay);
        let mut faults =
            Vec::from([replaced, absent].map(|node| Fault::Store(node, StoreFault::Refusal)));
        faults.extend(
            [current]
                .into_iter()
                .chain(BROKERS)
                .chain(WRITERS)
                .map(Fault::Isolation),
        );
        for &fault in &faults {
            simulation.add_fault(fault);
        }
        simulation.start_node(absent);
        simulation.run_replaced_machine(machine, duration);
        for fault in faults {
            self.schedule_repair(Repair::Remove(fault));
        }
    }

    fn answer_wrongly(&mut self) {
        let fault = Fault::WrongAnswer(self.draw_item(&[
            WrongAnswer::EmptyListing,
            WrongAnswer::IncompleteListing,
            WrongAnswer::NotFound,
            WrongAnswer::IntermittentNotFound,
        ]));
        self.simulation.add_fault(fault);
        self.schedule_repair(Repair::Remove(fault));
    }

    fn use_copied_store(&mut self) {
        // If every log node uses the copy, it is the fleet's store.
        let node = self.draw_item(&[&LOG_NODES[1..], &PAGE_SERVERS].concat());
        self.simulation.relocate_store(node);
        self.schedule_repair(Repair::Restart(node));
    }

    /// Takes a backup of the catalog, or restores one of those since the last recovery.
    fn restore_store(&mut self) {
        // The simulated backup holds no segment or checkpoint, so it cannot undo an expiry. A
        // recovery would also bring back released holds.
        let catalog = &self.simulation.world.catalog;
        self.catalog_backups.retain(|backup| {
            let tables = catalog.compute_batch(backup).tables;
            tables.archive_starts.is_empty() && tables.holds.is_empty()
        });
        if self.catalog_backups.is_empty() || self.rng.random() {
            return self
                .catalog_backups
                .push(self.simulation.world.catalog.clone());
        }
        let backups = std::mem::take(&mut self.catalog_backups);
        let index = self.rng.random_range(0..backups.len());
        self.simulation.restore_store(&backups[index], &backups);
        let broker_count = self.simulation.world.settings.broker_count;
        for node in [&LOG_NODES[..], &PAGE_SERVERS, &BROKERS[..broker_count]].concat() {
            self.schedule_repair(Repair::Start(node));
        }
    }
}
