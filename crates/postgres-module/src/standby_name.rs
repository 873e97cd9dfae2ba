//! Makes commits wait for walbroker, also after a restart that has dropped this module.

use std::fs::File;
use std::io::{self, Write};

use crate::ffi::{self, get_setting, report_message};
use crate::{STANDBY_NAME, override_setting};

/// Fixes `synchronous_standby_names` until the server stops, and saves it if the configuration differs.
pub(crate) unsafe fn set_standby_name() {
    unsafe {
        let names = get_setting(c"synchronous_standby_names");
        let (is_empty, is_configured) = (names.is_empty(), names == STANDBY_NAME);
        if !is_empty && !is_configured {
            report_message(
                ffi::WARNING,
                c"walbroker replaces the configured synchronous_standby_names with 'walbroker'",
                c"Commits wait for no other standby. Remove the setting.",
            );
        }
        if !is_configured && save_standby_name().is_err() {
            report_message(
                ffi::FATAL,
                c"walbroker cannot add synchronous_standby_names to postgresql.auto.conf",
                c"Set synchronous_standby_names = 'walbroker' in the server's configuration.",
            );
        }
        override_setting(c"synchronous_standby_names", STANDBY_NAME);
    }
}

/// No `ALTER SYSTEM` runs yet. The last line of this file overrides every other.
fn save_standby_name() -> io::Result<()> {
    const LINE: &str = "\nsynchronous_standby_names = 'walbroker'\n";
    const PATH: &str = "postgresql.auto.conf";
    // The server's command line can override it.
    if std::fs::read(PATH).is_ok_and(|content| content.ends_with(LINE.as_bytes())) {
        return Ok(());
    }
    let mut file = File::options().append(true).create(true).open(PATH)?;
    file.write_all(LINE.as_bytes())?;
    file.sync_all()
}
