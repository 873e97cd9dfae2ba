//! Gives each start of a database's primary a WAL record with a random nonce, and names it in a file.
//!
//! A copy of the primary's disk that has run as a primary can later follow the log, and remove the WAL that
//! it has written itself. The log lacks that record, so `failover` still refuses the copy. A base backup and
//! `pg_rewind` take the file from their source.
//!
//! The file also says whether walbroker has confirmed the record. That remains evidence once the log has expired.

use std::ffi::c_char;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use crate::ffi::{self, report_message};
use crate::ownership::{format_timelines, read_file, replace_file, show_value};
use crate::promotion::STANDBY_SIGNAL_FILE;
use crate::shared_state::get_shared_state;

/// It has the PostgreSQL timeline, the record's LSN and the nonce, in decimal.
const FILE_NAME: &str = "walbroker_start_record";
const CONFIRMED_SUFFIX: &str = " confirmed";

/// Must run in the postmaster. A promotion has a PostgreSQL timeline of its own, and needs no record.
pub(crate) fn request_start_record() {
    let is_recovering =
        ([STANDBY_SIGNAL_FILE, "recovery.signal"].iter()).any(|name| Path::new(name).exists());
    let is_needed = !is_recovering && !format_timelines().is_empty();
    let state = get_shared_state();
    state.needs_start_record.store(is_needed, Relaxed);
    // After a promotion, any confirmation shows that the server's history is the database's.
    (state.unconfirmed_start_lsn).store(is_recovering.into(), Relaxed);
}

/// Must run in a transaction. Only the first call since the server's start has an effect.
pub(crate) unsafe fn write_start_record() {
    let is_needed = &get_shared_state().needs_start_record;
    unsafe {
        if !is_needed.load(Relaxed) || ffi::RecoveryInProgress() || !is_needed.swap(false, Relaxed)
        {
            return;
        }
        let mut nonce = [0; size_of::<u64>()];
        if !ffi::pg_strong_random(nonce.as_mut_ptr().cast(), nonce.len()) {
            return report_failure();
        }
        ffi::XLogBeginInsert();
        ffi::XLogRegisterData(nonce.as_ptr().cast(), nonce.len() as u32);
        let end_lsn = ffi::XLogInsert(ffi::RM_XLOG_ID, ffi::XLOG_NOOP);
        let (timeline, lsn) = (ffi::GetWALInsertionTimeLine(), ffi::ProcLastRecPtr);
        // Otherwise a crash would leave a healthy server with a record that no WAL has.
        ffi::XLogFlush(end_lsn);
        let content = format!("{timeline} {lsn} {}", u64::from_le_bytes(nonce));
        if replace_file(FILE_NAME, &content).is_err() {
            return report_failure();
        }
        (get_shared_state().unconfirmed_start_lsn).store(end_lsn, Relaxed);
    }
}

/// Marks the file once walbroker has its record. Each connection calls this, and so does each base backup.
pub(crate) unsafe fn confirm_start_record() {
    let unconfirmed_lsn = &get_shared_state().unconfirmed_start_lsn;
    let lsn = unconfirmed_lsn.load(Relaxed);
    if lsn == 0 || unsafe { ffi::get_confirmed_lsn() } < lsn {
        return;
    }
    let content = read_file(FILE_NAME);
    if !content.is_empty()
        && !content.ends_with(CONFIRMED_SUFFIX)
        && replace_file(FILE_NAME, &(content + CONFIRMED_SUFFIX)).is_err()
    {
        unsafe { report_failure() };
    }
    // Cleared last, so that no base backup starts before the file is marked.
    unconfirmed_lsn.store(0, Relaxed);
}

unsafe fn report_failure() {
    unsafe {
        report_message(
            ffi::WARNING,
            c"walbroker cannot write the file walbroker_start_record in the data directory",
            c"Check its free space and permissions.",
        );
    }
}

/// The show hook of `walbroker.start_record`.
pub(crate) extern "C" fn show_start_record() -> *const c_char {
    show_value(read_file(FILE_NAME))
}
