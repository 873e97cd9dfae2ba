//! Defers a query cancellation until a commit has ended.
//!
//! PostgreSQL commits locally before it waits for its synchronous standby, so it answers a cancellation
//! of that wait with a success. Cancel requests, `statement_timeout` and `lock_timeout` all arrive as
//! SIGINT. This file replaces the handler, because a signal mask would not cover the threads of other
//! extensions.

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::ffi;

static IS_CANCEL_DEFERRED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// PostgreSQL's handler of SIGINT, while [`record_cancel`] replaces it.
    static SERVER_ACTION: Cell<Option<libc::sigaction>> = const { Cell::new(None) };
}

extern "C" fn record_cancel(_signal: c_int) {
    IS_CANCEL_DEFERRED.store(true, Ordering::SeqCst);
}

/// Keeps `QueryCancelPending` false until [`resume_cancellation`].
pub(crate) unsafe fn defer_cancellation() {
    if SERVER_ACTION.get().is_some() {
        return;
    }
    unsafe {
        let [mut action, mut server_action] = std::mem::zeroed::<[libc::sigaction; 2]>();
        action.sa_sigaction = record_cancel as extern "C" fn(c_int) as usize;
        action.sa_flags = libc::SA_RESTART;
        libc::sigaction(libc::SIGINT, &action, &mut server_action);
        SERVER_ACTION.set(Some(server_action));
        // PostgreSQL's handler may have run since the last check for interrupts.
        if (&raw const ffi::QueryCancelPending).read_volatile() != 0 {
            (&raw mut ffi::QueryCancelPending).write_volatile(0);
            record_cancel(libc::SIGINT);
        }
    }
}

/// Delivers a deferred cancellation to the statement that continues after the commit, such as a
/// procedure or `VACUUM`.
pub(crate) unsafe fn resume_cancellation() {
    let Some(server_action) = SERVER_ACTION.take() else {
        return;
    };
    unsafe {
        libc::sigaction(libc::SIGINT, &server_action, null_mut());
        // An error would tell the client that its committed statement was rolled back.
        let has_statement_ended =
            ffi::ActivePortal.is_null() && ffi::whereToSendOutput == ffi::DEST_REMOTE;
        if IS_CANCEL_DEFERRED.swap(false, Ordering::SeqCst) && !has_statement_ended {
            libc::raise(libc::SIGINT);
        }
    }
}
