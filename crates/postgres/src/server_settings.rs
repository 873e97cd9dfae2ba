//! Reads the configuration of the server that runs `restore_command`, which accepts no connection yet.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::PostgresError;
use crate::conninfo::is_gateway_conninfo;
use crate::restore::write_temporary_file;

/// Starts the path of each cached result. A restart removes such files.
const CACHE_PREFIX: &str = "base/pgsql_tmp/pgsql_tmp_walbroker_";

/// Exists if the standby has started without `primary_conninfo`.
const NO_STREAMING_NAME: &str = "no_streaming";

/// Returns whether `data_directory` belongs to a server that has been started.
pub(crate) fn has_command_line(data_directory: &Path) -> bool {
    data_directory.join("postmaster.opts").exists()
}

/// Fails if the server in `data_directory` is a standby that may stream from another server, and so replay WAL that no
/// quorum has. The first call after the server's start decides, unless a reload can change the setting,
/// which the module prevents, and the standby `is_at_end` of the log, where it would begin to stream.
pub fn require_no_streaming(data_directory: &Path, is_at_end: bool) -> Result<(), PostgresError> {
    let marker_path = data_directory.join(format!("{CACHE_PREFIX}{NO_STREAMING_NAME}"));
    let has_module = || {
        read_fixed_setting(data_directory, "shared_preload_libraries")
            .is_some_and(|libraries| libraries.contains("walbroker"))
    };
    if !data_directory.join("standby.signal").exists()
        || !has_command_line(data_directory)
        || (marker_path.exists() && (!is_at_end || has_module()))
    {
        return Ok(());
    }
    let name = "primary_conninfo";
    let value = read_setting(data_directory, name).ok_or(PostgresError::UnreadableSetting(name))?;
    // A reload can replace a gateway with the primary, so that result is not cached.
    if is_gateway_conninfo(&value) {
        return Ok(());
    }
    if !value.is_empty() {
        return Err(PostgresError::StreamingStandby);
    }
    _ = write_temporary_file(&marker_path, "");
    Ok(())
}

/// Like [`read_setting`], with a cache, for a setting that changes only at a restart.
pub(crate) fn read_fixed_setting(data_directory: &Path, name: &str) -> Option<String> {
    let path = data_directory.join(format!("{CACHE_PREFIX}{name}"));
    // The line end shows that the file is complete.
    if let Some(value) = fs::read_to_string(&path)
        .unwrap_or_default()
        .strip_suffix('\n')
    {
        return Some(value.to_owned());
    }
    let value = read_setting(data_directory, name)?;
    _ = write_temporary_file(&path, &format!("{value}\n"));
    Some(value)
}

/// Runs the server's command line, whose format is `PROGRAM "ARGUMENT"...`, with `-C`, which only
/// prints the value that the configuration files give `name`.
fn read_setting(data_directory: &Path, name: &str) -> Option<String> {
    let command_line = fs::read_to_string(data_directory.join("postmaster.opts")).ok()?;
    // A relative -D or PGDATA refers to the directory in which the server was started.
    [&[][..], &["-D", "."]]
        .into_iter()
        .find_map(|directory_arguments| {
            let mut words = command_line
                .trim_end()
                .split(" \"")
                .map(|word| word.strip_suffix('"').unwrap_or(word));
            let output = Command::new(words.next()?)
                .args(["-C", name])
                .args(words)
                .args(directory_arguments)
                .current_dir(data_directory)
                .output()
                .ok()?;
            let value = String::from_utf8_lossy(&output.stdout);
            output.status.success().then(|| value.trim_end().to_owned())
        })
}
