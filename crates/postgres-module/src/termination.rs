//! Defers a backend's termination until its commit has ended, unless the server shuts down.
//!
//! PostgreSQL answers SIGTERM by ending the wait for walbroker, which releases the transaction's locks and
//! shows it to every other session. Here only the client's connection closes at once.

use std::ffi::c_int;
use std::fs::File;
use std::io::Read;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::ffi::{self, Pointer};
use crate::shared_state::get_shared_state;

static IS_HANDLER_REPLACED: AtomicBool = AtomicBool::new(false);
static IS_TERMINATION_DEFERRED: AtomicBool = AtomicBool::new(false);

/// PostgreSQL's handler of SIGTERM, while [`handle_termination`] replaces it.
static mut SERVER_ACTION: libc::sigaction = unsafe { std::mem::zeroed() };

/// Ends the process if SIGTERM has already arrived, which precedes the local commit.
pub(crate) unsafe fn defer_termination() {
    if IS_HANDLER_REPLACED.swap(true, SeqCst) {
        return;
    }
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_termination as *const () as usize;
        action.sa_flags = libc::SA_RESTART | libc::SA_SIGINFO;
        libc::sigaction(libc::SIGTERM, &action, &raw mut SERVER_ACTION);
        if (&raw const ffi::ProcDiePending).read_volatile() != 0 {
            ffi::ProcessInterrupts();
        }
    }
}

/// Restores PostgreSQL's handler, and delivers a deferred SIGTERM to it.
pub(crate) unsafe fn resume_termination() {
    if !IS_HANDLER_REPLACED.swap(false, SeqCst) {
        return;
    }
    unsafe {
        libc::sigaction(libc::SIGTERM, &raw const SERVER_ACTION, null_mut());
        if IS_TERMINATION_DEFERRED.swap(false, SeqCst) {
            libc::raise(libc::SIGTERM);
        }
    }
}

/// A signal handler, so it must not allocate.
unsafe extern "C" fn handle_termination(_signal: c_int, info: *mut libc::siginfo_t, _: Pointer) {
    unsafe {
        let error_number = *libc::__errno_location();
        IS_TERMINATION_DEFERRED.store(true, SeqCst);
        // The postmaster also sends this signal to stop a single background worker.
        if (*info).si_pid() == libc::getppid() && is_server_stopping() {
            get_shared_state().is_stopping.store(true, SeqCst);
            resume_termination();
        } else if let Some(&socket) = ffi::MyProcPort.as_ref() {
            libc::shutdown(socket, libc::SHUT_RDWR);
        }
        *libc::__errno_location() = error_number;
    }
}

/// The postmaster writes this status before it signals any process. An unreadable file blocks no shutdown.
fn is_server_stopping() -> bool {
    let mut content = [0; 4096];
    let byte_count = File::open("postmaster.pid").and_then(|mut file| file.read(&mut content));
    byte_count.map_or(true, |count| content[..count].ends_with(b"\nstopping\n"))
}
