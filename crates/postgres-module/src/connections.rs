//! Tells each process of a server whether walbroker has a replication connection to it.
//!
//! Each such WAL sender holds a shared record lock on one file. Unlike a counter in shared memory, that
//! lock also ends when its process crashes.

use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use crate::ffi::{self, report_message};
use crate::shared_state::get_shared_state;

static LOCK_FILE: OnceLock<c_int> = OnceLock::new();

/// Must run in the postmaster, whose children inherit the descriptor.
pub(crate) unsafe fn create_lock_file() {
    unsafe {
        let descriptor = libc::memfd_create(c"walbroker".as_ptr(), libc::MFD_CLOEXEC);
        if descriptor < 0 {
            report_message(
                ffi::FATAL,
                c"walbroker cannot create an anonymous file with memfd_create",
                c"Check the server's limits of memory and of open files.",
            );
        }
        LOCK_FILE.get_or_init(|| descriptor);
    }
}

/// Marks this process as a connection of walbroker, until it exits.
pub(crate) unsafe fn register_connection() {
    run_lock_command(libc::F_SETLK, libc::F_RDLCK);
    // It is null during the login. Ingestion runs `SHOW` before each stream, which is a transaction too.
    let own_entry = unsafe { ffi::MyWalSnd };
    for entry in &get_shared_state().sender_entries {
        match entry.compare_exchange(null_mut(), own_entry, Relaxed, Relaxed) {
            Err(other_entry) if other_entry != own_entry => {}
            _ => break,
        }
    }
}

/// Returns whether walbroker receives earlier WAL. `wal_sender_timeout` ends that if its process freezes.
pub(crate) unsafe fn is_catching_up() -> bool {
    (get_shared_state().sender_entries.iter()).any(|entry| unsafe {
        let entry = entry.load(Relaxed);
        !entry.is_null()
            && matches!(
                entry.read_volatile(),
                ffi::WalSender {
                    pid: 1..,
                    state: ffi::WALSNDSTATE_CATCHUP
                }
            )
    })
}

/// Must run whenever the postmaster creates its shared memory.
pub(crate) fn clear_sender_entries() {
    for entry in &get_shared_state().sender_entries {
        entry.store(null_mut(), Relaxed);
    }
}

pub(crate) fn has_connection() -> bool {
    run_lock_command(libc::F_GETLK, libc::F_WRLCK) == libc::F_RDLCK
}

/// Returns the type of the conflicting lock after `F_GETLK`, and `lock_type` after an error.
fn run_lock_command(command: c_int, lock_type: c_int) -> c_int {
    unsafe {
        // A start and a length of zero cover the whole file.
        let mut lock: libc::flock = std::mem::zeroed();
        lock.l_type = lock_type as _;
        libc::fcntl(*LOCK_FILE.wait(), command, &raw mut lock);
        lock.l_type.into()
    }
}
