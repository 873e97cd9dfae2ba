//! Who may access local files. The objects of a directory store have the owner, the group and the
//! permissions of its directory, whichever user writes them and under whichever umask.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::ErrorKind::{AlreadyExists, NotFound, PermissionDenied};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use object_store::PutMode;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use walkdir::WalkDir;

use crate::blocking::run_blocking;
use crate::keys::{
    CATALOG_PREFIX, CHECKPOINTS_PREFIX, MARKS_PREFIX, PROBES_PREFIX, SEGMENTS_PREFIX, TAILS_PREFIX,
    TIMES_PREFIX, parse_segment_key,
};
use crate::store_times::{get_unix_seconds, raise_modification_time};
use crate::{RemoteStore, StoreError};

const OWNER_BITS: u32 = 0o700;
const GROUP_BITS: u32 = 0o070;
const OTHER_BITS: u32 = 0o007;
const SET_GROUP_ID_BIT: u32 = 0o2000;

/// Removes all access by other users from the entries of `directory` that `is_own_name` selects,
/// with their content. `directory` follows unless it has other entries, as `/run` has.
pub fn make_directory_private(
    directory: &Path,
    is_own_name: impl Fn(&str) -> bool,
) -> io::Result<()> {
    let mut is_shared = false;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if !is_own_name(&entry.file_name().to_string_lossy()) {
            is_shared |= entry.file_name() != "lost+found";
        } else if entry.metadata().is_ok_and(|metadata| is_exposed(&metadata)) {
            // A directory comes last, so that an interrupted walk is repeated.
            let entries = WalkDir::new(entry.path()).contents_first(true);
            for entry in entries.into_iter().flatten() {
                if !entry.path_is_symlink() {
                    make_path_private(entry.path())?;
                }
            }
        }
    }
    if is_shared {
        return Ok(());
    }
    make_path_private(directory)
}

/// Removes all access by other users from a file or directory, if this user owns it.
pub fn make_path_private(path: &Path) -> io::Result<()> {
    let result = fs::metadata(path).and_then(|metadata| {
        if !is_exposed(&metadata) || !(metadata.is_file() || metadata.is_dir()) {
            return Ok(());
        }
        fs::set_permissions(path, Permissions::from_mode(metadata.mode() & OWNER_BITS))
    });
    match result {
        Err(error) if matches!(error.kind(), NotFound | PermissionDenied) => Ok(()),
        result => result,
    }
}

/// The sticky bit marks a directory that is meant for all users, such as `/dev/shm`.
fn is_exposed(metadata: &Metadata) -> bool {
    metadata.mode() & (GROUP_BITS | OTHER_BITS) != 0 && metadata.mode() & 0o1000 == 0
}

impl RemoteStore {
    /// Makes a directory store private if every user can access it. Access for its group alone is
    /// the operator's choice, and stays. It does nothing on S3.
    pub fn restrict_access(&self) -> Result<(), StoreError> {
        let Some(path) = self.get_directory() else {
            return Ok(());
        };
        let prefixes = [
            CATALOG_PREFIX,
            CHECKPOINTS_PREFIX,
            MARKS_PREFIX,
            PROBES_PREFIX,
            SEGMENTS_PREFIX,
            TAILS_PREFIX,
            TIMES_PREFIX,
        ];
        let is_own_name = |name: &str| prefixes.contains(&format!("{name}/").as_str());
        let result = fs::metadata(path).and_then(|metadata| match metadata.mode() & OTHER_BITS {
            0 => Ok(()),
            _ => make_directory_private(path, is_own_name),
        });
        result.map_err(|cause| StoreError::Io {
            path: path.to_owned(),
            cause,
        })
    }
}

/// Does a PUT on the store at `directory`, with the errors of `object_store`.
pub(crate) async fn put_file(
    directory: PathBuf,
    key: String,
    chunks: impl IntoIterator<Item = io::Result<Bytes>> + Send + 'static,
    mode: PutMode,
) -> object_store::Result<()> {
    run_blocking(move || {
        write_object(&directory, &key, chunks, mode == PutMode::Overwrite).map_err(|error| {
            match error.kind() {
                AlreadyExists => object_store::Error::AlreadyExists {
                    path: key,
                    source: error.into(),
                },
                _ => object_store::Error::Generic {
                    store: "directory",
                    source: error.into(),
                },
            }
        })
    })
    .await
}

/// Stores an object durably, and fails with `AlreadyExists` if it exists and `may_replace` is
/// false. Unlike `object_store`, it sets the permissions before the object is visible.
fn write_object(
    directory: &Path,
    key: &str,
    chunks: impl IntoIterator<Item = io::Result<Bytes>>,
    may_replace: bool,
) -> io::Result<()> {
    let (root, path) = (fs::metadata(directory)?, directory.join(key));
    let parent = path.parent().expect("the path includes a key");
    create_directories(&root, parent)?;
    let (staging_path, upload_seconds) = (get_staging_path(&path), get_unix_seconds());
    let mut file = (File::options().write(true).create_new(true))
        .mode(0o600)
        .open(&staging_path)?;
    let result = inherit_permissions(&root, &file, 0o660)
        .and_then(|()| (chunks.into_iter()).try_for_each(|chunk| file.write_all(&chunk?)))
        .and_then(|()| file.sync_all())
        .and_then(|()| match parse_segment_key(key) {
            Some(_) => raise_modification_time(&file, upload_seconds),
            None => Ok(()),
        })
        .and_then(|()| match may_replace {
            true => fs::rename(&staging_path, &path),
            false => fs::hard_link(&staging_path, &path),
        });
    _ = fs::remove_file(&staging_path);
    result?;
    File::open(parent)?.sync_all()
}

fn create_directories(root: &Metadata, path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_directories(root, parent)?;
    let staging_path = get_staging_path(path);
    DirBuilder::new().mode(OWNER_BITS).create(&staging_path)?;
    let result = File::open(&staging_path)
        .and_then(|file| inherit_permissions(root, &file, SET_GROUP_ID_BIT | 0o770))
        .and_then(|()| {
            match renameat_with(CWD, &staging_path, CWD, path, RenameFlags::NOREPLACE) {
                // NFS lacks the flag. Replacing an empty directory at worst fails a concurrent write.
                Err(rustix::io::Errno::INVAL) => fs::rename(&staging_path, path),
                result => Ok(result?),
            }
        });
    _ = fs::remove_dir(&staging_path);
    match result {
        Err(error) if !path.is_dir() => Err(error),
        _ => File::open(parent)?.sync_all(),
    }
}

/// Listings omit names of this form.
fn get_staging_path(path: &Path) -> PathBuf {
    format!("{}#{}", path.display(), rand::random::<u64>()).into()
}

fn inherit_permissions(root: &Metadata, file: &File, mask: u32) -> io::Result<()> {
    // Only root can change the owner, and only a member can select the group.
    _ = fchown(file, Some(root.uid()), Some(root.gid()))
        .or_else(|_| fchown(file, None, Some(root.gid())));
    let shared_bits = match root.mode() & OTHER_BITS {
        0 => root.mode(),
        _ => 0,
    };
    file.set_permissions(Permissions::from_mode((OWNER_BITS | shared_bits) & mask))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_mode(path: PathBuf) -> u32 {
        fs::metadata(path).unwrap().mode() & 0o7777
    }

    #[test]
    fn objects_are_shared_only_with_the_group_of_their_store() {
        for (root_mode, expected) in [
            (0o700, [0o700, 0o600]),
            (0o777, [0o700, 0o600]),
            (0o750, [0o750, 0o640]),
            (0o2770, [0o2770, 0o660]),
        ] {
            let root = tempfile::tempdir().unwrap();
            fs::set_permissions(&root, Permissions::from_mode(root_mode)).unwrap();
            write_object(root.path(), "a/b/c", [Ok("first".into())], false).unwrap();
            let error =
                write_object(root.path(), "a/b/c", [Ok("second".into())], false).unwrap_err();
            assert_eq!(error.kind(), AlreadyExists);
            assert_eq!(fs::read(root.path().join("a/b/c")).unwrap(), b"first");
            assert_eq!(WalkDir::new(&root).into_iter().count(), 4);
            assert_eq!(
                ["a", "a/b/c"].map(|key| get_mode(root.path().join(key))),
                expected
            );
        }
    }

    #[test]
    fn directory_with_foreign_entries_keeps_its_permissions() {
        let root = tempfile::tempdir().unwrap();
        let paths = ["", "foreign", "own"].map(|name| root.path().join(name));
        for path in &paths {
            fs::create_dir_all(path).unwrap();
            fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        }
        make_directory_private(root.path(), |name| name == "own").unwrap();
        assert_eq!(paths.map(get_mode), [0o755, 0o755, 0o700]);
    }
}
