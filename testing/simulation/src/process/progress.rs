//! The driver of a node's sessions with the brokers.

use walbroker_broker_core::{ClientState, Participant, Reporter};
use walbroker_core::TimelineId;
use walbroker_core::progress::{Incarnation, NodeRole, Progress, Report};

use super::Environment;
use super::sessions::Connection;
use crate::BROKERS;
use crate::checker::ReportOrder;
use crate::network::{Packet, Socket};

pub(super) struct ProgressClient {
    pub(super) state: ClientState,
    participant: Participant,
    connections: Vec<Connection>,
    report_order: ReportOrder,
}

impl ProgressClient {
    pub(super) fn new(
        environment: &Environment<'_>,
        role: NodeRole,
        incarnation: Incarnation,
    ) -> Self {
        let broker_count = environment.world.settings.broker_count;
        let reporter = Reporter {
            node: environment.id.node,
            role,
            rack: String::new(),
            incarnation,
        };
        Self {
            state: ClientState::new(broker_count, 0),
            participant: Participant {
                cluster: environment.world.catalog.get_cluster_id(),
                reporter: Some(reporter),
            },
            connections: (0..broker_count).map(|_| Connection::default()).collect(),
            report_order: ReportOrder::default(),
        }
    }

    /// Returns the index of the broker to which `socket` is connected.
    pub(super) fn find_broker(&self, socket: Socket) -> Option<usize> {
        self.connections
            .iter()
            .position(|connection| connection.socket == Some(socket))
    }

    pub(super) fn publish_progress(
        &mut self,
        environment: &mut Environment<'_>,
        timeline: TimelineId,
        progress: Progress,
    ) {
        let reporter = self
            .participant
            .reporter
            .as_ref()
            .expect("a node has a reporter");
        let generation = match reporter.role {
            NodeRole::LogNode => reporter.incarnation.generation.get_disk_generation(),
            NodeRole::PageServer => reporter.incarnation.generation,
        };
        environment
            .world
            .record_publication(timeline, reporter.node, generation, progress);
        self.state.publish_progress(timeline, progress);
    }

    pub(super) fn unregister_timeline(&mut self, timeline: TimelineId) {
        self.state.unregister_timeline(timeline);
        self.report_order.remove_timeline(timeline);
    }

    pub(super) fn handle_packet(
        &mut self,
        environment: &mut Environment<'_>,
        index: usize,
        packet: Packet,
    ) {
        match packet {
            Packet::BrokerAccept => {
                self.connections[index].is_open = true;
                self.state.open_session(index);
            }
            Packet::FromBroker(message) => self
                .state
                .handle_message(environment.now, index, &message)
                .expect("broker protocol"),
            _ => self.close_session(environment, index),
        }
    }

    pub(super) fn take_reports(&mut self, environment: &Environment<'_>) -> Vec<Report> {
        let reports = self
            .state
            .poll_updates()
            .map_or(Vec::new(), |updates| updates.reports);
        for report in &reports {
            environment
                .world
                .trace_line(format_args!("{} receives {report:?}", environment.id.node));
            self.report_order.check_report(environment.world, report);
        }
        reports
    }

    pub(super) fn handle_tick(&mut self, environment: &mut Environment<'_>) {
        for (index, &broker) in BROKERS[..self.connections.len()].iter().enumerate() {
            let connection = &mut self.connections[index];
            let is_due = if connection.is_open {
                self.state.is_broker_silent(environment.now, index)
            } else {
                environment.now >= connection.deadline
            };
            if is_due && connection.socket.is_none() {
                connection.connect_socket(
                    environment,
                    broker,
                    Packet::BrokerHello(self.participant.clone()),
                );
            } else if is_due {
                self.close_session(environment, index);
            }
        }
    }

    pub(super) fn send_messages(&mut self, environment: &mut Environment<'_>) {
        for (index, connection) in self.connections.iter().enumerate() {
            while let Some(socket) = connection.socket
                && let Some(message) = self.state.poll_message(environment.now, index)
            {
                environment
                    .world
                    .send_packet(socket, Packet::ToBroker(message));
            }
        }
    }

    fn close_session(&mut self, environment: &mut Environment<'_>, index: usize) {
        self.connections[index].close_socket(environment);
        self.state.close_session(index);
    }
}
