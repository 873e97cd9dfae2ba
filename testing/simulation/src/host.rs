//! The machines of the fleet.

use std::time::Duration;

use rand::RngExt;
use walbroker_core::protocol::SessionRole;
use walbroker_core::{Instant, NodeId};

use crate::process::{
    BrokerProcess, Environment, FaultyClientProcess, GatewayProcess, Input, LogNodeProcess,
    OperatorProcess, PageServerProcess, Process, SubscriberProcess, WriterProcess,
};
use crate::world::{ProcessId, World};

/// The log nodes, each in its own rack.
pub const LOG_NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];
/// The page servers.
pub const PAGE_SERVERS: [NodeId; 2] = [NodeId(11), NodeId(12)];
/// The processes that write timelines.
pub const WRITERS: [NodeId; 2] = [NodeId(21), NodeId(22)];
/// The gateways. Only a scenario or a seed of [`crate::GATEWAY_SEEDS`] starts them.
pub const GATEWAYS: [NodeId; 2] = [NodeId(25), NodeId(26)];
/// The brokers, of which [`crate::SimulationSettings::broker_count`] are used.
pub const BROKERS: [NodeId; 2] = [NodeId(31), NodeId(32)];
/// The process that finishes replica moves and reads logs back.
pub const OPERATOR: NodeId = NodeId(41);
/// Subscribes to every timeline. Only a scenario or a seed of [`crate::SUBSCRIBER_SEEDS`] starts it.
pub const SUBSCRIBER: NodeId = NodeId(42);
/// Sends false writer requests for the first timeline. Only a scenario starts it.
pub const FAULTY_WRITER: NodeId = NodeId(51);
/// Like [`FAULTY_WRITER`], with the identity of the first page server.
pub const FAULTY_CONSUMER: NodeId = NodeId(52);
/// Sends the requests of `timeline repair`.
pub(crate) const ADMINISTRATOR: NodeId = NodeId(53);

/// Two clocks differ by less than the 10% that upload leases tolerate.
const CLOCK_RATES_PER_MILLE: std::ops::RangeInclusive<u32> = 955..=1045;

pub(crate) struct Host {
    pub(crate) id: ProcessId,
    pub(crate) process: Option<Box<dyn Process>>,
    /// A host without power does not answer packets with resets.
    pub(crate) has_power: bool,
    start_time: Duration,
    clock_rate_per_mille: u32,
}

impl Host {
    /// Starts the program that belongs to the node's id, with a new clock.
    pub(crate) fn start(world: &mut World, id: ProcessId) -> Self {
        let environment = &mut Environment {
            world,
            id,
            now: Instant::ZERO,
        };
        let process: Box<dyn Process> = match id.node {
            node if LOG_NODES.contains(&node) => Box::new(LogNodeProcess::recover(environment)),
            node if PAGE_SERVERS.contains(&node) => Box::new(PageServerProcess::new(environment)),
            node if WRITERS.contains(&node) => Box::new(WriterProcess::new()),
            node if GATEWAYS.contains(&node) => Box::new(GatewayProcess::new()),
            node if BROKERS.contains(&node) => Box::new(BrokerProcess::default()),
            FAULTY_WRITER => Box::new(FaultyClientProcess::new(None)),
            FAULTY_CONSUMER => Box::new(FaultyClientProcess::new(Some(PAGE_SERVERS[0]))),
            ADMINISTRATOR => Box::new(FaultyClientProcess::with_role(SessionRole::Client {
                tenant: None,
            })),
            SUBSCRIBER => Box::new(SubscriberProcess::new(environment)),
            _ => Box::new(OperatorProcess::new()),
        };
        world.schedule_input(Duration::ZERO, id, Input::Tick);
        Self {
            id,
            process: Some(process),
            has_power: true,
            start_time: world.now,
            clock_rate_per_mille: world.rng.random_range(CLOCK_RATES_PER_MILLE),
        }
    }

    pub(crate) fn handle_input(&mut self, world: &mut World, input: Input) {
        let Some(process) = &mut self.process else {
            return;
        };
        match input {
            Input::Tick => world.schedule_input(process.get_tick_interval(), self.id, Input::Tick),
            Input::Packet(socket, ref packet) => world.trace_line(format_args!(
                "{} from {} on {socket:?}: {packet:?}",
                self.id.node,
                world.get_socket_node(socket.get_peer())
            )),
            _ => world.trace_line(format_args!("{} handles {input:?}", self.id.node)),
        }
        let now = Instant::ZERO + (world.now - self.start_time) * self.clock_rate_per_mille / 1000;
        process.handle_input(
            &mut Environment {
                world,
                id: self.id,
                now,
            },
            input,
        );
    }
}
