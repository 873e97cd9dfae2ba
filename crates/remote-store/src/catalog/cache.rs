//! A node's copy of its catalog scope on local disk, for restarts while the store is down.
//!
//! A node deletes
//! the timelines that its catalog lacks, so the cache must never yield a version below one that
//! was published: each version is durable before it is published, and a damaged file is discarded
//! whole instead of being read up to the damage.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use walbroker_catalog::{Catalog, CatalogPosition, CatalogScope};
use walbroker_core::{NodeId, TimelineId};

use super::batch_ids::{BatchRecord, write_batch_records};
use super::cache_file::{CacheSize, append_difference, read_cache, write_cache};
use super::deletion_log::append_deletions;
use crate::StoreError;
use crate::directory::sync_ancestors;

pub(super) struct CatalogCache {
    directory: PathBuf,
    path: PathBuf,
    /// The file in which version 0.2.0 has cached only the timelines of one log node.
    partial_path: Option<PathBuf>,
    scope: CatalogScope,
    /// `None` until this process has read or written the file.
    appender: Option<Appender>,
    rewrite: Option<Rewrite>,
}

struct Appender {
    file: File,
    /// Of the last record.
    position: CatalogPosition,
    size: CacheSize,
}

/// Writes a snapshot of `catalog` to another file, while versions are appended to the current one.
struct Rewrite {
    catalog: Catalog,
    thread: JoinHandle<io::Result<(File, CacheSize)>>,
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
            rewrite: None,
        }
    }

    pub(super) fn remove_catalog(self) -> Result<(), StoreError> {
        let path = self.path.clone();
        match fs::remove_file(&path) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
                Err(StoreError::Io { path, cause })
            }
            _ => Ok(()),
        }
    }

    /// Returns `None` if the file is absent or damaged.
    pub(super) fn load_catalog(&mut self) -> Option<Catalog> {
        let paths = [self.path.clone()]
            .into_iter()
            .chain(self.partial_path.clone());
        let catalog = { paths }.find_map(|path| {
            let result = self.load_file(path);
            result
                .inspect_err(|error| tracing::warn!(%error, "ignoring the catalog cache"))
                .ok()?
        })?;
        Some(match self.scope {
            CatalogScope::All => catalog,
            scope => catalog.restrict_scope(scope),
        })
    }

    fn load_file(&mut self, path: PathBuf) -> Result<Option<Catalog>, StoreError> {
        let file = match File::open(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(cause) => return Err(StoreError::Io { path, cause }),
            Ok(file) => file,
        };
        let (catalog, size) = read_cache(&path, &file)?;
        // The previous process may have ended before it has synced a record or a rename.
        if path == self.path
            && file
                .sync_data()
                .and_then(|()| self.sync_directory())
                .is_ok()
            && let Ok(file) = File::options().append(true).open(path)
        {
            let position = catalog.get_position();
            self.appender = Some(Appender {
                file,
                position,
                size,
            });
        }
        Ok(Some(catalog))
    }

    /// Records the deletion of the node's `timelines`. A full disk must not keep it from freeing
    /// them, and their other replicas have the same record.
    pub(super) fn record_deletions(&self, timelines: &[TimelineId]) {
        if let Err(error) = append_deletions(&self.directory, timelines) {
            tracing::warn!(%error, "cannot record deleted timelines");
        }
    }

    /// A failure costs only the order of a later recovery, which then names the entries in doubt.
    pub(super) fn record_batches(&self, records: &[BatchRecord]) {
        if let Err(error) = write_batch_records(&self.directory, records) {
            tracing::warn!(%error, "cannot record the ids of catalog batches");
        }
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
        _ = fs::remove_file(self.path.with_extension("tmp"));
        match fs::remove_file(&self.path).and_then(|()| self.sync_directory()) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(StoreError::Io {
                path: self.path.clone(),
                cause,
            }),
            _ => Ok(()),
        }
    }

    fn write_catalog(&mut self, catalog: &Catalog, previous: &Catalog) -> io::Result<()> {
        let temporary_path = self.path.with_extension("tmp");
        let appender =
            (self.appender.take()).filter(|appender| appender.position == previous.get_position());
        let is_complete =
            |rewrite: &mut Rewrite| appender.is_none() || rewrite.thread.is_finished();
        let rewritten = self.rewrite.take_if(is_complete).map(|rewrite| {
            let (mut file, mut size) = rewrite.thread.join().expect("a rewrite does not panic")?;
            size.difference_bytes = append_difference(&mut file, catalog, &rewrite.catalog)?;
            io::Result::Ok((file, size))
        });
        let (file, size) = match (rewritten, appender) {
            (
                None,
                Some(Appender {
                    mut file, mut size, ..
                }),
            ) => {
                size.difference_bytes += append_difference(&mut file, catalog, previous)?;
                (file, size)
            }
            (rewritten, _) => {
                fs::create_dir_all(&self.directory)?;
                let written = rewritten.unwrap_or_else(|| write_cache(&temporary_path, catalog))?;
                fs::rename(&temporary_path, &self.path)?;
                // A log node's first start creates its whole data directory here.
                sync_ancestors(&self.directory)?;
                written
            }
        };
        let position = catalog.get_position();
        self.appender = Some(Appender {
            file,
            position,
            size,
        });
        if self.rewrite.is_none() && size.is_rewrite_due() {
            let source = catalog.clone();
            let thread = std::thread::Builder::new().name("catalog-cache".to_owned());
            self.rewrite = Some(Rewrite {
                catalog: catalog.clone(),
                thread: thread.spawn(move || write_cache(&temporary_path, &source))?,
            });
        }
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }
}

/// The next user of the directory must be the only one that writes the temporary file.
impl Drop for CatalogCache {
    fn drop(&mut self) {
        if let Some(rewrite) = self.rewrite.take() {
            _ = rewrite.thread.join();
            _ = fs::remove_file(self.path.with_extension("tmp"));
        }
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
