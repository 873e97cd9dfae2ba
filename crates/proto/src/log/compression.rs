//! The body of a compressed frame: the size of a packed frame's body, and that as an LZ4 block.

use bytes::Bytes;

use super::MAX_MESSAGE_BYTES;

/// A smaller body has too few repetitions.
const MIN_BODY_BYTES: usize = 256;
/// Bounds the memory and the work that one received byte can cause.
const MAX_RATIO: usize = 16;

/// Returns `None` if `body` is better sent as it is.
pub(super) fn compress_body(body: &[u8]) -> Option<Vec<u8>> {
    let compressed =
        (body.len() >= MIN_BODY_BYTES).then(|| lz4_flex::compress_prepend_size(body))?;
    (compressed.len() < body.len() && body.len() <= MAX_RATIO * compressed.len())
        .then_some(compressed)
}

pub(super) fn decompress_body(compressed: &[u8]) -> Result<Bytes, String> {
    let (size, block) =
        lz4_flex::block::uncompressed_size(compressed).map_err(|error| error.to_string())?;
    let limit = MAX_MESSAGE_BYTES.min(MAX_RATIO * compressed.len());
    if size > limit {
        return Err(format!(
            "it decompresses to {size} bytes, expected at most {limit}"
        ));
    }
    let body = lz4_flex::decompress(block, size).map_err(|error| error.to_string())?;
    Ok(body.into())
}
