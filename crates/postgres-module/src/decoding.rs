//! Keeps logical decoding on a primary from returning a transaction that walbroker lacks.
//!
//! Decoding reads up to the local flush LSN. Only the records of transactions and of logical messages make
//! its output final, so each of those waits for walbroker. That covers every output plugin, in SQL
//! functions and in WAL senders.

use std::sync::OnceLock;

use crate::ffi::{self, DecodeRecord, Pointer, RecordBuffer};
use crate::first_commit::wait_for_walbroker;
use crate::reads::has_only_slots_before;

const MANAGER_IDS: [usize; 2] = [ffi::RM_XACT_ID, ffi::RM_LOGICALMSG_ID];

/// PostgreSQL's functions, in the order of [`MANAGER_IDS`].
static SERVER_FUNCTIONS: OnceLock<[Option<DecodeRecord>; 2]> = OnceLock::new();

pub(crate) unsafe fn install_hooks() {
    let wrappers: [DecodeRecord; _] = [decode_record::<0>, decode_record::<1>];
    SERVER_FUNCTIONS.get_or_init(|| {
        std::array::from_fn(|index| unsafe {
            let function = &raw mut ffi::RmgrTable[MANAGER_IDS[index]].decode_record;
            function.replace(Some(wrappers[index]))
        })
    });
}

unsafe extern "C" fn decode_record<const INDEX: usize>(
    context: Pointer,
    record: *const RecordBuffer,
) {
    unsafe {
        let end_lsn = (*record).end_lsn;
        // A standby gets no confirmations, and a gateway sends it only committed WAL.
        if !ffi::RecoveryInProgress() {
            wait_for_walbroker(
                || match ffi::get_confirmed_lsn() {
                    // It has committed nothing since its start, and belongs to no database. Reads pass too.
                    0 => has_only_slots_before(0),
                    confirmed_lsn => confirmed_lsn >= end_lsn,
                },
                c"cannot decode: walbroker has not confirmed the next record within walbroker.first_stream_timeout",
                c"The slot keeps the record. Decode again once a gateway or `walbroker postgres ingest` streams this server's WAL. On a former primary, drop the slot walbroker_TIMELINE.",
            );
        }
        if let Some(function) = SERVER_FUNCTIONS.wait()[INDEX] {
            function(context, record);
        }
    }
}
