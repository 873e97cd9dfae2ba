//! Drives one [`Sequencer`] and its [`BatchWriter`], for a share of the timelines.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;
use walbroker_catalog::TimelineSpec;
use walbroker_client::internal::{Clock, TimelinePin};
use walbroker_client::{BatchWriter, Client, ClientError, Refusal, WriterError, WriterOptions};
use walbroker_core::flow::MemoryOwner;
use walbroker_core::{Instant, Lsn, Term, TimelineId};
use walbroker_gateway_core::{
    Delegation, Driver, Rejection, Reply, Request, Sequencer, SequencerSettings,
};
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_service::Liveness;

use crate::calls::{Call, Waiter};
use crate::failures::{build_unknown_timeline, convert_error};
use crate::lookups::Lookups;
use crate::metrics::Metrics;

const TICK_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Submission {
    pub(crate) timeline: TimelineId,
    pub(crate) request: Request,
    pub(crate) waiter: Waiter,
}

pub(crate) struct SubmissionBatch {
    pub(crate) submissions: Vec<Submission>,
    pub(crate) _permits: OwnedSemaphorePermit,
}

enum Completion {
    /// The tenant, the number of its requests that had arrived when the lookup began, and its result.
    Lookup(
        MemoryOwner,
        usize,
        Result<(TimelineSpec, TimelinePin), Failure>,
    ),
    Read(Lsn, Result<Bytes, ClientError>),
}

pub(crate) struct WriterTask {
    sequencer: Sequencer<Waiter>,
    driver: WriterDriver,
    clock: Clock,
    /// The requests that wait for a lookup, in order. One tenant's lookups never wait for another's.
    waiting_requests: FxHashMap<(TimelineId, MemoryOwner), Vec<Submission>>,
    /// Of the sequencer's timelines, and until the next tick of those that have left it.
    pins: FxHashMap<TimelineId, TimelinePin>,
    /// This task's part of the gauge.
    reported_timeline_count: i64,
}

struct WriterDriver {
    client: Client,
    lookups: Arc<Lookups>,
    writer: BatchWriter,
    timeout: Duration,
    operations: FuturesUnordered<BoxFuture<'static, (TimelineId, Completion)>>,
    /// The calls with results of this iteration, which share one response.
    answered_calls: Vec<Arc<Call>>,
    metrics: Metrics,
    /// Counts of this iteration, so that the tasks share no cache line for each append.
    commit_count: u64,
    appended_bytes: u64,
}

impl WriterTask {
    pub(crate) fn new(
        client: Client,
        lookups: Arc<Lookups>,
        settings: SequencerSettings,
        metrics: Metrics,
    ) -> Self {
        Self {
            sequencer: Sequencer::new(settings),
            driver: WriterDriver {
                writer: client.create_batch_writer(WriterOptions::default()),
                client,
                lookups,
                timeout: settings.timeout,
                operations: FuturesUnordered::new(),
                answered_calls: Vec::new(),
                metrics,
                commit_count: 0,
                appended_bytes: 0,
            },
            clock: Clock::start(),
            waiting_requests: FxHashMap::default(),
            pins: FxHashMap::default(),
            reported_timeline_count: 0,
        }
    }

    /// Runs until `stop` is cancelled, and then announces the last commits.
    pub(crate) async fn run_requests(
        mut self,
        mut batches: mpsc::UnboundedReceiver<SubmissionBatch>,
        liveness: Liveness,
        stop: CancellationToken,
    ) {
        let mut ticks = interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut stopped = std::pin::pin!(stop.cancelled());
        loop {
            let (mut batch, mut completion, mut is_tick_due) = (None, None, false);
            tokio::select! {
                biased;
                () = &mut stopped => return self.driver.writer.close().await,
                _ = ticks.tick() => is_tick_due = true,
                () = self.driver.writer.wait_for_input() => {}
                Some(first) = batches.recv() => batch = Some(first),
                Some(first) = self.driver.operations.next() => completion = Some(first),
            }
            let now = self.clock.now();
            let later_batches = (0..batches.len()).map_while(|_| batches.try_recv().ok());
            for batch in batch.into_iter().chain(later_batches) {
                self.submit_batch(now, batch);
            }
            while let Some((timeline, result)) = completion
                .take()
                .or_else(|| self.driver.operations.next().now_or_never()?)
            {
                self.handle_completion(now, timeline, result);
            }
            // New appends carry the commits that `take_events` would announce separately.
            self.sequencer.advance_timelines(&mut self.driver);
            for (timeline, event) in self.driver.writer.take_events() {
                self.sequencer
                    .handle_event(now, &mut self.driver, timeline, event);
            }
            if is_tick_due {
                liveness.record_tick();
                self.sequencer.handle_tick(now, &mut self.driver);
                self.release_pins();
                let catalog = self.driver.client.get_catalog_client().get_catalog();
                let followed_count = catalog.get_timeline_count() as i64;
                self.driver.metrics.followed_timelines.set(followed_count);
            }
            self.sequencer.advance_timelines(&mut self.driver);
            self.publish_results();
        }
    }

    fn submit_batch(&mut self, now: Instant, batch: SubmissionBatch) {
        let timelines = batch
            .submissions
            .iter()
            .map(|submission| submission.timeline);
        self.driver.writer.prefetch_timelines(timelines);
        for submission in batch.submissions {
            let (timeline, caller) = (submission.timeline, &submission.waiter.call.caller);
            let key = (timeline, caller.get_owner());
            if let Some(waiting) = self.waiting_requests.get_mut(&key) {
                waiting.push(submission);
                continue;
            }
            match self.sequencer.find_tenant(timeline) {
                Some(tenant) if caller.identity.can_see_tenant(tenant) => {
                    self.sequencer.submit_request(
                        now,
                        timeline,
                        submission.request,
                        submission.waiter,
                    );
                }
                Some(_) => self
                    .driver
                    .fail_request(submission.waiter, build_unknown_timeline(timeline)),
                None => self.start_lookup(key, vec![submission]),
            }
        }
    }

    fn start_lookup(
        &mut self,
        (timeline, owner): (TimelineId, MemoryOwner),
        submissions: Vec<Submission>,
    ) {
        let (lookups, request_count) = (self.driver.lookups.clone(), submissions.len());
        self.waiting_requests.insert((timeline, owner), submissions);
        self.driver.operations.push(Box::pin(async move {
            let result = lookups.find_timeline(owner, timeline).await;
            (timeline, Completion::Lookup(owner, request_count, result))
        }));
    }

    fn handle_completion(&mut self, now: Instant, timeline: TimelineId, completion: Completion) {
        let (key, request_count, result) = match completion {
            Completion::Lookup(owner, request_count, result) => {
                ((timeline, owner), request_count, result)
            }
            Completion::Read(lsn, result) => {
                let result = result.map_err(|error| match error {
                    ClientError::Refused {
                        refusal: Refusal::BeforeStart { start_lsn },
                        ..
                    } => Rejection::BeforeStart { start_lsn },
                    error => Rejection::Driver(error),
                });
                return self
                    .sequencer
                    .handle_read(now, &mut self.driver, timeline, lsn, result);
            }
        };
        let mut submissions = self.waiting_requests.remove(&key).unwrap_or_default();
        // The timeline may have been created since the lookup began.
        if result.is_err() && submissions.len() > request_count {
            self.start_lookup(key, submissions.split_off(request_count));
        }
        let spec = result.map(|(spec, pin)| {
            self.pins.insert(timeline, pin);
            spec
        });
        for Submission {
            request, waiter, ..
        } in submissions
        {
            let caller = &waiter.call.caller;
            match spec
                .clone()
                .and_then(|spec| caller.authorize_writing(&spec).map(|()| spec))
            {
                Ok(spec) => {
                    self.sequencer.add_timeline(&spec);
                    self.sequencer
                        .submit_request(now, timeline, request, waiter);
                }
                Err(failure) => self.driver.fail_request(waiter, failure),
            }
        }
    }

    fn release_pins(&mut self) {
        if self.pins.len() > self.sequencer.get_timeline_count() {
            self.pins
                .retain(|&timeline, _| self.sequencer.find_tenant(timeline).is_some());
        }
    }

    fn publish_results(&mut self) {
        let driver = &mut self.driver;
        let timeline_count = self.sequencer.get_timeline_count() as i64;
        let previous_count = std::mem::replace(&mut self.reported_timeline_count, timeline_count);
        driver
            .metrics
            .open_timelines
            .inc_by(timeline_count - previous_count);
        driver
            .metrics
            .appends
            .inc_by(std::mem::take(&mut driver.commit_count));
        driver
            .metrics
            .appended_bytes
            .inc_by(std::mem::take(&mut driver.appended_bytes));
        for call in driver.answered_calls.drain(..) {
            call.publish_results();
        }
    }
}

impl WriterDriver {
    fn fail_request(&mut self, waiter: Waiter, failure: Failure) {
        self.metrics.count_failure(failure.reason);
        self.answered_calls
            .extend(waiter.record_result(Err(failure)));
    }

    fn convert_rejection(
        &self,
        timeline: TimelineId,
        rejection: Rejection<ClientError>,
    ) -> Failure {
        let build_failure = |reason, cause: &dyn std::fmt::Display| {
            Failure::new(reason, format_args!("timeline {timeline}: {cause}"))
        };
        match rejection {
            Rejection::Writer(WriterError::Interrupted { .. }) => build_failure(
                Reason::Unavailable,
                &"other elections keep interrupting this gateway",
            ),
            Rejection::Writer(error @ WriterError::UnknownTerm { .. }) => {
                build_failure(Reason::InvalidArgument, &error)
            }
            Rejection::Writer(error) => convert_error(self.writer.convert_error(timeline, error)),
            Rejection::Driver(error) => convert_error(error),
            Rejection::Timeout => convert_error(ClientError::NoQuorum {
                timeline,
                timeout: self.timeout,
                causes: self.writer.get_replica_errors(timeline),
            }),
            Rejection::ContentMismatch { lsn } => {
                let cause = format_args!("the log has another byte than the append at LSN {lsn}");
                build_failure(Reason::ContentMismatch, &cause).with_lsn(lsn)
            }
            Rejection::AfterEnd { end_lsn } => {
                let cause = format_args!("the append starts above the end of the log, {end_lsn}");
                build_failure(Reason::AfterEnd, &cause).with_lsn(end_lsn)
            }
            Rejection::BeforeStart { start_lsn } => {
                let cause =
                    format_args!("the append starts below the start of the log, {start_lsn}");
                build_failure(Reason::BeforeStart, &cause).with_lsn(start_lsn)
            }
        }
    }
}

impl Driver for WriterDriver {
    type Waiter = Waiter;
    type Error = ClientError;

    fn open_timeline(
        &mut self,
        timeline: TimelineId,
        delegation: Delegation,
        known_term: Term,
    ) -> Result<(), ClientError> {
        self.metrics.openings.inc();
        self.writer.open_delegated(timeline, delegation, known_term)
    }

    fn close_timeline(&mut self, timeline: TimelineId) {
        self.writer.close_timeline(timeline);
    }

    fn append_data(&mut self, timeline: TimelineId, data: &Bytes) -> Result<bool, ClientError> {
        match self.writer.append_data(timeline, data.clone()) {
            Ok(_) => {
                self.appended_bytes += data.len() as u64;
                Ok(true)
            }
            // The event that has closed or blocked the timeline follows.
            Err(
                ClientError::BufferFull(_) | ClientError::NotOpen(_) | ClientError::Refused { .. },
            ) => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn start_read(&mut self, timeline: TimelineId, range: Range<Lsn>) {
        self.metrics.compared_bytes.inc_by(range.end - range.start);
        let reader = self.client.get_reader().clone();
        self.operations.push(Box::pin(async move {
            let result = reader.read_range(timeline, range.clone()).await;
            (timeline, Completion::Read(range.start, result))
        }));
    }

    fn is_cancelled(&self, waiter: &Waiter) -> bool {
        waiter.call.is_cancelled()
    }

    fn get_call_id(&self, waiter: &Waiter) -> usize {
        Arc::as_ptr(&waiter.call).addr()
    }

    fn send_result(
        &mut self,
        timeline: TimelineId,
        waiter: Waiter,
        result: Result<Reply, Rejection<ClientError>>,
    ) {
        match result {
            Ok(reply) => {
                self.commit_count += u64::from(reply == Reply::Committed);
                self.answered_calls.extend(waiter.record_result(Ok(reply)));
            }
            Err(rejection) => {
                self.fail_request(waiter, self.convert_rejection(timeline, rejection))
            }
        }
    }
}
