//! The driver of [`Router`].

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_broker_core::{Router, SessionError, SessionId};

use super::{Environment, Input, Process};
use crate::network::{Packet, Socket};

#[derive(Default)]
pub(crate) struct BrokerProcess {
    pub(crate) router: Router,
    sessions: BTreeMap<Socket, SessionId>,
}

impl BrokerProcess {
    fn handle_packet(&mut self, environment: &mut Environment<'_>, socket: Socket, packet: Packet) {
        match packet {
            Packet::BrokerHello(participant) => {
                match self.router.open_session(environment.now, participant, None) {
                    Ok(session) => {
                        self.sessions.insert(socket, session);
                        environment.world.send_packet(socket, Packet::BrokerAccept);
                    }
                    Err(_) => environment.world.close_socket(socket),
                }
            }
            Packet::ToBroker(message) => {
                let result =
                    self.router
                        .handle_message(environment.now, self.sessions[&socket], &message);
                assert!(
                    !matches!(result, Err(SessionError::Protocol(_))),
                    "broker protocol: {result:?}"
                );
            }
            _ => {
                if let Some(session) = self.sessions.remove(&socket) {
                    self.router.close_session(session);
                }
            }
        }
    }
}

impl Process for BrokerProcess {
    fn get_tick_interval(&self) -> Duration {
        Duration::from_millis(100)
    }

    fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        match input {
            Input::Packet(socket, packet) => self.handle_packet(environment, socket, packet),
            _ => while self.router.expire_session(environment.now).is_some() {},
        }
        self.sessions.retain(|&socket, &mut session| {
            loop {
                match self.router.poll_message(environment.now, session) {
                    Ok(Some(message)) => environment
                        .world
                        .send_packet(socket, Packet::FromBroker(message)),
                    Ok(None) => return true,
                    Err(_) => {
                        environment.world.close_socket(socket);
                        return false;
                    }
                }
            }
        });
    }
}
