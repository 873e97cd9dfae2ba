//! The stored form of the standard types and of this crate's types.

use std::ops::Range;

use prost::encoding::encode_varint;

use super::{DecodeError, Field, Payload, Value, WireType, take_field, take_packed};
use crate::progress::{LeasePromise, NodeRole};
use crate::protocol::TermPromise;
use crate::rules::{Acceptor, Exclusion, UnverifiedCause};
use crate::storage::TailId;
use crate::{
    BatchId, CatalogVersion, ClusterId, ConsumerSpec, Generation, LeaseEpoch, Lsn, Membership,
    MembershipVersion, NodeId, Replacement, SegmentSize, ShardId, TenantId, Term, TermHistory,
    TermStart, TimelineId, WriterId, define_enumeration, define_message,
};

define_message!(Membership { version = 1, members = 2, replacement = 3 });
define_message!(Replacement { leaving = 1, joining = 2 });
define_message!(TermPromise { term = 1, writer = 2 });
define_message!(LeasePromise { epoch = 1, holder = 2 });
define_message!(Exclusion { node = 1, generation = 2, partner = 3 });
define_message!(TailId { generation = 1, boot_count = 2, sequence = 3 });
define_message!(Range<Lsn> { start = 1, end = 2 });
define_message!(
    Acceptor { promise = 1, writer_promise = 2, history = 3, commit_lsn = 4, opened_term = 5 }
    unstored {  end_lsn }
);
define_enumeration!(NodeRole { LogNode = 0, PageServer = 1 });
define_enumeration!(UnverifiedCause { DiskUnverified = 0, Joining = 1, Rebooted = 2, Torn = 3 });

macro_rules! define_varint {
    ($($name:ty: $to_integer:expr, $from_integer:expr;)*) => {$(
        impl Value for $name {
            const WIRE_TYPE: WireType = WireType::Varint;

            #[inline]
            fn encode_value(&self, output: &mut Vec<u8>) {
                encode_varint(u64::from($to_integer(*self)), output);
            }

            #[inline]
            fn decode_value(payload: Payload<'_>) -> Result<Self, DecodeError> {
                payload.to_integer().and_then($from_integer)
            }
        }
    )*};
    ($($name:ident),*) => {
        define_varint!($($name: |value: Self| value.0, |value| Ok(Self(value));)*);
    };
}

define_varint! {
    u64: u64::from, Ok;
    u32: u32::from, Ok;
    bool: u8::from, decode_bool;
    SegmentSize: |size: Self| size.to_bytes().ilog2(), decode_segment_size;
    ConsumerSpec: encode_consumer, decode_consumer;
}
define_varint!(CatalogVersion, Generation, LeaseEpoch, Lsn, Term, WriterId);
define_varint!(MembershipVersion, NodeId, ShardId, TenantId);

fn decode_bool(value: u8) -> Result<bool, DecodeError> {
    (value <= 1)
        .then_some(value == 1)
        .ok_or(DecodeError::Expected("0 or 1"))
}

fn decode_segment_size(exponent: u32) -> Result<SegmentSize, DecodeError> {
    let size = 1u64.checked_shl(exponent).map(SegmentSize::try_from);
    size.and_then(Result::ok)
        .ok_or(DecodeError::Expected("the exponent of a segment size"))
}

/// The lowest bit marks a shard. An external id is incremented, so that no consumer is zero.
fn encode_consumer(consumer: ConsumerSpec) -> u64 {
    match consumer {
        ConsumerSpec::Shard(shard) => u64::from(shard.0) << 1 | 1,
        ConsumerSpec::External(node) => u64::from(node.0.wrapping_add(1)) << 1,
    }
}

fn decode_consumer(value: u64) -> Result<ConsumerSpec, DecodeError> {
    let id: u32 = Payload::Varint(value >> 1).to_integer()?;
    Ok(match value & 1 {
        1 => ConsumerSpec::Shard(ShardId(id)),
        _ => ConsumerSpec::External(NodeId(id.wrapping_sub(1))),
    })
}

macro_rules! define_wide_id {
    ($($name:ty),*) => {$(
        /// Big-endian, so that the bytes sort like the ids.
        impl Value for $name {
            #[inline]
            fn encode_value(&self, output: &mut Vec<u8>) {
                output.extend(u128::from(*self).to_be_bytes());
            }

            #[inline]
            fn decode_value(payload: Payload<'_>) -> Result<Self, DecodeError> {
                let bytes = payload.to_bytes()?.try_into();
                let bytes = bytes.map_err(|_| DecodeError::Expected("an id of 16 bytes"))?;
                Ok(Self::from(u128::from_be_bytes(bytes)))
            }
        }
    )*};
}

define_wide_id!(u128, BatchId, ClusterId, TimelineId);

impl Value for Vec<u8> {
    fn encode_value(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }

    fn decode_value(payload: Payload<'_>) -> Result<Self, DecodeError> {
        payload.to_bytes().map(<[u8]>::to_vec)
    }
}

impl Value for String {
    fn encode_value(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.as_bytes());
    }

    fn decode_value(payload: Payload<'_>) -> Result<Self, DecodeError> {
        Self::from_utf8(Vec::decode_value(payload)?).map_err(|_| DecodeError::Expected("UTF-8"))
    }
}

/// A message without fields.
impl Value for () {
    fn encode_value(&self, _: &mut Vec<u8>) {}

    fn decode_value(payload: Payload<'_>) -> Result<Self, DecodeError> {
        let is_empty = payload.to_bytes()?.is_empty();
        is_empty
            .then_some(())
            .ok_or(DecodeError::Expected("an empty message"))
    }
}

/// An entry of a protobuf map.
impl<K: Field, V: Field> Value for (K, V) {
    fn encode_value(&self, output: &mut Vec<u8>) {
        self.0.encode_field(1, output);
        self.1.encode_field(2, output);
    }

    fn decode_value(payload: Payload<'_>) -> Result<Self, DecodeError> {
        let (mut key, mut value, mut input) = (None, None, payload.to_bytes()?);
        while !input.is_empty() {
            match take_field(&mut input)? {
                (1, payload) => key = Some(K::decode_field(key, payload)?),
                (2, payload) => value = Some(V::decode_field(value, payload)?),
                (tag, _) => {
                    let (type_name, tag) = ("a map entry", tag.into());
                    return Err(DecodeError::UnknownTag { type_name, tag });
                }
            }
        }
        Ok((
            key.map_or_else(|| K::decode_field(None, Payload::Absent), Ok)?,
            value.map_or_else(|| V::decode_field(None, Payload::Absent), Ok)?,
        ))
    }
}

/// Packed varints.
impl Value for [NodeId; 3] {
    fn encode_value(&self, output: &mut Vec<u8>) {
        self.iter().for_each(|node| node.encode_value(output));
    }

    fn decode_value(payload: Payload<'_>) -> Result<Self, DecodeError> {
        let input = &mut payload.to_bytes()?;
        let members = [
            take_packed(input)?,
            take_packed(input)?,
            take_packed(input)?,
        ];
        input
            .is_empty()
            .then_some(members)
            .ok_or(DecodeError::Expected("3 members"))
    }
}

/// Packed varints: each entry's term and LSN.
impl Value for TermHistory {
    fn encode_value(&self, output: &mut Vec<u8>) {
        for TermStart { term, lsn } in self.as_slice() {
            term.encode_value(output);
            lsn.encode_value(output);
        }
    }

    fn decode_value(payload: Payload<'_>) -> Result<Self, DecodeError> {
        let (input, mut entries) = (
            &mut payload.to_bytes()?,
            smallvec::SmallVec::<[_; 2]>::new(),
        );
        while !input.is_empty() {
            let (term, lsn) = (take_packed(input)?, take_packed(input)?);
            entries.push(TermStart { term, lsn });
        }
        Self::from_entries(entries).ok_or(DecodeError::Expected("increasing terms and LSNs"))
    }
}
