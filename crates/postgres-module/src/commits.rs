//! The hooks around each operation that waits for the synchronous standby.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::null_mut;
use std::sync::{Once, OnceLock};

use crate::STANDBY_NAME;
use crate::cancellation::{defer_cancellation, resume_cancellation};
use crate::confirmed_shutdown::install_exit_hook;
use crate::connections::register_connection;
use crate::ffi::{self, Pointer, get_setting, report_message};
use crate::first_commit::{
    PREPARED_HINT, ROLLBACK_HINT, require_wal_senders, wait_for_first_stream,
};
use crate::functions::{log_sequence_use, reset_sequence_use};
use crate::ownership::record_timelines;
use crate::reads::{READ_HINT, is_definition, wait_for_confirmed_start};
use crate::start_record::{confirm_start_record, write_start_record};
use crate::termination::{defer_termination, resume_termination};

static NEXT_UTILITY_HOOK: OnceLock<ffi::ProcessUtility> = OnceLock::new();
static FIRST_TRANSACTION: Once = Once::new();

pub(crate) unsafe fn install_hooks() {
    unsafe {
        ffi::RegisterXactCallback(handle_transaction_event, null_mut());
        let next_hook = ffi::ProcessUtility_hook;
        NEXT_UTILITY_HOOK.get_or_init(|| next_hook.unwrap_or(ffi::standard_ProcessUtility));
        ffi::ProcessUtility_hook = Some(handle_utility_statement);
    }
}

unsafe extern "C" fn handle_transaction_event(event: c_int, _argument: Pointer) {
    unsafe {
        match event {
            ffi::XACT_EVENT_PRE_COMMIT => {
                // The start of a connection is a transaction too.
                write_start_record();
                confirm_start_record();
                if ffi::am_walsender {
                    admit_standby();
                }
                // No client learns of the removal of its temporary tables, and no signal could end its wait.
                if ffi::proc_exit_inprogress {
                    ffi::synchronous_commit = ffi::SYNCHRONOUS_COMMIT_LOCAL_FLUSH;
                    return;
                }
                log_sequence_use();
                // A transaction without an id has changed nothing, and does not wait.
                if ffi::GetTopTransactionIdIfAny() != 0 && !is_autovacuum() {
                    protect_commit(ffi::XactLastRecEnd != 0, ROLLBACK_HINT);
                }
            }
            ffi::XACT_EVENT_PRE_PREPARE => protect_commit(true, ROLLBACK_HINT),
            ffi::XACT_EVENT_COMMIT | ffi::XACT_EVENT_PREPARE | ffi::XACT_EVENT_ABORT => {
                reset_sequence_use();
                resume_cancellation();
                resume_termination();
            }
            _ => {}
        }
    }
}

/// `COMMIT PREPARED` and `ROLLBACK PREPARED` wait inside their statement. The end of the transaction
/// around that statement resumes cancellation.
unsafe extern "C" fn handle_utility_statement(
    statement: Pointer,
    query: *const c_char,
    is_read_only_tree: bool,
    context: c_int,
    parameters: Pointer,
    environment: Pointer,
    receiver: Pointer,
    completion: Pointer,
) {
    unsafe {
        let tag = CStr::from_ptr(ffi::GetCommandTagName(ffi::CreateCommandTag(statement)));
        // Both fail in a subtransaction, whose abort would not resume cancellation.
        if [c"COMMIT PREPARED", c"ROLLBACK PREPARED"].contains(&tag) && !ffi::IsSubTransaction() {
            // A client takes the absence of its transaction for an earlier success.
            wait_for_confirmed_start(PREPARED_HINT);
            protect_commit(true, PREPARED_HINT);
        } else if is_definition(tag) {
            wait_for_confirmed_start(READ_HINT);
        }
        NEXT_UTILITY_HOOK.wait()(
            statement,
            query,
            is_read_only_tree,
            context,
            parameters,
            environment,
            receiver,
            completion,
        );
    }
}

/// Autovacuum always has `synchronous_commit = local`, and no client learns of its commits.
unsafe fn is_autovacuum() -> bool {
    unsafe { CStr::from_ptr(ffi::GetBackendTypeDesc(ffi::MyBackendType)) == c"autovacuum worker" }
}

/// Raises an error, unless only walbroker's confirmation or the end of this process can end the wait of
/// the commit that follows. Only one that `has_wal` waits.
unsafe fn protect_commit(has_wal: bool, timeout_hint: &CStr) {
    unsafe {
        if ffi::synchronous_commit < ffi::SYNCHRONOUS_COMMIT_REMOTE_WRITE {
            report_message(
                ffi::ERROR,
                c"cannot commit without walbroker, as synchronous_commit = local or off would",
                c"Set synchronous_commit = on in the session, role, database, subscription or server that changes it.",
            );
        }
        require_wal_senders();
        if has_wal {
            wait_for_first_stream(timeout_hint);
        }
        // Before the minor releases of May 2025, no commit waits until the checkpointer has called this.
        ffi::SyncRepUpdateSyncStandbysDefined();
        defer_termination();
        defer_cancellation();
    }
}

/// Registers a replication connection that could confirm commits, or ends it unless it is from
/// `walbroker postgres`.
unsafe fn admit_standby() {
    unsafe {
        FIRST_TRANSACTION.call_once(|| record_timelines());
        if !get_setting(c"application_name")
            .to_bytes()
            .eq_ignore_ascii_case(STANDBY_NAME.to_bytes())
        {
            return;
        }
        if get_setting(c"walbroker.client_version").is_empty() {
            report_message(
                ffi::FATAL,
                c"application_name \"walbroker\" is reserved for walbroker postgres, version 0.6.0 or later",
                c"Give this replication client another application_name. A standby's default is its cluster_name.",
            );
        }
        install_exit_hook();
        register_connection();
    }
}
