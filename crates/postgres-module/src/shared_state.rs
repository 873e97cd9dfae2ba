//! What all processes of a server share, from the postmaster's start to its exit.

use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, AtomicUsize};

use crate::ffi::{self, report_message};

/// PostgreSQL gives each WAL sender its first free entry, so walbroker uses few different ones.
const MAX_SENDER_COUNT: usize = 64;

static STATE: OnceLock<&SharedState> = OnceLock::new();

/// It starts as zeros.
pub(crate) struct SharedState {
    /// Whether a commit has found walbroker streaming.
    pub(crate) has_streamed: AtomicBool,
    /// The last checkpoint before the server's start. Zero once walbroker has the WAL of that start.
    pub(crate) unconfirmed_checkpoint_lsn: AtomicU64,
    /// Whether the server has started as a database's primary, and no process has written its start record.
    pub(crate) needs_start_record: AtomicBool,
    /// The LSN that walbroker must confirm before the start record's file is marked. Zero if none is due.
    pub(crate) unconfirmed_start_lsn: AtomicU64,
    /// The entries of PostgreSQL's WAL senders that walbroker has used, from the first index on.
    pub(crate) sender_entries: [AtomicPtr<ffi::WalSender>; MAX_SENDER_COUNT],
    /// Whether a shutdown has ended the wait of a commit.
    pub(crate) is_stopping: AtomicBool,
    /// Whether a WAL receiver awaits a gateway's answer, or has exited without it or without a login.
    pub(crate) is_gateway_call_pending: AtomicBool,
    /// How far the WAL receiver rotates the hosts of `primary_conninfo`.
    pub(crate) skipped_host_count: AtomicUsize,
}

/// Must run in the postmaster, whose children inherit the mapping.
pub(crate) unsafe fn create_shared_state() {
    unsafe {
        let address = libc::mmap(
            null_mut(),
            size_of::<SharedState>(),
            libc::PROT_READ | libc::PROT_WRITE,
            libc::MAP_SHARED | libc::MAP_ANONYMOUS,
            -1,
            0,
        );
        if address == libc::MAP_FAILED {
            report_message(
                ffi::FATAL,
                c"walbroker cannot map a page of shared memory",
                c"Check the server's memory limits.",
            );
        }
        STATE.get_or_init(|| &*address.cast());
    }
}

pub(crate) fn get_shared_state() -> &'static SharedState {
    STATE.wait()
}
