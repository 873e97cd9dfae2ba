//! What a log node requires of its directories.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags};
use walbroker_log_store::{FileSystem, OsFileSystem, is_memory_file_system};
use walbroker_remote_store::make_directory_private;

use crate::LogNodeSettings;

/// Must cover every entry that a node creates, or its directory counts as shared with others.
pub(crate) fn is_own_name(name: &str) -> bool {
    let (stem, extension) = name.split_once('.').unwrap_or((name, ""));
    [
        "catalog",
        "damaged",
        "detached",
        "erasure",
        "erasure-tracking",
        "fingerprints",
        "identity",
        "incomplete-timelines",
        "manifest",
        "readmission",
        "registration",
        "reserve",
        "segment-digests",
        "store-history",
    ]
    .contains(&stem)
        || ["log", "manifest", "manifest-copy", "marker", "run"].contains(&extension)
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
    ensure!(
        settings.allow_volatile_data
            || !is_on_volatile_overlay(data)
                .with_context(|| format!("cannot find the mount of {}", data.display()))?,
        "data_directory {} is on an overlay with the mount option volatile, which omits syncs: mount a volume there, or set allow_volatile_data for a benchmark",
        data.display()
    );
    Ok(())
}

fn is_on_volatile_overlay(path: &Path) -> std::io::Result<bool> {
    let mount_id = rustix::fs::statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID)?.stx_mnt_id;
    let mounts = std::fs::read("/proc/self/mountinfo")?;
    Ok(is_volatile_overlay(
        &String::from_utf8_lossy(&mounts),
        mount_id,
    ))
}

/// `mounts` has the format of `proc_pid_mountinfo(5)`.
fn is_volatile_overlay(mounts: &str, mount_id: u64) -> bool {
    mounts
        .lines()
        .filter(|line| line.starts_with(&format!("{mount_id} ")))
        .filter_map(|line| line.split_once(" - overlay "))
        .flat_map(|(_, options)| options.split([' ', ',']))
        .any(|option| matches!(option, "volatile" | "fsync=volatile"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_volatile_option_of_the_same_mount_counts() {
        let mounts = "\
            1 0 0:1 / /a rw - overlay overlay rw,lowerdir=/volatile,upperdir=/u\n\
            11 1 0:2 / /b rw shared:1 - overlay overlay rw,upperdir=/u,volatile\n\
            12 1 0:3 / /c rw - overlay none rw,fsync=volatile,uuid=on\n\
            13 1 8:1 / /volatile rw - ext4 /dev/sda1 rw\n";
        let results = [1, 11, 12, 13].map(|mount_id| is_volatile_overlay(mounts, mount_id));
        assert_eq!(results, [false, true, true, false]);
    }
}
