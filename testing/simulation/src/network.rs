//! Ordered connections, which lose packets only by closing.

use std::time::Duration;

use rand::RngExt;
use walbroker_broker_core::{BrokerMessage, ClientMessage, Participant};
use walbroker_core::NodeId;
use walbroker_core::protocol::{Hello, Request, Response};

use crate::Fault;
use crate::world::{Event, World};

/// The longest time between two connection attempts of the real transport to a host without power.
pub(crate) const SYN_INTERVAL: Duration = Duration::from_secs(3);

/// One end of a connection. The client's index is even, and the server's follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Socket(pub(crate) usize);

impl Socket {
    pub(crate) fn get_peer(self) -> Self {
        Self(self.0 ^ 1)
    }

    pub(crate) fn is_server(self) -> bool {
        self.0 % 2 == 1
    }
}

#[derive(Debug)]
pub(crate) enum Packet {
    Hello(Hello),
    Requests(Vec<Request>),
    Responses(Vec<Response>),
    BrokerHello(Participant),
    BrokerAccept,
    ToBroker(ClientMessage),
    FromBroker(BrokerMessage),
    Reset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SocketState {
    Open,
    Closed,
    /// Closed, and the packets that it had sent and that have not arrived are lost.
    Aborted,
}

#[derive(Debug)]
pub(crate) struct Endpoint {
    node: NodeId,
    state: SocketState,
    /// When the last packet sent from this endpoint arrives.
    arrival_time: Duration,
}

impl World {
    pub(crate) fn connect_socket(
        &mut self,
        client: NodeId,
        server: NodeId,
        hello: Packet,
    ) -> Socket {
        let socket = Socket(self.endpoints.len());
        self.endpoints.extend([client, server].map(|node| Endpoint {
            node,
            state: SocketState::Open,
            arrival_time: self.now,
        }));
        self.send_packet(socket, hello);
        socket
    }

    pub(crate) fn get_socket_node(&self, socket: Socket) -> NodeId {
        self.endpoints[socket.0].node
    }

    pub(crate) fn send_packet(&mut self, socket: Socket, packet: Packet) {
        let sender = self.get_socket_node(socket);
        let delay = self.faults.iter().find_map(|fault| match *fault {
            Fault::Delay(node, delay) if node == sender => Some(delay),
            _ => None,
        });
        let earliest_time = self.now + self.draw_latency() + delay.unwrap_or_default();
        let endpoint = &mut self.endpoints[socket.0];
        endpoint.arrival_time = endpoint.arrival_time.max(earliest_time);
        let delay = endpoint.arrival_time - self.now;
        self.schedule_event(delay, Event::Packet(socket.get_peer(), packet));
    }

    /// Returns whether `packet` opens a log session that both ends still await.
    pub(crate) fn is_connecting(&self, socket: Socket, packet: &Packet) -> bool {
        matches!(packet, Packet::Hello(_))
            && [socket, socket.get_peer()]
                .iter()
                .all(|end| self.endpoints[end.0].state == SocketState::Open)
    }

    pub(crate) fn close_socket(&mut self, socket: Socket) {
        if self.abandon_socket(socket) {
            self.send_packet(socket, Packet::Reset);
        }
    }

    pub(crate) fn close_node_sockets(&mut self, node: NodeId, is_silent: bool) {
        for socket in (0..self.endpoints.len()).map(Socket) {
            if self.get_socket_node(socket) == node && self.abandon_socket(socket) && !is_silent {
                self.send_packet(socket, Packet::Reset);
            }
        }
    }

    /// Returns whether the socket's process receives `packet`. A closed socket answers with a reset.
    pub(crate) fn accept_packet(&mut self, socket: Socket, packet: &Packet) -> bool {
        if matches!(packet, Packet::Reset) {
            return self.abandon_socket(socket);
        }
        if self.endpoints[socket.0].state != SocketState::Open {
            self.send_packet(socket, Packet::Reset);
            return false;
        }
        self.endpoints[socket.get_peer().0].state != SocketState::Aborted
    }

    /// Closes `socket` without telling its peer, and returns whether it was open.
    pub(crate) fn abandon_socket(&mut self, socket: Socket) -> bool {
        let state = &mut self.endpoints[socket.0].state;
        let was_open = *state == SocketState::Open;
        if was_open {
            *state = if self.rng.random() {
                SocketState::Closed
            } else {
                SocketState::Aborted
            };
        }
        was_open
    }
}
