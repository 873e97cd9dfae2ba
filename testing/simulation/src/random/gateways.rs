//! The load of the runs whose clients write through gateways.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use super::RandomRun;
use crate::{ClientAction, GATEWAYS, SEGMENT_BYTES};

/// These write through gateways. Other seeds omit them, so that each keeps its schedule.
pub const GATEWAY_SEEDS: Range<u64> = 1 << 29..1 << 30;

const CLIENTS: [u8; 2] = [0, 1];
/// As for a writer's commit in the check of convergence.
const REPETITION_COUNT: usize = 30;
const REPETITION_INTERVAL: Duration = Duration::from_secs(1);

impl RandomRun {
    /// A deposed client goes on sending, and any request may take either gateway.
    pub(super) fn write_through_gateways(&mut self) {
        let timeline = self.draw_timeline();
        let is_open = CLIENTS.map(|index| self.simulation.is_client_open((timeline, index)));
        for index in CLIENTS {
            let action = match self.rng.random_range(0..100) {
                number if number == 0 || number < 30 && is_open == [false; 2] => {
                    self.draw_item(&[ClientAction::Open, ClientAction::OpenConditionally])
                }
                1..3 => ClientAction::Replace,
                3..30 => ClientAction::Repeat,
                _ => ClientAction::Append(self.rng.random_range(1..=SEGMENT_BYTES / 2)),
            };
            let gateway = GATEWAYS[usize::from(self.rng.random_ratio(1, 8)) ^ usize::from(index)];
            self.simulation
                .call_gateway(gateway, (timeline, index), action);
        }
    }

    /// Lets each client repeat its appends until they have a final result.
    pub(super) fn finish_gateway_appends(&mut self) {
        for _ in 0..REPETITION_COUNT {
            let timelines = self.list_timelines().into_iter();
            let mut clients = Vec::from_iter(
                timelines.flat_map(|timeline| CLIENTS.map(|index| (timeline, index))),
            );
            clients.retain(|&client| self.simulation.is_client_waiting(client));
            if clients.is_empty() {
                return;
            }
            for client in clients {
                self.simulation
                    .call_gateway(GATEWAYS[0], client, ClientAction::Repeat);
            }
            self.simulation.run_for(REPETITION_INTERVAL);
        }
        panic!("convergence: a gateway's client is waiting");
    }
}
