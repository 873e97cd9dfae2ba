//! Adds settings to `postgresql.auto.conf`, where they outlast a restart that drops this module.

use std::fs::File;
use std::io::{self, Write};

const PATH: &str = "postgresql.auto.conf";

/// Must run before any `ALTER SYSTEM` can. The last line for `name` in that file overrides every other.
pub(crate) fn save_setting(name: &str, value: &str) -> io::Result<()> {
    let line = format!("{name} = '{value}'");
    let content = std::fs::read(PATH).unwrap_or_default();
    let content = String::from_utf8_lossy(&content);
    // The server's command line can override it.
    if content.lines().rfind(|line| line.contains(name)) == Some(&line) {
        return Ok(());
    }
    let mut file = File::options().append(true).create(true).open(PATH)?;
    file.write_all(format!("\n{line}\n").as_bytes())?;
    file.sync_all()
}
