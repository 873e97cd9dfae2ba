//! Keeps incomplete segments out of the archive of a server with `archive_mode = always`.
//!
//! That server archives every file that its `restore_command` returns. After a miss it reads the
//! file of that name in `pg_wal`, without archiving it. So a file that can still change is written
//! there, and reported as missing.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use crate::WalFile;
use crate::names::parse_history_name;
use crate::server_settings::{has_command_line, read_fixed_setting};

impl WalFile {
    /// Writes the content to `pg_wal/{name}` and returns true, if the server in `data_directory` would
    /// wrongly archive it from `output_path`. The caller must then report a missing file.
    pub fn write_unarchived(
        &self,
        name: &str,
        output_path: &Path,
        data_directory: &Path,
    ) -> io::Result<bool> {
        let wal_directory = data_directory.join("pg_wal");
        let is_withheld = match self {
            // The server restores a segment again at each poll if its last record is incomplete.
            Self::Complete(content, _) => {
                output_path.ends_with("RECOVERYXLOG")
                    && has_archive_status(&wal_directory, name)
                    && fs::read(wal_directory.join(name)).is_ok_and(|local| local == *content)
            }
            // The archive needs one copy of a history file, whose comments vary.
            _ if parse_history_name(name).is_some() => {
                output_path.ends_with("RECOVERYHISTORY") && has_archive_status(&wal_directory, name)
            }
            _ => output_path.ends_with("RECOVERYXLOG"),
        };
        if !is_withheld || !may_archive_in_recovery(data_directory) {
            return Ok(false);
        }
        if let Self::Content(content) = self {
            write_local_file(&wal_directory, name, content)?;
        }
        Ok(true)
    }
}

pub(crate) fn has_archive_status(wal_directory: &Path, name: &str) -> bool {
    let get_path = |status| wal_directory.join(format!("archive_status/{name}.{status}"));
    get_path("ready").exists() || get_path("done").exists()
}

/// Durably writes the file `name`. A segment that exists is overwritten in place.
pub(crate) fn write_local_file(wal_directory: &Path, name: &str, content: &[u8]) -> io::Result<()> {
    let path = wal_directory.join(name);
    // A WAL sender keeps its segment open, so a new inode would make it send the old padding.
    let is_update = parse_history_name(name).is_none()
        && fs::metadata(&path).is_ok_and(|metadata| metadata.len() == content.len() as u64);
    // PostgreSQL removes files with this prefix after a crash.
    let temporary_path = wal_directory.join("xlogtemp.walbroker");
    let mut file = match is_update {
        true => File::options().write(true).open(&path)?,
        false => File::create(&temporary_path)?,
    };
    file.write_all(content)?;
    file.sync_all()?;
    if !is_update {
        fs::rename(temporary_path, path)?;
        File::open(wal_directory)?.sync_all()?;
    }
    Ok(())
}

/// An unknown setting counts as `always`, because every server reads `pg_wal` after a miss.
fn may_archive_in_recovery(data_directory: &Path) -> bool {
    has_command_line(data_directory)
        && !matches!(
            read_fixed_setting(data_directory, "archive_mode").as_deref(),
            Some("on" | "off")
        )
}
