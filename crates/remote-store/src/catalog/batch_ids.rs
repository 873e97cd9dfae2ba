//! A log node's record of the ids of its last batches, from which a recovery learns where a restored
//! chain has forked.
//!
//! A record names its predecessor, so only the ancestors of a catalog count. The file therefore needs
//! no checksum or sync, and no invalidation when the node's history changes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use walbroker_catalog::{Batch, CatalogPosition};
use walbroker_core::{BatchId, CatalogVersion};

use crate::blocking::run_blocking;

const FILE_NAME: &str = "batch-ids.v1";
/// The file is a ring of 8 MiB, which covers seven hours at ten versions a second.
const MAX_RECORD_COUNT: u64 = 1 << 18;
/// The ids of a batch and of its predecessor.
const RECORD_BYTES: u64 = 2 * size_of::<u128>() as u64;

pub(super) struct BatchRecord {
    version: CatalogVersion,
    ids: [[u8; 16]; 2],
}

fn encode_id(id: Option<BatchId>) -> [u8; 16] {
    id.map_or(0, u128::from).to_be_bytes()
}

fn get_offset(version: CatalogVersion) -> u64 {
    version.0 % MAX_RECORD_COUNT * RECORD_BYTES
}

impl BatchRecord {
    pub(super) fn from_batch(batch: &Batch) -> Self {
        Self {
            version: batch.version,
            ids: [batch.id, batch.predecessor].map(encode_id),
        }
    }
}

pub(super) fn write_batch_records(directory: &Path, records: &[BatchRecord]) -> io::Result<()> {
    let mut options = File::options();
    let file =
        (options.write(true).create(true).truncate(false)).open(directory.join(FILE_NAME))?;
    (records.iter())
        .try_for_each(|it| file.write_all_at(it.ids.as_flattened(), get_offset(it.version)))
}

/// Returns the consecutive positions up to `position` that the cache in `directory` records, oldest first.
pub async fn read_cached_ancestors(
    directory: PathBuf,
    mut position: CatalogPosition,
) -> Vec<CatalogPosition> {
    let content = run_blocking(move || fs::read(directory.join(FILE_NAME))).await;
    let (content, mut positions) = (content.unwrap_or_default(), Vec::new());
    let (ids, _) = content.as_chunks::<16>();
    let (records, _) = ids.as_chunks::<2>();
    while position.version.0 > 0
        && let Some(&[id, predecessor]) =
            records.get((get_offset(position.version) / RECORD_BYTES) as usize)
        && id == encode_id(position.batch_id)
        && id != encode_id(None)
    {
        positions.push(position);
        position.version.0 -= 1;
        position.batch_id = Some(u128::from_be_bytes(predecessor).into());
    }
    positions.reverse();
    positions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_unbroken_ancestors_of_a_position_count() {
        let directory = tempfile::tempdir().unwrap();
        let build_batch = |version: u64| Batch {
            version: CatalogVersion(version),
            id: Some(u128::from(version).into()),
            predecessor: Some(u128::from(version - 1).into()),
            ..Batch::default()
        };
        let mut batches =
            Vec::from_iter((MAX_RECORD_COUNT - 3..MAX_RECORD_COUNT + 3).map(build_batch));
        batches[1].id = Some(1.into());
        let records = Vec::from_iter(batches.iter().map(BatchRecord::from_batch));
        write_batch_records(directory.path(), &records).unwrap();
        let positions = Vec::from_iter(batches.iter().map(Batch::get_position));
        let read_ancestors = |position| read_cached_ancestors(directory.path().into(), position);
        assert_eq!(read_ancestors(positions[5]).await, positions[2..]);
        let later_position = build_batch(2 * MAX_RECORD_COUNT).get_position();
        assert_eq!(read_ancestors(later_position).await, []);
    }
}
