//! Refuses commits until walbroker has found this server.
//!
//! The fleet cannot tell a stopped primary from one that has started where no gateway looks. So a commit
//! waits without a limit only after a stream since the server's start. That stream has replaced the record
//! of the shutdown, and from then on its absence is a health finding.
//!
//! The timeout pauses while walbroker is connected. It has then found the server, and after a crash it
//! compares all WAL since the last checkpoint before it streams.

use std::ffi::{CStr, c_int};
use std::ptr::{null, null_mut};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::connections::{has_connection, is_catching_up};
use crate::ffi::{self, report_message};
use crate::shared_state::get_shared_state;

/// After as long, the fleet reports a primary that it knows to be without a stream.
const DEFAULT_TIMEOUT_MILLISECONDS: c_int = 5000;

/// A process that freezes before it streams keeps its connection, and the fleet may still show `stopped`.
/// The comparison itself does not count, because its WAL has no bound.
const MAX_PAUSE: Duration = Duration::from_secs(30);

const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) const ROLLBACK_HINT: &CStr = c"The transaction is rolled back. Run `walbroker postgres init --name` with this server's address, or start `walbroker postgres ingest`.";

/// For `COMMIT PREPARED` and `ROLLBACK PREPARED`.
pub(crate) const PREPARED_HINT: &CStr = c"The transaction remains prepared. Run `walbroker postgres init --name` with this server's address, or start `walbroker postgres ingest`. Then repeat the statement.";

static mut TIMEOUT_MILLISECONDS: c_int = DEFAULT_TIMEOUT_MILLISECONDS;

pub(crate) unsafe fn define_timeout() {
    unsafe {
        ffi::DefineCustomIntVariable(
            c"walbroker.first_stream_timeout".as_ptr(),
            c"Sets how long a commit or a read waits for walbroker's first stream since the server's start."
                .as_ptr(),
            null(),
            &raw mut TIMEOUT_MILLISECONDS,
            DEFAULT_TIMEOUT_MILLISECONDS,
            1,
            c_int::MAX,
            ffi::PGC_SIGHUP,
            ffi::get_millisecond_flag(),
            null_mut(),
            null_mut(),
            null_mut(),
        );
    }
}

/// Raises an error after the timeout, or for a cancellation. This precedes the local commit, so either
/// rolls a running transaction back, and leaves a prepared one unchanged.
pub(crate) unsafe fn wait_for_first_stream(timeout_hint: &CStr) {
    let has_streamed = &get_shared_state().has_streamed;
    if has_streamed.load(Relaxed) {
        return;
    }
    unsafe {
        wait_for_walbroker(
            || has_streamed.load(Relaxed) || is_streaming(),
            c"cannot commit: walbroker has not streamed this server's WAL within walbroker.first_stream_timeout",
            timeout_hint,
        );
    }
    has_streamed.store(true, Relaxed);
}

/// Polls `is_ready`. Raises `timeout_message` after `walbroker.first_stream_timeout`.
pub(crate) unsafe fn wait_for_walbroker(
    is_ready: impl Fn() -> bool + Copy,
    timeout_message: &CStr,
    timeout_hint: &CStr,
) {
    let (mut idle_time, mut disconnected_time) = (Duration::ZERO, Duration::ZERO);
    unsafe {
        while !is_ready() {
            require_wal_senders();
            let timeout = Duration::from_millis(TIMEOUT_MILLISECONDS as u64);
            if disconnected_time >= timeout || idle_time >= timeout + MAX_PAUSE {
                report_message(ffi::ERROR, timeout_message, timeout_hint);
            }
            let start_time = Instant::now();
            std::thread::sleep(POLL_INTERVAL);
            if !is_catching_up() {
                idle_time += start_time.elapsed();
            }
            if !has_connection() {
                disconnected_time += start_time.elapsed();
            }
            if (&raw const ffi::InterruptPending).read_volatile() != 0 {
                ffi::ProcessInterrupts();
            }
        }
    }
}

pub(crate) unsafe fn require_wal_senders() {
    unsafe {
        if ffi::max_wal_senders == 0 {
            report_message(
                ffi::ERROR,
                c"cannot commit without walbroker, as max_wal_senders = 0 would",
                c"Raise max_wal_senders, and restart the server.",
            );
        }
    }
}

/// Returns whether walbroker confirms WAL. Ingestion does so only once it has opened the timeline.
unsafe fn is_streaming() -> bool {
    let mut standbys = null_mut();
    unsafe {
        let standby_count = ffi::SyncRepGetCandidateStandbys(&mut standbys);
        ffi::pfree(standbys);
        standby_count > 0
    }
}
