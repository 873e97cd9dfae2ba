//! Conversions of the messages that compare groups of hibernating replicas.

use walbroker_core::protocol::{
    CompareRange, GroupRange, KeyRange, RangeCompared, RangeDifference,
};
use walbroker_core::rules::{Digest, GroupStatus};
use walbroker_core::{NodeId, TimelineId};

use super::{Convert, MalformedMessage};
use crate::v1::log_response::range_compared;
use crate::v1::{self, log_request, log_response};

convert_structs! {
    CompareRange => log_request::CompareRange { target, digest }
    RangeCompared => log_response::RangeCompared { target, status, difference }
    GroupStatus => range_compared::Status { is_verified, exclusion, state_transfer }
}

convert_with! {
    Digest => v1::Id,
    |digest| TimelineId::from(digest.0).into_wire(),
    |wire| Self(TimelineId::from_wire(wire)?.into())
}
convert_required!(Digest => v1::Id);

convert_with! {
    Vec<Digest> => range_compared::Digests,
    |digests| range_compared::Digests { entries: digests.into_wire() },
    |wire| Self::from_wire(wire.entries)?
}
convert_variants! {
    RangeDifference => range_compared::Difference { unit: Equal, Large; tuple: Digests }
}

convert_with! {
    GroupRange => v1::LogGroupRange,
    |target| v1::LogGroupRange {
        members: target.members.map(|node| node.0).into(),
        comparison_id: target.comparison_id,
        first_key: *target.range.get_keys().start(),
        bit_count: target.range.get_bit_count(),
    },
    |wire| {
        let members = <[u32; 3]>::try_from(wire.members).ok();
        let (members, range) = members
            .zip(KeyRange::new(wire.first_key, wire.bit_count))
            .ok_or(MalformedMessage::InvalidGroupRange)?;
        Self { members: members.map(NodeId), comparison_id: wire.comparison_id, range }
    }
}
convert_required!(GroupRange => v1::LogGroupRange);
