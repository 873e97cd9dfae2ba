//! A node's copy of its catalog scope on local disk, for restarts while the store is down.
//!
//! The file is a snapshot followed by the differences between published versions. A node deletes
//! the timelines that its catalog lacks, so the cache must never yield a version below one that
//! was published: each version is durable before it is published, and a damaged file is discarded
//! whole instead of being read up to the damage.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use walbroker_catalog::{Batch, Catalog, CatalogScope};
use walbroker_core::{NodeId, TimelineId};

use super::deletion_log::append_deletions;
use super::format::{decode_batch, encode_batch};
use crate::StoreError;
use crate::directory::sync_ancestors;

/// The file is rewritten when its differences exceed the snapshot by this much.
const REWRITE_SLACK_BYTES: usize = 256 << 10;

pub(super) struct CatalogCache {
    directory: PathBuf,
    path: PathBuf,
    /// The file in which version 0.2.0 has cached only the timelines of one log node.
    partial_path: Option<PathBuf>,
    scope: CatalogScope,
    /// `None` until this process has written a snapshot.
    appender: Option<Appender>,
}

struct Appender {
    file: File,
    remaining_bytes: usize,
}

impl CatalogCache {
    pub(super) fn new(directory: PathBuf, scope: CatalogScope, log_node: Option<NodeId>) -> Self {
        let name = match scope {
            CatalogScope::All => "all.catalog".to_owned(),
            CatalogScope::Node(node) => format!("node-{node}.catalog"),
            CatalogScope::Fleet => "fleet.catalog".to_owned(),
            CatalogScope::Timeline(timeline) => format!("timeline-{timeline}.catalog"),
        };
        Self {
            path: directory.join(name),
            partial_path: log_node.map(|node| directory.join(format!("node-{node}.catalog"))),
            directory,
            scope,
            appender: None,
        }
    }

    pub(super) fn remove_catalog(self) -> Result<(), StoreError> {
        let path = self.path;
        match fs::remove_file(&path) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
                Err(StoreError::Io { path, cause })
            }
            _ => Ok(()),
        }
    }

    /// Returns `None` if the file is absent or damaged.
    pub(super) fn load_catalog(&self) -> Option<Catalog> {
        [&self.path]
            .into_iter()
            .chain(&self.partial_path)
            .find_map(|path| {
                let result = match fs::read(path) {
                    Ok(content) => self.decode_records(&content),
                    Err(cause) if cause.kind() == io::ErrorKind::NotFound => return None,
                    Err(cause) => Err(StoreError::Io {
                        path: path.clone(),
                        cause,
                    }),
                };
                result
                    .inspect_err(|error| tracing::warn!(%error, "ignoring the catalog cache"))
                    .ok()
            })
    }

    /// Records the deletion of the node's `timelines`. A full disk must not keep it from freeing
    /// them, and their other replicas have the same record.
    pub(super) fn record_deletions(&self, timelines: &[TimelineId]) {
        if let Err(error) = append_deletions(&self.directory, timelines) {
            tracing::warn!(%error, "cannot record deleted timelines");
        }
    }

    fn decode_records(&self, mut content: &[u8]) -> Result<Catalog, StoreError> {
        let name = self.path.display().to_string();
        let mut batches = Vec::new();
        while !content.is_empty() || batches.is_empty() {
            let (record, rest) = content
                .split_first_chunk()
                .and_then(|(length, rest)| {
                    rest.split_at_checked(u64::from_le_bytes(*length) as usize)
                })
                .ok_or_else(|| StoreError::from_corruption(&name, "truncated record"))?;
            batches.push(decode_batch(&name, record)?);
            content = rest;
        }
        let mut catalog = Catalog::with_scope(batches[0].cluster, self.scope);
        catalog.apply_batches(&batches)?;
        Ok(catalog)
    }

    /// Makes `catalog` durable. `previous` is the catalog of the last call. If the write fails,
    /// the file is removed, so that a node with a full disk still learns of deleted timelines.
    pub(super) fn store_catalog(
        &mut self,
        catalog: &Catalog,
        previous: &Catalog,
    ) -> Result<(), StoreError> {
        if let Some(path) = self.partial_path.take() {
            _ = fs::remove_file(path);
        }
        let Err(error) = self.write_catalog(catalog, previous) else {
            return Ok(());
        };
        tracing::warn!(%error, path = %self.path.display(), "cannot write the catalog cache");
        self.appender = None;
        match fs::remove_file(&self.path).and_then(|()| self.sync_directory()) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(StoreError::Io {
                path: self.path.clone(),
                cause,
            }),
            _ => Ok(()),
        }
    }

    fn write_catalog(&mut self, catalog: &Catalog, previous: &Catalog) -> io::Result<()> {
        if let Some(appender) = &mut self.appender {
            let record = encode_record(&catalog.compute_batch(previous));
            if let Some(remaining_bytes) = appender.remaining_bytes.checked_sub(record.len()) {
                appender.remaining_bytes = remaining_bytes;
                appender.file.write_all(&record)?;
                return appender.file.sync_data();
            }
        }
        let record = encode_record(&catalog.to_snapshot());
        let file = replace_file(&self.path, &record)?;
        self.appender = Some(Appender {
            file,
            remaining_bytes: record.len() + REWRITE_SLACK_BYTES,
        });
        // A log node's first start creates its whole data directory here.
        sync_ancestors(&self.directory)
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }
}

/// Atomically gives `path` the durable `content`. The caller syncs the directory if necessary.
pub(crate) fn replace_file(path: &Path, content: &[u8]) -> io::Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(content)?;
    file.sync_data()?;
    fs::rename(temporary_path, path)?;
    Ok(file)
}

fn encode_record(batch: &Batch) -> Vec<u8> {
    let encoded = encode_batch(batch);
    [&(encoded.len() as u64).to_le_bytes()[..], &encoded].concat()
}
