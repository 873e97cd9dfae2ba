use std::collections::BTreeMap;

use prost::Message;

use super::*;
use crate::progress::NodeRole;
use crate::{ConsumerSpec, Lsn, NodeId, SegmentSize, ShardId, TimelineId};

#[derive(Debug, PartialEq)]
struct Sample {
    lsn: Lsn,
    holder: Option<NodeId>,
    names: Vec<String>,
    positions: BTreeMap<String, Lsn>,
    role: NodeRole,
    timeline: Option<TimelineId>,
}
define_message!(Sample { lsn = 1, holder = 2, names = 3, positions = 4, role = 5, timeline = 300 });

#[derive(PartialEq, Message)]
struct GeneratedSample {
    #[prost(uint64, tag = 1)]
    lsn: u64,
    #[prost(uint32, optional, tag = 2)]
    holder: Option<u32>,
    #[prost(string, repeated, tag = 3)]
    names: Vec<String>,
    #[prost(btree_map = "string, uint64", tag = 4)]
    positions: BTreeMap<String, u64>,
    #[prost(uint32, tag = 5)]
    role: u32,
    #[prost(bool, tag = 6)]
    later_field: bool,
    #[prost(bytes, optional, tag = 300)]
    timeline: Option<Vec<u8>>,
}

fn encode_to_vec(value: &impl Value) -> Vec<u8> {
    let mut encoded = Vec::new();
    value.encode_value(&mut encoded);
    encoded
}

#[test]
fn encoding_equals_that_of_prost() {
    // The lengths take 1, 2 and 3 bytes.
    for (number, name_bytes) in [(0, 0), (1, 127), (128, 128), (u64::MAX, 1 << 14)] {
        let name = "n".repeat(name_bytes);
        let sample = Sample {
            lsn: Lsn(number),
            holder: Some(NodeId(number as u32)),
            names: vec![name.clone(), String::new()],
            positions: [(name.clone(), Lsn(number))].into(),
            role: NodeRole::PageServer,
            timeline: Some(u128::from(number).into()),
        };
        let generated = GeneratedSample {
            lsn: number,
            holder: Some(number as u32),
            names: sample.names.clone(),
            positions: [(name, number)].into(),
            role: 1,
            later_field: false,
            timeline: Some(u128::from(number).to_be_bytes().into()),
        };
        let encoded = encode_to_vec(&sample);
        assert_eq!(encoded, generated.encode_to_vec());
        assert_eq!(Sample::decode_message(&encoded), Ok(sample));
    }
}

#[test]
fn unknown_field_and_unknown_variant_are_refused() {
    for (later_field, role, expected) in [
        (true, 0, "Sample has the unknown tag 6"),
        (false, 2, "NodeRole has the unknown tag 2"),
    ] {
        let generated = GeneratedSample {
            later_field,
            role,
            ..GeneratedSample::default()
        };
        let error = Sample::decode_message(&generated.encode_to_vec()).unwrap_err();
        assert_eq!(error.to_string(), expected);
    }
}

#[test]
fn malformed_message_is_refused() {
    let truncated_string = [0x1a, 2, b'a'];
    let bytes_instead_of_varint = [0x0a, 1, 0];
    let node_id_above_32_bits = [0x10, 0x80, 0x80, 0x80, 0x80, 0x10];
    let short_id = [0xe2, 0x12, 1, 0];
    for encoded in [
        &truncated_string[..],
        &bytes_instead_of_varint,
        &node_id_above_32_bits,
        &short_id,
    ] {
        assert!(Sample::decode_message(encoded).is_err(), "{encoded:?}");
    }
    for exponent in [0, 9, 27, 64] {
        assert!(SegmentSize::decode_value(Payload::Varint(exponent)).is_err());
    }
}

#[test]
fn every_kind_of_consumer_is_restored() {
    for id in [0, 1, u32::MAX - 1, u32::MAX] {
        let shard = ConsumerSpec::Shard(ShardId(id));
        for consumer in [shard, ConsumerSpec::External(NodeId(id))] {
            assert_eq!(
                take_packed(&mut &encode_to_vec(&consumer)[..]),
                Ok(consumer)
            );
        }
    }
}
