//! Conversions of the values that requests and responses share.

use bytes::Bytes;
use walbroker_core::progress::{Incarnation, LeasePromise, NodeLoad};
use walbroker_core::protocol::TermPromise;
use walbroker_core::{
    ClusterId, Generation, LeaseEpoch, Lsn, MembershipVersion, NodeId, SegmentIndex, ShardId,
    StreamEpoch, TenantId, Term, TermHistory, TermStart, TimelineId, WriterId,
};

use super::{Convert, MalformedMessage};
use crate::v1;

impl<Wire, T: Convert<Wire>> Convert<Option<Wire>> for Option<T> {
    fn into_wire(self) -> Option<Wire> {
        self.map(T::into_wire)
    }

    fn from_wire(wire: Option<Wire>) -> Result<Self, MalformedMessage> {
        wire.map(T::from_wire).transpose()
    }
}

impl<Wire, T: Convert<Wire>> Convert<Box<Wire>> for Box<T> {
    fn into_wire(self) -> Box<Wire> {
        Box::new(T::into_wire(*self))
    }

    fn from_wire(wire: Box<Wire>) -> Result<Self, MalformedMessage> {
        T::from_wire(*wire).map(Box::new)
    }
}

impl<Wire, T: Convert<Wire>> Convert<Vec<Wire>> for Vec<T> {
    fn into_wire(self) -> Vec<Wire> {
        self.into_iter().map(T::into_wire).collect()
    }

    fn from_wire(wire: Vec<Wire>) -> Result<Self, MalformedMessage> {
        wire.into_iter().map(T::from_wire).collect()
    }
}

macro_rules! convert_integers {
    ($($core:ident => $wire:ty),*) => {$(
        convert_with!($core => $wire, |value| value.0, |wire| Self(wire));
    )*};
}

convert_integers! {
    Lsn => u64, SegmentIndex => u64, Term => u64, LeaseEpoch => u64, Generation => u64, WriterId => u64,
    MembershipVersion => u32, NodeId => u32, ShardId => u32, TenantId => u32
}

macro_rules! convert_infallible {
    ($($core:ty => $wire:ty),*) => {$(
        convert_with!($core => $wire, |value| value.into(), |wire| wire.into());
    )*};
}

convert_infallible! {
    bool => bool, u32 => u32, u64 => u64, Bytes => Bytes,
    TimelineId => v1::Id, ClusterId => v1::Id, NodeLoad => v1::NodeLoad
}
convert_required!(TimelineId => v1::Id);
convert_required!(ClusterId => v1::Id);
convert_required!(NodeLoad => v1::NodeLoad);

convert_required!(Term => u64);

convert_structs! {
    StreamEpoch => v1::LogStreamEpoch { claim, counter }
    Incarnation => v1::LogIncarnation { generation, boot_count }
    TermStart => v1::LogTermStart { term, lsn }
    TermPromise => v1::LogTermPromise { term, writer }
    LeasePromise => v1::LogLeasePromise { epoch, holder }
}

convert_with! {
    TermHistory => Vec<v1::LogTermStart>,
    |history| history.as_slice().to_vec().into_wire(),
    |wire| Self::from_entries(Vec::from_wire(wire)?).ok_or(MalformedMessage::UnorderedHistory)?
}

convert_with! {
    (NodeId, Generation) => v1::LogNodeGeneration,
    |(NodeId(node), Generation(generation))| v1::LogNodeGeneration { node, generation },
    |wire| (NodeId(wire.node), Generation(wire.generation))
}
