//! A standby's worker that drops the slots which the server had as a primary, or of an interrupted failover.
//! They would retain all WAL.
//!
//! A slot stays until replay has left its PostgreSQL timeline. Until then, the server can still become
//! that timeline's primary again, or supply its WAL to a failover.

use std::ffi::{CStr, CString, c_int};
use std::{fs, io};

use crate::ffi::{self, BackgroundWorker, report_message};
use crate::ownership::read_history;

const POLL_INTERVAL_MILLISECONDS: libc::c_long = 1000;
/// After an error, as for a slot that is in use.
const RESTART_DELAY_SECONDS: c_int = 10;

const INGESTION_PREFIXES: [&str; 2] = ["walbroker_replacement_", "walbroker_"];
const FAILOVER_PREFIX: &str = "walbroker_failover_";

/// Must run in the postmaster of each standby, because a failover can create its slot at any time.
pub(crate) unsafe fn register_worker() {
    unsafe {
        let mut library: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(drop_old_slots as *const _, &mut library);
        let path = CStr::from_ptr(library.dli_fname);
        let is_registered = match ffi::get_server_version() {
            ..17 => register_library::<96>(path),
            _ => register_library::<1024>(path),
        };
        if is_registered.is_none() {
            report_message(
                ffi::WARNING,
                c"the path of the walbroker module is too long for a background worker",
                c"Shorten it, or drop this standby's walbroker slots after a failover.",
            );
        }
    }
}

unsafe fn register_library<const MAX_PATH_BYTES: usize>(path: &CStr) -> Option<()> {
    let name = pad_text(c"walbroker slot cleaner")?;
    let mut worker = BackgroundWorker::<MAX_PATH_BYTES> {
        name,
        kind: name,
        flags: ffi::BGWORKER_SHMEM_ACCESS,
        start_phase: ffi::BGWORKER_START_CONSISTENT_STATE,
        restart_delay_seconds: RESTART_DELAY_SECONDS,
        library_name: pad_text(path)?,
        function_name: pad_text(c"walbroker_drop_old_slots")?,
        argument: 0,
        extra: [0; _],
        notified_pid: 0,
    };
    unsafe { ffi::RegisterBackgroundWorker((&raw mut worker).cast()) };
    Some(())
}

fn pad_text<const N: usize>(text: &CStr) -> Option<[u8; N]> {
    let (bytes, mut field) = (text.to_bytes_with_nul(), [0; N]);
    field.get_mut(..bytes.len())?.copy_from_slice(bytes);
    Some(field)
}

/// Returns once the server is a primary. PostgreSQL then unregisters the worker.
#[unsafe(export_name = "walbroker_drop_old_slots")]
unsafe extern "C" fn drop_old_slots(_argument: usize) {
    unsafe {
        while ffi::RecoveryInProgress() {
            let mut replay_timeline = 0;
            ffi::GetXLogReplayRecPtr(&mut replay_timeline);
            if let Some((slot_timeline, name)) = find_oldest_slot(is_linked(replay_timeline))
                && slot_timeline < replay_timeline
            {
                ffi::ReplicationSlotDrop(name.as_ptr().cast(), true);
                report_message(
                    ffi::LOG,
                    c"walbroker has dropped the replication slot of an earlier timeline",
                    c"This server now follows a successor of that timeline.",
                );
                continue;
            }
            // The handler of SIGTERM exits at once, so it must not interrupt an allocation.
            ffi::BackgroundWorkerUnblockSignals();
            let events = ffi::WL_TIMEOUT | ffi::WL_EXIT_ON_PM_DEATH;
            ffi::WaitLatch(
                ffi::MyLatch,
                events,
                POLL_INTERVAL_MILLISECONDS,
                ffi::PG_WAIT_EXTENSION,
            );
            ffi::BackgroundWorkerBlockSignals();
        }
    }
}

/// Returns whether the history of `postgres_timeline` is from a gateway or `restore-wal`. The server's own
/// promotion, or another that it has streamed, may lack its link. A repetition then needs the failover's slot.
fn is_linked(postgres_timeline: u32) -> bool {
    let history = read_history(postgres_timeline);
    let last_entry = history.lines().rfind(|line| !line.starts_with('#'));
    last_entry.is_some_and(|line| line.ends_with("linked by walbroker"))
}

/// Returns the PostgreSQL timeline and the name of the oldest slot that ingestion, or also a failover, has used.
fn find_oldest_slot(includes_failover: bool) -> Option<(u32, [u8; 64])> {
    let mut slots = list_slots().ok()?;
    if includes_failover {
        slots.extend(list_prefixed_slots(&[FAILOVER_PREFIX]).ok()?);
    }
    let slot = slots.into_iter().min()?;
    let name = pad_text(&CString::new(slot.name).ok()?)?;
    Some((slot.postgres_timeline, name))
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IngestionSlot {
    pub(crate) postgres_timeline: u32,
    /// The id of walbroker's timeline.
    pub(crate) timeline: String,
    name: String,
}

/// Returns the slots that ingestion has used, oldest first.
pub(crate) fn list_slots() -> io::Result<Vec<IngestionSlot>> {
    list_prefixed_slots(&INGESTION_PREFIXES)
}

/// Returns the slots whose names are one of `prefixes` and a timeline, oldest first.
fn list_prefixed_slots(prefixes: &[&str]) -> io::Result<Vec<IngestionSlot>> {
    let parse_entry = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        let timeline = (prefixes.iter()).find_map(|prefix| name.strip_prefix(prefix))?;
        let id = u128::from_str_radix(timeline, 16)
            .ok()
            .filter(|_| timeline.len() == 32)?;
        Some(IngestionSlot {
            postgres_timeline: (id >> 32) as u32,
            timeline: timeline.to_owned(),
            name,
        })
    };
    let entries = fs::read_dir("pg_replslot")?.collect::<io::Result<Vec<_>>>()?;
    let mut slots = Vec::from_iter(entries.into_iter().filter_map(parse_entry));
    slots.sort();
    Ok(slots)
}
