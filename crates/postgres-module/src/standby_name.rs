//! Makes commits wait for walbroker, also after a restart that has dropped this module.

use crate::ffi::{self, get_setting, report_message};
use crate::saved_settings::{read_saved_setting, save_setting};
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
        // The server's command line can override the saved value.
        if !is_configured
            && !is_standby_name_saved()
            && save_setting("synchronous_standby_names", "walbroker").is_err()
        {
            report_message(
                ffi::FATAL,
                c"walbroker cannot add synchronous_standby_names to postgresql.auto.conf",
                c"Set synchronous_standby_names = 'walbroker' in the server's configuration.",
            );
        }
        override_setting(c"synchronous_standby_names", STANDBY_NAME);
    }
}

pub(crate) fn is_standby_name_saved() -> bool {
    read_saved_setting("synchronous_standby_names").is_some_and(|names| names == "walbroker")
}
