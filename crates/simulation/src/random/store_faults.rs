//! The operations that seeds from [`FIRST_STORE_FAULT_SEED`] on add to the others.

use rand::RngExt;

use super::RandomRun;
use super::operations::Repair;
use crate::{BROKERS, DiskLoss, Fault, LOG_NODES, PAGE_SERVERS, StartupStep, WrongAnswer};

/// Lower seeds draw no copied or restored store, so that each keeps its schedule of faults.
pub const FIRST_STORE_FAULT_SEED: u64 = 1 << 32;

pub(super) const STORE_OPERATIONS: [fn(&mut RandomRun); 5] = [
    RandomRun::use_copied_store,
    RandomRun::restore_store,
    RandomRun::answer_wrongly,
    RandomRun::interrupt_start,
    RandomRun::run_two_machines,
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
