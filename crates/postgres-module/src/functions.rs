//! The built-in functions that depend on WAL, although their statement names no table and writes nothing.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::ffi::{self, Pointer};
use crate::reads::{READ_HINT, wait_for_confirmed_start};

const NEXTVAL_ID: u32 = 1574;

/// `lo_export`, `lo_open`, `pg_prepared_xact`, `txid_status`, both `lo_get`, `pg_xact_commit_timestamp`,
/// `pg_sequence_last_value` and `pg_xact_status`.
const READING_FUNCTION_IDS: [u32; 9] = [765, 952, 1065, 3360, 3458, 3459, 3581, 4032, 5066];

/// `to_regclass` and its relatives, with which a migration tests whether an object exists.
const LOOKUP_FUNCTION_IDS: [u32; 9] = [3476, 3479, 3492, 3493, 3494, 3495, 4086, 4093, 4195];

static NEXT_ACCESS_HOOK: OnceLock<Option<ffi::ObjectAccess>> = OnceLock::new();

static HAS_CALLED_NEXTVAL: AtomicBool = AtomicBool::new(false);

pub(crate) unsafe fn install_hook() {
    unsafe {
        NEXT_ACCESS_HOOK.get_or_init(|| ffi::object_access_hook);
        ffi::object_access_hook = Some(handle_object_access);
    }
}

/// PostgreSQL reports a function at least once in each transaction that calls it.
unsafe extern "C" fn handle_object_access(
    access: c_int,
    class_id: u32,
    object_id: u32,
    column: c_int,
    argument: Pointer,
) {
    unsafe {
        if let Some(hook) = NEXT_ACCESS_HOOK.wait() {
            hook(access, class_id, object_id, column, argument);
        }
        if access != ffi::OAT_FUNCTION_EXECUTE {
            return;
        }
        if object_id == NEXTVAL_ID {
            HAS_CALLED_NEXTVAL.store(true, Relaxed);
        } else if READING_FUNCTION_IDS.contains(&object_id)
            || LOOKUP_FUNCTION_IDS.contains(&object_id)
        {
            wait_for_confirmed_start(READ_HINT);
        }
    }
}

/// Makes the commit that follows wait for walbroker, if its transaction has called `nextval`.
///
/// One WAL record reserves many values of a sequence, and only the transaction that writes it gets an id.
/// The others depend on that record too. A commit waits only if it has both an id and WAL.
pub(crate) unsafe fn log_sequence_use() {
    unsafe {
        if !HAS_CALLED_NEXTVAL.load(Relaxed) || ffi::RecoveryInProgress() {
            return;
        }
        ffi::GetTopTransactionId();
        if ffi::XactLastRecEnd == 0 {
            ffi::XLogBeginInsert();
            ffi::XLogRegisterData(c"".as_ptr(), 1);
            ffi::XLogInsert(ffi::RM_XLOG_ID, ffi::XLOG_NOOP);
        }
    }
}

/// Must run at the end of each transaction.
pub(crate) fn reset_sequence_use() {
    HAS_CALLED_NEXTVAL.store(false, Relaxed);
}
