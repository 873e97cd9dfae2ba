//! Makes a server that has crashed inside its promotion a standby again.
//!
//! A promotion removes `standby.signal` before it writes the new timeline's first record. After a crash in
//! between, PostgreSQL starts as a primary on the old timeline, and writes a checkpoint there. If a successor
//! has left that timeline, the server can never follow it.

use std::fs::{self, File};
use std::path::Path;
use std::sync::OnceLock;

use crate::ffi::{self, report_message};

pub(crate) const STANDBY_SIGNAL_FILE: &str = "standby.signal";

static NEXT_STARTUP_HOOK: OnceLock<Option<unsafe extern "C" fn()>> = OnceLock::new();

/// Checks now, and each time that the postmaster restarts its children after the crash of one.
pub(crate) unsafe fn install_hook() {
    unsafe {
        restore_standby_signal();
        NEXT_STARTUP_HOOK.get_or_init(|| ffi::shmem_startup_hook);
        ffi::shmem_startup_hook = Some(handle_restart);
    }
}

unsafe extern "C" fn handle_restart() {
    unsafe {
        if let Some(hook) = NEXT_STARTUP_HOOK.wait() {
            hook();
        }
        restore_standby_signal();
    }
}

unsafe fn restore_standby_signal() {
    // The control file of a base backup or of a rewound server can have that state too.
    let names = [STANDBY_SIGNAL_FILE, "recovery.signal", "backup_label"];
    if names.iter().any(|name| Path::new(name).exists()) || !has_crashed_in_recovery() {
        return;
    }
    let (level, message) = if File::create(STANDBY_SIGNAL_FILE).is_ok() {
        (ffi::LOG, c"walbroker has created standby.signal, because the server crashed before the end of its recovery")
    } else {
        (ffi::FATAL, c"walbroker cannot create standby.signal, although the server crashed before the end of its recovery")
    };
    let hint = c"Repeat `walbroker postgres failover`. To start a standby without a promotion, stop it cleanly before removing that file.";
    unsafe { report_message(level, message, hint) };
}

/// The state changes before a promoted server accepts its first write.
fn has_crashed_in_recovery() -> bool {
    read_control_field(ffi::CONTROL_STATE_OFFSET) == Some(ffi::DB_IN_ARCHIVE_RECOVERY.to_ne_bytes())
}

pub(crate) fn read_checkpoint_lsn() -> Option<u64> {
    read_control_field(ffi::CONTROL_CHECKPOINT_OFFSET).map(u64::from_ne_bytes)
}

pub(crate) fn read_control_field<const N: usize>(offset: usize) -> Option<[u8; N]> {
    let content = fs::read("global/pg_control").ok()?;
    content.get(offset..)?.first_chunk().copied()
}
