//! Stores a list of timelines by column, in chunks that decode independently.
//!
//! A message for each timeline would repeat its tags: `journal/format-gate.md` has the sizes. In a
//! snapshot the ids ascend, within each chunk and across them.

use walbroker_core::tagged::{DecodeError, Field, Payload, Value, take_packed};
use walbroker_core::{Membership, Replacement, TenantId, TimelineId, define_message};

use crate::TimelineSpec;

/// A chunk then takes about 100 KiB, which stays in the processor's cache.
pub(super) const CHUNK_TIMELINE_COUNT: usize = 4096;
const ID_BYTES: usize = 16;

/// Selects the encodings of this module.
pub(super) enum Columns {}

/// Each column but `ids` is a sequence of varints.
#[derive(Default)]
struct TimelineChunk {
    ids: Vec<u8>,
    tenants: Vec<u8>,
    segment_sizes: Vec<u8>,
    start_lsns: Vec<u8>,
    membership_versions: Vec<u8>,
    /// Three for each timeline.
    members: Vec<u8>,
    first_uploaders: Vec<u8>,
    consumers: Vec<u8>,
    /// Each move in progress, with the index of its timeline in the chunk.
    replacements: Vec<(u32, Replacement)>,
}

define_message!(TimelineChunk {
    ids = 1,
    tenants = 2,
    segment_sizes = 3,
    start_lsns = 4,
    membership_versions = 5,
    members = 6,
    first_uploaders = 7,
    consumers = 8,
    replacements = 9,
});

impl TimelineChunk {
    fn from_specs(specs: &[TimelineSpec]) -> Self {
        let mut chunk = Self::default();
        for (index, spec) in (0..).zip(specs) {
            spec.id.encode_value(&mut chunk.ids);
            spec.tenant.encode_value(&mut chunk.tenants);
            spec.segment_size.encode_value(&mut chunk.segment_sizes);
            spec.start_lsn.encode_value(&mut chunk.start_lsns);
            spec.first_uploader.encode_value(&mut chunk.first_uploaders);
            spec.consumer.encode_value(&mut chunk.consumers);
            let Membership {
                version,
                members,
                replacement,
            } = spec.membership;
            version.encode_value(&mut chunk.membership_versions);
            members.encode_value(&mut chunk.members);
            let indexed_replacement = replacement.map(|replacement| (index, replacement));
            chunk.replacements.extend(indexed_replacement);
        }
        chunk
    }

    fn append_specs(&self, specs: &mut Vec<TimelineSpec>) -> Result<(), DecodeError> {
        let mut columns = [
            &self.tenants,
            &self.segment_sizes,
            &self.start_lsns,
            &self.membership_versions,
            &self.members,
            &self.first_uploaders,
            &self.consumers,
        ]
        .map(Vec::as_slice);
        let [
            tenants,
            segment_sizes,
            start_lsns,
            versions,
            members,
            uploaders,
            consumers,
        ] = &mut columns;
        let first_index = specs.len();
        for id in self.ids.chunks(ID_BYTES) {
            specs.push(TimelineSpec {
                id: TimelineId::decode_message(id)?,
                tenant: take_packed(tenants)?,
                segment_size: take_packed(segment_sizes)?,
                start_lsn: take_packed(start_lsns)?,
                membership: Membership {
                    version: take_packed(versions)?,
                    members: [
                        take_packed(members)?,
                        take_packed(members)?,
                        take_packed(members)?,
                    ],
                    replacement: None,
                },
                first_uploader: take_packed(uploaders)?,
                consumer: take_packed(consumers)?,
            });
        }
        if columns.iter().any(|column| !column.is_empty()) {
            return Err(DecodeError::Expected("columns of equal length"));
        }
        for &(index, replacement) in &self.replacements {
            let spec = specs[first_index..].get_mut(index as usize);
            let spec = spec.ok_or(DecodeError::Expected("an index within the chunk"))?;
            spec.membership.replacement = Some(replacement);
        }
        Ok(())
    }
}

impl Field<Columns> for Vec<TimelineSpec> {
    fn encode_field(&self, tag: u32, output: &mut Vec<u8>) {
        for specs in self.chunks(CHUNK_TIMELINE_COUNT) {
            TimelineChunk::from_specs(specs).encode_field(tag, output);
        }
    }

    fn decode_field(previous: Option<Self>, payload: Payload<'_>) -> Result<Self, DecodeError> {
        let mut specs = previous.unwrap_or_default();
        TimelineChunk::decode_value(payload)?.append_specs(&mut specs)?;
        Ok(specs)
    }
}

/// One column of varints: zero for `None`, and otherwise one above the tenant.
impl Field<Columns> for Vec<Option<TenantId>> {
    fn encode_field(&self, tag: u32, output: &mut Vec<u8>) {
        let mut column = Vec::new();
        for tenant in self {
            let value = tenant.map_or(0, |tenant| u64::from(tenant.0) + 1);
            value.encode_value(&mut column);
        }
        column.encode_field(tag, output);
    }

    fn decode_field(previous: Option<Self>, payload: Payload<'_>) -> Result<Self, DecodeError> {
        let (mut tenants, column) = (previous.unwrap_or_default(), &mut payload.to_bytes()?);
        while !column.is_empty() {
            let tenant = take_packed::<u64>(column)?
                .checked_sub(1)
                .map(Payload::Varint);
            tenants.push(tenant.map(TenantId::decode_value).transpose()?);
        }
        Ok(tenants)
    }
}
