//! The limits of the operating system that a node checks at start.

use std::path::Path;

use anyhow::ensure;
use bytesize::ByteSize;
use procfs::Current;
use rustix::process::{Resource, getrlimit};

const MIN_OPEN_FILE_COUNT: u64 = 128;
/// Two connections in each direction, within the half of the limit that connections may use.
const OPEN_FILES_PER_NODE: u64 = 8;
/// Above every log file and every object of a directory store.
const MIN_FILE_SIZE_LIMIT: ByteSize = ByteSize::gib(2);

/// The allocator keeps the address range of freed memory, so a process maps this multiple of its
/// resident size.
const MAPPING_FACTOR: u64 = 2;
/// The program, and a stack of 2 MiB for each of the 800 threads that a slow disk and store can block.
const BASE_MAPPING: ByteSize = ByteSize::mib(2048);

/// Checks the limits on files against a fleet of `node_count` nodes.
pub fn check_file_limit(node_count: usize) -> anyhow::Result<()> {
    let required = MIN_OPEN_FILE_COUNT.max(OPEN_FILES_PER_NODE * node_count as u64);
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        limit >= required,
        "RLIMIT_NOFILE is {limit}, expected at least {required}: raise LimitNOFILE or `ulimit -Hn`"
    );
    let limit = ByteSize(getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX));
    ensure!(
        limit >= MIN_FILE_SIZE_LIMIT,
        "RLIMIT_FSIZE is {limit}, expected at least {MIN_FILE_SIZE_LIMIT}: raise LimitFSIZE or `ulimit -f`"
    );
    Ok(())
}

/// Fails if the process may use less memory than `required`, which `purpose` explains.
pub fn check_memory_limit(required: ByteSize, purpose: &str) -> anyhow::Result<()> {
    let mapped_bytes = required.0.saturating_mul(MAPPING_FACTOR);
    let required_mapping = ByteSize(mapped_bytes.saturating_add(BASE_MAPPING.0));
    for (limit, required) in [
        (find_resident_limit(), required),
        (find_mapping_limit(), required_mapping),
    ] {
        if let Some((limit, name)) = limit {
            ensure!(
                limit >= required,
                "{name} is {limit}, but {purpose} needs {required}"
            );
        }
    }
    Ok(())
}

/// Returns the resident size that all limits on the process allow.
pub fn find_memory_limit() -> Option<ByteSize> {
    let resident_limit = find_resident_limit().map(|(limit, _)| limit);
    let mapping_limit = find_mapping_limit()
        .map(|(limit, _)| ByteSize(limit.0.saturating_sub(BASE_MAPPING.0) / MAPPING_FACTOR));
    resident_limit.into_iter().chain(mapping_limit).min()
}

/// Returns the lowest limit on the mapped memory of the process, and its name.
pub fn find_mapping_limit() -> Option<(ByteSize, &'static str)> {
    select_lowest_limit([
        (getrlimit(Resource::As).current, "RLIMIT_AS"),
        (getrlimit(Resource::Data).current, "RLIMIT_DATA"),
    ])
}

fn find_resident_limit() -> Option<(ByteSize, &'static str)> {
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_limit = read_cgroup_limit(Path::new("/sys/fs/cgroup"), &cgroups);
    let machine_bytes = procfs::Meminfo::current().ok().map(|it| it.mem_total);
    select_lowest_limit([
        (machine_bytes, "the machine's memory"),
        (cgroup_limit, "the cgroup's memory limit"),
    ])
}

fn select_lowest_limit(limits: [(Option<u64>, &str); 2]) -> Option<(ByteSize, &str)> {
    (limits.into_iter())
        .filter_map(|(limit, name)| Some((ByteSize(limit?), name)))
        .min()
}

/// Returns the lowest limit of the cgroups in `membership` and their ancestors.
fn read_cgroup_limit(root: &Path, membership: &str) -> Option<u64> {
    let limits = membership.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let name = match controllers {
            "" => "memory.max",
            "memory" => "memory.limit_in_bytes",
            _ => return None,
        };
        let ancestors = Path::new(path.trim_start_matches('/')).ancestors();
        ancestors
            .filter_map(|path| {
                let text = std::fs::read_to_string(root.join(controllers).join(path).join(name));
                text.ok()?.trim().parse().ok()
            })
            .min()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_limit_of_any_ancestor_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("slice/memory.max", "2000\n"),
            ("slice/unit/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "1000\n"),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        for (membership, expected) in [
            ("0::/slice/unit\n", Some(2000)),
            ("4:memory:/docker/1\n3:cpu:/\n0::/\n", Some(1000)),
            ("0::/\n", None),
        ] {
            assert_eq!(read_cgroup_limit(root.path(), membership), expected);
        }
    }
}
