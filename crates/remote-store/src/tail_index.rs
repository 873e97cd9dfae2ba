//! The index at the end of a tail object, by which a recovery finds bytes that no disk refers to.

use std::io::ErrorKind;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use walbroker_core::NodeId;
use walbroker_core::storage::{TailId, TailIndex};

use crate::catalog::replace_file;
use crate::directory::sync_ancestors;
use crate::envelope::Envelope;
use crate::keys::format_tail_key;
use crate::tails::{BLOCK_BYTES, decode_block};
use crate::{RemoteStore, StoreError};

const INDEX_ENVELOPE: Envelope = Envelope {
    magic: *b"WBTI",
    version: 1,
};
const SUBSTITUTION_ENVELOPE: Envelope = Envelope {
    magic: *b"WBTS",
    version: 1,
};
const SUBSTITUTION_FILE_NAME: &str = "tail-substitution";
const INITIAL_EXTENTS_FILE_NAME: &str = "initial-extents";
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// The offset of the index, and a checksum.
const FOOTER_BYTES: u64 = 16;

/// Appends `index` and the footer to the complete blocks in `encoded`.
pub(crate) fn append_index(encoded: &mut Vec<u8>, index: &TailIndex) {
    let offset = encoded.len();
    INDEX_ENVELOPE.append_value(index, encoded);
    encoded.extend((offset as u64).to_le_bytes());
    // A cross-check compares the object's last bytes, so they must depend on the payload.
    encoded.extend_from_within(offset - CHECKSUM_BYTES..offset);
}

impl RemoteStore {
    /// Returns `None` for an object of version 0.4.0 or earlier, which has no index.
    pub async fn read_tail_index(
        &self,
        node: NodeId,
        tail: TailId,
    ) -> Result<Option<TailIndex>, StoreError> {
        let key = &format_tail_key(node, tail);
        let build_error =
            || StoreError::from_corruption(key, "it ends in neither a block nor an index");
        let byte_count = self.read_object_size(key).await?;
        let read_range =
            async |range| Ok::<_, StoreError>(self.read_part(key, Some(range)).await?.data);
        // This comes first, because a writer's bytes could imitate an index.
        let block_index = byte_count.checked_sub(1).ok_or_else(build_error)? / BLOCK_BYTES;
        let last_block = read_range(block_index * BLOCK_BYTES..byte_count).await?;
        if decode_block(key, block_index, &last_block).is_ok() {
            return Ok(None);
        }
        let end_offset = byte_count.saturating_sub(FOOTER_BYTES);
        let footer = read_range(end_offset..byte_count).await?;
        let offset = (footer.first_chunk().copied().map(u64::from_le_bytes))
            .filter(|&offset| offset < end_offset)
            .ok_or_else(build_error)?;
        INDEX_ENVELOPE
            .decode_value(key, &read_range(offset..end_offset).await?)
            .map(Some)
    }
}

/// Durably stores what the first start after a recovery applies to the disk's extents. It blocks.
pub fn write_tail_substitution(
    directory: &Path,
    substitution: &impl Serialize,
) -> Result<(), StoreError> {
    write_substitution(directory, SUBSTITUTION_FILE_NAME, substitution)
}

/// Inverts [`write_tail_substitution`]. A recovery by version 0.4.0 has written none.
pub fn read_tail_substitution<T: DeserializeOwned + Default>(
    directory: &Path,
) -> Result<T, StoreError> {
    read_substitution(directory, SUBSTITUTION_FILE_NAME)
}

/// Records `extents` at a disk's first start under this release, before a rewrite replaces them.
pub fn write_initial_extents(directory: &Path, extents: &impl Serialize) -> Result<(), StoreError> {
    match directory.join(INITIAL_EXTENTS_FILE_NAME).try_exists() {
        Ok(false) => write_substitution(directory, INITIAL_EXTENTS_FILE_NAME, extents),
        _ => Ok(()),
    }
}

/// Inverts [`write_initial_extents`]. A missing or damaged file counts as empty.
pub fn read_initial_extents<T: DeserializeOwned + Default>(directory: &Path) -> T {
    read_substitution(directory, INITIAL_EXTENTS_FILE_NAME)
        .inspect_err(|error| tracing::warn!(%error, "ignoring the extents of version 0.4.0"))
        .unwrap_or_default()
}

fn write_substitution(
    directory: &Path,
    name: &str,
    substitution: &impl Serialize,
) -> Result<(), StoreError> {
    let path = directory.join(name);
    replace_file(&path, &SUBSTITUTION_ENVELOPE.encode_value(substitution))
        .and_then(|_| sync_ancestors(directory))
        .map_err(|cause| StoreError::Io { path, cause })
}

fn read_substitution<T: DeserializeOwned + Default>(
    directory: &Path,
    name: &str,
) -> Result<T, StoreError> {
    let path = directory.join(name);
    match std::fs::read(&path) {
        Ok(content) => SUBSTITUTION_ENVELOPE.decode_value(name, &content),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(T::default()),
        Err(cause) => Err(StoreError::Io { path, cause }),
    }
}
