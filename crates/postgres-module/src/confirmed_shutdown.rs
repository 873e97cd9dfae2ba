//! Records that walbroker has all WAL of a primary that has shut down, so that it can answer reads as a standby.
//!
//! Ingestion refuses a standby, so no confirmation would follow that start.

use std::ffi::c_int;
use std::path::Path;
use std::sync::Once;

use crate::ffi::{self, report_message};
use crate::ownership::{format_timelines, read_file, replace_file};
use crate::promotion::{STANDBY_SIGNAL_FILE, read_checkpoint_lsn, read_control_field};
use crate::start_record::confirm_start_record;

/// It has the server's timelines at the shutdown. A promoted server commits only once it has another.
const FILE_NAME: &str = "walbroker_confirmed_shutdown";

static EXIT_HOOK: Once = Once::new();

/// Must run in a WAL sender of walbroker. It outlives the shutdown's checkpoint, and awaits its confirmation.
pub(crate) unsafe fn install_exit_hook() {
    EXIT_HOOK.call_once(|| unsafe { ffi::before_shmem_exit(handle_exit, 0) });
}

unsafe extern "C" fn handle_exit(_code: c_int, _argument: usize) {
    // An idle database may have had no transaction since the confirmation.
    unsafe { confirm_start_record() };
    if read_control_field(ffi::CONTROL_STATE_OFFSET) == Some(ffi::DB_SHUTDOWNED.to_ne_bytes())
        && read_checkpoint_lsn().is_some_and(|lsn| lsn < unsafe { ffi::get_confirmed_lsn() })
    {
        // Without the file, the standby only refuses reads.
        _ = replace_file(FILE_NAME, &format_timelines());
    }
}

/// Must run at each start, also in single-user mode: any server but a standby can write WAL of its own.
pub(crate) unsafe fn clear_confirmed_shutdown() {
    let remove_file = || {
        std::fs::remove_file(FILE_NAME)?;
        std::fs::File::open(".")?.sync_all()
    };
    if !Path::new(STANDBY_SIGNAL_FILE).exists()
        && Path::new(FILE_NAME).exists()
        && remove_file().is_err()
    {
        unsafe {
            report_message(
                ffi::FATAL,
                c"walbroker cannot remove the file walbroker_confirmed_shutdown in the data directory",
                c"Check its permissions.",
            );
        }
    }
}

/// Returns whether the server has committed nothing since a shutdown that walbroker has confirmed.
pub(crate) fn has_confirmed_shutdown() -> bool {
    let timelines = read_file(FILE_NAME);
    !timelines.is_empty() && timelines == format_timelines()
}
