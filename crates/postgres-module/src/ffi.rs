//! The part of PostgreSQL's C interface that this module uses.
//!
//! Every item has the same type and value in versions 15 to 18, unless its use depends on
//! [`get_server_version`]. One build therefore serves all of them, and needs no header. Compare this file
//! with the headers of a new version before extending [`SUPPORTED_VERSIONS`].

use std::ffi::{CStr, c_char, c_int, c_long, c_void};
use std::ops::{Range, RangeInclusive};

pub(crate) const SUPPORTED_VERSIONS: RangeInclusive<c_int> = 15..=18;

pub(crate) const LOG: c_int = 15;
pub(crate) const WARNING: c_int = 19;
pub(crate) const ERROR: c_int = 21;
pub(crate) const FATAL: c_int = 22;

pub(crate) const PGC_INTERNAL: c_int = 0;
pub(crate) const PGC_POSTMASTER: c_int = 1;
pub(crate) const PGC_SIGHUP: c_int = 2;
pub(crate) const PGC_S_OVERRIDE: c_int = 10;

pub(crate) const XACT_EVENT_COMMIT: c_int = 0;
pub(crate) const XACT_EVENT_ABORT: c_int = 2;
pub(crate) const XACT_EVENT_PREPARE: c_int = 4;
pub(crate) const XACT_EVENT_PRE_COMMIT: c_int = 5;
pub(crate) const XACT_EVENT_PRE_PREPARE: c_int = 7;

pub(crate) const SYNCHRONOUS_COMMIT_LOCAL_FLUSH: c_int = 1;
pub(crate) const SYNCHRONOUS_COMMIT_REMOTE_WRITE: c_int = 2;
pub(crate) const DEST_REMOTE: c_int = 2;

pub(crate) const BGWORKER_SHMEM_ACCESS: c_int = 1;
pub(crate) const BGWORKER_START_CONSISTENT_STATE: c_int = 1;

pub(crate) const WL_LATCH_SET: c_int = 1;
pub(crate) const WL_SOCKET_READABLE: c_int = 1 << 1;
pub(crate) const WL_TIMEOUT: c_int = 1 << 3;
pub(crate) const WL_EXIT_ON_PM_DEATH: c_int = 1 << 5;
pub(crate) const PG_WAIT_EXTENSION: u32 = 0x0700_0000;

/// The offset of `state` in `pg_control`, and its values in a stopped primary and in a running standby.
pub(crate) const CONTROL_STATE_OFFSET: usize = 16;
pub(crate) const DB_SHUTDOWNED: c_int = 1;
pub(crate) const DB_IN_ARCHIVE_RECOVERY: c_int = 5;

/// The offset of `checkPoint` in `pg_control`.
pub(crate) const CONTROL_CHECKPOINT_OFFSET: usize = 32;

pub(crate) const OAT_FUNCTION_EXECUTE: c_int = 4;
pub(crate) const PARAMETER_ACL_RELATION_ID: u32 = 6243;
pub(crate) const ACL_ALTER_SYSTEM: c_int = 1 << 13;

pub(crate) const RM_XLOG_ID: u8 = 0;
pub(crate) const RM_XACT_ID: usize = 1;
pub(crate) const RM_LOGICALMSG_ID: usize = 21;
pub(crate) const XLOG_NOOP: u8 = 0x20;

/// From `FirstUnpinnedObjectId` to `FirstNormalObjectId`: the objects that the scripts of `initdb` create.
pub(crate) const SYSTEM_VIEW_IDS: Range<u32> = 12_000..16_384;

/// `object_not_in_prerequisite_state`, SQLSTATE 55000, with 6 bits for each character.
const ERRCODE_INVALID_STATE: c_int = 5 | 5 << 6;

pub(crate) type Pointer = *mut c_void;

pub(crate) type ProcessUtility =
    unsafe extern "C" fn(Pointer, *const c_char, bool, c_int, Pointer, Pointer, Pointer, Pointer);

pub(crate) type ObjectAccess = unsafe extern "C" fn(c_int, u32, u32, c_int, Pointer);

pub(crate) type NamedObjectAccess = unsafe extern "C" fn(c_int, u32, *const c_char, c_int, Pointer);

/// `ExecutorCheckPerms_hook_type`. Version 15 has only two arguments, so a hook forwards them as registers.
pub(crate) type CheckPermissions = unsafe extern "C" fn(usize, usize, usize) -> bool;

/// The start of a `List` of pointers.
#[repr(C)]
pub(crate) struct List {
    tag: c_int,
    length: c_int,
    capacity: c_int,
    elements: *const Pointer,
}

impl List {
    /// An empty `list` is null.
    pub(crate) unsafe fn get_elements<'a>(list: *const Self) -> &'a [Pointer] {
        unsafe {
            list.as_ref().map_or(&[], |list| {
                std::slice::from_raw_parts(list.elements, list.length as usize)
            })
        }
    }
}

pub(crate) type DecodeRecord = unsafe extern "C" fn(Pointer, *const RecordBuffer);

/// The start of `XLogRecordBuffer`.
#[repr(C)]
pub(crate) struct RecordBuffer {
    start_lsn: u64,
    pub(crate) end_lsn: u64,
}

/// `RmgrData`.
#[repr(C)]
pub(crate) struct ResourceManager {
    pub(crate) name: *const c_char,
    pub(crate) recovery_functions: [Pointer; 5],
    pub(crate) mask_page: Option<unsafe extern "C" fn(Pointer, u32)>,
    pub(crate) decode_record: Option<DecodeRecord>,
}

/// The start of `WalSndCtlData`.
#[repr(C)]
pub(crate) struct WalSenderControl {
    queues: [[Pointer; 2]; 3],
    confirmed_write_lsn: u64,
    /// The highest LSN that a synchronous standby has reported since the server's start.
    pub(crate) confirmed_flush_lsn: u64,
}

/// The start of `WalSnd`, an entry in shared memory.
#[repr(C)]
pub(crate) struct WalSender {
    /// Zero if the entry is free.
    pub(crate) pid: libc::pid_t,
    pub(crate) state: c_int,
}

pub(crate) const WALSNDSTATE_CATCHUP: c_int = 2;

/// Any entry of `WalReceiverFunctions`. Their signatures differ between versions, but each has at most six
/// integers or pointers, which x86-64 and AArch64 pass in registers. A wrapper forwards those unread.
pub(crate) type ReceiverFunction =
    unsafe extern "C" fn(usize, usize, usize, usize, usize, usize) -> usize;

/// `Pg_magic_struct`. Version 18 has added the last two fields, and `byte_count` tells the layouts apart.
#[repr(C)]
pub(crate) struct ModuleMagic {
    pub(crate) byte_count: c_int,
    pub(crate) server_version: c_int,
    pub(crate) max_function_argument_count: c_int,
    pub(crate) max_index_key_count: c_int,
    pub(crate) name_bytes: c_int,
    pub(crate) is_float8_by_value: c_int,
    pub(crate) product: [u8; 32],
    pub(crate) module_name: *const c_char,
    pub(crate) module_version: *const c_char,
}

/// Version 17 has raised `MAX_PATH_BYTES` from 96 to 1,024.
#[repr(C)]
pub(crate) struct BackgroundWorker<const MAX_PATH_BYTES: usize> {
    pub(crate) name: [u8; 96],
    pub(crate) kind: [u8; 96],
    pub(crate) flags: c_int,
    pub(crate) start_phase: c_int,
    pub(crate) restart_delay_seconds: c_int,
    pub(crate) library_name: [u8; MAX_PATH_BYTES],
    pub(crate) function_name: [u8; 96],
    pub(crate) argument: usize,
    pub(crate) extra: [u8; 128],
    pub(crate) notified_pid: libc::pid_t,
}

unsafe extern "C" {
    pub(crate) static mut ActivePortal: Pointer;
    pub(crate) static mut ExecutorCheckPerms_hook: Option<CheckPermissions>;
    pub(crate) static mut InterruptPending: c_int;
    pub(crate) static mut IsBinaryUpgrade: bool;
    pub(crate) static mut IsPostmasterEnvironment: bool;
    pub(crate) static mut MyBackendType: c_int;
    pub(crate) static mut MyLatch: Pointer;
    /// The first field of a `Port` is its socket.
    pub(crate) static mut MyProcPort: *const c_int;
    pub(crate) static mut MyWalSnd: *mut WalSender;
    pub(crate) static mut ProcDiePending: c_int;
    pub(crate) static mut ProcLastRecPtr: u64;
    pub(crate) static mut ProcessUtility_hook: Option<ProcessUtility>;
    pub(crate) static mut QueryCancelPending: c_int;
    pub(crate) static mut RmgrTable: [ResourceManager; 256];
    pub(crate) static mut WalReceiverFunctions: *mut ReceiverFunction;
    pub(crate) static mut WalSndCtl: *const WalSenderControl;
    pub(crate) static mut XactLastRecEnd: u64;
    pub(crate) static mut am_walsender: bool;
    pub(crate) static mut max_wal_senders: c_int;
    pub(crate) static mut object_access_hook: Option<ObjectAccess>;
    pub(crate) static mut object_access_hook_str: Option<NamedObjectAccess>;
    pub(crate) static mut proc_exit_inprogress: bool;
    pub(crate) static mut process_shared_preload_libraries_in_progress: bool;
    pub(crate) static mut shmem_startup_hook: Option<unsafe extern "C" fn()>;
    pub(crate) static mut synchronous_commit: c_int;
    pub(crate) static mut wal_receiver_timeout: c_int;
    pub(crate) static mut whereToSendOutput: c_int;

    pub(crate) fn BackgroundWorkerBlockSignals();
    pub(crate) fn BackgroundWorkerUnblockSignals();
    pub(crate) fn CreateCommandTag(statement: Pointer) -> c_int;
    pub(crate) fn DefineCustomIntVariable(
        name: *const c_char,
        short_description: *const c_char,
        long_description: *const c_char,
        value: *mut c_int,
        default_value: c_int,
        min_value: c_int,
        max_value: c_int,
        context: c_int,
        flags: c_int,
        check_hook: Pointer,
        assign_hook: Pointer,
        show_hook: Pointer,
    );
    pub(crate) fn DefineCustomStringVariable(
        name: *const c_char,
        short_description: *const c_char,
        long_description: *const c_char,
        value: *mut *mut c_char,
        default_value: *const c_char,
        context: c_int,
        flags: c_int,
        check_hook: Pointer,
        assign_hook: Pointer,
        show_hook: Pointer,
    );
    pub(crate) fn GetBackendTypeDesc(backend_type: c_int) -> *const c_char;
    pub(crate) fn GetCommandTagName(tag: c_int) -> *const c_char;
    pub(crate) fn GetTopTransactionId() -> u32;
    pub(crate) fn GetTopTransactionIdIfAny() -> u32;
    pub(crate) fn GetWALInsertionTimeLine() -> u32;
    pub(crate) fn GetXLogReplayRecPtr(timeline: *mut u32) -> u64;
    pub(crate) fn IsSharedRelation(id: u32) -> bool;
    pub(crate) fn IsSubTransaction() -> bool;
    pub(crate) fn PostmasterIsAliveInternal() -> bool;
    pub(crate) fn ProcessInterrupts();
    pub(crate) fn RecoveryInProgress() -> bool;
    pub(crate) fn RegisterBackgroundWorker(worker: Pointer);
    pub(crate) fn RegisterCustomRmgr(id: u8, manager: *const ResourceManager);
    pub(crate) fn RegisterXactCallback(
        callback: unsafe extern "C" fn(c_int, Pointer),
        argument: Pointer,
    );
    pub(crate) fn ReplicationSlotDrop(name: *const c_char, fails_if_active: bool);
    pub(crate) fn SetConfigOption(
        name: *const c_char,
        value: *const c_char,
        context: c_int,
        source: c_int,
    );
    pub(crate) fn SyncRepGetCandidateStandbys(standbys: *mut Pointer) -> c_int;
    pub(crate) fn SyncRepUpdateSyncStandbysDefined();
    pub(crate) fn WaitLatch(
        latch: Pointer,
        events: c_int,
        timeout_milliseconds: c_long,
        wait_event: u32,
    ) -> c_int;
    pub(crate) fn WaitLatchOrSocket(
        latch: Pointer,
        events: c_int,
        socket: c_int,
        timeout_milliseconds: c_long,
        wait_event: u32,
    ) -> c_int;
    pub(crate) fn XLogBeginInsert();
    pub(crate) fn XLogFlush(lsn: u64);
    pub(crate) fn XLogInsert(manager: u8, kind: u8) -> u64;
    pub(crate) fn XLogRegisterData(data: *const c_char, byte_count: u32);
    pub(crate) fn before_shmem_exit(callback: unsafe extern "C" fn(c_int, usize), argument: usize);
    pub(crate) fn get_rel_name(id: u32) -> *const c_char;
    pub(crate) fn load_file(name: *const c_char, is_restricted: bool);
    pub(crate) fn pfree(allocation: Pointer);
    pub(crate) fn pg_strong_random(buffer: Pointer, byte_count: usize) -> bool;
    pub(crate) fn standard_ProcessUtility(
        statement: Pointer,
        query: *const c_char,
        is_read_only_tree: bool,
        context: c_int,
        parameters: Pointer,
        environment: Pointer,
        receiver: Pointer,
        completion: Pointer,
    );

    fn GetConfigOption(
        name: *const c_char,
        is_optional: bool,
        checks_privilege: bool,
    ) -> *const c_char;
    fn errcode(code: c_int) -> c_int;
    fn errfinish(file: *const c_char, line: c_int, function: *const c_char);
    fn errhint(format: *const c_char, ...) -> c_int;
    fn errmsg_internal(format: *const c_char, ...) -> c_int;
    fn errstart(level: c_int, domain: *const c_char) -> bool;
}

/// Returns the setting `name`, or an empty string if it is undefined.
///
/// # Safety
/// The result is valid until the next call, or the next change of that setting.
pub(crate) unsafe fn get_setting<'a>(name: &CStr) -> &'a CStr {
    unsafe {
        let value = GetConfigOption(name.as_ptr(), true, false);
        if value.is_null() {
            c""
        } else {
            CStr::from_ptr(value)
        }
    }
}

/// Returns the highest LSN that walbroker has confirmed since the server's start.
pub(crate) unsafe fn get_confirmed_lsn() -> u64 {
    unsafe { (&raw const (*WalSndCtl).confirmed_flush_lsn).read_volatile() }
}

/// Returns the server's major version.
pub(crate) unsafe fn get_server_version() -> c_int {
    let text = unsafe { get_setting(c"server_version_num") }.to_string_lossy();
    text.parse().unwrap_or(0) / 10_000
}

/// Returns `GUC_UNIT_MS`.
pub(crate) unsafe fn get_millisecond_flag() -> c_int {
    match unsafe { get_server_version() } {
        ..16 => 0x1_0000,
        _ => 0x1000_0000,
    }
}

/// Returns the indexes of `connect`, `identify_system`, `readtimelinehistoryfile`, `startstreaming` and
/// `endstreaming` in [`WalReceiverFunctions`].
pub(crate) unsafe fn get_blocking_receiver_indexes() -> [usize; 5] {
    match unsafe { get_server_version() } {
        ..17 => [0, 4, 6, 7, 8],
        _ => [0, 4, 7, 8, 9],
    }
}

/// The entries that [`CheckPermissions`] gets: `RangeTblEntry` in version 15, and later `RTEPermissionInfo`.
pub(crate) struct PermissionLayout {
    /// Which argument lists them.
    pub(crate) argument_index: usize,
    /// Of `relid`.
    pub(crate) relation_offset: usize,
    /// Of `checkAsUser`, which is zero unless a view or a rule reads the relation.
    pub(crate) owner_offset: usize,
}

pub(crate) unsafe fn get_permission_layout() -> PermissionLayout {
    let (argument_index, relation_offset, owner_offset) = match unsafe { get_server_version() } {
        ..16 => (0, 8, 200),
        _ => (1, 4, 24),
    };
    PermissionLayout {
        argument_index,
        relation_offset,
        owner_offset,
    }
}

/// Like `ereport`.
///
/// # Safety
/// [`ERROR`] leaves through `longjmp`, so no Rust caller may hold a value with a destructor.
pub(crate) unsafe fn report_message(level: c_int, message: &CStr, hint: &CStr) {
    unsafe {
        if errstart(level, std::ptr::null()) {
            if level >= ERROR {
                errcode(ERRCODE_INVALID_STATE);
            }
            errmsg_internal(c"%s".as_ptr(), message.as_ptr());
            errhint(c"%s".as_ptr(), hint.as_ptr());
            errfinish(c"walbroker".as_ptr(), 0, std::ptr::null());
        }
    }
}
