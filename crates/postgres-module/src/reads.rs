//! Keeps a restarted primary from showing a transaction that walbroker lacks.
//!
//! A start makes every local commit visible, also one that was waiting for walbroker. So statements that
//! read a table or a catalog wait until walbroker has confirmed the WAL of that start. Those that read only the
//! server's state do not: cluster managers, `init` and `failover` need them first.

use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use crate::confirmed_shutdown::has_confirmed_shutdown;
use crate::connections::clear_sender_entries;
use crate::ffi::{self, List, PermissionLayout, Pointer, report_message};
use crate::first_commit::wait_for_walbroker;
use crate::old_slots::{IngestionSlot, list_slots};
use crate::promotion::read_checkpoint_lsn;
use crate::shared_state::get_shared_state;

static NEXT_STARTUP_HOOK: OnceLock<Option<unsafe extern "C" fn()>> = OnceLock::new();
static NEXT_PERMISSION_HOOK: OnceLock<Option<ffi::CheckPermissions>> = OnceLock::new();

static ENTRY_LAYOUT: OnceLock<PermissionLayout> = OnceLock::new();

pub(crate) const READ_HINT: &CStr = c"The transaction is rolled back. Run `walbroker postgres init --name` with this server's address, or start `walbroker postgres ingest`. Rewind a former primary. On a copy, drop the slot walbroker_TIMELINE.";

/// The first words of the command tags of statements that consult the catalog caches, and write nothing if
/// their effect is already there, as with `IF NOT EXISTS`.
const DEFINITION_VERBS: [&str; 8] = [
    "ALTER", "COMMENT", "CREATE", "DROP", "GRANT", "REASSIGN", "REVOKE", "SECURITY",
];

/// These show no role or database, except that of a session or a slot.
const MONITORING_VIEW_NAMES: [&CStr; 6] = [
    c"pg_locks",
    c"pg_replication_slots",
    c"pg_settings",
    c"pg_stat_activity",
    c"pg_stat_replication",
    c"pg_stat_wal_receiver",
];

pub(crate) unsafe fn install_hooks() {
    unsafe {
        ENTRY_LAYOUT.get_or_init(|| ffi::get_permission_layout());
        NEXT_STARTUP_HOOK.get_or_init(|| ffi::shmem_startup_hook);
        ffi::shmem_startup_hook = Some(handle_start);
        NEXT_PERMISSION_HOOK.get_or_init(|| ffi::ExecutorCheckPerms_hook);
        ffi::ExecutorCheckPerms_hook = Some(handle_permission_check);
    }
}

/// Also runs when the postmaster restarts its children after the crash of one. A server without a slot,
/// such as a recovered base backup, has had no stream, and so no local commit.
unsafe extern "C" fn handle_start() {
    if let Some(hook) = NEXT_STARTUP_HOOK.wait() {
        unsafe { hook() };
    }
    clear_sender_entries();
    let is_confirmed = has_only_slots_before(0) || has_confirmed_shutdown();
    let lsn = read_checkpoint_lsn().filter(|_| !is_confirmed);
    (get_shared_state().unconfirmed_checkpoint_lsn).store(lsn.unwrap_or(0), SeqCst);
}

/// Each query and `COPY` calls this after it has taken its snapshot.
unsafe extern "C" fn handle_permission_check(first: usize, second: usize, third: usize) -> bool {
    let layout = ENTRY_LAYOUT.wait();
    unsafe {
        let entries = List::get_elements([first, second][layout.argument_index] as *const List);
        if has_logged_data(layout, entries) {
            wait_for_confirmed_start(READ_HINT);
        }
        (NEXT_PERMISSION_HOOK.wait()).is_none_or(|hook| hook(first, second, third))
    }
}

/// Returns false if `entries` has only system views, and the shared catalogs that monitoring views join.
unsafe fn has_logged_data(layout: &PermissionLayout, entries: &[Pointer]) -> bool {
    let read_id = |entry: &Pointer, offset| unsafe { *entry.byte_add(offset).cast::<u32>() };
    let is_listing_view = |entry: &Pointer| unsafe {
        let id = read_id(entry, layout.relation_offset);
        ffi::SYSTEM_VIEW_IDS.contains(&id)
            && (ffi::get_rel_name(id).as_ref())
                .is_none_or(|name| !MONITORING_VIEW_NAMES.contains(&CStr::from_ptr(name)))
    };
    entries.iter().any(|entry| {
        let id = read_id(entry, layout.relation_offset);
        id != 0
            && !ffi::SYSTEM_VIEW_IDS.contains(&id)
            && (!unsafe { ffi::IsSharedRelation(id) }
                || read_id(entry, layout.owner_offset) == 0
                || entries.iter().any(is_listing_view))
    })
}

/// Returns whether the utility statement with the command `tag` can succeed because of an earlier commit.
pub(crate) fn is_definition(tag: &CStr) -> bool {
    let has_verb = |verb: &&str| tag.to_bytes().starts_with(verb.as_bytes());
    tag != c"ALTER SYSTEM" && DEFINITION_VERBS.iter().any(has_verb)
}

/// Raises an error unless walbroker has every transaction that is visible.
pub(crate) unsafe fn wait_for_confirmed_start(timeout_hint: &CStr) {
    let state = get_shared_state();
    unsafe {
        // Both events end the waits of commits, before they end this process.
        if state.is_stopping.load(SeqCst) || !ffi::PostmasterIsAliveInternal() {
            report_message(
                ffi::FATAL,
                c"cannot read: the server is stopping, and may show commits that walbroker lacks",
                c"Connect again once the server has restarted.",
            );
        }
        if state.unconfirmed_checkpoint_lsn.load(SeqCst) != 0 {
            wait_for_walbroker(
                || is_start_confirmed(),
                c"cannot read and cannot commit: walbroker has not streamed this server's WAL within walbroker.first_stream_timeout",
                timeout_hint,
            );
            state.unconfirmed_checkpoint_lsn.store(0, SeqCst);
        }
    }
}

/// A former primary that replays a later timeline has no abandoned WAL.
unsafe fn is_start_confirmed() -> bool {
    let checkpoint_lsn = get_shared_state().unconfirmed_checkpoint_lsn.load(SeqCst);
    let mut replay_timeline = 0;
    unsafe {
        // Both are zero after a clean shutdown, whose checkpoint follows every commit.
        let replay_lsn = ffi::GetXLogReplayRecPtr(&mut replay_timeline);
        let confirmed_lsn = ffi::get_confirmed_lsn();
        checkpoint_lsn == 0
            || confirmed_lsn >= checkpoint_lsn.max(replay_lsn)
            || has_only_slots_before(replay_timeline)
    }
}

/// Returns false after an error.
pub(crate) fn has_only_slots_before(postgres_timeline: u32) -> bool {
    let is_earlier = |slot: &IngestionSlot| slot.postgres_timeline < postgres_timeline;
    list_slots().is_ok_and(|slots| slots.iter().all(is_earlier))
}
