//! The driver of a log node's [`Replacer`].

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use walbroker_catalog::Catalog;
use walbroker_catalog::fleet::{Probe, ProbeAnswer, ROUND_INTERVAL, Replacer};
use walbroker_core::links::Links;
use walbroker_core::progress::NodeLoad;
use walbroker_core::protocol::{Refusal, ReplyBody, RequestBody, Response};
use walbroker_core::{Instant, NodeId};

use super::sessions::SessionPool;
use super::{Environment, Input};

/// How long a round waits for its answers.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct ReplacementDriver {
    replacer: Replacer,
    pub(super) sessions: SessionPool,
    links: Links,
    /// The catalog of the round in progress.
    round_catalog: Option<Rc<Catalog>>,
    deadline: Instant,
    answers: Vec<(Probe, ProbeAnswer)>,
    loads: BTreeMap<NodeId, NodeLoad>,
}

impl ReplacementDriver {
    pub(super) fn new(environment: &Environment<'_>) -> Self {
        Self {
            replacer: Replacer::new(environment.id.node, environment.world.settings.replacement),
            sessions: SessionPool::for_client(),
            links: Links::default(),
            round_catalog: None,
            deadline: Instant::ZERO,
            answers: Vec::new(),
            loads: BTreeMap::new(),
        }
    }

    /// Handles a tick, or a packet of [`Self::sessions`].
    pub(super) fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        let responses = (self.sessions).collect_responses(environment, input, &mut self.links);
        for (node, response) in responses {
            self.handle_response(node, response);
        }
        if environment.now >= self.deadline {
            match self.round_catalog.take() {
                Some(catalog) => self.finish_round(environment, &catalog),
                None => self.begin_round(environment),
            }
        }
        self.sessions.execute_commands(environment, &mut self.links);
    }

    fn handle_response(&mut self, node: NodeId, response: Response) {
        let (timeline, answer) = match response {
            Response::Heartbeat(heartbeat) => {
                self.loads.insert(node, heartbeat.load);
                return;
            }
            Response::Reply { timeline, body } => match body {
                ReplyBody::State(state) => (
                    timeline,
                    ProbeAnswer::State(state.membership_version, state.progress),
                ),
                ReplyBody::Refused(refused) if refused.refusal == Refusal::UnknownTimeline => {
                    (timeline, ProbeAnswer::Refused)
                }
                _ => return,
            },
            _ => return,
        };
        self.answers.push(((node, timeline), answer));
    }

    fn begin_round(&mut self, environment: &Environment<'_>) {
        let (now, catalog) = (environment.now, environment.world.catalog.clone());
        let probes = self.replacer.begin_round(now, &catalog);
        if probes.is_empty() {
            self.links.retain_nodes(|_| false);
            self.deadline = now + ROUND_INTERVAL;
            return;
        }
        for (node, timeline) in probes {
            self.links.connect_node(node);
            self.links
                .send_request(node, timeline, RequestBody::GetState);
        }
        self.answers.clear();
        (self.round_catalog, self.deadline) = (Some(catalog), now + PROBE_TIMEOUT);
    }

    fn finish_round(&mut self, environment: &mut Environment<'_>, catalog: &Catalog) {
        let get_load = |node| self.loads.get(&node).copied().unwrap_or_default();
        let loads = (self.answers.iter()).map(|&((node, _), _)| (node, get_load(node)));
        let (loads, answers) = (loads.collect(), std::mem::take(&mut self.answers));
        let changes = (self.replacer).finish_round(environment.now, catalog, answers, &loads);
        let world = &mut *environment.world;
        if !changes.is_empty() && world.draw_store_success(environment.id.node) {
            for change in changes {
                if world.commit_change(change.clone()) {
                    world.coverage.count_variant("replacer", &change);
                }
            }
        }
    }
}
