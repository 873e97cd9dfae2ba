//! Writes the evidence of a valid run.
//!
//! Each timeline gets a record every 100 ms. Halfway, a second writer adopts a torn record. Log node
//! 1 uploads and streams, and one checkpoint after the load lets every replica trim.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use rayon::prelude::*;
use serde::Serialize;
use serde_json::json;
use walbroker_client_core::consumer::Chunk;
use walbroker_core::progress::Progress;
use walbroker_core::{LeaseEpoch, Lsn, NodeId, SegmentIndex, StreamEpoch, Term};
use walbroker_log_node_core::{Event, UploadOutcome};
use walbroker_page_core::{AppliedLogEncoder, PAGE_SIZE, Record, RecordDecoder};
use walbroker_remote_store::keys::format_segment_key;
use walbroker_service::EventRecord;

use crate::history::*;
use crate::load::{Plan, RecordGenerator, TimelinePlan, describe_bytes, mix_seed};
use crate::scenario::{ProcessId, Role};
use crate::store_service::{RequestMethod, RequestOutcome, RequestRecord};

pub(super) const SECOND: Micros = 1_000_000;
pub(super) const START_TIME: Micros = SECOND;
const RECORD_INTERVAL: Micros = SECOND / 10;
const COMMIT_LATENCY: Micros = 200;
const DELIVERY_DELAY: Micros = 100;
const TIMELINES_PER_SHARD: usize = 4000;
const REPLICAS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const PAGE_SERVER: NodeId = NodeId(1001);

pub(super) fn write_evidence(directory: &Path, scenario_text: &str) {
    let log_nodes = (0..).zip(REPLICAS).map(|(index, node)| {
        (
            ProcessId {
                role: Role::LogNode,
                index,
            },
            node,
        )
    });
    let mut manifest = Manifest {
        version: Manifest::VERSION,
        run_id: 5,
        scenario_text: scenario_text.to_owned(),
        is_external: false,
        nodes: log_nodes
            .chain([(
                ProcessId {
                    role: Role::PageServer,
                    index: 0,
                },
                PAGE_SERVER,
            )])
            .collect(),
        writer_indexes: Vec::new(),
    };
    let plan = manifest.build_plan().unwrap();
    manifest.writer_indexes = vec![0; plan.timelines.len()];
    manifest.write_file(directory).unwrap();
    let placements = plan.timelines.iter().map(|timeline| Placement {
        follower: None,
        timeline: timeline.index,
        replicas: REPLICAS.into(),
        page_server: Some(PAGE_SERVER),
    });
    let mut run_file = LineFile::create(&directory.join(RUN_EVENT_FILE));
    for event in [
        RunEvent::TimelinesPlaced(placements.collect()),
        RunEvent::LoadStarted { time: START_TIME },
        RunEvent::Finished(StoreUsage::default()),
    ] {
        run_file.write_event(0, event);
    }
    let shards = plan.timelines.par_chunks(TIMELINES_PER_SHARD).enumerate();
    let requests: Vec<_> = shards
        .flat_map(|(shard, timelines)| {
            write_shard(&directory.join(shard.to_string()), &plan, shard, timelines)
        })
        .collect();
    let mut request_file = LineFile::create(&directory.join("store.requests"));
    requests
        .iter()
        .for_each(|request| request_file.write_line(request));
}

struct LineFile(BufWriter<File>);

impl LineFile {
    fn create(path: &Path) -> Self {
        Self(BufWriter::new(File::create(path).unwrap()))
    }

    fn write_line(&mut self, value: &impl Serialize) {
        writeln!(self.0, "{}", serde_json::to_string(value).unwrap()).unwrap();
    }

    fn write_event(&mut self, time: Micros, event: impl Serialize) {
        self.write_line(&EventRecord {
            wall_ns: 0,
            monotonic_ns: time * 1000,
            event,
        });
    }
}

struct ShardFiles<'a> {
    plan: &'a Plan,
    end_time: Micros,
    history: HistoryWriter,
    applied: AppliedLogEncoder,
    log_node_events: [LineFile; 3],
    requests: Vec<RequestRecord>,
}

fn write_shard(
    directory: &Path,
    plan: &Plan,
    shard: usize,
    timelines: &[TimelinePlan],
) -> Vec<RequestRecord> {
    fs::create_dir(directory).unwrap();
    let mut files = ShardFiles {
        plan,
        end_time: START_TIME + to_micros(plan.scenario.duration),
        history: HistoryWriter::create(&directory.join("writer.history")).unwrap(),
        applied: AppliedLogEncoder::new(PAGE_SERVER),
        log_node_events: REPLICAS
            .map(|node| LineFile::create(&directory.join(format!("log-node-{node}.jsonl")))),
        requests: Vec::new(),
    };
    let mut positions = Vec::new();
    for timeline in timelines {
        let log = files.write_records(timeline);
        files.write_final_state(timeline, &log);
        positions.push((timeline.id, log.len()));
    }
    let mut events = LineFile::create(&directory.join("page-server-1001.jsonl"));
    events.write_event(
        0,
        json!({"event": "shard_claimed", "shard": shard, "claim": 1, "positions": []}),
    );
    events.write_event(files.end_time, json!({"event": "checkpoint_committed", "shard": shard, "claim": 1, "manifest": 2, "positions": positions}));
    files.add_put(0, format!("checkpoints/{shard}/manifests/01"), b"");
    files.add_put(
        files.end_time,
        format!("checkpoints/{shard}/manifests/02"),
        b"",
    );
    fs::write(
        directory.join("page-server-1001.applied"),
        files.applied.take_output(),
    )
    .unwrap();
    files.requests
}

impl ShardFiles<'_> {
    fn write_records(&mut self, timeline: &TimelinePlan) -> Vec<u8> {
        let (mut log, mut scratch) = (Vec::new(), [0; PAGE_SIZE]);
        let (mut time, mut applied_bytes) = (START_TIME + COMMIT_LATENCY, 0);
        for term in [Term(1), Term(2)] {
            let content_seed = mix_seed(term.0, timeline.index.into());
            let generator = RecordGenerator::new(self.plan, timeline, content_seed);
            let mut append_record = |log: &mut Vec<u8>| {
                let lsn = Lsn(log.len() as u64);
                generator
                    .iter_frames(lsn..generator.get_record_end(lsn).unwrap())
                    .for_each(|frame| frame.encode_into(&mut scratch, log));
            };
            self.history.record_observation(
                time,
                timeline.index,
                Observation::Opened {
                    term,
                    end_lsn: Lsn(log.len() as u64),
                    content_seed,
                },
            );
            for _ in 0..(self.end_time - START_TIME) / RECORD_INTERVAL / 2 {
                append_record(&mut log);
                self.write_commit(timeline, time, term, &log, applied_bytes);
                (time, applied_bytes) = (time + RECORD_INTERVAL, log.len());
            }
            if term == Term(1) {
                append_record(&mut log);
                log.pop();
            }
        }
        log
    }

    /// Records that `log` has grown from `start` bytes.
    fn write_commit(
        &mut self,
        plan: &TimelinePlan,
        time: Micros,
        term: Term,
        log: &[u8],
        start: usize,
    ) {
        let timeline = plan.id;
        self.history.record_observation(
            time,
            plan.index,
            Observation::Acknowledged {
                end_lsn: Lsn(log.len() as u64),
                latency: COMMIT_LATENCY,
            },
        );
        let chunk = Chunk {
            timeline,
            lsn: Lsn(start as u64),
            term,
            source: REPLICAS[0],
            epoch: StreamEpoch {
                claim: 1,
                counter: 1,
            },
            data: log[start..].to_vec().into(),
        };
        self.applied
            .record_chunks((time + DELIVERY_DELAY) * 1000, &[chunk]);
        let segment_bytes = plan.segment_size.to_bytes() as usize;
        for (index, data) in log
            .chunks_exact(segment_bytes)
            .enumerate()
            .skip(start / segment_bytes)
        {
            let (epoch, segment) = (LeaseEpoch(1), SegmentIndex(index as u64));
            let events = &mut self.log_node_events[0];
            events.write_event(
                time + 10,
                Event::LeaseAcquired {
                    timeline,
                    epoch,
                    segment,
                },
            );
            events.write_event(
                time + 20,
                Event::UploadStarted {
                    timeline,
                    epoch,
                    segment,
                },
            );
            events.write_event(
                time + 60,
                Event::UploadFinished {
                    timeline,
                    segment,
                    outcome: UploadOutcome::Stored,
                },
            );
            self.add_put(time + 50, format_segment_key(timeline, segment), data);
            self.history.record_observation(
                time,
                plan.index,
                Observation::FinalSegment {
                    index: segment,
                    checksum: Some(compute_checksum(data)),
                },
            );
        }
    }

    fn write_final_state(&mut self, timeline: &TimelinePlan, log: &[u8]) {
        let (time, lsn) = (self.end_time + 150, Lsn(log.len() as u64));
        let start_lsn = timeline.segment_size.round_down(lsn);
        let progress = Progress {
            flush_lsn: lsn,
            commit_lsn: lsn,
            page_durable_lsn: lsn,
            uploaded_lsn: start_lsn,
            start_lsn,
            is_verified: true,
            ..Progress::default()
        };
        for (node, events) in REPLICAS.into_iter().zip(&mut self.log_node_events) {
            events.write_event(
                time,
                Event::Trimmed {
                    timeline: timeline.id,
                    lsn: start_lsn,
                },
            );
            self.history.record_observation(
                time,
                timeline.index,
                Observation::FinalReplica {
                    node,
                    progress: Some(progress.into()),
                },
            );
        }
        let mut page = [0; PAGE_SIZE];
        RecordDecoder::default().decode_chunk(log, |record, _| {
            if let Record::Update {
                page_number: 0,
                offset,
                data,
            } = record
            {
                page[offset.into()..][..data.len()].copy_from_slice(data);
            }
        });
        for result in [
            describe_bytes(Lsn(0), log),
            ReadResult::Page {
                page_number: 0,
                min_lsn: lsn,
                lsn,
                checksum: compute_checksum(&page),
            },
        ] {
            self.history.record_observation(
                time,
                timeline.index,
                Observation::Read(Read {
                    latency: 0,
                    is_final: true,
                    result,
                }),
            );
        }
        self.history.flush_entries().unwrap();
    }

    fn add_put(&mut self, time: Micros, key: String, data: &[u8]) {
        self.requests.push(RequestRecord {
            caller: String::new(),
            method: RequestMethod::Put,
            key,
            received_nanos: time * 1000,
            completed_nanos: time * 1000,
            lag_micros: None,
            byte_count: data.len() as u64,
            content_hash: Some(compute_checksum(data).into()),
            outcome: RequestOutcome::Created,
            fault: None,
        });
    }
}
