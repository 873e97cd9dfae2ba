//! What `object_store` does not guarantee for a directory: durable entries and complete listings.

use std::fs::File;
use std::io;
use std::io::ErrorKind::{NotFound, PermissionDenied};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use walbroker_core::storage::MAX_PUT_DELAY;
use walkdir::WalkDir;

use crate::blocking::run_blocking;
use crate::keys::{
    CATALOG_PREFIX, CHECKPOINTS_PREFIX, PROBES_PREFIX, SEGMENTS_PREFIX, TAILS_PREFIX,
};
use crate::store::StoredObject;
use crate::{RemoteStore, StoreError};

impl RemoteStore {
    /// Syncs every directory on the path to `key`, and does nothing on S3.
    ///
    /// A PUT syncs its content before the link, but the directories only afterwards, and only
    /// those that it has changed itself. Another process can see the link, or create an object in a
    /// new directory, before those syncs or after the first process has died without them.
    pub(crate) async fn sync_directory_entries(&self, key: &str) -> Result<(), StoreError> {
        let Some(directory) = self.get_directory() else {
            return Ok(());
        };
        let (path, depth) = (directory.join(key), key.split('/').count());
        let sync = run_blocking(move || {
            path.ancestors().skip(1).take(depth).try_for_each(|path| {
                (File::open(path).and_then(|directory| directory.sync_all())).map_err(|cause| {
                    StoreError::Io {
                        path: path.to_owned(),
                        cause,
                    }
                })
            })
        });
        let request = async {
            let _permit = self.acquire_file_permit().await;
            Ok(sync.await)
        };
        self.await_request(key, 0, request).await?
    }

    /// Removes the staging files of killed writers, and does nothing on S3. A writer that was only
    /// paused fails, and repeats its PUT.
    pub(crate) async fn remove_staging_files(&self) {
        let Some(directory) = self.get_directory().map(Path::to_owned) else {
            return;
        };
        run_blocking(move || {
            let prefixes = [
                CATALOG_PREFIX,
                CHECKPOINTS_PREFIX,
                PROBES_PREFIX,
                SEGMENTS_PREFIX,
                TAILS_PREFIX,
                crate::keys::TIMES_PREFIX,
            ];
            let entries = prefixes
                .iter()
                .flat_map(|prefix| WalkDir::new(directory.join(prefix)));
            for entry in entries.flatten().filter(is_abandoned_staging_file) {
                // The next sweep repeats a failed removal.
                _ = std::fs::remove_file(entry.path());
            }
        })
        .await
    }

    /// Makes the store's own directory durable, and does nothing on S3.
    pub(crate) async fn sync_store_directory(&self) -> Result<(), StoreError> {
        let Some(path) = self.get_directory().map(Path::to_owned) else {
            return Ok(());
        };
        run_blocking(|| sync_ancestors(&path).map_err(|cause| StoreError::Io { path, cause })).await
    }
}

fn is_abandoned_staging_file(entry: &walkdir::DirEntry) -> bool {
    let find_age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
    let suffix = entry
        .file_name()
        .to_str()
        .and_then(|name| name.split_once('#'));
    suffix.is_some_and(|(_, number)| number.parse::<u64>().is_ok())
        && find_age() > Some(MAX_PUT_DELAY)
}

/// Lists the objects below `prefix` in the store at `directory`. `object_store` omits a file whose
/// `stat` fails.
pub(crate) fn list_files(directory: &Path, prefix: &str) -> Result<Vec<StoredObject>, StoreError> {
    let (path, mut objects) = (directory.join(prefix), Vec::new());
    for entry in WalkDir::new(&path).follow_links(true) {
        match entry.and_then(|entry| Ok((entry.metadata()?, entry))) {
            Ok((metadata, entry)) => {
                let key = (entry.path().strip_prefix(directory).ok()).and_then(Path::to_str);
                // A staging file is named `KEY#N`.
                if let Some(key) = key.filter(|key| metadata.is_file() && !key.contains('#')) {
                    objects.push(StoredObject {
                        key: key.to_owned(),
                        byte_count: metadata.len(),
                    });
                }
            }
            Err(error) if error.io_error().map(io::Error::kind) == Some(NotFound) => {}
            Err(error) => {
                let cause = error.into();
                return Err(StoreError::Io { path, cause });
            }
        }
    }
    Ok(objects)
}

/// Syncs `directory` and its ancestors on the same file system. A new directory is durable only
/// once its parent is synced, and its existence does not show that this has happened.
pub(crate) fn sync_ancestors(directory: &Path) -> io::Result<()> {
    let device = directory.metadata()?.dev();
    for path in directory.canonicalize()?.ancestors() {
        if path.metadata()?.dev() != device {
            break;
        }
        match File::open(path) {
            // Another user manages that directory.
            Err(error) if error.kind() == PermissionDenied => break,
            file => file?.sync_all()?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
    use walbroker_core::NodeId;

    use super::*;
    use crate::{CatalogClient, CatalogScope, StoreSettings, initialize_cluster};

    /// A sync causes no event of its own, but nothing else here opens a directory.
    async fn count_parent_opens(parent: &Path, create_child: impl Future) -> usize {
        let events = inotify::init(CreateFlags::NONBLOCK).unwrap();
        inotify::add_watch(&events, parent, WatchFlags::OPEN).unwrap();
        create_child.await;
        let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(events, &mut buffer);
        std::iter::from_fn(|| Some(reader.next().ok()?.file_name().is_none()))
            .filter(|is_parent| *is_parent)
            .count()
    }

    #[tokio::test]
    async fn listing_fails_instead_of_omitting_an_object() {
        let parent = tempfile::tempdir().unwrap();
        let short_path = parent.path().join("store");
        std::fs::create_dir_all(short_path.join("tails")).unwrap();
        std::fs::write(short_path.join("tails").join("1".repeat(250)), "data").unwrap();
        // Only the object's path exceeds PATH_MAX, so its `stat` fails even for root.
        let mut long_path = parent.path().to_owned();
        while long_path.as_os_str().len() < 3900 {
            long_path.push("d".repeat(100));
        }
        std::fs::create_dir_all(&long_path).unwrap();
        std::fs::rename(short_path, &long_path).unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(long_path)).unwrap();
        let result = store.list_objects("tails/").await;
        assert!(matches!(result, Err(StoreError::Io { .. })), "{result:?}");
    }

    #[tokio::test]
    async fn full_sweep_removes_only_old_staging_files() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        initialize_cluster(&store).await.unwrap();
        let paths = [("old#1", 2), ("new#1", 0), ("object", 2)].map(|(name, age_factor)| {
            let path = directory.path().join(CATALOG_PREFIX).join(name);
            let time = std::time::SystemTime::now() - MAX_PUT_DELAY * age_factor;
            File::create(&path).unwrap().set_modified(time).unwrap();
            path
        });
        let client = CatalogClient::open(store, CatalogScope::All, None).await;
        client.unwrap().collect_garbage().await.unwrap();
        assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
    }

    #[tokio::test]
    async fn parents_of_a_new_store_and_of_a_new_data_directory_are_synced() {
        let parent = tempfile::tempdir().unwrap();
        let settings = StoreSettings::from_directory(parent.path().join("new/store"));
        let store = RemoteStore::open(&settings).unwrap();
        let initialize = async { initialize_cluster(&store).await.unwrap() };
        assert!(count_parent_opens(parent.path(), initialize).await > 0);

        // A log node opens its catalog before its log store, which then finds the directory.
        let parent = tempfile::tempdir().unwrap();
        let (scope, cache) = (
            CatalogScope::Node(NodeId(1)),
            parent.path().join("data/catalog"),
        );
        let open = async {
            CatalogClient::open(store, scope, Some(cache))
                .await
                .unwrap()
        };
        assert!(count_parent_opens(parent.path(), open).await > 0);
    }
}
