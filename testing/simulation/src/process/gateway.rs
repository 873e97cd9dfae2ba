//! The driver of [`Sequencer`], with the writer and the reader that it uses.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use walbroker_catalog::Catalog;
use walbroker_client_core::reader::{Operation, OperationId, Outcome, Reader};
use walbroker_client_core::writer::{Writer, WriterSettings};
use walbroker_core::{Instant, Lsn, Term, TimelineId, WriterId};
use walbroker_gateway_core::{Delegation, Driver, Rejection, Reply, Sequencer, SequencerSettings};

use super::sessions::SessionPool;
use super::{Environment, Input, Process};
use crate::gateway_clients::ClientRequest;
use crate::world::World;

const SETTINGS: SequencerSettings = SequencerSettings {
    timeout: Duration::from_secs(5),
    idle_timeout: Duration::from_secs(4),
    max_timeline_count: 3,
};
const TICKS_PER_CATALOG_POLL: u32 = 40;
/// The writer's buffer, small enough to fill.
const MAX_BUFFERED_BYTES: u64 = 2048;

pub(crate) struct GatewayProcess {
    sequencer: Sequencer<ClientRequest>,
    log: LogClient,
    writer_sessions: SessionPool,
    reader_sessions: SessionPool,
}

struct LogClient {
    writer: Writer,
    reader: Reader,
    reads: BTreeMap<OperationId, (TimelineId, Lsn)>,
    catalog: Rc<Catalog>,
}

struct GatewayDriver<'a> {
    log: &'a mut LogClient,
    world: &'a mut World,
    now: Instant,
}

impl GatewayProcess {
    pub(crate) fn new() -> Self {
        Self {
            sequencer: Sequencer::new(SETTINGS),
            log: LogClient {
                writer: Writer::new(WriterSettings::default()),
                reader: Reader::new(SETTINGS.timeout),
                reads: BTreeMap::new(),
                catalog: Rc::default(),
            },
            writer_sessions: SessionPool::for_client(),
            reader_sessions: SessionPool::for_client(),
        }
    }
}

impl LogClient {
    fn follow_catalog(&mut self, now: Instant, catalog: &Rc<Catalog>) {
        for (timeline, spec) in catalog.iter_timeline_changes(&self.catalog) {
            match spec {
                Some(spec) => self
                    .writer
                    .update_membership(now, timeline, spec.membership),
                None => self.writer.handle_deletion(timeline),
            }
        }
        self.catalog = catalog.clone();
    }
}

impl Process for GatewayProcess {
    fn get_tick_interval(&self) -> Duration {
        Duration::from_millis(50)
    }

    fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        let (now, log, is_tick) = (environment.now, &mut self.log, matches!(input, Input::Tick));
        let handle_writer_event = |node, event| log.writer.handle_link_event(now, node, event);
        let handle_reader_event = |node, event| log.reader.handle_link_event(node, event);
        match input {
            Input::Packet(socket, packet) if self.reader_sessions.has_socket(socket) => {
                self.reader_sessions.handle_packet(
                    environment,
                    socket,
                    packet,
                    handle_reader_event,
                );
            }
            Input::Packet(socket, packet) => {
                self.writer_sessions.handle_packet(
                    environment,
                    socket,
                    packet,
                    handle_writer_event,
                );
            }
            Input::Tick => {
                self.writer_sessions
                    .handle_tick(environment, handle_writer_event);
                self.reader_sessions
                    .handle_tick(environment, handle_reader_event);
                log.writer.handle_tick(now);
                if log.reader.take_catalog_request()
                    || environment
                        .world
                        .rng
                        .random_ratio(1, TICKS_PER_CATALOG_POLL)
                {
                    log.follow_catalog(now, &environment.world.catalog);
                }
            }
            Input::Client(request) => {
                let timeline = request.client.0;
                if log.catalog.get_timeline(timeline).is_none() {
                    log.follow_catalog(now, &environment.world.catalog);
                }
                if let Some(spec) = log.catalog.get_timeline(timeline) {
                    self.sequencer.add_timeline(&spec);
                    self.sequencer
                        .submit_request(now, timeline, request.request.clone(), request);
                }
            }
            input => unreachable!("a gateway received {input:?}"),
        }
        let driver = &mut GatewayDriver {
            log,
            world: environment.world,
            now,
        };
        while let Some((timeline, event)) = driver.log.writer.poll_event() {
            self.sequencer.handle_event(now, driver, timeline, event);
        }
        driver
            .log
            .reader
            .advance_operations(now, &driver.log.catalog);
        while let Some((id, result)) = driver.log.reader.poll_result() {
            let (timeline, lsn) = driver.log.reads.remove(&id).expect("one result each");
            let result = match result {
                Ok(Outcome::Data(data)) => {
                    driver
                        .world
                        .check_committed("a gateway's comparison", timeline, lsn, &data);
                    driver.world.coverage.count_path("gateway.Compared");
                    Ok(data)
                }
                _ => Err(()),
            };
            self.sequencer.handle_read(
                now,
                driver,
                timeline,
                lsn,
                result.map_err(Rejection::Driver),
            );
        }
        if is_tick {
            self.sequencer.handle_tick(now, driver);
        }
        self.sequencer.advance_timelines(driver);
        log.reader.advance_operations(now, &log.catalog);
        self.writer_sessions
            .execute_commands(environment, log.writer.links_mut());
        self.reader_sessions
            .execute_commands(environment, log.reader.links_mut());
    }
}

impl Driver for GatewayDriver<'_> {
    type Waiter = ClientRequest;
    type Error = ();

    fn open_timeline(
        &mut self,
        timeline: TimelineId,
        delegation: Delegation,
        known_term: Term,
    ) -> Result<(), ()> {
        let (spec, id) = (
            self.log.catalog.get_timeline(timeline).ok_or(())?,
            WriterId(self.world.rng.random()),
        );
        self.world.coverage.count_variant("delegation", &delegation);
        self.log
            .writer
            .open_delegated(self.now, &spec, id, delegation, known_term);
        Ok(())
    }

    fn close_timeline(&mut self, timeline: TimelineId) {
        self.log.writer.close_timeline(timeline);
    }

    fn append_data(&mut self, timeline: TimelineId, data: &Bytes) -> Result<bool, ()> {
        let writer = &mut self.log.writer;
        if writer.get_buffered_bytes() >= MAX_BUFFERED_BYTES && writer.has_buffered_bytes(timeline)
        {
            return Ok(false);
        }
        let result = writer.append_data(self.now, timeline, data.clone());
        result.map(|_| true).map_err(drop)
    }

    fn start_read(&mut self, timeline: TimelineId, range: Range<Lsn>) {
        let lsn = range.start;
        let id = self
            .log
            .reader
            .start_operation(self.now, timeline, Operation::ReadRange(range));
        self.log.reads.insert(id, (timeline, lsn));
    }

    fn is_cancelled(&self, request: &ClientRequest) -> bool {
        self.world.is_request_cancelled(request)
    }

    fn get_call_id(&self, request: &ClientRequest) -> usize {
        request.attempt as usize
    }

    fn send_result(
        &mut self,
        _: TimelineId,
        request: ClientRequest,
        result: Result<Reply, Rejection<()>>,
    ) {
        self.world.check_gateway_result(request, result);
    }
}
