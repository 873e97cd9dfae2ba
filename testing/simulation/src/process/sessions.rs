//! The driver of [`Links`]: connects, detects silence and reconnects.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use walbroker_core::links::{LinkCommand, LinkEvent, Links, SessionOptions};
use walbroker_core::protocol::{Hello, Response, SessionRole};
use walbroker_core::{Instant, NodeId};

use super::{Environment, Input};
use crate::network::{Packet, Socket};

const OPEN_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// A client's connection to one server.
#[derive(Default)]
pub(super) struct Connection {
    pub(super) socket: Option<Socket>,
    /// Whether the server has accepted `socket`.
    pub(super) is_open: bool,
    /// When to close `socket`, or to connect if there is none.
    pub(super) deadline: Instant,
}

impl Connection {
    pub(super) fn connect_socket(
        &mut self,
        environment: &mut Environment<'_>,
        server: NodeId,
        hello: Packet,
    ) {
        self.socket = Some(
            environment
                .world
                .connect_socket(environment.id.node, server, hello),
        );
        self.deadline = environment.now + OPEN_TIMEOUT;
    }

    /// Returns whether the connection was open.
    pub(super) fn close_socket(&mut self, environment: &mut Environment<'_>) -> bool {
        if let Some(socket) = self.socket.take() {
            environment.world.close_socket(socket);
        }
        self.deadline = environment.now + environment.world.draw_duration(MAX_RECONNECT_DELAY);
        std::mem::take(&mut self.is_open)
    }
}

pub(super) struct SessionPool {
    options: SessionOptions,
    connections: BTreeMap<NodeId, Connection>,
    unused_nodes: BTreeSet<NodeId>,
}

impl SessionPool {
    pub(super) fn new(options: SessionOptions) -> Self {
        Self {
            options,
            connections: BTreeMap::new(),
            unused_nodes: BTreeSet::new(),
        }
    }

    pub(super) fn for_client() -> Self {
        Self::new(SessionOptions {
            heartbeat_interval: Duration::from_secs(1),
            permits_idling: false,
            ..SessionOptions::for_client(SessionRole::Client { tenant: None })
        })
    }

    pub(super) fn close_sockets(self, environment: &mut Environment<'_>) {
        for mut connection in self.connections.into_values() {
            connection.close_socket(environment);
        }
    }

    pub(super) fn has_socket(&self, socket: Socket) -> bool {
        (self.connections.values()).any(|connection| connection.socket == Some(socket))
    }

    pub(super) fn execute_commands(
        &mut self,
        environment: &mut Environment<'_>,
        links: &mut Links,
    ) {
        while let Some((node, command)) = links.poll_command() {
            let connection = self.connections.entry(node).or_default();
            match command {
                LinkCommand::Connect => _ = self.unused_nodes.remove(&node),
                LinkCommand::Disconnect => _ = self.unused_nodes.insert(node),
                LinkCommand::Send(requests) => {
                    let socket = connection.socket.filter(|_| connection.is_open);
                    if environment.id.node != crate::FAULTY_WRITER {
                        environment.world.check_requests(&requests);
                    }
                    environment
                        .world
                        .record_lease_requests(environment.id.node, &requests);
                    environment.world.send_packet(
                        socket.expect("links: a send on a closed session"),
                        Packet::Requests(requests),
                    );
                }
            }
        }
    }

    /// Handles a packet or a tick for a process that uses `links` directly.
    pub(super) fn collect_responses(
        &mut self,
        environment: &mut Environment<'_>,
        input: Input,
        links: &mut Links,
    ) -> Vec<(NodeId, Response)> {
        let mut responses = Vec::new();
        let handle_event = |node, event| match event {
            LinkEvent::Responses(batch) => {
                responses.extend(batch.into_iter().map(|response| (node, response)))
            }
            event => links.set_open(node, event == LinkEvent::Opened),
        };
        match input {
            Input::Packet(socket, packet) => {
                self.handle_packet(environment, socket, packet, handle_event)
            }
            _ => self.handle_tick(environment, handle_event),
        }
        responses
    }

    pub(super) fn handle_tick(
        &mut self,
        environment: &mut Environment<'_>,
        mut handle_event: impl FnMut(NodeId, LinkEvent),
    ) {
        for (&target, connection) in &mut self.connections {
            let is_requested = !self.unused_nodes.contains(&target);
            if is_requested && environment.now < connection.deadline {
                continue;
            }
            if is_requested && connection.socket.is_none() {
                let cluster = environment.world.catalog.get_cluster_id();
                let hello = Hello {
                    cluster,
                    target,
                    role: self.options.role,
                    heartbeat_interval: self.options.heartbeat_interval,
                    permits_idling: self.options.permits_idling,
                };
                connection.connect_socket(environment, target, Packet::Hello(hello));
            } else if connection.close_socket(environment) {
                handle_event(target, LinkEvent::Closed);
            }
        }
    }

    pub(super) fn handle_packet(
        &mut self,
        environment: &mut Environment<'_>,
        socket: Socket,
        packet: Packet,
        mut handle_event: impl FnMut(NodeId, LinkEvent),
    ) {
        let node = environment.world.get_socket_node(socket.get_peer());
        let connection = self.connections.entry(node).or_default();
        if let Packet::Responses(responses) = packet {
            connection.deadline = environment.now + self.options.silence_timeout;
            if !std::mem::replace(&mut connection.is_open, true) {
                handle_event(node, LinkEvent::Opened);
            }
            handle_event(node, LinkEvent::Responses(responses));
        } else if connection.close_socket(environment) {
            handle_event(node, LinkEvent::Closed);
        }
    }
}
