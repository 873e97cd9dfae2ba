//! The stored form of a batch: its id, its body, and one section for each release that added fields.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use walbroker_catalog::{Batch, CatalogPosition};
use walbroker_core::{BatchId, CatalogVersion};

use crate::StoreError;
use crate::envelope::Envelope;

const BATCH_ENVELOPE: Envelope = Envelope {
    magic: *b"WBCB",
    version: 1,
};

/// The format version of each section after a batch's body.
const SECTION_VERSION: u8 = 1;
/// Covers the fields that [`decode_position`] reads.
pub(super) const HEADER_BYTES: u64 = 96;

/// Returns the stored form of a batch or a snapshot. The random id keeps two processes that commit
/// equal changes from both winning.
pub fn encode_batch(batch: &Batch) -> Bytes {
    let id = batch.id.map_or(0, u128::from).to_be_bytes();
    let sections = (
        (SECTION_VERSION, &batch.extension),
        (SECTION_VERSION, &batch.trailer),
    );
    let changes = &batch.extension.changes;
    let change_versions = (
        batch.unrecorded_version,
        &changes.node_versions,
        &changes.shard_versions,
    );
    let later_sections = (
        (SECTION_VERSION, batch.recovery_version),
        (SECTION_VERSION, &changes.consumer_versions),
        (SECTION_VERSION, &batch.tombstone_tenants),
        (SECTION_VERSION, change_versions),
    );
    BATCH_ENVELOPE.encode_value(&(id, batch, sections, later_sections))
}

/// Inverts [`encode_batch`]. Errors name `key`.
pub fn decode_batch(key: &str, encoded: &[u8]) -> Result<Batch, StoreError> {
    let ((id, mut batch), mut rest): ((_, Batch), _) =
        BATCH_ENVELOPE.decode_prefix(key, encoded)?;
    batch.id = decode_id(id);
    batch.extension = take_section(key, &mut rest)?;
    batch.trailer = take_section(key, &mut rest)?;
    batch.recovery_version = take_section(key, &mut rest)?;
    batch.extension.changes.consumer_versions = take_section(key, &mut rest)?;
    batch.tombstone_tenants = take_section(key, &mut rest)?;
    let changes = &mut batch.extension.changes;
    (
        batch.unrecorded_version,
        changes.node_versions,
        changes.shard_versions,
    ) = take_section(key, &mut rest)?;
    Ok(batch)
}

/// Decodes the start of a stored batch, without a checksum.
pub(super) fn decode_position(header: &[u8]) -> Option<CatalogPosition> {
    let (_envelope, id, cluster, _base_version, version): ([u8; 8], _, _, CatalogVersion, _) =
        postcard::from_bytes(header).ok()?;
    Some(CatalogPosition {
        cluster,
        version,
        batch_id: decode_id(id),
    })
}

fn decode_id(id: [u8; 16]) -> Option<BatchId> {
    (id != [0; 16]).then(|| u128::from_be_bytes(id).into())
}

/// Returns the default value for a batch of a release that precedes the section.
fn take_section<T: DeserializeOwned + Default>(
    key: &str,
    rest: &mut &[u8],
) -> Result<T, StoreError> {
    match rest.split_off_first() {
        None => Ok(T::default()),
        Some(&SECTION_VERSION) => {
            let section;
            (section, *rest) = postcard::take_from_bytes(rest)
                .map_err(|error| StoreError::from_corruption(key, error))?;
            Ok(section)
        }
        Some(&version) => Err(StoreError::UnsupportedVersion {
            key: key.to_owned(),
            version: version.into(),
            supported: SECTION_VERSION.into(),
        }),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;
    use walbroker_catalog::{Catalog, Change, NodeRegistration, TimelineRequest};
    use walbroker_core::NodeId;
    use walbroker_core::progress::NodeRole;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn consumer_versions_are_stored() {
        let mut batch = Batch::default();
        let changes = &mut batch.extension.changes;
        changes.consumer_versions = vec![(1.into(), Some(CatalogVersion(7)))];
        changes.node_versions = vec![(NodeId(2), Some(CatalogVersion(8)))];
        changes.shard_versions = vec![(walbroker_core::ShardId(3), Some(CatalogVersion(9)))];
        batch.unrecorded_version = Some(CatalogVersion(5));
        assert_eq!(decode_batch("key", &encode_batch(&batch)).unwrap(), batch);
    }

    #[test]
    fn tombstone_tenants_are_stored() {
        let batch = build_snapshot(&[1]);
        assert!(matches!(batch.tombstone_tenants[..], [Some(_)]));
        assert_eq!(decode_batch("key", &encode_batch(&batch)).unwrap(), batch);
    }

    fn build_snapshot(ids: &[u128]) -> Batch {
        let mut catalog = Catalog::new(1.into());
        let registrations = (0..4).map(|id| NodeRegistration {
            id: NodeId(id),
            role: if id < 3 {
                NodeRole::LogNode
            } else {
                NodeRole::PageServer
            },
            rack: id.to_string(),
            address: format!("node-{id}:1"),
        });
        catalog
            .apply_changes(registrations.map(Change::RegisterNode))
            .unwrap();
        let requests: Vec<_> = ids
            .iter()
            .map(|&id| TimelineRequest::new(id.into()))
            .collect();
        let creations = catalog
            .place_timelines(&requests)
            .unwrap()
            .into_iter()
            .map(Change::CreateTimeline);
        catalog
            .apply_changes(creations.chain([Change::DeleteTimeline(ids[0].into())]))
            .unwrap();
        catalog.to_snapshot()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn batch_decodes_and_damage_is_detected_without_a_panic(
            ids in prop::collection::btree_set(any::<u128>(), 1..6),
            index in any::<Index>(),
            mask in 1..=u8::MAX,
        ) {
            let mut batch = build_snapshot(&Vec::from_iter(ids));
            batch.id = Some(7.into());
            batch.extension.predecessor = Some(6.into());
            batch.trailer.rejected_request_ids = vec![5];
            let mut encoded = encode_batch(&batch).to_vec();
            let position = decode_position(&encoded[..HEADER_BYTES as usize]).unwrap();
            prop_assert!(position.batch_id.is_some() && position.matches_batch(&batch));
            prop_assert_eq!(&decode_batch("key", &encoded)?, &batch);
            let extension_offset = BATCH_ENVELOPE.encode_value(&([0u8; 16], &batch)).len() - 8;
            let sections = (SECTION_VERSION, &batch.extension);
            let trailer_offset = BATCH_ENVELOPE.encode_value(&([0u8; 16], &batch, sections)).len() - 8;
            let last_section = postcard::to_stdvec(&(SECTION_VERSION, batch.unrecorded_version, [0u8; 2]))?;
            let last_section_offset = encoded.len() - 8 - last_section.len();
            let offset = index.index(encoded.len());
            prop_assert!(decode_batch("key", &encoded[..offset]).is_err());
            encoded[offset] ^= mask;
            prop_assert!(decode_batch("key", &encoded).is_err());

            // With a matching checksum, the damage reaches the header checks and the body decoder.
            let (content, checksum) = encoded.split_last_chunk_mut().unwrap();
            *checksum = xxh3_64(content).to_le_bytes();
            match decode_batch("key", &encoded) {
                Ok(damaged) => {
                    prop_assert!(offset >= 8);
                    Catalog::new(batch.cluster).apply_batches(&[damaged]).ok();
                }
                Err(error) => {
                    let is_version_error = matches!(error, StoreError::UnsupportedVersion { .. });
                    let is_version_field = (4..8).contains(&offset) || [extension_offset, trailer_offset, last_section_offset].contains(&offset);
                    prop_assert!(is_version_error || !is_version_field);
                    // A damaged length moves the start of the next section.
                    prop_assert!(!is_version_error || (4..=last_section_offset).contains(&offset));
                }
            }
        }
    }
}
