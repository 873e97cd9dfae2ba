//! The envelope of a stored batch, whose version is the batch's format level.

use bytes::Bytes;
use walbroker_catalog::{Batch, CatalogPosition};
use walbroker_core::FormatLevel;

use crate::StoreError;
use crate::envelope::Envelope;

const PREFIX_BYTES: usize = 8;
#[cfg(feature = "store")]
pub(super) const RECORD_PREFIX_BYTES: usize = 8;
/// Covers the fields that [`decode_position`] reads.
pub(super) const HEADER_BYTES: u64 = 96;

fn build_envelope(level: FormatLevel) -> Envelope {
    Envelope {
        magic: *b"WBCB",
        version: level.0,
    }
}

/// Returns the stored form of a batch or a snapshot. The random id keeps two processes that commit
/// equal changes from both winning.
pub fn encode_batch(batch: &Batch) -> Bytes {
    let encoded = encode_batch_for_reader(batch, batch.format_level);
    debug_assert!(
        batch.format_level == FormatLevel::LATEST
            || decode_batch("", &encoded).is_ok_and(|decoded| decoded == *batch),
        "a change has bypassed the format gate"
    );
    encoded
}

/// Like [`encode_batch`], but omits the fields above `max_level`. The reader must not store it.
pub fn encode_batch_for_reader(batch: &Batch, max_level: FormatLevel) -> Bytes {
    let (level, mut encoded) = (batch.format_level.min(max_level), Vec::new());
    build_envelope(level).append_body(&mut encoded, |output| batch.encode_content(level, output));
    encoded.into()
}

/// Inverts [`encode_batch`]. Errors name `key`.
pub fn decode_batch(key: &str, encoded: &[u8]) -> Result<Batch, StoreError> {
    let envelope = build_envelope(FormatLevel::LATEST);
    let (level, content) = envelope.verify_body(key, encoded, FormatLevel::POSITIONAL.0)?;
    Batch::decode_content(FormatLevel(level), content)
        .map_err(|error| StoreError::from_corruption(key, error))
}

/// Decodes the start of a stored batch, without a checksum.
pub(super) fn decode_position(header: &[u8]) -> Option<CatalogPosition> {
    CatalogPosition::decode_header(header.get(PREFIX_BYTES..)?)
}

/// Appends an encoded batch with its length, as in a cache or a pack.
#[cfg(feature = "store")]
pub(super) fn append_record(encoded: &[u8], output: &mut Vec<u8>) {
    output.extend((encoded.len() as u64).to_le_bytes());
    output.extend(encoded);
}

/// Inverts [`append_record`], and returns `None` at the end of `reader`.
#[cfg(feature = "store")]
pub(super) fn read_record(reader: &mut impl std::io::Read) -> std::io::Result<Option<Vec<u8>>> {
    use std::io::{ErrorKind, Read};
    let mut prefix = [0; RECORD_PREFIX_BYTES];
    if reader.read(&mut prefix[..1])? == 0 {
        return Ok(None);
    }
    reader.read_exact(&mut prefix[1..])?;
    let byte_count = u64::from_le_bytes(prefix);
    // A damaged length must not decide the size of an allocation.
    let mut record = Vec::with_capacity(byte_count.min(4 << 20) as usize);
    if reader.take(byte_count).read_to_end(&mut record)? as u64 != byte_count {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    Ok(Some(record))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;
    use walbroker_catalog::testing::{build_catalog, create_timelines};
    use walbroker_catalog::{Catalog, Change, TimelineRequest};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn build_snapshot(ids: &[u128], format_level: FormatLevel) -> Batch {
        let mut catalog = build_catalog(3, 3, 1, 0);
        let requests = Vec::from_iter(ids.iter().map(|&id| TimelineRequest::new(id.into())));
        create_timelines(&mut catalog, &requests).unwrap();
        let deletion = Change::DeleteTimeline(ids[0].into());
        catalog.apply_changes([deletion]).unwrap();
        let mut snapshot = catalog.to_snapshot();
        if format_level == FormatLevel::POSITIONAL {
            // Only a later level records a deletion as unsettled.
            snapshot.tables.unsettled_deletions.clear();
        }
        Batch {
            format_level,
            raises_format_level: format_level > FormatLevel::POSITIONAL,
            id: Some(7.into()),
            predecessor: Some(6.into()),
            rejected_request_ids: vec![5],
            ..snapshot
        }
    }

    #[test]
    fn batch_of_a_later_level_is_unsupported_and_not_corrupt() {
        let level = FormatLevel(FormatLevel::LATEST.0 + 1);
        let encoded = encode_batch_for_reader(&build_snapshot(&[1], level), level);
        let error = decode_batch("key", &encoded).unwrap_err();
        assert!(
            matches!(error, StoreError::UnsupportedVersion { version, .. } if version == level.0),
            "{error}"
        );
    }

    #[test]
    fn reader_receives_no_level_above_its_own_or_that_of_the_batch() {
        let levels = [FormatLevel::POSITIONAL, FormatLevel::TAGGED];
        for (level, max_level) in levels
            .into_iter()
            .flat_map(|level| levels.map(|max| (level, max)))
        {
            let encoded = encode_batch_for_reader(&build_snapshot(&[1, 2], level), max_level);
            let expected = build_snapshot(&[1, 2], level.min(max_level));
            assert_eq!(decode_batch("key", &encoded).unwrap(), expected);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(512) })]

        #[test]
        fn batch_decodes_and_damage_is_detected_without_a_panic(
            ids in prop::collection::btree_set(any::<u128>(), 1..6),
            level in 1..=FormatLevel::LATEST.0,
            index in any::<Index>(),
            mask in 1..=u8::MAX,
        ) {
            let batch = build_snapshot(&Vec::from_iter(ids), FormatLevel(level));
            let mut encoded = encode_batch(&batch).to_vec();
            let position = decode_position(&encoded[..HEADER_BYTES as usize]).unwrap();
            prop_assert!(position.batch_id.is_some() && position.matches_batch(&batch));
            prop_assert_eq!(&decode_batch("key", &encoded)?, &batch);
            let offset = index.index(encoded.len());
            prop_assert!(decode_batch("key", &encoded[..offset]).is_err());
            encoded[offset] ^= mask;
            prop_assert!(decode_batch("key", &encoded).is_err());

            // With a matching checksum, the damage reaches the header checks and the body decoder.
            let (content, checksum) = encoded.split_last_chunk_mut().unwrap();
            *checksum = xxh3_64(content).to_le_bytes();
            let stored_level = FormatLevel(u32::from_le_bytes(encoded[4..8].try_into().unwrap()));
            match decode_batch("key", &encoded) {
                Ok(damaged) => {
                    prop_assert!(offset >= PREFIX_BYTES);
                    Catalog::new(batch.cluster).apply_batches(&[damaged]).ok();
                }
                Err(error) => {
                    let is_version_error = matches!(error, StoreError::UnsupportedVersion { .. });
                    prop_assert_eq!(is_version_error, !stored_level.is_supported());
                }
            }
        }
    }
}
