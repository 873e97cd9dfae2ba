//! Times the state machine of one log node under the region's mix of appends, without I/O or codecs.
//!
//! `cargo bench -p walbroker-log-node-core --bench appends -- --help` lists the parameters.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use walbroker_catalog::Change;
use walbroker_catalog::testing::{PAGE_SERVER, build_catalog};
use walbroker_core::progress::{Incarnation, NodeRole, Report};
use walbroker_core::protocol::*;
use walbroker_core::*;
use walbroker_log_node_core::*;

/// The share of the timelines, their share of the appends, and the Zipf exponent of each class.
const CLASSES: [(f64, f64, f64); 2] = [(0.91, 0.3, 0.4), (0.09, 0.7, 0.8)];
const STEP_INTERVAL: Duration = Duration::from_millis(2);
const STALL_PERIOD_MILLIS: u128 = 2000;
/// Together they limit the consumer's rate after a stall.
const CREDIT_INTERVAL_MILLIS: u128 = 20;
const MAX_CREDIT_BYTES: u64 = 2 << 20;
const NODE: NodeId = NodeId(0);
const WRITER: SessionId = SessionId(0);
const CONSUMER: SessionId = SessionId(1);
const TERM: Term = Term(1);
const MEMBERSHIP_VERSION: MembershipVersion = MembershipVersion(1);
const DISK_USAGE: DiskUsage = DiskUsage {
    used_bytes: 0,
    live_bytes: 0,
    budget_bytes: 1 << 40,
    compaction_debt: 0.0,
};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 33_000)]
    timelines: u32,
    /// Appends for each simulated second.
    #[arg(long, default_value_t = 100_000)]
    rate: u32,
    /// Simulated seconds.
    #[arg(long, default_value_t = 12)]
    seconds: u32,
    /// The default is short enough for no timeline to complete a segment.
    #[arg(long, default_value_t = 32)]
    record_bytes: usize,
    /// How long the consumer returns no credit, every two seconds.
    #[arg(long, default_value_t = 0)]
    stall_millis: u128,

    /// Passed by cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

/// A node, with a writer that announces each commit, a consumer, and peers that report as it does.
struct Driver {
    node: LogNode,
    now: Instant,
    /// Processor time by phase.
    durations: BTreeMap<&'static str, Duration>,
    /// The acknowledged end of each timeline, by its id.
    commit_lsns: Vec<Lsn>,
    acknowledged_timelines: Vec<TimelineId>,
    reports: Vec<Report>,
    streamed_bytes: u64,
    uncredited_bytes: u64,
    record: Bytes,
    stall_millis: u128,
}

fn measure_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .expect("the time is positive")
}

impl Driver {
    fn start(arguments: &Arguments) -> Self {
        let timeline_count = arguments.timelines;
        let mut catalog = build_catalog(3, 3, 1, timeline_count.into());
        catalog
            .apply_changes([Change::AdvanceGeneration(NODE)])
            .expect("the node exists");
        let (cluster, now) = (catalog.get_cluster_id(), Instant::ZERO);
        let incarnation = Incarnation {
            generation: Generation(1),
            boot_count: 1,
        };
        let startup = Startup {
            identity: NodeIdentity {
                cluster,
                node: NODE,
                incarnation,
            },
            stored: Default::default(),
            verification: DiskVerification::Damaged,
            disk_usage: DISK_USAGE,
        };
        let node = LogNode::recover(now, LogNodeSettings::default(), startup, &catalog);
        let mut node = node.expect("the disk is empty");
        for (session, role) in [
            (WRITER, SessionRole::Client { tenant: None }),
            (
                CONSUMER,
                SessionRole::Consumer {
                    node: PAGE_SERVER,
                    tenant: None,
                },
            ),
        ] {
            let hello = Hello {
                cluster,
                target: NODE,
                role,
                heartbeat_interval: Duration::from_millis(100),
                permits_idling: false,
            };
            node.open_session(now, session, &hello)
                .expect("the hello is valid");
        }
        Self {
            node,
            now,
            durations: BTreeMap::new(),
            commit_lsns: vec![Lsn(0); timeline_count as usize + 1],
            acknowledged_timelines: Vec::new(),
            reports: Vec::new(),
            streamed_bytes: 0,
            uncredited_bytes: 0,
            record: Bytes::from_static(vec![0; arguments.record_bytes].leak()),
            stall_millis: arguments.stall_millis,
        }
    }

    fn time_phase<T>(
        &mut self,
        phase: &'static str,
        run: impl FnOnce(&mut LogNode, Instant) -> T,
    ) -> T {
        let start_time = measure_cpu_time();
        let result = run(&mut self.node, self.now);
        *self.durations.entry(phase).or_default() += measure_cpu_time() - start_time;
        result
    }

    fn send_requests(&mut self, session: SessionId, requests: Vec<Request>) {
        self.time_phase("requests", |node, now| {
            node.handle_requests(now, session, requests)
        });
    }

    fn open_timelines(&mut self, timelines: &[TimelineId]) {
        let (membership_version, writer, candidacy) =
            (MEMBERSHIP_VERSION, WriterId(1), Candidacy::Open);
        let history = TermHistory::default().start_term(TERM, Lsn(0));
        let epoch = StreamEpoch {
            claim: 1,
            counter: 1,
        };
        for (session, body) in [
            (
                WRITER,
                RequestBody::Vote(Vote {
                    membership_version,
                    term: TERM,
                    writer,
                    candidacy,
                }),
            ),
            (
                WRITER,
                RequestBody::Elected(Box::new(Elected {
                    membership_version,
                    writer,
                    candidacy,
                    history,
                })),
            ),
            (
                CONSUMER,
                RequestBody::Subscribe(Subscribe {
                    epoch,
                    ..Subscribe::default()
                }),
            ),
        ] {
            let requests = timelines.iter().map(|&timeline| Request {
                timeline,
                body: body.clone(),
            });
            self.send_requests(session, requests.collect());
        }
    }

    /// Runs one iteration of the event loop after its requests.
    fn finish_step(&mut self) {
        let phase_millis = (self.now - Instant::ZERO).as_millis() % STALL_PERIOD_MILLIS;
        if phase_millis >= self.stall_millis && phase_millis.is_multiple_of(CREDIT_INTERVAL_MILLIS)
        {
            let byte_count = self.uncredited_bytes.min(MAX_CREDIT_BYTES);
            self.uncredited_bytes -= byte_count;
            let (timeline, body) = (TimelineId::default(), RequestBody::Credit(byte_count));
            self.send_requests(CONSUMER, vec![Request { timeline, body }]);
        }
        self.now = self.now + STEP_INTERVAL;
        self.node.start_iteration(self.now);
        if (self.now - Instant::ZERO)
            .as_millis()
            .is_multiple_of(TICK_INTERVAL.as_millis())
        {
            self.time_phase("ticks", |node, now| node.handle_tick(now, DISK_USAGE));
            let reports = std::mem::take(&mut self.reports);
            self.time_phase("reports", |node, now| node.handle_reports(now, &reports));
        }
        let (actions, responses) = self.time_phase("writes", |node, now| {
            if node.poll_write_batch().is_some() {
                node.handle_write_synced(now, DISK_USAGE);
            }
            let actions = Vec::from_iter(std::iter::from_fn(|| node.poll_action()));
            (
                actions,
                Vec::from_iter(std::iter::from_fn(|| node.poll_responses())),
            )
        });
        self.node.release_read_backlogs(|_| false);
        for action in &actions {
            if let Action::Read { task, plan } = action {
                let (task, data) = (*task, vec![0; plan.get_byte_count() as usize]);
                let result = Ok(data.into());
                self.time_phase("reads", |node, now| {
                    node.handle_completion(now, Completion::Read { task, result })
                });
            }
        }
        for peer in [NodeId(1), NodeId(2)] {
            self.reports
                .extend(actions.iter().filter_map(|action| match *action {
                    Action::PublishProgress(timeline, progress) => Some(Report {
                        timeline,
                        node: peer,
                        role: NodeRole::LogNode,
                        progress,
                    }),
                    _ => None,
                }));
        }
        for response in responses.into_iter().flat_map(|(_, responses)| responses) {
            let Response::Reply { timeline, body } = response else {
                continue;
            };
            match body {
                ReplyBody::Flushed(flushed) => {
                    self.commit_lsns[timeline.low as usize] = flushed.flush_lsn;
                    self.acknowledged_timelines.push(timeline);
                }
                ReplyBody::Data(chunk) => {
                    self.streamed_bytes += chunk.data.len() as u64;
                    self.uncredited_bytes += chunk.data.len() as u64;
                }
                ReplyBody::Refused(refused) => panic!("timeline {timeline}: {refused:?}"),
                _ => {}
            }
        }
    }

    /// Appends a record to each of `timelines`, and announces the other new commits.
    fn append_records(&mut self, timelines: impl Iterator<Item = TimelineId>) {
        let mut end_lsns = BTreeMap::new();
        let mut requests = VecDeque::new();
        let build_append = |timeline: TimelineId, lsn, data| {
            let (membership_version, commit_lsn) =
                (MEMBERSHIP_VERSION, self.commit_lsns[timeline.low as usize]);
            let body = RequestBody::Append(Append {
                membership_version,
                term: TERM,
                lsn,
                commit_lsn,
                data,
            });
            Request { timeline, body }
        };
        for timeline in timelines {
            let lsn = end_lsns
                .entry(timeline)
                .or_insert(self.commit_lsns[timeline.low as usize]);
            requests.push_back(build_append(timeline, *lsn, self.record.clone()));
            *lsn = *lsn + self.record.len() as u64;
        }
        for timeline in self.acknowledged_timelines.drain(..) {
            if !end_lsns.contains_key(&timeline) {
                requests.push_front(build_append(
                    timeline,
                    self.commit_lsns[timeline.low as usize],
                    Bytes::new(),
                ));
            }
        }
        self.send_requests(WRITER, requests.into());
        self.finish_step();
    }
}

fn main() {
    let arguments = Arguments::parse();
    let mut random = SmallRng::seed_from_u64(1);
    let mut weights = Vec::new();
    for (timeline_share, append_share, exponent) in CLASSES {
        let count = (timeline_share * f64::from(arguments.timelines)) as u32;
        let shares = (1..=count).map(|rank| f64::from(rank).powf(-exponent));
        let scale = append_share / shares.clone().sum::<f64>();
        weights.extend(shares.map(|share| share * scale));
    }
    weights.shuffle(&mut random);
    let timelines = Vec::from_iter((1..=weights.len() as u128).map(TimelineId::from));
    let indexes = WeightedIndex::new(weights).expect("the weights are positive");

    let mut driver = Driver::start(&arguments);
    for chunk in timelines.chunks(1000) {
        driver.open_timelines(chunk);
        driver.finish_step();
    }
    driver.durations.clear();
    let steps_per_second = Duration::from_secs(1).div_duration_f64(STEP_INTERVAL) as u32;
    let (step_count, step_size) = (
        arguments.seconds * steps_per_second,
        arguments.rate / steps_per_second,
    );
    for _ in 0..step_count {
        driver.append_records((0..step_size).map(|_| timelines[random.sample(&indexes)]));
    }
    driver.append_records(std::iter::empty());

    let append_count = u64::from(step_count) * u64::from(step_size);
    assert_eq!(
        driver.streamed_bytes,
        append_count * arguments.record_bytes as u64,
        "the stream is incomplete"
    );
    let total = ("total", driver.durations.values().sum());
    for (phase, duration) in driver.durations.into_iter().chain([total]) {
        println!(
            "{phase}_ns_per_append {}",
            duration.as_nanos() / u128::from(append_count)
        );
    }
}
