//! A client that finishes replica moves and upgrades, reads random ranges back from every replica, and runs a reader.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use walbroker_catalog::fleet::UploadBarrier;
use walbroker_catalog::{Change, TimelineSpec};
use walbroker_core::links::Links;
use walbroker_core::protocol::{Read, ReplyBody, RequestBody, Response};
use walbroker_core::{FormatLevel, Lsn, MembershipVersion, NodeId, TimelineId};
use walbroker_log_node_core::DEFAULT_HIBERNATION_DELAY;

use super::reader::ReaderDriver;
use super::sessions::SessionPool;
use super::{Environment, Input, Process};
use crate::network::Packet;
use crate::world::World;
use crate::{Fault, LOG_NODES, SEGMENT_BYTES};

/// How long the operator reads a healthy fleet after its last change, if replicas hibernate as in production.
const IDLE_READ_DURATION: Duration = Duration::from_secs(5);

pub(crate) struct OperatorProcess {
    links: Links,
    sessions: SessionPool,
    reader: ReaderDriver,
    barriers: BTreeMap<(TimelineId, MembershipVersion), UploadBarrier>,
    /// The last time of a fault, a closed session or an unread commit.
    activity_time: Duration,
}

impl World {
    /// Raises the format level to the latest. A restored store may need that again.
    pub(crate) fn upgrade_formats(&mut self) {
        if self.catalog.get_format_level() < FormatLevel::LATEST {
            assert!(self.commit_change(self.catalog.plan_format_upgrade(FormatLevel::LATEST)));
        }
    }
}

impl OperatorProcess {
    pub(crate) fn new() -> Self {
        let mut links = Links::default();
        LOG_NODES
            .into_iter()
            .for_each(|node| links.connect_node(node));
        Self {
            links,
            sessions: SessionPool::for_client(),
            reader: ReaderDriver::new(),
            barriers: BTreeMap::new(),
            activity_time: Duration::ZERO,
        }
    }

    /// Returns the end of the reader's last complete read of `timeline`.
    pub(crate) fn get_read_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        self.reader.read_lsns.get(&timeline).copied()
    }

    /// Returns whether to read now. Constant reads would keep every replica awake. With the short
    /// delays of random runs, replicas hibernate between them.
    fn update_activity(&mut self, world: &World) -> bool {
        let is_unread = |spec: TimelineSpec| {
            self.get_read_lsn(spec.id) != Some(world.get_committed_lsn(spec.id))
                || spec.membership.replacement.is_some()
        };
        if world.settings.log_node.hibernation_delay != Some(DEFAULT_HIBERNATION_DELAY)
            || !world.faults.is_empty()
            || world.catalog.iter_timelines().any(is_unread)
        {
            self.activity_time = world.now;
        }
        world.now - self.activity_time < IDLE_READ_DURATION
    }

    fn send_requests(&mut self, world: &mut World, is_reading: bool) {
        let upgrade_time = world.settings.format_upgrade_time;
        if upgrade_time.is_some_and(|time| world.now >= time) {
            world.upgrade_formats();
        }
        for spec in world.catalog.iter_timelines() {
            if let Some(replacement) = spec.membership.replacement {
                self.links
                    .send_request(replacement.joining, spec.id, RequestBody::GetState);
            }
        }
        if is_reading
            && let Some(spec) = world.catalog.iter_timelines().choose(&mut world.rng)
            && let Some(node) = spec.membership.iter_nodes().choose(&mut world.rng)
        {
            let end_lsn = world.get_committed_lsn(spec.id);
            let lsn = Lsn(end_lsn
                .0
                .saturating_sub(world.rng.random_range(0..3 * SEGMENT_BYTES)))
            .max(world.get_first_lsn(&spec));
            let read = Read {
                request_id: lsn.0,
                lsn,
                max_bytes: u32::MAX,
            };
            self.links
                .send_request(node, spec.id, RequestBody::Read(read));
        }
    }

    fn handle_response(
        &mut self,
        environment: &mut Environment<'_>,
        node: NodeId,
        response: Response,
    ) {
        let world = &mut *environment.world;
        match response {
            Response::Reply {
                timeline,
                body: ReplyBody::Read(reply),
            } if !reply.data.is_empty() => {
                world.check_committed("a read", timeline, Lsn(reply.request_id), &reply.data);
            }
            Response::Reply {
                timeline,
                body: ReplyBody::State(state),
            } if state.progress.is_verified => {
                // Only a slow store may need the barrier, so other runs finish a move as early as is safe.
                let is_slow = |fault: &Fault| matches!(fault, Fault::SlowStore { .. });
                if let Some(spec) = world.catalog.get_timeline(timeline)
                    && let Some(replacement) = spec.membership.replacement
                    && replacement.joining == node
                    && (!world.faults.iter().any(is_slow)
                        || self
                            .barriers
                            .entry((timeline, spec.membership.version))
                            .or_insert(UploadBarrier::new(replacement.leaving, spec.segment_size))
                            .may_finish_move(environment.now, &state.progress, None))
                {
                    world.commit_change(Change::FinishMove {
                        timeline,
                        version: state.membership_version,
                    });
                }
            }
            _ => {}
        }
    }
}

impl Process for OperatorProcess {
    fn get_tick_interval(&self) -> Duration {
        Duration::from_millis(200)
    }

    fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        if matches!(input, Input::Packet(socket, _) if self.reader.sessions.has_socket(socket))
            || matches!(input, Input::Branch(_))
        {
            return self.reader.handle_input(environment, input);
        }
        let is_tick = !matches!(input, Input::Packet(..));
        if matches!(&input, Input::Packet(_, packet) if !matches!(packet, Packet::Responses(_))) {
            self.activity_time = environment.world.now;
        }
        let responses = self
            .sessions
            .collect_responses(environment, input, &mut self.links);
        if is_tick {
            self.reader.is_searching = self.update_activity(environment.world);
            self.reader.handle_input(environment, Input::Tick);
            self.send_requests(environment.world, self.reader.is_searching);
        }
        for (node, response) in responses {
            self.handle_response(environment, node, response);
        }
        self.sessions.execute_commands(environment, &mut self.links);
    }
}
