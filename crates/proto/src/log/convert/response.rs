//! Conversions of the messages from a log node.

use walbroker_catalog::ConsumerSpec;
use walbroker_core::Lsn;
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{
    Alarm, AppendCredit, Fetched, Flushed, Heartbeat, LeaseReply, PeerStatus, ReadReply,
    ReplicaState, ReplyBody, Reserved, Response, StreamData, UploadLimit,
};
use walbroker_core::rules::Exclusion;

use super::{Convert, MalformedMessage};
use crate::v1::log_response::{self, Body};
use crate::v1::{self, log_replica_state};

convert_structs! {
    Heartbeat => log_response::Heartbeat { load, is_draining, incarnation, is_recovering, is_idle, upload_limit }
    PeerStatus => log_response::PeerStatus { stored_generation, responsive_nodes, silent_nodes, suspect_nodes }
    Exclusion => v1::LogExclusion { node, generation, partner }
    UploadLimit => log_response::UploadLimit { backlog_bytes, upload_millis }
    Flushed => log_response::Flushed { term, flush_lsn, membership_version }
    AppendCredit => log_response::Credit { limit_cost, wait_millis, slow_consumers, consumer_bytes, exact_consumer_bytes, is_store_slow }
    Reserved => log_response::Reserved { term, end_lsn, is_limited }
    StreamData => log_response::Data { epoch, term, lsn, commit_lsn, data }
    ReadReply => log_response::Read { request_id, commit_lsn, data }
    Fetched => log_response::Fetched { state, lsn, data, pause_micros }
    Progress => log_replica_state::Progress {
        flush_lsn, commit_lsn, uploaded_lsn, page_durable_lsn, start_lsn, term, lease, is_verified
    }
    ReplicaState => v1::LogReplicaState {
        progress, membership_version, history, promise, writer_promise, witnessed_lsn,
        stream_epoch, is_streaming, is_writer_active, has_writer, alarm, grant_remaining_millis, exclusion,
        takeover, external_consumer,  catalog_version, opened_term, is_empty_after_loss,
        partial_start_lsn, partial_end_lsn, stored_lsn, archived_lsn
    }
}

convert_variants! {
    ConsumerSpec => log_response::consumer::Kind { unit: ; tuple: Shard, External }
}
convert_with! {
    ConsumerSpec => log_response::Consumer,
    |consumer| log_response::Consumer { kind: consumer.into_wire() },
    |wire| Self::from_wire(wire.kind)?
}

impl Convert<i32> for Option<Alarm> {
    fn into_wire(self) -> i32 {
        i32::from(match self {
            None => log_replica_state::Alarm::None,
            Some(Alarm::SegmentMismatch) => log_replica_state::Alarm::SegmentMismatch,
            Some(Alarm::LogLost) => log_replica_state::Alarm::LogLost,
        })
    }

    fn from_wire(value: i32) -> Result<Self, MalformedMessage> {
        match value.try_into() {
            Ok(log_replica_state::Alarm::None) => Ok(None),
            Ok(log_replica_state::Alarm::SegmentMismatch) => Ok(Some(Alarm::SegmentMismatch)),
            Ok(log_replica_state::Alarm::LogLost) => Ok(Some(Alarm::LogLost)),
            Err(_) => Err(MalformedMessage::UnknownEnum {
                name: "Alarm",
                value,
            }),
        }
    }
}

impl Convert<v1::LogResponse> for Response {
    #[inline]
    fn into_wire(self) -> v1::LogResponse {
        let (timeline, body) = match self {
            Self::Generations(entries) => {
                let generations = log_response::Generations {
                    entries: entries.into_wire(),
                    ..Default::default()
                };
                (None, Body::Generations(generations))
            }
            Self::PeerStatus(status) => {
                let generations = log_response::Generations {
                    peer_status: Some(status.into_wire()),
                    ..Default::default()
                };
                (None, Body::Generations(generations))
            }
            Self::Heartbeat(heartbeat) => (None, Body::Heartbeat(heartbeat.into_wire())),
            Self::Credit(credit) => (None, Body::Credit(credit.into_wire())),
            Self::Reply { timeline, body } => (timeline.into_wire(), encode_reply(body)),
        };
        v1::LogResponse {
            timeline,
            body: Some(body),
        }
    }

    #[inline]
    fn from_wire(wire: v1::LogResponse) -> Result<Self, MalformedMessage> {
        let body = match wire
            .body
            .ok_or(MalformedMessage::Missing("response body"))?
        {
            Body::Generations(inner) => {
                return match inner.peer_status {
                    Some(status) => Convert::from_wire(status).map(Self::PeerStatus),
                    None => Vec::from_wire(inner.entries).map(Self::Generations),
                };
            }
            Body::Heartbeat(inner) => return Heartbeat::from_wire(inner).map(Self::Heartbeat),
            Body::Credit(inner) => return AppendCredit::from_wire(inner).map(Self::Credit),
            Body::Reserved(inner) => ReplyBody::Reserved(Convert::from_wire(inner)?),
            Body::Voted(inner) => ReplyBody::Voted(Convert::from_wire(inner)?),
            Body::Flushed(inner) => ReplyBody::Flushed(Convert::from_wire(inner)?),
            Body::Data(inner) => ReplyBody::Data(Convert::from_wire(inner)?),
            Body::State(inner) => ReplyBody::State(Convert::from_wire(inner)?),
            Body::Read(inner) => ReplyBody::Read(Convert::from_wire(inner)?),
            Body::Fetched(inner) => ReplyBody::Fetched(Convert::from_wire(inner)?),
            Body::Lease(log_response::Lease {
                needed_fetch: Some(fetch),
                ..
            }) => ReplyBody::FetchNeeded(Convert::from_wire(fetch)?),
            Body::Lease(inner) => match inner.trimmed_lsn {
                Some(lsn) => ReplyBody::Trimmed(Lsn(lsn)),
                None => ReplyBody::Lease(LeaseReply {
                    request_id: inner.request_id,
                    is_granted: inner.is_granted,
                    promise: Convert::from_wire(inner.promise)?,
                    uploaded_lsn: Lsn(inner.uploaded_lsn),
                    stored_segments: Convert::from_wire(inner.stored_segments)?,
                }),
            },
            Body::RangeCompared(inner) => ReplyBody::RangeCompared(Convert::from_wire(inner)?),
            Body::Ingestion(inner) => ReplyBody::Ingestion(Convert::from_wire(inner)?),
            Body::Active(_) => ReplyBody::Active,
            Body::Refused(inner) => ReplyBody::Refused(Convert::from_wire(inner)?),
        };
        let timeline = Convert::from_wire(wire.timeline)?;
        Ok(Self::Reply { timeline, body })
    }
}

fn encode_lease(reply: LeaseReply, trimmed_lsn: Option<u64>) -> log_response::Lease {
    log_response::Lease {
        request_id: reply.request_id,
        is_granted: reply.is_granted,
        promise: reply.promise.into_wire(),
        uploaded_lsn: reply.uploaded_lsn.0,
        stored_segments: reply.stored_segments.into_wire(),
        trimmed_lsn,
        needed_fetch: None,
    }
}

#[inline]
fn encode_reply(body: ReplyBody) -> Body {
    match body {
        ReplyBody::Voted(inner) => Body::Voted(inner.into_wire()),
        ReplyBody::Flushed(inner) => Body::Flushed(inner.into_wire()),
        ReplyBody::Reserved(inner) => Body::Reserved(inner.into_wire()),
        ReplyBody::Data(inner) => Body::Data(inner.into_wire()),
        ReplyBody::State(inner) => Body::State(inner.into_wire()),
        ReplyBody::Read(inner) => Body::Read(inner.into_wire()),
        ReplyBody::Fetched(inner) => Body::Fetched(inner.into_wire()),
        ReplyBody::Lease(inner) => Body::Lease(encode_lease(inner, None)),
        ReplyBody::Trimmed(lsn) => Body::Lease(encode_lease(LeaseReply::default(), Some(lsn.0))),
        ReplyBody::FetchNeeded(fetch) => Body::Lease(log_response::Lease {
            needed_fetch: Some(fetch.into_wire()),
            ..encode_lease(LeaseReply::default(), None)
        }),
        ReplyBody::RangeCompared(inner) => Body::RangeCompared(inner.into_wire()),
        ReplyBody::Ingestion(inner) => Body::Ingestion(inner.into_wire()),
        ReplyBody::Active => Body::Active(v1::LogEmpty {}),
        ReplyBody::Refused(inner) => Body::Refused(inner.into_wire()),
    }
}
