//! The clients of gateways, which outlive them, and the checks of every result that they get.

use std::ops::Range;

use rand::RngExt;
use walbroker_client_core::writer::WriterError;
use walbroker_core::{Lsn, NodeId, Term, TimelineId};
use walbroker_gateway_core::{Rejection, Reply, Request};

use crate::Simulation;
use crate::checker::ACKNOWLEDGEMENT;
use crate::process::Input;
use crate::timeline::LogExtent;
use crate::world::World;

/// A client adds nothing while this many of its bytes have no acknowledgement.
const MAX_PENDING_BYTES: u64 = 2048;
const MAX_OVERLAP_BYTES: u64 = 100;

/// One of a timeline's clients, by any number.
pub type ClientId = (TimelineId, u8);

/// What a client does next.
#[derive(Clone, Copy, Debug)]
pub enum ClientAction {
    Open,
    /// Opens on the condition that the last writer that any client knows of is still the last.
    OpenConditionally,
    /// Sends this many new bytes.
    Append(u64),
    /// Sends the unacknowledged bytes again, with other boundaries and with some acknowledged ones.
    Repeat,
    /// Like `Repeat`, with other unacknowledged bytes.
    Replace,
}

#[derive(Debug, Default)]
pub(crate) struct GatewayClient {
    /// Zero until an opening succeeds.
    term: Term,
    /// What it means to write, from the end of the log at its opening.
    log: LogExtent,
    acknowledged_lsn: Lsn,
    has_replaced_bytes: bool,
    has_failed: bool,
    /// Counts its actions other than `Append`, each of which abandons the earlier requests.
    attempt: u64,
}

/// A request on its way to a gateway, and later the receiver of its result.
#[derive(Clone, Debug)]
pub(crate) struct ClientRequest {
    pub(crate) client: ClientId,
    pub(crate) request: Request,
    pub(crate) attempt: u64,
    /// Whether the gateway learns that the client has abandoned the request.
    is_cancellable: bool,
    committed_lsn: Lsn,
    was_sealed: bool,
}

/// An opening that has succeeded, at a gateway or in a writer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OpeningRecord {
    term: Term,
    end_lsn: Lsn,
    previous_term: Option<Term>,
}

impl Simulation {
    /// Makes `client` send requests to `gateway`, each of which is delayed separately.
    pub fn call_gateway(&mut self, gateway: NodeId, client: ClientId, action: ClientAction) {
        let (world, timeline) = (&mut self.world, client.0);
        for request in world.build_requests(client, action) {
            if matches!(request, Request::Open { .. }) {
                *world.history.opening_counts.entry(timeline).or_default() += 1;
            }
            let request = ClientRequest {
                client,
                request,
                attempt: world.history.gateway_clients[&client].attempt,
                is_cancellable: world.rng.random(),
                committed_lsn: world.get_committed_lsn(timeline),
                was_sealed: world.is_sealed(timeline),
            };
            let (latency, id) = (world.draw_latency(), self.hosts[&gateway].id);
            world.schedule_input(latency, id, Input::Client(request));
        }
    }

    /// Returns whether `client` has opened its timeline, and has had no permanent failure since.
    pub fn is_client_open(&self, client: ClientId) -> bool {
        let state = self.world.history.gateway_clients.get(&client);
        state.is_some_and(|state| state.term > Term(0) && !state.has_failed)
    }

    /// Returns whether `client` is open, and has bytes without an acknowledgement.
    pub fn is_client_waiting(&self, client: ClientId) -> bool {
        self.is_client_open(client) && {
            let state = &self.world.history.gateway_clients[&client];
            state.acknowledged_lsn < state.log.get_end_lsn()
        }
    }
}

impl GatewayClient {
    fn build_append(&self, range: Range<Lsn>) -> Request {
        let data = self
            .log
            .read_range(range.clone())
            .expect("the range is in the log");
        Request::Append {
            term: self.term,
            lsn: range.start,
            data: data.to_vec().into(),
        }
    }
}

impl World {
    fn build_requests(&mut self, client: ClientId, action: ClientAction) -> Vec<Request> {
        let state = self.history.gateway_clients.entry(client).or_default();
        state.attempt += u64::from(!matches!(action, ClientAction::Append(_)));
        let (acknowledged_lsn, end_lsn) = (state.acknowledged_lsn, state.log.get_end_lsn());
        match action {
            ClientAction::Open => vec![Request::Open {
                previous_term: None,
            }],
            ClientAction::OpenConditionally => {
                let term = self.history.opened_terms.get(&client.0).copied();
                vec![Request::Open {
                    previous_term: Some(term.unwrap_or_default()),
                }]
            }
            _ if state.term == Term(0) => Vec::new(),
            ClientAction::Append(byte_count) if end_lsn - acknowledged_lsn < MAX_PENDING_BYTES => {
                state
                    .log
                    .data
                    .extend((0..byte_count).map(|_| self.rng.random::<u8>()));
                vec![state.build_append(end_lsn..end_lsn + byte_count)]
            }
            ClientAction::Append(_) | ClientAction::Repeat | ClientAction::Replace => {
                if matches!(action, ClientAction::Replace) {
                    let offset = (acknowledged_lsn - state.log.start_lsn) as usize;
                    self.rng.fill(&mut state.log.data[offset..]);
                    state.has_replaced_bytes = true;
                }
                let max_overlap = MAX_OVERLAP_BYTES.min(acknowledged_lsn - state.log.start_lsn);
                let start_lsn = Lsn(acknowledged_lsn.0 - self.rng.random_range(0..=max_overlap));
                let middle_lsn = Lsn(self.rng.random_range(start_lsn.0..=end_lsn.0));
                [start_lsn..middle_lsn, middle_lsn..end_lsn]
                    .map(|range| state.build_append(range))
                    .into()
            }
        }
    }

    pub(crate) fn is_request_cancelled(&self, request: &ClientRequest) -> bool {
        request.is_cancellable
            && request.attempt < self.history.gateway_clients[&request.client].attempt
    }

    /// Checks an opening against all others, of which it may be an earlier one.
    pub(crate) fn record_opening(
        &mut self,
        timeline: TimelineId,
        term: Term,
        end_lsn: Lsn,
        previous_term: Option<Term>,
    ) {
        let opened_term = self.history.opened_terms.entry(timeline).or_default();
        *opened_term = term.max(*opened_term);
        let openings = self.history.openings.entry(timeline).or_default();
        openings.push(OpeningRecord {
            term,
            end_lsn,
            previous_term,
        });
        for opening in openings.iter() {
            let skipped_terms =
                opening.previous_term.map_or(opening.term, Term::next)..opening.term;
            assert!(
                !openings
                    .iter()
                    .any(|other| skipped_terms.contains(&other.term)),
                "fence: the conditional {opening:?} of {timeline} follows a later writer"
            );
        }
        self.check_committed("an opening", timeline, end_lsn, &[]);
    }

    pub(crate) fn check_gateway_result(
        &mut self,
        request: ClientRequest,
        result: Result<Reply, Rejection<()>>,
    ) {
        let (client, timeline) = (request.client, request.client.0);
        self.trace_line(format_args!("{request:?} has the result {result:?}"));
        match (&request.request, result) {
            (&Request::Open { previous_term }, Ok(Reply::Opened { term, end_lsn })) => {
                assert!(
                    !request.was_sealed,
                    "seal: a gateway opened {timeline} after its seal"
                );
                assert!(
                    end_lsn >= request.committed_lsn,
                    "P1: a gateway opened {timeline} at {end_lsn}, below the commit at {}",
                    request.committed_lsn
                );
                self.record_opening(timeline, term, end_lsn, previous_term);
                self.coverage.count_path("gateway.Opened");
                let state = self.get_client_mut(client);
                if term > state.term {
                    *state = GatewayClient {
                        term,
                        log: LogExtent {
                            start_lsn: end_lsn,
                            data: Vec::new(),
                        },
                        acknowledged_lsn: end_lsn,
                        attempt: state.attempt,
                        ..GatewayClient::default()
                    };
                }
            }
            (
                &Request::Append {
                    term,
                    lsn,
                    ref data,
                },
                Ok(Reply::Committed),
            ) => self.check_append(client, term, lsn, data),
            (_, Err(rejection)) => self.check_rejection(&request, &rejection),
            (request, result) => panic!("gateway: {request:?} has the result {result:?}"),
        }
    }

    fn get_client_mut(&mut self, client: ClientId) -> &mut GatewayClient {
        self.history
            .gateway_clients
            .get_mut(&client)
            .expect("the client has sent a request")
    }

    fn check_append(&mut self, client: ClientId, term: Term, lsn: Lsn, data: &[u8]) {
        let (timeline, end_lsn) = (client.0, lsn + data.len() as u64);
        for opening in &self.history.openings[&timeline] {
            assert!(
                opening.term <= term || end_lsn <= opening.end_lsn,
                "fence: the writer of term {term} committed {timeline} up to {end_lsn}, beyond the {opening:?}"
            );
        }
        self.check_committed(ACKNOWLEDGEMENT, timeline, lsn, data);
        self.coverage.count_path("gateway.Committed");
        let state = self.get_client_mut(client);
        if term == state.term
            && lsn <= state.acknowledged_lsn
            && state.log.read_range(lsn..end_lsn) == Some(data)
        {
            state.acknowledged_lsn = end_lsn.max(state.acknowledged_lsn);
        }
    }

    fn check_rejection(&mut self, request: &ClientRequest, rejection: &Rejection<()>) {
        let (client, timeline) = (request.client, request.client.0);
        match rejection {
            Rejection::Writer(error) => self.coverage.count_variant("gateway", error),
            rejection => self.coverage.count_variant("gateway", rejection),
        }
        let Request::Append { term, .. } = request.request else {
            return;
        };
        let openings = &self.history.openings[&timeline];
        // An opening without a result may have fenced the writer.
        let is_last_writer = openings.len() == self.history.opening_counts[&timeline]
            && term == self.history.opened_terms[&timeline];
        let state = &self.history.gateway_clients[&client];
        let is_expected = match rejection {
            Rejection::Writer(WriterError::Fenced { .. }) => !is_last_writer,
            Rejection::ContentMismatch { .. } => term != state.term || state.has_replaced_bytes,
            Rejection::Writer(WriterError::Sealed) => true,
            Rejection::AfterEnd { end_lsn } => {
                assert!(
                    *end_lsn >= request.committed_lsn,
                    "P1: a gateway finds the end of {timeline} at {end_lsn}, below the commit at {}",
                    request.committed_lsn
                );
                return;
            }
            Rejection::Writer(WriterError::Interrupted { .. } | WriterError::Refused(_))
            | Rejection::Driver(())
            | Rejection::Timeout => return,
            _ => false,
        };
        assert!(
            is_expected,
            "fence: the writer of term {term} got {rejection:?} on {timeline}"
        );
        let state = self.get_client_mut(client);
        state.has_failed |= term == state.term;
    }
}
