//! Properties of the conversions and batching of `log.proto`.

use std::collections::VecDeque;
use std::fmt::Debug;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use prost::Message;
use walbroker_core::progress::{Incarnation, LeasePromise, NodeLoad, Progress};
use walbroker_core::protocol::*;
use walbroker_core::rules::{Digest, Exclusion, GroupStatus};
use walbroker_core::*;
use walbroker_proto::log::{
    BatchItem, Convert, FrameEncoding, FrameItem, MAX_MESSAGE_BYTES, MalformedMessage,
    decode_frames, encode_frames, encode_frames_as, take_batch,
};
use walbroker_proto::v1;

const ENCODINGS: [FrameEncoding; 3] = [
    FrameEncoding::Fixed,
    FrameEncoding::Packed,
    FrameEncoding::Compressed,
];

/// Fills one message of every kind from the same few numbers.
#[derive(Debug)]
struct Samples {
    numbers: [u64; 6],
    data: Bytes,
}

fn generate_samples() -> impl Strategy<Value = Samples> {
    let number = prop_oneof![0..4u64, any::<u64>()];
    let numbers = prop_oneof![9 => prop::array::uniform6(number), 1 => Just([u64::MAX; 6])];
    (numbers, any::<Vec<u8>>()).prop_map(|(numbers, data)| Samples {
        numbers,
        data: data.into(),
    })
}

impl Samples {
    fn get_flag(&self, index: usize) -> bool {
        self.numbers[index] % 2 == 1
    }

    fn build_state(&self) -> ReplicaState {
        let [
            flush_lsn,
            commit_lsn,
            uploaded_lsn,
            page_durable_lsn,
            start_lsn,
            witnessed_lsn,
        ] = self.numbers.map(Lsn);
        let [claim, counter, term, epoch, writer, node] = self.numbers;
        let lease = LeasePromise {
            epoch: LeaseEpoch(epoch),
            holder: self.get_flag(0).then_some(NodeId(node as u32)),
        };
        let (term, is_verified) = (Term(term), self.get_flag(1));
        ReplicaState {
            progress: Progress {
                flush_lsn,
                commit_lsn,
                uploaded_lsn,
                page_durable_lsn,
                start_lsn,
                term,
                lease,
                is_verified,
            },
            membership_version: MembershipVersion(epoch as u32),
            has_writer: self.get_flag(2).then_some(self.get_flag(1)),
            catalog_version: self.get_flag(2).then_some(epoch),
            history: TermHistory::default()
                .start_term(Term(0), start_lsn)
                .start_term(term.next(), flush_lsn),
            promise: TermPromise {
                term,
                writer: self.get_flag(2).then_some(WriterId(writer)),
            },
            writer_promise: TermPromise {
                term: Term(claim),
                writer: Some(WriterId(counter)),
            },
            witnessed_lsn,
            stream_epoch: StreamEpoch { claim, counter },
            external_consumer: self.get_flag(2).then_some(NodeId(node as u32)),
            is_streaming: self.get_flag(3),
            is_writer_active: self.get_flag(4),
            grant_remaining_millis: self.get_flag(3).then_some(counter as u32),
            exclusion: self.get_flag(1).then_some(Exclusion {
                node: NodeId(node as u32),
                generation: Generation(claim),
                partner: NodeId(epoch as u32),
            }),
            takeover: self.get_flag(0).then_some(Exclusion {
                node: NodeId(epoch as u32),
                generation: Generation(counter),
                partner: NodeId(node as u32),
            }),
            is_empty_after_loss: self.get_flag(1),
            partial_start_lsn: Lsn(claim),
            partial_end_lsn: Lsn(counter),
            stored_lsn: Lsn(counter),
            archived_lsn: Lsn(claim),
            opened_term: Term(self.numbers[0]),
            alarm: [Some(Alarm::LogLost), Some(Alarm::SegmentMismatch), None][(node % 3) as usize],
        }
    }

    fn build_incarnation(&self) -> Incarnation {
        Incarnation {
            generation: Generation(self.numbers[0]),
            boot_count: self.numbers[1],
        }
    }

    fn build_timeline(&self) -> TimelineId {
        TimelineId {
            high: self.numbers[4],
            low: self.numbers[5],
        }
    }

    fn build_group_range(&self) -> GroupRange {
        let [first, second, third, ..] = self.numbers;
        GroupRange {
            members: [first, second, third].map(|number| NodeId(number as u32)),
            comparison_id: first,
            range: KeyRange::new(second << 8, 56).unwrap(),
        }
    }

    fn build_comparison_replies(&self) -> [ReplyBody; 3] {
        let state = self.build_state();
        let digests = vec![Digest(self.build_timeline().into()); MAX_LISTED_DIGEST_COUNT];
        [
            RangeDifference::Equal,
            RangeDifference::Large,
            RangeDifference::Digests(digests),
        ]
        .map(|difference| {
            ReplyBody::RangeCompared(Box::new(RangeCompared {
                target: self.build_group_range(),
                status: GroupStatus {
                    is_verified: self.get_flag(0),
                    exclusion: state.exclusion,
                    state_transfer: state.takeover,
                },
                difference,
            }))
        })
    }

    fn build_requests(&self) -> Vec<Request> {
        let ReplicaState {
            membership_version,
            history,
            stream_epoch: epoch,
            progress,
            ..
        } = self.build_state();
        let Progress {
            flush_lsn: lsn,
            commit_lsn,
            term,
            lease,
            ..
        } = progress;
        let (request_id, writer, max_bytes) = (
            self.numbers[5],
            WriterId(self.numbers[4]),
            self.numbers[2] as u32,
        );
        let (candidacy, data) = (Candidacy::Reopen(term), self.data.clone());
        let append = Append {
            membership_version,
            term,
            lsn,
            commit_lsn,
            data,
        };
        let bodies = [
            RequestBody::Vote(Vote {
                membership_version,
                term,
                writer,
                candidacy: Candidacy::Open,
            }),
            RequestBody::Vote(Vote {
                membership_version,
                term,
                writer,
                candidacy: Candidacy::TailRecovery,
            }),
            RequestBody::Elected(Box::new(Elected {
                membership_version,
                writer,
                candidacy,
                history: history.clone(),
            })),
            RequestBody::Append(append.clone()),
            RequestBody::Backfill(append),
            RequestBody::Subscribe(Subscribe {
                epoch,
                lsn,
                term,
                max_copy_rate: Some(lsn.0 as u32).filter(|rate| rate % 2 == 0),
                is_read_only: true,
                consumer_version: 7,
            }),
            RequestBody::Unsubscribe(epoch),
            RequestBody::Credit(request_id),
            RequestBody::Recover(term),
            RequestBody::GetState,
            RequestBody::Read(Read {
                request_id,
                lsn,
                max_bytes,
            }),
            RequestBody::Fetch(Box::new(Fetch {
                history,
                commit_lsn,
                end_lsn: lsn,
                max_bytes,
            })),
            RequestBody::Lease(LeaseRequest {
                request_id,
                membership_version,
                epoch: lease.epoch,
                is_probe: self.get_flag(0),
                is_renewal: self.get_flag(1),
                incarnation: self.build_incarnation(),
            }),
            RequestBody::Reserve(Reserve {
                first_end_lsn: lsn,
                membership_version,
                term,
                lsn,
                end_lsn: commit_lsn,
            }),
            RequestBody::Uploaded(lsn),
            RequestBody::Trimmed(lsn),
            RequestBody::Durable(lsn),
            RequestBody::WatchShard(ShardId(self.numbers[0] as u32)),
            RequestBody::CompareRange(Box::new(CompareRange {
                target: self.build_group_range(),
                digest: Digest(self.build_timeline().into()),
            })),
            RequestBody::Forwarded(self.data.clone()),
            RequestBody::ReportIngestion(Box::new(self.build_ingestion_report())),
            RequestBody::GetIngestion,
        ];
        let timeline = self.build_timeline();
        bodies.map(|body| Request { timeline, body }).into()
    }

    fn build_ingestion_report(&self) -> IngestionReport {
        let error = String::from_utf8_lossy(&self.data).into_owned();
        IngestionReport {
            gateway: self.get_flag(0).then_some(NodeId(self.numbers[1] as u32)),
            condition: match self.numbers[2] % 4 {
                0 => IngestionCondition::Streaming(self.numbers[0]),
                1 => IngestionCondition::Unreachable(error),
                2 => IngestionCondition::Down(error),
                _ => IngestionCondition::Failed(error),
            },
        }
    }

    fn build_refusals(&self) -> Vec<Refusal> {
        let ReplicaState {
            membership_version: version,
            writer_promise,
            stream_epoch,
            progress,
            ..
        } = self.build_state();
        let Progress {
            flush_lsn: lsn,
            commit_lsn,
            start_lsn,
            term,
            ..
        } = progress;
        let [retained_bytes, limit_bytes, byte_count, ..] = self.numbers;
        let blocker = [
            TrimBlocker::IncompleteSegment,
            TrimBlocker::Upload,
            TrimBlocker::Checkpoint,
        ][(byte_count % 3) as usize];
        let replacement = self.get_flag(0).then_some(Replacement {
            leaving: NodeId(2),
            joining: NodeId(4),
        });
        let cause = String::from_utf8_lossy(&self.data);
        vec![
            Refusal::UnknownTimeline,
            Refusal::PermissionDenied,
            Refusal::UntrustedTenant(TenantId(7)),
            Refusal::Unverified,
            Refusal::Hibernating,
            Refusal::StaleMembership(Membership {
                version,
                members: [3, 0, 2].map(NodeId),
                replacement,
            }),
            Refusal::StaleTerm {
                promised_term: term,
                writer_promise,
            },
            Refusal::NotElected,
            Refusal::LsnGap {
                lsn,
                end_lsn: commit_lsn,
            },
            Refusal::Backpressure,
            Refusal::RateLimited {
                tenant: walbroker_core::TenantId(7),
                bytes_per_second: 1 << 40,
            },
            Refusal::TooLarge { byte_count },
            Refusal::Malformed(cause.to_string()),
            Refusal::RetentionExceeded {
                retained_bytes,
                limit_bytes,
                blocker,
                cause: (retained_bytes % 2 == 1).then(|| cause.to_string().into()),
            },
            Refusal::StaleEpoch(stream_epoch),
            Refusal::Behind { term, commit_lsn },
            Refusal::BeforeStart { start_lsn },
            Refusal::Unavailable(cause.to_string()),
        ]
    }

    fn build_responses(&self) -> Vec<Response> {
        let state = self.build_state();
        let ReplicaState {
            membership_version,
            stream_epoch: epoch,
            ..
        } = state;
        let Progress {
            flush_lsn: lsn,
            commit_lsn,
            uploaded_lsn,
            term,
            lease: promise,
            ..
        } = state.progress;
        let (request_id, data, timeline) = (self.numbers[5], &self.data, self.build_timeline());
        let tags = [
            RequestTag::Write(term),
            RequestTag::Stream(epoch),
            RequestTag::Read(request_id),
            RequestTag::GetState,
            RequestTag::Fetch,
            RequestTag::Other,
        ];
        let refusals = self
            .build_refusals()
            .into_iter()
            .zip(tags.into_iter().cycle());
        let bodies = [
            ReplyBody::Voted(Box::new(state.clone())),
            ReplyBody::State(Box::new(state.clone())),
            ReplyBody::Ingestion(Box::new(IngestionStatus {
                state: [
                    IngestionState::Absent,
                    IngestionState::Stopped,
                    IngestionState::Streaming,
                    IngestionState::Sealed,
                    IngestionState::Unknown,
                ][self.numbers[1] as usize % 5],
                commit_lsn: Lsn(self.numbers[0]),
                report: self.get_flag(1).then(|| self.build_ingestion_report()),
            })),
            ReplyBody::Reserved(Reserved {
                term,
                end_lsn: lsn,
                is_limited: self.get_flag(0),
            }),
            ReplyBody::Flushed(Flushed {
                membership_version,
                term,
                flush_lsn: lsn,
            }),
            ReplyBody::Data(StreamData {
                epoch,
                term,
                lsn,
                commit_lsn,
                data: data.clone(),
            }),
            ReplyBody::Read(ReadReply {
                request_id,
                commit_lsn,
                data: data.clone(),
            }),
            ReplyBody::FetchNeeded(Box::new(Fetch {
                history: state.history.clone(),
                commit_lsn,
                end_lsn: lsn,
                max_bytes: request_id as u32,
            })),
            ReplyBody::Fetched(Box::new(Fetched {
                state,
                lsn,
                pause_micros: request_id as u32,
                data: data.clone(),
            })),
            ReplyBody::Lease(LeaseReply {
                request_id,
                is_granted: self.get_flag(0),
                promise,
                uploaded_lsn,
                stored_segments: self.numbers.map(walbroker_core::SegmentIndex).into(),
            }),
        ];
        let [
            timeline_count,
            stream_count,
            unverified_count,
            alarm_count,
            ..,
        ] = self.numbers.map(|number| number as u32);
        let [.., disk_used_bytes, disk_budget_bytes] = self.numbers;
        let load = NodeLoad {
            timeline_count,
            stream_count,
            unverified_count,
            alarm_count,
            disk_used_bytes,
            disk_budget_bytes,
        };
        bodies
            .into_iter()
            .chain(self.build_comparison_replies())
            .chain([ReplyBody::Active, ReplyBody::Trimmed(Lsn(self.numbers[0]))])
            .chain(
                refusals
                    .map(|(refusal, tag)| ReplyBody::Refused(Box::new(Refused { tag, refusal }))),
            )
            .map(|body| Response::Reply { timeline, body })
            .chain([
                Response::Generations(
                    self.numbers
                        .map(|number| (NodeId(number as u32), Generation(number)))
                        .into(),
                ),
                Response::Credit(AppendCredit {
                    limit_cost: self.numbers[0],
                    wait_millis: self.numbers[1] as u32,
                    consumer_bytes: self.numbers[1],
                    exact_consumer_bytes: self.numbers[2],
                    is_store_slow: self.numbers[1] % 2 == 1,
                    slow_consumers: vec![
                        ConsumerSpec::Shard(ShardId(self.numbers[0] as u32)),
                        ConsumerSpec::External(NodeId(self.numbers[1] as u32)),
                    ],
                }),
                Response::PeerStatus(Box::new(PeerStatus {
                    stored_generation: Generation(self.numbers[0]),
                    responsive_nodes: self.numbers.map(|number| NodeId(number as u32)).into(),
                    silent_nodes: vec![NodeId(self.numbers[1] as u32)],
                    suspect_nodes: vec![NodeId(self.numbers[0] as u32)],
                })),
                Response::Heartbeat(Heartbeat {
                    load,
                    is_draining: self.get_flag(0),
                    incarnation: self.build_incarnation(),
                    is_recovering: self.get_flag(1),
                    is_idle: self.get_flag(2),
                    upload_limit: self.get_flag(2).then_some(
                        walbroker_core::protocol::UploadLimit {
                            backlog_bytes: 1 << 40,
                            upload_millis: 7,
                        },
                    ),
                }),
            ])
            .collect()
    }
}

trait TestItem: BatchItem<Batch: Message + Default> + FrameItem + Clone + Debug + PartialEq {}
impl TestItem for Request {}
impl TestItem for Response {}

/// The frames arrive in parts of `part_bytes`, as TCP may deliver them.
fn assert_frames_round_trip<T: TestItem>(items: &[T], part_bytes: usize) {
    for frames in ENCODINGS.map(|encoding| encode_frames_as(items.to_vec(), encoding)) {
        let (mut input, mut decoded) = (Vec::new(), Vec::<T>::new());
        for part in frames.chunks(part_bytes) {
            input.extend(part);
            decode_frames(&mut input, &mut decoded).unwrap();
        }
        assert!(input.is_empty() && decoded == items);
    }
}

fn assert_round_trip<T: TestItem>(items: Vec<T>) {
    assert_frames_round_trip(&items, 61);
    for item in &items {
        let byte_count = T::encode_batch([item.clone()].into_iter()).encoded_len();
        assert!(
            byte_count <= item.get_size_bound(),
            "{item:?} has {byte_count} bytes"
        );
    }
    let (mut queue, mut decoded) = (VecDeque::from(items.clone()), Vec::new());
    while let Some((batch, _)) = take_batch(&mut queue) {
        let encoded = batch.encode_to_vec();
        assert!(encoded.len() <= MAX_MESSAGE_BYTES);
        decoded.extend(T::decode_batch(Message::decode(&encoded[..]).unwrap()).unwrap());
    }
    assert!(decoded == items);
}

/// Whatever survives the corruption must itself be a valid message.
fn decode_corrupted<T: TestItem>(items: Vec<T>, edits: &[(usize, u8)]) {
    let corrupt_bytes = |mut encoded: Vec<u8>| {
        let byte_count = encoded.len();
        for (index, byte) in edits {
            encoded[index % byte_count] = *byte;
        }
        encoded
    };
    for item in items {
        for frames in ENCODINGS.map(|encoding| encode_frames_as([item.clone()], encoding)) {
            let mut decoded = Vec::<T>::new();
            _ = decode_frames(&mut corrupt_bytes(frames), &mut decoded);
            assert_round_trip(decoded);
        }
        let encoded = corrupt_bytes(T::encode_batch([item].into_iter()).encode_to_vec());
        if let Ok(Ok(items)) = Message::decode(&encoded[..]).map(T::decode_batch) {
            assert_round_trip(items);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_message_round_trips_within_its_size_bound(samples in generate_samples()) {
        assert_round_trip(samples.build_requests());
        assert_round_trip(samples.build_responses());
    }

    #[test]
    fn corrupted_message_is_refused_or_valid(
        samples in generate_samples(),
        edits in prop::collection::vec(any::<(usize, u8)>(), 1..4),
    ) {
        decode_corrupted(samples.build_requests(), &edits);
        decode_corrupted(samples.build_responses(), &edits);
    }
}

#[test]
fn largest_chunks_are_split_below_the_message_limit() {
    let samples = Samples {
        numbers: [u64::MAX; 6],
        data: vec![b'x'; MAX_CHUNK_BYTES].into(),
    };
    assert_round_trip(vec![samples.build_requests(); 4].concat());
    let mut responses = samples.build_responses();
    responses.retain(|response| {
        !matches!(
            response,
            Response::Reply {
                body: ReplyBody::Refused(_),
                ..
            }
        )
    });
    assert_round_trip(responses);
}

#[test]
fn invalid_values_have_typed_errors() {
    let history = vec![
        v1::LogTermStart { term: 2, lsn: 0 },
        v1::LogTermStart { term: 1, lsn: 9 },
    ];
    assert_eq!(
        TermHistory::from_wire(history),
        Err(MalformedMessage::UnorderedHistory)
    );
    for members in [vec![1, 2], vec![1, 2, 1]] {
        let membership = v1::LogMembership {
            version: 1,
            members,
            replacement: None,
        };
        assert_eq!(
            Membership::from_wire(membership),
            Err(MalformedMessage::InvalidMembership)
        );
    }
    assert_eq!(
        Request::from_wire(v1::LogRequest::default()),
        Err(MalformedMessage::Missing("TimelineId"))
    );
}

/// Version 0.5.0 sends every required field, and earlier ones do not.
#[test]
fn state_or_heartbeat_of_an_unsupported_release_is_malformed() {
    let heartbeat = v1::log_response::Heartbeat {
        load: Some(v1::NodeLoad::default()),
        ..Default::default()
    };
    assert_eq!(
        Heartbeat::from_wire(heartbeat),
        Err(MalformedMessage::Missing("Incarnation"))
    );
    let state = v1::LogReplicaState {
        opened_term: None,
        ..ReplicaState::default().into_wire()
    };
    assert_eq!(
        ReplicaState::from_wire(state),
        Err(MalformedMessage::Missing("Term"))
    );
}

/// A receiver ends its session on a `oneof` variant that it does not know.
#[test]
fn every_variant_is_negotiated_or_known_to_the_first_release() {
    fn get_field_number(encode: impl FnOnce(&mut Vec<u8>)) -> u32 {
        let mut encoded = Vec::new();
        encode(&mut encoded);
        prost::encoding::decode_key(&mut &encoded[..]).unwrap().0
    }
    let samples = Samples {
        numbers: [1; 6],
        data: Bytes::new(),
    };
    for refusal in samples.build_refusals() {
        let wire: v1::LogRefusal = refusal.clone().into_wire();
        let field_number = get_field_number(|buffer| wire.reason.unwrap().encode(buffer));
        assert!(
            field_number <= 15 || refusal == Refusal::Hibernating,
            "{refusal:?}"
        );
    }
    for request in samples.build_requests() {
        let wire: v1::LogRequest = request.clone().into_wire();
        let field_number = get_field_number(|buffer| wire.body.unwrap().encode(buffer));
        let is_negotiated = matches!(
            request.body,
            RequestBody::Reserve(_)
                | RequestBody::Forwarded(_)
                | RequestBody::CompareRange(_)
                | RequestBody::WatchShard(_)
                | RequestBody::Trimmed(_)
                | RequestBody::Durable(_)
                | RequestBody::Backfill(_)
                | RequestBody::ReportIngestion(_)
                | RequestBody::GetIngestion
        );
        assert!(field_number <= 13 || is_negotiated, "{request:?}");
    }
    for response in samples.build_responses() {
        let wire: v1::LogResponse = response.clone().into_wire();
        let field_number = get_field_number(|buffer| wire.body.unwrap().encode(buffer));
        let is_negotiated = matches!(
            response,
            Response::Credit(_)
                | Response::Reply {
                    body: ReplyBody::Reserved(_)
                        | ReplyBody::RangeCompared(_)
                        | ReplyBody::Active
                        | ReplyBody::Ingestion(_),
                    ..
                }
        );
        assert!(field_number <= 11 || is_negotiated, "{response:?}");
    }
}

#[test]
fn packed_frames_halve_the_header_of_an_append_and_stay_small() {
    let append = Request {
        timeline: TimelineId::from(u128::MAX),
        body: RequestBody::Append(Append {
            membership_version: MembershipVersion(1),
            term: Term(20),
            lsn: Lsn(1 << 30),
            commit_lsn: Lsn((1 << 30) - 160),
            data: vec![7; 160].into(),
        }),
    };
    let appends = vec![append; 1000];
    assert_eq!(encode_frames(appends.clone()).len(), 1000 * (53 + 160));
    let frames = encode_frames_as(appends.clone(), FrameEncoding::Packed);
    assert_eq!(frames.len() / 1000, 28 + 160);
    assert!(u32::from_le_bytes(*frames.first_chunk().unwrap()) < 5000);
    assert_frames_round_trip(&appends, 1400);
}

#[test]
fn compression_shrinks_repetitive_appends_and_refuses_a_large_expansion() {
    let build_append = |data: Vec<u8>| Request {
        timeline: TimelineId::from(1),
        body: RequestBody::Append(Append {
            membership_version: MembershipVersion(1),
            term: Term(1),
            lsn: Lsn(0),
            commit_lsn: Lsn(0),
            data: data.into(),
        }),
    };
    let build_text = |count| {
        Vec::from_iter(
            (0..count).flat_map(|index| format!("account {index} has changed;").into_bytes()),
        )
    };
    let appends = [10, 20, 300, 5, 20_000].map(|count| build_append(build_text(count)));
    let [_, packed, compressed] =
        ENCODINGS.map(|encoding| encode_frames_as(appends.clone(), encoding));
    assert!(compressed.len() < packed.len() / 3);
    assert_frames_round_trip(&appends, 1400);
    for byte_count in [1000, 4099, MAX_CHUNK_BYTES] {
        let zeros = [build_append(vec![0; byte_count])];
        let [_, packed, compressed] =
            ENCODINGS.map(|encoding| encode_frames_as(zeros.clone(), encoding));
        assert!(compressed.len() < packed.len() / 14, "{byte_count} zeros");
        assert_frames_round_trip(&zeros, 1400);
    }

    let mut only_padding = vec![7, 0, 0, 0, 6, 9, 0, 0, 0, 0, 0];
    decode_frames::<Request>(&mut only_padding, &mut Vec::new()).unwrap_err();
    let mut frame = vec![6, 0, 0, 0, 6, 0, 0, 1, 0, 0];
    let error = decode_frames::<Request>(&mut frame, &mut Vec::new()).unwrap_err();
    assert!(
        error.message().contains("65536 bytes, expected at most 80"),
        "{error}"
    );
}
