//! Records that a disk's generation was issued before the restore of its store. The first recovery
//! overwrites the evidence, and a later one still needs the result.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use walbroker_catalog::Catalog;
use walbroker_core::{Generation, NodeId};
use walbroker_remote_store::{HistoryFile, RemoteStore, StoreError, retry_transient};

const FILE_NAME: &str = "original-generation";

/// Returns whether `store` lacks the disk's cached catalog `known` or its write counter. A start checks
/// both before it registers, so such a disk has taken no generation from the restored chain.
pub(super) async fn is_disk_refused(
    store: &RemoteStore,
    node: NodeId,
    known: &Catalog,
    history: &HistoryFile,
) -> Result<bool, StoreError> {
    let position = known.get_position();
    if retry_transient(|| store.find_catalog_position(position)).await? == Some(false)
        || retry_transient(|| store.is_position_joined(position)).await?
    {
        return Ok(true);
    }
    let Some(counter) = history.get_write_counter() else {
        return Ok(false);
    };
    match retry_transient(|| store.check_counter(node, counter)).await {
        Err(StoreError::LostWrites { .. }) => Ok(true),
        result => result.map(|_| false),
    }
}

pub(super) fn save_original_generation(
    cache_directory: &Path,
    generation: Generation,
) -> anyhow::Result<()> {
    let path = cache_directory.join(FILE_NAME);
    let write_file = || {
        let mut file = File::create(&path)?;
        file.write_all(&generation.0.to_le_bytes())?;
        file.sync_all()?;
        File::open(cache_directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// An unreadable file counts as absent, which at worst marks an intact disk as damaged.
pub(super) fn load_original_generation(cache_directory: &Path) -> Option<Generation> {
    let content = std::fs::read(cache_directory.join(FILE_NAME)).ok()?;
    Some(Generation(u64::from_le_bytes(content.try_into().ok()?)))
}
