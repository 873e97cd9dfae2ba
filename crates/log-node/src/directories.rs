//! What a log node requires of its directories.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, ensure};
use walbroker_log_store::{FileSystem, OsFileSystem, is_memory_file_system};
use walbroker_remote_store::make_directory_private;

use crate::LogNodeSettings;

/// Must cover every entry that a node creates, or its directory counts as shared with others.
fn is_own_name(name: &str) -> bool {
    let (stem, extension) = name.split_once('.').unwrap_or((name, ""));
    [
        "catalog",
        "identity",
        "manifest",
        "registration",
        "reserve",
        "store-history",
    ]
    .contains(&stem)
        || ["log", "marker", "run"].contains(&extension)
}

/// Creates and checks the data and runtime directories, and makes them private.
pub(crate) fn prepare_directories(settings: &LogNodeSettings) -> anyhow::Result<()> {
    let (data, runtime) = (&settings.data_directory, &settings.runtime_directory);
    let prepare_directory = |name: &str, path: &Path, creation: std::io::Result<()>| {
        creation
            .and_then(|()| make_directory_private(path, is_own_name))
            .and_then(|()| is_memory_file_system(path))
            .with_context(|| format!("cannot use {name} {}", path.display()))
    };
    let creation = DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(runtime);
    ensure!(
        prepare_directory("runtime_directory", runtime, creation)?,
        "runtime_directory {} is not on tmpfs, so a restored snapshot could vouch for an old disk: use a directory in /run or /dev/shm, or mount a tmpfs",
        runtime.display()
    );
    let creation = OsFileSystem.create_directory(data);
    // A cluster on one machine has no independent failure domains to protect.
    ensure!(
        !prepare_directory("data_directory", data, creation)?
            || settings.node.listen.ip().is_loopback()
            || settings.allow_volatile_data,
        "data_directory {} is on a memory file system, which cannot sync: use a disk, or set allow_volatile_data for a benchmark",
        data.display()
    );
    Ok(())
}
