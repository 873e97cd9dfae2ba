//! Keeps a server from starting without this module, in which case a cancelled or local commit would succeed.
//!
//! PostgreSQL does not start if `wal_consistency_checking` names a resource manager that no preloaded
//! library has registered. This one writes no record, so the setting has no other effect.

use std::ffi::CStr;
use std::ptr::null_mut;

use crate::ffi::{self, Pointer, ResourceManager, get_setting, report_message};
use crate::saved_settings::{read_saved_setting, save_setting};

/// PostgreSQL's refusal quotes it, so it states the remedy.
const MANAGER_NAME: &CStr = c"walbroker_must_be_in_shared_preload_libraries";
/// No WAL has this id, so it needs no reservation. Extensions take theirs from 128 upwards.
const MANAGER_ID: u8 = u8::MAX;

/// Must run in every mode of the server, because each checks the setting.
pub(crate) unsafe fn register_resource_manager() {
    let manager = Box::leak(Box::new(ResourceManager {
        name: MANAGER_NAME.as_ptr(),
        recovery_functions: [null_mut(); _],
        mask_page: Some(mask_page),
        decode_record: None,
    }));
    unsafe { ffi::RegisterCustomRmgr(MANAGER_ID, manager) };
}

/// The setting accepts only managers that have this function.
extern "C" fn mask_page(_page: Pointer, _block_number: u32) {}

pub(crate) fn is_start_guard_saved() -> bool {
    read_saved_setting("wal_consistency_checking")
        .is_some_and(|managers| managers.contains(&*MANAGER_NAME.to_string_lossy()))
}

/// Adds the resource manager to `wal_consistency_checking` for the next start.
pub(crate) unsafe fn save_start_guard() {
    let name = MANAGER_NAME.to_string_lossy();
    let managers = unsafe { get_setting(c"wal_consistency_checking") }.to_string_lossy();
    if managers.contains(&*name) || is_start_guard_saved() {
        return;
    }
    // A copy of a value from another file, or from the command line, would outlast its removal there.
    let value = match read_saved_setting("wal_consistency_checking") {
        Some(managers) if !managers.is_empty() => format!("{managers},{name}"),
        _ => name.into_owned(),
    };
    if save_setting("wal_consistency_checking", &value).is_err() {
        unsafe {
            report_message(
                ffi::FATAL,
                c"walbroker cannot add wal_consistency_checking to postgresql.auto.conf",
                c"Set wal_consistency_checking = 'walbroker_must_be_in_shared_preload_libraries' in the server's configuration.",
            );
        }
    }
}
