//! The format of partial segments and tail objects: the payload is cut into blocks, each followed by
//! its checksum, so that any range can be read and verified with one request.

use std::ops::Range;

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::blocking::run_blocking;
use crate::digests::TRAILER_BYTES;
use crate::retry::retry_corrupt_read;
use crate::{RemoteStore, StoreError};

const PAYLOAD_BYTES: u64 = 4096;
pub(crate) const BLOCK_BYTES: u64 = PAYLOAD_BYTES + size_of::<u64>() as u64;

/// The seed binds a block to its key and index, so that a misplaced block is detected.
fn compute_checksum(key: &str, block_index: u64, payload: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(payload, xxh3_64(key.as_bytes()) ^ block_index).to_le_bytes()
}

pub(crate) fn encode_blocks(key: &str, data: &[u8]) -> Vec<u8> {
    let mut encoded =
        Vec::with_capacity((compute_encoded_bytes(data.len() as u64) + TRAILER_BYTES) as usize);
    for (block_index, payload) in (0..).zip(data.chunks(PAYLOAD_BYTES as usize)) {
        encoded.extend_from_slice(payload);
        encoded.extend(compute_checksum(key, block_index, payload));
    }
    encoded
}

/// Returns the payload of `block`.
pub(crate) fn decode_block<'a>(
    key: &str,
    block_index: u64,
    block: &'a [u8],
) -> Result<&'a [u8], StoreError> {
    let (payload, _) = block
        .split_last_chunk()
        .filter(|(payload, checksum)| compute_checksum(key, block_index, payload) == **checksum)
        .ok_or_else(|| {
            StoreError::from_corruption(key, format!("checksum mismatch in block {block_index}"))
        })?;
    Ok(payload)
}

/// Returns the size of an object with `payload_bytes`.
pub(crate) fn compute_encoded_bytes(payload_bytes: u64) -> u64 {
    let checksum_bytes = payload_bytes.div_ceil(PAYLOAD_BYTES) * (BLOCK_BYTES - PAYLOAD_BYTES);
    payload_bytes.saturating_add(checksum_bytes)
}

/// Returns the byte range of the blocks that hold the payload `range`.
fn get_encoded_range(range: &Range<u64>) -> Range<u64> {
    (range.start / PAYLOAD_BYTES).saturating_mul(BLOCK_BYTES)
        ..range
            .end
            .div_ceil(PAYLOAD_BYTES)
            .saturating_mul(BLOCK_BYTES)
}

/// Extracts the payload `range` from `encoded`, which starts with the first block of that range.
fn decode_blocks(key: &str, encoded: &[u8], range: Range<u64>) -> Result<Bytes, StoreError> {
    let first_block = range.start / PAYLOAD_BYTES;
    let mut data = Vec::with_capacity(encoded.len());
    for (block_index, block) in (first_block..).zip(encoded.chunks(BLOCK_BYTES as usize)) {
        data.extend_from_slice(decode_block(key, block_index, block)?);
    }
    let first_offset = first_block * PAYLOAD_BYTES;
    if range.end - first_offset > data.len() as u64 {
        return Err(StoreError::from_corruption(
            key,
            format!("it ends before offset {}", range.end),
        ));
    }
    Ok(Bytes::from(data)
        .slice((range.start - first_offset) as usize..(range.end - first_offset) as usize))
}

impl RemoteStore {
    /// Returns exactly the non-empty `range` of the payload of `key`, verified. Its last block ends at
    /// `end_offset`, or else with the object.
    pub(crate) async fn read_payload(
        &self,
        key: &str,
        range: Range<u64>,
        end_offset: Option<u64>,
    ) -> Result<Bytes, StoreError> {
        self.get_suspension().require_inactive()?;
        self.confirm_cluster().await?;
        retry_corrupt_read(|| async {
            let (key, range) = (key.to_owned(), range.clone());
            let mut encoded_range = get_encoded_range(&range);
            encoded_range.end = encoded_range.end.min(end_offset.unwrap_or(u64::MAX));
            let data = match self.read_part(&key, Some(encoded_range.clone())).await {
                Err(error) if error.is_invalid_range() => {
                    if self.read_object_size(&key).await? > encoded_range.start {
                        return Err(error);
                    }
                    Bytes::new()
                }
                result => result?.data,
            };
            run_blocking(move || decode_blocks(&key, &data, range)).await
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn any_range_decodes_and_any_damage_is_detected(
            data in prop::collection::vec(any::<u8>(), 1..14_000),
            indexes in any::<[Index; 3]>(),
        ) {
            let start = indexes[0].index(data.len());
            let end = start + 1 + indexes[1].index(data.len() - start);
            let range = start as u64..end as u64;
            let object = encode_blocks("key", &data);
            let blocks = get_encoded_range(&range);
            let mut encoded = object[blocks.start as usize..object.len().min(blocks.end as usize)].to_vec();
            prop_assert_eq!(decode_blocks("key", &encoded, range.clone())?, &data[start..end]);
            prop_assert!(decode_blocks("other", &encoded, range.clone()).is_err());

            let offset = indexes[2].index(encoded.len());
            prop_assert!(decode_blocks("key", &encoded[..offset], range.clone()).is_err());
            encoded[offset] ^= 1;
            prop_assert!(decode_blocks("key", &encoded, range).is_err());
        }
    }
}
